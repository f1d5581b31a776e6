//! A tenant's `query_count` survives the failures of its owner.

use lantern_api::TenantOperation::{Checkpoint, GetUsage, Query};
use lantern_node::Layout;
use serde_json::json;

use crate::harness::{LAYOUTS, TestCluster, create_options, sleep_seconds};

async fn send_queries(cluster: &TestCluster, node_index: usize, query_count: u64) {
    let query = json!({"queries": [{"type": "count"}]});
    for _ in 0..query_count {
        let reply = cluster.send_request(node_index, "lab", Query, &query).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
    }
}

async fn read_query_count(cluster: &TestCluster, node_index: usize) -> u64 {
    cluster.call_operation(node_index, "lab", GetUsage).await.body["query_count"].as_u64().unwrap()
}

#[lantern_virtual_time::test]
async fn paused_owner_passes_on_its_queries_exactly_once() {
    // During the longer pause, the successor releases the tenant.
    for (layout, pause_seconds) in [(LAYOUTS[0], 8), (LAYOUTS[1], 8), (LAYOUTS[0], 200)] {
        let cluster = TestCluster::start(3, create_options(layout)).await;
        cluster.create_tenant(0, "lab").await;
        let mut expected = 0;
        for round in 0..3 {
            send_queries(&cluster, 0, 20).await;
            let owner = cluster.find_owner("lab").unwrap();
            let other = (owner + 1) % 3;
            if round > 0 {
                cluster.commit_row(owner, "lab", &format!("row-{round}")).await;
                cluster.call_operation(owner, "lab", Checkpoint).await;
            }
            send_queries(&cluster, owner, 7).await;
            cluster.get_node(owner).process.pause();
            sleep_seconds(6).await;
            send_queries(&cluster, other, 3).await;
            sleep_seconds(pause_seconds - 6).await;
            cluster.get_node(owner).process.resume();
            sleep_seconds(30).await;
            expected += 30;
            assert_eq!(
                read_query_count(&cluster, other).await,
                expected,
                "{layout:?} {pause_seconds} s"
            );
        }
    }
}

/// No owner writes a checkpoint, so each has the reports of its predecessors only in memory.
#[lantern_virtual_time::test]
async fn paused_owner_passes_on_the_queries_that_earlier_owners_have_reported() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    for round in 1..=3 {
        let owner = cluster.find_owner("lab").unwrap();
        let other = (owner + 1) % 3;
        send_queries(&cluster, owner, 7).await;
        cluster.get_node(owner).process.pause();
        sleep_seconds(6).await;
        send_queries(&cluster, other, 3).await;
        cluster.get_node(owner).process.resume();
        sleep_seconds(30).await;
        assert_eq!(read_query_count(&cluster, other).await, 10 * round);
    }
}

#[lantern_virtual_time::test]
async fn owner_that_drains_right_after_its_pause_passes_on_its_queries() {
    // During the longer pause, the successor releases the tenant.
    for pause_seconds in [8, 200] {
        let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
        let owner = cluster.create_tenant(0, "lab").await;
        let other = (owner + 1) % 3;
        send_queries(&cluster, owner, 7).await;
        cluster.get_node(owner).process.pause();
        sleep_seconds(6).await;
        send_queries(&cluster, other, 3).await;
        sleep_seconds(pause_seconds - 6).await;
        cluster.get_node(owner).process.resume();
        sleep_seconds(1).await;
        cluster.drain_and_stop_node(owner).await;
        assert_eq!(read_query_count(&cluster, other).await, 10, "{pause_seconds} s");
    }
}

#[lantern_virtual_time::test]
async fn crash_loses_at_most_the_queries_of_six_minutes() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    for _ in 0..20 {
        send_queries(&cluster, 0, 1).await;
        sleep_seconds(60).await;
    }
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
    let query_count = read_query_count(&cluster, 0).await;
    assert!((14..=20).contains(&query_count), "{query_count}");
}
