//! Clusters whose links, data and tail bounds are those of 100 Mbit/s, divided by 25.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{self, Commit, Describe, PutSchema};
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::{TestCluster, create_options, read_seed, sleep_seconds};

pub const MAX_OUTAGE: Duration = Duration::from_secs(10);
pub const LINK_BYTES_PER_SECOND: f64 = 500e3;

pub struct SlowLinkCluster {
    pub cluster: TestCluster,
    /// Node 0 owns them.
    pub tenants: Vec<String>,
}

pub fn create_blind_write() -> Value {
    json!({"op": "upsert", "id": "probe", "fields": {"kind": "probe"}})
}

pub fn create_reading_write() -> Value {
    json!({"op": "patch_where", "filter": {"kind": "probe"}, "increment": {"count": 1}})
}

impl SlowLinkCluster {
    /// Starts one node, whose link has no limit yet.
    pub async fn start(tenant_count: usize, retention_seconds: u64) -> Self {
        Self::start_with_seed(tenant_count, retention_seconds, read_seed()).await
    }

    pub async fn start_with_seed(tenant_count: usize, retention_seconds: u64, seed: u64) -> Self {
        let mut options = create_options(Layout::Shared);
        options.min_link_bytes_per_second = LINK_BYTES_PER_SECOND;
        options.log.min_blob_bytes /= 25;
        options.tenant.default_retention = Duration::from_secs(retention_seconds);
        let tenants = (0..tenant_count).map(|index| format!("tenant{index}")).collect();
        let fixture =
            Self { cluster: TestCluster::start_with_seed(1, options, seed).await, tenants };
        fixture.call_each_tenant(PutSchema, json!({})).await;
        fixture
    }

    /// Restarts node 0 with an empty cache and no measured upload rate, and adds the other nodes.
    pub async fn limit_links(&self, node_count: usize) {
        self.cluster.kill_node(0);
        let link_bytes_per_second = LINK_BYTES_PER_SECOND;
        let profile = FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD };
        self.cluster.store.set_profile(profile);
        self.cluster.start_nodes([0]).await;
        self.call_each_tenant(Describe, json!({})).await;
        self.cluster.start_nodes(1..node_count).await;
        sleep_seconds(30).await;
    }

    /// Returns the body of the last reply.
    pub async fn call_each_tenant(&self, operation: TenantOperation, body: Value) -> Value {
        let mut last_body = Value::Null;
        for tenant in &self.tenants {
            let reply = self.cluster.send_request(0, tenant, operation.clone(), &body).await;
            let reply = reply.unwrap();
            assert!(reply.status < 300 && reply.owner == Some(0), "{reply:?}");
            last_body = reply.body;
        }
        last_body
    }

    pub async fn commit_operations(&self, operations: impl IntoIterator<Item = Value>) {
        for chunk in Vec::from_iter(operations).chunks(1000) {
            self.call_each_tenant(Commit, self.create_commit(chunk)).await;
        }
    }

    /// Writes `byte_count` bytes to each tenant, at less than half of the link's rate.
    pub async fn write_tail(&self, byte_count: usize) {
        for _ in 0..byte_count / 20_000 {
            let fields = json!({"note": self.create_random_text(20_000)});
            let id = self.create_random_text(16);
            self.commit_operations([json!({"op": "upsert", "id": id, "fields": fields})]).await;
            sleep(Duration::from_millis(100) * self.tenants.len() as u32).await;
        }
    }

    pub fn create_random_text(&self, length: usize) -> String {
        let create_letter = |_| char::from(b'a' + (self.cluster.runtime.random_u64() % 26) as u8);
        (0..length).map(create_letter).collect()
    }

    /// Returns the virtual time until every tenant has acknowledged `operation` through node 1.
    pub async fn measure_outage(&self, operation: Value) -> Duration {
        let (commit, start_time) = (&self.create_commit(&[operation]), Instant::now());
        let retry_commit = async |tenant: &String| loop {
            let reply = self.cluster.send_request(1, tenant, Commit, commit).await.unwrap();
            if reply.status == 200 {
                break;
            }
            assert!([429, 503, 504].contains(&reply.status), "{reply:?}");
            assert!(start_time.elapsed() < 20 * MAX_OUTAGE, "{reply:?}");
            sleep(Duration::from_millis(100)).await;
        };
        join_all(self.tenants.iter().map(retry_commit)).await;
        start_time.elapsed()
    }

    /// Runs `action` while each tenant gets blind writes through node 1, and returns their errors.
    pub async fn list_commit_errors(&self, action: impl Future<Output = ()>) -> Vec<Value> {
        let send_commits = async |tenant: &String| {
            let mut errors = Vec::new();
            for _ in 0..60 {
                let commit = self.create_commit(&[create_blind_write()]);
                let reply = self.cluster.send_request(1, tenant, Commit, &commit).await.unwrap();
                errors.extend((reply.status != 200).then_some(reply.body));
                sleep(Duration::from_millis(500)).await;
            }
            errors
        };
        let delayed_action = async {
            sleep_seconds(2).await;
            action.await;
        };
        tokio::join!(join_all(self.tenants.iter().map(send_commits)), delayed_action).0.concat()
    }

    fn create_commit(&self, operations: &[Value]) -> Value {
        json!({"request_id": self.create_random_text(16), "operations": operations})
    }
}
