//! Decides how many readers and cache homes a tenant has, and which nodes they are.
//!
//! Few tenants have these roles, so each is priced on every node. The number of readers follows the
//! recent CPU time of the tenant's queries. Prices use the averages over minutes, and a node keeps
//! its role unless another one is much cheaper, as a new node is.

use super::{
    ChangeReason,
    model::{ClusterModel, MAX_FILL, MAX_MEAN_FILL, MAX_PLANNED_FILL, NodeModel, Resources},
    moves::MAX_PLANNED_UTILIZATION,
    shards::assign_shards,
    standbys::StandbyPlanner,
    tenant::{CpuDemand, LargeObject, TenantModel},
};

/// A role stays with its node unless another one's price is lower by this much. A change costs a
/// download, and leaves the tenant without that role's cache meanwhile.
const ROLE_CHANGE_PRICE: f64 = 0.5;

/// A starved node keeps its readers, but gets a new one only if the others are much busier.
const STARVATION_PRICE: f64 = 2.0;

/// A node with this price gets the role before all others, in whichever zone it is.
const REQUIRED_NODE_PRICE: f64 = f64::NEG_INFINITY;

/// A tenant loses a reader or a cache home only if it could grow by this factor without it.
pub(super) const ROLE_COUNT_HYSTERESIS: f64 = 1.6;

/// A tenant gets further cache homes only after their shares have grown by this factor.
const MAX_SHARE_GROWTH: f64 = 1.5;

/// A tenant that takes more of the mean cache than the first fraction has cache homes, each of
/// which gets at most the second. Smaller tenants are evened out by moves, and need no peer reads.
const MAX_UNDIVIDED_CACHE: f64 = 1.0 / 4.0;
const MAX_CACHE_PER_HOME: f64 = 1.0 / 16.0;

/// A node with a tenant's index is not its home if both together would exceed this fill. The rest
/// is for merges, and for shares that the hash makes larger than the mean.
const MAX_INDEX_AND_SHARE_FILL: f64 = 0.7;

/// A large object changes its home only if the new one is then emptier than the old one was by this
/// much. Both fills count only the roles that no move of a small tenant frees.
const MIN_OBJECT_MOVE_GAIN: f64 = 0.2;

/// A tenant has enough readers to take at most this fraction of its owner's CPU.
const MAX_OWNER_CPU: f64 = 0.5;

/// A reader applies all the tenant's records, so queries of less than this are not divided further.
const MIN_DIVIDED_QUERY_CPU: f64 = 0.25;

/// A tenant that takes more of the mean cache has two readers, so that one is left after a failure.
const MIN_TWO_READER_CACHE: f64 = 0.75;

/// Only this many readers of a tenant may take the cache space that a failed node's tenants need.
const ESSENTIAL_READER_COUNT: usize = 2;

/// A reader that no CPU time requires stays until the roles exceed all caches together.
const MAX_PRECAUTION_FILL: f64 = 1.0;

/// Revises all roles but the owner's.
pub(super) fn assign_roles(tenants: &mut [TenantModel], cluster: &mut ClusterModel) {
    // The largest tenants get the budget first, and the smaller ones fill the gaps.
    tenants.sort_by_cached_key(|tenant| {
        let is_placed_by_size = tenant.standby.is_none() || tenant.reader_count > 0;
        (std::cmp::Reverse(is_placed_by_size.then(|| tenant.get_total_bytes())), tenant.hash_name())
    });
    let mut standbys = StandbyPlanner::new(tenants, cluster);
    for tenant in tenants {
        tenant.charge_nodes(&mut cluster.nodes, -1.0);
        if !tenant.needs_standby() {
            tenant.reasons.extend(tenant.standby.take().map(|_| ChangeReason::Queries));
        } else if tenant.reader_count > 0 || tenant.needs_cache_homes() {
            assign_standby_reader(tenant, cluster);
        } else {
            standbys.assign_standby(tenant, cluster);
        }
        assign_shards(tenant, cluster);
        assign_cache_homes(tenant, cluster);
        assign_readers(tenant, cluster);
        tenant.charge_nodes(&mut cluster.nodes, 1.0);
    }
}

