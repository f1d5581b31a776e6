# A second search expired the first

**Found by** a model tester of the core. Eight tenants with 6 MB of text each ran one paged search. In a ninth with 1 MB, each first page of a search or scan then
gave the previous one `snapshot_expired`, although the node used 0.5 of 4 GiB.

**Cause.** A tenant evicted its own snapshots while those of the whole node exceeded 3% of the memory limit, even if they shared a memtable and the eviction freed
nothing. The [new row estimates](row-memory-estimates.md) charge text about five times as much, so plain use reached that total.

**Fix.** A tenant evicts its snapshots only if they alone exceed the 3%, and one memtable counts for at most 2/5 of that. So snapshots on both sides of a checkpoint
stay, whatever their size. The ledger is still charged in full, and evicts across tenants when a reservation does not fit.

The tester's idea, to evict across tenants at 3%, was not built: it would [end large scans while memory is free](../history-faults.md#idle-cursors).

**Tests.** `cursor_memory_of_other_tenants_expires_no_cursor` and `cursors_on_two_memtables_above_the_memory_limit_stay_valid` got `snapshot_expired` before the fix.
The tester's script passes.

**A regression.** A model tester of the fix had 25 tenants write, open a scan and checkpoint in a loop. Resident memory reached 1,249 MiB under a limit of 1,024.
The former rule now applies at eight times the former total: `older_cursor_expires_above_the_limit_of_the_node`.

**The bug again.** A model tester of the core reached that total with 70 idle tenants under a limit of 1 GiB. The rule still evicted snapshots that share a memtable.
It now counts only the memory beyond the most recently used snapshot: `cursors_on_one_memtable_stay_valid_above_the_limit_of_the_node`.

**Still open.** At that total, a tenant evicts its own snapshot of an earlier memtable before the last one of an idle tenant. Evicting those would end scans that complete today, and was not built.
Expected failure: `idle_cursors_of_other_tenants_expire_before_a_recent_one`.

**Cost.** Cursors can hold about a quarter of the memory limit.
