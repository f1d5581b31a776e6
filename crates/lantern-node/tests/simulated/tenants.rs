//! The life cycle of a tenant, and the outcomes that routing reports.

mod deleted_tenants;
mod late_manifest_writes;
mod listings;
pub(crate) mod lost_manifests;
mod openings;
mod scans;
mod waking;

use lantern_api::{
    TenantName,
    TenantOperation::{Checkpoint, Commit, Delete, Describe, PutSchema, Query},
};
use lantern_log::get_manifest_key;
use lantern_node::{Layout, NodeOptions};
use serde_json::json;

use crate::harness::{
    LAYOUTS, TestCluster, create_commit, create_options, get_address, sleep_seconds,
};

#[lantern_virtual_time::test]
async fn every_node_serves_a_tenant_through_creation_deletion_and_recreation() {
    for layout in LAYOUTS {
        let cluster = TestCluster::start(3, create_options(layout)).await;
        for index in 0..3 {
            let reply = cluster.commit_row(index, "lab", "first").await;
            assert_eq!(reply.body["error"]["code"], "tenant_not_found");
            let owner = cluster.create_tenant(index, "lab").await;
            assert_eq!(cluster.call_operation((index + 1) % 3, "lab", PutSchema).await.status, 200);
            for other in 0..3 {
                let reply = cluster.commit_row(other, "lab", "first").await;
                assert_eq!(reply.body["replayed"], other > 0);
                assert_eq!(reply.owner, Some(owner));
            }
            assert_eq!(cluster.call_operation(index, "lab", Describe).await.body["row_count"], 1);
            assert_eq!(cluster.call_operation(index, "lab", Delete).await.status, 200);
            assert_eq!(cluster.call_operation(index, "lab", Delete).await.status, 404);
        }
    }
}

#[lantern_virtual_time::test]
async fn concurrent_creations_have_one_winner() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    let creations = (0..12).map(|index| cluster.call_operation(index % 3, "lab", PutSchema));
    let mut statuses: Vec<_> =
        futures::future::join_all(creations).await.iter().map(|reply| reply.status).collect();
    statuses.sort_unstable();
    assert_eq!(statuses, [[200; 11].as_slice(), &[201]].concat());
}

#[lantern_virtual_time::test]
async fn listing_pages_through_the_tenants_that_exist() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    for name in ["a", "a-b", "a.c", "ab", "b", "c"] {
        cluster.create_tenant(0, name).await;
    }
    cluster.call_operation(0, "b", Delete).await;
    sleep_seconds(6).await;
    let node = cluster.get_node(0).node;
    for (prefix, expected) in [("", "a-b a.c a ab c"), ("a", "a-b a.c a ab"), ("a/", "")] {
        let (mut names, mut cursor) = (Vec::new(), None);
        loop {
            let page = node.list_tenants(prefix, cursor.as_deref(), 2).await.unwrap();
            names.extend(page.tenants.iter().map(TenantName::to_string));
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        assert_eq!(names.join(" "), expected);
    }
}

/// No node gets a reply from another, so no side is large enough to take over.
#[lantern_virtual_time::test]
async fn unanswered_forward_is_unknown_and_an_unsent_one_is_refused() {
    let cluster = TestCluster::start(4, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, "lab").await;
    let other = (owner + 1) % 4;
    cluster.commit_row(other, "lab", "first").await;
    for source in 0..4 {
        for target in (0..4).filter(|target| (source, *target) != (other, owner)) {
            cluster.network.block_link(&get_address(source), &get_address(target));
        }
    }
    for (id, outcome) in [("delivered", "unknown"), ("unsent", "refused")] {
        let reply = cluster.commit_row(other, "lab", id).await;
        assert_eq!((reply.status, &reply.body["error"]["outcome"]), (503, &json!(outcome)));
    }
    assert_eq!(cluster.commit_row(owner, "lab", "delivered").await.body["replayed"], true);
    assert_eq!(cluster.commit_row(owner, "lab", "unsent").await.body["replayed"], false);
}

#[lantern_virtual_time::test]
async fn delayed_delete_and_commit_do_not_reach_a_recreated_tenant() {
    let cluster = TestCluster::start(2, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, "lab").await;
    let other = 1 - owner;
    cluster.commit_row(other, "lab", "first").await;
    // With 100 ms each way, the link breaks after the epoch is known and before the delete arrives.
    let delay = std::time::Duration::from_millis(100);
    let conditions = lantern_node::NetworkConditions {
        min_delay: delay,
        max_delay: delay,
        reset_probability: 0.0,
    };
    cluster.network.set_conditions(conditions);
    let (reply, commit_reply) = tokio::join!(cluster.call_operation(other, "lab", Delete), async {
        tokio::time::sleep(delay * 5 / 2).await;
        cluster.network.block_link(&get_address(other), &get_address(owner));
        cluster.commit_row(other, "lab", "delayed").await
    });
    assert_eq!(commit_reply.body["error"]["outcome"], "unknown");
    assert_eq!(reply.body["error"]["outcome"], "unknown");
    assert_eq!(cluster.call_operation(owner, "lab", Delete).await.status, 200);
    assert_eq!(cluster.create_tenant(owner, "lab").await, owner);
    cluster.network.heal_partitions();
    sleep_seconds(5).await;
    assert_eq!(cluster.call_operation(other, "lab", Describe).await.body["row_count"], 0);
}

