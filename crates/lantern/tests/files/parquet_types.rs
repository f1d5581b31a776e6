//! The Arrow types of Parquet columns.

use serde_json::json;

use crate::{assert_error_contains, import_rows, start_cluster};

#[tokio::test]
async fn arrow_types_keep_their_values() {
    let cluster = start_cluster().await;
    let expected = json!({"123e4567-e89b-12d3-a456-426614174000": {
        "binary": "café", "bool8": true, "category": "a", "date32": "2024-03-04",
        "date64": "2024-03-04", "decimal": 19.9, "decimal256": 9007199254740993u64,
        "duration": "PT90S", "fixed_binary": "DE", "fixed_list": [1, 2], "float16": 0.5,
        "float32": 0.1, "json": {"a": [1, null]}, "large_list": ["a", null], "map": {"1": "a"},
        "string_view": "a", "struct": {"name": "a", "price": 1.5}, "time": "05:06:07",
        "timestamp": "2024-03-04T05:06:07", "timestamp_tokyo": "2024-03-04T14:06:07+09:00",
        "uint64": u64::MAX,
    }});
    assert_eq!(import_rows(&cluster, "fixtures/types.parquet").await, Ok(expected));
    let expected = json!({"1": {"value": "9999-03-04T05:06:07"}});
    assert_eq!(import_rows(&cluster, "fixtures/int96.parquet").await, Ok(expected));
}

#[tokio::test]
async fn nested_int96_timestamps_do_not_overflow() {
    let time = "9999-03-04T05:06:07";
    let expected = json!({"1": {"struct": {"count": 1, "times": [time]}, "map": {"a": time}}});
    assert_eq!(
        import_rows(&start_cluster().await, "fixtures/nested-int96.parquet").await,
        Ok(expected)
    );
}

#[tokio::test]
async fn a_value_without_a_json_equivalent_needs_a_column_type() {
    let cluster = start_cluster().await;
    for (name, column_type, expected) in [
        ("decimal", "value=string", json!({"value": "1234567890123456.78"})),
        ("decimal", "value=number", json!({"value": 1234567890123456.8})),
        ("large-json-integer", "value=string", json!({"value": "[18446744073709551617]"})),
        ("binary", "value=hex", json!({"value": "ff00"})),
        ("infinity", "value=string", json!({"value": "inf"})),
        ("interval", "value=skip", json!({})),
        ("period", "value=skip", json!({})),
        ("variant", "value=skip", json!({})),
    ] {
        let path = format!("fixtures/{name}.parquet");
        assert_error_contains(
            import_rows(&cluster, &path).await,
            &["column \"value\"", column_type],
        );
        let rows = import_rows(&cluster, &format!("--column-type {column_type} {path}")).await;
        assert_eq!(rows, Ok(json!({"1": expected})), "{name}");
    }
}

#[tokio::test]
async fn row_groups_are_read_although_the_footer_counts_no_rows() {
    let rows = import_rows(&start_cluster().await, "fixtures/zero-row-count.parquet").await;
    assert_eq!(rows, Ok(json!({"1": {}})));
}
