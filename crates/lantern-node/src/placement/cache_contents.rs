//! Derives from this node's roles what its cache should hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use lantern_api::TenantName;
use lantern_cache::{ObjectHandle, StoredObject};
use lantern_cluster::ClusterView;

use super::{Placement, checkpoints::Checkpoint};

/// Another node's tenant, whose queries this one does not see, counts as having had this many.
const REMOTE_QUERY_COUNT: f64 = 1000.0;

/// A range of an object that a role needs.
pub(super) struct Extent {
    pub tenant: TenantName,
    pub object: ObjectHandle,
    pub range: Range<u64>,
    pub is_index: bool,
    /// Whether queries read it now, and not only after a takeover or a move.
    pub is_queried: bool,
    /// The tenant's recent queries for each of its bytes.
    pub query_density: f64,
    pub missing_bytes: u64,
}

impl Placement {
    pub(super) fn list_extents(
        &self,
        announcements: &BTreeMap<TenantName, Checkpoint>,
    ) -> Vec<Extent> {
        let (view, local) = (self.context.cluster.get_view(), self.context.get_local());
        let mut tenants: BTreeSet<_> = announcements.keys().cloned().collect();
        tenants.extend(self.ownership.list_open().iter().map(|open| open.name.clone()));
        let assignments = view.plan.iterate_assignments();
        let assignments = assignments.filter(|(_, assignment)| assignment.has_cache_on(local.id));
        tenants.extend(assignments.map(|(tenant, _)| tenant.clone()));
        let list_extents =
            |tenant| self.list_tenant_extents(tenant, announcements.get(tenant), &view);
        tenants.iter().filter_map(list_extents).flatten().collect()
    }

    fn list_tenant_extents(
        &self,
        tenant: &TenantName,
        announcement: Option<&Checkpoint>,
        view: &ClusterView,
    ) -> Option<Vec<Extent>> {
        let (open, local) = (self.ownership.find_open(tenant), self.context.get_local());
        let checkpoint = match &open {
            Some(open) => self
                .needs_cache(open, view)
                .then(|| self.checkpoints.read_local_checkpoint(open))?,
            None => announcement.cloned().or_else(|| self.checkpoints.find_checkpoint(tenant))?,
        };
        let assignment = view.plan.find_assignment(tenant);
        let is_owner = open.is_some() || announcement.is_some();
        let is_standby = assignment.is_some_and(|assignment| assignment.standby == Some(local.id));
        let is_reader = assignment.is_some_and(|assignment| assignment.readers.contains(&local.id));
        let has_homes = assignment.is_some_and(|assignment| !assignment.cache_homes.is_empty());
        let query_count = match &open {
            Some(open) => open.activity.lock().recent_query_count,
            None => REMOTE_QUERY_COUNT,
        };
        let query_density =
            (query_count + 1.0) / checkpoint.count_bytes().iter().sum::<u64>() as f64;

        let mut extents = Vec::new();
        for StoredObject { handle, index_range } in checkpoint.objects.iter() {
            let mut add_extent = |range: Range<u64>, is_index, is_queried| {
                extents.extend((!range.is_empty()).then(|| Extent {
                    tenant: tenant.clone(),
                    object: handle.clone(),
                    missing_bytes: self.context.cache.count_missing_bytes(handle, range.clone()),
                    range,
                    is_index,
                    is_queried,
                    query_density,
                }));
            };
            if is_owner || is_standby || is_reader {
                add_extent(index_range.clone(), true, open.is_some() || is_reader);
            }
            let has_payload = match has_homes {
                true => view.choose_cache_home(tenant, handle.get_key()) == Some(local),
                false => is_owner || is_reader,
            };
            if has_payload {
                for range in [0..index_range.start, index_range.end..handle.get_size()] {
                    add_extent(range, false, open.is_some() || is_reader || has_homes);
                }
            }
        }
        Some(extents)
    }
}
