//! A grid of failure shares and delays, for reads and writes. On one node, no such fault may delay a
//! commit by 10 s. On all nodes, none may start a takeover. Times are virtual.
//!
//! The environment variable `LANTERN_TEST_SEED` selects other seeds.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Compact, Query};
use lantern_bucket::{Connectivity, FaultProfile, simulated::Latency};
use lantern_node::{Layout, NodeOptions};
use lantern_virtual_time::run_with_seed;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{
    harness::{LAYOUTS, TestCluster, TestNode, create_options, read_seed, sleep_seconds},
    traffic::Traffic,
};

const MAX_OUTAGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// This share of all requests gets 503.
    Throttled(f64),
    /// This share of the writes hangs.
    HeldWrites(f64),
    /// The connection of this share of the uploads closes.
    CutUploads(f64),
    /// This share of the writes is applied, and then reported as failed.
    LostResponses(f64),
    /// Each write takes this many milliseconds.
    SlowWrites(f64),
    /// Each read takes this many milliseconds.
    SlowReads(f64),
    /// This share of the reads hangs.
    HeldReads(f64),
}

impl Fault {
    fn list_all() -> Vec<Self> {
        let shares = [0.3, 0.5, 0.7, 0.85, 0.95].into_iter().flat_map(|share| {
            [
                Self::Throttled,
                Self::HeldWrites,
                Self::CutUploads,
                Self::LostResponses,
                Self::HeldReads,
            ]
            .map(|create_fault| create_fault(share))
        });
        let delays = [700.0, 1600.0, 2200.0, 2800.0, 3500.0, 6000.0]
            .into_iter()
            .flat_map(|delay_ms| [Self::SlowWrites(delay_ms), Self::SlowReads(delay_ms)]);
        shares.chain(delays).collect()
    }

    fn create_profile(self) -> FaultProfile {
        let create_latency = |ms| Latency { median_ms: ms, sigma: 0.0, min_ms: ms, max_ms: ms };
        let mut profile = FaultProfile::STANDARD;
        match self {
            Self::Throttled(share) => profile.throttle_probability = share,
            Self::HeldWrites(share) => profile.held_write_probability = share,
            Self::CutUploads(share) => profile.cut_upload_probability = share,
            Self::LostResponses(share) => profile.lost_response_probability = share,
            Self::SlowWrites(delay_ms) => profile.write_latency = create_latency(delay_ms),
            Self::SlowReads(delay_ms) => profile.read_latency = create_latency(delay_ms),
            // The share is approximate, and nearly all of this wide distribution is at its limits.
            Self::HeldReads(share) => {
                let (sigma, deviation) = (200.0, (share / (1.0 - share)).ln() / 1.7);
                let median_ms = 1000.0 * f64::exp(sigma * deviation);
                profile.read_latency = Latency { median_ms, sigma, min_ms: 50.0, max_ms: 60_000.0 };
            }
        }
        profile
    }
}

