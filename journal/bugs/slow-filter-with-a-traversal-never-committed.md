# A commit whose slow filter had `$reachable` never finished under writes

**Found by** a model tester, and listed as a known issue. If finding the matches took over 20 s while other commits wrote, every retry got 504 or 429.

**Cause.** The next evaluation reads only the rows that have been written since the last one. But an edge can change whether an unwritten row matches, so nothing was cached for such a filter, nor for later operations.
The new test showed a second cause: a commit with two filters prefetched all their rows before every evaluation, with or without a traversal.

**Fix.** The cache also keeps the rows that each traversal has reached. The next evaluation traverses again, and reads the rows that have been written, or that have entered or left one of those sets.
Rows that start or cease to match such a filter are read again by the later operations. The prefetch runs only while the cache is empty.

**Cost.** An evaluation of over 0.5 s runs its traversals a second time, for at most a quarter of its own duration. A commit with `$reachable` keeps a copy of its matching ids.

**Still open.** If the traversal itself is the slow part, or reaches over 100,000 rows, it is repeated in full. That needs an incremental traversal, which I did not build. The expected failure is `slow_traversal_finishes_while_its_rows_are_written`.

**Tests.** `slow_search_with_a_traversal_finishes_while_its_rows_are_written`, which was an expected failure, and `slow_search_follows_the_edges_that_change_during_its_evaluation`.
