//! Kills each command after each of its bucket requests, applies random later changes, and repeats
//! it. The result must agree with the acknowledged history.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{
    APPLIED_REPLACEMENTS_KEY, BackupOptions, Database, PENDING_RESTORES_KEY, back_up_database,
    replace_tenant, restore_database,
};
use lantern_bucket::MemoryBucket;
use serde_json::{Value, json};
use tokio::sync::Notify;

use super::{
    DAY_SECONDS, TestTenant, create_backup, create_options,
    read_faults::ReadFault,
    replacements::{NodeConnection, create_changed_tenant, create_superseding_options},
};
use crate::harness::sleep_seconds;

/// A change of a live tenant between a kill and the rerun.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LaterChange {
    Upsert,
    Rollback,
    Undelete,
    Compaction,
    NodeCrash,
}

const LATER_CHANGES: [LaterChange; 5] = [
    LaterChange::Upsert,
    LaterChange::Rollback,
    LaterChange::Undelete,
    LaterChange::Compaction,
    LaterChange::NodeCrash,
];

impl TestTenant {
    /// Runs `command` on the database and `backup` until the two stores have executed
    /// `request_count` of its requests. Returns whether it has ended before that.
    async fn run_until_killed<T>(
        &self,
        backup: &MemoryBucket,
        request_count: usize,
        command: impl AsyncFnOnce(&Database, &Database) -> anyhow::Result<T>,
    ) -> bool {
        self.run_until_stalled(backup, request_count, command, async || false).await
    }

    /// Like [`Self::run_until_killed`], but the command continues afterwards if `on_stall` returns true.
    async fn run_until_stalled<T>(
        &self,
        backup: &MemoryBucket,
        request_count: usize,
        command: impl AsyncFnOnce(&Database, &Database) -> anyhow::Result<T>,
        on_stall: impl AsyncFnOnce() -> bool,
    ) -> bool {
        let (kill_signal, executed_count) = (Arc::new(Notify::new()), AtomicUsize::new(0));
        let sender = kill_signal.clone();
        let observer = Arc::new(move || {
            if executed_count.fetch_add(1, Relaxed) + 1 == request_count {
                sender.notify_one();
            }
        });
        let [database, backup] = [&self.cluster.store, backup]
            .map(|store| self.open_with_fault(store, ReadFault::Observe(observer.clone())));
        let mut command = Box::pin(command(&database, &backup));
        let has_ended = tokio::select! {
            biased;
            () = kill_signal.notified() => false,
            result = &mut command => result.map(|_| true).unwrap(),
        };
        if !has_ended && on_stall().await {
            let message = command.await.err().map(|error| format!("{error:#}")).unwrap_or_default();
            assert!(!message.contains("purge=true"), "request_count {request_count}: {message}");
        } else {
            drop(command);
        }
        // The requests in flight take effect.
        sleep_seconds(5).await;
        has_ended
    }

    /// Applies `first_change` and two random ones, each after a commit, unless the tenant does not
    /// exist. Returns the ids of the acknowledged rows, and the changes.
    async fn apply_later_changes(
        &self,
        first_change: LaterChange,
        seed: usize,
    ) -> (Value, Vec<LaterChange>) {
        let Value::Array(mut ids) = self.list_ids(json!({})).await else {
            return (json!("tenant_not_found"), Vec::new());
        };
        let random_value = self.cluster.runtime.random_u64() as u32 as usize + seed;
        let changes = [random_value, random_value / LATER_CHANGES.len()]
            .map(|value| LATER_CHANGES[value % LATER_CHANGES.len()]);
        let changes = [&[first_change][..], &changes].concat();
        for (index, change) in changes.iter().enumerate() {
            let id = format!("later-{index}");
            let position = self.upsert_row(&id, "x").await;
            ids.push(id.into());
            match change {
                LaterChange::Upsert => {}
                LaterChange::Rollback => {
                    self.upsert_row(&format!("mistake-{index}"), "x").await;
                    self.restore_position(position).await;
                }
                LaterChange::Undelete => {
                    self.call_operation(Delete, json!({})).await;
                    self.call_operation(
                        Restore,
                        json!({"request_id": format!("undelete-{index}")}),
                    )
                    .await;
                }
                LaterChange::Compaction => _ = self.call_operation(Compact, json!({})).await,
                LaterChange::NodeCrash => self.crash_node().await,
            }
        }
        (ids.into(), changes)
    }

    /// Returns whether the command was not killed.
    async fn kill_replacement(&self, backup: &MemoryBucket, request_count: usize) -> bool {
        let connection = NodeConnection { cluster: &self.cluster, stops_after_purge: false };
        let options = create_options(None, None);
        self.run_until_killed(backup, request_count, async |database, backup| {
            replace_tenant(backup, "backup", database, &connection, &options).await
        })
        .await
    }
}

