# A hung cache disk blocked every compute thread

**Found by** a model tester who had not written the code. With the cache on a FUSE file system that hung, no query, increment or checkpoint succeeded for 60 s, and the node stayed ready.

**Cause.** `EOPNOTSUPP` from a read with `RWF_NOWAIT` was taken to mean tmpfs, and the read was repeated with a blocking call on the caller's thread. Overlayfs and FUSE return it too.

**Fix.** That error means `WouldBlock`, so the read goes to the disk queue with its timeout of 5 s. Only a directory whose `statfs` says tmpfs is read inline.

**Test.** `file_system_without_nonblocking_reads_is_read_only_on_a_blocking_thread`.

**Cost.** On overlayfs and FUSE, each read that misses the memory tier passes through a blocking thread, even if the page cache has it. That was not measured. A volume avoids it.
