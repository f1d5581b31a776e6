//! No legal request may exceed its time slice or its memory reservation, whatever the stored data.
//!
//! Each test stores one extreme shape of data, and sends the requests that multiply its cost. A new
//! query option or operation needs a case for each shape that it reads.

mod cold_scans;
mod harness;
mod held_snapshots;

use serde_json::{Value, json};

use self::harness::{Case, check_cases, run_with_capacity};
use crate::support::{repeat_field, upsert};

fn create_rows(row_count: usize, create_fields: impl Fn(usize) -> Value) -> Vec<Value> {
    (0..row_count).map(|index| upsert(&format!("r{index}"), create_fields(index))).collect()
}

/// Returns rows, and an edge with `fields` from `r0` to each.
fn create_star(edge_count: usize, fields: Value) -> Vec<Value> {
    let create_edge = |index| json!({"op": "upsert_edge", "source": "r0", "label": "l", "target": format!("r{index}"), "fields": fields});
    [create_rows(edge_count, |_| json!({})), (0..edge_count).map(create_edge).collect()].concat()
}

fn merge_objects(mut object: Value, members: Value) -> Value {
    object.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    object
}

fn create_search(text: Value, options: Value) -> Value {
    let text = merge_objects(json!({"field": "body", "query": "seal"}), text);
    merge_objects(json!({"type": "search", "text": text, "select": []}), options)
}

fn create_aggregate(group_by: Value, metric: Value) -> Value {
    json!({"type": "aggregate", "group_by": group_by, "metrics": {"m": metric}})
}

/// Returns a filter for values with as many operators as it may have, which no number below 1 passes.
fn create_wide_filter() -> Value {
    json!({"$or": Vec::from_iter((1..250).map(|bound| json!({"a": {"$gt": bound}})))})
}

/// Returns a distinct word of ten letters for each `index`.
fn create_word(index: usize) -> String {
    let digits = format!("{:010o}", index * 7919 % (1 << 30));
    digits.bytes().map(|digit| char::from(digit - b'0' + b'a')).collect()
}

fn create_text(word_indexes: std::ops::Range<usize>) -> String {
    Vec::from_iter(word_indexes.map(create_word)).join(" ")
}

#[lantern_virtual_time::test]
async fn aggregates_of_long_arrays_stay_within_their_budgets() {
    let range = |length: usize| Vec::from_iter(0..length);
    let strings = Vec::from_iter((0..2000).map(|index| format!("{}{index}", "x".repeat(70))));
    let fields = json!({"a": range(500), "b": range(500), "c": range(20_000), "ones": vec![1; 200_000], "strings": strings});
    let cases = [
        Case::for_query("sum", create_aggregate(json!(["a", "b"]), json!({"sum": "ones"}))),
        Case::for_query("min of numbers", create_aggregate(json!(["c"]), json!({"min": "c"}))),
        Case::for_query(
            "min of strings",
            create_aggregate(json!(["c"]), json!({"min": "strings"})),
        ),
        Case::for_query("distinct", create_aggregate(json!(["c"]), json!({"distinct": "c"}))),
        Case::for_query("groups", create_aggregate(json!(["c", "a"]), json!({"sum": "x"}))),
        Case::for_query("page of groups", create_aggregate(json!(["a", "b"]), json!({"sum": "x"}))),
    ];
    check_cases(json!({}), create_rows(1, |_| fields.clone()), &cases).await;
}

