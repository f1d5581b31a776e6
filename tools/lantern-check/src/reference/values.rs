//! Paths into JSON values, their order, and the filter conditions on them.

use std::cmp::Ordering;

use lantern_api::{Comparison, Condition, Fields};
use serde_json::{Number, Value};

use super::timestamp::convert_to_utc;

/// Every value whose object keys, joined by dots, spell `path`. An array contributes itself and
/// its elements at any depth.
pub(super) fn collect_values<'a>(fields: &'a Fields, path: &str) -> Vec<&'a Value> {
    fn visit_value<'a>(value: &'a Value, value_path: &str, path: &str, found: &mut Vec<&'a Value>) {
        if value_path == path {
            found.push(value);
        }
        match value {
            Value::Array(elements) => {
                elements.iter().for_each(|element| visit_value(element, value_path, path, found));
            }
            Value::Object(entries) => {
                for (key, child) in entries {
                    visit_value(child, &format!("{value_path}.{key}"), path, found);
                }
            }
            _ => {}
        }
    }
    let mut found = Vec::new();
    for (key, value) in fields.iter().filter(|(key, _)| path.starts_with(key.as_str())) {
        visit_value(value, key, path, &mut found);
    }
    found
}

/// The distinct scalars among `values`, in ascending order.
pub(super) fn sort_scalars(values: Vec<&Value>) -> Vec<Value> {
    let is_scalar = |value: &&Value| !value.is_array() && !value.is_object();
    let mut scalars: Vec<Value> = values.into_iter().filter(is_scalar).cloned().collect();
    scalars.sort_by(compare_scalars);
    scalars.dedup_by(|left, right| are_equal(left, right));
    scalars
}

/// The order `null < false < true < numbers < strings`. A timestamp sorts as its spelling in UTC.
pub(super) fn compare_scalars(left: &Value, right: &Value) -> Ordering {
    let get_rank = |value: &Value| match value {
        Value::Null => 0,
        Value::Bool(_) => 1,
        Value::Number(_) => 2,
        _ => 3,
    };
    compare_same_type(left, right).unwrap_or_else(|| get_rank(left).cmp(&get_rank(right)))
}

fn compare_same_type(left: &Value, right: &Value) -> Option<Ordering> {
    match (left, right) {
        (Value::Bool(left), Value::Bool(right)) => Some(left.cmp(right)),
        (Value::String(left), Value::String(right)) => {
            let (left_utc, right_utc) = (convert_to_utc(left), convert_to_utc(right));
            Some(left_utc.as_ref().unwrap_or(left).cmp(right_utc.as_ref().unwrap_or(right)))
        }
        (Value::Number(left), Value::Number(right)) => {
            // Numbers that round to one f64 can differ only if an integer is among them, and
            // then both are integers in the range of i128.
            let get_integer = |number: &Number| {
                number.as_i128().unwrap_or(number.as_f64().unwrap_or_default() as i128)
            };
            let rounded = left.as_f64().partial_cmp(&right.as_f64())?;
            Some(rounded.then(get_integer(left).cmp(&get_integer(right))))
        }
        _ => None,
    }
}

/// Structural equality, with `1` equal to `1.0`.
pub(super) fn are_equal(left: &Value, right: &Value) -> bool {
    match (left, right) {
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len() && left.iter().zip(right).all(|(a, b)| are_equal(a, b))
        }
        (Value::Object(left), Value::Object(right)) => {
            left.len() == right.len()
                && left.iter().all(|(key, a)| right.get(key).is_some_and(|b| are_equal(a, b)))
        }
        (Value::Null, Value::Null) => true,
        _ => compare_same_type(left, right) == Some(Ordering::Equal),
    }
}

pub(super) fn satisfies_condition(value: &Value, condition: &Condition) -> bool {
    match condition {
        Condition::Exists => true,
        Condition::Equal(operand) => are_equal(value, operand),
        Condition::In(operands) => operands.iter().any(|operand| are_equal(value, operand)),
        Condition::Prefix(prefix) => value.as_str().is_some_and(|text| text.starts_with(prefix)),
        Condition::Compare(comparison, operand) => compare_same_type(value, operand)
            .is_some_and(|order| satisfies_comparison(order, *comparison)),
    }
}

/// Ids compare by their bytes, even if they spell a timestamp.
pub(super) fn satisfies_id_condition(id: &str, condition: &Condition) -> bool {
    match condition {
        Condition::Equal(operand) => operand == id,
        Condition::In(operands) => operands.iter().any(|operand| operand == id),
        Condition::Compare(comparison, Value::String(operand)) => {
            satisfies_comparison(id.cmp(operand), *comparison)
        }
        _ => satisfies_condition(&id.into(), condition),
    }
}

fn satisfies_comparison(order: Ordering, comparison: Comparison) -> bool {
    match comparison {
        Comparison::Greater => order.is_gt(),
        Comparison::GreaterOrEqual => order.is_ge(),
        Comparison::Less => order.is_lt(),
        Comparison::LessOrEqual => order.is_le(),
    }
}
