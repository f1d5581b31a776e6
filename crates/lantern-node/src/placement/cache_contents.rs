//! Derives from this node's roles what its cache should hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use lantern_api::TenantName;
use lantern_cache::{ObjectHandle, StoredObject};
use lantern_cluster::ClusterView;

use super::{Placement, checkpoints::Checkpoint};

/// A standby may lack this fraction of a tenant's index, up to this size. The smallest runs are merged
/// soonest, so most of them are never downloaded, and each costs one GET after a takeover.
const STANDBY_LAG_DIVISOR: u64 = 8;
const MAX_STANDBY_LAG_BYTES: u64 = 32 << 20;

/// The weights of a merge's outputs. The owner reads its own from the installation on, and so do all nodes
/// those of a home. A reader keeps its old checkpoint until it has the index, so that can wait.
const OWNER_OUTPUT_WEIGHT: f64 = 64.0;
const PAYLOAD_OUTPUT_WEIGHT: f64 = 8.0;
const READER_OUTPUT_WEIGHT: f64 = 1.0;

/// Why an extent is cached, in the order in which extents get space and are downloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CacheUse {
    /// Queries rank with it now. Without it, each takes tens of GETs.
    QueriedIndex,
    /// Of the second holder of a shard. If the caches are too small for two copies, each node keeps
    /// the shards whose first holder it is.
    SecondShardIndex,
    /// Of a reader or a cache home. Each query reads many such objects, so one that is missing
    /// delays a large share of the tenant's queries.
    SharedPayload,
    OwnedPayload,
    /// [`Self::TemporaryPayload`] while several hosts are absent. Their queries together would exceed
    /// the bucket's read limit, which is worse than a cold takeover after a further failure.
    ReassignedPayload,
    /// Of an owned tenant whose queries have paused. Many short visits would otherwise displace the
    /// payload of the tenants that are queried all the time.
    PausedIndex,
    PausedPayload,
    /// Of a tenant that is about to move here.
    Announced,
    /// Queries will read it when its merge ends.
    MergeOutput,
    /// It is read only after a takeover, so it never displaces what queries read now.
    StandbyIndex,
    /// Missing payload that the plan has on another host, which is expected back. A query reads it
    /// with a tenth of the GETs that a missing index would cost after the next failure.
    TemporaryPayload,
    /// The same, of a tenant that a draining node has announced.
    AnnouncedTemporaryPayload,
}

impl CacheUse {
    pub fn is_queried(self) -> bool {
        self < Self::Announced || self == Self::TemporaryPayload
    }
}

/// A range of an object that a role needs.
#[derive(Clone)]
pub(super) struct Extent {
    pub tenant: TenantName,
    pub object: ObjectHandle,
    pub range: Range<u64>,
    pub cache_use: CacheUse,
    /// Orders the extents of one use, highest first: the tenant's recent queries for each of its
    /// bytes on its owner, and elsewhere its size, since a small tenant is quickly downloaded.
    /// The payload of a cache home always has the size, since a node is a home of its own tenants and of others.
    pub weight: f64,
    pub missing_bytes: u64,
}

impl Placement {
    pub(super) fn list_extents(
        &self,
        announcements: &BTreeMap<TenantName, Checkpoint>,
    ) -> Vec<Extent> {
        let (view, host) = (self.context.cluster.get_view(), self.context.get_host());
        let mut tenants: BTreeSet<_> = announcements.keys().cloned().collect();
        tenants.extend(self.ownership.list_open().iter().map(|open| open.name.clone()));
        tenants.extend(view.plan.iterate_host_assignments(host).map(|(tenant, _)| tenant.clone()));
        let temporary_use = match view.count_absent_hosts() {
            0 | 1 => CacheUse::TemporaryPayload,
            _ => CacheUse::ReassignedPayload,
        };
        let list_extents = |tenant| {
            self.list_tenant_extents(tenant, announcements.get(tenant), temporary_use, &view)
        };
        tenants.iter().filter_map(list_extents).flatten().collect()
    }

