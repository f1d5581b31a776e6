//! Encodes a filter as JSON, in time and memory that are linear in its size.
//!
//! Each conjunction of the normal form takes two levels of JSON, so a filter that was parsed within
//! the depth limit may need a flatter, equivalent spelling. That spelling has more operators, so a node
//! never sends it in place of a client's filter: `request_text` passes the client's own text on.

use std::borrow::Cow;

use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::{
    Condition, ELEMENT_PATH, Filter, Reachable, TraversalStep, filter::COMPARISON_OPERATORS,
    limits::MAX_JSON_DEPTH,
};

/// Leaves eight levels for the enclosing request.
const MAX_NORMAL_FORM_DEPTH: usize = MAX_JSON_DEPTH - 8;

impl Serialize for Filter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let normal_form = encode_filter(self, Spelling::Normal);
        if normal_form.depth <= MAX_NORMAL_FORM_DEPTH {
            return normal_form.serialize(serializer);
        }
        drop(normal_form);
        encode_filter(self, Spelling::Flat).serialize(serializer)
    }
}

/// One item of a JSON value, in document order.
pub enum JsonEvent<'a> {
    /// Its members follow, each as a `Key` and a value, sorted by key.
    Object {
        member_count: usize,
    },
    Key(&'a str),
    /// Its elements follow.
    Array {
        element_count: usize,
    },
    Text(&'a str),
    Value(&'a Value),
}

impl Filter {
    /// Visits the normal form, which the fingerprints of requests hash. As a [`Value`], it would take
    /// 1.3 KB for each condition.
    pub fn visit_normal_form(&self, visit: &mut dyn FnMut(JsonEvent)) {
        encode_filter(self, Spelling::Normal).visit_events(visit);
    }
}

/// Returns the normal form at any depth.
impl From<Filter> for Value {
    fn from(filter: Filter) -> Self {
        json!(encode_filter(&filter, Spelling::Normal))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Spelling {
    /// Each conjunction is a list under `$and`.
    Normal,
    /// The deepest member of each conjunction stands beside the `$and` of the others.
    Flat,
}

/// A JSON value that borrows the operands of a filter, and knows its nesting depth.
struct JsonTree<'a> {
    depth: usize,
    content: Content<'a>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Content<'a> {
    Text(&'a str),
    Value(Cow<'a, Value>),
    Values(&'a [Value]),
    Array(Vec<JsonTree<'a>>),
    /// The keys are sorted, like those of a [`Value`], because the checksum of a cursor covers the text.
    #[serde(serialize_with = "serialize_members")]
    Object(Vec<Member<'a>>),
}

type Member<'a> = (&'a str, JsonTree<'a>);

fn serialize_members<S: Serializer>(members: &[Member], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(members.iter().map(|(key, value)| (key, value)))
}

impl JsonTree<'_> {
    fn visit_events(&self, visit: &mut dyn FnMut(JsonEvent)) {
        match &self.content {
            Content::Text(text) => visit(JsonEvent::Text(text)),
            Content::Value(value) => visit(JsonEvent::Value(value)),
            Content::Values(values) => {
                visit(JsonEvent::Array { element_count: values.len() });
                values.iter().for_each(|value| visit(JsonEvent::Value(value)));
            }
            Content::Array(elements) => {
                visit(JsonEvent::Array { element_count: elements.len() });
                elements.iter().for_each(|element| element.visit_events(visit));
            }
            Content::Object(members) => {
                visit(JsonEvent::Object { member_count: members.len() });
                for (key, value) in members {
                    visit(JsonEvent::Key(key));
                    value.visit_events(visit);
                }
            }
        }
    }
}

impl Serialize for JsonTree<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.content.serialize(serializer)
    }
}

impl<'a> From<Content<'a>> for JsonTree<'a> {
    fn from(content: Content<'a>) -> Self {
        let depth = match &content {
            Content::Text(_) => 0,
            Content::Value(value) => measure_depth(value),
            Content::Values(values) => add_level(values.iter().map(measure_depth)),
            Content::Array(elements) => add_level(elements.iter().map(|tree| tree.depth)),
            Content::Object(members) => add_level(members.iter().map(|(_, tree)| tree.depth)),
        };
        Self { depth, content }
    }
}

fn add_level(depths: impl Iterator<Item = usize>) -> usize {
    1 + depths.max().unwrap_or(0)
}

fn measure_depth(value: &Value) -> usize {
    match value {
        Value::Array(elements) => add_level(elements.iter().map(measure_depth)),
        Value::Object(entries) => add_level(entries.values().map(measure_depth)),
        _ => 0,
    }
}

fn create_object(mut members: Vec<Member>) -> JsonTree {
    members.sort_by(|left, right| left.0.cmp(right.0));
    Content::Object(members).into()
}

fn wrap_in_object<'a>(key: &'a str, value: impl Into<JsonTree<'a>>) -> JsonTree<'a> {
    create_object(vec![(key, value.into())])
}

fn encode_operator<'a>(path: &'a str, operator: &'a str, operand: JsonTree<'a>) -> JsonTree<'a> {
    let operator = wrap_in_object(operator, operand);
    if path == ELEMENT_PATH { operator } else { wrap_in_object(path, operator) }
}

fn encode_filter(filter: &Filter, spelling: Spelling) -> JsonTree<'_> {
    let encode = |member| encode_filter(member, spelling);
    match filter {
        Filter::And(members) if spelling == Spelling::Flat || members.is_empty() => {
            flatten_conjunction(members.iter().map(encode).collect())
        }
        Filter::And(members) => {
            wrap_in_object("$and", Content::Array(members.iter().map(encode).collect()))
        }
        Filter::Or(members) => {
            wrap_in_object("$or", Content::Array(members.iter().map(encode).collect()))
        }
        Filter::Not(negated) => wrap_in_object("$not", encode(negated)),
        Filter::Reachable(Reachable { start, steps }) => {
            let steps = steps.iter().map(|step| encode_step(step, spelling)).collect();
            let members = vec![
                ("start", Content::Value(Cow::Owned(json!(start))).into()),
                ("steps", Content::Array(steps).into()),
            ];
            wrap_in_object("$reachable", create_object(members))
        }
        Filter::TextMatch { path, query } => {
            encode_operator(path, "$match", Content::Text(query).into())
        }
        Filter::ElementMatch { path, filter } => {
            encode_operator(path, "$elemMatch", encode(filter))
        }
        Filter::Field { path, condition } => {
            let (operator, operand) = match condition {
                Condition::Equal(value) => ("$eq", Content::Value(Cow::Borrowed(value))),
                Condition::In(values) => ("$in", Content::Values(values)),
                Condition::Exists => ("$exists", Content::Value(Cow::Owned(true.into()))),
                Condition::Prefix(prefix) => ("$prefix", Content::Text(prefix)),
                Condition::Compare(comparison, value) => {
                    let (operator, _) = COMPARISON_OPERATORS[*comparison as usize];
                    (operator, Content::Value(Cow::Borrowed(value)))
                }
            };
            encode_operator(path, operator, operand.into())
        }
    }
}

fn encode_step(step: &TraversalStep, spelling: Spelling) -> JsonTree<'_> {
    let TraversalStep { direction, label, edge_filter, filter, max_depth } = step;
    let create_scalar = |value| JsonTree::from(Content::Value(Cow::Owned(value)));
    let members = [
        ("direction", Some(create_scalar(json!(direction)))),
        ("edge_filter", edge_filter.as_ref().map(|filter| encode_filter(filter, spelling))),
        ("filter", filter.as_ref().map(|filter| encode_filter(filter, spelling))),
        ("label", label.as_ref().map(|label| Content::Text(label).into())),
        ("max_depth", max_depth.map(|depth| create_scalar(depth.into()))),
    ];
    create_object(members.into_iter().filter_map(|(key, tree)| Some((key, tree?))).collect())
}

fn flatten_conjunction(mut filters: Vec<JsonTree>) -> JsonTree {
    filters.sort_by_key(|filter| filter.depth);
    let Some(Content::Object(mut members)) = filters.pop().map(|deepest| deepest.content) else {
        return create_object(Vec::new());
    };
    let list_index = members.iter().position(|(key, _)| *key == "$and");
    if let Some(Content::Array(list)) = list_index.map(|index| members.remove(index).1.content) {
        filters.splice(..0, list);
    }
    if !filters.is_empty() {
        members.push(("$and", Content::Array(filters).into()));
    }
    create_object(members)
}
