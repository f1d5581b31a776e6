# A backup overwrites a held copy

**Found by** a model tester of the fixes to backups.

**Symptom.** A tenant loses rows, its `restore --tenant` is refused, and a backup without `--keep` runs before the purge.
The backup replaces the held copy, and the restore exits 0 without those rows.

**Cause.** `Backup::build_manifest` checks a hold only for a deletion or a new incarnation, and `Hold` has no position.

**Still open.** No fix was tried. The hold could store the position, and the restore refuse another.

**Test.** `held_copy_keeps_the_rows_that_the_live_tenant_has_lost` is an expected failure.
