//! A backup keeps the state that a restore has selected, for a limited time.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::{Position, TenantOperation::*};
use lantern_backup::{BackupOptions, RestoreOptions, restore_database};
use lantern_bucket::MemoryBucket;
use serde_json::json;
use tokio::time::timeout;

use super::{
    DAY_SECONDS, TestTenant,
    generations::{RETENTION_SECONDS, create_generation},
    read_faults::ReadFault,
};
use crate::harness::sleep_seconds;

pub(super) async fn create_backup(retention_seconds: u64) -> (TestTenant, MemoryBucket) {
    let (tenant, backup) = (TestTenant::start(retention_seconds).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    (tenant, backup)
}

#[tokio::test(start_paused = true)]
async fn tenant_that_is_purged_for_its_restore_survives_a_scheduled_backup() {
    for runs_backup in [false, true] {
        let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
        tenant.upsert_row("a", "x").await;
        tenant.write_backup(&backup).await.unwrap();
        let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
        assert!(message.contains("delete it with purge"), "{message}");
        tenant.call_operation(Delete, json!({"purge": true})).await;
        if !runs_backup {
            tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
            continue;
        }
        // A backup that fails for the tenant would be correct too.
        let _ = tenant.write_backup(&backup).await;
        assert!(
            tenant.restore_backup(&backup, &["tenant"]).await.is_ok(),
            "a backup before the restore erases the purged tenant"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn generation_stays_while_a_restore_reads_it() {
    let (tenant, backup) = create_generation().await;
    let ([target, _], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    let time_ms = Some(target.get_unix_time_ms());
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap();
    sleep_seconds(RETENTION_SECONDS - 5).await;
    let source = tenant.open_with_fault(&backup, ReadFault::delay_prefix("runs/", 15));
    let options = RestoreOptions {
        tenants: vec![tenant.name.parse().unwrap()],
        new_name: None,
        time_ms,
        position: None,
    };
    let (result, _backup_result) =
        tokio::join!(restore_database(&source, &target, &options, &progress), async {
            sleep_seconds(7).await;
            tenant.write_backup(&backup).await
        });
    let message = result.err().map(|error| error.to_string());
    assert!(message.as_ref().is_none_or(|text| text.contains("missing")), "{message:?}");
    assert_eq!(message, None, "a generation expires during its restore");
}

#[tokio::test(start_paused = true)]
async fn refused_restore_stops_no_backup_of_the_live_tenant_and_delays_erasure_by_a_day() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.upsert_row("b", "x").await;
    assert_eq!(tenant.write_backup(&backup).await.unwrap().written_tenant_count, 1);
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.cluster.kill_node(0);
    sleep_seconds(DAY_SECONDS - 600).await;
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("keeps it until"));
    sleep_seconds(600).await;
    tenant.write_backup(&backup).await.unwrap();
    assert_eq!(backup.inspect_keys("runs/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn held_tenant_is_not_replaced_by_a_recreated_one() {
    let (tenant, backup) = create_backup(0).await;
    for _ in 0..2 {
        tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
        tenant.call_operation(Delete, json!({"purge": true})).await;
        tenant.create_with_row("tenant", "b").await;
        assert!(tenant.write_backup(&backup).await.unwrap_err().contains("keeps it until"));
    }
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[tokio::test(start_paused = true)]
async fn hold_stops_no_backup_of_an_undeleted_or_restored_tenant() {
    let (tenant, backup) = create_backup(DAY_SECONDS).await;
    tenant.call_operation(Delete, json!({})).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
    tenant.write_backup(&backup).await.unwrap();

    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant
        .restore_backup_with(&backup, &select_held_copy(&tenant, &backup, None).await)
        .await
        .unwrap();
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.write_backup(&backup).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn expired_generation_stays_until_its_killed_restore_is_repeated_or_abandoned() {
    for (is_new_database, is_repeated) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let (tenant, backup) = create_generation().await;
        let time_ms = Some(tenant.cluster.runtime.get_unix_time().as_millis() as u64 + 1);
        tenant.call_operation(Delete, json!({"purge": true})).await;
        tenant.write_backup(&backup).await.unwrap();
        tenant.cluster.kill_node(0);
        let mut restored = tenant.with_name("tenant");
        if is_new_database {
            restored.cluster.store = MemoryBucket::default();
        }
        let ([target, _], progress) = (restored.open_databases(&backup), ProgressBar::hidden());
        let source = tenant.open_with_fault(&backup, ReadFault::delay_prefix("runs/", 15));
        let options = RestoreOptions {
            tenants: vec![tenant.name.parse().unwrap()],
            new_name: None,
            time_ms,
            position: None,
        };
        let restore = restore_database(&source, &target, &options, &progress);
        timeout(Duration::from_secs(5), restore).await.unwrap_err();
        for _ in 0..2 {
            sleep_seconds(RETENTION_SECONDS).await;
            tenant.write_backup(&backup).await.unwrap();
        }
        if is_repeated {
            restored.restore_backup_with(&backup, &options).await.unwrap();
        } else {
            sleep_seconds(DAY_SECONDS).await;
        }
        let held_key = backup.inspect_keys("generations/").remove(0);
        assert!(!backup.inspect_keys("runs/").is_empty());
        tenant.write_backup(&backup).await.unwrap();
        assert_eq!(backup.inspect_object(&held_key), None);
    }
}

#[tokio::test(start_paused = true)]
async fn held_copy_keeps_the_rows_that_the_live_tenant_has_lost() {
    let (tenant, backup) = create_backup(0).await;
    let deletion = json!({"request_id": "deletion", "operations": [{"op": "delete", "id": "a"}]});
    tenant.call_operation(Commit, deletion).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    // A backup that fails for the tenant would be correct too.
    let _ = tenant.write_backup(&backup).await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant
        .restore_backup_with(&backup, &select_held_copy(&tenant, &backup, None).await)
        .await
        .unwrap();
    let ids = tenant.list_ids(json!({})).await;
    assert_eq!(ids, json!(["a"]), "a backup overwrites a held copy");
}

pub(super) fn create_options(new_name: Option<&str>, time_ms: Option<u64>) -> RestoreOptions {
    let new_name = new_name.map(|name| name.parse().unwrap());
    RestoreOptions { tenants: vec!["tenant".parse().unwrap()], new_name, time_ms, position: None }
}

/// Returns a backup whose held copy has only row `a`, and whose newest has only `b` and `c`.
pub(super) async fn create_replaced_held_copy() -> (TestTenant, MemoryBucket) {
    let (tenant, backup) = create_backup(0).await;
    tenant.commit_operations([json!({"op": "delete", "id": "a"})]).await;
    for id in ["b", "c"] {
        tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
        tenant.upsert_row(id, "x").await;
        tenant.call_operation(Compact, json!({})).await;
        assert_eq!(tenant.write_backup(&backup).await.unwrap().written_tenant_count, 1);
    }
    assert_eq!(tenant.write_backup(&backup).await.unwrap().uploaded_bytes, 0);
    assert_eq!(tenant.list_damaged_keys(&backup).await, [""; 0]);
    (tenant, backup)
}

fn has_held_manifest(backup: &MemoryBucket) -> bool {
    !backup.inspect_keys("runs/tenant/held-").is_empty()
}

#[tokio::test(start_paused = true)]
async fn killed_restore_keeps_its_held_copy_after_the_hold_duration() {
    let (tenant, backup) = create_replaced_held_copy().await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let ([target, _], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    // The held run has epoch 2.
    let source = tenant.open_with_fault(&backup, ReadFault::delay_prefix("runs/tenant/2-", 15));
    let options = select_held_copy(&tenant, &backup, None).await;
    let restore = restore_database(&source, &target, &options, &progress);
    timeout(Duration::from_secs(5), restore).await.unwrap_err();
    tenant.cluster.kill_node(0);
    sleep_seconds(2 * DAY_SECONDS).await;
    tenant.write_backup(&backup).await.unwrap_err();
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    tenant.cluster.start_nodes([0]).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    tenant.write_backup(&backup).await.unwrap();
    assert!(!has_held_manifest(&backup));
}

#[tokio::test(start_paused = true)]
async fn held_copy_is_selected_under_a_new_name_but_not_for_another_database() {
    let (mut tenant, backup) = create_replaced_held_copy().await;
    tenant
        .restore_backup_with(&backup, &select_held_copy(&tenant, &backup, Some("renamed")).await)
        .await
        .unwrap();
    assert_eq!(tenant.with_name("renamed").list_ids(json!({})).await, json!(["a"]));
    tenant.lose_bucket(&backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["b", "c"]));
}

#[tokio::test(start_paused = true)]
async fn held_copy_is_deleted_after_its_hold_has_expired() {
    let (tenant, backup) = create_replaced_held_copy().await;
    let held_key_count = backup.inspect_keys("runs/").len();
    tenant.cluster.kill_node(0);
    sleep_seconds(DAY_SECONDS).await;
    tenant.write_backup(&backup).await.unwrap();
    assert!(!has_held_manifest(&backup));
    assert!(backup.inspect_keys("runs/").len() < held_key_count - 1);
    tenant.restore_backup_with(&backup, &create_options(Some("renamed"), None)).await.unwrap();
    tenant.cluster.start_nodes([0]).await;
    assert_eq!(tenant.with_name("renamed").list_ids(json!({})).await, json!(["b", "c"]));
}

/// The `backup` of an earlier release ignores holds.
#[tokio::test(start_paused = true)]
async fn restore_reports_a_lost_held_copy_before_it_selects_the_newest() {
    let (tenant, backup) = create_replaced_held_copy().await;
    backup.overwrite_object(&backup.inspect_keys("runs/tenant/held-")[0], None);
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    assert!(message.contains("which this backup lacks"), "{message}");
    tenant.write_backup(&backup).await.unwrap_err();
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["b", "c"]));
}

#[tokio::test(start_paused = true)]
async fn damaged_holds_are_reported_and_drop_no_copy_and_no_commit() {
    for uses_generation in [false, true] {
        let (mut tenant, backup) = create_generation().await;
        let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
        let mut options = create_options(None, uses_generation.then_some(time_ms));
        tenant.restore_backup_with(&backup, &options).await.unwrap_err();
        let store = tenant.cluster.store.clone();
        let original = store.inspect_object("cluster/restores").unwrap();
        let text = str::from_utf8(&original).unwrap().replace("\"holds\"", "\"holdr\"");
        store.overwrite_object("cluster/restores", Some(text.into()));
        assert_eq!(tenant.list_damaged_keys(&store).await, ["cluster/restores"]);
        let backup_options =
            BackupOptions { retention: Some(Duration::ZERO), ..Default::default() };
        for id in ["b", "c"] {
            tenant.upsert_row(id, "x").await;
            tenant.call_operation(Compact, json!({})).await;
            let message = tenant.write_backup_with(&backup, &backup_options).await.unwrap_err();
            assert!(message.contains("cluster/restores is damaged"), "{message}");
        }
        store.overwrite_object("cluster/restores", Some(original));
        tenant.write_backup(&backup).await.unwrap();
        options.new_name = "held".parse().ok();
        options.position = (!uses_generation).then_some(Position(1));
        tenant.restore_backup_with(&backup, &options).await.unwrap();
        assert_eq!(tenant.with_name("held").list_ids(json!({})).await, json!(["a"]));
        tenant.lose_bucket(&backup).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b", "c"]));
    }
}

#[tokio::test(start_paused = true)]
async fn restore_of_another_state_under_a_new_name_keeps_the_hold() {
    let ((mut tenant, foreign_backup), backup) = (create_backup(0).await, MemoryBucket::default());
    tenant.lose_bucket(&foreign_backup).await;
    sleep_seconds(60).await;
    let options = BackupOptions { retention: Some(Duration::from_hours(1)), ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    let options = create_options(Some("earlier"), Some(u64::MAX));
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    let options = create_options(Some("foreign"), None);
    tenant.restore_backup_with(&foreign_backup, &options).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("keeps it until"));
}

/// Such a rerun is also the first step of a second replacement.
#[tokio::test(start_paused = true)]
async fn refused_rerun_of_a_finished_restore_holds_the_copy_and_names_its_release() {
    let (tenant, backup) = create_backup(0).await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    assert!(message.contains("cluster/restores"), "{message}");
    tenant.upsert_row("b", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("keeps it until"));
    tenant.cluster.store.overwrite_object("cluster/restores", None);
    tenant.write_backup(&backup).await.unwrap();
    assert_eq!(backup.inspect_keys("runs/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn tenant_with_a_damaged_manifest_is_held_and_stops_no_other_restore() {
    let (tenant, backup) = create_backup(0).await;
    tenant.create_with_row("other", "b").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.with_name("other").call_operation(Delete, json!({"purge": true})).await;
    tenant.cluster.drain_and_stop_node(0).await;
    tenant.cluster.store.overwrite_object("tenants/tenant/manifest", Some("damaged".into()));
    tenant.cluster.start_nodes([0]).await;
    let message = tenant.restore_backup(&backup, &["other", "tenant"]).await.unwrap_err();
    assert!(message.contains("1 of 2 tenants failed:\ntenant: the target has"), "{message}");
    tenant.call_operation(Delete, json!({"purge": true})).await;
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("keeps it until"));
    tenant.restore_backup(&backup, &["other", "tenant"]).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    assert_eq!(tenant.with_name("other").list_ids(json!({})).await, json!(["b"]));
}

#[tokio::test(start_paused = true)]
async fn restore_from_a_second_backup_under_a_new_name_keeps_the_hold() {
    let ((tenant, weekly_backup), backup) = (create_backup(0).await, MemoryBucket::default());
    tenant.upsert_row("b", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.commit_operations([json!({"op": "delete", "id": "b"})]).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    let options = create_options(Some("weekly"), None);
    tenant.restore_backup_with(&weekly_backup, &options).await.unwrap();
    tenant.write_backup(&backup).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap_err();
    tenant
        .restore_backup_with(&backup, &select_held_copy(&tenant, &backup, None).await)
        .await
        .unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
}

#[tokio::test(start_paused = true)]
async fn refused_new_name_or_damaged_copy_hides_no_later_backup() {
    for is_damaged in [false, true] {
        let (tenant, backup) = create_backup(0).await;
        tenant.create_with_row("used", "a").await;
        if is_damaged {
            backup.overwrite_object(&backup.inspect_keys("runs/")[0], None);
        }
        let options = create_options((!is_damaged).then_some("used"), None);
        tenant.restore_backup_with(&backup, &options).await.unwrap_err();
        tenant.upsert_row("b", "x").await;
        tenant.write_backup(&backup).await.unwrap();
        tenant.call_operation(Delete, json!({"purge": true})).await;
        tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
    }
}

#[tokio::test(start_paused = true)]
async fn held_copy_is_selected_although_the_record_is_damaged() {
    let (tenant, backup) = create_replaced_held_copy().await;
    backup.overwrite_object("backup.json", Some("damaged".into()));
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant
        .restore_backup_with(&backup, &select_held_copy(&tenant, &backup, None).await)
        .await
        .unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[tokio::test(start_paused = true)]
async fn hold_outlasts_an_inspection_of_its_copy() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.restore_backup_with(&backup, &create_options(Some("inspected"), None)).await.unwrap();
    for name in ["inspected", "tenant"] {
        tenant.with_name(name).call_operation(Delete, json!({"purge": true})).await;
    }
    let _ = tenant.write_backup(&backup).await;
    let result = tenant.restore_backup(&backup, &["tenant"]).await;
    assert!(result.is_ok(), "an inspection ends the hold");
}

/// Asserts that a restore asks for a choice and creates no tenant. Returns the options for the held copy.
pub(super) async fn select_held_copy(
    tenant: &TestTenant,
    backup: &MemoryBucket,
    new_name: Option<&str>,
) -> RestoreOptions {
    let (options, keys) =
        (create_options(new_name, None), tenant.cluster.store.inspect_keys("runs/"));
    let message = tenant.restore_backup_with(backup, &options).await.unwrap_err();
    assert!(tenant.cluster.store.inspect_keys("runs/").iter().all(|key| keys.contains(key)));
    let position = message.split("--position ").nth(1).expect(&message).split(' ').next().unwrap();
    RestoreOptions { position: Some(Position(position.parse().unwrap())), ..options }
}

#[tokio::test(start_paused = true)]
async fn restore_after_an_abandoned_refusal_needs_a_position_and_can_select_the_newest_copy() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    let newest_position = tenant.upsert_row("b", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.call_operation(Delete, json!({})).await;
    let mut options = select_held_copy(&tenant, &backup, None).await;
    options.position = Some(Position(newest_position + 1));
    assert!(tenant.restore_backup_with(&backup, &options).await.unwrap_err().contains("no copy"));
    options.position = Some(Position(newest_position));
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap();
    assert_eq!(backup.inspect_keys("runs/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn restore_under_an_unused_name_releases_the_hold_of_a_refused_new_name() {
    let (tenant, backup) = create_backup(0).await;
    tenant.create_with_row("used", "a").await;
    tenant.restore_backup_with(&backup, &create_options(Some("used"), None)).await.unwrap_err();
    tenant.restore_backup_with(&backup, &create_options(Some("unused"), None)).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn hold_outlasts_the_restore_of_another_tenant_into_its_name() {
    let (tenant, backup) = create_backup(0).await;
    tenant.create_with_row("other", "b").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let tenants = vec!["other".parse().unwrap()];
    let options = RestoreOptions { tenants, ..create_options(Some("tenant"), None) };
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let _ = tenant.write_backup(&backup).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}
