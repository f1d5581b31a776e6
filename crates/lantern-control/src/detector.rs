//! Decides which members have failed, and why.
//!
//! A verdict never affects safety, since the log fences a replaced writer. But a late one keeps tenants
//! from committing, and a wrong one moves them to cold caches, whose load can cause the next wrong one. So
//! the detector separates two kinds of failure by the strength of their evidence.
//!
//! A **complete failure** is a member that is cut off from most others, or from the bucket. It serves
//! nobody, so every node that has this evidence replaces it at once.
//!
//! A **partial failure** is a member that answers and completes some requests, but [stalls](crate::stall).
//! That may be the bucket's fault, or the cost of a shortage that all members share. So it needs
//! **witnesses**, which [show](crate::trial) that they would do better, and it takes effect only by a write
//! of the member list, within the [budget](crate::budget).
//!
//! ```text
//! cut off from most members? ────────────────────────── yes ──▶ Failed
//! stalled, while witnesses do better? ───────────────── no ───▶ Healthy
//! no successful request at all? ─────────────────────── yes ──▶ Failed
//! starved, outnumbered witnesses, or no budget left? ── yes ──▶ Deferred
//!                                                       no ───▶ Evictable
//! ```
//!
//! When a part of the bucket stalls, each node stalls once it needs one of those keys, and recovers once it
//! has worked off its backlog. The first to stall and the last to recover each look like the only one. So a
//! member counts as stalled for [`STALL_RETENTION`] after its stall, and also if only its trial has met a
//! stalled key. While such members outnumber the witnesses, the bucket is at fault.

use std::{collections::BTreeMap, time::Duration};

use lantern_api::{DeferralReason, FailureReason};

use crate::{
    MAX_SUCCESSOR_COUNT, NodeId,
    stall::{GRACE_PERIOD, MIN_REPORTED_STALL},
};

/// The longest silence or wait for a write after which a takeover still ends within the 10 s.
pub const MAX_SILENCE: Duration = Duration::from_millis(4500);

/// A fault counts against a member once it has lasted for this long.
pub const MIN_FAULT_DURATION: Duration = Duration::from_secs(2);

/// A member's stall is evidence against the bucket for this long after it has ended.
pub const STALL_RETENTION: Duration = Duration::from_secs(5);

/// A stall of `min_stall` is confirmed by a witness whose trials have passed for `min_uptime`.
struct Confirmation {
    min_stall: Duration,
    min_uptime: Duration,
}

/// Applies if most successors are witnesses. Nodes leave a brown-out at different times, so the uptime
/// exceeds the stall.
const MAJORITY_CONFIRMATION: Confirmation = Confirmation {
    min_stall: MIN_FAULT_DURATION,
    min_uptime: MIN_FAULT_DURATION.saturating_add(GRACE_PERIOD),
};

/// Applies to a single witness. When the bucket degrades for all nodes, none passes for that long.
const SINGLE_CONFIRMATION: Confirmation =
    Confirmation { min_stall: MAJORITY_CONFIRMATION.min_uptime, min_uptime: STALL_RETENTION };

/// What one node knows about a member, which may be that node itself.
#[derive(Clone, Debug)]
pub struct MemberEvidence<'a> {
    pub id: NodeId,
    /// Whether the probes of the judging node succeed.
    pub is_reachable: bool,
    /// Whether it has never answered, while other members are being restarted.
    pub may_be_restarting: bool,
    /// Whether another node has recently taken a tenant from it. A node knows this only about itself.
    pub was_deposed: bool,
    /// When its latest report arrived. The remaining fields are from that report.
    pub report_time: Duration,
    /// The members that it cannot reach.
    pub suspects: &'a [NodeId],
    /// For how long it has been reachable with these `suspects`.
    pub suspicion_age: Duration,
    pub is_starved: bool,
    pub bucket: BucketEvidence,
}

/// What a member reports about its use of the bucket.
#[derive(Clone, Debug, Default)]
pub struct BucketEvidence {
    pub stall: Duration,
    /// Whether the `stall` includes a download, which has the longer grace period.
    pub awaits_download: bool,
    pub time_since_success: Duration,
    /// The time since it last had a stall, or met a stalled key.
    pub time_since_stall: Option<Duration>,
    /// For how long it has passed the trials of a witness.
    pub uptime: Duration,
    /// The same for the trial of reads alone.
    pub read_uptime: Duration,
    /// Whether some writes of its trial have recently succeeded, even if the trial has failed.
    pub has_timely_writes: bool,
    /// Whether nearly all of its test writes have failed for seconds, while a peer had timely writes.
    pub has_write_outage: bool,
    /// Whether an earlier verdict has made it drop its tenants during this `stall`.
    pub has_dropped_tenants: bool,
}

