//! A write that has outlived its timeout never takes effect, wherever it has waited.

use std::time::Duration;

use lantern_api::{Epoch, RequestConditions, TenantOperation::*};
use lantern_bucket::Connectivity;
use lantern_node::{Layout, NodeRequest};
use lantern_runtime::SimulatedProcess;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    failures::{finish_traffic, start_loaded_cluster},
    harness::*,
};

const TENANT: &str = "library";

/// Returns a cluster with one tenant, its owner, and a node that has a route to that owner.
async fn start_cluster(node_count: usize) -> (TestCluster, usize, usize) {
    let cluster = TestCluster::start(node_count, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, TENANT).await;
    let other = (owner + 1) % node_count;
    assert_eq!(write_value(&cluster, other, "first").await.status, 200);
    sleep_seconds(3).await;
    (cluster, owner, other)
}

/// Has the incarnation as in the SDKs, so that only its deadline can stop the commit.
fn create_write(value: &str) -> NodeRequest {
    let upsert = json!({"op": "upsert", "id": "row", "fields": {"value": value}});
    let body = json!({"request_id": value, "operations": [upsert]}).to_string().into();
    let conditions = RequestConditions { incarnation: Some(Epoch(1)), ..Default::default() };
    NodeRequest {
        tenant: TENANT.parse().unwrap(),
        operation: Commit,
        body,
        conditions,
        trace_id: 0,
    }
}

async fn write_value(cluster: &TestCluster, index: usize, value: &str) -> Reply {
    let arrival_time = cluster.get_node(index).process.get_runtime().read_timestamp();
    cluster.send_request_since(index, create_write(value), arrival_time).await.unwrap()
}

/// Pauses `process` `pause_count` times for 8 s, and lets it run for `running_seconds` in between.
async fn repeat_pauses(process: &SimulatedProcess, pause_count: u32, running_seconds: u64) {
    for index in 0..pause_count {
        if index > 0 {
            sleep_seconds(running_seconds).await;
        }
        process.pause();
        sleep_seconds(8).await;
        process.resume();
    }
}

async fn count_rows(cluster: &TestCluster, index: usize, value: &str) -> Value {
    let query = json!({"queries": [{"type": "count", "filter": {"value": value}}]});
    let mut reply = cluster.send_request(index, TENANT, Query, &query).await.unwrap();
    reply.body["results"][0]["count"].take()
}

#[lantern_virtual_time::test]
async fn f1_p2_resumed_writer_does_not_forward_its_batch_over_newer_rows() {
    for stops_clock in [false, true] {
        let (cluster, owner, other) = start_cluster(3).await;
        let TestNode { process, store, .. } = cluster.get_node(owner);
        store.set_connectivity(Connectivity::RequestsLost);
        let (reply, ()) = tokio::join!(write_value(&cluster, owner, "old"), async {
            sleep(Duration::from_millis(300)).await;
            if stops_clock {
                process.pause_with_stopped_clock()
            } else {
                process.pause()
            }
            sleep_seconds(30).await;
            assert_eq!(write_value(&cluster, other, "new").await.status, 200);
            store.set_connectivity(Connectivity::Connected);
            process.resume();
        });
        sleep_seconds(10).await;
        assert_eq!(count_rows(&cluster, other, "new").await, 1, "stops_clock: {stops_clock}");
        assert_eq!(reply.body["error"]["outcome"], "unknown", "{reply:?}");
    }
}

#[lantern_virtual_time::test]
async fn commit_that_waited_in_a_paused_node_expires_at_any_step() {
    for is_owner_paused in [true, false] {
        // After no poll, the request is still in the socket buffer.
        for poll_count in 0..8 {
            let (cluster, owner, other) = start_cluster(3).await;
            let (paused, live) = if is_owner_paused { (owner, other) } else { (other, owner) };
            let process = cluster.get_node(paused).process;
            process.pause_after_polls(poll_count);
            tokio::join!(write_value(&cluster, paused, "old"), async {
                sleep_seconds(30).await;
                assert_eq!(write_value(&cluster, live, "new").await.status, 200);
                process.resume();
            });
            sleep_seconds(10).await;
            assert_eq!(count_rows(&cluster, live, "new").await, 1, "poll_count: {poll_count}");
            assert_eq!(write_value(&cluster, paused, "last").await.status, 200);
            (0..3).for_each(|index| cluster.kill_node(index));
        }
    }
}

