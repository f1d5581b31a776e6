//! Decides which of the tenants with cache homes or shards are cached, if the caches cannot hold all tenants.
//!
//! A query needs no bucket request only if all of its tenant is cached. Each node chooses among the
//! tenants that it alone caches. A distributed tenant needs space on many nodes at once, so the planner
//! chooses for all of them: it fills the sum of the caches with tenants in the order of their queries
//! for each byte. journal/whole-tenants.md has the measurements.

use std::cmp::Reverse;

use super::{
    ChangeReason,
    model::{ClusterModel, MAX_FILL, MAX_MEAN_FILL, MAX_PLANNED_FILL, NodeModel},
    tenant::TenantModel,
};

/// The queries of a cached tenant count this many times, and those of an uncached one this many times
/// less. A change costs the download of a whole tenant, which noise must not cause.
const QUERY_RATE_HYSTERESIS: f64 = 2.0;

impl TenantModel<'_> {
    fn is_distributed(&self) -> bool {
        self.is_divided() || !self.shards.is_empty()
    }

    /// Returns the cache that all copies which queries read take together.
    fn sum_queried_cache(&self) -> f64 {
        let shards = self.shards.iter().map(|shard| shard.get_cache() * shard.holders.len() as f64);
        let reader_cache = self.readers.iter().map(|node| self.get_reader_demand(*node).cache);
        self.index_cache + self.payload_cache + shards.chain(reader_cache).sum::<f64>()
    }

    /// Returns the fraction of each node's cache that its roles take. It leaves the charges as they are.
    fn list_fills(&self, nodes: &mut [NodeModel]) -> Vec<f64> {
        let get_fill = |node: &NodeModel| node.get_fractions(node.used).cache;
        self.charge_nodes(nodes, -1.0);
        let other_fills = Vec::from_iter(nodes.iter().map(get_fill));
        self.charge_nodes(nodes, 1.0);
        nodes
            .iter()
            .zip(other_fills)
            .map(|(node, other_fill)| get_fill(node) - other_fill)
            .collect()
    }

    fn get_queries_per_byte(&self, cluster: &ClusterModel) -> f64 {
        let byte_count = self.sum_queried_cache() * cluster.mean_cache_bytes;
        f64::from(self.load.query_rate) / byte_count.max(1.0)
    }

    /// Returns its queries for each byte, adjusted in favour of its previous state.
    fn get_cache_weight(&self, cluster: &ClusterModel) -> f64 {
        let weight = self.get_queries_per_byte(cluster);
        match self.previous.uncached_rank {
            Some(_) => weight / QUERY_RATE_HYSTERESIS,
            None if !self.previous.is_distributed() => weight,
            // Its new owner has not measured its queries yet.
            None if self.load.is_recently_opened => f64::INFINITY,
            None => weight * QUERY_RATE_HYSTERESIS,
        }
    }
}

/// Sets the `uncached_rank` of the distributed `tenants` that do not fit. The nodes of `cluster` must
/// be charged for all of them.
pub(super) fn rank_uncached_tenants(tenants: &mut [TenantModel], cluster: &mut ClusterModel) {
    let queried_tenants = tenants.iter_mut().filter(|tenant| tenant.load.has_queries);
    let mut tenants = Vec::from_iter(queried_tenants);
    // The bits of positive numbers have the same order as the numbers.
    tenants.sort_by_cached_key(|tenant| Reverse(tenant.get_cache_weight(cluster).to_bits()));
    let node_count = cluster.nodes.len() as f64;
    let total_cache: f64 = tenants.iter().map(|tenant| tenant.sum_queried_cache()).sum();
    let mut used_cache = 0.0;
    // By node, the fill of the distributed tenants that have got space.
    let mut fills = vec![0.0; cluster.nodes.len()];
    for tenant in tenants {
        let (previous_rank, cache) = (tenant.previous.uncached_rank, tenant.sum_queried_cache());
        if tenant.is_distributed() {
            let scale = if previous_rank.is_some() { MAX_PLANNED_FILL / MAX_FILL } else { 1.0 };
            let max_cache = scale * MAX_FILL * node_count;
            let own_fills = tenant.list_fills(&mut cluster.nodes);
            // The rest of a cache is for uneven shares, and for what commits and checkpoints read.
            let fits_nodes = (fills.iter().zip(&own_fills)).all(|(fill, own_fill)| {
                *own_fill == 0.0 || fill + own_fill <= scale * MAX_MEAN_FILL
            });
            // While all tenants fit, moves relieve a single cache.
            if total_cache <= max_cache || (used_cache + cache <= max_cache && fits_nodes) {
                fills.iter_mut().zip(own_fills).for_each(|(fill, own_fill)| *fill += own_fill);
            } else {
                let rank = tenant.get_queries_per_byte(cluster).log2().max(i8::MIN.into());
                let is_close = |previous: &i8| (rank - f64::from(*previous)).abs() <= 1.0;
                tenant.uncached_rank = previous_rank.filter(is_close).or(Some(rank.round() as i8));
            }
        }
        if tenant.uncached_rank.is_none() {
            used_cache += cache;
        }
        if tenant.uncached_rank.is_some() != previous_rank.is_some() {
            tenant.reasons.push(ChangeReason::CacheFull);
        }
    }
}
