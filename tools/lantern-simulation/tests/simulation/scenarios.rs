//! The hard cases of failover, with production settings, in both layouts.
//!
//! Every scenario also ends with the checks of a random run: liveness, histories, an audit from the
//! bucket alone, and the collection of every tail.

use std::time::Duration;

use lantern_api::TenantName;
use lantern_bucket::{Connectivity, FaultProfile};
use lantern_contention::Contention;
use lantern_node::Layout;
use lantern_simulation::{
    Configuration, DiskState, Fault, Simulation, Step, Trap, TrapAction, run_scenario,
};
use tokio::time::sleep;

const FOREVER: Duration = Duration::from_secs(86_400);

pub fn check_scenario(configure: impl Fn(&mut Configuration), scenario: impl AsyncFn(&Simulation)) {
    for (seed, layout) in [(1, Layout::Dedicated), (2, Layout::Shared)] {
        let mut configuration = Configuration::new(layout);
        // A planned move also raises the epoch, which would hide needless takeovers.
        configuration.node_options.is_rebalancing_enabled = false;
        configure(&mut configuration);
        let report = run_scenario(seed, configuration, &scenario);
        assert!(report.failures.is_empty(), "{layout:?}: {:#?}", report.failures);
    }
}

pub async fn sleep_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

/// Returns the owner of the first tenant, and the other nodes.
pub fn split_nodes(simulation: &Simulation) -> (usize, Vec<usize>) {
    let owner = simulation.cluster.find_owner(&simulation.list_tenants()[0]).unwrap();
    (owner, simulation.cluster.list_nodes().into_iter().filter(|node| *node != owner).collect())
}

/// The owner and the epoch of every tenant at one moment.
pub struct Placement(Vec<(TenantName, usize, u64)>);

impl Placement {
    pub fn record(simulation: &Simulation) -> Self {
        let describe = |tenant: TenantName| {
            let epoch = simulation.cluster.inspect_manifest(&tenant).unwrap().epoch.0;
            (tenant.clone(), simulation.cluster.find_owner(&tenant).unwrap(), epoch)
        };
        Self(simulation.list_tenants().into_iter().map(describe).collect())
    }

    /// Checks that the tenants of `failed_nodes` have since been claimed at most `max_claim_count`
    /// times, and the others never: no takeover storm, and no tenant that moves back and forth.
    pub fn assert_claims(
        &self,
        simulation: &Simulation,
        failed_nodes: &[usize],
        max_claim_count: u64,
    ) {
        for ((tenant, owner, epoch), (_, _, new_epoch)) in
            self.0.iter().zip(Self::record(simulation).0)
        {
            let limit = if failed_nodes.contains(owner) { max_claim_count } else { 0 };
            assert!(
                new_epoch - epoch <= limit,
                "{tenant} of node{owner} went from epoch {epoch} to {new_epoch}"
            );
        }
    }
}

/// Keeps a fault on the owner of the first tenant for 30 s. Its tenants must commit again within
/// `max_outage_seconds` and move once, also when the fault ends.
async fn check_single_takeover(
    simulation: &Simulation,
    max_outage_seconds: u64,
    create_fault: impl Fn(usize, &[usize]) -> Fault,
) {
    let (placement, (owner, others)) = (Placement::record(simulation), split_nodes(simulation));
    simulation.cluster.inject_fault(create_fault(owner, &others), Duration::from_secs(30));
    sleep(Duration::from_millis(1)).await;
    let outage = simulation.check_liveness("the fault", &others).await;
    assert!(outage <= Duration::from_secs(max_outage_seconds), "{outage:?}");
    sleep_seconds(40).await;
    placement.assert_claims(simulation, &[owner], 1);
}

fn make_first_tenant_hot(configuration: &mut Configuration) {
    (configuration.tenant_count, configuration.first_tenant_client_count) = (4, 12);
}

pub fn create_crash(node: usize) -> Fault {
    Fault::Crash { node, disk: DiskState::Empty, loses_power: false }
}

