//! The cluster status after pauses and restarts.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{TenantOperation, VerdictLevel};
use lantern_node::Layout;
use tokio::time::sleep;

use crate::{
    failures::start_loaded_cluster,
    harness::{TestCluster, create_options, get_address, sleep_seconds},
};

#[lantern_virtual_time::test]
async fn failed_node_is_reported_after_a_rolling_restart_of_the_others() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    let get_summary = async || {
        let status = cluster.get_node(1).node.get_cluster_status().await;
        assert_eq!(status.nodes.len(), 2);
        (status.verdict.level, status.failures.len())
    };
    cluster.kill_node(0);
    sleep_seconds(60).await;
    assert_eq!(get_summary().await, (VerdictLevel::Degraded, 1));
    for index in [1, 2] {
        cluster.drain_and_stop_node(index).await;
        cluster.start_nodes([index]).await;
        sleep_seconds(10).await;
    }
    let summary = get_summary().await;
    assert_eq!(summary, (VerdictLevel::Degraded, 1), "the failure record is lost");

    for index in [1, 2] {
        cluster.drain_and_stop_node(index).await;
    }
    cluster.start_nodes([1, 2]).await;
    sleep_seconds(5).await;
    assert_eq!(get_summary().await, (VerdictLevel::Degraded, 1));
    cluster.start_nodes([0]).await;
    sleep_seconds(5).await;
    cluster.drain_and_stop_node(0).await;
    sleep_seconds(5).await;
    assert_eq!(get_summary().await, (VerdictLevel::Healthy, 1));
}

#[lantern_virtual_time::test]
async fn earlier_failure_is_partial_after_a_restart_of_all_nodes() {
    for is_drained in [false, true] {
        let (cluster, traffic) = start_loaded_cluster(3, 1, Layout::Shared).await;
        let get_summary = async || {
            let status = cluster.get_node(1).node.get_cluster_status().await;
            let failure = status.failures.last().unwrap();
            (failure.node.clone(), failure.takeovers.is_empty(), failure.is_partial)
        };
        cluster.kill_node(0);
        sleep_seconds(10).await;
        traffic.finish().await;
        // A node that has joined since the failure has no takeovers to forget.
        cluster.start_nodes([0, 3]).await;
        sleep_seconds(5).await;
        assert_eq!(get_summary().await, (get_address(0), false, false));
        match is_drained {
            true => _ = join_all((0..4).map(|index| cluster.drain_and_stop_node(index))).await,
            false => (0..4).for_each(|index| cluster.kill_node(index)),
        }
        cluster.start_nodes(0..4).await;
        sleep_seconds(5).await;
        assert_eq!(get_summary().await, (get_address(0), true, true), "is_drained: {is_drained}");
    }
}

#[lantern_virtual_time::test]
async fn tenants_that_successors_serve_are_not_unavailable_after_a_pause() {
    let (cluster, _traffic) = start_loaded_cluster(3, 1, Layout::Shared).await;
    let list_unavailable_tenants =
        async || cluster.get_node(1).node.get_cluster_status().await.unavailable_tenants;
    cluster.get_node(0).process.pause();
    sleep_seconds(30).await;
    assert_eq!(list_unavailable_tenants().await, []);
    cluster.get_node(0).process.resume();
    for _ in 0..200 {
        sleep(Duration::from_millis(50)).await;
        if let Some(tenant) = list_unavailable_tenants().await.first() {
            let name = tenant.name.as_str();
            let reply = cluster.call_operation(1, name, TenantOperation::Describe).await;
            assert_ne!(reply.status, 200, "a tenant that answers is {tenant:?}");
        }
    }
}
