//! Measures, on virtual time, the latency and the bill of one node's share of 25,000 commits and
//! 2,500 queries a second on 3,000 tenants, and then the takeover after its crash.
//!
//! The arguments are `NAME=VALUE` pairs; `main` has the names and their defaults.
//! `LANTERN_TEST_SEED` selects other data and latencies.

#[allow(dead_code)]
#[path = "../tests/simulated/harness.rs"]
mod harness;

use std::time::Duration;

use harness::{TestCluster, create_options, sleep_seconds};
use lantern_api::TenantOperation::{self, Commit, PutSchema, Query};
use lantern_bucket::FaultProfile;
use lantern_node::{Layout, NodeMetrics};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};

/// The traffic goes on for this long after the crash.
const TAKEOVER_SECONDS: u64 = 12;

fn read_argument(name: &str, default: f64) -> f64 {
    let parse_value = |argument: String| {
        Some(argument.strip_prefix(name)?.strip_prefix('=')?.parse().expect("VALUE is a number"))
    };
    std::env::args().find_map(parse_value).unwrap_or(default)
}

struct Workload {
    cluster: TestCluster,
    node_count: usize,
    /// The running sums of the tenants' Zipf weights.
    weight_sums: Vec<f64>,
    warm_up_seconds: u64,
    crash_seconds: u64,
}

fn draw_request(cluster: &TestCluster, operation: &TenantOperation, row_count: u64) -> Value {
    let runtime = &cluster.runtime;
    let vector: Vec<u8> = (0..96).flat_map(|_| runtime.random_u64().to_le_bytes()).collect();
    let draw_text = |word_count: usize| -> String {
        let draw_word = |_| format!("w{} ", 20_000f64.powf(runtime.random_fraction()) as u32);
        (0..word_count).map(draw_word).collect()
    };
    if *operation == Query {
        return json!({"min_position": 0, "queries": [{
            "type": "search",
            "vector": {"field": "embedding", "value": vector},
            "text": {"field": "body", "query": draw_text(3)},
        }]});
    }
    let id = (runtime.random_u64() % row_count).to_string();
    let fields = json!({"embedding": vector, "body": draw_text(200), "note": "x".repeat(500)});
    let upsert = json!({"op": "upsert", "id": id, "fields": fields});
    // A UUIDv7, as the SDKs send.
    let (time_ms, random_bits) = (runtime.get_unix_time().as_millis(), runtime.random_u64() >> 16);
    let request_id =
        format!("{:08x}-{:04x}-7000-8000-{random_bits:012x}", time_ms >> 16, time_ms as u16);
    json!({"request_id": request_id, "operations": [upsert]})
}

impl Workload {
    /// Sends `rate` requests a second without retries, and prints their latencies.
    async fn run_traffic(&self, operation: TenantOperation, rate: f64) {
        let (runtime, start_time, mut requests) =
            (&self.cluster.runtime, Instant::now(), Vec::new());
        let find_index = |seconds: u64| (seconds as f64 * rate) as usize;
        for index in 0..find_index(self.crash_seconds + TAKEOVER_SECONDS) {
            sleep_until(start_time + Duration::from_secs_f64(index as f64 / rate)).await;
            let target = runtime.random_fraction() * self.weight_sums.last().unwrap();
            let rank = self.weight_sums.partition_point(|sum| *sum < target) as u64;
            let (client, operation) = (self.cluster.clone(), operation.clone());
            let node = 1 + index % (self.node_count - 1);
            requests.push(runtime.spawn(async move {
                let body = draw_request(&client, &operation, 40_000 / (1 + 3 * rank));
                let (send_time, tenant) = (Instant::now(), format!("tenant{rank}"));
                let reply = client.send_request(node, &tenant, operation, &body).await;
                match reply.is_some_and(|reply| reply.status == 200) {
                    true => send_time.elapsed().as_secs_f64() * 1000.0,
                    false => f64::INFINITY,
                }
            }));
        }
        let mut latencies = Vec::new();
        for request in requests {
            latencies.push(request.await);
        }
        let (steady, takeover) = latencies.split_at_mut(find_index(self.crash_seconds - 1));
        let steady = &mut steady[find_index(self.warm_up_seconds)..];
        for (name, window) in [("steady", steady), ("takeover", takeover)] {
            window.sort_by(f64::total_cmp);
            let Some(last_index) = window.len().checked_sub(1) else { continue };
            let quantiles =
                [500, 990, 999, 1000].map(|permille| window[last_index * permille / 1000]);
            let failure_count = window.iter().filter(|latency| latency.is_infinite()).count();
            println!(
                "{operation:?}, {name}: p50, p99, p99.9, max {quantiles:.0?} ms, {failure_count} failed"
            );
        }
    }

