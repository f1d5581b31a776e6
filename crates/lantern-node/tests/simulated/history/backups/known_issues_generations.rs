//! The open bugs of a backup's generations. Each test asserts the promised behaviour.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::TenantOperation::Delete;
use lantern_backup::{BackupOptions, RestoreOptions, back_up_database};
use lantern_bucket::MemoryBucket;
use serde_json::json;
use tokio::time::timeout;

use super::{generations::create_generation, read_faults::ReadFault};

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
