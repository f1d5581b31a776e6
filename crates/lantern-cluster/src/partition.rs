//! Ends a partition in which no side has a majority and all sides still reach the bucket.
//!
//! Probes cannot tell such sides apart, but clients can: a side that receives requests for the
//! tenants of another one evicts all members outside itself. Only a member may do that, so the
//! first write of the member list wins, and the other sides then send their clients away.

use std::time::Duration;

use crate::{Cluster, ClusterView, Health, NodeId, member_list::MemberList};

/// A side with less than half of the members waits 3.25 s longer, in which a larger side evicts it
/// even if congestion has raised only that side's probe timeout to 3 s. At 4 s, a three-way split
/// would exceed the 10 s bound.
/// A side with less than a third could not carry all tenants, and evicts no live member.
const MINORITY_TICK_COUNT: u32 = 13;

/// What this node has learned about a member since it became unreachable.
pub(crate) struct Outage {
    /// A time at which the link was certainly broken already.
    pub start_time: Duration,
    /// Whether it has cleared a challenge, and so is alive.
    pub is_partition: bool,
    has_blocked_request: bool,
}

impl Outage {
    pub fn new(start_time: Duration) -> Self {
        Self { start_time, is_partition: false, has_blocked_request: false }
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

    /// Evicts the other sides if this one is large enough, after it has been blocking clients for
    /// `tick_count` ticks.
    pub(crate) fn evict_other_sides(
        &self,
        list: &mut MemberList,
        view: &ClusterView,
        tick_count: u32,
    ) {
        let (id, member_count) = (self.0.local.id, list.members.len());
        let side_count =
            list.members.iter().filter(|member| !view.is_reached_by_none(member.peer.id)).count();
        let is_large_enough = 2 * side_count >= member_count
            || (3 * side_count >= member_count && tick_count > MINORITY_TICK_COUNT);
        let is_member = list.find_member(id).is_some() && view.get_health(id) == Health::Healthy;
        if is_large_enough && is_member {
            list.evict_members(|member| view.is_reached_by_none(member.peer.id));
        }
    }
}
