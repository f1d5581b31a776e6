//! The commit request and its replies.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Number, Value};
use utoipa::ToSchema;

use crate::{
    ApiError, Epoch, ErrorCode, Fields, Filter, Position, Validate, check_each, check_id,
    check_limit, check_request_id, is_default,
    limits::{MAX_AFFECTED_ROW_COUNT, MAX_OPERATION_COUNT},
    query_validation::check_filter,
    reject_null,
};

/// The default `max_rows` of `patch_where` and `delete_where`.
pub const DEFAULT_MAX_ROWS: usize = 1000;

/// One serializable transaction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommitRequest {
    /// Identifies the transaction in its tenant. Every retry must use the same value.
    #[schema(min_length = 1, max_length = 128)]
    pub request_id: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub preconditions: Vec<Precondition>,
    pub operations: Vec<Operation>,
    /// The `load_ticket` of a lookup or of a refusal. Commits take effect in the order of their tickets,
    /// so one with an outdated ticket is refused with a renewed `load_ticket` and a `confirmation_token`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_ticket: Option<String>,
    /// The token of such a refusal, which stands for the refused commit's preconditions and operations.
    /// The request needs the renewed `load_ticket`, no `preconditions` and empty `operations`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmation_token: Option<String>,
}

/// A condition on the state before the transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, try_from = "PreconditionKeys")]
pub enum Precondition {
    /// The row has this version; `None` requires that it is absent.
    Row {
        id: String,
        #[schema(required)]
        version: Option<Position>,
    },
    /// The tenant's data has not changed after this position.
    Position { position: Position },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PreconditionKeys {
    id: Option<String>,
    #[serde(default, deserialize_with = "deserialize_present")]
    version: Option<Option<Position>>,
    position: Option<Position>,
}

fn deserialize_present<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<Position>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

impl TryFrom<PreconditionKeys> for Precondition {
    type Error = &'static str;

    fn try_from(keys: PreconditionKeys) -> Result<Self, Self::Error> {
        match (keys.id, keys.version, keys.position) {
            (Some(id), Some(version), None) => Ok(Self::Row { id, version }),
            (None, None, Some(position)) => Ok(Self::Position { position }),
            _ => Err("a precondition has either `id` and `version`, or only `position`"),
        }
    }
}

define_tagged_enum! {
    /// One step of a transaction. It sees the effects of the steps before it.
    Operation, "op", {
        "upsert" => Upsert(Upsert),
        "patch" => Patch(Patch),
        "delete" => Delete(Delete),
        "patch_where" => PatchWhere(PatchWhere),
        "delete_where" => DeleteWhere(DeleteWhere),
        "upsert_edge" => UpsertEdge(UpsertEdge),
        "delete_edges" => DeleteEdges(DeleteEdges),
    }
}

/// Replaces a whole row. Its edges stay.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Upsert {
    pub id: String,
    #[serde(default)]
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub fields: Fields,
}

/// Changes top-level fields of a row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Patch {
    pub id: String,
    #[serde(default, skip_serializing_if = "Fields::is_empty")]
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub set: Fields,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unset: Vec<String>,
    /// Adds a number to each field. A missing field counts as 0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, f64>)]
    pub increment: BTreeMap<String, Number>,
    /// Appends to each array the values that it lacks, after `remove`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub add: BTreeMap<String, Vec<Value>>,
    /// Removes from each array every element that equals one of the values.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub remove: BTreeMap<String, Vec<Value>>,
    /// Whether a missing row is created instead of failing the transaction.
    #[serde(default, skip_serializing_if = "is_default")]
    pub create: bool,
}

/// Removes a row, if it exists, and the selected edges of its id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Delete {
    pub id: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub edges: EdgeDeletion,
}

/// Patches every row that matches a filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PatchWhere {
    pub filter: Filter,
    /// More matches than this abort the transaction.
    #[serde(default = "get_default_max_rows")]
    pub max_rows: usize,
    #[serde(default, skip_serializing_if = "Fields::is_empty")]
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub set: Fields,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unset: Vec<String>,
    /// Adds a number to each field. A missing field counts as 0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, f64>)]
    pub increment: BTreeMap<String, Number>,
    /// Appends to each array the values that it lacks, after `remove`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub add: BTreeMap<String, Vec<Value>>,
    /// Removes from each array every element that equals one of the values.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub remove: BTreeMap<String, Vec<Value>>,
}

/// Deletes every row that matches a filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteWhere {
    pub filter: Filter,
    /// More matches than this abort the transaction.
    #[serde(default = "get_default_max_rows")]
    pub max_rows: usize,
    #[serde(default, skip_serializing_if = "is_default")]
    pub edges: EdgeDeletion,
}

fn get_default_max_rows() -> usize {
    DEFAULT_MAX_ROWS
}

