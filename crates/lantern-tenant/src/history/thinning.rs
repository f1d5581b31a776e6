//! Removes some of the older roots, and so the runs that only they keep in the bucket.

use lantern_threshold::Threshold;

use super::{EXPIRY_STEP_DIVISOR, History, ROOT_REPLAY_COST};
use crate::scope::TenantScope;

/// Most restores go to a recent position, so this many of the newest roots all stay.
pub(super) const RECENT_ROOT_COUNT: Threshold = Threshold::new(8, 2..=3);
/// Four times the cost between recent roots. Every retained position must still open in about 2 s.
const MAX_THINNED_REPLAY_COST: Threshold = Threshold::new(128 << 20, 16..=1024);

/// Returns the cost of a replay that fits into the memory of one request on this node. Its records and
/// its applied rows each take at most that many bytes, and so do an archive and a batch of decoded records.
pub(super) fn get_max_replay_cost(scope: &TenantScope) -> u64 {
    scope.get_context().ledger.get_max_request_bytes() / 4
}

/// Returns whether a checkpoint becomes a root after a replay of `cost`. The records of the next
/// checkpoint can multiply that cost, so it is a quarter of [`get_max_replay_cost`] at most.
pub(super) fn is_root_due(scope: &TenantScope, cost: u64) -> bool {
    ROOT_REPLAY_COST.is_reached_by(cost as usize) || cost >= get_max_replay_cost(scope) / 4
}

impl History {
    /// Call before adding a root. Removes the root that then stops being recent, unless that makes a
    /// replay too costly or delays an expiry.
    pub(super) fn thin_roots(&mut self, scope: &TenantScope) {
        let entries = self.roots.get_entries();
        let index = entries.len().saturating_sub(RECENT_ROOT_COUNT.get_limit_for(entries.len()));
        if index > 0
            && let [previous, root, next, ..] = &entries[index - 1..]
            && let (0, Some(cost), Some(next_cost)) =
                (root.level, root.replay_cost, next.replay_cost)
            && !MAX_THINNED_REPLAY_COST.is_exceeded_by((cost + next_cost) as usize)
            && cost + next_cost <= get_max_replay_cost(scope)
            && next.time_ms - previous.time_ms <= self.retention_ms / EXPIRY_STEP_DIVISOR
        {
            self.roots.remove_leaf(index).replay_cost = Some(cost + next_cost);
            self.thinned_root_count += 1;
        }
    }
}
