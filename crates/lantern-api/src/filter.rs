//! Filters in MongoDB's spelling, parsed into a small normal form.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema};

use crate::{
    Fields, NodeSet, TraversalStep, Verbatim, check_limit, limits::MAX_REPEATED_PATH_BYTES,
};

/// The field name that stands for the row id.
pub const ID_FIELD: &str = "$id";
/// The field name that stands for the position of the row's last write.
pub const VERSION_FIELD: &str = "$version";
/// The path of an operator that `$elemMatch` applies to the element itself. No request can name it.
pub const ELEMENT_PATH: &str = "$element";

/// Every operator, without its `$`.
const OPERATOR_NAMES: [&str; 16] = [
    "eq",
    "ne",
    "gt",
    "gte",
    "lt",
    "lte",
    "in",
    "nin",
    "exists",
    "prefix",
    "match",
    "elemMatch",
    "not",
    "and",
    "or",
    "reachable",
];

/// Whether a query may read `path`. Names that start with `$` are reserved.
pub(crate) fn is_valid_path(path: &str) -> bool {
    !path.starts_with('$') || path == ID_FIELD || path == VERSION_FIELD
}

/// A predicate on rows. `$ne`, `$nin` and `$exists: false` are parsed as [`Filter::Not`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Verbatim<Value>")]
pub enum Filter {
    /// Holds if every member holds. The empty list is the filter `{}`.
    And(Vec<Filter>),
    /// Holds if a member holds. The list is not empty.
    Or(Vec<Filter>),
    Not(Box<Filter>),
    /// A condition on the values at the dotted `path`, which may be [`ID_FIELD`] or [`VERSION_FIELD`].
    Field {
        path: String,
        condition: Condition,
    },
    /// Holds if the text field `path` has every word of `query`.
    TextMatch {
        path: String,
        query: String,
    },
    /// Holds if one element of an array at `path` satisfies `filter`, whose paths start at the element.
    ElementMatch {
        path: String,
        filter: Box<Filter>,
    },
    Reachable(Reachable),
}

/// A test of one value. It holds for an array if it holds for the array or for an element.
#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    Equal(Value),
    In(Vec<Value>),
    /// The operand is a number, a string or a boolean, and only values of its type match.
    Compare(Comparison, Value),
    Exists,
    Prefix(String),
}

/// An order operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Greater,
    GreaterOrEqual,
    Less,
    LessOrEqual,
}

pub(crate) const COMPARISON_OPERATORS: [(&str, Comparison); 4] = [
    ("$gt", Comparison::Greater),
    ("$gte", Comparison::GreaterOrEqual),
    ("$lt", Comparison::Less),
    ("$lte", Comparison::LessOrEqual),
];

/// Keeps the rows that a traversal reaches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reachable {
    pub start: NodeSet,
    pub steps: Vec<TraversalStep>,
}

impl Filter {
    /// Returns whether the result for a row depends on more than that row.
    pub fn reads_edges(&self) -> bool {
        match self {
            Self::And(members) | Self::Or(members) => members.iter().any(Self::reads_edges),
            Self::Not(filter) | Self::ElementMatch { filter, .. } => filter.reads_edges(),
            Self::Field { .. } | Self::TextMatch { .. } => false,
            Self::Reachable(_) => true,
        }
    }

    /// Returns a copy that has the result of `replace` for each `$reachable` outside another one.
    #[must_use]
    pub fn replace_traversals<'a>(
        &'a self,
        replace: &mut impl FnMut(&'a Reachable) -> Self,
    ) -> Self {
        let mut replace_members = |members: &'a [Self]| {
            members.iter().map(|member| member.replace_traversals(replace)).collect()
        };
        match self {
            Self::And(members) => Self::And(replace_members(members)),
            Self::Or(members) => Self::Or(replace_members(members)),
            Self::Not(negated) => Self::Not(negated.replace_traversals(replace).into()),
            Self::Reachable(reachable) => replace(reachable),
            // Validation has refused `$reachable` within `$elemMatch`.
            Self::Field { .. } | Self::TextMatch { .. } | Self::ElementMatch { .. } => self.clone(),
        }
    }

    /// Returns whether `{}` occurs at any depth, also in the steps of `$reachable`.
    pub fn contains_empty_filter(&self) -> bool {
        match self {
            Self::And(members) | Self::Or(members) => {
                members.is_empty() || members.iter().any(Self::contains_empty_filter)
            }
            Self::Not(filter) | Self::ElementMatch { filter, .. } => filter.contains_empty_filter(),
            Self::Field { .. } | Self::TextMatch { .. } => false,
            Self::Reachable(reachable) => (reachable.steps.iter())
                .flat_map(|step| step.filter.iter().chain(&step.edge_filter))
                .any(Self::contains_empty_filter),
        }
    }

    /// Returns whether this operand of `$elemMatch` uses [`ELEMENT_PATH`]. Otherwise it matches only objects.
    pub fn tests_element_itself(&self) -> bool {
        match self {
            Self::And(members) | Self::Or(members) => {
                members.iter().any(Self::tests_element_itself)
            }
            Self::Not(negated) => negated.tests_element_itself(),
            Self::Field { path, .. } | Self::ElementMatch { path, .. } => path == ELEMENT_PATH,
            Self::TextMatch { .. } | Self::Reachable(_) => false,
        }
    }

    fn negate(self) -> Self {
        Self::Not(Box::new(self))
    }
}

