# A deletion timed out on a slow store while clients committed

**Found by** a model tester of [the checkpoint before a deletion](idle-release-and-deletion-closed-admission-first.md), before its release. With writes of 1.6 s, `DELETE` got 504, and its retry ended after 28 s instead of 12.

**Cause.** The preparation repeated until a checkpoint took at most 3 s. Two such writes never do, however small the memtable is.

**Fix.** Before a deletion or an idle release, it also ends once the memtable is small.

**Test.** `deletion_under_small_commits_ends_although_no_checkpoint_is_quick`.
