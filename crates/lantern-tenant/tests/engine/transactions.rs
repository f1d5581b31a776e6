//! Operations, preconditions and serializability.

use futures::future::join_all;
use lantern_api::*;
use lantern_scheduler::WorkContext;
use lantern_tenant::TenantError;
use serde_json::{Value, json};

use crate::support::*;

#[lantern_virtual_time::test]
async fn each_operation_sees_the_earlier_ones() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("stored", json!({"tag": "x", "embedding": [1, 2]}))])).await;
    owner.tenant.checkpoint().await.unwrap();
    let response = owner
        .commit(json!([
            upsert("a", json!({"tag": "x", "n": 9007199254740993_u64, "embedding": [3, 4]})),
            {"op": "patch", "id": "b", "set": {"tag": "y"}, "create": true},
            {"op": "patch_where", "filter": {"tag": "x"}, "set": {"seen": true}, "unset": ["tag"]},
            {"op": "patch", "id": "a", "unset": ["embedding"]},
            {"op": "patch", "id": "b", "set": {"tag": "x"}},
            {"op": "delete_where", "filter": {"tag": "x"}},
        ]))
        .await;
    assert_eq!(response.affected, [2, 1]);
    let expected = json!({
        "a": {"n": 9007199254740993_u64, "seen": true},
        "stored": {"seen": true, "embedding": [1.0, 2.0]},
    });
    assert_eq!(owner.read_rows().await, expected);
    assert_eq!(owner.take_over().await.read_rows().await, expected);
}

#[lantern_virtual_time::test]
async fn delete_removes_the_selected_edges() {
    for (edges, expected_count) in [("all", 0), ("out", 1), ("none", 2)] {
        let owner = Owner::create().await;
        let create_edge = |source, target| json!({"op": "upsert_edge", "source": source, "label": "cites", "target": target});
        owner.commit(json!([create_edge("a", "b"), create_edge("b", "a")])).await;
        owner.commit(json!([{"op": "delete", "id": "a", "edges": edges}])).await;
        let result = owner.query_one(json!({"type": "edges", "source": ["a", "b"]})).await;
        let sources: Vec<String> =
            result.edges.unwrap().into_iter().map(|edge| edge.source).collect();
        assert_eq!(sources, ["a", "b"][2 - expected_count..], "edges: {edges}");
    }
}

#[lantern_virtual_time::test]
async fn failed_transaction_takes_a_position_and_writes_nothing() {
    let owner = Owner::create().await;
    owner.write_rows(3, 1).await;
    let failures = [
        (upsert("z", json!({"embedding": [1, 2, 3]})), ErrorCode::InvalidRequest),
        (upsert("z", json!({"embedding": [0, 0]})), ErrorCode::InvalidRequest),
        (upsert("z", json!({"text": "x".repeat(1 << 20)})), ErrorCode::LimitExceeded),
        (json!({"op": "patch", "id": "z", "set": {"n": 1}}), ErrorCode::PreconditionFailed),
        (
            json!({"op": "delete_where", "filter": {"revision": 1}, "max_rows": 2}),
            ErrorCode::LimitExceeded,
        ),
    ];
    for (operation, code) in &failures {
        let request = json!({"operations": [upsert("good", json!({})), operation]});
        let error = get_api_error(owner.send(request).await);
        assert_eq!((error.code, error.outcome), (*code, Outcome::Aborted));
        assert!(error.message.starts_with("operations[1]"), "{error}");
    }
    let description = owner.tenant.describe("node").await.unwrap();
    assert_eq!((description.row_count, description.position), (3, Position(6)));
}

#[lantern_virtual_time::test]
async fn resolved_effects_are_limited() {
    let owner = Owner::create().await;
    owner.write_rows(70, 1).await;
    let set = json!({"large": "x".repeat(1_000_000)});
    let operation = json!({"op": "patch_where", "filter": {"revision": 1}, "set": set});
    let error = get_api_error(owner.send(json!({"operations": [operation]})).await);
    assert_eq!((error.code, error.outcome), (ErrorCode::LimitExceeded, Outcome::Aborted));
    assert_eq!(owner.count_rows(json!({"large": {"$exists": true}})).await, 0);
}

#[lantern_virtual_time::test]
async fn preconditions_see_unconfirmed_writes() {
    let owner = Owner::create().await;
    for precondition in [json!({"id": "a", "version": null}), json!({"position": 2})] {
        let request =
            json!({"preconditions": [precondition], "operations": [upsert("a", json!({}))]});
        let results = join_all([owner.send(request.clone()), owner.send(request)]).await;
        let [first, second] = results.try_into().unwrap();
        assert!(first.is_ok(), "{first:?}");
        assert_eq!(get_api_error(second).code, ErrorCode::PreconditionFailed);
    }
    let request = json!({"preconditions": [{"id": "a", "version": 1}], "operations": []});
    let error = get_api_error(owner.send(request).await);
    assert_eq!(Value::from(error.details), json!({"id": "a", "current_version": 3}));
}

