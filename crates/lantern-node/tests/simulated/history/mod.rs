//! Past reads, restores, copies, the change feed, backups and the erasure of history.

mod atomicity;
mod backups;
mod clock_bounds;
mod clock_jumps;
mod collection;
mod copies;
mod copy_cleaning;
mod damaged_predecessors;
mod damaged_runs;
mod damaged_streams;
mod deletions;
mod erasure;
mod failed_copies;
mod feed;
mod holders;
mod indexing;
mod inherited;
mod known_issues_history;
mod known_issues_leftovers;
mod late_blobs;
mod leaks;
mod long_requests;
mod markers;
mod present_times;
mod purged_pins;
mod refused_deletions;
mod replay;
mod restored_runs;
mod restores;
mod reused_names;
mod row_files;
mod schema_fields;
mod schema_races;
mod upgrades;
mod values;
mod wrong_clocks;

use std::time::Duration;

use bytes::Bytes;
use lantern_api::{
    TenantOperation::{self, *},
    format_time_ms,
};
use lantern_node::Layout;
use serde_json::{Value, json};

use crate::harness::{TestCluster, create_options};

const DAY_SECONDS: u64 = 86_400;

struct TestTenant {
    cluster: TestCluster,
    name: &'static str,
}

impl TestTenant {
    /// Creates a tenant on a new cluster of one node.
    async fn start(retention_seconds: u64) -> Self {
        Self::start_with(retention_seconds, create_options(Layout::Shared)).await
    }

    async fn start_with(retention_seconds: u64, mut options: lantern_node::NodeOptions) -> Self {
        options.tenant.default_retention = Duration::from_secs(retention_seconds);
        let tenant = Self { cluster: TestCluster::start(1, options).await, name: "tenant" };
        tenant
            .call_operation(
                PutSchema,
                json!({"vectors": {"vector": {"dimensions": 2, "metric": "dot"}}}),
            )
            .await;
        tenant
    }

    fn with_name(&self, name: &'static str) -> Self {
        Self { cluster: self.cluster.clone(), name }
    }

    async fn send_request(&self, operation: TenantOperation, body: Value) -> Value {
        self.cluster.send_request(0, self.name, operation, &body).await.unwrap().body
    }

    async fn call_operation(&self, operation: TenantOperation, body: Value) -> Value {
        let reply = self.send_request(operation.clone(), body).await;
        assert!(reply["error"].is_null(), "{operation:?}: {reply}");
        reply
    }

    async fn get_error_code(&self, operation: TenantOperation, body: Value) -> Value {
        self.send_request(operation, body).await["error"]["code"].take()
    }

    /// Upserts the row `id` under the request id `id`, and returns the position.
    async fn upsert_row(&self, id: &str, text: &str) -> u64 {
        let upsert = json!({"op": "upsert", "id": id, "fields": {"text": text, "vector": [1, 2]}});
        let reply =
            self.call_operation(Commit, json!({"request_id": id, "operations": [upsert]})).await;
        reply["position"].as_u64().unwrap()
    }

    /// Commits `operations` under a new request id, and returns the position.
    async fn commit_operations(&self, operations: impl IntoIterator<Item = Value>) -> u64 {
        let request_id = self.cluster.runtime.random_u64().to_string();
        let commit = json!({"request_id": request_id, "operations": Value::from_iter(operations)});
        self.call_operation(Commit, commit).await["position"].as_u64().unwrap()
    }

    async fn restore_position(&self, position: u64) -> u64 {
        let request_id = self.cluster.runtime.random_u64().to_string();
        let request = json!({"request_id": request_id, "position": position});
        self.call_operation(Restore, request).await["position"].as_u64().unwrap()
    }

    async fn restart_with_memory_limit(&mut self, memory_limit: u64) {
        self.cluster.options.memory_limit = memory_limit;
        self.crash_node().await;
    }

    /// Returns the rows that a query with the keys of `request` finds, or its error code.
    async fn scan_rows(&self, mut request: Value) -> Value {
        request["queries"] = json!([{"type": "scan", "select": ["*"]}]);
        let mut rows = Vec::new();
        loop {
            let mut reply = self.send_request(Query, request.clone()).await;
            if !reply["error"].is_null() {
                return reply["error"]["code"].take();
            }
            let page = &mut reply["results"][0];
            rows.append(page["rows"].as_array_mut().unwrap());
            if page["next_cursor"].is_null() {
                return rows.into();
            }
            request["queries"][0]["cursor"] = page["next_cursor"].take();
        }
    }

    async fn list_ids(&self, request: Value) -> Value {
        match self.scan_rows(request).await {
            Value::Array(rows) => rows.into_iter().map(|mut row| row["id"].take()).collect(),
            error_code => error_code,
        }
    }

    async fn crash_node(&self) {
        self.cluster.kill_node(0);
        self.cluster.start_nodes([0]).await;
    }

    fn format_present_time(&self) -> String {
        format_time_ms(
            self.cluster.get_node(0).process.get_runtime().get_unix_time().as_millis() as u64
        )
    }

    /// Gives every object under `prefix` the `content`, or deletes it. Returns the originals.
    fn replace_objects(
        &self,
        prefix: &str,
        content: Option<Bytes>,
    ) -> Vec<(String, Option<Bytes>)> {
        let (store, mut originals) = (&self.cluster.store, Vec::new());
        for key in store.inspect_keys(prefix) {
            originals.push((key.clone(), store.inspect_object(&key)));
            store.overwrite_object(&key, content.clone());
        }
        originals
    }

    fn write_objects(&self, objects: impl IntoIterator<Item = (String, Option<Bytes>)>) {
        for (key, content) in objects {
            self.cluster.store.overwrite_object(&key, content);
        }
    }

    /// Returns whether any object in the bucket contains `text`.
    fn is_stored(&self, text: &str) -> bool {
        let objects = self
            .cluster
            .store
            .inspect_keys("")
            .into_iter()
            .filter_map(|key| self.cluster.store.inspect_object(&key));
        objects
            .into_iter()
            .any(|object| object.windows(text.len()).any(|window| window == text.as_bytes()))
    }
}
