//! The open bugs of holds.

use lantern_api::TenantOperation::Delete;
use lantern_backup::RestoreOptions;
use serde_json::json;

use super::{held_copies::decode_version_3_record, holds::create_backup};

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
