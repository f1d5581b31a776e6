//! Whether the fault `contended` has spread, and when the cluster was normal again.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use super::recorder::Second;
use super::{FaultReport, Report, ResourceSample};

/// A second is normal if none of its requests failed, and both kinds were within these latencies.
const MAX_NORMAL_P50_MS: f64 = 500.0;
const MAX_NORMAL_P99_MS: f64 = 3000.0;
/// The cluster has recovered only if the load ends with this many normal seconds.
const MIN_NORMAL_SECONDS: usize = 10;

/// The cluster has declared a node failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeVerdict {
    pub node: String,
    /// Seconds from the start of the measurement.
    pub seconds: f64,
    pub cause: String,
    /// Whether the node's process ran before and after the verdict.
    pub was_alive: bool,
}

/// Covers the time from the start of the fault to the next fault, or to the end of the load.
#[derive(Clone, Debug, Serialize)]
pub struct ContentionSummary {
    pub failed_commit_count: u64,
    /// The longest latency of an acknowledged commit.
    pub slowest_commit_seconds: f64,
    pub failed_query_count: u64,
    pub failed_query_percent: f64,
    /// `None` if no node has answered `GET /v1/cluster`.
    pub verdicts_on_live_nodes: Option<Vec<NodeVerdict>>,
    /// The handovers between live nodes.
    pub moved_tenant_count: u64,
    pub taken_over_tenant_count: u64,
    /// From the end of the fault to the end of the last second that was not normal. `None` if the
    /// load does not end with [`MIN_NORMAL_SECONDS`] normal ones.
    pub seconds_until_normal: Option<f64>,
}

fn is_normal(second: &Second) -> bool {
    let kinds = [second.latencies.combine_commits(), second.latencies.combine_queries()];
    kinds.iter().filter(|latencies| latencies.get_request_count() > 0).all(|latencies| {
        latencies.failed_count == 0
            && latencies.get_quantile_ms(0.5) <= MAX_NORMAL_P50_MS
            && latencies.get_quantile_ms(0.99) <= MAX_NORMAL_P99_MS
    })
}

impl Report {
    pub(super) fn summarize_contention(&self, fault: &FaultReport) -> ContentionSummary {
        let end_seconds = self.find_next_fault_seconds(fault).min(self.settings.duration_seconds);
        let period = fault.start_seconds..end_seconds;
        let latencies = self.collect_latencies(period.start, period.end);
        let (mut commits, queries) = (latencies.combine_commits(), latencies.combine_queries());
        let failed_commit_count = std::mem::take(&mut commits.failed_count);
        let read_counter = |name: &str, seconds: f64| {
            let is_earlier = |sample: &&ResourceSample| sample.seconds <= seconds;
            let sample = self.resources.iter().rfind(is_earlier);
            sample.and_then(|sample| sample.get_node_metric(name)).unwrap_or(0.0) as u64
        };
        let count_events = |name| read_counter(name, period.end) - read_counter(name, period.start);
        let is_false =
            |verdict: &&NodeVerdict| verdict.was_alive && period.contains(&verdict.seconds);
        let seconds = &self.load.seconds[..self.load.seconds.len().min(period.end as usize)];
        let last_abnormal_index = seconds.iter().rposition(|second| !is_normal(second));
        let normal_seconds =
            fault.undo_seconds.max(last_abnormal_index.map_or(0.0, |index| index as f64 + 1.0));
        ContentionSummary {
            failed_commit_count,
            slowest_commit_seconds: commits.get_quantile_ms(1.0) / 1e3,
            failed_query_count: queries.failed_count,
            failed_query_percent: 100.0 * queries.failed_count as f64
                / queries.get_request_count().max(1) as f64,
            verdicts_on_live_nodes: (self.verdicts.as_ref())
                .map(|verdicts| verdicts.iter().filter(is_false).cloned().collect()),
            moved_tenant_count: count_events("moves_total"),
            taken_over_tenant_count: count_events("takeovers_total"),
            seconds_until_normal: (normal_seconds + MIN_NORMAL_SECONDS as f64 <= period.end)
                .then_some(normal_seconds - fault.undo_seconds),
        }
    }
}

