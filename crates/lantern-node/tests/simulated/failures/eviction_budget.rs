//! Partial failures take effect within a budget, and complete ones whatever it is. Times are virtual.

use std::time::Duration;

use lantern_api::{
    ClusterStatus, DeferralReason, ErrorCode, EvictionSuspensionRequest, FailureReason,
    RELEASE_0_4_WRITE_VERSION, TenantOperation::Commit,
};
use lantern_bucket::{Connectivity, FaultProfile};
use lantern_node::Layout;
use serde_json::json;

use super::start_loaded_cluster;
use crate::{
    harness::{TestCluster, create_options, get_address, sleep_seconds},
    traffic::Traffic,
};

/// This node has no fault in any test.
const REPORTER: usize = 4;

const COMPLETE_FAILURES: [fn(&TestCluster); 3] = [
    |cluster| cluster.kill_node(1),
    |cluster| cluster.get_node(1).process.pause(),
    |cluster| cluster.get_node(1).store.set_connectivity(Connectivity::Unreachable),
];

/// Makes all uploads of the node `index` fail, while its reads work.
fn fail_uploads(cluster: &TestCluster, index: usize) {
    let profile = FaultProfile { cut_upload_probability: 1.0, ..FaultProfile::STANDARD };
    cluster.get_node(index).store.set_client_profile(Some(profile));
}

async fn get_status(cluster: &TestCluster) -> ClusterStatus {
    cluster.get_node(REPORTER).node.get_cluster_status().await
}

async fn list_deferrals(cluster: &TestCluster) -> Vec<DeferralReason> {
    get_status(cluster).await.nodes.iter().filter_map(|node| node.deferred_eviction).collect()
}

async fn count_failures(cluster: &TestCluster) -> usize {
    get_status(cluster).await.failures.len()
}

async fn suspend_evictions(cluster: &TestCluster, duration_seconds: u64) -> Option<u64> {
    let request = EvictionSuspensionRequest { duration_seconds };
    cluster.get_node(3).node.suspend_evictions(request).await.unwrap().suspended_until_ms
}

async fn assert_commits_within_10_seconds(traffic: Traffic) {
    for record in traffic.finish().await.0 {
        assert!(record.max_latency < Duration::from_secs(10), "{record:?}");
    }
}

#[lantern_virtual_time::test]
async fn second_partial_failure_waits_for_the_end_of_the_period() {
    let (cluster, traffic) = start_loaded_cluster(5, 2, Layout::Shared).await;
    fail_uploads(&cluster, 0);
    sleep_seconds(30).await;
    fail_uploads(&cluster, 1);
    sleep_seconds(88).await;
    let status = get_status(&cluster).await;
    let [failure] = &status.failures[..] else { panic!("{:?}", status.failures) };
    assert_eq!((&failure.node, failure.reason), (&get_address(0), Some(FailureReason::Stall)));
    assert!(failure.evidence.stall_ms >= Some(2000), "{failure:?}");
    assert!(failure.evidence.reported_by.len() >= 3, "{failure:?}");
    assert_eq!(list_deferrals(&cluster).await, [DeferralReason::BudgetSpent]);
    assert!(status.warnings.concat().contains("budget for evictions"), "{:?}", status.warnings);

    sleep_seconds(12).await;
    assert_eq!(count_failures(&cluster).await, 2);
    for record in traffic.finish().await.0 {
        assert!(record.owners.last() >= Some(&2), "{record:?}");
        assert!(record.owners.contains(&1) || record.max_latency.as_secs() < 10, "{record:?}");
    }
}

#[lantern_virtual_time::test]
async fn simultaneous_partial_failures_cause_one_eviction_for_each_16_members() {
    for (node_count, expected_count) in [(9, 1), (20, 2)] {
        let (cluster, traffic) = start_loaded_cluster(node_count, 4, Layout::Shared).await;
        (0..4).for_each(|index| fail_uploads(&cluster, index));
        sleep_seconds(20).await;
        assert_eq!(count_failures(&cluster).await, expected_count, "{node_count} nodes");
        (0..4).for_each(|index| cluster.get_node(index).store.set_client_profile(None));
        traffic.finish().await;
        (0..node_count).for_each(|index| cluster.kill_node(index));
    }
}

