//! The report as text.

use std::fmt::{self, Display, Formatter};

use indicatif::{DecimalBytes, HumanCount};

use super::recovery::OverloadSummary;
use super::space::{RunCounts, SpaceSummary};
use super::summary::{MAX_GENERATOR_LAG_MS, Summary};
use super::{AuditKind, FaultReport, Latencies, Report};

fn format_bytes(bytes: f64) -> DecimalBytes {
    DecimalBytes(bytes as u64)
}

fn format_count(count: f64) -> HumanCount {
    HumanCount(count.round() as u64)
}

fn format_name(value: impl serde::Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().replace('"', "")
}

fn write_latency_row<const DIGITS: u8>(
    output: &mut Formatter,
    name: &str,
    latencies: &Latencies<DIGITS>,
) -> fmt::Result {
    if latencies.get_request_count() == 0 {
        return Ok(());
    }
    let [count, failed_count] = [latencies.get_request_count(), latencies.failed_count]
        .map(|count| HumanCount(count).to_string());
    write!(output, "  {name:<26}{count:>12}{failed_count:>9}")?;
    for quantile in [0.5, 0.9, 0.99, 0.999, 1.0] {
        write!(output, "{:>9.1}", latencies.get_quantile_ms(quantile))?;
    }
    writeln!(output)
}

fn write_overload(output: &mut Formatter, heading: &str, summary: &OverloadSummary) -> fmt::Result {
    let mut parts = vec![match summary.last_failure_seconds {
        Some(seconds) => format!("the last failed request was scheduled at {seconds} s"),
        None => "no failed request".to_owned(),
    }];
    parts.extend(
        summary.max_tenant_run_count.map(|count| format!("at most {count} runs in a tenant")),
    );
    parts.extend(
        summary
            .refusals_by_gate
            .iter()
            .map(|(gate, count)| format!("{} refusals by {gate}", format_count(*count))),
    );
    writeln!(output, "{heading} {}", parts.join(", "))
}

impl Display for Report {
    fn fmt(&self, output: &mut Formatter) -> fmt::Result {
        let summary = self.compute_summary();
        self.write_settings(output)?;
        self.write_latencies(output, &summary)?;
        self.faults.iter().try_for_each(|fault| self.write_fault(output, fault))?;
        writeln!(output)?;
        self.write_resources(output, &summary)?;
        self.write_verdict(output, &summary)
    }
}

impl Report {
    fn write_settings(&self, output: &mut Formatter) -> fmt::Result {
        let settings = &self.settings;
        writeln!(
            output,
            "Workload {}: {} commits/s and {} queries/s for {} s; {} tenants, {} traffic, {} rows preloaded, {} vectors; seed {}",
            format_name(settings.workload),
            format_count(settings.commit_rate + settings.hot_tenant_rate),
            format_count(settings.query_rate),
            settings.duration_seconds,
            HumanCount(settings.tenant_count as u64),
            format_name(settings.traffic),
            HumanCount(settings.preload_row_count),
            format_name(settings.vectors),
            settings.seed,
        )?;
        writeln!(
            output,
            "Cluster: {} nodes (the full workload has 15), {}; this machine has {} cores\n",
            settings.node_count, settings.cluster, self.core_count
        )
    }

    fn write_latencies(&self, output: &mut Formatter, summary: &Summary) -> fmt::Result {
        write!(output, "{:<28}{:>12}", "Latency in ms", "requests")?;
        for heading in ["failed", "p50", "p90", "p99", "p99.9", "max"] {
            write!(output, "{heading:>9}")?;
        }
        writeln!(output)?;
        let latencies = &self.load.latencies;
        write_latency_row(output, "commits", &summary.commits)?;
        if self.settings.hot_tenant_rate > 0.0 {
            write_latency_row(output, "  of the hot tenant", &latencies.affected_commits)?;
            write_latency_row(output, "  of the other tenants", &latencies.commits)?;
        } else {
            write_latency_row(output, "  of the largest tenant", &summary.largest_tenant_commits)?;
        }
        write_latency_row(output, "hybrid queries", &summary.queries)?;
        write_latency_row(output, "  of the largest tenant", &summary.largest_tenant_queries)?;
        write_latency_row(output, "overload refusals", &self.load.overload_refusals)?;
        write_latency_row(output, "generator lag", &self.load.generator_lag)?;
        write_latency_row(output, "  of its timers alone", &self.load.timer_lag)
    }

    fn write_fault(&self, output: &mut Formatter, fault: &FaultReport) -> fmt::Result {
        let FaultReport { kind, nodes, start_seconds, end_seconds, .. } = fault;
        let (kind, nodes) = (format_name(kind), nodes.join(" "));
        writeln!(output, "\nFault {kind} from {start_seconds:.1} s to {end_seconds:.1} s {nodes}")?;
        let latencies = self.collect_fault_latencies(fault);
        write_latency_row(output, "first commit of a tenant", &fault.first_commits)?;
        write_latency_row(output, "first query of a tenant", &fault.first_queries)?;
        write_latency_row(output, "commits, affected tenants", &latencies.affected_commits)?;
        write_latency_row(output, "commits, other tenants", &latencies.commits)?;
        write_latency_row(output, "queries, affected tenants", &latencies.affected_queries)?;
        let recovery = self.summarize_recovery(fault);
        write_latency_row(output, "  from 10 s to 60 s", &recovery.queries_from_10_to_60_seconds)?;
        write_latency_row(output, "  from 60 s", &recovery.queries_from_60_seconds)?;
        write_latency_row(output, "queries, other tenants", &latencies.queries)?;
        if fault.first_commits.get_request_count() > 0 {
            writeln!(
                output,
                "  Takeover time of the worst tenant: a commit after {:.2} s, a hybrid query after {:.2} s",
                fault.first_commits.get_quantile_ms(1.0) / 1e3,
                fault.first_queries.get_quantile_ms(1.0) / 1e3,
            )?;
        }
        recovery.contention.iter().try_for_each(|summary| write!(output, "{summary}"))?;
        write_overload(output, "  Until the next fault or the end:", &recovery.overload)
    }

