//! A copy reads only states that exist: none after a retention, and none of the future.

use lantern_api::{TenantOperation::*, format_time_ms};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

#[lantern_virtual_time::test]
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

#[lantern_virtual_time::test]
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

#[lantern_virtual_time::test]
async fn copy_of_a_damaged_run_is_refused_until_the_source_is_repaired() {
    // The store then copies a run of this size.
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let tenant = TestTenant::start(0).await;
    let create_upsert = |id: u32| {
        let fields = json!({"text": tenant.cluster.runtime.random_u64().to_string()});
        json!({"op": "upsert", "id": id.to_string(), "fields": fields})
    };
    tenant.commit_operations((0..40).map(create_upsert)).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    let (store, expected) = (&tenant.cluster.store, tenant.list_ids(json!({})).await);
    for key in store.inspect_keys("runs/tenant/") {
        let original = store.inspect_object(&key).unwrap();
        let mut object = original.to_vec();
        object[original.len() / 2] ^= 1;
        store.overwrite_object(&key, Some(object.into()));
        let (operation, copy) = (
            CopyFrom { source: tenant.name.parse().unwrap() },
            json!({"request_id": "copy", "target": "target"}),
        );
        assert_eq!(tenant.with_name("target").get_error_code(operation, copy).await, "corruption");
        store.overwrite_object(&key, Some(original));
    }
    assert_eq!(tenant.list_copied_ids(false, json!({})).await, expected);
}

#[lantern_virtual_time::test]
async fn tenant_at_its_pin_limit_can_be_copied() {
    let tenant = TestTenant::start(0).await;
    for index in 0..33 {
        tenant.upsert_row(&index.to_string(), "text").await;
        let code = tenant.get_error_code(CreatePin { id: index.to_string() }, json!({})).await;
        assert_eq!(code.as_str(), (index == 32).then_some("limit_exceeded"));
    }
    assert_eq!(tenant.list_copied_ids(false, json!({"position": 1})).await, json!(["0"]));
    assert_eq!(tenant.list_copied_ids(false, json!({})).await, tenant.list_ids(json!({})).await);
}
