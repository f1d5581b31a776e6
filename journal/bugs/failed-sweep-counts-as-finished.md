# A daily sweep that could not read a manifest counted as finished

**Found by** a model tester who had not written the code. The store refused the reads of one manifest for 30 s during the sweep. The day was stored as swept, and an unreferenced run stayed.

**Cause.** `run_due_sweep` ignored that `sweep_all_tenants` had reported an incomplete sweep.

**Fix.** An incomplete sweep is logged and repeated, and stores no day. The delay starts at 100 s and doubles up to about 7 hours, because a tenant may be unreadable for good.

**Test.** `daily_sweep_is_repeated_after_an_unreadable_manifest`.

**Cost.** While a tenant stays unreadable, a node sweeps three or four times a day, and more often after its start.

**The same mistake elsewhere.** A failed read of a tenant's history, and a failed request to collect its orphans, also waited for the next day. Both now repeat the sweep, without holding back the collection of dedicated streams.
The test is `daily_sweep_is_repeated_after_a_failed_history_read_or_orphan_request`.
