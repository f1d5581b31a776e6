//! Writes the fixture `time-ranges` on a node whose wall clock is 60 s ahead of the store's.

use std::time::Duration;

use lantern_api::TenantOperation::*;
use lantern_bucket::MemoryBucket;
use lantern_node::{MemoryNetwork, Node, NodeOptions};
use lantern_runtime::{Runtime, SimulatedProcess};
use serde_json::json;
use tokio::time::sleep;

use crate::{commit_chunk, send_request};

/// The tenant `ranges` gets a record with a time range every 100 s: two commits and a restore,
/// which are in its history, and a commit that is only in its log.
pub async fn write_fixture(store: &MemoryBucket) {
    let (process, store_runtime) = (SimulatedProcess::new(1), Runtime::new_simulated(2));
    process.set_unix_time(store_runtime.get_unix_time() + Duration::from_secs(60));
    let (runtime, transport) = (process.get_runtime(), MemoryNetwork::new(1).get_transport("node"));
    let bucket = store.clone().with_clock(&store_runtime, &runtime).open_bucket(&runtime);
    let node = &Node::start(NodeOptions::default(), runtime, bucket, transport).await.unwrap();
    let interval = Duration::from_secs(100);
    send_request(node, "ranges", PutSchema, json!({})).await;
    send_request(node, "ranges", PutSettings, json!({"retention_seconds": 86_400})).await;
    for index in [0, 1] {
        sleep(interval).await;
        commit_chunk(node, "ranges", index, "archived").await;
    }
    sleep(interval).await;
    send_request(node, "ranges", Restore, json!({"request_id": "restore", "position": 2})).await;
    sleep(interval).await;
    commit_chunk(node, "ranges", 2, "logged").await;
    process.kill();
}
