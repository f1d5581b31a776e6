//! `lantern status`: the reply of `GET /v1/cluster` as tables.

use std::{
    io::{self, Write},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use lantern_api::{ClusterStatus, NodeStatus, TakeoverStatus, TenantStatus};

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
    if arguments.json {
        return Ok(print_json(&status)?);
    }
    print_table(
        [
            "node",
            "state",
            "protocol",
            "version",
            "tenants",
            "commits/s",
            "queries/s",
            "tail",
            "memory",
        ],
        status.nodes.iter().map(format_node),
    )?;
    writeln!(io::stdout(), "\nWrite version: {}", status.write_version)?;
    print_section(
        "Unavailable tenants",
        &["tenant", "node", "reason"],
        &status.unavailable_tenants,
        |tenant| vec![tenant.name.to_string(), tenant.node.clone(), tenant.reason.clone()],
    )?;
    print_section(
        "Busiest tenants",
        &["tenant", "owner", "epoch", "commits/s", "queries/s", "memtable"],
        &status.busiest_tenants,
        format_tenant,
    )?;
    Ok(print_section(
        "Recent takeovers (ms)",
        &["finished", "tenant", "from", "to", "claim", "recover", "lease", "open", "total"],
        &status.recent_takeovers,
        format_takeover,
    )?)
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

fn format_node(node: &NodeStatus) -> Vec<String> {
    let mut cells = vec![
        node.url.clone(),
        format!("{:?}", node.state).to_lowercase(),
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

fn format_takeover(takeover: &TakeoverStatus) -> Vec<String> {
    let TakeoverStatus { claim_ms, recover_ms, lease_wait_ms, open_ms, total_ms, .. } = takeover;
    let finish_time = UNIX_EPOCH + Duration::from_millis(takeover.finished_at_ms);
    let mut cells = vec![
        humantime::format_rfc3339_seconds(finish_time).to_string(),
        takeover.tenant.to_string(),
        takeover.from.clone(),
        takeover.to.clone(),
    ];
    cells.extend([claim_ms, recover_ms, lease_wait_ms, open_ms, total_ms].map(u64::to_string));
    cells
}
