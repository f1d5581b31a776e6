//! The planner: computes the next plan from the previous one and the nodes' loads, without I/O.
//!
//! Every change of a role costs a download, which is what an overloaded cluster is short of. So:
//!
//! - An **absent** host keeps its roles, and gets its tenants back when it returns.
//! - Only a tenant's first standby and cache homes, and the replacements of lost roles, are
//!   unconditional. Every other change spends from one **download budget**, which is empty while a
//!   host is absent or caches are cold.
//! - Bytes are a constraint: a tenant or a further reader goes only where it fits.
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

use std::collections::{BTreeMap, BTreeSet};

use lantern_api::TenantName;
pub use load::{NodeLoad, TenantLoad};

use self::model::ClusterModel;
use crate::{Assignment, HostId, Plan};

/// A tenant that no node reports keeps its roles for this many rounds of 2 s. It is being moved,
/// awaits its takeover or is idle.
const RETENTION_ROUND_COUNT: u32 = 15 * 60 / 2;

/// A tenant with cache homes takes minutes to warm, so it keeps the roles that it does not need,
/// readers included, until after the next day's peak.
const DIVIDED_RETENTION_ROUND_COUNT: u32 = 36 * 3600 / 2;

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

/// The state between rounds. A new planner only keeps unneeded roles for longer.
#[derive(Default)]
pub struct Planner {
    /// For how many consecutive rounds each tenant has had roles that it does not need.
    surplus_round_counts: BTreeMap<TenantName, u32>,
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
        let previous_counts = std::mem::take(&mut self.surplus_round_counts);
        let mut retains_surplus = |name: &TenantName, assignment: &Assignment| {
            let round_count = previous_counts.get(name).map_or(1, |count| count + 1);
            self.surplus_round_counts.insert(name.clone(), round_count);
            match assignment.cache_homes.is_empty() {
                true => round_count <= RETENTION_ROUND_COUNT,
                false => round_count <= DIVIDED_RETENTION_ROUND_COUNT,
            }
        };

        let mut cluster = ClusterModel::new(loads, absent_hosts);
        let mut tenants = tenant::create_tenant_models(previous, loads, &cluster);
        let mut assignments: BTreeMap<_, _> = (previous.iterate_assignments())
            .filter(|(name, assignment)| {
                tenants.binary_search_by_key(name, |tenant| &tenant.load.name).is_err()
                    && retains_surplus(name, assignment)
            })
            .map(|(name, assignment)| (name.clone(), assignment.clone()))
            .collect();
        for tenant in &mut tenants {
            let present_count = tenant.previous.readers.len();
            tenant.reader_count = roles::count_readers(tenant);
            if tenant.reader_count < present_count
                && (tenant.load.is_recently_opened
                    || tenant.is_divided() && retains_surplus(&tenant.load.name, &tenant.previous))
            {
                tenant.reader_count = present_count;
            }
            tenant.charge_nodes(&mut cluster.nodes, 1.0);
            if tenant.owner != tenant.planned_owner {
                cluster.record_download(tenant.planned_owner, tenant.get_owner_demand().cache);
            }
        }

        roles::assign_roles(&mut tenants, &mut cluster);
        moves::plan_moves(&mut tenants, &mut cluster);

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
