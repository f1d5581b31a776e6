//! Moves tenants for the sake of the caches.
//!
//! Only a few nodes take over from a failed one, since each reads its whole tail. They would need
//! minutes to download its data, if it fits at all. A tenant that is not cached loses nothing by
//! moving on, so they pass such tenants to all nodes (journal/cold-takeover.md).

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use lantern_cluster::{CachePlacement, ClusterView, NodeId, TenantSize, get_max_target_load};

use crate::{Node, activity::Activity, table::OpenTenant};

/// A node spreads its cold tenants above this backlog, which is several seconds of downloads, or
/// above this percentage of a small cache.
const MAX_COLD_BYTES: u64 = 1 << 30;
const MAX_COLD_PERCENT: u64 = 5;

/// A tenant is worth a move if it is this fraction of that backlog.
const MIN_TENANT_DIVISOR: u64 = 64;

/// A tenant is spread in this time after its takeover. The first queries come before it.
const SPREAD_PERIOD: std::ops::Range<Duration> = Duration::from_secs(2)..Duration::from_secs(60);

/// The moves of one round. Cached tenants are downloaded by their target first, so fewer move.
const MAX_COLD_MOVE_COUNT: usize = 24;
const MAX_CACHED_MOVE_COUNT: usize = 2;

impl Node {
    /// Returns the caches of this node and of the available members.
    pub(crate) fn create_cache_placement(&self, view: &ClusterView) -> CachePlacement {
        let peers = view.iterate_available().filter(|member| member.peer != *self.get_local());
        let usages = peers.map(|member| (member.peer.id, member.report.cache));
        CachePlacement::new(self.publish_cache_usage(), usages.collect())
    }

    /// Passes on cold tenants that were taken over and, if `is_settled`, any that do not fit the
    /// cache. `peer_loads` has the possible targets. Returns whether a tenant has moved.
    pub(crate) async fn spread_tenants(
        &self,
        view: &ClusterView,
        peer_loads: &[(NodeId, u64)],
        is_settled: bool,
    ) -> bool {
        let max_load = get_max_target_load(self.publish_load(), peer_loads);
        let mut placement = self.create_cache_placement(view);
        placement.retain_targets(|id| {
            peer_loads.iter().any(|(peer_id, load)| *peer_id == id && *load < max_load)
        });
        let (mut tenants, mut max_move_count) = (self.list_cold_takeovers(), MAX_COLD_MOVE_COUNT);
        if tenants.is_empty() && is_settled && placement.is_overfull() {
            (tenants, max_move_count) = (self.list_movable_tenants(), MAX_CACHED_MOVE_COUNT);
        }
        let now = self.0.runtime.now();
        let get_size = |open: &Arc<OpenTenant>| {
            let activity = open.activity.lock();
            TenantSize { run_bytes: activity.run_bytes, cold_bytes: activity.get_cold_bytes(now) }
        };
        let plan = placement.plan_moves(&tenants.iter().map(get_size).collect::<Vec<_>>());
        let moves = plan.into_iter().take(max_move_count).filter_map(|(index, id)| {
            Some(self.try_move(tenants[index].clone(), view.find_member(id)?, &placement, max_load))
        });
        let moves = join_all(moves);
        // The idle check counts references to a tenant, so hold none to those that stay.
        drop(tenants);
        moves.await.contains(&true)
    }

    fn list_cold_takeovers(&self) -> Vec<Arc<OpenTenant>> {
        let (now, usage) = (self.0.runtime.now(), self.publish_cache_usage());
        let max_cold_bytes = MAX_COLD_BYTES.min(usage.capacity / 100 * MAX_COLD_PERCENT);
        let is_spread = |activity: &Activity| {
            activity.is_taken_over
                && SPREAD_PERIOD.contains(&now.saturating_sub(activity.open_time))
                && activity.is_mostly_uncached()
                && activity.get_cold_bytes(now) > max_cold_bytes / MIN_TENANT_DIVISOR
        };
        let mut tenants = self.0.table.list_open();
        tenants.retain(|open| {
            usage.cold_bytes > max_cold_bytes
                && is_spread(&open.activity.lock())
                && self.is_movable(open)
        });
        tenants
    }
}
