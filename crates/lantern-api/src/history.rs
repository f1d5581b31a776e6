//! Restores, the change feed, and the erasure of history.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ApiError, Operation, Position, Precondition, Schema, TenantName, Validate, VectorEncoding,
    abbreviate_text, check_limit, check_request_id, is_default, limits::MAX_RESULT_COUNT,
};

/// The largest `wait_ms` of the change feed, which is below the idle timeout of common proxies.
pub const MAX_CHANGES_WAIT_MS: u64 = 30_000;

/// Returns the Unix time in milliseconds of the RFC 3339 timestamp `text`, or 0 if it is negative.
pub fn parse_time_ms(parameter_name: &str, text: &str) -> Result<u64, ApiError> {
    let time = chrono::DateTime::parse_from_rfc3339(text).map_err(|error| {
        ApiError::invalid_request(format!(
            "{parameter_name} {:?} is not an RFC 3339 timestamp such as 2027-01-31T09:30:00Z: {error}",
            abbreviate_text(text)
        ))
    })?;
    Ok(time.timestamp_millis().max(0) as u64)
}

/// Returns the RFC 3339 timestamp of a Unix time in milliseconds.
pub fn format_time_ms(time_ms: u64) -> String {
    let time = chrono::DateTime::from_timestamp_millis(time_ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(chrono::SecondsFormat::Millis, true)
}

/// Makes an earlier state the present one. A deleted tenant needs neither `position` nor `time`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// Identifies the restore among the tenant's commits. Every retry must use the same value.
    #[schema(min_length = 1, max_length = 128)]
    pub request_id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    /// An RFC 3339 timestamp.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
}

impl RestoreRequest {
    /// Returns `time` in Unix milliseconds.
    pub fn parse_time(&self) -> Result<Option<u64>, ApiError> {
        self.time.as_ref().map(|time| parse_time_ms("time", time)).transpose()
    }
}

impl Validate for RestoreRequest {
    fn validate(&self) -> Result<(), ApiError> {
        if self.parse_time()?.is_some() && self.position.is_some() {
            return Err(ApiError::invalid_request("give position or time, not both"));
        }
        check_request_id(&self.request_id)
    }
}

/// Creates the tenant `target` with the present state, or with that at `position` or `time`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CopyRequest {
    /// Identifies the copy among the target's commits. Every retry must use the same value.
    #[schema(min_length = 1, max_length = 128)]
    pub request_id: String,
    pub target: TenantName,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    /// An RFC 3339 timestamp.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
}

impl From<CopyRequest> for RestoreRequest {
    fn from(CopyRequest { request_id, position, time, .. }: CopyRequest) -> Self {
        Self { request_id, position, time }
    }
}

impl Validate for CopyRequest {
    fn validate(&self) -> Result<(), ApiError> {
        RestoreRequest::from(self.clone()).validate()
    }
}

/// The options of a compaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CompactRequest {
    /// Whether the history and the pins are erased too.
    pub purge: bool,
    /// A retry with the same value joins the running compaction, although newer commits exist.
    #[schema(min_length = 1, max_length = 128)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}

impl Validate for CompactRequest {
    fn validate(&self) -> Result<(), ApiError> {
        self.request_id.as_deref().map_or(Ok(()), check_request_id)
    }
}

/// The options of a tenant's deletion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PurgeOptions {
    /// Whether the history and the pins are erased too.
    pub purge: bool,
}

impl Validate for PurgeOptions {
    fn validate(&self) -> Result<(), ApiError> {
        Ok(())
    }
}

/// The positions that can be read and restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryRange {
    pub earliest_position: Position,
    /// An RFC 3339 timestamp; `null` if the tenant has no history.
    pub earliest_time: Option<String>,
    pub position: Position,
}

/// Selects a page of the change feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ChangesRequest {
    /// The page starts after this position.
    pub after: Position,
    /// The last page's `cursor`, or an empty one. With it, a restore's change may span pages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// The maximum number of changes: 1,000 by default.
    pub limit: usize,
    /// How long to wait while the tenant is at `after`.
    pub wait_ms: u64,
    #[serde(skip_serializing_if = "is_default")]
    #[schema(inline)]
    pub vector_encoding: VectorEncoding,
}

impl Default for ChangesRequest {
    fn default() -> Self {
        Self {
            after: Position(0),
            cursor: None,
            limit: crate::DEFAULT_LIMIT,
            wait_ms: 0,
            vector_encoding: VectorEncoding::Array,
        }
    }
}

impl Validate for ChangesRequest {
    fn validate(&self) -> Result<(), ApiError> {
        if self.limit == 0 {
            return Err(ApiError::invalid_request("limit is 0; it must be at least 1"));
        }
        check_limit("limit", self.limit, MAX_RESULT_COUNT)?;
        check_limit("wait_ms", self.wait_ms as usize, MAX_CHANGES_WAIT_MS as usize)
    }
}

/// A page of the change feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChangePage {
    pub changes: Vec<CommittedChange>,
    /// The `after` of the next page.
    pub position: Position,
    /// The `cursor` of the next page, if the request had one. Unless it is empty, the next page
    /// continues this one's last change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

/// The operations that turn the state before `position` into the state at it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CommittedChange {
    pub position: Position,
    /// An RFC 3339 timestamp.
    pub time: String,
    /// Absent unless the change is a commit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
    pub operations: Vec<ChangeOperation>,
    /// The commit's `patch`, `delete`, `patch_where` and `delete_where` operations, in order. Absent
    /// for other changes, and for commits from before write version 3.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resolutions: Option<Vec<Resolution>>,
    /// Absent for other changes, and for commits from before write version 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub preconditions: Option<Vec<Precondition>>,
}

/// An operation as it was sent, and the range of its change's `operations` that it was resolved to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Resolution {
    #[serde(deserialize_with = "crate::stored_filter::deserialize_stored_operation")]
    pub operation: Operation,
    pub start: usize,
    /// Exclusive.
    pub end: usize,
}

/// One step of a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum ChangeOperation {
    /// An `upsert`, `patch`, `delete`, `upsert_edge` or `delete_edges`.
    Data(Operation),
    Schema(SchemaOperation),
}

/// A change of the schema.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum SchemaOperation {
    PutSchema { schema: Schema },
    DropField { name: String },
}
