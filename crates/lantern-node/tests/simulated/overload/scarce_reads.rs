//! A node restarts on an empty disk under its usual load, while the bucket allows few reads.
//!
//! No poll takes CPU time here, so only reads and memory can keep a checkpoint waiting.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use lantern_api::{
    Gate,
    TenantOperation::{Checkpoint, Commit, GetIncarnation, Query},
};
use lantern_bucket::FaultProfile;
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    harness::{TestCluster, create_options, sleep_seconds},
    saturation::{create_tenants, create_upsert},
};

const TENANT_COUNT: u32 = 30;
const LARGEST_ROW_COUNT: u32 = 2000;
const COMMITS_PER_SECOND: u32 = 300;
const QUERIES_PER_SECOND: u32 = 60;
/// The memtables then have space for 15 s of commits.
const MEMORY_LIMIT: u64 = 112 << 20;

struct Workload {
    cluster: TestCluster,
    /// The tenant and the id of each row. Sizes and rates follow a Zipf distribution.
    rows: Vec<(String, u32)>,
    directory: tempfile::TempDir,
}

impl Workload {
    /// Stores each tenant in several runs, and restarts the node on an empty disk.
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = NodeOptions {
            cache_directory: Some(directory.path().join("first")),
            ..create_options(Layout::Shared)
        };
        let cluster = TestCluster::start(1, options).await;
        let mut workload = Self { cluster: cluster.clone(), rows: Vec::new(), directory };
        for (rank, tenant) in (1..).zip(create_tenants(&cluster, TENANT_COUNT).await) {
            let row_count = LARGEST_ROW_COUNT / rank;
            let mut ids = &Vec::from_iter(0..row_count)[..];
            while !ids.is_empty() {
                let batch = ids.split_off(..ids.len().div_ceil(2).max(8).min(ids.len())).unwrap();
                assert_eq!(workload.write_rows(&tenant, batch).await, 200);
                assert_eq!(cluster.call_operation(0, &tenant, Checkpoint).await.status, 200);
            }
            workload.rows.extend((0..row_count).map(|id| (tenant.clone(), id)));
        }
        cluster.drain_and_stop_node(0).await;
        let options = &mut workload.cluster.options;
        options.cache_directory = Some(workload.directory.path().join("second"));
        options.memory_limit = MEMORY_LIMIT;
        workload.cluster.start_nodes([0]).await;
        workload
    }

    /// Overwrites the rows `ids` and their edges, and returns the status of the reply.
    async fn write_rows(&self, tenant: &str, ids: &[u32]) -> u16 {
        let create_edge = |id: u32| json!({"op": "upsert_edge", "source": id.to_string(), "label": "cites", "target": "0"});
        let operations =
            ids.iter().flat_map(|&id| [create_upsert(&self.cluster, id), create_edge(id)]);
        let runtime = &self.cluster.runtime;
        let time_ms = runtime.get_unix_time().as_millis();
        let digits = format!("{time_ms:012x}7{:03x}8{:015x}", 0, runtime.random_u64() >> 4);
        let groups = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]);
        let commit =
            json!({"request_id": groups.join("-"), "operations": Value::from_iter(operations)});
        self.cluster.send_request(0, tenant, Commit, &commit).await.unwrap().status
    }

    fn draw_row(&self) -> &(String, u32) {
        &self.rows[self.cluster.runtime.random_u64() as usize % self.rows.len()]
    }

    /// Offers commits and queries for `seconds`, and returns the highest run count of a tenant.
    async fn offer_load(&self, seconds: u32) -> u64 {
        let send_commit = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / COMMITS_PER_SECOND).await;
            let (tenant, id) = self.draw_row();
            self.write_rows(tenant, &[*id]).await;
        };
        let send_query = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / QUERIES_PER_SECOND).await;
            let (tenant, id) = self.draw_row();
            let query =
                json!({"queries": [{"type": "get", "ids": [id.to_string()], "select": ["body"]}]});
            self.cluster.send_request(0, tenant, Query, &query).await;
        };
        let sample_run_count = async |second: u32| {
            sleep_seconds(second.into()).await;
            self.cluster.get_metrics(0).runs.max_tenant_run_count
        };
        let (run_counts, ..) = tokio::join!(
            biased;
            join_all((0..seconds).map(sample_run_count)),
            join_all((0..seconds * COMMITS_PER_SECOND).map(send_commit)),
            join_all((0..seconds * QUERIES_PER_SECOND).map(send_query)),
        );
        run_counts.into_iter().max().unwrap()
    }
}

#[lantern_virtual_time::test]
async fn checkpoints_keep_up_at_the_read_limit_and_merges_catch_up() {
    let workload = Workload::start().await;
    let cluster = &workload.cluster;
    let tenants = BTreeSet::from_iter(workload.rows.iter().map(|(tenant, _)| tenant));
    join_all(tenants.into_iter().map(|tenant| workload.write_rows(tenant, &[]))).await;
    cluster
        .store
        .set_profile(FaultProfile { max_reads_per_second: 10.0, ..FaultProfile::STANDARD });
    let max_run_count = workload.offer_load(50).await;
    assert_eq!(cluster.get_metrics(0).refusals_total[Gate::Checkpoints as usize], 0);
    assert!(max_run_count < 32, "{max_run_count}");

    cluster.store.set_profile(FaultProfile::STANDARD);
    workload.offer_load(15).await;
    let metrics = cluster.get_metrics(0);
    assert!(metrics.runs.max_tenant_run_count <= 16, "{:?}", metrics.runs);
    assert!(metrics.tenant.pending_merge_count <= 2, "{:?}", metrics.tenant);
}

/// The reads of the cold tenants are throttled, so their merges could hold both permits for long.
#[lantern_virtual_time::test]
async fn merges_of_new_runs_pass_those_of_uncached_runs() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = create_options(Layout::Shared);
    options.tenant.compaction.max_run_bytes = 1;
    options.tenant.max_inline_merge_bytes = 0;
    let mut cluster = TestCluster::start(1, options).await;
    let write_runs = async |cluster: &TestCluster, tenant: &str, run_count: usize| {
        for index in 0..run_count {
            assert_eq!(cluster.commit_row(0, tenant, &index.to_string()).await.status, 200);
            assert_eq!(cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
        }
    };
    let cold_tenants = create_tenants(&cluster, 6).await;
    for (index, tenant) in cold_tenants.iter().enumerate() {
        write_runs(&cluster, tenant, if index == 0 { 1 } else { 4 }).await;
    }
    cluster.drain_and_stop_node(0).await;
    cluster.options.tenant.compaction = Default::default();
    cluster.options.cache_directory = Some(directory.path().into());
    cluster.start_nodes([0]).await;
    cluster.create_tenant(0, "hot").await;
    cluster.store.set_read_filter(|key| !key.starts_with("runs/tenant"));
    let query = json!({"queries": [{"type": "get", "ids": ["0"]}], "timeout_ms": 5000});
    cluster.send_request(0, &cold_tenants[0], Query, &query).await;
    for tenant in &cold_tenants {
        assert_eq!(cluster.call_operation(0, tenant, GetIncarnation).await.status, 200);
    }
    write_runs(&cluster, "hot", 20).await;
    let metrics = cluster.get_metrics(0);
    assert!(metrics.tenant.pending_merge_count >= 5, "{:?}", metrics.tenant);
    assert!(metrics.runs.max_tenant_run_count <= 8, "{:?}", metrics.runs);

    cluster.store.set_read_filter(|_| true);
    sleep_seconds(15).await;
    assert_eq!(cluster.get_metrics(0).tenant.pending_merge_count, 0);
}
