//! A successful backup is a restorable copy of exactly one database.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::{Epoch, Position, TenantName, TenantOperation::*, parse_time_ms};
use lantern_backup::{BackupOptions, RestoreOptions, restore_database};
use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_log::{Log, NodeIdentity};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{TestTenant, read_faults::ReadFault, read_objects};
use crate::harness::sleep_seconds;

/// Returns two stopped databases, which have the tenant `common` at the same position.
async fn create_databases() -> [TestTenant; 2] {
    let mut tenant = TestTenant::start(0).await;
    tenant.cluster.kill_node(0);
    let mut create_database = async |name| {
        tenant.cluster.store = MemoryBucket::default();
        tenant.cluster.start_nodes([0]).await;
        tenant.create_with_row("common", name).await;
        tenant.create_with_row(name, name).await;
        tenant.cluster.kill_node(0);
        tenant.with_name(name)
    };
    [create_database("first").await, create_database("second").await]
}

/// Restores `backup`, and returns the row ids of the tenants `common`, `first` and `second`.
async fn list_restored_ids(tenant: &TestTenant, backup: &MemoryBucket) -> Value {
    let (mut restored, mut ids) = (tenant.with_name("common"), Vec::new());
    restored.lose_bucket(backup).await;
    for name in ["common", "first", "second"] {
        ids.push(restored.with_name(name).list_ids(json!({})).await);
    }
    restored.cluster.kill_node(0);
    ids.into()
}

/// Without a retention, only the adoption keeps a generation of the replaced database.
fn create_adoption_options() -> BackupOptions {
    BackupOptions { adopts_target: true, retention: Some(Duration::ZERO), ..Default::default() }
}

#[lantern_virtual_time::test]
async fn interrupted_adoption_leaves_one_database_restorable() {
    let [first, second] = &create_databases().await;
    let first_ids = json!([["first"], ["first"], "tenant_not_found"]);
    let second_ids = json!([["second"], "tenant_not_found", ["second"]]);
    let options = create_adoption_options();
    for delay_ms in (0..).step_by(40) {
        let backup = &MemoryBucket::new(FaultProfile::STANDARD, 2);
        first.write_backup(backup).await.unwrap();
        let adoption = second.write_backup_with(backup, &options);
        let result = timeout(Duration::from_millis(delay_ms), adoption).await;
        let ids = list_restored_ids(first, backup).await;
        if result.map(Result::unwrap).is_ok() {
            assert_eq!(ids, second_ids);
            second.expire_replaced_states(backup).await;
            assert_eq!(backup.inspect_keys("runs/first/"), [""; 0]);
            assert_eq!(first.list_damaged_keys(backup).await, [""; 0]);
            break;
        }
        assert!(ids == first_ids || ids == second_ids, "{ids} after {delay_ms} ms");
        let is_continued = second.write_backup(backup).await.is_ok();
        let expected = if is_continued { &second_ids } else { &first_ids };
        assert_eq!(&list_restored_ids(first, backup).await, expected, "after {delay_ms} ms");
    }
}

#[lantern_virtual_time::test]
async fn adoption_of_single_tenants_is_refused() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    let (objects, tenants) = (read_objects(backup, ""), vec!["common".parse().unwrap()]);
    let options = BackupOptions { tenants, ..create_adoption_options() };
    assert!(second.write_backup_with(backup, &options).await.unwrap_err().contains("--tenant"));
    assert_eq!(read_objects(backup, ""), objects);
}

#[lantern_virtual_time::test]
async fn run_that_an_adoption_overlaps_adds_no_tenant() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    let adopt_backup = async {
        sleep_seconds(5).await;
        second.write_backup_with(backup, &create_adoption_options()).await.unwrap();
        first.cluster.start_nodes([0]).await;
        first.create_with_row("late", "first").await;
        read_objects(backup, "")
    };
    let (result, objects) = tokio::join!(first.write_backup(backup), adopt_backup);
    assert!(result.unwrap_err().contains("--adopt"));
    assert_eq!(read_objects(backup, ""), objects);
}

