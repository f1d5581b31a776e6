//! Tenant management: its routes, requests and replies.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Epoch, Position, Schema, TenantName, Validate};

/// A route under `/v1/tenants/{tenant}`, with its path parameters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenantOperation {
    /// `PUT`: takes a [`Schema`]; returns [`TenantDescription`] with status 201 or 200.
    PutSchema,
    /// `GET`: returns [`TenantDescription`].
    Describe,
    /// `DELETE`: returns [`PositionResponse`].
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
    /// `POST /compact`: returns [`PositionResponse`].
    Compact,
    /// `POST /warm`: returns [`PositionResponse`].
    Warm,
    /// `POST /snapshots`: takes [`PinRequest`]; returns [`PinnedSnapshot`].
    PinSnapshot,
    /// `GET /snapshots`: returns [`SnapshotList`].
    ListSnapshots,
    /// `DELETE /snapshots/{position}`: returns [`PositionResponse`].
    UnpinSnapshot { position: Position },
    /// `GET /incarnation`: returns [`crate::TenantIncarnation`] from the owner's memory.
    GetIncarnation,
    /// `GET /generation`: returns [`crate::TenantGeneration`], linearizably.
    GetGeneration,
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
}

/// A page of tenant names, in the byte order of `name/`. It may lag behind creations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantList {
    pub tenants: Vec<TenantName>,
    /// The `cursor` parameter of the next page, while more names may remain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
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

/// A pinned snapshot, which `at_position` reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PinnedSnapshot {
    pub position: Position,
    /// The Unix time, in seconds, after which the snapshot may be removed.
    pub expires_at: u64,
}

/// The pinned snapshots of a tenant, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotList {
    pub snapshots: Vec<PinnedSnapshot>,
}
