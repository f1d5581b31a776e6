//! The points that a restore accepts, and the cost of opening a past position.

use lantern_api::{TenantOperation::*, format_time_ms, parse_time_ms};
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

async fn count_rows(tenant: &TestTenant, position: u64) -> Value {
    let request = json!({"at_position": position, "queries": [{"type": "count"}]});
    tenant.call_operation(Query, request).await["results"][0]["count"].take()
}

#[lantern_virtual_time::test]
async fn copy_restore_and_undelete_refuse_a_future_time() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let now_ms = parse_time_ms("time", &tenant.format_present_time()).unwrap();
    let time = format_time_ms(now_ms + 60_000);
    let copy = json!({"request_id": "copy", "target": "target", "time": time});
    let operation = CopyFrom { source: "tenant".parse().unwrap() };
    assert_eq!(tenant.with_name("target").get_error_code(operation, copy).await, "invalid_request");
    for operation in [Describe, Delete] {
        tenant.call_operation(operation, json!({})).await;
        let request = json!({"request_id": "undo", "time": time});
        assert_eq!(tenant.get_error_code(Restore, request).await, "invalid_request");
    }
}

#[lantern_virtual_time::test]
async fn pinned_position_is_restored_without_a_history_of_it() {
    for retention_seconds in [0, 60] {
        let tenant = TestTenant::start(retention_seconds).await;
        let position = tenant.upsert_row("a", "kept").await;
        tenant.call_operation(CreatePin { id: "pin".into() }, json!({})).await;
        tenant.upsert_row("b", "undone").await;
        tenant.call_operation(Compact, json!({})).await;
        sleep_seconds(300).await;
        tenant.restore_position(position).await;
        tenant.call_operation(DeletePin { id: "pin".into() }, json!({})).await;
        sleep_seconds(300).await;
        tenant.crash_node().await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
        let request = json!({"request_id": "unpinned", "position": position});
        assert_eq!(tenant.get_error_code(Restore, request).await, "snapshot_expired");
    }
}

#[lantern_virtual_time::test]
async fn positions_after_many_small_effects_open_within_the_memory_of_one_request() {
    let mut tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.restart_with_memory_limit(256 << 20).await;
    for group in 0..12 {
        let upsert =
            |id| json!({"op": "upsert", "id": format!("{group}-{id}"), "fields": {"group": group}});
        tenant.commit_operations((0..10_000).map(upsert)).await;
        sleep_seconds(1).await;
    }
    for group in 0..11 {
        let deletion =
            json!({"op": "delete_where", "filter": {"group": group}, "max_rows": 10_000});
        tenant.commit_operations([deletion]).await;
        sleep_seconds(1).await;
    }
    assert_eq!(count_rows(&tenant, 22).await, 20_000);
    tenant.call_operation(Delete, json!({})).await;
    tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
    assert_eq!(tenant.call_operation(Describe, json!({})).await["row_count"], 10_000);
}

#[lantern_virtual_time::test]
async fn idle_cursors_and_past_views_give_their_memory_to_requests() {
    for at_position in [Value::Null, json!(4)] {
        let mut neighbor = TestTenant::start(DAY_SECONDS).await;
        neighbor.restart_with_memory_limit(128 << 20).await;
        let text = "x".repeat(800_000);
        for index in 0..30 {
            let tenant = neighbor.with_name(format!("tenant{index}").leak());
            tenant.call_operation(PutSchema, json!({})).await;
            for id in ["a", "b", "c", "d"] {
                tenant.upsert_row(id, &text).await;
            }
            let queries = json!([{"type": "scan", "limit": 1, "select": []}]);
            let request = json!({"at_position": at_position, "queries": queries});
            tenant.call_operation(Query, request).await;
            tenant.call_operation(Checkpoint, json!({})).await;
        }
        neighbor.upsert_row("a", &text).await;
        assert_eq!(neighbor.list_ids(json!({})).await, json!(["a"]));
    }
}

#[lantern_virtual_time::test]
async fn bulk_patches_get_roots_of_which_the_older_are_thinned() {
    const ROOT_COUNT: usize = 24;
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let upsert = |id: usize| json!({"op": "upsert", "id": id.to_string(), "fields": {"n": 1}});
    let mut position = tenant.commit_operations((0..200).map(upsert)).await;
    for _ in 0..ROOT_COUNT {
        for _ in 0..8 {
            let (filter, set) = (json!({"n": position}), json!({"n": position + 1}));
            let patch = json!({"op": "patch_where", "filter": filter, "set": set});
            position = tenant.commit_operations([patch]).await;
        }
        tenant.call_operation(Compact, json!({})).await;
    }
    sleep_seconds(400).await;
    // Each root has two runs of its own: the compacted rows, and the newest request ids.
    let store = &tenant.cluster.store;
    let is_run = |key: &String| store.inspect_object(key).unwrap().starts_with(b"LRUN");
    let run_count = store.inspect_keys("runs/").into_iter().filter(is_run).count();
    assert!((ROOT_COUNT..ROOT_COUNT * 3 / 2).contains(&run_count), "{run_count}");
    for position in 1..=position {
        let queries = json!([{"type": "count", "filter": {"n": position}}]);
        let reply = tenant
            .call_operation(Query, json!({"at_position": position, "queries": queries}))
            .await;
        assert_eq!(reply["results"][0]["count"], 200);
    }
}
