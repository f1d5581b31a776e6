//! Settings, quotas and usage, through crashes and repeated requests.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{
    RequestConditions, TenantGeneration,
    TenantOperation::{self, *},
};
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::{Reply, TestCluster, create_commit, create_options};

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let schema = json!({"vectors": {"vector": {"dimensions": 2, "metric": "dot"}}});
    assert_eq!(send_request(&cluster, PutSchema, schema).await.status, 201);
    cluster
}

async fn send_request(cluster: &TestCluster, operation: TenantOperation, body: Value) -> Reply {
    cluster.send_request(0, "tenant", operation, &body).await.unwrap()
}

async fn read_route(cluster: &TestCluster, operation: TenantOperation) -> Value {
    let reply = send_request(cluster, operation, json!({})).await;
    assert_eq!(reply.status, 200, "{reply:?}");
    reply.body
}

async fn commit_operations(cluster: &TestCluster, operations: Value) -> Reply {
    let request_id = cluster.runtime.random_u64().to_string();
    send_request(cluster, Commit, json!({"request_id": request_id, "operations": operations})).await
}

async fn set_quotas(cluster: &TestCluster, quotas: Value) -> Reply {
    send_request(cluster, PutSettings, json!({"quotas": quotas})).await
}

async fn crash_and_restart(cluster: &TestCluster) {
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
}

fn create_settings([commits, queries, bytes]: [Option<u64>; 3]) -> Value {
    json!({"retention_seconds": 0, "quotas": {
        "commits_per_second": commits, "queries_per_second": queries, "logical_bytes": bytes,
    }})
}

