//! Divides the runs of a tenant whose index exceeds one cache into shards, and chooses their holders.
//!
//! The owner reports the tenant's large runs once its index is above [`get_index_limit`]. A run stays
//! in its shard until a merge replaces it, and a new run goes to the smallest shard, so merges keep
//! the shards even. A run that changes its shard is cold on both holders, so that happens only if one
//! shard is much larger than the mean, as after nodes were added.
//!
//! Merges keep the runs of a large tenant small enough for a shard. A larger run, as after the caches
//! were reduced, is reported as its objects, which go to several shards. The holders of its first object
//! search it, and read the other blocks from the other holders.
//!
//! A shard has two holders, in different zones if possible. The first keeps its role until its host is
//! lost. Only the second is replaced for balance, so one of the two always has the index.

use std::collections::BTreeMap;

use lantern_threshold::Threshold;

use super::{
    ChangeReason,
    model::{ClusterModel, NodeModel, Resources},
    roles::{ROLE_COUNT_HYSTERESIS, choose_nodes},
    tenant::TenantModel,
};
use crate::{HostId, ShardAssignment, parse_run_key};

/// An index above this fraction of its owner's cache is sharded. The rest of that cache is for the
/// outputs of merges and for other tenants.
const MAX_UNSHARDED_CACHE: f64 = 0.7;

/// A larger index is sharded whatever the cache, since one core would need about 20 ms for a search.
const MAX_UNSHARDED_INDEX_BYTES: Threshold = Threshold::new(16 << 30, 256..=2048);

/// A shard should have the first fraction of the limit. It may have up to the second if that spares
/// some nodes a second shard.
const PREFERRED_SHARD_FRACTION: f64 = 1.0 / 3.0;
const MAX_SHARD_FRACTION: f64 = 0.6;

/// The owner searches the runs whose index is below the limit divided by this number. They are
/// merged within seconds, and all of them together take less than a fifth of the limit.
const MIN_RUN_DIVISOR: u64 = 128;

/// A run whose index exceeds the limit divided by this number is divided by object.
const MAX_RUN_DIVISOR: u64 = 2;

/// A run leaves a shard that exceeds the mean by this factor.
const MAX_SHARD_RATIO: f64 = 1.5;

/// The price of a holder on the tenant's owner, where one mean shard has the price 1. It is far below the
/// price of a change, so that a takeover moves no holder, and the owner gets its share of the shards.
const OWNER_PRICE: f64 = 0.2;

/// Returns the bytes of index above which a tenant is sharded, on a node with `cache_bytes`.
fn get_index_limit(cache_bytes: f64) -> u64 {
    (MAX_UNSHARDED_INDEX_BYTES.get_value() as u64).min((MAX_UNSHARDED_CACHE * cache_bytes) as u64)
}

/// Returns the [`sharded_runs`](super::TenantLoad::sharded_runs) of a tenant with `index_bytes`, whose
/// owner has `cache_bytes`. `objects` has the key and the index bytes of each object of its runs.
pub fn select_sharded_runs<'a>(
    index_bytes: u64,
    cache_bytes: u64,
    is_sharded: bool,
    objects: impl Iterator<Item = (&'a str, u64)> + Clone,
) -> BTreeMap<String, u64> {
    let limit = get_index_limit(cache_bytes as f64);
    let margin = if is_sharded { ROLE_COUNT_HYSTERESIS } else { 1.0 };
    if index_bytes as f64 * margin <= limit as f64 {
        return BTreeMap::new();
    }
    let mut run_sizes = BTreeMap::<&str, u64>::new();
    for (key, byte_count) in objects.clone() {
        *run_sizes.entry(parse_run_key(key)).or_default() += byte_count;
    }
    let mut runs = BTreeMap::<String, u64>::new();
    for (key, byte_count) in objects {
        let run_key = parse_run_key(key);
        if run_sizes[run_key] >= limit / MIN_RUN_DIVISOR {
            // The holders of the first object search the run, also if that object has only payload.
            runs.entry(run_key.to_owned()).or_default();
            let is_divided = run_sizes[run_key] > limit / MAX_RUN_DIVISOR;
            *runs.entry(if is_divided { key } else { run_key }.to_owned()).or_default() +=
                byte_count;
        }
    }
    runs
}

/// A shard during planning. Nodes are indexes into [`ClusterModel::nodes`].
#[derive(Default)]
pub(super) struct ShardModel<'a> {
    pub holders: Vec<usize>,
    /// The index of each run as a fraction of the mean cache, by key.
    runs: BTreeMap<&'a str, f64>,
}

impl<'a> ShardModel<'a> {
    /// Keeps the holders of `shard` that are in `indexes`, and its runs that are in `sharded_runs`.
    pub fn restore(
        shard: &ShardAssignment,
        indexes: &BTreeMap<HostId, usize>,
        sharded_runs: &'a BTreeMap<String, u64>,
        mean_cache_bytes: f64,
    ) -> Self {
        let runs = shard.run_keys.iter().filter_map(|key| sharded_runs.get_key_value(key));
        Self {
            holders: shard.holders.iter().filter_map(|host| indexes.get(host).copied()).collect(),
            runs: runs.map(|(key, bytes)| (&**key, *bytes as f64 / mean_cache_bytes)).collect(),
        }
    }

    pub fn get_cache(&self) -> f64 {
        self.runs.values().fold(0.0, |sum, cache| sum + cache)
    }

