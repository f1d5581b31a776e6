//! Placement and warming when the tenants' data is large for the caches.

mod absent_hosts;
mod homes;
mod neighbours;
mod shards;
mod shortage;
mod standbys;
mod visits;

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_cluster::{Channel, Envelope};
use lantern_node::{Layout, NodeOptions};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{TestCluster, TestNode, create_options, sleep_seconds};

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

#[lantern_virtual_time::test]
async fn node_sheds_the_tenants_that_do_not_fit_its_cache_and_no_more() {
    let (cluster, _directory) = start_cluster(2, 20 << 20).await;
    describe_tenants(&cluster).await;
    assert_eq!(list_tenant_counts(&cluster), [4, 2]);
    assert_eq!(cluster.sum_metric(|metrics| metrics.moves_total), 2);
    scan_tenants(&cluster).await;
}

#[lantern_virtual_time::test]
async fn emptied_cache_directory_is_used_again() {
    let (cluster, directory) = start_cluster(1, 100 << 20).await;
    let object_directory = directory.path().join("node0/objects");
    std::fs::remove_dir_all(&object_directory).unwrap();
    assert_eq!(cluster.commit_row(0, "tenant0", "0").await.status, 200);
    assert_eq!(cluster.call_operation(0, "tenant0", TenantOperation::Compact).await.status, 200);
    scan_tenants(&cluster).await;
    assert_ne!(std::fs::read_dir(object_directory).map_or(0, Iterator::count), 0);
}

/// Reads every row of every tenant twice, which makes the tenants worth caching.
async fn scan_tenants(cluster: &TestCluster) {
    let query = json!({"queries": [{"type": "scan", "limit": ROW_COUNT + 1}]});
    let node = cluster.list_running_nodes()[0];
    for index in (0..TENANT_COUNT).chain(0..TENANT_COUNT) {
        let reply = cluster
            .send_request(node, &format!("tenant{index}"), TenantOperation::Query, &query)
            .await;
        assert_eq!(reply.unwrap().body["results"][0]["rows"].as_array().unwrap().len(), ROW_COUNT);
    }
}

#[lantern_virtual_time::test]
async fn downloads_and_moves_end_after_a_takeover_without_standbys() {
    let (cluster, _directory) = start_cluster(9, 40 << 20).await;
    let count_downloaded_bytes = || cluster.sum_metric(|metrics| metrics.bucket.downloaded_bytes);
    for tenant in (0..TENANT_COUNT).map(|index| format!("tenant{index}").parse().unwrap()) {
        assert_eq!(cluster.get_node(1).node.find_standby(&tenant), None);
    }
    cluster.kill_node(0);
    // A count reads no payload, so only warming downloads it.
    let query = json!({"queries": [{"type": "count"}]});
    for index in 0..3 * TENANT_COUNT {
        let tenant = format!("tenant{}", index % TENANT_COUNT);
        let reply = cluster.send_request(1, &tenant, TenantOperation::Query, &query).await;
        assert_eq!(reply.unwrap().body["results"][0]["count"], ROW_COUNT);
    }
    sleep_seconds(10).await;
    let move_count = cluster.sum_metric(|metrics| metrics.moves_total);
    assert!(move_count < TENANT_COUNT as u64, "{move_count}");
    sleep_seconds(60).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.cold_bytes), 0);
    assert_eq!(cluster.sum_metric(|metrics| metrics.moves_total), move_count);
    assert!(count_downloaded_bytes() > TENANT_COUNT as u64 * 3_900_000);
    let miss_count = cluster.sum_metric(|metrics| metrics.cache.miss_count);
    scan_tenants(&cluster).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.cache.miss_count), miss_count);
}

#[lantern_virtual_time::test]
async fn target_of_a_move_reports_a_tenant_that_does_not_fit_its_cache_as_cold() {
    for (cache_limit, expected_readiness) in [(3 << 20, "Incomplete"), (20 << 20, "Warm")] {
        let (mut cluster, _directory) = start_cluster(1, 100 << 20).await;
        cluster.options.cache_limit = cache_limit;
        cluster.start_nodes([1]).await;
        let manifest = cluster.store.inspect_object("tenants/tenant0/manifest").unwrap();
        let state = lantern_log::format::decode_manifest(&"tenant0".parse().unwrap(), &manifest)
            .unwrap()
            .checkpoint_state;
        let fields =
            json!({"tenant": "tenant0", "has_queries": true, "max_wait": Duration::from_secs(30)});
        let header = json!({"PrepareMove": fields});
        let envelope = Envelope { version: 5, channel: Channel::Node };
        let TestNode { node, process, .. } = cluster.get_node(1);
        let message = envelope.encode_message(&header, &state);
        let reply =
            process.get_runtime().spawn(async move { node.handle_peer_message(message).await });
        let (readiness, _) = envelope.decode_message::<serde_json::Value>(&reply.await).unwrap();
        // A variant with fields is a map from its name.
        assert!(
            readiness == expected_readiness || readiness.get(expected_readiness).is_some(),
            "{readiness}"
        );
    }
}

#[lantern_virtual_time::test]
async fn crashed_node_gets_its_tenants_back_and_downloads_none_of_them() {
    let (cluster, _directory) = start_cluster(2, 20 << 20).await;
    describe_tenants(&cluster).await;
    scan_tenants(&cluster).await;
    sleep_seconds(5).await;
    cluster.kill_node(1);
    scan_tenants(&cluster).await;
    assert_eq!(list_tenant_counts(&cluster), [6]);
    sleep_seconds(10).await;
    cluster.start_nodes([1]).await;
    sleep_seconds(8).await;
    assert_eq!(list_tenant_counts(&cluster), [4, 2]);
    scan_tenants(&cluster).await;
    let metrics = cluster.get_metrics(1);
    assert_eq!(metrics.cache.miss_count, 0);
    assert!(metrics.bucket.downloaded_bytes < 1 << 20, "{:?}", metrics.bucket);
}

#[lantern_virtual_time::test]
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
