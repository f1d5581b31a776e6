//! A copy reads only states that exist: none after a retention, and none of the future.

use lantern_api::{TenantOperation::*, format_time_ms};
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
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

#[tokio::test(start_paused = true)]
async fn copy_by_a_time_near_the_present_has_every_commit_or_is_refused() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    sleep_seconds(1).await;
    for offset_ms in (-41..300).step_by(20) {
        let commit_rows = (0..60).map(async |index| {
            tokio::time::sleep(std::time::Duration::from_millis(10 * index)).await;
            tenant.upsert_row(&format!("{offset_ms}_{index}"), "text").await;
        });
        let copy = async {
            tokio::time::sleep(std::time::Duration::from_millis(105)).await;
            let now = tenant.cluster.get_node(0).process.get_runtime().get_unix_time();
            let time = format_time_ms((now.as_millis() as i64 + offset_ms) as u64);
            (tenant.list_copied_ids(false, json!({"time": time})).await, time)
        };
        let (_, (ids, time)) = tokio::join!(futures::future::join_all(commit_rows), copy);
        if offset_ms < 0 || ids != "invalid_request" {
            assert_eq!(ids, tenant.list_ids(json!({"at_time": time})).await, "{offset_ms} ms");
        }
    }
}
