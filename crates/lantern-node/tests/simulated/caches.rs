//! Placement and warming when the tenants' data is large for the caches.

mod homes;
mod standbys;

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_node::{Layout, NodeOptions};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{TestCluster, create_options, sleep_seconds};

const TENANT_COUNT: usize = 6;
const ROW_COUNT: usize = 400;

/// Starts one node with tenants of about 4 MB each, and then `node_count - 1` empty ones. The
/// tenants are too few to move for any reason but their size.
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
    // Runs compress hexadecimal digits to a half.
    let padding: String =
        (0..620).map(|_| format!("{:032x}", cluster.runtime.random_u128())).collect();
    let create_upsert =
        |id| json!({"op": "upsert", "id": format!("{id}"), "fields": {"padding": padding}});
    let operations: Vec<_> = (0..ROW_COUNT).map(create_upsert).collect();
    let commit = json!({"request_id": "rows", "operations": operations});
    for tenant in (0..TENANT_COUNT).map(|index| format!("tenant{index}")) {
        cluster.create_tenant(0, &tenant).await;
        let reply = cluster.send_request(0, &tenant, TenantOperation::Commit, &commit).await;
        assert_eq!(reply.unwrap().status, 200);
        cluster.call_operation(0, &tenant, TenantOperation::Checkpoint).await;
    }
    cluster.start_nodes(1..node_count).await;
    sleep_seconds(3).await;
    (cluster, directory)
}

/// Keeps the tenants in use for a minute.
async fn describe_tenants(cluster: &TestCluster) {
    let describe_tenant = async |index| {
        let reply =
            cluster.call_operation(0, &format!("tenant{index}"), TenantOperation::Describe).await;
        assert_eq!(reply.body["row_count"], ROW_COUNT, "{reply:?}");
    };
    for _ in 0..12 {
        join_all((0..TENANT_COUNT).map(describe_tenant)).await;
        sleep_seconds(5).await;
    }
}

fn list_tenant_counts(cluster: &TestCluster) -> Vec<u64> {
    let indexes = cluster.list_running_nodes().into_iter();
    indexes.map(|index| cluster.get_metrics(index).open_tenant_count).collect()
}

#[tokio::test(start_paused = true)]
async fn node_sheds_the_tenants_that_do_not_fit_its_cache_and_no_more() {
    let (cluster, _directory) = start_cluster(2, 20 << 20).await;
    describe_tenants(&cluster).await;
    assert_eq!(list_tenant_counts(&cluster), [4, 2]);
    assert_eq!(cluster.sum_metric(|metrics| metrics.moves_total), 2);
}

#[tokio::test(start_paused = true)]
async fn node_with_an_unusable_disk_is_not_given_the_tenants_that_the_disk_would_hold() {
    let (mut cluster, directory) = start_cluster(1, 20 << 20).await;
    std::fs::write(directory.path().join("node1"), "not a directory").unwrap();
    // The memory cache holds one tenant. With its disk, the node would get two.
    cluster.options.memory_limit = 16 << 20;
    cluster.start_nodes([1]).await;
    describe_tenants(&cluster).await;
    let tenant_counts = list_tenant_counts(&cluster);
    assert!(tenant_counts[1] <= 1, "{tenant_counts:?}");
}
