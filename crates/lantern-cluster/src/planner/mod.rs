//! The planner: a pure function from the previous plan and the nodes' loads to the next plan.
//!
//! Every node has a **price** for its CPU and for its cache, which rises as they fill (`model`).
//! A new role goes to the cheapest node (`roles`), and an existing one, the owner's included
//! (`moves`), changes its node only if that saves more than the change costs. Each move lowers the
//! sum of all nodes' costs, so constant loads reach a plan that never changes again, and noise
//! below the price of a change undoes nothing. journal/planner.md has the measurements.

mod load;
mod model;
mod moves;
mod roles;
mod tenant;
#[cfg(test)]
mod tests;

pub use load::{Eligibility, NodeLoad, TenantLoad};

use crate::{Assignment, Plan};

/// A tenant that no node reports keeps its roles for this many rounds. It is being moved, or its
/// owner has failed and no request has caused its takeover yet.
const MAX_MISSED_ROUND_COUNT: u8 = 60;

/// Returns the plan that follows `previous`. A node that is not in `loads` loses its roles.
pub fn compute_plan(previous: &Plan, loads: &[NodeLoad]) -> Plan {
    let (mut nodes, mean_cache_bytes) = model::create_node_models(loads);
    let mut tenants = tenant::create_tenant_models(previous, loads, &nodes, mean_cache_bytes);
    let mut assignments = Vec::new();
    for (name, assignment) in previous.iterate_assignments() {
        let missed_round_count = assignment.missed_round_count.saturating_add(1);
        if missed_round_count <= MAX_MISSED_ROUND_COUNT
            && tenants.binary_search_by_key(&name, |tenant| &tenant.load.name).is_err()
        {
            let assignment = Assignment { missed_round_count, ..assignment.clone() };
            assignments.push((name.clone(), assignment));
        }
    }

    tenants.iter().for_each(|tenant| tenant.charge_nodes(&mut nodes, 1.0));
    model::scale_caches(&mut nodes);
    roles::assign_roles(&mut tenants, &mut nodes);
    model::scale_caches(&mut nodes);
    moves::plan_moves(&mut tenants, &mut nodes);

    for tenant in &tenants {
        let assignment = tenant.create_assignment(&nodes);
        assignments.extend(assignment.map(|assignment| (tenant.load.name.clone(), assignment)));
    }
    Plan::new(assignments.into_iter().collect())
}
