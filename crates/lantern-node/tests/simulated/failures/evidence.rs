//! The status gives the reason and the evidence of each failure, and says when the node returned.

use lantern_api::{FailureReason, FailureStatus, ProbeError};
use lantern_bucket::Connectivity;
use lantern_node::Layout;

use super::start_loaded_cluster;
use crate::{
    captured_log::capture_warnings,
    harness::{TestCluster, get_address, sleep_seconds},
};

type InjectFault = fn(&TestCluster);

async fn get_only_failure(cluster: &TestCluster, reporter: usize) -> FailureStatus {
    let mut failures = cluster.get_node(reporter).node.get_cluster_status().await.failures;
    assert_eq!(failures.len(), 1, "{failures:?}");
    failures.remove(0)
}

#[lantern_virtual_time::test]
async fn crash_shows_refused_connections_and_the_return_of_a_new_process() {
    let (cluster, traffic) = start_loaded_cluster(3, 1, Layout::Shared).await;
    cluster.kill_node(0);
    let warnings = capture_warnings("a member has failed", sleep_seconds(10)).await;
    let expected = "reason=Unreachable probe_error=ConnectionRefused";
    assert!(
        warnings.len() == 2 && warnings.iter().all(|line| line.contains(expected)),
        "{warnings:?}"
    );
    let failure = get_only_failure(&cluster, 1).await;
    assert_eq!((failure.reason, failure.returned_at_ms), (Some(FailureReason::Unreachable), None));
    assert_eq!(failure.evidence.probe_error, Some(ProbeError::ConnectionRefused));
    assert_eq!(failure.evidence.reported_by, [1, 2].map(get_address));

    cluster.start_nodes([0]).await;
    sleep_seconds(5).await;
    let failure = get_only_failure(&cluster, 1).await;
    let absence_ms = failure.returned_at_ms.unwrap() - failure.detected_at_ms;
    assert!((9500..12_000).contains(&absence_ms), "{failure:?}");
    assert_eq!(failure.evidence.local_pause_ms, None);
    traffic.finish().await;
}

#[lantern_virtual_time::test]
async fn pause_shows_a_timeout_and_its_length_and_both_outlive_the_witnesses() {
    let (cluster, traffic) = start_loaded_cluster(3, 1, Layout::Shared).await;
    cluster.get_node(0).process.pause();
    sleep_seconds(8).await;
    cluster.get_node(0).process.resume();
    sleep_seconds(10).await;
    traffic.finish().await;
    let failure = get_only_failure(&cluster, 1).await;
    assert_eq!(failure.evidence.probe_error, Some(ProbeError::Timeout));
    assert!((7950..=8000).contains(&failure.evidence.local_pause_ms.unwrap()), "{failure:?}");
    assert!(failure.returned_at_ms.is_some());

    for index in 0..3 {
        cluster.drain_and_stop_node(index).await;
    }
    cluster.start_nodes([3]).await;
    sleep_seconds(3).await;
    let stored_failure = get_only_failure(&cluster, 3).await;
    assert_eq!(
        (stored_failure.reason, stored_failure.evidence),
        (failure.reason, failure.evidence)
    );
    assert!(stored_failure.returned_at_ms.is_some());
}

#[lantern_virtual_time::test]
async fn each_other_complete_failure_shows_its_reason() {
    let faults: [(_, InjectFault, _); 3] = [
        (
            3,
            |cluster| cluster.network.block_outbound_connections(&get_address(0)),
            FailureReason::NoOutboundLinks,
        ),
        (
            3,
            |cluster| cluster.get_node(0).store.set_connectivity(Connectivity::Unreachable),
            FailureReason::NoBucketAccess,
        ),
        (2, |cluster| cluster.kill_node(0), FailureReason::UnansweredChallenge),
    ];
    for (node_count, inject_fault, expected) in faults {
        let (cluster, traffic) = start_loaded_cluster(node_count, 1, Layout::Shared).await;
        inject_fault(&cluster);
        sleep_seconds(15).await;
        assert_eq!(get_only_failure(&cluster, 1).await.reason, Some(expected));
        traffic.finish().await;
    }
}
