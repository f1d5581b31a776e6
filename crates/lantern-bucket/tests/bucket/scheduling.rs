//! How priorities, tenants and nodes share the store's request limit, the link and the CPU.

use std::time::Duration;

use futures::future::join_all;
use lantern_bucket::{Bucket, FaultProfile, MemoryBucket, Priority};
use lantern_runtime::{Runtime, SimulatedProcess};
use lantern_scheduler::{Class, TenantKey, WorkContext};
use tokio::time::{Instant, sleep};

const LOAD_DURATION: Duration = Duration::from_secs(20);
const OBJECT_BYTES: u64 = 8 << 20;
const PAGE_BYTES: u64 = 64 << 10;

const LIMITED_READS: FaultProfile =
    FaultProfile { max_reads_per_second: 1500.0, ..FaultProfile::STANDARD };
const SLOW_LINK: FaultProfile =
    FaultProfile { link_bytes_per_second: 12.5e6, ..FaultProfile::STANDARD };

fn open_nodes<const N: usize>(profile: FaultProfile) -> (MemoryBucket, [Bucket; N]) {
    let store = MemoryBucket::new(profile, 1);
    store.overwrite_object("object", Some(vec![0; OBJECT_BYTES as usize].into()));
    let buckets = std::array::from_fn(|index| {
        store.create_client(&index.to_string()).open_bucket(&Runtime::new_simulated(index as u64))
    });
    (store, buckets)
}

#[derive(Debug)]
struct ReadRates {
    reads_per_second: f64,
    bytes_per_second: f64,
    p99_latency_ms: u128,
    /// The rate until the end of the last complete read, which an unfinished large read does not lower.
    completed_bytes_per_second: f64,
}

/// Keeps `concurrency` reads of `size` bytes pending for [`LOAD_DURATION`].
async fn run_readers(
    bucket: &Bucket,
    priority: Priority,
    tenant: &str,
    concurrency: usize,
    size: u64,
) -> ReadRates {
    let deadline = Instant::now() + LOAD_DURATION;
    let run_reader = |_| {
        let (runtime, bucket) = (bucket.get_runtime(), bucket.clone());
        let context = WorkContext::new(Class::Query, TenantKey::from_name(tenant));
        runtime.spawn(context.attach_to(async move {
            let mut latencies = Vec::new();
            loop {
                let (start_time, read) =
                    (Instant::now(), bucket.get_range("object", 0..size, priority));
                let Ok(result) = tokio::time::timeout_at(deadline, read).await else {
                    return latencies;
                };
                assert_eq!(result.unwrap().unwrap().bytes.len() as u64, size);
                latencies.push(start_time.elapsed().as_millis());
            }
        }))
    };
    let latencies = join_all((0..concurrency).map(run_reader)).await;
    let last_end_ms =
        latencies.iter().map(|latencies| latencies.iter().sum::<u128>()).max().unwrap();
    let mut latencies = latencies.concat();
    latencies.sort();
    let reads_per_second = latencies.len() as f64 / LOAD_DURATION.as_secs_f64();
    let rates = ReadRates {
        reads_per_second,
        bytes_per_second: reads_per_second * size as f64,
        p99_latency_ms: latencies[latencies.len() * 99 / 100],
        completed_bytes_per_second: (latencies.len() as u64 * size) as f64 * 1e3
            / last_end_ms as f64,
    };
    println!("{priority:?} of {tenant}: {rates:?}");
    rates
}

#[lantern_virtual_time::test]
async fn queries_and_warming_of_other_nodes_leave_requests_for_a_recovery() {
    let (store, [successor, others @ ..]) = open_nodes::<4>(LIMITED_READS);
    let run_on_others = |priority| {
        join_all(others.iter().map(move |node| run_readers(node, priority, "t", 500, PAGE_BYTES)))
    };
    let (fencing, tail, queries, warming) = tokio::join!(
        run_readers(&successor, Priority::Log, "t", 4, 100),
        run_readers(&successor, Priority::Segment, "t", 32, PAGE_BYTES),
        run_on_others(Priority::Query),
        run_on_others(Priority::Warming),
    );
    // Alone, each reader completes 19 reads a second.
    assert!(fencing.reads_per_second > 4.0 * 15.0 && fencing.p99_latency_ms < 300);
    assert!(tail.reads_per_second > 32.0 * 15.0);
    assert!(queries.iter().all(|rates| rates.reads_per_second > 200.0));
    assert!(warming.iter().all(|rates| rates.reads_per_second > 15.0));
    let statistics = store.get_statistics();
    assert!(statistics.throttled < statistics.requests.get / 5, "{statistics:?}");
}

