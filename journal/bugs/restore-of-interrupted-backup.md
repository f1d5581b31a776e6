# No node started after the restore of an interrupted backup

**Found by** a model tester of the fixes of history, on real processes: `restore` and `verify` exit 1 if a backup was killed before a new tenant's manifest.
Build `4e462dd` exits 1 there too, so the tester's guess, the listing of tenants, was not the cause. The regression is that nodes then refused the prefix.

**Cause.** A restore published its database only if no tenant had failed, and no rerun can restore a tenant that the backup has never had.

**Fix.** If only such tenants fail, and another is restored, the database is published. The exit status stays 1, so that an interrupted first backup does not pass for a complete one.
A lost manifest still keeps nodes out, since it can be put back. So does an unfinished tenant of a released build, whose catalog does not mark it.

**Cost.** One GET in a restore that fails.

**Test.** `node_serves_the_finished_tenants_of_an_interrupted_backup` failed before the fix.
