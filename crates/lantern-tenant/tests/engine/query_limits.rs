//! Page sizes, the memory limit and timeouts.

use std::time::Duration;

use lantern_api::limits::MAX_PAGE_BYTES;
use lantern_api::{ErrorCode, QueryResult};
use serde_json::json;

use crate::heap::measure_heap;
use crate::support::{Owner, get_api_error, parse, repeat_field, upsert};

/// 40 rows, and 40 edges between them, of nearly 1 MiB each.
async fn create_tenant_with_large_rows() -> Owner {
    let owner = Owner::create().await;
    for index in 0..40 {
        let (id, fields) = (format!("{index:02}"), json!({"payload": "x".repeat(1_000_000)}));
        let mut row_fields = fields.clone();
        row_fields["embedding"] = json!([1, index]);
        let edge = json!({"op": "upsert_edge", "source": "00", "label": "l", "target": id, "fields": fields});
        owner.commit(json!([upsert(&id, row_fields), edge])).await;
    }
    owner
}

fn count_items(result: &QueryResult) -> usize {
    result.rows.iter().flatten().count() + result.edges.iter().flatten().count()
}

#[lantern_virtual_time::test]
async fn results_end_at_the_page_size() {
    let owner = create_tenant_with_large_rows().await;
    for mut query in [json!({"type": "scan"}), json!({"type": "edges"})] {
        let first_page = owner.query_one(query.clone()).await;
        assert!(serde_json::to_vec(&first_page).unwrap().len() <= MAX_PAGE_BYTES);
        query["cursor"] = json!(first_page.next_cursor);
        let second_page = owner.query_one(query).await;
        assert_eq!((count_items(&first_page), count_items(&second_page)), (33, 7));
        assert!(!first_page.truncated && second_page.next_cursor.is_none());
    }
    let ids: Vec<_> = (0..40).map(|index| format!("{index:02}")).collect();
    for query in [
        json!({"type": "get", "ids": ids}),
        json!({"type": "traverse", "start": "00", "steps": [{}]}),
        json!({"type": "search", "vector": {"field": "embedding", "value": [1, 0]}, "limit": 40}),
    ] {
        let result = owner.query_one(query).await;
        assert_eq!((count_items(&result), result.truncated), (33, true));
    }

    let error =
        get_api_error(owner.query(json!({"queries": vec![json!({"type": "scan"}); 32]})).await);
    assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
    let small_scans = json!({"queries": vec![json!({"type": "scan", "select": []}); 32]});
    assert!(
        owner.query(small_scans).await.unwrap().results.iter().all(|page| count_items(page) == 40)
    );
}

/// The clock is paused, so it passes the timeout only if the query yields to the task that
/// advances it.
#[lantern_virtual_time::test]
async fn timeout_interrupts_a_query_that_never_waits_for_the_bucket() {
    let owner = Owner::create().await;
    owner.write_rows(500, 1).await;
    let members = vec![json!({"revision": [1]}); 20];
    let query = json!({"type": "count", "filter": {"$or": members}});
    let request = json!({"timeout_ms": 5, "min_position": 0, "queries": [query]});
    let advance_clock = async {
        loop {
            tokio::time::advance(Duration::from_millis(1)).await;
        }
    };
    let error = tokio::select! {
        result = owner.query(request) => get_api_error(result),
        () = advance_clock => unreachable!(),
    };
    assert_eq!(error.code, ErrorCode::Timeout, "{error}");
    let expected_endings = ["timeout_ms 5", "timeout_ms of 5"];
    assert!(expected_endings.iter().any(|ending| error.message.ends_with(ending)), "{error}");
}

#[lantern_virtual_time::test]
async fn text_queries_are_answered_up_to_their_limits() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({"body": "elm ".repeat(600)}))])).await;
    for (mode, max_word_count) in [("any", 16_384), ("phrase", 512)] {
        let create_query = |word_count| {
            let text = json!({"field": "body", "query": "elm ".repeat(word_count), "match": mode});
            json!({"type": "search", "text": text})
        };
        assert_eq!(count_items(&owner.query_one(create_query(max_word_count)).await), 1);
        let result = owner.query(json!({"queries": [create_query(max_word_count + 1)]})).await;
        assert_eq!(get_api_error(result).code, ErrorCode::LimitExceeded);
    }
}

