//! The operations of a [`Tenant`] that commit, and that find the outcome of a request id.

use lantern_api::{CommitRequest, CommitResponse, CopyRequest, Position, RequestStatus};

use super::Tenant;
use crate::{SequencedCommit, error::Result};

impl Tenant {
    /// Runs a validated transaction, or replays the outcome of its request id. It has no timeout.
    pub async fn commit(&self, request: CommitRequest) -> Result<CommitResponse> {
        let body = match request.load_ticket {
            Some(_) => serde_json::to_vec(&request).expect("a request has only string keys"),
            None => Vec::new(),
        };
        self.confirm_commit(self.sequence_commit(request, u64::MAX, &body).await?).await
    }

    /// The first half of [`Self::commit`], which takes nearly all of its CPU time. A new request is
    /// refused if a field was dropped after `drop_generation`. `body` is the JSON of `request`, which
    /// is held for a confirmation if its `load_ticket` is refused.
    pub async fn sequence_commit(
        &self,
        request: CommitRequest,
        drop_generation: u64,
        body: &[u8],
    ) -> Result<SequencedCommit> {
        self.engine.sequencer.sequence_commit(request, drop_generation, body).await
    }

    /// Like [`Self::sequence_commit`], for the unparsed `body` of a small commit that reads nothing. It
    /// also charges the rate quota. It returns `None`, and has had no effect, for any other body
    /// and whenever the commit would wait.
    pub fn sequence_blind_write(
        &self,
        body: &[u8],
        drop_generation: u64,
    ) -> Option<Result<SequencedCommit>> {
        self.engine.sequencer.sequence_blind_write(body, drop_generation)
    }

    /// Returns the first outcome of `request` if it is a retry. It need not be valid in this release.
    #[lantern_runtime::boxed_future]
    pub async fn replay_commit(&self, request: &CommitRequest) -> Result<Option<SequencedCommit>> {
        self.engine.sequencer.replay_commit(request).await
    }

    /// Returns whether `request_id` has a record, which may be unconfirmed.
    #[lantern_runtime::boxed_future]
    pub async fn has_request_record(&self, request_id: &str) -> Result<bool> {
        self.engine.sequencer.has_request_record(request_id).await
    }

    /// The second half of [`Self::commit`], which waits for the bucket.
    pub async fn confirm_commit(&self, commit: SequencedCommit) -> Result<CommitResponse> {
        self.engine.sequencer.confirm_commit(commit).await
    }

    /// Records that the request id of `copy`, whose source is this tenant, is decided in its target.
    #[lantern_runtime::boxed_future]
    pub async fn record_copy(&self, copy: &CopyRequest) -> Result<Position> {
        self.engine.sequencer.record_copy(copy).await
    }

    /// Returns the outcome of `request_id`, and aborts the id if it has none.
    #[lantern_runtime::boxed_future]
    pub async fn resolve(&self, request_id: &str) -> Result<RequestStatus> {
        self.engine.sequencer.resolve(request_id).await
    }

    /// Returns the outcome of `request_id` without changing it.
    pub async fn get_request(&self, request_id: &str) -> Result<RequestStatus> {
        self.engine.sequencer.get_request(request_id).await
    }
}
