//! No node reaches the bucket. Nodes stay ready, and queries with `allow_stale` are answered.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{RequestConditions, TenantOperation::Query};
use lantern_bucket::Connectivity;
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::*;

fn create_count(allows_stale: bool, min_position: Option<u64>) -> Value {
    json!({"allow_stale": allows_stale, "min_position": min_position, "queries": [{"type": "count"}]})
}

fn set_connectivity(cluster: &TestCluster, connectivity: Connectivity) {
    for index in cluster.list_running_nodes() {
        cluster.get_node(index).store.set_connectivity(connectivity);
    }
}

/// Sends `query` as an SDK does before it has a sample of the owner's clock.
async fn send_query(cluster: &TestCluster, index: usize, tenant: &str, query: &Value) -> Reply {
    let conditions = RequestConditions { clock_echoes: Some(Vec::new()), ..Default::default() };
    cluster.send_conditional_request(index, tenant, Query, query, conditions).await.unwrap()
}

#[lantern_virtual_time::test]
async fn every_node_answers_stale_queries_throughout_an_outage() {
    for layout in LAYOUTS {
        let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(layout) };
        let cluster = TestCluster::start(4, options).await;
        let tenants = Vec::from_iter((0..8).map(|index| format!("tenant{index}")));
        for tenant in &tenants {
            cluster.create_tenant(0, tenant).await;
            assert_eq!(cluster.commit_row(0, tenant, "confirmed").await.status, 200);
        }
        // Only node 0 has routes when the outage starts.
        let assert_counts =
            async |node_count: usize, min_position, expected_stale: Value, count: u64| {
                let requests = tenants
                    .iter()
                    .flat_map(|tenant| (0..node_count).map(move |index| (tenant, index)));
                let query = create_count(true, min_position);
                let replies =
                    requests.map(|(tenant, index)| send_query(&cluster, index, tenant, &query));
                for reply in join_all(replies).await {
                    let actual = (&reply.body["stale"], &reply.body["results"][0]["count"]);
                    assert_eq!(actual, (&expected_stale, &json!(count)), "{reply:?}");
                }
            };
        assert_counts(1, None, Value::Null, 1).await;

        set_connectivity(&cluster, Connectivity::Unreachable);
        let commits =
            join_all(tenants.iter().map(|tenant| cluster.commit_row(0, tenant, "unconfirmed")));
        let read_during_outage = async {
            assert_counts(1, None, json!(true), 1).await;
            sleep_seconds(2).await;
            for min_position in [None, Some(1)].repeat(30) {
                let start_time = Instant::now();
                assert_counts(4, min_position, json!(true), 1).await;
                assert!(start_time.elapsed() < Duration::from_millis(100));
                assert!((0..4).all(|index| cluster.get_node(index).node.is_ready()));
                sleep_seconds(1).await;
            }
        };
        tokio::join!(commits, read_during_outage);
        for query in
            [create_count(false, None), create_count(false, Some(1)), create_count(true, Some(2))]
        {
            let reply = send_query(&cluster, 0, &tenants[0], &query).await;
            assert_eq!(reply.body["error"]["code"], "timeout", "{query}: {reply:?}");
        }

        set_connectivity(&cluster, Connectivity::Connected);
        for tenant in &tenants {
            assert_eq!(cluster.commit_row(0, tenant, "unconfirmed").await.status, 200);
        }
        sleep_seconds(3).await;
        assert_counts(4, None, Value::Null, 2).await;
    }
}

#[lantern_virtual_time::test]
async fn replaced_owner_marks_every_outdated_reply_and_is_not_ready() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, "lab").await;
    let other = (owner + 1) % 3;
    assert_eq!(cluster.commit_row(other, "lab", "first").await.status, 200);
    cluster.network.isolate_address(&get_address(owner));
    cluster.get_node(owner).store.set_connectivity(Connectivity::Unreachable);
    assert_eq!(cluster.commit_row(other, "lab", "second").await.status, 200);
    for min_position in [None, Some(1)].repeat(20) {
        let query = create_count(true, min_position);
        let reply = cluster.send_request(owner, "lab", Query, &query).await.unwrap();
        assert!(reply.status >= 500 || reply.body["stale"] == true, "{reply:?}");
        sleep(Duration::from_millis(200)).await;
    }
    let reply =
        cluster.send_request(owner, "lab", Query, &create_count(true, Some(2))).await.unwrap();
    assert!(reply.status >= 500, "{reply:?}");
    assert!(!cluster.get_node(owner).node.is_ready());
}
