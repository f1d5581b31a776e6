//! Evaluates a filter on one JSON value: an array element, or the fields of an edge.

use std::collections::BTreeSet;

use lantern_api::{Comparison, ELEMENT_PATH, Fields, Filter, ID_FIELD};
use lantern_index::attribute::{Condition, collect_path_values};
use lantern_run::DecodeError;
use lantern_scheduler::yield_if_due;
use serde_json::Value;

use crate::filter::compile_condition;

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
            Self::Field(path, _) | Self::Element { path, .. } => {
                self.matches_path_values(collect_values(value, path))
            }
        }
    }

    /// Evaluates a `Field` or an `Element` on the `values` at its path.
    fn matches_path_values(&self, values: Vec<&Value>) -> bool {
        values.into_iter().any(|value| match self {
            Self::Field(_, condition) => condition.matches_value(value),
            Self::Element { filter, needs_object, .. } => (value.as_array().into_iter().flatten())
                .any(|element| {
                    (element.is_object() || !needs_object) && filter.matches_value(element)
                }),
            _ => self.matches_value(value),
        })
    }
}

/// Evaluates a filter on an upsert, as far as that needs no index.
pub struct RowPrefilter<'a>(RowCondition<'a>);

enum RowCondition<'a> {
    And(Vec<Self>),
    Not(Box<Self>),
    Field(&'a str, ValueFilter<'a>),
    Ids(BTreeSet<&'a str>),
    IdPrefix(&'a str),
    IdComparison(Comparison, &'a str),
    Unknown,
}

impl<'a> RowPrefilter<'a> {
    /// An empty `$in` on `$id`, which marks the barrier of a deletion, counts as unknown.
    pub fn new(filter: &'a Filter) -> Self {
        Self(RowCondition::new(filter))
    }

    /// Returns false only if the filter cannot match the row `id` with `fields`.
    pub async fn may_match_row(&self, id: &str, fields: &Fields) -> bool {
        self.0.evaluate_row(id, fields).await != Some(false)
    }
}

impl<'a> RowCondition<'a> {
    fn new(filter: &'a Filter) -> Self {
        use lantern_api::Condition::{Compare, Equal, In, Prefix};
        let negate_filter = |filter| Self::Not(Self::new(filter).into());
        match filter {
            Filter::And(members) => Self::And(members.iter().map(Self::new).collect()),
            Filter::Or(members) => {
                Self::Not(Self::And(members.iter().map(negate_filter).collect()).into())
            }
            Filter::Not(negated) => negate_filter(negated),
            Filter::Field { path, condition } if path == ID_FIELD => match condition {
                Equal(Value::String(id)) => Self::Ids([id.as_str()].into()),
                In(ids) if !ids.is_empty() => {
                    Self::Ids(ids.iter().filter_map(Value::as_str).collect())
                }
                Prefix(prefix) => Self::IdPrefix(prefix),
                Compare(comparison, Value::String(bound)) => Self::IdComparison(*comparison, bound),
                _ => Self::Unknown,
            },
            Filter::Field { path, .. } | Filter::ElementMatch { path, .. }
                if !path.starts_with('$') =>
            {
                Self::Field(path, ValueFilter::new(filter))
            }
            _ => Self::Unknown,
        }
    }

    /// Uses three-valued logic, in which `None` is unknown.
    async fn evaluate_row(&self, id: &str, fields: &Fields) -> Option<bool> {
        yield_if_due().await;
        match self {
            Self::And(members) => {
                let mut result = Some(true);
                for member in members {
                    match Box::pin(member.evaluate_row(id, fields)).await {
                        Some(false) => return Some(false),
                        member_result => result = result.and(member_result),
                    }
                }
                result
            }
            Self::Not(negated) => Some(!Box::pin(negated.evaluate_row(id, fields)).await?),
            Self::Field(path, filter) => {
                let is_match = filter.matches_path_values(collect_path_values(fields, path));
                // A filter sees neither the components of a vector field nor a null in it.
                let may_be_vector =
                    fields.get(*path).is_some_and(|value| value.is_null() || value[0].is_number());
                (!(is_match && may_be_vector)).then_some(is_match)
            }
            Self::Ids(ids) => Some(ids.contains(id)),
            Self::IdPrefix(prefix) => Some(id.starts_with(prefix)),
            Self::IdComparison(comparison, bound) => Some(match comparison {
                Comparison::Greater => id > *bound,
                Comparison::GreaterOrEqual => id >= *bound,
                Comparison::Less => id < *bound,
                Comparison::LessOrEqual => id <= *bound,
            }),
            Self::Unknown => None,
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
