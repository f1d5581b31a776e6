//! Evaluates a filter on one JSON value: an array element, or the fields of an edge.

use lantern_api::{ELEMENT_PATH, Filter};
use lantern_index::attribute::{Condition, collect_path_values};
use lantern_run::DecodeError;
use serde_json::Value;

use crate::part_searcher::compile_condition;

pub(crate) enum ValueFilter<'a> {
    And(Vec<Self>),
    Or(Vec<Self>),
    Not(Box<Self>),
    Field(&'a str, Box<Condition>),
    Element { path: &'a str, filter: Box<Self>, needs_object: bool },
}

impl<'a> ValueFilter<'a> {
    pub fn new(filter: &'a Filter) -> Self {
        match filter {
            Filter::And(members) => Self::And(members.iter().map(Self::new).collect()),
            Filter::Or(members) => Self::Or(members.iter().map(Self::new).collect()),
            Filter::Not(negated) => Self::Not(Self::new(negated).into()),
            Filter::Field { path, condition } => {
                Self::Field(path, compile_condition(condition).into())
            }
            Filter::ElementMatch { path, filter } => Self::for_elements(path, filter),
            // Validation has refused these.
            Filter::TextMatch { .. } | Filter::Reachable(_) => Self::Or(Vec::new()),
        }
    }

    /// Compiles `{path: {"$elemMatch": filter}}`.
    pub fn for_elements(path: &'a str, filter: &'a Filter) -> Self {
        let needs_object = !filter.tests_element_itself();
        Self::Element { path, filter: Self::new(filter).into(), needs_object }
    }

    pub fn matches_json(&self, json: &[u8]) -> Result<bool, DecodeError> {
        let quoted = lantern_api::quote_excessive_nesting(json, lantern_api::MAX_FIELDS_DEPTH);
        let value = lantern_api::parse_json(quoted.as_deref().unwrap_or(json))
            .map_err(|_| DecodeError("fields are not JSON"))?;
        Ok(self.matches_value(&value))
    }

    pub fn matches_value(&self, value: &Value) -> bool {
        match self {
            Self::And(members) => members.iter().all(|member| member.matches_value(value)),
            Self::Or(members) => members.iter().any(|member| member.matches_value(value)),
            Self::Not(negated) => !negated.matches_value(value),
            Self::Field(path, condition) => {
                collect_values(value, path).into_iter().any(|value| condition.matches_value(value))
            }
            Self::Element { path, filter, needs_object } => (collect_values(value, path)
                .into_iter()
                .filter_map(Value::as_array)
                .flatten())
            .any(|element| (element.is_object() || !needs_object) && filter.matches_value(element)),
        }
    }
}

fn collect_values<'a>(value: &'a Value, path: &str) -> Vec<&'a Value> {
    match value {
        _ if path == ELEMENT_PATH => vec![value],
        Value::Object(fields) => collect_path_values(fields, path),
        _ => Vec::new(),
    }
}
