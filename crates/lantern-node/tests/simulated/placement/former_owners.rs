//! A node that has lost a tenant but is alive serves its queries and blocks until the new owner is warm.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Delete, Query};
use lantern_node::{Layout, NodeOptions};
use lantern_scheduler::Class;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::harness::{TestCluster, create_options, sleep_seconds};

const TENANT_COUNT: u32 = 8;
const ROW_COUNT: u64 = 200;

/// Each row takes 10 kB in a run.
const TENANT_BYTES: u64 = ROW_COUNT * 10_000;

struct Fixture {
    cluster: TestCluster,
    directory: TempDir,
}

fn format_name(index: u32) -> String {
    format!("tenant{}", index % TENANT_COUNT)
}

impl Fixture {
    /// Starts node 0 with all tenants.
    async fn start(options: NodeOptions) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = NodeOptions { cache_directory: Some(directory.path().into()), ..options };
        let cluster = TestCluster::start(1, options).await;
        for tenant in (0..TENANT_COUNT).map(format_name) {
            let draw_digits = |_| format!("{:032x}", cluster.runtime.random_u128());
            let operations = Vec::from_iter((0..ROW_COUNT).map(|id| {
                let padding = String::from_iter((0..625).map(draw_digits));
                json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": padding}})
            }));
            let commit = json!({"request_id": "rows", "operations": operations});
            cluster.create_tenant(0, &tenant).await;
            assert_eq!(
                cluster.send_request(0, &tenant, Commit, &commit).await.unwrap().status,
                200
            );
            assert_eq!(cluster.call_operation(0, &tenant, Checkpoint).await.status, 200);
        }
        Self { cluster, directory }
    }

    /// Returns a query for a random row, which readers may execute.
    fn create_get(&self) -> Value {
        json!({"type": "get", "ids": [(self.cluster.runtime.random_u64() % ROW_COUNT).to_string()]})
    }

    /// Sends `rate` queries a second through `node` to the tenants in turn, and returns how many were refused.
    async fn run_queries(
        &self,
        node: usize,
        rate: u32,
        seconds: u32,
        create_query: impl Fn() -> Value,
    ) -> usize {
        let send_query = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / rate).await;
            let request = json!({"min_position": 0, "queries": [create_query()]});
            let reply = self.cluster.send_request(node, &format_name(index), Query, &request).await;
            let reply = reply.unwrap();
            if reply.status != 429 {
                let row_count = reply.body["results"][0]["rows"].as_array().map(Vec::len);
                assert_eq!(row_count, Some(1), "{reply:?}");
            }
            reply.status == 429
        };
        let results = join_all((0..rate * seconds).map(send_query)).await;
        results.into_iter().filter(|is_refused| *is_refused).count()
    }

    async fn run_gets(&self, node: usize, seconds: u32) {
        assert_eq!(self.run_queries(node, 16, seconds, || self.create_get()).await, 0);
    }

    /// Returns a cluster in which node 1 has taken over all tenants, but cannot warm its cache, and node 0
    /// has restarted on its disk. Write version 5 has no warming from a peer.
    async fn start_with_cold_successor() -> Self {
        let mut options = create_options(Layout::Shared);
        options.cluster.versions.max = 5;
        let mut fixture = Self::start(options).await;
        fixture.cluster.stalled_read_classes = &[Class::Warming];
        fixture.cluster.start_nodes([1]).await;
        fixture.run_gets(1, 8).await;
        fixture.cluster.kill_node(0);
        // A count reads no row, so the payload stays cold.
        let count = json!({"queries": [{"type": "count"}]});
        for index in 0..3 * TENANT_COUNT {
            let reply = fixture.cluster.send_request(1, &format_name(index), Query, &count).await;
            assert_eq!(reply.unwrap().owner, Some(1));
        }
        fixture.cluster.stalled_read_classes = &[];
        fixture.cluster.start_nodes([0]).await;
        sleep_seconds(5).await;
        assert_eq!(fixture.cluster.get_metrics(1).open_tenant_count, u64::from(TENANT_COUNT));
        fixture
    }

    fn count_cache_files(&self, node: usize) -> usize {
        std::fs::read_dir(self.directory.path().join(format!("node{node}/objects")))
            .unwrap()
            .count()
    }
}

