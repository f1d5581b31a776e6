//! Queries and commits on caches that hold only a part of the data, at the bucket's read limit.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Compact, Describe, Query};
use lantern_bucket::FaultProfile;
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::harness::{TestCluster, create_options, sleep_seconds};

/// A row has 16 KB, so each one of a query takes a GET of its own in a tenant of hundreds.
const ROW_BYTES: u64 = 16_000;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

struct SmallCaches {
    cluster: TestCluster,
    directory: TempDir,
    row_count: u64,
}

#[derive(Debug)]
struct QueryResult {
    tenant_index: usize,
    status: u16,
    latency: Duration,
    /// Is 0 unless the query was answered.
    get_count: u64,
}

/// The queries that each of `tenant_indexes` gets in turn.
#[derive(Clone)]
struct QueryLoad {
    tenant_indexes: std::ops::Range<usize>,
    queries_per_second: u32,
    rows_per_query: usize,
}

fn format_name(index: usize) -> String {
    format!("tenant{index}")
}

fn count_answers<'a>(results: impl IntoIterator<Item = &'a QueryResult>) -> usize {
    results.into_iter().filter(|result| result.status == 200).count()
}

fn count_cached_answers(results: &[QueryResult]) -> usize {
    count_answers(results.iter().filter(|result| result.get_count == 0))
}

impl SmallCaches {
    /// Starts one node with `tenant_count` tenants of `row_count` rows each, in runs of 100 rows.
    async fn load_tenants(tenant_count: usize, row_count: u64) -> Self {
        let mut options = create_options(Layout::Shared);
        options.tenant.compaction.max_run_bytes = 1 << 20;
        let cluster = TestCluster::start(1, options).await;
        // Runs compress hexadecimal digits to a half.
        let create_digits = |_| format!("{:032x}", cluster.runtime.random_u128());
        let padding = String::from_iter((0..ROW_BYTES / 16).map(create_digits));
        let create_upsert =
            |id: u64| json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": padding}});
        for tenant in (0..tenant_count).map(format_name) {
            cluster.create_tenant(0, &tenant).await;
            for start in (0..row_count).step_by(100) {
                commit_operations(&cluster, &tenant, (start..start + 100).map(create_upsert)).await;
            }
        }
        Self { cluster, directory: tempfile::tempdir().unwrap(), row_count }
    }

    /// Restarts on `node_count` empty caches with `cache_bytes` in all, and with little memory.
    async fn restart_nodes(&mut self, node_count: usize, cache_bytes: u64) {
        self.cluster.drain_and_stop_node(0).await;
        self.cluster.options = NodeOptions {
            cache_directory: Some(self.directory.path().into()),
            cache_limit: cache_bytes / node_count as u64,
            memory_limit: 16 << 20,
            ..self.cluster.options.clone()
        };
        self.cluster.start_nodes(0..node_count).await;
    }

    fn limit_reads(&self, max_reads_per_second: f64) {
        self.cluster
            .store
            .set_profile(FaultProfile { max_reads_per_second, ..FaultProfile::STANDARD });
    }

    /// Sends each query up to `attempt_count` times, with the pause that `Retry-After` asks for.
    async fn run_queries(
        &self,
        load: QueryLoad,
        seconds: u32,
        attempt_count: u32,
    ) -> Vec<QueryResult> {
        let QueryLoad { tenant_indexes, queries_per_second, rows_per_query } = &load;
        let runtime = &self.cluster.runtime;
        let run_query = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / *queries_per_second).await;
            let tenant_index = tenant_indexes.start + index as usize % tenant_indexes.len();
            let choose_id = |_| (runtime.random_u64() % self.row_count).to_string();
            let ids = Vec::from_iter((0..*rows_per_query).map(choose_id));
            let request = json!({
                "min_position": 0,
                "explain": true,
                "timeout_ms": QUERY_TIMEOUT.as_millis() as u64,
                "queries": [{"type": "get", "ids": ids, "select": ["body"]}],
            });
            let tenant = format_name(tenant_index);
            for attempt_number in 1.. {
                let start_time = runtime.now();
                let reply = self.cluster.send_request(0, &tenant, Query, &request).await.unwrap();
                if reply.status == 429 && attempt_number < attempt_count {
                    sleep_seconds(1).await;
                    continue;
                }
                if reply.status == 200 {
                    let rows = reply.body["results"][0]["rows"].as_array().unwrap();
                    assert!(ids.iter().all(|id| rows.iter().any(|row| row["id"] == **id)));
                }
                let get_count =
                    reply.body["explain"]["counts"]["bucket_reads"].as_u64().unwrap_or(0);
                let latency = runtime.now() - start_time;
                return QueryResult { tenant_index, status: reply.status, latency, get_count };
            }
            unreachable!("the last attempt returns")
        };
        join_all((0..seconds * queries_per_second).map(run_query)).await
    }

    fn count_warmed_bytes(&self) -> u64 {
        let class = lantern_scheduler::Class::Warming;
        self.cluster.sum_metric(|metrics| metrics.bucket_usage[class as usize].byte_count)
    }
}

