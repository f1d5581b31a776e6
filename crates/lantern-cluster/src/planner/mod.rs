//! The planner: computes the next plan from the previous one and the nodes' loads, without I/O.
//!
//! Every change of a role costs a download, which is what an overloaded cluster is short of. So a
//! role changes only for a gain that will outlast that download:
//!
//! - Only an **overloaded** node is relieved, and only readers are added, on the CPU time of the last
//!   seconds. Every other decision uses **averages over minutes**, which `history` keeps.
//! - A **starved** node is expected to recover, and an **absent** host to return. Both keep their roles. If
//!   a host stays away, other nodes replace it, and the plan remembers the **former roles** for its return.
//! - Only a tenant's first standby and cache homes, the replacements of lost roles and the moves that
//!   protect commits are unconditional. Every other change spends from one **`budget`** of cold bytes.
//! - A **former owner** stays a reader until the new owner is warm.
//! - Bytes are a constraint: a tenant or a further reader goes only where it fits.
//! - A standby and a second reader are in another **zone** than the owner, if such a node exists.
//!
//! A round builds a `model` of the nodes and of each `tenant` with its previous roles. Then `roles`
//! revises readers and cache homes, `shards` the holders of the largest indexes, `standbys` the other
//! tenants' standbys, and `moves` the owners.
//! journal/planner.md, journal/steady-plan.md and journal/cold-budget.md have the measurements.

mod budget;
mod cache_ranks;
mod history;
mod load;
mod model;
mod moves;
mod roles;
mod shards;
mod standbys;
mod tenant;
#[cfg(test)]
mod tests;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

pub use history::MovingAverage;
use lantern_api::TenantName;
pub use load::{CacheState, CpuBacklog, CpuUsage, LARGE_OBJECT_DIVISOR, NodeLoad, TenantLoad};
pub use moves::{MAX_PLANNED_UTILIZATION, MAX_SMALL_TENANT_BYTES};
pub use shards::select_sharded_runs;

use self::{history::History, model::ClusterModel, tenant::TenantModel};
use crate::{Assignment, HostId, Plan};

/// A tenant that no node reports keeps its roles for this many rounds of 2 s. It is being moved,
/// awaits its takeover or is idle.
const RETENTION_ROUND_COUNT: u32 = 15 * 60 / 2;

/// A tenant with cache homes takes minutes to warm, so it keeps the roles that it does not need,
/// readers included, until after the next day's peak. A busy cluster with full caches waits only
/// for [`RETENTION_ROUND_COUNT`].
const DIVIDED_RETENTION_ROUND_COUNT: u32 = 36 * 3600 / 2;

/// Such a tenant gets another reader only after it has needed one for this many rounds, since a
/// shorter surge would end before the reader is warm. If its queries exhaust its present nodes, it
/// gets one at once.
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
    /// The number of its cache homes or shards follows its size.
    Size,
    /// A standby, a reader, a cache home or a holder goes to a node with much less load.
    RoleImbalance,
    /// A host has been absent for too long, and loses its role.
    HostLost,
    /// Such a host has returned, and gets its role back.
    HostReturned,
    /// The tenant leaves a node that has no CPU time to spare.
    Overload,
}

impl ChangeReason {
    /// The values of the `reason` label in metrics, in the order of the variants.
    pub const NAMES: [&str; 9] = [
        "owner_returned",
        "cpu_imbalance",
        "cache_full",
        "queries",
        "size",
        "role_imbalance",
        "host_lost",
        "host_returned",
        "overload",
    ];
}

pub type RoleChange = (TenantName, ChangeReason);

/// The state between rounds. A new planner only makes its changes later.
#[derive(Default)]
pub struct Planner {
    history: History,
    /// Whether the roles of the previous round left too little cache for standbys.
    are_caches_full: bool,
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
        let hosts = BTreeSet::from_iter(loads.iter().map(|load| load.host));
        self.history.start_round(|host| hosts.contains(&host) || absent_hosts.contains(&host));
        let mut cluster = ClusterModel::new(loads, absent_hosts, &mut self.history);
        let mut tenants =
            tenant::create_tenant_models(previous, loads, &cluster, &mut self.history);
        let is_busy = !tenant::add_nominal_cpu(&mut tenants, cluster.nodes.len());
        let mut assignments: BTreeMap<_, _> = (previous.iterate_assignments())
            .filter(|(name, assignment)| {
                tenants.binary_search_by_key(name, |tenant| &tenant.load.name).is_err()
                    && self.retain_surplus(name, assignment.cache_homes.is_empty())
            })
            .map(|(name, assignment)| (name.clone(), assignment.clone()))
            .collect();
        for tenant in &mut tenants {
            tenant.charge_nodes(&mut cluster.nodes, 1.0);
            if tenant.can_move(&cluster.nodes) {
                cluster
                    .budget
                    .record_download(tenant.planned_owner, tenant.get_owner_demand().cache);
            }
        }
        cluster.check_cache_space(loads);
        for tenant in &mut tenants {
            tenant.reader_count = self.choose_reader_count(tenant, &cluster, is_busy);
        }

        roles::assign_roles(&mut tenants, &mut cluster);
        cache_ranks::rank_uncached_tenants(&mut tenants, &mut cluster);
        tenants.iter().for_each(|tenant| tenant.charge_successor(&mut cluster.nodes));
        moves::pace_returns(&mut tenants, &cluster.nodes);
        moves::plan_moves(&mut tenants, &mut cluster, &mut self.history);

        self.are_caches_full = cluster.get_mean_fill(0.0) > model::MAX_MEAN_FILL;
        tracing::debug!(has_budget = cluster.budget.has_remainder(), nodes = %cluster, "planned");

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
        (previous.with_assignments(assignments), changes)
    }

    /// Counts a round in which `tenant` has roles that it does not need, and returns whether it keeps
    /// them. `is_short` selects the shorter of the two retentions.
    fn retain_surplus(&mut self, tenant: &TenantName, is_short: bool) -> bool {
        let round = self.history.round;
        self.history.get_tenant(tenant).surplus.count_round(round)
            <= if is_short { RETENTION_ROUND_COUNT } else { DIVIDED_RETENTION_ROUND_COUNT }
    }

    /// Returns the number of readers that `tenant` needs, unless that change has to wait.
    fn choose_reader_count(
        &mut self,
        tenant: &TenantModel,
        cluster: &ClusterModel,
        is_cluster_busy: bool,
    ) -> usize {
        // A reader would need the whole index.
        if tenant.is_sharded {
            return 0;
        }
        let (name, present_count) = (&tenant.load.name, tenant.previous.readers.len());
        let (min_count, round) = (roles::count_min_readers(tenant), self.history.round);
        let count = roles::count_readers(tenant).max(min_count);
        if roles::lacks_query_capacity(tenant, cluster) {
            return count.max(present_count + 1);
        }
        let is_deferred = match count.cmp(&present_count) {
            Ordering::Less if tenant.load.is_recently_opened => true,
            Ordering::Less => {
                tenant.is_divided()
                    && self.retain_surplus(name, is_cluster_busy && self.are_caches_full)
            }
            Ordering::Equal => false,
            Ordering::Greater => {
                tenant.is_divided()
                    && self.history.get_tenant(name).shortage.count_round(round)
                        <= DIVIDED_SURGE_ROUND_COUNT
            }
        };
        if is_deferred { present_count.max(min_count) } else { count }
    }
}
