# Replace a tenant in one command, and delete the holds

## Problem

In 0.3.0, replacing a tenant from a backup took three commands: a refused `restore`, a purge, and the `restore` again. Between them the backup had the only copy,
and a scheduled run could not tell that purge from an erasure. A *hold* guessed the operator's intent for 24 hours. Holds needed held copies, `--position`, five
kinds of purge advice and flags for older tools, and six known issues remained: holds that outlived their restore, a read-only restore that could store none, clock
ranges in an object without a checksum, and a stray name that failed every run. A plain `backup` also overwrote the only state after a bad deletion.

## Options

| Option | Result |
|---|---|
| More cases for holds | Each earlier fix had added one. The intent is not in the stored state, so no rule can be right |
| An atomic swap: upload into a future epoch of the name, then claim, fence and write one manifest | Clients would never see the name absent. Not built: no collector deletes objects of a future epoch, so an abandoned command would leak erased data, and the tool would become a participant of the log protocol. A damaged manifest needs a node anyway |
| A staging tenant, and the API's `copy` back | `copy` drops settings and request ids by design |
| **A staging tenant, and the tool's own restore from it** | Chosen. Both copies are the existing `restore_tenant`; the second uses `CopyObject`, so the time without the tenant does not depend on the operator's link |

`crates/lantern-backup/src/replacement.rs` has the steps. The decisions inside them:

- **The purge names an incarnation,** which is stored before anything changes. A tenant that a client creates after the purge has another one, and neither the command nor a rerun purges it.
- **The node must know the staging tenant** before the purge. Its name is random, so a `--url` of another cluster purges nothing there. For the same reason the incarnation comes from the bucket and not from the node.
- **A rerun continues from the staging tenant,** even if the backup has a newer state. My first plan restored again while the tenant was unpurged. But a run in between copies the very mistake that the operator wants to undo.
- **A rerun after the swap exits with 0.** My first plan failed with "repeat to replace again" if the backup had changed. A script that retries until success would then discard acknowledged commits.
- A kill between the last write and the exit cannot be told from success, so a repetition then replaces the tenant again. The output says which commits are discarded.

The test of two concurrent commands found a bug: the superseded command's copy landed, and the later command took it for a client's tenant and refused for good. The entry now keeps that command's position.

With three node processes and six writers, ten replacements of a tenant of 12 MB, three of them with a damaged manifest, were killed 39 times, and a node was killed during each.
Every one ended with the backup's rows, all commits acknowledged after the swap, and none from before it. No staging tenant remained.

## Readers of a backup

A run queues unused keys in the record, and a run 24 hours later deletes them. Keeping expired generations for another day would have needed no queue, but the state after an interrupted run is no generation, and a restore can select it.
Each run now stores a generation, also with `--keep 0`, so only the conversion of an old backup has to date a state afterwards. The default `--keep` is one day.
The cost is later erasure: `--keep`, 24 hours and three intervals, where a plain backup took one interval. An interrupted `restore --at` cannot be repeated once its generation has expired, unless it had `--replace` and a staging tenant.

A run counts a tenant as unchanged only at the same epoch, since a takeover after a lost segment reuses positions. An idle tenant that changed its owner therefore costs one manifest write.

## Earlier releases

Three mechanisms kept each older tool working on some backups and out of others. Now two markers stop them all, and `backup.json` is a stub, because their `verify` calls a missing or an extended one damaged.
With the binaries of 0.1.1, 0.2.0 and 0.3.0: `backup`, `verify` and `restore`, and for the last two `backup --adopt` and `restore --at`, exit with 1 on a converted backup, report no damage and change no byte of it.
The backup of each, and a backup of a database of 0.1.0, restores whole before and after the conversion. Nodes of all four releases exit on a restored prefix.

## Test changes

All are under `crates/lantern-node/tests/simulated/history/backups`, except those of `formats/backup_generations.rs`.

