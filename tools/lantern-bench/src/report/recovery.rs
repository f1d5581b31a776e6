//! Whether and when the cluster recovers from a fault or an overload.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde::Serialize;

use super::contention::ContentionSummary;
use super::{FaultReport, Latencies, Report, ResourceSample};
use crate::faults::FaultKind;

/// The interval from the start of a fault to the next fault.
#[derive(Clone, Debug, Serialize)]
pub struct RecoverySummary {
    /// The queries of the failed node's tenants, by their scheduled time in that interval.
    pub queries_from_10_to_60_seconds: Latencies<2>,
    pub queries_from_60_seconds: Latencies<2>,
    /// Only the fault `contended` has this.
    pub contention: Option<ContentionSummary>,
    #[serde(flatten)]
    pub overload: OverloadSummary,
}

/// The signs of overload in an interval. Times are whole seconds from the start of the
/// measurement, and a request belongs to the second in which it was scheduled.
#[derive(Clone, Debug, Serialize)]
pub struct OverloadSummary {
    pub last_failure_seconds: Option<usize>,
    pub max_tenant_run_count: Option<f64>,
    /// The increase of `lantern_refusals_total`, for each gate that refused a request.
    pub refusals_by_gate: BTreeMap<String, f64>,
    pub largest_tenant_seconds: Vec<TenantSecond>,
}

/// In JSON a percentile is `null` if it is infinite or there were no requests.
#[derive(Clone, Debug, Serialize)]
pub struct TenantSecond {
    pub seconds: usize,
    pub failed_count: u64,
    pub commit_p99_ms: f64,
    pub query_p50_ms: f64,
    pub query_p99_ms: f64,
}

impl Report {
    /// Returns the start of the fault after `fault`, which is infinite if there is none.
    pub(super) fn find_next_fault_seconds(&self, fault: &FaultReport) -> f64 {
        (self.faults.iter().map(|next| next.start_seconds))
            .filter(|seconds| *seconds >= fault.end_seconds)
            .fold(f64::INFINITY, f64::min)
    }

    pub fn summarize_recovery(&self, fault: &FaultReport) -> RecoverySummary {
        let next_fault_seconds = self.find_next_fault_seconds(fault);
        let collect_queries = |start_offset: f64, end_offset: f64| {
            let end_seconds = next_fault_seconds.min(fault.start_seconds + end_offset);
            self.collect_latencies(fault.start_seconds + start_offset, end_seconds).affected_queries
        };
        RecoverySummary {
            queries_from_10_to_60_seconds: collect_queries(10.0, 60.0),
            queries_from_60_seconds: collect_queries(60.0, f64::INFINITY),
            contention: (fault.kind == FaultKind::Contended)
                .then(|| self.summarize_contention(fault)),
            overload: self.summarize_overload(fault.start_seconds, next_fault_seconds),
        }
    }

    pub(super) fn summarize_overload(
        &self,
        start_seconds: f64,
        end_seconds: f64,
    ) -> OverloadSummary {
        let seconds = self.load.seconds.iter().enumerate();
        let seconds = seconds.take(end_seconds as usize).skip(start_seconds as usize);
        let last_failure =
            seconds.clone().rfind(|(_, second)| second.latencies.count_failures() > 0);
        let largest_tenant_seconds = seconds.map(|(seconds, second)| {
            let latencies = &second.largest_tenant_latencies;
            let queries = latencies.combine_queries();
            TenantSecond {
                seconds,
                failed_count: latencies.count_failures(),
                commit_p99_ms: latencies.combine_commits().get_quantile_ms(0.99),
                query_p50_ms: queries.get_quantile_ms(0.5),
                query_p99_ms: queries.get_quantile_ms(0.99),
            }
        });
        // Consecutive intervals share a sample, so that every refusal belongs to one of them.
        let [start_index, end_index] = [start_seconds, end_seconds]
            .map(|seconds| self.resources.partition_point(|sample| sample.seconds <= seconds));
        let samples = &self.resources[start_index.saturating_sub(1)..end_index];
        let run_counts =
            samples.iter().filter_map(|sample| sample.get_node_metric("max_tenant_runs"));
        OverloadSummary {
            last_failure_seconds: last_failure.map(|(seconds, _)| seconds),
            max_tenant_run_count: run_counts.reduce(f64::max),
            refusals_by_gate: count_refusals(samples),
            largest_tenant_seconds: largest_tenant_seconds.collect(),
        }
    }

