//! A transfer whose bytes move is neither repeated nor timed out, and one that has stopped is repeated soon.

use std::time::Duration;

use futures::future::join_all;
use lantern_bucket::{Bucket, Connectivity, FaultProfile, MemoryBucket, Priority};
use lantern_runtime::{Runtime, SimulatedProcess};
use tokio::time::{Instant, sleep};

use crate::open_bucket;

const PRIORITIES: [Priority; 3] = [Priority::Blob, Priority::Checkpoint, Priority::Background];

fn limit_link(link_bytes_per_second: f64) -> FaultProfile {
    FaultProfile { link_bytes_per_second, throttle_probability: 0.0, ..FaultProfile::STANDARD }
}

async fn upload_object(bucket: &Bucket, index: usize, size: usize, priority: Priority) {
    bucket.create_unique(&index.to_string(), vec![0; size], priority).await.unwrap();
}

#[lantern_virtual_time::test]
async fn objects_cross_a_link_of_any_rate_once() {
    for (seed, rate) in (0..).zip([100e3, 500e3, 1.25e6, 12.5e6]) {
        for (size, priority) in [(16 << 20, Priority::Background), (2 << 20, Priority::Blob)] {
            let (store, bucket) = open_bucket(limit_link(rate), seed);
            join_all((0..3).map(|index| upload_object(&bucket, index, size, priority))).await;
            for key in ["0", "1"] {
                bucket.get(key, priority).await.unwrap().unwrap();
            }
            let statistics = store.get_statistics();
            let counts = [statistics.bytes_in, statistics.bytes_out].map(|sum| sum / size as u64);
            assert_eq!(counts, [3, 2], "{size} bytes at {rate} bytes a second");
        }
    }
}

#[lantern_virtual_time::test]
async fn idle_process_repeats_a_lost_upload_within_3_seconds_of_the_outage() {
    for (seed, priority) in (0..30).zip(PRIORITIES.into_iter().cycle()) {
        let (store, bucket) = open_bucket(FaultProfile::STANDARD, seed);
        upload_object(&bucket, 0, 100, Priority::Log).await;
        store.set_connectivity(Connectivity::Unreachable);
        let end_outage = async {
            sleep(Duration::from_secs(1)).await;
            store.set_connectivity(Connectivity::Connected);
            Instant::now()
        };
        let ((), end_time) = tokio::join!(upload_object(&bucket, 1, 2 << 20, priority), end_outage);
        assert!(end_time.elapsed().as_secs() < 3, "seed {seed}: {:?}", end_time.elapsed());
    }
}

#[lantern_virtual_time::test]
async fn uploads_through_a_buffering_proxy_are_sent_once_after_the_first_ones() {
    for (rate, priority) in [500e3, 2e6, 12.5e6]
        .into_iter()
        .flat_map(|rate| PRIORITIES.map(|priority| (rate, priority)))
    {
        let store = MemoryBucket::new(limit_link(rate), 1).with_buffering_proxy();
        let bucket = store.open_bucket(&Runtime::new_simulated(1));
        for index in 0..30 {
            upload_object(&bucket, index, 2 << 20, priority).await;
        }
        let hedge_count = bucket.get_metrics().hedge_count;
        assert!(hedge_count < 10, "{priority:?} at {rate} bytes a second: {hedge_count} hedges");
    }
}

#[lantern_virtual_time::test]
async fn connection_that_is_much_slower_than_later_ones_gets_a_hedge() {
    let (store, bucket) = open_bucket(FaultProfile::STANDARD, 1);
    store.set_profile(FaultProfile { bytes_per_second: 20e3, ..limit_link(0.0) });
    let upload_others = async {
        sleep(Duration::from_millis(10)).await;
        store.set_profile(limit_link(0.0));
        upload_object(&bucket, 1, 1 << 20, Priority::Blob).await;
    };
    let start_time = Instant::now();
    tokio::join!(upload_object(&bucket, 0, 1 << 20, Priority::Blob), upload_others);
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
}

