//! Takes a request to the node that serves its tenant.
//!
//! `fencing` ties a change to one incarnation of its tenant, so that a second copy, or one that
//! waited through one of the node's `pauses`, does nothing. `routing` picks a node, and repeats that
//! until one serves the request. It is the only loop between nodes, and it remembers whether any
//! attempt has an unknown outcome. `serving` runs on the picked node, and `detached` lets a retry
//! join a long attempt there. `deadlines` keeps a write from taking effect after its timeout.

mod absent_tenants;
mod creation;
mod deadlines;
mod detached;
mod fencing;
mod forwarding;
mod owner_refusals;
mod pauses;
mod released_tenants;
mod routing;
mod serving;

use std::sync::{Arc, Weak};

use lantern_api::{ApiError, Epoch, ErrorCode};
use lantern_runtime::Pool;

use self::{
    deadlines::Arrival, detached::DetachedAttempts, owner_refusals::OwnerRefusals,
    pauses::PauseCounter,
};
use crate::{
    NodeRequest,
    admission::Admission,
    bounded_map::BoundedMap,
    context::NodeContext,
    execution::Executor,
    operation::{Effect, classify_operation},
    ownership::Ownership,
};

pub(crate) struct Router {
    context: Arc<NodeContext>,
    admission: Arc<Admission>,
    ownership: Arc<Ownership>,
    pub executor: Arc<Executor>,
    /// The last known incarnations of other nodes' tenants, each with the pause count when it was
    /// learned. A wrong entry costs one round trip, or an unknown outcome if the owner fails during it.
    incarnations: BoundedMap<(Epoch, u64)>,
    deposition_checks: BoundedMap<fencing::DepositionCheck>,
    pauses: Arc<PauseCounter>,
    detached_attempts: DetachedAttempts,
    owner_refusals: OwnerRefusals,
    /// This router, for the tasks that it starts.
    handle: Weak<Self>,
}

impl Router {
    pub fn start(
        context: Arc<NodeContext>,
        admission: Arc<Admission>,
        ownership: Arc<Ownership>,
    ) -> Arc<Self> {
        let pauses = PauseCounter::new(context.runtime.clone(), context.options.min_pause);
        context.runtime.spawn_critical(Pool::Io, pauses.clone().run_sampling());
        let executor = Executor::new(context.clone(), admission.clone(), ownership.clone());
        Arc::new_cyclic(|handle| Self {
            context,
            admission,
            ownership,
            executor,
            incarnations: BoundedMap::default(),
            deposition_checks: BoundedMap::default(),
            pauses,
            detached_attempts: DetachedAttempts::default(),
            owner_refusals: OwnerRefusals::default(),
            handle: handle.clone(),
        })
    }

    /// Fails if `request` may have been abandoned by its sender, and could then do harm.
    /// `incarnation` is the one that a commit is about to reach. Call this after every lookup: a
    /// pause that follows it leaves the request with the values from before the pause.
    fn refuse_late_copy(
        &self,
        request: &NodeRequest,
        incarnation: Option<Epoch>,
        arrival: Arrival,
    ) -> Result<(), ApiError> {
        let is_harmful = match classify_operation(&request.operation).effect {
            Effect::None => false,
            // The request id covers every copy, unless an earlier incarnation has its record.
            Effect::Request => {
                request.conditions.incarnation.is_none() && incarnation > Some(Epoch(1))
            }
            Effect::Change { .. } | Effect::Pin { .. } => true,
        };
        if is_harmful && (arrival.may_be_retransmitted || self.may_be_abandoned(arrival)) {
            let message = "the request may have waited for a paused or overloaded node, and its sender may have abandoned it";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }
}