    /// Applies `--recovery-timeout`.
    pub(crate) fn check_recovery(&self, timeout_seconds: f64) -> Result<()> {
        let mut intervals: Vec<_> = (self.faults.iter())
            .map(|fault| (fault.undo_seconds, self.summarize_recovery(fault).overload))
            .collect();
        if intervals.is_empty() {
            intervals.push((0.0, self.summarize_overload(0.0, f64::INFINITY)));
        }
        for (undo_seconds, summary) in intervals {
            let deadline_seconds = (undo_seconds + timeout_seconds).floor();
            let problem = match summary.last_failure_seconds {
                Some(seconds) if seconds as f64 >= deadline_seconds => {
                    format!("a request scheduled at {seconds} s failed")
                }
                _ if deadline_seconds >= self.settings.duration_seconds => {
                    format!("the load ended at {} s", self.settings.duration_seconds)
                }
                _ => continue,
            };
            bail!(
                "--recovery-timeout {timeout_seconds} expects requests to succeed from {deadline_seconds} s on, but {problem}"
            );
        }
        Ok(())
    }
}

fn count_refusals(samples: &[ResourceSample]) -> BTreeMap<String, f64> {
    let [first, .., last] = samples else { return BTreeMap::new() };
    let counts = last.node_metrics.iter().filter_map(|(name, total)| {
        let gate = name.strip_prefix("lantern_refusals_total{gate=\"")?.strip_suffix("\"}")?;
        let count = total - first.node_metrics.get(name).unwrap_or(&0.0);
        (count > 0.0).then(|| (gate.to_owned(), count))
    });
    counts.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BenchArguments;

    /// Faults from 10 to 20 s and from 50 to 60 s, of 100 s. The failed query is at 35 s.
    fn create_report() -> Report {
        let arguments = BenchArguments::parse_flags("peak --duration 100".split(' ')).unwrap();
        let faults = [10.0, 50.0].map(|start_seconds| FaultReport {
            kind: FaultKind::QuerySurge,
            nodes: Vec::new(),
            start_seconds,
            undo_seconds: start_seconds + 10.0,
            end_seconds: start_seconds + 30.0,
            first_commits: Latencies::default(),
            first_queries: Latencies::default(),
        });
        let samples = [(0.0, 1.0, 90.0), (9.0, 2.0, 5.0), (40.0, 9.0, 30.0), (70.0, 9.0, 40.0)];
        let samples = samples.map(|(seconds, refusal_count, run_count)| ResourceSample {
            seconds,
            node_metrics: BTreeMap::from([
                (r#"lantern_refusals_total{gate="runs"}"#.to_owned(), refusal_count),
                ("lantern_max_tenant_runs".to_owned(), run_count),
            ]),
            ..ResourceSample::default()
        });
        let mut report =
            Report::new(arguments.resolve_settings().unwrap(), samples.into(), faults.into());
        report.load.seconds.resize_with(100, Default::default);
        report.load.seconds[35].latencies.queries.record(None);
        report
    }

    #[test]
    fn each_fault_gets_the_failures_runs_and_refusals_until_the_next() {
        let recoveries = create_report().compute_summary().fault_recoveries;
        let [first, second] = [0, 1].map(|index| &recoveries[index].overload);
        assert_eq!(
            (first.last_failure_seconds, first.max_tenant_run_count),
            (Some(35), Some(30.0))
        );
        assert_eq!(first.refusals_by_gate, [("runs".to_owned(), 7.0)].into());
        assert_eq!(first.largest_tenant_seconds.len(), 40);
        assert_eq!((second.last_failure_seconds, second.max_tenant_run_count), (None, Some(40.0)));
        assert!(second.refusals_by_gate.is_empty());
    }

    #[test]
    fn the_recovery_timeout_counts_from_the_undo_and_must_end_within_the_load() {
        let report = create_report();
        let results =
            [15.0, 16.0, 39.0, 40.0].map(|seconds| report.check_recovery(seconds).is_ok());
        assert_eq!(results, [false, true, true, false]);
    }
}
