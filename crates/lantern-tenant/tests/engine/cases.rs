//! Inputs that other databases have got wrong. Each expectation is checked before a checkpoint,
//! after it, after compaction and after a takeover.

use lantern_api::*;
use serde_json::{Value, json};

use crate::support::{Owner, get_api_error, parse, upsert};

/// Calls `check` in each storage state. The last takeover starts from the bucket alone.
pub async fn check_every_state(owner: Owner, check: impl AsyncFn(&Owner)) {
    check(&owner).await;
    let owner = owner.take_over().await;
    check(&owner).await;
    owner.tenant.checkpoint().await.unwrap();
    check(&owner).await;
    owner.tenant.compact().await.unwrap();
    check(&owner).await;
    check(&owner.take_over().await).await;
}

/// Writes one row for each member of the object `rows`.
async fn write_rows(owner: &Owner, rows: Value) {
    let rows = rows.as_object().unwrap().iter();
    owner.commit(rows.map(|(id, fields)| upsert(id, fields.clone())).collect()).await;
}

/// Also declares `point`, a Euclidean vector field of 2 dimensions.
async fn create_tenant(rows: Value) -> Owner {
    let owner = Owner::create().await;
    let schema = json!({"vectors": {"point": {"dimensions": 2, "metric": "euclidean"}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    write_rows(&owner, rows).await;
    owner
}

async fn query_rows(owner: &Owner, query: Value) -> Vec<ResultRow> {
    owner.query_one(query).await.rows.unwrap()
}

async fn query_ids(owner: &Owner, query: Value) -> Vec<String> {
    query_rows(owner, query).await.into_iter().map(|row| row.id).collect()
}

/// `expectations` pairs each filter with the ids that it matches.
async fn check_filters(rows: Value, expectations: Value) {
    check_every_state(create_tenant(rows).await, async |owner| {
        for pair in expectations.as_array().unwrap() {
            let ids = query_ids(owner, json!({"type": "scan", "filter": pair[0]})).await;
            assert_eq!(json!(ids), pair[1], "{}", pair[0]);
        }
    })
    .await;
}

fn assert_invalid(error: ApiError, expected_texts: &[&str]) {
    assert_eq!(error.code, ErrorCode::InvalidRequest, "{error}");
    assert!(expected_texts.iter().all(|text| error.message.contains(text)), "{error}");
}

fn search_vector(field: &str, value: Value, limit: usize) -> Value {
    json!({"type": "search", "vector": {"field": field, "value": value}, "limit": limit})
}

fn search_text(query: &str) -> Value {
    json!({"type": "search", "text": {"field": "body", "query": query}})
}

#[lantern_virtual_time::test]
async fn selective_filter_far_from_the_query_gives_a_full_result() {
    let owner = create_tenant(json!({})).await;
    for batch in 0..5 {
        let create_row = |index: u32| {
            let fields = match index % 4200 {
                0 => {
                    json!({"point": [9000 + index, 9000], "body": "fox and a long tail", "tag": "x"})
                }
                _ => json!({"point": [index % 250, index / 250], "body": "fox"}),
            };
            upsert(&format!("{index:05}"), fields)
        };
        owner.commit((batch * 10_000..(batch + 1) * 10_000).map(create_row).collect()).await;
    }
    check_every_state(owner, async |owner| {
        for (limit, expected_count) in [(10, 10), (20, 12)] {
            let expected: Vec<_> =
                (0..expected_count).map(|i| format!("{:05}", i * 4200)).collect();
            let vector = search_vector("point", json!([0, 0]), limit);
            let mut hybrid = vector.clone();
            hybrid["text"] = search_text("fox")["text"].take();
            let text = json!({"type": "search", "text": hybrid["text"], "limit": limit});
            for mut query in [vector, text, hybrid] {
                let request = json!({"filter": {"tag": "x"}, "queries": [query]});
                let permitted_rows = owner.query(request).await.unwrap().results.remove(0).rows;
                query["filter"] = json!({"tag": "x"});
                assert_eq!(query_ids(owner, query.clone()).await, expected, "{query}");
                let permitted_rows = permitted_rows.unwrap();
                let mut expected_rows = query_rows(owner, query.clone()).await;
                if query.get("vector").is_none() {
                    // BM25 counts only the 12 visible rows, whose texts are equal.
                    let score = permitted_rows[0].score.unwrap();
                    assert!((score - f64::ln_1p(0.5 / 12.5)).abs() < 1e-12, "{score}");
                    expected_rows.iter_mut().for_each(|row| row.score = Some(score));
                }
                assert_eq!(permitted_rows, expected_rows);
            }
        }
    })
    .await;
}

#[lantern_virtual_time::test]
async fn deleted_nearest_rows_do_not_shorten_a_result() {
    let create_row = |index| (format!("{index:03}"), json!({"point": [index, 0], "body": "fox"}));
    let owner = create_tenant((0..1000).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    owner.commit(json!([{"op": "delete_where", "filter": {"$id": {"$lt": "200"}}}])).await;
    check_every_state(owner, async |owner| {
        let expected: Vec<_> = (200..210).map(|index| index.to_string()).collect();
        assert_eq!(query_ids(owner, search_vector("point", json!([0, 0]), 10)).await, expected);
        assert_eq!(query_ids(owner, search_text("fox")).await, expected);
        assert_eq!(query_ids(owner, json!({"type": "scan", "limit": 10})).await, expected);
    })
    .await;
}

#[lantern_virtual_time::test]
async fn overwritten_row_appears_once_with_its_new_values() {
    let old_row = json!({"embedding": [1, 0], "body": "fox", "n": 1});
    let owner = create_tenant(json!({"a": old_row, "b": {"embedding": [1, 1]}})).await;
    owner.tenant.checkpoint().await.unwrap();
    write_rows(&owner, json!({"a": {"embedding": [0, 1], "body": "owl", "n": 2}})).await;
    check_every_state(owner, async |owner| {
        let rows = query_rows(owner, search_vector("embedding", json!([1, 0]), 10)).await;
        assert_eq!(rows.iter().map(|row| row.id.as_str()).collect::<Vec<_>>(), ["b", "a"]);
        assert_eq!(rows[1].distance, Some(1.0));
        assert!(query_ids(owner, search_text("fox")).await.is_empty());
        assert_eq!(owner.count_rows(json!({"n": 1})).await, 0);
        assert_eq!(owner.count_rows(json!({"n": {"$gte": 1}})).await, 1);
    })
    .await;
}

#[lantern_virtual_time::test]
async fn invalid_vectors_are_rejected_in_every_write_and_query() {
    let encode = |vector: [f32; 2]| encode_vector(&vector, VectorEncoding::Base64);
    let invalid_vectors = [
        ("embedding", json!([0, 0]), "zero"),
        ("embedding", json!([-0.0, 1e-60]), "zero"),
        ("point", encode([1.0, f32::NAN]), "index 1"),
        ("point", encode([f32::INFINITY, 1.0]), "index 0"),
        ("embedding", encode([1.0, f32::NEG_INFINITY]), "index 1"),
        ("point", json!([1, 1e39]), "index 1"),
        ("point", json!([1, "2"]), "index 1"),
        ("point", json!([1, 2, 3]), "3 dimensions"),
    ];
    let rows = json!({"zero": {"point": [0.0, 0.0]}});
    check_every_state(create_tenant(rows.clone()).await, async |owner| {
        for (field, vector, cause) in &invalid_vectors {
            let fields = json!({*field: vector});
            for operation in [
                upsert("a", fields.clone()),
                json!({"op": "patch", "id": "zero", "set": fields}),
                json!({"op": "patch_where", "filter": {"$id": "zero"}, "set": fields}),
            ] {
                let result = owner.send(json!({"operations": [operation]})).await;
                assert_invalid(get_api_error(result), &[field, cause]);
            }
            let result =
                owner.query(json!({"queries": [search_vector(field, vector.clone(), 1)]})).await;
            assert_invalid(get_api_error(result), &[field, cause]);
        }
        assert_eq!(owner.read_rows().await, rows);
        let nearest_rows = query_rows(owner, search_vector("point", json!([0, 0]), 1)).await;
        assert_eq!(nearest_rows[0].distance, Some(0.0));
    })
    .await;
}

#[lantern_virtual_time::test]
async fn deleted_and_overwritten_rows_leave_no_trace_in_scores() {
    let live_rows = json!({"a": {"body": "fox"}, "b": {"body": "owl"}});
    let expected = query_rows(&create_tenant(live_rows.clone()).await, search_text("fox")).await;
    for has_checkpoint in [false, true] {
        let owner = create_tenant(live_rows.clone()).await;
        write_rows(&owner, json!({"c": {"body": "fox"}, "d": {"body": "fox fox owl elm"}})).await;
        if has_checkpoint {
            owner.tenant.checkpoint().await.unwrap();
        }
        owner.commit(json!([{"op": "delete", "id": "c"}, upsert("d", json!({}))])).await;
        check_every_state(owner, async |owner| {
            let rows = query_rows(owner, search_text("fox")).await;
            assert_eq!(rows, expected);
            assert!((rows[0].score.unwrap() - f64::ln(2.0)).abs() < 1e-12);
        })
        .await;
    }
}

#[lantern_virtual_time::test]
async fn equal_rows_in_a_run_and_in_the_memtable_have_equal_scores() {
    let elm = json!({"body": "elm", "embedding": [0.3, 0.7], "n": 1});
    for query in [search_text("elm"), search_vector("embedding", json!([0.9, 0.1]), 10)] {
        let owner = create_tenant(json!({"b": elm, "c": {"body": "oak and ash"}})).await;
        owner.tenant.checkpoint().await.unwrap();
        write_rows(&owner, json!({"a": elm})).await;
        let expected_score = query_rows(&owner, query.clone()).await[0].score;
        check_every_state(owner, async |owner| {
            for filter in [json!({}), json!({"n": 1})] {
                let mut query = query.clone();
                query["filter"] = filter;
                let rows = query_rows(owner, query).await;
                let scores: Vec<_> = rows.iter().map(|row| (row.id.as_str(), row.score)).collect();
                assert_eq!(scores, [("a", expected_score), ("b", expected_score)]);
            }
        })
        .await;
    }
}

#[lantern_virtual_time::test]
async fn cjk_text_next_to_latin_text_is_searchable() {
    let rows = json!({"zh": {"body": "GPU加速向量检索"}, "ja": {"body": "ベクトル検索API"}, "ko": {"body": "벡터검색"}});
    check_every_state(create_tenant(rows).await, async |owner| {
        let expectations = [
            ("向量", "zh"),
            ("检索", "zh"),
            ("gpu", "zh"),
            ("速", "zh"),
            ("ベクトル", "ja"),
            ("api", "ja"),
            ("검색", "ko"),
        ];
        for (query, id) in expectations {
            assert_eq!(query_ids(owner, search_text(query)).await, [id], "{query}");
        }
    })
    .await;
}

#[lantern_virtual_time::test]
async fn integers_above_the_precision_of_f64_stay_exact() {
    let (small, large) = (9_007_199_254_740_992u64, 9_007_199_254_740_993u64);
    let rows = json!({"a": {"n": small}, "b": {"n": large}, "c": {"m": u64::MAX}, "d": {"m": i64::MIN + 1}});
    let expectations = json!([
        [{"n": {"$gt": small}}, ["b"]],
        [{"n": {"$gt": small as f64}}, ["b"]],
        [{"n": small as f64}, ["a"]],
        [{"n": {"$in": [large]}}, ["b"]],
        [{"m": {"$gt": u64::MAX - 1, "$lt": u64::MAX as f64}}, ["c"]],
        [{"m": {"$lte": i64::MIN}}, []],
    ]);
    check_filters(rows.clone(), expectations).await;
    check_every_state(create_tenant(rows.clone()).await, async |owner| {
        assert_eq!(owner.read_rows().await, rows);
        let order = json!({"field": "n", "direction": "desc"});
        assert_eq!(
            query_ids(owner, json!({"type": "scan", "order_by": order})).await,
            ["b", "a", "c", "d"]
        );
        let groups = owner.query_one(json!({"type": "count", "group_by": "n"})).await.groups;
        assert_eq!(
            json!(groups),
            json!([{"value": small, "count": 1}, {"value": large, "count": 1}])
        );
    })
    .await;
}

/// The second query of each range finds the summaries that the first one has cached.
#[lantern_virtual_time::test]
async fn wide_ranges_over_unique_values_are_exact() {
    let create_row = |index: u64| (index.to_string(), json!({"n": index * 7919 % 10_000}));
    let owner = create_tenant((0..10_000).map(create_row).collect()).await;
    check_every_state(owner, async |owner| {
        for (start, end) in [(0, 10_000), (1, 9999), (2500, 9000), (4000, 4001), (7000, 20_000)] {
            for _ in 0..2 {
                let row_count = owner.count_rows(json!({"n": {"$gte": start, "$lt": end}})).await;
                assert_eq!(row_count, end.min(10_000) - start);
            }
        }
    })
    .await;
}

#[lantern_virtual_time::test]
async fn missing_fields_and_nulls_follow_the_operator_rules() {
    let rows = json!({"a": {"n": 1}, "b": {"n": 2}, "c": {}, "d": {"n": null}});
    let expectations = json!([
        [{"n": {"$ne": 1}}, ["b", "c", "d"]],
        [{"n": {"$nin": [1, null]}}, ["b", "c"]],
        [{"n": {"$lt": 2}}, ["a"]],
        [{"$not": {"n": {"$lt": 2}}}, ["b", "c", "d"]],
        [{"n": {"$lt": "2"}}, []],
        [{"n": null}, ["d"]],
        [{"n": {"$exists": false}}, ["c"]],
    ]);
    check_filters(rows, expectations).await;
}

#[lantern_virtual_time::test]
async fn negations_on_arrays_hold_only_if_no_element_matches() {
    let rows = json!({"both": {"groups": ["a", "b"]}, "empty": {"groups": []}, "nested": {"groups": [["a"]]}});
    let expectations = json!([
        [{"groups": {"$nin": ["a"]}}, ["empty"]],
        [{"groups": {"$ne": "b"}}, ["empty", "nested"]],
        [{"groups": {"$in": ["b", "c"]}}, ["both"]],
        [{"groups": ["a", "b"]}, ["both"]],
        [{"groups": {"$exists": true}}, ["both", "empty", "nested"]],
    ]);
    check_filters(rows, expectations).await;
}

#[lantern_virtual_time::test]
async fn filters_that_select_nothing_change_nothing() {
    let rows = json!({"a": {"n": 1}, "b": {}});
    check_every_state(create_tenant(rows.clone()).await, async |owner| {
        for mut operation in
            [json!({"op": "delete_where"}), json!({"op": "patch_where", "set": {"m": 1}})]
        {
            for filter in
                [json!({"n": {"$in": []}}), json!({"$id": {"$in": []}}), json!({"document": null})]
            {
                operation["filter"] = filter;
                assert_eq!(owner.commit(json!([operation])).await.affected, [0]);
            }
            for filter in [
                json!({}),
                json!({"$and": [{}]}),
                json!({"$or": [{"n": 2}, {}]}),
                json!({"$and": []}),
            ] {
                operation["filter"] = filter;
                let body = json!({"request_id": "r", "operations": [operation]}).to_string();
                assert_invalid(
                    parse_request::<CommitRequest>(body.as_bytes()).unwrap_err(),
                    &["operations[0]"],
                );
            }
        }
        assert_eq!(owner.read_rows().await, rows);
    })
    .await;
}

#[lantern_virtual_time::test]
async fn invalid_last_operation_leaves_nothing_of_the_earlier_ones() {
    let rows = json!({"old": {"n": 1}});
    check_every_state(create_tenant(rows.clone()).await, async |owner| {
        let operations = json!([
            upsert("good", json!({"embedding": [1, 0], "body": "fox"})),
            {"op": "upsert_edge", "source": "good", "label": "cites", "target": "old"},
            {"op": "delete", "id": "old", "edges": "none"},
            upsert("bad", json!({"embedding": [1, 0, 0]})),
        ]);
        let error = get_api_error(owner.send(json!({"operations": operations})).await);
        assert_invalid(error, &["operations[3]", "embedding"]);
        assert_eq!(owner.read_rows().await, rows);
        assert_eq!(owner.query_one(json!({"type": "edges"})).await.edges, Some(Vec::new()));
        assert!(query_ids(owner, search_text("fox")).await.is_empty());
        assert!(query_ids(owner, search_vector("embedding", json!([1, 0]), 10)).await.is_empty());
    })
    .await;
}

#[lantern_virtual_time::test]
async fn pages_of_equal_sort_values_ignore_later_commits() {
    let ids = ["b", "c", "d", "e", "f", "g"];
    let rows: Value = ids.iter().map(|id| (*id, json!({"n": 5}))).collect();
    check_every_state(create_tenant(rows).await, async |owner| {
        for direction in ["asc", "desc"] {
            let order = json!({"field": "n", "direction": direction});
            let mut query = json!({"type": "scan", "order_by": order, "limit": 2});
            let mut read_ids = Vec::new();
            for page_index in 0..3 {
                let page = owner.query_one(query.clone()).await;
                read_ids.extend(page.rows.unwrap().into_iter().map(|row| row.id));
                assert_eq!(page.next_cursor.is_some(), page_index < 2);
                query["cursor"] = json!(page.next_cursor);
                owner
                    .commit(json!([upsert("a", json!({"n": 5})), {"op": "delete", "id": "f"}]))
                    .await;
            }
            assert_eq!(read_ids, ids);
            owner.commit(json!([upsert("f", json!({"n": 5})), {"op": "delete", "id": "a"}])).await;
        }
    })
    .await;
}

#[test]
fn misspelled_operators_and_keys_are_errors() {
    for (request, name) in [
        (json!({"queries": [{"type": "scan", "filter": {"n": {"$gtt": 1}}}]}), "$gtt"),
        (json!({"queries": [{"type": "scan", "filter": {"n": {"$gt": 1, "lt": 2}}}]}), "lt"),
        (json!({"queries": [{"type": "count", "filter": {"$orr": [{"n": 1}]}}]}), "$orr"),
        (json!({"queries": [{"type": "scan", "filtr": {"n": 1}}]}), "filtr"),
        (json!({"filtr": {"n": 1}, "queries": []}), "filtr"),
        (
            json!({"queries": [{"type": "search", "text": {"field": "body", "query": "", "filtr": {}}}]}),
            "filtr",
        ),
        (
            json!({"queries": [{"type": "traverse", "start": "a", "steps": [{"filtr": {}}]}]}),
            "filtr",
        ),
    ] {
        let error = parse_request::<QueryRequest>(request.to_string().as_bytes()).unwrap_err();
        assert_invalid(error, &[name]);
    }
}
