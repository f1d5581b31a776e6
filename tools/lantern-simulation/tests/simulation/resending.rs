//! Resent requests and stopped clocks. Each scenario passes with its protection, and must fail
//! without it.

use std::time::Duration;

use lantern_node::Layout;
use lantern_simulation::{
    Configuration, Fault, ResendingOptions, Simulation, run_resending_scenario,
};

use crate::scenarios::sleep_seconds;

fn check_protection(
    mut options: ResendingOptions,
    remove_protection: impl Fn(&mut Configuration, &mut ResendingOptions),
    expected_failure: &str,
    scenario: impl AsyncFn(&Simulation),
) {
    let mut configuration = Configuration::new(Layout::Shared);
    (configuration.node_count, configuration.tenant_count) = (3, 1);
    configuration.has_recreated_tenant = true;
    assert_eq!(
        run_resending_scenario(1, configuration.clone(), Some(options), &scenario).failures,
        Vec::<String>::new()
    );
    remove_protection(&mut configuration, &mut options);
    let failures = run_resending_scenario(1, configuration, Some(options), &scenario).failures;
    assert!(failures.iter().any(|failure| failure.contains(expected_failure)), "{failures:?}");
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
            for node in (0..3).cycle().take(12) {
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
            for node in (0..3).cycle().take(9) {
                let pause = Fault::Pause { node, poll_count: 0, stops_clock: true };
                simulation.cluster.inject_fault(pause, Duration::from_secs(15));
                // No peer tells it of the takeover when it resumes.
                let partition = Fault::partition(&[node], &[(node + 1) % 3, (node + 2) % 3], true);
                simulation.cluster.inject_fault(partition, Duration::from_secs(16));
                sleep_seconds(30).await;
            }
        },
    );
}
