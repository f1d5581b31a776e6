# A slow store clock makes a time select a later state

**Found by** a model tester of the fixes to the history. It is a regression of taking timestamps from the store's `Date`.

**Symptom.** The store's clock is behind.
`at_time` selects commits that followed that time.

**Cause.** Commit timestamps follow the store's `Date`.

**Still open.** No fix was tried.

**Test.** `time_selects_no_later_commit_with_a_slow_store_clock` is an expected failure.
