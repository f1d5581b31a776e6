//! A third of the nodes fail at once.

use std::collections::BTreeSet;

use lantern_node::Layout;

use crate::{harness::*, traffic::Traffic};

#[tokio::test(start_paused = true)]
async fn tenants_of_each_failed_node_go_to_at_most_eight_successors() {
    let cluster = TestCluster::start(21, create_options(Layout::Shared)).await;
    let traffic = Traffic::start(&cluster, 420).await;
    let failed_nodes = Vec::from_iter(0..7);
    traffic.set_ingress_nodes(7..21);
    failed_nodes.iter().for_each(|index| cluster.kill_node(*index));
    sleep_seconds(6).await;
    let summary = traffic.finish().await;
    summary.assert_no_errors(6.0);
    for index in failed_nodes {
        let records = summary.0.iter().filter(|record| record.owners[0] == index);
        let successors = BTreeSet::from_iter(records.map(|record| record.owners[1]));
        assert!((1..=8).contains(&successors.len()), "node{index}: {successors:?}");
    }
}
