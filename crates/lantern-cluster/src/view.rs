//! One node's opinion of every member, and the placement decisions that follow from it.

mod explanation;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lantern_api::{DeferralReason, ProbeError, RELEASE_0_5_WRITE_VERSION, TenantName};
use lantern_control::{
    budget::EvictionBudget,
    detector::{EvictionPolicy, MemberEvidence, Verdict, judge_members},
};
use lantern_runtime::Timestamp;
use twox_hash::XxHash3_64;

pub use self::explanation::FailureExplanation;
use crate::{
    HostId, NodeId, Peer, PeerReport, Plan, VersionRange, member_list::MemberList,
    successors::select_successors,
};

/// What a [`Verdict`] means for routing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Healthy,
    /// This node's probes fail, but a majority has not confirmed that. Its tenants stay with it.
    Unreachable,
    /// Its tenants may be taken over.
    Failed,
}

/// A member with its health and its latest report.
#[derive(Clone, Debug)]
pub struct MemberView {
    pub peer: Peer,
    pub host: HostId,
    pub health: Health,
    pub verdict: Verdict,
    /// The members that cannot reach it, or the witnesses of its stall.
    pub reporters: Vec<NodeId>,
    probe_error: Option<ProbeError>,
    is_challenged: bool,
    /// The time of an earlier eviction that the budget still has, after which it has rejoined.
    last_eviction_time: Option<Duration>,
    /// Whether this node's own probes succeed.
    pub is_reachable: bool,
    /// Whether it has never answered this node, while other members are being restarted.
    pub may_be_restarting: bool,
    /// Whether its host has crashed repeatedly, so that it may not live to finish a takeover.
    pub is_in_crash_loop: bool,
    /// Whether its requests to the bucket are so slow that it would delay a takeover, or it awaits its eviction.
    pub is_slow: bool,
    /// When it last answered a probe.
    pub last_reply_time: Option<Duration>,
    pub stream: Option<String>,
    pub versions: VersionRange,
    /// Its failure domain. A member without one shares a zone with no other member.
    pub zone: Option<Arc<str>>,
    pub report: PeerReport,
}

impl MemberView {
    /// Returns whether the member may be given tenants.
    pub fn is_available(&self) -> bool {
        self.health == Health::Healthy && !self.report.is_draining
    }

    /// Returns whether a new process is expected to replace the member within seconds.
    pub fn is_restarting(&self) -> bool {
        self.may_be_restarting && self.health == Health::Unreachable
    }
}

/// What the probes have shown about one member, or about this node itself.
#[derive(Clone, Debug, Default)]
pub(crate) struct Observation {
    pub is_unreachable: bool,
    /// How the first probe of its present outage has failed.
    pub probe_error: Option<ProbeError>,
    /// When `report` arrived.
    pub report_time: Duration,
    pub may_be_restarting: bool,
    pub last_reply_time: Option<Duration>,
    /// Whether another node has recently taken a tenant from it. Known only about this node.
    pub was_deposed: bool,
    /// How long it has been reachable with its present suspects, counted in timer wake-ups.
    pub suspicion_age: Duration,
    pub report: PeerReport,
}

impl Observation {
    fn create_evidence(&self, id: NodeId) -> MemberEvidence<'_> {
        MemberEvidence {
            id,
            is_reachable: !self.is_unreachable,
            may_be_restarting: self.may_be_restarting,
            was_deposed: self.was_deposed,
            report_time: self.report_time,
            suspects: &self.report.suspects,
            suspicion_age: self.suspicion_age,
            is_starved: self.report.is_starved(),
            bucket: self.report.create_bucket_evidence(),
        }
    }
}

/// An immutable snapshot of the cluster as one node sees it.
#[derive(Clone, Debug, Default)]
pub struct ClusterView {
    pub members: Vec<MemberView>,
    /// Streams without a writer whose tails have not been collected yet.
    pub orphaned_streams: Vec<String>,
    /// Former members that may still be named as the owner of a tenant.
    pub evicted_nodes: Vec<NodeId>,
    evicted_zones: BTreeMap<NodeId, Arc<str>>,
    eviction_budget: EvictionBudget,
    /// The protocol version that all members write.
    pub write_version: u8,
    /// The latest plan that this node has received.
    pub plan: Arc<Plan>,
}

