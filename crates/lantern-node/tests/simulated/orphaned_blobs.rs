//! A blob that has landed late, or whose deletion has failed, is erased while its tenant lives.

use std::time::Duration;

use lantern_api::TenantOperation::*;
use lantern_node::Layout;
use serde_json::json;

use crate::harness::*;

/// Stores a blob again that a checkpoint has deleted, and expects `trigger` to erase it.
async fn assert_blob_is_erased(trigger: impl AsyncFnOnce(&TestCluster)) {
    let mut options = create_options(Layout::Shared);
    options.log.min_blob_bytes = 2000;
    let cluster = TestCluster::start(1, options).await;
    cluster.create_tenant(0, "lab").await;
    let upsert = json!({"op": "upsert", "id": "large", "fields": {"body": "x".repeat(3000)}});
    let body = json!({"request_id": "large", "operations": [upsert]});
    assert_eq!(cluster.send_request(0, "lab", Commit, &body).await.unwrap().status, 200);
    let key = cluster.store.inspect_keys("blobs/").remove(0);
    let blob = cluster.store.inspect_object(&key);
    cluster.call_operation(0, "lab", Checkpoint).await;
    sleep_seconds(10).await;
    assert_eq!(cluster.store.inspect_keys("blobs/"), [""; 0]);

    cluster.store.overwrite_object(&key, blob);
    trigger(&cluster).await;
    // These requests keep the tenant open, since the end of its epoch would also start a sweep.
    for index in 0..30 {
        assert_eq!(cluster.commit_row(0, "lab", &index.to_string()).await.status, 200);
        sleep_seconds(20).await;
    }
    assert_eq!(cluster.store.inspect_keys("blobs/"), [""; 0]);
}

#[lantern_virtual_time::test]
async fn compaction_erases_an_orphaned_blob() {
    assert_blob_is_erased(async |cluster| {
        assert_eq!(cluster.call_operation(0, "lab", Compact).await.status, 200);
    })
    .await;
}

#[lantern_virtual_time::test]
async fn opening_a_released_tenant_erases_an_orphaned_blob() {
    assert_blob_is_erased(async |cluster| {
        cluster.drain_and_stop_node(0).await;
        cluster.start_nodes([0]).await;
    })
    .await;
}

#[lantern_virtual_time::test]
async fn daily_sweep_erases_an_orphaned_blob() {
    assert_blob_is_erased(async |cluster| {
        let next_day = cluster.runtime.get_unix_time() + Duration::from_secs(86_400);
        cluster.get_node(0).process.set_unix_time(next_day);
    })
    .await;
}
