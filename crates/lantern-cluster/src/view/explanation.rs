//! The reason and the evidence of a failure, for the log and the status.

use lantern_api::{FailureEvidence, FailureReason};
use lantern_control::detector::{MIN_FAULT_DURATION, Verdict};

use crate::{ClusterView, Health, MemberView, Peer};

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
        // The member that wrote the eviction may have had its witnesses' reports sooner than this one.
        let has_stall = member.is_reachable && member.report.has_bucket_stall();
        let eviction = (self.eviction_budget.find_eviction(*id))
            .filter(|_| has_stall && member.health != Health::Failed);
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
            stall_ms: (has_stall && stall >= MIN_FAULT_DURATION)
                .then_some(stall.as_millis() as u64),
        };
        FailureExplanation { reason, evidence }
    }
}