/// Commits `operations`, and checkpoints them.
async fn commit_operations(
    cluster: &TestCluster,
    tenant: &str,
    operations: impl Iterator<Item = Value>,
) {
    let request_id = cluster.runtime.random_u64().to_string();
    let commit = json!({"request_id": request_id, "operations": Vec::from_iter(operations)});
    let reply = cluster.send_request(0, tenant, Commit, &commit).await.unwrap();
    assert_eq!(reply.status, 200, "{reply:?}");
    assert_eq!(cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
}

/// Each of six tenants has cache homes. The caches have space for three, and two are much busier.
#[lantern_virtual_time::test]
async fn nodes_agree_on_the_tenants_with_cache_homes_that_they_cache() {
    let mut caches = SmallCaches::load_tenants(6, 1200).await;
    caches.restart_nodes(3, 3 * 1200 * ROW_BYTES * 6 / 5).await;
    let busy_load = QueryLoad { tenant_indexes: 2..4, queries_per_second: 40, rows_per_query: 20 };
    let quiet_load = QueryLoad { tenant_indexes: 0..6, queries_per_second: 6, ..busy_load };
    let run_loads = async |seconds| {
        let [busy_queries, quiet_queries] =
            [&busy_load, &quiet_load].map(|load| caches.run_queries(load.clone(), seconds, 1));
        tokio::join!(biased; busy_queries, quiet_queries).0
    };
    run_loads(40).await;
    let warmed_bytes = caches.count_warmed_bytes();
    let results = run_loads(20).await;
    assert_eq!(count_cached_answers(&results), results.len());
    assert_eq!(caches.count_warmed_bytes(), warmed_bytes);
    assert_eq!(caches.cluster.sum_metric(|metrics| metrics.replica_count), 0);
}

#[lantern_virtual_time::test]
async fn refused_queries_earn_their_tenant_space_and_their_retries_do_not() {
    let mut caches = SmallCaches::load_tenants(2, 1200).await;
    caches.restart_nodes(1, 1200 * ROW_BYTES * 6 / 5).await;
    let create_load = |index: usize, queries_per_second| QueryLoad {
        tenant_indexes: index..index + 1,
        queries_per_second,
        rows_per_query: 20,
    };
    caches.run_queries(create_load(0, 10), 5, 1).await;
    caches.limit_reads(60.0);
    let run_loads = async |second_rate, seconds, attempt_count| {
        let first_load = caches.run_queries(create_load(0, 10), seconds, 1);
        let second_load = caches.run_queries(create_load(1, second_rate), seconds, attempt_count);
        tokio::join!(biased; first_load, second_load)
    };
    let (first_results, _) = run_loads(12, 40, 8).await;
    assert_eq!(count_cached_answers(&first_results), first_results.len());
    run_loads(200, 20, 1).await;
    let (_, second_results) = run_loads(200, 2, 1).await;
    assert_eq!(count_cached_answers(&second_results), second_results.len());
}

/// The uncached tenants' queries need six times the reads that the bucket allows.
#[lantern_virtual_time::test]
async fn uncached_tenants_share_the_reads_and_none_is_spent_on_a_timeout() {
    const READS_PER_SECOND: usize = 150;
    const SECONDS: u32 = 40;
    let mut caches = SmallCaches::load_tenants(9, 1000).await;
    caches.restart_nodes(1, 1000 * ROW_BYTES * 6 / 5).await;
    let cached_load =
        QueryLoad { tenant_indexes: 0..1, queries_per_second: 20, rows_per_query: 30 };
    let cheap_load = QueryLoad { tenant_indexes: 1..3, queries_per_second: 20, rows_per_query: 4 };
    let costly_load =
        QueryLoad { tenant_indexes: 3..9, queries_per_second: 36, rows_per_query: 40 };
    caches.run_queries(cached_load.clone(), 5, 1).await;
    caches.limit_reads(READS_PER_SECOND as f64);
    let run_loads = |seconds| {
        let loads = [&cached_load, &cheap_load, &costly_load];
        join_all(loads.map(|load| caches.run_queries(load.clone(), seconds, 1)))
    };
    let measured_loads = async {
        sleep_seconds(10).await;
        run_loads(SECONDS).await
    };
    let (_, results) = tokio::join!(biased; run_loads(10), measured_loads);
    let [cached_results, cheap_results, costly_results] = &results[..] else { unreachable!() };
    assert!(cached_results.iter().all(|result| result.status == 200 && result.latency.is_zero()));
    let failures = Vec::from_iter(results.iter().flatten().filter(|result| result.status != 200));
    let slow_failures = Vec::from_iter(failures.iter().filter(|result| !result.latency.is_zero()));
    assert!(slow_failures.len() <= failures.len() / 200, "{slow_failures:?}");
    let get_count: u64 = results.iter().flatten().map(|result| result.get_count).sum();
    assert!(get_count as usize > READS_PER_SECOND * SECONDS as usize * 8 / 10, "{get_count}");
    let cheap_count = count_answers(cheap_results);
    assert!(cheap_count > cheap_results.len() * 2 / 3, "{cheap_count}");
    for index in costly_load.tenant_indexes {
        let results = costly_results.iter().filter(|result| result.tenant_index == index);
        assert!(count_answers(results) >= 3, "tenant{index}");
    }
}

/// Queries that competed with warming for the reads delayed the recovery until the 26th second.
#[lantern_virtual_time::test]
async fn cold_queries_leave_the_reads_to_warming_after_a_restart_on_empty_disks() {
    let mut caches = SmallCaches::load_tenants(16, 1000).await;
    caches.restart_nodes(4, 4 << 30).await;
    for tenant in (0..16).map(format_name) {
        assert_eq!(caches.cluster.call_operation(0, &tenant, Describe).await.status, 200);
    }
    caches.limit_reads(40.0);
    let load = QueryLoad { tenant_indexes: 0..16, queries_per_second: 80, rows_per_query: 20 };
    let results = caches.run_queries(load, 30, 1).await;
    let last_miss_index =
        results.iter().rposition(|result| result.status != 200 || result.get_count > 0);
    let recovery_seconds = last_miss_index.unwrap() / 80;
    assert!(recovery_seconds <= 20, "{recovery_seconds}");
}

#[lantern_virtual_time::test]
async fn edges_that_checkpoints_read_stay_cached_beside_queries_that_exceed_the_cache() {
    const WRITTEN_TENANT: &str = "written";
    const EDGE_COUNT: u64 = 5000;
    let mut caches = SmallCaches::load_tenants(4, 500).await;
    let cluster = &caches.cluster;
    cluster.create_tenant(0, WRITTEN_TENANT).await;
    let create_edge = |operation: &str, index: u64| {
        let source = format!("{:032x}", twox_hash::XxHash3_128::oneshot(&index.to_le_bytes()));
        json!({"op": operation, "source": source, "label": "cites", "target": source.repeat(4)})
    };
    let upserts = (0..EDGE_COUNT).map(|index| create_edge("upsert_edge", index));
    commit_operations(cluster, WRITTEN_TENANT, upserts).await;
    assert_eq!(cluster.call_operation(0, WRITTEN_TENANT, Compact).await.status, 200);
    caches.restart_nodes(1, 500 * ROW_BYTES * 2).await;
    let (cluster, mut miss_counts) = (&caches.cluster, Vec::new());
    for round in 0..4 {
        let miss_count = cluster.get_metrics(0).cache.miss_count;
        let indexes = (round..EDGE_COUNT).step_by(if round == 0 { 20 } else { 500 });
        let deletions = indexes.map(|index| create_edge("delete_edges", index));
        commit_operations(cluster, WRITTEN_TENANT, deletions).await;
        miss_counts.push(cluster.get_metrics(0).cache.miss_count - miss_count);
        sleep_seconds(2).await;
        let load = QueryLoad { tenant_indexes: 0..4, queries_per_second: 20, rows_per_query: 20 };
        caches.run_queries(load, 10, 1).await;
    }
    assert!(miss_counts[0] > 0 && miss_counts[1..] == [0; 3], "{miss_counts:?}");
}

#[lantern_virtual_time::test]
async fn status_says_by_how_much_the_caches_are_too_small() {
    let mut caches = SmallCaches::load_tenants(4, 300).await;
    let load = QueryLoad { tenant_indexes: 0..4, queries_per_second: 8, rows_per_query: 1 };
    let mut find_warnings = async |cache_bytes| {
        caches.restart_nodes(1, cache_bytes).await;
        caches.run_queries(load.clone(), 5, 1).await;
        caches.cluster.get_node(0).node.get_cluster_status().await.warnings
    };
    let warnings = find_warnings(10 << 20).await;
    let (_, suffix) = warnings[0].split_once("too small by ").unwrap();
    let missing_mebibytes: u64 = suffix.split_once(" MiB").unwrap().0.parse().unwrap();
    assert_eq!(find_warnings((9 + missing_mebibytes) << 20).await.len(), 1);
    assert_eq!(find_warnings((10 + missing_mebibytes) << 20).await, [""; 0]);
}
