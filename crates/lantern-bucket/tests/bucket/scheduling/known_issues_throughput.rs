//! Throughput that the scheduler does not reach. Each test is expected to fail.

use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn merges_keep_up_with_a_log_of_80_megabytes_a_second() {
    let rate = measure_merge_reads(80e6).await;
    assert!(rate >= 180e6, "known issue: merges read {rate} bytes a second");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn store_latency_above_2_seconds_does_not_stall_the_link() {
    const CONCURRENCY: usize = 100;
    // The result is 1 if no read waits for anything but the store.
    let measure_efficiency = async |latency_ms| {
        let mut profile = FaultProfile::NONE;
        (profile.read_latency.min_ms, profile.read_latency.max_ms) = (latency_ms, latency_ms);
        let (_, [bucket]) = open_nodes(profile);
        let run_load = || run_readers(&bucket, Priority::Query, "t", CONCURRENCY, 4096);
        // The scheduler has a minute to adapt.
        for _ in 0..3 {
            run_load().await;
        }
        run_load().await.reads_per_second * latency_ms / 1000.0 / CONCURRENCY as f64
    };
    assert!(measure_efficiency(500.0).await > 0.5);
    let efficiency = measure_efficiency(3000.0).await;
    assert!(efficiency > 0.5, "known issue: the efficiency is {efficiency:.2}");
}
