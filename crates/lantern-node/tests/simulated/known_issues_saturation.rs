//! Takeovers under a load that saturates the link or the bucket's read limit. Each test asserts the
//! bound of 10 s and is expected to fail, after a control without the trigger has passed.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Query};
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::{TestCluster, create_options, sleep_seconds};

const MAX_OUTAGE: Duration = Duration::from_secs(10);

/// Returns an upsert of 4 kB, which runs compress to a half.
fn create_upsert(cluster: &TestCluster, id: u32) -> Value {
    let padding: String =
        (0..125).map(|_| format!("{:032x}", cluster.runtime.random_u128())).collect();
    json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": padding}})
}

async fn create_tenants(cluster: &TestCluster, tenant_count: u32) -> Vec<String> {
    let tenants = Vec::from_iter((0..tenant_count).map(|index| format!("tenant{index}")));
    join_all(tenants.iter().map(|tenant| cluster.create_tenant(0, tenant))).await;
    tenants
}

/// Retries `commit` through node 1 until it is acknowledged, and returns the time that took.
async fn measure_commit(cluster: &TestCluster, tenant: &str, commit: &Value) -> Duration {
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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn takeover_meets_the_bound_after_commits_have_saturated_the_link() {
    let outage = measure_outage_after_load(16).await;
    assert!(outage < MAX_OUTAGE, "{outage:?}");
    let outage = measure_outage_after_load(2).await;
    assert!(outage < MAX_OUTAGE, "known issue: a commit took {outage:?}");
}

/// Restarts all nodes with empty caches, under 100 blind writes and 100 queries a second. Returns
/// the longest latency of a commit.
async fn measure_outage_of_cold_restart(max_reads_per_second: f64) -> Duration {
    const ROW_COUNT: u32 = 100;
    const REQUEST_COUNT: u32 = 3000;
    const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    let tenants = create_tenants(&cluster, 120).await;
    let operations = Vec::from_iter((0..ROW_COUNT).map(|id| create_upsert(&cluster, id)));
    let preload = json!({"request_id": "rows", "operations": operations});
    for tenant in &tenants {
        measure_commit(&cluster, tenant, &preload).await;
        assert_eq!(cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
    }
    cluster.store.set_profile(FaultProfile { max_reads_per_second, ..FaultProfile::STANDARD });
    let get_tenant = |index: u32| &tenants[index as usize % tenants.len()];
    let draw_id = || cluster.runtime.random_u64() as u32 % ROW_COUNT;
    let send_commit = async |index: u32| {
        sleep(REQUEST_INTERVAL * index).await;
        let operations = [create_upsert(&cluster, draw_id())];
        let commit = json!({"request_id": index.to_string(), "operations": operations});
        measure_commit(&cluster, get_tenant(index), &commit).await
    };
    let send_query = async |index: u32| {
        sleep(REQUEST_INTERVAL * index).await;
        let ids = [(); 10].map(|()| draw_id().to_string());
        let query = json!({"queries": [{"type": "get", "ids": ids, "select": ["body"]}]});
        cluster.send_request(1, get_tenant(index), Query, &query).await;
    };
    let restart_nodes = async {
        sleep_seconds(15).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        cluster.start_nodes(0..3).await;
    };
    let (latencies, ..) = tokio::join!(
        biased;
        join_all((0..REQUEST_COUNT).map(send_commit)),
        join_all((0..REQUEST_COUNT).map(send_query)),
        restart_nodes,
    );
    latencies.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn restart_on_empty_disks_meets_the_bound_at_the_read_limit() {
    let outage = measure_outage_of_cold_restart(FaultProfile::STANDARD.max_reads_per_second).await;
    assert!(outage < MAX_OUTAGE, "{outage:?}");
    // This is 1,650 reads a second for 3,000 tenants.
    let outage = measure_outage_of_cold_restart(66.0).await;
    assert!(outage < MAX_OUTAGE, "known issue: a commit took {outage:?}");
}
