//! Moves tenants between healthy nodes, at a pace that neither clients nor the network notice.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use lantern_cluster::{
    ClusterView, Health, NodeId, get_max_target_load, get_mean_load, plan_rebalance,
};
use tokio::time::sleep;

use crate::{Node, activity::LOAD_SCALE, handover::list_loads, table::OpenTenant};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_MOVES_PER_ROUND: usize = 8;

/// A move holds its tenant's requests for about 0.4 s, so a round moves at most this percentage of
/// a node's share of the load, or [`MIN_LOAD`]. A larger tenant moves alone, as a last resort.
const MAX_ROUND_LOAD_PERCENT: u64 = 4;

/// A round ends with the move that exceeds this size, and rounds are spaced to average this rate.
const MAX_ROUND_BYTES: u64 = 256 << 20;
const MAX_BYTES_PER_SECOND: f64 = 32e6;

/// Below 20 commits a second, an imbalance costs less than a move.
const MIN_LOAD: u64 = 20 * LOAD_SCALE as u64;

/// A node above this load for each core uses about half of its CPU. Below it, evening out the load
/// gains nothing and costs tail latency, so tenants move only to fill a node.
const BUSY_LOAD_PER_CORE: u64 = 1500 * LOAD_SCALE as u64;

/// Filling starts when a peer is below the first percentage of the mean load, as a new node is. It
/// ends [`FILL_EXTENSION`] after no peer is below the second.
const FILL_START_PERCENT: u64 = 25;
const FILL_END_PERCENT: u64 = 70;
const FILL_EXTENSION: Duration = Duration::from_secs(10);

/// A tenant stays at least this long, which also lets the average of its load settle.
const MIN_RESIDENCE_TIME: Duration = Duration::from_secs(20);

/// No tenant moves for this long after a failure, while the successors warm their caches.
const CLUSTER_SETTLE_TIME: Duration = Duration::from_secs(30);

/// A member gets no tenants for this long after it was unhealthy, since it may be flapping.
const MEMBER_SETTLE_TIME: Duration = Duration::from_secs(120);

impl Node {
    pub(crate) async fn run_rebalancing(self) {
        let mut failure_times = BTreeMap::<NodeId, Duration>::new();
        let mut fill_end_time = Duration::ZERO;
        let mut known_evictions = self.0.cluster.get_view().evicted_nodes.clone();
        loop {
            sleep(ROUND_INTERVAL.mul_f64(0.5 + self.0.runtime.random_fraction())).await;
            let (now, view) = (self.0.runtime.now(), self.0.cluster.get_view());
            let unhealthy = view.members.iter().filter(|member| member.health != Health::Healthy);
            let evicted = view.evicted_nodes.iter().filter(|id| !known_evictions.contains(id));
            let failed_ids = unhealthy.map(|member| &member.peer.id).chain(evicted);
            failure_times.extend(failed_ids.map(|id| (*id, now)));
            failure_times.retain(|_, time| now - *time < MEMBER_SETTLE_TIME);
            known_evictions.clone_from(&view.evicted_nodes);
            let is_settled = failure_times.values().all(|time| now - *time >= CLUSTER_SETTLE_TIME)
                && view.members.iter().all(|member| member.is_available());
            let mut peer_loads = self.list_peer_loads(&view);
            peer_loads.retain(|(id, _)| !failure_times.contains_key(id));
            if self.is_ready()
                && !self.spread_tenants(&view, &peer_loads, is_settled).await
                && is_settled
            {
                let was_filling = now < fill_end_time;
                let percent = if was_filling { FILL_END_PERCENT } else { FILL_START_PERCENT };
                let local_load = self.publish_load();
                let mean_load = get_mean_load(local_load, &peer_loads);
                let is_filling =
                    peer_loads.iter().any(|(_, load)| load * 100 < mean_load * percent);
                let core_count = self.0.runtime.get_core_count() as u64;
                let is_busy = local_load > BUSY_LOAD_PER_CORE * core_count
                    || self.0.admission.is_overloaded();
                if !(is_busy || is_filling || was_filling) {
                    continue;
                }
                let byte_count = self.run_round(&view, &peer_loads).await;
                let duration = Duration::from_secs_f64(byte_count as f64 / MAX_BYTES_PER_SECOND);
                sleep(duration.saturating_sub(self.0.runtime.now() - now)).await;
                if is_filling {
                    fill_end_time = self.0.runtime.now() + FILL_EXTENSION;
                }
            }
        }
    }

