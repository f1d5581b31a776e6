//! The store's responses are lost while a large commit is uploaded.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::Commit;
use lantern_bucket::{FaultProfile, simulated::Connectivity};
use lantern_node::Layout;
use serde_json::json;
use tokio::time::sleep;

use crate::harness::{TestCluster, create_options};

#[lantern_virtual_time::test]
async fn large_commit_finishes_soon_after_its_responses_were_lost() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    cluster.store.set_profile(FaultProfile::STANDARD);
    let (client, runtime) = (cluster.get_node(0).store, &cluster.runtime);
    for index in 0..40 {
        let create_upsert = |id: usize| {
            let text =
                String::from_iter((0..20_000).map(|_| format!("{:x}", runtime.random_u128())));
            json!({"op": "upsert", "id": id.to_string(), "fields": {"note": text}})
        };
        let operations = Vec::from_iter((0..4).map(create_upsert));
        let commit = json!({"request_id": index.to_string(), "operations": operations});
        // Their lost responses stall the congestion window.
        let send_small_commits = async |client_index: usize| {
            for commit_index in 0..60 {
                let start_time = runtime.now();
                cluster
                    .commit_row(0, "lab", &format!("{index}-{client_index}-{commit_index}"))
                    .await;
                let duration = runtime.now() - start_time;
                assert!(duration < Duration::from_secs(10), "the commit took {duration:?}");
            }
        };
        let send_large_commit = async {
            sleep(Duration::from_secs(2)).await;
            client.set_connectivity(Connectivity::ResponsesLost);
            cluster.send_request(0, "lab", Commit, &commit).await
        };
        tokio::join!(join_all((0..3).map(send_small_commits)), send_large_commit, async {
            sleep(Duration::from_millis(3500)).await;
            client.set_connectivity(Connectivity::Connected);
        });
    }
}
