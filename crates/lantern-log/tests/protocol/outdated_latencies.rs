//! A period of long latencies must not delay the resends of segments that a later outage has lost.

use std::time::Duration;

use lantern_bucket::simulated::{Connectivity, FaultProfile, Latency, MemoryBucket};
use lantern_log::TenantLog;
use tokio::time::{sleep, timeout};

use crate::harness::*;

async fn append_for_seconds(log: &TenantLog, seconds: u64) {
    for _ in 0..20 * seconds {
        append_text(log, "a");
        sleep(Duration::from_millis(50)).await;
    }
}

/// Ends the outage of `node` after 3 s. Half of the requests that it has held get no response.
/// Returns whether the confirmation of all records then takes longer than [`SETTLE_TIME`].
async fn is_stalled_after_outage(bucket: &MemoryBucket, node: &TestNode, log: &TenantLog) -> bool {
    append_for_seconds(log, 3).await;
    bucket.set_profile(FaultProfile::STANDARD);
    node.backend.bucket.set_connectivity(Connectivity::Connected);
    let is_stalled = is_blocked(log.wait_confirmed(log.get_last_position())).await;
    let confirmation = log.wait_confirmed(log.get_last_position());
    timeout(Duration::from_secs(60), confirmation).await.unwrap().unwrap();
    is_stalled
}

#[lantern_virtual_time::test]
async fn writer_resumes_soon_after_a_pause_and_an_outage() {
    for seed in 1..=8 {
        let bucket = MemoryBucket::new(FaultProfile::STANDARD, seed);
        let [node] = start_nodes(&bucket);
        let log = node.create_tenant("t").await;
        // The responses to many segments arrive during the pause.
        let write_latency = Latency { median_ms: 250.0, sigma: 0.0, min_ms: 0.0, max_ms: 250.0 };
        bucket.set_profile(FaultProfile { write_latency, ..FaultProfile::STANDARD });
        for _ in 0..200 {
            append_text(&log, "a");
            sleep(Duration::from_millis(10)).await;
        }
        node.process.pause();
        sleep(Duration::from_secs(15)).await;
        node.backend.bucket.set_connectivity(Connectivity::Unreachable);
        node.process.resume();
        assert!(!is_stalled_after_outage(&bucket, &node, &log).await, "seed {seed}");
    }
}

async fn is_stalled_after_a_slow_store_and_an_outage(seed: u64) -> bool {
    let bucket = MemoryBucket::new(FaultProfile::STANDARD, seed);
    let [node] = start_nodes(&bucket);
    let log = node.create_tenant("t").await;
    let write_latency = Latency { median_ms: 8000.0, sigma: 0.0, min_ms: 0.0, max_ms: 8000.0 };
    bucket.set_profile(FaultProfile { write_latency, ..FaultProfile::STANDARD });
    append_for_seconds(&log, 120).await;
    node.backend.bucket.set_connectivity(Connectivity::Unreachable);
    append_for_seconds(&log, 9).await;
    is_stalled_after_outage(&bucket, &node, &log).await
}

#[lantern_virtual_time::test]
async fn writer_resumes_soon_after_a_slow_store_and_an_outage() {
    for seed in 1..=1000 {
        assert!(!is_stalled_after_a_slow_store_and_an_outage(seed).await, "seed {seed}");
    }
}
