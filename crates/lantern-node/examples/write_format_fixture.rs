//! Writes a small bucket with every kind of object as files, for `tests/formats`.
//!
//! Usage: `write_format_fixture OUTPUT_DIRECTORY`
//!
//! The tenant `library` has two runs, deletion marks, a pinned snapshot and a tail with a blob that
//! no checkpoint covers. `released` has no owner, and `deleted` is a tombstone. The tail follows a
//! takeover, so the bucket also has a seal and trims.

use std::{fs, path::PathBuf, time::Duration};

use lantern_api::{TenantName, TenantOperation};
use lantern_bucket::MemoryBucket;
use lantern_node::{MemoryNetwork, Node, NodeOptions, NodeRequest};
use lantern_runtime::SimulatedProcess;
use serde_json::{Value, json};
use tokio::time::sleep;

async fn start_node(store: &MemoryBucket, seed: u64) -> (Node, SimulatedProcess) {
    let (process, mut options) = (SimulatedProcess::new(seed), NodeOptions::default());
    (options.log.min_blob_bytes, options.tenant.max_inline_merge_bytes) = (2000, 0);
    let (runtime, transport) =
        (process.get_runtime(), MemoryNetwork::new(seed).get_transport("node"));
    (
        Node::start(options, runtime.clone(), store.open_bucket(&runtime), transport)
            .await
            .unwrap(),
        process,
    )
}

async fn send_request(node: &Node, tenant: &str, operation: TenantOperation, body: Value) {
    let (tenant, body) = (TenantName::new(tenant).unwrap(), body.to_string().into());
    let reply = node.handle_request(NodeRequest { tenant, operation, body, trace_id: 0 }).await;
    assert!(reply.status < 300, "{reply:?}");
}

/// Writes chunk `index`, whose vector has the angle `index / 10` and which cites the next chunk.
async fn commit_chunk(node: &Node, tenant: &str, index: u32, body: &str) {
    let (id, angle) = (format!("chunk:{index:02}"), f64::from(index) / 10.0);
    let fields =
        json!({"year": 2000 + index, "body": body, "embedding": [angle.cos(), angle.sin()]});
    let operations = json!([
        {"op": "upsert", "id": id, "fields": fields},
        {"op": "upsert_edge", "source": id, "label": "cites", "target": format!("chunk:{:02}", index + 1)},
    ]);
    let request = json!({"request_id": format!("write-{index}"), "operations": operations});
    send_request(node, tenant, TenantOperation::Commit, request).await;
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> std::io::Result<()> {
    let output_directory =
        PathBuf::from(std::env::args_os().nth(1).expect("expected OUTPUT_DIRECTORY"));
    let store = MemoryBucket::default();
    let (node, process) = start_node(&store, 1).await;
    let schema = json!({
        "vectors": {"embedding": {"dimensions": 2, "metric": "cosine"}},
        "text": {"body": {"language": "english"}},
    });
    for tenant in ["library", "released", "deleted"] {
        send_request(&node, tenant, TenantOperation::PutSchema, schema.clone()).await;
        commit_chunk(&node, tenant, 0, "sealing a log").await;
    }
    send_request(&node, "deleted", TenantOperation::Delete, json!({})).await;
    sleep(2 * NodeOptions::default().idle_timeout).await;
    for index in 1..20 {
        commit_chunk(
            &node,
            "library",
            index,
            if index == 7 { "fenced writers" } else { "plain text" },
        )
        .await;
    }
    send_request(
        &node,
        "library",
        TenantOperation::PinSnapshot,
        json!({"ttl_seconds": 300_000_000}),
    )
    .await;
    let deletion =
        json!({"request_id": "delete-3", "operations": [{"op": "delete", "id": "chunk:03"}]});
    send_request(&node, "library", TenantOperation::Commit, deletion).await;

    process.kill();
    let (node, process) = start_node(&store, 2).await;
    send_request(&node, "library", TenantOperation::Checkpoint, json!({})).await;
    sleep(Duration::from_secs(20)).await;
    commit_chunk(&node, "library", 20, "a fence in the tail").await;
    commit_chunk(&node, "library", 21, &"lengthy ".repeat(300)).await;
    process.kill();

    for key in store.inspect_keys("") {
        let path = output_directory.join(&key);
        fs::create_dir_all(path.parent().expect("a key has a directory"))?;
        fs::write(path, store.inspect_object(&key).unwrap_or_default())?;
    }
    Ok(())
}
