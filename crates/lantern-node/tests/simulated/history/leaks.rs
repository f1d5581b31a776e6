//! Erased data survives neither in the outcome of a request nor in a copy.

use lantern_api::TenantOperation::*;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

const SECRET: &str = "h3Nc8Yp1Ws6Dj5Ke";

#[lantern_virtual_time::test]
async fn purge_erases_the_ids_and_values_of_aborted_commits_whose_retries_still_name_them() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let upsert = |fields| json!([{"op": "upsert", "id": SECRET, "fields": fields}]);
    let mut commits = [
        json!({"preconditions": [{"id": SECRET, "version": 1}], "operations": []}),
        json!({"operations": [{"op": "delete", "id": "a"}, {"op": "patch", "id": SECRET}]}),
        json!({"operations": upsert(json!({"text": "x".repeat(1 << 20)}))}),
        json!({"operations": upsert(json!({"vector": [SECRET, 1]}))}),
        json!({"preconditions": [{"position": 99}], "operations": []}),
    ];
    let mut replies = Vec::new();
    for (index, commit) in commits.iter_mut().enumerate() {
        commit["request_id"] = index.to_string().into();
        replies.push(tenant.send_request(Commit, commit.clone()).await);
        assert_eq!(replies[index]["error"]["outcome"], "aborted");
    }
    tenant.call_operation(Purge, json!({})).await;
    sleep_seconds(900).await;
    assert!(!tenant.is_stored(SECRET));
    for (commit, expected_reply) in commits.into_iter().zip(replies) {
        assert_eq!(tenant.send_request(Commit, commit).await, expected_reply);
    }
}

#[lantern_virtual_time::test]
async fn copy_holds_nothing_that_its_source_had_removed() {
    let row = json!({"op": "upsert", "id": "b", "fields": {"note": SECRET}});
    let patch = json!({"op": "patch_where", "filter": {"$id": "b"}, "set": {"note": 1}});
    let edge = json!({"op": "upsert_edge", "source": "a", "label": "", "target": SECRET});
    let cases = [
        (json!({"op": "upsert", "id": SECRET}), Some(json!({"op": "delete", "id": SECRET}))),
        (edge, Some(json!({"op": "delete_edges", "source": "a"}))),
        (row.clone(), Some(patch)),
        (row, None),
    ];
    for ((write, removal), is_past) in cases.iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut source = TestTenant::start(DAY_SECONDS).await;
        source.cluster.options.tenant.min_bulk_patch_row_count = 1;
        source.crash_node().await;
        source.upsert_row("a", "kept").await;
        source.commit_operations([write.clone()]).await;
        source.call_operation(Checkpoint, json!({})).await;
        // An owner that has just opened the tenant merges nothing.
        source.crash_node().await;
        match removal {
            Some(removal) => _ = source.commit_operations([removal.clone()]).await,
            None => _ = source.call_operation(DropField { name: "note".into() }, json!({})).await,
        }
        let position = source.upsert_row("c", "kept").await;
        let expected_rows = source.scan_rows(json!({})).await;
        if is_past {
            source.upsert_row("d", "later").await;
        }
        let target = source.with_name("target");
        let request = json!({"request_id": "copy", "target": "target", "position": position});
        target.call_operation(CopyFrom { source: "tenant".parse().unwrap() }, request).await;
        assert!(source.is_stored(SECRET));
        source.call_operation(Delete, json!({"purge": true})).await;
        sleep_seconds(10).await;
        source.cluster.drain_and_stop_node(0).await;
        source.cluster.start_nodes([0]).await;
        for key in source.cluster.store.inspect_keys("runs/target/") {
            let object = source.cluster.store.inspect_object(&key).unwrap();
            assert!(!String::from_utf8_lossy(&object).contains(SECRET), "{removal:?}, {is_past}");
        }
        assert_eq!(target.scan_rows(json!({})).await, expected_rows);
    }
}

#[lantern_virtual_time::test]
async fn copy_holds_no_request_id_of_its_source() {
    for is_restored in [false, true] {
        let source = TestTenant::start(DAY_SECONDS).await;
        let commit = json!({"request_id": SECRET, "operations": [{"op": "upsert", "id": "a"}]});
        source.call_operation(Commit, commit).await;
        let pin = source.call_operation(CreatePin { id: "pin".into() }, json!({})).await;
        if is_restored {
            // The pinned run then has a request table that its summary does not count.
            source.upsert_row("b", "x").await;
            source.call_operation(Compact, json!({})).await;
            source.restore_position(pin["position"].as_u64().unwrap()).await;
        }
        let target = source.with_name("target");
        let request = json!({"request_id": "copy", "target": "target"});
        target.call_operation(CopyFrom { source: "tenant".parse().unwrap() }, request).await;
        source.call_operation(Delete, json!({"purge": true})).await;
        sleep_seconds(900).await;
        assert!(!source.is_stored(SECRET), "is_restored: {is_restored}");
        assert_eq!(target.list_ids(json!({})).await, json!(["a"]));
    }
}