    pub fn create_assignment(&self, nodes: &[NodeModel]) -> ShardAssignment {
        ShardAssignment {
            holders: self.holders.iter().map(|node| nodes[*node].host).collect(),
            run_keys: self.runs.keys().map(|key| (*key).to_owned()).collect(),
        }
    }
}

/// The nodes of `cluster` must not be charged for `tenant`.
pub(super) fn assign_shards(tenant: &mut TenantModel, cluster: &mut ClusterModel) {
    if tenant.is_sharded {
        divide_runs(tenant, cluster);
        assign_holders(tenant, cluster);
    }
    tenant.shards.retain(|shard| tenant.is_sharded && !shard.holders.is_empty());
    if tenant.shards.len() != tenant.previous.shards.len() {
        tenant.reasons.push(ChangeReason::Size);
    }
}

/// Returns the number of shards for an index of `limit_count` times the limit.
///
/// Cache homes have equal shares of the payload. So the nodes should hold equally many shards: at most
/// one each, or else two each. Otherwise the caches with one more shard would overflow first.
fn count_shards(limit_count: f64, node_count: usize) -> usize {
    let (preferred_count, pair_count) =
        ((limit_count / PREFERRED_SHARD_FRACTION).ceil() as usize, node_count / 2);
    match limit_count <= MAX_SHARD_FRACTION * pair_count as f64 {
        true => preferred_count.min(pair_count).max(1),
        false => node_count,
    }
}

fn divide_runs(tenant: &mut TenantModel, cluster: &mut ClusterModel) {
    let (runs, shards) = (&tenant.load.sharded_runs, &mut tenant.shards);
    let total_bytes = runs.values().sum::<u64>() as f64;
    let limit = get_index_limit(cluster.mean_cache_bytes).max(1) as f64;
    let count = count_shards(total_bytes / limit, cluster.nodes.len()).max(shards.len());
    shards.resize_with(count, ShardModel::default);
    let sort_by_size = |shards: &[ShardModel]| {
        let mut indexes = Vec::from_iter(0..shards.len());
        indexes.sort_by(|a, b| shards[*a].get_cache().total_cmp(&shards[*b].get_cache()));
        indexes
    };

    let mut new_runs = Vec::from_iter(runs.iter().map(|(key, bytes)| (key.as_str(), *bytes)));
    new_runs.retain(|(key, _)| shards.iter().all(|shard| !shard.runs.contains_key(key)));
    new_runs.sort_by_key(|(_, byte_count)| std::cmp::Reverse(*byte_count));
    for (key, byte_count) in &new_runs {
        let smallest = sort_by_size(shards)[0];
        shards[smallest].runs.insert(key, *byte_count as f64 / cluster.mean_cache_bytes);
    }

    let order = sort_by_size(shards);
    let (smallest, mean_cache) = (order[0], total_bytes / cluster.mean_cache_bytes / count as f64);
    // The largest run that leaves its shard no smaller than the one that gets it.
    let find_move = |&index: &usize| {
        let cache = shards[index].get_cache();
        let max_cache = (cache - shards[smallest].get_cache()) / 2.0;
        let runs = shards[index].runs.iter().filter(|(_, run_cache)| **run_cache <= max_cache);
        let (key, run_cache) = runs.max_by(|left, right| left.1.total_cmp(right.1))?;
        (cache > MAX_SHARD_RATIO * mean_cache).then_some((index, *key, *run_cache))
    };
    if new_runs.is_empty()
        && cluster.can_rebalance()
        && let Some((source, key, cache)) = order.iter().rev().find_map(find_move)
    {
        shards[source].runs.remove(key);
        shards[smallest].runs.insert(key, cache);
        shards[smallest]
            .holders
            .iter()
            .for_each(|node| cluster.budget.record_download(*node, cache));
        tenant.reasons.push(ChangeReason::CacheFull);
    }
    shards.retain(|shard| !shard.runs.is_empty());
}

fn assign_holders(tenant: &mut TenantModel, cluster: &mut ClusterModel) {
    let (shards, owner) = (&mut tenant.shards, tenant.planned_owner);
    let mean_cache = shards.iter().map(ShardModel::get_cache).sum::<f64>() / shards.len() as f64;
    let mut held_cache = vec![0.0; cluster.nodes.len()];
    for shard in &*shards {
        shard.holders.iter().for_each(|node| held_cache[*node] += shard.get_cache());
    }
    // Every shard gets its first holder before any gets its second, which is cached only if it fits.
    for rank in 0..2 {
        for shard in shards.iter_mut().filter(|shard| shard.holders.len() >= rank) {
            if rank == 0 && !shard.holders.is_empty() {
                continue;
            }
            let (cache, incumbents) = (shard.get_cache(), shard.holders.split_off(rank));
            incumbents.iter().for_each(|node| held_cache[*node] -= cache);
            let first = shard.holders.first().copied();
            let find_price = |node: usize, model: &NodeModel| {
                let fill = model.get_fractions(model.fixed + Resources::from_cache(cache)).cache;
                let owner_price = if node == owner { OWNER_PRICE } else { 0.0 };
                (Some(node) != first).then(|| held_cache[node] / mean_cache + fill + owner_price)
            };
            let nodes = choose_nodes(cluster, 1, &incumbents, cache, first, find_price);
            if !incumbents.is_empty() && nodes != incumbents {
                tenant.reasons.push(ChangeReason::RoleImbalance);
            }
            nodes.iter().for_each(|node| held_cache[*node] += cache);
            shard.holders.extend(nodes);
        }
    }
}
