//! The roles that nodes have for each tenant, and the updates that bring them to every node.

use std::collections::BTreeMap;

use lantern_api::TenantName;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::NodeId;

/// The nodes that serve or cache one tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The node that last reported the tenant as open. Only the manifest decides who owns it.
    pub owner: NodeId,
    /// Whether that node reported it as worth caching.
    pub has_queries: bool,
    /// The node to which the owner should hand the tenant.
    pub move_target: Option<NodeId>,
    /// Caches the index, and takes over if the owner fails.
    pub standby: Option<NodeId>,
    /// Cache the index, and share the queries equally with the owner. The standby is one of them.
    pub readers: Vec<NodeId>,
    /// Cache equal shares of the payload. If there are none, the owner caches it.
    pub cache_homes: Vec<NodeId>,
    /// The number of consecutive rounds in which no node has reported the tenant.
    pub(crate) missed_round_count: u8,
}

impl Assignment {
    /// Returns whether `node` is the standby, a reader or a cache home.
    pub fn has_cache_on(&self, node: NodeId) -> bool {
        self.standby == Some(node)
            || self.readers.contains(&node)
            || self.cache_homes.contains(&node)
    }

    /// Creates the assignment of a tenant that involves only `owner`.
    pub(crate) fn new(owner: NodeId) -> Self {
        let (readers, cache_homes) = Default::default();
        Self {
            owner,
            has_queries: false,
            move_target: None,
            standby: None,
            readers,
            cache_homes,
            missed_round_count: 0,
        }
    }
}

/// The result of [`compute_plan`](crate::compute_plan). It omits the tenants that have no
/// queries and involve only their owner.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    assignments: BTreeMap<TenantName, Assignment>,
    /// Identifies the content. It is 0 for the empty plan.
    checksum: u64,
}

/// The difference between two plans.
#[derive(Debug, Serialize, Deserialize)]
pub struct PlanUpdate {
    base_checksum: u64,
    checksum: u64,
    /// `None` removes an assignment.
    changes: Vec<(TenantName, Option<Assignment>)>,
}

impl Plan {
    pub(crate) fn new(assignments: BTreeMap<TenantName, Assignment>) -> Self {
        let encoded =
            postcard::to_extend(&assignments, Vec::new()).expect("a Vec accepts every write");
        let checksum = if assignments.is_empty() { 0 } else { XxHash3_64::oneshot(&encoded) };
        Self { assignments, checksum }
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    pub fn find_assignment(&self, tenant: &TenantName) -> Option<&Assignment> {
        self.assignments.get(tenant)
    }

    pub fn iterate_assignments(&self) -> impl Iterator<Item = (&TenantName, &Assignment)> {
        self.assignments.iter()
    }

    /// Returns the update that turns `base` into this plan. That of an empty `base` applies to any plan.
    pub fn create_update(&self, base: &Self) -> PlanUpdate {
        let removals = (base.assignments.keys())
            .filter(|tenant| !self.assignments.contains_key(tenant))
            .map(|tenant| (tenant.clone(), None));
        let insertions = (self.assignments.iter())
            .filter(|(tenant, assignment)| base.find_assignment(tenant) != Some(assignment))
            .map(|(tenant, assignment)| (tenant.clone(), Some(assignment.clone())));
        let changes = removals.chain(insertions).collect();
        PlanUpdate { base_checksum: base.checksum, checksum: self.checksum, changes }
    }

    /// Returns the updated plan, or `None` if `update` has another base.
    pub fn apply_update(&self, update: PlanUpdate) -> Option<Self> {
        let mut assignments = match update.base_checksum {
            0 => BTreeMap::new(),
            checksum if checksum == self.checksum => self.assignments.clone(),
            _ => return None,
        };
        for (tenant, assignment) in update.changes {
            match assignment {
                Some(assignment) => assignments.insert(tenant, assignment),
                None => assignments.remove(&tenant),
            };
        }
        Some(Self { assignments, checksum: update.checksum })
    }
}
