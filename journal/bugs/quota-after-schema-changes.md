# The storage quota after changes of the schema

**Found by** model testers of storage and of leads, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After a vector field was indexed in place, commits took a tenant to 1,590,496 bytes under a quota of 1,100,000 | The cached upper bound assumed that only records add data | The bound belongs to a generation of the schema. It is tripled under another one, and while a vector field is pending |
| After `cancel_indexing` and `compact`, the size was 1,948,907 bytes instead of 924,907 | The run with the cancelled vectors counted as compact | A run from before a replaced or cancelled declaration has dead data |
| A drop after a bulk `unset` raised the size 40-fold | The drop removed the `unset` from the overlay, so the stored values counted again | A drop turns the overlay's entries for its field into an `unset` |

Resetting the bound at each schema record, as first proposed, would have missed the merges of a field that stays pending.

**Tests.** The last three in `lantern-tenant/tests/engine/storage_quota.rs` failed before the fix.

**Cost.** After a cancellation, cleaning also rewrites runs that indexing had not reached. While a vector field is pending, commits of a tenant above a third of its quota are measured exactly. No format changed.
