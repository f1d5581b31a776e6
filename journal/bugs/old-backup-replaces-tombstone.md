# Build `f51facf` deleted the generations of a recreated name

**Found by** a model tester of the backup fixes. That build backed up a deleted and recreated name, and deleted the objects of its earlier generations.

**Cause.** [The guard](old-backup-deletes-generations.md) is a snapshot version, and `f51facf` reads no snapshot of a tombstone.

**Fix.** A tombstone beside generations has manifest version 3. Each run also rewrites those of earlier runs. No database has that version, since a restore encodes its own tombstones.

`4e462dd` decodes tombstones and the catalog with the same code as `f51facf`, so no mark stops only one of them. While the source has write version 3,
`4e462dd` is a supported tool, and itself writes tombstones in version 2. They stay in version 2 until that upgrade has finished.

No fix exists for that period. Before it deletes all of `runs/<name>/`, the `backup` of `f51facf` checks that the catalog decodes, that the tombstone decodes, and that its position is not above the source's.
That of `4e462dd` makes the same three checks with the same decoders, so whatever stops one stops the other, in each run and not only for a recreated name. Moving the objects out of that prefix would hide them
from the cleanup of `4e462dd`, which would then keep erased data for good. Either would break a supported tool to guard against one that is two releases old.

**Cost.** Two GETs for each run, and once a GET and a PUT for each old tombstone. After the upgrade, the tools of `4e462dd` fail for the deleted names of such a backup.

**Tests.** `tombstone_beside_generations_is_not_in_manifest_version_2` failed before the fix; `tombstone_of_an_earlier_run_is_raised_and_restored_in_manifest_version_2`.
The remaining case is the expected failure `tombstone_beside_generations_is_guarded_at_write_version_3`.
