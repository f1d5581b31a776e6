//! Crashes, pauses, partitions and bucket outages under load. Times are virtual.

mod audit_faults;
mod bucket_outage;
mod cold_restart;
mod crash_loop;
mod delayed_writes;
mod detection;
mod eviction_budget;
mod evidence;
mod false_verdicts;
mod lost_responses;
mod member_list;
mod partial_failures;
mod refused_connections;
mod stalls_under_load;
mod unreadable_keys;
mod zone_loss;

use std::{collections::BTreeSet, time::Duration};

use lantern_bucket::{Connectivity, FaultProfile};
use lantern_node::{Layout, NetworkConditions, NodeOptions};
use tokio::time::sleep;

use crate::{
    harness::{LAYOUTS, TestCluster, create_options, get_address, sleep_seconds},
    traffic::{Summary, Traffic},
};

/// Starts traffic that enters the cluster only through the nodes from `first_ingress_node` on.
pub async fn start_loaded_cluster(
    node_count: usize,
    first_ingress_node: usize,
    layout: Layout,
) -> (TestCluster, Traffic) {
    let cluster = TestCluster::start(node_count, create_options(layout)).await;
    let traffic = Traffic::start(&cluster, 6 * node_count).await;
    traffic.set_ingress_nodes(first_ingress_node..node_count);
    sleep_seconds(1).await;
    (cluster, traffic)
}

pub async fn finish_traffic(cluster: &TestCluster, traffic: Traffic) -> Summary {
    sleep_seconds(15).await;
    let summary = traffic.finish().await;
    sleep_seconds(30).await;
    cluster.assert_settled().await;
    summary
}

#[lantern_virtual_time::test]
async fn crash_moves_200_tenants_to_all_other_nodes_within_3_seconds() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let traffic = Traffic::start(&cluster, 200).await;
    cluster.start_nodes(1..6).await;
    traffic.set_ingress_nodes(1..6);
    sleep_seconds(30).await;
    assert!(cluster.get_metrics(0).tail_segment_count > 600);
    cluster.kill_node(0);
    sleep_seconds(4).await;
    let takeovers = cluster.get_node(1).node.get_cluster_status().await.recent_takeovers;
    assert_eq!(takeovers.len(), 200);
    println!("the last takeover: {:?}", takeovers[0]);
    let summary = finish_traffic(&cluster, traffic).await;
    summary.assert_taken_over(&[0], 3.0);
    summary.assert_no_errors(3.0);
    assert_eq!(summary.0.iter().map(|record| record.owners[1]).collect::<BTreeSet<_>>().len(), 5);
}

#[lantern_virtual_time::test]
async fn paused_node_is_replaced_and_takes_nothing_back() {
    for layout in LAYOUTS {
        let (cluster, traffic) = start_loaded_cluster(3, 1, layout).await;
        cluster.get_node(0).process.pause();
        sleep_seconds(30).await;
        cluster.get_node(0).process.resume();
        traffic.set_ingress_nodes(0..3);
        let summary = finish_traffic(&cluster, traffic).await;
        summary.assert_taken_over(&[0], 5.0);
        summary.assert_no_errors(5.0);
    }
}

#[lantern_virtual_time::test]
async fn short_pauses_and_a_pause_of_all_nodes_cause_no_takeover() {
    let (cluster, traffic) = start_loaded_cluster(3, 0, Layout::Shared).await;
    // Some of these start while a node waits for the bucket, which must not count as its loss.
    let all_pauses = (0..20).map(|index| (0..3, 3000 + index * 50));
    for (indexes, milliseconds) in [(0..1, 1200), (1..2, 1200)].into_iter().chain(all_pauses) {
        indexes.clone().for_each(|index| cluster.get_node(index).process.pause());
        sleep(Duration::from_millis(milliseconds)).await;
        indexes.for_each(|index| cluster.get_node(index).process.resume());
        sleep(Duration::from_millis(3330)).await;
    }
    finish_traffic(&cluster, traffic).await.assert_no_moves();
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
}

