# With a wrong clock, the last times of a name's earlier tenant counted as expired

**Found by** a model tester of the [fix for a slow store clock](slow-store-clock-selects-later-state.md), which caused it. On a lone node with a slow clock, a copy of a time shortly before the name's reuse got `snapshot_expired`.

**Cause.** The predecessor's times ended at the start of the creation's time range, and the new history began at its end.

**Fix.** They end at the later time, and the predecessor's history ends with the record of the creation, as a separated one does. Its range makes those times ambiguous, and the error names the last position.

**Test.** `time_near_the_reuse_of_a_name_is_ambiguous_and_names_a_position`.

**Cost.** One record in each predecessor.