#[lantern_virtual_time::test]
async fn name_of_the_replaced_database_can_be_backed_up_from_a_lower_position() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    second.write_backup_with(backup, &create_adoption_options()).await.unwrap();
    second.cluster.start_nodes([0]).await;
    second.with_name("first").call_operation(PutSchema, json!({})).await;
    second.write_backup(backup).await.unwrap();
    assert_eq!(list_restored_ids(first, backup).await, json!([["second"], [], ["second"]]));
}

#[lantern_virtual_time::test]
async fn backup_replaces_each_object_that_it_has_lost() {
    let (mut tenant, backup) = (TestTenant::start(0).await, &MemoryBucket::default());
    tenant.upsert_row("a", "in a run").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.upsert_row("b", "in the log").await;
    tenant.cluster.kill_node(0);
    let options = BackupOptions {
        listing_lag: Duration::from_secs(30),
        retention: Some(Duration::ZERO),
        ..Default::default()
    };
    tenant.write_backup_with(backup, &options).await.unwrap();
    for index in 0..2 {
        let keys = backup.inspect_keys("runs/");
        assert_eq!(keys.len(), 2);
        backup.overwrite_object(&keys[index], None);
        assert_eq!(tenant.write_backup(backup).await.unwrap().written_tenant_count, 1);
        assert_eq!(tenant.list_damaged_keys(backup).await, [""; 0]);
        sleep_seconds(super::DAY_SECONDS).await;
        assert_eq!(tenant.write_backup(backup).await.unwrap().written_tenant_count, 0);
    }
    tenant.lose_bucket(backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
}

#[lantern_virtual_time::test]
async fn adoption_by_an_empty_prefix_changes_nothing() {
    let ([first, mut second], backup) = (create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    let objects = read_objects(backup, "");
    second.cluster.store = MemoryBucket::default();
    let message = second.write_backup_with(backup, &create_adoption_options()).await.unwrap_err();
    assert!(message.contains("no tenants"), "{message}");
    assert!(read_objects(backup, "") == objects);
    first.write_backup(backup).await.unwrap();
}

#[lantern_virtual_time::test]
async fn adoption_removes_a_tenant_that_a_truncated_catalog_lacks() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    backup.overwrite_object("backup", Some("common\n".into()));
    second.write_backup_with(backup, &create_adoption_options()).await.unwrap();
    let expected = json!([["second"], "tenant_not_found", ["second"]]);
    assert_eq!(list_restored_ids(first, backup).await, expected);
}

const COMMON_MANIFEST_KEY: &str = "tenants/common/manifest";

#[lantern_virtual_time::test]
async fn damaged_tenant_delays_no_other_after_an_adoption_by_the_same_database() {
    let ([first, _], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    first.cluster.store.overwrite_object(COMMON_MANIFEST_KEY, Some("damaged".into()));
    first.write_backup_with(backup, &create_adoption_options()).await.unwrap_err();
    first.cluster.start_nodes([0]).await;
    first.upsert_row("later", "x").await;
    first.write_backup(backup).await.unwrap_err();
    let expected = json!([["first"], ["first", "later"], "tenant_not_found"]);
    assert_eq!(list_restored_ids(first, backup).await, expected);
}

#[lantern_virtual_time::test]
async fn adoption_ends_without_a_damaged_tenant_and_keeps_its_replaced_copy() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    let manifest = second.cluster.store.inspect_object(COMMON_MANIFEST_KEY);
    second.cluster.store.overwrite_object(COMMON_MANIFEST_KEY, Some("damaged".into()));
    let advice = second.write_backup_with(backup, &create_adoption_options()).await.unwrap_err();
    second.write_backup(backup).await.unwrap_err();

    let mut restored = first.with_name("common");
    restored.cluster.store = MemoryBucket::default();
    let message = restored.restore_backup(backup, &[]).await.unwrap_err();
    assert!(message.contains("common: no backup run has finished"), "{message}");
    restored.cluster.start_nodes([0]).await;
    assert_eq!(restored.with_name("second").list_ids(json!({})).await, json!(["second"]));
    for name in ["common", "first"] {
        assert_eq!(restored.with_name(name).list_ids(json!({})).await, "tenant_not_found");
    }
    let (bucket, progress) = (backup.open_bucket(&first.cluster.runtime), ProgressBar::hidden());
    let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
    assert!(report.to_string().contains("UNFINISHED common"), "{report}");

    let time_ms = parse_time_ms("--at", advice.rsplit_once("--at ").unwrap().1).unwrap();
    let tenants = vec!["common".parse().unwrap()];
    let options =
        RestoreOptions { tenants, time_ms: Some(time_ms + 1), new_name: None, superseded_id: None };
    let message = restored.restore_backup_with(backup, &options).await.unwrap_err();
    assert!(message.contains("no generation"), "{message}");
    let options = RestoreOptions { time_ms: Some(time_ms), ..options };
    restored.restore_backup_with(backup, &options).await.unwrap();
    assert_eq!(restored.list_ids(json!({})).await, json!(["first"]));

    second.cluster.store.overwrite_object(COMMON_MANIFEST_KEY, manifest);
    second.expire_replaced_states(backup).await;
    assert_eq!(backup.inspect_keys("runs/first/"), [""; 0]);
    let expected = json!([["second"], "tenant_not_found", ["second"]]);
    assert_eq!(list_restored_ids(first, backup).await, expected);
}

#[lantern_virtual_time::test]
async fn backup_replaces_a_lost_object_that_is_still_listed() {
    let tenant = TestTenant::start(0).await;
    tenant.upsert_row("a", "x").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.cluster.kill_node(0);
    let profile = FaultProfile { listing_lag_ms: 5000.0, ..FaultProfile::NONE };
    let backup = &MemoryBucket::new(profile, 1);
    tenant.write_backup(backup).await.unwrap();
    for tenants in [Vec::new(), vec![tenant.name.parse().unwrap()]] {
        sleep_seconds(10).await;
        let bucket = backup.open_bucket(&tenant.cluster.runtime);
        bucket.delete_many(&backup.inspect_keys("runs/"), Priority::Log).await.unwrap();
        let listing_lag = Duration::from_secs(10);
        let options = BackupOptions { tenants, listing_lag, ..Default::default() };
        let summary = tenant.write_backup_with(backup, &options).await.unwrap();
        assert_eq!((summary.written_tenant_count, summary.unchanged_tenant_count), (1, 0));
        assert_eq!(tenant.list_damaged_keys(backup).await, [""; 0]);
    }
}

#[lantern_virtual_time::test]
async fn adoption_keeps_the_copy_that_another_run_made_of_a_failed_tenant() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    // This run copies every tenant, and is killed while it waits for its second listing.
    let options =
        BackupOptions { listing_lag: Duration::from_secs(30), ..create_adoption_options() };
    timeout(Duration::from_secs(20), second.write_backup_with(backup, &options)).await.unwrap_err();
    second.cluster.store.overwrite_object(COMMON_MANIFEST_KEY, Some("damaged".into()));
    second.write_backup(backup).await.unwrap_err();
    let expected = json!([["second"], "tenant_not_found", ["second"]]);
    assert_eq!(list_restored_ids(first, backup).await, expected);
}

