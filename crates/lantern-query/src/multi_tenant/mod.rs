//! Searches several tenants as if their visible rows were one tenant.
//!
//! Scores of separate searches cannot be merged: each tenant has its own BM25 statistics, and a fused
//! score is only a rank within its tenant. So the tenants become the [`Shard`]s of one search, whose
//! coordinator has no parts of its own. It sums their statistics and ranks their hits with the code that
//! it uses for one tenant, which gives every option of a search its usual meaning.
//!
//! 1. Each tenant's owner *holds* a snapshot, under the rules that make a query's snapshot current. It
//!    evaluates the tenant's permission filter once, and describes its fields and parts.
//! 2. The coordinator checks that the searched fields agree, and builds a schema for all tenants.
//! 3. The phases of the searches run on the held snapshots. A row's location identifies its tenant.
//! 4. The coordinator releases the snapshots. It chooses the upper half of each id, and a release
//!    names only that half, so it also reaches a snapshot whose reply is still on its way. An owner
//!    drops a snapshot itself when the request's timeout ends.
//!
//! If a tenant changes its owner meanwhile, its snapshot is gone, and the request starts again.

mod held_snapshot;
mod schema;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use lantern_api::{
    ApiError, ErrorCode, MultiTenantResponse, MultiTenantSearch, TenantName, TenantOperation,
};
use lantern_run::RunStore;
use lantern_snapshot::{RowLocation, Snapshot};

pub use self::held_snapshot::HeldSnapshot;
use self::held_snapshot::{SnapshotDescription, TenantPhase};
pub(crate) use self::schema::FieldIdPairs;
use self::schema::{combine_schemas, pair_vector_fields};
use crate::DEFAULT_MEMORY_LIMIT;
use crate::budget::MemoryBudget;
use crate::execution::Execution;
use crate::shards::{
    PhaseForm, PhaseMessage, RemoteSearcher, Shard, decode_message, encode_message,
};

/// A request starts at most this often, since each restart follows a change of an owner.
const MAX_ATTEMPT_COUNT: usize = 4;

/// Carries operations to the owners of tenants.
pub trait TenantConnector: Send + Sync {
    /// Sends a `HoldSnapshot` whose id starts with `id_prefix`, and returns the body of the reply.
    fn hold_snapshot(
        &self,
        tenant: &TenantName,
        id_prefix: u64,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>>;

    /// Returns the body of the reply.
    fn call_owner(
        &self,
        tenant: &TenantName,
        operation: TenantOperation,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>>;

    /// Sends an operation without a body, and does not wait for its reply.
    fn notify_owner(&self, tenant: &TenantName, operation: TenantOperation);
}

/// What the coordinator knows about the data that its shards have.
pub(crate) struct TenantSet {
    /// The name of each tenant, and the end of its range of part indexes.
    part_ends: Vec<(TenantName, usize)>,
    pub row_count: u64,
    pub row_batch_size: usize,
}

impl TenantSet {
    pub fn get_tenant(&self, row: RowLocation) -> &TenantName {
        &self.part_ends[self.part_ends.partition_point(|(_, end)| *end <= row.part_index)].0
    }
}

/// Reaches a held snapshot, and releases it when it is dropped.
struct TenantSearcher {
    connector: Arc<dyn TenantConnector>,
    tenant: TenantName,
    snapshot_id: u128,
    /// It is false only if the hold was refused.
    needs_release: bool,
    vector_field_ids: FieldIdPairs,
    phase_form: PhaseForm,
}

impl RemoteSearcher for TenantSearcher {
    fn send_phase<'a>(
        &'a self,
        message: PhaseMessage<'a>,
    ) -> BoxFuture<'a, Result<Bytes, ApiError>> {
        Box::pin(async move {
            let request = message.encode_request(self.phase_form).await?;
            let phase = TenantPhase { vector_field_ids: self.vector_field_ids.clone(), request };
            let operation = TenantOperation::SearchSnapshot { id: self.snapshot_id };
            let reply = self.connector.call_owner(&self.tenant, operation, encode_message(&phase));
            drop(phase);
            reply.await.map_err(|error| name_tenant(error, &self.tenant))
        })
    }
}

