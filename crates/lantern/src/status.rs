//! `lantern status`: the reply of `GET /v1/cluster` as tables.

use std::{
    io::{self, Write},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use lantern_api::{
    ClusterStatus, FailureCause, FailureStatus, NodeStatus, ProbeError, RequestStatistics,
    TakeoverStatus, TenantStatus, VerdictLevel,
};

use crate::{
    connection::ConnectionArguments,
    output::{print_json, print_table},
};

/// The rows of each tenant table; `--json` has all of them.
const MAX_ROW_COUNT: usize = 10;

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the reply as JSON instead of tables
    #[arg(long)]
    json: bool,
}

pub async fn print_status(arguments: StatusArguments) -> Result<()> {
    let status: ClusterStatus = arguments.connection.create_client()?.get_cluster_status().await?;
    let output = if arguments.json { print_json(&status) } else { print_tables(&status) };
    ensure!(status.verdict.level != VerdictLevel::Down, "the cluster is down");
    Ok(output?)
}

fn print_tables(status: &ClusterStatus) -> io::Result<()> {
    writeln!(io::stdout(), "{:?}: {}\n", status.verdict.level, status.verdict.reason)?;
    for warning in &status.warnings {
        writeln!(io::stdout(), "Warning: {warning}\n")?;
    }
    print_table(
        ["requests", "succeeded/s", "failed/s", "overloaded/s", "p50 ms", "p99 ms"],
        [("commits", &status.traffic.commits), ("queries", &status.traffic.queries)]
            .into_iter()
            .map(format_requests),
    )?;
    if status.nodes.iter().any(|node| node.details.is_none()) {
        writeln!(io::stdout(), "These figures are partial: not every node has answered.")?;
    }
    writeln!(io::stdout())?;
    let format_former_node = |url: &str, state, zone: Option<&str>| {
        Vec::from([url, state, zone.unwrap_or("-")].map(str::to_owned))
    };
    let evicted_rows = (status.evicted_nodes.iter())
        .map(|node| format_former_node(&node.url, "failed", node.zone.as_deref()));
    let stopped_rows = (status.stopped_nodes.iter())
        .map(|node| format_former_node(&node.url, "stopped", node.zone.as_deref()));
    print_table(
        [
            "node",
            "state",
            "zone",
            "protocol",
            "version",
            "tenants",
            "commits/s",
            "queries/s",
            "tail",
            "memory",
            "cores",
        ],
        status.nodes.iter().map(format_node).chain(evicted_rows).chain(stopped_rows),
    )?;
    writeln!(io::stdout(), "\nWrite version: {}", status.write_version)?;
    print_section(
        "Unavailable tenants",
        &["tenant", "node", "reason"],
        &status.unavailable_tenants,
        |tenant| vec![tenant.name.to_string(), tenant.node.clone(), tenant.reason.clone()],
    )?;
    print_section(
        "Tenants over a quota",
        &["tenant", "quota", "refused/s"],
        &status.quota_refusals,
        |entry| {
            vec![
                entry.tenant.to_string(),
                entry.quota.clone(),
                format!("{:.1}", entry.refusals_per_second),
            ]
        },
    )?;
    print_section(
        "Busiest tenants",
        &["tenant", "owner", "epoch", "commits/s", "queries/s", "memtable"],
        &status.busiest_tenants,
        format_tenant,
    )?;
    print_section(
        "Failures",
        &["started", "node", "cause", "tenants", "longest outage (ms)", "returned", "evidence"],
        &status.failures,
        format_failure,
    )?;
    print_section(
        "Recent takeovers (ms)",
        &[
            "finished", "tenant", "from", "to", "claim", "recover", "lease", "open", "total",
            "outage",
        ],
        &status.recent_takeovers,
        format_takeover,
    )
}

fn print_section<T>(
    title: &str,
    header: &[&str],
    items: &[T],
    format_item: impl Fn(&T) -> Vec<String>,
) -> io::Result<()> {
    if items.is_empty() {
        return writeln!(io::stdout(), "\n{title}: none");
    }
    writeln!(io::stdout(), "\n{title}: {} of {}", items.len().min(MAX_ROW_COUNT), items.len())?;
    print_table(header, items.iter().take(MAX_ROW_COUNT).map(format_item))
}

