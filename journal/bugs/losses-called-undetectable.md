# Two losses that the manual called undetectable could be detected

**Found by** a model reviewer who compared `docs/guarantees.md` with [the journal](../reported-slots.md), which called them limits of cost. The manual now says for each loss
whether it is impossible to detect, or what that would cost.

## A seal, while the replaced writer's monotonic clock had stopped

That writer acknowledged commits that no successor had, because the append lease was only on the monotonic clock. All leases now end when the wall clock gains 10 ms on it, which costs one read after each
forward step of the wall clock. The test is `writer_whose_monotonic_clock_stopped_acknowledges_nothing_after_the_loss_of_its_seal`, and the test that asserted the loss now also stops the wall clock.

A pause that stops both clocks remains. A read of the end record after each segment would detect it, at the cost of a second round trip for every commit, and was not built.

## The manifest of a tenant in its first second

Its name looked unused, because a creation did not wait for the version record that proves the name's use. It now does, which costs a creation one round trip.
The test is `tenant_that_loses_its_manifest_in_its_first_second_reports_corruption`, which was an expected failure. The test of the undetectable loss now also deletes the version record.

The wait shifts the random latencies of every simulated test, and four unrelated ones then failed with CI's seed. They also failed on 0.4.0 with other seeds, and [each had a cause of its own](four-tests-passed-by-their-seed.md).
