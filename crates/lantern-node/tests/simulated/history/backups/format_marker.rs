//! A backup and a restored database have the markers on which earlier releases exit.

use std::time::Duration;

use lantern_api::TenantOperation::Delete;
use lantern_backup::{BackupOptions, RECORD_KEY, decode_generations};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_cluster::{
    MEMBER_LIST_KEY, MemberListError, VersionRange, check_member_list, decode_write_version,
};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{TestTenant, create_backup};

fn read_envelope_version(store: &MemoryBucket, name: &str) -> u8 {
    store.inspect_object(&format!("tenants/{name}/manifest")).unwrap()[4]
}

#[lantern_virtual_time::test]
async fn backup_has_both_markers_at_any_write_version_and_retention() {
    let (previous_version, names) = (VersionRange::CURRENT.max - 1, ["live", "deleted"]);
    for (write_version, retention) in
        [(previous_version, Some(Duration::ZERO)), (VersionRange::CURRENT.max, None)]
    {
        let mut tenant = TestTenant::start_at_version(write_version).await;
        let backup = MemoryBucket::default();
        for name in names {
            tenant.create_with_row(name, "a").await;
        }
        tenant.with_name("deleted").call_operation(Delete, json!({})).await;
        let listing_lag = Duration::from_secs(30);
        let options = BackupOptions { retention, listing_lag, ..Default::default() };
        tenant.write_backup_with(&backup, &options).await.unwrap();
        let result = check_member_list(&backup.inspect_object(MEMBER_LIST_KEY).unwrap());
        assert!(
            matches!(&result, Err(MemberListError::NewerFormat(cause)) if cause.version == 254),
            "{result:?}"
        );
        assert_eq!(names.map(|name| read_envelope_version(&backup, name)), [4, 4]);
        // Earlier releases report any other field as damage.
        let mut stub: Value =
            serde_json::from_slice(&backup.inspect_object("backup.json").unwrap()).unwrap();
        assert!(stub["database_id"].take().as_str().unwrap().contains("needs Lantern 0.4.0"));
        let expected = json!({
            "database_id": null, "nonce": 0, "start_time_ms": 0, "retention_ms": 0, "generations": [],
        });
        assert_eq!(stub, expected);
        tenant.cluster.store = MemoryBucket::default();
        tenant.restore_backup(&backup, &[]).await.unwrap();
        assert!(names.iter().all(|name| read_envelope_version(&tenant.cluster.store, name) != 4));
    }
}

#[lantern_virtual_time::test]
async fn restore_stores_the_member_list_before_any_tenant() {
    let (mut tenant, backup) = create_backup(0).await;
    tenant.cluster.kill_node(0);
    for kill_delay_ms in (0..).step_by(25) {
        tenant.cluster.store = MemoryBucket::new(FaultProfile::STANDARD, 3);
        let restore = tenant.restore_backup(&backup, &[]);
        let result = timeout(Duration::from_millis(kill_delay_ms), restore).await;
        if !tenant.cluster.store.inspect_keys("tenants/").is_empty() {
            let list = tenant.cluster.store.inspect_object(MEMBER_LIST_KEY).unwrap();
            assert_eq!(decode_write_version(&list), Ok(VersionRange::CURRENT.max));
        }
        if result.map(Result::unwrap).is_ok() {
            break;
        }
    }
}

#[lantern_virtual_time::test]
async fn each_flipped_bit_of_the_record_is_damage() {
    let (_, backup) = create_backup(0).await;
    let original = backup.inspect_object(RECORD_KEY).unwrap();
    for bit_index in 0..8 * original.len() {
        let mut bytes = original.to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let error = decode_generations(&bytes).err().expect("the checksum covers every bit");
        assert!(!error.is::<lantern_api::NewerFormat>(), "bit {bit_index}");
    }
}

#[lantern_virtual_time::test]
async fn record_of_a_later_release_is_refused_and_not_damaged() {
    let (tenant, backup) = create_backup(0).await;
    let content = r#"{"version":2"#;
    let checksum = twox_hash::XxHash3_64::oneshot(content.as_bytes());
    backup
        .overwrite_object(RECORD_KEY, Some(format!(r#"{content},"checksum":{checksum}}}"#).into()));
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("needs a newer Lantern"));
    let report = tenant.verify_store(&backup).await;
    assert!(report.damaged_objects.is_empty() && report.newer_objects.contains_key(RECORD_KEY));
}

#[lantern_virtual_time::test]
async fn backup_replaces_a_damaged_marker_but_no_member_list() {
    let (tenant, backup) = create_backup(0).await;
    let marker = backup.inspect_object(MEMBER_LIST_KEY);
    backup.overwrite_object(MEMBER_LIST_KEY, Some("damaged".into()));
    assert_eq!(tenant.list_damaged_keys(&backup).await, [MEMBER_LIST_KEY]);
    tenant.write_backup(&backup).await.unwrap();
    assert_eq!(backup.inspect_object(MEMBER_LIST_KEY), marker);
    backup.overwrite_object(MEMBER_LIST_KEY, tenant.cluster.store.inspect_object(MEMBER_LIST_KEY));
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("a node has started on it"));
}
