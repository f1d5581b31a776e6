//! Faults of one owner that must not delay commits by 10 s while several tenants commit steadily. Times
//! are virtual.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Query};
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use lantern_virtual_time::run_with_seed;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::{TestCluster, TestNode, create_options, sleep_seconds};

const MAX_COMMIT_LATENCY: Duration = Duration::from_secs(10);
const SEED_COUNT: u64 = 20;
const TENANT_COUNT: usize = 9;
const ROW_COUNT: usize = 200;
/// Each tenant gets one patch in each interval, whether or not its earlier patches have a reply.
const PATCH_INTERVAL: Duration = Duration::from_millis(500);
const FAULT_DURATION: Duration = Duration::from_secs(25);
/// Every commit must succeed within this time after the end of the fault.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Three nodes that have taken over [`TENANT_COUNT`] tenants and cached none of their rows.
struct ColdCluster {
    cluster: TestCluster,
    tenants: Vec<String>,
    /// The node with the most tenants.
    owner: TestNode,
    /// The index of the node that gets the clients' requests, which is not `owner`.
    ingress_index: usize,
    /// The node that is neither `owner` nor the ingress node.
    third_node: TestNode,
}

impl ColdCluster {
    async fn start_with_rows(row_bytes: usize, seed: u64) -> Self {
        let cluster = TestCluster::start_with_seed(1, create_options(Layout::Shared), seed).await;
        let tenants = Vec::from_iter((0..TENANT_COUNT).map(|index| format!("tenant{index}")));
        let create_upsert = |id: usize| {
            let note = String::from_iter(
                (0..row_bytes / 32).map(|_| format!("{:032x}", cluster.runtime.random_u128())),
            );
            json!({"op": "upsert", "id": id.to_string(), "fields": {"note": note, "count": 0}})
        };
        for tenant in &tenants {
            cluster.create_tenant(0, tenant).await;
            measure_commit(&cluster, 0, tenant, (0..ROW_COUNT).map(create_upsert).collect()).await;
            assert_eq!(cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
        }
        cluster.start_nodes(1..4).await;
        cluster.kill_node(0);
        for tenant in &tenants {
            measure_commit(&cluster, 1, tenant, vec![create_upsert(0)]).await;
        }
        sleep_seconds(8).await;
        let owner_index =
            (1..4).max_by_key(|index| cluster.get_metrics(*index).open_tenant_count).unwrap();
        let ingress_index = owner_index % 3 + 1;
        Self {
            owner: cluster.get_node(owner_index),
            third_node: cluster.get_node(ingress_index % 3 + 1),
            cluster,
            tenants,
            ingress_index,
        }
    }

    /// Patches each tenant for `load_duration`, at whose end the fault must end too. Checks that each
    /// patch succeeds and is applied exactly once, and returns the longest latency with retries.
    async fn measure_max_patch_latency(&self, load_duration: Duration) -> Duration {
        let (cluster, ingress_index) = (&self.cluster, self.ingress_index);
        let patch_count = load_duration.div_duration_f64(PATCH_INTERVAL) as u32;
        let patch_tenant = async |tenant: &String| {
            let send_patch = async |patch_index: u32| {
                sleep(PATCH_INTERVAL * patch_index).await;
                let id = cluster.runtime.random_u64() % ROW_COUNT as u64;
                let patch = json!({"op": "patch", "id": id.to_string(), "increment": {"count": 1}});
                measure_commit(cluster, ingress_index, tenant, vec![patch]).await
            };
            join_all((0..patch_count).map(send_patch)).await
        };
        let patches = join_all(self.tenants.iter().map(patch_tenant));
        let latencies = tokio::time::timeout(load_duration + RECOVERY_TIMEOUT, patches)
            .await
            .expect("a patch has not succeeded within RECOVERY_TIMEOUT after the fault");
        let query = json!({"queries": [{"type": "scan", "select": ["count"], "limit": ROW_COUNT}]});
        for tenant in &self.tenants {
            let reply = cluster.send_request(ingress_index, tenant, Query, &query).await.unwrap();
            assert_eq!(reply.status, 200, "{tenant}: {reply:?}");
            let rows = reply.body["results"][0]["rows"].as_array().unwrap();
            let sum: u64 = rows.iter().map(|row| row["fields"]["count"].as_u64().unwrap()).sum();
            assert_eq!(sum, u64::from(patch_count), "the sum of `count` in {tenant}");
        }
        for index in 1..4 {
            assert_eq!(cluster.get_node(index).process.get_panic_messages(), Vec::<String>::new());
        }
        latencies.into_iter().flatten().max().unwrap()
    }
}

/// Retries a commit through the node `node_index` until it is acknowledged, and returns its latency.
async fn measure_commit(
    cluster: &TestCluster,
    node_index: usize,
    tenant: &str,
    operations: Vec<Value>,
) -> Duration {
    let request_id = cluster.runtime.random_u64().to_string();
    let (commit, start_time) =
        (json!({"request_id": request_id, "operations": operations}), Instant::now());
    loop {
        let reply = cluster.send_request(node_index, tenant, Commit, &commit).await.unwrap();
        if reply.status == 200 {
            return start_time.elapsed();
        }
        assert_eq!(reply.body["error"]["retryable"], true, "{tenant}: {reply:?}");
        assert!(start_time.elapsed() < FAULT_DURATION + RECOVERY_TIMEOUT, "{tenant}: {reply:?}");
        sleep(Duration::from_millis(50)).await;
    }
}

/// The pause makes the cluster count as congested, which must not delay the verdict on a stall.
/// The patches start with the fault, because earlier ones would cache the rows. The links have
/// 100 Mbit/s, which leaves the successors less time than those of `FaultProfile::STANDARD`.
#[test]
fn busy_owner_with_hanging_downloads_is_replaced_after_congestion() {
    for seed in 0..SEED_COUNT {
        let latency = run_with_seed(seed, async {
            let cold_cluster = ColdCluster::start_with_rows(20_000, seed).await;
            let ColdCluster { cluster, owner, third_node, .. } = &cold_cluster;
            let profile = FaultProfile { link_bytes_per_second: 12.5e6, ..FaultProfile::STANDARD };
            cluster.store.set_profile(profile);
            third_node.process.pause();
            sleep_seconds(1).await;
            third_node.process.resume();
            sleep_seconds(6).await;
            let inject_fault = async {
                owner.store.set_transfer_limits(u64::MAX, 2800);
                sleep(FAULT_DURATION).await;
                owner.store.set_transfer_limits(u64::MAX, u64::MAX);
            };
            tokio::join!(inject_fault, cold_cluster.measure_max_patch_latency(FAULT_DURATION)).1
        });
        assert!(latency < MAX_COMMIT_LATENCY, "seed {seed}, latency {latency:?}");
    }
}

#[test]
fn busy_owner_with_held_writes_is_replaced_on_a_throttling_store() {
    for seed in 0..SEED_COUNT {
        let latency = run_with_seed(seed, async {
            let cold_cluster = ColdCluster::start_with_rows(128, seed).await;
            let ColdCluster { cluster, owner, .. } = &cold_cluster;
            let fault_delay = Duration::from_secs(6);
            let inject_fault = async {
                let profile = FaultProfile { throttle_probability: 0.3, ..FaultProfile::STANDARD };
                cluster.store.set_profile(profile);
                sleep(fault_delay).await;
                let profile = FaultProfile { held_write_probability: 1.0, ..profile };
                owner.store.set_client_profile(Some(profile));
                sleep(FAULT_DURATION).await;
                owner.store.set_client_profile(None);
                cluster.store.set_profile(FaultProfile::STANDARD);
            };
            let patches = cold_cluster.measure_max_patch_latency(fault_delay + FAULT_DURATION);
            tokio::join!(inject_fault, patches).1
        });
        assert!(latency < MAX_COMMIT_LATENCY, "seed {seed}, latency {latency:?}");
    }
}
