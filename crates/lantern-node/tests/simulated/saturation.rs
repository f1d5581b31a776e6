//! Takeovers and admission under a load that saturates the link to the bucket.

mod known_issues_read_limit;

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::Commit;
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
async fn takeover_meets_the_bound_after_commits_have_saturated_the_link() {
    let outage = measure_outage_after_load(16).await;
    assert!(outage < MAX_OUTAGE, "{outage:?}");
    let outage = measure_outage_after_load(2).await;
    println!("the slowest commit: {outage:?}");
    assert!(outage < MAX_OUTAGE, "a commit took {outage:?}");
}

#[tokio::test(start_paused = true)]
async fn saturated_link_refuses_only_the_busy_tenant_and_keeps_accepting_its_commits() {
    let (link_bytes_per_second, mut options) = (2e6, create_options(Layout::Shared));
    options.min_link_bytes_per_second = link_bytes_per_second;
    let cluster = TestCluster::start(1, options).await;
    let tenants = create_tenants(&cluster, 6).await;
    cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
    let offer_commits = async |tenant: &str, interval_ms: u32| {
        let offer_commit = async |index: u32| {
            sleep(Duration::from_millis((interval_ms * index).into())).await;
            let operations = [create_upsert(&cluster, index)];
            let commit = json!({"request_id": index.to_string(), "operations": operations});
            cluster.send_request(0, tenant, Commit, &commit).await.unwrap().status
        };
        join_all((0..40_000 / interval_ms).map(offer_commit)).await
    };
    let quiet_load = join_all(tenants[1..].iter().map(|tenant| offer_commits(tenant, 500)));
    let (statuses, quiet_statuses) = tokio::join!(offer_commits(&tenants[0], 2), quiet_load);
    assert!(quiet_statuses.concat().iter().all(|status| *status == 200), "{quiet_statuses:?}");
    assert!(statuses.contains(&429) && statuses.iter().all(|status| [200, 429].contains(status)));
    let accepted_count = statuses.iter().filter(|status| **status == 200).count();
    assert!(accepted_count > statuses.len() / 4, "{accepted_count} of {}", statuses.len());
    sleep_seconds(10).await;
    assert_eq!(cluster.commit_row(0, &tenants[0], "after the load").await.status, 200);
}

/// The transfers of large commits are slow enough to look like congestion.
#[tokio::test(start_paused = true)]
async fn large_commits_on_a_fast_link_are_not_refused() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let tenants = create_tenants(&cluster, 1).await;
    let operations = Vec::from_iter((0..2000).map(|id| create_upsert(&cluster, id)));
    let send_commits = async |client: u32| {
        for index in 0..8 {
            let commit =
                json!({"request_id": format!("{client}-{index}"), "operations": operations});
            let reply = cluster.send_request(0, &tenants[0], Commit, &commit).await.unwrap();
            assert_eq!(reply.status, 200, "{reply:?}");
        }
    };
    join_all((0..2).map(send_commits)).await;
}

#[tokio::test(start_paused = true)]
async fn steady_commits_at_a_fifth_of_the_link_are_not_refused() {
    for tenant_count in [1, 24] {
        let (link_bytes_per_second, mut options) = (2e6, create_options(Layout::Shared));
        options.min_link_bytes_per_second = link_bytes_per_second;
        let cluster = TestCluster::start(1, options).await;
        let tenants = create_tenants(&cluster, tenant_count).await;
        cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
        let send_commit = async |index: u32| {
            sleep(Duration::from_millis(10) * index).await;
            let operations = [create_upsert(&cluster, index)];
            let commit = json!({"request_id": index.to_string(), "operations": operations});
            let tenant = &tenants[(index % tenant_count) as usize];
            cluster.send_request(0, tenant, Commit, &commit).await.unwrap().status
        };
        let statuses = join_all((0..6000).map(send_commit)).await;
        let refused_count = statuses.iter().filter(|status| **status != 200).count();
        assert_eq!(refused_count, 0, "with {tenant_count} tenants");
    }
}
