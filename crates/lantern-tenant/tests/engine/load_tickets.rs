//! The commits of a load that later loads keep overtaking.

use lantern_api::{CommitResponse, VectorEncoding, encode_vector};
use serde_json::{Value, json};

use crate::support::{Owner, get_api_error, parse, upsert};

async fn issue_ticket(owner: &Owner) -> String {
    owner.tenant.describe_incarnation().await.unwrap().load_ticket.unwrap()
}

async fn run_load(owner: &Owner, operations: Value) {
    let ticket = issue_ticket(owner).await;
    owner.send(json!({"load_ticket": ticket, "operations": operations})).await.unwrap();
}

async fn commit_barrier(owner: &Owner, filter: &Value) {
    let filter = json!({"$and": [{"$id": {"$in": []}}, filter]});
    run_load(owner, json!([{"op": "delete_where", "filter": filter}])).await;
}

/// After a refusal, gives `request` the renewed ticket and returns `None`.
async fn send_attempt(owner: &Owner, request: &mut Value) -> Option<CommitResponse> {
    let result = owner.send(request.clone()).await;
    if result.is_ok() {
        return result.ok();
    }
    request["load_ticket"] = get_api_error(result).details["load_ticket"].clone();
    None
}

/// Returns a commit of `operations` that has been refused four times.
async fn starve_commit(owner: &Owner, operations: Value) -> Value {
    let (request_id, ticket) = (owner.create_request_id(), issue_ticket(owner).await);
    let mut request =
        json!({"request_id": request_id, "load_ticket": ticket, "operations": operations});
    for _ in 0..4 {
        commit_barrier(owner, &json!({"$id": "other"})).await;
        assert!(send_attempt(owner, &mut request).await.is_none());
    }
    request
}

