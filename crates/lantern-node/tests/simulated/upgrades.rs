//! Nodes that support different protocol versions, and what Lantern 0.1 leaves behind.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_api::TenantOperation::{Checkpoint, Commit, Compact, DropField, PinSnapshot, Restore};
use lantern_cluster::{MEMBER_LIST_KEY, VersionRange};
use lantern_log::{
    format::{SlotObject, StoredRecord, decode_manifest},
    parse_manifest_key, parse_slot_key,
};
use lantern_node::{Layout, MemoryNetwork, Node, NodeOptions};
use lantern_runtime::SimulatedProcess;
use lantern_tenant::CheckpointState;
use serde_json::json;

use crate::{
    failures::finish_traffic,
    harness::{TestCluster, create_options, get_address, sleep_seconds},
    traffic::Traffic,
};

fn create_options_of_version(version: u8) -> NodeOptions {
    let mut options = create_options(Layout::Shared);
    options.cluster.versions = VersionRange { min: version, max: version };
    options
}

/// Returns the fields after the nonce of a list with one member.
fn encode_list_of_version_1(member_id: u8, address: &str) -> Vec<u8> {
    let member = [&[member_id, address.len() as u8], address.as_bytes(), &[0, 0]].concat();
    [&[1], &member[..], &[0, 0]].concat()
}

fn store_member_list(cluster: &TestCluster, format_version: u8, fields: &[u8]) {
    let mut bytes = [&b"LNML"[..], &[format_version, 1, 1], fields].concat();
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    cluster.store.overwrite_object(MEMBER_LIST_KEY, Some(bytes.into()));
}

async fn restart_node(cluster: &mut TestCluster, index: usize, [min, max]: [u8; 2]) {
    cluster.drain_and_stop_node(index).await;
    cluster.options.cluster.versions = VersionRange { min, max };
    cluster.start_nodes([index]).await;
}

async fn get_start_error(cluster: &TestCluster, [min, max]: [u8; 2]) -> String {
    let (mut options, runtime) = (cluster.options.clone(), SimulatedProcess::new(9).get_runtime());
    options.cluster.versions = VersionRange { min, max };
    let (bucket, transport) =
        (cluster.store.open_bucket(&runtime), cluster.network.get_transport("new"));
    Node::start(options, runtime, bucket, transport).await.err().unwrap().to_string()
}

/// Returns the write version and the highest version of each node.
async fn get_versions(cluster: &TestCluster) -> (u8, Vec<u8>) {
    let status = cluster.get_node(0).node.get_cluster_status().await;
    assert!(status.nodes.iter().all(|node| node.details.is_some()), "{status:?}");
    (status.write_version, status.nodes.iter().map(|node| node.max_protocol_version).collect())
}

#[lantern_virtual_time::test]
async fn new_database_starts_at_the_highest_version() {
    let cluster = TestCluster::start(2, create_options(Layout::Shared)).await;
    assert_eq!(get_versions(&cluster).await.0, VersionRange::CURRENT.max);
}

#[lantern_virtual_time::test]
async fn two_rolling_upgrades_and_a_rollback_fail_no_commit() {
    let mut cluster = TestCluster::start(3, create_options_of_version(5)).await;
    let traffic = Traffic::start(&cluster, 4).await;
    restart_node(&mut cluster, 0, [5, 6]).await;
    restart_node(&mut cluster, 1, [5, 6]).await;
    sleep_seconds(610).await;
    assert_eq!(get_versions(&cluster).await, (5, vec![6, 6, 5]));

    restart_node(&mut cluster, 2, [5, 6]).await;
    sleep_seconds(60).await;
    restart_node(&mut cluster, 2, [5, 5]).await;
    restart_node(&mut cluster, 2, [5, 6]).await;
    sleep_seconds(590).await;
    assert_eq!(get_versions(&cluster).await, (5, vec![6, 6, 6]));
    sleep_seconds(20).await;
    assert_eq!(get_versions(&cluster).await, (6, vec![6, 6, 6]));
    let error = get_start_error(&cluster, [5, 5]).await;
    assert!(error.contains("protocol version 6, which needs a newer Lantern"), "{error}");

    restart_node(&mut cluster, 1, [6, 7]).await;
    assert_eq!(get_versions(&cluster).await, (6, vec![6, 7, 6]));
    finish_traffic(&cluster, traffic).await.assert_no_errors(2.0);
}

