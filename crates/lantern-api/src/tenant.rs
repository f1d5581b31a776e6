//! Tenant management: its routes, requests and replies.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Epoch, IndexingProgress, Position, Schema, TenantName, Validate};

/// A route under `/v1/tenants/{tenant}`, with its path parameters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenantOperation {
    /// `PUT`: takes a [`Schema`]; returns [`TenantDescription`] with status 201 or 200.
    PutSchema,
    /// `GET`: returns [`TenantDescription`].
    Describe,
    /// `DELETE`: may take [`crate::PurgeOptions`]; returns [`PositionResponse`].
    Delete,
    /// `DELETE /fields/{name}`: returns [`PositionResponse`].
    DropField { name: String },
    /// `POST /commit`: takes [`crate::CommitRequest`]; returns [`crate::CommitResponse`].
    Commit,
    /// `POST /resolve`: takes [`crate::ResolveRequest`]; returns [`crate::RequestStatus`].
    Resolve,
    /// `GET /requests/{id}`: returns [`crate::RequestStatus`].
    GetRequest { request_id: String },
    /// `POST /query`: takes [`crate::QueryRequest`]; returns [`crate::QueryResponse`].
    Query,
    /// `POST /checkpoint`: returns [`PositionResponse`].
    Checkpoint,
    /// `POST /compact`: may take [`crate::CompactRequest`]; returns [`CompactResponse`].
    Compact,
    /// `POST /warm`: returns [`PositionResponse`].
    Warm,
    /// `POST /snapshots`: takes [`PinRequest`]; returns [`PinnedSnapshot`].
    PinSnapshot,
    /// `GET /snapshots`: returns [`SnapshotList`].
    ListSnapshots,
    /// `DELETE /snapshots/{position}`: returns [`PositionResponse`].
    UnpinSnapshot { position: Position },
    /// `PUT /pins/{id}`: takes [`PinRequest`]; returns [`PinnedSnapshot`].
    CreatePin { id: String },
    /// `POST /pins/{id}/renew`: takes [`PinRequest`]; returns [`PinnedSnapshot`].
    RenewPin { id: String },
    /// `DELETE /pins/{id}`: returns [`DeletedPin`].
    DeletePin { id: String },
    /// `GET /incarnation`: returns [`crate::TenantIncarnation`] from the owner's memory.
    GetIncarnation,
    /// `GET /generation`: returns [`crate::GenerationLookup`], linearizably.
    GetGeneration,
    /// `GET /settings`: returns [`crate::TenantSettings`].
    GetSettings,
    /// `PUT /settings`: takes [`crate::SettingsUpdate`]; returns [`crate::TenantSettings`].
    PutSettings,
    /// `GET /usage`: returns [`crate::TenantUsage`].
    GetUsage,
    /// `POST /compact` with `purge`: returns [`CompactResponse`].
    Purge,
    /// `POST /restore`: takes [`crate::RestoreRequest`]; returns [`PositionResponse`].
    Restore,
    /// `POST /copy` of `source`, as a request to its target: takes [`crate::CopyRequest`]; returns
    /// [`PositionResponse`].
    CopyFrom { source: TenantName },
    /// `GET /changes`: takes [`crate::ChangesRequest`]; returns [`crate::ChangePage`].
    GetChanges,
    /// `GET /history`: returns [`crate::HistoryRange`].
    GetHistory,
    /// `GET /history/{position}`: returns [`TenantDescription`].
    DescribeAt { position: Position },
    /// Has no route. The target of a copy sends it to the source: takes
    /// [`crate::CopyRequest`]; returns [`PositionResponse`].
    RecordCopy,
    /// Has no route, like the next two. The coordinator of `POST /v1/query` sends them from write
    /// version 5 on. Takes [`crate::QueryRequest`], and keeps its snapshot instead of running it.
    HoldSnapshot,
    /// Runs one phase of a search on a held snapshot.
    SearchSnapshot { id: u128 },
    /// Ends a [`Self::HoldSnapshot`] before its timeout.
    ReleaseSnapshot { id: u128 },
}