impl Display for ContentionSummary {
    fn fmt(&self, output: &mut Formatter) -> fmt::Result {
        writeln!(
            output,
            "  Requests: {} commits failed, and the slowest other took {:.1} s; {} queries failed ({:.2}%)",
            self.failed_commit_count,
            self.slowest_commit_seconds,
            self.failed_query_count,
            self.failed_query_percent,
        )?;
        match &self.verdicts_on_live_nodes {
            None => writeln!(output, "  Verdicts on live nodes: unknown, without /v1/cluster")?,
            Some(verdicts) => {
                writeln!(output, "  Verdicts on live nodes: {}", verdicts.len())?;
                for NodeVerdict { node, seconds, cause, .. } in verdicts {
                    writeln!(output, "    {node} at {seconds:.1} s, {cause}")?;
                }
            }
        }
        writeln!(
            output,
            "  Tenants: {} moved, and {} were taken over",
            self.moved_tenant_count, self.taken_over_tenant_count
        )?;
        match self.seconds_until_normal {
            Some(seconds) => writeln!(output, "  Normal: {seconds:.0} s after the fault"),
            None => {
                writeln!(output, "  Normal: not for the last {MIN_NORMAL_SECONDS} s of the load")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::BenchArguments;
    use crate::faults::FaultKind;
    use crate::report::Latencies;

    /// A fault from 10 to 50 s, of 100 s. Each second has one fast commit and one fast query.
    fn create_report() -> Report {
        let arguments = BenchArguments::parse_flags("peak --duration 100".split(' ')).unwrap();
        let fault = FaultReport {
            kind: FaultKind::Contended,
            nodes: Vec::new(),
            start_seconds: 10.0,
            undo_seconds: 50.0,
            end_seconds: 50.0,
            first_commits: Latencies::default(),
            first_queries: Latencies::default(),
        };
        let samples = [0.0, 9.0, 60.0, 100.0].map(|seconds| ResourceSample {
            seconds,
            node_metrics: [("lantern_moves_total".to_owned(), 2.0 * seconds)].into(),
            ..ResourceSample::default()
        });
        let mut report =
            Report::new(arguments.resolve_settings().unwrap(), samples.into(), vec![fault]);
        let mut second = Second::default();
        second.latencies.commits.record(Some(Duration::from_millis(70)));
        second.latencies.queries.record(Some(Duration::from_millis(10)));
        report.load.seconds = vec![second; 100];
        report
    }

    fn summarize_fault(report: &Report) -> ContentionSummary {
        report.summarize_contention(&report.faults[0])
    }

    #[test]
    fn summary_covers_the_time_from_the_start_of_the_fault() {
        let mut report = create_report();
        for index in [5, 20, 70] {
            report.load.seconds[index].latencies.affected_commits.record(None);
        }
        report.load.seconds[30].latencies.commits.record(Some(Duration::from_secs(12)));
        (0..10).for_each(|_| report.load.seconds[40].latencies.queries.record(None));
        let create_verdict = |seconds, was_alive| NodeVerdict {
            node: String::new(),
            seconds,
            cause: String::new(),
            was_alive,
        };
        report.verdicts = Some(vec![
            create_verdict(5.0, true),
            create_verdict(20.0, false),
            create_verdict(60.0, true),
        ]);
        let summary = summarize_fault(&report);
        assert_eq!(
            (summary.failed_commit_count, summary.slowest_commit_seconds.round()),
            (2, 12.0)
        );
        assert_eq!((summary.failed_query_percent, summary.moved_tenant_count), (10.0, 182));
        assert_eq!(summary.verdicts_on_live_nodes.unwrap().len(), 1);
        assert_eq!(summary.seconds_until_normal, Some(21.0));
    }

    #[test]
    fn recovery_needs_normal_latencies_until_the_end_of_the_load() {
        let mut report = create_report();
        assert_eq!(summarize_fault(&report).seconds_until_normal, Some(0.0));
        report.load.seconds[89].latencies.queries.record(Some(Duration::from_secs(4)));
        assert_eq!(summarize_fault(&report).seconds_until_normal, Some(40.0));
        report.load.seconds[90].latencies.queries.record(Some(Duration::from_secs(4)));
        assert_eq!(summarize_fault(&report).seconds_until_normal, None);
    }
}
