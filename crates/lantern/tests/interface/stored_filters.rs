//! The Rust client parses every filter of the change feed.

use lantern_api::{ChangePage, Filter, Operation, Resolution, parse_response};
use serde_json::{Value, json};

#[test]
fn a_change_page_with_a_filter_of_an_earlier_version_is_parsed() {
    let parse_page = |key: &str| {
        let filter = json!({"tags": {"$elemMatch": {key: {"$in": ["draft"]}}}});
        let operation = json!({"op": "delete_where", "filter": filter});
        serde_json::from_value::<ChangePage>(json!({"position": 2, "changes": [{
            "position": 2,
            "time": "2027-01-01T00:00:00Z",
            "operations": [],
            "resolutions": [{"operation": operation, "start": 0, "end": 0}],
        }]}))
    };
    parse_page("$not").unwrap();
    parse_page("not").expect("the page is rejected");
}

fn repeat_through_feed(operation: &Operation) -> Operation {
    let json =
        serde_json::to_string(&Resolution { operation: operation.clone(), start: 0, end: 0 });
    serde_json::from_str::<Resolution>(&json.unwrap()).unwrap().operation
}

#[test]
fn filter_of_a_resolution_is_parsed_unchanged() {
    let step =
        json!({"label": "cites", "filter": {"$id": "a"}, "edge_filter": {"weight": {"$ne": 1}}});
    let filter = json!({"$or": [
        {"tags": {"$elemMatch": {"$gt": 1, "$not": {"$in": [2]}, "name": {"$exists": false}}}},
        {"body": {"$match": "log", "$eq": {"$not": 1}}},
        {"$reachable": {"start": ["a"], "steps": [step]}},
        // Releases up to 0.3.0 accepted these operands.
        {"$id": {"$nin": [0, 1], "$gt": 2}, "$version": {"$ne": "3", "$prefix": "4"}},
    ]});
    for operation in [
        json!({"op": "delete_where", "filter": filter}),
        json!({"op": "patch_where", "filter": filter, "set": {"a": 1}}),
    ] {
        let operation: Operation = serde_json::from_value(operation).unwrap();
        assert_eq!(repeat_through_feed(&operation), operation);
    }
}

/// Returns the terms of the conjunction `filter`, independent of their order and grouping.
fn list_terms(filter: &Filter) -> Vec<String> {
    let mut terms = match filter {
        Filter::And(members) => members.iter().flat_map(list_terms).collect(),
        Filter::Not(negated) => vec![format!("not({})", list_terms(negated).join(","))],
        other => vec![Value::from(other.clone()).to_string()],
    };
    terms.sort();
    terms
}

#[test]
fn deeply_nested_filter_of_a_resolution_keeps_its_terms() {
    let mut filter = json!({"year": 0});
    for year in 0..50 {
        filter =
            json!({"$not": filter, "year": {"$ne": year, "$gt": 1}, "title": {"$exists": false}});
    }
    let operation =
        serde_json::from_value(json!({"op": "delete_where", "filter": filter})).unwrap();
    let Operation::DeleteWhere(delete) = repeat_through_feed(&operation) else { unreachable!() };
    assert_eq!(list_terms(&delete.filter), list_terms(&filter.try_into().unwrap()));
}

#[test]
fn deep_normal_form_of_an_earlier_build_is_parsed() {
    let filter =
        (0..50).fold(json!({"year": 0}), |filter, year| json!({"$not": filter, "year": year}));
    let filter = Filter::try_from(filter).unwrap();
    let normal_form = Value::from(filter.clone());
    let json =
        json!({"operation": {"op": "delete_where", "filter": normal_form}, "start": 0, "end": 0});
    let resolution: Resolution = parse_response(json.to_string().as_bytes()).unwrap();
    let Operation::DeleteWhere(delete) = resolution.operation else { unreachable!() };
    assert_eq!(list_terms(&delete.filter), list_terms(&filter));
}

#[test]
fn stored_filter_is_parsed_up_to_its_depth_limit() {
    for (negation_count, is_accepted) in [(253, true), (254, false), (100_000, false)] {
        let filter = r#"{"$not":"#.repeat(negation_count) + "{}" + &"}".repeat(negation_count);
        let json = format!(
            r#"{{"operation":{{"op":"delete_where","filter":{filter}}},"start":0,"end":0}}"#
        );
        assert_eq!(parse_response::<Resolution>(json.as_bytes()).is_ok(), is_accepted);
    }
}
