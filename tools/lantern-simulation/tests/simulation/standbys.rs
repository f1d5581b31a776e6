//! A standby is only a cache: no fault of it delays a commit, or keeps a tenant from a takeover.

use std::time::Duration;

use lantern_simulation::{Fault, Simulation, Step};
use tokio::time::sleep;

use crate::scenarios::{Placement, check_scenario, create_crash, sleep_seconds, split_nodes};

const FAULT_DURATION: Duration = Duration::from_secs(40);

/// Runs `scenario` with the owner and the standby of the only tenant, and the other nodes.
fn check_standby_scenario(scenario: impl AsyncFn(&Simulation, usize, usize, &[usize])) {
    check_scenario(
        |configuration| {
            (configuration.tenant_count, configuration.first_tenant_client_count) = (1, 4);
            configuration.has_disk_caches = true;
            configuration.node_options.tenant.checkpoint_bytes = 8 << 10;
        },
        async |simulation| {
            sleep_seconds(10).await;
            let (owner, mut others) = split_nodes(simulation);
            let standby = simulation.cluster.find_standby(&simulation.list_tenants()[0]).unwrap();
            others.retain(|node| *node != standby);
            scenario(simulation, owner, standby, &others).await;
        },
    );
}

/// Starts a fault on the standby, and crashes the owner 10 s later.
fn check_standby_fault(create_fault: impl Fn(usize, usize, &[usize]) -> Fault) {
    check_standby_scenario(async |simulation, owner, standby, others| {
        let placement = Placement::record(simulation);
        simulation
            .cluster
            .inject_fault(create_fault(owner, standby, others), Duration::from_secs(11));
        for _ in 0..5 {
            let liveness = simulation.check_liveness("the standby's fault", others);
            let (outage, ()) = tokio::join!(liveness, sleep_seconds(2));
            assert!(outage < Duration::from_secs(1), "{outage:?}");
        }
        placement.assert_claims(simulation, &[], 0);
        simulation.cluster.inject_fault(create_crash(owner), FAULT_DURATION);
        sleep(Duration::from_millis(1)).await;
        let outage = simulation.check_liveness("the owner's crash", others).await;
        assert!(outage <= Duration::from_secs(3), "{outage:?}");
        sleep(FAULT_DURATION).await;
        placement.assert_claims(simulation, &[owner], 1);
    });
}

fn create_pause(node: usize) -> Fault {
    Fault::Pause { node, poll_count: 0, stops_clock: false }
}

#[test]
fn standby_dies() {
    check_standby_fault(|_, standby, _| create_crash(standby));
}

#[test]
fn standby_is_paused() {
    check_standby_fault(|_, standby, _| create_pause(standby));
}

#[test]
fn standby_lags_behind_the_checkpoints() {
    check_standby_fault(|_, node, _| Fault::Stall {
        node,
        steps: vec![Step::ReadData],
        holds_responses: false,
    });
}

#[test]
fn standby_is_partitioned_from_its_owner_or_from_all_nodes() {
    check_standby_fault(|owner, standby, _| Fault::partition(&[standby], &[owner], true));
    check_standby_fault(|owner, standby, others| {
        Fault::partition(&[standby], &[others, &[owner]].concat(), true)
    });
}

#[test]
fn owner_is_lost_together_with_its_standby() {
    for (create_fault, max_outage_seconds) in
        [(create_crash as fn(usize) -> Fault, 3), (create_pause, 5)]
    {
        check_standby_scenario(async |simulation, owner, standby, others| {
            let placement = Placement::record(simulation);
            simulation.cluster.inject_fault(create_crash(owner), FAULT_DURATION);
            simulation.cluster.inject_fault(create_fault(standby), FAULT_DURATION);
            sleep(Duration::from_millis(1)).await;
            let outage = simulation.check_liveness("both faults", others).await;
            assert!(outage <= Duration::from_secs(max_outage_seconds), "{outage:?}");
            sleep(FAULT_DURATION + Duration::from_secs(10)).await;
            placement.assert_claims(simulation, &[owner], 1);
        });
    }
}