/// Creates or replaces the edge with this source, label and target.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpsertEdge {
    pub source: String,
    pub label: String,
    pub target: String,
    #[serde(default, skip_serializing_if = "Fields::is_empty")]
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub fields: Fields,
}

/// Removes the matching edges. At least one of `source` and `target` is required.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteEdges {
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub source: Option<String>,
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub label: Option<String>,
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub target: Option<String>,
}

/// The edges that are removed together with a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EdgeDeletion {
    #[default]
    All,
    Out,
    None,
}

/// The acknowledgement of a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommitResponse {
    pub position: Position,
    pub epoch: Epoch,
    /// Whether an earlier attempt with this request id made the commit.
    pub replayed: bool,
    /// The row count of each `_where` operation, in order.
    #[serde(default)]
    pub affected: Vec<u64>,
}

/// The key of an error that names the target of a copy, if its source is asked for the copy's outcome.
pub const COPY_TARGET_KEY: &str = "copy_target";

/// Settles a request id without its body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResolveRequest {
    #[schema(min_length = 1, max_length = 128)]
    pub request_id: String,
}

/// What became of a request id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum RequestStatus {
    Committed {
        position: Position,
    },
    Aborted,
    /// The log has no record of the id, which can still commit. `resolve` never returns this.
    NotSeen,
}

impl Validate for ResolveRequest {
    fn validate(&self) -> Result<(), ApiError> {
        check_request_id(&self.request_id)
    }
}

impl Validate for CommitRequest {
    fn validate(&self) -> Result<(), ApiError> {
        check_request_id(&self.request_id)?;
        let has_content = !(self.operations.is_empty() && self.preconditions.is_empty());
        if self.confirmation_token.is_some() && (has_content || self.load_ticket.is_none()) {
            let message = "a commit with confirmation_token needs load_ticket, and can have no \
                           operations or preconditions";
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        check_limit("the count of operations", self.operations.len(), MAX_OPERATION_COUNT)?;
        check_limit("the count of preconditions", self.preconditions.len(), MAX_OPERATION_COUNT)?;
        check_each("preconditions", &self.preconditions, |_, precondition| match precondition {
            Precondition::Row { id, .. } => check_id("id", id),
            Precondition::Position { .. } => Ok(()),
        })?;
        check_each("operations", &self.operations, |_, operation| check_operation(operation))
    }
}

fn check_operation(operation: &Operation) -> Result<(), ApiError> {
    match operation {
        Operation::Upsert(Upsert { id, .. }) | Operation::Delete(Delete { id, .. }) => {
            check_id("id", id)
        }
        Operation::Patch(patch) => {
            check_id("id", &patch.id)?;
            patch.get_updates().check_names(&patch.set, &patch.unset)?;
            check_patch(&patch.set, &patch.unset)
        }
        Operation::PatchWhere(patch) => {
            check_selection(&patch.filter, patch.max_rows)?;
            patch.get_updates().check_names(&patch.set, &patch.unset)?;
            check_patch(&patch.set, &patch.unset)
        }
        Operation::DeleteWhere(delete) => check_selection(&delete.filter, delete.max_rows),
        Operation::UpsertEdge(edge) => {
            check_id("source", &edge.source)?;
            check_id("label", &edge.label)?;
            check_id("target", &edge.target)
        }
        Operation::DeleteEdges(DeleteEdges { source: None, target: None, .. }) => {
            Err(ApiError::invalid_request("delete_edges needs `source`, `target` or both"))
        }
        Operation::DeleteEdges(DeleteEdges { source, label, target }) => {
            [("source", source), ("label", label), ("target", target)]
                .into_iter()
                .try_for_each(|(key, id)| id.as_ref().map_or(Ok(()), |id| check_id(key, id)))
        }
    }
}

fn check_patch(set: &Fields, unset: &[String]) -> Result<(), ApiError> {
    if let Some(name) = set.keys().find(|name| name.starts_with('$')) {
        return Err(ApiError::invalid_request(format!(
            "set: {:?} starts with `$`, but `set` takes only field names",
            crate::abbreviate_text(name)
        )));
    }
    match unset.iter().find(|name| set.contains_key(*name)) {
        Some(name) => {
            Err(ApiError::invalid_request(format!("field {name:?} is in both `set` and `unset`")))
        }
        None => Ok(()),
    }
}

fn check_selection(filter: &Filter, max_rows: usize) -> Result<(), ApiError> {
    check_limit("max_rows", max_rows, MAX_AFFECTED_ROW_COUNT)?;
    if filter.contains_empty_filter() {
        return Err(ApiError::invalid_request(
            "filter: {} matches every row, so a write may not use it at any depth",
        ));
    }
    check_filter(filter, &[])
}
