//! Once a restore has advised a purge, its copy stays restorable until the hold ends.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::{Position, TenantOperation::*};
use lantern_backup::{BackupOptions, RestoreOptions, back_up_database, restore_database};
use lantern_bucket::MemoryBucket;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{
    DAY_SECONDS, TestTenant,
    holds::{create_backup, create_options, create_replaced_held_copy, select_held_copy},
    read_faults::ReadFault,
};
use crate::harness::sleep_seconds;

pub(super) const PURGE_ADVICE: &str = "delete it with purge";
pub(super) const NEW_NAME_ADVICE: &str = "First restore the copy under another name";

impl TestTenant {
    async fn delete_first_row(&self) {
        self.commit_operations([json!({"op": "delete", "id": "a"})]).await;
    }

    async fn hold_copy_without_purge_advice(
        &self,
        backup: &MemoryBucket,
        options: &RestoreOptions,
    ) {
        let message = self.restore_backup_with(backup, options).await.unwrap_err();
        assert!(message.contains(NEW_NAME_ADVICE) && !message.contains("purge"), "{message}");
    }

    pub(super) async fn hold_copy(&self, backup: &MemoryBucket, options: &RestoreOptions) {
        let message = self.restore_backup_with(backup, options).await.unwrap_err();
        assert!(message.contains(PURGE_ADVICE), "{message}");
    }

    /// Purges the tenant, and asserts that its held copy has only row `a`.
    async fn assert_held_copy_is_restored(&self, backup: &MemoryBucket) {
        self.call_operation(Delete, json!({"purge": true})).await;
        let options = select_held_copy(self, backup, None).await;
        self.restore_backup_with(backup, &options).await.unwrap();
        assert_eq!(self.list_ids(json!({})).await, json!(["a"]));
    }
}