/// No successor fences the only owner, and the commits wait for rows that are not cached.
#[lantern_virtual_time::test]
async fn running_commit_expires_in_a_pause_that_stops_the_monotonic_clock() {
    let set = json!({"value": "old"});
    for operation in [
        json!({"op": "patch", "id": "row", "set": set}),
        json!({"op": "patch_where", "filter": {"$id": "row"}, "set": set}),
    ] {
        let (cluster, owner, _) = start_cluster(1).await;
        cluster.drain_and_stop_node(owner).await;
        cluster.start_nodes([owner]).await;
        cluster.call_operation(owner, TENANT, GetIncarnation).await;
        let process = cluster.get_node(owner).process;
        let commit = json!({"request_id": "old", "operations": [operation]});
        let (reply, ()) =
            tokio::join!(cluster.send_request(owner, TENANT, Commit, &commit), async {
                sleep(Duration::from_millis(1)).await;
                process.pause_with_stopped_clock();
                sleep_seconds(30).await;
                process.resume();
            });
        assert_eq!(count_rows(&cluster, owner, "old").await, 0, "{commit}: {reply:?}");
    }
}

#[lantern_virtual_time::test]
async fn buffered_commit_expires_only_after_its_timeout() {
    for (pause_seconds, expected_status) in [(8, 200), (19, 200), (20, 503)] {
        let (cluster, owner, _) = start_cluster(1).await;
        let process = cluster.get_node(owner).process;
        process.pause();
        let (reply, ()) = tokio::join!(write_value(&cluster, owner, "old"), async {
            sleep_seconds(pause_seconds).await;
            process.resume();
        });
        assert_eq!(reply.status, expected_status, "{reply:?}");
        assert_eq!(count_rows(&cluster, owner, "old").await, u64::from(reply.status == 200));
        assert_eq!(write_value(&cluster, owner, "old").await.status, 200, "the retry");
    }
}

#[lantern_virtual_time::test]
async fn commit_that_is_read_after_consecutive_pauses_is_as_old_as_its_socket_shows() {
    // A buffered commit has arrived before the first pause, and any other just after the last one.
    for (pause_count, running_seconds, is_buffered, expected_status) in
        [(2, 1, true, 200), (3, 1, true, 503), (1, 1, false, 200), (3, 4, false, 200)]
    {
        let (cluster, owner, _) = start_cluster(1).await;
        let process = cluster.get_node(owner).process;
        let start_time = process.get_runtime().read_timestamp();
        repeat_pauses(&process, pause_count, running_seconds).await;
        let arrival_time =
            if is_buffered { start_time } else { process.get_runtime().read_timestamp() };
        let reply =
            cluster.send_request_since(owner, create_write("old"), arrival_time).await.unwrap();
        assert_eq!(reply.status, expected_status, "{pause_count} pauses: {reply:?}");
        sleep_seconds(4).await;
        assert_eq!(count_rows(&cluster, owner, "old").await, u64::from(reply.status == 200));
        assert_eq!(write_value(&cluster, owner, "old").await.status, 200, "the retry");
    }
}

#[lantern_virtual_time::test]
async fn forwarded_commit_expires_in_the_network() {
    let (cluster, owner, other) = start_cluster(3).await;
    // The forwarder stops before it can send the commit on another path.
    cluster.network.block_link(&get_address(other), &get_address(owner));
    let process = cluster.get_node(other).process;
    tokio::join!(write_value(&cluster, other, "old"), async {
        sleep(Duration::from_millis(100)).await;
        process.pause();
        sleep_seconds(22).await;
        assert_eq!(write_value(&cluster, owner, "new").await.status, 200);
        cluster.network.heal_partitions();
        sleep_seconds(2).await;
        process.resume();
    });
    assert_eq!(count_rows(&cluster, owner, "new").await, 1);
}

