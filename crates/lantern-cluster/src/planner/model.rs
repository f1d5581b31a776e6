//! The cost of a placement: how much of each node's CPU and cache its roles use.

use std::ops::{Add, Mul, Sub};

use super::load::{Eligibility, NodeLoad};
use crate::NodeId;

/// Cache space is free up to this fill. The rest is for merges and for the growth of tenants.
const FREE_CACHE_FILL: f64 = 0.85;

/// Beyond that, a percent of a cache costs as much as this many percent of a CPU.
const CACHE_PRICE_SLOPE: f64 = 10.0;

/// If the data exceeds this fill of all caches, they count as correspondingly larger. The excess
/// is then spread evenly, with the usual tolerance.
const MAX_MEAN_CACHE_FILL: f64 = 0.78;

/// An amount of CPU and cache, as fractions of the mean node.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Resources {
    pub cpu: f64,
    pub cache: f64,
    /// The part of `cache` that indexes take.
    pub index: f64,
}

impl Add for Resources {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let index = self.index + other.index;
        Self { cpu: self.cpu + other.cpu, cache: self.cache + other.cache, index }
    }
}

impl Mul<f64> for Resources {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { cpu: self.cpu * factor, cache: self.cache * factor, index: self.index * factor }
    }
}

impl Sub for Resources {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(other.mul(-1.0))
    }
}

pub(super) struct NodeModel {
    pub id: NodeId,
    pub eligibility: Eligibility,
    pub capacity: Resources,
    pub used: Resources,
    /// One core of this node, as a fraction of the mean node's CPU.
    pub core_share: f64,
}

impl NodeModel {
    /// Returns the price of CPU with `demand` added, which is the utilization.
    pub fn get_cpu_price(&self, demand: Resources) -> f64 {
        (self.used.cpu + demand.cpu) / self.capacity.cpu
    }

    pub fn get_cache_fill(&self, demand: Resources) -> f64 {
        (self.used.cache + demand.cache) / self.capacity.cache
    }

    pub fn get_cache_price(&self, demand: Resources) -> f64 {
        CACHE_PRICE_SLOPE * (self.get_cache_fill(demand) - FREE_CACHE_FILL).max(0.0)
    }

    /// Returns the integral of both prices over `demand`, which may be negative.
    pub fn get_added_cost(&self, demand: Resources) -> f64 {
        let get_cost = |demand| {
            self.capacity.cpu * self.get_cpu_price(demand).powi(2)
                + self.capacity.cache * self.get_cache_price(demand).powi(2) / CACHE_PRICE_SLOPE
        };
        (get_cost(demand) - get_cost(Resources::default())) / 2.0
    }
}

/// Returns a model without roles for each of `loads`, and the mean cache size in bytes.
pub(super) fn create_node_models(loads: &[NodeLoad]) -> (Vec<NodeModel>, f64) {
    let get_mean = |get_value: fn(&NodeLoad) -> f64| {
        loads.iter().map(get_value).sum::<f64>() / loads.len() as f64
    };
    let get_cache_bytes = |load: &NodeLoad| load.cache_bytes.max(1) as f64;
    let mean_cpu = get_mean(|load| load.core_count * load.core_speed);
    let mean_cache_bytes = get_mean(get_cache_bytes);
    let create_model = |load: &NodeLoad| {
        let core_share = load.core_speed / mean_cpu;
        let cache = get_cache_bytes(load) / mean_cache_bytes;
        NodeModel {
            id: load.id,
            eligibility: load.eligibility,
            capacity: Resources { cpu: load.core_count * core_share, cache, index: cache },
            used: Resources::default(),
            core_share,
        }
    };
    (loads.iter().map(create_model).collect(), mean_cache_bytes)
}

/// Applies [`MAX_MEAN_CACHE_FILL`]. The capacity for indexes stays the real size of the cache.
pub(super) fn scale_caches(nodes: &mut [NodeModel]) {
    let mean_fill = nodes.iter().map(|node| node.used.cache).sum::<f64>() / nodes.len() as f64;
    for node in nodes {
        node.capacity.cache = node.capacity.index * (mean_fill / MAX_MEAN_CACHE_FILL).max(1.0);
    }
}