#[tokio::test(start_paused = true)]
async fn selection_of_a_second_copy_keeps_the_first() {
    for uses_second_backup in [true, false] {
        let ((tenant, backup), second_backup) =
            (create_replaced_held_copy().await, MemoryBucket::default());
        if uses_second_backup {
            tenant.write_backup(&second_backup).await.unwrap();
            tenant.restore_backup(&second_backup, &["tenant"]).await.unwrap_err();
        } else {
            let position = Some(Position(4));
            let options = RestoreOptions { position, ..create_options(None, None) };
            tenant.hold_copy(&backup, &options).await;
        }
        tenant.write_backup(&backup).await.unwrap();
        tenant.assert_held_copy_is_restored(&backup).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copy_is_held_if_the_new_name_is_the_old_one() {
    let (tenant, backup) = create_backup(0).await;
    tenant.delete_first_row().await;
    tenant.hold_copy(&backup, &create_options(Some("tenant"), None)).await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.assert_held_copy_is_restored(&backup).await;
}

#[tokio::test(start_paused = true)]
async fn copy_is_held_in_a_backup_without_an_id() {
    let (tenant, backup) = create_backup(0).await;
    backup.overwrite_object("backup.json", None);
    tenant.delete_first_row().await;
    tenant.hold_copy_without_purge_advice(&backup, &create_options(None, None)).await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.assert_held_copy_is_restored(&backup).await;
}

#[tokio::test(start_paused = true)]
async fn held_copy_does_not_need_the_newest_manifest() {
    for (manifest, runs_backup) in [(None, true), (None, false), (Some("damaged".into()), false)] {
        let (tenant, backup) = create_replaced_held_copy().await;
        backup.overwrite_object("tenants/tenant/manifest", manifest);
        if runs_backup {
            tenant.write_backup(&backup).await.unwrap();
        }
        tenant.assert_held_copy_is_restored(&backup).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copy_is_held_although_the_write_that_replaces_it_is_in_flight() {
    // The second timeout ends the run between that write and its response.
    for timeout_seconds in [60, 7] {
        let (tenant, backup) = create_backup(0).await;
        tenant.delete_first_row().await;
        let fault = ReadFault::DelayWrites("tenants/", Duration::from_secs(5));
        let ([source, _], target) =
            (tenant.open_databases(&backup), tenant.open_with_fault(&backup, fault));
        let (options, progress) = (BackupOptions::default(), ProgressBar::hidden());
        let run = back_up_database(&source, &target, &options, &progress);
        let _ = tokio::join!(timeout(Duration::from_secs(timeout_seconds), run), async {
            sleep_seconds(3).await;
            tenant.hold_copy(&backup, &create_options(None, None)).await;
        });
        select_held_copy(&tenant, &backup, None).await;
        tenant.write_backup(&backup).await.unwrap();
        tenant.assert_held_copy_is_restored(&backup).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restore_advises_no_purge_if_its_copy_was_replaced_before_the_hold() {
    let (tenant, backup) = create_backup(0).await;
    // The next copy shares this run, so the verification of the first one passes.
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.upsert_row("b", "x").await;
    let fault = ReadFault::delay_prefix("cluster/restores", 10);
    let ([_, source], target) =
        (tenant.open_databases(&backup), tenant.open_with_fault(&tenant.cluster.store, fault));
    let (options, progress) = (create_options(None, None), ProgressBar::hidden());
    let (result, _) =
        tokio::join!(restore_database(&source, &target, &options, &progress), async {
            sleep_seconds(3).await;
            tenant.write_backup(&backup).await.unwrap()
        });
    let message = result.unwrap_err().to_string();
    assert!(!message.contains(PURGE_ADVICE), "{message}");
    tenant.hold_copy(&backup, &options).await;
}

#[tokio::test(start_paused = true)]
async fn verify_reports_each_damaged_object_of_a_held_copy() {
    let (tenant, backup) = create_replaced_held_copy().await;
    for key in backup.inspect_keys("runs/") {
        let original = backup.inspect_object(&key);
        backup.overwrite_object(&key, Some("damaged".into()));
        assert_eq!(tenant.list_damaged_keys(&backup).await, [key.as_str()]);
        backup.overwrite_object(&key, original);
    }
}

#[tokio::test(start_paused = true)]
async fn command_that_another_has_completed_is_step_1_for_all_its_tenants() {
    let (tenant, backup) = create_backup(0).await;
    tenant.create_with_row("other", "b").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.with_name("other").call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup(&backup, &["other", "tenant"]).await.unwrap_err();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    let message = tenant.restore_backup(&backup, &["other", "tenant"]).await.unwrap_err();
    assert_eq!(message.matches(PURGE_ADVICE).count(), 2, "{message}");
}

/// Returns `None` if the record has a field that build `4e462dd` refuses.
pub(super) fn decode_version_3_record(backup: &MemoryBucket) -> Option<Value> {
    let record: Value =
        serde_json::from_slice(&backup.inspect_object("backup.json").unwrap()).unwrap();
    let fields = ["database_id", "nonce", "start_time_ms", "retention_ms", "generations"];
    record.as_object().unwrap().keys().all(|key| fields.contains(&&**key)).then_some(record)
}

/// Returns whether the `backup` of that build runs without `--adopt`.
async fn is_accepted_by_version_3(tenant: &TestTenant, backup: &MemoryBucket) -> bool {
    let Some(record) = decode_version_3_record(backup) else { return false };
    let bucket = tenant.cluster.store.open_bucket(&tenant.cluster.runtime);
    record["database_id"] == json!(lantern_cluster::read_database_id(&bucket).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn record_with_a_checksum_is_refused_but_not_damaged_for_version_3() {
    let (tenant, backup) = create_backup(0).await;
    assert!(!is_accepted_by_version_3(&tenant, &backup).await);
    assert!(decode_version_3_record(&backup).is_some());
    let original = backup.inspect_object("backup.json").unwrap();
    for bit_index in 0..8 * original.len() {
        let mut bytes = original.to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(lantern_backup::decode_generations(&bytes).is_err(), "bit {bit_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn backup_of_version_3_is_refused_during_a_hold() {
    for is_abandoned in [false, true] {
        let (tenant, backup) = (TestTenant::start_at_version(3).await, MemoryBucket::default());
        tenant.create_with_row(tenant.name, "a").await;
        tenant.write_backup(&backup).await.unwrap();
        assert!(is_accepted_by_version_3(&tenant, &backup).await);
        tenant.restore_backup(&backup, &[tenant.name]).await.unwrap_err();
        assert!(!is_accepted_by_version_3(&tenant, &backup).await);
        tenant.write_backup(&backup).await.unwrap();
        assert!(!is_accepted_by_version_3(&tenant, &backup).await);
        if is_abandoned {
            tenant.cluster.kill_node(0);
            sleep_seconds(DAY_SECONDS).await;
            tenant.write_backup(&backup).await.unwrap();
        } else {
            tenant.call_operation(Delete, json!({"purge": true})).await;
            tenant.restore_backup(&backup, &[tenant.name]).await.unwrap();
        }
        assert!(is_accepted_by_version_3(&tenant, &backup).await);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_refuses_a_copy_above_the_write_version_of_its_target() {
    let (tenant, backup) = create_backup(0).await;
    tenant.call_operation(PutSchema, json!({"text": {"title": {"language": "english"}}})).await;
    tenant.create_with_row("plain", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    let target = TestTenant::start_at_version(3).await;
    sleep_seconds(60).await;
    for _ in 0..2 {
        let message = target.restore_backup(&backup, &["tenant"]).await.unwrap_err();
        assert!(message.contains("write version") && !message.contains(PURGE_ADVICE), "{message}");
        target.with_name("tenant").call_operation(PutSchema, json!({})).await;
    }
    target.restore_backup(&backup, &["plain"]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn refused_new_name_advises_no_purge() {
    let (tenant, backup) = create_backup(0).await;
    tenant.create_with_row("used", "a").await;
    for _ in 0..2 {
        let options = create_options(Some("used"), None);
        let message = tenant.restore_backup_with(&backup, &options).await.unwrap_err();
        assert!(message.contains("used is in use") && !message.contains("purge"), "{message}");
        backup.inspect_keys("runs/").iter().for_each(|key| backup.overwrite_object(key, None));
    }
}

#[tokio::test(start_paused = true)]
async fn failed_restore_of_another_tenant_into_the_name_keeps_its_copy() {
    for is_step_3_killed in [false, true] {
        let (tenant, backup) = create_backup(0).await;
        tenant.create_with_row("other", "b").await;
        tenant.write_backup(&backup).await.unwrap();
        let (options, progress) = (create_options(None, None), ProgressBar::hidden());
        tenant.hold_copy(&backup, &options).await;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        if is_step_3_killed {
            let [target, _] = tenant.open_databases(&backup);
            let source = tenant.open_with_fault(&backup, ReadFault::delay_prefix("runs/", 15));
            let restore = restore_database(&source, &target, &options, &progress);
            timeout(Duration::from_secs(5), restore).await.unwrap_err();
        }
        backup.overwrite_object(&backup.inspect_keys("runs/other/")[0], None);
        let tenants = vec!["other".parse().unwrap()];
        let other_options = RestoreOptions { tenants, ..create_options(Some("tenant"), None) };
        tenant.restore_backup_with(&backup, &other_options).await.unwrap_err();
        assert!(tenant.write_backup(&backup).await.unwrap_err().contains("the backup keeps it"));
        tenant.restore_backup_with(&backup, &other_options).await.unwrap();
        tenant.write_backup(&backup).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn killed_restore_of_one_copy_does_not_count_for_another() {
    let (tenant, backup) = create_replaced_held_copy().await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let (mut options, progress) =
        (select_held_copy(&tenant, &backup, None).await, ProgressBar::hidden());
    let fault = ReadFault::DelayWrites("cluster/restores", Duration::from_secs(8));
    let ([_, source], target) =
        (tenant.open_databases(&backup), tenant.open_with_fault(&tenant.cluster.store, fault));
    let restore = restore_database(&source, &target, &options, &progress);
    timeout(Duration::from_secs(23), restore).await.unwrap_err();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    options.position = Some(Position(4));
    tenant.hold_copy(&backup, &options).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_an_ended_hold_can_be_held_again() {
    let (tenant, backup) = create_replaced_held_copy().await;
    let options = select_held_copy(&tenant, &backup, None).await;
    tenant.cluster.store.overwrite_object("cluster/restores", None);
    tenant.hold_copy_without_purge_advice(&backup, &options).await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.assert_held_copy_is_restored(&backup).await;
}

#[tokio::test(start_paused = true)]
async fn step_1_at_version_3_stops_no_erasure_and_no_generation_of_a_running_backup() {
    for retention in [None, Some(Duration::from_hours(1))] {
        let (tenant, backup) = (TestTenant::start_at_version(3).await, MemoryBucket::default());
        for name in ["tenant", "erased"] {
            tenant.create_with_row(name, "a").await;
        }
        let options =
            BackupOptions { retention, listing_lag: Duration::from_secs(30), ..Default::default() };
        tenant.write_backup_with(&backup, &options).await.unwrap();
        tenant.with_name("erased").call_operation(Delete, json!({"purge": true})).await;
        let ([source, _], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
        let target = tenant.open_with_fault(&backup, ReadFault::delay_prefix("tenants/", 10));
        let (result, ()) =
            tokio::join!(back_up_database(&source, &target, &options, &progress), async {
                sleep_seconds(3).await;
                tenant.hold_copy(&backup, &create_options(None, None)).await;
            });
        result.unwrap();
        assert_eq!(backup.inspect_keys("runs/erased/").is_empty(), retention.is_none());
        assert!(!is_accepted_by_version_3(&tenant, &backup).await);
    }
}

#[tokio::test(start_paused = true)]
async fn held_copy_survives_the_manifest_write_of_a_running_backup_of_version_3() {
    let (tenant, backup) = (TestTenant::start_at_version(3).await, MemoryBucket::default());
    let (tenant, key) = (tenant.with_name("tenant"), "tenants/tenant/manifest");
    tenant.create_with_row("tenant", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.delete_first_row().await;
    let later_backup = MemoryBucket::default();
    tenant.write_backup(&later_backup).await.unwrap();
    tenant.hold_copy(&backup, &create_options(None, None)).await;
    backup.overwrite_object(key, later_backup.inspect_object(key));
    tenant.assert_held_copy_is_restored(&backup).await;
}