#[lantern_virtual_time::test]
async fn every_priority_keeps_a_floor_under_a_backlog_of_queries() {
    for profile in [LIMITED_READS, SLOW_LINK] {
        let (_, [bucket]) = open_nodes(profile);
        let priorities = [Priority::Checkpoint, Priority::Warming, Priority::Background];
        let (queries, fencing, others) = tokio::join!(
            run_readers(&bucket, Priority::Query, "t", 1000, PAGE_BYTES),
            run_readers(&bucket, Priority::Log, "t", 4, 100),
            join_all(
                priorities.map(|priority| run_readers(&bucket, priority, "t", 100, PAGE_BYTES))
            ),
        );
        assert!(fencing.p99_latency_ms < 300);
        for rates in others {
            let share = rates.reads_per_second / queries.reads_per_second;
            assert!((0.05..0.3).contains(&share), "{share}");
        }
    }
}

#[lantern_virtual_time::test]
async fn misses_of_one_tenant_take_only_its_fair_share() {
    for (profile, capacity) in [(LIMITED_READS, 1500.0), (SLOW_LINK, 12.5e6 / PAGE_BYTES as f64)] {
        let (_, [bucket]) = open_nodes(profile);
        let (heavy, busy, light) = tokio::join!(
            run_readers(&bucket, Priority::Query, "heavy", 2000, PAGE_BYTES),
            run_readers(&bucket, Priority::Query, "busy", 200, PAGE_BYTES),
            run_readers(&bucket, Priority::Query, "light", 1, PAGE_BYTES),
        );
        assert!(heavy.reads_per_second < 1.1 * busy.reads_per_second);
        assert!(heavy.reads_per_second + busy.reads_per_second > 0.85 * capacity);
        assert!(light.p99_latency_ms < 500);
    }
}

#[lantern_virtual_time::test]
async fn reads_of_one_tenant_are_sent_in_the_order_of_their_deadlines() {
    let (_, [bucket]) = open_nodes(SLOW_LINK);
    let run_query = |deadline_seconds| {
        let deadline = Some(Duration::from_secs(deadline_seconds));
        let reads = (0..500).map(|_| bucket.get_range("object", 0..PAGE_BYTES, Priority::Query));
        WorkContext { deadline, ..WorkContext::NODE }.attach_to(async {
            assert!(join_all(reads).await.iter().all(Result::is_ok));
            Instant::now()
        })
    };
    let (late_end_time, early_end_time) = tokio::join!(run_query(20), run_query(10));
    assert!(early_end_time + Duration::from_secs(1) < late_end_time);
}

#[lantern_virtual_time::test]
async fn bulk_reads_fill_a_link_without_duplicates_or_a_long_queue() {
    for link_bytes_per_second in [2e6, 100e6, 1.25e9] {
        let (store, [bucket]) = open_nodes(FaultProfile { link_bytes_per_second, ..SLOW_LINK });
        let (bulk, fencing) = tokio::join!(
            run_readers(&bucket, Priority::Query, "t", 500, 4 << 20),
            run_readers(&bucket, Priority::Log, "t", 1, PAGE_BYTES),
        );
        let rate = bulk.completed_bytes_per_second + fencing.bytes_per_second;
        assert!(rate > 0.92 * link_bytes_per_second);
        assert!(fencing.p99_latency_ms < 400);
        let capacity = link_bytes_per_second * LOAD_DURATION.as_secs_f64();
        let sent_bytes = store.get_statistics().bytes_out - (4 << 20);
        assert!((sent_bytes as f64) < 1.02 * capacity, "{sent_bytes} of {capacity}");
    }
}

#[lantern_virtual_time::test]
async fn whole_object_reads_are_not_hedged_before_their_transfer_can_have_ended() {
    let (_, [bucket]) =
        open_nodes(FaultProfile { bytes_per_second: 15e6, ..FaultProfile::STANDARD });
    for _ in 0..20 {
        let object = bucket.get("object", Priority::Segment).await.unwrap().unwrap();
        assert_eq!(object.size, OBJECT_BYTES);
    }
    assert_eq!(bucket.get_metrics().hedge_count, 0);
}

