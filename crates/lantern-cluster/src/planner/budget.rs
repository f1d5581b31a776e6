//! The budget of cold bytes: how much of the caches may be waiting for downloads at one time.
//!
//! Every optional move and role change spends the bytes that its new host has to download, and gets them
//! back as that host warms. A remedy thus never adds to a shortage of the bucket's reads or of cache
//! space: the budget is zero during either.

use super::load::NodeLoad;

/// The budget as a fraction of all caches. Warming takes a few seconds for it if all nodes share it.
const MAX_COLD_FRACTION: f64 = 0.02;

/// One node may use this multiple of its even share, which takes it about 15 s.
const MAX_NODE_SHARE: f64 = 4.0;

/// The bucket throttles if over this fraction of the nodes reports that. Fewer have a fault of their own.
const MAX_THROTTLED_NODE_FRACTION: f64 = 0.25;

/// Amounts are in caches of the mean node. One change may exceed the remainder.
pub(super) struct ColdBudget {
    remaining_cache: f64,
    /// By node, what it has yet to download for its present roles and for the changes of this round.
    cold_caches: Vec<f64>,
}

impl ColdBudget {
    /// `node_count` includes the absent hosts, which follow `loads`.
    pub fn new(loads: &[NodeLoad], node_count: usize, mean_cache_bytes: f64) -> Self {
        let get_cold_cache = |load: &NodeLoad| load.queried_cold_bytes as f64 / mean_cache_bytes;
        let mut cold_caches = Vec::from_iter(loads.iter().map(get_cold_cache));
        cold_caches.resize(node_count, 0.0);
        let throttled_count = loads.iter().filter(|load| load.is_throttled).count();
        let total_cache = match throttled_count as f64 / loads.len() as f64 {
            ..=MAX_THROTTLED_NODE_FRACTION => MAX_COLD_FRACTION * loads.len() as f64,
            _ => 0.0,
        };
        Self { remaining_cache: total_cache - cold_caches.iter().sum::<f64>(), cold_caches }
    }

    pub fn clear_remainder(&mut self) {
        self.remaining_cache = 0.0;
    }

    pub fn has_remainder(&self) -> bool {
        self.remaining_cache > 0.0
    }

    pub fn has_remainder_on(&self, node: usize) -> bool {
        self.has_remainder() && self.cold_caches[node] < MAX_NODE_SHARE * MAX_COLD_FRACTION
    }

    pub fn record_download(&mut self, node: usize, cache: f64) {
        self.cold_caches[node] += cache;
        self.remaining_cache -= cache;
    }
}
