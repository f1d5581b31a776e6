//! The resources that the collections of many deleted tenants take.

use futures::{StreamExt, stream};
use lantern_api::TenantOperation::Delete;
use lantern_node::Layout;

use super::waking::format_name;
use crate::harness::{TestCluster, create_options, sleep_seconds};

const TENANT_COUNT: u64 = 1000;

fn count_tasks() -> usize {
    tokio::runtime::Handle::current().metrics().num_alive_tasks()
}

async fn start_with_deleted_tenants() -> TestCluster {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let delete_tenant = async |index| {
        cluster.create_tenant(0, &format_name(index)).await;
        assert_eq!(cluster.call_operation(0, &format_name(index), Delete).await.status, 200);
    };
    stream::iter(0..TENANT_COUNT).for_each_concurrent(100, &delete_tenant).await;
    sleep_seconds(30).await;
    cluster
}

fn store_late_objects(cluster: &TestCluster) {
    for name in (0..TENANT_COUNT).map(format_name) {
        cluster.store.overwrite_object(&format!("runs/{name}/1-late"), Some("".into()));
    }
}

#[lantern_virtual_time::test]
async fn waiting_collections_are_charged_to_the_ledger_and_have_no_task() {
    let cluster = start_with_deleted_tenants().await;
    assert!(count_tasks() < 100, "{} tasks", count_tasks());
    let waiting_bytes = cluster.get_metrics(0).memory_bytes;
    // Only the last pass can find these.
    sleep_seconds(900).await;
    store_late_objects(&cluster);
    sleep_seconds(500).await;
    assert_eq!(cluster.store.inspect_keys("runs/"), [""; 0]);
    let tenant_bytes = (waiting_bytes - cluster.get_metrics(0).memory_bytes) / TENANT_COUNT;
    assert!((256..1024).contains(&tenant_bytes), "{tenant_bytes} bytes for each tenant");
}

#[lantern_virtual_time::test]
async fn sweep_after_a_crash_runs_a_bounded_number_of_collections() {
    let cluster = start_with_deleted_tenants().await;
    cluster.kill_node(0);
    store_late_objects(&cluster);
    cluster.start_nodes([0]).await;
    for _ in 0..400 {
        sleep_seconds(1).await;
        assert!(count_tasks() < 700, "{} tasks", count_tasks());
    }
    assert_eq!(cluster.store.inspect_keys("runs/"), [""; 0]);
}
