//! Decides how many standbys, readers and cache homes a tenant has, and which nodes they are.

use super::{
    load::Eligibility,
    model::{NodeModel, Resources},
    tenant::TenantModel,
};

/// A role stays with its node unless another one's price is lower by this much. A change costs a
/// download, and leaves the tenant without that role's cache meanwhile.
const ROLE_CHANGE_PRICE: f64 = 0.5;

/// A tenant loses a reader or a cache home only if it could grow by this factor without it.
const ROLE_COUNT_HYSTERESIS: f64 = 1.6;

/// A tenant that takes more of the mean cache than the first fraction has cache homes, each of
/// which holds at most the second. Smaller tenants are evened out by moves, and need no peer reads.
const MAX_UNDIVIDED_CACHE: f64 = 1.0 / 4.0;
const MAX_CACHE_PER_HOME: f64 = 1.0 / 16.0;

/// A node with a tenant's index is not its home if both together would exceed this fill. The rest
/// is for merges, and for shares that the hash makes larger than the mean.
const MAX_INDEX_AND_SHARE_FILL: f64 = 0.7;

/// A tenant has enough readers to take at most this fraction of its owner's CPU.
const MAX_OWNER_CPU: f64 = 0.5;

/// A reader applies all the tenant's records, so queries of less than this are not divided further.
const MIN_DIVIDED_QUERY_CPU: f64 = 0.25;

/// A node accepts another tenant's index up to the first fill of its cache with indexes, and keeps
/// it up to the second.
const MAX_NEW_INDEX_FILL: f64 = 0.75;
const MAX_KEPT_INDEX_FILL: f64 = 0.85;

/// Revises all roles but the owner's.
pub(super) fn assign_roles(tenants: &mut [TenantModel], nodes: &mut [NodeModel]) {
    // New tenants are placed largest first, so that the smaller ones fill the gaps.
    tenants.sort_by_cached_key(|tenant| {
        let is_new = tenant.standby.is_none() && tenant.cache_homes.is_empty();
        let new_bytes = is_new.then_some(tenant.load.index_bytes + tenant.load.payload_bytes);
        (std::cmp::Reverse(new_bytes), tenant.hash_name())
    });
    let mut standby_counts = StandbyCounts::new(tenants, nodes.len());
    for tenant in tenants {
        tenant.charge_nodes(nodes, -1.0);
        assign_cache_homes(tenant, nodes);
        assign_standby(tenant, nodes, &mut standby_counts);
        assign_readers(tenant, nodes);
        tenant.charge_nodes(nodes, 1.0);
    }
}

fn assign_cache_homes(tenant: &mut TenantModel, nodes: &[NodeModel]) {
    let margin = if tenant.cache_homes.is_empty() { 1.0 } else { ROLE_COUNT_HYSTERESIS };
    let is_divided = (tenant.index + tenant.payload).cache * margin > MAX_UNDIVIDED_CACHE;
    let index_nodes = [&[tenant.owner], tenant.standby.as_slice(), &tenant.readers].concat();
    let other_count = (0..nodes.len()).filter(|node| !index_nodes.contains(node)).count();
    let fill = tenant.index.cache + tenant.payload.cache / nodes.len() as f64;
    let fill_margin = if tenant.cache_homes.contains(&tenant.owner) { 1.0 } else { margin };
    let excludes_index_nodes = other_count > 1
        && fill * fill_margin
            > MAX_INDEX_AND_SHARE_FILL.max(tenant.payload.cache / other_count as f64);
    let count = count_nodes(tenant.payload.cache / MAX_CACHE_PER_HOME, tenant.cache_homes.len())
        .min(if excludes_index_nodes { other_count } else { nodes.len() });
    let count = if is_divided && count > 1 { count } else { 0 };
    let share = tenant.payload * (1.0 / count as f64);
    let find_price = |node: usize| {
        let has_index = node == tenant.owner || tenant.standby == Some(node);
        let demand = if has_index { share + tenant.index } else { share };
        (!excludes_index_nodes || !index_nodes.contains(&node))
            .then(|| nodes[node].get_cache_fill(demand) + nodes[node].get_cache_price(demand))
    };
    tenant.cache_homes = choose_nodes(nodes, count, &tenant.cache_homes, find_price);
}

/// Counts, for each owner, its tenants that need a standby and the ones that each node has.
struct StandbyCounts {
    totals: Vec<u32>,
    by_node: Vec<Vec<u32>>,
}

