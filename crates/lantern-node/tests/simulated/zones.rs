//! A node's zone reaches the member list and the status, and decides where standbys are.

use futures::future::join_all;
use lantern_api::TenantOperation::{Describe, Query};
use lantern_node::{Layout, NodeOptions};
use serde_json::json;

use crate::harness::{TestCluster, create_options, sleep_seconds};

const ZONES: [&str; 3] = ["a", "b", "c"];

async fn start_nodes_in_zones(cluster: &mut TestCluster, node_count: usize) {
    for index in 0..node_count {
        cluster.options.cluster.zone = Some(ZONES[index % ZONES.len()].into());
        cluster.start_nodes([index]).await;
    }
}

async fn list_zones(cluster: &TestCluster) -> Vec<String> {
    let status = cluster.get_node(0).node.get_cluster_status().await;
    status.nodes.into_iter().map(|node| node.zone.unwrap_or_default()).collect()
}

#[lantern_virtual_time::test]
async fn zones_survive_an_eviction() {
    let mut cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    start_nodes_in_zones(&mut cluster, 3).await;
    assert_eq!(list_zones(&cluster).await, ZONES);

    cluster.get_node(2).process.pause();
    sleep_seconds(10).await;
    assert_eq!(list_zones(&cluster).await, ZONES[..2]);
    cluster.get_node(2).process.resume();
    sleep_seconds(10).await;
    assert_eq!(list_zones(&cluster).await, ZONES);
}

#[lantern_virtual_time::test]
async fn standby_in_another_zone_takes_each_tenant_of_a_lost_zone() {
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
    let mut cluster = TestCluster::start(0, options).await;
    start_nodes_in_zones(&mut cluster, 9).await;
    let tenants = Vec::from_iter((0..45).map(|index| format!("tenant{index}")));
    let query = json!({"queries": [{"type": "scan", "limit": 1}]});
    let prepare_tenant = async |tenant: &String| {
        cluster.create_tenant(1, tenant).await;
        assert_eq!(cluster.commit_row(1, tenant, "row").await.status, 200);
        for _ in 0..20 {
            cluster.send_request(1, tenant, Query, &query).await.unwrap();
            sleep_seconds(1).await;
        }
        let owner = cluster.call_operation(1, tenant, Describe).await.owner.unwrap();
        let standby = cluster.get_node(1).node.find_standby(&tenant.parse().unwrap()).unwrap();
        (owner, standby["node".len()..].parse::<usize>().unwrap())
    };
    let roles = join_all(tenants.iter().map(prepare_tenant)).await;
    assert!(roles.iter().all(|(owner, standby)| owner % 3 != standby % 3), "{roles:?}");
    assert!(roles.iter().any(|(owner, _)| owner % 3 == 0), "{roles:?}");

    [0, 3, 6].into_iter().for_each(|index| cluster.kill_node(index));
    for (tenant, (owner, standby)) in tenants.iter().zip(roles) {
        let reply = cluster.call_operation(1, tenant, Describe).await;
        assert_eq!(reply.body["row_count"], 1, "{reply:?}");
        assert_eq!(reply.owner, Some(if owner % 3 == 0 { standby } else { owner }), "{tenant}");
    }
}