| Deleted | Case | Replacement |
|---|---|---|
| `tenant_that_is_purged_for_its_restore_survives_a_scheduled_backup`, `held_copy_keeps_the_rows_that_the_live_tenant_has_lost`, `killed_restore_keeps_its_held_copy_after_the_hold_duration`, `expired_generation_stays_until_its_killed_restore_is_repeated_or_abandoned`, `held_copy_does_not_need_the_newest_manifest`, `restore_reports_a_lost_held_copy_before_it_selects_the_newest`, `copy_is_held_in_a_backup_without_an_id`, `copy_of_an_ended_hold_can_be_held_again`, `future_time_is_replaced_by_that_of_its_generation_before_a_purge`, `step_1_during_an_adoption_names_the_time_of_its_generation`, `restore_of_another_state_under_a_new_name_keeps_the_hold`, `restore_from_a_second_backup_under_a_new_name_keeps_the_hold`, `hold_outlasts_an_inspection_of_its_copy`, `hold_outlasts_the_restore_of_another_tenant_into_its_name`, `same_restore_into_another_prefix_ends_no_hold` | The backup changes, or another command runs, during a replacement | `killed_replacement_leaves_a_copy_in_the_database_and_its_rerun_needs_no_backup`, whose rerun gets an empty backup, and `backups_during_an_interrupted_replacement_succeed_and_have_the_staging_tenant` |
| `copy_is_held_although_the_write_that_replaces_it_is_in_flight`, `restore_advises_no_purge_if_its_copy_was_replaced_before_the_hold`, `renewed_hold_advises_no_purge_while_a_backup_deletes_its_copy` | A run replaces the copy while a restore reads it | `newest_state_stays_while_a_restore_with_read_access_reads_it` |
| `held_tenant_is_not_replaced_by_a_recreated_one` | A client creates the purged name | `commit_to_a_tenant_that_is_created_during_the_replacement_is_kept` |
| `selection_of_a_second_copy_keeps_the_first`, `restore_after_an_abandoned_refusal_needs_a_position_and_can_select_the_newest_copy`, `held_copy_is_selected_under_a_new_name_but_not_for_another_database`, `deletion_of_the_holds_is_advised_only_if_no_other_tenant_has_one` | The operator selects another state, or gives up | `command_for_another_state_supersedes_an_interrupted_one`, `purge_of_the_staging_tenant_abandons_the_replacement` |
| `refused_restore_stops_no_backup_of_the_live_tenant_and_delays_erasure_by_a_day`, `hold_stops_no_backup_of_an_undeleted_or_restored_tenant`, `held_copy_is_deleted_after_its_hold_has_expired`, `refused_rerun_of_a_finished_restore_holds_the_copy_and_names_its_release`, `refused_new_name_or_damaged_copy_hides_no_later_backup`, `restore_under_an_unused_name_releases_the_hold_of_a_refused_new_name`, `copy_is_held_if_the_new_name_is_the_old_one`, `refused_new_name_advises_no_purge`, `step_1_at_version_3_stops_no_erasure_and_no_generation_of_a_running_backup`, and the expected failures `restore_under_a_new_name_releases_the_hold_of_its_refusal`, `restore_of_another_tenant_into_the_name_ends_its_hold`, `step_3_after_an_adoption_ends_the_hold_of_step_1` | A refusal affects later runs | `refused_restore_stores_nothing`, `refused_and_repeated_restores_delay_no_erasure` |
| `held_copy_is_selected_although_the_record_is_damaged`, `advice_for_the_backup_of_another_database_survives_the_deletion_of_the_copy`, `purge_is_advised_for_a_generation_of_another_database_only_if_it_is_held` | A foreign, read-only or damaged backup | `replacement_takes_a_deleted_unused_or_other_name_from_another_database` |
| `verify_reports_each_damaged_object_of_a_held_copy` | A replaced state is damaged | `verify_reports_each_damaged_object_of_an_older_generation`, `damaged_copy_or_another_cluster_purges_nothing` |
| `damaged_holds_are_reported_and_drop_no_copy_and_no_commit`, `tenant_with_a_damaged_manifest_is_held_and_stops_no_other_restore`, `command_that_another_has_completed_is_step_1_for_all_its_tenants`, `killed_restore_of_one_copy_does_not_count_for_another` | Unfinished restores | `damaged_record_of_pending_restores_drops_no_copy_and_no_commit`, `tenant_with_a_damaged_manifest_stops_no_other_restore`, `unfinished_command_does_not_count_for_another_or_after_others_have_completed_it`. In the last, a tenant that the command itself has restored now counts as unchanged |
| `held_generation_is_not_selected_after_its_successor_from_a_fast_clock` | No generation is held any more | `run_with_a_wrong_clock_deletes_no_object_early` |
| All of the old `format_marker.rs` but its test of a damaged marker; `newer_formats.rs`; the other tests with `version_2` or `version_3` in their names; `hold_of_a_generation_raises_the_manifest_of_an_earlier_release`, `backup_of_a_source_without_a_member_list_is_not_raised`, `record_with_a_last_copy_is_refused_by_earlier_releases` | Which older tool accepts which backup | The new `format_marker.rs`, and `formats/backup_generations.rs`. `newer_formats.rs` tested a writer of version 3 |

| Changed | How and why |
|---|---|
| `generation_stays_while_a_restore_with_read_access_reads_it`, `time_selects_no_later_state_without_the_stored_clock_ranges` | They were expected failures, and pass unchanged |
| `backup_succeeds_after_a_stray_manifest_is_deleted` | It was an expected failure. It now expects one run to report the name, because a tenant that the source has lost looks the same |
| Each test that expected an object to be gone after one run, including `delayed_deletion_spares_a_run_that_a_restore_has_brought_back` with a longer pin and retention, and `backup_replaces_each_object_that_it_has_lost` | It makes the same assertion after the retention and the deletion delay. `backup_keeps_a_deleted_tenant_until_its_restore_has_finished` checks the other tenant's tombstone instead of its objects |
| The tests of `adoption.rs` | They pass the retention 0, which was the default. `last_copy_survives_the_loss_of_the_catalog` waits two days and restores the copy |
| `rerun_refuses_a_finished_tenant_of_which_the_backup_has_a_newer_state` | Its backup succeeds, since no refusal holds `other`, so the recreated `other` gets the row |
| `failed_restore_of_another_tenant_into_the_name_keeps_its_copy`, `restore_refuses_a_copy_above_the_write_version_of_its_target` | They moved to `tenant_restores.rs`. The first lost its variant with only a hold, and the second takes its member list from a fixture |
| Tests that imitate an old backup, or name a key or a message | They use the new keys and messages |
