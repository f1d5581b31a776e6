//! Decides which tenants change their owner.
//!
//! Moves start at one imbalance and go on to a much smaller one, so that the noise of a steady load
//! starts no further move. Only an overloaded node sheds tenants without the download budget.

use std::cmp::Reverse;

use super::{
    ChangeReason,
    model::{ClusterModel, MAX_MEAN_FILL, MAX_PLANNED_FILL, NodeModel},
    tenant::TenantModel,
};

/// The imbalance that justifies a move.
#[derive(Clone, Copy)]
struct Tolerance {
    /// The difference of the two nodes' CPU utilizations.
    cpu: f64,
    /// The fill of the source's cache.
    fill: f64,
    /// The fill that the target's cache may reach.
    target_fill: f64,
    needs_budget: bool,
    is_first_move: bool,
}

/// A lack of CPU time refuses queries, while a small lack of cache space only delays some.
const OVERLOAD_TOLERANCE: Tolerance = Tolerance {
    cpu: 0.25,
    fill: f64::INFINITY,
    target_fill: 1.0,
    needs_budget: false,
    is_first_move: true,
};
const START_TOLERANCE: Tolerance =
    Tolerance { cpu: 0.2, fill: 0.92, is_first_move: true, ..STOP_TOLERANCE };
const STOP_TOLERANCE: Tolerance = Tolerance {
    cpu: 0.1,
    fill: MAX_PLANNED_FILL,
    target_fill: MAX_PLANNED_FILL,
    needs_budget: true,
    is_first_move: false,
};

/// A node with less planned CPU utilization is not overloaded, however idle another one is.
pub const MIN_OVERLOAD_UTILIZATION: f64 = 0.8;

/// A full cache moves no tenant to a node whose CPU utilization would exceed this. At
/// [`MIN_OVERLOAD_UTILIZATION`], the tenant would come back.
const MAX_TARGET_UTILIZATION: f64 = 0.68;

/// Unless it is overloaded, a node starts to shed tenants only if it is this many times as busy as
/// another. The speed of a virtual machine varies too much for a closer balance to last.
const MAX_HARMLESS_RATIO: f64 = 1.7;

/// A node is the target of further moves while it has less than this fraction of the mean cache to
/// download, which takes it about 15 s.
const MAX_PENDING_DOWNLOAD: f64 = 0.08;

/// A tenant above either of these delays many requests at once, and moves only as a last resort.
const MAX_SMALL_TENANT_CPU: f64 = 0.04;
const MAX_SMALL_TENANT_BYTES: u64 = 512 << 20;

/// A node that has returned gets tenants for this fraction of its CPU in each round. With its cold
/// memory, they take about twice their usual CPU time at first.
const RETURN_CPU_PER_ROUND: f64 = 0.08;

/// Defers the returns that exceed [`RETURN_CPU_PER_ROUND`].
pub(super) fn pace_returns(tenants: &mut [TenantModel], nodes: &[NodeModel]) {
    let mut budgets =
        Vec::from_iter(nodes.iter().map(|node| RETURN_CPU_PER_ROUND * node.capacity.cpu));
    for tenant in tenants {
        if tenant.can_move(nodes) && !tenant.previous.is_moving {
            let budget = &mut budgets[tenant.planned_owner];
            tenant.is_return_deferred = *budget <= 0.0;
            *budget -= tenant.write_cpu + tenant.query_cpu;
        }
    }
}

pub(super) fn plan_moves(tenants: &mut [TenantModel], cluster: &mut ClusterModel) {
    let fill_scale = (cluster.get_mean_fill(0.0) / MAX_MEAN_FILL).max(1.0);
    let mut planner = MovePlanner { cluster, fill_scale };
    let mut candidates: Vec<_> = (tenants.iter_mut())
        .filter(|tenant| tenant.load.is_movable && !tenant.load.is_recently_opened)
        .filter(|tenant| tenant.owner == tenant.planned_owner)
        .collect();
    // One node's imbalance must not apply the narrower tolerance to all others.
    let mut is_source = vec![false; planner.cluster.nodes.len()];
    for tenant in &candidates {
        let has_move = |tolerance| planner.find_move(tenant, tolerance).is_some();
        is_source[tenant.owner] =
            is_source[tenant.owner] || has_move(OVERLOAD_TOLERANCE) || has_move(START_TOLERANCE);
    }
    candidates.retain(|tenant| is_source[tenant.owner]);
    candidates.sort_by_cached_key(|tenant| {
        let (cpu, byte_count) = (tenant.get_owner_demand().cpu, tenant.get_total_bytes());
        let is_small = cpu <= MAX_SMALL_TENANT_CPU && byte_count <= MAX_SMALL_TENANT_BYTES;
        // The busiest tenants end an overload with the fewest handovers.
        let owner = &planner.cluster.nodes[tenant.owner];
        let is_overloaded = owner.get_fractions(owner.used).cpu > MAX_TARGET_UTILIZATION;
        let urgency = Reverse(is_overloaded.then_some(cpu.to_bits()));
        ((!is_small).then_some(byte_count), urgency, tenant.hash_name())
    });
    // The worst imbalances get the download budget first.
    for tolerance in [OVERLOAD_TOLERANCE, START_TOLERANCE, STOP_TOLERANCE] {
        candidates.retain_mut(|tenant| !planner.try_move(tenant, tolerance));
    }
}

