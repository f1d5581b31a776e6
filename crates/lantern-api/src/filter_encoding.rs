//! Serializes a filter. Each conjunction of the normal form takes two levels of JSON, so a filter
//! that was parsed within the depth limit may need a flatter, equivalent spelling.

use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::{ELEMENT_PATH, Filter, limits::MAX_JSON_DEPTH};

/// Leaves eight levels for the enclosing request.
const MAX_NORMAL_FORM_DEPTH: usize = MAX_JSON_DEPTH - 8;

impl Serialize for Filter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut value = Value::from(self.clone());
        if measure_depth(&value) > MAX_NORMAL_FORM_DEPTH {
            value = flatten_filter(self);
        }
        value.serialize(serializer)
    }
}

fn measure_depth(value: &Value) -> usize {
    match value {
        Value::Array(elements) => 1 + elements.iter().map(measure_depth).max().unwrap_or(0),
        Value::Object(entries) => 1 + entries.values().map(measure_depth).max().unwrap_or(0),
        _ => 0,
    }
}

/// Encodes `filter` with the deepest member of each conjunction beside the `$and` of the others.
fn flatten_filter(filter: &Filter) -> Value {
    match filter {
        Filter::And(members) => {
            let mut members = Vec::from_iter(members.iter().map(flatten_filter));
            members.sort_by_cached_key(measure_depth);
            let mut deepest = members.pop().unwrap_or(json!({}));
            match deepest.get_mut("$and") {
                Some(Value::Array(others)) => others.extend(members),
                _ if members.is_empty() => {}
                _ => deepest["$and"] = members.into(),
            }
            deepest
        }
        Filter::Or(members) => json!({"$or": Value::from_iter(members.iter().map(flatten_filter))}),
        Filter::Not(negated) => json!({"$not": flatten_filter(negated)}),
        Filter::ElementMatch { path, filter } => {
            let operator = json!({"$elemMatch": flatten_filter(filter)});
            if path == ELEMENT_PATH { operator } else { json!({path: operator}) }
        }
        Filter::Reachable(reachable) => json!({"$reachable": reachable}),
        Filter::Field { .. } | Filter::TextMatch { .. } => filter.clone().into(),
    }
}