fn format_requests((kind, requests): (&str, &RequestStatistics)) -> Vec<String> {
    let rates =
        [requests.successes_per_second, requests.errors_per_second, requests.overloaded_per_second];
    let values = rates.map(Some).into_iter().chain([requests.p50_ms, requests.p99_ms]);
    let mut cells = vec![kind.to_owned()];
    cells.extend(values.map(|value| value.map_or("-".to_owned(), |value| format!("{value:.1}"))));
    cells
}

fn format_node(node: &NodeStatus) -> Vec<String> {
    let errors = node.bucket_error_percent.map(|percent| format!(", {percent}% bucket errors"));
    let state = match node.details.as_ref().and_then(|details| details.bucket_stall_ms) {
        Some(_) => "no bucket".to_owned(),
        None => format!("{:?}", node.state).to_lowercase() + &errors.unwrap_or_default(),
    };
    let mut cells = vec![
        node.url.clone(),
        state,
        node.zone.clone().unwrap_or_else(|| "-".to_owned()),
        format!("{} to {}", node.min_protocol_version, node.max_protocol_version),
    ];
    if let Some(details) = &node.details {
        cells.extend([
            details.version.clone(),
            details.tenant_count.to_string(),
            format!("{:.0}", details.commits_per_second),
            format!("{:.0}", details.queries_per_second),
            format!("{}, {} segments", ByteSize(details.tail_bytes), details.tail_segment_count),
            format!(
                "{} of {}",
                ByteSize(details.memory_bytes),
                ByteSize(details.memory_limit_bytes)
            ),
            format!("{:.1} of {:.1}", details.used_cores, details.available_cores),
        ]);
    }
    cells
}

fn format_tenant(tenant: &TenantStatus) -> Vec<String> {
    vec![
        tenant.name.to_string(),
        tenant.owner.clone(),
        tenant.epoch.to_string(),
        format!("{:.1}", tenant.commits_per_second),
        format!("{:.1}", tenant.queries_per_second),
        ByteSize(tenant.memtable_bytes).to_string(),
    ]
}

fn format_failure(failure: &FailureStatus) -> Vec<String> {
    let cause = match failure.cause {
        FailureCause::Unresponsive => "unresponsive",
        FailureCause::BucketUnreachable => "no bucket",
        FailureCause::Unknown => "unknown",
    };
    let prefix = if failure.is_partial { "at least " } else { "" };
    let outage_ms = failure.takeovers.first().map_or(0, |takeover| takeover.outage_ms);
    vec![
        format_unix_time(failure.started_at_ms),
        failure.node.clone(),
        cause.to_owned(),
        format!("{prefix}{}", failure.takeovers.len()),
        format!("{prefix}{outage_ms}"),
        failure.returned_at_ms.map_or("-".to_owned(), format_unix_time),
        format_evidence(failure),
    ]
}

fn format_evidence(FailureStatus { reason, evidence, .. }: &FailureStatus) -> String {
    let describe_probe = |error| match error {
        ProbeError::ConnectionRefused => "It refused connections.".to_owned(),
        ProbeError::Timeout => "Its probes timed out.".to_owned(),
    };
    let reporter_count = evidence.reported_by.len();
    let sentences = [
        reason.map(|reason| reason.get_description().to_owned()),
        evidence.probe_error.map(describe_probe),
        evidence.stall_ms.map(|stall_ms| format!("It had stalled for {stall_ms} ms.")),
        evidence.local_pause_ms.map(|pause_ms| format!("It was paused for {pause_ms} ms.")),
        (reporter_count > 0).then(|| format!("Reported by {reporter_count} of the members.")),
    ];
    Vec::from_iter(sentences.into_iter().flatten()).join(" ")
}

fn format_takeover(takeover: &TakeoverStatus) -> Vec<String> {
    let TakeoverStatus {
        claim_ms, recover_ms, lease_wait_ms, open_ms, total_ms, outage_ms, ..
    } = takeover;
    let mut cells = vec![
        format_unix_time(takeover.finished_at_ms),
        takeover.tenant.to_string(),
        takeover.from.clone(),
        takeover.to.clone(),
    ];
    cells.extend(
        [claim_ms, recover_ms, lease_wait_ms, open_ms, total_ms, outage_ms].map(u64::to_string),
    );
    cells
}

pub fn format_unix_time(milliseconds: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(milliseconds)).to_string()
}
