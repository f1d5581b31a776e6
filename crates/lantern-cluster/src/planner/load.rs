//! What each node reports to the planner.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use lantern_api::{Epoch, TenantName};
use serde::{Deserialize, Serialize};

use super::MAX_PLANNED_UTILIZATION;
use crate::HostId;

/// The time of one request on the I/O threads, with the transfers of its data. No task is charged
/// for that.
pub(super) const REQUEST_CPU_SECONDS: f64 = 350e-6;

/// On a machine without idle time, the kernel would give a node about this fraction of its cores.
const MIN_AVAILABLE_FRACTION: f64 = 0.25;

/// An object is large if its payload exceeds a node's cache divided by this number. Objects have at most
/// 16 MiB, so only caches of up to 512 MiB have large ones.
pub const LARGE_OBJECT_DIVISOR: u64 = 32;

/// The capacity of a node, and what its tenants use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeLoad {
    pub host: HostId,
    #[serde(default)]
    pub zone: Option<Arc<str>>,
    /// Whether it may get new roles and tenants. It keeps its present ones in any case.
    pub accepts_roles: bool,
    /// See [`CpuUsage::available_cores`].
    pub core_count: f64,
    /// The work that one core does in a second, in a unit that all nodes share.
    pub core_speed: f64,
    pub cache_bytes: u64,
    #[serde(default)]
    pub backlog: CpuBacklog,
    /// Whether its timers or this report were late, so that `core_count` may be far below its usual value.
    #[serde(default)]
    pub is_starved: bool,
    /// Whether the bucket throttles its reads.
    #[serde(default)]
    pub is_throttled: bool,
    /// The bytes that queries read on this node, and that it has yet to download.
    pub queried_cold_bytes: u64,
    /// The bytes that queries read on this node, and that do not fit its cache.
    #[serde(default)]
    pub excess_bytes: u64,
    /// The open tenants. An idle tenant is released, and so costs the planner nothing.
    pub tenants: Vec<TenantLoad>,
    /// The cores that the node uses as a reader of other nodes' tenants.
    pub reader_cores: Vec<(TenantName, f32)>,
    /// The tenants that it has owned or is about to own, and of which it has cached less than half.
    #[serde(default)]
    pub cold_tenants: BTreeSet<TenantName>,
}

/// The work that has been waiting for a node's cores for several seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CpuBacklog {
    #[default]
    None,
    /// Requests have been waiting, and the node refuses some or soon will.
    Requests,
    /// Commits are at risk: checkpoints also lag so far that the node will soon refuse them, or the
    /// I/O threads are saturated.
    Checkpoints,
}

/// The cores that the tenants of a node use, and the cores that are available to them.
#[derive(Clone, Copy, Debug)]
pub struct CpuUsage {
    pub used_cores: f64,
    pub available_cores: f64,
}

impl CpuUsage {
    /// `available_cores` are those that tenants use and the idle ones. A node without idle time is
    /// then fully utilized, whether refusals, the kernel, other processes or the hypervisor take the
    /// rest of `core_count`.
    pub fn new(used_cores: f64, available_cores: f64, core_count: f64) -> Self {
        let available_cores =
            available_cores.clamp(MIN_AVAILABLE_FRACTION * core_count, core_count);
        Self { used_cores, available_cores }
    }

    /// Each of `tenant_loads` has a tenant's cores for writes and for queries, and its request rate.
    pub fn count_used_cores(tenant_loads: impl Iterator<Item = [f32; 3]>) -> f64 {
        let get_cores = |[write_cores, query_cores, request_rate]: [f32; 3]| {
            f64::from(write_cores + query_cores) + f64::from(request_rate) * REQUEST_CPU_SECONDS
        };
        tenant_loads.map(get_cores).fold(0.0, |sum, cores| sum + cores)
    }
}

impl NodeLoad {
    /// Returns the cores that further tenants may take. It is negative if the node should take none.
    pub fn count_spare_cores(&self) -> f64 {
        match self.backlog {
            CpuBacklog::None => MAX_PLANNED_UTILIZATION * self.core_count - self.count_used_cores(),
            _ => f64::NEG_INFINITY,
        }
    }

    pub(super) fn count_used_cores(&self) -> f64 {
        let owner_loads = (self.tenants.iter())
            .map(|tenant| [tenant.write_cores, tenant.query_cores, tenant.request_rate]);
        let reader_loads = self.reader_cores.iter().map(|(_, cores)| [0.0, *cores, 0.0]);
        CpuUsage::count_used_cores(owner_loads.chain(reader_loads))
    }

    /// Returns the cores that are available to its tenants if `idle_cores` are idle.
    pub(super) fn count_available_cores(&self, idle_cores: f64) -> f64 {
        let used_cores = self.count_used_cores();
        CpuUsage::new(used_cores, used_cores + idle_cores, self.core_count).available_cores
    }
}

/// Whether a tenant's owner has cached what its queries read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheState {
    #[default]
    Warm,
    /// It lacks a large part, and is downloading that.
    Warming,
    /// It lacks a large part, and has no space for that.
    Uncached,
}

/// What one tenant uses on its owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TenantLoad {
    pub name: TenantName,
    /// Decides between two nodes that report the same tenant.
    pub epoch: Epoch,
    /// CPU seconds a second for commits, applies, checkpoints and merges.
    pub write_cores: f32,
    pub query_cores: f32,
    /// Commits and answered queries a second, which also take time on the I/O threads.
    pub request_rate: f32,
    /// The queries a second of the last minutes.
    #[serde(default)]
    pub query_rate: f32,
    /// The bytes of its runs that a search ranks with.
    pub index_bytes: u64,
    /// The other bytes of its runs.
    pub payload_bytes: u64,
    /// The payload bytes of its objects above [`LARGE_OBJECT_DIVISOR`], by key, if it has cache homes.
    #[serde(default)]
    pub large_objects: BTreeMap<String, u64>,
    /// The index bytes of each run that should be in a shard, by key. They are part of `index_bytes`.
    /// A run that is too large for one shard has an entry for each of its objects.
    #[serde(default)]
    pub sharded_runs: BTreeMap<String, u64>,
    /// Whether it is queried often enough to be worth caching.
    pub has_queries: bool,
    #[serde(default)]
    pub cache_state: CacheState,
    /// Whether its traffic has not been measured for a whole averaging period on this node.
    pub is_recently_opened: bool,
    pub is_movable: bool,
}