impl TenantOperation {
    /// Returns whether this is a query, or a part of a search of several tenants.
    pub fn is_query_work(&self) -> bool {
        use TenantOperation::*;
        matches!(self, Query | HoldSnapshot | SearchSnapshot { .. } | ReleaseSnapshot { .. })
    }
}

/// The state of a tenant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantDescription {
    pub name: TenantName,
    pub schema: Schema,
    pub position: Position,
    pub epoch: Epoch,
    /// The URL of the node that writes the tenant's log.
    pub owner: String,
    pub row_count: u64,
    /// The declarations that are not in `schema` yet, by field name.
    #[serde(default)]
    pub indexing: BTreeMap<String, IndexingProgress>,
}

/// A page of tenant names, in the byte order of `name/`. It may lag behind creations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantList {
    pub tenants: Vec<TenantName>,
    /// The deleted tenants in this page's range of names that can still be restored.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deleted_tenants: Vec<DeletedTenant>,
    /// The `cursor` parameter of the next page, while more names may remain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}

/// A deleted tenant that can be restored. Its times are RFC 3339 timestamps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletedTenant {
    pub name: TenantName,
    pub deleted_at: String,
    pub restorable_until: String,
}

/// The log position at which an operation took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PositionResponse {
    pub position: Position,
}

/// Pins the present state of a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PinRequest {
    /// The lifetime of the snapshot: one hour by default, and ten years at most.
    pub ttl_seconds: u64,
}

impl Default for PinRequest {
    fn default() -> Self {
        Self { ttl_seconds: 3600 }
    }
}

impl Validate for PinRequest {
    fn validate(&self) -> Result<(), ApiError> {
        if self.ttl_seconds == 0 {
            return Err(ApiError::invalid_request("ttl_seconds is 0; it must be at least 1"));
        }
        crate::check_limit("ttl_seconds", self.ttl_seconds as usize, 10 * 366 * 86_400)
    }
}

/// Starts the id of a pin that an SDK's `pin_snapshot` has created.
pub const SNAPSHOT_PIN_PREFIX: &str = "_snapshot_";
/// Starts the id of the pin that a copy holds on its source.
pub const COPY_PIN_PREFIX: &str = "copy-";

/// Checks the id that a holder has chosen for its pin.
pub fn check_pin_id(id: &str) -> Result<(), ApiError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    if (1..=64).contains(&id.len()) && id.bytes().all(is_allowed) {
        return Ok(());
    }
    let id = crate::abbreviate_text(id);
    Err(ApiError::invalid_request(format!(
        "pin id {id:?} must have 1 to 64 ASCII letters, digits, '-' or '_'"
    )))
}

/// One pin of a snapshot, which `at_position` reads while it has any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PinnedSnapshot {
    /// Absent for the pin that all callers of `POST /snapshots` share at this position.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    pub position: Position,
    /// The Unix time, in seconds, after which the snapshot may be removed.
    pub expires_at: u64,
}

/// The pins of a tenant, by position and then by id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotList {
    pub snapshots: Vec<PinnedSnapshot>,
}

/// A pin that no longer exists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletedPin {
    pub id: String,
}

/// The result of a compaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CompactResponse {
    pub position: Position,
    /// What still holds data from before the compaction, which may include erased data.
    pub retained_by: Vec<DataHolder>,
}

/// Something that keeps replaced data in the bucket or in memory until it ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum DataHolder {
    Pin(PinnedSnapshot),
    /// The cursors at `position`. Each page that is read moves `expires_at`, a Unix time in seconds.
    Cursor {
        position: Position,
        expires_at: u64,
    },
    /// The history, until it expires or is purged.
    History {
        retention_seconds: u64,
    },
    /// Requests that were still running. They end within their timeouts.
    Request,
}