#[lantern_virtual_time::test]
async fn forwarded_commit_expires_although_its_receiver_is_replaced_by_one_with_an_earlier_clock() {
    let (cluster, owner, other) = start_cluster(3).await;
    cluster.get_node(owner).process.advance_boot_time(Duration::from_secs(100_000_000));
    sleep_seconds(10).await;
    assert_eq!(write_value(&cluster, other, "second").await.owner, Some(owner));
    cluster.network.block_link(&get_address(other), &get_address(owner));
    let process = cluster.get_node(other).process;
    tokio::join!(write_value(&cluster, other, "old"), async {
        sleep(Duration::from_millis(100)).await;
        process.pause();
        cluster.kill_node(owner);
        cluster.start_nodes([owner]).await;
        sleep_seconds(21).await;
        assert_eq!(write_value(&cluster, owner, "new").await.owner, Some(owner));
        cluster.network.heal_partitions();
        sleep_seconds(2).await;
        process.resume();
    });
    assert_eq!(count_rows(&cluster, owner, "new").await, 1);
}

#[lantern_virtual_time::test]
async fn resumed_node_refuses_no_commit_once_it_is_ready() {
    for layout in LAYOUTS {
        let (cluster, traffic) = start_loaded_cluster(3, 1, layout).await;
        let TestNode { node, process, .. } = cluster.get_node(0);
        process.pause();
        sleep_seconds(30).await;
        process.resume();
        let resume_time = cluster.runtime.now();
        while !node.is_ready() {
            assert!(cluster.runtime.now() - resume_time < Duration::from_millis(3100));
            sleep(Duration::from_millis(1)).await;
        }
        traffic.set_ingress_nodes(0..3);
        let summary = finish_traffic(&cluster, traffic).await;
        summary.assert_taken_over(&[0], 5.0);
        summary.assert_no_errors(5.0);
    }
}

#[lantern_virtual_time::test]
async fn throttled_node_refuses_no_commit() {
    let (cluster, owner, _) = start_cluster(1).await;
    let process = cluster.get_node(owner).process;
    for _ in 0..30 {
        process.pause();
        sleep(Duration::from_millis(1200)).await;
        process.resume();
        sleep(Duration::from_millis(150)).await;
    }
    let reply = write_value(&cluster, owner, "new").await;
    assert_eq!(reply.status, 200, "{reply:?}");
}

#[lantern_virtual_time::test]
async fn node_that_keeps_pausing_for_seconds_accepts_a_new_commit() {
    let (cluster, _, other) = start_cluster(1).await;
    assert_eq!(write_value(&cluster, other, "old").await.status, 200);
    let process = cluster.get_node(other).process;
    for _ in 0..10 {
        process.pause();
        sleep(Duration::from_millis(3500)).await;
        process.resume();
        sleep(Duration::from_millis(150)).await;
    }
    let reply = write_value(&cluster, other, "new").await;
    assert_eq!(reply.status, 200, "{reply:?}");
}

#[lantern_virtual_time::test]
async fn requests_that_check_the_manifest_share_its_reads() {
    // A lookup also takes barriers, which read the manifest up to 200 times a second, without their hedges.
    for (operation, max_read_count) in [(Commit, 100), (GetGeneration, 500)] {
        let (cluster, owner, _) = start_cluster(1).await;
        let process = cluster.get_node(owner).process;
        process.pause();
        sleep_seconds(8).await;
        process.resume();
        let count_reads = || cluster.get_metrics(owner).bucket.requests.get;
        let initial_count = count_reads();
        let send_request = async |index: u64| {
            sleep(Duration::from_micros(500) * index as u32).await;
            let body = create_commit(&index.to_string());
            cluster.send_request(owner, TENANT, operation.clone(), &body).await.unwrap().status
        };
        let statuses = futures::future::join_all((0..2000).map(&send_request)).await;
        assert!(statuses.iter().all(|status| *status == 200));
        let read_count = count_reads() - initial_count;
        assert!(
            read_count < max_read_count,
            "{read_count} reads for 2,000 requests of {operation:?}"
        );
    }
}
