//! A steadily queried tenant beside short visits to many others, which together exceed the cache.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Query};
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::{TestCluster, create_options};

const STEADY_TENANT: &str = "steady";
const VISITOR_COUNT: u32 = 200;
const VISIT_INTERVAL: Duration = Duration::from_millis(200);

/// A row has 10 KB.
async fn load_tenant(cluster: &TestCluster, tenant: &str, row_count: u32) {
    cluster.create_tenant(0, tenant).await;
    let create_upsert = |id: u32| {
        let padding = (0..625).map(|_| format!("{:032x}", cluster.runtime.random_u128()));
        json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": String::from_iter(padding)}})
    };
    let operations = Vec::from_iter((0..row_count).map(create_upsert));
    let commit = json!({"request_id": "rows", "operations": operations});
    assert_eq!(cluster.send_request(0, tenant, Commit, &commit).await.unwrap().status, 200);
    assert_eq!(cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
}

/// Returns the number of GETs that reading the row `id` has started.
async fn read_row(cluster: &TestCluster, tenant: &str, id: u32) -> Value {
    let query = json!({"type": "get", "ids": [id.to_string()]});
    let request = json!({"min_position": 0, "explain": true, "queries": [query]});
    let reply = cluster.send_request(0, tenant, Query, &request).await.unwrap();
    assert_eq!(reply.status, 200, "{reply:?}");
    reply.body["explain"]["counts"]["bucket_reads"].clone()
}

#[lantern_virtual_time::test]
async fn short_visits_evict_no_rows_of_a_steadily_queried_tenant() {
    let directory = tempfile::tempdir().unwrap();
    let options = NodeOptions {
        cache_directory: Some(directory.path().into()),
        cache_limit: 6 << 20,
        ..create_options(Layout::Shared)
    };
    let cluster = &TestCluster::start(1, options).await;
    let visitors = Vec::from_iter((0..VISITOR_COUNT).map(|index| format!("visitor{index}")));
    join_all(visitors.iter().map(|tenant| load_tenant(cluster, tenant, 3))).await;
    load_tenant(cluster, STEADY_TENANT, 400).await;
    let visit_tenant = async |(index, tenant): (u32, &String)| {
        sleep(Duration::from_secs(5) + VISIT_INTERVAL * index).await;
        for id in 0..3 {
            read_row(cluster, tenant, id).await;
        }
    };
    // Each query reads another row, so the memory cache does not have it.
    let query_steadily = async |index: u32| {
        sleep(Duration::from_secs(index.into())).await;
        read_row(cluster, STEADY_TENANT, 8 * index).await
    };
    let visits = join_all((0..).zip(&visitors).map(visit_tenant));
    let (get_counts, _) = tokio::join!(biased; join_all((0..50).map(query_steadily)), visits);
    assert!(cluster.get_metrics(0).excess_bytes > 0);
    assert!(get_counts[5..].iter().all(|count| *count == 0), "{get_counts:?}");
}
