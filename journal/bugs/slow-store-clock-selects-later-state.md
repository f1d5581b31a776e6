# A slow store clock made a time select a later state

**Found by** a model tester of the fixes to the history, as a regression of taking timestamps from the store's `Date`. With that clock behind, `at_time` selected commits that followed the time.

**Cause.** A record had one timestamp, although a node and the store that differ cannot tell which of them is wrong.

**Fix.** The store's time counts if [a peer confirms it](slow-store-clock-expires-history.md). Otherwise the record gets the later time, and from write version 4 wrapper 0x09 keeps the earlier one. A time selects the last record
whose later time has passed, and is refused if the next record's earlier time has passed too. A node that has seen the earlier clock jump to the later one knows that the later one was right, and answers until it restarts.

A slow store and a fast node give a lone node the same readings, so no exact answer exists for both.

**Tests.** `time_selects_no_later_commit_with_a_slow_store_clock`, `time_is_exact_or_refused_with_one_wrong_clock` and `end_of_a_range_is_confirmed_only_by_a_correction_of_the_earlier_clock`.

**Cost.** 17 bytes for each record while the clocks differ. A time always reads the next record, which can be in another archive. A lone node whose own clock is wrong now refuses the times near its commits,
which the store's clock answered rightly before; so does a cluster whose nodes all differ from the store.
