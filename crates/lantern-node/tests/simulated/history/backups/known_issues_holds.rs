//! The open bugs of holds.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::TenantOperation::Delete;
use lantern_backup::{BackupOptions, RestoreOptions, back_up_database, restore_database};
use lantern_bucket::MemoryBucket;
use lantern_log::format::decode_manifest;
use serde_json::json;

use super::{
    TestTenant,
    held_copies::decode_version_3_record,
    holds::{create_backup, create_options, create_replaced_held_copy, select_held_copy},
    read_faults::ReadFault,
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
#[should_panic(expected = "known issue: build 4e462dd reports the record as damaged")]
async fn record_is_not_damaged_for_version_3_during_a_hold() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    let record = decode_version_3_record(&backup);
    assert!(record.is_some(), "known issue: build 4e462dd reports the record as damaged");
}

/// Build `f51facf` overwrites every tenant whose manifest and state it can decode.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: build f51facf accepts the held copy")]
async fn backup_of_version_2_is_refused_during_a_hold() {
    let (tenant, backup) = (TestTenant::start_at_version(2).await, MemoryBucket::default());
    tenant.create_with_row(tenant.name, "a").await;
    tenant.write_backup(&backup).await.unwrap();
    let message = tenant.restore_backup(&backup, &[tenant.name]).await.unwrap_err();
    let bytes = backup.inspect_object(&format!("tenants/{}/manifest", tenant.name)).unwrap();
    let state = decode_manifest(&tenant.name.parse().unwrap(), &bytes).unwrap().checkpoint_state;
    assert!(
        bytes[4] > 2 || state[0] > 2 || !message.contains("purge"),
        "known issue: build f51facf accepts the held copy"
    );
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
#[should_panic(expected = "known issue: a deletion overtakes the hold")]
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
    assert!(
        is_restored || !message.contains("purge"),
        "known issue: a deletion overtakes the hold"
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