#[lantern_virtual_time::test]
async fn requests_on_arrays_of_numbers_stay_within_their_budgets() {
    let create_fields = |row_index| json!({"body": "seal", "a": Vec::from_iter((0..100_000).map(|index| -index - row_index as i64))});
    let negations = Vec::from_iter((1..120).map(|bound| json!({"$not": {"$lt": bound}})));
    let element_match = json!({"a": {"$elemMatch": {"$or": negations}}});
    let comparisons = Vec::from_iter((0..10_000).map(|bound| json!({"a": {"$gt": -bound}})));
    let boosts = vec![json!({"field": "a", "origin": 1, "half_life": 1}); 8];
    let removal = json!({"op": "patch", "id": "r0", "remove": {"a": [1]}});
    let cases = [
        Case::for_query("$elemMatch", json!({"type": "count", "filter": element_match})),
        Case::for_query(
            "deferred $elemMatch",
            create_search(json!({}), json!({"filter": element_match})),
        ),
        Case::for_query("comparisons", json!({"type": "count", "filter": {"$and": comparisons}})),
        Case::for_query("count", json!({"type": "count", "group_by": "a", "limit": 10_000})),
        Case::for_query("order", json!({"type": "scan", "order_by": {"field": "a"}, "select": []})),
        Case::for_query("boosts", create_search(json!({}), json!({"boost": boosts}))),
        Case::for_query(
            "limit_per",
            create_search(json!({}), json!({"limit_per": {"field": "a", "limit": 1}})),
        ),
        Case::for_commit(
            "delete_where",
            vec![json!({"op": "delete_where", "filter": {"$id": "r0", "a": element_match["a"]}})],
        ),
        Case::for_commit("remove", vec![removal; 8]),
        Case::for_commit(
            "patch_where",
            vec![json!({"op": "patch_where", "filter": {"a": -9}, "increment": {"n": 1}}); 3],
        ),
    ];
    check_cases(json!({}), create_rows(6, create_fields), &cases).await;
}

#[lantern_virtual_time::test]
async fn requests_on_arrays_of_objects_stay_within_their_budgets() {
    let fields = json!({"body": "seal", "a": vec![json!({"k": 0}); 100_000]});
    let objects = json!({"$in": Vec::from_iter((1..20_000).map(|number| json!({"k": number})))});
    let boost = json!({"field": "a.k", "origin": 1, "half_life": 1});
    let count = |filter| json!({"type": "count", "filter": filter});
    let removed_values = Vec::from_iter((1..10_000).map(|number| json!({"k": number})));
    let cases = [
        Case::for_query("$in", count(json!({"a": objects}))),
        Case::for_query("$elemMatch", count(json!({"a": {"$elemMatch": objects}}))),
        Case::for_query("get", json!({"type": "get", "ids": ["r0", "r1"], "select": ["a.x"]}))
            .repeat_query()
            .with_timeout(20),
        Case::for_query("scan", json!({"type": "scan", "select": ["a.k"]})),
        Case::for_query("sum", create_aggregate(json!([]), json!({"sum": "a.k"}))),
        Case::for_query("boost", create_search(json!({}), json!({"boost": [boost]}))),
        Case::for_query(
            "limit_per",
            create_search(json!({}), json!({"limit_per": {"field": "a.k", "limit": 1}})),
        ),
        Case::for_commit(
            "delete_where",
            vec![json!({"op": "delete_where", "filter": {"a": objects}})],
        ),
        Case::for_commit(
            "remove",
            vec![json!({"op": "patch", "id": "r0", "remove": {"a": removed_values}})],
        ),
        Case::for_commit(
            "add",
            vec![json!({"op": "patch_where", "filter": {"a.k": 0}, "add": {"a": [1]}})],
        ),
    ];
    check_cases(json!({}), create_rows(2, |_| fields.clone()), &cases).await;
}

#[lantern_virtual_time::test]
async fn requests_on_large_edges_stay_within_their_budgets() {
    let filter = create_wide_filter();
    let steps = json!([{"edge_filter": filter}]);
    let reachable = json!({"$reachable": {"start": "r0", "steps": steps}});
    let cases = [
        Case::for_query("edges", json!({"type": "edges", "edge_filter": filter})),
        Case::for_query("order", json!({"type": "edges", "order_by": {"field": "a"}, "limit": 1})),
        Case::for_query("traverse", json!({"type": "traverse", "start": "r0", "steps": steps})),
        Case::for_query(
            "followed edges",
            json!({"type": "traverse", "start": "r0", "steps": [{}], "edges": true}),
        ),
        Case::for_query("$reachable", json!({"type": "count", "filter": reachable})),
        Case::for_query(
            "pagerank",
            json!({"type": "pagerank", "start": "r0", "edge_filter": filter}),
        ),
        Case::for_query("weight", json!({"type": "pagerank", "start": "r0", "weight": "a"})),
        Case::for_query(
            "$in",
            json!({"type": "edges", "edge_filter": {"a": {"$in": Vec::from_iter(1..150_000)}}}),
        ),
    ];
    check_cases(json!({}), create_star(3, json!({"a": vec![0; 400_000]})), &cases).await;
}

