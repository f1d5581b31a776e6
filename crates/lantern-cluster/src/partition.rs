//! Ends a partition in which no side has a majority and all sides still reach the bucket.
//!
//! Probes cannot tell such sides apart, but clients can: a side that receives requests for the
//! tenants of another one evicts all members outside itself. Only a member may do that, so the
//! first write of the member list wins, and the other sides then send their clients away.

use std::time::Duration;

use lantern_api::ProbeError;
use lantern_control::detector::MIN_FAULT_DURATION;

use crate::{Cluster, ClusterOptions, ClusterView, Health, NodeId, member_list::MemberList};

/// What this node has learned about a member since it became unreachable.
pub(crate) struct Outage {
    pub probe_error: ProbeError,
    /// A time at which the link was certainly broken already.
    pub start_time: Duration,
    /// The time since the first failed probe was sent. It is counted in timer wake-ups, so it does
    /// not include a pause of this process.
    pub counted_age: Duration,
    /// Whether it has cleared a challenge, and so is alive.
    pub is_partition: bool,
    has_blocked_request: bool,
}

impl Outage {
    pub fn new(probe_error: ProbeError, start_time: Duration, counted_age: Duration) -> Self {
        Self {
            probe_error,
            start_time,
            counted_age,
            is_partition: false,
            has_blocked_request: false,
        }
    }

    pub fn is_blocking_clients(&self) -> bool {
        self.is_partition && self.has_blocked_request
    }
}

impl Cluster {
    /// Records that a client's request has no route to `owner`, and returns whether it should wait.
    /// One that arrived before a partition should not: only its retry shows that clients still
    /// reach this side.
    pub fn record_blocked_request(&self, owner: NodeId, arrival_time: Duration) -> bool {
        let mut state = self.0.state.lock();
        let Some(outage) = state.peers.get_mut(&owner).and_then(|peer| peer.outage.as_mut()) else {
            return true;
        };
        outage.has_blocked_request |= arrival_time > outage.start_time;
        outage.has_blocked_request || !outage.is_partition
    }

    /// Returns whether a larger side, if there were one, would have evicted this node by now. Its
    /// first probe after the partition may take the congested timeout, and its eviction follows.
    fn has_majority_timed_out(&self) -> bool {
        let ClusterOptions { probe_interval, congested_probe_timeout, .. } = self.0.options;
        let state = self.0.state.lock();
        let mut outages = state.peers.values().filter_map(|peer| peer.outage.as_ref());
        let min_age = probe_interval + congested_probe_timeout + MIN_FAULT_DURATION;
        outages.all(|outage| outage.counted_age >= min_age)
    }

    /// Evicts the other sides if this one, which is blocking clients, is large enough. A side with
    /// less than a third of the members could not carry all tenants.
    pub(crate) fn evict_other_sides(&self, list: &mut MemberList, view: &ClusterView) {
        let (id, member_count) = (self.0.local.id, list.members.len());
        let side_count =
            list.members.iter().filter(|member| !view.is_reached_by_none(member.peer.id)).count();
        let is_large_enough = 2 * side_count >= member_count
            || (3 * side_count >= member_count && self.has_majority_timed_out());
        let is_member = list.find_member(id).is_some() && view.get_health(id) == Health::Healthy;
        if is_large_enough && is_member {
            list.evict_members(|member| view.is_reached_by_none(member.peer.id));
        }
    }
}
