# One wrong clock hid a failed node, and erased the console's charts

**Found by** a model tester who had not written the code, in a browser. With one node 90 s behind, the verdict after another node's failure named only the clock.
Behind a round-robin balancer, the bill was $0.01 instead of $1.20, and the charts lost their last 90 s.

**Cause.** The verdict ranked a clock above an eviction. The console subtracted the times of different reporters.
The nodes made the same mistake when they joined their records of failures and takeovers, each of which had its own node's time.

**Fix.** An eviction ranks above a clock. All times of the status come from one function, which returns the bucket's time if the wall clock differs from it.
The console dates its samples by the browser's clock, so it is also right beside nodes of 0.4.0.

**Tests.** `wrong_clock_changes_neither_the_verdict_nor_the_record_of_a_failure` has offsets in both directions. `tests/test_console_cluster.py` runs Chromium, nginx and a node under `libfaketime`.
Its test of the bill replaces the counters in the real replies and steps the page's clock, so that the expected amount is exact.
