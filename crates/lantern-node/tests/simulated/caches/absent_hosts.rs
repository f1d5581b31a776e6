//! What the survivors cache while the hosts that have failed keep their roles.

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Query};
use lantern_node::{Layout, NodeOptions};
use serde_json::{Map, Value, json};

use crate::harness::{TestCluster, create_options, sleep_seconds};

const NODE_COUNT: usize = 5;
const TENANT_COUNT: u64 = 60;

/// Writes one run whose index is larger than its payload.
async fn write_tenant(cluster: &TestCluster, tenant: &str) {
    let create_field = |index| {
        (format!("field{index}"), Value::from(format!("{:032x}", cluster.runtime.random_u128())))
    };
    let create_upsert = |id: usize| json!({"op": "upsert", "id": id.to_string(), "fields": Map::from_iter((0..10).map(create_field))});
    let operations = Vec::from_iter((0..1000).map(create_upsert));
    cluster.create_tenant(0, tenant).await;
    let commit = json!({"request_id": "rows", "operations": operations});
    assert_eq!(cluster.send_request(0, tenant, Commit, &commit).await.unwrap().status, 200);
    assert_eq!(cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
}

async fn query_tenants(cluster: &TestCluster, tenants: &[String], duration_seconds: u64) {
    let query = json!({"queries": [{"type": "count"}]});
    for _ in 0..duration_seconds {
        join_all(tenants.iter().map(|tenant| cluster.send_request(0, tenant, Query, &query))).await;
        sleep_seconds(1).await;
    }
}

#[lantern_virtual_time::test]
async fn payload_of_several_absent_hosts_displaces_the_indexes_of_standbys() {
    let directory = tempfile::tempdir().unwrap();
    let options = NodeOptions {
        cache_directory: Some(directory.path().into()),
        is_rebalancing_enabled: true,
        ..create_options(Layout::Shared)
    };
    let mut cluster = TestCluster::start(NODE_COUNT, options).await;
    let tenants = Vec::from_iter((0..TENANT_COUNT).map(|index| format!("tenant{index}")));
    join_all(tenants.iter().map(|tenant| write_tenant(&cluster, tenant))).await;
    sleep_seconds(2).await;
    let total_bytes = cluster.sum_metric(|metrics| metrics.runs.run_bytes);

    // Three caches can hold what queries read, but no standby's index beside it.
    cluster.options.cache_limit = total_bytes / 3 * 11 / 10;
    (0..NODE_COUNT).for_each(|index| cluster.kill_node(index));
    cluster.start_nodes(0..NODE_COUNT).await;
    query_tenants(&cluster, &tenants, 20).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.excess_bytes + metrics.cold_bytes), 0);

    [3, 4].into_iter().for_each(|index| cluster.kill_node(index));
    query_tenants(&cluster, &tenants, 15).await;
    for metrics in [0, 1, 2].map(|index| cluster.get_metrics(index)) {
        let overflow_bytes =
            metrics.runs.run_bytes.saturating_sub(cluster.options.cache_limit / 100 * 94);
        let max_missing_bytes = overflow_bytes + total_bytes / TENANT_COUNT;
        let missing_bytes = metrics.excess_bytes + metrics.cold_bytes;
        assert!(missing_bytes <= max_missing_bytes, "{missing_bytes} > {max_missing_bytes}");
    }
}
