//! Requests are either parsed exactly or rejected with an error that names the fault.

use lantern_api::*;
use proptest::prelude::*;
use serde_json::{Value, json};

fn parse_commit(operation: Value) -> Result<CommitRequest, ApiError> {
    parse_request(format!(r#"{{"request_id": "r", "operations": [{operation}]}}"#).as_bytes())
}

fn parse_query(query: Value) -> Result<QueryRequest, ApiError> {
    parse_request(json!({"queries": [query]}).to_string().as_bytes())
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, ApiError>, code: ErrorCode, fragment: &str) {
    let error = result.unwrap_err();
    assert_eq!(error.code, code, "{error}");
    assert!(error.message.contains(fragment), "{error}");
}

const COMMIT_BODY: &str = r#"{"request_id": "r",
  "preconditions": [{"id": "a", "version": null}, {"id": "b", "version": 3}, {"position": 4}],
  "operations": [{"op": "upsert", "id": "a", "fields": {"z": 9007199254740993, "a": [0.5]}},
    {"id": "a", "op": "patch", "set": {"n": 1}, "unset": ["z"], "create": true},
    {"op": "delete_where", "edges": "out", "filter": {"n": {"$gt": 1, "$nin": [5]}, "$id": "x"}},
    {"op": "delete_edges", "target": "a"}]}"#;

const QUERY_BODY: &str = r#"{"min_position": 1, "filter": {"$or": [{"a": null}, {"$not": {"b": {}}}]},
  "queries": [{"type": "search", "text": {"field": "t", "query": "q", "match": "all"},
    "filter": {"$reachable": {"start": {"ids": ["a"]}, "steps": [{"direction": "in"}]}}},
    {"type": "edges", "source": {"query": 0}, "target": "a", "edge_filter": {"n": 1}},
    {"type": "count", "filter": {"t": {"$match": "q"}, "a": {"$elemMatch": {"$ne": 1, "k": 2}}}},
    {"type": "scan", "order_by": {"field": "n", "direction": "desc"}}]}"#;

