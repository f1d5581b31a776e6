//! A `patch_where` of many rows costs what it changes, and behaves like a rewrite of its rows.

use futures::future::join_all;
use lantern_api::{ErrorCode, Outcome};
use lantern_tenant::TenantOptions;
use serde_json::{Value, json};

use crate::support::{Owner, get_api_error, sleep_seconds, upsert};

fn patch_all(set: Value) -> Value {
    json!([{"op": "patch_where", "filter": {"revision": 1}, "set": set, "max_rows": 100_000}])
}

async fn create_stored_rows(row_count: usize) -> Owner {
    let owner = Owner::create().await;
    owner.write_rows(row_count, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    owner
}

fn count_transferred_bytes(owner: &Owner) -> u64 {
    let statistics = owner.client.get_statistics();
    statistics.bytes_in + statistics.bytes_out
}

#[lantern_virtual_time::test]
async fn patch_and_its_replay_and_checkpoint_transfer_no_rows() {
    let owner = Owner::create().await;
    let create_row = |index: usize| {
        let padding: String =
            (0..150).map(|_| format!("{:032x}", owner.get_runtime().random_u128())).collect();
        upsert(&index.to_string(), json!({"revision": 1, "padding": padding}))
    };
    owner.commit((0..5000).map(create_row).collect()).await;
    owner.tenant.compact().await.unwrap();
    sleep_seconds(10).await;
    // Any read of a row now fails. Each of the three successors may download the small index whole.
    let (row_keys, index_keys): (Vec<_>, _) =
        owner.list_run_keys().into_iter().partition(|key| key.contains(".rows"));
    assert_eq!([row_keys.len(), index_keys.len()], [1, 1]);
    owner.client.overwrite_object(&row_keys[0], None);
    let index_bytes = owner.client.inspect_object(&index_keys[0]).unwrap().len() as u64;
    let start_bytes = count_transferred_bytes(&owner);
    let owner = owner.take_over().await;
    let position = owner.commit(patch_all(json!({"groups": ["lab"]}))).await.position;
    let owner = owner.take_over().await;
    owner.tenant.checkpoint().await.unwrap();
    let owner = owner.take_over().await;
    assert_eq!(owner.count_rows(json!({"groups": "lab", "$version": position})).await, 5000);
    let byte_count = count_transferred_bytes(&owner) - start_bytes;
    assert!(
        index_bytes < 512 << 10 && byte_count < 3 * index_bytes + (512 << 10),
        "{byte_count} bytes for 24 MB of rows"
    );
}

#[lantern_virtual_time::test]
async fn one_commit_patches_or_deletes_100_000_rows() {
    let mut owner = Owner::create().await;
    for batch in 0..10 {
        let create_row = |index| upsert(&format!("{batch}:{index}"), json!({"revision": 1}));
        owner.commit((0..10_000).map(create_row).collect()).await;
    }
    owner.tenant.checkpoint().await.unwrap();
    let deletion = json!([{"op": "delete_where", "filter": {"n": 1}, "max_rows": 100_000}]);
    for (operations, expected_count) in [(patch_all(json!({"n": 1})), 100_000), (deletion, 0)] {
        assert_eq!(owner.commit(operations).await.affected, [100_000]);
        owner = owner.take_over().await;
        assert_eq!(owner.count_rows(json!({"n": 1})).await, expected_count);
    }
}

#[lantern_virtual_time::test]
async fn patches_of_single_rows_keep_an_unconfirmed_bulk_patch() {
    let owner = create_stored_rows(200).await;
    let patch_field = |index: usize| {
        let set = json!({format!("field{index}"): true});
        owner.commit(if index.is_multiple_of(2) {
            patch_all(set)
        } else {
            json!([{"op": "patch", "id": "0007", "set": set}])
        })
    };
    join_all((0..12).map(patch_field)).await;
    let filter: Value = (0..12).map(|index| (format!("field{index}"), true)).collect();
    assert_eq!(owner.count_rows(filter.clone()).await, 1);
    assert_eq!(owner.take_over().await.count_rows(filter).await, 1);
}

#[lantern_virtual_time::test]
async fn patches_during_a_merge_survive_it() {
    let owner = create_stored_rows(1000).await;
    owner.commit(json!([{"op": "delete", "id": "0000"}])).await;
    let patch_field = async |index: u64| {
        tokio::time::sleep(std::time::Duration::from_millis(30 * index)).await;
        owner.commit(patch_all(json!({format!("field{index}"): true}))).await;
        assert_eq!(owner.count_rows(json!({format!("field{index}"): true})).await, 999);
    };
    let (result, _) = futures::join!(owner.tenant.compact(), join_all((0..16).map(patch_field)));
    result.unwrap();
    let filter: Value = (0..16).map(|index| (format!("field{index}"), true)).collect();
    assert_eq!(owner.count_rows(filter.clone()).await, 999);
    owner.tenant.checkpoint().await.unwrap();
    assert_eq!(owner.take_over().await.count_rows(filter).await, 999);
}

#[lantern_virtual_time::test]
async fn successive_patches_cannot_exceed_the_row_size_limit() {
    let owner =
        Owner::create_with(TenantOptions { min_bulk_patch_row_count: 1, ..Default::default() })
            .await;
    let padding = "x".repeat((1 << 20) - 5000);
    owner.commit(json!([upsert("a", json!({"revision": 1, "padding": padding}))])).await;
    owner.tenant.checkpoint().await.unwrap();
    let value = "y".repeat(3000);
    for _ in 0..2 {
        owner.commit(patch_all(json!({"first": value}))).await;
    }
    let result = owner.send(json!({"operations": patch_all(json!({"second": value}))})).await;
    assert_eq!(get_api_error(result).code, ErrorCode::LimitExceeded);
}

#[lantern_virtual_time::test]
async fn compaction_erases_the_values_that_a_patch_replaced() {
    let owner = Owner::create().await;
    let create_row =
        |index: usize| upsert(&index.to_string(), json!({"revision": 1, "note": "secret"}));
    owner.commit((0..200).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    owner.commit(patch_all(json!({"note": ""}))).await;
    let has_secret = |key: &String| {
        String::from_utf8_lossy(&owner.client.inspect_object(key).unwrap()).contains("secret")
    };
    assert!(owner.list_run_keys().iter().any(has_secret));
    owner.tenant.compact().await.unwrap();
    sleep_seconds(30).await;
    assert!(!owner.list_run_keys().iter().any(has_secret));
}

/// Overlays above 64 KiB have an object of their own, which an opened snapshot loads on first use.
#[lantern_virtual_time::test]
async fn reopened_tenant_applies_overlays_that_are_stored_outside_the_manifest() {
    let options =
        TenantOptions { max_inline_merge_bytes: 0, max_merge_count: 0, ..Default::default() };
    let owner = Owner::create_with(options).await;
    owner.write_rows(200, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    let mut expected_fields = json!({"revision": 1});
    for index in 0..20 {
        let (name, value) = (format!("field{index}"), "x".repeat(4000));
        owner.commit(patch_all(json!({&name: value}))).await;
        expected_fields[name] = value.into();
    }
    let names: Vec<_> = expected_fields.as_object().unwrap().keys().cloned().collect();
    let has_expected_fields = async |owner: &Owner| {
        let result =
            owner.query_one(json!({"type": "get", "ids": ["0007"], "select": names})).await;
        Value::from(result.rows.unwrap().remove(0).fields) == expected_fields
    };
    owner.tenant.checkpoint().await.unwrap();
    let is_marks = |key: &String| owner.client.inspect_object(key).unwrap().starts_with(b"LMRK");
    assert!(owner.list_run_keys().iter().any(is_marks));

    let owner = owner.take_over().await;
    assert!(has_expected_fields(&owner).await, "a read ignored the overlay");
    let owner = owner.take_over().await;
    owner.commit(json!([{"op": "patch", "id": "0007", "set": {"other": 1}}])).await;
    assert!(has_expected_fields(&owner).await, "a patch reverted the overlay");
}

#[lantern_virtual_time::test]
async fn patch_of_100_000_rows_commits_before_their_checkpoint() {
    let options = TenantOptions { checkpoint_bytes: u64::MAX, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let fields = json!({"revision": 1, "text": "x".repeat(500)});
    for batch in 0..10 {
        let create_row = |index| upsert(&format!("{batch}:{index}"), fields.clone());
        owner.commit((0..10_000).map(create_row).collect()).await;
    }
    assert_eq!(owner.commit(patch_all(json!({"is_public": false}))).await.affected, [100_000]);
    assert_eq!(owner.count_rows(json!({"is_public": false})).await, 100_000);
}

#[lantern_virtual_time::test]
async fn patch_of_large_rows_commits_however_many_patches_await_a_merge() {
    let owner = Owner::create().await;
    let fields = json!({"revision": 1, "text": "x".repeat(540_000)});
    for index in 0..128 {
        owner.commit(json!([upsert(&index.to_string(), fields.clone())])).await;
    }
    owner.tenant.compact().await.unwrap();
    for index in 0..40 {
        let operations = patch_all(json!({format!("field{index}"): true}));
        assert_eq!(owner.commit(operations).await.affected, [128]);
    }
}

#[lantern_virtual_time::test]
async fn repeated_patches_of_the_rows_of_the_same_commit_count_as_effects() {
    let owner = Owner::create().await;
    let fields = json!({"revision": 1, "text": "x".repeat(50_000)});
    let upserts = (0..200).map(|index| upsert(&index.to_string(), fields.clone()));
    let patches = (0..10).map(|index| patch_all(json!({"n": index}))[0].take());
    let result = owner.send(json!({"operations": Value::from_iter(upserts.chain(patches))})).await;
    let error = get_api_error(result);
    assert_eq!((error.code, error.outcome), (ErrorCode::LimitExceeded, Outcome::Aborted));
}

#[lantern_virtual_time::test]
async fn filter_after_a_patch_reads_only_the_blocks_of_its_value() {
    let owner = Owner::create().await;
    for batch in 0..4 {
        let create_row = |index: u32| {
            let group = format!("{:032x}", owner.get_runtime().random_u128());
            let revision = u32::from(index < 100);
            upsert(&format!("{batch}:{index}"), json!({"revision": revision, "groups": [group]}))
        };
        owner.commit((0..10_000).map(create_row).collect()).await;
    }
    owner.tenant.compact().await.unwrap();
    let count_blocks = async |expected_count: u64| {
        let count = json!({"type": "count", "filter": {"groups": "lab"}});
        let response = owner.query(json!({"explain": true, "queries": [count]})).await.unwrap();
        assert_eq!(response.results[0].count, Some(expected_count));
        let counts = response.explain.unwrap().counts.unwrap();
        counts.cache_hits + counts.cache_misses
    };
    let unpatched_count = count_blocks(0).await;
    owner.commit(patch_all(json!({"groups": ["lab"]}))).await;
    assert_eq!(owner.count_rows(json!({})).await, 40_000);
    let patched_count = count_blocks(400).await;
    assert!(patched_count <= unpatched_count, "{patched_count} blocks after {unpatched_count}");
}
