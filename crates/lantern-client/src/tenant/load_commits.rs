//! Sends the commits of a bulk load with its `load_ticket`.
//!
//! The owner refuses an outdated ticket, and returns a renewed one with a `confirmation_token`. A small
//! request with both then replaces a second upload. The whole commit is sent again if the owner no
//! longer holds it, and after an abort, whose replay lets the error name the invalid row.

use bytes::Bytes;
use lantern_api::{CommitRequest, CommitResponse, ErrorCode, Outcome};

use super::{TenantClient, encode_body};
use crate::Error;

/// A commit takes two calls if its ticket is outdated, and more only after a timeout or a takeover.
const MAX_CALL_COUNT: usize = 32;

impl TenantClient {
    /// Commits one batch of a bulk load, so that it cannot overwrite a later load after this one has
    /// stopped. [`Self::require_vector_fields`] begins the load, and clones of this handle belong to it.
    /// `encode_commit` returns the JSON of a commit with `request_id` and the given `load_ticket`.
    pub async fn commit_load_batch(
        &self,
        request_id: &str,
        encode_commit: impl Fn(Option<&str>) -> Bytes,
    ) -> Result<CommitResponse, Error> {
        let (mut confirmation, mut call_count) = (None::<CommitRequest>, 0);
        loop {
            let load_ticket = self.get_load_ticket();
            let body = (confirmation.as_ref())
                .map_or_else(|| encode_commit(load_ticket.as_deref()), encode_body);
            call_count += 1;
            let error = match self.send_commit(request_id, body, false).await {
                Err(Error::Api(error)) if call_count < MAX_CALL_COUNT => error,
                result => return result,
            };
            let get_detail = |key: &str| Some(error.details.get(key)?.as_str()?.to_owned());
            // An owner that runs release 0.3.0 answers a confirmation with `invalid_request`.
            let needs_upload = error.outcome == Outcome::Aborted
                || matches!(error.code, ErrorCode::PreconditionFailed | ErrorCode::InvalidRequest);
            match get_detail("load_ticket") {
                None if confirmation.is_some() && needs_upload => {}
                None => return Err(error.into()),
                renewed_ticket => *self.load_ticket.lock() = renewed_ticket,
            }
            confirmation = get_detail("confirmation_token").map(|token| CommitRequest {
                request_id: request_id.to_owned(),
                load_ticket: get_detail("load_ticket"),
                confirmation_token: Some(token),
                ..Default::default()
            });
        }
    }
}