#[lantern_virtual_time::test]
async fn only_the_link_and_not_the_store_makes_a_link_slow() {
    let mut slow_store = limit_link(0.0);
    (slow_store.write_latency.min_ms, slow_store.write_latency.max_ms) = (1500.0, 1500.0);
    let (store, bucket) = open_bucket(slow_store, 1);
    let cases = [(slow_store, false), (limit_link(12.5e6), true), (limit_link(1e9), false)];
    for (index, (profile, expected)) in cases.into_iter().enumerate() {
        store.set_profile(profile);
        upload_object(&bucket, index, 8 << 20, Priority::Checkpoint).await;
        assert_eq!(bucket.is_link_slow(), expected, "{profile:?}");
    }
}

/// A hedge is overdue after about 0.7 s, and times out 1.7 s later.
#[lantern_virtual_time::test]
async fn download_is_pending_while_its_hedge_is_overdue_and_after_its_timeout() {
    for (wait_ms, is_pending_after_cancellation) in [(1500, false), (3000, true)] {
        let (store, bucket) = open_bucket(limit_link(0.0), 1);
        upload_object(&bucket, 0, 5000, Priority::Log).await;
        store.set_transfer_limits(u64::MAX, 2800);
        let pending = tokio::select! {
            result = bucket.get("0", Priority::Log) => panic!("{result:?}"),
            pending = async {
                sleep(Duration::from_millis(wait_ms)).await;
                bucket.get_health().pending_download
            } => pending.unwrap(),
        };
        assert!(pending.age > Duration::from_millis(wait_ms - 1000), "{pending:?}");
        let is_pending = bucket.get_health().pending_download.is_some();
        assert_eq!(is_pending, is_pending_after_cancellation, "after {wait_ms} ms");
    }
}

/// Returns a bucket whose process samples its timer delay, as a node does.
fn open_sampled_bucket(process: &SimulatedProcess) -> (MemoryBucket, Bucket) {
    let (store, runtime) = (MemoryBucket::new(limit_link(0.0), 1), process.get_runtime());
    let bucket = store.open_bucket(&runtime);
    process.get_runtime().spawn(async move {
        loop {
            runtime.sample_timer_delay().await;
        }
    });
    (store, bucket)
}

/// Starts `upload_count` uploads of `size` bytes in `process`, and pauses it for 3 s while they run.
async fn pause_during_uploads(
    process: &SimulatedProcess,
    bucket: &Bucket,
    upload_count: usize,
    size: usize,
) {
    let uploads = Vec::from_iter((0..upload_count).map(|index| {
        let bucket = bucket.clone();
        let upload = async move { upload_object(&bucket, index, size, Priority::Checkpoint).await };
        process.get_runtime().spawn(upload)
    }));
    sleep(Duration::from_millis(5)).await;
    process.pause();
    sleep(Duration::from_secs(3)).await;
    process.resume();
    join_all(uploads).await;
}

#[lantern_virtual_time::test]
async fn pause_does_not_shrink_the_upload_window() {
    let process = SimulatedProcess::new(1);
    let (_store, bucket) = open_sampled_bucket(&process);
    let initial_window_bytes = bucket.get_upload_window_bytes();
    pause_during_uploads(&process, &bucket, 30, 60_000).await;
    let window_bytes = bucket.get_upload_window_bytes();
    assert!(window_bytes >= initial_window_bytes, "{window_bytes} < {initial_window_bytes}");
}

#[lantern_virtual_time::test]
async fn slow_link_is_judged_only_after_the_starvation_has_ended() {
    let process = SimulatedProcess::new(1);
    let (store, bucket) = open_sampled_bucket(&process);
    pause_during_uploads(&process, &bucket, 0, 0).await;
    store.set_profile(limit_link(12.5e6));
    for (index, expected) in [false, true].into_iter().enumerate() {
        upload_object(&bucket, index, 8 << 20, Priority::Checkpoint).await;
        assert_eq!(bucket.is_link_slow(), expected);
        sleep(Duration::from_secs(20)).await;
    }
}
