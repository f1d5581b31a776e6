//! Evaluates a filter on one JSON value: an array element, or the fields of an edge.

use std::collections::{BTreeMap, BTreeSet};

use lantern_api::{
    Comparison, ELEMENT_PATH, Fields, Filter, ID_FIELD, Position, VERSION_FIELD, visit_text_values,
};
use lantern_index::attribute::{Condition, collect_path_values};
use lantern_index::text::{AnalyzedText, Term};
use lantern_run::{DecodeError, FieldId, TenantSchema, TextField};
use lantern_scheduler::yield_if_due;
use serde_json::Value;

use crate::filter::compile_condition;
use crate::text_match::list_required_words;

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

/// Evaluates filters on an upsert, as far as that needs no other rows or edges.
pub struct RowPrefilter<'a>(RowCondition<'a>);

enum RowCondition<'a> {
    And(Vec<Self>),
    Not(Box<Self>),
    Field(&'a str, ValueFilter<'a>),
    HasVector(&'a str),
    TextMatch { path: &'a str, field: TextField, words: Vec<Vec<Term>> },
    Ids(BTreeSet<&'a str>),
    IdPrefix(&'a str),
    IdComparison(Comparison, &'a str),
    False,
    Unknown,
}

struct UpsertedRow<'a> {
    id: &'a str,
    fields: &'a Fields,
    analyzed_texts: BTreeMap<FieldId, AnalyzedText>,
}

impl<'a> RowPrefilter<'a> {
    /// Compiles the disjunction of `filters`, each for rows whose version is at least its position.
    /// An empty `$in` on `$id`, which marks the barrier of a deletion, counts as unknown.
    pub fn new(filters: &[(&'a Filter, Position)], schema: &TenantSchema) -> Self {
        let members = filters
            .iter()
            .map(|&(filter, min_version)| RowCondition::new(filter, schema, min_version));
        Self(RowCondition::create_disjunction(members))
    }

    /// Returns false only if no filter can match the row `id` with `fields`.
    pub async fn may_match_row(&self, id: &str, fields: &Fields) -> bool {
        let mut row = UpsertedRow { id, fields, analyzed_texts: BTreeMap::new() };
        self.0.evaluate_row(&mut row).await != Some(false)
    }
}

impl<'a> RowCondition<'a> {
    fn new(filter: &'a Filter, schema: &TenantSchema, min_version: Position) -> Self {
        use lantern_api::Condition::{Compare, Equal, Exists, In, Prefix};
        let compile_filter = |filter| Self::new(filter, schema, min_version);
        match filter {
            Filter::And(members) => Self::And(members.iter().map(compile_filter).collect()),
            Filter::Or(members) => Self::create_disjunction(members.iter().map(compile_filter)),
            Filter::Not(negated) => Self::Not(compile_filter(negated).into()),
            Filter::Field { path, condition } if path == ID_FIELD => match condition {
                Equal(Value::String(id)) => Self::Ids([id.as_str()].into()),
                In(ids) if !ids.is_empty() => {
                    Self::Ids(ids.iter().filter_map(Value::as_str).collect())
                }
                Prefix(prefix) => Self::IdPrefix(prefix),
                Compare(comparison, Value::String(bound)) => Self::IdComparison(*comparison, bound),
                _ => Self::Unknown,
            },
            Filter::Field { path, condition } if path == VERSION_FIELD => {
                let is_earlier =
                    |value: &Value| value.as_u64().is_some_and(|version| version < min_version.0);
                match condition {
                    Equal(value) if is_earlier(value) => Self::False,
                    In(values) if values.iter().all(is_earlier) => Self::False,
                    Compare(comparison, bound) if is_earlier(bound) => match comparison {
                        Comparison::Less | Comparison::LessOrEqual => Self::False,
                        Comparison::Greater | Comparison::GreaterOrEqual => {
                            Self::Not(Self::False.into())
                        }
                    },
                    _ => Self::Unknown,
                }
            }
            // Of a vector, in any encoding, a filter sees only that it exists.
            Filter::Field { path, condition: Exists } if schema.vectors.contains_key(path) => {
                Self::HasVector(path)
            }
            Filter::Field { path, .. } | Filter::ElementMatch { path, .. }
                if schema.vectors.contains_key(path) =>
            {
                Self::False
            }
            Filter::Field { path, .. } | Filter::ElementMatch { path, .. }
                if !path.starts_with('$') =>
            {
                Self::Field(path, ValueFilter::new(filter))
            }
            Filter::TextMatch { path, query } => match schema.text.get(path) {
                Some(&field) => {
                    Self::TextMatch { path, field, words: list_required_words(&field, query) }
                }
                None => Self::Unknown,
            },
            _ => Self::Unknown,
        }
    }

    fn create_disjunction(members: impl Iterator<Item = Self>) -> Self {
        Self::Not(Self::And(members.map(|member| Self::Not(member.into())).collect()).into())
    }

    /// Uses three-valued logic, in which `None` is unknown.
    async fn evaluate_row(&self, row: &mut UpsertedRow<'_>) -> Option<bool> {
        yield_if_due().await;
        let UpsertedRow { id, fields, .. } = *row;
        match self {
            Self::And(members) => {
                let mut result = Some(true);
                for member in members {
                    match Box::pin(member.evaluate_row(row)).await {
                        Some(false) => return Some(false),
                        member_result => result = result.and(member_result),
                    }
                }
                result
            }
            Self::Not(negated) => Some(!Box::pin(negated.evaluate_row(row)).await?),
            Self::Field(path, filter) => {
                Some(filter.matches_path_values(collect_path_values(fields, path)))
            }
            Self::HasVector(name) => Some(fields.get(*name).is_some_and(|value| !value.is_null())),
            Self::TextMatch { path, field, words } => {
                let mut texts = Vec::new();
                visit_text_values(path, fields, &mut |text| texts.push(text)).ok()?;
                let text = (row.analyzed_texts.entry(field.id))
                    .or_insert_with(|| field.get_analyzer().analyze_array(&texts));
                let has_term = |&term: &Term| !text.get_positions(term).is_empty();
                Some(!words.is_empty() && words.iter().all(|terms| terms.iter().any(has_term)))
            }
            Self::Ids(ids) => Some(ids.contains(id)),
            Self::IdPrefix(prefix) => Some(id.starts_with(prefix)),
            Self::IdComparison(comparison, bound) => Some(match comparison {
                Comparison::Greater => id > *bound,
                Comparison::GreaterOrEqual => id >= *bound,
                Comparison::Less => id < *bound,
                Comparison::LessOrEqual => id <= *bound,
            }),
            Self::False => Some(false),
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
