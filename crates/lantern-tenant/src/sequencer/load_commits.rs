//! Sequences the commits that have a `load_ticket`, and holds the refused ones for a confirmation.
//!
//! [`super::load_fence`] refuses a commit with an outdated ticket, and its sender proves that it still
//! runs by returning the renewed ticket. A second upload of the commit could take longer than other
//! loads should wait. So the owner keeps the parsed commit, and names it by a random
//! `confirmation_token` in the refusal. A *confirmation* is a request with that token and no operations.
//! The owner substitutes the held commit, and treats the request exactly like a second upload.
//!
//! Holding a commit is only an optimization. If the token is unknown, for example after a takeover, the
//! sender uploads the commit again. That also replays the outcome if a confirmation's reply was lost.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::{ApiError, CommitRequest, ErrorCode, Outcome, abbreviate_text};
use lantern_runtime::AbortOnDrop;
use lantern_scheduler::{MemoryUse, Reservation};
use tokio::time::sleep;

use super::{SequencedCommit, Sequencer, load_fence::Ticket};
use crate::error::{Result, TenantError};

/// Commits with higher tickets wait this long for a refused commit whose sender does not answer.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A confirmation that waits behind other uploads can miss its reservation, and is then refused again.
/// For this long, that needs no further upload, which would keep the sender's link saturated.
const HOLD_TIMEOUT: Duration = Duration::from_secs(30);
/// The memory of a [`Hold`], its task and its reservation in the queue.
const HOLD_OVERHEAD_BYTES: usize = 2048;

/// A commit whose memory is charged to the ledger after its request has ended.
struct HeldCommit {
    request: Arc<CommitRequest>,
    drop_generation: u64,
    _memory: Reservation,
}

/// The state of one refusal. The refusals of a commit's confirmations share its [`HeldCommit`].
pub(super) struct Hold {
    commit: Arc<HeldCommit>,
    _memory: Reservation,
    /// It owns the reservation in the queue, and removes this hold after [`HOLD_TIMEOUT`].
    _expiry_task: AbortOnDrop<()>,
}

/// The holds by request id, and then by confirmation token.
pub(super) type Holds = BTreeMap<String, BTreeMap<String, Hold>>;

impl Sequencer {
    /// Sequences `request`, which has a `load_ticket` and occupies `parsed_bytes` of memory.
    pub(super) async fn sequence_load_commit(
        self: &Arc<Self>,
        mut request: CommitRequest,
        drop_generation: u64,
        parsed_bytes: usize,
    ) -> Result<SequencedCommit> {
        // Without its ticket, a retry equals the request whose evaluation it may resume.
        let ticket_text = request.load_ticket.take().unwrap_or_default();
        let held_commit = (request.confirmation_token.as_deref())
            .map(|token| self.find_held_commit(&request.request_id, token))
            .transpose()?;
        let (request, drop_generation) = match &held_commit {
            Some(commit) => (commit.request.clone(), commit.drop_generation.min(drop_generation)),
            None => (Arc::new(request), drop_generation),
        };
        let request_id = &request.request_id;
        let entry = Ticket::parse_text(&ticket_text)
            .and_then(|ticket| self.load_fence.admit_commit(ticket, request_id));
        let Some(entry) = entry else {
            if let Some(decision) = self.look_up_id(request_id).await? {
                return Ok(self.create_reply(&request, decision));
            }
            let commit = held_commit.unwrap_or_else(|| {
                let _memory = self.record_memory(parsed_bytes);
                Arc::new(HeldCommit { request, drop_generation, _memory })
            });
            return Err(self.hold_commit(commit, &ticket_text).into());
        };
        entry.wait_for_predecessors().await;
        let result = self.dispatch_commit(request.clone(), drop_generation, Some(entry)).await;
        if !matches!(&result, Err(TenantError::Api(error)) if error.retryable)
            && let Some(holds) = self.holds.lock().remove(request_id)
        {
            let commits = Vec::from_iter(holds.into_values().map(|hold| hold.commit));
            self.scope.drop_in_background((commits, held_commit, request));
        }
        result
    }

    fn find_held_commit(&self, request_id: &str, token: &str) -> Result<Arc<HeldCommit>, ApiError> {
        if let Some(hold) = self.holds.lock().get(request_id).and_then(|holds| holds.get(token)) {
            return Ok(hold.commit.clone());
        }
        let message = format!(
            "no commit is held for confirmation_token {:?}; send the whole commit again",
            abbreviate_text(token)
        );
        // An earlier copy of this confirmation may have taken effect.
        Err(ApiError::new(ErrorCode::PreconditionFailed, message).with_outcome(Outcome::Unknown))
    }

    /// Holds `commit`, which has arrived with the outdated `ticket_text`, and returns its refusal.
    fn hold_commit(self: &Arc<Self>, commit: Arc<HeldCommit>, ticket_text: &str) -> ApiError {
        let (runtime, request_id) = (self.scope.get_runtime(), commit.request.request_id.clone());
        self.head.lock_state().refund_commit(runtime);
        let (renewed_ticket, reservation) =
            self.load_fence.renew_ticket(Ticket::parse_text(ticket_text), &request_id);
        let token = format!("{:032x}", runtime.random_u128());
        let expiry = {
            let (sequencer, request_id, token) =
                (Arc::downgrade(self), request_id.clone(), token.clone());
            async move {
                sleep(RESERVATION_TIMEOUT).await;
                drop(reservation);
                sleep(HOLD_TIMEOUT - RESERVATION_TIMEOUT).await;
                if let Some(sequencer) = sequencer.upgrade() {
                    sequencer.remove_hold(&request_id, &token);
                }
            }
        };
        // The lock precedes the spawn, so that the task cannot look for the hold before its insertion.
        let mut holds = self.holds.lock();
        let hold = Hold {
            commit,
            _memory: self.record_memory(HOLD_OVERHEAD_BYTES),
            _expiry_task: runtime.spawn(expiry).abort_on_drop(),
        };
        holds.entry(request_id).or_default().insert(token.clone(), hold);
        let message = format!(
            "load_ticket {:?} precedes another load or a change of the owner; confirm the commit with \
             this error's load_ticket and confirmation_token",
            abbreviate_text(ticket_text)
        );
        ApiError::new(ErrorCode::PreconditionFailed, message)
            .with_outcome(Outcome::Refused)
            .with_detail("load_ticket", renewed_ticket.to_string())
            .with_detail("confirmation_token", token)
    }

    fn remove_hold(&self, request_id: &str, token: &str) {
        let mut holds = self.holds.lock();
        let Some(request_holds) = holds.get_mut(request_id) else { return };
        self.scope.drop_in_background(request_holds.remove(token));
        if request_holds.is_empty() {
            holds.remove(request_id);
        }
    }

    /// Charges the tenant for `byte_count`, which the refused request has reserved and will release.
    fn record_memory(&self, byte_count: usize) -> Reservation {
        let ledger = self.scope.get_context().get_ledger();
        ledger
            .open_account(self.scope.get_tenant_key(), MemoryUse::Request)
            .record_bytes(byte_count)
    }
}
