//! Samples the nodes' `/metrics` and the simulator's `/_admin/stats`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use http::Method;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::http::{Endpoint, Router};

const SCRAPE_TIMEOUT: Duration = Duration::from_millis(800);
const DOLLARS_PER_WRITE: f64 = 5.0 / 1e6;
const DOLLARS_PER_READ: f64 = 0.4 / 1e6;
const CPU_METRIC: &str = "process_cpu_seconds_total";
const MEMORY_METRIC: &str = "process_resident_memory_bytes";

/// The reply of `GET /_admin/stats`, summed over the shards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BucketStatistics {
    pub requests: BTreeMap<String, u64>,
    pub throttled: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub stored_bytes: u64,
    pub object_count: u64,
}

impl BucketStatistics {
    fn add_shard(mut self, shard: Self) -> Self {
        for (kind, count) in shard.requests {
            *self.requests.entry(kind).or_default() += count;
        }
        self.throttled += shard.throttled;
        self.bytes_in += shard.bytes_in;
        self.bytes_out += shard.bytes_out;
        self.stored_bytes += shard.stored_bytes;
        self.object_count += shard.object_count;
        self
    }

    pub fn get_request_count(&self, kind: &str) -> f64 {
        self.requests.get(kind).copied().unwrap_or(0) as f64
    }

    /// The price of every request so far, at S3's rates. Deletes are free.
    pub fn compute_dollars(&self) -> f64 {
        let count = |kind| self.get_request_count(kind);
        (count("put") + count("list")) * DOLLARS_PER_WRITE
            + (count("get") + count("head")) * DOLLARS_PER_READ
    }
}

/// The state of the cluster at one time. CPU times and counters only rise, also across restarts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResourceSample {
    /// Seconds from the start of the measurement.
    pub seconds: f64,
    pub node_cpu_seconds: Vec<f64>,
    pub node_memory_bytes: Vec<f64>,
    /// Each counter, with its labels in the key, and each gauge without labels, summed over the
    /// nodes; the maximum for `lantern_max_*`. Counters start at 0 with their node's first scrape.
    pub node_metrics: BTreeMap<String, f64>,
    pub generator_cpu_seconds: f64,
    /// The data size of the chunks that the generator has sent, preload included.
    pub sent_chunk_bytes: u64,
    pub simulator_cpu_seconds: Option<f64>,
    pub bucket: Option<BucketStatistics>,
}

impl ResourceSample {
    /// Returns the nodes' metric `lantern_{name}`, unless none has reported it.
    pub fn get_node_metric(&self, name: &str) -> Option<f64> {
        self.node_metrics.get(&format!("lantern_{name}")).copied()
    }
}

#[derive(Default)]
struct NodeMetrics {
    last_scraped: BTreeMap<String, f64>,
    /// Like `last_scraped`, but each counter is its increase since the first scrape, over all
    /// restarts. A node that misses the first sample thus does not add its past to a later one.
    accumulated: BTreeMap<String, f64>,
}

impl NodeMetrics {
    fn update(&mut self, exposition: &str) {
        for line in exposition.lines().filter(|line| !line.starts_with('#')) {
            let Some((name, Ok(value))) =
                line.rsplit_once(' ').map(|(name, value)| (name, value.parse::<f64>()))
            else {
                continue;
            };
            let is_counter = name.ends_with("_total") || name.contains("_total{");
            if !is_counter && name.contains('{') {
                continue;
            }
            let previous = self.last_scraped.insert(name.to_owned(), value).unwrap_or(value);
            let total = self.accumulated.entry(name.to_owned()).or_default();
            match is_counter {
                true if value < previous => *total += value,
                true => *total += value - previous,
                false => *total = value,
            }
        }
    }

    fn get_value(&self, name: &str) -> f64 {
        self.accumulated.get(name).copied().unwrap_or(0.0)
    }
}

pub struct ResourceSampler {
    router: Arc<Router>,
    shards: Arc<[Endpoint]>,
    simulator_pid: Option<u32>,
    nodes: Vec<NodeMetrics>,
}

impl ResourceSampler {
    pub fn new(router: Arc<Router>, shards: Arc<[Endpoint]>, simulator_pid: Option<u32>) -> Self {
        Self { router, shards, simulator_pid, nodes: Vec::new() }
    }

    /// A node that does not answer in time keeps its previous values.
    pub async fn take_sample(&mut self, seconds: f64, sent_chunk_bytes: u64) -> ResourceSample {
        let endpoints = self.router.get_endpoints();
        let scrapes = endpoints.iter().map(|endpoint| {
            tokio::time::timeout(SCRAPE_TIMEOUT, endpoint.fetch_body(Method::GET, "/metrics", ""))
        });
        let statistics =
            self.shards.iter().map(|shard| shard.fetch_json::<BucketStatistics>("/_admin/stats"));
        let (scrapes, statistics) = tokio::join!(join_all(scrapes), join_all(statistics));
        self.nodes.resize_with(endpoints.len(), NodeMetrics::default);
        let mut node_metrics = BTreeMap::new();
        for (node, scrape) in self.nodes.iter_mut().zip(scrapes) {
            if let Ok(Ok(exposition)) = scrape {
                node.update(&String::from_utf8_lossy(&exposition));
            }
            for (name, value) in &node.accumulated {
                // Most label values never occur, and would triple the size of a sample.
                if *value == 0.0 && name.contains('{') {
                    continue;
                }
                let total: &mut f64 = node_metrics.entry(name.clone()).or_default();
                let is_maximum = name.starts_with("lantern_max_");
                *total = if is_maximum { total.max(*value) } else { *total + value };
            }
        }
        let shards = statistics.into_iter().collect::<Result<Vec<_>, _>>().unwrap_or_default();
        let generator_cpu = clock_gettime(ClockId::ProcessCPUTime);
        ResourceSample {
            seconds,
            node_cpu_seconds: self.nodes.iter().map(|node| node.get_value(CPU_METRIC)).collect(),
            node_memory_bytes: self
                .nodes
                .iter()
                .map(|node| node.get_value(MEMORY_METRIC))
                .collect(),
            node_metrics,
            generator_cpu_seconds: generator_cpu.tv_sec as f64 + generator_cpu.tv_nsec as f64 / 1e9,
            sent_chunk_bytes,
            simulator_cpu_seconds: self.simulator_pid.and_then(read_cpu_seconds),
            bucket: shards.into_iter().reduce(BucketStatistics::add_shard),
        }
    }
}

/// The user and system time of a local process. Needs Linux's `/proc`.
fn read_cpu_seconds(pid: u32) -> Option<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = status.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks = times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()?;
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_accumulate_from_the_first_scrape_across_a_restart_and_gauges_do_not() {
        let mut node = NodeMetrics::default();
        node.update("# TYPE a counter\na_total 10\nb 7\nc{kind=\"x\"} 1\n");
        node.update("a_total 12\nb 9\n");
        node.update("a_total 3\nb 2\n");
        assert_eq!(node.accumulated, [("a_total".to_owned(), 5.0), ("b".to_owned(), 2.0)].into());
        node.update("d_total{gate=\"x y\"} 4\n");
        node.update("d_total{gate=\"x y\"} 6\n");
        assert_eq!(node.get_value("d_total{gate=\"x y\"}"), 2.0);
    }
}
