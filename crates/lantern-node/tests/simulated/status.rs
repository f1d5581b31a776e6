//! What the cluster status reports during faults, compared with what clients see. Times are virtual.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use lantern_api::{ClusterStatus, FailureCause, TenantOperation, VerdictLevel};
use lantern_bucket::{Connectivity, FaultProfile};
use lantern_node::Layout;
use tokio::time::sleep;

use crate::{
    failures::start_loaded_cluster,
    harness::{TestCluster, create_options, get_address, sleep_seconds},
};

async fn get_status(cluster: &TestCluster) -> ClusterStatus {
    cluster.get_node(1).node.get_cluster_status().await
}

#[lantern_virtual_time::test]
async fn failure_lists_every_tenant_with_the_outage_that_its_client_saw() {
    let faults: [(fn(&TestCluster), _); 3] = [
        (|cluster| cluster.kill_node(0), FailureCause::Unresponsive),
        (|cluster| cluster.get_node(0).process.pause(), FailureCause::Unresponsive),
        (
            |cluster| cluster.get_node(0).store.set_connectivity(Connectivity::Unreachable),
            FailureCause::BucketUnreachable,
        ),
    ];
    for (inject_fault, expected_cause) in faults {
        let (cluster, traffic) = start_loaded_cluster(5, 1, Layout::Shared).await;
        assert_eq!(get_status(&cluster).await.verdict.level, VerdictLevel::Healthy);
        inject_fault(&cluster);
        // The clients pause for up to a second between commits, so all may miss the outage's start.
        let fault_time = cluster.runtime.now();
        let measure_wait = async |index| {
            let tenant = format!("tenant{index}");
            let reply = cluster.call_operation(1, &tenant, TenantOperation::Describe).await;
            assert_eq!(reply.status, 200, "{reply:?}");
            cluster.runtime.now() - fault_time
        };
        let (first_waits, ()) =
            tokio::join!(join_all((0..30).map(measure_wait)), sleep_seconds(30));
        let (status, summary) = (get_status(&cluster).await, traffic.finish().await);
        assert_eq!(status.verdict.level, VerdictLevel::Degraded);
        assert!(status.verdict.reason.contains(&get_address(0)), "{:?}", status.verdict);
        let [failure] = &status.failures[..] else { panic!("{:?}", status.failures) };
        assert_eq!((&failure.node, failure.cause), (&get_address(0), expected_cause));
        let clients = summary.0.iter().filter(|record| record.owners[0] == 0);
        assert_eq!(
            BTreeSet::from_iter(failure.takeovers.iter().map(|takeover| takeover.tenant.as_str())),
            BTreeSet::from_iter(clients.clone().map(|record| record.name.as_str())),
        );
        let longest_wait =
            clients.map(|record| record.max_latency).chain(first_waits).max().unwrap();
        let longest_outage = Duration::from_millis(failure.takeovers[0].outage_ms);
        println!(
            "reported {longest_outage:?}, waited {longest_wait:?}, {:?}",
            failure.takeovers[0]
        );
        // The start is known to one probe interval, and a client also waits for its own commit.
        assert!(longest_outage.abs_diff(longest_wait) < Duration::from_millis(500));
    }
}

#[lantern_virtual_time::test]
async fn outage_of_an_idle_tenant_starts_with_its_first_request() {
    let cluster = TestCluster::start(1, create_options(Layout::Dedicated)).await;
    cluster.create_tenant(0, "idle").await;
    cluster.start_nodes(1..3).await;
    sleep_seconds(2).await;
    cluster.kill_node(0);
    sleep_seconds(30).await;
    let start_time = cluster.runtime.now();
    assert_eq!(cluster.commit_row(1, "idle", "a").await.status, 200);
    let wait = cluster.runtime.now() - start_time;
    let status = get_status(&cluster).await;
    assert!(Duration::from_millis(status.failures[0].takeovers[0].outage_ms) <= wait, "{status:?}");
}

#[lantern_virtual_time::test]
async fn failed_node_is_listed_until_it_returns_and_a_drained_one_is_not() {
    let cluster = TestCluster::start(4, create_options(Layout::Shared)).await;
    cluster.drain_and_stop_node(3).await;
    cluster.kill_node(0);
    sleep_seconds(60).await;
    let status = get_status(&cluster).await;
    assert_eq!(
        Vec::from_iter(status.evicted_nodes.iter().map(|node| &node.url)),
        [&get_address(0)]
    );
    cluster.start_nodes([0]).await;
    sleep_seconds(5).await;
    let status = cluster.get_node(0).node.get_cluster_status().await;
    assert_eq!((status.evicted_nodes.len(), status.failures.len()), (0, 1));
    assert_eq!(status.verdict.level, VerdictLevel::Healthy);
}