/// Returns the number of readers that the CPU time of the tenant's queries needs. Queries that wait
/// for the bucket or for a core use none, so cold or idle readers never lead to more.
pub(super) fn count_readers(tenant: &TenantModel) -> usize {
    let CpuDemand { write, query } = tenant.recent_cpu;
    let node_demand = match tenant.is_divided() {
        // Each copy of a large index takes much space, so it gets as much work as an owner.
        true => (write.min(MAX_OWNER_CPU) + query) / MAX_OWNER_CPU,
        false => query / (MAX_OWNER_CPU - write).max(MIN_DIVIDED_QUERY_CPU),
    };
    let count = count_nodes(node_demand, 1 + tenant.previous.readers.len());
    let max_count = if tenant.is_divided() { (node_demand + 0.5).ceil() as usize } else { count };
    count.min(max_count).saturating_sub(1)
}

/// Returns whether the queries of a tenant with readers take nearly all that other tenants leave of its
/// nodes, while the cluster has CPU time to spare. A node's fair queue gives its whole shortage to such a
/// tenant, whose CPU time then falls although its demand does not.
pub(super) fn lacks_query_capacity(tenant: &TenantModel, cluster: &ClusterModel) -> bool {
    let CpuDemand { write, query } = tenant.recent_cpu;
    if tenant.readers.is_empty() || query <= write {
        return false;
    }
    let get_idle_cpu = |node: usize| cluster.nodes[node].idle_cpu;
    let other_readers = tenant.readers.iter().copied().filter(|node| *node != tenant.owner);
    let own_idle_cpu: f64 = other_readers.chain([tenant.owner]).map(get_idle_cpu).sum();
    query > MAX_PLANNED_UTILIZATION * (query + own_idle_cpu)
        && (0..cluster.nodes.len()).map(get_idle_cpu).sum::<f64>() > query
        && query / tenant.readers.len() as f64 > MIN_DIVIDED_QUERY_CPU / 2.0
}

/// Returns the number of readers that are ready before the tenant's queries come, if the caches have space.
pub(super) fn count_min_readers(tenant: &TenantModel) -> usize {
    match tenant.index_cache + tenant.payload_cache {
        _ if !tenant.is_divided() => 0,
        ..MIN_TWO_READER_CACHE => 1,
        _ => 2,
    }
}

impl TenantModel<'_> {
    pub(super) fn needs_standby(&self) -> bool {
        self.load.has_queries || self.needs_cache_homes()
    }

    fn needs_cache_homes(&self) -> bool {
        let margin = if self.is_divided() { ROLE_COUNT_HYSTERESIS } else { 1.0 };
        (self.index_cache + self.payload_cache) * margin > MAX_UNDIVIDED_CACHE
    }
}

fn assign_cache_homes(tenant: &mut TenantModel, cluster: &mut ClusterModel) {
    let (node_count, present_count) = (cluster.nodes.len(), tenant.previous.cache_homes.len());
    if present_count == 0 && !tenant.needs_cache_homes() {
        return;
    }
    let index_nodes =
        [&[tenant.planned_owner], tenant.standby.as_slice(), &tenant.readers].concat();
    let other_count = (0..node_count).filter(|node| !index_nodes.contains(node)).count();
    let fill = tenant.index_cache + tenant.payload_cache / node_count as f64;
    let fill_margin =
        match tenant.is_divided() && !tenant.cache_homes.contains(&tenant.planned_owner) {
            true => ROLE_COUNT_HYSTERESIS,
            false => 1.0,
        };
    let excludes_index_nodes = other_count > 1
        && fill * fill_margin
            > MAX_INDEX_AND_SHARE_FILL.max(tenant.payload_cache / other_count as f64);
    let home_demand = tenant.payload_cache / MAX_CACHE_PER_HOME;
    let count = match tenant.needs_cache_homes() {
        _ if present_count > 0 && !cluster.can_rebalance() => present_count,
        true if (present_count as f64..=present_count as f64 * MAX_SHARE_GROWTH)
            .contains(&home_demand) =>
        {
            present_count
        }
        true => count_nodes(home_demand, present_count),
        false => 0,
    };
    let count = count.min(if excludes_index_nodes { other_count } else { node_count });
    let count = if count > 1 { count } else { 0 };
    let share = tenant.payload_cache / count as f64;
    let find_price = |node: usize, model: &NodeModel| {
        let has_index = index_nodes.contains(&node);
        let cache = if has_index { share + tenant.index_cache } else { share };
        (!excludes_index_nodes || !has_index)
            .then(|| model.get_utilization(Resources::from_cache(cache)).cache)
    };
    let homes = choose_nodes(cluster, count, &tenant.cache_homes, share, None, find_price);
    tenant.reasons.extend(find_reason(
        &homes,
        &tenant.cache_homes,
        present_count,
        ChangeReason::Size,
    ));
    tenant.cache_homes = homes;
    assign_large_objects(tenant, cluster);
}

