//! One tenant floods a node with little memory.

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_node::{Layout, NodeOptions};
use serde_json::json;

use crate::{
    harness::{TestCluster, create_options},
    traffic::Traffic,
};

#[tokio::test(start_paused = true)]
async fn flooding_tenant_is_refused_and_its_neighbours_are_not() {
    const MEMORY_LIMIT: u64 = 32 << 20;
    let options = NodeOptions { memory_limit: MEMORY_LIMIT, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    let traffic = Traffic::start(&cluster, 10).await;
    cluster.create_tenant(0, "flood").await;
    let mut committed_count = 0;
    for round in 0..20 {
        let send_commit = async |index: usize| {
            let id = format!("{round}-{index}");
            let upsert = json!({"op": "upsert", "id": id, "fields": {"data": "x".repeat(20_000)}});
            let commit = json!({"request_id": id, "operations": [upsert]});
            let reply = cluster.send_request(0, "flood", TenantOperation::Commit, &commit).await;
            assert!(cluster.get_metrics(0).memory_bytes <= MEMORY_LIMIT);
            reply.unwrap()
        };
        let replies = join_all((0..200).map(send_commit)).await;
        let (committed, refused): (Vec<_>, Vec<_>) =
            replies.iter().partition(|reply| reply.status == 200);
        committed_count += committed.len();
        if committed.is_empty() {
            // Refusals take no virtual time, so only `Retry-After` lets the checkpoint finish.
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
        assert!(!refused.is_empty());
        for reply in refused {
            assert_eq!((reply.status, &reply.body["error"]["outcome"]), (429, &json!("refused")));
        }
    }
    assert!(committed_count > 200, "{committed_count}");
    let description = cluster.call_operation(0, "flood", TenantOperation::Describe).await;
    assert_eq!(description.body["row_count"], committed_count);
    traffic.finish().await.assert_no_errors(0.5);
    assert_eq!(cluster.get_metrics(0).request_memory_bytes, 0);
}
