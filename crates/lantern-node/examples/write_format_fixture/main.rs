//! Writes a small bucket as files, for `tests/formats`.
//!
//! Usage: `write_format_fixture NAME OUTPUT_DIRECTORY`, where `NAME` is `library`, `archive`, `times`, `time-ranges`,
//! `overlays`, `lazy-overlays`, `packs`, `history`, `backup`, `conditions`, `indexing`, `reserved-keys`, `merges`, `repeats`,
//! `zones` or `pending`.

mod pending;
mod recorded;
mod time_ranges;
mod zones;

use std::{fs, path::PathBuf, time::Duration};

use indicatif::ProgressBar;
use lantern_api::{TenantName, TenantOperation};
use lantern_backup::{Database, back_up_database};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_node::{Layout, MemoryNetwork, Node, NodeOptions, NodeReply, NodeRequest};
use lantern_runtime::{Runtime, SimulatedProcess};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};
use tokio::time::sleep;

async fn start_node(store: &MemoryBucket, seed: u64, layout: Layout) -> (Node, SimulatedProcess) {
    let (process, mut options) =
        (SimulatedProcess::new(seed), NodeOptions { layout, ..NodeOptions::default() });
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

async fn get_reply(
    node: &Node,
    tenant: &str,
    operation: TenantOperation,
    body: Value,
) -> NodeReply {
    let (tenant, body) = (TenantName::new(tenant).unwrap(), body.to_string().into());
    node.handle_request(NodeRequest::new(tenant, operation, body)).await
}

async fn send_request(node: &Node, tenant: &str, operation: TenantOperation, body: Value) {
    let reply = get_reply(node, tenant, operation, body).await;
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

/// The tenant `library` has two runs, inline dead marks, a pinned snapshot and a tail with a blob
/// that no checkpoint covers. `released` has no owner, and `deleted` is a tombstone. The tail
/// follows a takeover, so the bucket also has a seal and a trim.
async fn write_library(store: &MemoryBucket) {
    let (node, process) = start_node(store, 1, Layout::Shared).await;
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
    let (node, process) = start_node(store, 2, Layout::Shared).await;
    send_request(&node, "library", TenantOperation::Checkpoint, json!({})).await;
    sleep(Duration::from_secs(20)).await;
    commit_chunk(&node, "library", 20, "a fence in the tail").await;
    commit_chunk(&node, "library", 21, &"lengthy ".repeat(300)).await;
    process.kill();
}

/// The tenant `archive` has 300 rows on dedicated streams, UUIDv7 request ids, dead edges, and a
/// closed extent with every kind of record. Shrunk thresholds make so few rows take
/// the layouts of a large tenant.
async fn write_archive(store: &MemoryBucket) {
    let (node, process) = start_node(store, 1, Layout::Dedicated).await;
    let send = async |operation, body| send_request(&node, "archive", operation, body).await;
    let commit = async |request_id: &str, operations: Value| {
        send(TenantOperation::Commit, json!({"request_id": request_id, "operations": operations}))
            .await
    };
    let vectors = json!({"point": {"dimensions": 2, "metric": "euclidean"}});
    let schema = json!({"vectors": vectors, "text": {"body": {"language": "none"}}});
    send(TenantOperation::PutSchema, schema).await;
    let get_id = |index: u32| format!("chunk:{index:03}");
    for index in 0..300 {
        let body = if index % 100 == 7 { "common rare" } else { "rare common" };
        let fields = json!({"is_even": index % 2 == 0, "body": body, "point": [index, 0]});
        let operations = json!([
            {"op": "upsert", "id": get_id(index), "fields": fields},
            {"op": "upsert_edge", "source": get_id(index), "label": "cites", "target": get_id(index / 3)},
        ]);
        commit(&format!("01a2ce8b-d400-7000-8000-{index:012}"), operations).await;
    }
    send(TenantOperation::Compact, json!({})).await;
    commit("dead-marks", json!([{"op": "delete", "id": "chunk:030"}])).await;
    send(TenantOperation::Checkpoint, json!({})).await;
    sleep(Duration::from_secs(20)).await;

    let operations = json!([
        {"op": "delete", "id": "chunk:107", "edges": "none"},
        {"op": "delete_edges", "source": "chunk:031", "label": "cites"},
    ]);
    commit("deletions", operations).await;
    let operations = json!([{"op": "patch", "id": "missing", "set": {"is_even": true}}]);
    let request = json!({"request_id": "aborted", "operations": operations});
    assert_eq!(get_reply(&node, "archive", TenantOperation::Commit, request).await.status, 412);
    send(TenantOperation::Resolve, json!({"request_id": "resolved"})).await;
    send(TenantOperation::PutSchema, json!({"text": {"title": {}}})).await;
    process.kill();

    // With latency, the successor is killed before its first checkpoint removes the closed extent.
    store.set_profile(FaultProfile::STANDARD);
    let (node, process) = start_node(store, 2, Layout::Dedicated).await;
    send_request(&node, "archive", TenantOperation::Describe, json!({})).await;
    process.kill();
}

/// The tenant `times` has one run with timestamps in several spellings, written last row first.
async fn write_times(store: &MemoryBucket) {
    let (node, process) = start_node(store, 1, Layout::Shared).await;
    let send = async |operation, body| send_request(&node, "times", operation, body).await;
    send(TenantOperation::PutSchema, json!({})).await;
    let times = [
        json!("2024-03-04T12:00:00+09:00"),
        json!("2024-03-04T04:00:00-05:00"),
        json!("2024-03-04T05:06:07.500Z"),
        json!("2024-03-04 05:06:07+00"),
        json!(["2024-03-04T05:06:07Z", "2024-03-04T14:06:07+0900"]),
        json!("never"),
    ];
    for (index, time) in times.iter().enumerate().rev() {
        let (id, fields) = (format!("chunk:{index}"), json!({"time": time}));
        let operations = json!([{"op": "upsert", "id": id, "fields": fields}]);
        send(TenantOperation::Commit, json!({"request_id": id, "operations": operations})).await;
    }
    send(TenantOperation::Compact, json!({})).await;
    sleep(2 * NodeOptions::default().idle_timeout).await;
    process.kill();
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> std::io::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let store = MemoryBucket::default();
    let [_, name, output_directory] = &arguments[..] else {
        panic!("expected NAME OUTPUT_DIRECTORY")
    };
    let _thresholds = matches!(name.as_str(), "archive" | "lazy-overlays" | "merges" | "zones")
        .then(|| ShrunkThresholds::new(Shrinking::All));
    match name.as_str() {
        "library" => write_library(&store).await,
        "archive" => {
            write_archive(&store).await;
            write_objects(&create_backup(&store).await, &format!("{output_directory}-backup"))?;
        }
        "times" => write_times(&store).await,
        "time-ranges" => time_ranges::write_fixture(&store).await,
        "zones" => zones::write_fixture(&store).await,
        "pending" => {
            let backup = pending::write_fixture(&store).await;
            write_objects(&backup, &format!("{output_directory}-backup"))?;
        }
        _ => {
            let exchanges = recorded::write_fixture(name.trim_start_matches("lazy-"), &store).await;
            let lines = String::from_iter(exchanges.iter().map(|exchange| format!("{exchange}\n")));
            fs::write(format!("{output_directory}.jsonl"), lines)?;
        }
    }
    write_objects(&store, output_directory)
}

async fn create_backup(store: &MemoryBucket) -> MemoryBucket {
    let (backup_store, runtime) = (MemoryBucket::default(), &Runtime::new_simulated(3));
    let [database, backup] =
        &[store, &backup_store].map(|store| Database::new(store.open_bucket(runtime), runtime));
    back_up_database(database, backup, &Default::default(), &ProgressBar::hidden()).await.unwrap();
    backup_store
}

fn write_objects(store: &MemoryBucket, output_directory: &str) -> std::io::Result<()> {
    let output_directory = PathBuf::from(output_directory);
    for key in store.inspect_keys("") {
        let path = output_directory.join(&key);
        fs::create_dir_all(path.parent().expect("a key has a directory"))?;
        fs::write(path, store.inspect_object(&key).unwrap_or_default())?;
    }
    Ok(())
}
