//! Parses the filters in the change feed, which a node has accepted and normalized.
//!
//! The rules for requests do not apply to them, since an earlier version accepted more field names.

use serde::{Deserializer, de::Error as _};
use serde_json::{Error, Result, Value, from_value, json};

use crate::{
    ELEMENT_PATH, Fields, Filter, Operation, Reachable, TraversalStep, deserialize_verbatim,
    filter::{is_valid_path, parse_operator},
};

fn parse_list<T>(value: Value, parse_member: fn(Value) -> Result<T>) -> Result<Vec<T>> {
    let Value::Array(members) = value else { return Err(Error::custom("expected a list")) };
    members.into_iter().map(parse_member).collect()
}

fn parse_filter(value: Value) -> Result<Filter> {
    parse_conjunction(ELEMENT_PATH, value)
}

/// Parses an object whose comparison operators apply to `path`.
fn parse_conjunction(path: &str, value: Value) -> Result<Filter> {
    let entries: Fields = deserialize_verbatim(value)?;
    let mut members = entries
        .into_iter()
        .map(|(key, value)| parse_entry(path, &key, value))
        .collect::<Result<Vec<_>>>()?;
    Ok(if members.len() == 1 { members.remove(0) } else { Filter::And(members) })
}

fn parse_entry(path: &str, key: &str, value: Value) -> Result<Filter> {
    Ok(match key {
        "$and" => Filter::And(parse_list(value, parse_filter)?),
        "$or" => Filter::Or(parse_list(value, parse_filter)?),
        "$not" => Filter::Not(parse_conjunction(path, value)?.into()),
        "$elemMatch" => {
            Filter::ElementMatch { path: path.to_owned(), filter: parse_filter(value)?.into() }
        }
        "$reachable" => Filter::Reachable(Reachable {
            start: from_value(value["start"].clone())?,
            steps: parse_list(value["steps"].clone(), parse_step)?,
        }),
        field_path if is_valid_path(field_path) => parse_conjunction(field_path, value)?,
        operator => parse_operator(path, operator, value).map_err(Error::custom)?,
    })
}

/// Returns the filter at `key` of `value`, and replaces it by the empty one.
fn take_filter(value: &mut Value, key: &str) -> Result<Option<Filter>> {
    value.get_mut(key).map(|filter| parse_filter(std::mem::replace(filter, json!({})))).transpose()
}

fn parse_step(mut value: Value) -> Result<TraversalStep> {
    let filter = take_filter(&mut value, "filter")?;
    let edge_filter = take_filter(&mut value, "edge_filter")?;
    Ok(TraversalStep { filter, edge_filter, ..from_value(value)? })
}

/// The `deserialize_with` function of an operation in the change feed.
pub(crate) fn deserialize_stored_operation<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> std::result::Result<Operation, D::Error> {
    let mut value: Value = deserialize_verbatim(deserializer)?;
    let filter = take_filter(&mut value, "filter").map_err(D::Error::custom)?;
    let mut operation = from_value(value).map_err(D::Error::custom)?;
    match (&mut operation, filter) {
        (Operation::PatchWhere(patch), Some(filter)) => patch.filter = filter,
        (Operation::DeleteWhere(delete), Some(filter)) => delete.filter = filter,
        _ => {}
    }
    Ok(operation)
}
