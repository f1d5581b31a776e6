# The list of changes omitted retained positions

**Found by** a model tester of histories: with a retention of 20 s under load, `lantern changes` omitted a deletion from 3 s before, and exited 0.

**Cause.** The last window of up to 1,000 positions started at an `earliest_position` that had expired since it was read, and was discarded whole. The console had the same loop.

**Fix.** After `snapshot_expired`, both retry with the newer half of the window, until no position is left.

**Tests.** `test_expiry_during_the_search_omits_no_retained_change` and, in Chromium, `test_changes_include_the_oldest_position_after_an_expiry`.
Both purge a history and then report its earlier range, so neither depends on timing.

**Cost.** More feed requests, only after an expiry.
