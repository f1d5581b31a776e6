//! Small tenants with many queries beside a large one with few.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Describe, Query};
use lantern_bucket::FaultProfile;
use lantern_node::{Layout, NodeOptions};
use serde_json::json;
use tokio::time::sleep;

use crate::harness::{Reply, TestCluster, create_options};

const LARGE_TENANT: &str = "large";
const NEIGHBOURS: [&str; 4] = ["first", "second", "third", "fourth"];

/// A run has 1 MB, and each of the two caches holds about 23 runs.
const ROWS_PER_RUN: usize = 100;
const NEIGHBOUR_RUN_COUNT: usize = 4;
const CACHE_LIMIT: u64 = 24 << 20;

/// The memory cache gets 30% of this, which is under a third of the neighbours' rows.
const MEMORY_LIMIT: u64 = 16 << 20;

const NEIGHBOUR_QUERIES_PER_SECOND: usize = 30;
const ROWS_PER_QUERY: usize = 5;
const MAX_READS_PER_SECOND: f64 = 100.0;

async fn load_tenant(cluster: &TestCluster, tenant: &str, run_count: usize) {
    cluster.create_tenant(0, tenant).await;
    // Runs compress hexadecimal digits to a half.
    let padding: String =
        (0..625).map(|_| format!("{:032x}", cluster.runtime.random_u128())).collect();
    for run in 0..run_count {
        let operations = Vec::from_iter((run * ROWS_PER_RUN..(run + 1) * ROWS_PER_RUN).map(
            |id| json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": padding}}),
        ));
        let commit = json!({"request_id": run.to_string(), "operations": operations});
        let reply = cluster.send_request(0, tenant, Commit, &commit).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
        assert_eq!(cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
    }
}

/// Sends `rate` queries a second for 20 s, each of which reads random rows of `tenant`.
async fn offer_queries(
    cluster: &TestCluster,
    tenant: &str,
    run_count: usize,
    rate: usize,
) -> Vec<Reply> {
    let row_count = (run_count * ROWS_PER_RUN) as u64;
    let send_query = async |index: usize| {
        sleep(Duration::from_secs(index as u64) / rate as u32).await;
        let choose_id = |_| (cluster.runtime.random_u64() % row_count).to_string();
        let ids = Vec::from_iter((0..ROWS_PER_QUERY).map(choose_id));
        let query = json!({"type": "get", "ids": ids, "select": ["body"]});
        let request = json!({"min_position": 0, "queries": [query]});
        cluster.send_request(0, tenant, Query, &request).await.unwrap()
    };
    join_all((0..20 * rate).map(send_query)).await
}

/// Returns how many of the neighbours' queries the gate `bucket_reads` refuses once the caches are warm.
async fn count_neighbour_refusals(large_run_count: usize) -> usize {
    let mut options = create_options(Layout::Shared);
    options.tenant.compaction.max_run_bytes = 1 << 20;
    let mut cluster = TestCluster::start(1, options).await;
    for tenant in NEIGHBOURS {
        load_tenant(&cluster, tenant, NEIGHBOUR_RUN_COUNT).await;
    }
    load_tenant(&cluster, LARGE_TENANT, large_run_count).await;
    cluster.drain_and_stop_node(0).await;
    let directory = tempfile::tempdir().unwrap();
    cluster.options = NodeOptions {
        cache_directory: Some(directory.path().into()),
        cache_limit: CACHE_LIMIT,
        memory_limit: MEMORY_LIMIT,
        ..cluster.options
    };
    // Node 0 owns all tenants, and node 1 is only a cache home.
    cluster.start_nodes([0]).await;
    for tenant in NEIGHBOURS.into_iter().chain([LARGE_TENANT]) {
        assert_eq!(cluster.call_operation(0, tenant, Describe).await.status, 200);
    }
    cluster.start_nodes([1]).await;
    let run_load = async || {
        let neighbour_loads = NEIGHBOURS.map(|tenant| {
            offer_queries(&cluster, tenant, NEIGHBOUR_RUN_COUNT, NEIGHBOUR_QUERIES_PER_SECOND)
        });
        let large_load = offer_queries(&cluster, LARGE_TENANT, large_run_count, 1);
        tokio::join!(biased; join_all(neighbour_loads), large_load).0
    };
    run_load().await;
    let profile =
        FaultProfile { max_reads_per_second: MAX_READS_PER_SECOND, ..FaultProfile::STANDARD };
    cluster.store.set_profile(profile);
    let replies = run_load().await;
    let failures = Vec::from_iter(replies.iter().flatten().filter(|reply| reply.status != 200));
    for reply in &failures {
        assert_eq!(reply.body["error"]["gate"], "bucket_reads", "{reply:?}");
    }
    failures.len()
}

/// The neighbours fill two thirds of one cache. With their rows cached, the bucket would get 5 reads a second.
#[lantern_virtual_time::test]
async fn tenant_that_exceeds_all_caches_evicts_no_rows_of_busier_neighbours() {
    assert_eq!(count_neighbour_refusals(8).await, 0);
    assert_eq!(count_neighbour_refusals(60).await, 0);
}
