# Step 1 advised a purge although a backup could delete the copy

**Found by** model testers of backups and of the operator's tools. In each case the operator followed the advice, and then had neither the tenant nor its copy.

| Case | Cause | Fix |
|---|---|---|
| `--position` renews an ended hold | A run that has found no hold may be deleting the copy | Only the newest copy, read after the hold, gets the advice |
| The backup is of another database | Its runs do not read the target's holds. Step 3 exited 0 with a later state | No advice, unless a generation is held in that backup |
| `f51facf` runs `backup`, from write version 3 | It reads neither the holds nor the record | Each live manifest gets the [snapshot version](old-backup-deletes-generations.md) that it refuses. Step 1 raises that of an earlier release |
| The same below write version 3, or a backup without an id | That build may be the scheduled tool, and must go on working | No advice |

Without the advice, step 1 still stores its hold, and asks for a restore with `--as` first. No backup can delete that tenant. The message names the `--position` or `--at`, so step 3 cannot select another state.

| Rejected, without being built | Why |
|---|---|
| A run marks a held copy before it reads the holds, and step 1 reads the mark | A stale listing can show the copy's runs without its manifest, and released builds write no mark |
| A run deletes the manifest, reads the holds again, and puts it back | It can be killed in between |
| Only step 1 raises the manifest | That write fails the tenant in each overlapping run, and needs write access |

**Cost.** Those cases take a second restore and its storage. One PUT for each unchanged tenant, once; if step 1 makes it, an overlapping run fails for that tenant.
From write version 3, `f51facf` cannot verify or restore this release's backups either.

**Tests.** `backups/purge_advice.rs`. Its first two tests were expected failures. On real processes, a script followed the advice in 24 combinations of the builds of the node,
the backup and a later `backup`: 16 lost the tenant before the fix, and none after it.

**Changed tests.** `copy_of_an_ended_hold_can_be_held_again` and `copy_is_held_in_a_backup_without_an_id` now require the other advice, and the same restored rows. So does a copy of the tester's script for the first.
`manifest_that_shares_objects_with_a_generation_has_snapshot_version_3` runs at write version 2, where a backup without generations still has version 2.

**A model tester of this fix** found two faults. Step 1 with `--at` raised nothing, on the wrong assumption that `4e462dd` raises the manifests beside its generations: `hold_of_a_generation_raises_the_manifest_of_an_earlier_release`.
And a restored source without a member list counted as upgraded, although `f51facf` can start on it: `backup_of_a_source_without_a_member_list_is_not_raised`.
