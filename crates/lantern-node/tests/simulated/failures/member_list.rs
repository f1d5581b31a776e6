//! Nodes agree on the member list again after a joining node has replaced a lost one.

use std::time::Duration;

use lantern_cluster::MEMBER_LIST_KEY;
use lantern_node::Layout;

use crate::harness::{TestCluster, create_options, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn members_rejoin_a_replaced_list_that_has_a_lower_version() {
    for content in [Some("".into()), None] {
        let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
        cluster.create_tenant(0, "lab").await;
        // The list's version follows the clock of its last writer.
        let fast_time = cluster.runtime.get_unix_time() + Duration::from_secs(600);
        cluster.get_node(2).process.set_unix_time(fast_time);
        cluster.drain_and_stop_node(2).await;
        cluster.store.overwrite_object(MEMBER_LIST_KEY, content);
        cluster.start_nodes([2]).await;
        sleep_seconds(30).await;
        for index in 0..3 {
            let reply = cluster.commit_row(index, "lab", &index.to_string()).await;
            assert_eq!(reply.status, 200, "node{index}: {reply:?}");
        }
        cluster.assert_settled().await;
    }
}
