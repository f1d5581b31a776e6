//! The probes of a stream's writer are evidence of its newest segments.

use lantern_api::TenantOperation::{Delete, Describe};
use lantern_bucket::{Connectivity, FaultProfile};
use lantern_log::parse_slot_key;
use lantern_node::Layout;

use crate::harness::*;

const TENANT: &str = "library";

/// Returns a cluster whose tenant has ten rows in ten segments, and the owner of that tenant.
async fn start_cluster(node_count: usize) -> (TestCluster, usize) {
    let cluster = TestCluster::start(node_count, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, TENANT).await;
    for index in 0..10 {
        assert_eq!(cluster.commit_row(owner, TENANT, &format!("row{index}")).await.status, 200);
    }
    tokio::time::sleep(std::time::Duration::from_millis(400)).await;
    (cluster, owner)
}

#[lantern_virtual_time::test]
async fn loss_of_a_segment_that_was_acknowledged_just_before_a_crash_is_found() {
    // The restarted process has had no probe from its predecessor.
    for (node_count, is_restarted) in [(3, false), (2, false), (2, true), (3, true)] {
        let (cluster, owner) = start_cluster(node_count).await;
        cluster.kill_node(owner);
        let keys = cluster.store.inspect_keys("streams/");
        let key = keys.iter().max_by_key(|key| parse_slot_key(key)).unwrap();
        let segment = cluster.store.inspect_object(key);
        cluster.store.overwrite_object(key, None);
        if is_restarted {
            cluster.start_nodes([owner]).await;
        }
        sleep_seconds(10).await;
        let other = (owner + 1) % node_count;
        let reply = cluster.call_operation(other, TENANT, Describe).await;
        assert_eq!(reply.body["error"]["code"], "corruption", "{node_count} nodes: {reply:?}");

        cluster.store.overwrite_object(key, segment);
        sleep_seconds(60).await;
        let reply = cluster.call_operation(other, TENANT, Describe).await;
        assert_eq!(reply.body["position"], 10, "after the repair: {reply:?}");
    }
}

/// Kills `owner`, and deletes its three newest segments.
pub(crate) fn lose_newest_segments(cluster: &TestCluster, owner: usize) {
    cluster.kill_node(owner);
    let mut keys = cluster.store.inspect_keys("streams/");
    keys.sort_by_key(|key| parse_slot_key(key));
    keys.iter().rev().take(3).for_each(|key| cluster.store.overwrite_object(key, None));
}

#[lantern_virtual_time::test]
async fn restarted_owner_learns_of_lost_segments_although_the_bucket_is_faster_than_its_peers() {
    for delay_ms in [1, 50, 500] {
        let (cluster, owner) = start_cluster(3).await;
        lose_newest_segments(&cluster, owner);
        cluster.store.set_profile(FaultProfile::NONE);
        let delay = std::time::Duration::from_millis(delay_ms);
        cluster.network.set_conditions(lantern_cluster::NetworkConditions {
            min_delay: delay,
            max_delay: delay,
            ..Default::default()
        });
        cluster.start_nodes([owner]).await;
        sleep_seconds(10).await;
        let reply = cluster.call_operation(owner, TENANT, Describe).await;
        assert_eq!(reply.body["error"]["code"], "corruption", "{delay_ms} ms: {reply:?}");
    }
}

#[lantern_virtual_time::test]
async fn restarted_owner_learns_of_lost_segments_although_its_peers_are_paused() {
    // The peers resume before their eviction, after it, and after the stream has been collected.
    for pause_seconds in [3, 30, 600] {
        let (cluster, owner) = start_cluster(3).await;
        lose_newest_segments(&cluster, owner);
        cluster.store.set_profile(FaultProfile::NONE);
        let peers = [1, 2].map(|offset| cluster.get_node((owner + offset) % 3).process);
        peers.iter().for_each(|peer| peer.pause());
        tokio::join!(cluster.start_nodes([owner]), async {
            sleep_seconds(pause_seconds).await;
            peers.iter().for_each(|peer| peer.resume());
        });
        sleep_seconds(2).await;
        let reply = cluster.call_operation(owner, TENANT, Describe).await;
        assert_eq!(reply.body["error"]["code"], "corruption", "{pause_seconds} s: {reply:?}");

        let purge = serde_json::json!({"purge": true});
        let reply = cluster.send_request(owner, TENANT, Delete, &purge).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
        cluster.create_tenant(owner, TENANT).await;
        assert_eq!(cluster.commit_row(owner, TENANT, "new").await.status, 200);
    }
}

