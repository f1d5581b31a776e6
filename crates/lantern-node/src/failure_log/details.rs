//! The reason and the evidence of a failure, and the reasons for which a stalled member has not failed.

use lantern_api::{FailureEvidence, FailureReason};
use lantern_cluster::{ClusterView, MemberView, Verdict};
use lantern_control::stall::GRACE_PERIOD;
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct FailureDetails {
    pub reason: FailureReason,
    pub evidence: FailureEvidence,
    pub returned_at_ms: Option<u64>,
}

impl FailureDetails {
    /// Fills the gaps with another node's details of the same failure.
    pub(super) fn merge_details(&mut self, other: &Self) {
        if self.reason == FailureReason::Evicted {
            self.reason = other.reason;
        }
        let evidence = &mut self.evidence;
        evidence.probe_error = evidence.probe_error.or(other.evidence.probe_error);
        evidence.stall_ms = evidence.stall_ms.or(other.evidence.stall_ms);
        evidence.local_pause_ms = evidence.local_pause_ms.max(other.evidence.local_pause_ms);
        evidence.reported_by.extend_from_slice(&other.evidence.reported_by);
        evidence.reported_by.sort();
        evidence.reported_by.dedup();
        self.returned_at_ms = self.returned_at_ms.into_iter().chain(other.returned_at_ms).min();
    }
}

/// Returns the recent pause that `member` reports, if it is long enough to explain a failure.
pub(super) fn find_pause_ms(member: &MemberView) -> Option<u64> {
    let delay = member.report.timer_delay.filter(|delay| *delay >= GRACE_PERIOD)?;
    Some(delay.as_millis() as u64)
}

/// Logs each member whose eviction is deferred in `view` for another reason than in `previous`.
pub(super) fn log_deferrals(view: &ClusterView, previous: &ClusterView) {
    for member in &view.members {
        if let Verdict::Deferred(reason) = member.verdict
            && previous.find_member(member.peer.id).is_none_or(|old| old.verdict != member.verdict)
        {
            tracing::info!(
                node = &*member.peer.address,
                ?reason,
                stall_ms = member.report.bucket_stall.as_millis() as u64,
                witness_count = member.reporters.len(),
                "a stalled member keeps its tenants"
            );
        }
    }
}
