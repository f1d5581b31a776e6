//! Sequences the commits that have a `load_ticket`, and holds the refused ones for a confirmation.
//!
//! [`super::load_fence`] refuses a commit with an outdated ticket, and its sender proves that it still
//! runs by returning the renewed ticket. A second upload of the commit could take longer than other
//! loads should wait. So the owner keeps the commit's body, and names it by a random
//! `confirmation_token` in the refusal. A *confirmation* is a request with that token and no operations.
//! The owner substitutes the held commit, and treats the request exactly like a second upload.
//!
//! Holding a commit is only an optimization. If the token is unknown, for example after a takeover, the
//! sender uploads the commit again. That also replays the outcome if a confirmation's reply was lost.
//! Held commits must leave the memory that their confirmations and other requests need. So they are kept
//! as JSON, which is many times smaller than the parsed form, and a refusal beyond their budget has no token.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::{
    ApiError, CommitRequest, ErrorCode, Outcome, abbreviate_text, estimate_parsed_bytes,
    parse_request,
};
use lantern_runtime::AbortOnDrop;
use lantern_scheduler::{Class, MemoryAccount, MemoryUse, Reservation, TaskSize};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep},
};

use super::{SequencedCommit, Sequencer, load_fence::Ticket};
use crate::error::{Result, TenantError};

/// Commits with higher tickets wait this long for a refused commit whose sender does not answer.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A sender that has answered too late gets the time that it took in addition, up to this total. The
/// commits that wait for it must still meet their deadlines.
const MAX_RESERVATION_TIMEOUT: Duration = Duration::from_secs(20);
/// A confirmation that waits behind other uploads can miss its reservation, and is then refused again.
/// For this long, that needs no further upload, which would keep the sender's link saturated.
const HOLD_TIMEOUT: Duration = Duration::from_secs(30);
/// The memory of a [`Hold`], its task and its reservation in the queue.
const HOLD_OVERHEAD_BYTES: usize = 2048;

/// A commit whose memory is charged to the ledger after its request has ended.
struct HeldCommit {
    body: Box<[u8]>,
    drop_generation: u64,
    _memory: (Reservation, [OwnedSemaphorePermit; 2]),
}

/// The state of one refusal. The refusals of a commit's confirmations share its [`HeldCommit`].
pub(super) struct Hold {
    commit: Option<Arc<HeldCommit>>,
    /// Only a sender that has received this refusal knows its `renewed_ticket`.
    renewed_ticket: String,
    refusal_time: Instant,
    _memory: Reservation,
    /// It owns the reservation in the queue, and removes this hold after [`HOLD_TIMEOUT`].
    _expiry_task: AbortOnDrop<()>,
}

/// The holds by request id, and then by confirmation token.
pub(super) type Holds = BTreeMap<String, BTreeMap<String, Hold>>;

impl Sequencer {
    /// Sequences `request`, which has a `load_ticket` and was parsed from `body`.
    pub(super) async fn sequence_load_commit(
        self: &Arc<Self>,
        mut request: CommitRequest,
        drop_generation: u64,
        body: &[u8],
    ) -> Result<SequencedCommit> {
        // Without its ticket, a retry equals the request whose evaluation it may resume.
        let ticket_text = request.load_ticket.take().unwrap_or_default();
        let held_commit = (request.confirmation_token.as_deref())
            .map(|token| self.find_held_commit(&request.request_id, token))
            .transpose()?;
        let request_id = &request.request_id.clone();
        let entry = Ticket::parse_text(&ticket_text)
            .and_then(|ticket| self.load_fence.admit_commit(ticket, request_id));
        let mut earlier_decision = None;
        if let Some(entry) = &entry {
            entry.wait_for_predecessors().await;
        } else {
            earlier_decision = self.look_up_id(request_id).await?;
            if earlier_decision.is_none() {
                let commit = held_commit.or_else(|| self.hold_body(body, drop_generation));
                return Err(self.refuse_commit(request_id.clone(), commit, &ticket_text).into());
            }
        }
        let (request, drop_generation, _memory) = match held_commit {
            Some(commit) => {
                let drop_generation = commit.drop_generation.min(drop_generation);
                let (request, memory) = self.parse_held_commit(commit).await?;
                (request, drop_generation, Some(memory))
            }
            None => (request, drop_generation, None),
        };
        let result = match earlier_decision {
            Some(decision) => Ok(self.create_reply(&request, decision)),
            None => self.dispatch_commit(request, drop_generation, entry).await,
        };
        if !matches!(&result, Err(TenantError::Api(error)) if error.retryable) {
            self.holds.lock().remove(request_id);
        }
        result
    }

