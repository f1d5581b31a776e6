//! Holds that end too early or too late for what the operator intends.

use lantern_api::TenantOperation::Delete;
use serde_json::json;

use super::holds::{create_backup, create_options};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an inspection ends the hold")]
async fn hold_outlasts_an_inspection_of_its_copy() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.restore_backup_with(&backup, &create_options(Some("inspected"), None)).await.unwrap();
    for name in ["inspected", "tenant"] {
        tenant.with_name(name).call_operation(Delete, json!({"purge": true})).await;
    }
    let _ = tenant.write_backup(&backup).await;
    let result = tenant.restore_backup(&backup, &["tenant"]).await;
    assert!(result.is_ok(), "known issue: an inspection ends the hold");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an abandoned hold selects its copy")]
async fn restore_after_an_abandoned_refusal_selects_the_newest_copy() {
    let (tenant, backup) = create_backup(0).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.upsert_row("b", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.call_operation(Delete, json!({})).await;
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    let ids = tenant.list_ids(json!({})).await;
    assert_eq!(ids, json!(["a", "b"]), "known issue: an abandoned hold selects its copy");
}
