//! A scenario on a `TestCluster` repeats exactly, so that any failure can be replayed.

use std::pin::pin;

use lantern_bucket::{FaultProfile, simulated::StoreStatistics};
use lantern_node::{Layout, NodeOptions};
use lantern_virtual_time::{Fingerprint, run_with_fingerprint};

use crate::{
    harness::{TestCluster, create_options, sleep_seconds},
    traffic::Traffic,
};

/// Commits on a hostile bucket while one node crashes and restarts, one pauses and one is partitioned.
async fn run_faults() -> StoreStatistics {
    let directory = tempfile::tempdir().unwrap();
    let cache_directory = Some(directory.path().to_owned());
    let options = NodeOptions { cache_directory, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(4, options).await;
    let traffic = Traffic::start(&cluster, 20).await;
    traffic.set_ingress_nodes([0]);
    cluster.store.set_profile(FaultProfile::HOSTILE);
    cluster.kill_node(1);
    sleep_seconds(15).await;
    cluster.start_nodes([1]).await;
    cluster.get_node(2).process.pause();
    sleep_seconds(15).await;
    cluster.get_node(2).process.resume();
    cluster.network.isolate_address("node3");
    sleep_seconds(15).await;
    cluster.network.heal_partitions();
    cluster.store.set_profile(FaultProfile::STANDARD);
    sleep_seconds(15).await;
    traffic.finish().await;
    cluster.store.get_statistics()
}

fn run_scenario(scheduler_seed: u64) -> (StoreStatistics, Fingerprint) {
    run_with_fingerprint(scheduler_seed, pin!(run_faults()))
}

#[test]
fn faulty_scenario_repeats_exactly() {
    let first_run = run_scenario(0);
    assert_eq!(run_scenario(0), first_run);
    assert_ne!(run_scenario(1), first_run, "the scheduler's seed has no effect on the scenario");
}