#[lantern_virtual_time::test]
async fn late_evidence_of_a_loss_lasts_until_its_record_is_deleted() {
    let (cluster, owner) = start_cluster(3).await;
    lose_newest_segments(&cluster, owner);
    let peers = [1, 2].map(|offset| cluster.get_node((owner + offset) % 3).process);
    peers.iter().for_each(|peer| peer.pause());
    let start_time = cluster.runtime.now();
    cluster.start_nodes([owner]).await;
    let position = cluster.commit_row(owner, TENANT, "later").await.body["position"].clone();
    assert!(position.is_u64() && (cluster.runtime.now() - start_time).as_secs() < 10);
    peers.iter().for_each(|peer| peer.resume());
    sleep_seconds(2).await;
    let reply = cluster.commit_row(owner, TENANT, "refused").await;
    assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");

    (0..3).for_each(|node| cluster.kill_node(node));
    cluster.start_nodes(0..3).await;
    sleep_seconds(300).await;
    let reply = cluster.call_operation(owner, TENANT, Describe).await;
    assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");
    let keys = cluster.store.inspect_keys("losses/");
    let report = crate::tenants::lost_manifests::verify_tenants(&cluster, &[]).await;
    assert!(report.damaged_objects.contains_key(&keys[0]), "{report:?}");

    cluster.store.overwrite_object(&keys[0], None);
    sleep_seconds(60).await;
    let reply = cluster.call_operation(owner, TENANT, Describe).await;
    assert_eq!(reply.body["position"], position, "{reply:?}");
}

#[lantern_virtual_time::test]
async fn successor_that_has_missed_the_reports_learns_of_lost_segments_from_any_member() {
    for informed_offset in 1..4 {
        let cluster = TestCluster::start(4, create_options(Layout::Shared)).await;
        let owner = cluster.create_tenant(0, TENANT).await;
        let informed_node = (owner + informed_offset) % 4;
        for node in (0..4).filter(|node| ![owner, informed_node].contains(node)) {
            cluster.network.block_link(&get_address(owner), &get_address(node));
        }
        for index in 0..4 {
            assert_eq!(cluster.commit_row(owner, TENANT, &format!("row{index}")).await.status, 200);
        }
        tokio::time::sleep(std::time::Duration::from_millis(400)).await;
        lose_newest_segments(&cluster, owner);
        // The informed node would otherwise leave its evidence in a seal of its own.
        let store = cluster.get_node(informed_node).store;
        store.set_connectivity(Connectivity::RequestsLost);
        sleep_seconds(10).await;
        store.set_connectivity(Connectivity::Connected);
        sleep_seconds(10).await;
        let reply = cluster.call_operation(informed_node, TENANT, Describe).await;
        assert_eq!(reply.body["error"]["code"], "corruption", "{informed_offset}: {reply:?}");
    }
}

#[lantern_virtual_time::test]
async fn report_of_an_earlier_stream_is_no_evidence_for_the_next_one() {
    let (cluster, owner) = start_cluster(3).await;
    let store = cluster.get_node(owner).store;
    store.set_connectivity(Connectivity::RequestsLost);
    sleep_seconds(15).await;
    store.set_connectivity(Connectivity::Connected);
    sleep_seconds(30).await;
    for tenant in (0..50).map(|index| format!("tenant{index}")) {
        if cluster.create_tenant(owner, &tenant).await == owner {
            // The new stream of that process has one segment, and its first had ten.
            assert_eq!(cluster.commit_row(owner, &tenant, "first").await.status, 200);
            cluster.kill_node(owner);
            let reply = cluster.commit_row((owner + 1) % 3, &tenant, "second").await;
            return assert_eq!(reply.body["position"], 2, "{reply:?}");
        }
    }
    panic!("node{owner} got no tenant");
}

#[lantern_virtual_time::test]
async fn throttled_end_record_hides_no_loss_if_it_is_the_only_evidence() {
    let (cluster, owner) = start_cluster(1).await;
    sleep_seconds(13).await;
    lose_newest_segments(&cluster, owner);
    cluster.store.set_read_filter(|key| !key.starts_with("ends/") || key.ends_with(".probe"));
    cluster.start_nodes([owner]).await;
    for _ in 0..3 {
        let reply = cluster.call_operation(owner, TENANT, Describe).await;
        assert_ne!(reply.status, 200, "{reply:?}");
        sleep_seconds(10).await;
    }
    cluster.store.set_read_filter(|_| true);
    sleep_seconds(30).await;
    let reply = cluster.call_operation(owner, TENANT, Describe).await;
    assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");
}
