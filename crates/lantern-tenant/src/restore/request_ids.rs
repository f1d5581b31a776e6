//! Records the request id of a restore or a copy, and finds the outcome of a repeated request.

use lantern_api::{ApiError, ErrorCode, Position, RestoreRequest, TenantName};
use lantern_log::Manifest;
use lantern_run::{RequestKey, RequestRecord};
use lantern_snapshot::{Change, Snapshot};
use twox_hash::XxHash3_128;

use crate::{
    TenantContext,
    checkpoint_state::CheckpointState,
    engine::Engine,
    error::Result,
    fingerprint::Fingerprint,
    record::{RequestOutcome, report_corrupt_record},
    scope::TenantScope,
    sequencer::check_request_horizon,
};

/// Returns the change that commits the id of `request`. A copy has a `source_tenant`.
pub(crate) fn create_request_change(
    scope: &TenantScope,
    request: &RestoreRequest,
    source_tenant: Option<&TenantName>,
    position: Position,
) -> Result<Change> {
    let mut outcome = Vec::new();
    RequestOutcome::Committed { epoch: scope.get_epoch(), affected: Vec::new() }
        .encode(&mut outcome);
    let (id, fingerprint) =
        (request.request_id.as_str().into(), compute_fingerprint(request, source_tenant)?);
    let request = Some(RequestRecord { id, fingerprint, position, outcome: outcome.into() });
    Ok(Change { position, effects: Vec::new(), request })
}

fn compute_fingerprint(
    request: &RestoreRequest,
    source_tenant: Option<&TenantName>,
) -> Result<Fingerprint, ApiError> {
    let content = postcard::to_extend(
        &(request.position, request.parse_time()?, source_tenant),
        b"restore".to_vec(),
    );
    Ok(XxHash3_128::oneshot(&content.expect("postcard can encode integers")).to_le_bytes())
}

/// Returns the position at which `request` has taken effect. Fails if its id has another outcome.
pub(super) async fn find_earlier_restore(
    snapshot: &Snapshot,
    request: &RestoreRequest,
    source_tenant: Option<&TenantName>,
) -> Result<Option<Position>> {
    let id = &request.request_id;
    let Some(record) = snapshot.find_request(id).await? else {
        check_request_horizon(snapshot, id, &RequestKey::new(id))?;
        return Ok(None);
    };
    let outcome = RequestOutcome::decode(&record.outcome)
        .map_err(|cause| report_corrupt_record(record.position, cause))?;
    let (code, problem) = match outcome {
        RequestOutcome::Resolved => (ErrorCode::RequestAborted, "was aborted by resolve"),
        _ if record.fingerprint == compute_fingerprint(request, source_tenant)? => {
            return Ok(Some(record.position));
        }
        _ => (ErrorCode::RequestIdReused, "was used with other content"),
    };
    Err(ApiError::new(code, format!("request_id {id:?} {problem}")).into())
}

impl Engine {
    /// Returns the position at which `request` has created this tenant as a copy of `source`.
    pub async fn replay_copy(
        &self,
        source: &TenantName,
        request: &RestoreRequest,
    ) -> Result<Position> {
        let view = self.reads.read_linearizable_view().await?;
        let position = find_earlier_restore(&view.snapshot, request, Some(source)).await?;
        let message = format!("tenant {} already exists", self.scope.get_tenant());
        Ok(position.ok_or(ApiError::new(ErrorCode::TenantExists, message))?)
    }
}

impl TenantContext {
    /// Like [`crate::Tenant::replay_copy`], for a target that is deleted but can be restored.
    pub async fn replay_deleted_copy(
        &self,
        tombstone: &Manifest,
        source: &TenantName,
        request: &RestoreRequest,
    ) -> Result<Position> {
        let state = CheckpointState::decode(&tombstone.checkpoint_state)?;
        let snapshot = Snapshot::open(self.store.clone(), Position(0), &state.snapshot)?;
        let position = find_earlier_restore(&snapshot, request, Some(source)).await?;
        let target = &tombstone.tenant;
        let message = format!("the deleted tenant {target} can still be restored; purge it first");
        Ok(position.ok_or(ApiError::new(ErrorCode::TenantExists, message))?)
    }
}
