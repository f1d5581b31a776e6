# A pin that is created during a purge keeps the purged rows (open)

**Found by** a model tester of the history's fixes. With a pin created 80 or 150 ms after the start of a purge, the run with the deleted row was still in the
bucket after 930 s, for 5 of 8 tenants. The purge's reply names the pin in `retained_by`.

**Cause.** `purge_before` keeps the pins from the purge's position on, but one that precedes the end of the merge has the old runs.

**Not fixed,** and no fix was tried before the round ended. An unfinished purge could drop these pins too, as it does the history, or a pin's creation could
wait for the purge.

**Test.** `purge_erases_a_row_although_a_pin_is_created_during_its_merge` is expected to fail.
