//! `logical_bytes` and its quota, with rows and edges of very different sizes and with bulk patches.

use futures::future::join_all;
use lantern_api::{ErrorCode, Outcome};
use lantern_tenant::TenantOptions;
use serde_json::{Value, json};

use crate::support::{Owner, get_api_error, parse, sleep_seconds, upsert};

/// A merge would make the sizes exact by itself.
async fn create_owner_without_merges() -> Owner {
    let options =
        TenantOptions { max_inline_merge_bytes: 0, max_merge_count: 0, ..Default::default() };
    Owner::create_with(options).await
}

async fn set_quota(owner: &Owner, logical_bytes: u64) {
    let update = parse(json!({"quotas": {"logical_bytes": logical_bytes}}));
    owner.tenant.update_settings(update, u64::MAX).await.unwrap();
}

async fn read_logical_bytes(owner: &Owner) -> u64 {
    owner.tenant.read_usage().await.unwrap().logical_bytes
}

/// Returns `logical_bytes`, which must be the same after a takeover and after a compaction.
async fn read_exact_bytes(owner: Owner) -> u64 {
    let reported_bytes = read_logical_bytes(&owner).await;
    let owner = owner.take_over().await;
    assert_eq!(read_logical_bytes(&owner).await, reported_bytes);
    owner.tenant.compact().await.unwrap();
    assert_eq!(read_logical_bytes(&owner).await, reported_bytes);
    reported_bytes
}

fn set_groups(filter: Value, groups: Value) -> Value {
    json!([{"op": "patch_where", "filter": filter, "set": {"groups": groups}, "max_rows": 10_000}])
}

#[lantern_virtual_time::test]
async fn replaced_small_entries_do_not_hide_large_ones() {
    let upsert_edge: fn(&str, Value) -> Value = |id, fields| json!({"op": "upsert_edge", "source": id, "label": "to", "target": "hub", "fields": fields});
    for create_operation in [upsert, upsert_edge] {
        let owner = create_owner_without_merges().await;
        set_quota(&owner, 300_000).await;
        let mut commit_count = 0;
        for round in 0..10 {
            let large =
                create_operation(&format!("large{round}"), json!({"x": "x".repeat(90_000)}));
            let small = (0..900).map(|index| create_operation(&index.to_string(), json!({})));
            let operations: Value = small.chain([large]).collect();
            commit_count += owner.send(json!({"operations": operations})).await.iter().count();
            owner.tenant.checkpoint().await.unwrap();
        }
        assert_eq!(commit_count, 3);
        assert!(read_exact_bytes(owner).await <= 300_000);
    }
}