#[lantern_virtual_time::test]
async fn node_that_loses_its_peers_in_one_or_both_directions_is_replaced() {
    for (blocks_outgoing, blocks_incoming) in [(true, true), (true, false), (false, true)] {
        let (cluster, traffic) = start_loaded_cluster(3, 1, Layout::Shared).await;
        for peer in [1, 2].map(get_address) {
            if blocks_outgoing {
                cluster.network.block_link(&get_address(0), &peer);
            }
            if blocks_incoming {
                cluster.network.block_link(&peer, &get_address(0));
            }
        }
        sleep_seconds(40).await;
        assert!(!cluster.get_node(0).node.is_ready());
        cluster.network.heal_partitions();
        finish_traffic(&cluster, traffic).await.assert_taken_over(&[0], 5.0);
    }
}

#[lantern_virtual_time::test]
async fn isolated_node_sends_its_clients_away_and_moves_no_tenant_back() {
    for layout in LAYOUTS {
        let (cluster, traffic) = start_loaded_cluster(3, 0, layout).await;
        cluster.network.isolate_address(&get_address(0));
        sleep_seconds(3).await;
        assert!(!cluster.get_node(0).node.is_ready());
        sleep_seconds(40).await;
        cluster.network.heal_partitions();
        for record in finish_traffic(&cluster, traffic).await.0 {
            assert!(record.max_latency.as_secs() < 5, "{record:?}");
            assert_eq!(
                record.owners.len(),
                if record.owners[0] == 0 { 2 } else { 1 },
                "{record:?}"
            );
        }
    }
}

#[lantern_virtual_time::test]
async fn one_broken_link_is_bridged_by_a_third_node() {
    let (cluster, traffic) = start_loaded_cluster(3, 0, Layout::Shared).await;
    cluster.network.block_link(&get_address(0), &get_address(1));
    sleep_seconds(20).await;
    cluster.network.heal_partitions();
    let summary = finish_traffic(&cluster, traffic).await;
    summary.assert_no_moves();
    summary.assert_no_errors(3.0);
}

#[lantern_virtual_time::test]
async fn even_split_with_clients_on_both_sides_moves_the_tenants_of_one_side_once() {
    let (cluster, traffic) = start_loaded_cluster(2, 0, Layout::Shared).await;
    cluster.network.isolate_address(&get_address(0));
    sleep_seconds(30).await;
    let evicted_nodes =
        Vec::from_iter((0..2).filter(|index| !cluster.get_node(*index).node.is_ready()));
    assert_eq!(evicted_nodes.len(), 1);
    cluster.network.heal_partitions();
    for record in finish_traffic(&cluster, traffic).await.0 {
        let move_count = usize::from(record.owners[0] == evicted_nodes[0]);
        assert_eq!(record.owners.len(), 1 + move_count, "{record:?}");
        assert!(record.max_latency.as_secs() < 7, "{record:?}");
    }
}

#[lantern_virtual_time::test]
async fn even_split_moves_nothing_while_clients_reach_the_owner() {
    let cluster = TestCluster::start(2, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, "lab").await;
    cluster.network.isolate_address(&get_address(0));
    for index in 0..30 {
        sleep_seconds(1).await;
        assert_eq!(cluster.commit_row(owner, "lab", &index.to_string()).await.body["epoch"], 1);
        assert!((0..2).all(|index| cluster.get_node(index).node.is_ready()));
    }
}

/// A loop whose panic the node survived would leave it ready, but without that loop.
#[lantern_virtual_time::test]
async fn every_task_that_outlives_all_tenants_is_critical() {
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(2, options).await;
    Traffic::start(&cluster, 8).await.finish().await;
    sleep_seconds(1000).await;
    for index in 0..2 {
        assert_eq!(cluster.get_node(index).process.count_non_critical_tasks(), 0);
    }
}

