//! A damaged tenant can be deleted and recreated, and one in a newer format cannot.

use std::time::Duration;

use bytes::Bytes;
use lantern_api::{TenantGeneration, TenantOperation::*};
use lantern_bucket::{Backend, Condition, Connectivity, FaultProfile};
use lantern_log::format::{HEADER_BYTES, decode_manifest, encode_manifest};
use lantern_node::Layout;
use lantern_tenant::is_retaining_tombstone;
use serde_json::json;

use crate::{harness::*, traffic::Traffic};

const MANIFEST_KEY: &str = "tenants/lab/manifest";

async fn commit_secret(cluster: &TestCluster, id: &str, word_count: usize) -> Reply {
    let upsert =
        json!({"op": "upsert", "id": id, "fields": {"body": "secret ".repeat(word_count)}});
    let body = json!({"request_id": id, "operations": [upsert]});
    cluster.send_request(0, "lab", Commit, &body).await.unwrap()
}

fn list_keys_with_secret(cluster: &TestCluster, prefix: &str) -> Vec<String> {
    let mut keys = cluster.store.inspect_keys(prefix);
    keys.retain(|key| {
        String::from_utf8_lossy(&cluster.store.inspect_object(key).unwrap()).contains("secret ")
    });
    keys
}

/// Gives "lab" a run, a blob and segments, beside a neighbour. Its last position is 5.
async fn start_cluster(layout: Layout) -> TestCluster {
    let mut options = create_options(layout);
    options.log.min_blob_bytes = 2000;
    let cluster = TestCluster::start(1, options).await;
    cluster.create_tenant(0, "lab").await;
    cluster.create_tenant(0, "neighbour").await;
    commit_secret(&cluster, "in-run", 1).await;
    cluster.call_operation(0, "lab", Checkpoint).await;
    sleep_seconds(40).await;
    for (id, word_count) in [("first", 1), ("in-blob", 400), ("third", 1), ("last", 1)] {
        assert_eq!(commit_secret(&cluster, id, word_count).await.status, 200);
        cluster.commit_row(0, "neighbour", id).await;
    }
    cluster
}

fn encode_changed_manifest(cluster: &TestCluster, change: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let object = cluster.store.inspect_object(MANIFEST_KEY).unwrap();
    let mut manifest = decode_manifest(&"lab".parse().unwrap(), &object).unwrap();
    let mut state = manifest.checkpoint_state.to_vec();
    change(&mut state);
    manifest.checkpoint_state = state.into();
    encode_manifest(&manifest)
}

fn change_checkpoint_state(cluster: &TestCluster, change: impl FnOnce(&mut Vec<u8>)) {
    cluster.store.overwrite_object(MANIFEST_KEY, Some(encode_changed_manifest(cluster, change)));
}

/// Returns the damaged keys.
fn damage_objects(cluster: &TestCluster, key_suffix: &str) -> Vec<String> {
    let mut keys = cluster.store.inspect_keys("");
    keys.retain(|key| key.ends_with(key_suffix));
    assert!(!keys.is_empty(), "no key ends with {key_suffix}");
    keys.iter().for_each(|key| cluster.store.overwrite_object(key, Some("damaged".into())));
    keys
}

async fn restart_node(cluster: &TestCluster) {
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
}

/// Deletes "lab", with `purge` only if its manifest cannot show that it has no history.
async fn delete_tenant(cluster: &TestCluster, node_index: usize) -> Reply {
    let object = cluster.store.inspect_object(MANIFEST_KEY).unwrap_or_default();
    let manifest = decode_manifest(&"lab".parse().unwrap(), &object).ok();
    let options = json!({"purge": manifest.as_ref().is_none_or(is_retaining_tombstone)});
    cluster.send_request(node_index, "lab", Delete, &options).await.unwrap()
}

async fn assert_erasure(cluster: &TestCluster, node_index: usize) {
    let deletion = delete_tenant(cluster, node_index).await;
    assert_eq!(deletion.status, 200, "{deletion:?}");
    assert_eq!(commit_secret(cluster, "late", 1).await.status, 404);
    cluster.create_tenant(0, "lab").await;
    let commit = cluster.commit_row(0, "lab", "recreated").await.body;
    assert!(
        commit["position"].as_u64() > Some(6) && commit["epoch"].as_u64() > Some(1),
        "{commit}"
    );

    sleep_seconds(790).await;
    cluster.assert_settled().await;
    assert_eq!(list_keys_with_secret(cluster, ""), [""; 0]);
    for key in cluster.store.inspect_keys("streams/") {
        assert!(cluster.store.inspect_object(&key).unwrap().len() <= HEADER_BYTES, "{key}");
    }
    for (tenant, row_count) in [("lab", 1), ("neighbour", 4)] {
        assert_eq!(cluster.call_operation(0, tenant, Describe).await.body["row_count"], row_count);
    }
    cluster.list_running_nodes().into_iter().for_each(|index| cluster.kill_node(index));
}

