//! The open bugs of a backup's generations. Each test asserts the promised behaviour.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::TenantOperation::Delete;
use lantern_backup::{BackupOptions, RestoreOptions, back_up_database, restore_database};
use lantern_bucket::MemoryBucket;
use serde_json::json;
use tokio::time::timeout;

use super::{TestTenant, read_faults::ReadFault};
use crate::harness::sleep_seconds;

const RETENTION_SECONDS: u64 = 600;

async fn create_generation() -> (TestTenant, MemoryBucket) {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    sleep_seconds(60).await;
    let retention = Some(Duration::from_secs(RETENTION_SECONDS));
    let options = BackupOptions { retention, ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    (tenant, backup)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a generation expires during its restore")]
async fn generation_stays_while_a_restore_reads_it() {
    let (tenant, backup) = create_generation().await;
    let ([target, _], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    let time_ms = Some(target.get_unix_time_ms());
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap();
    sleep_seconds(RETENTION_SECONDS - 5).await;
    let source = tenant.open_with_fault(&backup, ReadFault::delay_prefix("runs/", 15));
    let options =
        RestoreOptions { tenants: vec![tenant.name.parse().unwrap()], new_name: None, time_ms };
    let (result, _backup_result) =
        tokio::join!(restore_database(&source, &target, &options, &progress), async {
            sleep_seconds(7).await;
            tenant.write_backup(&backup).await
        });
    let message = result.err().map(|error| error.to_string());
    assert!(message.as_ref().is_none_or(|text| text.contains("missing")), "{message:?}");
    assert_eq!(message, None, "known issue: a generation expires during its restore");
}

/// The `backup` of build `f51facf` deletes a recreated name's objects if it can decode its tombstone.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: build f51facf accepts a tombstone beside generations")]
async fn tombstone_beside_generations_is_not_in_manifest_version_2() {
    let (tenant, backup) = create_generation().await;
    tenant.call_operation(Delete, json!({})).await;
    tenant.write_backup(&backup).await.unwrap();
    assert!(!backup.inspect_keys("runs/tenant/").is_empty());
    let tombstone = backup.inspect_object("tenants/tenant/manifest").unwrap();
    assert!(
        !tombstone.starts_with(b"LNMF\x02"),
        "known issue: build f51facf accepts a tombstone beside generations"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: verify ignores a generation's unfinished tenant")]
async fn verify_reports_an_unfinished_tenant_of_a_generation() {
    let (mut tenant, backup) = create_generation().await;
    tenant.create_with_row("new", "a").await;
    let select_tenant =
        |name: &str| BackupOptions { tenants: vec![name.parse().unwrap()], ..Default::default() };
    let source =
        tenant.open_with_fault(&tenant.cluster.store, ReadFault::delay_prefix("streams/", 60));
    let ([_, target], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    let options = select_tenant("new");
    let interrupted_run = back_up_database(&source, &target, &options, &progress);
    timeout(Duration::from_secs(5), interrupted_run).await.unwrap_err();
    tenant.write_backup_with(&backup, &select_tenant("tenant")).await.unwrap();
    let options = RestoreOptions { time_ms: Some(target.get_unix_time_ms()), ..Default::default() };
    tenant.write_backup(&backup).await.unwrap();

    tenant.cluster.store = MemoryBucket::default();
    let is_restorable = tenant.restore_backup_with(&backup, &options).await.is_ok();
    let bucket = backup.open_bucket(&tenant.cluster.runtime);
    let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
    assert!(
        is_restorable || report.to_string().contains("UNFINISHED new"),
        "known issue: verify ignores a generation's unfinished tenant"
    );
}