/// Returns which of `expected_phrases` the error has, or "" for a success. Panics on any other error.
fn classify_result<T>(
    result: Result<T, String>,
    expected_phrases: &[&'static str],
) -> &'static str {
    let Err(message) = result else { return "" };
    expected_phrases.iter().find(|phrase| message.contains(**phrase)).expect(&message)
}

#[lantern_virtual_time::test]
async fn rerun_of_a_replacement_keeps_every_commit_of_the_replaced_tenant() {
    let mut outcomes = BTreeSet::new();
    for first_change in [LaterChange::Rollback, LaterChange::Undelete] {
        for request_count in 1.. {
            let (tenant, backup, _) = create_changed_tenant().await;
            let has_ended = tenant.kill_replacement(&backup, request_count).await;
            let is_replaced = tenant.list_ids(json!({})).await == json!(["a"]);
            let (ids, changes) = tenant.apply_later_changes(first_change, request_count).await;
            let case = format!("request_count {request_count}, {changes:?}");
            if is_replaced && request_count % 2 == 0 {
                tenant.write_backup(&backup).await.expect(&case);
            }
            for _ in 0..2 {
                let result = tenant.replace_from(&backup).await;
                let outcome = classify_result(result, &["--supersede", "was created again"]);
                // Only an undelete makes the tenant one that the replacement does not know.
                assert!(
                    outcome != "was created again" || changes.contains(&LaterChange::Undelete),
                    "{case}"
                );
                assert!(outcome != "--supersede" || is_replaced, "{case}");
                let expected_ids =
                    if is_replaced || !outcome.is_empty() { ids.clone() } else { json!(["a"]) };
                assert_eq!(tenant.list_ids(json!({})).await, expected_ids, "{case}");
                outcomes.insert((is_replaced, outcome));
            }
            tenant.cluster.kill_node(0);
            if has_ended {
                break;
            }
        }
    }
    assert!(
        outcomes.is_superset(&[(false, ""), (true, ""), (true, "--supersede")].into()),
        "{outcomes:?}"
    );
}

#[lantern_virtual_time::test]
async fn stalled_replacement_changes_nothing_after_its_rerun() {
    // An earlier command with another backup location may have been killed within step 3.
    let mut kill_count = 0;
    loop {
        let (tenant, backup, _) = create_changed_tenant().await;
        kill_count += 1;
        assert!(!tenant.kill_replacement(&backup, kill_count).await);
        let entry = tenant.cluster.store.inspect_object(PENDING_RESTORES_KEY).unwrap_or_default();
        if String::from_utf8_lossy(&entry).contains("\"position\":1") {
            break;
        }
    }
    for kill_count in [None, Some(kill_count)] {
        for request_count in 1.. {
            let (tenant, backup, _) = create_changed_tenant().await;
            if let Some(kill_count) = kill_count {
                tenant.kill_replacement(&backup, kill_count).await;
            }
            let connection = NodeConnection { cluster: &tenant.cluster, stops_after_purge: false };
            let options = create_options(None, None);
            let command = async |database: &Database, backup: &Database| {
                Box::pin(replace_tenant(backup, "other", database, &connection, &options)).await
            };
            let rerun = async || {
                let [database, backup] = tenant.open_databases(&backup);
                command(&database, &backup).await.unwrap();
                tenant.upsert_row("later", "x").await;
                true
            };
            if Box::pin(tenant.run_until_stalled(&backup, request_count, &command, rerun)).await {
                break;
            }
            let case = format!("kill_count {kill_count:?}, request_count {request_count}");
            assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "later"]), "{case}");
            assert!(tenant.list_staging_tenants().await.is_empty(), "{case}");
            tenant.cluster.kill_node(0);
        }
    }
}

