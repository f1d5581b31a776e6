//! Slow links, and stores on which concurrent PUTs of one key interfere.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lantern_bucket::simulated::{Connectivity, FaultProfile, MemoryBucket};
use lantern_log::{LogOptions, TenantLog};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::*;

const RECORDS_PER_SECOND: u64 = 100;

const MUTUAL_CONFLICTS: FaultProfile =
    FaultProfile { mutual_conflict_probability: 1.0, ..FaultProfile::STANDARD };
const KEY_WRITE_LIMIT: FaultProfile =
    FaultProfile { key_write_interval_ms: 1000.0, ..FaultProfile::STANDARD };

fn create_direct_and_proxied_buckets() -> [MemoryBucket; 2] {
    let create_bucket = || MemoryBucket::new(FaultProfile::STANDARD, 1);
    [create_bucket(), create_bucket().with_buffering_proxy()]
}

/// Appends to each log for `seconds`, and returns the confirmed records as a share of the appended.
async fn measure_goodput(logs: &[TenantLog], record_bytes: usize, seconds: u64) -> f64 {
    let count_confirmed = || logs.iter().map(|log| log.get_confirmed_position().0).sum::<u64>();
    let (record, initial_count) = (Bytes::from(vec![0; record_bytes]), count_confirmed());
    for _ in 0..seconds * RECORDS_PER_SECOND {
        for log in logs {
            log.append(record.clone()).unwrap();
        }
        sleep(Duration::from_millis(1000 / RECORDS_PER_SECOND)).await;
    }
    let appended_count = seconds * RECORDS_PER_SECOND * logs.len() as u64;
    (count_confirmed() - initial_count) as f64 / appended_count as f64
}

/// Returns the goodput, and the PUTs for each segment.
async fn measure_puts(node: &TestNode, log: &TenantLog, seconds: u64) -> (f64, f64) {
    let count_requests =
        || (node.bucket.get_metrics().requests.put, node.log.get_counters().segment_count);
    let before = count_requests();
    let goodput = measure_goodput(std::slice::from_ref(log), 100, seconds).await;
    let after = count_requests();
    (goodput, (after.0 - before.0) as f64 / (after.1 - before.1) as f64)
}

#[lantern_virtual_time::test]
async fn backlog_drains_through_a_link_of_twice_the_commit_rate() {
    let cases = [(1000, 5), (20_000, 5), (20_000, 0)].into_iter();
    for ((record_bytes, outage_seconds), bucket) in
        cases.flat_map(|case| create_direct_and_proxied_buckets().map(|bucket| (case, bucket)))
    {
        let nodes: [TestNode; 3] = start_nodes(&bucket);
        let creations =
            nodes.iter().zip(["t", "u", "v"]).map(|(node, name)| node.create_tenant(name));
        let logs = join_all(creations).await;
        let set_connectivity = |connectivity| {
            nodes.iter().for_each(|node| node.backend.bucket.set_connectivity(connectivity));
        };
        measure_goodput(&logs, record_bytes, 2).await;
        if outage_seconds > 0 {
            set_connectivity(Connectivity::Unreachable);
            measure_goodput(&logs, record_bytes, outage_seconds).await;
        }
        let bandwidth = (2 * 3 * RECORDS_PER_SECOND * record_bytes as u64) as f64;
        bucket.set_profile(FaultProfile {
            shared_link_bytes_per_second: bandwidth,
            ..FaultProfile::STANDARD
        });
        set_connectivity(Connectivity::Connected);

        let initial_bytes = bucket.get_statistics().bytes_in;
        let goodput = measure_goodput(&logs, record_bytes, 10).await;
        let offered_rate = (bucket.get_statistics().bytes_in - initial_bytes) as f64 / 10.0;
        let case = format!(
            "{record_bytes} bytes, {outage_seconds} s: goodput {goodput}, offered {offered_rate} of {bandwidth}"
        );
        println!("{case}");
        assert!(goodput >= 0.8 && offered_rate < 1.1 * bandwidth, "{case}");
        measure_goodput(&logs, record_bytes, 5).await;
        for log in &logs {
            let backlog = log.get_last_position().0 - log.get_confirmed_position().0;
            assert!(backlog < RECORDS_PER_SECOND, "{case}: {backlog} records are unconfirmed");
        }
    }
}

