//! `increment`, `add` and `remove` under concurrency, retries and bulk patches.

use futures::future::join_all;
use lantern_api::{ErrorCode, Outcome};
use serde_json::json;

use crate::memory_estimates::commit_copies;
use crate::support::{Owner, get_api_error, upsert};

#[lantern_virtual_time::test]
async fn concurrent_and_repeated_updates_each_apply_once() {
    let mut owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({}))])).await;
    for _ in 0..2 {
        let send_update = |index: usize| {
            let targets = [
                json!({"op": "patch", "id": "a"}),
                json!({"op": "patch_where", "filter": {"$id": "a"}}),
            ];
            let mut patch = targets[index % 2].clone();
            (patch["increment"], patch["add"]) = (json!({"n": 1}), json!({"groups": ["lab"]}));
            owner.send(json!({"request_id": index.to_string(), "operations": [patch, patch]}))
        };
        assert!(join_all((0..50).map(send_update)).await.iter().all(Result::is_ok));
        owner = owner.take_over().await;
        assert_eq!(owner.read_rows().await, json!({"a": {"n": 100, "groups": ["lab"]}}));
    }
    let patch = |key: &str| json!({"op": "patch", "id": "a", key: {"n": 2}});
    owner
        .commit(json!([patch("set"), patch("set"), patch("increment"), {"op": "patch", "id": "a"}]))
        .await;
    assert_eq!(owner.read_rows().await["a"]["n"], 4);
}

#[lantern_virtual_time::test]
async fn failed_update_aborts_and_names_its_field_on_every_attempt() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({"n": u64::MAX, "groups": "lab"}))])).await;
    for (key, operand, expected) in [
        ("increment", json!({"m": 1, "n": 1}), r#"exceeds 64 bits, in field "n""#),
        ("increment", json!({"groups": 1}), r#"not a number, in field "groups""#),
        ("remove", json!({"groups": ["lab"]}), r#"not an array, in field "groups""#),
        ("add", json!({"embedding": [1]}), r#"vector, in field "embedding""#),
    ] {
        let request = json!({"request_id": expected, "operations": [{"op": "patch", "id": "a", key: operand}]});
        for _ in 0..2 {
            let error = get_api_error(owner.send(request.clone()).await);
            assert_eq!((error.code, error.outcome), (ErrorCode::InvalidRequest, Outcome::Aborted));
            assert!(error.message.ends_with(expected), "{error}");
        }
    }
}

#[lantern_virtual_time::test]
async fn removing_a_group_from_many_rows_does_not_log_the_rows() {
    let owner = Owner::create().await;
    let create_row = |index: usize| {
        upsert(
            &index.to_string(),
            json!({"groups": ["lab", index % 3], "padding": "x".repeat(2000)}),
        )
    };
    owner.commit((0..900).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    let start_bytes = owner.client.get_statistics().bytes_in;
    owner.commit(json!([{"op": "patch_where", "filter": {"groups": "lab"}, "remove": {"groups": ["lab"]}}])).await;
    let byte_count = owner.client.get_statistics().bytes_in - start_bytes;
    assert!((1..50_000).contains(&byte_count), "{byte_count} bytes for 1.8 MB of rows");
    assert_eq!(owner.take_over().await.count_rows(json!({"groups": [1]})).await, 300);
}

#[lantern_virtual_time::test]
async fn oversized_update_is_aborted_before_it_reads_all_rows() {
    let owner = Owner::create().await;
    owner.commit((0..200).map(|index| upsert(&index.to_string(), json!({}))).collect()).await;
    // Reaching this last row would give `invalid_request`.
    owner.commit(json!([upsert("z", json!({"groups": "lab"}))])).await;
    let patch = json!({"op": "patch_where", "filter": {"$id": {"$gte": "0"}}, "add": {"groups": ["x".repeat(1_000_000)]}});
    let error = get_api_error(owner.send(json!({"request_id": "r", "operations": [patch]})).await);
    assert_eq!((error.code, error.outcome), (ErrorCode::LimitExceeded, Outcome::Aborted));
}

#[lantern_virtual_time::test]
async fn increments_of_one_row_in_one_commit_write_it_once() {
    let (owner, text) = (Owner::create().await, "x".repeat(20_000));
    owner.commit(json!([upsert("a", json!({"n": 5, "m": 7, "k": 1, "text": text}))])).await;
    let patch = |key: &str, value| json!({"op": "patch", "id": "a", key: value});
    owner.commit(vec![patch("increment", json!({"n": 1})); 10_000].into()).await;
    let operations = [
        patch("unset", json!(["m"])),
        patch("increment", json!({"m": 2, "n": 1})),
        patch("set", json!({"k": 10, "tags": [1]})),
        patch("increment", json!({"k": 1})),
        patch("add", json!({"tags": [2]})),
        patch("increment", json!({"m": 1})),
    ];
    owner.commit(json!(operations)).await;
    let expected = json!({"n": 10_006, "m": 3, "k": 11, "tags": [1, 2], "text": text});
    assert_eq!(owner.read_rows().await["a"], expected);

    let operations = [
        patch("set", json!({"n": "x"})),
        patch("increment", json!({"n": 1})),
        patch("set", json!({"n": 0})),
    ];
    let error = get_api_error(owner.send(json!({"operations": operations})).await);
    assert_eq!((error.code, error.outcome), (ErrorCode::InvalidRequest, Outcome::Aborted));
}

#[lantern_virtual_time::test]
async fn increments_after_an_unset_are_charged_for_the_smaller_row() {
    for is_same_commit in [false, true] {
        let owner = Owner::create().await;
        commit_copies(&owner, 1, &json!({"large": "x".repeat(900_000)})).await;
        let mut operations = vec![json!({"op": "patch", "id": "0", "unset": ["large"]})];
        if !is_same_commit {
            owner.commit(std::mem::take(&mut operations).into()).await;
        }
        operations.extend(
            (0..100).map(
                |index| json!({"op": "patch", "id": "0", "increment": {format!("n{index}"): 1}}),
            ),
        );
        let result = owner.send(json!({"operations": operations})).await;
        assert!(result.is_ok(), "{result:?}");
    }
}
