//! A refused restore advises a purge only if no backup can delete the copy during its hold.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::{Position, TenantOperation::*, parse_time_ms};
use lantern_backup::{BackupOptions, RestoreOptions, back_up_database, restore_database};
use lantern_bucket::MemoryBucket;
use lantern_log::format::{decode_manifest, encode_manifest};
use lantern_tenant::TenantContext;
use serde_json::json;

use super::{
    TestTenant,
    generations::create_generation,
    held_copies::{NEW_NAME_ADVICE, PURGE_ADVICE},
    holds::{create_backup, create_options, create_replaced_held_copy, select_held_copy},
    read_faults::ReadFault,
};
use crate::harness::sleep_seconds;

const MANIFEST_KEY: &str = "tenants/tenant/manifest";

impl TestTenant {
    pub(super) async fn get_refusal_with_read_access(
        &self,
        backup: &MemoryBucket,
        options: &RestoreOptions,
    ) -> String {
        let ([target, _], source) =
            (self.open_databases(backup), self.open_with_fault(backup, ReadFault::DenyWrites));
        restore_database(&source, &target, options, &ProgressBar::hidden())
            .await
            .unwrap_err()
            .to_string()
    }
}

fn read_snapshot_version(backup: &MemoryBucket) -> u8 {
    let bytes = backup.inspect_object(MANIFEST_KEY).unwrap();
    let state = decode_manifest(&"tenant".parse().unwrap(), &bytes).unwrap().checkpoint_state;
    postcard::from_bytes::<(u8, &[u8])>(&state).unwrap().1[0]
}

/// Stores the manifest as a released build does.
fn lower_snapshot_version(backup: &MemoryBucket) {
    let bytes = backup.inspect_object(MANIFEST_KEY).unwrap();
    let manifest = decode_manifest(&"tenant".parse().unwrap(), &bytes).unwrap();
    let manifest = TenantContext::rename_checkpoint_objects(&manifest, str::to_owned).unwrap();
    backup.overwrite_object(MANIFEST_KEY, Some(encode_manifest(&manifest)));
    assert_eq!(read_snapshot_version(backup), 2);
}

/// Build `f51facf` overwrites every tenant whose manifest and state it can decode.
#[tokio::test(start_paused = true)]
async fn backup_of_version_2_is_refused_during_a_hold() {
    let (tenant, backup) = (TestTenant::start_at_version(2).await, MemoryBucket::default());
    tenant.create_with_row(tenant.name, "a").await;
    tenant.write_backup(&backup).await.unwrap();
    let message = tenant.restore_backup(&backup, &[tenant.name]).await.unwrap_err();
    let bytes = backup.inspect_object(&format!("tenants/{}/manifest", tenant.name)).unwrap();
    let state = decode_manifest(&tenant.name.parse().unwrap(), &bytes).unwrap().checkpoint_state;
    assert!(
        bytes[4] > 2 || state[0] > 2 || !message.contains("purge"),
        "build f51facf accepts the held copy"
    );
}

#[tokio::test(start_paused = true)]
async fn renewed_hold_advises_no_purge_while_a_backup_deletes_its_copy() {
    let (tenant, backup) = create_replaced_held_copy().await;
    let options = select_held_copy(&tenant, &backup, None).await;
    tenant.cluster.store.overwrite_object("cluster/restores", None);
    let fault = ReadFault::DelayDeletions(Duration::from_secs(4));
    let ([source, _], target) =
        (tenant.open_databases(&backup), tenant.open_with_fault(&backup, fault));
    let (backup_options, progress) = (BackupOptions::default(), ProgressBar::hidden());
    let (result, message) =
        tokio::join!(back_up_database(&source, &target, &backup_options, &progress), async {
            sleep_seconds(2).await;
            tenant.restore_backup_with(&backup, &options).await.unwrap_err()
        });
    result.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let is_restored = tenant.restore_backup_with(&backup, &options).await.is_ok();
    assert!(is_restored || !message.contains("purge"), "a deletion overtakes the hold");
}

