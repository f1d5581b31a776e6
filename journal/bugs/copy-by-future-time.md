# A copy by a time just ahead of the clock omitted commits

**Found by** a model tester of the history. A copy whose `time` was 250 ms ahead returned 200, with fewer rows than the source had at that time.

**Cause.** The copy's pin fixes the history, but `time` was compared with the clock several requests later. A restore had the same window
during its read barrier. The pin also left out records that had their timestamps but were not yet confirmed.

**Fix.** Both compare `time` with the clock at their start, and a copy's pin waits for every record that has a position. The clock was that of the
target's node, until the owner [sealed the time](copy-and-restore-within-one-millisecond.md).

**Test.** `copy_by_a_time_near_the_present_has_every_commit_or_is_refused` failed before the fix, at 19 ms ahead.

**Cost.** A copy of a busy tenant waits for one more segment upload.
