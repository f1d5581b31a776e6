use std::cmp::Ordering;
use std::ops::Bound;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use proptest::prelude::*;
use serde_json::{Map, Number, Value, json};

use super::*;

fn generate_number() -> impl Strategy<Value = Value> + Clone {
    let boundaries =
        vec![0, 1 << 53, -(1 << 53), i64::MAX.into(), i64::MIN.into(), u64::MAX.into()];
    let near_boundary = (prop::sample::select::<i128>(boundaries), -3..3i128, any::<bool>());
    prop_oneof![
        3 => near_boundary.prop_map(|(boundary, offset, as_float)| {
            let integer = Number::from_i128(boundary + offset).filter(|_| !as_float);
            integer.map_or(json!((boundary + offset) as f64), Value::Number)
        }),
        1 => prop::sample::select(vec![-0.0, 0.5, -0.5, 1e300, -1e300, 5e-324]).prop_map(Value::from),
    ]
}

fn generate_string() -> impl Strategy<Value = String> + Clone {
    let padding = prop::sample::select(vec![0, 0, 6, STRING_PREFIX_BYTES - 1, STRING_PREFIX_BYTES]);
    (padding, "[a\\x00é\"]{0,2}").prop_map(|(length, suffix)| "p".repeat(length) + &suffix)
}

fn generate_value() -> impl Strategy<Value = Value> + Clone {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        generate_number(),
        generate_string().prop_map(Value::from),
        generate_string().prop_map(Value::from),
    ];
    let nest = |inner: BoxedStrategy<Value>| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..3).prop_map(Value::from),
            generate_object(inner).prop_map(Value::from),
        ]
    };
    scalar.prop_recursive(2, 6, 2, nest).boxed()
}

fn generate_object(
    value: impl Strategy<Value = Value>,
) -> impl Strategy<Value = Map<String, Value>> {
    prop::collection::vec(("a|b|a\\.b|", value), 0..3).prop_map(Map::from_iter)
}

fn generate_condition() -> impl Strategy<Value = Condition> {
    prop_oneof![
        Just(Condition::for_presence()),
        prop::collection::vec(generate_value(), 0..4).prop_map(|list| Condition::for_values(&list)),
        generate_string().prop_map(|prefix| Condition::for_prefix(&prefix)),
        (generate_value(), any::<[bool; 2]>()).prop_map(|(value, [is_lower, is_inclusive])| {
            let bound =
                if is_inclusive { Bound::Included(&value) } else { Bound::Excluded(&value) };
            if is_lower {
                Condition::for_lower_bound(bound)
            } else {
                Condition::for_upper_bound(bound)
            }
        }),
    ]
}

fn compare_numbers(left: &Number, right: &Number) -> Ordering {
    let (left_float, right_float) = (left.as_f64().unwrap(), right.as_f64().unwrap());
    let get_integer = |number: &Number, float: f64| number.as_i128().unwrap_or(float as i128);
    let compare_integers = || get_integer(left, left_float).cmp(&get_integer(right, right_float));
    left_float.partial_cmp(&right_float).unwrap().then_with(compare_integers)
}

fn build_dictionary(rows: &[Map<String, Value>]) -> (Vec<RowKeys>, Vec<Block>) {
    let extract = |row| RowKeys::extract(&serde_json::to_vec(row).unwrap(), 1, []).unwrap();
    let row_keys: Vec<_> = rows.iter().map(extract).collect();
    let mut builder = DictionaryBuilder::default();
    for (ordinal, keys) in row_keys.iter().enumerate().rev() {
        builder.add_row(ordinal as u32, keys);
    }
    let blocks = builder.finish(rows.len());
    (row_keys, blocks)
}

fn find_rows(blocks: &[Block], path: &[u8], ranges: &KeyRanges, row_count: usize) -> FixedBitSet {
    let separators: Vec<_> = blocks.iter().map(|block| block.separator.clone()).collect();
    let mut rows = FixedBitSet::with_capacity(row_count);
    for range in ranges.as_slice().iter().map(|range| range.prepend_path(path)) {
        for block in &blocks[find_blocks(&separators, &range)] {
            BlockCursor::new(Bytes::from(block.bytes.clone()))
                .insert_ranges(std::slice::from_ref(&range), &mut rows)
                .unwrap();
        }
    }
    rows
}

