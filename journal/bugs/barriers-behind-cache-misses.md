# Queries still failed long after a surge

**Found by** the `reader-growth` benchmark, and then reproduced [on virtual time](../overload-scenarios.md#what-remains).

**Symptom.** After three times the queries for 40 s and 30 s of recovery, 9 of 31 seeds failed more than 1% of the next 1,600 queries, up to 529.

**Cause.** A trace of one seed showed a node that sent 90 GETs a second in the class of queries, with no query running and no cache miss. The failed queries had
their rows after 0.1 s, and then waited 10 s for their barrier. On a stream without commits, each barrier reads the manifest. That read belongs to no tenant, so no gate saw
its queue, and it was not cancelled with its query. Each new query added one behind those of the expired queries, and together they used up the read limit.

**Fix.** A barrier whose read takes 500 ms also requests an empty segment, and the first proof cancels the other. For the next 5 s the stream's barriers share
segments, as they already do above 200 reads a second. Both proofs are unchanged.

**Tests.** `queries_succeed_30_seconds_after_a_surge_on_full_caches`, with its limits and seeds, and `slow_manifest_read_makes_barriers_use_segments_for_5_seconds`.
Eight seeds that had failed 181 to 529 queries then failed 0 or 1, and two others had [further causes](overfull-cache-home.md). During the surge of seed 3, 7 queries time out instead of 1,601.

**Cost.** While reads are slow, an idle stream uploads empty segments for its queries, and a PUT costs 12 times a GET. Those queries then need working uploads, as they do on a busy stream.

**Wrong guesses.** The moves between full caches. With the planner's [fixes for a surge](surge-on-cold-caches.md) alone, seed 3 still failed 461 queries. The benchmark itself was not repeated.
