//! Many idle tenants that get one request each.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use lantern_api::TenantOperation::{Compact, CreatePin, Describe, Query};
use lantern_log::format::decode_manifest;
use lantern_node::{Layout, NodeOptions};
use serde_json::json;

use crate::harness::{TestCluster, create_options, sleep_seconds};

pub fn format_name(index: u64) -> String {
    format!("tenant{index}")
}

/// Starts one node that keeps 10 tenants open, and waits until `tenant_count` tenants with one row
/// each have been released.
pub async fn start_with_idle_tenants(tenant_count: u64) -> TestCluster {
    let options = NodeOptions { max_open_tenant_count: 10, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    let create_tenant = async |index| {
        cluster.create_tenant(0, &format_name(index)).await;
        assert_eq!(cluster.commit_row(0, &format_name(index), "first").await.status, 200);
    };
    // A node refuses the creations that exceed its queues.
    stream::iter(0..tenant_count).for_each_concurrent(1000, &create_tenant).await;
    sleep_seconds(200).await;
    assert_eq!(cluster.get_metrics(0).open_tenant_count, 0);
    cluster
}

#[lantern_virtual_time::test]
async fn woken_tenants_stay_within_the_limit_and_cost_no_listing() {
    let cluster = start_with_idle_tenants(300).await;
    let initial_requests = cluster.store.get_statistics().requests;
    let wake_tenant = async |index| {
        tokio::time::sleep(Duration::from_millis(index * 100)).await;
        assert_eq!(cluster.commit_row(0, &format_name(index), "second").await.status, 200);
        cluster.get_metrics(0).open_tenant_count
    };
    // Ten tenants wake each second, and each is open for at most 6 s.
    let max_open_count = join_all((0..300).map(&wake_tenant)).await.into_iter().max().unwrap();
    assert!(max_open_count <= 60, "{max_open_count} tenants were open");
    sleep_seconds(10).await;
    assert_eq!(cluster.get_metrics(0).open_tenant_count, 10);
    assert_eq!(cluster.store.inspect_keys("expiry/"), [""; 0]);
    sleep_seconds(200).await;
    let list_count = cluster.store.get_statistics().requests.list - initial_requests.list;
    assert!(list_count < 15, "{list_count} LIST requests");
    assert_eq!(cluster.call_operation(0, "tenant7", Describe).await.body["row_count"], 2);
}

#[lantern_virtual_time::test]
async fn early_release_passes_the_collection_after_a_compaction_on() {
    for is_killed in [false, true] {
        let cluster = start_with_idle_tenants(40).await;
        let compact_tenant = async |index| {
            let name = format_name(index);
            cluster.store.overwrite_object(&format!("runs/{name}/1-orphan"), Some("".into()));
            assert_eq!(cluster.call_operation(0, &name, Compact).await.status, 200);
        };
        join_all((0..40).map(&compact_tenant)).await;
        sleep_seconds(10).await;
        assert_eq!(cluster.get_metrics(0).open_tenant_count, 10);
        if is_killed {
            cluster.kill_node(0);
            cluster.start_nodes([0]).await;
        }
        sleep_seconds(if is_killed { 880 } else { 200 }).await;
        let keys = cluster.store.inspect_keys("runs/");
        assert!(!keys.iter().any(|key| key.ends_with("orphan")), "{keys:?}");
        sleep_seconds(900).await;
        assert_eq!(cluster.store.inspect_keys("expiry/"), [""; 0]);
        for index in 0..40 {
            let query = json!({"queries": [{"type": "scan"}]});
            let reply = cluster.send_request(0, &format_name(index), Query, &query).await.unwrap();
            assert_eq!(reply.body["results"][0]["rows"][0]["id"], "first", "{reply:?}");
        }
    }
}

#[lantern_virtual_time::test]
async fn pins_of_tenants_that_were_released_early_are_kept_and_expire() {
    let cluster = start_with_idle_tenants(30).await;
    let pin_tenant = async |index| {
        let (pin, body) = (CreatePin { id: "pin".into() }, json!({"ttl_seconds": 1000}));
        let reply = cluster.send_request(0, &format_name(index), pin, &body).await.unwrap();
        assert!(reply.status < 300, "{reply:?}");
    };
    let count_pinned_tenants = || {
        let has_pins = |index: &u64| {
            let name = format_name(*index);
            let object = cluster.store.inspect_object(&format!("tenants/{name}/manifest"));
            let manifest = decode_manifest(&name.parse().unwrap(), &object.unwrap()).unwrap();
            lantern_tenant::has_pins(&manifest.checkpoint_state)
        };
        (0..30).filter(has_pins).count()
    };
    join_all((0..30).map(&pin_tenant)).await;
    sleep_seconds(900).await;
    assert_eq!((cluster.get_metrics(0).open_tenant_count, count_pinned_tenants()), (10, 30));
    sleep_seconds(700).await;
    assert_eq!(count_pinned_tenants(), 0);
}

#[lantern_virtual_time::test]
async fn cursors_keep_only_as_many_tenants_open_as_the_memory_limit_allows() {
    let options = NodeOptions { memory_limit: 32 << 20, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    for index in 0..300 {
        let name = format_name(index);
        cluster.create_tenant(0, &name).await;
        join_all(["a", "b"].map(|id| cluster.commit_row(0, &name, id))).await;
        let query = json!({"queries": [{"type": "scan", "limit": 1}]});
        assert_eq!(cluster.send_request(0, &name, Query, &query).await.unwrap().status, 200);
    }
    sleep_seconds(10).await;
    // A tenth of the limit holds 102 tenants, and those with cursors may take twice that.
    assert_eq!(cluster.get_metrics(0).open_tenant_count, 204);
}

#[lantern_virtual_time::test]
async fn single_visits_do_not_displace_a_steadily_queried_tenant() {
    let cluster = start_with_idle_tenants(300).await;
    let query_tenant = async |index| {
        let query = json!({"queries": [{"type": "count"}]});
        let reply = cluster.send_request(0, &format_name(index), Query, &query).await.unwrap();
        assert_eq!(reply.status, 200);
    };
    for index in 0..300 {
        if index < 6 || index % 20 == 0 {
            query_tenant(0).await;
        }
        query_tenant(index).await;
        sleep_seconds(1).await;
    }
    assert_eq!(cluster.call_operation(0, "tenant0", Describe).await.body["epoch"], 2);
}

/// Visits keep every other tenant open for about 4 s, and the steady ones are queried every 10 s.
#[lantern_virtual_time::test]
async fn tenant_that_is_released_before_each_next_query_stays_open_from_its_third_one() {
    const STEADY_COUNT: u64 = 5;
    let cluster = start_with_idle_tenants(300).await;
    let measure_query = async |index| {
        let query = json!({"min_position": 0, "queries": [{"type": "get", "ids": ["first"]}]});
        let start_time = cluster.runtime.now();
        let reply = cluster.send_request(0, &format_name(index), Query, &query).await.unwrap();
        assert_eq!(reply.status, 200);
        cluster.runtime.now() - start_time
    };
    let visit_tenant = async |index| {
        tokio::time::sleep(Duration::from_millis(index * 300)).await;
        for _ in 0..5 {
            measure_query(index).await;
        }
    };
    let query_steadily = async |index| {
        sleep_seconds(2 * index).await;
        measure_query(index % STEADY_COUNT).await
    };
    let visits = join_all((STEADY_COUNT..300).map(visit_tenant));
    let (latencies, _) = tokio::join!(biased; join_all((0..40).map(query_steadily)), visits);
    let latencies = &latencies[4 * STEADY_COUNT as usize..];
    assert!(latencies.iter().all(Duration::is_zero), "{latencies:?}");
}