#[lantern_virtual_time::test]
async fn link_that_is_slower_than_the_commits_carries_records_and_few_duplicates() {
    // A proxy hides that the first segments still move, so their resends occupy the link for longer.
    for (capacity, (bucket, seconds)) in [0.5, 0.05].into_iter().flat_map(|capacity| {
        create_direct_and_proxied_buckets()
            .into_iter()
            .zip([90, 180])
            .map(move |case| (capacity, case))
    }) {
        let options =
            LogOptions { max_tenant_unconfirmed_bytes: u64::MAX, ..LogOptions::default() };
        let node = TestNode::start(&bucket, 1, options);
        let logs = [node.create_tenant("t").await];
        measure_goodput(&logs, 20_000, 2).await;
        let link_bytes_per_second = capacity * 20_000.0 * RECORDS_PER_SECOND as f64;
        bucket.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
        // The copies that are sent before the first late response occupy the slower link for 10 s.
        let goodput = measure_goodput(&logs, 20_000, seconds).await;
        println!("goodput {goodput} of {capacity}");
        assert!(goodput >= 0.8 * capacity, "goodput {goodput} of {capacity}");
    }
}

#[lantern_virtual_time::test]
async fn takeover_on_a_slow_link_downloads_the_tail_once() {
    let (link_bytes_per_second, tail_bytes) = (12.5e6, 96 << 20);
    for segment_bytes in [256 << 10, 8 << 20] {
        let bucket = MemoryBucket::default();
        let mut options = LogOptions::default();
        options.shared_policy.max_segment_bytes = segment_bytes;
        let [old, new] = [1, 2].map(|id| TestNode::start(&bucket, id, options.clone()));
        let (log, record) = (old.create_tenant("t").await, Bytes::from(vec![0; 256 << 10]));
        for _ in 0..tail_bytes / record.len() {
            log.append(record.clone()).unwrap();
        }
        log.wait_confirmed(log.get_last_position()).await.unwrap();
        old.process.kill();
        bucket.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });

        let start_time = Instant::now();
        let recovered = new.claim("t").await.recover().await.unwrap();
        assert_eq!(recovered.records.len(), tail_bytes / record.len());
        let slowdown =
            start_time.elapsed().as_secs_f64() * link_bytes_per_second / tail_bytes as f64;
        let amplification = bucket.get_statistics().bytes_out as f64 / tail_bytes as f64;
        println!("{segment_bytes}: {amplification} {slowdown}");
        assert!(
            amplification < 1.1 && slowdown < 1.25,
            "{segment_bytes}: {amplification} {slowdown}"
        );
    }
}

#[lantern_virtual_time::test]
async fn each_segment_takes_one_put_on_any_store() {
    let correlated = FaultProfile { latency_correlation: 0.98, ..FaultProfile::STANDARD };
    for profile in [FaultProfile::STANDARD, MUTUAL_CONFLICTS, KEY_WRITE_LIMIT, correlated] {
        let [node] = start_nodes(&MemoryBucket::new(profile, 1));
        let log = node.create_tenant("t").await;
        assert!(measure_puts(&node, &log, 10).await.0 > 0.95, "{profile:?}");
        let (goodput, put_count) = measure_puts(&node, &log, 20).await;
        assert!(goodput > 0.95 && put_count < 1.1, "{goodput} {put_count} {profile:?}");
    }
}

