//! The open bugs of holds.

use std::time::Duration;

use lantern_api::TenantOperation::Delete;
use lantern_backup::{BackupOptions, RestoreOptions};
use lantern_bucket::MemoryBucket;
use serde_json::json;

use super::{
    TestTenant,
    generations::create_generation,
    held_copies::decode_version_3_record,
    holds::{create_backup, create_options},
};
use crate::harness::sleep_seconds;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a hold outlives its restore")]
async fn restore_under_a_new_name_releases_the_hold_of_its_refusal() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    let options = RestoreOptions {
        tenants: vec![tenant.name.parse().unwrap()],
        new_name: Some("renamed".parse().unwrap()),
        time_ms: None,
        position: None,
    };
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let message = tenant.write_backup(&backup).await.err();
    assert!(message.as_ref().is_none_or(|text| text.contains("keeps it until")), "{message:?}");
    assert_eq!(message, None, "known issue: a hold outlives its restore");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a hold outlives another restore")]
async fn restore_of_another_tenant_into_the_name_ends_its_hold() {
    let (tenant, backup) = create_backup(0).await;
    tenant.create_with_row("other", "b").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let tenants = vec!["other".parse().unwrap()];
    let options = RestoreOptions { tenants, ..create_options(Some("tenant"), None) };
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let message = tenant.write_backup(&backup).await.err();
    assert_eq!(message, None, "known issue: a hold outlives another restore");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: build 4e462dd reports the record as damaged")]
async fn record_is_not_damaged_during_a_hold_at_write_version_3() {
    let (tenant, backup) = (TestTenant::start_at_version(3).await, MemoryBucket::default());
    tenant.create_with_row("tenant", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.hold_copy(&backup, &create_options(None, None)).await;
    let record = decode_version_3_record(&backup);
    assert!(record.is_some(), "known issue: build 4e462dd reports the record as damaged");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a hold outlives an adoption")]
async fn step_3_after_an_adoption_ends_the_hold_of_step_1() {
    let (mut tenant, backup) = create_generation().await;
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
    let options = create_options(None, Some(time_ms));
    tenant.lose_bucket(&backup).await;
    sleep_seconds(60).await;
    tenant.hold_copy(&backup, &options).await;
    let backup_options = BackupOptions {
        adopts_target: true,
        retention: Some(Duration::ZERO),
        listing_lag: Duration::from_secs(30),
        ..Default::default()
    };
    tenant.write_backup_with(&backup, &backup_options).await.unwrap();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    tenant.write_backup(&backup).await.unwrap();
    let keys = backup.inspect_keys("generations/");
    assert!(keys.is_empty(), "known issue: a hold outlives an adoption");
}
