//! A tenant of three times one node's cache, whose payload is spread over cache homes.

mod eviction;
mod new_runs;

use std::{cell::Cell, path::PathBuf, time::Duration};

use bytes::Bytes;
use lantern_api::TenantOperation::{Checkpoint, Commit, Compact, Delete, Query};
use lantern_cluster::{Channel, Envelope};
use lantern_node::{Layout, NodeOptions};
use lantern_scheduler::Class;
use parking_lot::Mutex;
use serde_json::json;
use tempfile::TempDir;
use twox_hash::XxHash3_128;

use crate::harness::{
    TestCluster, TestNode, create_options, get_address, read_seed, sleep_seconds,
};

const TENANT: &str = "large";
const HOST_COUNT: usize = 8;
const OWNER: usize = 0;
const ROWS_PER_QUERY: usize = 10;

/// Runs of 100 rows have 1 MB.
const ROWS_PER_RUN: usize = 100;

/// Returns 20,000 digits that identify row `id`. Runs compress them to a half.
fn create_padding(id: usize) -> String {
    let hash = |index: u64| XxHash3_128::oneshot_with_seed(index, &id.to_le_bytes());
    (0..625).map(|index| format!("{:032x}", hash(index))).collect()
}

struct LargeTenant {
    cluster: TestCluster,
    directory: TempDir,
    row_count: usize,
    read_row_count: Cell<usize>,
}

impl LargeTenant {
    /// Returns when the homes are warm. Only `Compact` merges the runs.
    async fn start(run_count: usize, cache_limit: u64) -> Self {
        Self::start_with_seed(run_count, cache_limit, read_seed()).await
    }

    async fn start_with_seed(run_count: usize, cache_limit: u64, seed: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = NodeOptions {
            cache_directory: Some(directory.path().into()),
            cache_limit,
            idle_timeout: Duration::from_secs(10_000),
            ..create_options(Layout::Shared)
        };
        options.tenant.compaction.max_run_bytes = 1 << 20;
        let cluster = TestCluster::start_with_seed(1, options, seed).await;
        cluster.create_tenant(OWNER, TENANT).await;
        let create_upsert = |id: usize| json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": create_padding(id)}});
        let row_count = run_count * ROWS_PER_RUN;
        for start in (0..row_count).step_by(ROWS_PER_RUN) {
            let operations: Vec<_> = (start..start + ROWS_PER_RUN).map(create_upsert).collect();
            let commit = json!({"request_id": start.to_string(), "operations": operations});
            let reply = cluster.send_request(OWNER, TENANT, Commit, &commit).await.unwrap();
            assert_eq!(reply.status, 200);
            cluster.call_operation(OWNER, TENANT, Checkpoint).await;
        }
        cluster.start_nodes(1..HOST_COUNT).await;
        let tenant = Self { cluster, directory, row_count, read_row_count: Cell::new(0) };
        tenant.run_queries(2).await;
        sleep_seconds(12).await;
        tenant
    }

    /// Checks rows that no earlier query has read, and returns the longest latency.
    async fn run_queries(&self, query_count: usize) -> Duration {
        let mut max_latency = Duration::ZERO;
        for _ in 0..query_count {
            let start = self.read_row_count.replace(self.read_row_count.get() + ROWS_PER_QUERY);
            assert!(start < self.row_count);
            let ids = (start..start + ROWS_PER_QUERY).map(|index| index * 367 % self.row_count);
            let names: Vec<_> = ids.clone().map(|id| id.to_string()).collect();
            let request = json!({"queries": [{"type": "get", "ids": names}], "min_position": 0});
            let start_time = self.cluster.runtime.now();
            let reply = self.cluster.send_request(OWNER, TENANT, Query, &request).await.unwrap();
            max_latency = max_latency.max(self.cluster.runtime.now() - start_time);
            assert_eq!(reply.status, 200, "{reply:?}");
            for (index, id) in ids.enumerate() {
                let fields = &reply.body["results"][0]["rows"][index]["fields"];
                assert!(fields["padding"] == create_padding(id), "row {id} is wrong");
            }
        }
        max_latency
    }

    /// Returns the blocks that `query_count` queries read from the bucket.
    async fn count_query_misses(&self, query_count: usize) -> u64 {
        let miss_count = self.cluster.get_metrics(OWNER).cache.miss_count;
        self.run_queries(query_count).await;
        self.cluster.get_metrics(OWNER).cache.miss_count - miss_count
    }

