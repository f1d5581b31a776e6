//! A hold that lasts longer than the operator needs it.

use lantern_api::TenantOperation::Delete;
use lantern_backup::RestoreOptions;
use serde_json::json;

use super::holds::create_backup;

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