#[lantern_virtual_time::test]
async fn searches_of_repeated_words_stay_within_their_budgets() {
    let body = format!("{}c ", "bbbbb ".repeat(120)).repeat(1400);
    let words = |word_count| "bbbbb ".repeat(word_count);
    let marks = json!({"highlight": ["body"], "snippets": {"fields": ["body"], "length": 10_000}});
    let cases = [
        Case::for_query(
            "phrase",
            create_search(json!({"query": words(512), "match": "phrase"}), json!({})),
        ),
        Case::for_query(
            "prefix phrase",
            create_search(
                json!({"query": words(128), "match": "phrase", "prefix": true}),
                json!({}),
            ),
        ),
        Case::for_query(
            "fuzzy phrase",
            create_search(
                json!({"query": words(128), "match": "phrase", "fuzzy": true}),
                json!({}),
            ),
        ),
        Case::for_query("snippets", create_search(json!({"query": words(10_000)}), marks.clone())),
        Case::for_query(
            "fuzzy snippets",
            create_search(json!({"query": words(128), "fuzzy": true}), marks),
        ),
    ];
    check_cases(json!({}), create_rows(2, |_| json!({"body": body})), &cases).await;
}

#[lantern_virtual_time::test]
async fn searches_of_distinct_words_stay_within_their_budgets() {
    let body = format!("seal {}", create_text(0..90_000));
    let patterns = json!({"query": format!("seal {}", create_text(100_000..100_127)), "fuzzy": true, "prefix": true});
    let highlight = json!({"highlight": ["body"]});
    let matches = vec![json!({"body": {"$match": create_text(0..370)}}); 200];
    let cases = [
        Case::for_query(
            "terms",
            create_search(json!({"query": create_text(0..5900)}), highlight.clone()),
        ),
        Case::for_query("patterns", create_search(patterns, highlight.clone())).with_timeout(300),
        Case::for_query("prefix", create_search(json!({"query": "a", "prefix": true}), highlight)),
        Case::for_query("$match", json!({"type": "count", "filter": {"$or": matches}})),
    ];
    check_cases(json!({}), create_rows(2, |_| json!({"body": body})), &cases).await;
}

#[lantern_virtual_time::test]
async fn searches_of_texts_with_the_most_tokens_stay_within_their_budgets() {
    let marks = json!({"highlight": ["body"], "snippets": {"fields": ["body"]}});
    for (word, repeat_count) in [("b ", 500_000), ("灯台", 170_000)] {
        let phrase = json!({"query": word.repeat(2), "match": "phrase", "prefix": true});
        let cases = [
            Case::for_query("marks", create_search(json!({"query": word}), marks.clone()))
                .forbid_refusal(),
            Case::for_query("phrase", create_search(phrase, json!({}))).forbid_refusal(),
        ];
        check_cases(
            json!({}),
            create_rows(1, |_| json!({"body": word.repeat(repeat_count)})),
            &cases,
        )
        .await;
    }
}

#[lantern_virtual_time::test]
async fn search_of_a_large_row_with_few_matches_reserves_little_memory() {
    let rows = create_rows(1, |_| json!({"body": format!("seal logs {}", create_text(0..80_000))}));
    for search in [
        create_search(json!({}), json!({"highlight": ["body"]})),
        create_search(json!({"query": "seal lo", "match": "phrase", "prefix": true}), json!({})),
    ] {
        run_with_capacity(rows.clone(), &Case::for_query("search", search), 48 << 20)
            .await
            .unwrap();
    }
}

#[lantern_virtual_time::test]
async fn requests_on_large_rows_stay_within_their_budgets() {
    let fields = json!({"body": "seal", "padding": "x".repeat(1_000_000)});
    let ids = Vec::from_iter((0..30).map(|index| format!("r{index}")));
    let cases = [
        Case::for_query(
            "search",
            create_search(json!({}), json!({"limit": 30, "select": ["body"]})),
        )
        .repeat_query()
        .with_timeout(1000),
        Case::for_query("get", json!({"type": "get", "ids": ids, "select": ["body"]}))
            .repeat_query(),
        Case::for_query("scan", json!({"type": "scan"})).repeat_query(),
        Case::for_query("count", json!({"type": "count", "group_by": "padding"})),
        Case::for_commit(
            "patch_where",
            vec![json!({"op": "patch_where", "filter": {"body": "seal"}, "increment": {"n": 1}})],
        ),
    ];
    check_cases(json!({}), create_rows(30, |_| fields.clone()), &cases).await;
}

