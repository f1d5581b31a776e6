# Past reads and pages that started after a `compact` kept its replaced runs

**Found by** a model tester who had not written the code. A client polled an idle tenant with `at_position` or `at_time`, or paged a search that had started on a pin. The deleted row was still stored 960 s after the `compact`.

**Cause.** Each such read renewed a cached view from an old root or a pin, also after that root or pin had ended.

**Fix.** A past read no longer renews its cached view, so the view is rebuilt from the present root after 10 minutes. A page of a search or a scan renews a view from a pin or the history only while its position is pinned or retained, and moves to the replica's view if that has the position.
A scan of the present position offers the replica's view to its cursor. Serving all reads of the present position from the replica was rejected, because the history must stay readable if the present runs are damaged.

**Tests.** `past_reads_after_a_compaction_keep_no_replaced_run` and `pages_of_a_pin_keep_no_replaced_run_after_the_unpin`.

**Cost.** A position that is read continuously is replayed every 10 minutes. A search or a scan of a past position ends 10 minutes after its pin or retention.
