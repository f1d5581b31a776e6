//! Damages each object of a real node's bucket in turn. The check must name the object and its
//! tenants, and a client must get either the right answer or `corruption`.

mod agreement;

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use indicatif::ProgressBar;
use lantern_api::{TenantName, TenantOperation};
use lantern_bucket::{FaultProfile, MemoryBucket, simulated::Latency};
use lantern_cluster::MemoryNetwork;
use lantern_node::{Layout, Node, NodeOptions, NodeRequest};
use lantern_runtime::{Runtime, SimulatedProcess};
use lantern_verify::{Report, VerifyError, verify_bucket};
use serde_json::{Value, json};
use tokio::time::sleep;

const TENANTS: [&str; 2] = ["first", "second"];

#[derive(Clone)]
struct TestNode {
    node: Node,
    process: SimulatedProcess,
}

impl TestNode {
    /// Every node has the same address, so a new one replaces its predecessor at once.
    async fn start(store: &MemoryBucket, seed: u64) -> Self {
        let mut options = NodeOptions { layout: Layout::Shared, ..NodeOptions::default() };
        options.log.min_blob_bytes = 2000;
        options.log.pack_slot_count = 4;
        Self::start_with_options(store, seed, options).await
    }

    async fn start_with_options(store: &MemoryBucket, seed: u64, options: NodeOptions) -> Self {
        let process = SimulatedProcess::new(seed);
        let runtime = process.get_runtime();
        let transport = MemoryNetwork::new(seed).get_transport(&options.advertise_url);
        let start = Node::start(options, runtime.clone(), store.open_bucket(&runtime), transport);
        Self { node: runtime.spawn(start).await.unwrap(), process }
    }

    async fn send_request(&self, tenant: &str, operation: TenantOperation, body: Value) -> Value {
        let (tenant, body) = (tenant.parse().unwrap(), body.to_string().into());
        let request = NodeRequest::new(tenant, operation, body);
        serde_json::from_slice(&self.node.handle_request(request).await.body).unwrap()
    }

    async fn commit_row(&self, tenant: &str, id: &str, word_count: usize) {
        let fields =
            json!({"body": "sealed log ".repeat(word_count), "embedding": [1, word_count]});
        let operations = json!([
            {"op": "upsert", "id": id, "fields": fields},
            {"op": "upsert_edge", "source": id, "label": "cites", "target": "in-run"},
        ]);
        let body = json!({"request_id": id, "operations": operations});
        let reply = self.send_request(tenant, TenantOperation::Commit, body).await;
        assert!(reply["position"].is_u64(), "{reply}");
    }

    async fn create_tenants(&self) {
        let schema = json!({
            "vectors": {"embedding": {"dimensions": 2, "metric": "dot"}},
            "text": {"body": {"language": "english"}},
        });
        for tenant in TENANTS {
            self.send_request(tenant, TenantOperation::PutSchema, schema.clone()).await;
            self.commit_row(tenant, "in-run", 1).await;
            self.send_request(tenant, TenantOperation::Checkpoint, json!({})).await;
        }
    }

    async fn query_all_models(&self, tenant: &str) -> Value {
        let queries = json!([
            {"type": "scan", "select": ["*"]},
            {"type": "search", "vector": {"field": "embedding", "value": [1, 1]}},
            {"type": "search", "text": {"field": "body", "query": "log"}},
            {"type": "edges", "target": "in-run"},
        ]);
        self.send_request(tenant, TenantOperation::Query, json!({"queries": queries})).await
    }
}

/// Leaves each tenant with a run, a closed extent with a blob, and records in a live stream.
/// Returns the expected answers.
async fn write_database(store: &MemoryBucket) -> Vec<Value> {
    let mut answers = Vec::new();
    for generation in 0..2 {
        let node = TestNode::start(store, generation).await;
        if generation == 0 {
            node.create_tenants().await;
        }
        answers.clear();
        for (index, word_count) in [2, 300, 3].into_iter().enumerate() {
            for tenant in TENANTS {
                node.commit_row(tenant, &format!("{generation}-{index}"), word_count).await;
            }
        }
        // The lease renewals of these reads add empty segments, whose headers show that all earlier
        // ones were confirmed. Nothing can reveal the loss of a stream's very last segment.
        sleep(Duration::from_millis(500)).await;
        for tenant in TENANTS {
            let read = json!({"min_position": 0, "queries": [{"type": "count"}]});
            node.send_request(tenant, TenantOperation::Query, read).await;
            answers.push(node.query_all_models(tenant).await);
        }
        sleep(Duration::from_millis(100)).await;
        node.process.kill();
    }
    answers
}