    /// Gives each other node `rate` small commits a second, and so an equal share of a request budget.
    async fn load_other_nodes(&self, rate: f64) {
        let mut tenants = std::collections::BTreeMap::new();
        while tenants.len() < self.node_count {
            let tenant = format!("other{}", self.cluster.runtime.random_u64());
            tenants.insert(self.cluster.create_tenant(0, &tenant).await, tenant);
        }
        let commit_count = (rate * (self.crash_seconds - 1) as f64) as u64;
        for (node, tenant) in tenants.into_iter().skip(1) {
            let cluster = self.cluster.clone();
            self.cluster.runtime.spawn(async move {
                let start_time = Instant::now();
                for index in 0..commit_count {
                    sleep_until(start_time + Duration::from_secs_f64(index as f64 / rate)).await;
                    let (client, tenant) = (cluster.clone(), tenant.clone());
                    let commit =
                        async move { client.commit_row(node, &tenant, &index.to_string()).await };
                    cluster.runtime.spawn(commit);
                }
            });
        }
    }

    async fn measure_bill(&self) {
        sleep_seconds(self.warm_up_seconds).await;
        let (first, seconds) =
            (self.cluster.get_metrics(0), self.crash_seconds - self.warm_up_seconds);
        sleep_seconds(seconds).await;
        let last = self.cluster.get_metrics(0);
        let compute_rate = |get_value: fn(&NodeMetrics) -> u64| {
            (get_value(&last) - get_value(&first)) as f64 / seconds as f64
        };
        let put_rate = compute_rate(|node| node.bucket.requests.put + node.bucket.requests.list);
        let get_rate = compute_rate(|node| node.bucket.requests.get + node.bucket.requests.head);
        let microdollar_rate = 5.0 * put_rate + 0.4 * get_rate;
        println!(
            "${:.3} a million commits, ${:.2} an hour for the cluster",
            microdollar_rate / compute_rate(|node| node.commits_total),
            microdollar_rate * 3600e-6 * self.node_count as f64,
        );
        println!(
            "A second: {put_rate:.1} PUTs, {get_rate:.1} GETs, {:.1} segments, {:.1} checkpoints",
            compute_rate(|node| node.log.segment_count),
            compute_rate(|node| node.tenant.checkpoint_count),
        );
        println!(
            "MB a second: {:.1} of records, {:.1} of packs, {:.1} of runs, {:.1} uploaded",
            compute_rate(|node| node.log.segment_bytes) / 1e6,
            compute_rate(|node| node.log.pack_bytes) / 1e6,
            compute_rate(|node| node.tenant.written_run_bytes) / 1e6,
            compute_rate(|node| node.bucket.uploaded_bytes) / 1e6,
        );
        let (segment_count, mebibytes) =
            (last.tail_segment_count, last.tenant.memtable_bytes >> 20);
        println!("Tail: {segment_count} segments, {mebibytes} MiB uncovered");
    }

