//! Indexing in place. The model test covers its answers.

use lantern_api::*;
use serde_json::{Value, json};

use crate::support::*;

async fn search_ids(owner: &Owner, field: &str, query: &str) -> Result<Vec<String>, ApiError> {
    let text = json!({"field": field, "query": query, "match": "phrase"});
    match owner.query(json!({"queries": [{"type": "search", "text": text}]})).await {
        Ok(mut reply) => {
            Ok(reply.results.remove(0).rows.unwrap().into_iter().map(|row| row.id).collect())
        }
        error => Err(get_api_error(error)),
    }
}

async fn describe_indexing(owner: &Owner) -> Value {
    json!(owner.tenant.describe("").await.unwrap().indexing)
}

#[lantern_virtual_time::test]
async fn indexing_reports_progress_and_invalid_rows_and_survives_takeovers() {
    let owner = Owner::create().await;
    let rows = json!({"a": {"title": "Sealed logs"}, "b": {"title": ["sealed", 1984]}});
    owner.commit(json!(["a", "b"].map(|id| upsert(id, rows[id].clone())))).await;
    owner.tenant.checkpoint().await.unwrap();
    let schema = json!({"text": {"title": {"language": "english"}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    let progress =
        json!({"text": {"language": "english"}, "indexed_row_count": 0, "invalid_rows": []});
    assert_eq!(describe_indexing(&owner).await, json!({"title": progress}));

    let owner = owner.take_over().await;
    sleep_seconds(5).await;
    let progress = &describe_indexing(&owner).await["title"];
    assert_eq!(
        [&progress["indexed_row_count"], &progress["invalid_rows"][0]["id"]],
        [&json!(2), &json!("b")]
    );
    let error = search_ids(&owner, "title", "seal").await.unwrap_err();
    assert_eq!((error.code, error.retryable), (ErrorCode::Unavailable, true));
    assert_eq!(owner.read_rows().await, rows);

    let position =
        owner.commit(json!([upsert("b", json!({"title": ["sealed", "logs"]}))])).await.position;
    sleep_seconds(1).await;
    let description = owner.tenant.describe("").await.unwrap();
    assert_eq!((description.indexing.len(), description.position), (0, position.next()));
    let owner = owner.take_over().await;
    assert_eq!(search_ids(&owner, "title", "seal").await.unwrap(), ["a", "b"]);
    assert_eq!(search_ids(&owner, "title", "seal log").await.unwrap(), ["a"]);
}

#[lantern_virtual_time::test]
async fn invalid_value_that_races_with_the_activation_is_refused_or_prevents_it() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay_ms in (0..1500).step_by(20) {
        let owner = Owner::create().await;
        owner.commit(json!([upsert("a", json!({"point": [1, 2]}))])).await;
        let schema = json!({"vectors": {"point": {"dimensions": 2}}});
        owner.tenant.update_schema(parse(schema)).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
        let result = owner.send(json!({"operations": [upsert("b", json!({"point": [1]}))]})).await;
        sleep_seconds(5).await;
        let is_reported = describe_indexing(&owner).await["point"]["invalid_rows"][0]["id"] == "b";
        let is_stored = owner.read_rows().await["b"] == json!({"point": [1]});
        assert_eq!([is_reported, is_stored], [result.is_ok(); 2], "after {delay_ms} ms");
        outcomes.insert(result.is_ok());
    }
    assert_eq!(outcomes.len(), 2);
}

#[lantern_virtual_time::test]
async fn late_copy_of_a_declaration_does_not_undo_a_later_one() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({"body": "sealed"}))])).await;
    let create_schema = |language| parse(json!({"text": {"body": {"language": language}}}));
    owner.tenant.update_schema_once(create_schema("none"), 0).await.unwrap();
    assert_eq!(search_ids(&owner, "body", "seal").await.unwrap(), ["a"]);
    for _ in 0..2 {
        owner.tenant.update_schema_once(create_schema("english"), 0).await.unwrap();
        sleep_seconds(5).await;
        assert_eq!(search_ids(&owner, "body", "seal").await.unwrap(), [""; 0]);
    }
}
