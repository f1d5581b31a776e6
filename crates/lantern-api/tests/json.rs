//! The functions on JSON text agree with the parser.

use lantern_api::*;
use proptest::prelude::*;
use serde_json::Value;

fn generate_value() -> impl Strategy<Value = Value> {
    let text = || prop_oneof![r#"[\[\]{}",:\\ é]{0,4}"#, "[$]serde_json::private::RawValue"];
    let scalar = prop_oneof![any::<Option<i64>>().prop_map_into(), text().prop_map_into()];
    scalar.prop_recursive(5, 40, 4, move |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..4).prop_map_into(),
            prop::collection::vec((text(), inner), 0..4).prop_map(Value::from_iter),
        ]
    })
}

fn quote_below(value: Value, max_depth: usize) -> Value {
    let quote = |member| quote_below(member, max_depth - 1);
    match value {
        Value::Array(_) | Value::Object(_) if max_depth == 0 => value.to_string().into(),
        Value::Array(elements) => elements.into_iter().map(quote).collect(),
        Value::Object(map) => map.into_iter().map(|(key, value)| (key, quote(value))).collect(),
        scalar => scalar,
    }
}

proptest! {
    #[test]
    fn split_items_are_the_values(first in generate_value(), second in generate_value()) {
        let array = format!(" {:#}\n", Value::from([first.clone(), second.clone()]));
        let parse = |json: &str| parse_json::<Value>(json.as_bytes()).unwrap();
        let elements = Vec::from_iter(split_json_array(&array).unwrap().into_iter().map(parse));
        prop_assert_eq!(elements, [first.clone(), second.clone()]);

        let json = Value::from_iter([("\"", first), ("a", second)]).to_string().into_bytes();
        let mut joined = Vec::new();
        write_json_object(&mut joined, split_json_object(&json).unwrap());
        prop_assert_eq!(joined, json);
    }

    #[test]
    fn only_valid_json_is_split(text in r#"[\[{]([\[\]{},:1 ]|"a"|"a":|\\|"){0,6}[\]}]"#) {
        let value = parse_json::<Value>(text.as_bytes()).unwrap_or_default();
        prop_assert_eq!(split_json_array(&text).is_some(), value.is_array());
        prop_assert_eq!(split_json_object(text.as_bytes()).is_some(), value.is_object());
        prop_assert!(quote_excessive_nesting(text.as_bytes(), 0).is_some());
    }

    #[test]
    fn excessive_nesting_becomes_a_string(value in generate_value(), max_depth in 0..5usize) {
        let expected = Some(quote_below(value.clone(), max_depth)).filter(|other| *other != value);
        prop_assert_eq!(
            quote_excessive_nesting(value.to_string().as_bytes(), max_depth),
            expected.map(|value| value.to_string().into_bytes())
        );
    }
}

#[test]
fn edited_object_keeps_its_order_and_no_duplicate_of_a_changed_key() {
    let deep_filter = format!("{}{{}}{}", r#"{"$not":"#.repeat(61), "}".repeat(61));
    let filter = format!(r#"{{"$and":[{{"a":1}}],"$not":{deep_filter},"\u0024and":[{{"b":2}}]}}"#);
    let body = format!(r#"{{"z":1,"filter":{filter},"type":2}}"#);
    let mut text = lantern_api::ObjectText::parse(body.as_bytes()).unwrap();
    text.add_filter(r#"{"c":3}"#).unwrap();
    let expected_filter = format!(r#"{{"$not":{deep_filter},"$and":[{{"c":3}},{{"b":2}}]}}"#);
    assert_eq!(text.encode(), format!(r#"{{"z":1,"type":2,"filter":{expected_filter}}}"#));
}
