//! Limits the evictions of members that still work in part.
//!
//! Such a verdict rests on statistics, so it can be wrong, and a takeover costs the reads and the CPU time
//! whose shortage may have caused it. The budget bounds what wrong verdicts cost. The member list stores
//! it, so the compare-and-swap that evicts a member also charges the budget.
//!
//! Times are Unix times by the bucket's clock. That clock can jump, so a stored time that is implausibly
//! far ahead has expired too: no jump blocks evictions for longer than a correct entry could.

use std::time::Duration;

use lantern_api::{DeferralReason, FailureReason, MAX_EVICTION_SUSPENSION_SECONDS};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The successors of an evicted member have warm caches again after about this time.
pub const RECOVERY_PERIOD: Duration = Duration::from_secs(120);

/// A cluster may make one eviction in each [`RECOVERY_PERIOD`] for this many members, rounded up.
const MEMBERS_PER_EVICTION: usize = 16;

/// An eviction that has been charged to the budget, with its evidence for the members that lack that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eviction {
    pub node_id: NodeId,
    pub unix_time: Duration,
    pub reason: FailureReason,
    pub stall: Duration,
    pub witnesses: Vec<NodeId>,
}

/// The recent evictions, and an operator's suspension of further ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictionBudget {
    evictions: Vec<Eviction>,
    suspension_end_time: Option<Duration>,
}

impl Eviction {
    fn is_recent(&self, unix_time: Duration) -> bool {
        self.unix_time.abs_diff(unix_time) < RECOVERY_PERIOD
    }
}

impl EvictionBudget {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns why a cluster of `member_count` members may make no eviction at `unix_time`.
    pub fn find_deferral(
        &self,
        member_count: usize,
        unix_time: Duration,
    ) -> Option<DeferralReason> {
        if self.find_suspension_end(unix_time).is_some() {
            return Some(DeferralReason::Suspended);
        }
        let recent_evictions = self.evictions.iter().filter(|entry| entry.is_recent(unix_time));
        (recent_evictions.count() >= member_count.div_ceil(MEMBERS_PER_EVICTION))
            .then_some(DeferralReason::BudgetSpent)
    }

    /// Charges `eviction`, which [`Self::find_deferral`] must allow, and forgets the expired ones.
    pub fn charge_eviction(&mut self, eviction: Eviction, member_count: usize) {
        let deferral = self.find_deferral(member_count, eviction.unix_time);
        assert_eq!(deferral, None, "the eviction of {} exceeds the budget", eviction.node_id);
        self.evictions.retain(|entry| entry.is_recent(eviction.unix_time));
        self.evictions.push(eviction);
    }

    /// Returns the latest eviction of `node_id`.
    pub fn find_eviction(&self, node_id: NodeId) -> Option<&Eviction> {
        self.evictions.iter().rfind(|entry| entry.node_id == node_id)
    }

    /// Suspends evictions until `end_time`, or with `None` resumes them.
    pub fn set_suspension_end(&mut self, end_time: Option<Duration>) {
        self.suspension_end_time = end_time;
    }

    /// Returns the end of the suspension, if there is one at `unix_time`.
    pub fn find_suspension_end(&self, unix_time: Duration) -> Option<Duration> {
        // The margin allows for a reader whose clock is slightly behind the writer's.
        let max_end_time =
            unix_time + Duration::from_secs(MAX_EVICTION_SUSPENSION_SECONDS) + RECOVERY_PERIOD;
        self.suspension_end_time.filter(|end_time| (unix_time..max_end_time).contains(end_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);
    const START_TIME: Duration = Duration::from_secs(1_800_000_000);

    fn spend_budget(member_count: usize) -> EvictionBudget {
        let mut budget = EvictionBudget::default();
        while budget.find_deferral(member_count, START_TIME).is_none() {
            let eviction = Eviction {
                node_id: NodeId(1),
                unix_time: START_TIME,
                reason: FailureReason::Stall,
                stall: Duration::ZERO,
                witnesses: Vec::new(),
            };
            budget.charge_eviction(eviction, member_count);
        }
        budget
    }

    #[test]
    fn each_16_members_allow_one_eviction() {
        let counts = [2, 16, 17, 150].map(|count| spend_budget(count).evictions.len());
        assert_eq!(counts, [1, 1, 2, 10]);
    }

    #[test]
    fn eviction_expires_after_the_period_or_a_jump_of_the_clock() {
        let budget = spend_budget(15);
        let last_time = START_TIME + RECOVERY_PERIOD - Duration::from_millis(1);
        assert_eq!(budget.find_deferral(15, last_time), Some(DeferralReason::BudgetSpent));
        assert_eq!(budget.find_deferral(15, START_TIME + RECOVERY_PERIOD), None);
        assert_eq!(budget.find_deferral(15, START_TIME - DAY), None);
    }

    #[test]
    fn suspension_expires_at_its_end_or_after_a_jump_of_the_clock() {
        let mut budget = EvictionBudget::default();
        budget.set_suspension_end(Some(START_TIME + DAY));
        assert_eq!(budget.find_deferral(15, START_TIME), Some(DeferralReason::Suspended));
        assert_eq!(budget.find_deferral(15, START_TIME + DAY + Duration::from_millis(1)), None);
        assert_eq!(budget.find_deferral(15, START_TIME - DAY), None);
    }
}
