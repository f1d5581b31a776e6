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