    /// Returns the size of the runs of the tenants that it has moved.
    async fn run_round(&self, view: &ClusterView, peer_loads: &[(NodeId, u64)]) -> u64 {
        let placement = self.create_cache_placement(view);
        let get_room = |id: NodeId| {
            view.find_member(id).map_or(0, |member| placement.get_room(&member.report.cache))
        };
        let peer_loads: Vec<_> =
            peer_loads.iter().copied().filter(|(id, _)| get_room(*id) > 0).collect();
        let first_target = peer_loads.iter().min_by_key(|(_, load)| *load);
        let Some(first_target) = first_target.and_then(|(id, _)| view.find_member(*id)) else {
            return 0;
        };
        let mut local_load = self.publish_load();
        if self.0.admission.is_overloaded() {
            // The load counts only admitted commits, and this node may be slower than the others.
            let max_peer_load = peer_loads.iter().map(|(_, load)| *load).max().unwrap_or(0);
            local_load = local_load.max(max_peer_load * 3 / 2);
        }
        if local_load < MIN_LOAD {
            return 0;
        }
        let max_load = get_max_target_load(local_load, &peer_loads);
        let round_load = (max_load * MAX_ROUND_LOAD_PERCENT / 100).max(MIN_LOAD);
        // Small tenants move before large ones, and first those that the target may have cached.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for open in self.list_movable_tenants() {
            let activity = open.activity.lock().clone();
            let is_new_to_target =
                activity.failed_owner.as_ref() != Some(&first_target.peer.address);
            if activity.run_bytes <= get_room(first_target.peer.id) {
                let rank = (activity.get_scaled_load() > round_load, is_new_to_target);
                groups.entry(rank).or_default().push(open);
            }
        }
        // The idle check counts references to a tenant, so hold none to those that stay.
        let plan = groups.into_iter().find_map(|((is_large, _), tenants)| {
            let move_count = if is_large { 1 } else { MAX_MOVES_PER_ROUND };
            let plan = plan_rebalance(local_load, &list_loads(&tenants), &peer_loads, move_count);
            let plan = plan.into_iter().map(|(index, id)| (tenants[index].clone(), id));
            Some(plan.collect::<Vec<_>>()).filter(|plan| !plan.is_empty())
        });

        let (mut moves, mut planned_load, mut planned_bytes) = (Vec::new(), 0, 0);
        for (open, id) in plan.into_iter().flatten() {
            let (activity, Some(target)) = (open.activity.lock().clone(), view.find_member(id))
            else {
                continue;
            };
            planned_load += activity.get_scaled_load();
            if !moves.is_empty() && (planned_load > round_load || planned_bytes > MAX_ROUND_BYTES) {
                break;
            }
            planned_bytes += activity.run_bytes;
            let attempt = self.try_move(open, target, &placement, max_load);
            moves.push(attempt.map(move |has_moved| activity.run_bytes * u64::from(has_moved)));
        }
        join_all(moves).await.iter().sum()
    }

    pub(crate) fn list_movable_tenants(&self) -> Vec<Arc<OpenTenant>> {
        let (now, mut tenants) = (self.0.runtime.now(), self.0.table.list_open());
        tenants.retain(|open| {
            now.saturating_sub(open.activity.lock().open_time) >= MIN_RESIDENCE_TIME
                && self.is_movable(open)
        });
        tenants
    }

    pub(crate) fn is_movable(&self, open: &OpenTenant) -> bool {
        let statistics = open.tenant.get_statistics();
        !statistics.has_cursors
            && statistics.failure.is_none()
            && statistics.run_bytes <= self.get_cache_capacity() / 2
    }
}
