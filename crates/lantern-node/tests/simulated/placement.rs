//! Planned moves, drains and the tail bound under load.

mod former_owners;
mod starvation;

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};

use crate::{
    harness::{LAYOUTS, TestCluster, create_options, sleep_seconds},
    traffic::Traffic,
};

#[lantern_virtual_time::test]
async fn rolling_restart_fails_no_commit_and_needs_no_takeover() {
    for layout in LAYOUTS {
        let cluster = TestCluster::start(3, create_options(layout)).await;
        let traffic = Traffic::start(&cluster, 30).await;
        for index in 0..3 {
            let start_time = cluster.runtime.now();
            assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
            cluster.drain_and_stop_node(index).await;
            assert!((cluster.runtime.now() - start_time).as_secs() < 5);
            cluster.start_nodes([index]).await;
        }
        traffic.finish().await.assert_no_errors(1.5);
        assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
        sleep_seconds(20).await;
        cluster.assert_settled().await;
    }
}

#[lantern_virtual_time::test]
async fn nodes_that_restart_seconds_apart_keep_their_tenants() {
    let cluster = TestCluster::start(5, create_options(Layout::Shared)).await;
    Traffic::start(&cluster, 30).await.finish().await;
    let count_tenants =
        || [0, 1, 2, 3, 4].map(|index| cluster.get_metrics(index).open_tenant_count);
    let expected_counts = count_tenants();
    (0..5).for_each(|index| cluster.kill_node(index));
    for indexes in [0..3, 3..4, 4..5] {
        cluster.start_nodes(indexes).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    for index in 0..30 {
        assert_eq!(cluster.commit_row(0, &format!("tenant{index}"), "last").await.status, 200);
    }
    assert_eq!(count_tenants(), expected_counts);
}

/// Kills all nodes and restarts node 0, and then one of `restart_indexes` about every 1.6 s.
/// Returns the time from the start of node 0 until every tenant has committed.
async fn measure_outage_in_restarts(node_count: usize, restart_indexes: [usize; 9]) -> Duration {
    let cluster = TestCluster::start(node_count, create_options(Layout::Shared)).await;
    Traffic::start(&cluster, 30).await.finish().await;
    (0..node_count).for_each(|index| cluster.kill_node(index));
    let start_time = cluster.runtime.now();
    cluster.start_nodes([0]).await;
    let restarts = async {
        for index in restart_indexes {
            cluster.kill_node(index);
            cluster.start_nodes([index]).await;
        }
    };
    let commit_row = async |index| {
        while cluster.commit_row(0, &format!("tenant{index}"), "last").await.status != 200 {
            assert!((cluster.runtime.now() - start_time).as_secs() < 60, "tenant{index}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        cluster.runtime.now() - start_time
    };
    let ((), outages) = tokio::join!(restarts, join_all((0..30).map(commit_row)));
    outages.into_iter().max().unwrap()
}

#[lantern_virtual_time::test]
async fn p5_staggered_restarts_and_crash_loops_block_commits_for_at_most_10_seconds() {
    let outages = [
        measure_outage_in_restarts(10, [1, 2, 3, 4, 5, 6, 7, 8, 9]).await,
        measure_outage_in_restarts(3, [1; 9]).await,
    ];
    assert!(outages.iter().all(|outage| outage.as_secs() < 10), "{outages:?}");
}

#[lantern_virtual_time::test]
async fn new_nodes_take_their_share_and_give_it_back() {
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(3, options).await;
    let traffic = Traffic::start(&cluster, 120).await;
    cluster.start_nodes(3..6).await;
    traffic.set_ingress_nodes(0..6);
    sleep_seconds(35).await;
    for index in 0..6 {
        let tenant_count = cluster.get_metrics(index).open_tenant_count;
        assert!((15..=25).contains(&tenant_count), "node{index} has {tenant_count} tenants");
    }
    let move_count = cluster.sum_metric(|metrics| metrics.moves_total);
    assert!(move_count <= 70, "{move_count}");
    futures::future::join_all((3..6).map(|index| cluster.drain_and_stop_node(index))).await;
    sleep_seconds(3).await;
    traffic.set_ingress_nodes(0..3);
    traffic.finish().await.assert_no_errors(1.5);
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
}

#[lantern_virtual_time::test]
async fn cursors_block_no_move_and_continue_or_expire_after_it() {
    const TENANT_COUNT: usize = 40;
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    let traffic = Traffic::start(&cluster, TENANT_COUNT).await;
    let read_page = async |index: usize, scan: Value| {
        let (tenant, query) = (format!("tenant{index}"), json!({"queries": [scan]}));
        cluster.send_request(0, &tenant, TenantOperation::Query, &query).await.unwrap()
    };
    let first_scan = json!({"type": "scan", "limit": 1});
    let first_pages =
        join_all((0..TENANT_COUNT).map(|index| read_page(index, first_scan.clone()))).await;
    cluster.start_nodes([1]).await;
    sleep_seconds(35).await;
    assert!(cluster.get_metrics(1).open_tenant_count >= TENANT_COUNT as u64 / 3);
    for (index, first_page) in first_pages.iter().enumerate() {
        let cursor = &first_page.body["results"][0]["next_cursor"];
        let page = read_page(index, json!({"type": "scan", "limit": 1, "cursor": cursor})).await;
        match page.status {
            200 => assert_eq!(page.body["position"], first_page.body["position"]),
            _ => {
                assert_eq!(page.body["error"]["code"], "snapshot_expired", "{page:?}");
                assert_eq!(page.owner, Some(1));
            }
        }
    }
    traffic.finish().await.assert_no_errors(1.5);
}

#[lantern_virtual_time::test]
async fn drained_cluster_restarts_without_a_takeover() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    Traffic::start(&cluster, 12).await.finish().await;
    futures::future::join_all((0..3).map(|index| cluster.drain_and_stop_node(index))).await;
    cluster.start_nodes(3..5).await;
    for index in 0..12 {
        assert_eq!(
            cluster.commit_row(3, &format!("tenant{index}"), "0").await.body["replayed"],
            true
        );
    }
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
}

#[lantern_virtual_time::test]
async fn shared_tail_stays_bounded_by_evenly_spread_checkpoints() {
    let options = NodeOptions { max_tail_segment_count: 400, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    let traffic = Traffic::start(&cluster, 60).await;
    let mut checkpoint_counts = Vec::new();
    for _ in 0..40 {
        sleep_seconds(1).await;
        let metrics = cluster.get_metrics(0);
        assert!(metrics.tail_segment_count <= 400, "{}", metrics.tail_segment_count);
        checkpoint_counts.push(metrics.tenant.checkpoint_count);
    }
    assert!(checkpoint_counts[39] >= 120, "{checkpoint_counts:?}");
    assert!(
        checkpoint_counts.windows(2).all(|pair| pair[1] - pair[0] <= 15),
        "{checkpoint_counts:?}"
    );
    traffic.finish().await.assert_no_errors(1.0);
}

#[lantern_virtual_time::test]
async fn layout_override_gives_one_tenant_its_own_stream() {
    let layout_overrides = [("hot".parse().unwrap(), Layout::Dedicated)].into();
    let options = NodeOptions { layout_overrides, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    for name in ["hot", "first", "second"] {
        cluster.create_tenant(0, name).await;
        cluster.commit_row(0, name, "row").await;
    }
    let keys = cluster.store.inspect_keys("streams/");
    let streams: Vec<_> = keys.iter().map(|key| key.rsplit_once('/').unwrap().0).collect();
    assert_eq!(streams.chunk_by(PartialEq::eq).count(), 2);
}

#[lantern_virtual_time::test]
async fn released_tenant_reopens_at_the_address_of_its_last_owner() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    Traffic::start(&cluster, 12).await.finish().await;
    cluster.drain_and_stop_node(0).await;
    cluster.start_nodes(0..3).await;
    for index in 0..12 {
        assert_eq!(cluster.commit_row(1, &format!("tenant{index}"), "0").await.owner, Some(0));
    }
}

#[lantern_virtual_time::test]
async fn uneven_but_light_load_moves_nothing() {
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(2, options).await;
    let _traffic = Traffic::start(&cluster, 40).await;
    for index in 0..600 {
        let commit_row =
            async |part| cluster.commit_row(0, "tenant0", &format!("{index}-{part}")).await;
        futures::future::join_all((0..4).map(commit_row)).await;
    }
    let nodes = cluster.get_node(0).node.get_cluster_status().await.nodes;
    let loads: Vec<_> = nodes.iter().map(|node| node.details.as_ref().unwrap().load).collect();
    assert!(loads[0].max(loads[1]) > 1.6 * loads[0].min(loads[1]), "{loads:?}");
    assert_eq!(cluster.sum_metric(|metrics| metrics.moves_total), 0);
}

#[lantern_virtual_time::test]
async fn slow_node_ends_with_fewer_tenants_and_then_nothing_moves() {
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(3, options).await;
    for (index, micros) in [8000, 1000, 1000].into_iter().enumerate() {
        cluster.get_node(index).process.set_poll_time(Duration::from_micros(micros));
    }
    let traffic = Traffic::start(&cluster, 45).await;
    let initial_count = cluster.get_metrics(0).open_tenant_count;
    let query = json!({"min_position": 0, "queries": [{"type": "count"}]});
    let query_tenant = async |index| {
        let tenant = format!("tenant{index}");
        let reply = cluster.send_request(1, &tenant, TenantOperation::Query, &query).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
    };
    let mut move_counts = Vec::new();
    for _ in 0..2 {
        for _ in 0..300 {
            let queries = futures::future::join_all((0..45).map(query_tenant));
            tokio::join!(queries, tokio::time::sleep(Duration::from_millis(333)));
        }
        move_counts.push(cluster.sum_metric(|metrics| metrics.moves_total));
    }
    let final_count = cluster.get_metrics(0).open_tenant_count;
    println!("{initial_count} tenants, then {final_count}; {move_counts:?} moves");
    assert!((1..=initial_count * 2 / 3).contains(&final_count));
    assert_eq!(move_counts, [initial_count - final_count; 2]);
    traffic.finish().await.assert_no_errors(1.5);
}
