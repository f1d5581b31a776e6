# Reused names

A tenant that was created under a deleted name continued that tenant's history, so that an application which declares its schema at
start-up made no deletion final. An independent check read the previous customer's rows with a new `read` token, and found that the creation
restarted their retention. A tenant's `admin` could also drop its quotas by purging and creating it.

## Where the old history goes

| Option | Why not |
|---|---|
| Erase it at the creation | The start-up case again |
| Keep one history, with a first readable position | The new tenant's retention and purges would still move the old deadline |
| An object beside the manifest | It is not atomic with the creation, an undelete or a purge |
| **A list of predecessors in the manifest, each naming one object with its history** | Chosen. An entry is under 100 bytes, or about 550 for a history that is too small for an object |

A range of epochs would protect a predecessor's objects without a read, but would also protect purged objects that were not yet collected.
So the collection reads the names.

The list follows the checkpoint state as a trailer, which build `f51facf` ignores. A new version would have had to wait for the write
version, and the leak with it. The cost: a node of that build which takes over such a tenant during the upgrade erases its predecessors early.
A missing trailer also marks the states whose history may be inherited, so each is searched once.

## Positions after a damaged manifest

The eras of a name were probed from 1, but a restore from a backup enters the era of the present time, and a copy that of its source,
without an object. Positions fell from 1.8 × 10¹⁵ to 10¹³. Writing objects for those eras would not help the existing buckets, and listings can
be stale, so the probe now starts after the present time's era. If the bucket is then lost before the next backup, a restore can start
up to one era below that name's positions.

## Long requests

A creation lost the tenant's table entry to lookups, and threw its built state away. Retrying with the same state wins only by chance, so
changes now queue for the entry.

A retry joins a running compaction only by its request id. Joining any running one would be wrong for a new request that follows a
deletion, and a disconnected first caller is no proof of a retry. Requests without an id share the next compaction that covers them.

## Listings

An idle cluster of many small tenants sent 26 LISTs a second. Nothing lists periodically: each opening is followed by one listing after
2 to 3 minutes, and each takeover by two. Skipping them after a clean release would miss a paused writer's late uploads, and would not help
a takeover. So the tenants that wait on a node share pages. A simulated takeover of 300 tenants now takes 25 LISTs.

With a retention on its tenant, the simulation's lifecycle client found that one with a missing run could not be deleted, because the
deletion begins with a checkpoint. It now loses its history instead.

## Quotas of a damaged tenant

The tombstone took its quotas from the manifest, so a damaged manifest lost them, and a damaged log lost those set since the last checkpoint.
A checkpoint with each change fixes only the second case. Requiring an operator to delete a damaged tenant still loses the values. So a change of
quotas is acknowledged only once `quotas/<name>` has a copy, which only that deletion reads. For quotas that a released build has set, an owner
checks the copy 30 s after it opens a tenant that has any: one GET.