#[lantern_virtual_time::test]
async fn paths_are_accepted_up_to_their_limit() {
    let owner = Owner::create().await;
    let create_queries = |path: String| {
        let (text, boost) = (
            json!({"field": "body", "query": "x"}),
            json!({"field": path, "origin": 0, "half_life": 1}),
        );
        [
            json!({"type": "count", "filter": {&path: {"$gt": 1, "$lt": 5, "$ne": 3}}}),
            json!({"type": "count", "filter": {&path: {"$elemMatch": {"a": 1}}}}),
            json!({"type": "count", "filter": {"a": {"$elemMatch": {&path: 1}}}}),
            json!({"type": "count", "group_by": path}),
            json!({"type": "scan", "select": [path]}),
            json!({"type": "scan", "order_by": {"field": path}}),
            json!({"type": "search", "text": text, "boost": boost}),
        ]
    };
    for query in create_queries("k".repeat(1024)) {
        owner.query_one(query).await;
    }
    for query in create_queries("k".repeat(1025)) {
        let error = get_api_error(owner.query(json!({"queries": [query]})).await);
        assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
    }
}

#[lantern_virtual_time::test]
async fn parser_does_not_copy_a_long_path_for_each_operator() {
    let owner = Owner::create().await;
    let operators = (0..50).fold(json!({"$eq": 1}), |inner, _| json!({"$gt": 1, "$not": inner}));
    let count = json!({"type": "count", "filter": {"k".repeat(1 << 20): operators}});
    let (result, usage) = measure_heap(owner.query(json!({"queries": [count]}))).await;
    assert!(result.is_err() && usage.peak_bytes < 10 << 20, "{usage:?}");
}

#[lantern_virtual_time::test]
async fn paths_that_element_matches_copy_count_as_memory_of_the_request() {
    let owner = Owner::create().await;
    owner.write_rows(1, 1).await;
    let element_match = (0..20).fold(
        repeat_field(200, json!(1)),
        |inner, _| json!({"k".repeat(1000): {"$elemMatch": inner}}),
    );
    let filter = json!({"$and": vec![element_match; 100]});
    let search =
        json!({"type": "search", "text": {"field": "body", "query": "x"}, "filter": filter});
    let (result, usage) = measure_heap(owner.query(json!({"queries": [search]}))).await;
    assert!(usage.peak_bytes < 300 << 20, "{usage:?}");
    assert_eq!(get_api_error(result).code, ErrorCode::LimitExceeded);
}

#[lantern_virtual_time::test]
async fn select_does_not_copy_a_long_stored_name_for_each_element() {
    let owner = Owner::create().await;
    let fields = json!({"a": {"k".repeat(100_000): vec![json!({}); 10_000], "x": 1}});
    owner.commit(json!([upsert("a", fields)])).await;
    let get = json!({"type": "get", "ids": ["a"], "select": ["a.x"]});
    let (result, usage) = measure_heap(owner.query_one(get)).await;
    assert_eq!(json!(result.rows.unwrap()[0].fields), json!({"a": {"x": 1}}));
    assert!(usage.allocated_bytes < 10 << 20, "{usage:?}");
}

#[lantern_virtual_time::test]
async fn highlighted_fields_share_the_terms_of_the_query() {
    let (owner, fields) = (Owner::create().await, repeat_field(250, json!({})));
    owner.tenant.update_schema(parse(json!({"text": fields}))).await.unwrap();
    let names = Vec::from_iter(fields.as_object().unwrap().keys());
    let query = String::from_iter((0x4E00..0x4E00 + 20_000).filter_map(char::from_u32));
    let text = json!({"field": "0", "query": query});
    let search =
        json!({"type": "search", "text": text, "highlight": names, "snippets": {"fields": names}});
    let (_, usage) = measure_heap(owner.query_one(search)).await;
    assert!(usage.peak_bytes < 20 << 20, "{usage:?}");
}