#[lantern_virtual_time::test]
async fn deleted_tenant_leaves_the_bucket_although_its_owner_exits() {
    let cluster = TestCluster::start(2, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, "lab").await;
    cluster.commit_row(owner, "lab", "first").await;
    cluster.call_operation(owner, "lab", Checkpoint).await;
    cluster.call_operation(owner, "lab", Delete).await;
    cluster.drain_and_stop_node(owner).await;
    assert!(!cluster.store.inspect_keys("runs/").is_empty(), "the listing should have lagged");
    sleep_seconds(200).await;
    assert_eq!(cluster.store.inspect_keys("runs/"), Vec::<String>::new());
}

#[lantern_virtual_time::test]
async fn cache_keeps_the_runs_of_an_open_tenant_and_drops_those_of_a_former_one() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    cluster.commit_row(0, "lab", "first").await;
    cluster.call_operation(0, "lab", Checkpoint).await;
    for _ in 0..15 {
        sleep_seconds(60).await;
        cluster.call_operation(0, "lab", Describe).await;
        assert!(cluster.get_metrics(0).cache.memory_bytes > 0);
    }
    sleep_seconds(15 * 60).await;
    assert_eq!(cluster.get_metrics(0).cache.memory_bytes, 0);
}

#[lantern_virtual_time::test]
async fn sparse_queries_on_a_quiet_node_keep_the_read_lease() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    let query = json!({"min_position": 0, "queries": [{"type": "count"}]});
    for index in 0..5 {
        let start_time = cluster.runtime.now();
        assert_eq!(cluster.send_request(0, "lab", Query, &query).await.unwrap().status, 200);
        assert_eq!(cluster.runtime.now() == start_time, index > 0);
        sleep_seconds(5).await;
    }
    sleep_seconds(10).await;
    let put_count = cluster.get_metrics(0).bucket.requests.put;
    // Only the end record follows the last renewal.
    for seconds in [11, 30] {
        sleep_seconds(seconds).await;
        assert_eq!(cluster.get_metrics(0).bucket.requests.put, put_count + 1);
    }
}

#[lantern_virtual_time::test]
async fn corrupt_manifest_affects_only_its_tenant() {
    let cluster = TestCluster::start(2, create_options(Layout::Shared)).await;
    let key = get_manifest_key(&TenantName::new("damaged").unwrap());
    cluster.store.overwrite_object(&key, Some("garbage".into()));
    cluster.store.overwrite_object("cluster/members", Some("garbage".into()));
    let reply = cluster.send_request(0, "damaged", Commit, &create_commit("first")).await.unwrap();
    assert_eq!(reply.body["error"]["code"], "corruption");
    cluster.create_tenant(1, "lab").await;
    assert_eq!(cluster.commit_row(0, "lab", "first").await.status, 200);
    sleep_seconds(5).await;
    cluster.assert_settled().await;
}

#[lantern_virtual_time::test]
async fn idle_tenants_with_large_schemas_are_released_early() {
    let options = NodeOptions { memory_limit: 128 << 20, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    let fields = (0..256).map(|index| (format!("t{index:0511}"), json!({})));
    let schema = json!({"text": serde_json::Map::from_iter(fields)});
    for index in 0..20 {
        let reply = cluster.send_request(0, &format!("tenant{index}"), PutSchema, &schema).await;
        assert_eq!(reply.unwrap().status, 201);
    }
    sleep_seconds(10).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.open_tenant_count), 8);
    assert_eq!(cluster.commit_row(0, "tenant0", "first").await.status, 200);
}

#[lantern_virtual_time::test]
async fn idle_tenants_are_released_and_cost_no_requests() {
    let options = NodeOptions { max_open_tenant_count: 10, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(3, options).await;
    let create_tenant = async |index: usize| {
        cluster.create_tenant(index % 3, &format!("tenant{index}")).await;
        cluster.commit_row(index % 3, &format!("tenant{index}"), "first").await;
    };
    futures::future::join_all((0..90).map(create_tenant)).await;
    sleep_seconds(10).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.open_tenant_count), 30);
    sleep_seconds(400).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.open_tenant_count), 0);

    let count_writes = || cluster.sum_metric(|m| m.bucket.requests.put + m.bucket.requests.list);
    let count_reads = || cluster.sum_metric(|m| m.bucket.requests.get + m.bucket.requests.head);
    let (write_count, read_count) = (count_writes(), count_reads());
    sleep_seconds(100).await;
    assert_eq!(count_writes(), write_count);
    assert!(count_reads() - read_count <= 3 * 100);

    let start_time = cluster.runtime.now();
    assert_eq!(cluster.commit_row(0, "tenant1", "second").await.body["position"], 2);
    assert!((cluster.runtime.now() - start_time).as_millis() < 500);
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
}

#[lantern_virtual_time::test]
async fn small_tenants_share_their_listings_after_a_takeover() {
    const TENANT_COUNT: u64 = 300;
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let fill_tenant = async |index| {
        let name = format!("tenant{index}");
        cluster.create_tenant(0, &name).await;
        cluster.commit_row(0, &name, "a").await;
        cluster.store.overwrite_object(&format!("runs/{name}/1-orphan"), Some("".into()));
    };
    futures::future::join_all((0..TENANT_COUNT).map(&fill_tenant)).await;
    let initial_list_count = cluster.store.get_statistics().requests.list;
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
    sleep_seconds(600).await;
    let list_count = cluster.store.get_statistics().requests.list - initial_list_count;
    println!("{list_count} LIST requests");
    assert!(list_count < TENANT_COUNT / 5);
    assert!(!cluster.store.inspect_keys("runs/").iter().any(|key| key.ends_with("orphan")));
}