#[lantern_virtual_time::test]
async fn node_that_loses_only_the_bucket_gives_up_its_tenants_and_still_forwards() {
    for layout in LAYOUTS {
        let (cluster, traffic) = start_loaded_cluster(3, 0, layout).await;
        cluster.get_node(0).store.set_connectivity(Connectivity::Unreachable);
        sleep_seconds(30).await;
        assert!(!cluster.get_node(0).node.is_ready());
        cluster.get_node(0).store.set_connectivity(Connectivity::Connected);
        let summary = finish_traffic(&cluster, traffic).await;
        summary.assert_taken_over(&[0], 5.0);
        summary.assert_no_errors(5.0);
    }
}

#[lantern_virtual_time::test]
async fn bucket_brown_out_starts_no_takeover() {
    for throttle_probability in [0.7, 0.95, 1.0] {
        let (cluster, traffic) = start_loaded_cluster(5, 0, Layout::Shared).await;
        cluster.store.set_profile(FaultProfile { throttle_probability, ..FaultProfile::STANDARD });
        sleep_seconds(40).await;
        cluster.store.set_profile(FaultProfile::STANDARD);
        finish_traffic(&cluster, traffic).await.assert_no_moves();
        assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
    }
}

#[lantern_virtual_time::test]
async fn successor_dies_at_each_phase_of_a_takeover() {
    for delay_milliseconds in [80, 200, 500, 1500, 1800] {
        let (cluster, traffic) = start_loaded_cluster(4, 2, Layout::Shared).await;
        cluster.kill_node(0);
        sleep(Duration::from_millis(delay_milliseconds)).await;
        cluster.kill_node(1);
        for record in finish_traffic(&cluster, traffic).await.0 {
            assert!(record.max_latency.as_secs() < 10 && record.owners.len() <= 3, "{record:?}");
        }
    }
}

#[lantern_virtual_time::test]
async fn three_nodes_lose_power_with_and_without_a_surviving_majority() {
    for (node_count, max_seconds) in [(7, 5.0), (4, 10.0)] {
        let (cluster, traffic) = start_loaded_cluster(node_count, 3, Layout::Shared).await;
        for index in 0..3 {
            cluster.network.isolate_address(&get_address(index));
            cluster.kill_node(index);
        }
        finish_traffic(&cluster, traffic).await.assert_taken_over(&[0, 1, 2], max_seconds);
    }
}

#[lantern_virtual_time::test]
async fn all_nodes_restart_with_empty_disks_at_old_or_new_addresses() {
    for (layout, indexes) in
        [(Layout::Dedicated, 0..3), (Layout::Shared, 0..3), (Layout::Shared, 3..6)]
    {
        let (cluster, traffic) = start_loaded_cluster(3, 0, layout).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        cluster.start_nodes(indexes.clone()).await;
        traffic.set_ingress_nodes(indexes);
        for record in finish_traffic(&cluster, traffic).await.0 {
            assert!(record.max_latency.as_secs() < 10 && record.owners.len() <= 2, "{record:?}");
        }
    }
}

#[lantern_virtual_time::test]
async fn each_of_fifteen_nodes_that_restart_together_keeps_its_tenants() {
    let (cluster, traffic) = start_loaded_cluster(15, 0, Layout::Shared).await;
    (0..15).for_each(|index| cluster.kill_node(index));
    cluster.start_nodes(0..15).await;
    for record in finish_traffic(&cluster, traffic).await.0 {
        assert!(record.max_latency.as_secs() < 7 && record.owners.len() == 1, "{record:?}");
    }
}