    fn list_tenant_extents(
        &self,
        tenant: &TenantName,
        announcement: Option<&Checkpoint>,
        temporary_use: CacheUse,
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
        let host = self.context.get_host();
        let is_standby = assignment.is_some_and(|assignment| assignment.standby == Some(host));
        let is_reader = assignment.is_some_and(|assignment| assignment.readers.contains(&host));
        let is_planned_owner = assignment.is_none_or(|assignment| assignment.planned_owner == host);
        let is_paused = open.as_ref().is_some_and(|open| {
            open.activity.lock().have_queries_paused(self.context.runtime.now())
                && assignment
                    .is_none_or(|roles| roles.cache_homes.is_empty() && roles.shards.is_empty())
        });
        let (index_use, payload_use) = match open {
            Some(_) if is_paused => (Some(CacheUse::PausedIndex), Some(CacheUse::PausedPayload)),
            Some(_) => (Some(CacheUse::QueriedIndex), Some(CacheUse::OwnedPayload)),
            None if is_reader => (Some(CacheUse::QueriedIndex), Some(CacheUse::SharedPayload)),
            None if announcement.is_some() || is_planned_owner => {
                (Some(CacheUse::Announced), Some(CacheUse::Announced))
            }
            None => (is_standby.then_some(CacheUse::StandbyIndex), None),
        };
        let byte_count = checkpoint.count_bytes().iter().sum::<u64>() as f64;
        let is_open = open.is_some();
        let weight = open.map_or(byte_count, |open| {
            (open.activity.lock().recent_query_count + 1.0) / byte_count
        });

        let mut outputs = self.list_merge_outputs(tenant);
        if !outputs.is_empty() {
            let named_ids = checkpoint.list_object_ids();
            outputs.retain(|output| !named_ids.contains(&output.handle.get_id()));
        }
        let mut extents = Vec::new();
        for (index, StoredObject { handle, index_range }) in
            checkpoint.objects.iter().chain(&outputs).enumerate()
        {
            let planned_home = assignment
                .and_then(|assignment| assignment.choose_cache_home(handle.get_key(), |_| true));
            let (payload_use, is_planned) = match planned_home {
                Some(home) => {
                    let is_home = view.choose_cache_home(tenant, handle.get_key()) == Some(local);
                    (is_home.then_some(CacheUse::SharedPayload), home == host)
                }
                None => (payload_use, is_reader || is_planned_owner),
            };
            let payload_range = index_range.end..handle.get_size();
            let is_temporary = !is_planned
                && payload_use.is_some()
                && self.context.cache.count_missing_bytes(handle, payload_range.clone()) > 0;
            let payload_use = payload_use.map(|cache_use| match (is_temporary, cache_use) {
                (false, _) => cache_use,
                (true, CacheUse::Announced) => CacheUse::AnnouncedTemporaryPayload,
                (true, _) => temporary_use,
            });
            let holders =
                assignment.and_then(|assignment| assignment.find_holders(handle.get_key()));
            let index_use = match holders {
                None => index_use,
                Some([first, ..]) if *first == host => Some(CacheUse::QueriedIndex),
                Some(holders) => holders.contains(&host).then_some(CacheUse::SecondShardIndex),
            };
            for (range, cache_use, output_weight) in [
                (index_range.clone(), index_use, READER_OUTPUT_WEIGHT),
                (payload_range, payload_use, PAYLOAD_OUTPUT_WEIGHT),
            ] {
                let cache_use = match index < checkpoint.objects.len() {
                    true => cache_use,
                    false => cache_use
                        .filter(|cache_use| *cache_use < CacheUse::Announced)
                        .map(|_| CacheUse::MergeOutput),
                };
                extents.extend(cache_use.filter(|_| !range.is_empty()).map(|cache_use| Extent {
                    tenant: tenant.clone(),
                    object: handle.clone(),
                    missing_bytes: self.context.cache.count_missing_bytes(handle, range.clone()),
                    range,
                    cache_use,
                    weight: match cache_use {
                        CacheUse::MergeOutput if is_open => OWNER_OUTPUT_WEIGHT,
                        CacheUse::MergeOutput => output_weight,
                        CacheUse::SharedPayload => byte_count,
                        _ if is_temporary && planned_home.is_some() => byte_count,
                        _ => weight,
                    },
                }));
            }
        }
        defer_small_standby_extents(&mut extents);
        Some(extents)
    }
}

/// Marks the smallest missing `extents` of one tenant's standby as cached, as far as it may lag.
fn defer_small_standby_extents(extents: &mut [Extent]) {
    let mut extents = Vec::from_iter(
        extents.iter_mut().filter(|extent| extent.cache_use == CacheUse::StandbyIndex),
    );
    let index_bytes: u64 = extents.iter().map(|extent| extent.range.end - extent.range.start).sum();
    let mut free_bytes = (index_bytes / STANDBY_LAG_DIVISOR).min(MAX_STANDBY_LAG_BYTES);
    extents.sort_by_key(|extent| extent.missing_bytes);
    for extent in extents {
        let Some(remaining_bytes) = free_bytes.checked_sub(extent.missing_bytes) else { break };
        (free_bytes, extent.missing_bytes) = (remaining_bytes, 0);
    }
}
