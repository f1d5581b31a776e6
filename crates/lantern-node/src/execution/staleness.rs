//! Lets a query with `allow_stale` be answered while this node cannot prove that it is current.
//!
//! A read needs up to three proofs, each of which can require the bucket: a barrier or the read lease,
//! a barrier for the client's clock, and the membership lease. A request with `allow_stale` asks for the
//! same ones, so on a healthy bucket its reply is as fresh as any other. But its result waits for them
//! only until a deadline, and not at all once this node has lost the bucket. It then has `"stale": true`.
//!
//! An error always waits for its proofs, because a successor may have the position or the field that
//! this node lacks.

use std::{
    io::Write,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{ApiError, QueryRequest};
use lantern_scheduler::{MemoryAccount, ReservedBuffer};
use lantern_tenant::{Tenant, TenantError};
use tokio::time::timeout;

use crate::{context::NodeContext, encoding::convert_buffer_error};

/// A proof takes a fraction of this time on a healthy bucket.
const MAX_PROOF_WAIT: Duration = Duration::from_millis(500);

/// The state of one request's proofs.
pub(super) struct Staleness<'a> {
    context: &'a NodeContext,
    /// Set once the request is known to have `allow_stale`.
    proof_deadline: OnceLock<Duration>,
    is_stale: AtomicBool,
}

impl<'a> Staleness<'a> {
    pub fn new(context: &'a NodeContext) -> Self {
        Self { context, proof_deadline: OnceLock::new(), is_stale: AtomicBool::new(false) }
    }

    /// Starts the proof that `tenant` omits for `query`, which has `allow_stale`.
    pub fn start_proof(
        &self,
        tenant: &Tenant,
        query: &QueryRequest,
    ) -> impl Future<Output = Result<(), TenantError>> + use<> {
        let has_bucket = self.context.cluster.get_bucket_stall() < MAX_PROOF_WAIT;
        let wait =
            if has_bucket { MAX_PROOF_WAIT.min(query.get_timeout() / 2) } else { Duration::ZERO };
        self.proof_deadline.get_or_init(|| self.context.runtime.now() + wait);
        let log = tenant.get_log().clone();
        let is_leased =
            query.min_position.or(query.at_position).is_some() && log.holds_read_lease();
        // Barriers would accumulate during an outage, so then only an error takes one.
        let barrier = (!is_leased && has_bucket).then(|| log.take_barrier());
        self.is_stale.store(!is_leased && !has_bucket, Relaxed);
        async move {
            match barrier {
                _ if is_leased => Ok(()),
                Some(barrier) => Ok(barrier.await?),
                None => Ok(log.take_barrier().await?),
            }
        }
    }

    /// Returns the output of `proof`, or `None` if `result` is returned as stale without it.
    pub async fn wait_for_proof<T>(
        &self,
        result: &Result<Bytes, TenantError>,
        proof: impl Future<Output = T>,
    ) -> Option<T> {
        let Some(deadline) = self.proof_deadline.get().filter(|_| result.is_ok()) else {
            return Some(proof.await);
        };
        if self.is_stale.load(Relaxed) {
            return None;
        }
        let output = timeout(deadline.saturating_sub(self.context.runtime.now()), proof).await.ok();
        self.is_stale.store(output.is_none(), Relaxed);
        output
    }

    /// Adds `stale` to the JSON object `body` if a proof is missing. A reader may have encoded it.
    pub fn mark_response(&self, body: Bytes) -> Result<Bytes, ApiError> {
        if !self.is_stale.load(Relaxed) {
            return Ok(body);
        }
        let mut buffer = ReservedBuffer::new(&MemoryAccount::get_current(), None);
        for part in [br#"{"stale":true,"#, &body[1..]] {
            buffer.write_all(part).map_err(convert_buffer_error)?;
        }
        Ok(buffer.transfer_to_account())
    }
}
