# A long gap ended a stream while listings lagged or failed

**Found by** model testers of the takeover and of the log's fixes. With 82 of 100 segments lost and no listing of the last 10, a takeover served 8 records without an error.

**Cause.** Probes have a finite reach, and only a listing found the objects beyond it.

**Fix.** The search starts at the bound in the [end record](../end-record.md), and the replay reports the gap below it. The record also reveals the loss
of all later segments, which nothing did before. It lags by up to 16 slots or 2 s, and more while its writes fail; commits do not wait for it.

**Tests.** `long_gap_before_unlisted_segments_is_found` and `long_gap_is_found_while_listings_fail` were expected failures.

**Limit.** A stream that an earlier release has written has no record until this one seals it.
