//! Failures and moves that must not stop commits for too long.

use std::time::Duration;

use lantern_api::TenantOperation::Commit;
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::harness::{TestCluster, create_commit, create_options};

#[lantern_virtual_time::test]
async fn only_node_serves_a_small_tenant_while_its_drain_checkpoints_another() {
    let cluster = TestCluster::start(1, create_options(Layout::Dedicated)).await;
    for tenant in ["small", "large"] {
        cluster.create_tenant(0, tenant).await;
    }
    let values = Vec::from_iter((0..40_000).map(|_| cluster.runtime.random_u64()));
    let operations = json!([{"op": "upsert", "id": "a", "fields": {"values": values}}]);
    let commit = json!({"request_id": "large", "operations": operations});
    assert_eq!(cluster.send_request(0, "large", Commit, &commit).await.unwrap().status, 200);
    cluster.store.set_profile(FaultProfile { bytes_per_second: 50_000.0, ..FaultProfile::NONE });

    let mut last_commit_time = Instant::now();
    let commit_rows = async {
        for index in 0..300 {
            let commit = create_commit(&index.to_string());
            let reply = cluster.send_request(0, "small", Commit, &commit).await;
            if reply.is_some_and(|reply| reply.status == 200) {
                last_commit_time = Instant::now();
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    let drain_node = async {
        cluster.drain_and_stop_node(0).await;
        Instant::now()
    };
    let (_, exit_time) = tokio::join!(commit_rows, drain_node);
    let outage = exit_time - last_commit_time;
    assert!(
        outage < Duration::from_secs(10),
        "the only node refuses a tenant that it has released, for {outage:?}"
    );
}