async fn check_store(store: &MemoryBucket, tenants: &[&str]) -> Result<Report, VerifyError> {
    let bucket = store.open_bucket(&Runtime::new_simulated(0));
    let tenants = tenants.iter().map(|name| name.parse().unwrap()).collect();
    let result = verify_bucket(&bucket, tenants, &ProgressBar::hidden()).await;
    let requests = bucket.get_metrics().requests;
    assert_eq!((requests.put, requests.delete), (0, 0));
    result
}

fn copy_store(store: &MemoryBucket) -> MemoryBucket {
    let copy = MemoryBucket::default();
    store
        .inspect_keys("")
        .iter()
        .for_each(|key| copy.overwrite_object(key, store.inspect_object(key)));
    copy
}

/// Returns `content` with a bit flipped in three positions, truncated, emptied and deleted.
fn create_damaged_versions(content: &Bytes) -> Vec<Option<Bytes>> {
    let flip_bit = |index: usize| {
        let mut changed = content.to_vec();
        changed[index] ^= 4;
        Some(changed.into())
    };
    let mut versions = [0, content.len() / 2, content.len() - 1].map(flip_bit).to_vec();
    versions.extend([Some(content.slice(..content.len() - 1)), Some(Bytes::new()), None]);
    versions
}

#[lantern_virtual_time::test]
async fn damage_to_any_object_is_named_and_never_changes_an_answer() {
    let original = MemoryBucket::default();
    let answers = write_database(&original).await;
    assert_eq!(answers[0]["results"][0]["rows"].as_array().map(Vec::len), Some(7), "{answers:?}");
    let report = check_store(&original, &[]).await.unwrap();
    assert!(report.damaged_objects.is_empty() && report.tenant_count == 2, "{report}");

    assert!(original.inspect_keys("").iter().any(|key| key.contains("/packs/")));
    let mut failed_kinds = BTreeSet::new();
    for key in original.inspect_keys("").iter().filter(|key| !key.starts_with("cluster/")) {
        for content in create_damaged_versions(&original.inspect_object(key).unwrap()) {
            // A deleted manifest is indistinguishable from a tenant that never existed.
            if content.is_none() && key.starts_with("tenants/") {
                continue;
            }
            let store = copy_store(&original);
            store.overwrite_object(key, content);
            let report = check_store(&store, &[]).await.unwrap();
            let damages = report.damaged_objects.values();
            let affected: BTreeSet<TenantName> = damages.flat_map(|d| d.tenants.clone()).collect();
            // Without its trim, a stream appears to have lost its collected segments.
            assert!(
                key.ends_with("/trim") || report.damaged_objects.keys().all(|named| named == key),
                "{key}: {report}"
            );

            if key.contains("/packs/") || key.starts_with("ends/") {
                let expected_count = usize::from(store.inspect_object(key).is_some());
                assert_eq!(
                    (report.damaged_objects.len(), affected.len()),
                    (expected_count, 0),
                    "{report}"
                );
            }

            let node = TestNode::start(&store, 9).await;
            for (tenant, expected) in TENANTS.iter().zip(&answers) {
                let answer = node.query_all_models(tenant).await;
                if answer != *expected {
                    assert_eq!(answer["error"]["code"], "corruption", "{key}: {answer}");
                    assert!(
                        affected.contains(&tenant.parse().unwrap()),
                        "{key}: {answer}\n{report}"
                    );
                    failed_kinds.insert(key.split('/').next().unwrap().to_owned());
                }
            }
            if key.starts_with("versions/") {
                assert!(affected.is_empty(), "{report}");
            } else if !key.starts_with("streams/") && !key.starts_with("ends/") {
                assert!(
                    affected.iter().map(TenantName::as_str).eq(key.split('/').nth(1)),
                    "{report}"
                );
            }
            assert_eq!(node.process.get_panic_messages(), [""; 0]);
            node.process.kill();
        }
    }
    assert_eq!(Vec::from_iter(failed_kinds), ["blobs", "runs", "streams", "tenants"]);
}

