//! Sharded tenants keep every promise while holders, or their owners, fail.

use std::time::Duration;

use lantern_node::{Layout, NetworkConditions};
use lantern_simulation::{Configuration, Fault, Step, run_scenario};
use lantern_threshold::{Shrinking, ShrunkThresholds};

use crate::scenarios::{create_crash, sleep_seconds};

/// Injects the faults that `create_faults` returns for each node in turn. The thresholds make the
/// tenants sharded, so each node is an owner or a holder, and most are both.
fn check_faults(seed: u64, create_faults: impl Fn(usize) -> Vec<Fault>) {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let mut configuration = Configuration::new(Layout::Shared);
    (configuration.node_count, configuration.tenant_count) = (4, 2);
    (configuration.mirrored_client_count, configuration.has_maintenance_calls) = (4, true);
    configuration.has_disk_caches = seed.is_multiple_of(2);
    configuration.node_options.tenant.checkpoint_bytes = 4 << 10;
    configuration.node_options.tenant.min_bulk_patch_row_count = 1;
    let report = run_scenario(seed, configuration, async |simulation| {
        sleep_seconds(20).await;
        let cluster = &simulation.cluster;
        let is_holder = |node: &usize| cluster.count_shard_requests(*node) > 0;
        assert!((0..4).filter(is_holder).count() >= 2, "the tenants have no holders");
        for node in 0..4 {
            for fault in create_faults(node) {
                cluster.inject_fault(fault, Duration::from_secs(4));
            }
            sleep_seconds(10).await;
        }
    });
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    println!("{:?}", report.counts);
}

#[test]
fn holder_dies() {
    check_faults(1, |node| vec![create_crash(node)]);
}

#[test]
fn holder_is_paused() {
    check_faults(2, |node| vec![Fault::Pause { node, poll_count: 7, stops_clock: false }]);
}

#[test]
fn holder_gets_delayed_requests_and_cannot_read_the_bucket() {
    let conditions =
        NetworkConditions { max_delay: Duration::from_millis(150), ..Default::default() };
    check_faults(3, |node| {
        vec![
            Fault::LossyNetwork { conditions: conditions.clone() },
            Fault::Stall { node, steps: vec![Step::ReadData], holds_responses: false },
        ]
    });
}

#[test]
fn holder_is_partitioned_from_one_node() {
    check_faults(4, |node| vec![Fault::partition(&[node], &[(node + 1) % 4], true)]);
}
