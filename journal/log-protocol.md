# The fenced log: choices inside the protocol, and its model

## Finding the end of a stream

A successor may not open until the old lease has run out, counted from when it knows the end. So the
time to the end is on the critical path and the tail read is not, if the end can be found without
reading the tail.

| Option | Verdict |
|---|---|
| Read all slots in order and seal the first 404 | Rejected without building it: up to 256 MiB must arrive before the lease wait starts |
| Bisect with HEAD | Wrong: a pipelined writer leaves holes |
| LIST | Lags by seconds, and takes two pages |
| Sample headers that name the writer's first unconfirmed slot | Chosen |

The header's slot is a lower bound on the end for the same reason as a binding's first slot. Three
rounds of at most 32 ranged GETs reach the frontier of a 1,200-slot tail, and the tail read starts
after the first of them. The model has this step (`skip_by_header`).

It had a use that I did not plan: a header that counts an empty slot as confirmed shows that the
bucket lost a segment. Without it, a successor would seal that slot and silently drop what follows.

Measured on virtual time (`standard`, one successor, 200 tenants, 1,200 small segments, from the
first manifest read to the last open): 1.53, 1.46 and 1.64 s for three seeds, with about 1,475 GETs and
405 PUTs. The lease wait is 0.88 s of that.

## The lease

800 ms, renewed after 400 ms, which leaves room for one slow PUT. Every 100 ms more would add 110 ms
to every takeover.

Only segments renew it, so a node with reads and no commits would never hold one. Two ways out:

- Let a manifest read grant the lease. Then the wait must also count from each tenant's claim, and a
  tenant that is taken over on first use always pays it in full. Not built.
- Send an empty segment when a read finds the lease ageing. Chosen: at most 2.5 segments a second for
  a stream while it is read, and none afterwards.

## Barriers on an idle stream

Coalescing manifest reads for each tenant does not bound them: 3,000 tenants could exceed the bucket's
read limit. A stream now allows 200 a second and uses empty segments, which all its tenants share,
beyond that.

## Surplus seals

Sealing ahead of a live writer leaves up to a few hundred seals after the end. The first rule was
never to delete a seal at or above the trim. Only the one at the end matters, so the others are
deleted with the stale segments, and the model checks that, with late DELETEs.

## The model

One transition system and six sets of bounds, instead of one large configuration. Requests in flight
are not state: anything once sent may land whenever its condition holds. "A recovery would find
everything observed" is an invariant of every state, which saves an observing node.

| Scenario | States |
|---|---|
| Takeover and collection of a shared stream | 160,544 |
| Deep pipeline | 145,909 |
| Two successors | 69,168 |
| Chain of streams | 708,577 |
| Release, delete and recreation | 694,910 |
| Reads | 266,370 |

With the 17 mutations it takes 22 s of CPU on a shared machine. The reads scenario also passed once
with three segments and no checkpoint (3,914,414 states), which is too slow for the suite.

It found no flaw in the protocol. Two mutations, binding beyond the first unconfirmed slot and
checkpointing unconfirmed records, were caught by the property that nothing after a hole becomes
visible, and not as a lost acknowledgement. That property was written for them.

## Bugs

| Bug | Found by | Regression test |
|---|---|---|
| With two PUTs of a segment hanging, a failed hedge was not retried, and the stream stalled for up to 8 s | A p99 of 5.6 s on `hostile` while tuning; 287 ms after the fix | `conflicts_are_retried_while_earlier_copies_hang` |
| A damaged header stopped the search for the frontier, so a tenant that did not need that segment could not be taken over | Comparing `lantern verify` with clients' answers | `damage_to_any_object_is_named_and_never_changes_an_answer` |
| A late copy recreated a collected segment of a live stream, and nothing deleted it again | Reading the code against the limit on keeping deleted data | `copies_that_land_in_collected_slots_of_a_live_stream_are_swept` |
| A crash between a checkpoint and the collection that follows it left a dedicated stream in the bucket for ever. A list of such streams in the manifest would need one more CAS for each release, so the sweep after a node's departure lists them instead | The cluster simulation, in about 10% of its seeds | Its check that every tail is collected |
| An idle writer that had lost a tenant never found the seal, so its stream stayed registered as live and that tenant's batches were never trimmed | The cluster simulation, in 3 of 500 seeds | `claimed_owner_cannot_checkpoint_and_stops_the_stream_that_it_cannot_trim` |
