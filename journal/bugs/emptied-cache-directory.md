# An emptied cache directory was never used again

A model tester of guards emptied the cache directory of a running node. Answers stayed right, but no file was written again, and the median `get` rose from 1 to 50 ms.

**Cause.** Only `DiskTier::open` created `objects/`.

**Fix.** The directory is created before each new file, which costs one `mkdir` and one `stat` for each cached object.

**Test.** `emptied_cache_directory_is_used_again` found no file before.