#[lantern_virtual_time::test]
async fn running_node_that_checkpoints_and_collects_causes_no_false_report() {
    let store = MemoryBucket::new(FaultProfile::STANDARD, 1);
    let node = TestNode::start(&store, 1).await;
    node.create_tenants().await;
    for tenant in TENANTS {
        let writer = node.clone();
        node.process.get_runtime().spawn(async move {
            for index in 0.. {
                writer.commit_row(tenant, &index.to_string(), [2, 3, 300][index % 3]).await;
                if index % 10 == 0 {
                    writer.send_request(tenant, TenantOperation::Compact, json!({})).await;
                }
            }
        });
    }
    sleep(Duration::from_secs(6)).await;
    for _ in 0..50 {
        let report = check_store(&store, &[]).await.unwrap();
        assert!(report.damaged_objects.is_empty(), "{report}");
        assert_eq!(report.tenant_count as usize + report.unchecked_tenants.len(), 2);
    }
    assert_eq!(node.process.get_panic_messages(), [""; 0]);
}

/// Each round reads a manifest whose first records are trimmed before the scan reaches them.
#[lantern_virtual_time::test]
async fn trims_that_overtake_a_slow_check_cause_no_false_report() {
    let store = MemoryBucket::new(FaultProfile::STANDARD, 1);
    let node = TestNode::start(&store, 1).await;
    node.create_tenants().await;
    for tenant in TENANTS {
        let writer = node.clone();
        node.process.get_runtime().spawn(async move {
            for index in 0.. {
                writer.commit_row(tenant, &index.to_string(), 2).await;
                if index % 10 == 0 {
                    writer.send_request(tenant, TenantOperation::Checkpoint, json!({})).await;
                }
            }
        });
    }
    let client = store.create_client("verify");
    for median_ms in [150.0, 400.0, 1000.0].repeat(6) {
        let read_latency = Latency { median_ms, sigma: 0.0, min_ms: median_ms, max_ms: median_ms };
        client.set_client_profile(Some(FaultProfile { read_latency, ..FaultProfile::STANDARD }));
        let report = check_store(&client, &TENANTS).await.unwrap();
        assert!(report.damaged_objects.is_empty(), "{report}");
        assert_eq!(report.tenant_count as usize + report.unchecked_tenants.len(), 2);
    }
    assert_eq!(node.process.get_panic_messages(), [""; 0]);
}

#[lantern_virtual_time::test]
async fn wrong_prefix_unknown_tenant_and_damaged_member_list_are_reported() {
    let store = MemoryBucket::default();
    assert!(matches!(check_store(&store, &[]).await, Err(VerifyError::NoDatabase)));
    write_database(&store).await;
    assert!(matches!(check_store(&store, &["third"]).await, Err(VerifyError::UnknownTenant(_))));
    assert_eq!(check_store(&store, &["second"]).await.unwrap().tenant_count, 1);
    store.overwrite_object("cluster/members", Some("damaged".into()));
    let report = check_store(&store, &[]).await.unwrap();
    assert!(report.to_string().starts_with("DAMAGED cluster/members: "), "{report}");
}

#[lantern_virtual_time::test]
async fn newer_objects_are_reported_apart_from_damaged_versions() {
    let original = MemoryBucket::default();
    write_database(&original).await;
    let mut reported_kinds = BTreeSet::new();
    for key in
        ["tenants/", "blobs/", "streams/"].map(|prefix| original.inspect_keys(prefix)).concat()
    {
        let (store, mut content) =
            (copy_store(&original), original.inspect_object(&key).unwrap().to_vec());
        let read_u32 =
            |offset: usize| u32::from_le_bytes(content[offset..][..4].try_into().unwrap());
        let compute_mask = |version: u32| (version - 1).wrapping_mul(0x9e37_79b1);
        let checksum = read_u32(8) ^ compute_mask(read_u32(4)) ^ compute_mask(9);
        content[4] = 9;
        store.overwrite_object(&key, Some(content.clone().into()));
        let damage_report = check_store(&store, &[]).await.unwrap();
        assert!(damage_report.newer_objects.is_empty(), "{damage_report}");

        content[8..12].copy_from_slice(&checksum.to_le_bytes());
        store.overwrite_object(&key, Some(content.into()));
        let report = check_store(&store, &[]).await.unwrap();
        assert!(report.damaged_objects.is_empty(), "{report}");
        assert!(report.newer_objects.keys().eq(damage_report.damaged_objects.keys()), "{report}");
        if report.to_string().contains("format 9 needs a newer Lantern") {
            reported_kinds.insert(key.split('/').next().unwrap().to_owned());
        }
    }
    assert_eq!(Vec::from_iter(reported_kinds), ["blobs", "streams", "tenants"]);
}
