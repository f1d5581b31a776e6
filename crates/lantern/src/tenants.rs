//! `lantern tenants` and `lantern usage`.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, Write},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, stream};
use lantern_api::{ErrorCode, TenantList, TenantName, TenantUsage};
use lantern_client::Client;

use crate::{
    connection::ConnectionArguments,
    output::{print_json, print_table},
};

/// Reading its usage opens a tenant.
const USAGE_CONCURRENCY: usize = 32;

#[derive(Args)]
pub struct TenantsArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// List the deleted tenants that `lantern undelete` can restore
    #[arg(long)]
    deleted: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct UsageArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The name of the tenant, whose usage is printed as JSON
    #[arg(
        long,
        env = "LANTERN_TENANT",
        value_name = "NAME",
        required_unless_present = "all_tenants"
    )]
    tenant: Option<TenantName>,
    /// Print a table of all tenants that the token covers instead, largest first
    #[arg(long)]
    all_tenants: bool,
    /// Print JSON instead of the table
    #[arg(long)]
    json: bool,
}

async fn list_all_tenants(client: &Client) -> Result<TenantList> {
    let mut list = client.list_tenants(None).await?;
    while let Some(cursor) = &list.next_cursor {
        let page = client.list_tenants(Some(cursor)).await?;
        list.tenants.extend(page.tenants);
        list.deleted_tenants.extend(page.deleted_tenants);
        list.next_cursor = page.next_cursor;
    }
    Ok(list)
}

pub async fn print_tenants(arguments: TenantsArguments) -> Result<()> {
    let TenantList { tenants, mut deleted_tenants, .. } =
        list_all_tenants(&arguments.connection.create_client()?).await?;
    deleted_tenants.sort_by(|left, right| right.deleted_at.cmp(&left.deleted_at));
    Ok(match (arguments.deleted, arguments.json) {
        (false, false) => tenants.iter().try_for_each(|name| writeln!(io::stdout(), "{name}")),
        (false, true) => print_json(&tenants),
        (true, false) => print_table(
            ["tenant", "deleted at", "restorable until"],
            (deleted_tenants.into_iter()).map(|tenant| {
                vec![tenant.name.to_string(), tenant.deleted_at, tenant.restorable_until]
            }),
        ),
        (true, true) => print_json(&deleted_tenants),
    }?)
}

pub async fn print_usage(arguments: UsageArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    if let Some(name) = arguments.tenant.filter(|_| !arguments.all_tenants) {
        return Ok(print_json(&client.get_tenant(name).get_usage().await?)?);
    }
    let mut results = stream::iter(list_all_tenants(&client).await?.tenants)
        .map(async |name| (client.get_tenant(name.clone()).get_usage().await, name))
        .buffer_unordered(USAGE_CONCURRENCY);
    let (mut usages, mut failure_count) = (BTreeMap::new(), 0);
    while let Some((result, name)) = results.next().await {
        match result {
            Ok(usage) => _ = usages.insert(name, usage),
            Err(error) if error.get_code() == Some(ErrorCode::TenantNotFound) => {}
            Err(error) => {
                eprintln!("error: tenant {name}: {error}");
                failure_count += 1;
            }
        }
    }
    let output = if arguments.json { print_json(&usages) } else { print_usage_table(&usages) };
    ensure!(failure_count == 0, "the output lacks {failure_count} tenants");
    Ok(output?)
}

fn print_usage_table(usages: &BTreeMap<TenantName, TenantUsage>) -> io::Result<()> {
    let mut entries = Vec::from_iter(usages);
    entries.sort_by_key(|(_, usage)| Reverse(usage.logical_bytes));
    let rows = entries.into_iter().map(|(name, usage)| format_sums(name.as_str(), &[usage]));
    print_table(
        ["tenant", "logical", "stored", "history", "rows", "edges", "commits", "queries"],
        rows.chain([format_sums("(total)", &Vec::from_iter(usages.values()))]),
    )
}

fn format_sums(label: &str, usages: &[&TenantUsage]) -> Vec<String> {
    let sum_field =
        |get_field: fn(&TenantUsage) -> u64| usages.iter().copied().map(get_field).sum();
    vec![
        label.to_owned(),
        ByteSize(sum_field(|usage| usage.logical_bytes)).to_string(),
        ByteSize(sum_field(|usage| usage.stored_bytes)).to_string(),
        ByteSize(sum_field(|usage| usage.history_bytes)).to_string(),
        sum_field(|usage| usage.row_count).to_string(),
        sum_field(|usage| usage.edge_count).to_string(),
        sum_field(|usage| usage.commit_count).to_string(),
        sum_field(|usage| usage.query_count).to_string(),
    ]
}
