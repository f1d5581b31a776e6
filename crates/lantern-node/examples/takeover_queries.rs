//! Measures, on virtual time, what the crash of one of 15 nodes does to its tenants' requests.
//!
//! The node has a seventh of the usual 200 tenants. Its traffic, its tail bound, the links and the
//! bucket's read limit are scaled alike. `LANTERN_TEST_SEED` selects other data and latencies.

#[allow(dead_code)]
#[path = "../tests/simulated/harness.rs"]
mod harness;

use std::time::Duration;

use futures::future::join_all;
use harness::{TestCluster, create_options, sleep_seconds};
use lantern_api::TenantOperation::{self, Commit, Compact, PutSchema, Query};
use lantern_bucket::FaultProfile;
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};

const SCALE: f64 = 1.0 / 7.0;
const TENANT_COUNT: u64 = 28;
const ROW_COUNT: u64 = 3000;
const CRASH_SECONDS: u64 = 40;
const END_SECONDS: u64 = 70;

fn draw_vector(cluster: &TestCluster) -> Vec<i64> {
    (0..768).map(|_| (cluster.runtime.random_u64() % 19) as i64 - 9).collect()
}

fn draw_text(cluster: &TestCluster, word_count: usize) -> String {
    let draw_word = |_| format!("w{:.0} ", 20_000f64.powf(cluster.runtime.random_fraction()));
    (0..word_count).map(draw_word).collect()
}

fn create_commit(cluster: &TestCluster, ids: std::ops::Range<u64>) -> Value {
    let create_upsert = |id: u64| {
        let fields = json!({"embedding": draw_vector(cluster), "body": draw_text(cluster, 200)});
        json!({"op": "upsert", "id": id.to_string(), "fields": fields})
    };
    let request_id = cluster.runtime.random_u64().to_string();
    json!({"request_id": request_id, "operations": Vec::from_iter(ids.map(create_upsert))})
}

fn draw_request(cluster: &TestCluster, operation: &TenantOperation) -> Value {
    if *operation == Commit {
        let id = cluster.runtime.random_u64() % ROW_COUNT;
        return create_commit(cluster, id..id + 1);
    }
    json!({"min_position": 0, "queries": [{
        "type": "search",
        "vector": {"field": "embedding", "value": draw_vector(cluster)},
        "text": {"field": "body", "query": draw_text(cluster, 3)},
    }]})
}

/// Sends `rate` requests a second without retries, and prints their latencies by start time.
async fn run_traffic(cluster: &TestCluster, operation: TenantOperation, rate: u64) {
    let (start_time, mut requests) = (tokio::time::Instant::now(), Vec::new());
    for index in 0..rate * END_SECONDS {
        tokio::time::sleep_until(start_time + Duration::from_secs(index) / rate as u32).await;
        let tenant = format!("tenant{}", cluster.runtime.random_u64() % TENANT_COUNT);
        let (client, operation) = (cluster.clone(), operation.clone());
        requests.push(cluster.runtime.spawn(async move {
            let (send_time, body) = (client.runtime.now(), draw_request(&client, &operation));
            let reply =
                client.send_request(1 + index as usize % 14, &tenant, operation, &body).await;
            match reply.is_some_and(|reply| reply.status == 200) {
                true => (client.runtime.now() - send_time).as_secs_f64() * 1000.0,
                false => f64::INFINITY,
            }
        }));
    }
    let mut latencies = join_all(requests).await;
    for seconds in [20, CRASH_SECONDS - 1, CRASH_SECONDS + 10, END_SECONDS].windows(2) {
        let window = &mut latencies[(seconds[0] * rate) as usize..(seconds[1] * rate) as usize];
        window.sort_by(f64::total_cmp);
        let quantiles = [50, 99, 100].map(|percent| window[(window.len() - 1) * percent / 100]);
        let failure_count = window.iter().filter(|latency| latency.is_infinite()).count();
        println!(
            "{operation:?} {seconds:?} s: p50, p99, max {quantiles:.0?} ms, {failure_count} failed"
        );
    }
}

/// Crashes the owner, and prints the other nodes' GET rate before and after.
async fn run_crash(cluster: &TestCluster) {
    let count_reads =
        || (1..15).map(|index| cluster.get_metrics(index).bucket.requests.get).sum::<u64>();
    let mut rates = Vec::new();
    for seconds in (0..END_SECONDS).step_by(10) {
        if seconds == CRASH_SECONDS {
            println!("tail: {} segments", cluster.get_metrics(0).tail_segment_count);
            cluster.kill_node(0);
        }
        let read_count = count_reads();
        sleep_seconds(10).await;
        rates.push((count_reads() - read_count) / 10);
    }
    println!("GET/s in each 10 s: {rates:?}");
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let directory = tempfile::tempdir().unwrap();
    let options = NodeOptions {
        cache_directory: Some(directory.path().into()),
        max_tail_segment_count: (9600.0 * SCALE) as u64,
        ..create_options(Layout::Shared)
    };
    let cluster = TestCluster::start(1, options).await;
    let schema = json!({
        "vectors": {"embedding": {"dimensions": 768, "metric": "cosine"}},
        "text": {"body": {"language": "english"}},
    });
    for tenant in (0..TENANT_COUNT).map(|index| format!("tenant{index}")) {
        cluster.send_request(0, &tenant, PutSchema, &schema).await;
        for first_id in (0..ROW_COUNT).step_by(500) {
            let commit = create_commit(&cluster, first_id..first_id + 500);
            assert_eq!(
                cluster.send_request(0, &tenant, Commit, &commit).await.unwrap().status,
                200
            );
        }
        cluster.call_operation(0, &tenant, Compact).await;
    }
    cluster.start_nodes(1..15).await;
    cluster.store.set_profile(FaultProfile {
        max_reads_per_second: FaultProfile::STANDARD.max_reads_per_second * SCALE,
        link_bytes_per_second: 200e6 * SCALE,
        ..FaultProfile::STANDARD
    });
    tokio::join!(
        run_traffic(&cluster, Commit, (1667.0 * SCALE) as u64),
        run_traffic(&cluster, Query, (167.0 * SCALE) as u64),
        run_crash(&cluster),
    );
}
