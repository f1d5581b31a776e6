//! The `reader-growth` benchmark on virtual time: four nodes with full caches, tenants whose sizes
//! and rates follow a Zipf distribution, and a read limit on the bucket.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Query};
use lantern_bucket::FaultProfile;
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::{TestCluster, create_options};

const NODE_COUNT: usize = 4;
const TENANT_COUNT: u32 = 40;
const QUERIES_PER_SECOND: u32 = 40;
const COMMITS_PER_SECOND: u32 = 10;
const SURGE_FACTOR: u32 = 3;

/// This is 1% of the measured queries.
const MAX_FAILURE_COUNT: usize = 16;

struct Workload {
    cluster: TestCluster,
    /// The name and the row count of the tenant of each row.
    row_tenants: Vec<(String, u64)>,
}

impl Workload {
    async fn preload_tenants(cluster: TestCluster) -> Self {
        let mut workload = Self { cluster: cluster.clone(), row_tenants: Vec::new() };
        for rank in 1..=TENANT_COUNT {
            let tenant = format!("tenant{rank}");
            let row_count = (2000.0 / f64::from(rank).powf(1.3)) as u64;
            let node = rank as usize % NODE_COUNT;
            cluster.create_tenant(node, &tenant).await;
            for ids in Vec::from_iter(0..row_count).chunks(50) {
                let commit = workload.create_commit(ids);
                let reply = cluster.send_request(node, &tenant, Commit, &commit).await.unwrap();
                assert_eq!(reply.status, 200, "{reply:?}");
                assert_eq!(cluster.call_operation(node, &tenant, Checkpoint).await.status, 200);
            }
            workload.row_tenants.extend((0..row_count).map(|_| (tenant.clone(), row_count)));
        }
        workload
    }

    /// Each row takes 10 kB in a run.
    fn create_commit(&self, ids: &[u64]) -> Value {
        let draw_digits = |_| format!("{:032x}", self.cluster.runtime.random_u128());
        let operations = Vec::from_iter(ids.iter().map(|id| {
            let padding = String::from_iter((0..625).map(draw_digits));
            json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": padding}})
        }));
        json!({"request_id": format!("commit{}", draw_digits(0)), "operations": operations})
    }

    fn draw_rows<const COUNT: usize>(&self) -> (&str, [u64; COUNT]) {
        let runtime = &self.cluster.runtime;
        let (tenant, row_count) =
            &self.row_tenants[runtime.random_u64() as usize % self.row_tenants.len()];
        (tenant, [(); COUNT].map(|()| runtime.random_u64() % row_count))
    }

    /// Offers `query_rate` queries a second beside commits, and returns how many queries failed.
    async fn count_failed_queries(&self, seconds: u32, query_rate: u32) -> usize {
        let send_commit = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / COMMITS_PER_SECOND).await;
            let (tenant, ids) = self.draw_rows::<1>();
            let commit = self.create_commit(&ids);
            self.cluster.send_request(index as usize % NODE_COUNT, tenant, Commit, &commit).await;
        };
        let send_query = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / query_rate).await;
            let (tenant, ids) = self.draw_rows::<10>();
            let ids = ids.map(|id| id.to_string());
            let query = json!({"queries": [{"type": "get", "ids": ids, "select": ["body"]}]});
            let node = index as usize % NODE_COUNT;
            self.cluster.send_request(node, tenant, Query, &query).await.unwrap()
        };
        let (replies, _) = tokio::join!(
            biased;
            join_all((0..seconds * query_rate).map(send_query)),
            join_all((0..seconds * COMMITS_PER_SECOND).map(send_commit)),
        );
        replies.iter().filter(|reply| reply.status != 200).count()
    }
}

/// Multiplies the query rate by [`SURGE_FACTOR`] for 40 s, allows 30 s at the normal rate for recovery,
/// and returns how many queries of the next 40 s fail. Each phase awaits all of its replies.
async fn count_failures_after_surge(seed: u64) -> usize {
    let directory = tempfile::tempdir().unwrap();
    let options = NodeOptions {
        is_rebalancing_enabled: true,
        cache_directory: Some(directory.path().into()),
        cache_limit: 18 << 20,
        memory_limit: 32 << 20,
        ..create_options(Layout::Shared)
    };
    let cluster = TestCluster::start_with_seed(NODE_COUNT, options, seed).await;
    let workload = Workload::preload_tenants(cluster.clone()).await;
    for index in 0..NODE_COUNT {
        cluster.get_node(index).process.set_poll_time(Duration::from_millis(8));
    }
    workload.count_failed_queries(30, QUERIES_PER_SECOND).await;
    let max_reads_per_second = 80.0;
    cluster.store.set_profile(FaultProfile { max_reads_per_second, ..FaultProfile::STANDARD });
    workload.count_failed_queries(10, QUERIES_PER_SECOND).await;
    workload.count_failed_queries(40, SURGE_FACTOR * QUERIES_PER_SECOND).await;
    workload.count_failed_queries(30, QUERIES_PER_SECOND).await;
    let failure_count = workload.count_failed_queries(40, QUERIES_PER_SECOND).await;
    (0..NODE_COUNT).for_each(|index| cluster.kill_node(index));
    failure_count
}

#[test]
#[expect(clippy::disallowed_methods, reason = "each thread runs a separate simulation")]
fn queries_succeed_30_seconds_after_a_surge_on_full_caches() {
    let check_seed = async |seed| (seed, count_failures_after_surge(seed).await);
    // A lasting overload showed on a quarter of all seeds, and any change of timing alters which.
    let threads = Vec::from_iter((1..=40).map(|seed| {
        std::thread::spawn(move || lantern_virtual_time::run_with_seed(seed, check_seed(seed)))
    }));
    let results = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
    assert!(
        results.iter().all(|(_, failure_count)| *failure_count <= MAX_FAILURE_COUNT),
        "failed queries by seed: {results:?}"
    );
}