#[lantern_virtual_time::test]
async fn complete_failure_is_replaced_although_the_budget_is_spent() {
    for inject_failure in COMPLETE_FAILURES {
        let (cluster, traffic) = start_loaded_cluster(5, 2, Layout::Shared).await;
        fail_uploads(&cluster, 0);
        sleep_seconds(15).await;
        inject_failure(&cluster);
        sleep_seconds(15).await;
        assert_eq!(count_failures(&cluster).await, 2);
        assert_commits_within_10_seconds(traffic).await;
    }
}

#[lantern_virtual_time::test]
async fn complete_failure_is_replaced_during_a_suspension() {
    for inject_failure in COMPLETE_FAILURES {
        let (cluster, traffic) = start_loaded_cluster(5, 2, Layout::Shared).await;
        suspend_evictions(&cluster, 3600).await;
        inject_failure(&cluster);
        sleep_seconds(15).await;
        assert_eq!(count_failures(&cluster).await, 1);
        assert_commits_within_10_seconds(traffic).await;
    }
}

/// The small requests of the stalled node work, so it does not count as slow.
#[lantern_virtual_time::test]
async fn node_whose_eviction_is_deferred_takes_over_no_tenant() {
    let (cluster, _traffic) = start_loaded_cluster(5, 2, Layout::Shared).await;
    suspend_evictions(&cluster, 3600).await;
    let mut names = (0..30).map(|index| format!("tenant{index}"));
    let tenant = names.find(|name| cluster.find_owner(name) == Some(0)).unwrap();
    cluster.get_node(0).store.set_transfer_limits(30_000, u64::MAX);
    let note =
        String::from_iter((0..2000).map(|_| format!("{:032x}", cluster.runtime.random_u128())));
    let large_commit = json!({
        "request_id": "large",
        "operations": [{"op": "upsert", "id": "large", "fields": {"note": note}}],
    });
    let list_owners = || {
        Vec::from_iter((0..30).map(|index| cluster.find_owner(&format!("tenant{index}")).unwrap()))
    };
    let crash_other_node = async {
        sleep_seconds(8).await;
        assert_eq!(list_deferrals(&cluster).await, [DeferralReason::Suspended]);
        let old_owners = list_owners();
        cluster.kill_node(1);
        sleep_seconds(8).await;
        for (old_owner, new_owner) in old_owners.into_iter().zip(list_owners()) {
            assert!(old_owner != 1 || new_owner >= 2, "node{new_owner} has a tenant of node1");
        }
    };
    tokio::join!(biased; cluster.send_request(2, &tenant, Commit, &large_commit), crash_other_node);
}

#[lantern_virtual_time::test]
async fn suspension_defers_an_eviction_until_it_expires_or_is_ended() {
    for is_ended in [false, true] {
        let (cluster, traffic) = start_loaded_cluster(5, 2, Layout::Shared).await;
        let end_time_ms = suspend_evictions(&cluster, if is_ended { 3600 } else { 32 }).await;
        fail_uploads(&cluster, 0);
        sleep_seconds(30).await;
        let status = get_status(&cluster).await;
        assert!(end_time_ms.is_some() && status.evictions_suspended_until_ms == end_time_ms);
        assert_eq!(status.failures, []);
        assert_eq!(list_deferrals(&cluster).await, [DeferralReason::Suspended]);

        if is_ended {
            assert_eq!(suspend_evictions(&cluster, 0).await, None);
        }
        sleep_seconds(5).await;
        let status = get_status(&cluster).await;
        assert_eq!((status.failures.len(), status.evictions_suspended_until_ms), (1, None));
        assert_eq!(status.warnings, Vec::<String>::new());
        traffic.finish().await;
    }
}

/// Release 0.4 computes its verdicts without a budget, and drops that when it writes the member list.
#[lantern_virtual_time::test]
async fn previous_write_version_has_neither_a_budget_nor_a_suspension() {
    let mut options = create_options(Layout::Shared);
    options.cluster.versions.max = RELEASE_0_4_WRITE_VERSION;
    let cluster = TestCluster::start(5, options).await;
    let traffic = Traffic::start(&cluster, 30).await;
    traffic.set_ingress_nodes(2..5);
    let request = EvictionSuspensionRequest { duration_seconds: 60 };
    let error = cluster.get_node(REPORTER).node.suspend_evictions(request).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidRequest);
    for index in 0..2 {
        fail_uploads(&cluster, index);
        sleep_seconds(15).await;
    }
    assert_eq!(count_failures(&cluster).await, 2);
    assert_commits_within_10_seconds(traffic).await;
}
