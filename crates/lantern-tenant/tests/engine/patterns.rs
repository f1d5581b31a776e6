//! `prefix` and `fuzzy`. The model test covers their scores.

use lantern_api::{ErrorCode, ResultRow};
use serde_json::{Value, json};

use crate::support::*;

fn create_request(query: &str, options: &[&str]) -> Value {
    let mut text = json!({"field": "body", "query": query});
    options.iter().for_each(|option| text[option] = true.into());
    json!({"filter": {"hidden": {"$ne": true}}, "queries": [{"type": "search", "text": text}]})
}

async fn search_rows(owner: &Owner, query: &str, options: &[&str]) -> Vec<ResultRow> {
    owner.query(create_request(query, options)).await.unwrap().results.remove(0).rows.unwrap()
}

#[lantern_virtual_time::test]
async fn patterns_match_typed_words_rank_exact_matches_first_and_ignore_hidden_rows() {
    let owner = Owner::create().await;
    let long_text = format!("hypersonic {}", "wing ".repeat(500));
    let rows = [
        ("long", &*long_text),
        ("similar", "hypertonic hypertonic"),
        ("stem", "runs"),
        ("word", "Running"),
    ];
    owner.commit(json!(rows.map(|(id, body)| upsert(id, json!({"body": body}))))).await;
    let cases: [(_, &[_], &[_]); 8] = [
        ("hyperso", &["prefix"], &["long"]),
        ("runni", &["prefix"], &["word"]),
        ("wingi", &["prefix"], &[]),
        ("hypersonic", &["fuzzy"], &["long", "similar"]),
        ("rnuning", &["fuzzy"], &["word"]),
        ("rnuninx rins", &["fuzzy"], &[]),
        ("hyperso wi", &["prefix"], &["long"]),
        ("rinni", &["prefix", "fuzzy"], &["word"]),
    ];
    let mut results = Vec::new();
    for (query, options, expected_ids) in cases {
        let rows = search_rows(&owner, query, options).await;
        assert_eq!(Vec::from_iter(rows.iter().map(|row| &*row.id)), expected_ids, "{query}");
        results.push(rows);
    }
    let fields = json!({"body": "winging hypersonix runnier", "hidden": true});
    owner.commit(json!([upsert("hidden", fields)])).await;
    owner.tenant.checkpoint().await.unwrap();
    for ((query, options, _), expected) in cases.into_iter().zip(results) {
        assert_eq!(search_rows(&owner, query, options).await, expected, "{query}");
    }
}

#[lantern_virtual_time::test]
async fn runs_store_words_from_the_first_pattern_query_on() {
    let owner = Owner::create().await;
    let create_row =
        |index: u32| upsert(&index.to_string(), json!({"body": format!("word{index}")}));
    owner.commit((0..5000).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    search_rows(&owner, "word99", &[]).await;
    sleep_seconds(2).await;
    let min_run_bytes = owner.tenant.get_statistics().run_bytes + 10_000;
    let rows = search_rows(&owner, "word99", &["prefix"]).await;
    sleep_seconds(2).await;
    assert!(owner.tenant.get_statistics().run_bytes > min_run_bytes);

    let owner = owner.take_over().await;
    owner.commit(json!([create_row(0)])).await;
    owner.tenant.compact().await.unwrap();
    assert!(owner.tenant.get_statistics().run_bytes > min_run_bytes);
    assert_eq!((rows.len(), &rows), (10, &search_rows(&owner, "word99", &["prefix"]).await));
}

#[lantern_virtual_time::test]
async fn pattern_query_is_refused_past_its_word_limit() {
    let owner = Owner::create().await;
    let request = create_request(&"seal ".repeat(129), &["fuzzy"]);
    assert_eq!(get_api_error(owner.query(request).await).code, ErrorCode::LimitExceeded);
}

#[lantern_virtual_time::test]
async fn phrase_with_a_prefix_is_found_behind_10_001_rows_with_its_words_in_another_order() {
    let owner = Owner::create().await;
    let create_row = |index: u32| upsert(&index.to_string(), json!({"body": "log seal old"}));
    for indexes in [0..10_000, 10_000..10_001] {
        owner.commit(indexes.map(create_row).collect()).await;
    }
    owner.commit(json!([upsert("match", json!({"body": "the old seal logs rank last"}))])).await;
    let count_read_rows = async |query: &str| {
        let text = json!({"field": "body", "query": query, "prefix": true, "match": "phrase"});
        let request = json!({"explain": true, "queries": [{"type": "search", "text": text}]});
        let response = owner.query(request).await.unwrap();
        let ids = Vec::from_iter(response.results[0].rows.iter().flatten().map(|row| &row.id));
        assert_eq!(ids, ["match"], "{query}");
        response.explain.unwrap().counts.unwrap().rows_read
    };
    count_read_rows("seal lo").await;
    owner.tenant.compact().await.unwrap();
    count_read_rows("seal lo").await;
    let row_count = count_read_rows("old seal lo").await;
    assert!(row_count < 1000, "the search read {row_count} rows");
}

#[lantern_virtual_time::test]
async fn word_limit_precedes_the_patterns_of_highlighted_fields() {
    let owner = Owner::create().await;
    let mut request = create_request(&"seal ".repeat(129), &["fuzzy"]);
    // Reaching the second field would give `invalid_request`.
    request["queries"][0]["highlight"] = json!(["body", "undeclared"]);
    assert_eq!(get_api_error(owner.query(request).await).code, ErrorCode::LimitExceeded);
}

#[lantern_virtual_time::test]
async fn fuzzy_allows_an_edit_between_two_transposed_characters() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({"body": "lumberjack"}))])).await;
    // The last three need a third edit.
    let cases = [
        ("lumexbrjack", 1),
        ("lumrbjack", 1),
        ("lumexxbrjack", 0),
        ("lumrxbjacc", 0),
        ("xumrbjack", 0),
    ];
    for _ in 0..2 {
        for (query, expected_count) in cases {
            assert_eq!(
                search_rows(&owner, query, &["fuzzy"]).await.len(),
                expected_count,
                "{query}"
            );
        }
        owner.tenant.checkpoint().await.unwrap();
    }
}

#[lantern_virtual_time::test]
async fn merge_keeps_the_word_section_of_a_fully_overwritten_run() {
    let owner = Owner::create().await;
    let create_row =
        |index: u32| upsert(&index.to_string(), json!({"body": format!("word{index}")}));
    owner.commit((0..5000).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    let min_run_bytes = owner.tenant.get_statistics().run_bytes + 10_000;
    search_rows(&owner, "word99", &["prefix"]).await;
    sleep_seconds(2).await;

    let owner = owner.take_over().await;
    owner.commit((0..5000).map(create_row).collect()).await;
    owner.tenant.compact().await.unwrap();
    assert!(owner.tenant.get_statistics().run_bytes > min_run_bytes);
}
