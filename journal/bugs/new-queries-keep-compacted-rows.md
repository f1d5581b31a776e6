# New scans and searches kept a compacted row in the bucket

**Found by** a model tester who had not written the code. It deleted a row, read a first page and compacted. Each later first page renewed the snapshot from before the compaction, and the row was still stored after 17 minutes.
Another tester repeated a paged search in a new copy, which kept a row that the source had deleted.

**Cause.** A position kept its oldest view, and `compact` takes no position. The cleaning of a copy replaced the views of cursors, but not those of searches.

**Fix.** A view has a revision, which rises with each merge, and a position keeps the view with the highest one; see [the decision](../new-holders-get-new-runs.md). The cleaning installs its merges in both kinds of view.

**Tests.** `first_pages_after_a_compaction_keep_no_replaced_run_and_end_no_earlier_cursor` and `pages_of_a_search_from_before_the_cleaning_keep_no_run_of_the_source`.

**Cost.** None was found.