#[lantern_virtual_time::test]
async fn node_that_skips_a_release_joins_only_after_all_others_have_stopped() {
    // With a highest version of 5, the nodes run the previous release, but still at write version 4.
    for max in [4, 5] {
        let mut cluster = TestCluster::start(2, create_options_of_version(4)).await;
        let traffic = Traffic::start(&cluster, 12).await;
        for index in 0..2 {
            restart_node(&mut cluster, index, [3, max]).await;
        }
        let list = cluster.store.inspect_object(MEMBER_LIST_KEY);
        let error = get_start_error(&cluster, [5, 6]).await;
        assert!(
            error.contains("running at write version 4, and this Lantern supports 5 to 6"),
            "{error}"
        );
        assert_eq!(cluster.store.inspect_object(MEMBER_LIST_KEY), list);
        assert_eq!(get_versions(&cluster).await, (4, vec![max, max]));

        (0..2).for_each(|index| cluster.kill_node(index));
        cluster.options.cluster.versions = VersionRange { min: 5, max: 6 };
        cluster.start_nodes(0..2).await;
        assert_eq!(get_versions(&cluster).await, (5, vec![6, 6]));
        finish_traffic(&cluster, traffic).await;
    }
}

#[lantern_virtual_time::test]
async fn node_evicts_no_running_member_of_an_older_release_that_it_cannot_reach() {
    let mut cluster = TestCluster::start(2, create_options_of_version(4)).await;
    let traffic = Traffic::start(&cluster, 12).await;
    let network = std::mem::replace(&mut cluster.network, MemoryNetwork::new(1));
    let error = get_start_error(&cluster, [5, 6]).await;
    assert!(error.contains("running at write version 4"), "{error}");
    cluster.network = network;
    sleep_seconds(10).await;
    assert_eq!(get_versions(&cluster).await, (4, vec![4, 4]));
    let summary = finish_traffic(&cluster, traffic).await;
    summary.assert_no_moves();
    summary.assert_no_errors(1.0);
}

#[lantern_virtual_time::test]
async fn paused_node_of_an_older_release_refuses_requests_after_it_resumes() {
    let mut cluster = TestCluster::start(1, create_options_of_version(4)).await;
    cluster.create_tenant(0, "lab").await;
    cluster.get_node(0).process.pause();
    cluster.options.cluster.versions = VersionRange::CURRENT;
    cluster.start_nodes([1]).await;
    assert_eq!(cluster.commit_row(1, "lab", "first").await.body["position"], 1);
    cluster.get_node(0).process.resume();
    sleep_seconds(3).await;
    assert!(!cluster.get_node(0).node.is_ready());
    assert_eq!(cluster.commit_row(0, "lab", "stale").await.body["error"]["code"], "unavailable");
    assert_eq!(cluster.commit_row(1, "lab", "second").await.body["position"], 2);
}

#[lantern_virtual_time::test]
async fn node_that_was_paused_during_an_upgrade_refuses_requests_and_changes_nothing() {
    let mut cluster = TestCluster::start(3, create_options_of_version(5)).await;
    cluster.create_tenant(0, "lab").await;
    restart_node(&mut cluster, 0, [5, 6]).await;
    restart_node(&mut cluster, 1, [5, 6]).await;
    cluster.get_node(2).process.pause();
    sleep_seconds(620).await;
    let list = cluster.store.inspect_object(MEMBER_LIST_KEY);
    cluster.get_node(2).process.resume();
    sleep_seconds(30).await;
    assert!(!cluster.get_node(2).node.is_ready());
    assert_eq!(cluster.commit_row(2, "lab", "row").await.body["error"]["code"], "unavailable");
    assert_eq!(cluster.store.inspect_object(MEMBER_LIST_KEY), list);
    assert_eq!(get_versions(&cluster).await, (6, vec![6, 6]));
}

