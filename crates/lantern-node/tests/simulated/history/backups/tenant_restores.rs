//! Interrupted and overlapped restores of single tenants into a running cluster.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{BackupOptions, RestoreOptions, back_up_database, restore_database};
use lantern_bucket::MemoryBucket;
use serde_json::json;
use tokio::time::timeout;

use super::{TestTenant, read_faults::ReadFault};
use crate::harness::sleep_seconds;

const NAMES: [&str; 2] = ["other", "tenant"];
const KILL_DELAY: Duration = Duration::from_secs(5);

/// Returns a backup that has the only copy of the tenants `NAMES`.
async fn back_up_and_purge() -> (TestTenant, MemoryBucket) {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    for name in NAMES {
        tenant.create_with_row(name, "a").await;
    }
    tenant.write_backup(&backup).await.unwrap();
    for name in NAMES {
        tenant.with_name(name).call_operation(Delete, json!({"purge": true})).await;
    }
    (tenant, backup)
}

fn create_options(names: &[&str], new_name: Option<&str>) -> RestoreOptions {
    RestoreOptions {
        tenants: names.iter().map(|name| name.parse().unwrap()).collect(),
        new_name: new_name.map(|name| name.parse().unwrap()),
        ..Default::default()
    }
}

/// Returns whether a restore succeeds whose downloads of the tenant `tenant` are delayed.
async fn restore_with_delay(
    tenant: &TestTenant,
    backup: &MemoryBucket,
    options: &RestoreOptions,
) -> bool {
    let source = tenant.open_with_fault(backup, ReadFault::delay_prefix("runs/tenant/", 15));
    let [target, _] = tenant.open_databases(backup);
    restore_database(&source, &target, options, &ProgressBar::hidden()).await.is_ok()
}

