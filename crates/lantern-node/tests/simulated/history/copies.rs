//! A copy reads only states that exist: none after a retention, and none of the future.

use lantern_api::TenantOperation::*;
use serde_json::json;

use super::TestTenant;
use crate::harness::sleep_seconds;

#[tokio::test(start_paused = true)]
async fn expired_deleted_tenant_is_no_source_and_frees_its_name() {
    let tenant = TestTenant::start(10).await;
    let position = tenant.upsert_row("expired", "text").await;
    tenant.call_operation(Delete, json!({})).await;
    sleep_seconds(11).await;
    let ids = tenant.list_copied_ids(true, json!({"position": position})).await;
    assert_eq!(ids, "snapshot_expired");

    let source = tenant.with_name("source");
    source.call_operation(PutSchema, json!({})).await;
    source.upsert_row("copied", "text").await;
    let copy = json!({"request_id": "copy", "target": tenant.name});
    tenant.call_operation(CopyFrom { source: source.name.parse().unwrap() }, copy).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["copied"]));
}