    fn find_largest_home(&self) -> usize {
        let get_size = |index: &usize| self.cluster.get_metrics(*index).cache.disk_bytes;
        (1..HOST_COUNT).max_by_key(get_size).unwrap()
    }

    fn list_cache_files(&self, index: usize) -> Vec<PathBuf> {
        let directory = self.directory.path().join(get_address(index)).join("objects");
        std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// Passes the replies of node `index` to the block requests of queries through `change_reply`.
    fn intercept_replies(
        &self,
        index: usize,
        change_reply: impl FnMut(Bytes) -> Bytes + Send + 'static,
    ) {
        let TestNode { node, process, .. } = self.cluster.get_node(index);
        let change_reply = std::sync::Arc::new(Mutex::new(change_reply));
        let handle_message = move |message: Bytes| {
            let (node, change_reply) = (node.clone(), change_reply.clone());
            async move {
                let channel = postcard::from_bytes::<Envelope>(&message).unwrap().channel;
                let reply = node.handle_peer_message(message).await;
                if channel == Channel::QueryBlocks { change_reply.lock()(reply) } else { reply }
            }
        };
        let network = &self.cluster.network;
        network.add_listener(&get_address(index), process.get_runtime(), handle_message);
    }
}

async fn start_tenant_of_three_caches() -> LargeTenant {
    LargeTenant::start(36, 12_000_000).await
}

#[lantern_virtual_time::test]
async fn tenant_of_three_caches_is_queried_without_the_bucket() {
    let tenant = start_tenant_of_three_caches().await;
    assert_eq!(tenant.count_query_misses(50).await, 0);
    assert!(tenant.run_queries(50).await < Duration::from_millis(10));
    let hit_count = tenant.cluster.get_metrics(OWNER).cache.home_hit_count;
    assert!(hit_count > 600, "{hit_count}");
    assert_eq!(tenant.cluster.sum_metric(|metrics| metrics.cache.served_block_count), hit_count);
    assert_eq!(tenant.cluster.sum_metric(|metrics| metrics.request_memory_bytes), 0);
}

#[lantern_virtual_time::test]
async fn restart_of_all_nodes_and_an_idle_hour_leave_the_homes_warm() {
    let mut tenant = start_tenant_of_three_caches().await;
    sleep_seconds(15).await;
    (0..HOST_COUNT).for_each(|index| tenant.cluster.kill_node(index));
    tenant.cluster.options.idle_timeout = Duration::from_secs(120);
    tenant.cluster.start_nodes(0..HOST_COUNT).await;
    for idle_seconds in [0, 3600] {
        sleep_seconds(idle_seconds).await;
        tenant.run_queries(20).await;
        sleep_seconds(20).await;
        let warmed_bytes = (tenant.cluster)
            .sum_metric(|metrics| metrics.bucket_usage[Class::Warming as usize].byte_count);
        assert!(warmed_bytes < 3_000_000, "{warmed_bytes} after {idle_seconds} s");
    }
}

#[lantern_virtual_time::test]
async fn former_homes_serve_the_share_of_a_new_home_while_it_is_cold() {
    let mut tenant = start_tenant_of_three_caches().await;
    for _ in 0..10 {
        tenant.run_queries(1).await;
        sleep_seconds(5).await;
    }
    tenant.cluster.stalled_read_classes = &[Class::Warming];
    tenant.cluster.start_nodes([HOST_COUNT]).await;
    sleep_seconds(8).await;
    assert!(tenant.cluster.get_metrics(HOST_COUNT).cold_bytes > 0);
    assert_eq!(tenant.count_query_misses(50).await, 0);
}

/// Injects a fault into one home. Queries must use the bucket, and not wait long for the home.
async fn check_home_fault(inject_fault: impl Fn(&LargeTenant, usize)) -> LargeTenant {
    let tenant = LargeTenant::start(16, 10_000_000).await;
    assert_eq!(tenant.count_query_misses(5).await, 0);
    let miss_count = tenant.cluster.get_metrics(OWNER).cache.miss_count;
    inject_fault(&tenant, tenant.find_largest_home());
    let max_latency = tenant.run_queries(20).await;
    assert!(max_latency < Duration::from_millis(400), "{max_latency:?}");
    assert!(tenant.cluster.get_metrics(OWNER).cache.miss_count > miss_count);
    tenant
}

#[lantern_virtual_time::test]
async fn dead_home_fails_no_query_and_the_others_take_its_share() {
    let tenant = check_home_fault(|tenant, home| tenant.cluster.kill_node(home)).await;
    sleep_seconds(20).await;
    assert_eq!(tenant.count_query_misses(20).await, 0);
}

#[lantern_virtual_time::test]
async fn paused_home_fails_no_query_and_the_others_take_its_share() {
    let tenant =
        check_home_fault(|tenant, home| tenant.cluster.get_node(home).process.pause()).await;
    sleep_seconds(20).await;
    assert_eq!(tenant.count_query_misses(20).await, 0);
}

#[lantern_virtual_time::test]
async fn lagging_home_fails_no_query() {
    let poll_time = Duration::from_secs(1);
    check_home_fault(|tenant, home| tenant.cluster.get_node(home).process.set_poll_time(poll_time))
        .await;
}

#[lantern_virtual_time::test]
async fn paused_home_does_not_hold_the_replies_of_the_others() {
    let tenant = LargeTenant::start(16, 10_000_000).await;
    tenant.cluster.get_node(tenant.find_largest_home()).process.pause();
    assert!(tenant.count_query_misses(3).await > 0);
    let hit_count = tenant.cluster.get_metrics(OWNER).cache.home_hit_count;
    assert_eq!(tenant.cluster.sum_metric(|metrics| metrics.cache.served_block_count), hit_count);
}

#[lantern_virtual_time::test]
async fn partitioned_home_fails_no_query() {
    check_home_fault(|tenant, home| {
        tenant.cluster.network.block_link(&get_address(home), &get_address(OWNER));
    })
    .await;
}

#[lantern_virtual_time::test]
async fn loss_of_every_home_fails_no_query() {
    check_home_fault(|tenant, _| (1..HOST_COUNT).for_each(|home| tenant.cluster.kill_node(home)))
        .await;
}

#[lantern_virtual_time::test]
async fn corrupt_or_truncated_reply_of_a_home_is_rejected() {
    let flip_bit = |reply: Bytes| {
        let mut bytes = reply.to_vec();
        bytes[reply.len() / 2] ^= 1;
        Bytes::from(bytes)
    };
    let truncate_reply = |reply: Bytes| reply.slice(..reply.len() - 1);
    for change_reply in [flip_bit, truncate_reply] {
        let tenant =
            check_home_fault(|tenant, home| tenant.intercept_replies(home, change_reply)).await;
        assert!(tenant.cluster.get_metrics(OWNER).cache.home_error_count > 0);
    }
}

#[lantern_virtual_time::test]
async fn home_replaces_its_corrupt_files() {
    let tenant = check_home_fault(|tenant, home| {
        for path in tenant.list_cache_files(home) {
            let size = std::fs::metadata(&path).unwrap().len();
            std::fs::write(path, vec![1; size as usize]).unwrap();
        }
    })
    .await;
    sleep_seconds(35).await;
    assert_eq!(tenant.count_query_misses(20).await, 0);
    assert_eq!(tenant.cluster.get_metrics(OWNER).cache.home_error_count, 0);
}

#[lantern_virtual_time::test]
async fn merge_reads_from_the_homes_and_erased_data_leaves_them() {
    let tenant = LargeTenant::start(48, 40_000_000).await;
    let cluster = &tenant.cluster;
    let list_home_files =
        || Vec::from_iter((1..HOST_COUNT).flat_map(|index| tenant.list_cache_files(index)));
    let (original_files, before) = (list_home_files(), cluster.get_metrics(OWNER).cache);
    let ids = (1..tenant.row_count).step_by(ROWS_PER_RUN);
    let operations: Vec<_> = ids.map(|id| json!({"op": "delete", "id": id.to_string()})).collect();
    let commit = json!({"request_id": "delete", "operations": operations});
    assert_eq!(cluster.send_request(OWNER, TENANT, Commit, &commit).await.unwrap().status, 200);
    assert_eq!(cluster.call_operation(OWNER, TENANT, Compact).await.status, 200);
    let after = cluster.get_metrics(OWNER).cache;
    assert!(after.home_hit_count > before.home_hit_count + 500, "{before:?}, {after:?}");
    assert_eq!(after.miss_count, before.miss_count);

    for _ in 0..5 {
        tenant.run_queries(1).await;
        sleep_seconds(145).await;
    }
    let files = list_home_files();
    assert!(!files.is_empty() && files.iter().all(|path| !original_files.contains(path)));
    assert_eq!(cluster.call_operation(OWNER, TENANT, Delete).await.status, 200);
    sleep_seconds(725).await;
    assert_eq!(list_home_files(), Vec::<PathBuf>::new());
}