/// Evens out the cache homes' shares of the large objects. An object starts at the home that its hash selects.
fn assign_large_objects(tenant: &mut TenantModel, cluster: &mut ClusterModel) {
    if tenant.cache_homes.is_empty() {
        tenant.large_objects.clear();
    }
    for index in 0..tenant.large_objects.len() {
        let LargeObject { cache, home, .. } = tenant.large_objects[index];
        let get_fill = |node: usize| {
            let own_objects = tenant.large_objects.iter().filter(|object| object.home == node);
            let own_cache: f64 = own_objects.map(|object| object.cache).sum();
            let cache = if node == home { own_cache } else { own_cache + cache };
            let model = &cluster.nodes[node];
            model.get_fractions(model.fixed + Resources::from_cache(cache)).cache
        };
        let homes = tenant.cache_homes.iter().copied();
        let target = (homes.filter(|node| cluster.nodes[*node].accepts_roles))
            .min_by(|left, right| get_fill(*left).total_cmp(&get_fill(*right)))
            .unwrap_or(tenant.cache_homes[0]);
        if !tenant.cache_homes.contains(&home)
            || get_fill(home) - get_fill(target) > MIN_OBJECT_MOVE_GAIN
        {
            tenant.large_objects[index].home = target;
            cluster.budget.record_download(target, cache);
            tenant.reasons.push(ChangeReason::CacheFull);
        }
    }
}

/// Chooses the standby of a tenant with readers, which is one of them.
fn assign_standby_reader(tenant: &mut TenantModel, cluster: &mut ClusterModel) {
    let demand = Resources { cache: tenant.index_cache, ..tenant.get_owner_demand() };
    let find_price = |node: usize, model: &NodeModel| match node {
        _ if node == tenant.planned_owner => None,
        _ => find_reader_price(model, demand, tenant.readers.contains(&node)),
    };
    // A lost standby is replaced by a reader, which has the index already.
    let incumbents =
        if tenant.standby.is_some() { tenant.standby.as_slice() } else { &tenant.readers };
    let standby = choose_nodes(
        cluster,
        1,
        incumbents,
        tenant.index_cache,
        Some(tenant.planned_owner),
        find_price,
    );
    let previous_count = tenant.previous.standby.iter().count();
    tenant.reasons.extend(find_reason(
        &standby,
        tenant.standby.as_slice(),
        previous_count,
        ChangeReason::Queries,
    ));
    tenant.standby = standby.first().copied();
}

fn assign_readers(tenant: &mut TenantModel, cluster: &mut ClusterModel) {
    let (present_count, mut count) = (tenant.previous.readers.len(), tenant.reader_count);
    if !cluster.budget.has_remainder() {
        count = count.min(present_count);
    }
    let demand = tenant.divide_demand(count)[1];
    // More readers than fit would evict what queries read, and so exhaust the bucket's read limit.
    let get_cache = |count| tenant.index_cache + tenant.payload_cache + count as f64 * demand.cache;
    let get_max_fill =
        |count| if count <= ESSENTIAL_READER_COUNT { MAX_PLANNED_FILL } else { MAX_MEAN_FILL };
    while count > tenant.readers.len()
        && cluster.get_mean_fill(get_cache(count)) > get_max_fill(count)
    {
        count -= 1;
    }
    // The standby of a divided tenant is a reader, unless the tenant has shards.
    let has_standby_reader = tenant.is_divided() && tenant.standby.is_some() && !tenant.is_sharded;
    count = count.max(usize::from(has_standby_reader));
    // A reader that no CPU time requires is a precaution, and yields its space to what queries read.
    let required_count = match tenant.load.is_recently_opened {
        true => present_count,
        false => count_readers(tenant),
    };
    while count > required_count
        && cluster.get_mean_fill(get_cache(count))
            > if count > present_count { MAX_FILL } else { MAX_PRECAUTION_FILL }
    {
        count -= 1;
    }
    let find_price = |node: usize, model: &NodeModel| match node {
        _ if node == tenant.planned_owner => None,
        _ if tenant.standby == Some(node) => Some(REQUIRED_NODE_PRICE),
        _ => find_reader_price(model, demand, tenant.readers.contains(&node)),
    };
    let readers = choose_nodes(
        cluster,
        count,
        &tenant.readers,
        demand.cache,
        Some(tenant.planned_owner),
        find_price,
    );
    tenant.reasons.extend(find_reason(
        &readers,
        &tenant.readers,
        present_count,
        ChangeReason::Queries,
    ));
    tenant.readers = readers;
}

