//! The bounds on a node's memory, with memtables that no commit has reserved or no checkpoint frees.

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_node::{Layout, NodeOptions};

use crate::{
    admission::{SMALL_MEMORY_LIMIT, commit_text, start_with_damaged_tenants},
    harness::{TestCluster, create_options, sleep_seconds},
};

#[tokio::test(start_paused = true)]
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

#[tokio::test(start_paused = true)]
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