#[lantern_virtual_time::test]
async fn restarted_owner_answers_the_queries_of_its_cold_successor() {
    let fixture = Fixture::start_with_cold_successor().await;
    let miss_count = fixture.cluster.sum_metric(|metrics| metrics.cache.miss_count);
    fixture.run_gets(1, 10).await;
    assert_eq!(fixture.cluster.sum_metric(|metrics| metrics.cache.miss_count), miss_count);
    let query_count = fixture.cluster.get_metrics(0).reader_queries_total;
    assert!(query_count >= 140, "the former owner has answered {query_count} of 160 queries");
}

#[lantern_virtual_time::test]
async fn scan_on_a_cold_successor_reads_its_blocks_from_the_restarted_owner() {
    let fixture = Fixture::start_with_cold_successor().await;
    let miss_count = fixture.cluster.get_metrics(1).cache.miss_count;
    let scan = json!({"queries": [{"type": "scan", "limit": ROW_COUNT + 1}]});
    let reply = fixture.cluster.send_request(1, "tenant0", Query, &scan).await.unwrap();
    assert_eq!(reply.body["results"][0]["rows"].as_array().unwrap().len() as u64, ROW_COUNT);
    assert_eq!(fixture.cluster.get_metrics(1).cache.miss_count, miss_count);
}

#[lantern_virtual_time::test]
async fn paused_former_owner_fails_no_query() {
    let fixture = Fixture::start_with_cold_successor().await;
    fixture.run_gets(1, 2).await;
    fixture.cluster.get_node(0).process.pause();
    fixture.run_gets(1, 10).await;
}

#[lantern_virtual_time::test]
async fn deleted_tenants_leave_the_cache_of_their_former_owner_within_15_minutes() {
    let fixture = Fixture::start_with_cold_successor().await;
    let cluster = &fixture.cluster;
    fixture.run_gets(1, 2).await;
    assert_eq!(cluster.get_metrics(0).replica_count, u64::from(TENANT_COUNT));
    for tenant in (0..TENANT_COUNT).map(format_name) {
        assert_eq!(cluster.call_operation(1, &tenant, Delete).await.status, 200);
    }
    sleep_seconds(7).await;
    assert_eq!(cluster.get_metrics(0).replica_count, 0);
    sleep_seconds(15 * 60 - 7).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.cache.memory_bytes), 0);
    assert_eq!(fixture.count_cache_files(0), 0);
}

#[lantern_virtual_time::test]
async fn moves_off_an_overloaded_node_read_no_run_from_the_bucket() {
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
    let fixture = Fixture::start(options).await;
    let cluster = &fixture.cluster;
    fixture.run_gets(0, 25).await;
    cluster.get_node(0).process.set_poll_time(Duration::from_millis(10));
    let run_load = |seconds| fixture.run_queries(0, 240, seconds, || fixture.create_get());
    assert!(run_load(10).await > 0, "node 0 is not overloaded");
    tokio::join!(run_load(20), cluster.start_nodes([1]));
    assert_eq!(run_load(5).await, 0);

    let metrics = cluster.get_metrics(1);
    println!("{} moves, {:?}, {:?}", metrics.open_tenant_count, metrics.cache, metrics.bucket);
    assert!(metrics.open_tenant_count >= 2);
    assert_eq!((metrics.cache.miss_count, metrics.cold_bytes), (0, 0));
    assert!(metrics.bucket.downloaded_bytes < TENANT_BYTES, "{:?}", metrics.bucket);
    sleep_seconds(7).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.replica_count), 0);
}

#[lantern_virtual_time::test]
async fn targets_of_a_drain_warm_their_caches_from_the_draining_node() {
    let fixture = Fixture::start(create_options(Layout::Shared)).await;
    let cluster = &fixture.cluster;
    cluster.start_nodes([1]).await;
    fixture.run_gets(1, 8).await;
    let previous_bytes = cluster.get_metrics(1).bucket.downloaded_bytes;
    tokio::join!(fixture.run_gets(1, 8), cluster.drain_and_stop_node(0));
    let metrics = cluster.get_metrics(1);
    assert_eq!((metrics.cache.miss_count, metrics.cold_bytes), (0, 0));
    let downloaded_bytes = metrics.bucket.downloaded_bytes - previous_bytes;
    assert!(downloaded_bytes < TENANT_BYTES, "{downloaded_bytes}");
}
