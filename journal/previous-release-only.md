# Nodes run beside the previous release only

## The problem

At `2b5c4e4`, 14 of the 62 known issues needed a program of an earlier release: four lost data, two gave wrong answers, and five leaked.
Each fix had added a branch on the write version, and most of the remaining bugs were inside the old programs, where no fix reaches.

| Option | Result |
|---|---|
| Keep versions 2 to 5, and fix each case | Not possible. A node of `f51facf` that receives and executes a purge erases an earlier tenant, whatever its peers do |
| Support one version, and stop the cluster for every upgrade | It withdraws rolling upgrades |
| **Support the previous release's highest version and this one's** | Chosen. It gives up only rolling upgrades that skip a release |

Every decoder stays. `DATABASE_ID_WRITE_VERSION` stays too, because it interprets a stored list. So does the record that wraps an extended
schema, because an old `verify` would otherwise call an intact log damaged.

## A new node must not evict a running cluster

The check failed only on an `Unsupported` reply. A `2b5c4e4` cluster at write version 3 answers a probe of version 4, so it would have been evicted.
Failing on any reply was the plan, and reading the code showed three gaps in it:

- A node of 0.1.0 gives an empty reply, which the probe reported like a lost connection. The check now sends an empty message through the transport.
- When all nodes start at once, an upgraded node may already answer at an old address. Its reply has its version range, so it is ignored.
- A wrong peer secret or a partition gives no reply. So the node also writes a challenge into the member list, which a running member clears.
  That costs 3 s, once, after an unclean stop. Nodes of 0.1.0 get no challenge, because that needs the encoder of their list.

The eviction notices for 0.1.0 are gone. A paused node of that release that resumes is fenced by the log protocol, but nothing tells it so.

## Inherited histories

Write version 2 stored all tenants of a name as one history. The separation took the newest seven earlier tenants and joined the rest, and only
a timer in memory and the daily sweep found idle names.

A step now separates the *oldest* eight, so what remains is again an inherited history, and no new stored field is needed. One pass over the manifests
stores a reminder for each such name, and records its progress in `cluster/migration`. A reminder stays until its separation has succeeded, which covers damage that is repaired later.

| Rejected | Reason |
|---|---|
| Write version 5 as the completion marker | A large database would wait for the pass before it gets new features, and a lost member list would skip it |
| Separating before every read of the past | A copy reads a tombstone that it may not write. A read instead cuts its own copy of the history, which replaces the second start position in `Timeline` |

## Deep filters in the feed

The first attempt parsed each stored operation through a `RawValue`. `accepted_values_survive_patches_checkpoints_takeovers_the_feed_and_backups` then failed with
"unsupported nesting of RawValue". The client now parses a response again without `serde_json`'s limit if it has at most 256 levels.

## Checks

`tests/test_upgrades.py` has 21 cases on real processes of the four releases, and all passed. They cover a stop and a kill of each release, a start of each old
release on an upgraded bucket, a new node beside each running older cluster, a paused node of each release, and a rolling upgrade with a rollback.
They have no concurrent load, and a resumed node runs only for seconds, so its sweeps are not covered.

## Test changes

No test can write a joined history any more. The unchanged code of `2b5c4e4` ran the old tests' set-ups at write version 2, and `history/inherited/*.bin` has the results.
Those tests no longer wait 600 s for write version 3.

