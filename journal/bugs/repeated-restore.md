# A repeated restore succeeded although its target had lost a tenant

**Found by** a model tester of the fixes of the log and of backups, on real processes. It printed "1 unchanged", and the tenant returned 404 or `corruption`.

**Cause.** A regression: a rerun recognized its own result by the database's id alone.

**Fix.** It also looks up each manifest and its objects, and fails with the key of a lost one. It does not write them again: a prefix
that loses objects may also have lost its member list, and then holds commits that the backup lacks. Checksums are left to `verify`.

**Cost.** One GET for each object, in a rerun of a complete restore.

**Test.** `repeated_restore_reports_each_object_that_its_target_has_lost` failed before the fix.