impl StandbyCounts {
    fn new(tenants: &[TenantModel], node_count: usize) -> Self {
        let totals = vec![0; node_count];
        let mut counts = Self { by_node: vec![totals.clone(); node_count], totals };
        for tenant in tenants.iter().filter(|tenant| tenant.load.has_queries) {
            counts.totals[tenant.owner] += 1;
            tenant.standby.inspect(|standby| counts.by_node[tenant.owner][*standby] += 1);
        }
        counts
    }
}

/// The price rises with the node's share of the same owner's tenants, so that the failure of an
/// owner adds about the same load to every other node.
fn assign_standby(tenant: &mut TenantModel, nodes: &[NodeModel], counts: &mut StandbyCounts) {
    if !tenant.load.has_queries {
        tenant.standby = None;
        return;
    }
    let even_count = (f64::from(counts.totals[tenant.owner]) / nodes.len() as f64).max(1.0);
    let counts = &mut counts.by_node[tenant.owner];
    tenant.standby.inspect(|standby| counts[*standby] -= 1);
    let demand = Resources { cpu: tenant.get_owner_demand().cpu, ..tenant.index };
    let find_price = |node: usize| {
        let price = find_replica_price(tenant, nodes, node, demand)?;
        Some(price + f64::from(counts[node]) / even_count)
    };
    tenant.standby = choose_nodes(nodes, 1, tenant.standby.as_slice(), find_price).pop();
    tenant.standby.inspect(|standby| counts[*standby] += 1);
}

fn assign_readers(tenant: &mut TenantModel, nodes: &[NodeModel]) {
    let max_query_cpu = (MAX_OWNER_CPU - tenant.write_cpu).max(MIN_DIVIDED_QUERY_CPU);
    let present_count = 1 + tenant.readers.len();
    let min_count = if tenant.load.is_recently_opened { present_count } else { 1 };
    let count = count_nodes(tenant.query_cpu / max_query_cpu, present_count).max(min_count);
    let share = Resources { cpu: tenant.query_cpu / count as f64, ..tenant.get_query_cache() };
    let find_price = |node: usize| match tenant.standby == Some(node) {
        true => Some(f64::NEG_INFINITY),
        false => find_replica_price(tenant, nodes, node, share),
    };
    tenant.readers = choose_nodes(nodes, count - 1, &tenant.readers, find_price);
}

/// Returns the price on `node` of `demand`, or `None` if the node is the tenant's owner or the
/// index does not fit.
fn find_replica_price(
    tenant: &TenantModel,
    nodes: &[NodeModel],
    node: usize,
    demand: Resources,
) -> Option<f64> {
    let has_index = tenant.standby == Some(node) || tenant.readers.contains(&node);
    let max_fill = if has_index { MAX_KEPT_INDEX_FILL } else { MAX_NEW_INDEX_FILL };
    let model = &nodes[node];
    (node != tenant.owner && (model.used + tenant.index).index <= max_fill * model.capacity.index)
        .then(|| model.get_cpu_price(demand) + model.get_cache_price(demand))
}

/// Returns the number of nodes for `demand`, which is in units of what one node should get.
fn count_nodes(demand: f64, present_count: usize) -> usize {
    present_count.clamp(demand.ceil() as usize, (demand * ROLE_COUNT_HYSTERESIS).ceil() as usize)
}

/// Returns the `count` cheapest nodes for a role that `incumbents` have now, or all that can have it.
fn choose_nodes(
    nodes: &[NodeModel],
    count: usize,
    incumbents: &[usize],
    find_price: impl Fn(usize) -> Option<f64>,
) -> Vec<usize> {
    if count == 0 {
        return Vec::new();
    }
    let find_candidate = |node: usize| match incumbents.contains(&node) {
        true => Some((find_price(node)? - ROLE_CHANGE_PRICE, node)),
        false if nodes[node].eligibility == Eligibility::AllRoles => {
            Some((find_price(node)?, node))
        }
        false => None,
    };
    let mut candidates: Vec<_> = (0..nodes.len()).filter_map(find_candidate).collect();
    if count < candidates.len() {
        candidates.select_nth_unstable_by(count - 1, |left, right| left.0.total_cmp(&right.0));
    }
    candidates.into_iter().take(count).map(|(_, node)| node).collect()
}