#[test]
fn dead_node_owned_the_hottest_tenant() {
    check_scenario(make_first_tenant_hot, async |simulation| {
        sleep_seconds(10).await;
        check_single_takeover(simulation, 3, |node, _| create_crash(node)).await;
    });
}

#[test]
fn writer_is_paused_for_30_seconds_with_a_batch_in_flight() {
    check_scenario(make_first_tenant_hot, async |simulation| {
        let pause = |node, _: &[usize]| Fault::Pause { node, poll_count: 0, stops_clock: false };
        check_single_takeover(simulation, 5, pause).await;
    });
}

#[test]
fn old_writer_is_alive_and_writing_at_full_speed() {
    let configure = |configuration: &mut Configuration| {
        (configuration.tenant_count, configuration.first_tenant_client_count) = (2, 8);
        configuration.max_call_interval = Duration::from_millis(20);
    };
    // Clients still reach the isolated owner, so it appends until it finds the seal.
    check_scenario(configure, async |simulation| {
        let (placement, (owner, others)) = (Placement::record(simulation), split_nodes(simulation));
        simulation.cluster.inject_fault(Fault::partition(&[owner], &others, true), FOREVER);
        sleep(Duration::from_millis(1)).await;
        assert!(
            simulation.check_liveness("the partition", &others).await <= Duration::from_secs(5)
        );
        sleep_seconds(5).await;
        placement.assert_claims(simulation, &[owner], 1);
    });
}

#[test]
fn node_loses_only_the_bucket() {
    for connectivity in
        [Connectivity::Unreachable, Connectivity::RequestsLost, Connectivity::ResponsesLost]
    {
        check_scenario(
            |_| {},
            async |simulation| {
                check_single_takeover(simulation, 10, |node, _| Fault::BucketPartition {
                    node,
                    connectivity,
                })
                .await;
            },
        );
    }
}

#[test]
fn node_loses_only_its_peers() {
    check_scenario(
        |_| {},
        async |simulation| {
            check_single_takeover(simulation, 5, |node, others| {
                Fault::partition(&[node], others, true)
            })
            .await;
        },
    );
}

#[test]
fn node_loses_one_direction() {
    check_scenario(
        |_| {},
        async |simulation| {
            check_single_takeover(simulation, 5, |node, others| {
                Fault::partition(&[node], others, false)
            })
            .await;
            check_single_takeover(simulation, 5, |node, others| {
                Fault::partition(others, &[node], false)
            })
            .await;
        },
    );
}

#[test]
fn whole_bucket_browns_out() {
    let mut slow_profile = FaultProfile::STANDARD;
    for latency in [&mut slow_profile.write_latency, &mut slow_profile.read_latency] {
        (latency.median_ms, latency.max_ms) = (4000.0, 15_000.0);
    }
    let throttle =
        |throttle_probability| FaultProfile { throttle_probability, ..FaultProfile::STANDARD };
    check_scenario(
        |_| {},
        async |simulation| {
            let placement = Placement::record(simulation);
            for profile in [throttle(0.9), throttle(1.0), slow_profile] {
                simulation.cluster.inject_fault(
                    Fault::BrownOut { profile: profile.into() },
                    Duration::from_secs(20),
                );
                sleep_seconds(20).await;
                simulation.check_liveness("the brown-out", &[]).await;
                sleep_seconds(5).await;
            }
            placement.assert_claims(simulation, &[], 0);
        },
    );
}

