//! Decides which tenants change their owner, at a pace that neither clients nor the network notice.

use super::{
    load::Eligibility,
    model::{NodeModel, Resources},
    tenant::TenantModel,
};

/// A move holds the tenant's requests for about 0.4 s and has its data downloaded. It must save
/// this price on the CPU that it shifts, which is well above the noise of a node's utilization,
/// and this price on the bytes.
const MOVE_CPU_PRICE: f64 = 0.12;
const MOVE_CACHE_PRICE: f64 = 0.03;

/// Bounds on the unfinished moves from or to one node. A larger tenant moves alone.
const MAX_MOVE_COUNT: usize = 16;
const MAX_MOVING_CPU: f64 = 0.04;
const MAX_MOVING_BYTES: u64 = 512 << 20;

/// The unfinished moves from or to one node.
#[derive(Clone, Copy, Default)]
struct MoveTotals {
    count: usize,
    cpu: f64,
    bytes: u64,
}

impl MoveTotals {
    fn add_tenant(self, tenant: &TenantModel) -> Self {
        let bytes = tenant.load.index_bytes + tenant.load.payload_bytes;
        let cpu = self.cpu + tenant.write_cpu + tenant.query_cpu;
        Self { count: self.count + 1, cpu, bytes: self.bytes + bytes }
    }

    fn is_within_bounds(self) -> bool {
        self.count <= MAX_MOVE_COUNT && self.cpu <= MAX_MOVING_CPU && self.bytes <= MAX_MOVING_BYTES
    }

    fn admits_tenant(self, tenant: &TenantModel) -> bool {
        self.count == 0 || self.add_tenant(tenant).is_within_bounds()
    }
}

/// Keeps the unfinished moves that still save anything, and adds those that save their price.
pub(super) fn plan_moves(tenants: &mut [TenantModel], nodes: &mut [NodeModel]) {
    let mut planner = MovePlanner { totals: vec![MoveTotals::default(); nodes.len()], nodes };
    let mut candidates: Vec<Vec<_>> = planner.nodes.iter().map(|_| Vec::new()).collect();
    for tenant in tenants {
        match tenant.move_target.take() {
            _ if !tenant.load.is_movable => {}
            Some(target) if planner.get_saving(tenant, target) > 0.0 => {
                planner.start_move(tenant, target);
            }
            _ => candidates[tenant.owner].push(tenant),
        }
    }
    let get_price = |node: usize| {
        let (node, demand) = (&planner.nodes[node], Resources::default());
        node.get_cpu_price(demand) + node.get_cache_price(demand)
    };
    let mut sources = Vec::from_iter(0..candidates.len());
    sources.sort_by(|left, right| get_price(*right).total_cmp(&get_price(*left)));
    for source in sources {
        // A tenant that exceeds the bounds delays many requests at once, and is the last resort.
        candidates[source].sort_by_cached_key(|tenant| {
            let is_small = MoveTotals::default().add_tenant(tenant).is_within_bounds();
            (!is_small, tenant.former_owner.is_none(), tenant.hash_name())
        });
        for tenant in &mut candidates[source] {
            if let Some(target) = planner.choose_target(tenant) {
                planner.start_move(tenant, target);
            }
        }
    }
}

struct MovePlanner<'a> {
    /// With the unfinished moves counted as finished.
    nodes: &'a mut [NodeModel],
    totals: Vec<MoveTotals>,
}

impl MovePlanner<'_> {
    fn choose_target(&self, tenant: &TenantModel) -> Option<usize> {
        if !self.totals[tenant.owner].admits_tenant(tenant) {
            return None;
        }
        let is_candidate = |node: &usize| {
            *node != tenant.owner
                && self.nodes[*node].eligibility == Eligibility::AllRoles
                && self.totals[*node].admits_tenant(tenant)
        };
        let get_net_saving = |node: usize| {
            let demand = get_moved_demand(tenant, node);
            let download = if tenant.former_owner == Some(node) { 0.0 } else { demand.cache };
            let price =
                MOVE_CPU_PRICE * tenant.get_owner_demand().cpu + MOVE_CACHE_PRICE * download;
            (self.get_saving(tenant, node) - price, node)
        };
        let savings = (0..self.nodes.len()).filter(is_candidate).map(get_net_saving);
        let (saving, target) = savings.max_by(|left, right| left.0.total_cmp(&right.0))?;
        (saving > 0.0).then_some(target)
    }

    fn get_saving(&self, tenant: &TenantModel, target: usize) -> f64 {
        let demand = get_moved_demand(tenant, target);
        -self.nodes[tenant.owner].get_added_cost(demand * -1.0)
            - self.nodes[target].get_added_cost(demand)
    }

    fn start_move(&mut self, tenant: &mut TenantModel, target: usize) {
        let demand = get_moved_demand(tenant, target);
        for (node, factor) in [(tenant.owner, -1.0), (target, 1.0)] {
            self.nodes[node].used = self.nodes[node].used + demand * factor;
            self.totals[node] = self.totals[node].add_tenant(tenant);
        }
        tenant.move_target = Some(target);
    }
}

/// A `target` that is a standby or a reader exchanges its role with the owner.
fn get_moved_demand(tenant: &TenantModel, target: usize) -> Resources {
    tenant.get_owner_demand() - tenant.get_replica_demand(target)
}
