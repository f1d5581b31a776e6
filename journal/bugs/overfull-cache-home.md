# One overfull cache home kept the bucket at its read limit

**Found by** `queries_succeed_30_seconds_after_a_surge_on_full_caches`, after [its main cause](barriers-behind-cache-misses.md) was fixed. Seeds 19 and 22 of 40 still got 86 and 110 refusals.

**Symptom.** One object of 12 MB had its home on its owner, whose cache has 18 MB. None of it was cached, and its misses took 50 to 60 of the 80 reads a second.

The fixes were added in this order. Each result is the failed queries of one run, of 1,600; the limit is 16.

| Cause | Fix | Result |
|---|---|---|
| The gate compared a cold tenant's queue with its completions, which restart at 0 with each queue. So it refused at two waiting GETs | It admits while the estimated wait is within 0.25 s | 42 and 84 on two of 40 seeds |
| Shared payload had two scales of weight, queries for each byte on its owner and bytes elsewhere, so an owner cached its own last | Always bytes | 42 and 68 on two of eight seeds |
| An extent that did not fit was left out whole, and queries never fill a home | A prefix of it gets the remaining space | 52 on one of 40. Tried alone, it gained nothing |
| With nothing else left, any write evicted a whole retained object, which warming downloads only every 30 s. A write also needed space for its pages that were cached already | Only a retained range evicts a retained one, and only missing pages are charged | At most 5 on all 40 |

**Tests.** That one, `shared_payload_that_does_not_fit_gets_the_space_that_whole_extents_leave`, and
`retained_objects_yield_neither_to_another_object_nor_to_their_own_cached_pages`.

**Cost.** A cold tenant may queue up to 0.25 s of GETs before it has completed any. An object that a node builds is not cached if only retained ones could make space for it.

**Not changed.** The planner assumes that homes have equal shares, which is far off when an object is most of a cache. Real objects are a thousandth of one.
A seed of this test does not always give the same result, and the source of that is not known.