#[test]
fn requests_survive_a_round_trip() {
    let commit: CommitRequest = parse_request(COMMIT_BODY.as_bytes()).unwrap();
    let encoded = serde_json::to_string(&commit).unwrap();
    // Fingerprints and stored rows rely on sorted keys and exact integers.
    assert!(encoded.contains(r#"{"a":[0.5],"z":9007199254740993}"#), "{encoded}");
    assert_eq!(parse_request::<CommitRequest>(encoded.as_bytes()).unwrap(), commit);
    let query: QueryRequest = parse_request(format!("\u{feff}{QUERY_BODY}").as_bytes()).unwrap();
    assert_eq!(parse_request::<QueryRequest>(&serde_json::to_vec(&query).unwrap()).unwrap(), query);
}

#[test]
fn operator_without_its_dollar_sign_is_rejected_in_every_filter() {
    for filter in [
        json!({"$not": {"groups": {"in": ["staff"]}}}),
        json!({"$or": [{"n": 1}, {"year": {"GTE": 2020, "unit": "AD"}}]}),
        json!({"n": {"not": {"$gt": 1}}}),
        json!({"n": {"$gt": 1, "lt": 5}}),
        json!({"author": {"name": {"$in": ["a"]}}}),
        json!({"authors": [{"name": {"prefix": "a"}}]}),
        json!({"or": [{"a": 1}, {"b": 2}]}),
        json!({"and": [{"a": 1}]}),
        json!({"not": {"a": 1}}),
        json!({"body": {"match": "words"}}),
        json!({"authors": {"$elemMatch": {"rank": {"gt": 1}}}}),
        json!({"reachable": {"start": "a", "steps": [{}]}}),
        json!({"tags": {"$ne": {"$in": ["secret"]}}}),
        json!({"tags": {"$ne": {"in": ["secret"]}}}),
        json!({"tags": {"$nin": [{"$prefix": "sec"}]}}),
        json!({"$not": {"tags": {"$in": ["a", [{"prefix": "sec"}]]}}}),
        json!({"tags": {"$elemMatch": {"$nin": [{"$prefix": "sec"}]}}}),
        json!({"$not": {"tags": {"$elemMatch": {"in": ["secret"]}}}}),
        json!({"$not": {"tags": {"$elemMatch": {"$or": [{"NE": "public"}]}}}}),
        json!({"$not": {"tags": {"$elemMatch": {"not": {"$in": ["public"]}}}}}),
    ] {
        let (code, steps) = (ErrorCode::InvalidRequest, json!([{"filter": filter}]));
        let request = json!({"filter": filter, "queries": []}).to_string();
        assert_error(parse_request::<QueryRequest>(request.as_bytes()), code, "$eq");
        assert_error(parse_query(json!({"type": "count", "filter": filter})), code, "$eq");
        assert_error(parse_commit(json!({"op": "delete_where", "filter": filter})), code, "$eq");
        let reachable = json!({"$reachable": {"start": "a", "steps": steps}});
        assert_error(parse_query(json!({"type": "scan", "filter": reachable})), code, "$eq");
    }
}

#[test]
fn explicit_operator_compares_a_key_that_resembles_one_as_data() {
    for filter in [
        json!({"tags": {"$not": {"$eq": {"$in": ["secret"]}}}}),
        json!({"tags": {"$nin": [{"name": "in"}, ["$in"]], "$ne": {"name": "$in"}}}),
        json!({"names": {"$elemMatch": {"prefix": {"$in": ["Dr"]}, "not": {"$eq": true}}}}),
        json!({"prefix": "Dr"}),
    ] {
        let request = parse_query(json!({"type": "count", "filter": filter})).unwrap();
        assert_eq!(parse_request(&serde_json::to_vec(&request).unwrap()), Ok(request));
    }
}

/// The change feed has the filters that earlier releases accepted, in their normal form.
#[test]
fn normal_form_of_a_misplaced_operator_is_deserialized() {
    let filter = json!({"$not": {"tags": {"$in": [{"$prefix": "sec"}]}}});
    assert_eq!(Value::from(Filter::try_from(filter.clone()).unwrap()), filter);
}

/// Parses a request with `filter` at each location that takes a filter on rows.
fn parse_at_each_location(filter: &Value) -> Vec<Result<(), ApiError>> {
    let steps = json!([{"filter": filter}]);
    let queries = [
        json!({"type": "scan", "filter": filter}),
        json!({"type": "count", "filter": {"$or": [{"n": 1}, {"$not": filter}]}}),
        json!({"type": "search", "text": {"field": "t", "query": "q"}, "filter": filter}),
        json!({"type": "traverse", "start": "a", "steps": steps}),
        json!({"type": "scan", "filter": {"$reachable": {"start": "a", "steps": steps}}}),
    ];
    let operations = [
        json!({"op": "delete_where", "filter": filter}),
        json!({"op": "patch_where", "filter": filter, "set": {"n": 1}}),
    ];
    let request = json!({"filter": filter, "queries": []}).to_string();
    (queries.into_iter().map(|query| parse_query(query).map(drop)))
        .chain(operations.map(|operation| parse_commit(operation).map(drop)))
        .chain([parse_request::<QueryRequest>(request.as_bytes()).map(drop)])
        .collect()
}

#[test]
fn operand_that_no_id_or_version_can_match_is_rejected() {
    for (filter, fragment) in [
        (json!({"$id": 7}), "never equals 7"),
        (json!({"$id": {"$eq": null}}), "never equals null"),
        (json!({"$id": {"$ne": ["a"]}}), r#"never equals ["a"]"#),
        (json!({"$id": {"$in": ["a", true]}}), "never equals true"),
        (json!({"$id": {"$nin": [0, 1, 2]}}), "never equals 0"),
        (json!({"$id": {"$nin": [{"id": "a"}]}}), r#"never equals {"id":"a"}"#),
        (json!({"$id": {"$ne": "x".repeat(limits::MAX_ID_BYTES + 1)}}), "never equals \"xxx"),
        (json!({"$id": {"$not": {"$lt": 5}}}), "compared with 5"),
        (json!({"$id": {"$gte": false}}), "compared with false"),
        (json!({"$id": {"$match": "a"}}), "not $id"),
        (json!({"$id": {"$elemMatch": {"$eq": "a"}}}), "cannot use $id"),
        (json!({"$version": "7"}), r#"never equals "7""#),
        (json!({"$version": {"$ne": null}}), "never equals null"),
        (json!({"$version": {"$in": [1, 1.5]}}), "never equals 1.5"),
        (json!({"$version": {"$nin": [-1]}}), "never equals -1"),
        (json!({"$version": {"$gt": "7"}}), r#"compared with "7""#),
        (json!({"$version": {"$lte": true}}), "compared with true"),
        (json!({"$version": {"$prefix": "7"}}), r#"prefix "7""#),
        (json!({"$version": {"$match": "7"}}), "not $version"),
        (json!({"$version": {"$elemMatch": {"$eq": 7}}}), "cannot use $version"),
    ] {
        for result in parse_at_each_location(&filter) {
            assert_error(result, ErrorCode::InvalidRequest, fragment);
        }
    }
}

#[test]
fn operand_that_an_id_or_version_can_match_is_accepted() {
    let longest_id = "x".repeat(limits::MAX_ID_BYTES);
    for filter in [
        json!({"$id": {"$in": [], "$nin": ["", "7", longest_id], "$exists": true}}),
        json!({"$id": {"$prefix": "a", "$lt": format!("{longest_id}x")}}),
        json!({"$version": {"$in": [0, 7.0, u64::MAX], "$gt": -1, "$lt": 7.5, "$exists": false}}),
    ] {
        parse_at_each_location(&filter).into_iter().for_each(Result::unwrap);
    }
}

#[test]
fn edge_filter_has_no_system_field() {
    for name in ["$id", "$version", "$source", "$label", "$target"] {
        let query = json!({"type": "edges", "edge_filter": {name: {"$nin": [1]}}});
        assert_error(parse_query(query), ErrorCode::InvalidRequest, name);
    }
}

#[test]
fn null_is_rejected_where_an_absent_key_matches_everything() {
    let code = ErrorCode::InvalidRequest;
    let body = br#"{"filter": null, "queries": []}"#;
    assert_error(parse_request::<QueryRequest>(body), code, "filter: the value is null");
    let traversal = |key: &str| json!({"start": "a", "steps": [{key: null}]});
    for (key, query) in [
        ("filter", json!({"type": "scan", "filter": null})),
        ("filter", json!({"type": "count", "filter": null})),
        ("filter", json!({"type": "search", "text": {"field": "t", "query": "q"}, "filter": null})),
        ("filter", json!({"type": "traverse", "start": "a", "steps": [{"filter": null}]})),
        ("filter", json!({"type": "scan", "filter": {"$reachable": traversal("filter")}})),
        ("label", json!({"type": "scan", "filter": {"$reachable": traversal("label")}})),
        ("source", json!({"type": "edges", "source": null})),
        ("target", json!({"type": "edges", "target": null})),
        ("label", json!({"type": "edges", "label": null})),
    ] {
        assert_error(parse_query(query), code, &format!("{key}: the value is null"));
    }
    for key in ["source", "label", "target"] {
        let mut deletion = json!({"op": "delete_edges", "source": "a", "target": "b"});
        deletion[key] = Value::Null;
        assert_error(parse_commit(deletion), code, &format!("{key}: the value is null"));
    }
}

/// Stored request fingerprints hash this form, so a change would break the replay of request ids.
#[test]
fn filters_keep_their_normal_form() {
    for (filter, expected) in [
        (json!({"g": {"$eq": {"in": ["a"]}}}), json!({"g": {"$eq": {"in": ["a"]}}})),
        (json!({"g": {"$in": [{"gt": 1}]}}), json!({"g": {"$in": [{"gt": 1}]}})),
        (json!({"author": {"name": "a"}}), json!({"author": {"$eq": {"name": "a"}}})),
        (json!({"not": {"$ne": 1}}), json!({"$not": {"not": {"$eq": 1}}})),
        (json!({"in": 1, "or": [2]}), json!({"$and": [{"in": {"$eq": 1}}, {"or": {"$eq": [2]}}]})),
    ] {
        assert_eq!(Value::from(Filter::try_from(filter).unwrap()), expected);
    }
}

#[test]
fn only_id_and_version_are_field_names_with_a_dollar_sign() {
    let create_queries = |name: &str| {
        let (text, limit_per) =
            (json!({"field": "t", "query": "q"}), json!({"field": name, "limit": 1}));
        [
            json!({"type": "scan", "filter": {name: {"$exists": true}}}),
            json!({"type": "scan", "order_by": {"field": name}}),
            json!({"type": "count", "group_by": name}),
            json!({"type": "search", "text": text, "limit_per": limit_per}),
            json!({"type": "search", "text": text, "select": [name]}),
            json!({"type": "scan", "select": [name]}),
            json!({"type": "get", "ids": [], "select": [name]}),
            json!({"type": "traverse", "start": "a", "steps": [{}], "select": [name]}),
        ]
    };
    for query in ["$id", "$version", "source.$oid"].into_iter().flat_map(create_queries) {
        parse_query(query).unwrap();
    }
    for name in ["$score", "$id.x", "$Version", "$"] {
        for query in create_queries(name) {
            assert_error(parse_query(query), ErrorCode::InvalidRequest, name);
        }
    }
    for name in ["$version", "$inc"] {
        let patch = json!({"op": "patch", "id": "a", "set": {name: 1}});
        assert_error(parse_commit(patch), ErrorCode::InvalidRequest, name);
    }
}

#[test]
fn invalid_requests_name_the_fault() {
    let code = ErrorCode::InvalidRequest;
    assert_error(parse_query(json!({"type": "scan", "filtr": {}})), code, "filtr");
    assert_error(parse_query(json!({"type": "scan", "filter": {"n": {"$gtt": 1}}})), code, "$gtt");
    assert_error(parse_query(json!({"type": "scan", "filter": {"$or": []}})), code, "$or");
    assert_error(parse_query(json!({"type": "scan", "limit": "ten"})), code, "limit");
    assert_error(parse_query(json!({"type": "edges", "source": {"query": 0}})), code, "earlier");
    assert_error(parse_query(json!({"type": "search"})), code, "queries[0]");
    assert_error(parse_commit(json!({"op": "insert"})), code, "insert");
    assert_error(parse_commit(json!({"op": "delete", "id": 7})), code, "id");
    assert_error(parse_commit(json!({"op": "delete_edges", "label": "a"})), code, "source");
    for filter in [json!({}), json!({"$and": [{}]}), json!({"a": 1, "$not": {"$or": [{}]}})] {
        assert_error(parse_commit(json!({"op": "delete_where", "filter": filter})), code, "{}");
    }
    let body = br#"{"request_id": "r", "operations": [], "preconditions": [{"id": "a"}]}"#;
    assert_error(parse_request::<CommitRequest>(body), code, "version");
}

#[test]
fn limits_are_enforced_at_their_boundary() {
    let code = ErrorCode::LimitExceeded;
    let delete_row = |length| parse_commit(json!({"op": "delete", "id": "x".repeat(length)}));
    assert!(delete_row(512).is_ok());
    assert_error(delete_row(513), code, "513");
    assert_error(parse_query(json!({"type": "scan", "limit": 10_001})), code, "limit");
    let steps = json!([{"max_depth": 8}, {}]);
    assert_error(
        parse_query(json!({"type": "traverse", "start": "a", "steps": steps})),
        code,
        "hop",
    );
    let upsert_nested = |depth| {
        let value = (0..depth).fold(json!("[[\"[["), |value, _| json!([value]));
        parse_commit(json!({"op": "upsert", "id": "a", "fields": {"a": value}}))
    };
    assert!(upsert_nested(60).is_ok());
    assert_error(upsert_nested(61), code, "depth");
}

#[test]
fn filters_on_text_elements_and_edges_are_limited() {
    let parse_filter = |filter| parse_query(json!({"type": "count", "filter": filter}));
    assert!(parse_filter(json!({"t": {"$match": "x".repeat(4096)}})).is_ok());
    assert_error(
        parse_filter(json!({"t": {"$match": "x".repeat(4097)}})),
        ErrorCode::LimitExceeded,
        "$match",
    );
    for (filter, code, fragment) in [
        (json!({"$id": "a"}), ErrorCode::InvalidRequest, "cannot use $id"),
        (json!({"t": {"$match": "q"}}), ErrorCode::InvalidRequest, "cannot use $match"),
        (json!(null), ErrorCode::InvalidRequest, "null"),
        (json!({"$or": vec![json!({"n": 1}); 256]}), ErrorCode::LimitExceeded, "operator count"),
    ] {
        assert_error(parse_filter(json!({"a": {"$elemMatch": filter}})), code, fragment);
        assert_error(parse_query(json!({"type": "edges", "edge_filter": filter})), code, fragment);
        let reachable = json!({"start": "a", "steps": [{"edge_filter": filter}]});
        assert_error(parse_filter(json!({"$reachable": reachable})), code, fragment);
    }
}

#[test]
fn multi_tenant_requests_are_checked() {
    use ErrorCode::{InvalidRequest, LimitExceeded};
    let names = Vec::from_iter((0..17).map(|index| json!({"name": format!("t{index}")})));
    let text = json!({"field": "t", "query": "q"});
    let reachable = json!({"$reachable": {"start": "a", "steps": [{}]}});
    for (key, value, code, fragment) in [
        ("tenants", json!([]), InvalidRequest, "tenants"),
        ("tenants", json!(names), LimitExceeded, "17"),
        ("tenants", json!([names[0], names[0]]), InvalidRequest, "twice"),
        ("tenants", json!([{"name": "t", "filter": null}]), InvalidRequest, "filter"),
        ("tenants", json!([{"name": "t", "filter": {"$id": 1}}]), InvalidRequest, "tenants[0]"),
        ("queries", json!([{"type": "count"}]), InvalidRequest, "only searches"),
        ("queries", json!([{"type": "search"}]), InvalidRequest, "queries[0]"),
        (
            "queries",
            json!([{"type": "search", "vector": {"field": "v", "id": "a"}}]),
            InvalidRequest,
            "vector.id",
        ),
        (
            "queries",
            json!([{"type": "search", "text": text, "filter": reachable}]),
            InvalidRequest,
            "$reachable",
        ),
        ("filter", json!({}), InvalidRequest, "filter"),
    ] {
        let request = json!({"tenants": names[..16], "queries": [], key: value}).to_string();
        assert_error(parse_request::<MultiTenantRequest>(request.as_bytes()), code, fragment);
    }
}

#[test]
fn graph_options_are_checked() {
    for (query, key) in [
        (json!({"type": "edges", "order_by": {"field": "$id"}}), "order_by.field"),
        (json!({"type": "traverse", "start": "a", "steps": [{}], "target": null}), "target"),
        (
            json!({"type": "traverse", "start": "a", "steps": [{}], "target": {"query": 0}}),
            "target",
        ),
        (json!({"type": "pagerank"}), "start"),
        (json!({"type": "pagerank", "start": "a", "weight": "$version"}), "weight"),
        (json!({"type": "pagerank", "start": "a", "max_error": 0}), "max_error"),
        (json!({"type": "pagerank", "start": "a", "edge_filter": {"$id": "a"}}), "edge_filter"),
    ] {
        assert_error(parse_query(query), ErrorCode::InvalidRequest, key);
    }
}

#[test]
fn search_options_and_field_updates_are_checked() {
    use ErrorCode::{InvalidRequest, LimitExceeded};
    for (key, value, code) in [
        ("offset", json!(9991), LimitExceeded),
        ("offset", json!(u64::MAX), LimitExceeded),
        ("text", json!({"fields": {"t": 1, "u": 1}, "query": "q".repeat(32_769)}), LimitExceeded),
        ("vector", json!({"field": "v"}), InvalidRequest),
        ("vector", json!({"field": "v", "id": "a", "value": [1]}), InvalidRequest),
        ("boost", json!({"field": "n", "origin": 0, "half_life": 0}), InvalidRequest),
        ("boost", json!({"field": "n"}), InvalidRequest),
        ("boost", json!({"field": "n", "function": "sqrt"}), InvalidRequest),
        ("boost", json!({"field": "n", "function": "log1p", "weight": -1}), InvalidRequest),
        ("boost", json!([{"field": "n", "function": "log1p", "half_life": 1}]), InvalidRequest),
        ("boost", json!({"field": "n", "origin": 0, "half_life": 1, "weight": 2}), InvalidRequest),
        ("boost", json!(vec![json!({"field": "n", "function": "log1p"}); 9]), LimitExceeded),
        ("boost", json!("n"), InvalidRequest),
        ("diversify", json!({"field": "v", "lambda": 1.5}), InvalidRequest),
        ("diversify", json!({"field": "v", "candidates": 1001}), LimitExceeded),
        ("snippets", json!({"fields": ["t"], "length": 10_001}), LimitExceeded),
    ] {
        let search = json!({"type": "search", "text": {"field": "t", "query": "q"}, key: value});
        assert_error(parse_query(search), code, key);
    }
    for (key, value, code, fragment) in [
        ("increment", json!({"m": "1"}), InvalidRequest, "increment.m"),
        ("increment", json!({"n": 1}), InvalidRequest, "two keys"),
        ("add", json!({"$id": []}), InvalidRequest, "$id"),
        ("remove", json!({"m": vec![0; 10_001]}), LimitExceeded, "10001"),
    ] {
        let patch = json!({"op": "patch", "id": "a", "unset": ["n"], key: value});
        assert_error(parse_commit(patch), code, fragment);
    }
}

#[test]
fn invalid_vectors_name_the_field_and_the_index() {
    let field = VectorField { dimensions: 2, metric: Metric::Cosine, vector_type: VectorType::F32 };
    let code = ErrorCode::InvalidRequest;
    let not_finite = encode_vector(&[1.0, f32::NAN], VectorEncoding::Base64);
    assert_error(field.decode_vector("v", &not_finite), code, "\"v\": index 1");
    assert_error(field.decode_vector("v", &json!([1e39, 0])), code, "\"v\": index 0");
    assert_error(field.decode_vector("v", &json!([0, -0.0])), code, "zero vector");
    assert_error(field.decode_vector("v", &json!([1])), code, "1 dimensions");
    assert_error(field.decode_vector("v", &json!("AAA=")), code, "multiple of 4");
}

proptest! {
    #[test]
    fn vectors_read_back_exactly(bits in prop::collection::vec(any::<u32>(), 0..40)) {
        let vector: Vec<f32> = bits.into_iter().map(f32::from_bits).filter(|x| x.is_finite()).collect();
        for encoding in [VectorEncoding::Array, VectorEncoding::Base64] {
            let value = serde_json::from_str(&encode_vector(&vector, encoding).to_string()).unwrap();
            prop_assert_eq!(&decode_vector("v", &value).unwrap(), &vector);
        }
    }

    #[test]
    fn mutated_bodies_are_rejected_or_round_trip(index in any::<prop::sample::Index>(), byte: u8) {
        fn check_mutation<T>(body: &str, index: prop::sample::Index, byte: u8)
        where
            T: serde::de::DeserializeOwned + serde::Serialize + Validate + PartialEq + std::fmt::Debug,
        {
            let mut body = body.as_bytes().to_vec();
            *index.get_mut(&mut body) = byte;
            match parse_request::<T>(&body) {
                Ok(request) => {
                    assert_eq!(parse_request(&serde_json::to_vec(&request).unwrap()), Ok(request));
                }
                Err(error) => assert_eq!(error.outcome, Outcome::Refused),
            }
        }
        check_mutation::<CommitRequest>(COMMIT_BODY, index, byte);
        check_mutation::<QueryRequest>(QUERY_BODY, index, byte);
    }
}
