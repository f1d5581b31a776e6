//! Chooses the standby of a tenant that has no readers.
//!
//! A standby is one of its owner's [successors](crate::successors). Each of those should have an
//! equal share of the owner's tenants, so that its failure adds the same load to each, and should
//! have space for their indexes. Replacing a standby costs the download of an index and gains
//! something only if the owner fails, so CPU time never causes it. There are three reasons:
//!
//! - The standby is no successor, as after a move or a change of the members.
//! - The index is large and does not fit the standby's cache, while another successor has much space.
//! - The index is small, and another successor has far fewer of the owner's tenants, as a new node has.
//!
//! The last two apply to different tenants, so neither undoes the other.

use super::{
    ChangeReason,
    model::{ClusterModel, MAX_FILL, MAX_MEAN_FILL, MAX_PLANNED_FILL, Resources},
    tenant::TenantModel,
};

/// An index is large above this multiple of the mean one.
const MIN_LARGE_INDEX_RATIO: f64 = 2.0;

/// A small index moves to a successor whose share is lower by more than this, where 1 is the even share.
const MAX_SHARE_DIFFERENCE: f64 = 0.5;

/// The price of an index of the mean size on a cache that it fills beyond [`MAX_PLANNED_FILL`]. An
/// even share of the owner's tenants has the price 1.
const OVERFLOW_PRICE: f64 = 3.0;

pub(super) struct StandbyPlanner {
    /// By owner, the number of its tenants that need a standby.
    tenant_counts: Vec<u32>,
    /// By owner and node, the number of the owner's tenants whose standby that node is.
    standby_counts: Vec<Vec<u32>>,
    /// The mean size of the indexes that need a standby.
    mean_index_cache: f64,
}

impl StandbyPlanner {
    pub fn new(tenants: &[TenantModel], cluster: &ClusterModel) -> Self {
        let nodes = &cluster.nodes;
        let mut planner = Self {
            tenant_counts: vec![0; nodes.len()],
            standby_counts: vec![vec![0; nodes.len()]; nodes.len()],
            mean_index_cache: f64::MIN_POSITIVE,
        };
        let tenants = Vec::from_iter(tenants.iter().filter(|tenant| tenant.needs_standby()));
        for tenant in &tenants {
            planner.tenant_counts[tenant.planned_owner] += 1;
            planner.mean_index_cache += tenant.index_cache / tenants.len() as f64;
            if let Some(standby) = tenant.standby {
                planner.standby_counts[tenant.planned_owner][standby] += 1;
            }
        }
        planner
    }

    /// The nodes of `cluster` must not be charged for `tenant`.
    pub fn assign_standby(&mut self, tenant: &mut TenantModel, cluster: &mut ClusterModel) {
        let Some(standby) = self.find_new_standby(tenant, cluster) else { return };
        cluster.budget.record_download(standby, tenant.index_cache);
        let counts = &mut self.standby_counts[tenant.planned_owner];
        counts[standby] += 1;
        match tenant.standby.replace(standby) {
            Some(incumbent) => {
                counts[incumbent] -= 1;
                tenant.reasons.push(ChangeReason::RoleImbalance);
            }
            None if tenant.previous.standby.is_none() => tenant.reasons.push(ChangeReason::Queries),
            // The loss of the previous standby's host has been recorded.
            None => {}
        }
    }

    /// Returns `None` if the tenant keeps its present standby, or if no successor accepts the role.
    fn find_new_standby(&self, tenant: &TenantModel, cluster: &ClusterModel) -> Option<usize> {
        if tenant.standby.is_some() && !cluster.can_rebalance() {
            return None;
        }
        let (owner, nodes) = (tenant.planned_owner, &cluster.nodes);
        let successors = &nodes[owner].successors;
        let even_count = (f64::from(self.tenant_counts[owner]) / successors.len() as f64).max(1.0);
        // The share excludes this tenant.
        let get_share = |node: usize| {
            let own_count = u32::from(tenant.standby == Some(node));
            f64::from(self.standby_counts[owner][node] - own_count) / even_count
        };
        let get_fill = |node: usize| {
            let cache = tenant.index_cache + nodes[node].standby_cache;
            nodes[node].get_utilization(Resources::from_cache(cache)).cache
        };
        let index_ratio = tenant.index_cache / self.mean_index_cache;
        let is_better = |node: usize| match tenant.standby {
            Some(incumbent) if successors.contains(&incumbent) => {
                match index_ratio > MIN_LARGE_INDEX_RATIO {
                    true => get_fill(incumbent) > MAX_FILL && get_fill(node) <= MAX_MEAN_FILL,
                    false => get_share(incumbent) - get_share(node) > MAX_SHARE_DIFFERENCE,
                }
            }
            _ => true,
        };
        let get_price = |node: &usize| {
            let overflows = get_fill(*node) > MAX_PLANNED_FILL;
            get_share(*node)
                + nodes[*node].get_utilization(tenant.get_owner_demand()).cpu
                + OVERFLOW_PRICE * index_ratio * f64::from(overflows)
        };
        (successors.iter().copied())
            .filter(|node| nodes[*node].accepts_roles && is_better(*node))
            .min_by(|left, right| get_price(left).total_cmp(&get_price(right)))
    }
}
