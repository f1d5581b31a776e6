# Build `4e462dd` adopted a held backup, or called it damaged

**Found by** model testers of the fixes to backups. If step 1 had only read access, that build's `backup --adopt` erased the held copy. With write access, its `verify` reported `backup.json` as damaged.

**Cause.** [The guard](old-backup-deletes-held-copy.md) was an unknown field that step 1 added to the record. That `verify` and `--adopt` accept the same records, from which we had wrongly concluded that no guard avoids both.

**Fix.** That `backup` also refuses any target with `cluster/members`, and that `verify` calls a member list of an unknown version `NEWER`. From write version 4, a run stores such a list before its record, and step 1 writes nothing.
`retained_ranges` moves into the suffix of the id. Its generations move with it, since that build's `restore` would otherwise select them for later times. Without the marker, step 1 sets the field as before, or advises no purge.

**Cost.** One object. That `verify` exits 1 with `NEWER` for each such backup, and that `backup` says that a node has started on it.

**Still open: write version 3.** There `4e462dd` is a supported tool, so the guard has to end with the hold. Only a DELETE removes the marker, and a delayed one would remove that of a later hold: a loss in place of a wrong report.
Conditional writes can change the other two objects that this `--adopt` reads before it deletes expired generations, the record and the catalog. Its `verify` calls damaged whatever it refuses in those.
So no guard is both safe and reported as newer. `record_is_not_damaged_during_a_hold_at_write_version_3` is an expected failure.

**Tests.** `backups/format_marker.rs`. Its two tests of a refused adoption used to check only the record, and now make both checks of that build.
`record_is_not_damaged_for_version_3_during_a_hold` and `adoption_by_version_3_is_refused_after_a_hold_with_read_access` were expected failures.
Three tests of the stored layout now count the marker, or decode the suffix.