#[lantern_virtual_time::test]
async fn tenant_with_a_damaged_or_missing_object_is_erased() {
    for layout in LAYOUTS {
        for prefix in ["streams/", "blobs/", "runs/", "tenants/"] {
            for content in [Some(Bytes::from("secret ".repeat(20))), None] {
                println!("{layout:?}, {prefix}, missing: {}", content.is_none());
                let cluster = start_cluster(layout).await;
                let key = match prefix {
                    "tenants/" => MANIFEST_KEY.to_owned(),
                    _ => list_keys_with_secret(&cluster, prefix).remove(0),
                };
                cluster.store.overwrite_object(&key, content);
                restart_node(&cluster).await;
                assert_erasure(&cluster, 0).await;
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn tenant_with_a_damaged_checkpoint_state_is_erased() {
    for layout in LAYOUTS {
        let cluster = start_cluster(layout).await;
        change_checkpoint_state(&cluster, |state| state.truncate(9));
        restart_node(&cluster).await;
        assert_eq!(commit_secret(&cluster, "refused", 1).await.body["error"]["code"], "corruption");
        assert_erasure(&cluster, 0).await;
    }
}

#[lantern_virtual_time::test]
async fn erasure_outlasts_stale_and_failing_listings() {
    for (is_damaged, outage_seconds) in [(false, 0), (false, 1200), (true, 0), (true, 1200)] {
        println!("damaged: {is_damaged}");
        let mut options = create_options(Layout::Shared);
        options.tenant.orphan_collection_delay = Duration::from_millis(500);
        let cluster = TestCluster::start(1, options).await;
        let profile = FaultProfile { listing_lag_ms: 60_000.0, ..FaultProfile::STANDARD };
        cluster.store.set_profile(profile);
        cluster.create_tenant(0, "lab").await;
        commit_secret(&cluster, "in-run", 1).await;
        cluster.call_operation(0, "lab", Checkpoint).await;
        if is_damaged {
            // `overwrite_object` would also bring the listings up to date.
            let manifest = encode_changed_manifest(&cluster, |state| state.truncate(9));
            cluster.store.put(MANIFEST_KEY, manifest.into(), Condition::None).await.unwrap();
            restart_node(&cluster).await;
            let reply = commit_secret(&cluster, "refused", 1).await;
            assert_eq!(reply.body["error"]["code"], "corruption");
        }
        assert_eq!(delete_tenant(&cluster, 0).await.status, 200);
        // The listings whose times derive from `orphan_collection_delay` have missed the run.
        sleep_seconds(20).await;
        assert_eq!(cluster.store.inspect_keys("runs/").len(), 1);
        cluster.store.set_profile(FaultProfile { throttle_probability: 1.0, ..profile });
        sleep_seconds(outage_seconds).await;
        cluster.store.set_profile(profile);
        sleep_seconds(900).await;
        assert_eq!(cluster.store.inspect_keys("runs/"), [""; 0], "outage of {outage_seconds} s");
    }
}

#[lantern_virtual_time::test]
async fn streams_that_only_a_damaged_member_list_named_are_erased() {
    for layout in LAYOUTS {
        let cluster = start_cluster(layout).await;
        cluster.store.overwrite_object("cluster/members", Some("damaged".into()));
        restart_node(&cluster).await;
        assert_erasure(&cluster, 0).await;
    }
}

#[lantern_virtual_time::test]
async fn erasure_that_was_pending_outlasts_the_loss_of_the_member_list() {
    for layout in LAYOUTS {
        let cluster = start_cluster(layout).await;
        assert_eq!(cluster.call_operation(0, "lab", Delete).await.status, 200);
        cluster.kill_node(0);
        assert_ne!(list_keys_with_secret(&cluster, ""), [""; 0]);
        cluster.store.overwrite_object("cluster/members", None);
        cluster.start_nodes([0]).await;
        sleep_seconds(890).await;
        assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0], "{layout:?}");
        cluster.kill_node(0);
    }
}

/// S3 accepts a request for 15 minutes after it was signed.
#[lantern_virtual_time::test]
async fn run_that_lands_while_its_signature_is_valid_is_erased() {
    for (landing_seconds, erasure_seconds) in [(780, 900), (900, 1140)] {
        let cluster = start_cluster(Layout::Shared).await;
        let key = list_keys_with_secret(&cluster, "runs/").remove(0);
        let content = cluster.store.inspect_object(&key);
        assert_eq!(cluster.call_operation(0, "lab", Delete).await.status, 200);
        sleep_seconds(landing_seconds).await;
        cluster.store.overwrite_object(&key, content);
        sleep_seconds(erasure_seconds - landing_seconds).await;
        assert_eq!(list_keys_with_secret(&cluster, ""), [""; 0], "after {landing_seconds} s");
        cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn running_owner_stops_when_its_damaged_manifest_is_erased() {
    for layout in LAYOUTS {
        for node_index in 0..2 {
            for content in [Some(Bytes::new()), None] {
                println!("{layout:?}, node{node_index}, missing: {}", content.is_none());
                let cluster = start_cluster(layout).await;
                cluster.start_nodes([1]).await;
                cluster.store.overwrite_object(MANIFEST_KEY, content);
                assert_erasure(&cluster, node_index).await;
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn owner_accepts_a_deletion_that_was_looked_up_in_the_damaged_manifest() {
    let cluster = start_cluster(Layout::Shared).await;
    cluster.start_nodes([1]).await;
    cluster.store.overwrite_object(MANIFEST_KEY, Some(Bytes::new()));
    let lookup = cluster.call_operation(1, "lab", GetGeneration).await;
    let conditions = serde_json::from_value::<TenantGeneration>(lookup.body).unwrap().into();
    let options = json!({"purge": true});
    let deletion = cluster.send_conditional_request(0, "lab", Delete, &options, conditions).await;
    assert_eq!(deletion.unwrap().status, 200);
    assert_eq!(commit_secret(&cluster, "late", 1).await.status, 404);
}

#[lantern_virtual_time::test]
async fn tenant_with_a_newer_state_is_reported_and_keeps_its_objects() {
    for format in ["checkpoint state", "snapshot state"] {
        let cluster = start_cluster(Layout::Shared).await;
        change_checkpoint_state(&cluster, |state| {
            // The snapshot state follows its field name, a type byte and a length of 1 or 2 bytes.
            assert_eq!(&state[3..11], b"snapshot");
            let snapshot_offset = if state[11] == 0xc4 { 13 } else { 14 };
            state[if format == "snapshot state" { snapshot_offset } else { 0 }] = 99;
        });
        let keys = list_keys_with_secret(&cluster, "");
        restart_node(&cluster).await;
        for operation in [Describe, Compact, Delete] {
            let error = cluster.call_operation(0, "lab", operation).await.body["error"].take();
            assert_eq!(error["code"], "newer_format");
            assert!(
                error.to_string().contains(&format!("{format} format 99 needs a newer Lantern"))
            );
        }
        sleep_seconds(900).await;
        assert_eq!(list_keys_with_secret(&cluster, ""), keys);
        assert_eq!(cluster.commit_row(0, "neighbour", "later").await.status, 200);
    }
}

#[lantern_virtual_time::test]
async fn late_deletion_does_not_make_a_damaged_tenant_look_absent() {
    let cluster = start_cluster(Layout::Shared).await;
    let generation = cluster.call_operation(0, "lab", GetGeneration).await.body;
    let conditions = serde_json::from_value::<TenantGeneration>(generation).unwrap().into();
    cluster.call_operation(0, "lab", Delete).await;
    cluster.create_tenant(0, "lab").await;
    change_checkpoint_state(&cluster, |state| state.truncate(2));
    restart_node(&cluster).await;
    assert_eq!(cluster.call_operation(0, "lab", Describe).await.status, 500);

    let describe_after = async |delay_ms| {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        cluster.call_operation(0, "lab", Describe).await
    };
    let body = json!({});
    let (deletion, replies) = tokio::join!(
        cluster.send_conditional_request(0, "lab", Delete, &body, conditions),
        futures::future::join_all((0..3000).step_by(10).map(describe_after)),
    );
    assert_eq!(deletion.unwrap().status, 404);
    for reply in replies {
        assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");
    }
}

#[lantern_virtual_time::test]
async fn running_writer_collects_a_stream_whose_trim_is_damaged() {
    let cluster = start_cluster(Layout::Shared).await;
    damage_objects(&cluster, "/trim");
    assert_eq!(cluster.call_operation(0, "lab", Delete).await.status, 200);
    for index in 0..90 {
        assert_eq!(cluster.commit_row(0, "neighbour", &index.to_string()).await.status, 200);
        sleep_seconds(10).await;
    }
    assert_eq!(list_keys_with_secret(&cluster, ""), Vec::<String>::new());
    restart_node(&cluster).await;
    assert_eq!(cluster.call_operation(0, "neighbour", Describe).await.body["row_count"], 94);
}

#[lantern_virtual_time::test]
async fn damaged_trims_delay_and_move_none_of_many_tenants() {
    let mut options = create_options(Layout::Shared);
    options.max_tail_segment_count = 100;
    let cluster = TestCluster::start(3, options).await;
    let traffic = Traffic::start(&cluster, 150).await;
    sleep_seconds(10).await;
    let trim_keys = damage_objects(&cluster, "/trim");
    for index in 0..30 {
        let start_time = cluster.runtime.now();
        cluster.create_tenant(index % 3, &format!("new{index}")).await;
        assert!(cluster.runtime.now() - start_time < Duration::from_secs(1));
    }
    let summary = traffic.finish().await;
    summary.assert_no_errors(0.5);
    for record in &summary.0 {
        assert_eq!(cluster.call_operation(0, &record.name, Describe).await.body["epoch"], 1);
    }
    assert!(trim_keys.iter().all(|key| cluster.store.inspect_object(key).unwrap() != "damaged"));
    cluster.kill_node(0);
    for record in &summary.0 {
        let description = cluster.call_operation(1, &record.name, Describe).await;
        assert_eq!(description.body["row_count"], record.commit_count, "{description:?}");
    }
}

/// No seal can be placed: the stream has no segment, and its trim or its only manifest is damaged.
#[lantern_virtual_time::test]
async fn owner_that_was_paused_during_an_erasure_serves_nothing() {
    for (layout, damaged_keys) in [
        (Layout::Shared, &["/trim"][..]),
        (Layout::Shared, &["/trim", MANIFEST_KEY]),
        (Layout::Dedicated, &["/trim"]),
        (Layout::Dedicated, &[MANIFEST_KEY]),
    ] {
        let cluster = start_cluster(layout).await;
        cluster.start_nodes([1, 2]).await;
        let generation = cluster.call_operation(0, "lab", GetGeneration).await.body;
        let generation: TenantGeneration = serde_json::from_value(generation).unwrap();
        for tenant in ["lab", "neighbour"] {
            cluster.call_operation(0, tenant, Checkpoint).await;
        }
        // The renewals of the read lease move the writer beyond the binding's first slot.
        let query = json!({"min_position": 0, "queries": [{"type": "count"}]});
        cluster.send_request(0, "lab", Query, &query).await;
        sleep_seconds(30).await;
        let owner = cluster.get_node(0);
        owner.process.pause();
        cluster.network.isolate_address(&get_address(0));
        damaged_keys.iter().for_each(|key_suffix| drop(damage_objects(&cluster, key_suffix)));
        sleep_seconds(5).await;
        assert_eq!(delete_tenant(&cluster, 1).await.status, 200);

        // The poll that is due on resumption is slow, so the requests precede the eviction notice.
        owner.store.set_connectivity(Connectivity::RequestsLost);
        owner.process.resume();
        tokio::time::sleep(Duration::from_millis(5)).await;
        owner.store.set_connectivity(Connectivity::Connected);
        let commit = create_commit("late");
        let requests = [(Commit, &commit), (Query, &query)].map(|(operation, body)| {
            cluster.send_conditional_request(0, "lab", operation, body, generation.into())
        });
        for reply in futures::future::join_all(requests).await {
            assert_ne!(reply.unwrap().status, 200, "{layout:?}, {damaged_keys:?}");
        }
        cluster.list_running_nodes().into_iter().for_each(|index| cluster.kill_node(index));
    }
}

#[lantern_virtual_time::test]
async fn objects_that_land_an_hour_after_a_deletion_are_erased_on_the_next_day() {
    for layout in LAYOUTS {
        let cluster = start_cluster(layout).await;
        let mut keys = list_keys_with_secret(&cluster, "");
        keys.extend(cluster.store.inspect_keys("runs/lab/"));
        let contents = Vec::from_iter(keys.iter().map(|key| cluster.store.inspect_object(key)));
        restart_node(&cluster).await;
        assert_eq!(cluster.call_operation(0, "lab", Delete).await.status, 200);
        sleep_seconds(3600).await;
        for (key, content) in keys.iter().zip(contents) {
            cluster.store.overwrite_object(key, content);
        }
        let next_day = cluster.runtime.get_unix_time() + Duration::from_secs(86_400);
        cluster.get_node(0).process.set_unix_time(next_day);
        sleep_seconds(900).await;
        keys.retain(|key| cluster.store.inspect_object(key).is_some());
        assert_eq!(keys, [""; 0], "{layout:?}");
        cluster.kill_node(0);
    }
}