#[lantern_virtual_time::test]
async fn cluster_is_down_while_no_node_reaches_the_bucket() {
    let (cluster, traffic) = start_loaded_cluster(3, 0, Layout::Shared).await;
    for (connectivity, expected_level) in [
        (Connectivity::Unreachable, VerdictLevel::Down),
        (Connectivity::Connected, VerdictLevel::Healthy),
    ] {
        (0..3).for_each(|index| cluster.get_node(index).store.set_connectivity(connectivity));
        sleep_seconds(15).await;
        let verdict = get_status(&cluster).await.verdict;
        assert!(
            verdict.level == expected_level && verdict.reason.contains("bucket"),
            "{verdict:?}"
        );
    }
    traffic.finish().await;
    sleep_seconds(3).await;
    let tenants = get_status(&cluster).await.busiest_tenants;
    assert_eq!(tenants.iter().map(|tenant| tenant.commits_per_second).reduce(f64::max), Some(0.0));
}

#[lantern_virtual_time::test]
async fn traffic_covers_all_nodes_and_only_the_latest_seconds() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    let nodes = [0, 1, 2].map(|index| cluster.get_node(index).node);
    let start_timers =
        |operation| nodes.each_ref().map(|node| node.start_request_timer(&operation).unwrap());
    let (commits, abandoned_queries) =
        (start_timers(TenantOperation::Commit), start_timers(TenantOperation::Query));
    // A request that its client cancels at once is no error.
    drop(start_timers(TenantOperation::Commit));
    sleep(Duration::from_secs(2)).await;
    commits.into_iter().for_each(|timer| timer.record_reply(200));
    drop(abandoned_queries);
    sleep_seconds(1).await;
    let traffic = get_status(&cluster).await.traffic;
    assert_eq!(
        (traffic.commits.successes_per_second, traffic.commits.errors_per_second),
        (1.0, 0.0)
    );
    assert!((2000.0..=2080.0).contains(&traffic.commits.p99_ms.unwrap()));
    assert_eq!((traffic.queries.errors_per_second, traffic.queries.p50_ms), (1.0, None));
    sleep_seconds(3).await;
    assert_eq!(get_status(&cluster).await.traffic.commits, Default::default());
}

#[lantern_virtual_time::test]
async fn node_and_tenant_rates_count_only_acknowledged_commits() {
    let (cluster, _traffic) = start_loaded_cluster(3, 0, Layout::Shared).await;
    (0..3).for_each(|index| {
        cluster.get_node(index).store.set_connectivity(Connectivity::Unreachable)
    });
    let mut commits = Vec::new();
    for index in 0..300 {
        let sender = cluster.clone();
        let commit = async move { sender.commit_row(0, "tenant0", &format!("r{index}")).await };
        commits.push(cluster.runtime.spawn(commit));
        sleep(Duration::from_millis(10)).await;
    }
    for node in get_status(&cluster).await.nodes {
        assert_eq!(node.details.unwrap().commits_per_second, 0.0);
    }
}

#[lantern_virtual_time::test]
async fn cluster_is_not_healthy_while_the_bucket_refuses_most_requests() {
    let (cluster, traffic) = start_loaded_cluster(3, 0, Layout::Shared).await;
    for throttle_probability in [0.5, 0.8, 0.01] {
        cluster.store.set_profile(FaultProfile { throttle_probability, ..FaultProfile::STANDARD });
        sleep_seconds(15).await;
        for _ in 0..10 {
            sleep_seconds(1).await;
            let verdict = get_status(&cluster).await.verdict;
            assert_eq!(
                verdict.level == VerdictLevel::Healthy,
                throttle_probability < 0.5,
                "{verdict:?}"
            );
        }
    }
    traffic.finish().await;
}

#[lantern_virtual_time::test]
async fn stopped_node_is_no_failure_and_makes_earlier_ones_partial() {
    let cluster = TestCluster::start(3, create_options(Layout::Dedicated)).await;
    cluster.kill_node(0);
    sleep_seconds(5).await;
    cluster.start_nodes([0]).await;
    // A node with dedicated streams asks for a sweep when it leaves.
    while cluster.create_tenant(0, &format!("t{}", cluster.runtime.random_u64())).await != 0 {}
    assert!(!get_status(&cluster).await.failures[0].is_partial);
    cluster.drain_and_stop_node(0).await;
    let status = get_status(&cluster).await;
    assert_eq!(Vec::from_iter(status.failures.iter().map(|failure| failure.is_partial)), [true]);
    assert_eq!(
        Vec::from_iter(status.stopped_nodes.iter().map(|node| &node.url)),
        [&get_address(0)]
    );
    assert_eq!(status.verdict.level, VerdictLevel::Healthy);
}