#[lantern_virtual_time::test]
async fn member_list_of_a_newer_format_fails_running_and_starting_nodes() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    store_member_list(&cluster, 4, &[]);
    sleep_seconds(3).await;
    assert!(!cluster.get_node(0).node.is_ready());
    let error = get_start_error(&cluster, [5, 5]).await;
    assert!(error.contains("member list format 4 needs a newer Lantern"), "{error}");
}

#[lantern_virtual_time::test]
async fn message_of_an_unknown_version_or_kind_gets_the_supported_versions() {
    let cluster = TestCluster::start(1, create_options_of_version(5)).await;
    let transport = cluster.network.get_transport("other");
    // The first two are the start of a probe of 0.1, and its request for a status.
    for message in [&[0, 7, 1][..], &[1, 3], &[2, 1, 3], &[4, 1, 3], &[6, 1, 3], &[5, 9], &[]] {
        let reply = transport.send(&get_address(0), Bytes::copy_from_slice(message)).await;
        assert_eq!(reply.unwrap()[..], [0xff, 5, 5], "{message:?}");
    }
    for message in [&[5, 0, 99], &[5, 1, 99]] {
        let reply = transport.send(&get_address(0), Bytes::copy_from_slice(message)).await;
        assert_eq!(reply.unwrap()[..], *b"\xff\x05\x05the header is truncated", "{message:?}");
    }
}

/// Stores a member list of format 1, and returns the process of its only member.
fn start_member_of_version_1(cluster: &TestCluster) -> SimulatedProcess {
    store_member_list(cluster, 1, &encode_list_of_version_1(7, "old"));
    let process = SimulatedProcess::new(7);
    // A node of 0.1 gives an empty reply to a message that it cannot decode.
    cluster.network.add_listener("old", process.get_runtime(), async |_| Bytes::new());
    process
}

#[lantern_virtual_time::test]
async fn member_of_version_1_is_evicted_only_after_it_has_stopped() {
    let cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    let old_process = start_member_of_version_1(&cluster);
    let read_list = || cluster.store.inspect_object(MEMBER_LIST_KEY).unwrap();
    let error = get_start_error(&cluster, [5, 6]).await;
    assert!(error.contains("the node old is running at write version 1"), "{error}");
    assert!(read_list().starts_with(b"LNML\x01"));

    old_process.kill();
    cluster.start_nodes(0..3).await;
    assert!(read_list().starts_with(b"LNML\x03"));
    assert_eq!(get_versions(&cluster).await, (5, vec![VersionRange::CURRENT.max; 3]));

    // After the list was lost, an old node can write its own again. Running nodes ignore that one.
    store_member_list(&cluster, 1, &encode_list_of_version_1(7, "old"));
    cluster.create_tenant(0, "lab").await;
    assert!(read_list().starts_with(b"LNML\x03"));
    cluster.assert_settled().await;
}

#[lantern_virtual_time::test]
async fn member_of_version_1_that_resumes_disturbs_no_tenant() {
    let cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    let old_process = start_member_of_version_1(&cluster);
    old_process.pause();
    cluster.start_nodes(0..3).await;
    let traffic = Traffic::start(&cluster, 9).await;
    sleep_seconds(60).await;
    old_process.resume();
    sleep_seconds(70).await;
    let transport = cluster.network.get_transport("evicted");
    for index in 0..3 {
        transport.send(&get_address(index), Bytes::from_static(&[0, 8, 1])).await.unwrap();
    }
    for _ in 0..70 {
        sleep_seconds(1).await;
        assert_eq!(cluster.store.inspect_object(MEMBER_LIST_KEY).unwrap()[4], 3);
    }
    let summary = finish_traffic(&cluster, traffic).await;
    summary.assert_no_moves();
    summary.assert_no_errors(1.0);
}