#[lantern_virtual_time::test]
async fn above_the_quota_exactly_the_changes_that_add_nothing_pass() {
    let owner = create_owner_without_merges().await;
    let create_row = |index: usize| {
        let fields = json!({"n": index, "groups": ["lab"], "text": "x".repeat(index % 2 * 5000)});
        upsert(&index.to_string(), fields)
    };
    owner.commit((0..400).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    set_quota(&owner, 1000).await;
    for filter in [json!({"n": 0}), json!({"n": 1}), json!({"n": {"$gt": 1}}), json!({"n": 3})] {
        owner.commit(set_groups(filter.clone(), json!([]))).await;
        let result = owner.send(json!({"operations": set_groups(filter, json!([1]))})).await;
        let error = get_api_error(result);
        assert_eq!((error.code, error.outcome), (ErrorCode::LimitExceeded, Outcome::Refused));
    }
    read_exact_bytes(owner).await;
}

#[lantern_virtual_time::test]
async fn concurrent_commits_cannot_each_use_the_space_of_one_deleted_row() {
    let owner = create_owner_without_merges().await;
    let fields = json!({"text": "x".repeat(1000)});
    owner.commit(json!([upsert("old", fields.clone())])).await;
    set_quota(&owner, 1100).await;
    let replace_row = |index: usize| {
        let deletion = json!({"op": "delete", "id": "old"});
        owner.send(json!({"operations": [deletion, upsert(&index.to_string(), fields.clone())]}))
    };
    assert_eq!(join_all((0..20).map(replace_row)).await.iter().flatten().count(), 1);
}

#[lantern_virtual_time::test]
async fn bulk_patches_count_with_their_net_growth() {
    let owner = create_owner_without_merges().await;
    owner.write_rows(600, 1).await;
    owner.commit(set_groups(json!({"revision": 1}), json!(["z"]))).await;
    owner.tenant.checkpoint().await.unwrap();
    let expected_bytes = read_logical_bytes(&owner).await;
    for (first_id, group, growth_bytes) in [("0000", "a", 0), ("0300", "bb", 300), ("0150", "c", 0)]
    {
        owner.commit(set_groups(json!({"$id": {"$gte": first_id}}), json!([group]))).await;
        assert_eq!(read_logical_bytes(&owner).await, expected_bytes + growth_bytes);
    }
    assert_eq!(read_exact_bytes(owner).await, expected_bytes);
}

#[lantern_virtual_time::test]
async fn stored_field_sizes_stay_exact_after_later_writes_and_takeovers() {
    for drops_field in [false, true] {
        let options =
            TenantOptions { max_inline_merge_bytes: 0, max_merge_count: 0, ..Default::default() };
        let mut owner = Owner::create_with(options).await;
        let create_row = |index: usize| {
            upsert(&index.to_string(), json!({"n": index, "groups": vec![1; index % 7]}))
        };
        owner.commit((0..900).map(create_row).collect()).await;
        owner.tenant.checkpoint().await.unwrap();
        set_quota(&owner, read_logical_bytes(&owner).await).await;
        let filter = json!({"n": {"$gte": 600}});
        for operations in [
            set_groups(json!({"n": {"$lt": 600}}), json!([1, 2])),
            set_groups(json!({"n": {"$gte": 300}}), json!([])),
            json!([{"op": "patch_where", "filter": filter, "unset": ["n", "groups"]}]),
            json!([{"op": "delete", "id": "6"}, upsert("305", json!({}))]),
        ] {
            let growth = set_groups(json!({"n": {"$gte": 0}}), json!(vec![1; 40]));
            let error = get_api_error(owner.send(json!({"operations": growth})).await);
            assert_eq!((error.code, error.outcome), (ErrorCode::LimitExceeded, Outcome::Refused));
            owner.commit(operations).await;
            owner = owner.take_over().await;
        }
        if drops_field {
            owner.tenant.drop_field("groups").await.unwrap();
        }
        read_exact_bytes(owner).await;
    }
}

/// Writes 100 rows whose array takes 512 bytes as JSON and 1,024 bytes as a vector.
async fn write_arrays(owner: &Owner) {
    let create_row = |index: usize| upsert(&index.to_string(), json!({"vector": vec![1; 256]}));
    owner.commit((0..100).map(create_row).collect()).await;
    owner.tenant.compact().await.unwrap();
}

async fn declare_vector(owner: &Owner) {
    let schema = json!({"vectors": {"vector": {"dimensions": 256}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    sleep_seconds(10).await;
}

#[lantern_virtual_time::test]
async fn quota_holds_after_indexing_in_place_has_grown_the_tenant() {
    for stays_pending in [false, true] {
        let owner = Owner::create().await;
        set_quota(&owner, 110_000).await;
        owner
            .commit(json!([upsert(
                "a",
                json!({"vector": vec![1; 256 - usize::from(stays_pending)]})
            )]))
            .await;
        write_arrays(&owner).await;
        declare_vector(&owner).await;
        owner.tenant.compact().await.unwrap();
        assert!(read_logical_bytes(&owner).await > 100_000);
        let row = upsert("b", json!({"text": "x".repeat(10_000)}));
        let error = get_api_error(owner.send(json!({"operations": [row]})).await);
        assert_eq!((error.code, error.outcome), (ErrorCode::LimitExceeded, Outcome::Refused));
    }
}

#[lantern_virtual_time::test]
async fn compaction_removes_the_vectors_of_a_cancelled_declaration() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("invalid", json!({"vector": [1]}))])).await;
    write_arrays(&owner).await;
    let expected_bytes = read_logical_bytes(&owner).await;
    declare_vector(&owner).await;
    assert!(read_logical_bytes(&owner).await > expected_bytes);
    owner.tenant.update_schema(parse(json!({"cancel_indexing": ["vector"]}))).await.unwrap();
    owner.tenant.compact().await.unwrap();
    assert_eq!(read_logical_bytes(&owner).await, expected_bytes);
}

#[lantern_virtual_time::test]
async fn field_drop_does_not_count_the_values_that_a_bulk_patch_removed() {
    for (key, change) in [("unset", json!(["padding"])), ("set", json!({"padding": ""}))] {
        let owner = create_owner_without_merges().await;
        owner.write_rows(600, 1).await;
        owner.tenant.compact().await.unwrap();
        let patch =
            json!({"op": "patch_where", "filter": {"revision": 1}, "max_rows": 600, key: change});
        owner.commit(json!([patch])).await;
        let max_bytes = read_logical_bytes(&owner).await;
        owner.tenant.drop_field("padding").await.unwrap();
        assert!(read_exact_bytes(owner).await <= max_bytes);
    }
}
