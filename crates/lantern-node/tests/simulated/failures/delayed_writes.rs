//! The evidence on which a member fails while the store delays a share of all writes.

use std::time::Duration;

use bytes::Bytes;
use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_cluster::{Health, MemoryNetwork};
use lantern_node::Layout;
use lantern_virtual_time::run_with_seed;
use tokio::time::sleep;

use super::detection::start_member;
use crate::{
    harness::{TestCluster, create_options, sleep_seconds},
    traffic::Traffic,
};

const SEGMENT_BYTES: usize = 200;

/// Starts a writer of ten segments a second and two idle witnesses. Returns whether the writer fails
/// within 8 s, once the store delays `held_write_probability` of all writes. The first upload after that
/// has `first_upload_bytes`.
async fn is_writer_failed(
    seed: u64,
    held_write_probability: f64,
    first_upload_bytes: usize,
) -> bool {
    let (store, network) =
        (MemoryBucket::new(FaultProfile::STANDARD, seed), MemoryNetwork::new(seed));
    let (writer, _, bucket) = start_member(&store, &network, 1).await;
    let (witness, ..) = start_member(&store, &network, 2).await;
    start_member(&store, &network, 3).await;
    sleep_seconds(6).await;
    store.set_profile(FaultProfile { held_write_probability, ..FaultProfile::STANDARD });
    for index in 0..80 {
        let size = if index == 0 { first_upload_bytes } else { SEGMENT_BYTES };
        let (bucket, segment) = (bucket.clone(), Bytes::from(vec![0; size]));
        bucket.get_runtime().clone().spawn(async move {
            bucket.try_create(&format!("segments/{index}"), segment, Priority::Segment).await
        });
        sleep(Duration::from_millis(100)).await;
        if witness.get_view().get_health(writer.get_local().id) != Health::Healthy {
            return true;
        }
    }
    false
}

#[test]
fn idle_witnesses_do_not_fail_a_writer_when_a_brownout_starts() {
    for held_write_probability in [0.5, 0.6, 0.7] {
        for seed in 1..=30 {
            let is_failed =
                run_with_seed(seed, is_writer_failed(seed, held_write_probability, SEGMENT_BYTES));
            assert!(!is_failed, "seed {seed}, held_write_probability {held_write_probability}");
        }
    }
}

#[test]
fn idle_witnesses_do_not_fail_a_writer_with_one_large_upload() {
    for seed in 1..=1000 {
        let is_failed = run_with_seed(seed, is_writer_failed(seed, 0.4, 100_000));
        assert!(!is_failed, "the writer has failed with seed {seed}");
    }
}

/// Delays 70% of the writes of one of five nodes for `seconds`. Returns the number of takeovers and
/// the longest latency of a commit.
async fn delay_writes_of_one_node(seed: u64, seconds: u64) -> (u64, Duration) {
    let cluster = TestCluster::start_with_seed(5, create_options(Layout::Shared), seed).await;
    let traffic = Traffic::start(&cluster, 30).await;
    sleep_seconds(10).await;
    let store = cluster.get_node(0).store;
    store.set_client_profile(Some(FaultProfile {
        held_write_probability: 0.7,
        ..FaultProfile::STANDARD
    }));
    sleep_seconds(seconds).await;
    store.set_client_profile(None);
    let takeover_count = cluster.sum_metric(|metrics| metrics.takeovers_total);
    let records = traffic.finish().await.0;
    (takeover_count, records.iter().map(|record| record.max_latency).max().unwrap())
}

#[test]
fn only_node_with_delayed_writes_is_replaced() {
    for seed in 1..=3 {
        let (takeover_count, _) = run_with_seed(seed, delay_writes_of_one_node(seed, 60));
        assert!(takeover_count > 0, "no takeover with seed {seed}");
    }
}

#[test]
fn only_node_with_delayed_writes_delays_no_commit_by_10_seconds() {
    for seed in 1..=200 {
        let (_, latency) = run_with_seed(seed, delay_writes_of_one_node(seed, 15));
        assert!(latency < Duration::from_secs(10), "a commit took {latency:?} with seed {seed}");
    }
}
