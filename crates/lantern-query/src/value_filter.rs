//! Evaluates a filter on one JSON value: an array element, or the fields of an edge.
//!
//! Each of a filter's operators may test each of a row's values, which takes seconds. So the
//! evaluation keeps its state in an explicit stack, and can yield after any test.

use futures::FutureExt;
use futures::future::BoxFuture;
use lantern_api::{ApiError, ELEMENT_PATH, Filter};
use lantern_index::attribute::{Condition, collect_path_values};
use lantern_run::DecodeError;
use lantern_scheduler::{MemoryAccount, Reservation, yield_after_steps};
use lantern_threshold::record_steps;
use serde_json::Value;

use crate::part_searcher::{compile_condition, estimate_condition_bytes};

pub(crate) struct ValueFilter<'a> {
    root: Operator<'a>,
    /// Covers the compiled conditions.
    _reservation: Reservation,
}

enum Operator<'a> {
    And(Vec<Self>),
    Or(Vec<Self>),
    Not(Box<Self>),
    Field(&'a str, Box<Condition>),
    Element { path: &'a str, filter: Box<Self>, needs_object: bool },
}

/// An operator whose evaluation on `value` has begun.
struct Frame<'a> {
    operator: &'a Operator<'a>,
    value: &'a Value,
    /// The values that a `Field` tests, or the elements that an `Element` does.
    path_values: Vec<&'a Value>,
    /// The index of the next member, or of the next one of `path_values`.
    operand_index: usize,
}

impl<'a> ValueFilter<'a> {
    /// Returns `None` if there is no `filter`.
    pub async fn new(filter: Option<&'a Filter>) -> Result<Option<Self>, ApiError> {
        let Some(filter) = filter else { return Ok(None) };
        let mut _reservation = MemoryAccount::get_current().record_bytes(0);
        let root = Operator::compile_filter(filter, &mut _reservation).await?;
        Ok(Some(Self { root, _reservation }))
    }

    /// Compiles `{path: {"$elemMatch": filter}}`.
    pub async fn for_elements(path: &'a str, filter: &'a Filter) -> Result<Self, ApiError> {
        let mut _reservation = MemoryAccount::get_current().record_bytes(0);
        let root = Operator::compile_element_match(path, filter, &mut _reservation).await?;
        Ok(Self { root, _reservation })
    }

    pub async fn matches_json(&self, json: &[u8]) -> Result<bool, DecodeError> {
        let quoted = lantern_api::quote_excessive_nesting(json, lantern_api::MAX_FIELDS_DEPTH);
        let value = lantern_api::parse_json(quoted.as_deref().unwrap_or(json))
            .map_err(|_| DecodeError("fields are not JSON"))?;
        Ok(self.matches_value(&value).await)
    }

    pub async fn matches_value(&self, value: &Value) -> bool {
        let (mut frame, mut parents) = (Frame::new(&self.root, value), Vec::new());
        // The result of the operand of `frame` that has just been evaluated.
        let mut operand_result = None;
        loop {
            yield_after_steps().await;
            // An `And` ends at its first false operand, and the others at their first true one.
            let decisive_result = !matches!(frame.operator, Operator::And(_));
            let is_decided = operand_result.take() == Some(decisive_result);
            let operand = if is_decided { None } else { frame.take_operand() };
            match operand {
                Some(Operand::Result(result)) => operand_result = Some(result),
                Some(Operand::Nested(child)) => parents.push(std::mem::replace(&mut frame, child)),
                None => {
                    let is_negated = matches!(frame.operator, Operator::Not(_));
                    let result = (is_decided == decisive_result) != is_negated;
                    let Some(parent) = parents.pop() else { return result };
                    (frame, operand_result) = (parent, Some(result));
                }
            }
        }
    }
}

impl<'a> Operator<'a> {
    fn compile_filter<'m>(
        filter: &'a Filter,
        memory: &'m mut Reservation,
    ) -> BoxFuture<'m, Result<Self, ApiError>>
    where
        'a: 'm,
    {
        async move {
            Ok(match filter {
                Filter::And(members) => Self::And(Self::compile_members(members, memory).await?),
                Filter::Or(members) => Self::Or(Self::compile_members(members, memory).await?),
                Filter::Not(negated) => {
                    Self::Not(Self::compile_filter(negated, memory).await?.into())
                }
                Filter::Field { path, condition } => {
                    memory.grow(estimate_condition_bytes(condition))?;
                    Self::Field(path, compile_condition(condition).await.into())
                }
                Filter::ElementMatch { path, filter } => {
                    Self::compile_element_match(path, filter, memory).await?
                }
                // Validation has refused these.
                Filter::TextMatch { .. } | Filter::Reachable(_) => Self::Or(Vec::new()),
            })
        }
        .boxed()
    }

    async fn compile_members(
        members: &'a [Filter],
        memory: &mut Reservation,
    ) -> Result<Vec<Self>, ApiError> {
        let mut operators = Vec::new();
        for member in members {
            operators.push(Self::compile_filter(member, memory).await?);
        }
        Ok(operators)
    }

    async fn compile_element_match(
        path: &'a str,
        filter: &'a Filter,
        memory: &mut Reservation,
    ) -> Result<Self, ApiError> {
        let needs_object = !filter.tests_element_itself();
        Ok(Self::Element {
            path,
            filter: Self::compile_filter(filter, memory).await?.into(),
            needs_object,
        })
    }
}

enum Operand<'a> {
    /// A condition has tested one value.
    Result(bool),
    Nested(Frame<'a>),
}

impl<'a> Frame<'a> {
    fn new(operator: &'a Operator<'a>, value: &'a Value) -> Self {
        let path_values = match operator {
            Operator::Field(path, _) => collect_values(value, path),
            Operator::Element { path, needs_object, .. } => {
                let arrays = collect_values(value, path).into_iter().filter_map(Value::as_array);
                arrays.flatten().filter(|element| element.is_object() || !needs_object).collect()
            }
            _ => Vec::new(),
        };
        record_steps(1 + path_values.len());
        Self { operator, value, path_values, operand_index: 0 }
    }

    fn take_operand(&mut self) -> Option<Operand<'a>> {
        let index = self.operand_index;
        self.operand_index += 1;
        let (operator, value): (&Operator, _) = match self.operator {
            Operator::And(members) | Operator::Or(members) => (members.get(index)?, self.value),
            Operator::Not(negated) => ((index == 0).then_some(&**negated)?, self.value),
            Operator::Element { filter, .. } => (filter, *self.path_values.get(index)?),
            Operator::Field(_, condition) => {
                return Some(Operand::Result(
                    condition.matches_value(self.path_values.get(index)?),
                ));
            }
        };
        Some(Operand::Nested(Self::new(operator, value)))
    }
}

fn collect_values<'a>(value: &'a Value, path: &str) -> Vec<&'a Value> {
    match value {
        _ if path == ELEMENT_PATH => vec![value],
        Value::Object(fields) => collect_path_values(fields, path),
        _ => Vec::new(),
    }
}
