# Refusals left commits no CPU time

**Found by** a benchmark of one node [beyond its capacity](admission.md#the-queue-was-not-at-the-bottleneck): on 0.84 cores, 145 of 28,000 commits a second succeeded.

**Cause.** A queued small commit holds its turn until the I/O threads reach it, and there are only as many turns as threads. So a fixed number of commits ran
in each round of the task queue, however many refusals lengthened that round.

**Fix.** Each tenth refusal of a small commit gives the next waiting one an extra turn, in the fair order of tenants. Such a turn does not count against the
threads, so it takes none from queries or checkpoints. More fixed turns would only have moved the limit.

**Test.** `goodput_has_a_floor_while_refusals_saturate_the_io_thread`. A simulated I/O pool is never saturated, so it runs all pools of a node on one real thread, without HTTP,
and compares counts. The floor of 4% is the test's own choice. Counting by the round of the offer, over few rounds, was flaky on an overloaded core.

| Commits offered in a round | Acknowledged before | After |
|---|---|---|
| 4 | 26% | 32% |
| 100 | 1.0% | 10 to 12%, in five runs |

**Cost.** At 30 µs for a refusal and 125 µs for a commit, a saturated node answers 29% fewer refusals a second, and the rest wait in the sockets. The benchmark was not repeated.
