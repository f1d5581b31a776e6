# Build `4e462dd` deleted a held copy

**Found by** a model tester of backups, by reading. That build's `backup` ignores holds, and accepted any backup that this build had not continued at write version 4.

**Fix.** `backup.json` has its [checksum](old-verify-calls-record-damaged.md), which that build refuses, also while the source has a hold. Step 1 adds it before it advises the purge. If it cannot write to the backup,
it asks for a run of this build instead. A successful restore or the first run after the hold removes it.

**Cost.** Until then, that build's runs fail for all tenants. The write also fails a concurrent run with `--keep`.

**Limit.** A run of that build that has already read the record goes on, and `f51facf` never reads it. Step 3 then reports that the copy is missing.

**Test.** `backup_of_version_3_is_refused_during_a_hold` failed before the fix.
