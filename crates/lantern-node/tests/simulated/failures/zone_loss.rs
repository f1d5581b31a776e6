//! A third of the nodes fail at once.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use lantern_node::Layout;
use tokio::time::Instant;

use crate::{harness::*, traffic::Traffic};

#[lantern_virtual_time::test]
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

/// Starts 150 nodes in three zones on one bucket partition, with 450 busy and 1,500 quiet tenants.
/// Then one zone fails, and each of its quiet tenants gets a commit.
#[lantern_virtual_time::test]
async fn power_loss_of_50_of_150_nodes_delays_no_commit_by_6_seconds() {
    const NODE_COUNT: usize = 150;
    const ZONE_SIZE: usize = NODE_COUNT / 3;
    let cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    let start_zone = async |zone_index: usize| {
        let mut cluster = cluster.clone();
        cluster.options.cluster.zone = Some(zone_index.to_string().into());
        cluster.start_nodes(zone_index * ZONE_SIZE..(zone_index + 1) * ZONE_SIZE).await;
    };
    join_all((0..3).map(start_zone)).await;
    let create_quiet_tenant = async |index: usize| {
        let name = format!("quiet{index}");
        tokio::time::sleep(Duration::from_millis(3) * index as u32).await;
        let owner = cluster.create_tenant(index % NODE_COUNT, &name).await;
        assert_eq!(cluster.commit_row(owner, &name, "first").await.status, 200);
        (name, owner)
    };
    let quiet_tenants = join_all((0..1500).map(create_quiet_tenant)).await;
    let traffic = Traffic::start(&cluster, 450).await;
    traffic.set_ingress_nodes(ZONE_SIZE..NODE_COUNT);
    sleep_seconds(1).await;
    for index in 0..ZONE_SIZE {
        cluster.network.isolate_address(&get_address(index));
        cluster.kill_node(index);
    }
    let failure_time = Instant::now();
    let affected_tenants = quiet_tenants.iter().filter(|(_, owner)| *owner < ZONE_SIZE);
    let commits = affected_tenants.enumerate().map(async |(index, (name, _))| {
        let node_index = ZONE_SIZE + index % (NODE_COUNT - ZONE_SIZE);
        let reply = cluster.commit_row(node_index, name, "second").await;
        assert_eq!((reply.status, &reply.body["position"]), (200, &2.into()), "{reply:?}");
    });
    join_all(commits).await;
    let outage = failure_time.elapsed();
    let summary = traffic.finish().await;
    let max_latency = summary.0.iter().map(|record| record.max_latency).max().unwrap();
    println!("the slowest commits: {outage:?} (quiet tenants), {max_latency:?} (busy tenants)");
    assert!(outage < Duration::from_secs(6), "{outage:?}");
    summary.assert_no_errors(6.0);
    for record in summary.0.iter().filter(|record| record.owners[0] >= ZONE_SIZE) {
        assert_eq!(record.owners.len(), 1, "{record:?}");
    }
}
