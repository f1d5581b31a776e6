# A retention below a second erased the history

**Found by** a model tester of the operator's tools, by reading. `lantern settings --retention 500ms`, a likely slip for `500m`, set 0.

**Cause.** `parse_retention` cut off the fraction.

**Fix.** It refuses a duration that is not a whole number of seconds, also for `serve`. The other duration flags keep milliseconds, except `token --ttl`, whose end is rounded down to a second.

**Test.** `retention_with_a_fraction_of_a_second_is_refused`.

**Cost.** None.
