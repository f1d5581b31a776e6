//! Tenants leave an overloaded node soon, and a drain sends it none. Each poll takes 5 ms on one of two cores.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Commit, Query};
use lantern_node::{Layout, NodeOptions};
use serde_json::json;
use tokio::time::sleep;

use crate::harness::{TestCluster, create_options, sleep_seconds};

const TENANT_COUNT: u32 = 100;

async fn start_cluster(node_count: usize, is_rebalancing_enabled: bool) -> TestCluster {
    let mut options = NodeOptions { is_rebalancing_enabled, ..create_options(Layout::Shared) };
    options.tenant.checkpoint_bytes = 8 << 10;
    options.tenant.max_memtable_bytes = 32 << 10;
    let mut cluster = TestCluster::start(0, options).await;
    cluster.poll_time = Duration::from_millis(5);
    cluster.start_nodes(0..node_count).await;
    let names = Vec::from_iter((0..TENANT_COUNT).map(|index| format!("tenant{index}")));
    for names in names.chunks(20) {
        join_all(names.iter().map(|name| cluster.create_tenant(0, name))).await;
    }
    cluster
}

/// Sends `rate` commits a second to the tenants in turn, and returns the second in which each failed one was sent.
async fn list_failure_times(cluster: &TestCluster, rate: u32, seconds: u32) -> Vec<u32> {
    let send_commit = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / rate).await;
        // With equal sizes, all tenants would checkpoint at the same time.
        let (tenant_index, row_index) = (index % TENANT_COUNT, index / TENANT_COUNT % 10);
        let fields = json!({"body": "sealed log ".repeat(50 + tenant_index as usize)});
        let upsert = json!({"op": "upsert", "id": row_index.to_string(), "fields": fields});
        let commit = json!({"request_id": index.to_string(), "operations": [upsert]});
        let reply =
            cluster.send_request(0, &format!("tenant{tenant_index}"), Commit, &commit).await;
        (reply.unwrap().status != 200).then_some(index / rate)
    };
    join_all((0..seconds * rate).map(send_commit)).await.into_iter().flatten().collect()
}

#[lantern_virtual_time::test]
async fn overloaded_nodes_refuse_no_commit_30_seconds_after_others_have_joined() {
    const JOIN_SECOND: u32 = 30;
    let cluster = &start_cluster(2, true).await;
    let add_nodes = async {
        sleep_seconds(JOIN_SECOND.into()).await;
        cluster.start_nodes(2..6).await;
    };
    let (failure_times, ()) =
        tokio::join!(biased; list_failure_times(cluster, 300, JOIN_SECOND + 45), add_nodes);
    let last_time = failure_times.last();
    println!("{} commits failed, the last one in second {last_time:?}", failure_times.len());
    assert!(last_time >= Some(&(JOIN_SECOND - 1)), "the first two nodes are not overloaded");
    assert!(last_time < Some(&(JOIN_SECOND + 30)));
}

#[lantern_virtual_time::test]
async fn drain_sends_no_tenant_to_a_node_without_idle_time() {
    let cluster = &start_cluster(4, false).await;
    let busy_node = cluster.create_tenant(0, "busy").await;
    let drained_node = 1 + busy_node % 3;
    assert_eq!(cluster.commit_row(0, "busy", "row").await.status, 200);
    // Scans run only on the owner.
    let send_scan = async |index: u32| {
        sleep(Duration::from_millis(2) * index).await;
        let scan = json!({"min_position": 0, "queries": [{"type": "scan"}]});
        cluster.send_request(busy_node, "busy", Query, &scan).await;
    };
    let drain_node = async {
        sleep_seconds(10).await;
        let tenant_count = cluster.get_metrics(busy_node).open_tenant_count;
        cluster.drain_and_stop_node(drained_node).await;
        assert_eq!(cluster.get_metrics(busy_node).open_tenant_count, tenant_count);
    };
    let (failure_times, ..) = tokio::join!(
        biased;
        list_failure_times(cluster, 20, 16),
        join_all((0..8000).map(send_scan)),
        drain_node,
    );
    assert!(failure_times.is_empty(), "{failure_times:?}");
    let open_count = cluster.sum_metric(|metrics| metrics.open_tenant_count);
    assert_eq!(open_count, u64::from(TENANT_COUNT) + 1);
}