impl ClusterView {
    /// The Unix time of `time` is the bucket's.
    pub(crate) fn compute(
        list: &MemberList,
        observe: impl Fn(NodeId) -> Observation,
        plan: Arc<Plan>,
        time: Timestamp,
    ) -> Self {
        let observations: Vec<_> =
            list.members.iter().map(|member| (member, observe(member.peer.id))).collect();
        let evidence = Vec::from_iter(
            observations.iter().map(|(member, seen)| seen.create_evidence(member.peer.id)),
        );
        let deferral = list.eviction_budget.find_deferral(list.members.len(), time.unix_time);
        let policy = match list.write_version >= RELEASE_0_5_WRITE_VERSION {
            true => EvictionPolicy::Budgeted { deferral },
            false => EvictionPolicy::Immediate,
        };
        let judgements = judge_members(&evidence, policy, time.monotonic_time);
        // All nodes must choose the same successors, so all must know about slow members.
        let avoids_slow_members = observations.iter().all(|(_, seen)| {
            seen.is_unreachable || seen.report.is_slow.is_some() || seen.report.sequence_number == 0
        });
        let members =
            observations.iter().zip(judgements).map(|((member, observation), judgement)| {
                let (id, report) = (member.peer.id, &observation.report);
                let health = match judgement.verdict {
                    Verdict::Healthy | Verdict::Deferred(_) | Verdict::Evictable(_) => {
                        Health::Healthy
                    }
                    Verdict::Unreachable => Health::Unreachable,
                    Verdict::Failed(_) => Health::Failed,
                };
                let awaits_eviction = matches!(
                    judgement.verdict,
                    Verdict::Deferred(DeferralReason::BudgetSpent | DeferralReason::Suspended)
                );
                MemberView {
                    peer: member.peer.clone(),
                    host: HostId::from(&member.peer),
                    health,
                    verdict: judgement.verdict,
                    reporters: judgement.reporters,
                    probe_error: observation.probe_error,
                    is_challenged: member.challenge.is_some(),
                    last_eviction_time: (list.eviction_budget.find_eviction(id))
                        .map(|eviction| eviction.unix_time),
                    is_reachable: !observation.is_unreachable,
                    may_be_restarting: observation.may_be_restarting,
                    is_in_crash_loop: list.is_in_crash_loop(id),
                    is_slow: awaits_eviction
                        || (avoids_slow_members && report.is_slow == Some(true)),
                    last_reply_time: observation.last_reply_time,
                    stream: member.stream.clone(),
                    versions: member.versions,
                    zone: member.zone.clone(),
                    report: observation.report.clone(),
                }
            });
        Self {
            members: members.collect(),
            orphaned_streams: list.orphaned_streams.clone(),
            evicted_nodes: list.evicted_nodes.clone(),
            evicted_zones: list.evicted_zones.clone(),
            eviction_budget: list.eviction_budget.clone(),
            write_version: list.write_version,
            plan,
        }
    }

    /// Returns whether routing decisions are the same in both views.
    pub(crate) fn has_same_routes(&self, other: &Self) -> bool {
        let get_key = |member: &MemberView| (member.peer.id, member.health, member.is_available());
        self.members.iter().map(get_key).eq(other.members.iter().map(get_key))
    }

    pub fn find_member(&self, id: NodeId) -> Option<&MemberView> {
        self.members.iter().find(|member| member.peer.id == id)
    }

    /// Returns the health of `id`. A node that is not a member has failed, unless it joined after
    /// this view was made: refresh the member list before a takeover from it.
    pub fn get_health(&self, id: NodeId) -> Health {
        self.find_member(id).map_or(Health::Failed, |member| member.health)
    }