proptest! {
    #[test]
    fn encoded_numbers_keep_their_exact_order(left in generate_number(), right in generate_number()) {
        let expected = compare_numbers(left.as_number().unwrap(), right.as_number().unwrap());
        let encoded = encode_exact_value(&left).unwrap();
        prop_assert_eq!(encoded.cmp(&encode_exact_value(&right).unwrap()), expected);
        let decoded = decode_value(&encoded).unwrap();
        prop_assert!(compare_numbers(decoded.as_number().unwrap(), left.as_number().unwrap()).is_eq());
    }

    #[test]
    fn dictionary_and_row_keys_agree_with_the_exact_test(
        rows in prop::collection::vec(generate_object(generate_value()), 0..150),
        conditions in prop::collection::vec(("a|b|a\\.b|a\\.|\\.a", generate_condition()), 10),
    ) {
        let (row_keys, blocks) = build_dictionary(&rows);
        for (path, condition) in conditions {
            let encoded_path = encode_path(&path);
            let certain = find_rows(&blocks, &encoded_path, &condition.certain, rows.len());
            let uncertain = find_rows(&blocks, &encoded_path, &condition.uncertain, rows.len());
            for (ordinal, row) in rows.iter().enumerate() {
                let values = collect_path_values(row, &path);
                let expected = values.iter().any(|value| condition.matches_value(value));
                let actual = certain[ordinal] || (uncertain[ordinal] && expected);
                prop_assert_eq!(actual, expected, "{:?} at {:?}: {:?}", row, path, condition);
                let mut indexed_values = row_keys[ordinal].get_values(&encoded_path);
                prop_assert_eq!(indexed_values.any(|value| condition.certain.contains(value)), certain[ordinal]);
            }
        }
    }

    #[test]
    fn mutated_blocks_never_yield_an_ordinal_out_of_range(
        rows in prop::collection::vec(generate_object(generate_value()), 20..60),
        mutations in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        for Block { mut bytes, .. } in build_dictionary(&rows).1 {
            for (index, byte) in &mutations {
                *index.get_mut(&mut bytes) = *byte;
            }
            let mut cursor = BlockCursor::new(bytes.into());
            while let Ok(true) = cursor.advance() {
                let mut ordinals = Vec::new();
                let visited = cursor.get_postings().for_each(rows.len(), |found| ordinals.push(found));
                prop_assert!(ordinals.iter().all(|&ordinal| (ordinal as usize) < rows.len()));
                let inserted = cursor.get_postings().insert_into(&mut FixedBitSet::with_capacity(rows.len()));
                prop_assert_eq!(visited.is_ok(), inserted.is_ok());
            }
        }
    }
}

#[test]
fn long_strings_and_paths_give_bounded_keys() {
    let row = json!({"b".repeat(MAX_PATH_BYTES): "x".repeat(9_000), "n".repeat(9_000): {"a": 1}});
    let keys = RowKeys::extract(&serde_json::to_vec(&row).unwrap(), 1, [7]).unwrap();
    let key_lengths: Vec<_> = keys.iter().map(|(path, value)| path.len() + value.len()).collect();
    assert_eq!(key_lengths, [162, 247, 6, 4]);
    assert_eq!(keys.get_values(&encode_vector_path(7)).count(), 1);
}

#[test]
fn timestamps_are_encoded_in_utc_and_other_strings_as_written() {
    let normalize = |text: &str| decode_value(&encode_exact_value(&json!(text)).unwrap()).unwrap();
    for (text, expected) in [
        ("2024-03-04 05:06:07+00", "2024-03-04T05:06:07"),
        ("2024-03-04t05:06:07,1234567890z", "2024-03-04T05:06:07.123456789"),
        ("2024-03-01T01:00+0900", "2024-02-29T16:00:00"),
        ("1900-03-01 01:00:00 +09:18:59", "1900-02-28T15:41:01"),
        ("2023-12-31T19:00:00.000-05:00", "2024-01-01"),
        ("2024-01-01T00:00:00.5+05:45", "2023-12-31T18:15:00.5"),
        ("2016-12-31 23:59:60 UTC", "2017-01-01"),
        ("2024-03-04 05", "2024-03-04T05:00:00"),
    ] {
        assert_eq!(normalize(text), expected);
    }
    for text in [
        "2024-03",
        "2023-02-29T05:00Z",
        "2024-03-04T24:00Z",
        "2024-03-04 12-05",
        "2024-03-04T05:06:07.Z",
        "2024-03-04T05:06:07Z notes",
        "9999-12-31T23:59:59-05:00",
    ] {
        assert_eq!(normalize(text), text);
    }
}

#[test]
fn fields_that_are_no_object_are_an_error() {
    assert!(RowKeys::extract(b"[1]", 1, []).is_err());
    assert!(RowKeys::extract(b"{\"a\":", 1, []).is_err());
}

#[test]
fn objects_in_a_long_array_share_their_path_and_their_equal_keys() {
    let elements: Vec<_> = (0..2500).map(|index| json!({"a": index % 2})).collect();
    let row = serde_json::to_vec(&json!({"k".repeat(150): elements})).unwrap();
    let keys = RowKeys::extract(&row, 1, []).unwrap();
    // The presence marker, 0 and 1.
    assert_eq!(keys.get_values(&encode_path(&format!("{}.a", "k".repeat(150)))).count(), 3);
    assert!(keys.get_memory_bytes() < 1024, "{}", keys.get_memory_bytes());
}

#[test]
fn array_operand_verifies_only_rows_that_have_its_first_scalar() {
    let condition = Condition::for_values(&[json!([[1], "2024-03-04", 7, 8])]);
    let expected = KeyRange::cover_value(encode_indexed_value(&json!(7)).unwrap());
    assert_eq!(condition.uncertain.as_slice(), [expected]);
}