#[lantern_virtual_time::test]
async fn requests_on_many_small_rows_stay_within_their_budgets() {
    let create_fields = |index: usize| json!({"body": "seal", "n": index, "embedding": [1, index]});
    let vector = json!({"field": "embedding", "value": [1, 0]});
    let hybrid = json!({"vector": vector, "limit": 10_000});
    let equalities = json!({"$or": Vec::from_iter((0..50_000).map(|number| json!({"n": number})))});
    let fields = json!({"$or": Vec::from_iter(repeat_field(5000, json!(1)).as_object().unwrap().keys().map(|name| json!({name: 1})))});
    let names = Vec::from_iter((0..3000).map(|index| format!("f{index}")));
    let cases = [
        Case::for_query("text", create_search(json!({}), json!({"limit": 10_000})))
            .repeat_query()
            .with_timeout(500),
        Case::for_query("hybrid", create_search(json!({}), hybrid))
            .repeat_query()
            .with_timeout(500),
        Case::for_query("$or of values", create_search(json!({}), json!({"filter": equalities}))),
        Case::for_query("$or of fields", json!({"type": "count", "filter": fields})),
        Case::for_query("select", json!({"type": "scan", "limit": 10_000, "select": names}))
            .repeat_query(),
        Case::for_query(
            "order",
            json!({"type": "scan", "limit": 10_000, "order_by": {"field": "n"}}),
        )
        .repeat_query(),
        Case::for_query("count", json!({"type": "count", "group_by": "n", "limit": 10_000}))
            .repeat_query(),
        Case::for_commit(
            "patch_where",
            vec![
                json!({"op": "patch_where", "filter": equalities, "set": {"x": 1}, "max_rows": 10_000}),
            ],
        ),
        Case::for_commit(
            "delete_where",
            vec![json!({"op": "delete_where", "filter": equalities, "max_rows": 10_000})],
        ),
    ];
    check_cases(json!({}), create_rows(10_000, create_fields), &cases).await;
}

#[lantern_virtual_time::test]
async fn searches_of_long_vectors_stay_within_their_budgets() {
    let create_vector =
        |seed: usize| Vec::from_iter((0..8192).map(|index| 1 + index * (seed + 1) % 7));
    let vector = json!({"field": "v", "value": create_vector(0)});
    let diversify = json!({"field": "v", "candidates": 200});
    let cases = [
        Case::for_query(
            "vector",
            json!({"type": "search", "vector": vector, "limit": 200, "select": ["v"]}),
        )
        .repeat_query(),
        Case::for_query(
            "diversify",
            create_search(json!({}), json!({"limit": 200, "diversify": diversify})),
        ),
    ];
    let schema = json!({"vectors": {"v": {"dimensions": 8192, "metric": "cosine"}}});
    let rows = create_rows(200, |index| json!({"body": "seal", "v": create_vector(index)}));
    check_cases(schema, rows, &cases).await;
}

/// The futures of one request would hold gigabytes if each kept its parsed row across a yield.
#[lantern_virtual_time::test]
async fn concurrent_operands_and_queries_stay_within_their_budgets() {
    let fields = json!({"body": "seal ".repeat(80_000), "a": vec![json!({"k": 0}); 50_000]});
    let element_match = json!({"a": {"$elemMatch": {"k": {"$ne": 0}}}});
    let operands = (1..=16).map(|number| json!({"$not": {"a": {"$ne": {"k": number}}}}));
    let filter = json!({"$or": Vec::from_iter(operands)});
    let search = create_search(json!({}), json!({"highlight": ["body"]}));
    let cases = [
        Case::for_query("$elemMatch", json!({"type": "count", "filter": element_match}))
            .repeat_query()
            .with_timeout(40)
            .forbid_refusal(),
        Case::for_query("operands", json!({"type": "count", "filter": filter})).forbid_refusal(),
        Case::for_query("highlights", search).repeat_query().forbid_refusal(),
        Case::for_commit("operands", vec![json!({"op": "delete_where", "filter": filter})]),
    ];
    check_cases(json!({}), create_rows(1, |_| fields.clone()), &cases).await;
}

