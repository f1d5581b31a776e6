//! Keeps `resolve` on the source of a copy from reporting that copy as aborted.
//!
//! Only the target of a copy decides its request id, but the caller has sent it to the source. So before
//! the target is created, the source appends a *marker*: a record under a reserved id, derived from the
//! request id, whose stored error names the target. A lookup that would answer `aborted` or `not_seen`
//! returns an error with that name instead, and the SDKs repeat the call in the target.
//!
//! If `resolve` has aborted the request id at a lower position than the marker's, its answer stands, and
//! the copy fails. Each side appends its own record before it looks for the other's, so both agree.
//!
//! The marker does not use the request id itself, which stays available for a commit of the source.

use std::sync::Arc;

use lantern_api::{ApiError, COPY_TARGET_KEY, CopyRequest, ErrorCode, Position};
use twox_hash::XxHash3_128;

use super::{Decision, Sequencer};
use crate::{error::Result, record::RequestOutcome};

fn format_marker_id(request_id: &str) -> String {
    format!("_copy_{:032x}", XxHash3_128::oneshot(request_id.as_bytes()))
}

impl Sequencer {
    /// Appends the marker of `copy`, unless it exists, and returns its position. Fails with
    /// `request_aborted` if `resolve` has preceded it.
    pub async fn record_copy(self: &Arc<Self>, copy: &CopyRequest) -> Result<Position> {
        let (request_id, marker_id) = (&copy.request_id, format_marker_id(&copy.request_id));
        let error = ApiError::new(ErrorCode::RequestAborted, "this id marks a copy")
            .with_detail(COPY_TARGET_KEY, copy.target.as_str());
        self.reserve_id_with_outcome(&marker_id, &RequestOutcome::Aborted(error)).await?;
        let marker = self.look_up_id(&marker_id).await?.expect("a reserved id never expires");
        match self.look_up_id(request_id).await {
            Ok(Some(Decision { position, outcome: RequestOutcome::Resolved, .. }))
                if position < marker.position =>
            {
                let message = format!("request_id {request_id:?} was aborted by resolve");
                Err(ApiError::new(ErrorCode::RequestAborted, message).into())
            }
            result => result.map(|_| marker.position),
        }
    }

    /// Fails with the target's name if `request_id`, which has `decision` here, belongs to a copy.
    pub(super) async fn check_copy_marker(
        &self,
        request_id: &str,
        decision: Option<&Decision>,
    ) -> Result<()> {
        if decision.is_none_or(|decision| decision.outcome == RequestOutcome::Resolved)
            && let Some(marker) = self.look_up_id(&format_marker_id(request_id)).await?
            && decision.is_none_or(|decision| marker.position < decision.position)
            && let RequestOutcome::Aborted(mut error) = marker.outcome
            && let Some(target) = error.details.remove(COPY_TARGET_KEY)
        {
            let message =
                format!("request_id {request_id:?} belongs to a copy; ask its target {target}");
            let error = ApiError::new(ErrorCode::InvalidRequest, message);
            return Err(error.with_detail(COPY_TARGET_KEY, target).into());
        }
        Ok(())
    }
}