#[lantern_virtual_time::test]
async fn sporadic_503_responses_do_not_slow_queries() {
    for (profile, min_reads_per_second) in
        [(FaultProfile::STANDARD, 4500.0), (FaultProfile::HOSTILE, 2000.0)]
    {
        let (_, [bucket]) = open_nodes(profile);
        for _ in 0..9 {
            run_readers(&bucket, Priority::Log, "t", 2, 100).await;
        }
        let rates = run_readers(&bucket, Priority::Query, "t", 250, PAGE_BYTES).await;
        assert!(rates.reads_per_second > min_reads_per_second);
    }
}

/// The link stands for the I/O threads, through which the successor's commits pass too.
#[lantern_virtual_time::test]
async fn tail_reads_do_not_saturate_a_fast_link() {
    let (_, [bucket]) = open_nodes(FaultProfile { link_bytes_per_second: 1e9, ..SLOW_LINK });
    let tail = run_readers(&bucket, Priority::Segment, "t", 1200, 320 << 10).await;
    assert!((400e6..550e6).contains(&tail.bytes_per_second));
}

/// A simulated node has two cores.
#[lantern_virtual_time::test]
async fn bulk_transfers_of_a_node_have_a_steady_pace_from_the_first_second() {
    for (priority, expected_rate) in
        [(Priority::Query, 85e6), (Priority::Warming, 170e6), (Priority::Background, 85e6)]
    {
        let (_, [bucket]) = open_nodes(FaultProfile::STANDARD);
        bucket.limit_bulk_transfers();
        let measure_first_second = async {
            sleep(Duration::from_secs(1)).await;
            bucket.get_metrics().downloaded_bytes
        };
        let (initial_bytes, rates) =
            tokio::join!(measure_first_second, run_readers(&bucket, priority, "t", 200, 4 << 20));
        assert!((initial_bytes as f64) < 1.18 * expected_rate, "{initial_bytes}");
        assert!((0.82..1.18).contains(&(rates.bytes_per_second / expected_rate)));
    }
}

#[lantern_virtual_time::test]
async fn warming_and_merges_keep_their_pace_while_cache_misses_exhaust_the_read_limit() {
    let (_, nodes) = open_nodes::<4>(LIMITED_READS);
    let run_node = async |bucket: &Bucket| {
        bucket.limit_bulk_transfers();
        tokio::join!(
            run_readers(bucket, Priority::Query, "t", 500, 16 << 10),
            run_readers(bucket, Priority::Warming, "t", 8, 4 << 20),
            run_readers(bucket, Priority::Background, "t", 8, 4 << 20),
        )
    };
    for (queries, warming, merges) in join_all(nodes.iter().map(run_node)).await {
        assert!(queries.reads_per_second > 250.0);
        assert!(warming.bytes_per_second > 60e6 && merges.bytes_per_second > 60e6);
    }
}

/// Each query needs 3 rounds of 10 GETs, so the read limit allows 50 of the 200 queries a second.
async fn check_query_admission(tenant_count: u64, is_marked_cold: bool) {
    let (_, [bucket]) = open_nodes(LIMITED_READS);
    if is_marked_cold {
        bucket.set_cold_tenants((1..=tenant_count).map(TenantKey::from).collect());
    }
    let run_query = async |index: u32| {
        let tenant = TenantKey::from(1 + u64::from(index) % tenant_count);
        let arrival_time = Duration::from_millis(5) * index;
        sleep(arrival_time).await;
        assert!(bucket.admit_query(TenantKey::from_name("warm")));
        let start_time = bucket.admit_query(tenant).then(Instant::now)?;
        let context =
            WorkContext { deadline: Some(arrival_time), ..WorkContext::new(Class::Query, tenant) };
        for _ in 0..3 {
            let reads = (0..10).map(|_| bucket.get_range("object", 0..100, Priority::Query));
            assert!(context.attach_to(join_all(reads)).await.iter().all(Result::is_ok));
        }
        Some(start_time.elapsed())
    };
    let results = join_all((0..6000).map(run_query)).await;
    let latencies: Vec<_> = results[2000..].iter().flatten().collect();
    assert!(latencies.len() > 850, "{}", latencies.len());
    assert!(latencies.iter().all(|latency| latency.as_secs() < 2), "{latencies:?}");
}

