# A truncated export, a failed check and a stale reply looked like successes

**Found by** a model tester who had not written the code.

**Symptom.** `lantern export >(gzip > FILE)` exited with 0 and no message when `gzip` failed on a full disk.
So did a failed `lantern check-store` whose standard output was closed. The table of `lantern query` and the pages of `query_pages` omitted `stale`.

**Cause.** `main` takes every `BrokenPipe` for a reader such as `head` that has seen enough, whichever file had it. The table and the pages kept only the results of a reply.

**Fix.** A write to a named stream fails with its path, and the verdict of `check-store` outranks the result of printing. The table says that its position is stale,
a page of Python and TypeScript has `stale`, and Rust's `QueryPages` has `is_stale`.

**Tests.** `tests/test_incomplete_output.py`.

**Wrong guess.** By reading, a closed standard output also seemed to hide a failure of `verify` or `status`. Both exit with 1.
