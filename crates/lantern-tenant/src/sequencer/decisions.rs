//! Finds the record of a request id, among the recent records or in the snapshot.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{ApiError, CommitRequest, ErrorCode, Position, RequestStatus};
use lantern_run::{RequestKey, RequestRecord, TenantSchema};
use lantern_snapshot::Snapshot;

use super::Sequencer;
use crate::{
    error::{Result, report_unknown_outcome, verify_corruption},
    fingerprint::Fingerprint,
    recent::RetentionGuard,
    record::{RequestOutcome, decode_record, report_corrupt_record},
    view::View,
};

/// The record of a request id. It may be unconfirmed.
pub(super) struct Decision {
    pub position: Position,
    pub outcome: RequestOutcome,
    /// The fingerprint in the record, if an earlier attempt wrote it.
    pub first_fingerprint: Option<Fingerprint>,
}

impl Decision {
    fn from_request_record(record: RequestRecord) -> Result<Self> {
        let outcome = RequestOutcome::decode(&record.outcome)
            .map_err(|cause| report_corrupt_record(record.position, cause))?;
        Ok(Self { position: record.position, outcome, first_fingerprint: Some(record.fingerprint) })
    }

    pub fn from_log_record((position, record): (Position, Bytes)) -> Result<Self> {
        let request = decode_record(position, &record)?.request;
        Self::from_request_record(request.expect("only request records have a request key"))
    }

    pub fn get_status(&self) -> RequestStatus {
        match self.outcome {
            RequestOutcome::Committed { .. } => {
                RequestStatus::Committed { position: self.position }
            }
            _ => RequestStatus::Aborted,
        }
    }
}

/// The applied snapshot and the head's schema at one moment.
pub(super) struct Base {
    pub view: View,
    pub schema: Arc<TenantSchema>,
    _guard: RetentionGuard,
}

/// Fails if the request `id`, which `snapshot` lacks, may have been dropped from it.
pub(crate) fn check_request_horizon(snapshot: &Snapshot, id: &str, key: &RequestKey) -> Result<()> {
    if let (Some(timestamp_ms), Some(horizon_ms)) =
        (key.get_timestamp_ms(), snapshot.get_request_horizon_ms())
        && timestamp_ms <= horizon_ms
    {
        let message = format!(
            "request_id {id:?} has the timestamp {timestamp_ms} ms, and outcomes up to \
             {horizon_ms} ms are no longer kept"
        );
        return Err(ApiError::new(ErrorCode::RequestExpired, message).into());
    }
    Ok(())
}

impl Sequencer {
    pub async fn resolve(self: &Arc<Self>, request_id: &str) -> Result<RequestStatus> {
        let result = self.sequence_request(request_id, None, u64::MAX, None).await;
        let decision = verify_corruption(&self.log, result).await?;
        let is_replay = decision.first_fingerprint.is_some();
        self.confirm_record(decision.position, is_replay).await.map_err(report_unknown_outcome)?;
        self.check_copy_marker(request_id, Some(&decision)).await?;
        Ok(decision.get_status())
    }

    pub async fn get_request(&self, request_id: &str) -> Result<RequestStatus> {
        let barrier = self.log.take_barrier();
        let decision = self.look_up_id(request_id).await?;
        self.check_copy_marker(request_id, decision.as_ref()).await?;
        let Some(decision) = decision else {
            barrier.await?;
            return Ok(RequestStatus::NotSeen);
        };
        self.log.wait_confirmed(decision.position).await?;
        barrier.await?;
        Ok(decision.get_status())
    }

    pub async fn has_request_record(&self, id: &str) -> Result<bool> {
        Ok(self.look_up_id(id).await?.is_some())
    }

    /// Returns the record of the request `id`, which may be unconfirmed.
    pub(super) async fn look_up_id(&self, id: &str) -> Result<Option<Decision>> {
        let result = self.find_decision(id, &RequestKey::new(id), None).await;
        Ok(verify_corruption(&self.log, result).await?.0)
    }

    /// Looks a request id up in every record. If it is new, the base keeps all later records.
    pub(super) async fn find_decision(
        &self,
        id: &str,
        key: &RequestKey,
        request: Option<&CommitRequest>,
    ) -> Result<(Option<Decision>, Base)> {
        self.head.wait_for_download(|state| state.find_blocking_download(id, request)).await?;
        let (record, base) = {
            let state = self.head.lock_state();
            let (recent, schema) = (state.get_recent_records(), state.get_schema().clone());
            // The replica reports a position after it has applied it, so the guard covers the view.
            let base =
                Base { view: self.replica.get_view(), schema, _guard: recent.create_guard() };
            (recent.find_request(key), base)
        };
        if let Some(record) = record {
            return Ok((Some(Decision::from_log_record(record)?), base));
        }
        let snapshot = &base.view.snapshot;
        if snapshot.may_contain_request(key)
            && let Some(record) = snapshot.find_request(id).boxed().await?
        {
            return Ok((Some(Decision::from_request_record(record)?), base));
        }
        check_request_horizon(snapshot, id, key)?;
        Ok((None, base))
    }
}
