//! Derives from this node's roles what its cache should hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use lantern_api::TenantName;
use lantern_cache::{ObjectHandle, StoredObject};
use lantern_cluster::{Assignment, ClusterView};

use super::{Placement, checkpoints::Checkpoint};
use crate::ownership::QUERY_RETENTION;

/// A standby may lack this fraction of a tenant's index, up to this size. The smallest runs are merged
/// soonest, so most of them are never downloaded, and each costs one GET after a takeover.
const STANDBY_LAG_DIVISOR: u64 = 8;
const MAX_STANDBY_LAG_BYTES: u64 = 32 << 20;

/// The weight of a tenant whose queries have paused is multiplied by this. Many short visits would
/// otherwise displace the tenants that are queried all the time.
const PAUSE_FACTOR: f64 = f64::EPSILON;

/// Divided by its size, the weight of a tenant for which the planner has reserved space. It exceeds
/// that of every other tenant, and gives the same order on all nodes.
const PLANNED_WEIGHT: f64 = f32::MAX as f64;

/// When an extent is read, in the order in which extents get space and are downloaded. The ranges
/// that commits and checkpoints read precede all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CachePriority {
    /// Queries read it now, and the plan has it on this node.
    Queried,
    /// Queries will read it when a move or a merge ends. Or they read it for several absent hosts,
    /// whose misses together would exceed the bucket's read limit.
    Expected,
    /// It is read after a takeover, or while a single host is absent. A missing index would cost the
    /// next takeover ten times the GETs that such payload costs now, so indexes come first.
    Standby,
}

/// The parts of a tenant, in the order of the GETs that each of their bytes saves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TenantPart {
    Index,
    /// Of the second holder of a shard. The first one can answer all queries.
    SecondIndex,
    Payload,
    /// Queries read it from the moment at which its merge ends.
    MergeOutput,
    /// The index of a merge's output on a reader, which serves its old checkpoint until it has that.
    ReaderOutput,
}

/// A range of an object that a role needs.
#[derive(Clone)]
pub(super) struct Extent {
    pub tenant: TenantName,
    pub object: ObjectHandle,
    pub range: Range<u64>,
    pub priority: CachePriority,
    pub part: TenantPart,
    /// Whether queries read it now.
    pub is_queried: bool,
    /// Whether it is the payload of a reader or a cache home, which does not build the tenant's runs.
    pub is_shared: bool,
    pub missing_bytes: u64,
}

impl Extent {
    pub fn get_length(&self) -> u64 {
        self.range.end - self.range.start
    }

    pub fn is_standby_index(&self) -> bool {
        self.priority == CachePriority::Standby && self.part == TenantPart::Index
    }
}

/// What this node's roles need of one tenant.
pub(super) struct TenantContents {
    pub name: TenantName,
    pub extents: Vec<Extent>,
    /// Its queries a second for each byte. Without queries on this node it is its size, since a
    /// small tenant is quickly downloaded.
    pub weight: f64,
    pub is_paused: bool,
    pub planned_space: PlannedSpace,
}

/// What the planner has decided for a tenant with cache homes or shards, whose hosts have to agree.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PlannedSpace {
    /// It has neither, so this node decides.
    Undecided,
    Reserved,
    Denied,
}

/// The weight that each tenant had when this node last owned it.
pub(super) type OwnerWeights = BTreeMap<TenantName, f64>;

impl Placement {
    /// Also updates `owner_weights`.
    pub(super) fn list_contents(
        &self,
        announcements: &BTreeMap<TenantName, Checkpoint>,
        owner_weights: &mut OwnerWeights,
    ) -> Vec<TenantContents> {
        let (view, host) = (self.context.cluster.get_view(), self.context.get_host());
        let mut tenants: BTreeSet<_> = announcements.keys().cloned().collect();
        tenants.extend(self.ownership.list_open().iter().map(|open| open.name.clone()));
        tenants.extend(view.plan.iterate_host_assignments(host).map(|(tenant, _)| tenant.clone()));
        owner_weights.retain(|tenant, _| tenants.contains(tenant));
        let find_contents = |tenant| {
            self.find_tenant_contents(tenant, announcements.get(tenant), owner_weights, &view)
        };
        tenants.iter().filter_map(find_contents).collect()
    }

    fn find_tenant_contents(
        &self,
        tenant: &TenantName,
        announcement: Option<&Checkpoint>,
        owner_weights: &mut OwnerWeights,
        view: &ClusterView,
    ) -> Option<TenantContents> {
        let open = self.ownership.find_open(tenant);
        let checkpoint = match &open {
            Some(open) => self
                .needs_cache(open, view)
                .then(|| self.checkpoints.read_local_checkpoint(open))?,
            None => announcement.cloned().or_else(|| self.checkpoints.find_checkpoint(tenant))?,
        };
        let (assignment, host) = (view.plan.find_assignment(tenant), self.context.get_host());
        let is_reader = assignment.is_some_and(|assignment| assignment.readers.contains(&host));
        let is_distributed = assignment.is_some_and(Assignment::is_distributed);
        let uncached_rank = assignment.and_then(|assignment| assignment.uncached_rank);
        let byte_count = checkpoint.count_bytes().iter().sum::<u64>().max(1) as f64;
        let mut is_paused = false;
        let weight = match (uncached_rank, &open) {
            (Some(rank), _) => f64::from(rank).exp2(),
            _ if is_distributed => PLANNED_WEIGHT / byte_count,
            (_, Some(open)) => {
                let activity = open.activity.lock();
                is_paused = activity.have_queries_paused(self.context.runtime.now());
                let query_rate =
                    activity.get_mean_query_rate() + QUERY_RETENTION.as_secs_f64().recip();
                let weight = query_rate / byte_count * if is_paused { PAUSE_FACTOR } else { 1.0 };
                owner_weights.insert(tenant.clone(), weight);
                weight
            }
            // A former owner is a reader until the new one is warm. Any other reader's tenant is busy.
            _ if is_reader => {
                owner_weights.get(tenant).copied().unwrap_or(PLANNED_WEIGHT / byte_count)
            }
            _ => byte_count,
        };
        let roles = LocalRoles {
            assignment,
            is_owner: open.is_some(),
            is_reader,
            is_announced: announcement.is_some(),
        };
        Some(TenantContents {
            name: tenant.clone(),
            extents: self.list_extents(tenant, &checkpoint, &roles, view),
            weight,
            is_paused,
            planned_space: match uncached_rank {
                Some(_) => PlannedSpace::Denied,
                None if is_distributed => PlannedSpace::Reserved,
                None => PlannedSpace::Undecided,
            },
        })
    }