#[lantern_virtual_time::test]
async fn tails_of_a_dead_node_are_collected_without_any_request() {
    for layout in LAYOUTS {
        let (cluster, traffic) = start_loaded_cluster(3, 0, layout).await;
        traffic.finish().await;
        cluster.kill_node(0);
        sleep_seconds(400).await;
        cluster.assert_settled().await;
        assert_eq!(cluster.sum_metric(|metrics| metrics.open_tenant_count), 0);
        // Only its trim and the seals of its fence may remain of a stream.
        let keys = cluster.store.inspect_keys("streams/");
        let streams: Vec<_> = keys.iter().map(|key| key.rsplit_once('/').unwrap().0).collect();
        let max_count = if layout == Layout::Shared { 4 } else { 2 };
        assert!(streams.chunk_by(PartialEq::eq).all(|keys| keys.len() <= max_count), "{keys:?}");
        for key in keys.iter().filter(|key| !key.ends_with("/trim")) {
            assert!(cluster.store.inspect_object(key).unwrap().starts_with(b"LNSL"), "{key}");
        }
    }
}

#[lantern_virtual_time::test]
async fn hostile_bucket_and_connection_resets_lose_and_repeat_nothing() {
    for layout in LAYOUTS {
        let (cluster, traffic) = start_loaded_cluster(4, 1, layout).await;
        cluster.store.set_profile(FaultProfile::HOSTILE);
        let conditions = NetworkConditions { reset_probability: 0.05, ..Default::default() };
        cluster.network.set_conditions(conditions);
        sleep_seconds(10).await;
        cluster.kill_node(0);
        sleep_seconds(20).await;
        cluster.network.set_conditions(NetworkConditions::default());
        for record in finish_traffic(&cluster, traffic).await.0 {
            assert_eq!(
                record.owners.len(),
                if record.owners[0] == 0 { 2 } else { 1 },
                "{record:?}"
            );
        }
    }
}

#[lantern_virtual_time::test]
async fn failing_writes_replace_one_node_but_not_all() {
    let profile = FaultProfile { cut_upload_probability: 1.0, ..FaultProfile::STANDARD };
    let (cluster, traffic) = start_loaded_cluster(3, 0, Layout::Shared).await;
    cluster.store.set_profile(profile);
    sleep_seconds(15).await;
    cluster.store.set_profile(FaultProfile::STANDARD);
    finish_traffic(&cluster, traffic).await.assert_no_moves();
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);

    let (cluster, traffic) = start_loaded_cluster(3, 0, Layout::Shared).await;
    cluster.get_node(0).store.set_client_profile(Some(profile));
    sleep_seconds(30).await;
    assert!(!cluster.get_node(0).node.is_ready());
    cluster.get_node(0).store.set_client_profile(None);
    finish_traffic(&cluster, traffic).await.assert_taken_over(&[0], 6.0);
}

#[lantern_virtual_time::test]
async fn congested_network_lengthens_the_timeout_instead_of_moving_tenants() {
    let (cluster, traffic) = start_loaded_cluster(5, 0, Layout::Shared).await;
    for milliseconds in [400, 1500] {
        let (min_delay, max_delay) =
            (Duration::from_millis(300), Duration::from_millis(milliseconds));
        cluster.network.set_conditions(NetworkConditions {
            min_delay,
            max_delay,
            ..Default::default()
        });
        sleep_seconds(20).await;
    }
    cluster.network.set_conditions(NetworkConditions::default());
    finish_traffic(&cluster, traffic).await.assert_no_moves();
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
}

#[lantern_virtual_time::test]
async fn majority_that_pauses_after_congestion_is_replaced_well_within_10_seconds() {
    let (cluster, traffic) = start_loaded_cluster(4, 3, Layout::Shared).await;
    cluster.get_node(0).process.pause();
    sleep(Duration::from_millis(1100)).await;
    cluster.get_node(0).process.resume();
    sleep_seconds(2).await;
    (0..3).for_each(|index| cluster.get_node(index).process.pause());
    sleep_seconds(12).await;
    (0..3).for_each(|index| cluster.get_node(index).process.resume());
    finish_traffic(&cluster, traffic).await.assert_taken_over(&[0, 1, 2], 8.0);
}
