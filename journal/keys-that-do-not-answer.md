# Keys that do not answer

A store can work for all keys but one. MinIO answers 503 for an object whose checksum fails, and it locks a key for 30 s if a host fails in the middle of a conditional PUT.

## A locked slot cannot be passed

Suppose that the writer is silent, and that neither reads nor writes of slot s return, while no later segment repeats its section. A successor sees the same in three cases:

1. The only PUT of s was cut, and nothing in it was acknowledged.
2. One PUT of s has succeeded and was acknowledged, and the PUT that was cut is its hedge or resend.
3. The writer is only paused. It will finish the PUT and acknowledge it.

In case 2, a successor that ends the stream at s loses an acknowledged commit, and it cannot read that commit from anywhere else. In case 3, it has not fenced the writer.
So no successor can go on, whatever it writes to other keys, unless the writer does more before each acknowledgement.

| Change of the writer | Why not |
|---|---|
| Never send two PUTs of one key | It removes case 2 only if a lock could be told from a slow request, and it leaves case 3 |
| Acknowledge after f + 1 keys have the record | A failing host can lock every key that it has in flight, so the last copy needs a key that is never sent twice. Each commit would take two round trips or more |
| Unconditional PUTs, each followed by a read of the ownership | It is another protocol, with a second round trip or a safety that rests on clocks. Nodes of 0.4.0 could not seal such a stream |

The store has to bound the lock. With `MINIO_IDLE_TIMEOUT=5s`, the longest commit took 6.2 s instead of 31.2 s for a segment, 6.1 s for an end record, and 5.3 s for the member list, in one run each.
The value must exceed the 4 s for which a node keeps an idle connection. `check-store` names the setting but does not measure the lock, because the store's client cannot send half of a request.

A locked end record could be passed, since an intact stream needs none. But a lock looks like any slow request, so each brown-out would switch off the protection against a lost seal. The same setting bounds it.

## An object that always gets 503

Packs already had a check that tells such an object from throttling. Headers, segments and end records now use it, and a process remembers the result, since a takeover reads one key up to four times.
The read still fails with a retryable error. Only a caller that can do without the object goes on, so a wrong guess reports no corruption.

- A probe of a header only adds evidence, so the search passes it as it passes a damaged one.
- Within a fence, the slot's content is irrelevant if a later segment has the section in question: the search goes on after that segment in either case. Otherwise the error stands, so the fence itself is unchanged.
- A replay passes a section without a readable copy if the tenant's next record shows no gap in its positions, as it does for a damaged one.
- An end record is replaced with the ETag from a HEAD, [but only if the writer's reports give another bound](bugs/throttled-end-record-hid-a-loss.md). The simulation forbids unconditional PUTs, and that rule stays.

At full size, a read overload made nine healthy objects look unreadable. My guess is that a store at its rate limit answers the first read after each pause, which was always the adjacent key, so the order now alternates.
A false verdict gives no wrong answer in an intact bucket. For a header or an end record, it removes evidence that only matters if objects are lost too.

My first version stored the sealer's own slot in the replacement. The model found a loss in 15 steps: the record was sealed at slot 0, that seal is lost, a second sealer that cannot read the record
stores slot 2, and the old writer confirms both slots. The replacement therefore has no bound at all.

The first version also checked every read that took 2 s, which added about 100 GETs to a tail of 600 segments on a slow link. A check now needs five failed requests.
At the read limit, the checks then made a restart of all nodes exceed 10 s with 5 of 32 seeds, so a negative result now suspends them for 2 s.

## The member list

The membership lease exists because an erasure cannot seal a stream that is too damaged. An erasure also claims the manifest before it writes the tombstone. So a read that starts after a request has
its result, and finds the manifest unclaimed, orders that request before any erasure. That is the manifest barrier of the model, and it needs no clock.

It is not cached as a lease, because an erasure with a readable manifest waits out the membership lease before its claim. A second object for the lease would not work beside nodes of 0.4.0, whose erasures would not write it.

That was not enough on MinIO, where a new node could not register its first shared stream, and its tenants waited for 30 s. While only the list does not answer, such a node now opens tenants
on dedicated streams, which they keep until they are opened again. Joins, evictions and creations of tenants still need the list.