    /// Returns the request of `commit`, without its ticket, and the reservation of its memory.
    async fn parse_held_commit(
        &self,
        commit: Arc<HeldCommit>,
    ) -> Result<(CommitRequest, Reservation)> {
        let parse = async move {
            let memory =
                MemoryAccount::get_current().reserve_bytes(estimate_parsed_bytes(&commit.body))?;
            Ok((CommitRequest { load_ticket: None, ..parse_request(&commit.body)? }, memory))
        };
        self.scope.spawn_request_task(Class::Commit, TaskSize::Bulk, parse).await
    }

    fn find_held_commit(&self, request_id: &str, token: &str) -> Result<Arc<HeldCommit>, ApiError> {
        let holds = self.holds.lock();
        if let Some(commit) =
            holds.get(request_id).and_then(|holds| holds.get(token)?.commit.clone())
        {
            return Ok(commit);
        }
        let message = format!(
            "no commit is held for confirmation_token {:?}; send the whole commit again",
            abbreviate_text(token)
        );
        // An earlier copy of this confirmation may have taken effect.
        Err(ApiError::new(ErrorCode::PreconditionFailed, message).with_outcome(Outcome::Unknown))
    }

    /// Returns a copy of `body`, unless that exceeds the tenant's or the node's budget.
    fn hold_body(&self, body: &[u8], drop_generation: u64) -> Option<Arc<HeldCommit>> {
        let byte_count = u32::try_from(body.len()).ok()?;
        let [tenant_permit, node_permit] =
            [&self.held_byte_permits, &self.scope.get_context().held_byte_permits]
                .map(|permits| permits.clone().try_acquire_many_owned(byte_count).ok());
        let _memory = (self.record_memory(body.len()), [tenant_permit?, node_permit?]);
        Some(Arc::new(HeldCommit { body: body.into(), drop_generation, _memory }))
    }

    /// Renews the outdated `ticket_text` of `request_id`, keeps `commit`, and returns the refusal.
    fn refuse_commit(
        self: &Arc<Self>,
        request_id: String,
        commit: Option<Arc<HeldCommit>>,
        ticket_text: &str,
    ) -> ApiError {
        let (runtime, is_held) = (self.scope.get_runtime(), commit.is_some());
        self.head.lock_state().refund_commit(runtime);
        let (renewed_ticket, reservation) =
            self.load_fence.renew_ticket(Ticket::parse_text(ticket_text), &request_id);
        let token = format!("{:032x}", runtime.random_u128());
        let reservation_timeout = self.compute_reservation_timeout(&request_id, ticket_text);
        let expiry = {
            let (sequencer, request_id, token) =
                (Arc::downgrade(self), request_id.clone(), token.clone());
            async move {
                sleep(reservation_timeout).await;
                drop(reservation);
                sleep(HOLD_TIMEOUT - reservation_timeout).await;
                if let Some(sequencer) = sequencer.upgrade() {
                    sequencer.remove_hold(&request_id, &token);
                }
            }
        };
        // The lock precedes the spawn, so that the task cannot look for the hold before its insertion.
        let mut holds = self.holds.lock();
        let hold = Hold {
            commit,
            renewed_ticket: renewed_ticket.to_string(),
            refusal_time: Instant::now(),
            _memory: self.record_memory(HOLD_OVERHEAD_BYTES),
            _expiry_task: runtime.spawn(expiry).abort_on_drop(),
        };
        holds.entry(request_id).or_default().insert(token.clone(), hold);
        let message = format!(
            "load_ticket {:?} precedes another load or a change of the owner; confirm the commit, or \
             send it again, with this error's load_ticket",
            abbreviate_text(ticket_text)
        );
        let error = ApiError::new(ErrorCode::PreconditionFailed, message)
            .with_outcome(Outcome::Refused)
            .with_detail("load_ticket", renewed_ticket.to_string());
        if is_held { error.with_detail("confirmation_token", token) } else { error }
    }

    /// Returns how long other loads wait for the commit `request_id`, which is refused with `ticket_text`.
    fn compute_reservation_timeout(&self, request_id: &str, ticket_text: &str) -> Duration {
        let holds = self.holds.lock();
        let response_time = (holds.get(request_id).into_iter().flat_map(BTreeMap::values))
            .filter(|hold| hold.renewed_ticket == ticket_text)
            .map(|hold| hold.refusal_time.elapsed())
            .min();
        (RESERVATION_TIMEOUT + response_time.unwrap_or_default()).min(MAX_RESERVATION_TIMEOUT)
    }

    fn remove_hold(&self, request_id: &str, token: &str) {
        let mut holds = self.holds.lock();
        let Some(request_holds) = holds.get_mut(request_id) else { return };
        request_holds.remove(token);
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
