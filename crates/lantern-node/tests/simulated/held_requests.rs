//! A request follows its tenant to the next owner instead of waiting for a timeout.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_bucket::Connectivity;
use lantern_node::{Layout, NodeOptions};
use serde_json::json;
use tokio::time::sleep;

use crate::{
    failures::{finish_traffic, start_loaded_cluster},
    harness::{TestCluster, create_options, get_address, sleep_seconds},
};

#[lantern_virtual_time::test]
async fn requests_that_wait_for_the_bucket_leave_a_node_that_has_lost_it() {
    let patch = json!({"op": "patch", "id": "row", "set": {"title": "new"}});
    let requests = [
        (TenantOperation::Commit, json!({"request_id": "patch", "operations": [patch]})),
        (TenantOperation::Resolve, json!({"request_id": "row"})),
        (TenantOperation::GetRequest { request_id: "row".into() }, json!({})),
        (TenantOperation::Query, json!({"queries": [{"type": "get", "ids": ["row"]}]})),
        (TenantOperation::DropField { name: "body".into() }, json!({})),
        (TenantOperation::Compact, json!({})),
        (TenantOperation::Delete, json!({})),
    ];
    let send_request = async |(operation, body): (TenantOperation, _)| {
        let directory = tempfile::tempdir().unwrap();
        let cache_directory = Some(directory.path().into());
        let options = NodeOptions { cache_directory, ..create_options(Layout::Shared) };
        let cluster = TestCluster::start(3, options).await;
        let owner = cluster.create_tenant(0, "lab").await;
        cluster.commit_row(owner, "lab", "row").await;
        cluster.call_operation(owner, "lab", TenantOperation::Checkpoint).await;
        sleep_seconds(5).await;
        let objects = directory.path().join(get_address(owner)).join("objects");
        for entry in std::fs::read_dir(objects).unwrap() {
            std::fs::write(entry.unwrap().path(), "").unwrap();
        }
        cluster.get_node(owner).store.set_connectivity(Connectivity::RequestsLost);
        let start_time = cluster.runtime.now();
        let reply = cluster.send_request(owner, "lab", operation.clone(), &body).await.unwrap();
        (operation, reply, cluster.runtime.now() - start_time)
    };
    let mut results = join_all(requests.map(send_request)).await;
    results.retain(|(_, reply, latency)| reply.status != 200 || latency.as_secs() >= 6);
    assert!(results.is_empty(), "{results:?}");
}

#[lantern_virtual_time::test]
async fn creation_leaves_a_node_that_has_lost_the_bucket() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    sleep_seconds(5).await;
    let create_tenant = async |index: u64| {
        sleep(Duration::from_millis(5 * index)).await;
        cluster.call_operation(0, &format!("tenant{index}"), TenantOperation::PutSchema).await
    };
    let disconnect = async {
        sleep(Duration::from_millis(400)).await;
        cluster.get_node(0).store.set_connectivity(Connectivity::RequestsLost);
        cluster.runtime.now()
    };
    let (replies, fault_time) = tokio::join!(join_all((0..80).map(create_tenant)), disconnect);
    let latency = cluster.runtime.now() - fault_time;
    assert!(latency.as_secs() < 6, "{latency:?}");
    replies.iter().for_each(|reply| assert!(matches!(reply.status, 200 | 201), "{reply:?}"));
}

#[lantern_virtual_time::test]
async fn node_that_reaches_its_peers_but_cannot_be_reached_stays_evicted() {
    for node_count in [3, 2] {
        let (cluster, traffic) = start_loaded_cluster(node_count, 1, Layout::Shared).await;
        let (node, address) = (cluster.get_node(0), get_address(0));
        let runtime = node.process.get_runtime();
        cluster.network.add_listener(&address, runtime.clone(), |_| std::future::pending());
        sleep_seconds(6).await;
        let mut ready_count = 0;
        for _ in 0..300 {
            ready_count += u32::from(node.node.is_ready());
            sleep(Duration::from_millis(100)).await;
        }
        cluster.network.add_listener(&address, runtime, move |message| {
            let node = node.node.clone();
            async move { node.handle_peer_message(message).await }
        });
        finish_traffic(&cluster, traffic).await.assert_taken_over(&[0], 7.0);
        assert_eq!(ready_count, 0);
    }
}

#[lantern_virtual_time::test]
async fn partition_without_a_majority_ends_with_the_tenants_where_the_clients_are() {
    for (node_count, max_seconds) in [(2, 7.0), (3, 10.0)] {
        let (cluster, traffic) = start_loaded_cluster(node_count, 0, Layout::Shared).await;
        // The requests in progress on the nodes without clients must not make one of those win.
        let isolated_nodes = Vec::from_iter(0..node_count - 1);
        traffic.set_ingress_nodes([node_count - 1]);
        isolated_nodes
            .iter()
            .for_each(|index| cluster.network.isolate_address(&get_address(*index)));
        sleep_seconds(30).await;
        assert!(isolated_nodes.iter().all(|index| !cluster.get_node(*index).node.is_ready()));
        cluster.network.heal_partitions();
        for record in finish_traffic(&cluster, traffic).await.0 {
            assert!(record.max_latency.as_secs_f64() < max_seconds, "{record:?}");
            assert!(
                record.owners.len() <= 2 && record.owners.ends_with(&[node_count - 1]),
                "{record:?}"
            );
        }
    }
}

#[lantern_virtual_time::test]
async fn commit_outlasts_a_successor_that_pauses_at_any_phase_of_the_takeover() {
    let mut latencies = Vec::new();
    for node_count in [3, 4] {
        for delay_milliseconds in (1500..=3500).step_by(500) {
            let (cluster, traffic) = start_loaded_cluster(node_count, 2, Layout::Shared).await;
            cluster.get_node(0).process.pause();
            sleep(Duration::from_millis(delay_milliseconds)).await;
            cluster.get_node(1).process.pause();
            sleep_seconds(30).await;
            (0..2).for_each(|index| cluster.get_node(index).process.resume());
            let summary = finish_traffic(&cluster, traffic).await;
            latencies.extend(summary.0.iter().map(|record| record.max_latency).max());
        }
    }
    println!("the slowest commits: {latencies:?}");
    assert!(latencies.iter().all(|latency| latency.as_secs() < 10));
}

#[lantern_virtual_time::test]
async fn hold_timeout_includes_the_attempt_that_a_partition_interrupts() {
    let cluster = TestCluster::start(4, create_options(Layout::Shared)).await;
    let index = (cluster.create_tenant(0, "lab").await + 1) % 4;
    cluster.commit_row(index, "lab", "first").await;
    // No side has a third of the members, so the tenant stays where it is.
    (0..4).for_each(|index| cluster.network.isolate_address(&get_address(index)));
    sleep(Duration::from_millis(450)).await;
    let start_time = cluster.runtime.now();
    let reply = cluster.commit_row(index, "lab", "second").await;
    let latency = cluster.runtime.now() - start_time;
    assert_eq!(reply.body["error"]["code"], "unavailable");
    assert!((8000..9100).contains(&latency.as_millis()), "{latency:?}");
}
