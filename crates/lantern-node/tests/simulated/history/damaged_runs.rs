//! A tenant after a restore to the state before a damaged run.

use lantern_api::TenantOperation::*;
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

const OFFSET_COUNT: usize = 40;

/// Returns a UUIDv7, as the SDKs do.
fn create_request_id(tenant: &TestTenant) -> String {
    let time_ms = tenant.cluster.get_node(0).process.get_runtime().get_unix_time().as_millis();
    let suffix = tenant.cluster.runtime.random_u64() >> 16;
    format!("{:08x}-{:04x}-7000-8000-{suffix:012x}", time_ms >> 16, time_ms & 0xffff)
}

fn create_commit(tenant: &TestTenant, id: &str) -> Value {
    let fields = json!({"text": "text", "vector": [1, 2], "tags": [1]});
    let operations = json!([
        {"op": "upsert", "id": id, "fields": fields},
        {"op": "upsert_edge", "source": "a", "label": "cites", "target": id},
    ]);
    json!({"request_id": create_request_id(tenant), "operations": operations})
}

async fn run_queries(tenant: &TestTenant) -> Value {
    let (start, steps) = (json!({"ids": ["a"]}), json!([{"direction": "out"}]));
    let filters = json!([
        {"text": "text"},
        {"text": {"$match": "text"}},
        {"$id": {"$gte": "a"}},
        {"$version": {"$gt": 0}},
        {"vector": {"$exists": true}},
        {"tags": {"$elemMatch": {"$gt": 0}}},
        {"$reachable": {"start": start, "steps": steps}},
    ]);
    let queries = json!([
        {"type": "count", "filter": {"$and": filters}, "group_by": "text"},
        {"type": "get", "ids": ["a", "b"]},
        {"type": "scan"},
        {"type": "edges"},
        {"type": "traverse", "start": start, "steps": steps},
        {"type": "search", "vector": {"field": "vector", "value": [1, 2]}},
        {"type": "search", "text": {"field": "text", "query": "text"}},
    ]);
    let request = json!({"filter": {"tags": 1}, "queries": queries});
    tenant.call_operation(Query, request).await["results"].take()
}

/// Flips one bit in a run, restores the state before it, and checks that the tenant works.
/// Also returns whether the run's request ids are readable.
async fn restore_before_damaged_run(offset_index: usize) -> (TestTenant, bool) {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.call_operation(PutSchema, json!({"text": {"text": {"language": "english"}}})).await;
    let position =
        tenant.call_operation(Commit, create_commit(&tenant, "a")).await["position"].take();
    let expected_results = run_queries(&tenant).await;
    let undone_commit = create_commit(&tenant, "b");
    tenant.call_operation(Commit, undone_commit.clone()).await;
    tenant.cluster.drain_and_stop_node(0).await;
    let store = &tenant.cluster.store;
    for key in store.inspect_keys("runs/") {
        let mut object = store.inspect_object(&key).unwrap().to_vec();
        if object.starts_with(b"LRUN") {
            let offset = object.len() * offset_index / OFFSET_COUNT;
            object[offset] ^= 1;
            store.overwrite_object(&key, Some(object.into()));
        }
    }
    tenant.cluster.start_nodes([0]).await;
    let request = json!({"request_id": create_request_id(&tenant), "position": position});
    tenant.call_operation(Restore, request).await;
    assert_eq!(run_queries(&tenant).await, expected_results, "offset index {offset_index}");
    tenant.call_operation(Describe, json!({})).await;
    tenant.call_operation(PutSchema, json!({"text": {"title": {"language": "english"}}})).await;
    tenant.call_operation(Commit, create_commit(&tenant, "b")).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    let reply = tenant.send_request(Commit, undone_commit).await;
    let has_request_ids = reply["replayed"] == true;
    assert!(has_request_ids || reply["error"]["code"] == "corruption", "{reply}");
    (tenant, has_request_ids)
}

#[lantern_virtual_time::test]
async fn restored_tenant_reads_only_the_unexpired_request_ids_of_a_damaged_run() {
    let mut has_tested_expiry = false;
    for offset_index in 0..OFFSET_COUNT {
        let (tenant, has_request_ids) = restore_before_damaged_run(offset_index).await;
        if !has_request_ids {
            // Dropping the ids would let a retry apply an undone commit again.
            assert_eq!(tenant.get_error_code(Compact, json!({})).await, "corruption");
            if !std::mem::replace(&mut has_tested_expiry, true) {
                tenant.cluster.drain_and_stop_node(0).await;
                sleep_seconds(2 * DAY_SECONDS).await;
                tenant.cluster.start_nodes([0]).await;
                tenant.call_operation(Compact, json!({})).await;
            }
        } else {
            tenant.call_operation(Compact, json!({})).await;
        }
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
        tenant.cluster.kill_node(0);
    }
    assert!(has_tested_expiry);
}
