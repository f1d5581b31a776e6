//! Erases markers amid random events, and searches the bucket and the disk caches at each deadline.
//!
//! A deadline follows only from docs/history.md and from the `retained_by` of the erasure. The pins and
//! the queries that start afterwards do not extend it. `LANTERN_TEST_SEED` selects other runs.

use std::{collections::BTreeSet, path::Path};

use lantern_api::TenantOperation::{self, *};
use lantern_node::{Layout, NodeOptions};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use super::{TestTenant, collection::is_cached, holders::list_first_pages};
use crate::harness::{TestCluster, create_options, read_seed, sleep_seconds};

const RUN_COUNT: u64 = 8;
const ROUND_COUNT: usize = 3;
const ERASURE_SECONDS: u64 = 900;
const RETENTION_SECONDS: [u64; 3] = [0, 400, 1200];

struct MarkerRun<'a> {
    tenant: TestTenant,
    cache_directory: &'a Path,
    /// The rows that the tenant must have.
    live_ids: BTreeSet<String>,
    retention_seconds: u64,
    node_count: usize,
    /// The markers that the search has found before their erasure. Compression hides some.
    visible_count: usize,
}

impl MarkerRun<'_> {
    fn draw_index(&self, count: usize) -> usize {
        self.tenant.cluster.runtime.random_u64() as usize % count
    }

    fn create_id(&self) -> String {
        format!("{:032x}", self.tenant.cluster.runtime.random_u128())
    }

    fn get_unix_seconds(&self) -> u64 {
        self.tenant.cluster.runtime.get_unix_time().as_secs()
    }

    /// Repeats the request until it succeeds, since a takeover may be in progress.
    async fn call_operation(&self, operation: TenantOperation, body: Value) -> Value {
        for _ in 0..30 {
            let (cluster, name) = (&self.tenant.cluster, self.tenant.name);
            let node_index = self.draw_index(self.node_count);
            let reply = cluster.send_request(node_index, name, operation.clone(), &body).await;
            match reply.unwrap() {
                reply if reply.status < 300 => return reply.body,
                reply => {
                    assert!(matches!(reply.status, 429 | 503 | 504), "{operation:?}: {reply:?}")
                }
            }
            sleep_seconds(1).await;
        }
        panic!("{operation:?} has failed 30 times");
    }

    async fn commit_operations(&self, operations: impl IntoIterator<Item = Value>) {
        let operations = Value::from_iter(operations);
        let commit = json!({"request_id": self.create_id(), "operations": operations});
        self.call_operation(Commit, commit).await;
    }

    /// Writes each row in its own commit, so that merges separate the request ids.
    async fn write_rows(&mut self, row_count: usize) {
        for _ in 0..row_count {
            let id = format!("row-{}", self.create_id());
            let upsert = json!({"op": "upsert", "id": id, "fields": {"vector": [1, 2]}});
            self.commit_operations([upsert]).await;
            self.live_ids.insert(id);
        }
    }

    async fn set_retention(&mut self, seconds: u64) {
        self.call_operation(PutSettings, json!({"retention_seconds": seconds})).await;
        self.retention_seconds = seconds;
    }

    /// Creates a pin that lasts `ttl_seconds`, or reads a first page.
    async fn add_holder(&self, ttl_seconds: u64) {
        match list_first_pages().get(self.draw_index(3)) {
            Some(request) => self.call_operation(Query, request.clone()).await,
            None => {
                let pin = CreatePin { id: self.create_id() };
                self.call_operation(pin, json!({"ttl_seconds": ttl_seconds})).await
            }
        };
    }

    /// Kills or drains a node, and starts it again.
    async fn restart_node(&self) {
        let (cluster, node_index) = (&self.tenant.cluster, self.draw_index(self.node_count));
        match self.draw_index(2) {
            0 => cluster.kill_node(node_index),
            _ => cluster.drain_and_stop_node(node_index).await,
        }
        cluster.start_nodes([node_index]).await;
    }

    async fn run_random_events(&mut self) {
        for _ in 0..self.draw_index(5) {
            match self.draw_index(8) {
                0 => self.write_rows(self.draw_index(40)).await,
                1 => _ = self.call_operation(Checkpoint, json!({})).await,
                2 => self.set_retention(RETENTION_SECONDS[self.draw_index(3)]).await,
                3 => self.restart_node().await,
                4 => sleep_seconds(self.draw_index(200) as u64).await,
                _ => self.add_holder([100, 2500][self.draw_index(2)]).await,
            }
        }
    }

    /// Stores a new marker in a run, and returns it with the operation that removes it.
    async fn plant_marker(&mut self) -> (String, Value) {
        // Tables omit the prefix that a key shares with the one before it.
        let marker = self.create_id();
        let id = format!("marker-{:08x}{marker}", self.draw_index(1 << 32));
        let (write, removal) = match self.draw_index(2) {
            0 => (json!({"op": "upsert", "id": id}), json!({"op": "delete", "id": id})),
            _ => (
                json!({"op": "upsert_edge", "source": "node", "label": "", "target": id}),
                json!({"op": "delete_edges", "source": "node"}),
            ),
        };
        self.commit_operations([write]).await;
        self.write_rows(40).await;
        let operation = [Checkpoint, Compact, Purge][self.draw_index(3)].clone();
        self.call_operation(operation, json!({})).await;
        self.visible_count += usize::from(self.tenant.is_stored(&marker));
        (marker, removal)
    }

    /// Compacts the tenant beside a new holder, and returns the Unix time of the erasure's deadline.
    async fn compact_tenant(&self) -> u64 {
        let add_holder = async {
            tokio::time::sleep(std::time::Duration::from_millis(self.draw_index(300) as u64)).await;
            self.commit_operations([]).await;
            self.add_holder(1500).await;
        };
        let operation = [Compact, Compact, Purge][self.draw_index(3)].clone();
        let compaction = self.call_operation(operation, json!({}));
        let reply = match self.draw_index(3) {
            0 => tokio::join!(compaction, add_holder).0,
            _ => compaction.await,
        };
        let now_seconds = self.get_unix_seconds();
        let end_times = reply["retained_by"].as_array().unwrap().iter().map(|holder| {
            let retention_seconds = holder["retention_seconds"].as_u64().unwrap_or(0);
            holder["expires_at"].as_u64().unwrap_or(now_seconds + retention_seconds * 5 / 4)
        });
        end_times.fold(now_seconds, u64::max) + ERASURE_SECONDS
    }

    fn assert_erasure(&self, marker: &str) {
        assert!(!self.tenant.is_stored(marker), "the bucket has an erased marker");
        assert!(!is_cached(self.cache_directory, marker), "a cache has an erased marker");
    }

    async fn erase_marker(&mut self) {
        let (marker, removal) = self.plant_marker().await;
        self.run_random_events().await;
        // Deleting most rows makes the next checkpoint clean their runs.
        let kept_count = [2, usize::MAX][self.draw_index(2)];
        let ids = Vec::from_iter(self.live_ids.iter().skip(kept_count).cloned());
        self.live_ids.retain(|id| !ids.contains(id));
        let deletions = ids.iter().map(|id| json!({"op": "delete", "id": id}));
        self.commit_operations(deletions.chain([removal])).await;
        self.run_random_events().await;
        let deadline_seconds = self.compact_tenant().await;

        // Nothing that starts from here on may delay the erasure.
        if self.draw_index(2) == 0 {
            self.add_holder(deadline_seconds + 100 - self.get_unix_seconds()).await;
        }
        if self.draw_index(4) == 0 {
            self.set_retention(0).await;
        }
        let (is_queried, restart_index) = (self.draw_index(2) == 0, self.draw_index(8));
        for index in 0.. {
            let remaining_seconds = deadline_seconds.saturating_sub(self.get_unix_seconds());
            sleep_seconds(remaining_seconds.min(self.draw_index(400) as u64)).await;
            if self.get_unix_seconds() >= deadline_seconds {
                break;
            } else if index == restart_index {
                self.restart_node().await;
            } else if is_queried {
                for request in list_first_pages() {
                    self.call_operation(Query, request).await;
                }
            }
        }
        self.assert_erasure(&marker);
        assert_eq!(self.tenant.list_ids(json!({})).await, json!(self.live_ids));
        let bucket = self.tenant.cluster.store.open_bucket(&self.tenant.cluster.runtime);
        let progress = indicatif::ProgressBar::hidden();
        let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
        assert!(report.damaged_objects.is_empty(), "a needed object is deleted: {report:?}");
    }

    async fn erase_tenant(&mut self) {
        let (marker, _) = self.plant_marker().await;
        self.run_random_events().await;
        let is_purge = self.draw_index(2) == 0;
        self.call_operation(Delete, json!({"purge": is_purge})).await;
        let retention_seconds = if is_purge { 0 } else { self.retention_seconds };
        let deadline_seconds = self.get_unix_seconds() + retention_seconds + ERASURE_SECONDS;
        sleep_seconds(self.draw_index(700) as u64).await;
        self.restart_node().await;
        sleep_seconds(deadline_seconds - self.get_unix_seconds()).await;
        self.assert_erasure(&marker);
    }
}