#[tokio::test(start_paused = true)]
async fn barrier_refuses_exactly_the_starved_commits_whose_row_a_query_matches() {
    let owner = Owner::create().await;
    let schema = json!({"text": {"notes.text": {"language": "english"}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    let base64_vector = encode_vector(&[1.0, 2.0], VectorEncoding::Base64);
    let rows = [
        json!({"embedding": base64_vector, "body": "The sealed logs", "years": [1, 9]}),
        json!({"embedding": [1, 2], "body": ["a lease", "one log"], "years": null}),
        json!({"notes": [{"text": "leases"}, {"text": "write-ahead"}], "years": 5}),
    ];
    for condition in [
        json!({"embedding": base64_vector}),
        json!({"embedding": {"$prefix": "A"}}),
        json!({"embedding": {"$gt": 0}}),
        json!({"embedding": null}),
        json!({"embedding": {"$exists": true}}),
        json!({"embedding": {"$elemMatch": {"$ne": 7}}}),
        json!({"embedding.0": {"$exists": true}}),
        json!({"years": 9}),
        json!({"years": null}),
        json!({"years": {"$exists": true}}),
        json!({"years": {"$gt": 2, "$lt": 8}}),
        json!({"years": {"$elemMatch": {"$gt": 2, "$lt": 8}}}),
        json!({"body": {"$match": "seal LOG"}}),
        json!({"body": {"$match": "the leases log"}}),
        json!({"body": {"$match": "the"}}),
        json!({"body": {"$match": "?"}}),
        json!({"notes.text": {"$match": "lease ahead"}}),
        json!({"$or": [{"body": {"$match": "seal"}}, {"notes.text": {"$match": "lease"}}]}),
        json!({"$version": {"$lte": 2}}),
        json!({"$version": {"$gt": 2}}),
        json!({"$version": {"$in": [1, 2]}}),
    ] {
        for filter in [json!({"$not": condition}), condition] {
            for fields in &rows {
                let operations = json!([upsert("a", fields.clone())]);
                owner.commit(operations.clone()).await;
                let is_match = owner.count_rows(filter.clone()).await == 1;
                let mut request = starve_commit(&owner, operations).await;
                commit_barrier(&owner, &json!({"body": {"$match": "absent"}})).await;
                commit_barrier(&owner, &filter).await;
                let is_refused = send_attempt(&owner, &mut request).await.is_none();
                assert_eq!(is_refused, is_match, "filter {filter}, fields {fields}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn barrier_of_other_declarations_refuses_a_starved_commit_once() {
    let owner = Owner::create().await;
    let mut request = starve_commit(&owner, json!([upsert("a", json!({"pair": [1, 2]}))])).await;
    commit_barrier(&owner, &json!({"pair": 1})).await;
    let schema = json!({"vectors": {"pair": {"dimensions": 2, "metric": "dot"}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    assert!(send_attempt(&owner, &mut request).await.is_none());
    assert!(send_attempt(&owner, &mut request).await.is_some());
}

fn create_edge(source: &str, target: &str, fields: Value) -> Value {
    json!({"op": "upsert_edge", "source": source, "label": "cites", "target": target, "fields": fields})
}

async fn read_edges(owner: &Owner) -> Value {
    json!(owner.query_one(json!({"type": "edges", "limit": 10_000})).await.edges.unwrap())
}

#[tokio::test(start_paused = true)]
async fn starved_deletion_has_the_result_of_preceding_the_later_load_of_edges() {
    let delete_where = |year| {
        let filter = json!({"$and": [{"$id": {"$in": ["a", "b"]}}, {"year": year}]});
        json!([{"op": "delete_where", "filter": filter}])
    };
    let mut old_operations = vec![upsert("a", json!({"year": 1})), upsert("b", json!({"year": 2}))];
    let old_edges = [("a", "b"), ("a", "z"), ("b", "z"), ("y", "a"), ("z", "a")];
    old_operations.extend(old_edges.map(|(source, target)| create_edge(source, target, json!({}))));
    // The later edges of "a" are on the second page of its scan.
    old_operations.extend((0..1100).map(|index| create_edge("a", &index.to_string(), json!({}))));
    let later_edges = [("a", "a"), ("a", "new"), ("a", "z"), ("z", "a"), ("new", "b"), ("y", "z")]
        .map(|(source, target)| create_edge(source, target, json!({"values": [0.1, u64::MAX]})));
    for (deletion, later_id) in [
        (json!([{"op": "delete", "id": "a"}]), "c"),
        (json!([{"op": "delete", "id": "a"}]), "a"),
        (json!([{"op": "delete", "id": "0"}]), "c"),
        (json!([{"op": "delete", "id": "a", "edges": "out"}]), "c"),
        (json!([{"op": "delete", "id": "a"}, create_edge("a", "z", json!({"is_own": true}))]), "c"),
        (delete_where(1), "c"),
        (delete_where(3), "c"),
    ] {
        let later_operations = json!([&later_edges[..], &[upsert(later_id, json!({}))]].concat());
        let reference = Owner::create().await;
        reference.commit(json!(old_operations)).await;
        let expected_response = reference.commit(deletion.clone()).await;
        reference.commit(later_operations.clone()).await;
        for shares_ticket_number in [false, true] {
            let owner = Owner::create().await;
            owner.commit(json!(old_operations)).await;
            owner.tenant.checkpoint().await.unwrap();
            let mut request = starve_commit(&owner, deletion.clone()).await;
            let components = Vec::from_iter(request["load_ticket"].as_str().unwrap().split('.'));
            let ticket = match shares_ticket_number {
                true => components[..2].join("."),
                false => issue_ticket(&owner).await,
            };
            owner
                .send(json!({"load_ticket": ticket, "operations": later_operations}))
                .await
                .unwrap();
            let response = send_attempt(&owner, &mut request).await.unwrap();
            assert_eq!(response.affected, expected_response.affected);
            let owner = owner.take_over().await;
            assert!(send_attempt(&owner, &mut request).await.unwrap().replayed);
            assert_eq!(owner.read_rows().await, reference.read_rows().await, "{deletion}");
            assert_eq!(read_edges(&owner).await, read_edges(&reference).await, "{deletion}");
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn deletion_of_a_row_with_20_mb_of_edges_completes_beside_a_later_load() {
    let owner = Owner::create().await;
    for index in 0..20 {
        let fields = json!({"padding": "x".repeat(1_000_000)});
        owner.commit(json!([create_edge("z", &index.to_string(), fields)])).await;
    }
    let mut request = starve_commit(&owner, json!([{"op": "delete", "id": "z"}])).await;
    run_load(&owner, json!([create_edge("a", "z", json!({}))])).await;
    let response = send_attempt(&owner, &mut request).await;
    assert_eq!(read_edges(&owner).await[0]["source"], "a");
    assert!(response.is_some(), "known issue: the deletion is refused");
}

#[tokio::test(start_paused = true)]
async fn late_commit_restores_no_edge_that_a_later_load_has_deleted_with_its_row() {
    let edges = [("a", "z"), ("y", "a"), ("y", "z")]
        .map(|(source, target)| create_edge(source, target, json!({})));
    for (deletion, is_admitted) in [
        (json!([{"op": "delete", "id": "a"}]), true),
        (json!([{"op": "delete", "id": "a", "edges": "out"}]), true),
        (json!([{"op": "delete", "id": "a", "edges": "none"}]), true),
        (json!([{"op": "delete_where", "filter": {"$id": {"$in": ["a"]}}}]), false),
    ] {
        let (owner, reference) = (Owner::create().await, Owner::create().await);
        owner.commit(json!([upsert("a", json!({}))])).await;
        let mut request = starve_commit(&owner, json!(edges)).await;
        run_load(&owner, deletion.clone()).await;
        assert_eq!(send_attempt(&owner, &mut request).await.is_some(), is_admitted, "{deletion}");
        if is_admitted {
            reference.commit(json!(edges)).await;
            reference.commit(deletion.clone()).await;
        }
        assert_eq!(read_edges(&owner).await, read_edges(&reference).await, "{deletion}");
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_by_filter_removes_the_earlier_edges_of_a_replaced_row_that_matches() {
    for (year, has_later_edge) in [(1, false), (1, true), (2, false), (2, true)] {
        let owner = Owner::create().await;
        let [outgoing, incoming, later_edge] = [("a", "z"), ("z", "a"), ("a", "new")]
            .map(|(source, target)| create_edge(source, target, json!({})));
        owner.commit(json!([upsert("a", json!({"year": year})), outgoing, incoming])).await;
        let filter = json!({"$and": [{"$id": {"$in": ["a"]}}, {"year": 1}]});
        let deletion = json!([{"op": "delete_where", "filter": filter}]);
        let mut request = starve_commit(&owner, deletion).await;
        let mut operations = vec![upsert("a", json!({"year": year}))];
        operations.extend(has_later_edge.then_some(later_edge));
        run_load(&owner, json!(operations)).await;
        assert!(send_attempt(&owner, &mut request).await.is_some());
        let expected_count = usize::from(has_later_edge) + if year == 1 { 0 } else { 2 };
        assert_eq!(read_edges(&owner).await.as_array().unwrap().len(), expected_count);
        assert_eq!(owner.count_rows(json!({})).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_by_filter_among_other_operations_is_refused_for_a_replaced_row_with_edges() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({})), create_edge("a", "z", json!({}))])).await;
    let deletion = json!({"op": "delete_where", "filter": {"$id": {"$in": ["a"]}}});
    let mut request = starve_commit(&owner, json!([deletion, upsert("b", json!({}))])).await;
    run_load(&owner, json!([upsert("a", json!({}))])).await;
    assert!(send_attempt(&owner, &mut request).await.is_none());
    assert!(send_attempt(&owner, &mut request).await.is_some());
    assert_eq!(read_edges(&owner).await, json!([]));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn load_of_edges_completes_while_deletions_by_filter_name_their_rows() {
    let owner = Owner::create().await;
    let mut request = starve_commit(&owner, json!([create_edge("a", "z", json!({}))])).await;
    run_load(&owner, json!([{"op": "delete_where", "filter": {"$id": {"$in": ["a"]}}}])).await;
    let response = send_attempt(&owner, &mut request).await;
    assert!(response.is_some(), "known issue: the commit is refused");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn starved_deletion_keeps_or_removes_a_newly_matching_row_together_with_its_edges() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({"year": 2})), create_edge("a", "z", json!({}))])).await;
    let filter = json!({"$and": [{"$id": {"$in": ["a"]}}, {"year": 1}]});
    let mut request =
        starve_commit(&owner, json!([{"op": "delete_where", "filter": filter}])).await;
    run_load(&owner, json!([upsert("a", json!({"year": 1}))])).await;
    send_attempt(&owner, &mut request).await;
    let edge_count = read_edges(&owner).await.as_array().unwrap().len() as u64;
    assert_eq!(owner.count_rows(json!({})).await, edge_count, "known issue: only the edge is gone");
}