impl Drop for TenantSearcher {
    fn drop(&mut self) {
        let operation = TenantOperation::ReleaseSnapshot { id: self.snapshot_id };
        if self.needs_release {
            self.connector.notify_owner(&self.tenant, operation);
        }
    }
}

fn name_tenant(error: ApiError, tenant: &TenantName) -> ApiError {
    error.with_location(format_args!("tenant {tenant}")).with_detail("tenant", tenant.as_str())
}

/// Runs `search`. The caller applies its timeout.
#[lantern_runtime::boxed_future]
pub async fn search_tenants(
    store: &RunStore,
    search: &MultiTenantSearch,
    connector: &Arc<dyn TenantConnector>,
) -> Result<MultiTenantResponse, ApiError> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        match run_attempt(store, search, connector).await {
            Err(error) if error.code == ErrorCode::SnapshotExpired => {}
            result => return result,
        }
    }
    let message = format!("a tenant changed its owner during each of {MAX_ATTEMPT_COUNT} attempts");
    Err(ApiError::new(ErrorCode::Unavailable, message))
}

#[lantern_runtime::boxed_future]
async fn run_attempt(
    store: &RunStore,
    search: &MultiTenantSearch,
    connector: &Arc<dyn TenantConnector>,
) -> Result<MultiTenantResponse, ApiError> {
    let request = &search.request;
    let query_request = &request.to_query_request();
    let mut holds = Vec::new();
    for (index, tenant) in request.tenants.iter().enumerate() {
        let body = search.encode_tenant_request(index).into();
        holds.push(hold_snapshot(connector, &tenant.name, store.runtime.random_u64(), body));
    }
    let (searchers, descriptions): (Vec<_>, Vec<_>) =
        try_join_all(holds).await?.into_iter().unzip();
    let names = Vec::from_iter(request.tenants.iter().map(|tenant| &tenant.name));
    let schema = combine_schemas(&names, &descriptions, query_request)?;

    let mut tenants = TenantSet { part_ends: Vec::new(), row_count: 0, row_batch_size: usize::MAX };
    let (mut shards, mut response) = (Vec::new(), MultiTenantResponse::default());
    for (mut searcher, description) in searchers.into_iter().zip(&descriptions) {
        let start = tenants.part_ends.last().map_or(0, |(_, end)| *end);
        let end = start + description.part_count;
        tenants.part_ends.push((searcher.tenant.clone(), end));
        tenants.row_count += description.row_count;
        tenants.row_batch_size = tenants.row_batch_size.min(description.row_batch_size);
        response.positions.insert(searcher.tenant.clone(), description.position);
        searcher.vector_field_ids = pair_vector_fields(&schema, description);
        shards.push(Shard::new((start..end).collect(), searcher));
    }
    let snapshot = &Snapshot::from_schema(store.clone(), schema);
    let budget = MemoryBudget::new(DEFAULT_MEMORY_LIMIT);
    let mut execution = Execution::for_request(snapshot, query_request, &budget).await?;
    (execution.shards, execution.tenants) = (&shards, Some(&tenants));
    // Only cursors are bound to a tenant's name, and a search has none.
    response.results = execution.run_queries(query_request, names[0]).await?;
    budget.transfer_to_account();
    Ok(response)
}

async fn hold_snapshot(
    connector: &Arc<dyn TenantConnector>,
    name: &TenantName,
    id_prefix: u64,
    body: Bytes,
) -> Result<(TenantSearcher, SnapshotDescription), ApiError> {
    // It exists before the call, so that it releases the snapshot if this future is dropped.
    let mut searcher = TenantSearcher {
        connector: connector.clone(),
        tenant: name.clone(),
        snapshot_id: u128::from(id_prefix) << 64,
        needs_release: true,
        vector_field_ids: Vec::new(),
        phase_form: PhaseForm::Complete,
    };
    let reply = connector.hold_snapshot(name, id_prefix, body).await;
    let is_refusal =
        |error: &ApiError| matches!(error.code, ErrorCode::Overloaded | ErrorCode::TenantNotFound);
    searcher.needs_release = !reply.as_ref().is_err_and(is_refusal);
    let description: SnapshotDescription =
        decode_message(&reply.map_err(|error| name_tenant(error, name))?)?;
    searcher.snapshot_id = description.id;
    if description.has_session {
        searcher.phase_form = PhaseForm::Abbreviated;
    }
    Ok((searcher, description))
}
