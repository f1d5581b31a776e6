//! Faults that leave a node or a link partly working. Each tenant must commit again within 10 s.

use std::time::Duration;

use lantern_bucket::Connectivity;
use lantern_simulation::{Configuration, Fault, Simulation};
use tokio::time::sleep;

use crate::scenarios::{Placement, check_scenario, sleep_seconds, split_nodes};

const FAULT_DURATION: Duration = Duration::from_secs(40);

fn use_nodes(node_count: usize) -> impl Fn(&mut Configuration) {
    move |configuration| (configuration.node_count, configuration.tenant_count) = (node_count, 4)
}

/// Checks that the other nodes take the tenants of `failed_nodes`, once, and lose none of theirs.
async fn check_takeover(simulation: &Simulation, failed_nodes: &[usize], faults: Vec<Fault>) {
    let (placement, mut nodes) = (Placement::record(simulation), simulation.cluster.list_nodes());
    nodes.retain(|node| !failed_nodes.contains(node));
    faults.into_iter().for_each(|fault| simulation.cluster.inject_fault(fault, FAULT_DURATION));
    for seconds in [0, 15, 30] {
        sleep(Duration::from_secs(seconds) + Duration::from_millis(1)).await;
        println!("outage: {:?}", simulation.check_liveness("the fault", &nodes).await);
    }
    placement.assert_claims(simulation, failed_nodes, 1);
}

fn limit_uploads(node: usize) -> Fault {
    // The member list and most manifests are smaller, and a segment with a chunk is larger.
    Fault::TransferLimit { node, max_bytes: 300, affects_uploads: true }
}

#[test]
fn owner_whose_large_uploads_hang_is_replaced() {
    for node_count in [2, 3] {
        check_scenario(use_nodes(node_count), async |simulation| {
            let (owner, _) = split_nodes(simulation);
            check_takeover(simulation, &[owner], vec![limit_uploads(owner)]).await;
        });
    }
}

#[test]
fn large_uploads_that_hang_on_all_nodes_move_no_tenant() {
    // The nodes without a tenant upload nothing, and must not count as working for that reason.
    let configure = |configuration: &mut Configuration| configuration.tenant_count = 1;
    check_scenario(configure, async |simulation| {
        let placement = Placement::record(simulation);
        for node in simulation.cluster.list_nodes() {
            simulation.cluster.inject_fault(limit_uploads(node), FAULT_DURATION);
        }
        sleep(FAULT_DURATION).await;
        simulation.check_liveness("the end of the fault", &[]).await;
        sleep_seconds(10).await;
        placement.assert_claims(simulation, &[], 0);
    });
}

#[test]
fn only_node_that_reaches_the_bucket_takes_all_tenants() {
    for node_count in [3, 5] {
        check_scenario(use_nodes(node_count), async |simulation| {
            let (owner, mut failed_nodes) = split_nodes(simulation);
            failed_nodes[0] = owner;
            let connectivity = Connectivity::RequestsLost;
            let faults =
                failed_nodes.iter().map(|&node| Fault::BucketPartition { node, connectivity });
            check_takeover(simulation, &failed_nodes, faults.collect()).await;
        });
    }
}

#[test]
fn half_of_an_even_split_that_has_clients_takes_all_tenants() {
    for node_count in [2, 4] {
        check_scenario(use_nodes(node_count), async |simulation| {
            let (owner, mut nodes) = split_nodes(simulation);
            nodes.push(owner);
            let (client_side, owner_side) = nodes.split_at(node_count / 2);
            simulation.stop_load();
            sleep_seconds(1).await;
            let partition = Fault::partition(owner_side, client_side, true);
            check_takeover(simulation, owner_side, vec![partition]).await;
        });
    }
}

#[test]
fn third_of_a_three_way_split_that_has_clients_takes_all_tenants() {
    check_scenario(use_nodes(3), async |simulation| {
        let (owner, others) = split_nodes(simulation);
        simulation.stop_load();
        sleep_seconds(1).await;
        let partitions = vec![
            Fault::partition(&[owner], &others, true),
            Fault::partition(&others[..1], &others[1..], true),
        ];
        check_takeover(simulation, &[owner, others[1]], partitions).await;
    });
}

#[test]
fn successor_whose_large_downloads_hang_is_replaced() {
    let configure = |configuration: &mut Configuration| configuration.node_count = 3;
    check_scenario(configure, async |simulation| {
        let (owner, others) = split_nodes(simulation);
        let fault =
            Fault::TransferLimit { node: others[0], max_bytes: 400, affects_uploads: false };
        simulation.cluster.inject_fault(fault, FAULT_DURATION);
        simulation.cluster.kill_node(owner);
        println!("outage: {:?}", simulation.check_liveness("the crash", &others[1..]).await);
    });
}
