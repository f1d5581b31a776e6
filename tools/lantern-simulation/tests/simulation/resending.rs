//! Resent requests and stopped clocks. Each scenario passes with its protection, and must fail
//! without it.

use std::time::Duration;

use lantern_log::ManifestState;
use lantern_node::Layout;
use lantern_simulation::{
    Configuration, Fault, ResendingOptions, Simulation, run_resending_scenario,
};

use crate::scenarios::sleep_seconds;

fn check_protection(
    options: ResendingOptions,
    remove_protection: impl Fn(&mut Configuration, &mut ResendingOptions),
    expected_failure: &str,
    scenario: impl AsyncFn(&Simulation),
) {
    let mut configuration = Configuration::new(Layout::Shared);
    (configuration.node_count, configuration.tenant_count) = (3, 1);
    configuration.has_recreated_tenant = true;
    let (mut unprotected_configuration, mut unprotected_options) = (configuration.clone(), options);
    remove_protection(&mut unprotected_configuration, &mut unprotected_options);
    let list_failures = |configuration: Configuration, options| {
        run_resending_scenario(1, configuration, Some(options), &scenario).failures
    };
    assert_eq!(list_failures(configuration, options), [""; 0]);
    let failures = list_failures(unprotected_configuration, unprotected_options);
    assert!(failures.iter().any(|failure| failure.contains(expected_failure)), "{failures:?}");
}

/// Returns a node that has served the resending client's tenant for a second, and so has a read lease.
async fn wait_for_owner(simulation: &Simulation) -> usize {
    let (cluster, tenant) = (&simulation.cluster, "recreated".parse().unwrap());
    let find_open_epoch = || {
        let manifest = cluster.inspect_manifest(&tenant)?;
        (manifest.state == ManifestState::Open).then_some(manifest.epoch)
    };
    // The client stops at its first failure, and may leave the tenant deleted.
    for _ in 0..30 {
        let epoch = find_open_epoch();
        sleep_seconds(1).await;
        if epoch.is_some() && epoch == find_open_epoch() {
            break;
        }
    }
    cluster.find_owner(&tenant).unwrap_or(0)
}

#[test]
fn generations_keep_delayed_copies_from_taking_effect() {
    check_protection(
        ResendingOptions::SDK,
        |_, options| options.sends_generations = false,
        "a copy took effect",
        async |_| sleep_seconds(60).await,
    );
}

#[test]
fn pause_detection_keeps_the_abandoned_requests_of_a_plain_client_from_taking_effect() {
    check_protection(
        ResendingOptions { sends_generations: false, echoes_clocks: false, copy_probability: 0.0 },
        |configuration, _| configuration.node_options.min_pause = Duration::MAX,
        "a copy took effect",
        async |simulation| {
            // About one pause in three produces the race.
            for node in (0..3).cycle().take(24) {
                let pause = Fault::Pause { node, poll_count: 0, stops_clock: false };
                simulation.cluster.inject_fault(pause, Duration::from_secs(30));
                sleep_seconds(40).await;
            }
        },
    );
}

#[test]
fn clock_echoes_keep_an_owner_with_a_stopped_clock_from_serving_stale_reads() {
    check_protection(
        ResendingOptions::SDK,
        |_, options| options.echoes_clocks = false,
        "a stale read",
        async |simulation| {
            for _ in 0..9 {
                let node = wait_for_owner(simulation).await;
                let pause = Fault::Pause { node, poll_count: 0, stops_clock: true };
                simulation.cluster.inject_fault(pause, Duration::from_secs(15));
                // No peer tells it of the takeover when it resumes.
                let partition = Fault::partition(&[node], &[(node + 1) % 3, (node + 2) % 3], true);
                simulation.cluster.inject_fault(partition, Duration::from_secs(16));
                sleep_seconds(1).await;
                // A wall clock that went on would show that the membership lease has ended.
                simulation.cluster.set_wall_clock_lag(node, Duration::from_secs(15));
                sleep_seconds(16).await;
                simulation.cluster.set_wall_clock_lag(node, Duration::ZERO);
                sleep_seconds(13).await;
            }
        },
    );
}
