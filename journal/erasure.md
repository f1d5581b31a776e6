# Erasing a damaged tenant

In 0.1 only an open tenant could be deleted, so one with a damaged log kept its bytes for good, and pinned the
stream of its neighbours. A tombstone needs a position at or above every batch, and damage hides the last one.

## The tombstone's position

None of the rejected options was built; each failed on paper.

| Option | Result |
|---|---|
| The highest position in the readable segments | Wrong when the damaged segment is the tenant's last. This is the mutation `EraseAtCheckpoint` in its simplest form |
| The checkpoint plus a bound on records without a checkpoint | Right with a readable manifest, and no help without one |
| The wall clock in microseconds | Makes safety depend on a clock. Mixed with the previous option, a jump of 2^32 is 71 minutes, so a second erasure within that time goes back |
| **Eras, each reserved by an empty object** | One rule for both cases. It assumes fewer than 10^13 records in an era, which nothing enforces |

The same path deletes a tenant whose log is intact but whose checkpoint state is not. A second path would only
save it the jump.

## Collecting the stream

Passing an unreadable slot as soon as the readable batches are covered is wrong: a neighbour whose only batch was
in it would then recover without an error and without that record (`TrimReferencedDamage`). So the collector reads
every manifest, which is the first decision that rests on a listing. It waits 90 s after the seal for that reason.
While a damaged tenant still refers to the stream, this costs one GET for each tenant about once a minute.

## A lost manifest

Writing a tombstone for every DELETE of an unknown name would have sent each "delete if it exists, then create"
to position 10^13. Instead the lookup before a creation or deletion lists the name's runs and blobs: two LISTs in
parallel, only for names without a manifest. Whoever finds data creates a placeholder, so the rest of the system has
one case, a damaged manifest.

## What the simulation found

Runs that damage the bucket now end by deleting, recreating and deleting every tenant. In 9 of the first 705 seeds a
segment stayed for good. All 9 had a damaged member list, which I had not thought of: it alone names the orphaned
streams and the evicted nodes. Replacing a corrupt list now records an unknown evicted node, whose sweep lists the
shared streams too.

## A writer that no seal reaches

If a stream has no listed segment, a damaged trim hides the writer's slot, and a damaged manifest hides a dedicated stream. A
paused owner then acknowledged commits to the erased tenant.

| Option | Result |
|---|---|
| A second record of each trim and binding | Needs no clock, but is a new stored format, adds requests to each dedicated open, and can be damaged too. Not built |
| The writer reads its trim beside each segment | Every commit waits for the slower of two requests. Not built |
| **A lease on the poll of the member list** | No new request, and it covers any damage. Such a deletion takes 6 s longer |

## A damaged trim under a running writer

The first fix released all tenants and started a new stream, under a lock that opens waited for. With 150 tenants on three nodes
a commit then took over 0.5 s. The writer now overwrites the trim after a proof, and no tenant notices. The model has 82,878
states for this, and loses a record without the proof.

## What remains

- The membership lease needs one of the owner's two clocks to show a pause. If both stop, and the stream also has no listed
  segment, a resumed owner serves the erased tenant until its next poll, at most a second later.
- The model covers the erasure with a readable manifest (35,228 and 83,745 states). The one without is tested only
  on the real code.

## Newer formats

The envelope's checksum did not cover the version, so one flipped bit would have read as "needs a newer Lantern"
and made the tenant undeletable. Hashing the version with the payload would change version 1; XORing a mask that is
zero for version 1 does not. Version bytes inside manifests, batches and blocks already lie under a checksum.
Readers of runs never fetch the object's prefix, and a read for it would slow cold queries, so a new run format
must raise the snapshot state's version.
