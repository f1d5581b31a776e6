//! The reference model against answers worked out from the API's definitions.

use lantern_api::*;
use lantern_check::{ReferenceTenant, compare_responses};
use serde_json::{Value, from_value, json};

fn create_tenant(rows: Value) -> ReferenceTenant {
    let schema =
        json!({"vectors": {"v": {"dimensions": 2}}, "text": {"body": {"language": "english"}}});
    let mut tenant = ReferenceTenant::new(from_value(schema).unwrap(), Position(0));
    let rows = rows.as_object().unwrap().iter();
    let upserts = rows.map(|(id, fields)| json!({"op": "upsert", "id": id, "fields": fields}));
    commit(&mut tenant, "load", upserts.collect()).unwrap();
    tenant
}

fn commit(
    tenant: &mut ReferenceTenant,
    request_id: &str,
    operations: Value,
) -> Result<CommitResponse, ApiError> {
    tenant.commit(&from_value(json!({"request_id": request_id, "operations": operations})).unwrap())
}

fn query(tenant: &ReferenceTenant, query: Value) -> QueryResponse {
    tenant.query(&from_value(json!({"queries": [query]})).unwrap()).unwrap()
}

fn query_rows(tenant: &ReferenceTenant, body: Value) -> Vec<ResultRow> {
    query(tenant, body).results.remove(0).rows.unwrap()
}

fn query_ids(tenant: &ReferenceTenant, body: Value) -> String {
    query_rows(tenant, body).into_iter().map(|row| row.id).collect()
}

#[test]
fn filters_distinguish_missing_null_arrays_and_large_integers() {
    let tenant = create_tenant(json!({
        "a": {"n": 1}, "b": {"n": 9007199254740993u64}, "c": {}, "d": {"n": null},
        "e": {"n": [{"m": 2.0}, 1.0]},
    }));
    for (filter, expected) in [
        (json!({"n": {"$ne": 1}}), "bcd"),
        (json!({"n": {"$gt": 9007199254740992.0}}), "b"),
        (json!({"n": null}), "d"),
        (json!({"n.m": 2}), "e"),
        (json!({"$or": [{"n": {"$exists": false}}, {"$id": {"$prefix": "a"}}]}), "ac"),
    ] {
        assert_eq!(query_ids(&tenant, json!({"type": "scan", "filter": filter})), expected);
    }
    let descending = json!({"type": "scan", "order_by": {"field": "n", "direction": "desc"}});
    assert_eq!(query_ids(&tenant, descending), "baedc");
}

#[test]
fn bm25_and_fusion_follow_their_formulas() {
    let tenant = create_tenant(json!({
        "a": {"body": "the foxes", "v": [0, 1]}, "b": {"body": "owl", "v": [1, 0]},
    }));
    let text = json!({"field": "body", "query": "fox"});
    let rows = query_rows(&tenant, json!({"type": "search", "text": text, "highlight": ["body"]}));
    assert_eq!(rows.len(), 1);
    assert!((rows[0].score.unwrap() - 2f64.ln()).abs() < 1e-12);
    assert_eq!(rows[0].highlights.as_ref().unwrap()["body"], [[4, 9]]);

    let vector = json!({"field": "v", "value": [1, 0]});
    let rows = query_rows(&tenant, json!({"type": "search", "text": text, "vector": vector}));
    let scores: Vec<_> = rows.iter().map(|row| (row.score.unwrap(), row.distance)).collect();
    assert_eq!(scores, [(1.0 / 62.0 + 1.0 / 61.0, Some(1.0)), (1.0 / 61.0, Some(0.0))]);
}

#[test]
fn a_traversal_returns_the_nearest_rows_first_and_passes_only_through_rows() {
    let mut tenant = create_tenant(json!({"a": {}, "b": {}, "c": {}, "z": {}}));
    let edges = [("s", "c"), ("c", "a"), ("a", "b"), ("s", "missing"), ("missing", "z")].map(
        |(source, target)| json!({"op": "upsert_edge", "source": source, "label": "l", "target": target}),
    );
    commit(&mut tenant, "edges", json!(edges)).unwrap();
    let steps = json!([{"direction": "out", "max_depth": 2}]);
    let rows = query_rows(&tenant, json!({"type": "traverse", "start": "s", "steps": steps}));
    let paths: Vec<_> = rows.into_iter().map(|row| row.path.unwrap().concat()).collect();
    assert_eq!(paths, ["sc", "sca"]);
}

#[test]
fn a_failed_commit_leaves_nothing_and_replays_its_error() {
    let mut tenant = create_tenant(json!({}));
    let operations = json!([{"op": "upsert", "id": "a"}, {"op": "patch", "id": "missing"}]);
    let error = commit(&mut tenant, "r", operations.clone()).unwrap_err();
    assert_eq!((error.code, tenant.get_row_count()), (ErrorCode::PreconditionFailed, 0));
    assert_eq!(commit(&mut tenant, "r", operations), Err(error));
    assert_eq!(commit(&mut tenant, "r", json!([])).unwrap_err().code, ErrorCode::RequestIdReused);
    assert_eq!(tenant.get_position(), Position(2));
}

#[test]
fn a_cursor_continues_at_its_first_position() {
    let mut tenant = create_tenant(json!({"a": {}, "b": {}, "c": {}}));
    let cursor = query(&tenant, json!({"type": "scan", "limit": 1})).results.remove(0).next_cursor;
    commit(&mut tenant, "delete", json!([{"op": "delete", "id": "b"}])).unwrap();
    assert_eq!(query_ids(&tenant, json!({"type": "scan", "cursor": cursor})), "bc");
}

#[test]
fn comparison_allows_rounding_but_not_a_wrong_tie_order() {
    let tenant = create_tenant(json!({"a": {"v": [1, 1]}, "b": {"v": [1, 1]}}));
    let expected =
        query(&tenant, json!({"type": "search", "vector": {"field": "v", "value": [1, 0]}}));
    let mut actual = expected.clone();
    actual.results[0].rows.as_mut().unwrap().swap(0, 1);
    assert!(compare_responses(&actual, &expected).is_err());
    *actual.results[0].rows.as_mut().unwrap()[0].score.as_mut().unwrap() += 1e-13;
    assert_eq!(compare_responses(&actual, &expected), Ok(()));
}
