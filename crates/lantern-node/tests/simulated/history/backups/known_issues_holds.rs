//! The open bugs of holds.

use indicatif::ProgressBar;
use lantern_api::TenantOperation::Delete;
use lantern_backup::{RestoreOptions, restore_database};
use lantern_bucket::MemoryBucket;
use serde_json::json;

use super::{
    TestTenant,
    held_copies::decode_version_3_record,
    holds::{create_backup, create_options},
    read_faults::ReadFault,
};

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
#[should_panic(expected = "known issue: build 4e462dd reports the record as damaged")]
async fn record_is_not_damaged_for_version_3_during_a_hold() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    let record = decode_version_3_record(&backup);
    assert!(record.is_some(), "known issue: build 4e462dd reports the record as damaged");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: build 4e462dd can adopt the backup")]
async fn adoption_by_version_3_is_refused_after_a_hold_with_read_access() {
    let (tenant, backup) = create_backup(0).await;
    let (options, progress) = (create_options(None, None), ProgressBar::hidden());
    let ([target, _], source) =
        (tenant.open_databases(&backup), tenant.open_with_fault(&backup, ReadFault::DenyWrites));
    let error = restore_database(&source, &target, &options, &progress).await.unwrap_err();
    assert!(
        decode_version_3_record(&backup).is_none() || !error.to_string().contains("purge"),
        "known issue: build 4e462dd can adopt the backup"
    );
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
