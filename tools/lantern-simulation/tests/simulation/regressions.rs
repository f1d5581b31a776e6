//! Bugs that random seeds have found. A seed leads elsewhere after any change of the code, so each
//! bug has a scenario instead. `journal/simulation-findings.md` describes them.

use std::time::Duration;

use lantern_simulation::{Configuration, Fault, Simulation, Step, Trap, TrapAction};

use crate::scenarios::{check_scenario, create_crash, sleep_seconds, split_nodes};

fn use_one_tenant(configuration: &mut Configuration) {
    (configuration.node_count, configuration.tenant_count) = (3, 1);
}

/// Fails if the bucket holds more of the stream under `prefix` than its trim and the seals of its fence.
fn assert_collected(simulation: &Simulation, prefix: &str) {
    let keys = simulation.cluster.inspect_keys(prefix);
    let stream: lantern_log::StreamId = prefix.split('/').nth(1).unwrap().parse().unwrap();
    assert!(keys.len() as u64 <= 2 + stream.get_max_repeat_count(), "{keys:#?}");
    for key in keys.iter().filter(|key| **key != stream.get_trim_key()) {
        assert!(simulation.cluster.inspect_object(key).unwrap().starts_with(b"LNSL"), "{key}");
    }
}

fn get_stream_prefix(simulation: &Simulation) -> String {
    let manifest = simulation.cluster.inspect_manifest(&simulation.list_tenants()[0]).unwrap();
    manifest.binding.unwrap().stream.get_prefix()
}

#[test]
fn stream_is_collected_when_the_successor_dies_after_its_checkpoint() {
    check_scenario(use_one_tenant, async |simulation| {
        let (prefix, (owner, _)) = (get_stream_prefix(simulation), split_nodes(simulation));
        simulation.cluster.inject_fault(create_crash(owner), Duration::from_secs(5));
        let action = TrapAction::CrashDuring(Duration::from_secs(5));
        simulation.cluster.arm_trap(Trap { step: Step::Checkpoint, skip_count: 0, action });
        sleep_seconds(10).await;
        assert_eq!(simulation.cluster.count_armed_traps(), 0);
        simulation.stop_load();
        sleep_seconds(300).await;
        assert_collected(simulation, &prefix);
    });
}

#[test]
fn stream_is_collected_when_its_idle_writer_never_sees_the_seal() {
    check_scenario(use_one_tenant, async |simulation| {
        let (prefix, (owner, others)) = (get_stream_prefix(simulation), split_nodes(simulation));
        simulation.stop_load();
        sleep_seconds(3).await;
        // The partition ends before the owner is evicted or learns that it has failed.
        simulation
            .cluster
            .inject_fault(Fault::partition(&[owner], &others, true), Duration::from_secs(3));
        simulation.check_liveness("the partition", &others).await;
        assert_ne!(get_stream_prefix(simulation), prefix);
        sleep_seconds(600).await;
        assert_collected(simulation, &prefix);
    });
}

#[test]
fn late_segment_is_deleted_when_the_collector_exits() {
    // The seal takes the slot of the first stalled segment, so several must be in flight.
    let configure = |configuration: &mut Configuration| {
        use_one_tenant(configuration);
        configuration.first_tenant_client_count = 6;
    };
    check_scenario(configure, async |simulation| {
        let (prefix, (owner, others)) = (get_stream_prefix(simulation), split_nodes(simulation));
        let stall =
            Fault::Stall { node: owner, steps: vec![Step::WriteSegment], holds_responses: false };
        simulation.cluster.inject_fault(stall, Duration::from_secs(50));
        sleep_seconds(3).await;
        simulation.cluster.inject_fault(create_crash(owner), Duration::from_secs(1));
        simulation.stop_load();
        sleep_seconds(30).await;
        assert_collected(simulation, &prefix);
        for node in others.into_iter().chain([owner]) {
            simulation.cluster.inject_fault(create_crash(node), Duration::from_secs(1));
        }
        sleep_seconds(25).await;
        assert!(simulation.cluster.inspect_keys(&prefix).len() > 2, "no segment has landed late");
        sleep_seconds(300).await;
        assert_collected(simulation, &prefix);
    });
}

#[test]
fn lease_segment_that_lands_after_a_release_is_collected() {
    let configure = |configuration: &mut Configuration| {
        use_one_tenant(configuration);
        configuration.node_options.idle_timeout = Duration::from_secs(3);
    };
    check_scenario(configure, async |simulation| {
        let (prefix, (owner, _)) = (get_stream_prefix(simulation), split_nodes(simulation));
        simulation.stop_load();
        sleep_seconds(2).await;
        let query = r#"{"min_position": 0, "queries": [{"type": "count"}]}"#;
        simulation.send_query(owner, query).await;
        tokio::time::sleep(Duration::from_millis(450)).await;
        let stall =
            Fault::Stall { node: owner, steps: vec![Step::WriteSegment], holds_responses: false };
        simulation.cluster.inject_fault(stall, Duration::from_secs(20));
        // The read is served under the ageing lease, and renews it with an empty segment.
        simulation.send_query(owner, query).await;
        sleep_seconds(400).await;
        assert_collected(simulation, &prefix);
    });
}

#[test]
fn tenant_survives_a_crash_after_its_writer_has_replaced_a_damaged_trim() {
    let configure = |configuration: &mut Configuration| {
        use_one_tenant(configuration);
        configuration.node_options.max_tail_segment_count = 20;
    };
    check_scenario(configure, async |simulation| {
        let (prefix, (owner, others)) = (get_stream_prefix(simulation), split_nodes(simulation));
        let trim_key = format!("{prefix}trim");
        simulation.cluster.damage_repairable_object(&trim_key, Duration::from_secs(20)).await;
        assert_eq!(get_stream_prefix(simulation), prefix);
        simulation.cluster.inject_fault(create_crash(owner), Duration::from_secs(20));
        sleep_seconds(1).await;
        simulation.check_liveness("the crash", &others).await;
    });
}
