# A hung cache disk stopped checkpoints and then commits

**Found by** a model tester of the core, who froze the owner's cache file system.

**Cause.** Cache writes, reads and removals were awaited without a timeout. Opening a file and discarding a bad copy even ran on the caller's thread.

**Fix.** All of them go through a `DiskQueue`, which waits for 5 s and limits the blocked threads. While a write is overdue, writes are skipped and count as disk errors; likewise for reads.
Removals are queued instead, because they may erase data. A node that starts on a hung disk still waits for it, before it owns any tenant.

**Test.** `hung_write_blocks_no_caller_and_loses_no_removal`, `hung_read_falls_back_to_the_bucket`. They hold the locks of a hung system call, so they need no root.

**Cost.** A task and a timer for each blocking operation. A write that takes over 5 s leaves other objects uncached until it ends.
