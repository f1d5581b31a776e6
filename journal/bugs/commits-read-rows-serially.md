# A commit that reads many rows took 21 s after a takeover

**Found by** a model tester of the core. After one SIGKILL, a `patch_where` with `remove` of 50,000 rows of a million took 21 s, and its first attempt got 504. A `$elemMatch` filter took 16 s.
With 100,000 rows of 20 KB and a cache too small for them, every attempt timed out.

**Cause.** Five loops read 256 rows at a time, with one or two round trips to the bucket for each batch.

**Fix.** They share `RowBatchReader`. It locates all rows at once, and doubles its batches up to about 32 MiB, or an eighth of what one request may reserve.
A batch whose memory is refused is read again with the former size.

**A regression.** At first the size of a batch came from the mean row. A model tester of the fix put 1,500 rows of 200 KB among 300,000 small ones: one batch held 300 MB, and
concurrent queries got 429. Larger batches now add up the sizes of their rows. `large_rows_among_small_ones_do_not_enlarge_a_batch` shows it.

**Tests.** The three of `cold_commits.rs`. The tester's script took 6.2 s (one run, debug build, load average 70).
The one with 2 GB of rows took 17 s and succeeded at its first attempt. A commit that reads much more than that from the bucket still exceeds its timeout of 20 s, and [its retry continues it](patch-outlasts-its-attempts.md).

**Cost.** Such a commit or query holds up to 32 MiB of rows and blocks instead of about 2 MiB of typical rows.
