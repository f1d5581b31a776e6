//! How much of each node's CPU and cache its roles use.

use std::{
    collections::BTreeSet,
    fmt,
    ops::{Add, Mul, Sub},
    sync::Arc,
};

use super::{
    budget::ColdBudget,
    history::History,
    load::{CpuBacklog, NodeLoad},
};
use crate::{HostId, successors::select_successors};

/// Roles leave a cache above this fill, just before warming has to omit some of their bytes.
pub(super) const MAX_FILL: f64 = 0.92;

/// A node takes a tenant up to this fill of its cache. The rest is for growth, merges and a failed
/// node's tenants, and meanwhile holds standbys' indexes.
pub(super) const MAX_PLANNED_FILL: f64 = 0.87;

/// The caches count as full above this mean fill. An optional role goes to a single cache only up to
/// this fill, from which the cycle of its tenants' merges cannot take it to [`MAX_FILL`].
pub(super) const MAX_MEAN_FILL: f64 = 0.82;

/// An amount of CPU and cache, as fractions of the mean node.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Resources {
    /// The average over minutes.
    pub cpu: f64,
    /// The average over seconds, without the nominal load.
    pub recent_cpu: f64,
    pub cache: f64,
}

impl Resources {
    pub fn from_cache(cache: f64) -> Self {
        Self { cache, ..Self::default() }
    }

    /// Returns the higher of the two averages, which is what a node must have space for.
    pub fn get_max_cpu(self) -> f64 {
        self.cpu.max(self.recent_cpu)
    }
}

impl Add for Resources {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            cpu: self.cpu + other.cpu,
            recent_cpu: self.recent_cpu + other.recent_cpu,
            cache: self.cache + other.cache,
        }
    }
}

impl Mul<f64> for Resources {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self {
            cpu: self.cpu * factor,
            recent_cpu: self.recent_cpu * factor,
            cache: self.cache * factor,
        }
    }
}

impl Sub for Resources {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(other.mul(-1.0))
    }
}

pub(super) struct NodeModel {
    pub host: HostId,
    /// `None` for a node without a zone, and for an absent host.
    zone: Option<Arc<str>>,
    pub accepts_roles: bool,
    pub backlog: CpuBacklog,
    /// The nodes that share its tenants after its failure.
    pub successors: Vec<usize>,
    pub capacity: Resources,
    /// The part of `capacity.recent_cpu` that it has reported as unused. It is 0 for an absent host.
    pub idle_cpu: f64,
    /// With every tenant on its planned owner.
    pub used: Resources,
    /// The part of `used` that tenants with readers take, which no move of a small tenant frees.
    pub fixed: Resources,
    /// The indexes that it holds only as a standby, in the space that `used` leaves.
    pub standby_cache: f64,
    /// Whether it has been starved for a short time. Its average capacity then ignores that time.
    pub is_starved: bool,
    /// Whether it serves tenants whose planned owner cannot take them.
    pub is_successor: bool,
    /// Whether it has had no idle time for longer than noise lasts.
    pub has_lasting_overload: bool,
    /// See [`NodeHistory::is_filling`](super::history::NodeHistory::is_filling).
    pub is_filling: bool,
}

impl NodeModel {
    fn new(host: HostId, accepts_roles: bool, capacity: Resources) -> Self {
        Self {
            host,
            zone: None,
            accepts_roles,
            backlog: CpuBacklog::None,
            successors: Vec::new(),
            capacity,
            idle_cpu: 0.0,
            used: Resources::default(),
            fixed: Resources::default(),
            standby_cache: 0.0,
            is_starved: false,
            is_successor: false,
            has_lasting_overload: false,
            is_filling: false,
        }
    }

    pub fn has_same_zone(&self, other: &Self) -> bool {
        self.zone.is_some() && self.zone == other.zone
    }

    /// Returns `amount` as fractions of this node.
    pub fn get_fractions(&self, amount: Resources) -> Resources {
        Resources {
            cpu: amount.cpu / self.capacity.cpu,
            recent_cpu: amount.recent_cpu / self.capacity.recent_cpu,
            cache: amount.cache / self.capacity.cache,
        }
    }

    /// Returns the CPU utilization and the fill of the cache, with `demand` added.
    pub fn get_utilization(&self, demand: Resources) -> Resources {
        self.get_fractions(self.used + demand)
    }
}

pub(super) struct ClusterModel {
    /// One for each of the loads, and then one for each absent host.
    pub nodes: Vec<NodeModel>,
    pub mean_cache_bytes: f64,
    /// The work that the mean node can do, in cores times their speed.
    pub mean_capacity: f64,
    pub budget: ColdBudget,
    pub has_absent_host: bool,
    /// Whether queries read more than all caches hold.
    is_short_of_cache: bool,
}