#[lantern_virtual_time::test]
async fn partial_adoption_keeps_no_tenant_of_an_abandoned_adoption() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    let options =
        BackupOptions { listing_lag: Duration::from_secs(30), ..create_adoption_options() };
    timeout(Duration::from_secs(20), second.write_backup_with(backup, &options)).await.unwrap_err();
    first.cluster.store.overwrite_object(COMMON_MANIFEST_KEY, Some("damaged".into()));
    let advice = first.write_backup_with(backup, &options).await.unwrap_err();
    first.write_backup(backup).await.unwrap_err();

    let mut restored = first.with_name("common");
    restored.cluster.store = MemoryBucket::default();
    let message = restored.restore_backup(backup, &[]).await.unwrap_err();
    assert!(message.contains("common: no backup run has finished"), "{message}");
    assert_eq!(restore_last_copy(&restored, backup, &advice).await, json!(["first"]));
}

/// Restores `common` with the `--at` in `advice`, starts a node, and returns the tenant's row ids.
async fn restore_last_copy(target: &TestTenant, backup: &MemoryBucket, advice: &str) -> Value {
    let time_ms = Some(parse_time_ms("--at", advice.rsplit_once("--at ").unwrap().1).unwrap());
    let options = RestoreOptions {
        tenants: vec!["common".parse().unwrap()],
        time_ms,
        new_name: None,
        superseded_id: None,
    };
    target.restore_backup_with(backup, &options).await.unwrap();
    target.cluster.start_nodes([0]).await;
    target.with_name("common").list_ids(json!({})).await
}

