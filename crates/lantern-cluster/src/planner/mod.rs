//! The planner: computes the next plan from the previous one and the nodes' loads, without I/O.
//!
//! Every change of a role costs a download, which is what an overloaded cluster is short of. So:
//!
//! - An **absent** host keeps its roles, and gets its tenants back when it returns.
//! - Only a tenant's first standby and cache homes, the replacements of lost roles and the moves
//!   off an overloaded node are unconditional. Every other change spends from one **download budget**, which is empty while a
//!   host is absent or caches are cold.
//! - Bytes are a constraint: a tenant or a further reader goes only where it fits.
//! - A standby and a second reader are in another **zone** than the owner, if such a node exists.
//!
//! `roles` chooses standbys, readers and cache homes, and `moves` the owners. journal/planner.md
//! has the measurements.

mod load;
mod model;
mod moves;
mod roles;
mod tenant;
#[cfg(test)]
mod tests;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use lantern_api::TenantName;
pub use load::{CpuUsage, NodeLoad, TenantLoad};
pub use moves::MIN_OVERLOAD_UTILIZATION;

use self::model::ClusterModel;
use crate::{Assignment, HostId, Plan};

/// A tenant that no node reports keeps its roles for this many rounds of 2 s. It is being moved,
/// awaits its takeover or is idle.
const RETENTION_ROUND_COUNT: u32 = 15 * 60 / 2;

/// A tenant with cache homes takes minutes to warm, so it keeps the roles that it does not need,
/// readers included, until after the next day's peak. A busy cluster with full caches does not wait.
const DIVIDED_RETENTION_ROUND_COUNT: u32 = 36 * 3600 / 2;

/// Such a tenant gets another reader only after it has needed one for this many rounds, since a
/// shorter surge would end before the reader is warm. If its queries alone overload its present
/// readers, which no move can change, it gets one at once.
const DIVIDED_SURGE_ROUND_COUNT: u32 = 90 / 2;

/// Why a plan differs from the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeReason {
    /// The tenant moves back to the node that it was taken over or drained from.
    OwnerReturned,
    /// The tenant moves to a node with a lower CPU utilization.
    CpuImbalance,
    /// The tenant moves to a node with free cache space.
    CacheFull,
    /// The number of its standbys or readers follows its queries.
    Queries,
    /// The number of its cache homes follows its size.
    Size,
    /// A standby, a reader or a cache home goes to a node with much less load.
    RoleImbalance,
    /// A host has been absent for too long, and loses its role.
    HostLost,
}

impl ChangeReason {
    /// The values of the `reason` label in metrics, in the order of the variants.
    pub const NAMES: [&str; 7] = [
        "owner_returned",
        "cpu_imbalance",
        "cache_full",
        "queries",
        "size",
        "role_imbalance",
        "host_lost",
    ];
}

pub type RoleChange = (TenantName, ChangeReason);

/// The state between rounds. A new planner only makes its changes later.
#[derive(Default)]
pub struct Planner {
    /// Of the tenants that have roles which they do not need.
    surpluses: RoundCounts,
    /// Of those that need more readers.
    shortages: RoundCounts,
    /// Whether the roles of the previous round left too little cache for standbys.
    are_caches_full: bool,
}

/// For how many consecutive rounds a condition has held for each tenant.
#[derive(Default)]
struct RoundCounts {
    previous: BTreeMap<TenantName, u32>,
    current: BTreeMap<TenantName, u32>,
}

impl RoundCounts {
    fn start_round(&mut self) {
        self.previous = std::mem::take(&mut self.current);
    }

    /// Records that the condition holds in this round, and returns the count.
    fn count_round(&mut self, tenant: &TenantName) -> u32 {
        let round_count = self.previous.get(tenant).map_or(1, |count| count + 1);
        self.current.insert(tenant.clone(), round_count);
        round_count
    }
}

impl Planner {
    /// Returns the plan that follows `previous`. A host that is neither in `loads` nor in
    /// `absent_hosts` loses its roles.
    pub fn compute_plan(
        &mut self,
        previous: &Plan,
        loads: &[NodeLoad],
        absent_hosts: &BTreeSet<HostId>,
    ) -> (Plan, Vec<RoleChange>) {
        self.surpluses.start_round();
        self.shortages.start_round();
        let mut retains_surplus = |name: &TenantName, assignment: &Assignment, is_peak: bool| {
            let round_count = self.surpluses.count_round(name);
            match assignment.cache_homes.is_empty() {
                true => round_count <= RETENTION_ROUND_COUNT,
                false if is_peak && self.are_caches_full => {
                    round_count <= DIVIDED_SURGE_ROUND_COUNT
                }
                false => round_count <= DIVIDED_RETENTION_ROUND_COUNT,
            }
        };

        let mut cluster = ClusterModel::new(loads, absent_hosts);
        let mut tenants = tenant::create_tenant_models(previous, loads, &cluster);
        let mut assignments: BTreeMap<_, _> = (previous.iterate_assignments())
            .filter(|(name, assignment)| {
                tenants.binary_search_by_key(name, |tenant| &tenant.load.name).is_err()
                    && retains_surplus(name, assignment, false)
            })
            .map(|(name, assignment)| (name.clone(), assignment.clone()))
            .collect();
        for tenant in &mut tenants {
            let (name, present_count) = (&tenant.load.name, tenant.previous.readers.len());
            let min_count = roles::count_min_readers(tenant);
            let count = roles::count_readers(tenant).max(min_count);
            let is_deferred = match count.cmp(&present_count) {
                Ordering::Less if tenant.load.is_recently_opened => true,
                Ordering::Less => {
                    tenant.is_divided()
                        && retains_surplus(name, &tenant.previous, tenant.nominal_cpu == 0.0)
                }
                Ordering::Equal => false,
                Ordering::Greater => {
                    tenant.is_divided()
                        && self.shortages.count_round(name) <= DIVIDED_SURGE_ROUND_COUNT
                        && tenant.divide_demand(present_count)[1].cpu <= MIN_OVERLOAD_UTILIZATION
                }
            };
            tenant.reader_count = if is_deferred { present_count.max(min_count) } else { count };
            tenant.charge_nodes(&mut cluster.nodes, 1.0);
            if tenant.owner != tenant.planned_owner {
                cluster.record_download(tenant.planned_owner, tenant.get_owner_demand().cache);
            }
        }

        roles::assign_roles(&mut tenants, &mut cluster);
        tenants.iter().for_each(|tenant| tenant.charge_successor(&mut cluster.nodes));
        moves::pace_returns(&mut tenants, &cluster.nodes);
        moves::plan_moves(&mut tenants, &mut cluster);

        self.are_caches_full = cluster.get_mean_fill(0.0) > model::MAX_MEAN_FILL;
        tracing::debug!(has_budget = cluster.has_download_budget(), nodes = %cluster, "planned");

        let mut changes = Vec::new();
        for mut tenant in tenants {
            let (name, assignment) = (&tenant.load.name, tenant.create_assignment(&cluster.nodes));
            if assignment.is_moving
                && !tenant.previous.is_moving
                && assignment.planned_owner == tenant.previous.planned_owner
            {
                tenant.reasons.push(ChangeReason::OwnerReturned);
            }
            changes.extend(tenant.reasons.iter().map(|reason| (name.clone(), *reason)));
            if assignment != Assignment::new(assignment.owner) {
                assignments.insert(name.clone(), assignment);
            }
        }
        (Plan::new(assignments), changes)
    }
}