struct MovePlanner<'a> {
    cluster: &'a mut ClusterModel,
    fill_scale: f64,
}

impl MovePlanner<'_> {
    /// Returns the least utilized node that the tenant fits, if its owner exceeds `tolerance`.
    fn find_move(
        &self,
        tenant: &TenantModel,
        tolerance: Tolerance,
    ) -> Option<(usize, ChangeReason)> {
        let (nodes, demand) = (&self.cluster.nodes, tenant.get_owner_demand());
        // A tenant with readers fits no full node, so it ignores the small tenants, which then leave.
        let get_utilization = |node: usize, factor: f64| {
            let model = &nodes[node];
            let load = if tenant.readers.is_empty() { model.used } else { model.fixed };
            model.get_fractions(load + demand * factor)
        };
        let source_utilization = get_utilization(tenant.owner, 0.0);
        let is_allowed = match tolerance.needs_budget {
            true => self.cluster.has_download_budget(),
            false => source_utilization.cpu > MIN_OVERLOAD_UTILIZATION,
        };
        let find_utilization = |node: usize| {
            let utilization = get_utilization(node, 1.0);
            // An owner in the zone of its standby needs another standby, which is a second download.
            let displaces_standby = (tenant.standby).is_some_and(|standby| {
                standby != node && nodes[standby].has_same_zone(&nodes[node])
            }) && !nodes[tenant.owner].has_same_zone(&nodes[node]);
            let is_candidate = node != tenant.owner
                && !(displaces_standby && tolerance.needs_budget)
                && nodes[node].accepts_roles
                && !nodes[node].is_cold
                && nodes[node].pending_download < MAX_PENDING_DOWNLOAD
                && !tenant.readers.contains(&node)
                && utilization.cache <= tolerance.target_fill * self.fill_scale;
            is_candidate.then_some((utilization.cpu, nodes[node].get_utilization(demand).cpu, node))
        };
        let (target_utilization, _, target) = (0..nodes.len())
            .filter(|_| is_allowed)
            .filter_map(find_utilization)
            .min_by(|left, right| left.0.total_cmp(&right.0).then(left.1.total_cmp(&right.1)))?;
        // Comparing the nodes half way through the move makes each move lower the sum of squares.
        let difference = get_utilization(tenant.owner, -0.5).cpu - get_utilization(target, 0.5).cpu;
        let fill = source_utilization.cache / self.fill_scale;
        if fill > tolerance.fill
            && demand.cache > 0.0
            && target_utilization <= MAX_TARGET_UTILIZATION
        {
            Some((target, ChangeReason::CacheFull))
        } else {
            let is_harmless = tolerance.is_first_move
                && source_utilization.cpu < MIN_OVERLOAD_UTILIZATION
                && source_utilization.cpu < MAX_HARMLESS_RATIO * get_utilization(target, 0.0).cpu;
            (difference > tolerance.cpu && !is_harmless)
                .then_some((target, ChangeReason::CpuImbalance))
        }
    }

    fn try_move(&mut self, tenant: &mut TenantModel, tolerance: Tolerance) -> bool {
        let Some((target, reason)) = self.find_move(tenant, tolerance) else { return false };
        self.cluster.record_download(target, tenant.get_owner_demand().cache);
        tenant.charge_nodes(&mut self.cluster.nodes, -1.0);
        tenant.set_planned_owner(target, Some(tenant.owner));
        tenant.charge_nodes(&mut self.cluster.nodes, 1.0);
        tenant.reasons.push(reason);
        true
    }
}
