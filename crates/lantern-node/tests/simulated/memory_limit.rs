//! The bounds on a node's memory, with memtables that no commit has reserved or no checkpoint frees.

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};

use crate::{
    admission::{SMALL_MEMORY_LIMIT, commit_text, start_with_damaged_tenants},
    harness::{TestCluster, create_options, sleep_seconds},
};

#[lantern_virtual_time::test]
async fn survivor_of_many_nodes_stays_within_its_memory_limit() {
    let options =
        NodeOptions { memory_limit: SMALL_MEMORY_LIMIT, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(15, options).await;
    join_all((0..200).map(async |index| {
        let tenant = format!("lab{index}");
        tokio::time::sleep(std::time::Duration::from_millis(20 * index)).await;
        cluster.create_tenant(0, &tenant).await;
        assert_eq!(commit_text(&cluster, &tenant, 5).await.status, 200);
    }))
    .await;
    assert!(cluster.get_metrics(0).memory_bytes < SMALL_MEMORY_LIMIT / 2);
    (1..15).for_each(|index| cluster.kill_node(index));
    let mut peak_bytes = 0;
    for _ in 0..600 {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        peak_bytes = peak_bytes.max(cluster.get_metrics(0).memory_bytes);
    }
    assert!(peak_bytes <= SMALL_MEMORY_LIMIT, "tails exceed the memory limit: {peak_bytes}");
}

#[lantern_virtual_time::test]
async fn several_damaged_tenants_leave_space_for_a_large_commit_of_a_neighbour() {
    let cluster = start_with_damaged_tenants(&["first", "second"]).await;
    for (tenant, row_count) in [("first", 125), ("second", 44)] {
        assert_eq!(commit_text(&cluster, tenant, row_count).await.status, 200);
    }
    let mut statuses = Vec::new();
    for _ in 0..6 {
        sleep_seconds(10).await;
        statuses.push(commit_text(&cluster, "healthy", 30).await.status);
    }
    assert!(statuses.iter().all(|status| [200, 429].contains(status)), "{statuses:?}");
    assert!(statuses.contains(&200), "damaged tenants refuse a large commit");
    sleep_seconds(60).await;
    let status = cluster.get_node(0).node.get_cluster_status().await;
    let names =
        Vec::from_iter(status.unavailable_tenants.iter().map(|tenant| tenant.name.as_str()));
    assert!(names.contains(&"first") && names.contains(&"second"), "{names:?}");
    let description = cluster.call_operation(0, "healthy", TenantOperation::Describe).await;
    assert_eq!(description.body["row_count"], 30, "{description:?}");
    for tenant in ["first", "second"] {
        assert_eq!(cluster.call_operation(0, tenant, TenantOperation::Delete).await.status, 200);
    }
}

#[lantern_virtual_time::test]
async fn idle_cursors_of_other_tenants_expire_before_a_recent_one() {
    let mut options = create_options(Layout::Shared);
    options.tenant.max_cursor_memory_bytes = 10_000;
    let cluster = TestCluster::start(1, options).await;
    let send_request = async |tenant: &str, operation, body: Value| {
        cluster.send_request(0, tenant, operation, &body).await.unwrap().body
    };
    let mut cursors = Vec::new();
    for tenant in ["idle", "active"] {
        cluster.create_tenant(0, tenant).await;
    }
    for (index, tenant) in ["idle", "active", "active"].into_iter().enumerate() {
        let upsert = |id| json!({"op": "upsert", "id": id, "fields": {"note": "x".repeat(50_000)}});
        let operations = ["a", "b"].map(upsert);
        let commit = json!({"request_id": index.to_string(), "operations": operations});
        send_request(tenant, TenantOperation::Commit, commit).await;
        let query = json!({"queries": [{"type": "scan", "limit": 1}]});
        let reply = send_request(tenant, TenantOperation::Query, query).await;
        cursors.push(reply["results"][0]["next_cursor"].as_str().unwrap().to_owned());
        cluster.call_operation(0, tenant, TenantOperation::Checkpoint).await;
        sleep_seconds(if index == 0 { 20 } else { 0 }).await;
    }
    let query = json!({"queries": [{"type": "scan", "limit": 1, "cursor": cursors[1]}]});
    let reply = send_request("active", TenantOperation::Query, query).await;
    assert!(reply["error"].is_null(), "{reply}");
    // A cursor at the present position needs no snapshot of its own.
    cluster.commit_row(0, "idle", "c").await;
    let query = json!({"queries": [{"type": "scan", "limit": 1, "cursor": cursors[0]}]});
    let reply = send_request("idle", TenantOperation::Query, query).await;
    assert_eq!(reply["error"]["code"], "snapshot_expired");
}

#[lantern_virtual_time::test]
async fn every_retained_position_is_replayed_within_the_memory_of_one_request() {
    let mut options = NodeOptions { memory_limit: 24 << 20, ..create_options(Layout::Shared) };
    options.tenant.default_retention = std::time::Duration::from_secs(7 * 86_400);
    let cluster = TestCluster::start(1, options).await;
    cluster.create_tenant(0, "lab").await;
    let mut positions = Vec::new();
    for index in 0..200 {
        let fields = json!({"batch": index, "note": "x".repeat(200)});
        let create_upsert =
            |id| json!({"op": "upsert", "id": format!("{index}-{id}"), "fields": fields});
        let operations = Vec::from_iter((0..300).map(create_upsert));
        let commit = json!({"request_id": index.to_string(), "operations": operations});
        let reply = cluster.send_request(0, "lab", TenantOperation::Commit, &commit).await.unwrap();
        positions.push(reply.body["position"].as_u64().unwrap_or_else(|| panic!("{reply:?}")));
        sleep_seconds(1).await;
    }
    for (index, position) in positions.into_iter().enumerate().step_by(7) {
        let query = json!({"at_position": position, "queries": [{"type": "count"}]});
        let reply = cluster.send_request(0, "lab", TenantOperation::Query, &query).await.unwrap();
        assert_eq!(reply.body["results"][0]["count"], 300 * (index + 1), "{reply:?}");
    }
}