#[lantern_virtual_time::test]
async fn concurrent_successors_seal_a_stream_although_their_puts_interfere() {
    let mut slow_conflicts = MUTUAL_CONFLICTS;
    (slow_conflicts.write_latency.median_ms, slow_conflicts.write_latency.max_ms) =
        (1500.0, 4000.0);
    for (profile, timeout_seconds) in
        [(MUTUAL_CONFLICTS, 5), (KEY_WRITE_LIMIT, 5), (slow_conflicts, 90)]
    {
        let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1);
        let [old, successors @ ..]: [TestNode; 7] = start_nodes(&bucket);
        let (names, mut logs) = (["a", "b", "c", "d", "e", "f"], Vec::new());
        for name in names {
            logs.push(old.create_tenant(name).await);
            commit_text(&logs[logs.len() - 1], name).await.unwrap();
        }
        old.process.kill();
        bucket.set_profile(profile);
        let takeovers = successors.iter().zip(names).map(async |(successor, name)| {
            let (log, texts) = successor.take_over(name).await;
            assert_eq!(texts, [name]);
            commit_text(&log, "next").await.unwrap();
        });
        let result = timeout(Duration::from_secs(timeout_seconds), join_all(takeovers)).await;
        assert!(result.is_ok(), "{profile:?}");
    }
}

#[lantern_virtual_time::test]
async fn repeat_count_bounds_the_uploaded_bytes() {
    for (max_repeat_count, expected_ratios) in [(0, 1.0..1.1), (1, 1.8..2.1), (2, 2.2..3.1)] {
        let (bucket, mut options) =
            (MemoryBucket::new(FaultProfile::STANDARD, 1), LogOptions::default());
        options.shared_policy.max_repeat_count = max_repeat_count;
        let node = TestNode::start(&bucket, 1, options);
        let goodput = measure_goodput(&[node.create_tenant("t").await], 10_000, 30).await;
        let ratio =
            bucket.get_statistics().bytes_in as f64 / (10_000 * 30 * RECORDS_PER_SECOND) as f64;
        assert!(goodput > 0.95 && expected_ratios.contains(&ratio), "{goodput} {ratio}");
    }
}

#[lantern_virtual_time::test]
async fn commits_that_were_held_during_a_takeover_do_not_delay_other_tenants() {
    let [node] = start_nodes(&MemoryBucket::new(FaultProfile::STANDARD, 1));
    let names: Vec<String> = (0..=100).map(|index| format!("t{index}")).collect();
    let logs = join_all(names.iter().map(|name| node.create_tenant(name))).await;
    measure_goodput(&logs[..1], 75_000, 15).await;
    logs[0].wait_confirmed(logs[0].get_last_position()).await.unwrap();
    for log in &logs[1..] {
        log.append(Bytes::from(vec![0; 200_000])).unwrap();
    }
    let (position, start_time) = (append_text(&logs[0], "a"), Instant::now());
    logs[0].wait_confirmed(position).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_millis(130), "{:?}", start_time.elapsed());
}

#[lantern_virtual_time::test]
async fn store_with_a_latency_above_2_seconds_carries_the_load() {
    for latency_ms in [2500.0, 4000.0] {
        let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1);
        let [node] = start_nodes(&bucket);
        let (logs, mut profile) = ([node.create_tenant("t").await], FaultProfile::STANDARD);
        (profile.write_latency.min_ms, profile.write_latency.max_ms) = (latency_ms, latency_ms);
        bucket.set_profile(profile);
        measure_goodput(&logs, 1000, 60).await;
        let initial_put_count = node.bucket.get_metrics().requests.put;
        let goodput = measure_goodput(&logs, 1000, 120).await;
        let put_rate = (node.bucket.get_metrics().requests.put - initial_put_count) / 120;
        assert!(
            goodput > 0.9 && put_rate < 45,
            "{latency_ms} ms: {goodput}, {put_rate} PUTs a second"
        );
    }
}

#[lantern_virtual_time::test]
async fn records_are_confirmed_within_5_seconds_while_half_of_all_writes_hang() {
    for seed in 0..20 {
        let bucket = MemoryBucket::new(FaultProfile::STANDARD, seed);
        let [node] = start_nodes(&bucket);
        let logs = [node.create_tenant("t").await];
        bucket.set_profile(FaultProfile { held_write_probability: 0.5, ..FaultProfile::STANDARD });
        for _ in 0..6 {
            let position = logs[0].get_last_position();
            measure_goodput(&logs, 1000, 5).await;
            assert!(logs[0].get_confirmed_position() >= position, "seed {seed}");
        }
    }
}
