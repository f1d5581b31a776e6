//! Stalled shards of the bucket and starved hosts fail no live node. Times are virtual.

use std::time::Duration;

use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use lantern_runtime::Starvation;
use lantern_virtual_time::run_with_seed;

use super::start_loaded_cluster;
use crate::{
    captured_log::capture_warnings,
    harness::{TestCluster, create_options, read_seed, sleep_seconds},
    traffic::Traffic,
};

const BURSTS: Starvation = Starvation { pauses: None, ..Starvation::SEVERE };

/// Applies `fault` to a loaded cluster with each of `seed_count` seeds, and fails with all verdicts.
fn assert_no_verdicts(
    node_count: usize,
    tenant_count: usize,
    seed_count: u64,
    fault: impl AsyncFn(&TestCluster, u64),
) {
    let mut verdicts = Vec::new();
    for seed in (0..seed_count).map(|index| 1000 * read_seed() + index) {
        let run_fault = async {
            let options = create_options(Layout::Shared);
            let cluster = TestCluster::start_with_seed(node_count, options, seed).await;
            let traffic = Traffic::start(&cluster, tenant_count).await;
            sleep_seconds(3).await;
            fault(&cluster, seed).await;
            sleep_seconds(12).await;
            traffic.finish().await;
        };
        let warnings = run_with_seed(seed, capture_warnings("a member has failed", run_fault));
        verdicts.extend(warnings.first().map(|line| format!("seed {seed}: {line}")));
    }
    assert!(verdicts.is_empty(), "{} of {seed_count} seeds: {verdicts:#?}", verdicts.len());
}

async fn stall_two_shards(cluster: &TestCluster, seed: u64) {
    let first_index = seed as usize % 19;
    cluster.stall_shards(first_index..first_index + 2, Duration::from_secs(8)).await;
}

#[test]
fn two_stalled_shards_fail_no_node_of_a_busy_cluster() {
    assert_no_verdicts(8, 80, 12, stall_two_shards);
}

/// The idle nodes have no stall, so only their trials can show the fault.
#[test]
fn two_stalled_shards_fail_no_node_of_a_mostly_idle_cluster() {
    assert_no_verdicts(8, 3, 40, stall_two_shards);
}

/// The hosts lose CPU time before their first pause, because a pause without any sign is a failure.
#[test]
fn pauses_of_starved_hosts_fail_no_node() {
    assert_no_verdicts(6, 30, 4, async |cluster, seed| {
        let processes = [0, 1].map(|index| cluster.get_node(index).process);
        for (starvation, seconds) in [(BURSTS, 3), (Starvation::SEVERE, 90)] {
            for (process, index) in processes.iter().zip(0..) {
                process.start_starvation(starvation, 2 * seed + index);
            }
            sleep_seconds(seconds).await;
        }
        processes.iter().for_each(|process| process.stop_starvation());
    });
}

#[lantern_virtual_time::test]
async fn starved_node_that_stays_silent_or_fails_its_uploads_is_replaced() {
    for is_silent in [false, true] {
        let (cluster, traffic) = start_loaded_cluster(5, 1, Layout::Shared).await;
        let node = cluster.get_node(0);
        node.process.start_starvation(BURSTS, 1);
        sleep_seconds(10).await;
        if is_silent {
            node.process.pause();
        } else {
            let profile = FaultProfile { cut_upload_probability: 1.0, ..FaultProfile::STANDARD };
            node.store.set_client_profile(Some(profile));
        }
        sleep_seconds(20).await;
        traffic.finish().await.assert_taken_over(&[0], 10.0);
    }
}

#[lantern_virtual_time::test]
async fn pause_of_4_seconds_fails_a_node_only_without_a_recent_failure() {
    for (seconds_since_failure, expected_count) in [(10, 1), (40, 2)] {
        let (cluster, traffic) = start_loaded_cluster(5, 2, Layout::Shared).await;
        cluster.kill_node(0);
        sleep_seconds(seconds_since_failure).await;
        cluster.get_node(1).process.pause();
        sleep_seconds(4).await;
        cluster.get_node(1).process.resume();
        traffic.finish().await;
        let failures = cluster.get_node(2).node.get_cluster_status().await.failures;
        assert_eq!(failures.len(), expected_count, "{failures:?}");
    }
}

/// The fault of the node outlasts that of the bucket.
#[lantern_virtual_time::test]
async fn partial_failure_is_replaced_within_10_seconds_after_the_shards_resume() {
    let (cluster, traffic) = start_loaded_cluster(5, 1, Layout::Shared).await;
    let stall = cluster.stall_shards(0..5, Duration::from_secs(8));
    let fail_uploads = async {
        sleep_seconds(7).await;
        let profile = FaultProfile { cut_upload_probability: 1.0, ..FaultProfile::STANDARD };
        cluster.get_node(0).store.set_client_profile(Some(profile));
    };
    tokio::join!(biased; stall, fail_uploads);
    let resumption_time = cluster.runtime.now();
    traffic.finish().await;
    let outage = cluster.runtime.now() - resumption_time;
    assert!(outage < Duration::from_secs(10), "{outage:?}");
    assert_eq!(cluster.get_metrics(0).open_tenant_count, 0);
}