    fn list_extents(
        &self,
        tenant: &TenantName,
        checkpoint: &Checkpoint,
        roles: &LocalRoles,
        view: &ClusterView,
    ) -> Vec<Extent> {
        use CachePriority::*;
        let &LocalRoles { assignment, is_owner, is_reader, is_announced } = roles;
        let (host, cache) = (self.context.get_host(), &self.context.cache);
        let is_standby = assignment.is_some_and(|assignment| assignment.standby == Some(host));
        let is_planned_owner = assignment.is_none_or(|assignment| assignment.planned_owner == host);
        let executor_priority = match is_owner || is_reader {
            true => Some(Queried),
            false => (is_announced || is_planned_owner).then_some(Expected),
        };
        let mut outputs = self.list_merge_outputs(tenant);
        if !outputs.is_empty() {
            let named_ids = checkpoint.list_object_ids();
            outputs.retain(|output| !named_ids.contains(&output.handle.get_id()));
        }
        let mut extents = Vec::new();
        for (index, StoredObject { handle, index_range }) in
            checkpoint.objects.iter().chain(&outputs).enumerate()
        {
            let (key, is_output) = (handle.get_key(), index >= checkpoint.objects.len());
            let planned_home =
                assignment.and_then(|assignment| assignment.choose_cache_home(key, |_| true));
            let (payload_priority, is_payload_planned) = match planned_home {
                Some(home) => {
                    let is_home =
                        view.choose_cache_home(tenant, key) == Some(self.context.get_local());
                    (is_home.then_some(Queried), home == host)
                }
                None => (executor_priority, is_reader || is_planned_owner),
            };
            let (index_priority, index_part) = match assignment
                .and_then(|assignment| assignment.find_holders(key))
            {
                None => (executor_priority.or(is_standby.then_some(Standby)), TenantPart::Index),
                Some([first, ..]) if *first == host => (Some(Queried), TenantPart::Index),
                Some(holders) => {
                    (holders.contains(&host).then_some(Queried), TenantPart::SecondIndex)
                }
            };
            for (range, priority, part) in [
                (index_range.clone(), index_priority, index_part),
                (index_range.end..handle.get_size(), payload_priority, TenantPart::Payload),
            ] {
                let Some(priority) = priority.filter(|_| !range.is_empty()) else { continue };
                let is_payload = part == TenantPart::Payload;
                let mut extent = Extent {
                    tenant: tenant.clone(),
                    object: handle.clone(),
                    missing_bytes: cache.count_missing_bytes(handle, range.clone()),
                    range,
                    priority,
                    part,
                    is_queried: priority == Queried,
                    is_shared: is_payload && (planned_home.is_some() || (is_reader && !is_owner)),
                };
                if is_payload && !is_payload_planned && extent.missing_bytes > 0 {
                    let has_several_absences = view.count_absent_hosts() > 1;
                    extent.priority =
                        if extent.is_queried && has_several_absences { Expected } else { Standby };
                }
                if !is_output {
                    extents.push(extent);
                } else if extent.is_queried && extent.priority != Standby {
                    let part = match is_owner || is_payload {
                        true => TenantPart::MergeOutput,
                        false => TenantPart::ReaderOutput,
                    };
                    extents.push(Extent { priority: Expected, part, is_queried: false, ..extent });
                }
            }
        }
        defer_small_standby_extents(&mut extents);
        extents
    }
}

/// The roles of this node for one tenant that its assignment does not show, or that every object needs.
struct LocalRoles<'a> {
    assignment: Option<&'a Assignment>,
    is_owner: bool,
    is_reader: bool,
    is_announced: bool,
}

/// Marks the smallest missing `extents` of one tenant's standby as cached, as far as it may lag.
fn defer_small_standby_extents(extents: &mut [Extent]) {
    let mut extents = Vec::from_iter(extents.iter_mut().filter(|extent| extent.is_standby_index()));
    let index_bytes: u64 = extents.iter().map(|extent| extent.get_length()).sum();
    let mut free_bytes = (index_bytes / STANDBY_LAG_DIVISOR).min(MAX_STANDBY_LAG_BYTES);
    extents.sort_by_key(|extent| extent.missing_bytes);
    for extent in extents {
        let Some(remaining_bytes) = free_bytes.checked_sub(extent.missing_bytes) else { break };
        (free_bytes, extent.missing_bytes) = (remaining_bytes, 0);
    }
}