#[lantern_virtual_time::test]
async fn searches_of_many_long_texts_stay_within_their_budgets() {
    let create_fields = |index: usize| match index {
        0 => json!({"body": format!("seal {}", "向量".repeat(170_000))}),
        1 => json!({"body": format!("seal {}", "ภาษาไทย".repeat(20_000))}),
        _ => json!({"body": "x;".repeat(500_000)}),
    };
    let phrase = json!({"query": "向量向量 se", "match": "phrase", "prefix": true});
    let cases = [
        Case::for_query(
            "snippets",
            create_search(json!({"query": "seal 向量"}), json!({"snippets": {"fields": ["body"]}})),
        ),
        Case::for_query("phrase", create_search(phrase, json!({}))),
    ];
    check_cases(json!({}), create_rows(10, create_fields), &cases).await;
}

#[lantern_virtual_time::test]
async fn requests_on_wide_rows_and_long_strings_stay_within_their_budgets() {
    let create_fields = |row_index: usize| match row_index {
        0 | 1 => repeat_field(80_000, json!(1)),
        _ => {
            json!({"a": Vec::from_iter((0..12_000).map(|index| format!("{}{index}", "x".repeat(70))))})
        }
    };
    let names = Vec::from_iter((0..80_000).map(|index| index.to_string()));
    let bound = json!({"a": {"$gt": "x".repeat(71)}});
    let patch = json!({"op": "patch_where", "filter": {"0": 1}, "set": {"n": 1}});
    let cases = [
        Case::for_query("select", json!({"type": "get", "ids": ["r0", "r1"], "select": names})),
        Case::for_query("count", json!({"type": "count", "group_by": "a", "limit": 10_000}))
            .with_timeout(50),
        Case::for_query("order", json!({"type": "scan", "order_by": {"field": "a"}, "select": []})),
        Case::for_query(
            "comparisons",
            json!({"type": "count", "filter": {"$and": vec![bound; 1000]}}),
        )
        .with_timeout(50),
        Case::for_commit("patch_where", vec![patch; 2]),
    ];
    check_cases(json!({}), create_rows(4, create_fields), &cases).await;
}

#[lantern_virtual_time::test]
async fn requests_on_a_hub_stay_within_their_budgets() {
    let steps = vec![json!({"direction": "both"}); 8];
    let traversal =
        json!({"type": "traverse", "start": "r1", "steps": steps, "limit": 10_000, "edges": true});
    let reachable = json!({"$reachable": {"start": "r1", "steps": steps}});
    let filter = json!({"$or": vec![reachable; 50]});
    let cases = [
        Case::for_query("traverse", traversal).repeat_query(),
        Case::for_query("$reachable", json!({"type": "count", "filter": filter})),
        Case::for_query(
            "pagerank",
            json!({"type": "pagerank", "start": "r1", "direction": "both", "limit": 10_000}),
        )
        .repeat_query(),
        Case::for_query(
            "edges",
            json!({"type": "edges", "limit": 10_000, "edge_filter": {"$not": create_wide_filter()}}),
        ),
        Case::for_query(
            "order",
            json!({"type": "edges", "limit": 10_000, "order_by": {"field": "a"}}),
        )
        .repeat_query(),
        Case::for_commit(
            "delete_where",
            vec![json!({"op": "delete_where", "filter": filter, "max_rows": 10_000})],
        ),
    ];
    check_cases(json!({}), create_star(5000, json!({"a": 0})), &cases).await;
}

#[lantern_virtual_time::test]
async fn request_of_several_megabytes_stays_within_its_budgets() {
    let filter = json!({"a": {"$in": Vec::from_iter(0..500_000)}});
    let query = json!({"type": "edges", "edge_filter": filter});
    let cases = [
        Case::for_query("$in", query).with_timeout(1000),
        Case::for_query("count", json!({"type": "count", "filter": filter})).with_timeout(1000),
    ];
    check_cases(json!({}), create_star(1, json!({})), &cases).await;
}

/// Parsing takes one poll, whose length is linear in the size of the request.
#[test]
#[should_panic(expected = "known issue: ")]
fn request_of_millions_of_values_is_parsed_within_its_time_budget() {
    let filter = json!({"a": {"$in": vec!["a"; 3_000_000]}});
    let body = json!({"queries": [{"type": "count", "filter": filter}]}).to_string();
    let start_time = crate::heap::read_work_clock();
    let _request: lantern_api::QueryRequest = lantern_api::parse_request(body.as_bytes()).unwrap();
    let duration_ms = (crate::heap::read_work_clock() - start_time).as_millis();
    assert!(duration_ms < 500, "{duration_ms} ms");
    assert!(duration_ms <= 100, "known issue: parsing took {duration_ms} ms");
}