#[lantern_virtual_time::test]
async fn backup_keeps_a_deleted_tenant_until_its_restore_has_finished() {
    for (new_name, is_killed) in
        [(None, false), (None, true), (Some("copy"), false), (Some("copy"), true)]
    {
        let (tenant, backup) = back_up_and_purge().await;
        let options = create_options(&["tenant"], new_name);
        let kill_delay = if is_killed { KILL_DELAY } else { Duration::from_hours(1) };
        let restore = timeout(kill_delay, restore_with_delay(&tenant, &backup, &options));
        let (restore_result, backup_result) = tokio::join!(restore, async {
            // Within an hour, a node replaces the tombstone of a killed restore.
            sleep_seconds(if is_killed { 3600 } else { 3 }).await;
            tenant.write_backup(&backup).await
        });
        assert_eq!(restore_result.ok(), (!is_killed).then_some(true));
        if is_killed {
            tenant.restore_backup_with(&backup, &options).await.unwrap();
        }
        assert!(backup_result.unwrap_err().contains("tenant: its restore is incomplete"));
        let message = tenant.restore_backup(&backup, &["other"]).await.unwrap_err();
        assert!(message.contains("deleted before the backup"), "{message}");
        let restored = tenant.with_name(new_name.unwrap_or("tenant"));
        assert_eq!(restored.list_ids(json!({})).await, json!(["a"]));
        restored.call_operation(Delete, json!({})).await;
        tenant.expire_replaced_states(&backup).await;
        assert_eq!(backup.inspect_keys("runs/"), [""; 0]);
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn rerun_keeps_the_tenants_that_a_killed_restore_has_finished() {
    let (tenant, backup) = back_up_and_purge().await;
    let (other, options) = (tenant.with_name("other"), create_options(&NAMES, None));
    for id in ["b", "c"] {
        timeout(KILL_DELAY, restore_with_delay(&tenant, &backup, &options)).await.unwrap_err();
        other.upsert_row(id, "x").await;
        other.call_operation(Compact, json!({})).await;
    }
    let summary = tenant.restore_backup(&backup, &NAMES).await.unwrap();
    assert_eq!((summary.written_tenant_count, summary.unchanged_tenant_count), (1, 1));
    assert_eq!(other.list_ids(json!({})).await, json!(["a", "b", "c"]));
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    assert!(tenant.restore_backup(&backup, &NAMES).await.unwrap_err().contains("2 of 2 tenants"));
}

#[lantern_virtual_time::test]
async fn restore_refuses_a_tenant_whose_manifest_is_lost_until_it_is_purged() {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.cluster.store.overwrite_object("tenants/tenant/manifest", None);
    let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    assert!(message.contains("pass --replace"), "{message}");
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    tenant.upsert_row("b", "x").await;
    tenant.crash_node().await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
}

#[lantern_virtual_time::test]
async fn rerun_refuses_a_tenant_that_a_client_has_created_meanwhile() {
    let (tenant, backup) = back_up_and_purge().await;
    let options = create_options(&["tenant"], None);
    timeout(KILL_DELAY, restore_with_delay(&tenant, &backup, &options)).await.unwrap_err();
    tenant.create_with_row("tenant", "b").await;
    let message = tenant.restore_backup_with(&backup, &options).await.unwrap_err();
    assert!(message.contains("the name tenant is in use"), "{message}");
    tenant.call_operation(Delete, json!({})).await;
    tenant.cluster.store.overwrite_object("cluster/pending-restores", None);
    tenant.expire_replaced_states(&backup).await;
    assert_eq!(backup.inspect_keys("runs/"), [""; 0]);
}

#[lantern_virtual_time::test]
async fn backup_keeps_a_tenant_that_a_client_creates_during_its_restore() {
    let (tenant, backup) = back_up_and_purge().await;
    let options = create_options(&["tenant"], None);
    timeout(KILL_DELAY, restore_with_delay(&tenant, &backup, &options)).await.unwrap_err();
    for operation in [PutSchema, Delete] {
        tenant.call_operation(operation, json!({})).await;
        let message = tenant.write_backup(&backup).await.unwrap_err();
        assert!(message.contains("tenant: its restore is incomplete"), "{message}");
    }
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    tenant.write_backup(&backup).await.unwrap();
}

#[lantern_virtual_time::test]
async fn adoption_keeps_a_tenant_whose_restore_is_incomplete() {
    let (tenant, backup) = back_up_and_purge().await;
    let options = create_options(&["tenant"], None);
    timeout(KILL_DELAY, restore_with_delay(&tenant, &backup, &options)).await.unwrap_err();
    let adoption = BackupOptions { adopts_target: true, ..Default::default() };
    tenant.write_backup_with(&backup, &adoption).await.unwrap_err();
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn backup_copies_a_tenant_whose_restore_ends_after_its_tombstone_was_read() {
    let (mut tenant, backup) = back_up_and_purge().await;
    let fault = ReadFault::delay_prefix("cluster/pending-restores", 20);
    let source = tenant.open_with_fault(&tenant.cluster.store, fault);
    let ([_, target], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    let (backup_options, options) = (BackupOptions::default(), create_options(&["tenant"], None));
    let (result, is_restored) = tokio::join!(
        back_up_database(&source, &target, &backup_options, &progress),
        restore_with_delay(&tenant, &backup, &options),
    );
    assert!(result.is_ok() && is_restored);
    tenant.lose_bucket(&backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn rerun_refuses_a_finished_tenant_of_which_the_backup_has_a_newer_state() {
    let (tenant, backup) = back_up_and_purge().await;
    let other = tenant.with_name("other");
    tenant.create_with_row("other", "a").await;
    tenant.restore_backup(&backup, &NAMES).await.unwrap_err();
    tenant.upsert_row("b", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    other.call_operation(Delete, json!({"purge": true})).await;
    let message = tenant.restore_backup(&backup, &NAMES).await.unwrap_err();
    assert!(
        message.contains("1 of 2 tenants failed:\ntenant: the name tenant is in use"),
        "{message}"
    );
    assert_eq!(other.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn rerun_into_another_database_refuses_a_tenant_whose_backup_has_changed() {
    let (source, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    source.create_with_row("other", "a").await;
    source.write_backup(&backup).await.unwrap();
    let target = TestTenant::start(0).await;
    assert!(target.restore_backup(&backup, &NAMES).await.unwrap_err().contains("1 of 2 tenants"));
    source.with_name("other").upsert_row("b", "x").await;
    source.write_backup(&backup).await.unwrap();
    target.call_operation(Delete, json!({"purge": true})).await;
    let message = target.restore_backup(&backup, &NAMES).await.unwrap_err();
    assert!(message.contains("other: the name other is in use"), "{message}");
}

#[lantern_virtual_time::test]
async fn backup_copies_the_deletion_of_a_tenant_that_a_failed_command_has_restored() {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.create_with_row("other", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    assert!(tenant.restore_backup(&backup, &NAMES).await.unwrap_err().contains("1 of 2 tenants"));
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap();
}

#[lantern_virtual_time::test]
async fn verify_reports_a_damaged_record_of_pending_restores() {
    let mut damaged_counts = Vec::new();
    for key in ["cluster/members", "cluster/pending-restores"] {
        let cluster = TestTenant::start(0).await.cluster;
        cluster.drain_and_stop_node(0).await;
        cluster.store.overwrite_object(key, Some("{".into()));
        let (bucket, progress) =
            (cluster.store.open_bucket(&cluster.runtime), indicatif::ProgressBar::hidden());
        let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
        damaged_counts.push(report.damaged_objects.len());
    }
    assert_eq!(damaged_counts[0], 1);
    assert_eq!(damaged_counts[1], 1, "verify does not check cluster/pending-restores");
}

#[lantern_virtual_time::test]
async fn backup_keeps_a_recreated_tenant_while_it_is_restored_under_another_name() {
    let (tenant, backup) = back_up_and_purge().await;
    tenant.call_operation(PutSchema, json!({})).await;
    let options = create_options(&["tenant"], Some("copy"));
    timeout(KILL_DELAY, restore_with_delay(&tenant, &backup, &options)).await.unwrap_err();
    tenant.write_backup(&backup).await.unwrap_err();
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    assert_eq!(tenant.with_name("copy").list_ids(json!({})).await, json!(["a"]));
    tenant.write_backup(&backup).await.unwrap();
}

#[lantern_virtual_time::test]
async fn refusal_of_a_new_name_names_that_tenant() {
    let (tenant, backup) = back_up_and_purge().await;
    let options = create_options(&["tenant"], Some("copy"));
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    let message = tenant.restore_backup_with(&backup, &options).await.unwrap_err();
    assert!(message.contains("the name copy is in use") && !message.contains("purge"), "{message}");
}

#[lantern_virtual_time::test]
async fn refusal_advises_no_purge_if_the_copy_is_damaged() {
    for is_lost in [false, true] {
        let (tenant, backup) = back_up_and_purge().await;
        tenant.create_with_row("tenant", "b").await;
        let key = backup.inspect_keys("runs/tenant/").remove(0);
        let mut bytes = backup.inspect_object(&key).unwrap().to_vec();
        bytes[20] ^= 1;
        backup.overwrite_object(&key, (!is_lost).then_some(bytes.into()));
        let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
        assert!(message.contains("pass --replace") && !message.contains("purge"), "{message}");
    }
}

#[lantern_virtual_time::test]
async fn tenant_with_a_damaged_manifest_stops_no_other_restore() {
    let (tenant, backup) = back_up_and_purge().await;
    tenant.cluster.store.overwrite_object("tenants/tenant/manifest", Some("damaged".into()));
    let message = tenant.restore_backup(&backup, &NAMES).await.unwrap_err();
    assert!(message.contains("1 of 2 tenants failed:\ntenant: the name"), "{message}");
    assert_eq!(tenant.with_name("other").list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn failed_restore_of_another_tenant_into_the_name_keeps_its_copy() {
    let (tenant, backup) = back_up_and_purge().await;
    let options = create_options(&["tenant"], None);
    timeout(KILL_DELAY, restore_with_delay(&tenant, &backup, &options)).await.unwrap_err();
    let (key, object) = super::read_objects(&backup, "runs/other/").remove(0);
    backup.overwrite_object(&key, None);
    let other_options = create_options(&["other"], Some("tenant"));
    tenant.restore_backup_with(&backup, &other_options).await.unwrap_err();
    let message = tenant.write_backup(&backup).await.unwrap_err();
    assert!(message.contains("tenant: its restore is incomplete"), "{message}");
    backup.overwrite_object(&key, object);
    tenant.restore_backup_with(&backup, &other_options).await.unwrap();
    tenant.write_backup(&backup).await.unwrap();
}

#[lantern_virtual_time::test]
async fn unfinished_command_does_not_count_for_another_or_after_others_have_completed_it() {
    let (tenant, backup) = back_up_and_purge().await;
    tenant.call_operation(PutSchema, json!({})).await;
    assert!(tenant.restore_backup(&backup, &NAMES).await.unwrap_err().contains("1 of 2 tenants"));
    let options = RestoreOptions { time_ms: Some(u64::MAX), ..create_options(&NAMES, None) };
    let message = tenant.restore_backup_with(&backup, &options).await.unwrap_err();
    assert!(message.contains("2 of 2 tenants"), "{message}");
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    let message = tenant.restore_backup(&backup, &NAMES).await.unwrap_err();
    assert!(message.contains("tenant: the name tenant is in use"), "{message}");
}

#[lantern_virtual_time::test]
async fn damaged_record_of_pending_restores_drops_no_copy_and_no_commit() {
    let (mut tenant, backup) = back_up_and_purge().await;
    tenant.create_with_row("live", "b").await;
    tenant.cluster.store.overwrite_object("cluster/pending-restores", Some("{".into()));
    let message = tenant.write_backup(&backup).await.unwrap_err();
    assert!(message.contains("cluster/pending-restores is damaged"), "{message}");
    tenant.lose_bucket(&backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    assert_eq!(tenant.with_name("live").list_ids(json!({})).await, json!(["b"]));
}

#[lantern_virtual_time::test]
async fn restore_refuses_a_copy_above_the_write_version_of_its_target() {
    for write_version in [5, 6] {
        let mut tenant = TestTenant::start_at_version(write_version).await.with_name("tenant");
        let backup = MemoryBucket::default();
        tenant.create_with_row("tenant", "a").await;
        tenant.write_backup(&backup).await.unwrap();
        tenant.cluster.store = MemoryBucket::default();
        let member_list: &[u8] = include_bytes!("../../../formats/0.4.1/cluster/members");
        tenant.cluster.store.overwrite_object("cluster/members", Some(member_list.into()));
        let result = tenant.restore_backup(&backup, &["tenant"]).await;
        if write_version == 6 {
            let message = result.unwrap_err();
            assert!(message.contains("write version 6") && !message.contains("purge"), "{message}");
        } else {
            result.unwrap();
            let object = tenant.cluster.store.inspect_object("tenants/tenant/manifest").unwrap();
            let manifest =
                lantern_log::format::decode_manifest(&"tenant".parse().unwrap(), &object).unwrap();
            let state =
                lantern_tenant::CheckpointState::decode(&manifest.checkpoint_state).unwrap();
            assert_eq!([object[4], manifest.checkpoint_state[0], state.snapshot[0]], [5, 4, 5]);
        }
    }
}

#[lantern_virtual_time::test]
async fn older_copy_of_the_same_backup_is_restored_after_a_refusal() {
    let (mut tenant, backup) = (TestTenant::start_at_version(5).await, MemoryBucket::default());
    tenant.create_with_row("older", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.cluster.drain_and_stop_node(0).await;
    tenant.cluster.options.cluster.versions.max = 6;
    tenant.cluster.start_nodes([0]).await;
    sleep_seconds(600).await;
    tenant.create_with_row("newer", "b").await;
    tenant.write_backup(&backup).await.unwrap();

    let target = TestTenant::start_at_version(5).await;
    sleep_seconds(60).await;
    for _ in 0..2 {
        let message = target.restore_backup(&backup, &["newer"]).await.unwrap_err();
        assert!(message.contains("write version 6") && !message.contains("purge"), "{message}");
        target.with_name("newer").call_operation(PutSchema, json!({})).await;
    }
    target.restore_backup(&backup, &["older"]).await.unwrap();
    assert_eq!(target.with_name("older").list_ids(json!({})).await, json!(["a"]));
}