    /// Iterates over the members that have failed since `previous`, each in its latest state. One
    /// that has left after a complete drain has not failed.
    pub fn iterate_new_failures<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = &'a MemberView> {
        (previous.members.iter().filter(|member| member.health != Health::Failed)).filter_map(
            |member| match self.find_member(member.peer.id) {
                Some(current) => (current.health == Health::Failed).then_some(current),
                None => self.evicted_nodes.contains(&member.peer.id).then_some(member),
            },
        )
    }

    /// Returns why the cluster may evict no member for a partial failure at `unix_time`.
    pub fn find_eviction_deferral(&self, unix_time: Duration) -> Option<DeferralReason> {
        self.eviction_budget.find_deferral(self.members.len(), unix_time)
    }

    /// Returns the end of an operator's suspension of evictions, if there is one at `unix_time`.
    pub fn find_suspension_end(&self, unix_time: Duration) -> Option<Duration> {
        self.eviction_budget.find_suspension_end(unix_time)
    }

    /// Returns whether neither this node nor any node that it reaches can reach `id`.
    pub(crate) fn is_reached_by_none(&self, id: NodeId) -> bool {
        let mut reachable_members = self.members.iter().filter(|member| member.is_reachable);
        reachable_members.all(|member| member.report.suspects.contains(&id))
    }

    /// Returns whether most members are reachable and report that they cannot use the bucket.
    pub fn has_bucket_outage(&self) -> bool {
        let is_stalled =
            |member: &&MemberView| member.is_reachable && member.report.has_bucket_stall();
        self.members.iter().filter(is_stalled).count() > self.members.len() / 2
    }

    /// Returns whether an available member other than `id` is neither stalled nor slow.
    pub(crate) fn has_working_peer(&self, id: NodeId) -> bool {
        self.iterate_available().any(|MemberView { peer, report, .. }| {
            peer.id != id && !report.has_bucket_stall() && report.is_slow != Some(true)
        })
    }

    /// Returns two healthy members, of which the first cannot reach the second.
    pub fn find_broken_link(&self) -> Option<[&Peer; 2]> {
        let healthy_members = self.members.iter().filter(|member| member.is_available());
        healthy_members.clone().find_map(|source| {
            let mut targets = healthy_members.clone();
            let target = targets.find(|target| source.report.suspects.contains(&target.peer.id))?;
            Some([&source.peer, &target.peer])
        })
    }

    /// Iterates over the members that may be given tenants.
    pub fn iterate_available(&self) -> impl Iterator<Item = &MemberView> + Clone {
        self.members.iter().filter(|member| member.is_available())
    }

    /// Returns the node that is responsible for `key`: for a tenant name, the node that looks up
    /// its owner and that opens it if it has none.
    pub fn choose_home(&self, key: &str) -> Option<&Peer> {
        choose_highest_rank(
            key,
            prefer_stable_members(self.iterate_available()).map(|member| &member.peer),
        )
    }

    /// Returns the member to ask about `tenant` while its owner is unknown: the owner in the plan, or else
    /// its home. Any other node would read the manifest only to name one of these, so the result may be
    /// a member that [is restarting](MemberView::is_restarting).
    pub fn guess_owner(&self, tenant: &TenantName) -> Option<&MemberView> {
        let members = self.members.iter();
        let candidates = members.filter(|member| member.is_available() || member.is_restarting());
        let owner = self.plan.find_assignment(tenant).map(|assignment| assignment.owner);
        prefer_stable_members(candidates).max_by_key(|member| {
            (Some(member.host) == owner, rank_peer(tenant.as_str(), &member.peer))
        })
    }

    /// Returns a node that still reaches `unreachable` and can pass requests for `tenant` on to it.
    pub fn choose_relay(&self, unreachable: NodeId, tenant: &str) -> Option<&Peer> {
        let relays = self
            .iterate_available()
            .filter(|member| !member.report.suspects.contains(&unreachable));
        choose_highest_rank(tenant, relays.map(|member| &member.peer))
    }

    /// Returns the node that takes over `tenant` from `failed`: its restarted process, which may
    /// have a warm disk cache, or else one with the index, or else one of its successors.
    pub fn choose_successor(&self, failed: &Peer, tenant: &TenantName) -> Option<&Peer> {
        (self.find_restarted(failed)).or_else(|| self.find_index_host(tenant, failed.id)).or_else(
            || choose_highest_rank(tenant.as_str(), self.list_successors(failed).into_iter()),
        )
    }

    /// Returns the nodes that take over the tenants of `failed` without waiting for a request. A node
    /// outside this list takes over only a tenant whose index it has.
    pub fn list_successors(&self, failed: &Peer) -> Vec<&Peer> {
        if let Some(restarted) = self.find_restarted(failed) {
            return vec![restarted];
        }
        let zone = match self.find_member(failed.id) {
            Some(member) => member.zone.as_ref(),
            None => self.evicted_zones.get(&failed.id),
        };
        let describe =
            |member: &&MemberView| (member.host, zone.is_some() && member.zone.as_ref() == zone);
        let members =
            select_successors(failed.into(), self.iterate_others(failed.id).collect(), describe);
        members.into_iter().map(|member| &member.peer).collect()
    }

    fn iterate_others(&self, id: NodeId) -> impl Iterator<Item = &MemberView> {
        prefer_stable_members(self.iterate_available().filter(move |member| member.peer.id != id))
    }

    fn find_restarted(&self, failed: &Peer) -> Option<&Peer> {
        self.iterate_others(failed.id)
            .map(|member| &member.peer)
            .find(|peer| peer.address == failed.address)
    }

    /// Returns the node that runs the planner. One that only some members cannot reach keeps the job.
    pub fn choose_planner(&self) -> Option<&Peer> {
        let members = self.members.iter().filter(|member| member.health != Health::Failed);
        choose_highest_rank("planner", members.map(|member| &member.peer))
    }

    pub fn find_host(&self, host: HostId) -> Option<&MemberView> {
        self.members.iter().find(|member| member.host == host)
    }

    /// Returns the member on `host` if it answers, also if it is draining.
    pub fn find_healthy(&self, host: HostId) -> Option<&Peer> {
        let member = self.find_host(host).filter(|member| member.health == Health::Healthy);
        member.map(|member| &member.peer)
    }

    /// Returns the number of hosts that have roles in the plan, and have failed or left.
    pub fn count_absent_hosts(&self) -> usize {
        let live_members = self.members.iter().filter(|member| member.health != Health::Failed);
        let live_hosts = BTreeSet::from_iter(live_members.map(|member| member.host));
        self.plan.iterate_cache_hosts().filter(|host| !live_hosts.contains(host)).count()
    }

    /// Returns the member on `host` if it may be given tenants.
    pub fn find_available(&self, host: HostId) -> Option<&Peer> {
        self.find_host(host).filter(|member| member.is_available()).map(|member| &member.peer)
    }

    /// Returns the standby of `tenant`, if it has an available one. A move to the standby exchanges
    /// the two roles, so until the plan has the new owner, the move's target is the standby.
    pub fn find_standby(&self, tenant: &TenantName) -> Option<&Peer> {
        let assignment = self.plan.find_assignment(tenant)?;
        let standby = assignment.standby?;
        self.find_available(if standby == assignment.owner {
            assignment.planned_owner
        } else {
            standby
        })
    }

    /// Returns the standby of `tenant` or, if that is `excluded` or unavailable, another available
    /// node that has its index cached.
    pub fn find_index_host(&self, tenant: &TenantName, excluded: NodeId) -> Option<&Peer> {
        let assignment = self.plan.find_assignment(tenant)?;
        let hosts = assignment.standby.iter().chain([&assignment.planned_owner]);
        (hosts.chain(&assignment.readers).filter_map(|host| self.find_available(*host)))
            .find(|peer| self.iterate_others(excluded).any(|other| other.peer.id == peer.id))
    }

    /// Iterates over the healthy readers of `tenant`. That includes a draining one, because a drain takes
    /// longer than the restart after it, and no other node can replace a large tenant's reader that soon.
    ///
    /// For the same reason, the planned owner of a tenant with readers is one too while it drains. It hands
    /// the tenant to a warm reader within seconds, and would then be idle until its other tenants have moved.
    pub fn iterate_readers(
        &self,
        tenant: &TenantName,
    ) -> impl Iterator<Item = &Peer> + Clone + use<'_> {
        let assignment = self.plan.find_assignment(tenant).into_iter();
        let is_draining =
            |host: &&HostId| self.find_host(**host).is_some_and(|member| member.report.is_draining);
        assignment
            .filter(|assignment| !assignment.readers.is_empty())
            .flat_map(move |assignment| {
                assignment.readers.iter().chain(Some(&assignment.planned_owner).filter(is_draining))
            })
            .filter_map(|host| self.find_healthy(*host))
    }

    /// Returns the node that caches the payload of `tenant` under `key`, if the tenant has cache
    /// homes and that one is healthy. The others share the objects of a failed home until it returns.
    pub fn choose_cache_home(&self, tenant: &TenantName, key: &str) -> Option<&Peer> {
        let is_live =
            |host| self.find_host(host).is_some_and(|member| member.health != Health::Failed);
        let member =
            self.find_host(self.plan.find_assignment(tenant)?.choose_cache_home(key, is_live)?)?;
        (member.health == Health::Healthy).then_some(&member.peer)
    }
}

