# The feed of a restore omitted the row with the empty id

**Found** by a model tester of the core. After a restore that undid a field drop, a replica that followed the feed kept the stale row `""`. Build `4e462dd` has the bug too.

**Cause.** The comparison of two states started above its cursor, and the first cursor is the empty id.

**Fix.** That cursor includes every id. A batch has at least two ids, so the empty one never ends a batch. The encoding of cursors is unchanged. The cursor of edges already had a separate start.

**Test.** `feed_of_a_restore_across_a_field_drop_has_the_row_with_the_empty_id`.

**Cost.** None.