impl TryFrom<Value> for Filter {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        parse_filter(value, Subject::Row)
    }
}

impl TryFrom<Verbatim<Value>> for Filter {
    type Error = String;

    fn try_from(Verbatim(value): Verbatim<Value>) -> Result<Self, String> {
        value.try_into()
    }
}

/// What a filter is applied to.
#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Row,
    Element,
}

fn parse_filter(value: Value, subject: Subject) -> Result<Filter, String> {
    match value {
        Value::Object(entries) => {
            parse_conjunction(entries, |key, value| parse_entry(key, value, subject))
        }
        other => Err(format!("a filter must be an object, found {other}")),
    }
}

fn parse_conjunction(
    entries: Fields,
    parse: impl Fn(String, Value) -> Result<Filter, String>,
) -> Result<Filter, String> {
    let members = entries.into_iter().map(|(key, value)| parse(key, value));
    let mut members = members.collect::<Result<Vec<_>, _>>()?;
    Ok(if members.len() == 1 { members.remove(0) } else { Filter::And(members) })
}

fn parse_entry(key: String, value: Value, subject: Subject) -> Result<Filter, String> {
    let parse_members = |value| match value {
        Value::Array(members) if !members.is_empty() => {
            members.into_iter().map(|member| parse_filter(member, subject)).collect()
        }
        other => Err(format!("{key} takes a list of filters that is not empty, found {other}")),
    };
    match key.as_str() {
        "$and" => parse_members(value).map(Filter::And),
        "$or" => parse_members(value).map(Filter::Or),
        "$not" => parse_filter(value, subject).map(Filter::negate),
        "$reachable" => parse_reachable(value)
            .map(Filter::Reachable)
            .map_err(|error| format!("$reachable: {error}")),
        operator if !is_valid_path(operator) && subject == Subject::Element => {
            parse_operator(ELEMENT_PATH, operator, value)
        }
        operator if !is_valid_path(operator) => Err(format!(
            "unknown filter operator `{operator}`, expected a field name, $id, $version, $and, \
             $or, $not or $reachable"
        )),
        path if resembles_operator(path, &value, subject) => Err(format!(
            "`{path}` is not an operator; write `${}`, or use $eq to compare a field {path:?}",
            path.to_ascii_lowercase()
        )),
        path => parse_field(path, value),
    }
}

/// The filters of the steps are taken out first. Deserializing would copy each of them once for every
/// enclosing `$reachable`.
fn parse_reachable(mut value: Value) -> Result<Reachable, String> {
    let mut step_filters = Vec::new();
    let steps = value.get_mut("steps").and_then(Value::as_array_mut).into_iter().flatten();
    for (index, step) in steps.enumerate() {
        let mut take_filter = |key| {
            let filter = step.get_mut(key).filter(|filter| filter.is_object());
            let filter = filter.map(|filter| std::mem::replace(filter, Fields::new().into()));
            let filter = filter.map(Filter::try_from).transpose();
            filter.map_err(|message| format!("steps[{index}].{key}: {message}"))
        };
        step_filters.push((take_filter("filter")?, take_filter("edge_filter")?));
    }
    let mut reachable: Reachable =
        serde_path_to_error::deserialize(value).map_err(|error| error.to_string())?;
    for (step, (filter, edge_filter)) in reachable.steps.iter_mut().zip(step_filters) {
        step.filter = filter.or(step.filter.take());
        step.edge_filter = edge_filter.or(step.edge_filter.take());
    }
    Ok(reachable)
}

fn is_operator_name(key: &str) -> bool {
    OPERATOR_NAMES.iter().any(|name| key.eq_ignore_ascii_case(name))
}

/// Whether the entry `key: value` is an operator with its operand, but without its `$`.
fn resembles_operator(key: &str, value: &Value, subject: Subject) -> bool {
    // Every operator can apply to an element, and two of them take an object of operators.
    if subject == Subject::Element && is_operator_name(key) {
        let takes_operators =
            ["not", "elemMatch"].iter().any(|name| key.eq_ignore_ascii_case(name));
        return !value.as_object().is_some_and(|entries| match takes_operators {
            true => entries.keys().eq(["$eq"]),
            false => has_operator_key(entries),
        });
    }
    let has_filter_shape = || match value {
        Value::Array(members) => members.iter().any(Value::is_object),
        Value::Object(entries) => !has_operator_key(entries),
        _ => false,
    };
    ["and", "or", "not", "reachable"].iter().any(|name| key.eq_ignore_ascii_case(name))
        && has_filter_shape()
}

