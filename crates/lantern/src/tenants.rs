//! `lantern tenants` and `lantern usage`.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, Write},
};

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use lantern_api::{ErrorCode, TenantList, TenantName, TenantUsage};
use lantern_client::Client;
use lantern_runtime::Runtime;
use tokio::sync::mpsc;

use crate::{
    connection::ConnectionArguments,
    output::{print_json, print_table},
};

/// The usage of an idle tenant takes one read of 50 ms, so this many keep up with the listing.
const USAGE_CONCURRENCY: usize = 128;

#[derive(Args)]
pub struct TenantsArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// List the deleted tenants that `lantern undelete` can restore
    #[arg(long)]
    deleted: bool,
    /// Continue an interrupted listing after this tenant
    #[arg(long, value_name = "NAME")]
    after: Option<TenantName>,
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
    /// Continue an interrupted --all-tenants after this tenant
    #[arg(long, value_name = "NAME", requires = "all_tenants")]
    after: Option<TenantName>,
    /// Print JSON instead of the table
    #[arg(long)]
    json: bool,
}

/// The pages of the tenant list. The next one is fetched while the caller works on the last.
struct TenantPages {
    pages: mpsc::Receiver<Result<TenantList, lantern_client::Error>>,
    /// The cursor of the first page that [`Self::receive_page`] has not returned.
    cursor: Option<String>,
    progress: ProgressBar,
}

impl TenantPages {
    fn start(client: Client, after: Option<TenantName>) -> Self {
        let ((sender, pages), cursor) = (mpsc::channel(1), after.map(|name| name.to_string()));
        let mut next_cursor = cursor.clone();
        Runtime::from_current().spawn(async move {
            loop {
                let page = client.list_tenants(next_cursor.as_deref()).await;
                next_cursor = page.as_ref().ok().and_then(|page| page.next_cursor.clone());
                if sender.send(page).await.is_err() || next_cursor.is_none() {
                    return;
                }
            }
        });
        let style = ProgressStyle::with_template("{spinner} {human_pos} tenants in {elapsed}");
        let progress = ProgressBar::no_length().with_style(style.expect("the template is valid"));
        Self { pages, cursor, progress: progress.with_finish(ProgressFinish::AndClear) }
    }

    /// An error says where a further command can continue.
    async fn receive_page(&mut self) -> Result<Option<TenantList>> {
        let page = match (self.pages.recv().await.transpose(), &self.cursor) {
            (Err(error), Some(cursor)) => bail!("{error}; continue with --after {cursor}"),
            (result, _) => result?,
        };
        if let Some(page) = &page {
            self.cursor = page.next_cursor.clone();
            self.progress.inc(page.tenants.len() as u64);
        }
        Ok(page)
    }
}

pub async fn print_tenants(arguments: TenantsArguments) -> Result<()> {
    let mut pages = TenantPages::start(arguments.connection.create_client()?, arguments.after);
    let (mut tenants, mut deleted_tenants) = (Vec::new(), Vec::new());
    let listing_result = loop {
        let page = match pages.receive_page().await {
            Ok(Some(page)) => page,
            Ok(None) => break Ok(()),
            Err(error) if tenants.is_empty() && deleted_tenants.is_empty() => return Err(error),
            // The names before a failed page are printed, so that `--after` can add the others.
            Err(error) => break Err(error),
        };
        match (arguments.deleted, arguments.json) {
            (false, false) => {
                let lines = String::from_iter(page.tenants.iter().map(|name| format!("{name}\n")));
                pages.progress.suspend(|| io::stdout().write_all(lines.as_bytes()))?;
            }
            (false, true) => tenants.extend(page.tenants),
            (true, _) => deleted_tenants.extend(page.deleted_tenants),
        }
    };
    drop(pages);
    deleted_tenants.sort_by(|left, right| right.deleted_at.cmp(&left.deleted_at));
    let output = match (arguments.deleted, arguments.json) {
        (false, false) => Ok(()),
        (false, true) => print_json(&tenants),
        (true, false) => print_table(
            ["tenant", "deleted at", "restorable until"],
            (deleted_tenants.into_iter()).map(|tenant| {
                vec![tenant.name.to_string(), tenant.deleted_at, tenant.restorable_until]
            }),
        ),
        (true, true) => print_json(&deleted_tenants),
    };
    listing_result?;
    Ok(output?)
}

pub async fn print_usage(arguments: UsageArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    if let Some(name) = arguments.tenant.filter(|_| !arguments.all_tenants) {
        return Ok(print_json(&client.get_tenant(name).get_usage().await?)?);
    }
    let mut listing_error = None;
    let pages = (TenantPages::start(client.clone(), arguments.after), &mut listing_error);
    let names = stream::unfold(pages, async |(mut pages, listing_error)| {
        let page =
            pages.receive_page().await.map_err(|error| *listing_error = Some(error)).ok()??;
        Some((stream::iter(page.tenants), (pages, listing_error)))
    });
    let results = (names.flatten())
        .map(async |name| (client.get_tenant(name.clone()).get_usage().await, name))
        .buffer_unordered(USAGE_CONCURRENCY);
    let (mut usages, mut failure_count) = (BTreeMap::new(), 0);
    let record_result = |(result, name): (Result<_, lantern_client::Error>, _)| {
        match result {
            Ok(usage) => _ = usages.insert(name, usage),
            Err(error) if error.get_code() == Some(ErrorCode::TenantNotFound) => {}
            Err(error) => {
                eprintln!("error: tenant {name}: {error}");
                failure_count += 1;
            }
        }
        std::future::ready(())
    };
    results.for_each(record_result).await;
    // The tenants before a failed page are printed, so that `--after` can add the others.
    if let Some(error) = listing_error.take_if(|_| usages.is_empty()) {
        return Err(error);
    }
    let output = if arguments.json { print_json(&usages) } else { print_usage_table(&usages) };
    listing_error.map_or(Ok(()), Err)?;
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