#[lantern_virtual_time::test]
async fn queries_beyond_the_read_limit_are_refused_and_the_admitted_ones_finish() {
    check_query_admission(1, true).await;
    check_query_admission(1, false).await;
}

#[lantern_virtual_time::test]
async fn admitted_queries_also_finish_if_each_is_the_only_one_of_its_tenant() {
    check_query_admission(2000, true).await;
}

/// Returns the bytes a second that merges read while the log uploads `log_rate` bytes a second.
async fn measure_merge_reads(log_rate: f64) -> f64 {
    let (_, [bucket]) = open_nodes(FaultProfile::STANDARD);
    bucket.limit_bulk_transfers();
    let upload_segments = async {
        let interval = Duration::from_millis(50);
        for _ in 0..LOAD_DURATION.div_duration_f64(interval) as u32 {
            let size = (log_rate * interval.as_secs_f64()) as u64;
            drop(bucket.acquire_upload_permit(size, Priority::Segment).await);
            sleep(interval).await;
        }
    };
    let merges = run_readers(&bucket, Priority::Background, "t", 200, 1 << 20);
    tokio::join!(merges, upload_segments).0.bytes_per_second
}

#[lantern_virtual_time::test]
async fn merges_keep_up_with_a_log_of_40_megabytes_a_second() {
    assert!(measure_merge_reads(40e6).await >= 90e6);
}

#[lantern_virtual_time::test]
async fn merges_keep_up_with_a_log_of_80_megabytes_a_second() {
    let rate = measure_merge_reads(80e6).await;
    assert!(rate >= 180e6, "merges read {rate} bytes a second");
}

#[lantern_virtual_time::test]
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
    for latency_ms in [500.0, 1000.0, 1800.0, 3000.0, 4000.0] {
        let efficiency = measure_efficiency(latency_ms).await;
        assert!(efficiency > 0.5, "the efficiency at {latency_ms} ms is {efficiency:.2}");
    }
}

/// A successor reads the packs of a tail like this, before it has measured its link.
#[lantern_virtual_time::test]
async fn first_reads_that_saturate_a_slow_link_are_not_delayed_by_their_hedges() {
    let profile = FaultProfile { link_bytes_per_second: 500e3, ..FaultProfile::STANDARD };
    let sizes = [160_000, 640_000, 480_000, 480_000, 480_000];
    let min_seconds = sizes.iter().sum::<u64>() as f64 / profile.link_bytes_per_second;
    let mut slow_runs = Vec::new();
    for seed in 0..100 {
        let store = MemoryBucket::new(profile, seed);
        store.overwrite_object("object", Some(vec![0; 640_000].into()));
        let bucket = store.create_client("node").open_bucket(&Runtime::new_simulated(seed));
        for _ in 0..30 {
            bucket.get_range("object", 0..100, Priority::Log).await.unwrap();
        }
        // The segments after the last pack queue behind each other, and must not count as usual.
        join_all((0..20).map(|_| bucket.get_range("object", 0..20_000, Priority::Log))).await;
        sleep(Duration::from_secs(2)).await;
        let start_time = Instant::now();
        let reads = sizes.map(|size| bucket.get_range("object", 0..size, Priority::Blob));
        assert!(join_all(reads).await.iter().all(Result::is_ok));
        let seconds = start_time.elapsed().as_secs_f64();
        slow_runs.extend((seconds > 1.15 * min_seconds).then_some((seed, seconds)));
    }
    assert!(slow_runs.is_empty(), "{} slow runs: {slow_runs:?}", slow_runs.len());
}

#[lantern_virtual_time::test]
async fn only_the_throttling_of_streams_slows_the_log() {
    for (prefix, is_log_throttled) in [("runs", false), ("streams", true)] {
        let (_, [bucket]) =
            open_nodes(FaultProfile { throttle_probability: 1.0, ..FaultProfile::NONE });
        let keys = Vec::from_iter((0..100).map(|index| format!("{prefix}/{index}")));
        let uploads = keys.iter().map(|key| bucket.create_unique(key, "data", Priority::Log));
        assert!(tokio::time::timeout(Duration::from_secs(1), join_all(uploads)).await.is_err());
        assert!(bucket.get_metrics().throttled_count >= 100);
        assert_eq!(bucket.get_health().write_throttle_ratio > 0.25, is_log_throttled, "{prefix}");
    }
}

