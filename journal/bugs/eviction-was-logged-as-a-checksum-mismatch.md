# An eviction was logged as a checksum mismatch

**Symptom.** Nodes with full caches and healthy disks logged `cache copy is unusable: checksum mismatch`, and counted disk errors. No answer was wrong, since the block was then read from the bucket.
But the message tells an operator to replace a disk, and the node discarded the whole file, including the index that it was meant to keep.

**Cause.** To keep an index and evict the payload behind it, the disk tier truncates the file, and writes the object's id at its old end. The payload then reads as zeros. Neither reads nor writes took a lock, so there were three races:

| Overlap | Result |
|---|---|
| A read has found its pages present, and the truncation precedes its system call | Zeros, or the end of the file |
| A write has stored its bytes, and marks them as present after the truncation | Zeros for every later read, until the file is discarded |
| A read opens the file while it is renamed or removed | `No such file or directory` |

The comment of `truncate_file` described the first two, and accepted them.

**Fix.** A lock for each read would cost every warm query. Instead the tier counts its truncations, and a read compares that counter before and after its system call. Only a read that sees a change or an error is repeated under the file's lock.
Writes take that lock as readers, and reserve their space again if the file has been truncated since.

**Tests.** `truncation_during_a_read_causes_a_miss_and_keeps_the_prefix` holds a read between its check and its system call, and returned zeros without the repeated read.
`concurrent_eviction_causes_a_miss_and_no_error_or_wrong_byte` writes, truncates, removes and reads one object on three threads. It did not hit the first race in its one run without that fix, so the second and third races were found by reading.