/// Leaves out the `members` that are slow or in a crash loop, unless the others are too few for their tenants.
fn prefer_stable_members<'a>(
    members: impl Iterator<Item = &'a MemberView> + Clone,
) -> impl Iterator<Item = &'a MemberView> {
    let is_unstable = |member: &&MemberView| member.is_in_crash_loop || member.is_slow;
    let is_majority = 2 * members.clone().filter(is_unstable).count() > members.clone().count();
    members.filter(move |member| is_majority || !is_unstable(member))
}

/// Returns the rendezvous hash of `key` and `peer`. It depends on the address and not the id, so a
/// restarted node is responsible for the same keys.
fn rank_peer(key: &str, peer: &Peer) -> u64 {
    let parts = [key, &peer.address].map(|part| XxHash3_64::oneshot(part.as_bytes()).to_le_bytes());
    XxHash3_64::oneshot(parts.as_flattened())
}

fn choose_highest_rank<'a>(key: &str, peers: impl Iterator<Item = &'a Peer>) -> Option<&'a Peer> {
    peers.max_by_key(|peer| rank_peer(key, peer))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME: Timestamp = Timestamp { monotonic_time: Duration::ZERO, unix_time: Duration::ZERO };

    fn create_peer(id: u64) -> Peer {
        Peer { id: NodeId(id), address: format!("node{id}").into() }
    }

    fn compute_view(member_count: u64, edit: impl Fn(u64, &mut Observation)) -> ClusterView {
        let mut list = MemberList::default();
        (0..member_count).for_each(|id| list.add_member(&create_peer(id), VersionRange::CURRENT));
        let observe = |id: NodeId| {
            let mut observation = Observation::default();
            observation.report.bucket_uptime = Duration::from_secs(60);
            edit(id.0, &mut observation);
            observation
        };
        ClusterView::compute(&list, observe, Arc::default(), TIME)
    }

    #[test]
    fn failure_needs_a_majority_of_all_members() {
        for (vote_count, expected) in [(2, Health::Unreachable), (3, Health::Failed)] {
            let view = compute_view(5, |id, observation| {
                observation.is_unreachable = id == 4;
                observation.report.suspects.extend((id < vote_count).then_some(NodeId(4)));
            });
            assert_eq!(view.get_health(NodeId(4)), expected);
        }
    }

    #[test]
    fn restarting_member_has_not_failed_although_the_votes_precede_the_local_probe() {
        let view = compute_view(5, |id, observation| {
            observation.may_be_restarting = id == 4;
            observation.report.suspects.push(NodeId(4));
        });
        assert_eq!(view.get_health(NodeId(4)), Health::Unreachable);
    }

    #[test]
    fn bucket_loss_fails_some_nodes_but_not_all() {
        for (stalled_count, expected) in
            [(1, Health::Failed), (2, Health::Failed), (3, Health::Healthy)]
        {
            let view = compute_view(3, |id, observation| {
                if id < stalled_count {
                    observation.report.bucket_stall = Duration::from_secs(10);
                    observation.report.bucket_uptime = Duration::ZERO;
                }
            });
            assert_eq!(view.get_health(NodeId(0)), expected);
        }
    }

    #[test]
    fn successors_are_eight_mutual_neighbours_that_outlast_other_failures() {
        let view = compute_view(60, |_, _| {});
        let later_view = compute_view(60, |id, observation| observation.is_unreachable = id < 20);
        for peer in (0..60).map(create_peer) {
            let [successors, later_successors] =
                [&view, &later_view].map(|view| view.list_successors(&peer));
            assert_eq!((successors.len(), later_successors.len()), (8, 8));
            for successor in successors {
                assert!(view.list_successors(successor).contains(&&peer));
                assert_eq!(later_successors.contains(&successor), successor.id.0 >= 20);
            }
        }
    }

    #[test]
    fn successors_are_in_other_zones_if_there_are_any() {
        for zone_count in [1, 3] {
            let mut view = compute_view(60, |_, _| {});
            for member in &mut view.members {
                member.zone = Some((member.peer.id.0 % zone_count).to_string().into());
            }
            let successors = view.list_successors(&create_peer(0));
            assert_eq!(successors.len(), 8);
            assert!(zone_count == 1 || successors.iter().all(|peer| peer.id.0 % zone_count != 0));
        }
    }

    #[test]
    fn eviction_does_not_change_the_successors() {
        let mut list =
            MemberList { write_version: VersionRange::CURRENT.max, ..Default::default() };
        for id in 0..60 {
            list.add_member(&create_peer(id), VersionRange::CURRENT);
            list.set_zone(NodeId(id), &Some((id % 3).to_string().into()));
        }
        let compute_view =
            |list: &_| ClusterView::compute(list, |_| Observation::default(), Arc::default(), TIME);
        let (view, failed) = (compute_view(&list), create_peer(0));
        list.evict_members(|member| member.peer == failed);
        let later_view = compute_view(&MemberList::decode(&list.encode()).unwrap());
        assert_eq!(later_view.list_successors(&failed), view.list_successors(&failed));
    }

    #[test]
    fn tenants_spread_over_all_successors_that_are_not_draining() {
        let view = compute_view(15, |id, observation| observation.report.is_draining = id > 5);
        let successors: BTreeSet<u64> = (0..200)
            .map(|index| TenantName::new(&format!("t{index}")).unwrap())
            .map(|tenant| view.choose_successor(&create_peer(0), &tenant).unwrap().id.0)
            .collect();
        assert_eq!(successors.len(), 5);
        assert!(successors.iter().all(|id| (1..=5).contains(id)));
    }
}
