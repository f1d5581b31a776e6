//! A rolling update stops the next node as soon as the last one is ready. Times are virtual.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Query};
use lantern_node::{Layout, NodeOptions};
use serde_json::json;
use tokio::time::sleep;

use crate::harness::{TestCluster, create_options, get_address, sleep_seconds};

#[lantern_virtual_time::test]
async fn restarted_node_is_ready_only_once_every_member_reaches_it() {
    for (node_count, blocked_count) in [(2, 1), (3, 1), (3, 2)] {
        let cluster = TestCluster::start(node_count, create_options(Layout::Shared)).await;
        cluster.drain_and_stop_node(0).await;
        // These members still resolve its name to the IP address of the previous process.
        (1..=blocked_count)
            .for_each(|index| cluster.network.block_link(&get_address(index), &get_address(0)));
        cluster.start_nodes([0]).await;
        for _ in 0..30 {
            assert!(!cluster.get_node(0).node.is_ready(), "{blocked_count} of {node_count}");
            sleep_seconds(1).await;
        }
        cluster.network.heal_partitions();
        sleep_seconds(3).await;
        assert!((0..node_count).all(|index| cluster.get_node(index).node.is_ready()));
    }
}

#[lantern_virtual_time::test]
async fn drain_after_a_slow_restart_leaves_no_node_with_all_tenants() {
    let directory = tempfile::tempdir().unwrap();
    let cache_directory = Some(directory.path().into());
    let cluster =
        TestCluster::start(3, NodeOptions { cache_directory, ..create_options(Layout::Shared) })
            .await;
    let tenants = Vec::from_iter((0..24).map(|index| format!("tenant{index}")));
    for tenant in &tenants {
        cluster.create_tenant(1, tenant).await;
        cluster.commit_row(1, tenant, "a").await;
        cluster.call_operation(1, tenant, Checkpoint).await;
    }
    let query = json!({"queries": [{"type": "count"}]});
    let query_owners = async || {
        let replies =
            join_all(tenants.iter().map(|tenant| cluster.send_request(1, tenant, Query, &query)))
                .await;
        BTreeSet::from_iter(replies.into_iter().map(|reply| reply.unwrap().owner.unwrap()))
    };
    cluster.drain_and_stop_node(2).await;
    cluster.network.isolate_address(&get_address(2));
    cluster.start_nodes([2]).await;
    for _ in 0..60 {
        query_owners().await;
        sleep_seconds(1).await;
    }
    cluster.network.heal_partitions();
    while !cluster.get_node(2).node.is_ready() {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.drain_and_stop_node(0).await;
    assert_eq!(query_owners().await, [1, 2].into());
}
