# Other clients' first pages ended a cursor

**Found by** a model tester on real processes. A cursor got `snapshot_expired` after 3 to 16 s instead of 10 minutes, on a node with free memory.

**Cause.** Each tenant could keep 1,024 snapshots in 3% of the memory limit. Every first page with more rows keeps one, although most are never continued. Eviction went by age, so it also took
a cursor that held no memtable and freed nothing. The pages of searches had the same limits.

**Fix.** Both limits are gone. Each snapshot is charged 4 KiB besides its marks and its memtable, and one tenant may use the node's whole limit, which was already eight times its own. Within a tenant,
eviction takes the highest product of a snapshot's own size and its idle time. The snapshots are indexed by both, because a busy tenant can now have 100,000 of them.

The first charge, 12 MB for 3,000 snapshots, was too low, as the old one had been: a memtable drops overwritten rows, which earlier snapshots still hold. The snapshots of one memtable
are now charged at least twice the records between the first and the last of them.

The tenant is still chosen by its total size. Ranking single snapshots across tenants would let many tiny ones of one tenant displace a neighbour's only cursor.

**Tests.** `cursor_eviction.rs`, which also compares the charge with the heap. Two older tests divide their option by eight, so that they meet the same limit in bytes.
