//! Decides which tenants change their owner.
//!
//! Moves start at one imbalance and go on to a much smaller one, so that the noise of a steady load
//! starts no further move.

use super::{
    ChangeReason,
    model::{ClusterModel, MAX_PLANNED_FILL, Resources},
    tenant::TenantModel,
};

/// The imbalance that justifies a move.
#[derive(Clone, Copy)]
struct Tolerance {
    /// The difference of the two nodes' CPU utilizations.
    cpu: f64,
    /// The fill of the source's cache.
    fill: f64,
}

const START_TOLERANCE: Tolerance = Tolerance { cpu: 0.2, fill: 0.89 };
const STOP_TOLERANCE: Tolerance = Tolerance { cpu: 0.08, fill: MAX_PLANNED_FILL };

/// If the data exceeds this fill of all caches, they count as correspondingly larger. The excess
/// is then spread evenly, with the usual tolerance.
const MAX_MEAN_FILL: f64 = 0.78;

/// A full cache moves no tenant to a node whose CPU utilization would exceed this.
const MAX_TARGET_UTILIZATION: f64 = 0.75;

/// A node is the target of further moves while it has less than this fraction of the mean cache to
/// download, which takes it about 15 s.
const MAX_PENDING_DOWNLOAD: f64 = 0.08;

/// A tenant above either of these delays many requests at once, and moves only as a last resort.
const MAX_SMALL_TENANT_CPU: f64 = 0.04;
const MAX_SMALL_TENANT_BYTES: u64 = 512 << 20;

pub(super) fn plan_moves(tenants: &mut [TenantModel], cluster: &mut ClusterModel) {
    let fill_scale = (cluster.get_mean_fill(0.0) / MAX_MEAN_FILL).max(1.0);
    let mut planner = MovePlanner { cluster, fill_scale };
    let mut candidates: Vec<_> = (tenants.iter_mut())
        .filter(|tenant| tenant.load.is_movable && !tenant.load.is_recently_opened)
        .filter(|tenant| tenant.owner == tenant.planned_owner)
        .collect();
    if !candidates.iter().any(|tenant| planner.find_move(tenant, START_TOLERANCE).is_some()) {
        return;
    }
    candidates.sort_by_cached_key(|tenant| {
        let is_small = tenant.get_owner_demand().cpu <= MAX_SMALL_TENANT_CPU
            && tenant.get_total_bytes() <= MAX_SMALL_TENANT_BYTES;
        ((!is_small).then(|| tenant.get_total_bytes()), tenant.hash_name())
    });
    // The worst imbalances get the download budget first.
    for tolerance in [START_TOLERANCE, STOP_TOLERANCE] {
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
        let find_utilization = |node: usize| {
            let utilization = nodes[node].get_utilization(demand);
            let is_candidate = node != tenant.owner
                && nodes[node].accepts_roles
                && nodes[node].pending_download < MAX_PENDING_DOWNLOAD
                && !tenant.readers.contains(&node)
                && utilization.cache <= MAX_PLANNED_FILL * self.fill_scale;
            is_candidate.then_some((utilization.cpu, node))
        };
        let (target_utilization, target) = (0..nodes.len())
            .filter(|_| self.cluster.has_download_budget())
            .filter_map(find_utilization)
            .min_by(|left, right| left.0.total_cmp(&right.0))?;
        // Comparing the nodes half way through the move makes each move lower the sum of squares.
        let source = &nodes[tenant.owner];
        let difference = source.get_utilization(demand * -0.5).cpu
            - nodes[target].get_utilization(demand * 0.5).cpu;
        let fill = source.get_utilization(Resources::default()).cache / self.fill_scale;
        if fill > tolerance.fill
            && demand.cache > 0.0
            && target_utilization <= MAX_TARGET_UTILIZATION
        {
            Some((target, ChangeReason::CacheFull))
        } else {
            (difference > tolerance.cpu).then_some((target, ChangeReason::CpuImbalance))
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