fn has_operator_key(entries: &Fields) -> bool {
    entries.keys().any(|key| key.starts_with('$'))
}

/// Finds a key, at any depth of `value`, that was probably meant as an operator. As data it would
/// match no row, and so every row under `$not`.
fn find_misplaced_operator(value: &Value) -> Option<&str> {
    match value {
        Value::Array(elements) => elements.iter().find_map(find_misplaced_operator),
        Value::Object(entries) => entries.iter().find_map(|(key, member)| {
            let is_operator = key.starts_with('$') || is_operator_name(key);
            if is_operator { Some(key.as_str()) } else { find_misplaced_operator(member) }
        }),
        _ => None,
    }
}

/// Rejects a compared `value` that contains an operator. Only the operand of `$eq` is exempt.
pub(crate) fn check_operand(path: &str, value: &Value) -> Result<(), String> {
    find_misplaced_operator(value).map_or(Ok(()), |key| {
        Err(format!(
            "the value for field {path:?} has the key `{key}`; an operator starts with `$` and \
             directly follows a field path, and $eq compares such a value as data"
        ))
    })
}

/// Each of `operators`, and of those under their `$not`, gets a copy of `path` before any validation.
fn check_path_copies(path: &str, operators: &Fields) -> Result<(), String> {
    let levels = std::iter::successors(Some(operators), |level| level.get("$not")?.as_object());
    let operator_count @ 2.. = levels.map(Fields::len).sum::<usize>() else { return Ok(()) };
    let subject = "the length in bytes of a path times its operator count";
    check_limit(subject, path.len() * operator_count, MAX_REPEATED_PATH_BYTES)
        .map_err(|error| error.message)
}

fn parse_field(path: &str, value: Value) -> Result<Filter, String> {
    match value {
        Value::Object(entries) if has_operator_key(&entries) => {
            check_path_copies(path, &entries)?;
            parse_conjunction(entries, |operator, operand| parse_operator(path, &operator, operand))
        }
        value => {
            check_operand(path, &value)?;
            Ok(Filter::Field { path: path.to_owned(), condition: Condition::Equal(value) })
        }
    }
}

pub(crate) fn parse_operator(path: &str, operator: &str, operand: Value) -> Result<Filter, String> {
    let create = |condition| Filter::Field { path: path.to_owned(), condition };
    let reject = |expected: &str, operand: Value| {
        Err(format!("{operator} on field {path:?} takes {expected}, found {operand}"))
    };
    if let Some(&(_, comparison)) = COMPARISON_OPERATORS.iter().find(|(name, _)| *name == operator)
    {
        return match operand {
            Value::Number(_) | Value::String(_) | Value::Bool(_) => {
                Ok(create(Condition::Compare(comparison, operand)))
            }
            other => reject("a number, a string or a boolean", other),
        };
    }
    match (operator, operand) {
        ("$eq", operand) => Ok(create(Condition::Equal(operand))),
        ("$ne", operand) => {
            check_operand(path, &operand).map(|()| create(Condition::Equal(operand)).negate())
        }
        // Validation checks these lists, so that the change feed's past filters can still be parsed.
        ("$in", Value::Array(values)) => Ok(create(Condition::In(values))),
        ("$nin", Value::Array(values)) => Ok(create(Condition::In(values)).negate()),
        ("$in" | "$nin", other) => reject("a list", other),
        ("$exists", Value::Bool(true)) => Ok(create(Condition::Exists)),
        ("$exists", Value::Bool(false)) => Ok(create(Condition::Exists).negate()),
        ("$exists", other) => reject("true or false", other),
        ("$prefix", Value::String(prefix)) => Ok(create(Condition::Prefix(prefix))),
        ("$match", Value::String(query)) => Ok(Filter::TextMatch { path: path.to_owned(), query }),
        ("$prefix" | "$match", other) => reject("a string", other),
        ("$elemMatch", operand @ Value::Object(_)) => {
            let filter = Box::new(parse_filter(operand, Subject::Element)?);
            Ok(Filter::ElementMatch { path: path.to_owned(), filter })
        }
        ("$elemMatch", other) => reject("a filter", other),
        ("$not", Value::Object(entries)) if has_operator_key(&entries) => {
            parse_field(path, Value::Object(entries)).map(Filter::negate)
        }
        ("$not", other) => reject("an object of operators", other),
        _ => Err(format!(
            "unknown operator `{operator}` on field {path:?}, expected $eq, $ne, $gt, $gte, $lt, \
             $lte, $in, $nin, $exists, $prefix, $match, $elemMatch or $not"
        )),
    }
}

impl utoipa::PartialSchema for Filter {
    fn schema() -> RefOr<Schema> {
        let description = "A filter in MongoDB's spelling: {\"field\": value}, $eq, $ne, $gt, \
            $gte, $lt, $lte, $in, $nin, $exists, $prefix, $match, $elemMatch, $and, $or, $not and \
            $reachable.";
        ObjectBuilder::new().description(Some(description)).into()
    }
}

impl utoipa::ToSchema for Filter {}