/// Runs `find_violation` for each fault and layout, and fails with all of its results.
fn check_grid<F: Future<Output = Option<String>>>(
    find_violation: impl Fn(Fault, NodeOptions, u64) -> F,
) {
    let mut violations = Vec::new();
    for (index, fault) in Fault::list_all().into_iter().enumerate() {
        let (seed, layout) =
            (1000 * read_seed() + index as u64, LAYOUTS[(read_seed() as usize + index / 2) % 2]);
        let violation = run_with_seed(seed, find_violation(fault, create_options(layout), seed));
        violations
            .extend(violation.map(|text| format!("{fault:?}, {layout:?}, seed {seed}: {text}")));
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

fn describe_outage(outage: Duration) -> Option<String> {
    (outage >= MAX_OUTAGE).then(|| format!("a commit took {outage:?}"))
}

async fn measure_max_latency(traffic: Traffic) -> Duration {
    traffic.finish().await.0.iter().map(|record| record.max_latency).max().unwrap()
}

fn count_takeovers(cluster: &TestCluster) -> u64 {
    cluster.sum_metric(|metrics| metrics.takeovers_total)
}

fn create_upsert(cluster: &TestCluster, id: usize, byte_count: usize) -> Value {
    let text = String::from_iter(
        (0..byte_count / 32).map(|_| format!("{:032x}", cluster.runtime.random_u128())),
    );
    json!({"op": "upsert", "id": id.to_string(), "fields": {"note": text, "count": 0}})
}

/// Sends `operations` through the node `index` until they are acknowledged, and returns how long that took.
async fn measure_commit(cluster: &TestCluster, index: usize, operations: &[Value]) -> Duration {
    let request_id = cluster.runtime.random_u64().to_string();
    let (commit, start_time) =
        (json!({"request_id": request_id, "operations": operations}), Instant::now());
    loop {
        let reply = cluster.send_request(index, "lab", Commit, &commit).await.unwrap();
        if reply.status == 200 || start_time.elapsed() > 3 * MAX_OUTAGE {
            return start_time.elapsed();
        }
        assert_eq!(reply.body["error"]["retryable"], true, "{reply:?}");
        sleep(Duration::from_millis(50)).await;
    }
}

/// Starts three nodes with the tenant `lab`. Returns its owner, and the index of another node.
async fn start_with_one_tenant(options: NodeOptions, seed: u64) -> (TestCluster, TestNode, usize) {
    let cluster = TestCluster::start_with_seed(3, options, seed).await;
    let owner = cluster.create_tenant(0, "lab").await;
    sleep_seconds(6).await;
    (cluster.clone(), cluster.get_node(owner), (owner + 1) % 3)
}

#[test]
fn fault_of_an_owner_delays_no_commit_by_10_seconds() {
    check_grid(async |fault, options, seed| {
        let cluster = TestCluster::start_with_seed(3, options, seed).await;
        let traffic = Traffic::start(&cluster, 12).await;
        traffic.set_ingress_nodes(1..3);
        sleep_seconds(3).await;
        cluster.get_node(0).store.set_client_profile(Some(fault.create_profile()));
        sleep_seconds(30).await;
        cluster.get_node(0).store.set_client_profile(None);
        describe_outage(measure_max_latency(traffic).await)
    });
}

/// The clients do not wait for replies, so a backlog grows although some segments are confirmed.
#[test]
fn fault_of_an_owner_builds_no_backlog_of_10_seconds() {
    check_grid(async |fault, options, seed| {
        let (cluster, owner, ingress) = start_with_one_tenant(options, seed).await;
        owner.store.set_client_profile(Some(fault.create_profile()));
        let send_commit = async |index: u32| {
            sleep(Duration::from_millis(200) * index).await;
            measure_commit(&cluster, ingress, &[create_upsert(&cluster, 0, 20_000)]).await
        };
        describe_outage(join_all((0..100).map(send_commit)).await.into_iter().max().unwrap())
    });
}

#[test]
fn fault_of_a_successor_delays_no_takeover_by_10_seconds() {
    check_grid(async |fault, options, seed| {
        let cluster = TestCluster::start_with_seed(1, options, seed).await;
        let traffic = Traffic::start(&cluster, 8).await;
        cluster.start_nodes(1..3).await;
        traffic.set_ingress_nodes([2]);
        cluster.get_node(1).store.set_client_profile(Some(fault.create_profile()));
        sleep_seconds(8).await;
        cluster.kill_node(0);
        sleep_seconds(20).await;
        cluster.get_node(1).store.set_client_profile(None);
        describe_outage(measure_max_latency(traffic).await)
    });
}

/// One tenant leaves two nodes idle, so that only their tests show the fault.
#[test]
fn fault_of_all_nodes_starts_no_takeover() {
    check_grid(async |fault, options, seed| {
        let cluster = TestCluster::start_with_seed(3, options, seed).await;
        let traffic = Traffic::start(&cluster, if seed % 2 == 0 { 1 } else { 12 }).await;
        sleep_seconds(3).await;
        cluster.store.set_profile(fault.create_profile());
        sleep_seconds(25).await;
        cluster.store.set_profile(FaultProfile::STANDARD);
        traffic.finish().await;
        (count_takeovers(&cluster) > 0).then(|| "a tenant was taken over".to_owned())
    });
}

#[test]
fn owner_whose_commits_are_timely_keeps_its_tenants() {
    for fault in
        [2300.0, 2800.0, 3500.0].map(Fault::SlowReads).into_iter().chain([Fault::SlowWrites(700.0)])
    {
        run_with_seed(read_seed(), async {
            let (cluster, owner, ingress) =
                start_with_one_tenant(create_options(Layout::Shared), read_seed()).await;
            // A 503 would take as long as the read, and so double its time.
            let profile = FaultProfile { throttle_probability: 0.0, ..fault.create_profile() };
            owner.store.set_client_profile(Some(profile));
            for _ in 0..60 {
                measure_commit(&cluster, ingress, &[create_upsert(&cluster, 0, 32)]).await;
                sleep(Duration::from_millis(250)).await;
            }
            assert_eq!(count_takeovers(&cluster), 0, "{fault:?}");
        });
    }
}

#[test]
fn owner_whose_large_uploads_hang_is_replaced_unless_all_do() {
    for (max_upload_bytes, row_bytes) in [(1500, 4000), (200_000, 300_000), (600_000, 900_000)] {
        for is_shared in [false, true] {
            run_with_seed(read_seed(), async {
                let (cluster, owner, ingress) =
                    start_with_one_tenant(create_options(Layout::Shared), read_seed()).await;
                let nodes = (0..3).filter(|_| is_shared).map(|index| cluster.get_node(index));
                for node in nodes.chain([owner]) {
                    node.store.set_transfer_limits(max_upload_bytes, u64::MAX);
                }
                let upsert = create_upsert(&cluster, 0, row_bytes);
                let duration = measure_commit(&cluster, ingress, &[upsert]).await;
                let outcome = (duration < MAX_OUTAGE, count_takeovers(&cluster) > 0);
                assert_eq!(outcome, (!is_shared, !is_shared), "{row_bytes} bytes: {duration:?}");
            });
        }
    }
}

/// Starts three nodes, of which the owner of `lab` has taken it over and cached none of its rows. A
/// pause of another node has made the cluster count as congested.
async fn start_with_cold_owner_after_congestion(
    row_bytes: usize,
    seed: u64,
) -> (TestCluster, TestNode, usize) {
    let cluster = TestCluster::start_with_seed(1, create_options(Layout::Shared), seed).await;
    cluster.create_tenant(0, "lab").await;
    for id in 0..(3 << 20) / row_bytes {
        measure_commit(&cluster, 0, &[create_upsert(&cluster, id, row_bytes)]).await;
    }
    assert_eq!(cluster.call_operation(0, "lab", Checkpoint).await.status, 200);
    cluster.start_nodes(1..4).await;
    cluster.kill_node(0);
    measure_commit(&cluster, 1, &[create_upsert(&cluster, 0, 32)]).await;
    let owner = (1..4).find(|index| cluster.get_metrics(*index).open_tenant_count > 0).unwrap();
    let ingress = owner % 3 + 1;
    cluster.get_node(ingress).process.pause();
    sleep_seconds(1).await;
    cluster.get_node(ingress).process.resume();
    sleep_seconds(6).await;
    (cluster.clone(), cluster.get_node(owner), ingress)
}

#[test]
fn owner_whose_large_downloads_hang_is_replaced_unless_all_do() {
    let mut violations = Vec::new();
    for (index, (max_download_bytes, row_bytes)) in
        [(2800, 20_000), (100_000, 300_000), (200_000, 900_000)].into_iter().enumerate()
    {
        for is_shared in [false, true] {
            let seed = 1000 * read_seed() + index as u64;
            let (duration, takeover_count) = run_with_seed(seed, async {
                let (cluster, owner, ingress) =
                    start_with_cold_owner_after_congestion(row_bytes, seed).await;
                let nodes = (1..4).filter(|_| is_shared).map(|index| cluster.get_node(index));
                for node in nodes.chain([owner]) {
                    node.store.set_transfer_limits(u64::MAX, max_download_bytes);
                }
                let initial_count = count_takeovers(&cluster);
                let patch = json!({"op": "patch", "id": "2", "increment": {"count": 1}});
                let duration = measure_commit(&cluster, ingress, &[patch]).await;
                (duration, count_takeovers(&cluster) - initial_count)
            });
            if (duration < MAX_OUTAGE, takeover_count > 0) != (!is_shared, !is_shared) {
                violations.push((max_download_bytes, is_shared, duration, takeover_count));
            }
        }
    }
    assert!(violations.is_empty(), "{violations:?}");
}

/// No record waits, but the tail would grow until commits are refused.
#[lantern_virtual_time::test]
async fn owner_whose_checkpoint_uploads_hang_is_replaced() {
    let (cluster, owner, ingress) =
        start_with_one_tenant(create_options(Layout::Shared), read_seed()).await;
    owner.store.set_transfer_limits(500_000, u64::MAX);
    for id in 0..20 {
        measure_commit(&cluster, ingress, &[create_upsert(&cluster, id, 100_000)]).await;
    }
    let reply = cluster.call_operation(ingress, "lab", Checkpoint).await;
    sleep_seconds(10).await;
    assert!(!owner.node.is_ready() && count_takeovers(&cluster) == 1, "{reply:?}");
}

#[lantern_virtual_time::test]
async fn owner_that_loses_the_bucket_during_a_brownout_of_writes_is_replaced() {
    let (cluster, traffic) = super::start_loaded_cluster(3, 1, Layout::Shared).await;
    cluster.store.set_profile(Fault::HeldWrites(0.4).create_profile());
    sleep_seconds(10).await;
    cluster.get_node(0).store.set_connectivity(Connectivity::Unreachable);
    sleep_seconds(30).await;
    assert!(count_takeovers(&cluster) > 0);
    assert!((1..3).all(|index| cluster.get_metrics(index).open_tenant_count > 0));
    cluster.store.set_profile(FaultProfile::STANDARD);
    traffic.finish().await;
}

/// No witness passes its trials on these stores, although the other nodes commit.
fn list_long_outages_on_degraded_stores(base_seed: u64) -> Vec<String> {
    let read_latency = Latency { median_ms: 150.0, sigma: 1.0, min_ms: 20.0, max_ms: 1000.0 };
    let profiles = [
        Fault::Throttled(0.25).create_profile(),
        Fault::Throttled(0.35).create_profile(),
        FaultProfile { read_latency, ..FaultProfile::STANDARD },
    ];
    let mut violations = Vec::new();
    for (index, profile) in profiles.into_iter().enumerate() {
        for has_working_reads in [false, true] {
            let seed = 1000 * base_seed + index as u64;
            let outage = run_with_seed(seed, async {
                let (cluster, owner, ingress) =
                    start_with_one_tenant(create_options(Layout::Shared), seed).await;
                cluster.store.set_profile(profile);
                sleep_seconds(6).await;
                if has_working_reads {
                    let profile = FaultProfile { held_write_probability: 1.0, ..profile };
                    owner.store.set_client_profile(Some(profile));
                } else {
                    owner.store.set_connectivity(Connectivity::Unreachable);
                }
                measure_commit(&cluster, ingress, &[create_upsert(&cluster, 0, 32)]).await
            });
            assert!(outage < 2 * MAX_OUTAGE, "seed {seed}: no commit for {outage:?}");
            violations.extend(
                describe_outage(outage).map(|text| {
                    format!("seed {seed}, has_working_reads {has_working_reads}: {text}")
                }),
            );
        }
    }
    violations
}

#[test]
fn owner_without_a_successful_write_is_replaced_on_a_degraded_store() {
    let violations = list_long_outages_on_degraded_stores(read_seed());
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
#[should_panic(expected = "known issue: hanging writes on a degraded store")]
fn owner_with_hanging_writes_is_replaced_on_a_degraded_store_with_any_seed() {
    for base_seed in 0..200 {
        let violations = list_long_outages_on_degraded_stores(base_seed);
        let has_hanging_writes = |violation: &String| violation.contains("has_working_reads true");
        assert!(violations.iter().all(has_hanging_writes), "{violations:#?}");
        assert!(
            violations.is_empty(),
            "known issue: hanging writes on a degraded store: {violations:#?}"
        );
    }
}

/// This many rows of 20 KB exceed the size of 8 MiB up to which the cache downloads an object whole.
const COLD_ROW_COUNT: usize = 1000;

/// Starts three nodes, of which the owner of `lab` has cached none of its [`COLD_ROW_COUNT`] rows.
async fn start_with_cold_owner(seed: u64) -> (TestCluster, TestNode, usize) {
    let cluster = TestCluster::start_with_seed(1, create_options(Layout::Shared), seed).await;
    cluster.create_tenant(0, "lab").await;
    for id in 0..COLD_ROW_COUNT {
        measure_commit(&cluster, 0, &[create_upsert(&cluster, id, 20_000)]).await;
    }
    assert_eq!(cluster.call_operation(0, "lab", Compact).await.status, 200);
    cluster.start_nodes(1..4).await;
    cluster.kill_node(0);
    measure_commit(&cluster, 1, &[create_upsert(&cluster, 0, 32)]).await;
    let owner = (1..4).find(|index| cluster.get_metrics(*index).open_tenant_count > 0).unwrap();
    (cluster.clone(), cluster.get_node(owner), owner % 3 + 1)
}

/// Sends a query of another row at each `interval`, without waiting for the replies.
async fn query_rows(cluster: &TestCluster, index: usize, row_count: usize, interval: Duration) {
    let query_row = async |id: usize| {
        sleep(interval * id as u32).await;
        let query =
            json!({"allow_stale": true, "queries": [{"type": "get", "ids": [id.to_string()]}]});
        cluster.send_request(index, "lab", Query, &query).await;
    };
    join_all((1..row_count).map(query_row)).await;
}

#[test]
fn owner_with_hanging_writes_and_uncached_reads_is_replaced_on_a_throttling_store() {
    let outages = [0, 1, 2, 3].map(|index| {
        let seed = 1000 * read_seed() + index;
        run_with_seed(seed, async {
            let (cluster, owner, ingress) = start_with_cold_owner(seed).await;
            let profile = Fault::Throttled(0.3).create_profile();
            cluster.store.set_profile(profile);
            sleep_seconds(6).await;
            let profile =
                FaultProfile { held_write_probability: 1.0, max_hold_ms: 86_400_000.0, ..profile };
            owner.store.set_client_profile(Some(profile));
            let upserts = [create_upsert(&cluster, 0, 32)];
            let queries = query_rows(&cluster, ingress, 150, Duration::from_millis(250));
            tokio::join!(measure_commit(&cluster, ingress, &upserts), queries).0
        })
    });
    assert!(outages.iter().all(|outage| *outage < MAX_OUTAGE), "{outages:?}");
}

/// The queries request 2 MB a second, so the responses to the owner's writes wait behind them.
#[test]
fn owner_whose_downloads_fill_its_link_keeps_its_tenants_on_a_throttling_store() {
    for link_bytes_per_second in [250e3, 1250e3] {
        run_with_seed(read_seed(), async {
            let (cluster, owner, ingress) = start_with_cold_owner(read_seed()).await;
            let profile = Fault::Throttled(0.3).create_profile();
            cluster.store.set_profile(profile);
            sleep_seconds(6).await;
            owner.store.set_client_profile(Some(FaultProfile { link_bytes_per_second, ..profile }));
            let initial_count = count_takeovers(&cluster);
            let send_commits = async {
                for _ in 0..20 {
                    measure_commit(&cluster, ingress, &[create_upsert(&cluster, 0, 32)]).await;
                    sleep(Duration::from_millis(500)).await;
                }
            };
            let queries = query_rows(&cluster, ingress, COLD_ROW_COUNT, Duration::from_millis(10));
            tokio::join!(send_commits, queries);
            assert_eq!(count_takeovers(&cluster), initial_count, "{link_bytes_per_second} B/s");
        });
    }
}

/// Each of the three nodes is the victim once, so one of them is the planner.
#[lantern_virtual_time::test]
async fn flapping_node_regains_no_tenant_for_two_minutes() {
    for (victim, is_paused) in (0..3).flat_map(|victim| [(victim, false), (victim, true)]) {
        let options =
            NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
        let cluster = TestCluster::start(3, options).await;
        let traffic = Traffic::start(&cluster, 15).await;
        traffic.set_ingress_nodes((0..3).filter(|index| *index != victim));
        for _ in 0..2 {
            sleep_seconds(10).await;
            let process = cluster.get_node(victim).process;
            if is_paused {
                process.pause();
                sleep_seconds(8).await;
                process.resume();
            } else {
                cluster.kill_node(victim);
                sleep_seconds(5).await;
                cluster.start_nodes([victim]).await;
            }
        }
        sleep_seconds(60).await;
        let tenant_count = cluster.get_metrics(victim).open_tenant_count;
        assert_eq!(tenant_count, 0, "node {victim}, is_paused {is_paused}");
        sleep_seconds(90).await;
        assert!(cluster.get_metrics(victim).open_tenant_count > 0, "node {victim}");
        traffic.finish().await;
    }
}