#[lantern_virtual_time::test]
async fn markers_leave_the_bucket_and_the_caches_by_their_deadlines() {
    let mut visible_count = 0;
    for seed in (0..RUN_COUNT).map(|index| read_seed() * RUN_COUNT + index) {
        println!("seed {seed}");
        let _thresholds = ShrunkThresholds::new(Shrinking::All);
        let directory = tempfile::tempdir().unwrap();
        let options = NodeOptions {
            cache_directory: Some(directory.path().into()),
            ..create_options(Layout::Shared)
        };
        // A second node triples the cost of a run.
        let node_count = if seed % RUN_COUNT == 0 { 2 } else { 1 };
        let cluster = TestCluster::start_with_seed(node_count, options, seed).await;
        let mut run = MarkerRun {
            tenant: TestTenant { cluster: cluster.clone(), name: "tenant" },
            cache_directory: directory.path(),
            live_ids: BTreeSet::new(),
            retention_seconds: 0,
            node_count,
            visible_count: 0,
        };
        let schema = json!({"vectors": {"vector": {"dimensions": 2, "metric": "dot"}}});
        run.call_operation(PutSchema, schema).await;
        run.set_retention(RETENTION_SECONDS[run.draw_index(3)]).await;
        for _ in 0..ROUND_COUNT {
            run.erase_marker().await;
        }
        run.erase_tenant().await;
        (0..node_count).for_each(|index| cluster.kill_node(index));
        visible_count += run.visible_count;
    }
    assert!(
        visible_count > RUN_COUNT as usize * ROUND_COUNT / 2,
        "{visible_count} visible markers"
    );
}