#[tokio::test(start_paused = true)]
async fn purge_is_advised_only_for_a_copy_that_version_2_refuses() {
    for write_version in [3, 4] {
        let tenant = TestTenant::start_at_version(write_version).await.with_name("tenant");
        let (backup, options) = (&MemoryBucket::default(), &create_options(None, None));
        tenant.create_with_row("tenant", "a").await;
        tenant.write_backup(backup).await.unwrap();
        assert_eq!(read_snapshot_version(backup), 3);
        for runs_backup in [false, true] {
            lower_snapshot_version(backup);
            let message = tenant.get_refusal_with_read_access(backup, options).await;
            assert!(!message.contains("purge"), "{message}");
            match runs_backup {
                true => _ = tenant.write_backup(backup).await.unwrap(),
                false => tenant.hold_copy(backup, options).await,
            }
            assert_eq!(read_snapshot_version(backup), 3);
            let message = tenant.get_refusal_with_read_access(backup, options).await;
            assert!(message.contains(PURGE_ADVICE), "{message}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn advice_for_the_backup_of_another_database_survives_the_deletion_of_the_copy() {
    let ((source, backup), mut target) = (create_backup(0).await, TestTenant::start(0).await);
    target.lose_bucket(&backup).await;
    target.upsert_row("bad", "x").await;
    let message = target.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    assert!(message.contains("--position 1 and --as") && !message.contains("purge"), "{message}");
    let select_copy =
        |new_name| RestoreOptions { position: Some(Position(1)), ..create_options(new_name, None) };
    target.restore_backup_with(&backup, &select_copy(Some("saved"))).await.unwrap();
    source.commit_operations([json!({"op": "delete", "id": "a"})]).await;
    source.write_backup(&backup).await.unwrap();
    target.call_operation(Delete, json!({"purge": true})).await;
    target.restore_backup_with(&backup, &select_copy(None)).await.unwrap_err();
    let copy = json!({"request_id": "copy", "target": "tenant"});
    target.call_operation(CopyFrom { source: "saved".parse().unwrap() }, copy).await;
    assert_eq!(target.list_ids(json!({})).await, json!(["a"]));
}

#[tokio::test(start_paused = true)]
async fn purge_is_advised_for_a_generation_of_another_database_only_if_it_is_held() {
    let (mut tenant, backup) = create_generation().await;
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
    tenant.lose_bucket(&backup).await;
    let options = create_options(None, Some(time_ms));
    let message = tenant.get_refusal_with_read_access(&backup, &options).await;
    assert!(message.contains(NEW_NAME_ADVICE) && !message.contains("purge"), "{message}");
    tenant.hold_copy(&backup, &options).await;
}

#[tokio::test(start_paused = true)]
async fn future_time_is_replaced_by_that_of_its_generation_before_a_purge() {
    let (tenant, backup) = create_generation().await;
    let options = create_options(None, Some(u64::MAX));
    let message = tenant.restore_backup_with(&backup, &options).await.unwrap_err();
    assert!(!message.contains("purge"), "{message}");
    let time_ms = parse_time_ms("--at", message.rsplit_once("--at ").unwrap().1).unwrap();
    let options = create_options(None, Some(time_ms));
    tenant.hold_copy(&backup, &options).await;
    tenant.upsert_row("bad", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[tokio::test(start_paused = true)]
async fn deletion_of_the_holds_is_advised_only_if_no_other_tenant_has_one() {
    for uses_generation in [false, true] {
        let (tenant, backup) = create_generation().await;
        tenant.create_with_row("other", "b").await;
        tenant.write_backup(&backup).await.unwrap();
        let time_ms =
            uses_generation.then_some(tenant.cluster.runtime.get_unix_time().as_millis() as u64);
        let options = RestoreOptions {
            tenants: vec!["other".parse().unwrap()],
            ..create_options(None, time_ms)
        };
        let message = tenant.restore_backup_with(&backup, &options).await.unwrap_err();
        assert!(message.contains("To end this hold, delete"), "{message}");
        let refusal = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
        tenant.call_operation(Delete, json!({"purge": true})).await;
        for message in [refusal, tenant.write_backup(&backup).await.unwrap_err()] {
            assert!(
                message.contains("Do not delete") && message.ends_with("tenant other"),
                "{message}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hold_of_a_generation_raises_the_manifest_of_an_earlier_release() {
    let (tenant, backup) = create_generation().await;
    lower_snapshot_version(&backup);
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
    tenant.hold_copy(&backup, &create_options(None, Some(time_ms))).await;
    assert_eq!(read_snapshot_version(&backup), 3);
}

#[tokio::test(start_paused = true)]
async fn backup_of_a_source_without_a_member_list_is_not_raised() {
    let ((mut tenant, first_backup), backup) = (create_backup(0).await, MemoryBucket::default());
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::default();
    tenant.restore_backup(&first_backup, &[]).await.unwrap();
    tenant.write_backup(&backup).await.unwrap();
    assert_eq!(read_snapshot_version(&backup), 2);
}

#[tokio::test(start_paused = true)]
async fn same_restore_into_another_prefix_ends_no_hold() {
    let ((source, backup), mut target) = (create_generation().await, TestTenant::start(0).await);
    let time_ms = source.cluster.runtime.get_unix_time().as_millis() as u64;
    let options = create_options(None, Some(time_ms));
    sleep_seconds(60).await;
    target.lose_bucket(&backup).await;
    target.hold_copy(&backup, &options).await;
    let mut scratch = source.with_name("tenant");
    scratch.cluster.store = MemoryBucket::default();
    scratch.restore_backup_with(&backup, &options).await.unwrap();
    target.call_operation(Delete, json!({"purge": true})).await;
    let backup_options = BackupOptions { retention: Some(Duration::ZERO), ..Default::default() };
    source.write_backup_with(&backup, &backup_options).await.unwrap();
    target.restore_backup_with(&backup, &options).await.unwrap();
    assert_eq!(target.list_ids(json!({})).await, json!(["a"]));
    source.write_backup(&backup).await.unwrap();
    assert_eq!(backup.inspect_keys("generations/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn step_1_during_an_adoption_names_the_time_of_its_generation() {
    let (mut tenant, backup) = create_backup(0).await;
    tenant.lose_bucket(&backup).await;
    tenant.upsert_row("bad", "x").await;
    let listing_lag = Duration::from_secs(30);
    sleep_seconds(60).await;
    let backup_options = BackupOptions { adopts_target: true, listing_lag, ..Default::default() };
    let (result, options) =
        tokio::join!(tenant.write_backup_with(&backup, &backup_options), async {
            sleep_seconds(10).await;
            let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
            assert!(!message.contains("purge"), "{message}");
            let time_ms = parse_time_ms("--at", message.rsplit_once("--at ").unwrap().1).unwrap();
            let options = create_options(None, Some(time_ms));
            tenant.hold_copy(&backup, &options).await;
            options
        });
    result.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}