#[lantern_virtual_time::test]
async fn last_copy_stays_while_its_restore_into_the_adopter_is_incomplete() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    second.cluster.start_nodes([0]).await;
    second.with_name("common").call_operation(Delete, json!({"purge": true})).await;
    second.cluster.kill_node(0);
    let source = second.open_with_fault(backup, ReadFault::delay_prefix("runs/", 15));
    let ([target, _], progress) = (second.open_databases(backup), ProgressBar::hidden());
    let options = RestoreOptions { tenants: vec!["common".parse().unwrap()], ..Default::default() };
    let restore = restore_database(&source, &target, &options, &progress);
    timeout(Duration::from_secs(5), restore).await.unwrap_err();
    let advice = second.write_backup_with(backup, &create_adoption_options()).await.unwrap_err();
    for _ in 0..2 {
        second.write_backup(backup).await.unwrap_err();
    }
    assert_eq!(restore_last_copy(second, backup, &advice).await, json!(["first"]));
}

#[lantern_virtual_time::test]
async fn last_copy_survives_the_loss_of_the_catalog() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    second.cluster.store.overwrite_object(COMMON_MANIFEST_KEY, Some("damaged".into()));
    let advice = second.write_backup_with(backup, &create_adoption_options()).await.unwrap_err();
    backup.overwrite_object("backup", None);
    for _ in 0..2 {
        sleep_seconds(super::DAY_SECONDS).await;
        second.write_backup(backup).await.unwrap_err();
    }
    let mut restored = first.with_name("common");
    restored.cluster.store = MemoryBucket::default();
    assert_eq!(restore_last_copy(&restored, backup, &advice).await, json!(["first"]));
}

#[lantern_virtual_time::test]
async fn restore_and_verify_name_only_the_unfinished_tenant_without_its_catalog_entry() {
    for catalog in [None, Some("".into()), Some("common\n".into())] {
        let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
        first.write_backup(backup).await.unwrap();
        second.cluster.store.overwrite_object(COMMON_MANIFEST_KEY, Some("damaged".into()));
        let options = create_adoption_options();
        let advice = second.write_backup_with(backup, &options).await.unwrap_err();
        backup.overwrite_object("backup", catalog.clone());
        let (bucket, progress) =
            (backup.open_bucket(&first.cluster.runtime), ProgressBar::hidden());
        let mut restored = first.with_name("common");
        for _ in 0..2 {
            let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await;
            assert_eq!(
                report.unwrap().unfinished_tenants,
                ["common".parse::<TenantName>().unwrap()]
            );
            restored.cluster.store = MemoryBucket::default();
            let message = restored.restore_backup(backup, &[]).await.unwrap_err();
            assert!(message.contains("1 of 3 tenants failed:\ncommon: no backup run"), "{message}");
            assert!(message.contains("nodes can start"), "{catalog:?}: {message}");
            second.write_backup(backup).await.unwrap_err();
        }
        assert_eq!(restore_last_copy(&restored, backup, &advice).await, json!(["first"]));
    }
}

