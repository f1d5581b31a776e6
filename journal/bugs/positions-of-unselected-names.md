# `restore --tenant` into an empty prefix lowered another name's positions

**Found by** a model tester of the fixes of the log and of backups, on real processes. A name that had been deleted for damage was created again below positions that clients had seen, and `min_position` reads got 409.

**Cause.** The [clock offsets](restored-positions.md) came from the selected tenants alone. Their tombstones were also written last, so a failed restore that the operator accepted lacked them.

**Fix.** A restore that creates a database reads every manifest of the backup, and reserves the names that are ahead before it copies a tenant.

**Cost.** One GET for each tenant of the backup, in such a restore.

**Test.** `repaired_name_stays_ahead_in_a_database_restored_from_another_tenant` failed before the fix.