#[lantern_virtual_time::test]
async fn evicted_node_reports_an_outage_once_the_other_nodes_have_died() {
    let (cluster, _traffic) = start_loaded_cluster(3, 1, Layout::Shared).await;
    let reporter = cluster.get_node(0);
    reporter.store.set_connectivity(Connectivity::Unreachable);
    sleep_seconds(40).await;
    let status = reporter.node.get_cluster_status().await;
    assert_eq!((status.nodes.len(), status.verdict.level), (2, VerdictLevel::Degraded));
    (1..3).for_each(|index| cluster.kill_node(index));
    sleep_seconds(5).await;
    let status = reporter.node.get_cluster_status().await;
    assert_eq!(status.verdict.level, VerdictLevel::Down, "{:?}", status.verdict);
}

#[lantern_virtual_time::test]
async fn cluster_is_down_after_its_bucket_was_emptied() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    for key in cluster.store.inspect_keys("") {
        cluster.store.overwrite_object(&key, None);
    }
    sleep_seconds(10).await;
    assert_eq!(cluster.commit_row(1, "lab", "row").await.status, 503);
    let status = get_status(&cluster).await;
    assert_eq!(status.verdict.level, VerdictLevel::Down, "{status:?}");
}

#[lantern_virtual_time::test]
async fn isolated_node_reports_an_outage_only_while_its_requests_fail() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    cluster.network.isolate_address(&get_address(1));
    sleep_seconds(40).await;
    let status = get_status(&cluster).await;
    assert_eq!((status.nodes.len(), status.verdict.level), (2, VerdictLevel::Degraded));
    let node = cluster.get_node(1).node;
    for _ in 0..100 {
        node.start_request_timer(&TenantOperation::Commit).unwrap().record_reply(503);
        sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(get_status(&cluster).await.verdict.level, VerdictLevel::Down);
}

#[lantern_virtual_time::test]
async fn drained_node_reports_a_healthy_cluster_until_it_exits() {
    let (cluster, _traffic) = start_loaded_cluster(3, 2, Layout::Shared).await;
    let reporter = cluster.get_node(1);
    let _drain = reporter.process.get_runtime().spawn(async move { reporter.node.drain().await });
    for _ in 0..200 {
        sleep(Duration::from_millis(50)).await;
        let verdict = get_status(&cluster).await.verdict;
        assert_eq!(verdict.level, VerdictLevel::Healthy, "{verdict:?}");
    }
    assert_eq!(get_status(&cluster).await.nodes.len(), 2);
}

#[lantern_virtual_time::test]
async fn wrong_clock_changes_neither_the_verdict_nor_the_record_of_a_failure() {
    for offset_seconds in [-900, -90, 90, 900] {
        let mut cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
        cluster.has_date_header = true;
        cluster.start_nodes([0]).await;
        cluster.create_tenant(0, "notes").await;
        cluster.start_nodes(1..3).await;
        let seconds = cluster.runtime.get_unix_time().as_secs().strict_add_signed(offset_seconds);
        cluster.get_node(2).process.set_unix_time(Duration::from_secs(seconds));
        sleep_seconds(10).await;
        cluster.kill_node(0);
        assert_eq!(cluster.commit_row(1, "notes", "a").await.status, 200);
        sleep_seconds(30).await;
        for index in [1, 2] {
            let status = cluster.get_node(index).node.get_cluster_status().await;
            assert_eq!(status.clock_offsets.len(), 1);
            let expected_reason = format!("Node {} has failed", get_address(0));
            assert!(status.verdict.reason.starts_with(&expected_reason), "{:?}", status.verdict);
            let [failure] = &status.failures[..] else { panic!("{:?}", status.failures) };
            assert!((30_000..45_000).contains(&(status.reported_at_ms - failure.started_at_ms)));
            assert!(failure.takeovers.iter().all(|takeover| takeover.outage_ms < 10_000));
        }
    }
}

#[lantern_virtual_time::test]
async fn former_members_keep_their_zones_after_all_witnesses_have_restarted() {
    let mut cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    for (index, zone) in ["a", "b", "c"].into_iter().enumerate() {
        cluster.options.cluster.zone = Some(zone.into());
        cluster.start_nodes([index]).await;
    }
    cluster.drain_and_stop_node(2).await;
    cluster.kill_node(0);
    for _ in 0..2 {
        sleep_seconds(30).await;
        let status = get_status(&cluster).await;
        assert_eq!(status.evicted_nodes[0].zone.as_deref(), Some("a"));
        assert_eq!(status.stopped_nodes[0].zone.as_deref(), Some("c"));
        cluster.kill_node(1);
        cluster.start_nodes([1]).await;
    }
}