| Deleted or changed | Replacement | Reason |
|---|---|---|
| `records_have_no_resolutions_before_write_version_3`; the version 3 cases of `changes_have_their_preconditions_from_write_version_4`, `timestamped_extended_schema_has_…` and `state_with_a_history_has_version_3_from_write_version_4_on` | The last three from version 4; the fixtures of formats 2 and 3 for reading | Nothing writes those formats |
| `state_of_write_version_3_is_a_newer_format_for_format_2` | `state_with_a_history_has_version_3_at_write_version_4` | The same |
| `time_is_exact_after_a_clock_jump_at_write_version_3` | The existing `time_after_a_clock_jump_is_exact_or_refused_once_the_offset_has_elapsed` | From version 4 the record has a range, so this time is refused instead of exact |
| `history_of_write_version_3_survives_a_slow_store_clock`, `pin_removal_during_an_upgrade_takes_no_position`, `pin_call_that_an_earlier_release_has_executed_does_not_run_again`, `old_pin_owners.rs` | `history/upgrades.rs` | They pass at version 4 |
| `unpin_by_another_client_of_an_earlier_sdk_removes_the_pin` | The existing `unpin_of_an_expired_pin_by_position_keeps_the_pins_that_have_an_id` | The behavior is unchanged, and that SDK must be upgraded |
| `indexing_paths_and_arrays_wait_for_write_version_3` | `text_field_of_format_2_accepts_arrays_after_it_is_declared_again` | No schema is refused for its write version |
| `text_fields_of_version_0_1_keep_their_analyzer` | The same, without declaring the old field again | A new declaration kept the analyzer only at version 2 |
| `field_gets_analyzer_4_only_when_it_is_declared_in_write_version_4` | `…_declared_again` | The test stores the old analyzer itself |
| `tenant_matches_the_reference_model_before_and_after_an_upgrade` | The same seeds from a stored analyzer 2, with 10 takeovers of 8 commits instead of 100 random steps and 2 takeovers | A random schema change would upgrade the analyzer, which the model does not know. So drops and pages are now compared only after the upgrade |
| `tenant_does_not_open_with_a_key_hash_from_a_damaged_blob` | The same, with a `hash_key` that omits the last blob's hash | Segments always have hashes now |
| Versions 2 to 4 in `simulated/upgrades.rs`; `no_newer_format_is_stored_while_the_write_version_is_2` | Versions 4 to 6; `…_is_4` | The range has moved |
| `member_of_version_1_reads_of_its_eviction_…`, `member_of_version_1_that_resumes_reads_…`, `node_of_version_1_that_was_evicted_before_the_upgrade_gets_a_notice` | `member_of_version_1_is_evicted_only_after_it_has_stopped`, `member_of_version_1_that_resumes_disturbs_no_tenant`, `test_paused_node_that_resumes_after_the_upgrade_harms_nothing` | There are no notices |
| `predecessor_survives_an_owner_of_version_2_until_its_deadline`, `predecessor_that_an_earlier_release_separated_survives_an_owner_of_version_2` | `earlier_tenant_is_hidden_and_kept_until_its_deadline`, `test_bucket_of_a_stopped_release_opens_whole` | Such an owner cannot start |
| `only_an_operators_purge_erases_a_predecessor_at_write_version_2`, `predecessor_survives_a_tenants_purge_and_an_owner_of_version_2`, `purge_at_write_version_2_is_accepted_…`, `default_retention_of_a_reused_name_…`, `forwarded_purges.rs` | `only_an_operators_purge_erases_an_earlier_tenant_through_any_node`, `forwarded_copy_reads_an_earlier_tenant_only_for_an_operator` | These requests succeed instead of being refused |
| `inherited_history_of_an_idle_tenant_is_erased_after_its_own_retention`, `inherited_history_is_erased_after_a_restart_at_write_version_3` | `inherited_history_of_an_idle_tenant_is_erased_whenever_the_node_restarts` | Fixed; it allows 900 s instead of 2,000 s |
| `oldest_of_ten_earlier_tenants_is_erased_after_its_own_retention` | The same, as an ordinary test | Fixed |
| `separation_of_many_tenants_stores_few_predecessors_and_keeps_all` | `…_keeps_all_despite_a_crash_between_two_steps` | All 20 tenants get a predecessor |
| `deleted_tenant_is_erased_although_its_predecessor_of_version_3_is_damaged` | `…_of_version_4_…` | The range has moved |
