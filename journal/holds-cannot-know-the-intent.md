# A hold cannot know what the operator intends (open)

**Found by** a model tester of the fixes to backups. Each case sends the same requests as one that needs the opposite result, so no rule gives both.

| Case | Effect | Same requests as | Expected failure |
|---|---|---|---|
| Step 1, `--as` to inspect the copy, the deletion of that tenant, the purge, a backup | The hold has ended, and the backup erases the only copy | [A restore with `--as` instead of the replacement](hold-outlives-renamed-restore.md), and then an erasure | `hold_outlasts_an_inspection_of_its_copy` |
| A refusal is abandoned, backups go on, and within 24 hours the tenant is deleted and restored | The restore gives the held copy, and the next backup replaces the newest | [Steps 1 to 3 with a backup between them](backup-overwrites-held-copy.md) | `restore_after_an_abandoned_refusal_selects_the_newest_copy` |

**Cause.** No command abandons a replacement, or marks a restore as an inspection. A fix needs such an option.

The refusal now says that `--as` ends its hold, and `--as` says so when it does. A restore that selects an older copy prints both positions and how to get the newest.
