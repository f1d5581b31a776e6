//! Opens the buckets that released versions wrote, so that no change breaks a stored format.
//!
//! A fixture is never regenerated. A new format adds one beside it, with
//! `cargo run -p lantern-node --example write_format_fixture -- DIRECTORY`.

use std::{fs, path::Path};

use lantern_api::{TenantName, TenantOperation};
use lantern_bucket::MemoryBucket;
use lantern_node::{MemoryNetwork, Node, NodeOptions, NodeRequest};
use lantern_runtime::Runtime;
use serde_json::{Value, json};

fn load_objects(store: &MemoryBucket, root: &Path, directory: &Path) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            load_objects(store, root, &path);
        } else {
            let key = path.strip_prefix(root).unwrap().to_str().unwrap();
            store.overwrite_object(key, Some(fs::read(&path).unwrap().into()));
        }
    }
}

async fn send_request(node: &Node, tenant: &str, operation: TenantOperation, body: Value) -> Value {
    let (tenant, body) = (TenantName::new(tenant).unwrap(), body.to_string().into());
    let reply = node.handle_request(NodeRequest { tenant, operation, body, trace_id: 0 }).await;
    serde_json::from_slice(&reply.body).unwrap()
}

/// Returns the numbers of the chunks that `query` finds.
async fn find_chunks(node: &Node, tenant: &str, position: Option<u64>, query: Value) -> Vec<u32> {
    let request = json!({"at_position": position, "queries": [query]});
    let reply = send_request(node, tenant, TenantOperation::Query, request).await;
    let rows = reply["results"][0]["rows"].as_array().unwrap_or_else(|| panic!("{reply}"));
    rows.iter().map(|row| row["id"].as_str().unwrap()["chunk:".len()..].parse().unwrap()).collect()
}

async fn check_library(node: &Node) {
    let find = async |query| find_chunks(node, "library", None, query).await;
    let years = json!({"type": "scan", "filter": {"year": {"$in": [2002, 2003, 2004, 2021]}}});
    assert_eq!(find(years.clone()).await, [2, 4, 21]);
    assert_eq!(find_chunks(node, "library", Some(20), years).await, [2, 3, 4]);
    let vector = json!({"field": "embedding", "value": [1.97f64.cos(), 1.97f64.sin()]});
    assert_eq!(find(json!({"type": "search", "vector": vector, "limit": 3})).await, [20, 19, 21]);
    let text = json!({"field": "body", "query": "fencing"});
    assert_eq!(find(json!({"type": "search", "text": text})).await, [7, 20]);
    for (start, direction, expected) in [(18, "out", &[19, 20, 21][..]), (6, "in", &[5, 4])] {
        let steps = json!([{"direction": direction, "label": "cites", "max_depth": 5}]);
        let start = json!({"ids": [format!("chunk:{start:02}")]});
        assert_eq!(
            find(json!({"type": "traverse", "start": start, "steps": steps})).await,
            expected
        );
    }

    let deletion =
        json!({"request_id": "delete-3", "operations": [{"op": "delete", "id": "chunk:03"}]});
    let reply = send_request(node, "library", TenantOperation::Commit, deletion).await;
    assert_eq!((&reply["position"], &reply["replayed"]), (&json!(21), &json!(true)), "{reply}");
    let lookup = TenantOperation::GetRequest { request_id: "write-21".into() };
    let reply = send_request(node, "library", lookup, json!({})).await;
    assert_eq!(reply, json!({"outcome": "committed", "position": 23}));
}

#[tokio::test(start_paused = true)]
async fn bucket_of_version_0_1_is_readable_before_and_after_compaction() {
    let (store, runtime) = (MemoryBucket::default(), Runtime::new_simulated(99));
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/0.1");
    load_objects(&store, &root, &root);
    assert!(lantern_cluster::is_valid_member_list(
        &store.inspect_object("cluster/members").unwrap()
    ));
    let transport = MemoryNetwork::new(1).get_transport("node");
    let bucket = store.open_bucket(&runtime);
    let node = Node::start(NodeOptions::default(), runtime, bucket, transport).await.unwrap();

    check_library(&node).await;
    let reply = send_request(&node, "library", TenantOperation::Compact, json!({})).await;
    assert_eq!(reply, json!({"position": 23}));
    check_library(&node).await;
    assert_eq!(find_chunks(&node, "released", None, json!({"type": "scan"})).await, [0]);
    let reply = send_request(&node, "deleted", TenantOperation::Describe, json!({})).await;
    assert_eq!(reply["error"]["code"], "tenant_not_found");
}