impl ClusterModel {
    /// Creates a model without roles.
    pub fn new(loads: &[NodeLoad], absent_hosts: &BTreeSet<HostId>, history: &mut History) -> Self {
        let node_count = loads.len() as f64;
        let get_mean =
            |get_value: fn(&NodeLoad) -> f64| loads.iter().map(get_value).sum::<f64>() / node_count;
        let get_cache_bytes = |load: &NodeLoad| load.cache_bytes.max(1) as f64;
        let mean_capacity = get_mean(|load| load.core_count * load.core_speed);
        let mean_cache_bytes = get_mean(get_cache_bytes);
        let present_nodes = loads.iter().map(|load| {
            // A backlog shows at once that no core is idle, which the averages would show too late.
            let recent_core_count = match load.backlog {
                CpuBacklog::None => load.core_count,
                _ => load.count_available_cores(0.0),
            };
            let (round, core_speed) = (history.round, load.core_speed / mean_capacity);
            let node_history = history.get_node(load.host);
            let is_starved = node_history.record_starvation(load.is_starved, round);
            let capacity = Resources {
                cpu: match is_starved {
                    true => node_history.find_capacity().unwrap_or(load.core_count * core_speed),
                    false => node_history.average_capacity(load.core_count, core_speed),
                },
                recent_cpu: recent_core_count * core_speed,
                cache: get_cache_bytes(load) / mean_cache_bytes,
            };
            NodeModel {
                zone: load.zone.clone(),
                backlog: load.backlog,
                is_starved,
                idle_cpu: (recent_core_count - load.count_used_cores()).max(0.0) * core_speed,
                ..NodeModel::new(load.host, load.accepts_roles, capacity)
            }
        });
        let absent_nodes = (absent_hosts.iter()).map(|host| {
            NodeModel::new(*host, false, Resources { cpu: 1.0, recent_cpu: 1.0, cache: 1.0 })
        });
        let mut nodes = Vec::from_iter(present_nodes.chain(absent_nodes));
        for owner in 0..nodes.len() {
            let others = (0..loads.len()).filter(|node| *node != owner).collect();
            nodes[owner].successors = select_successors(nodes[owner].host, others, |node| {
                (nodes[*node].host, nodes[*node].has_same_zone(&nodes[owner]))
            });
        }
        Self {
            budget: ColdBudget::new(loads, nodes.len(), mean_cache_bytes),
            nodes,
            mean_cache_bytes,
            mean_capacity,
            has_absent_host: !absent_hosts.is_empty(),
            is_short_of_cache: false,
        }
    }

    /// Empties the budget if the data exceeds the caches. The nodes must be charged for their roles. The
    /// fill alone is no evidence, since it includes the tenants that nobody queries.
    pub fn check_cache_space(&mut self, loads: &[NodeLoad]) {
        self.is_short_of_cache =
            self.get_mean_fill(0.0) > MAX_FILL && loads.iter().any(|load| load.excess_bytes > 0);
        if self.is_short_of_cache {
            self.budget.clear_remainder();
        }
    }

    /// Returns whether a role may change for balance. That gain would not outlast a host's absence.
    pub fn can_rebalance(&self) -> bool {
        self.budget.has_remainder() && !self.has_absent_host
    }

    /// Returns the CPU utilization of all nodes together.
    pub fn get_mean_utilization(&self) -> f64 {
        self.nodes.iter().map(|node| node.used.cpu).sum::<f64>() / self.nodes.len() as f64
    }

    /// Returns the factor by which the thresholds of the fill rise if the roles exceed
    /// [`MAX_MEAN_FILL`], so that the excess is spread evenly. Among caches that all overflow, that
    /// would gain nothing.
    pub fn get_fill_scale(&self) -> f64 {
        match self.is_short_of_cache {
            true => 1.0,
            false => (self.get_mean_fill(0.0) / MAX_MEAN_FILL).max(1.0),
        }
    }

    /// Returns the fill of all caches together, with `cache` added.
    pub fn get_mean_fill(&self, cache: f64) -> f64 {
        let used_cache: f64 = self.nodes.iter().map(|node| node.used.cache).sum();
        (used_cache + cache) / self.nodes.len() as f64
    }
}

/// Lists each node's CPU capacity, its planned CPU utilization over minutes and over seconds, and its fill, in percent.
impl fmt::Display for ClusterModel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.nodes.iter().try_for_each(|node| {
            let Resources { cpu, recent_cpu, cache } = node.get_fractions(node.used) * 100.0;
            let (host, capacity) = (node.host.0 >> 48, 100.0 * node.capacity.cpu);
            write!(
                formatter,
                "[{host:04x} capacity={capacity:.0} cpu={cpu:.0}/{recent_cpu:.0} fill={cache:.0}]"
            )
        })
    }
}