/// With one tenant, every request of `step` after the crash belongs to its takeover.
fn check_successor_failure(action: TrapAction) {
    for step in Step::TAKEOVER {
        check_scenario(
            |configuration| configuration.tenant_count = 1,
            async |simulation| {
                let (placement, (owner, _)) =
                    (Placement::record(simulation), split_nodes(simulation));
                simulation.cluster.kill_node(owner);
                simulation.cluster.arm_trap(Trap { step, skip_count: 0, action });
                while simulation.cluster.count_armed_traps() > 0 {
                    sleep(Duration::from_millis(10)).await;
                }
                sleep(Duration::from_millis(1)).await;
                let nodes = simulation.cluster.list_responsive_nodes();
                simulation.check_liveness(&format!("the failure at {step:?}"), &nodes).await;
                sleep_seconds(20).await;
                placement.assert_claims(simulation, &[owner], 2);
            },
        );
    }
}

#[test]
fn successor_dies_at_each_step_of_a_takeover() {
    check_successor_failure(TrapAction::CrashDuring(FOREVER));
}

#[test]
fn paused_claimant_resumes_after_another_has_taken_over() {
    check_successor_failure(TrapAction::PauseBefore(Duration::from_secs(15)));
}

#[test]
fn three_nodes_die_at_once() {
    for node_count in [5, 7] {
        check_scenario(
            |configuration| configuration.node_count = node_count,
            async |simulation| {
                let (placement, (owner, others)) =
                    (Placement::record(simulation), split_nodes(simulation));
                let failed_nodes = [owner, others[0], others[1]];
                for node in failed_nodes {
                    let fault = Fault::Crash { node, disk: DiskState::Empty, loses_power: true };
                    simulation.cluster.inject_fault(fault, FOREVER);
                }
                sleep(Duration::from_millis(1)).await;
                simulation.check_liveness("the power loss", &others[2..]).await;
                sleep_seconds(20).await;
                placement.assert_claims(simulation, &failed_nodes, 1);
            },
        );
    }
}

#[test]
fn zone_loses_power() {
    check_scenario(
        |configuration| (configuration.node_count, configuration.zone_count) = (9, 3),
        async |simulation| {
            let (placement, (owner, _)) = (Placement::record(simulation), split_nodes(simulation));
            let (failed_nodes, other_nodes): (Vec<_>, Vec<_>) =
                (0..9).partition(|node| node % 3 == owner % 3);
            for &node in &failed_nodes {
                let fault = Fault::Crash { node, disk: DiskState::Empty, loses_power: true };
                simulation.cluster.inject_fault(fault, FOREVER);
            }
            sleep(Duration::from_millis(1)).await;
            simulation.check_liveness("the loss of a zone", &other_nodes).await;
            sleep_seconds(20).await;
            placement.assert_claims(simulation, &failed_nodes, 1);
        },
    );
}

#[test]
fn all_nodes_restart_with_empty_disks() {
    check_scenario(
        |configuration| configuration.has_disk_caches = true,
        async |simulation| {
            let (placement, nodes) =
                (Placement::record(simulation), simulation.cluster.list_nodes());
            nodes.iter().for_each(|&node| simulation.cluster.kill_node(node));
            nodes.iter().for_each(|&node| simulation.cluster.start_node(node, DiskState::Empty));
            simulation.check_liveness("the restart", &nodes).await;
            sleep_seconds(20).await;
            placement.assert_claims(simulation, &nodes, 1);
        },
    );
}

#[test]
fn fresh_machine_is_the_only_successor() {
    check_scenario(
        |configuration| configuration.node_count = 1,
        async |simulation| {
            let placement = Placement::record(simulation);
            let fault = Fault::Crash { node: 0, disk: DiskState::Empty, loses_power: true };
            simulation.cluster.inject_fault(fault, FOREVER);
            simulation.check_liveness("the replacement", &[simulation.cluster.add_node()]).await;
            placement.assert_claims(simulation, &[0], 1);
        },
    );
}

#[test]
fn hosts_are_starved_and_shards_pause_while_the_hottest_owner_crashes() {
    check_scenario(make_first_tenant_hot, async |simulation| {
        let duration = Duration::from_secs(60);
        let contention = Contention { duration, ..Contention::new(5, 1) };
        simulation.cluster.inject_contention(contention, split_nodes(simulation).0);
        sleep(duration).await;
    });
}
