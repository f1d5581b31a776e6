//! Placement and warming when the tenants' data is large for the caches.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_node::{Layout, NodeOptions};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{TestCluster, create_options, sleep_seconds};

const TENANT_COUNT: usize = 24;
const ROW_COUNT: usize = 100;

/// Starts one node with tenants of about 1 MB each, and then `node_count - 1` empty ones.
async fn start_cluster(node_count: usize, cache_limit: u64) -> (TestCluster, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let options = NodeOptions {
        is_rebalancing_enabled: true,
        cache_directory: Some(directory.path().into()),
        cache_limit,
        idle_timeout: Duration::from_secs(1000),
        ..create_options(Layout::Shared)
    };
    let cluster = TestCluster::start(1, options).await;
    let create_upsert = |id| json!({"op": "upsert", "id": format!("{id}"), "fields": {"padding": "x".repeat(10_000)}});
    let operations: Vec<_> = (0..ROW_COUNT).map(create_upsert).collect();
    let commit = json!({"request_id": "rows", "operations": operations});
    for tenant in (0..TENANT_COUNT).map(|index| format!("tenant{index}")) {
        cluster.create_tenant(0, &tenant).await;
        let reply = cluster.send_request(0, &tenant, TenantOperation::Commit, &commit).await;
        assert_eq!(reply.unwrap().status, 200);
        cluster.call_operation(0, &tenant, TenantOperation::Checkpoint).await;
    }
    // The load of the commits decays, so that it moves no tenant.
    sleep_seconds(150).await;
    cluster.start_nodes(1..node_count).await;
    sleep_seconds(3).await;
    (cluster, directory)
}

/// Counts the rows of every tenant once, which reads few of its bytes.
async fn query_tenants(cluster: &TestCluster) {
    let query = json!({"queries": [{"type": "count"}]});
    let query_tenant = async |index| {
        let tenant = format!("tenant{index}");
        let reply = cluster.send_request(1, &tenant, TenantOperation::Query, &query).await.unwrap();
        assert_eq!(reply.body["results"][0]["count"], ROW_COUNT, "{reply:?}");
    };
    join_all((0..TENANT_COUNT).map(query_tenant)).await;
}

fn list_tenant_counts(cluster: &TestCluster) -> Vec<u64> {
    let indexes = cluster.list_running_nodes().into_iter();
    indexes.map(|index| cluster.get_metrics(index).open_tenant_count).collect()
}

#[tokio::test(start_paused = true)]
async fn successors_pass_cold_tenants_to_all_nodes_which_then_download_them() {
    let (cluster, _directory) = start_cluster(9, 40 << 20).await;
    cluster.kill_node(0);
    query_tenants(&cluster).await;
    assert_eq!(list_tenant_counts(&cluster).iter().filter(|count| **count > 0).count(), 3);
    sleep_seconds(10).await;
    let tenant_counts = list_tenant_counts(&cluster);
    assert!(tenant_counts.iter().all(|count| (1..=5).contains(count)), "{tenant_counts:?}");
    // A moved tenant is downloaded at once, and the others after more queries.
    let cold_bytes = cluster.sum_metric(|metrics| metrics.cold_bytes);
    assert!((1..12_000_000).contains(&cold_bytes), "{cold_bytes}");

    let move_count = cluster.sum_metric(|metrics| metrics.moves_total);
    assert!(move_count < TENANT_COUNT as u64, "{move_count}");
    for _ in 0..2 {
        query_tenants(&cluster).await;
    }
    sleep_seconds(60).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.cold_bytes), 0);
    assert_eq!(cluster.sum_metric(|metrics| metrics.moves_total), move_count);
}

#[tokio::test(start_paused = true)]
async fn node_sheds_the_tenants_that_do_not_fit_its_cache_and_no_more() {
    let (cluster, _directory) = start_cluster(2, 20 << 20).await;
    sleep_seconds(60).await;
    assert_eq!(list_tenant_counts(&cluster), [19, 5]);
    assert_eq!(cluster.sum_metric(|metrics| metrics.moves_total), 5);
    query_tenants(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn node_with_an_unusable_disk_is_not_given_the_tenants_that_the_disk_would_hold() {
    let (mut cluster, directory) = start_cluster(1, 20 << 20).await;
    std::fs::write(directory.path().join("node1"), "not a directory").unwrap();
    // The memory cache holds two tenants. With its disk, the node would get five.
    cluster.options.memory_limit = 8 << 20;
    cluster.start_nodes([1]).await;
    sleep_seconds(60).await;
    let tenant_counts = list_tenant_counts(&cluster);
    assert!(tenant_counts[1] <= 2, "{tenant_counts:?}");
}