/// Returns the price of `demand` on a node, or `None` if it would not fit even after the small
/// tenants have moved away. Those count for little, since they will.
fn find_reader_price(model: &NodeModel, demand: Resources, is_incumbent: bool) -> Option<f64> {
    let (used, fixed) = (model.get_utilization(demand), model.get_fractions(model.fixed + demand));
    let starvation_price = if model.is_starved && !is_incumbent { STARVATION_PRICE } else { 0.0 };
    (is_incumbent || fixed.cache <= MAX_PLANNED_FILL).then_some(
        (used.cpu + used.cache) / 2.0 + 2.0 * (fixed.cpu + fixed.cache) + starvation_price,
    )
}

/// Returns the number of nodes for `demand`, which is in units of what one node should get.
fn count_nodes(demand: f64, present_count: usize) -> usize {
    present_count.clamp(demand.ceil() as usize, (demand * ROLE_COUNT_HYSTERESIS).ceil() as usize)
}

/// Returns the `count` cheapest nodes for a role that `incumbents` have now, or all that can have
/// it. Each new one spends `cache` from the budget, without which no incumbent is replaced.
///
/// If the role is a replica of `owner`, zones count before prices for the first
/// [`ESSENTIAL_READER_COUNT`] nodes: each avoids the zone of `owner`, and then that of the other one.
pub(super) fn choose_nodes(
    cluster: &mut ClusterModel,
    count: usize,
    incumbents: &[usize],
    cache: f64,
    owner: Option<usize>,
    find_price: impl Fn(usize, &NodeModel) -> Option<f64>,
) -> Vec<usize> {
    if count == 0 {
        return Vec::new();
    }
    let has_budget = cluster.can_rebalance();
    let find_candidate = |(node, model): (usize, &NodeModel)| match incumbents.contains(&node) {
        true => Some((false, find_price(node, model)? - ROLE_CHANGE_PRICE, node)),
        false if model.accepts_roles => Some((!has_budget, find_price(node, model)?, node)),
        false => None,
    };
    let mut candidates: Vec<_> =
        cluster.nodes.iter().enumerate().filter_map(find_candidate).collect();
    candidates.sort_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
    let mut nodes = Vec::new();
    while let Some(owner) = owner
        && nodes.len() < count.min(ESSENTIAL_READER_COUNT)
        && let Some(index) = (0..candidates.len()).min_by_key(|index| {
            let (lacks_budget, price, node) = candidates[*index];
            let has_same_zone =
                |other: &usize| cluster.nodes[node].has_same_zone(&cluster.nodes[*other]);
            (
                lacks_budget,
                price > REQUIRED_NODE_PRICE,
                has_same_zone(&owner),
                nodes.iter().any(has_same_zone),
            )
        })
    {
        nodes.push(candidates.remove(index).2);
    }
    nodes.extend(candidates.into_iter().take(count - nodes.len()).map(|(_, _, node)| node));
    for node in nodes.iter().filter(|node| !incumbents.contains(node)) {
        cluster.budget.record_download(*node, cache);
    }
    nodes
}

/// Returns why a role that had `previous_count` hosts, of which `incumbents` are left, now has `nodes`.
fn find_reason(
    nodes: &[usize],
    incumbents: &[usize],
    previous_count: usize,
    count_reason: ChangeReason,
) -> Option<ChangeReason> {
    if incumbents.len() < previous_count {
        // `restore_roles` has recorded the lost host.
        None
    } else if nodes.len() != previous_count {
        Some(count_reason)
    } else {
        nodes.iter().any(|node| !incumbents.contains(node)).then_some(ChangeReason::RoleImbalance)
    }
}
