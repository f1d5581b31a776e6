use DeferralReason::{BucketAtFault, BudgetSpent, Starved, Suspended};
use FailureReason::{NoBucketAccess, NoOutboundLinks, Stall, WriteOutage};
use Verdict::{Deferred, Evictable, Failed, Healthy};

use super::*;

const NOW: Duration = Duration::from_secs(1000);
const FULL_BUDGET: EvictionPolicy = EvictionPolicy::Budgeted { deferral: None };
const SPENT_BUDGET: EvictionPolicy = EvictionPolicy::Budgeted { deferral: Some(BudgetSpent) };
const SUSPENSION: EvictionPolicy = EvictionPolicy::Budgeted { deferral: Some(Suspended) };

/// Returns members that reach each other, and make no trials.
fn create_members(count: u64) -> Vec<MemberEvidence<'static>> {
    let create_member = |id| MemberEvidence {
        id: NodeId(id),
        is_reachable: true,
        may_be_restarting: false,
        was_deposed: false,
        report_time: NOW,
        suspects: &[],
        suspicion_age: Duration::ZERO,
        is_starved: false,
        bucket: BucketEvidence::default(),
    };
    (0..count).map(create_member).collect()
}

/// Returns members of which the first has a stall, and the next `witness_count` pass their trials.
fn create_stall(count: u64, stall_ms: u64, witness_count: usize) -> Vec<MemberEvidence<'static>> {
    let mut members = create_members(count);
    members[0].bucket.stall = Duration::from_millis(stall_ms);
    for witness in &mut members[1..=witness_count] {
        witness.bucket.uptime = Duration::from_secs(60);
    }
    members
}

fn judge_first(members: &[MemberEvidence], policy: EvictionPolicy) -> Verdict {
    judge_members(members, policy, NOW)[0].verdict
}

#[test]
fn unreachable_member_fails_by_a_majority_whatever_the_budget() {
    for (accuser_count, expected) in
        [(2, Verdict::Unreachable), (3, Failed(FailureReason::Unreachable))]
    {
        let mut members = create_members(5);
        members[0].is_reachable = false;
        members[1..=accuser_count].iter_mut().for_each(|member| member.suspects = &[NodeId(0)]);
        let reporters = (1..=accuser_count as u64).map(NodeId).collect();
        let judgement = judge_members(&members, SUSPENSION, NOW).swap_remove(0);
        assert_eq!(judgement, Judgement { verdict: expected, reporters });
        members[0].may_be_restarting = true;
        assert_eq!(judge_first(&members, SUSPENSION), Verdict::Unreachable);
    }
}

#[test]
fn member_without_outbound_links_fails_once_its_suspicions_have_lasted() {
    let mut members = create_members(3);
    members[0].suspects = &[NodeId(1), NodeId(2)];
    assert_eq!(judge_first(&members, SPENT_BUDGET), Healthy);
    members[0].suspicion_age = MIN_FAULT_DURATION;
    assert_eq!(judge_first(&members, SPENT_BUDGET), Failed(NoOutboundLinks));
}

#[test]
fn deposed_member_fails_only_in_a_minority() {
    let mut members = create_members(3);
    members[0].was_deposed = true;
    members[1].is_reachable = false;
    assert_eq!(judge_first(&members, FULL_BUDGET), Healthy);
    members[2].is_reachable = false;
    assert_eq!(judge_first(&members, FULL_BUDGET), Failed(FailureReason::Unreachable));
}

#[test]
fn stall_needs_most_successors_or_else_a_longer_time() {
    for (stall_ms, witness_count, expected) in [
        (1999, 8, Healthy),
        (2000, 5, Evictable(Stall)),
        (2999, 4, Healthy),
        (3000, 1, Evictable(Stall)),
        (60_000, 0, Healthy),
    ] {
        let members = create_stall(15, stall_ms, witness_count);
        assert_eq!(judge_first(&members, FULL_BUDGET), expected, "{stall_ms} ms, {witness_count}");
    }
}