#[lantern_virtual_time::test]
async fn position_precondition_ignores_aborts_and_survives_a_takeover() {
    let owner = Owner::create().await;
    owner.write_rows(1, 1).await;
    owner.write_rows(1, 2).await;
    owner.tenant.resolve("aborted").await.unwrap();
    owner.tenant.checkpoint().await.unwrap();
    let owner = owner.take_over().await;
    let send =
        |position| owner.send(json!({"preconditions": [{"position": position}], "operations": []}));
    assert_eq!(get_api_error(send(1).await).code, ErrorCode::PreconditionFailed);
    assert_eq!(get_api_error(send(5).await).code, ErrorCode::PreconditionFailed);
    assert_eq!(send(2).await.unwrap().position, Position(6));
}

/// The patches read the row from the bucket while other writes of it are appended and applied.
#[lantern_virtual_time::test]
async fn concurrent_patches_of_a_cold_row_lose_nothing() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("row", json!({"kind": "target"}))])).await;
    owner.tenant.release().await.unwrap();
    let owner = &owner.take_over().await;
    let send_patch = |index: u64| async move {
        tokio::time::sleep(std::time::Duration::from_millis(5 * index)).await;
        let set = json!({format!("field{index}"): index});
        let operation = match index % 3 {
            0 => json!({"op": "patch_where", "filter": {"kind": "target"}, "set": set}),
            _ => json!({"op": "patch", "id": "row", "set": set}),
        };
        owner.commit(json!([operation])).await;
        owner.read_rows().await;
    };
    join_all((0..60).map(send_patch)).await;
    assert_eq!(owner.read_rows().await["row"].as_object().unwrap().len(), 61);
}

#[lantern_virtual_time::test]
async fn filter_matches_exactly_the_rows_before_its_position() {
    let owner = Owner::create().await;
    owner.write_rows(100, 1).await;
    owner.tenant.release().await.unwrap();
    let owner = &owner.take_over().await;
    let insert_row = |index: u64| async move {
        tokio::time::sleep(std::time::Duration::from_millis(index)).await;
        owner.commit(json!([upsert(&format!("new{index}"), json!({"revision": 1}))])).await.position
    };
    let deletion = owner.commit(json!([{"op": "delete_where", "filter": {"revision": 1}}]));
    let (deletion, positions) = tokio::join!(deletion, join_all((0..400).map(insert_row)));
    let earlier_count =
        positions.iter().filter(|position| **position < deletion.position).count() as u64;
    assert!((1..400).contains(&earlier_count), "the race did not happen: {earlier_count}");
    assert_eq!(deletion.affected, [100 + earlier_count]);
    assert_eq!(owner.count_rows(json!({"revision": 1})).await, 400 - earlier_count);
}

/// Each replacement deletes what the previous one of its document wrote, confirmed or not.
#[lantern_virtual_time::test]
async fn concurrent_document_replacements_leave_one_revision_each() {
    let owner = &Owner::create().await;
    let replace_document = |revision: u64| async move {
        tokio::time::sleep(std::time::Duration::from_millis(revision)).await;
        let document = revision % 20;
        let mut operations = vec![json!({"op": "delete_where", "filter": {"document": document}})];
        let create_chunk =
            |index| upsert(&format!("{revision}:{index}"), json!({"document": document}));
        operations.extend((0..16).map(create_chunk));
        owner.commit(operations.into()).await.affected[0]
    };
    let deleted_counts = join_all((0..1000).map(replace_document)).await;
    assert_eq!(deleted_counts.iter().sum::<u64>(), 16 * 980);
    assert_eq!(owner.tenant.describe("node").await.unwrap().row_count, 16 * 20);
}

#[lantern_virtual_time::test]
async fn commit_gets_no_position_after_its_deadline() {
    let owner = Owner::create().await;
    let operations = [
        upsert("a", json!({"tag": "x"})),
        json!({"op": "patch", "id": "a", "set": {"tag": "y"}}),
        json!({"op": "delete_where", "filter": {"tag": "y"}}),
    ];
    for (position, operation) in (1..).zip(operations) {
        let request = json!({"request_id": position.to_string(), "operations": [operation]});
        let commit = || owner.tenant.commit(serde_json::from_str(&request.to_string()).unwrap());
        let context = WorkContext { deadline: Some(Default::default()), ..WorkContext::NODE };
        let Err(TenantError::Api(error)) = context.attach_to(commit()).await else {
            panic!("the expired commit was not refused: {request}");
        };
        assert_eq!((error.outcome, error.retryable), (Outcome::Refused, true));
        assert_eq!(commit().await.unwrap().position, Position(position));
    }
}
