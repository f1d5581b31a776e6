# Repeated and late requests

## The problem

0.1 fenced a request between nodes, but each attempt from a client looked the fence up again. An SDK's resent `delete()` therefore
destroyed a recreated tenant, and a resent commit was saved in two incarnations. A node that resumed after a pause ran the
requests that a load balancer had abandoned. An owner whose monotonic clock had stopped served reads under an expired lease. The
simulation missed all of it: it treated each delete attempt as a call of its own, and excused stale reads after a stopped clock.

## Changes

| Option | Result |
|---|---|
| Request ids for deletes and drops | Not built. The ids of a deleted tenant must outlive it, which needs a new manifest format and keeps data of an erased tenant |
| The client names a position | Not built. The start of an incarnation and the position of a drop are not stored, and "nothing changed since" never holds on a busy tenant |
| The client names the incarnation and the drop generation | Chosen. Both are in 0.1's formats. A tombstone's epoch also gives the next incarnation, which fences a creation |
| A new error code for a mismatch | 0.1's Rust client takes an unknown code for a broken reply, and retries. `tenant_not_found` stops every old client |
| Guess incarnation 1 for a handle's first commit | Saves the lookup. But after a wrong guess and one unanswered attempt, the outcome would stay unknown for good |

A proxy can resend an attempt without the SDK knowing, so a mismatch on the SDK's first attempt does not prove that the old
incarnation never got the commit. The reply says for how long the owner has had the new one open, and the SDK moves on only if
that covers the attempt. A tenant that the attempt itself opens has an age near 0, and the reply's way back counts against the
age, so attempts of up to a second always move on. The cost: a proxy that resends within a second, with a deletion and a creation
in between, can still save a commit twice. A durable creation time would close that, but outcomes would then depend on wall clocks.

An independent check produced that second commit, so the exception is gone. The manifest now sums the time for which the incarnation
has been open, by monotonic clocks, and an absent tenant reports how long the node has known its tombstone. Where that is less than
the attempt took, the outcome is `unknown`.

## Pauses

A plain HTTP request carries nothing that dates it, so the node refuses changes that it reads within 3 s of a gap in its own
clock samples, or had read before the gap. The check follows each lookup and precedes each attempt. Refusing all commits would turn
a starved I/O thread into an outage; only a commit without an incarnation, to a tenant that has been recreated, can do harm.

## The stopped clock

| Option | Result |
|---|---|
| Compare with the wall clock | A hypervisor can stop both. It is used only as a second sign of a pause |
| A barrier for every SDK read | A bucket round trip for each query |
| The client echoes the newest reading plus its elapsed time | Wrong: a reading taken after the stop hides the stop |
| The same, but only a proof issued after the reading counts, and the client keeps its reading | Chosen. It costs one barrier for each client and node |

## Evidence

All 16 cases of `clients/python/tests/test_duplicates.py` fail with 0.1's Python client. Each scenario in the simulation's
`resending.rs` runs twice, and must report the old fault when its protection is off.

The late copies then found a new fault in 2 of 2,000 seeds: any incarnation matched an unreadable manifest, so an old deletion erased
a damaged successor. Only incarnation 0 matches one now, and an owner reads the manifest beside each generation lookup.