/// How a partial failure takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EvictionPolicy {
    /// At once, like a complete one. Release 0.4.1 does that, and all members must agree.
    Immediate,
    /// By a write of the member list, unless the budget has a `deferral`.
    Budgeted { deferral: Option<DeferralReason> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Healthy,
    /// The judging node cannot reach it, but a majority has not confirmed that. It keeps its tenants.
    Unreachable,
    /// Witnesses confirm its stall, but it keeps its tenants.
    Deferred(DeferralReason),
    /// It has a partial failure, and keeps its tenants until a write of the member list evicts it.
    Evictable(FailureReason),
    /// Its tenants may be taken over.
    Failed(FailureReason),
}

/// A verdict, and the members whose reports support it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Judgement {
    pub verdict: Verdict,
    /// The members that cannot reach it, or the witnesses of its stall.
    pub reporters: Vec<NodeId>,
}

/// Returns the judgement of each of `members`, which must be all members of the cluster. `now` is on the
/// clock of [`MemberEvidence::report_time`].
pub fn judge_members(
    members: &[MemberEvidence],
    policy: EvictionPolicy,
    now: Duration,
) -> Vec<Judgement> {
    let detector = Detector::new(members, policy, now);
    members.iter().map(|member| detector.judge_member(member)).collect()
}

struct Detector<'a> {
    member_count: usize,
    /// Only these members' reports count, since those of the others may be arbitrarily old.
    reachable_members: BTreeMap<NodeId, &'a MemberEvidence<'a>>,
    /// For each suspected member, the reachable members that cannot reach it.
    accusers: BTreeMap<NodeId, Vec<NodeId>>,
    policy: EvictionPolicy,
    now: Duration,
}

/// The reason for which a stall counts against its member, and the witnesses.
struct ConfirmedStall<'a> {
    reason: FailureReason,
    witnesses: Vec<&'a MemberEvidence<'a>>,
}

