//! Failure detection under faults that affect only some requests or links.

use std::time::Duration;

use futures::future::join_all;
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use tokio::time::{Instant, sleep};

use crate::{
    failures::start_loaded_cluster,
    harness::{TestCluster, create_options, get_address, sleep_seconds},
    traffic::Traffic,
};

const MAX_OUTAGE: Duration = Duration::from_secs(10);

async fn measure_max_latency(traffic: Traffic) -> Duration {
    traffic.finish().await.0.iter().map(|record| record.max_latency).max().unwrap()
}

#[lantern_virtual_time::test]
async fn owner_with_slow_bucket_reads_commits_or_is_replaced() {
    let measure_outage = async |latency_ms, slow_node_count| {
        let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
        let owner = cluster.create_tenant(0, "lab").await;
        sleep_seconds(6).await;
        let mut profile = FaultProfile { throttle_probability: 0.0, ..FaultProfile::STANDARD };
        (profile.read_latency.min_ms, profile.read_latency.max_ms) = (latency_ms, latency_ms);
        for offset in 0..slow_node_count {
            cluster.get_node((owner + offset) % 3).store.set_client_profile(Some(profile));
        }
        // The load is an open loop, so successful PUTs keep the owner from reporting a stall.
        let send_commit = async |index: u32| {
            sleep(Duration::from_millis(200) * index).await;
            let reply = cluster.commit_row((owner + 1) % 3, "lab", &index.to_string()).await;
            (reply.status == 200).then(Instant::now)
        };
        let mut times = vec![Instant::now()];
        times.extend(join_all((0..300).map(send_commit)).await.into_iter().flatten());
        times.push(Instant::now());
        times.sort();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    };
    let slow_owners = [1800.0, 2100.0, 3000.0, 3900.0, 4500.0, 5500.0, 30_000.0].map(|ms| (ms, 1));
    for (latency_ms, node_count) in slow_owners.into_iter().chain([(2100.0, 3), (4500.0, 3)]) {
        let outage = measure_outage(latency_ms, node_count).await;
        assert!(
            outage < MAX_OUTAGE,
            "{latency_ms} ms on {node_count} nodes: no acknowledgement for {outage:?}"
        );
    }
}

#[lantern_virtual_time::test]
async fn node_without_outbound_connections_serves_every_tenant_or_is_unready() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    cluster.start_nodes(1..4).await;
    assert_eq!(cluster.commit_row(3, "lab", "before").await.status, 200);
    cluster.network.block_outbound_connections(&get_address(3));
    sleep_seconds(20).await;
    let reply = cluster.commit_row(3, "lab", "after").await;
    let is_ready = cluster.get_node(3).node.is_ready();
    assert!(reply.status == 200 || !is_ready, "a ready node answers {reply:?}");
}

#[lantern_virtual_time::test]
async fn node_without_outbound_connections_evicts_no_healthy_node() {
    let (cluster, _traffic) = start_loaded_cluster(3, 0, Layout::Shared).await;
    let get_readiness = || [1, 2].map(|index| cluster.get_node(index).node.is_ready());
    assert_eq!(get_readiness(), [true; 2]);
    cluster.network.block_outbound_connections(&get_address(0));
    for _ in 0..30 {
        sleep_seconds(1).await;
        assert_eq!(get_readiness(), [true; 2], "the majority is evicted");
    }
}

#[lantern_virtual_time::test]
async fn restarted_node_becomes_ready_despite_one_blocked_link() {
    let is_ready_after_restart = async |is_link_blocked| {
        let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
        cluster.create_tenant(0, "lab").await;
        if is_link_blocked {
            cluster.network.block_link(&get_address(0), &get_address(1));
            cluster.network.block_link(&get_address(1), &get_address(0));
        }
        sleep_seconds(10).await;
        assert!((0..3).all(|index| cluster.get_node(index).node.is_ready()));
        cluster.drain_and_stop_node(0).await;
        cluster.start_nodes([0]).await;
        sleep_seconds(120).await;
        assert_eq!(cluster.commit_row(0, "lab", "row").await.status, 200);
        let verdict = cluster.get_node(2).node.get_cluster_status().await.verdict;
        assert_eq!(verdict.reason.contains("cannot reach node"), is_link_blocked, "{verdict:?}");
        cluster.get_node(0).node.is_ready()
    };
    assert!(is_ready_after_restart(false).await);
    assert!(is_ready_after_restart(true).await, "the node is unready after 120 s");
}

#[lantern_virtual_time::test]
async fn brownout_of_delayed_writes_starts_no_takeover() {
    let count_takeovers = async |profile| {
        let (cluster, _traffic) = start_loaded_cluster(5, 0, Layout::Shared).await;
        cluster.store.set_profile(profile);
        sleep_seconds(100).await;
        cluster.store.set_profile(FaultProfile::STANDARD);
        cluster.sum_metric(|metrics| metrics.takeovers_total)
    };
    let standard = FaultProfile::STANDARD;
    assert_eq!(count_takeovers(standard).await, 0);
    for held_write_probability in [0.7, 0.6, 0.8, 0.3, 0.4, 0.5, 0.9, 0.97] {
        let count = count_takeovers(FaultProfile { held_write_probability, ..standard }).await;
        assert_eq!(count, 0, "takeovers at {held_write_probability}");
    }
}

#[lantern_virtual_time::test]
async fn full_restart_meets_the_bound_with_one_write_a_second_to_each_key() {
    let measure_outage = async |key_write_interval_ms, seed| {
        let cluster = TestCluster::start_with_seed(15, create_options(Layout::Shared), seed).await;
        let traffic = Traffic::start(&cluster, 90).await;
        cluster.store.set_profile(FaultProfile { key_write_interval_ms, ..FaultProfile::STANDARD });
        (0..15).for_each(|index| cluster.kill_node(index));
        cluster.start_nodes(0..15).await;
        sleep_seconds(15).await;
        measure_max_latency(traffic).await
    };
    assert!(measure_outage(0.0, 1).await < MAX_OUTAGE);
    for seed in 1..=10 {
        let outage = measure_outage(1000.0, seed).await;
        assert!(outage < MAX_OUTAGE, "seed {seed}: a commit took {outage:?}");
    }
}

#[lantern_virtual_time::test]
async fn evicted_node_rejoins_after_a_lost_database_id_was_replaced() {
    for pause_seconds in [12, 600] {
        let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
        cluster.create_tenant(0, "lab").await;
        cluster.store.overwrite_object("cluster/id", None);
        cluster.drain_and_stop_node(0).await;
        cluster.start_nodes([0]).await;
        cluster.get_node(1).process.pause();
        sleep_seconds(pause_seconds).await;
        cluster.get_node(1).process.resume();
        sleep_seconds(10).await;
        assert!(cluster.get_node(1).node.is_ready(), "after {pause_seconds} s");
        assert_eq!(cluster.commit_row(1, "lab", "row").await.status, 200);
    }
}
