# An ambiguous time stopped `lantern changes --since`

**Found by** a model tester of the [fix for a slow store clock](slow-store-clock-selects-later-state.md), which caused it. On a lone node whose clock was 8 s off, the command exited with 1 for every time of a busy tenant.

**Cause.** It resolved the time with `at_time`, which refuses an ambiguous one, although a search needs only a lower bound.

**Fix.** The error has that bound as `min_position`, and the command starts there. `--until` is still refused, since the bound would hide changes.

**Test.** `time_near_the_reuse_of_a_name_is_ambiguous_and_names_a_position` checks the key. The command was checked only with the tester's script, which needs `libfaketime`.

**Cost.** The list can start earlier by the clocks' difference.