/// The highest version of each stored format that every node of protocol version 5 reads. A later
/// version may be written only once [`lantern_cluster::Cluster::get_write_version`] is above 5.
const FORMATS_OF_WRITE_VERSION_5: [(&str, u8); 13] = [
    ("LHST", 1),
    ("LMRK", 2),
    ("LNBL", 1),
    ("LNMF", 5),
    ("LNML", 3),
    ("LNPK", 1),
    ("LNSG", 2),
    ("LNSL", 1),
    ("LNTR", 1),
    ("LRUN", 2),
    ("checkpoint state", 4),
    ("log record", 10),
    ("snapshot state", 5),
];

/// Returns the magic and the version of an object, and the versions of the formats inside it.
fn list_format_versions(key: &str, object: &Bytes) -> Vec<(String, u8)> {
    let mut versions = vec![(String::from_utf8_lossy(&object[..4]).into(), object[4])];
    if let Some(tenant) = parse_manifest_key(key) {
        let state = decode_manifest(&tenant, object).unwrap().checkpoint_state;
        let snapshot = CheckpointState::decode(&state).unwrap().snapshot;
        versions.extend([
            ("checkpoint state".into(), state[0]),
            ("snapshot state".into(), snapshot[0]),
        ]);
    }
    if let Some(slot) = parse_slot_key(key) {
        let stream = key.split('/').nth(1).unwrap().parse().unwrap();
        if let SlotObject::Segment(segment) = SlotObject::decode(stream, slot, object).unwrap() {
            for (_, record) in
                segment.iterate_batches().flat_map(|batch| batch.decode_records().unwrap())
            {
                if let StoredRecord::Inline(record) = record {
                    // Type 4 is a timestamp of 8 bytes, and then another record.
                    let inner_type = if record[0] == 4 { record[9] } else { 0 };
                    versions.push(("log record".into(), record[0].max(inner_type)));
                }
            }
        }
    }
    versions
}

#[lantern_virtual_time::test]
async fn no_newer_format_is_stored_while_the_write_version_is_5() {
    let mut options = create_options_of_version(5);
    options.log.pack_slot_count = 2;
    options.tenant.min_bulk_patch_row_count = 1;
    options.tenant.default_retention = std::time::Duration::from_secs(3600);
    let cluster = TestCluster::start(1, options).await;
    cluster.create_tenant(0, "lab").await;
    let create_row = |index: u32| json!({"op": "upsert", "id": index.to_string(), "fields": {"body": "sealed log ".repeat(100)}});
    let rows = Vec::from_iter((0..1000).map(create_row));
    let mut requests =
        vec![(Commit, json!({"request_id": "load", "operations": rows})), (Checkpoint, json!({}))];
    requests.extend((0..24).map(|index| {
        let set = json!({format!("field{index}"): "x".repeat(3500)});
        let patch = json!({"op": "patch_where", "filter": {"$id": {"$lt": "11"}}, "set": set});
        (Commit, json!({"request_id": index.to_string(), "operations": [patch]}))
    }));
    requests.extend([
        (PinSnapshot, json!({})),
        (Restore, json!({"request_id": "restore", "position": 2})),
        (Compact, json!({})),
        (DropField { name: "field0".into() }, json!({})),
    ]);
    let mut max_versions = BTreeMap::<String, u8>::new();
    let mut record_versions = || {
        let prefixes = ["blobs/", "runs/", "streams/", "tenants/", MEMBER_LIST_KEY];
        for key in prefixes.iter().flat_map(|prefix| cluster.store.inspect_keys(prefix)) {
            for (format, version) in
                list_format_versions(&key, &cluster.store.inspect_object(&key).unwrap())
            {
                let max_version = max_versions.entry(format).or_default();
                *max_version = version.max(*max_version);
            }
        }
    };
    for (operation, body) in requests {
        let reply = cluster.send_request(0, "lab", operation, &body).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
        record_versions();
    }
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
    cluster.commit_row(0, "lab", "last").await;
    record_versions();
    assert_eq!(
        max_versions,
        FORMATS_OF_WRITE_VERSION_5.map(|(format, version)| (format.into(), version)).into()
    );
}
