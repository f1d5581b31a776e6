# A restore into an empty prefix did not wait for the clocks

**Found by** a model tester of [the restore's wait](restore-started-below-one-on-a-fast-clock.md), before its release. On a host that was 60 s slow, positions fell by 56 s.

**Cause.** Only a successful response gives the store's time, and an empty prefix had answered only 404. The simulated store gave its time with every response, so the tests passed.

**Fix.** The computation of the wait lists the target first. The simulated store no longer gives its time with a GET that finds nothing.

**Test.** `restore_on_a_host_with_a_slow_clock_repeats_no_position`, on that store.
