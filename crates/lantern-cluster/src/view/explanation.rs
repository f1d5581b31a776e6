//! The reason and the evidence of a failure, for the log and the status.

use lantern_api::{FailureEvidence, FailureReason};
use lantern_control::detector::{MIN_FAULT_DURATION, Verdict};

use crate::{ClusterView, MemberView, Peer};

/// Why a member has failed, as far as this node knows.
#[derive(Clone, Debug)]
pub struct FailureExplanation {
    pub reason: FailureReason,
    pub evidence: FailureEvidence,
}

impl ClusterView {
    /// Returns the reason and the evidence for a `member` from [`Self::iterate_new_failures`].
    pub fn explain_failure(&self, member: &MemberView) -> FailureExplanation {
        let Peer { id, address } = &member.peer;
        // The member that wrote the eviction had other reports, and the stall may have ended since.
        let eviction = (self.eviction_budget.find_eviction(*id))
            .filter(|eviction| Some(eviction.unix_time) != member.last_eviction_time);
        let has_current_report = member.is_reachable || eviction.is_some();
        let is_restarted =
            self.members.iter().any(|other| other.peer.address == *address && other.peer.id != *id);
        let reason = match (eviction, member.verdict) {
            (Some(eviction), _) => eviction.reason,
            (_, Verdict::Failed(reason) | Verdict::Evictable(reason)) => reason,
            _ if is_restarted => FailureReason::Restarted,
            _ if member.is_challenged => FailureReason::UnansweredChallenge,
            _ => FailureReason::Evicted,
        };
        let stall = eviction.map_or(member.report.bucket_stall, |eviction| eviction.stall);
        let reporters = eviction.map_or(&member.reporters, |eviction| &eviction.witnesses);
        let reporters = reporters.iter().filter_map(|id| self.find_member(*id));
        let evidence = FailureEvidence {
            probe_error: member.probe_error,
            reported_by: reporters.map(|reporter| reporter.peer.address.to_string()).collect(),
            local_pause_ms: None,
            stall_ms: (has_current_report && stall >= MIN_FAULT_DURATION)
                .then_some(stall.as_millis() as u64),
        };
        FailureExplanation { reason, evidence }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use lantern_control::budget::Eviction;
    use lantern_runtime::Timestamp;

    use super::*;
    use crate::{NodeId, VersionRange, member_list::MemberList, view::Observation};

    /// Evicts `peer` from `list` after `edit`, and explains that to a node that has seen no stall.
    fn explain_eviction(
        list: &mut MemberList,
        peer: &Peer,
        edit: fn(&mut MemberList),
    ) -> FailureExplanation {
        let time = Timestamp { monotonic_time: Duration::ZERO, unix_time: Duration::ZERO };
        let compute_view =
            |list: &_| ClusterView::compute(list, |_| Observation::default(), Arc::default(), time);
        list.add_member(peer, VersionRange::CURRENT);
        let previous = compute_view(list);
        edit(list);
        list.evict_members(|member| member.peer == *peer);
        compute_view(list).explain_failure(&previous.members[0])
    }

    #[test]
    fn stored_eviction_explains_only_its_own_failure() {
        let (mut list, peer) = (MemberList::default(), Peer { id: NodeId(1), address: "a".into() });
        let first = explain_eviction(&mut list, &peer, |list| {
            let eviction = Eviction {
                node_id: NodeId(1),
                unix_time: Duration::ZERO,
                reason: FailureReason::Stall,
                stall: Duration::from_secs(3),
                witnesses: Vec::new(),
            };
            list.eviction_budget.charge_eviction(eviction, 1);
        });
        assert_eq!((first.reason, first.evidence.stall_ms), (FailureReason::Stall, Some(3000)));
        let second = explain_eviction(&mut list, &peer, |_| {});
        assert_eq!((second.reason, second.evidence.stall_ms), (FailureReason::Evicted, None));
    }
}