/// Returns the upsert of a row of `size` logical bytes, for an `index` below 100.
fn create_upsert(index: usize, size: usize) -> Value {
    let text = "x".repeat(size - 2 - 8 - r#"{"text":""}"#.len());
    json!({"op": "upsert", "id": format!("{index:02}"), "fields": {"text": text, "vector": [1, 2]}})
}

#[lantern_virtual_time::test]
async fn settings_change_by_key_and_survive_in_the_log_and_in_a_checkpoint() {
    let cluster = start_cluster().await;
    assert_eq!(read_route(&cluster, GetSettings).await, create_settings([None; 3]));
    set_quotas(&cluster, json!({"commits_per_second": 5, "queries_per_second": 6})).await;
    let reply = set_quotas(&cluster, json!({"queries_per_second": null, "logical_bytes": 7})).await;
    let expected = create_settings([Some(5), None, Some(7)]);
    assert_eq!(reply.body, expected);
    for invalid_quotas in [json!({"logical_bytes": -1}), json!({"rows": 1})] {
        assert_eq!(set_quotas(&cluster, invalid_quotas).await.status, 400);
    }
    for _ in 0..2 {
        crash_and_restart(&cluster).await;
        assert_eq!(read_route(&cluster, GetSettings).await, expected);
        read_route(&cluster, Checkpoint).await;
    }
    assert_eq!(set_quotas(&cluster, Value::Null).await.body, create_settings([None; 3]));
}

#[lantern_virtual_time::test]
async fn late_copy_of_a_settings_change_does_not_undo_a_later_change() {
    let cluster = start_cluster().await;
    let generation: TenantGeneration =
        serde_json::from_value(read_route(&cluster, GetGeneration).await).unwrap();
    let body = json!({"quotas": {"logical_bytes": 1}});
    let send_copy = async || {
        let conditions = RequestConditions::from(generation);
        cluster.send_conditional_request(0, "tenant", PutSettings, &body, conditions).await.unwrap()
    };
    assert_eq!(send_copy().await.body, create_settings([None, None, Some(1)]));
    set_quotas(&cluster, json!({"logical_bytes": null})).await;
    crash_and_restart(&cluster).await;
    assert_eq!(send_copy().await.body, create_settings([None; 3]));

    read_route(&cluster, Delete).await;
    cluster.create_tenant(0, "tenant").await;
    assert_eq!(send_copy().await.status, 404);
    assert_eq!(read_route(&cluster, GetSettings).await, create_settings([None; 3]));
}

#[lantern_virtual_time::test]
async fn rate_quota_admits_a_burst_of_one_second_and_then_its_rate() {
    let cluster = start_cluster().await;
    for (operation, name, quota, expected_count) in [
        (Commit, "commits_per_second", 10, 59),
        (Query, "queries_per_second", 20, 119),
        (Query, "queries_per_second", 0, 0),
    ] {
        set_quotas(&cluster, json!({name: quota})).await;
        let send_later = async |index: u64| {
            sleep(Duration::from_millis(10 * index)).await;
            let query = json!({"queries": [{"type": "count"}]});
            let body = if operation == Commit { create_commit(&index.to_string()) } else { query };
            send_request(&cluster, operation.clone(), body).await
        };
        let mut refusals = join_all((0..500).map(send_later)).await;
        refusals.retain(|reply| reply.status != 200);
        assert_eq!(500 - refusals.len(), expected_count);
        let message = json!(format!("the tenant exceeds its quota {name} of {quota}"));
        for reply in refusals {
            assert_eq!((reply.status, &reply.body["error"]["message"]), (429, &message));
        }
    }
}

#[lantern_virtual_time::test]
async fn four_ticket_refusals_for_each_commit_use_no_rate_quota() {
    let cluster = start_cluster().await;
    set_quotas(&cluster, json!({"commits_per_second": 1})).await;
    let send_commit = async |ticket: Option<&str>| {
        let mut commit = create_commit(&cluster.runtime.random_u64().to_string());
        commit["load_ticket"] = json!(ticket);
        send_request(&cluster, Commit, commit).await.status
    };
    for (refusal_count, expected_status) in [(4, 200), (5, 429)] {
        sleep(Duration::from_secs(2)).await;
        for _ in 0..refusal_count {
            assert_eq!(send_commit(Some("0.0")).await, 412);
        }
        assert_eq!(send_commit(None).await, expected_status);
    }
}

#[lantern_virtual_time::test]
async fn concurrent_commits_fill_the_storage_quota_exactly_and_deletions_always_work() {
    let cluster = start_cluster().await;
    set_quotas(&cluster, json!({"logical_bytes": 2000})).await;
    let upsert_row = |index, size| commit_operations(&cluster, json!([create_upsert(index, size)]));
    assert_eq!(upsert_row(0, 100).await.status, 200);
    let mut refusals = join_all((1..50).map(|index| upsert_row(index, 100))).await;
    refusals.retain(|reply| reply.status != 200);
    assert_eq!(refusals.len(), 30);
    for Reply { status, body, .. } in refusals {
        assert_eq!((status, &body["error"]["outcome"]), (413, &json!("refused")));
        assert!(body["error"]["message"].as_str().unwrap().ends_with("logical_bytes of 2000"));
    }
    read_route(&cluster, Checkpoint).await;
    crash_and_restart(&cluster).await;
    assert_eq!(upsert_row(0, 101).await.status, 413);
    assert_eq!(upsert_row(0, 100).await.status, 200);

    set_quotas(&cluster, json!({"logical_bytes": 100})).await;
    for (deletion, expected_status) in [
        (json!({"op": "delete", "id": "00"}), 413),
        (json!({"op": "delete_where", "filter": {"text": {"$exists": true}}}), 200),
    ] {
        assert_eq!(commit_operations(&cluster, json!([deletion])).await.status, 200);
        assert_eq!(upsert_row(0, 100).await.status, expected_status);
    }
}

#[lantern_virtual_time::test]
async fn usage_counts_live_data_and_commits_through_a_compaction_and_a_crash() {
    let cluster = start_cluster().await;
    let create_edge = |source, fields| json!({"op": "upsert_edge", "source": source, "label": "to", "target": "02", "fields": fields});
    let rows =
        [100, 200, 300].into_iter().enumerate().map(|(index, size)| create_upsert(index, size));
    let edges = [
        create_edge("00", json!({})),
        create_edge("01", json!({"n": 1})),
        create_edge("02", json!({})),
    ];
    commit_operations(&cluster, rows.chain(edges).collect()).await;
    let send_query = || send_request(&cluster, Query, json!({"queries": [{"type": "count"}]}));
    send_query().await;
    // Neither a replay nor an abort is counted.
    let deletion = json!({"request_id": "deletion", "operations": [{"op": "delete", "id": "00"}]});
    join_all([0, 1].map(|_| send_request(&cluster, Commit, deletion.clone()))).await;
    let patch = json!([{"op": "patch", "id": "absent", "set": {"n": 1}}]);
    assert_eq!(commit_operations(&cluster, patch).await.status, 412);

    let mut expected = json!({
        "logical_bytes": 500 + 13 + 6, "stored_bytes": 0, "row_count": 2, "edge_count": 2,
        "history_bytes": 0,
        "commit_count": 2, "query_count": 1,
    });
    assert_eq!(read_route(&cluster, GetUsage).await, expected);
    read_route(&cluster, Checkpoint).await;
    commit_operations(&cluster, json!([create_upsert(2, 300)])).await;
    read_route(&cluster, Compact).await;
    sleep(Duration::from_secs(10)).await;
    let run_keys = cluster.store.inspect_keys("runs/");
    let stored_bytes: usize =
        run_keys.iter().map(|key| cluster.store.inspect_object(key).unwrap().len()).sum();
    // The crash loses this query, but not this commit.
    send_query().await;
    commit_operations(&cluster, json!([{"op": "delete", "id": "absent"}])).await;
    crash_and_restart(&cluster).await;
    (expected["stored_bytes"], expected["commit_count"]) = (stored_bytes.into(), 4.into());
    assert_eq!(read_route(&cluster, GetUsage).await, expected);
}

#[lantern_virtual_time::test]
async fn quotas_survive_the_deletion_of_a_damaged_tenant() {
    for (damaged_prefix, is_set_by_older_release) in
        [("tenants/", false), ("streams/", false), ("tenants/", true)]
    {
        let cluster = start_cluster().await;
        set_quotas(&cluster, json!({"commits_per_second": 500})).await;
        read_route(&cluster, Checkpoint).await;
        set_quotas(&cluster, json!({"commits_per_second": null, "logical_bytes": 7})).await;
        if is_set_by_older_release {
            cluster
                .store
                .inspect_keys("quotas/")
                .iter()
                .for_each(|key| cluster.store.overwrite_object(key, None));
            crash_and_restart(&cluster).await;
            read_route(&cluster, Describe).await;
            sleep(Duration::from_secs(60)).await;
        }
        cluster.kill_node(0);
        for key in cluster.store.inspect_keys(damaged_prefix) {
            cluster.store.overwrite_object(&key, Some("damage".into()));
        }
        cluster.start_nodes([0]).await;
        let reply = send_request(&cluster, Describe, json!({})).await;
        assert_eq!(reply.body["error"]["code"], "corruption");
        let options = json!({"purge": damaged_prefix == "tenants/"});
        assert_eq!(send_request(&cluster, Delete, options).await.status, 200);
        assert_eq!(send_request(&cluster, PutSchema, json!({})).await.status, 201);
        let expected = create_settings([None, None, Some(7)]);
        assert_eq!(read_route(&cluster, GetSettings).await, expected, "{damaged_prefix}");
    }
}

#[lantern_virtual_time::test]
async fn resolve_counts_as_a_commit_if_it_writes_a_record() {
    let cluster = start_cluster().await;
    set_quotas(&cluster, json!({"commits_per_second": 5})).await;
    let resolve = async |index: usize| {
        send_request(&cluster, Resolve, json!({"request_id": index.to_string()})).await.status
    };
    let statuses = join_all((0..20).map(resolve)).await;
    assert_eq!(statuses, [vec![200; 5], vec![429; 15]].concat());
    assert_eq!(join_all([0; 20].map(resolve)).await, [200; 20]);
}

#[lantern_virtual_time::test]
async fn description_of_a_past_position_counts_as_a_query() {
    let cluster = start_cluster().await;
    let settings = json!({"retention_seconds": 3600, "quotas": {"queries_per_second": 5}});
    assert_eq!(send_request(&cluster, PutSettings, settings).await.status, 200);
    let reply = cluster.commit_row(0, "tenant", "a").await;
    let position = lantern_api::Position(reply.body["position"].as_u64().unwrap());
    let describe =
        async |_| send_request(&cluster, DescribeAt { position }, json!({})).await.status;
    assert_eq!(join_all((0..20).map(describe)).await, [vec![200; 5], vec![429; 15]].concat());
}

#[lantern_virtual_time::test]
async fn resolve_aborts_one_id_a_second_under_a_commit_quota_of_zero() {
    let cluster = start_cluster().await;
    set_quotas(&cluster, json!({"commits_per_second": 0})).await;
    let resolve =
        async |id| send_request(&cluster, Resolve, json!({"request_id": id})).await.status;
    assert_eq!(join_all(["a", "b"].map(resolve)).await, [200, 429]);
}
