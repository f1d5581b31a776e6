//! The figures that the targets name, derived from a report's measurements.

use std::collections::BTreeMap;

use serde::Serialize;

use super::recovery::{OverloadSummary, RecoverySummary};
use super::resources::BucketStatistics;
use super::space::SpaceSummary;
use super::{FaultReport, Latencies, Report, RequestLatencies, ResourceSample};

/// A run is void if the generator's p99 lag exceeds this.
pub(super) const MAX_GENERATOR_LAG_MS: f64 = 10.0;

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub is_void: bool,
    pub commits: Latencies,
    pub queries: Latencies,
    /// The commits and queries that got no answer in time, the probes after a fault included.
    pub failed_request_count: u64,
    pub largest_tenant_commits: Latencies,
    pub largest_tenant_queries: Latencies,
    /// Acknowledged commits a second.
    pub goodput: f64,
    /// For each fault, the requests scheduled from its start to its end.
    pub fault_latencies: Vec<RequestLatencies<2>>,
    /// One for each fault.
    pub fault_recoveries: Vec<RecoverySummary>,
    /// Over the whole measurement.
    #[serde(flatten)]
    pub overload: OverloadSummary,
    pub cpu: Option<CpuSummary>,
    pub bucket: Option<BucketSummary>,
    /// The bucket's traffic in the second half of `--settle`.
    pub idle_bucket: Option<BucketSummary>,
    pub space: SpaceSummary,
    pub recall: Option<f64>,
    pub worst_tenant_recall: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct CpuSummary {
    pub commits_per_cpu_second: f64,
    pub node_cores: f64,
    pub busiest_node_cores: f64,
    pub generator_cores: f64,
    pub simulator_cores: Option<f64>,
    pub max_node_memory_bytes: f64,
    pub max_total_memory_bytes: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct BucketSummary {
    pub requests_per_second: BTreeMap<String, f64>,
    pub throttled_per_second: f64,
    pub uploaded_bytes_per_second: f64,
    pub downloaded_bytes_per_second: f64,
    pub dollars_per_hour: f64,
    pub dollars_per_million_commits: f64,
}

impl Report {
    pub fn compute_summary(&self) -> Summary {
        let commits = self.load.latencies.combine_commits();
        let queries = self.load.latencies.combine_queries();
        let probes =
            self.faults.iter().flat_map(|fault| [&fault.first_commits, &fault.first_queries]);
        let failed_request_count =
            probes.chain([&commits, &queries]).map(|latencies| latencies.failed_count).sum();
        let acknowledged = self
            .load
            .seconds
            .iter()
            .map(|second| second.acknowledged_count + second.affected_acknowledged_count);
        let goodput = acknowledged.sum::<u64>() as f64 / self.settings.duration_seconds;
        let compute_recall =
            |found_count: usize, expected_count: usize| found_count as f64 / expected_count as f64;
        let found_count = self.recall.iter().map(|tenant| tenant.found_count).sum();
        let expected_count = self.recall.iter().map(|tenant| tenant.expected_count).sum();
        let recalls = self
            .recall
            .iter()
            .map(|tenant| compute_recall(tenant.found_count, tenant.expected_count));
        Summary {
            is_void: self.load.generator_lag.get_quantile_ms(0.99) > MAX_GENERATOR_LAG_MS,
            commits,
            queries,
            failed_request_count,
            largest_tenant_commits: self.load.largest_tenant_latencies.combine_commits(),
            largest_tenant_queries: self.load.largest_tenant_latencies.combine_queries(),
            goodput,
            fault_latencies: self
                .faults
                .iter()
                .map(|fault| self.collect_fault_latencies(fault))
                .collect(),
            fault_recoveries: self
                .faults
                .iter()
                .map(|fault| self.summarize_recovery(fault))
                .collect(),
            overload: self.summarize_overload(0.0, f64::INFINITY),
            cpu: summarize_cpu(&self.resources, goodput),
            bucket: summarize_bucket(&self.resources, goodput),
            idle_bucket: summarize_bucket(
                &self.idle_resources[self.idle_resources.len() / 2..],
                0.0,
            ),
            space: self.summarize_space(),
            recall: (expected_count > 0).then(|| compute_recall(found_count, expected_count)),
            worst_tenant_recall: recalls.reduce(f64::min),
        }
    }

    /// The latencies of the requests scheduled from the start to the end of a fault.
    pub fn collect_fault_latencies(&self, fault: &FaultReport) -> RequestLatencies<2> {
        self.collect_latencies(fault.start_seconds, fault.end_seconds.ceil())
    }

    /// Both bounds are rounded down to whole seconds.
    pub(super) fn collect_latencies(
        &self,
        start_seconds: f64,
        end_seconds: f64,
    ) -> RequestLatencies<2> {
        let seconds = self.load.seconds.iter().take(end_seconds as usize);
        let mut latencies = RequestLatencies::default();
        seconds.skip(start_seconds as usize).for_each(|second| latencies.merge(&second.latencies));
        latencies
    }
}

fn summarize_cpu(samples: &[ResourceSample], goodput: f64) -> Option<CpuSummary> {
    let [first, .., last] = samples else { return None };
    let seconds = last.seconds - first.seconds;
    let cores = || {
        let earlier = first.node_cpu_seconds.iter().chain(std::iter::repeat(&0.0));
        last.node_cpu_seconds
            .iter()
            .zip(earlier)
            .map(|(later, earlier)| (later - earlier) / seconds)
    };
    let memories = || samples.iter().map(|sample| sample.node_memory_bytes.iter().copied());
    let simulator_seconds = last.simulator_cpu_seconds.zip(first.simulator_cpu_seconds);
    Some(CpuSummary {
        commits_per_cpu_second: goodput / cores().sum::<f64>(),
        node_cores: cores().sum(),
        busiest_node_cores: cores().fold(0.0, f64::max),
        generator_cores: (last.generator_cpu_seconds - first.generator_cpu_seconds) / seconds,
        simulator_cores: simulator_seconds.map(|(later, earlier)| (later - earlier) / seconds),
        max_node_memory_bytes: memories().flatten().fold(0.0, f64::max),
        max_total_memory_bytes: memories().map(Iterator::sum).fold(0.0, f64::max),
    })
}

fn summarize_bucket(samples: &[ResourceSample], goodput: f64) -> Option<BucketSummary> {
    let mut samples =
        samples.iter().filter_map(|sample| Some((sample.seconds, sample.bucket.as_ref()?)));
    let ((start_seconds, first), (end_seconds, last)) = (samples.next()?, samples.next_back()?);
    let compute_rate = |get_total: &dyn Fn(&BucketStatistics) -> f64| {
        (get_total(last) - get_total(first)) / (end_seconds - start_seconds)
    };
    let dollars_per_second = compute_rate(&BucketStatistics::compute_dollars);
    let request_rates = last
        .requests
        .keys()
        .map(|kind| (kind.clone(), compute_rate(&|total| total.get_request_count(kind))));
    Some(BucketSummary {
        requests_per_second: request_rates.collect(),
        throttled_per_second: compute_rate(&|total| total.throttled as f64),
        uploaded_bytes_per_second: compute_rate(&|total| total.bytes_in as f64),
        downloaded_bytes_per_second: compute_rate(&|total| total.bytes_out as f64),
        dollars_per_hour: dollars_per_second * 3600.0,
        dollars_per_million_commits: dollars_per_second / goodput * 1e6,
    })
}