    async fn measure_takeover(&self, profile: FaultProfile) {
        let cluster = &self.cluster;
        let tenant_count = cluster.get_metrics(0).open_tenant_count;
        cluster.kill_node(0);
        cluster.store.set_profile(profile);
        let read_totals = || {
            [
                cluster.sum_metric(|node| node.bucket.requests.get - node.log.probe_count),
                cluster.sum_metric(|node| node.bucket.throttled_count),
                cluster.sum_metric(|node| node.bucket.downloaded_bytes) >> 20,
            ]
        };
        let (start_time, first) = (Instant::now(), read_totals());
        while cluster.sum_metric(|node| node.takeovers_total) < tenant_count
            && start_time.elapsed() < Duration::from_secs(60)
        {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let print_totals = |event: &str| {
            let (last, duration) = (read_totals(), start_time.elapsed());
            let [get_count, throttled_count, mebibytes] =
                [0, 1, 2].map(|index| last[index] - first[index]);
            println!(
                "{event} after {duration:?}: {get_count} GETs besides probes, {throttled_count} throttled, {mebibytes} MiB"
            );
        };
        print_totals("All open");
        sleep_until(start_time + Duration::from_secs(TAKEOVER_SECONDS)).await;
        print_totals("End of the traffic");
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let node_count = read_argument("nodes", 15.0) as usize;
    let commit_rate = read_argument("commits", 25_000.0) / node_count as f64;
    let query_rate = read_argument("queries", 2500.0) / node_count as f64;
    let warm_up_seconds = read_argument("warm_up_seconds", 180.0) as u64;
    let crash_seconds = warm_up_seconds + read_argument("seconds", 120.0) as u64;
    let profile = FaultProfile {
        latency_correlation: read_argument("correlation", 0.0),
        link_bytes_per_second: read_argument("link_mbit", 0.0) * 125e3,
        ..FaultProfile::STANDARD
    };
    let takeover_profile = FaultProfile {
        max_reads_per_second: read_argument("takeover_reads", profile.max_reads_per_second),
        link_bytes_per_second: read_argument("takeover_link_mbit", 0.0) * 125e3,
        ..profile
    };
    let (directory, mut options) = (tempfile::tempdir().unwrap(), create_options(Layout::Shared));
    options.cache_directory = Some(directory.path().into());
    options.max_tail_segment_count =
        read_argument("tail_segments", options.max_tail_segment_count as f64) as u64;
    options.tenant.default_retention =
        Duration::from_secs_f64(read_argument("retention_seconds", 0.0));
    options.memory_limit =
        (read_argument("memory_gib", (options.memory_limit >> 30) as f64) as u64) << 30;
    options.min_link_bytes_per_second = read_argument("assumed_link_mbit", 100.0) * 125e3;
    options.request_budget = Some(read_argument("budget", 0.0)).filter(|budget| *budget > 0.0);
    options.log.pack_slot_count =
        read_argument("pack_slots", options.log.pack_slot_count as f64) as u64;
    options.log.shared_policy.max_repeat_count = read_argument("repeats", 2.0) as u64;

    let cluster = TestCluster::start(1, options).await;
    let schema = json!({
        "vectors": {"embedding": {"dimensions": 768, "metric": "cosine"}},
        "text": {"body": {"language": "english"}},
    });
    let mut weight_sums = Vec::new();
    for (index, rank) in (node_count.div_ceil(3)..3000).step_by(node_count).enumerate() {
        cluster.send_request(0, &format!("tenant{index}"), PutSchema, &schema).await;
        weight_sums.push(weight_sums.last().unwrap_or(&0.0) + 1.0 / rank as f64);
    }
    cluster.start_nodes(1..node_count).await;
    cluster.store.set_profile(profile);
    let workload = Workload { cluster, node_count, weight_sums, warm_up_seconds, crash_seconds };
    if workload.cluster.options.request_budget.is_some() {
        workload.load_other_nodes(commit_rate).await;
    }
    tokio::join!(
        workload.run_traffic(Commit, commit_rate),
        workload.run_traffic(Query, query_rate),
        async {
            workload.measure_bill().await;
            workload.measure_takeover(takeover_profile).await;
        }
    );
}