#[test]
fn policy_decides_how_a_partial_failure_takes_effect() {
    let members = create_stall(3, 2000, 2);
    let policies = [EvictionPolicy::Immediate, FULL_BUDGET, SPENT_BUDGET, SUSPENSION];
    assert_eq!(
        policies.map(|policy| judge_first(&members, policy)),
        [Failed(Stall), Evictable(Stall), Deferred(BudgetSpent), Deferred(Suspended)]
    );
    assert_eq!(judge_members(&members, FULL_BUDGET, NOW)[0].reporters, [NodeId(1), NodeId(2)]);
}

#[test]
fn members_without_any_successful_request_fail_while_one_can_read() {
    let mut members = create_members(5);
    for member in &mut members[..4] {
        member.bucket.stall = Duration::from_secs(3);
        member.bucket.time_since_success = Duration::from_secs(3);
    }
    assert_eq!(judge_first(&members, SUSPENSION), Healthy);
    members[4].bucket.read_uptime = Duration::from_secs(5);
    assert_eq!(judge_first(&members, SUSPENSION), Failed(NoBucketAccess));
}

#[test]
fn member_that_has_dropped_its_tenants_needs_no_budget() {
    let mut members = create_stall(3, 2000, 2);
    members[0].bucket.has_dropped_tenants = true;
    assert_eq!(judge_first(&members, SPENT_BUDGET), Failed(Stall));
}

#[test]
fn last_member_to_recover_is_evictable_only_after_the_stalls_of_the_others_have_expired() {
    for (seconds_since_stall, expected) in [(4, Deferred(BucketAtFault)), (5, Evictable(Stall))] {
        let mut members = create_stall(15, 8000, 8);
        for member in &mut members[4..] {
            member.bucket.time_since_stall = Some(Duration::from_secs(seconds_since_stall));
        }
        assert_eq!(judge_first(&members, FULL_BUDGET), expected);
    }
}

#[test]
fn idle_members_do_not_outnumber_the_stalled_ones() {
    for (stalled_count, expected) in [(1, Evictable(Stall)), (2, Deferred(BucketAtFault))] {
        let mut members = create_stall(150, 3000, 2);
        for member in &mut members[3..3 + stalled_count] {
            member.bucket.time_since_stall = Some(Duration::ZERO);
        }
        assert_eq!(judge_first(&members, FULL_BUDGET), expected);
    }
}

#[test]
fn one_other_stall_delays_an_eviction_by_a_second() {
    for (stall_ms, expected) in [(2999, Deferred(BucketAtFault)), (3000, Evictable(Stall))] {
        let mut members = create_stall(15, stall_ms, 8);
        members[14].bucket.time_since_stall = Some(Duration::ZERO);
        assert_eq!(judge_first(&members, FULL_BUDGET), expected);
    }
}

#[test]
fn write_outage_counts_unless_most_members_lack_timely_writes() {
    for (writer_count, expected) in [(3, Evictable(WriteOutage)), (2, Deferred(BucketAtFault))] {
        let mut members = create_members(5);
        members.iter_mut().for_each(|member| member.bucket.stall = Duration::from_secs(3));
        members[0].bucket.has_write_outage = true;
        members[1..=writer_count]
            .iter_mut()
            .for_each(|member| member.bucket.has_timely_writes = true);
        assert_eq!(judge_first(&members, FULL_BUDGET), expected);
    }
}

#[test]
fn writes_of_a_starved_member_may_wait_for_the_longest_silence() {
    for (stall_ms, awaits_download, expected) in [
        (3499, false, Deferred(Starved)),
        (3500, false, Evictable(Stall)),
        (2000, true, Evictable(Stall)),
    ] {
        let mut members = create_stall(3, stall_ms, 2);
        members[0].is_starved = true;
        members[0].bucket.awaits_download = awaits_download;
        assert_eq!(judge_first(&members, FULL_BUDGET), expected, "{stall_ms} ms");
    }
}

#[test]
fn old_report_of_a_stall_evicts_no_member() {
    let mut members = create_stall(3, 5000, 2);
    members[0].report_time = NOW - Duration::from_secs(2);
    assert_eq!(judge_first(&members, FULL_BUDGET), Deferred(Starved));
}

#[test]
#[should_panic(expected = "occurs twice")]
fn duplicate_member_is_refused() {
    judge_first(&[create_members(1), create_members(1)].concat(), FULL_BUDGET);
}