impl<'a> Detector<'a> {
    fn new(members: &'a [MemberEvidence<'a>], policy: EvictionPolicy, now: Duration) -> Self {
        let mut reachable_members = BTreeMap::new();
        let mut accusers = BTreeMap::<_, Vec<_>>::new();
        for member in members.iter().filter(|member| member.is_reachable) {
            let MemberEvidence { id, report_time, .. } = *member;
            assert!(report_time <= now, "report_time {report_time:?} of {id} is after {now:?}");
            assert!(reachable_members.insert(id, member).is_none(), "member {id} occurs twice");
            for suspect in member.suspects.iter().filter(|suspect| **suspect != id) {
                accusers.entry(*suspect).or_default().push(id);
            }
        }
        Self { member_count: members.len(), reachable_members, accusers, policy, now }
    }

    fn judge_member(&self, member: &MemberEvidence) -> Judgement {
        let accusers = self.accusers.get(&member.id).cloned().unwrap_or_default();
        if let Some(verdict) = self.judge_links(member, accusers.len()) {
            return Judgement { verdict, reporters: accusers };
        }
        let Some(stall) = self.confirm_stall(member) else {
            return Judgement { verdict: Verdict::Healthy, reporters: accusers };
        };
        let reporters = stall.witnesses.iter().map(|witness| witness.id).collect();
        Judgement { verdict: self.judge_stall(member, &stall), reporters }
    }

    /// Returns the verdict on a member that is cut off from some others. A link that is broken in either
    /// direction is one vote.
    fn judge_links(&self, member: &MemberEvidence, accuser_count: usize) -> Option<Verdict> {
        let majority = self.member_count / 2 + 1;
        let vote_count = accuser_count + self.count_broken_outbound_links(member);
        if member.may_be_restarting && (vote_count >= majority || !member.is_reachable) {
            return Some(Verdict::Unreachable);
        }
        if accuser_count >= majority {
            return Some(Verdict::Failed(FailureReason::Unreachable));
        }
        if vote_count >= majority {
            return Some(Verdict::Failed(FailureReason::NoOutboundLinks));
        }
        // A node in a minority hears no votes, but the loss of a tenant shows their result.
        if member.was_deposed && self.reachable_members.len() < majority {
            return Some(Verdict::Failed(FailureReason::Unreachable));
        }
        if !member.is_reachable {
            return Some(Verdict::Unreachable);
        }
        None
    }

    /// Counts the suspects of `member` that do reach it. Newer suspicions may date from a partition that
    /// has healed, or from a pause of the judging node.
    fn count_broken_outbound_links(&self, member: &MemberEvidence) -> usize {
        if member.suspicion_age < MIN_FAULT_DURATION {
            return 0;
        }
        let suspects = member.suspects.iter().filter_map(|id| self.reachable_members.get(id));
        suspects.filter(|suspect| !suspect.suspects.contains(&member.id)).count()
    }

    /// Returns the witnesses that would do better than `member`, if they suffice for its stall.
    fn confirm_stall(&self, member: &MemberEvidence) -> Option<ConfirmedStall<'a>> {
        let bucket = &member.bucket;
        if bucket.stall < MAJORITY_CONFIRMATION.min_stall {
            return None;
        }
        let find_witnesses = |reason, min_count, is_witness: fn(&BucketEvidence) -> bool| {
            let others = self.reachable_members.values().filter(|other| other.id != member.id);
            let witnesses =
                Vec::from_iter(others.filter(|other| is_witness(&other.bucket)).copied());
            (witnesses.len() >= min_count).then_some(ConfirmedStall { reason, witnesses })
        };
        let has_outage = |min_duration| bucket.time_since_success >= min_duration;
        let reason = match has_outage(MIN_FAULT_DURATION) {
            true => FailureReason::NoBucketAccess,
            false => FailureReason::Stall,
        };
        let majority = (self.member_count - 1).min(MAX_SUCCESSOR_COUNT) / 2 + 1;
        if let Some(stall) = find_witnesses(reason, majority, |other| {
            other.uptime >= MAJORITY_CONFIRMATION.min_uptime
        }) {
            return Some(stall);
        }
        if bucket.stall < SINGLE_CONFIRMATION.min_stall {
            return None;
        }
        if let Some(stall) =
            find_witnesses(reason, 1, |other| other.uptime >= SINGLE_CONFIRMATION.min_uptime)
        {
            return Some(stall);
        }
        // Any node that can read is better than one without a successful request.
        if has_outage(SINGLE_CONFIRMATION.min_stall)
            && let Some(stall) = find_witnesses(reason, 1, |other| {
                other.read_uptime >= SINGLE_CONFIRMATION.min_uptime
            })
        {
            return Some(stall);
        }
        // On a degraded store no trial passes, but some timely writes are better than none.
        if bucket.has_write_outage {
            let reason =
                if has_outage(MIN_FAULT_DURATION) { reason } else { FailureReason::WriteOutage };
            return find_witnesses(reason, 0, |other| other.has_timely_writes);
        }
        None
    }

    fn judge_stall(&self, member: &MemberEvidence, stall: &ConfirmedStall) -> Verdict {
        let EvictionPolicy::Budgeted { deferral } = self.policy else {
            return Verdict::Failed(stall.reason);
        };
        if stall.reason == FailureReason::NoBucketAccess {
            return Verdict::Failed(stall.reason);
        }
        // Its tenants have no owner, so a deferral would spare no takeover.
        if member.bucket.has_dropped_tenants {
            return Verdict::Failed(stall.reason);
        }
        // It may be paused, and its stall may have ended. Lasting silence is a complete failure.
        if self.now - member.report_time > GRACE_PERIOD {
            return Verdict::Deferred(DeferralReason::Starved);
        }
        // Its writes also wait for its cores, so they get the longest time that the 10 s allow.
        if member.is_starved
            && stall.reason == FailureReason::Stall
            && !member.bucket.awaits_download
            && GRACE_PERIOD + member.bucket.stall < MAX_SILENCE
        {
            return Verdict::Deferred(DeferralReason::Starved);
        }
        if self.is_bucket_at_fault(member, stall) {
            return Verdict::Deferred(DeferralReason::BucketAtFault);
        }
        if let Some(reason) = deferral {
            return Verdict::Deferred(reason);
        }
        Verdict::Evictable(stall.reason)
    }

    /// Returns whether more members have recently stalled, `member` included, than do better than it. An
    /// idle member that makes no trial counts for neither side.
    fn is_bucket_at_fault(&self, member: &MemberEvidence, stall: &ConfirmedStall) -> bool {
        let has_stalled = |other: &MemberEvidence| {
            other.bucket.stall > MIN_REPORTED_STALL
                || other.bucket.time_since_stall.is_some_and(|time| time < STALL_RETENTION)
        };
        let does_better = |other: &MemberEvidence| match stall.reason {
            FailureReason::WriteOutage => other.bucket.has_timely_writes,
            _ => !other.bucket.uptime.is_zero() && !has_stalled(other),
        };
        let others = self.reachable_members.values().filter(|other| other.id != member.id);
        let better_count = others.clone().filter(|other| does_better(other)).count();
        let stalled_count =
            others.filter(|other| has_stalled(other) && !does_better(other)).count();
        // The trials may have begun just before the end of the fault, so one other stall is reason to wait.
        let is_ambiguous = stalled_count > 0 && member.bucket.stall < SINGLE_CONFIRMATION.min_stall;
        1 + stalled_count > better_count || is_ambiguous
    }
}

#[cfg(test)]
mod tests;
