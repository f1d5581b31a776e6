//! Parses the filters in the change feed, which a node has accepted and normalized.
//!
//! The rules for requests do not apply to them, since an earlier version accepted more field names.

use serde::{Deserialize, Deserializer, de::Error as _};
use serde_json::{Error, Result, Value, from_value, json, value::RawValue};

use crate::{
    ELEMENT_PATH, Fields, Filter, Operation, Reachable, TraversalStep, deserialize_verbatim,
    filter::{is_valid_path, parse_operator},
    limits::MAX_JSON_DEPTH,
    parse_json, split_json_array, split_json_object,
};

/// Earlier versions stored the normal form, which takes up to three levels for one of a request.
const MAX_STORED_DEPTH: usize = 3 * MAX_JSON_DEPTH;

/// Parses valid JSON, and splits up to `max_depth` outer levels if it exceeds the parser's depth.
fn parse_deep_json(text: &str, max_depth: usize) -> Result<Value> {
    let error = match parse_json(text.as_bytes()) {
        Err(error) if max_depth > 0 => error,
        result => return result,
    };
    let parse_member = |text| parse_deep_json(text, max_depth - 1);
    match split_json_array(text) {
        Some(elements) => elements.into_iter().map(parse_member).collect(),
        None => (split_json_object(text.as_bytes()).ok_or(error)?.into_iter())
            .map(|(name, text)| Ok((name, parse_member(text)?)))
            .collect(),
    }
}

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
    let text = Box::<RawValue>::deserialize(deserializer)?;
    let mut value = parse_deep_json(text.get(), MAX_STORED_DEPTH).map_err(D::Error::custom)?;
    let filter = take_filter(&mut value, "filter").map_err(D::Error::custom)?;
    let mut operation = from_value(value).map_err(D::Error::custom)?;
    match (&mut operation, filter) {
        (Operation::PatchWhere(patch), Some(filter)) => patch.filter = filter,
        (Operation::DeleteWhere(delete), Some(filter)) => delete.filter = filter,
        _ => {}
    }
    Ok(operation)
}
