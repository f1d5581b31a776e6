# A commit that reads many rows took 21 s after a takeover

**Found by** a model tester of the core. After one SIGKILL, a `patch_where` with `remove` of 50,000 rows of a million took 21 s, and its first attempt got 504. A `$elemMatch` filter took 16 s.

**Cause.** Five loops read 256 rows at a time, with one or two round trips to the bucket for each batch.

**Fix.** They share `RowBatchReader`. It locates all rows at once, and doubles its batches up to about 32 MiB, or an eighth of what one request may reserve.
That size comes from the mean row, so a batch whose memory is refused is read again with the former size.

**Tests.** The three of `cold_commits.rs`. The tester's script took 6.2 s (one run, debug build, load average 70).

**Cost.** Such a commit or query holds up to 32 MiB of rows and blocks instead of about 2 MiB of typical rows.