/// Opens a bucket in a process whose polls wait for a thread for up to `max_delay`, a fifth of it on average.
fn open_busy_node(profile: FaultProfile, max_delay: Duration) -> (MemoryBucket, Bucket) {
    let ((store, []), process) = (open_nodes(profile), SimulatedProcess::new(1));
    process.set_scheduling_jitter(1.0, max_delay);
    let bucket = store.create_client("busy").open_bucket(&process.get_runtime());
    (store, bucket)
}

/// Returns the efficiency of concurrent reads on busy threads, which is 1 if none waits for the window.
async fn measure_efficiency_on_busy_threads(priority: Priority) -> f64 {
    const CONCURRENCY: usize = 24;
    let measure_rate = async |concurrency| {
        let (_, bucket) = open_busy_node(FaultProfile::STANDARD, Duration::from_millis(800));
        let run_load = || run_readers(&bucket, priority, "t", concurrency, 256 << 10);
        run_load().await;
        run_load().await.reads_per_second
    };
    measure_rate(CONCURRENCY).await / measure_rate(1).await / CONCURRENCY as f64
}

#[lantern_virtual_time::test]
async fn busy_threads_do_not_shrink_the_window_of_commits_and_checkpoints() {
    for priority in [Priority::Blob, Priority::Checkpoint] {
        let efficiency = measure_efficiency_on_busy_threads(priority).await;
        assert!(efficiency > 0.6, "the efficiency of {priority:?} is {efficiency:.2}");
    }
}

#[lantern_virtual_time::test]
async fn busy_threads_shrink_the_window_of_queries_warming_and_merges() {
    for priority in [Priority::Query, Priority::Warming, Priority::Background] {
        let efficiency = measure_efficiency_on_busy_threads(priority).await;
        assert!(efficiency < 0.3, "the efficiency of {priority:?} is {efficiency:.2}");
    }
}

#[lantern_virtual_time::test]
async fn busy_threads_do_not_hide_the_queue_of_a_slow_link() {
    let (_, bucket) = open_busy_node(SLOW_LINK, Duration::from_millis(50));
    let (bulk, fencing) = tokio::join!(
        run_readers(&bucket, Priority::Checkpoint, "t", 500, 256 << 10),
        run_readers(&bucket, Priority::Log, "t", 4, PAGE_BYTES),
    );
    assert!(
        bulk.bytes_per_second + fencing.bytes_per_second > 0.85 * SLOW_LINK.link_bytes_per_second
    );
    assert!(fencing.p99_latency_ms < 500);
}

#[lantern_virtual_time::test]
async fn lagging_tenant_gets_most_reads_of_commits_and_starves_no_neighbour() {
    let (_store, [bucket]) = open_nodes(SLOW_LINK);
    bucket.set_lagging_tenant(Some(TenantKey::from_name("large")));
    let names = Vec::from_iter((0..40).map(|index| format!("small{index}")));
    let (large, small) = tokio::join!(
        biased;
        run_readers(&bucket, Priority::Blob, "large", 200, PAGE_BYTES),
        join_all(names.iter().map(|name| run_readers(&bucket, Priority::Blob, name, 2, PAGE_BYTES))),
    );
    let small_rate: f64 = small.iter().map(|rates| rates.reads_per_second).sum();
    assert!(large.reads_per_second > small_rate, "{large:?}, {small_rate}");
    assert!(small.iter().all(|rates| rates.reads_per_second > 1.0), "{small:?}");
}

#[lantern_virtual_time::test]
async fn reads_are_scarce_only_during_and_shortly_after_an_excess() {
    let (_store, [bucket]) = open_nodes(LIMITED_READS);
    run_readers(&bucket, Priority::Query, "tenant", 20, PAGE_BYTES).await;
    assert!(!bucket.are_reads_scarce());
    let (_store, buckets) = open_nodes::<15>(LIMITED_READS);
    join_all(
        buckets.iter().map(|bucket| run_readers(bucket, Priority::Query, "tenant", 100, 1024)),
    )
    .await;
    assert!(buckets.iter().all(Bucket::prefers_large_reads));
    run_readers(&buckets[0], Priority::Query, "tenant", 1, 1024).await;
    assert!(!buckets[0].are_reads_scarce());
}