#[lantern_virtual_time::test]
async fn success_after_an_abandoned_or_old_replacement_means_that_the_tenant_is_replaced() {
    for is_abandoned in [true, false] {
        for request_count in 1.. {
            let (tenant, backup, _) = create_changed_tenant().await;
            let has_ended = tenant.kill_replacement(&backup, request_count).await;
            let is_replaced = tenant.list_ids(json!({})).await == json!(["a"]);
            // From the last step on, the operator's purge of the staging tenant equals the command's own.
            let entries =
                tenant.cluster.store.inspect_object(PENDING_RESTORES_KEY).unwrap_or_default();
            let is_in_last_step =
                String::from_utf8_lossy(&entries).contains(r#""is_purging_staging_tenant":true"#);
            if is_abandoned {
                for staging in tenant.list_staging_tenants().await {
                    staging.call_operation(Delete, json!({"purge": true})).await;
                }
            } else if is_replaced {
                tenant.cluster.kill_node(0);
                sleep_seconds(DAY_SECONDS).await;
                tenant.cluster.start_nodes([0]).await;
            }
            let applied = tenant.cluster.store.inspect_object(APPLIED_REPLACEMENTS_KEY);
            let (ids, changes) =
                tenant.apply_later_changes(LaterChange::Upsert, request_count).await;
            // Until step 3 is recorded, only the incarnation shows it, and an undelete changes that.
            let is_unknown_tenant = applied.is_none() && changes.contains(&LaterChange::Undelete);
            match tenant.replace_from(&backup).await {
                result if is_abandoned && is_in_last_step => {
                    assert!(is_replaced && result.unwrap().resumed_start_time_ms.is_some());
                    assert_eq!(tenant.list_ids(json!({})).await, ids);
                }
                Err(message) if !is_abandoned && (!is_replaced || is_unknown_tenant) => {
                    assert!(message.contains("was created again"), "{message}");
                    assert_eq!(tenant.list_ids(json!({})).await, ids);
                }
                result => {
                    if let Err(message) = result {
                        tenant
                            .replace_with(&backup, &create_superseding_options(&message))
                            .await
                            .unwrap();
                    }
                    let case =
                        format!("is_abandoned {is_abandoned}, request_count {request_count}");
                    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]), "{case}");
                    assert!(tenant.list_staging_tenants().await.is_empty(), "{case}");
                }
            }
            tenant.cluster.kill_node(0);
            if has_ended {
                break;
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn rerun_of_a_tenant_restore_keeps_every_later_commit_and_lets_backups_continue() {
    for request_count in 1.. {
        let (tenant, backup) = create_backup(DAY_SECONDS).await;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        let (options, progress) = (create_options(None, None), ProgressBar::hidden());
        let kill = tenant.run_until_killed(&backup, request_count, async |database, backup| {
            restore_database(backup, database, &options, &progress).await
        });
        let has_ended = kill.await;
        let (ids, changes) = tenant.apply_later_changes(LaterChange::Rollback, request_count).await;
        let case = format!("request_count {request_count}, {changes:?}");
        let outcome =
            classify_result(tenant.restore_backup_with(&backup, &options).await, &["is in use"]);
        assert!(outcome.is_empty() || ids.is_array(), "{case}");
        let expected_ids = if ids.is_array() { ids } else { json!(["a"]) };
        assert_eq!(tenant.list_ids(json!({})).await, expected_ids, "{case}");
        tenant.write_backup(&backup).await.expect(&case);
        tenant.cluster.kill_node(0);
        if has_ended {
            break;
        }
    }
}

#[lantern_virtual_time::test]
async fn killed_backup_leaves_a_whole_state_and_its_rerun_has_every_commit() {
    for request_count in 1.. {
        let (tenant, backup, _) = create_changed_tenant().await;
        tenant.upsert_row("c", "x").await;
        let (options, progress) = (BackupOptions::default(), ProgressBar::hidden());
        let kill = tenant.run_until_killed(&backup, request_count, async |database, backup| {
            back_up_database(database, backup, &options, &progress).await
        });
        let has_ended = kill.await;
        let (ids, changes) = tenant.apply_later_changes(LaterChange::Upsert, request_count).await;
        let case = format!("request_count {request_count}, {changes:?}");
        tenant
            .restore_backup_with(&backup, &create_options(Some("killed"), None))
            .await
            .expect(&case);
        let killed_ids = tenant.with_name("killed").list_ids(json!({})).await;
        assert!(
            killed_ids == json!(["b", "c"]) || (!has_ended && killed_ids == json!(["a"])),
            "{case}"
        );
        tenant.write_backup(&backup).await.expect(&case);
        assert_eq!(tenant.list_damaged_keys(&backup).await, [""; 0], "{case}");
        tenant
            .restore_backup_with(&backup, &create_options(Some("rerun"), None))
            .await
            .expect(&case);
        assert_eq!(tenant.with_name("rerun").list_ids(json!({})).await, ids, "{case}");
        tenant.cluster.kill_node(0);
        if has_ended {
            break;
        }
    }
}

#[lantern_virtual_time::test]
async fn rerun_of_a_database_restore_has_every_commit_of_the_state_that_it_reports() {
    for request_count in 1.. {
        let (source, backup) = create_backup(DAY_SECONDS).await;
        let mut target = source.with_name("tenant");
        target.cluster.store = MemoryBucket::default();
        let (options, progress) = (Default::default(), ProgressBar::hidden());
        let kill = target.run_until_killed(&backup, request_count, async |database, backup| {
            restore_database(backup, database, &options, &progress).await
        });
        let has_ended = kill.await;
        let (ids, changes) = source.apply_later_changes(LaterChange::Upsert, request_count).await;
        let case = format!("request_count {request_count}, {changes:?}");
        source.write_backup(&backup).await.expect(&case);
        source.cluster.kill_node(0);
        let outcome =
            classify_result(target.restore_backup(&backup, &[]).await, &["holds a database"]);
        target.cluster.start_nodes([0]).await;
        let expected_ids = if outcome.is_empty() { ids } else { json!(["a"]) };
        assert_eq!(target.list_ids(json!({})).await, expected_ids, "{case}");
        target.cluster.kill_node(0);
        if has_ended {
            break;
        }
    }
}
