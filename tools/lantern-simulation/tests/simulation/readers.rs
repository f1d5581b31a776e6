//! A tenant that has readers keeps every promise while they, or its owner, fail.

use std::time::Duration;

use lantern_node::Layout;
use lantern_simulation::{Configuration, Fault, Step, run_scenario};

use crate::scenarios::{create_crash, sleep_seconds, split_nodes};

/// Injects the faults that `create_faults` returns for the owner and one of its readers.
fn check_faults(seed: u64, create_faults: impl Fn(usize, usize) -> Vec<Fault>) {
    let mut configuration = Configuration::new(Layout::Shared);
    (configuration.node_count, configuration.tenant_count) = (4, 1);
    configuration.first_tenant_client_count = 24;
    configuration.max_call_interval = Duration::from_millis(300);
    configuration.poll_time = Duration::from_millis(20);
    configuration.node_options.is_rebalancing_enabled = false;
    configuration.node_options.tenant.checkpoint_bytes = 64 << 10;
    let report = run_scenario(seed, configuration, async |simulation| {
        sleep_seconds(10).await;
        let (cluster, (owner, others)) = (&simulation.cluster, split_nodes(simulation));
        let reader = others.into_iter().find(|node| cluster.count_reader_queries(*node) > 0);
        for fault in create_faults(owner, reader.expect("the tenant has no reader")) {
            cluster.inject_fault(fault, Duration::from_secs(6));
        }
        sleep_seconds(12).await;
    });
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    println!("{:?}", report.counts);
}

#[test]
fn reader_dies() {
    check_faults(1, |_, reader| vec![create_crash(reader)]);
}

#[test]
fn reader_is_paused() {
    check_faults(2, |_, node| vec![Fault::Pause { node, poll_count: 7, stops_clock: false }]);
}

#[test]
fn reader_lags_behind_records_and_checkpoints() {
    let conditions = lantern_node::NetworkConditions {
        max_delay: Duration::from_millis(80),
        ..Default::default()
    };
    check_faults(3, |_, node| {
        vec![
            Fault::LossyNetwork { conditions: conditions.clone() },
            Fault::Stall { node, steps: vec![Step::ReadData], holds_responses: false },
        ]
    });
}

#[test]
fn reader_is_partitioned_from_the_owner() {
    check_faults(4, |owner, reader| vec![Fault::partition(&[owner], &[reader], true)]);
}

#[test]
fn owner_resumes_and_feeds_its_readers_after_a_takeover() {
    check_faults(5, |node, _| {
        vec![
            Fault::Pause { node, poll_count: 7, stops_clock: false },
            Fault::FrozenMemberList { node },
        ]
    });
}
