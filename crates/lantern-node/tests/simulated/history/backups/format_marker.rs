//! From write version 4, build `4e462dd` neither writes to a backup nor calls it damaged.

use std::time::Duration;

use lantern_api::TenantOperation::Delete;
use lantern_backup::{BackupOptions, FORMAT_MARKER, decode_generations};
use lantern_bucket::MemoryBucket;
use lantern_cluster::{MEMBER_LIST_KEY, MemberListError, check_member_list};
use serde_json::json;

use super::{
    TestTenant,
    generations::create_generation,
    held_copies::{PURGE_ADVICE, decode_version_3_record},
    holds::{create_backup, create_options},
};

/// Makes the checks of that build's `backup --adopt`.
fn is_adoptable_by_version_3(backup: &MemoryBucket) -> bool {
    backup.inspect_object(MEMBER_LIST_KEY).is_none() && decode_version_3_record(backup).is_some()
}

#[tokio::test(start_paused = true)]
async fn record_is_not_damaged_for_version_3_during_a_hold() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    let record = decode_version_3_record(&backup);
    assert!(record.is_some(), "build 4e462dd reports the record as damaged");
    let result = check_member_list(&backup.inspect_object(MEMBER_LIST_KEY).unwrap());
    assert!(matches!(result, Err(MemberListError::NewerFormat(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn adoption_by_version_3_is_refused_after_a_hold_with_read_access() {
    let ((tenant, backup), options) = (create_backup(0).await, create_options(None, None));
    let message = tenant.get_refusal_with_read_access(&backup, &options).await;
    assert!(message.contains(PURGE_ADVICE) && !is_adoptable_by_version_3(&backup), "{message}");
    backup.overwrite_object(MEMBER_LIST_KEY, None);
    let message = tenant.get_refusal_with_read_access(&backup, &options).await;
    assert!(!message.contains("purge"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn adoption_by_version_3_is_refused_during_a_hold() {
    for is_marker_lost in [false, true] {
        let ((tenant, backup), options) = (create_backup(0).await, create_options(None, None));
        if is_marker_lost {
            backup.overwrite_object(MEMBER_LIST_KEY, None);
        }
        tenant.hold_copy(&backup, &options).await;
        assert!(!is_adoptable_by_version_3(&backup));
        tenant.call_operation(Delete, json!({"purge": true})).await;
        tenant.restore_backup_with(&backup, &options).await.unwrap();
        assert!(decode_version_3_record(&backup).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn generation_that_outlives_the_retention_is_hidden_from_version_3() {
    let (tenant, backup) = create_generation().await;
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
    let options = create_options(None, Some(time_ms));
    tenant.hold_copy(&backup, &options).await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let backup_options = BackupOptions { retention: Some(Duration::ZERO), ..Default::default() };
    tenant.write_backup_with(&backup, &backup_options).await.unwrap();
    assert_eq!(decode_version_3_record(&backup).unwrap()["generations"], json!([]));
    assert!(!is_adoptable_by_version_3(&backup));
    let original = backup.inspect_object("backup.json").unwrap();
    for bit_index in 0..8 * original.len() {
        let mut bytes = original.to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(decode_generations(&bytes).is_err(), "bit {bit_index}");
    }
    tenant.restore_backup_with(&backup, &options).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[tokio::test(start_paused = true)]
async fn backup_replaces_a_damaged_marker_but_no_member_list() {
    let (tenant, backup) = create_backup(0).await;
    backup.overwrite_object(MEMBER_LIST_KEY, Some("damaged".into()));
    assert_eq!(tenant.list_damaged_keys(&backup).await, [MEMBER_LIST_KEY]);
    tenant.write_backup(&backup).await.unwrap();
    assert_eq!(backup.inspect_object(MEMBER_LIST_KEY).unwrap(), FORMAT_MARKER);
    backup.overwrite_object(MEMBER_LIST_KEY, tenant.cluster.store.inspect_object(MEMBER_LIST_KEY));
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("a node has started on it"));
}

#[tokio::test(start_paused = true)]
async fn adoption_at_write_version_3_removes_the_marker() {
    let ((_, backup), tenant) = (create_backup(0).await, TestTenant::start_at_version(3).await);
    tenant.create_with_row(tenant.name, "a").await;
    let listing_lag = Duration::from_secs(30);
    let options = BackupOptions { adopts_target: true, listing_lag, ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    assert!(is_adoptable_by_version_3(&backup));
}
