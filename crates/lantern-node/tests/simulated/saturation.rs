//! Takeovers under a load that saturates the link.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::Commit;
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::{TestCluster, create_options};

pub const MAX_OUTAGE: Duration = Duration::from_secs(10);

/// Returns an upsert of 4 kB, which runs compress to a half.
pub fn create_upsert(cluster: &TestCluster, id: u32) -> Value {
    let padding: String =
        (0..125).map(|_| format!("{:032x}", cluster.runtime.random_u128())).collect();
    json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": padding}})
}

pub async fn create_tenants(cluster: &TestCluster, tenant_count: u32) -> Vec<String> {
    let tenants = Vec::from_iter((0..tenant_count).map(|index| format!("tenant{index}")));
    join_all(tenants.iter().map(|tenant| cluster.create_tenant(0, tenant))).await;
    tenants
}

/// Retries `commit` through node 1 until it is acknowledged, and returns the time that took.
pub async fn measure_commit(cluster: &TestCluster, tenant: &str, commit: &Value) -> Duration {
    let start_time = Instant::now();
    loop {
        match cluster.send_request(1, tenant, Commit, commit).await {
            Some(reply) if reply.status == 200 => return start_time.elapsed(),
            Some(reply) => assert_eq!(reply.body["error"]["retryable"], true, "{reply:?}"),
            None => {}
        }
        assert!(start_time.elapsed() < 30 * MAX_OUTAGE);
        sleep(Duration::from_millis(200)).await;
    }
}

/// Offers one commit each `interval_ms` for a minute to a link that carries one each 2 ms, pauses
/// the owner, and returns the longest latency of a commit with a precondition.
async fn measure_outage_after_load(interval_ms: u32) -> Duration {
    let (link_bytes_per_second, mut options) = (2e6, create_options(Layout::Shared));
    options.min_link_bytes_per_second = link_bytes_per_second;
    let cluster = TestCluster::start(1, options).await;
    let tenants = create_tenants(&cluster, 24).await;
    cluster.start_nodes([1, 2]).await;
    cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
    let offer_commit = async |index: u32| {
        sleep(Duration::from_millis((interval_ms * index).into())).await;
        let operations = [create_upsert(&cluster, index)];
        let commit = json!({"request_id": index.to_string(), "operations": operations});
        cluster.send_request(0, &tenants[index as usize % tenants.len()], Commit, &commit).await
    };
    let load = join_all((0..60_000 / interval_ms).map(offer_commit));
    let _ = tokio::time::timeout(Duration::from_secs(60), load).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
    cluster.get_node(0).process.pause();
    let commit = json!({
        "request_id": "conditional",
        "preconditions": [{"id": "new", "version": null}],
        "operations": [{"op": "upsert", "id": "new", "fields": {}}],
    });
    let commits = tenants.iter().map(|tenant| measure_commit(&cluster, tenant, &commit));
    join_all(commits).await.into_iter().max().unwrap()
}

#[lantern_virtual_time::test]
async fn takeover_meets_the_bound_after_commits_have_saturated_the_link() {
    let outage = measure_outage_after_load(16).await;
    assert!(outage < MAX_OUTAGE, "{outage:?}");
    let outage = measure_outage_after_load(2).await;
    assert!(outage < MAX_OUTAGE, "a commit took {outage:?}");
}
