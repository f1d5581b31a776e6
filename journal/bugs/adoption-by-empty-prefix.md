# `--adopt` with a mistyped source stopped the scheduled backups

**Found by** a model tester of the fixes of the log and of backups, on real processes. The command failed with "the source has no tenants", and so did every later backup of the real database, for its id.

**Cause.** A regression of [the pending adoption](backup-adoption.md), which was stored before the source was listed.

**Fix.** An adoption lists the source before its first write, and once more after the listing lag if that shows no tenant.

**Cost.** One more listing of the tenants for an adoption.

**Test.** `adoption_by_an_empty_prefix_changes_nothing` failed before the fix.
