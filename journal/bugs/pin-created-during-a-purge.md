# A pin that was created during a purge kept the purged rows

**Found by** a model tester of the history's fixes. With a pin created 80 or 150 ms after the start of a purge, the run with the deleted row was still in the
bucket after 930 s, for 5 of 8 tenants.

**Cause.** `purge_before` kept the pins from the purge's position on, but one that precedes the end of the merge has the old runs.

**Fix.** A pin's creation waits for a running purge. A crash releases that lock, so the retry of an unfinished purge ends all pins, as it does the history.
That alone would erase the rows too, but would fail every export and copy that starts during a purge.
The first attempt reused the purge lock, which the cleaning of a copy also holds, so a new copy could not be pinned for minutes.

**Tests.** `purge_erases_a_row_although_a_pin_is_created_during_its_merge` and `retry_of_an_interrupted_purge_ends_the_pins_created_meanwhile`.

**Cost.** A pin, export or copy that starts during a purge waits for the rest of its compaction.
