//! Admits the work that requests cause for tenants that are not open.
//!
//! Each step has a queue of its own, so a flood of one kind of name delays no other kind for long:
//!
//! | Queue | A permit is held | By |
//! |---|---|---|
//! | `lookups` | During the manifest read | Every name |
//! | `searches` | During the listings that rule out a lost manifest | A name without a manifest |
//! | `slots` | Until the tenant is closed | A released or new tenant |
//!
//! A full queue refuses its request, and an opening leaves its queue when no request waits for it
//! any more. A step that has started is never cancelled, so a slow bucket cannot keep a tenant closed.
//!
//! The recovery of an unreleased tenant is never queued: it takes its slot beyond the capacity. Its
//! lookup bypasses the queue as soon as anything shows that it may be a takeover. `idle_release` frees
//! the slots and sets their number.

use std::time::Duration;

use lantern_api::{ApiError, Gate, TenantName};
use tokio::time::{sleep, timeout};

use super::{
    Intent, Ownership,
    permit_queue::{Permit, PermitQueue},
    table::{Acquisition, Transition},
};
use crate::bounded_map::BoundedMap;

/// At 50 ms a read, the lookups stay below S3's read limit, and a full queue takes 0.8 s.
const MAX_LOOKUP_COUNT: usize = 256;
const MAX_QUEUED_LOOKUP_COUNT: usize = 4096;

/// A search is four requests, and a node has at most 256 of their priority in flight.
const MAX_SEARCH_COUNT: usize = 64;

/// The length of the queues of searches and of slots. Each serves over 500 a second, so a full one takes
/// less than half of the default `hold_timeout`.
const MAX_QUEUED_OPENING_COUNT: usize = 2048;

/// An opening leaves its queue if two checks in a row find no request. One check could fall between two
/// attempts of a request, which would then lose its position.
const WAITER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The retries of a refused wake cost no lookup for this long, while the queue of slots stays full.
const REFUSAL_VALIDITY: Duration = Duration::from_secs(30);

pub(super) struct OpeningGate {
    lookups: PermitQueue,
    searches: PermitQueue,
    pub slots: PermitQueue,
    /// When each released tenant was last refused a slot.
    pub refusal_times: BoundedMap<Duration>,
}

impl OpeningGate {
    pub fn new(slot_count: usize) -> Self {
        Self {
            lookups: PermitQueue::new(MAX_LOOKUP_COUNT, MAX_QUEUED_LOOKUP_COUNT),
            searches: PermitQueue::new(MAX_SEARCH_COUNT, MAX_QUEUED_OPENING_COUNT),
            slots: PermitQueue::new(slot_count, MAX_QUEUED_OPENING_COUNT),
            refusal_times: BoundedMap::default(),
        }
    }

    /// Returns how many openings wait for a permit.
    pub fn count_waiters(&self) -> usize {
        [&self.lookups, &self.searches, &self.slots].map(PermitQueue::count_waiters).iter().sum()
    }
}

/// The error of each `admit_` method of a transition is the result with which that transition ends.
impl Ownership {
    /// Waits until the manifest of `transition` may be read.
    pub(super) async fn admit_lookup(
        &self,
        transition: &Transition,
    ) -> Result<Permit, Acquisition> {
        let (gate, tenant) = (&self.opening_gate, &transition.name);
        // The plan names only tenants that have had an owner recently, and that owner may have failed.
        let is_planned = self.context.cluster.get_view().plan.find_assignment(tenant).is_some();
        let admit_request = async {
            let is_recent = |time| self.context.runtime.now() < time + REFUSAL_VALIDITY;
            if gate.slots.is_full() && gate.refusal_times.find_value(tenant).is_some_and(is_recent)
            {
                return Err(Acquisition::Refused(create_refusal(tenant)));
            }
            if is_planned {
                return Ok(gate.lookups.force_permit());
            }
            wait_for_permit(&gate.lookups, transition, || false).await
        };
        tokio::select! {
            biased;
            () = transition.wait_until_urgent() => Ok(gate.lookups.force_permit()),
            result = admit_request => result,
        }
    }

    /// Waits until the objects of the name of `transition` may be listed.
    pub(super) async fn admit_search(
        &self,
        transition: &Transition,
    ) -> Result<Permit, Acquisition> {
        wait_for_permit(&self.opening_gate.searches, transition, || false).await
    }

    /// Waits for the slot of the released tenant of `transition`.
    pub(super) async fn admit_wake(
        &self,
        transition: &Transition,
        intent: &Intent,
    ) -> Result<Permit, Acquisition> {
        let gate = &self.opening_gate;
        if intent.is_move || intent.is_retry {
            return Ok(gate.slots.force_permit());
        }
        // A drain waits for every transition.
        let is_leaving = || self.context.is_draining() || self.context.has_failed();
        let result = wait_for_permit(&gate.slots, transition, is_leaving).await;
        if let Err(Acquisition::Refused(_)) = result {
            gate.refusal_times.insert_value(&transition.name, self.context.runtime.now());
        }
        result
    }

    /// Waits for the slot of a tenant that the calling request will create.
    pub async fn admit_creation(&self, tenant: &TenantName) -> Result<Permit, ApiError> {
        let max_wait = self.context.options.hold_timeout / 2;
        let permit = timeout(max_wait, self.opening_gate.slots.acquire_permit()).await;
        permit.ok().flatten().ok_or_else(|| create_refusal(tenant))
    }
}

/// Waits in `queue` while a request waits for `transition`, and until `is_obsolete` holds.
async fn wait_for_permit(
    queue: &PermitQueue,
    transition: &Transition,
    is_obsolete: impl Fn() -> bool,
) -> Result<Permit, Acquisition> {
    let wait_until_abandoned = async {
        let mut empty_check_count = 0;
        while empty_check_count < 2 && !is_obsolete() {
            sleep(WAITER_CHECK_INTERVAL).await;
            empty_check_count = if transition.has_waiters() { 0 } else { empty_check_count + 1 };
        }
    };
    tokio::select! {
        biased;
        permit = queue.acquire_permit() => {
            permit.ok_or_else(|| Acquisition::Refused(create_refusal(&transition.name)))
        }
        // A request that joins at this moment starts another transition.
        () = wait_until_abandoned => Err(Acquisition::Changed),
    }
}

fn create_refusal(tenant: &TenantName) -> ApiError {
    let message =
        format!("tenant {tenant} is not open, and too many other tenants are waiting to be opened");
    ApiError::overloaded(Gate::Openings, message)
}
