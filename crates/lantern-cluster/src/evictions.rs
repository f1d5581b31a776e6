//! Evicts the members that have a partial failure, within the [budget](lantern_control::budget).
//!
//! Such a member keeps its tenants until the member list no longer names it. So however many nodes reach
//! their verdicts at once, the compare-and-swap of the list lets only the budgeted ones take effect.

use std::time::Duration;

use lantern_control::{budget::Eviction, detector::Verdict};
use tokio::time::{sleep, timeout};

use crate::{
    Cluster, ClusterError, ClusterView, Health, MAX_DETECTION_TIME,
    member_list::MemberList,
    membership::{NON_WRITER_TICK_COUNT, TICK_INTERVAL},
};

impl Cluster {
    /// Suspends evictions for `duration`, in place of any earlier suspension, and returns the Unix time of
    /// its end. A `duration` of zero resumes them. The write version must be 6 or higher.
    pub async fn suspend_evictions(
        &self,
        duration: Duration,
    ) -> Result<Option<Duration>, ClusterError> {
        let end_time = (!duration.is_zero()).then(|| self.0.bucket.get_store_time() + duration);
        self.update_list(|list| list.eviction_budget.set_suspension_end(end_time)).await?;
        self.broadcast_report(&mut self.0.state.lock());
        Ok(end_time)
    }

    pub(crate) async fn run_evictions(self) {
        loop {
            self.0.eviction_request.notified().await;
            if !self.is_eviction_writer(&self.get_view()) {
                sleep(TICK_INTERVAL * NON_WRITER_TICK_COUNT).await;
            }
            let mut list = self.0.state.lock().list.clone();
            if !self.evict_stalled_member(&mut list) {
                continue;
            }
            let update = self.update_list(|list| _ = self.evict_stalled_member(list));
            match timeout(MAX_DETECTION_TIME, update).await {
                // The takeover starts when the successors have the new list.
                Ok(Ok(_)) => self.broadcast_report(&mut self.0.state.lock()),
                Ok(Err(error)) => tracing::warn!(%error, "cannot evict a stalled member"),
                Err(_) => {}
            }
        }
    }

    /// Returns whether this node is the oldest witness of an evictable member, whose writes are known to work.
    fn is_eviction_writer(&self, view: &ClusterView) -> bool {
        let members = view.members.iter();
        members.clone().filter(|member| matches!(member.verdict, Verdict::Evictable(_))).any(
            |member| {
                let mut peers = members.clone().map(|other| &other.peer);
                peers.find(|peer| member.reporters.contains(&peer.id)) == Some(&self.0.local)
            },
        )
    }

    /// Evicts the evictable member with the longest stall, if the budget of `list` allows that, and
    /// returns whether it did.
    fn evict_stalled_member(&self, list: &mut MemberList) -> bool {
        let (view, local_id) = (self.get_view(), self.0.local.id);
        let unix_time = self.0.bucket.get_store_time();
        let member_count = list.members.len();
        if view.get_health(local_id) != Health::Healthy
            || list.eviction_budget.find_deferral(member_count, unix_time).is_some()
        {
            return false;
        }
        let evictions = view.members.iter().filter_map(|member| {
            let Verdict::Evictable(reason) = member.verdict else { return None };
            let node_id = list.find_member(member.peer.id)?.peer.id;
            let (stall, witnesses) = (member.report.bucket_stall, member.reporters.clone());
            (node_id != local_id).then_some(Eviction {
                node_id,
                unix_time,
                reason,
                stall,
                witnesses,
            })
        });
        let Some(eviction) = evictions.max_by_key(|eviction| eviction.stall) else { return false };
        list.evict_members(|member| member.peer.id == eviction.node_id);
        list.eviction_budget.charge_eviction(eviction, member_count);
        true
    }
}
