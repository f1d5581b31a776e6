//! The table of routes under `/v1/tenants/{tenant}`, from which both the router and the OpenAPI
//! document are built.

use axum::http::Method;
use lantern_api::*;

use crate::{openapi::SchemaReference, token::Scope};

pub(crate) struct TenantRoute {
    /// The OpenAPI operation id and the `route` label of the metrics.
    pub(crate) name: &'static str,
    pub(crate) method: Method,
    /// The path after `/v1/tenants/{tenant}`, with at most one parameter.
    pub(crate) path_suffix: &'static str,
    pub(crate) scope: Scope,
    pub(crate) summary: &'static str,
    pub(crate) request: Option<SchemaReference>,
    pub(crate) response: SchemaReference,
    /// Takes the last decoded parameter of the path.
    pub(crate) create_operation: fn(&str) -> Result<TenantOperation, ApiError>,
}

impl TenantRoute {
    /// Returns a scope that suffices instead of `scope`. A copy looks up its source with `read`.
    pub(crate) fn find_alternative_scope(&self) -> Option<Scope> {
        match self.name {
            "get_incarnation" => Some(Scope::Read),
            "query" => Some(Scope::Query),
            _ => None,
        }
    }

    pub(crate) fn get_path(&self) -> String {
        format!("/v1/tenants/{{tenant}}{}", self.path_suffix)
    }
}

macro_rules! define_routes {
    ($($name:literal: $method:ident $suffix:literal, $scope:ident, $summary:literal,
        ($($request:ty)?) -> $response:ty, $create_operation:expr;)*) => {
        pub(crate) static TENANT_ROUTES: &[TenantRoute] = &[$(TenantRoute {
            name: $name,
            method: Method::$method,
            path_suffix: $suffix,
            scope: Scope::$scope,
            summary: $summary,
            request: [$(Some(SchemaReference::of::<$request>()),)? None][0],
            response: SchemaReference::of::<$response>(),
            create_operation: $create_operation,
        }),*];
    };
}

define_routes! {
    "commit": POST "/commit", Write, "Commit one serializable transaction",
        (CommitRequest) -> CommitResponse, |_| Ok(TenantOperation::Commit);
    "query": POST "/query", Read, "Run queries at one log position",
        (QueryRequest) -> QueryResponse, |_| Ok(TenantOperation::Query);
    "resolve": POST "/resolve", Write, "Settle a request id: abort it unless it has committed",
        (ResolveRequest) -> RequestStatus, |_| Ok(TenantOperation::Resolve);
    "get_request": GET "/requests/{id}", Read, "Look up a request id",
        () -> RequestStatus, |id| {
            check_request_id(id).map(|()| TenantOperation::GetRequest { request_id: id.into() })
        };
    "put_tenant": PUT "", Admin, "Create a tenant, or add fields to its schema",
        (Schema) -> TenantDescription, |_| Ok(TenantOperation::PutSchema);
    "get_tenant": GET "", Read, "Describe a tenant",
        () -> TenantDescription, |_| Ok(TenantOperation::Describe);
    "get_incarnation": GET "/incarnation", Write, "Look up the incarnation for commits or a copy",
        () -> TenantIncarnation, |_| Ok(TenantOperation::GetIncarnation);
    "get_generation": GET "/generation", Admin, "Look up the generation for one other change",
        () -> GenerationLookup, |_| Ok(TenantOperation::GetGeneration);
    "delete_tenant": DELETE "", Admin, "Delete a tenant and its data",
        () -> PositionResponse, |_| Ok(TenantOperation::Delete);
    "drop_field": DELETE "/fields/{name}", Admin, "Drop a field and its values",
        () -> PositionResponse, |name| Ok(TenantOperation::DropField { name: name.into() });
    "get_settings": GET "/settings", Read, "Return the settings and quotas",
        () -> TenantSettings, |_| Ok(TenantOperation::GetSettings);
    "put_settings": PUT "/settings", Admin, "Change settings; quotas need a token for all tenants",
        (SettingsUpdate) -> TenantSettings, |_| Ok(TenantOperation::PutSettings);
    "get_usage": GET "/usage", Read, "Return the tenant's size and request counts",
        () -> TenantUsage, |_| Ok(TenantOperation::GetUsage);
    "restore": POST "/restore", Admin, "Make an earlier state the present one, or undelete",
        (RestoreRequest) -> PositionResponse, |_| Ok(TenantOperation::Restore);
    "copy": POST "/copy", Read, "Create an independent tenant; needs `admin` on the target",
        (CopyRequest) -> PositionResponse,
        |tenant| Ok(TenantOperation::CopyFrom { source: TenantName::new(tenant)? });
    "get_changes": GET "/changes", Read, "Return the changes after a position",
        () -> ChangePage, |_| Ok(TenantOperation::GetChanges);
    "get_history": GET "/history", Read, "Return the range of readable positions",
        () -> HistoryRange, |_| Ok(TenantOperation::GetHistory);
    "get_past_tenant": GET "/history/{position}", Read, "Describe the tenant at a position",
        () -> TenantDescription,
        |text| Ok(TenantOperation::DescribeAt { position: parse_position(text)? });
    "checkpoint": POST "/checkpoint", Admin, "Write the memtable to the bucket",
        () -> PositionResponse, |_| Ok(TenantOperation::Checkpoint);
    "compact": POST "/compact", Admin, "Merge all runs and remove dead data",
        (CompactRequest) -> CompactResponse, |_| Ok(TenantOperation::Compact);
    "warm": POST "/warm", Admin, "Load the tenant into its owner's cache",
        () -> PositionResponse, |_| Ok(TenantOperation::Warm);
    "create_pin": PUT "/pins/{id}", Admin, "Pin the present state, unless this pin exists",
        (PinRequest) -> PinnedSnapshot,
        |id| check_pin_id(id).map(|()| TenantOperation::CreatePin { id: id.into() });
    "renew_pin": POST "/pins/{id}/renew", Admin, "Extend the lifetime of a pin",
        (PinRequest) -> PinnedSnapshot,
        |id| check_pin_id(id).map(|()| TenantOperation::RenewPin { id: id.into() });
    "delete_pin": DELETE "/pins/{id}", Admin, "Remove a pin",
        () -> DeletedPin,
        |id| check_pin_id(id).map(|()| TenantOperation::DeletePin { id: id.into() });
    "pin_snapshot": POST "/snapshots", Admin, "Pin the present state without an id",
        (PinRequest) -> PinnedSnapshot, |_| Ok(TenantOperation::PinSnapshot);
    "list_snapshots": GET "/snapshots", Read, "List the pins",
        () -> SnapshotList, |_| Ok(TenantOperation::ListSnapshots);
    "unpin_snapshot": DELETE "/snapshots/{position}", Admin, "Remove the pin without an id",
        () -> PositionResponse,
        |text| Ok(TenantOperation::UnpinSnapshot { position: parse_position(text)? });
}

fn parse_position(position: &str) -> Result<Position, ApiError> {
    position.parse().map(Position).map_err(|_| {
        let position = abbreviate_text(position);
        ApiError::invalid_request(format!("position {position:?} is not an unsigned integer"))
    })
}