    fn write_resources(&self, output: &mut Formatter, summary: &Summary) -> fmt::Result {
        writeln!(output, "Goodput  {} commits/s", format_count(summary.goodput))?;
        if let Some(bucket) = &summary.bucket {
            let (per_million, per_hour) =
                (bucket.dollars_per_million_commits, bucket.dollars_per_hour);
            writeln!(
                output,
                "Bill     ${per_million:.3} a million commits, ${per_hour:.2} an hour"
            )?;
            write!(output, "Bucket   each second: ")?;
            for (kind, rate) in &bucket.requests_per_second {
                write!(output, "{} {}, ", format_count(*rate), kind.to_uppercase())?;
            }
            writeln!(
                output,
                "{} throttled; {} up, {} down",
                format_count(bucket.throttled_per_second),
                format_bytes(bucket.uploaded_bytes_per_second),
                format_bytes(bucket.downloaded_bytes_per_second),
            )?;
        }
        if let Some(idle) = &summary.idle_bucket {
            writeln!(output, "Idle     ${:.3} an hour", idle.dollars_per_hour)?;
        }
        if let Some(cpu) = &summary.cpu {
            write!(
                output,
                "CPU      {} commits a node CPU-second; cores: nodes {:.2} (busiest {:.2}), generator {:.2}",
                format_count(cpu.commits_per_cpu_second),
                cpu.node_cores,
                cpu.busiest_node_cores,
                cpu.generator_cores,
            )?;
            cpu.simulator_cores.map_or(Ok(()), |cores| write!(output, ", simulator {cores:.2}"))?;
            let (node, total) =
                (format_bytes(cpu.max_node_memory_bytes), format_bytes(cpu.max_total_memory_bytes));
            writeln!(output, "\nMemory   at most {node} on one node, {total} on all")?;
        }
        self.write_space(output, &summary.space)?;
        write_overload(output, "Overload", &summary.overload)?;
        if let Some((recall, worst)) = summary.recall.zip(summary.worst_tenant_recall) {
            let row_count = self.recall.iter().map(|tenant| tenant.row_count).max().unwrap_or(0);
            writeln!(
                output,
                "Recall   {recall:.3} at 10, and {worst:.3} for the worst of {} tenants of up to {} rows",
                self.recall.len(),
                HumanCount(row_count as u64),
            )?;
        }
        Ok(())
    }

    fn write_space(&self, output: &mut Formatter, space: &SpaceSummary) -> fmt::Result {
        let settled = format!("after {} s idle", self.settings.settle_seconds);
        for (time, stored) in [("under load", &space.stored_under_load), (&settled, &space.stored)]
        {
            let Some(stored) = stored else { continue };
            writeln!(
                output,
                "Stored   {time}: {:.2} times the data of {} live rows; with request ids {:.2} times, {}",
                stored.per_live_byte,
                HumanCount(self.live_row_count),
                stored.per_live_byte_with_request_ids,
                DecimalBytes(stored.bucket_bytes),
            )?;
        }
        for (time, upload) in [("under load", &space.upload_under_load), (&settled, &space.upload)]
        {
            let Some(upload) = upload else { continue };
            writeln!(
                output,
                "Uploaded {time}: {:.2} times the committed data; with hedges {:.2} times",
                upload.per_committed_byte, upload.per_committed_byte_with_hedges,
            )?;
        }
        if !space.run_counts.is_empty() {
            let counts = space.run_counts.iter().map(|counts| {
                let RunCounts { seconds, run_count, max_tenant_run_count } = counts;
                format!("{seconds:.0} s: {run_count} ({max_tenant_run_count})")
            });
            let counts = counts.collect::<Vec<_>>().join(", ");
            writeln!(output, "Runs     of all tenants (the most of one) at {counts}")?;
        }
        Ok(())
    }

    fn write_verdict(&self, output: &mut Formatter, summary: &Summary) -> fmt::Result {
        for (cause, errors) in &self.load.errors {
            writeln!(
                output,
                "Attempts {} failed with {cause} {}",
                HumanCount(errors.count),
                errors.example
            )?;
        }
        if summary.is_void {
            writeln!(
                output,
                "VOID     the generator's p99 lag exceeds {MAX_GENERATOR_LAG_MS} ms, so the latencies do not count"
            )?;
        }
        for failure in &self.failures {
            writeln!(output, "FAILED   {failure}")?;
        }
        let audit = match self.audit {
            AuditKind::Skipped => "without a final read",
            AuditKind::WarmCaches => "from warm caches",
            AuditKind::EmptyCaches => "from empty caches",
        };
        let verdict = if self.is_clean() { "clean" } else { "NOT CLEAN" };
        write!(output, "Audit    {verdict}, {audit}: {}", self.check)
    }
}