#[lantern_virtual_time::test]
async fn unfinished_name_that_the_source_lacks_is_finished_by_the_next_run() {
    let ([first, second], backup) = (&create_databases().await, &MemoryBucket::default());
    first.write_backup(backup).await.unwrap();
    second.cluster.store.overwrite_object("tenants/first/manifest", Some("damaged".into()));
    second.write_backup_with(backup, &create_adoption_options()).await.unwrap_err();
    second.cluster.store.overwrite_object("tenants/first/manifest", None);
    let generation_keys = backup.inspect_keys("generations/");
    second.expire_replaced_states(backup).await;
    assert!(generation_keys.iter().all(|key| backup.inspect_object(key).is_none()));
    let expected = json!([["second"], "tenant_not_found", ["second"]]);
    assert_eq!(list_restored_ids(first, backup).await, expected);
}

#[lantern_virtual_time::test]
async fn reserved_name_in_a_database_is_not_unfinished() {
    let tenant = TestTenant::start(0).await;
    let (runtime, name) = (&tenant.cluster.runtime, "target".parse().unwrap());
    let bucket = tenant.cluster.store.open_bucket(runtime);
    let identity = NodeIdentity { address: "copy".into(), instance_id: 0 };
    let log = Log::new(bucket.clone(), runtime.clone(), identity, Default::default());
    log.reserve_name(&name, None, Position(0), Epoch(0)).await.unwrap();
    let report = lantern_verify::verify_bucket(&bucket, vec![name], &ProgressBar::hidden()).await;
    assert!(report.unwrap().unfinished_tenants.is_empty());
}

#[lantern_virtual_time::test]
async fn run_of_the_replaced_database_leaves_no_tenant_in_the_adopted_backup() {
    let [first, second] = &create_databases().await;
    first.cluster.start_nodes([0]).await;
    // A tenant that fails in the adoption keeps any manifest that seems to be the new database's.
    second.cluster.store.overwrite_object(COMMON_MANIFEST_KEY, Some("damaged".into()));
    let (options, progress) = (create_adoption_options(), ProgressBar::hidden());
    for delay_ms in (0..2000).step_by(50) {
        let backup = &MemoryBucket::new(FaultProfile::STANDARD, 2);
        first.write_backup_with(backup, &Default::default()).await.unwrap();
        first.with_name("common").upsert_row(&format!("first-{delay_ms}"), "x").await;
        let adopt_backup = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            second.write_backup_with(backup, &options).await
        };
        let old_options = BackupOptions::default();
        let _results = tokio::join!(first.write_backup_with(backup, &old_options), adopt_backup);
        second.write_backup_with(backup, &options).await.unwrap_err();

        let mut restored = second.with_name("common");
        restored.cluster.store = MemoryBucket::default();
        let [database, backup] = &restored.open_databases(backup);
        let result = restore_database(backup, database, &Default::default(), &progress).await;
        let message = result.expect_err(&format!("delay_ms {delay_ms}")).to_string();
        assert!(message.contains("common: no backup run has finished"), "{message}");
    }
}

#[lantern_virtual_time::test]
async fn backup_of_a_backup_is_refused() {
    let (mut tenant, backup) = super::create_backup(0).await;
    tenant.cluster.store = backup;
    let second_backup = MemoryBucket::default();
    let message = tenant.write_backup(&second_backup).await.unwrap_err();
    assert!(message.contains("the source is a backup"), "{message}");
    assert_eq!(second_backup.inspect_keys(""), [""; 0]);
}
