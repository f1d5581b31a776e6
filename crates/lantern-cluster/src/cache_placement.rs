//! Decides which tenants move for the sake of the caches. Pure functions of the nodes' reports.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A node accepts tenants up to the first share of its cache, and sheds them above the second.
/// The rest holds the output of running merges, and runs that await deletion.
const ACCEPTED_FILL: f64 = 0.89;
const TOLERATED_FILL: f64 = 0.92;

/// If the caches of all nodes together are fuller than this, the two bounds above grow in
/// proportion. So some node always has room, also when the data exceeds the caches.
const MAX_MEAN_FILL: f64 = 0.85;

/// How a node's tenants, those on their way to it included, fit its cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheUsage {
    pub capacity: u64,
    /// The size of the tenants' runs, cached or not.
    pub run_bytes: u64,
    /// The part of `run_bytes` that belongs to tenants with queries and is not cached.
    pub cold_bytes: u64,
}

/// A tenant that [`CachePlacement::plan_moves`] may move.
#[derive(Clone, Copy, Debug)]
pub struct TenantSize {
    pub run_bytes: u64,
    /// Its part of its node's [`CacheUsage::cold_bytes`].
    pub cold_bytes: u64,
}

/// The caches of a node and of the peers that may take its tenants.
pub struct CachePlacement {
    local: CacheUsage,
    peers: Vec<(NodeId, CacheUsage)>,
    capacity_factor: f64,
}

impl CachePlacement {
    pub fn new(local: CacheUsage, peers: Vec<(NodeId, CacheUsage)>) -> Self {
        let usages = peers.iter().map(|(_, usage)| usage).chain([&local]);
        let run_bytes: f64 = usages.clone().map(|usage| usage.run_bytes as f64).sum();
        let capacity: f64 = usages.map(|usage| usage.capacity as f64).sum();
        let capacity_factor = (run_bytes / capacity.max(1.0) / MAX_MEAN_FILL).max(1.0);
        Self { local, peers, capacity_factor }
    }

    /// Keeps only the peers that pass `is_target` as targets of moves.
    pub fn retain_targets(&mut self, is_target: impl Fn(NodeId) -> bool) {
        self.peers.retain(|(id, _)| is_target(*id));
    }

    /// Returns the [`CacheUsage::run_bytes`] up to which a node with `usage` accepts tenants.
    pub fn get_max_run_bytes(&self, usage: &CacheUsage) -> u64 {
        self.scale_capacity(usage, ACCEPTED_FILL)
    }

    /// Returns the bytes of runs that a node with `usage` still accepts.
    pub fn get_room(&self, usage: &CacheUsage) -> u64 {
        self.get_max_run_bytes(usage).saturating_sub(usage.run_bytes)
    }

    /// Returns whether the local node should shed tenants because they do not fit its cache.
    pub fn is_overfull(&self) -> bool {
        self.local.run_bytes > self.scale_capacity(&self.local, TOLERATED_FILL)
    }

    fn scale_capacity(&self, usage: &CacheUsage, fill: f64) -> u64 {
        (usage.capacity as f64 * self.capacity_factor * fill) as u64
    }

    /// Returns moves as indexes into `tenants` with their targets, the coldest tenants first.
    ///
    /// A tenant goes to the peer with room that has the least to download. It moves if the local
    /// node is overfull, or if its target then still has less to download than the local node.
    pub fn plan_moves(&mut self, tenants: &[TenantSize]) -> Vec<(usize, NodeId)> {
        let mut indexes: Vec<usize> = (0..tenants.len()).collect();
        indexes
            .sort_by_key(|index| Reverse((tenants[*index].cold_bytes, tenants[*index].run_bytes)));
        let plan_move = |index: usize| {
            let TenantSize { run_bytes, cold_bytes } = tenants[index];
            let (target_cold_bytes, _, peer_index) = (self.peers.iter().enumerate())
                .map(|(index, (_, usage))| (usage.cold_bytes, Reverse(self.get_room(usage)), index))
                .filter(|(_, Reverse(room), _)| *room >= run_bytes)
                .min()?;
            let remaining_cold_bytes = self.local.cold_bytes.saturating_sub(cold_bytes);
            if !self.is_overfull() && target_cold_bytes + run_bytes > remaining_cold_bytes {
                return None;
            }
            self.local.run_bytes = self.local.run_bytes.saturating_sub(run_bytes);
            self.local.cold_bytes = remaining_cold_bytes;
            let (id, target) = &mut self.peers[peer_index];
            target.run_bytes += run_bytes;
            target.cold_bytes += run_bytes;
            Some((index, *id))
        };
        indexes.into_iter().filter_map(plan_move).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 60 tenants of 10 bytes each peer gets. Every cache holds 1,000 bytes.
    fn count_moves(local_run_bytes: u64, is_cold: bool, peer_run_bytes: &[u64]) -> Vec<usize> {
        let cold_bytes = if is_cold { 10 } else { 0 };
        let local =
            CacheUsage { capacity: 1000, run_bytes: local_run_bytes, cold_bytes: 60 * cold_bytes };
        let peers = (0..)
            .map(NodeId)
            .zip(peer_run_bytes)
            .map(|(id, &run_bytes)| (id, CacheUsage { capacity: 1000, run_bytes, cold_bytes: 0 }));
        let moves = CachePlacement::new(local, peers.collect())
            .plan_moves(&[TenantSize { run_bytes: 10, cold_bytes }; 60]);
        (0..peer_run_bytes.len() as u64)
            .map(|id| moves.iter().filter(|(_, target)| target.0 == id).count())
            .collect()
    }

    #[test]
    fn downloads_are_shared_equally_among_the_nodes_with_room() {
        assert_eq!(count_moves(900, true, &[100, 500, 300]), [15, 15, 15]);
        assert_eq!(count_moves(900, true, &[100, 860, 300]), [19, 3, 19]);
    }

    #[test]
    fn cached_tenants_move_only_until_the_rest_fits() {
        assert_eq!(count_moves(910, false, &[100, 100]), [0, 0]);
        assert_eq!(count_moves(960, false, &[100, 100]), [2, 2]);
    }

    #[test]
    fn data_that_exceeds_all_caches_is_evened_out_but_not_moved_for_ever() {
        assert_eq!(count_moves(3000, false, &[3000, 3000]), [0, 0]);
        assert_eq!(count_moves(3400, false, &[2600, 3000]), [8, 8]);
    }
}
