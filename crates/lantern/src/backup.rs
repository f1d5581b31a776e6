//! `lantern backup` and `lantern restore`.

use std::{io::Write, time::Duration};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use indicatif::{ProgressBar, ProgressState, ProgressStyle};
use lantern_api::{Epoch, TenantName, format_time_ms, parse_time_ms};
use lantern_backup::{
    BackupOptions, ClusterConnection, Database, ReplacementOutcome, RestoreOptions,
    TransferSummary, back_up_database, replace_tenant, restore_database,
};
use lantern_client::Client;
use lantern_runtime::Runtime;
use lantern_server::encode_database_id;
use serde::de::IgnoredAny;

use crate::{connection::ConnectionArguments, serve::BucketArguments};

const CREDENTIALS_HELP: &str = "Both sides use the AWS_* or AZURE_* variables. For the backup's side, one such as LANTERN_BACKUP_AWS_ACCESS_KEY_ID overrides them.";

#[derive(Args)]
#[command(after_help = CREDENTIALS_HELP)]
pub struct BackupArguments {
    #[command(flatten)]
    database: BucketArguments,
    /// An empty prefix, or an earlier backup to bring up to date
    #[arg(long, value_name = "s3://NAME/PREFIX")]
    to: String,
    /// The URL of the backup's store [default: that of the database]
    #[arg(long, value_name = "URL")]
    to_endpoint: Option<String>,
    /// The region of the backup's bucket [default: that of the database]
    #[arg(long, value_name = "REGION")]
    to_region: Option<String>,
    /// How long each run's state stays restorable after the next run, such as 7d [default: the last value given, or 1d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// How long the store's listings may lack a new tenant, which a full backup waits for; 0 on Amazon S3
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    listing_lag: Duration,
    /// Back up only this tenant; may be repeated
    #[arg(long = "tenant", value_name = "NAME")]
    tenants: Vec<TenantName>,
    /// Overwrite a backup of another database; never put this in a schedule
    #[arg(long)]
    adopt: bool,
}

#[derive(Args)]
#[command(after_help = CREDENTIALS_HELP)]
pub struct RestoreArguments {
    #[command(flatten)]
    database: BucketArguments,
    /// The backup to read
    #[arg(long, value_name = "s3://NAME/PREFIX")]
    from: String,
    /// The URL of the backup's store [default: that of the database]
    #[arg(long, value_name = "URL")]
    from_endpoint: Option<String>,
    /// The region of the backup's bucket [default: that of the database]
    #[arg(long, value_name = "REGION")]
    from_region: Option<String>,
    /// Restore the last generation that was complete at this RFC 3339 time [default: the newest state]
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// Restore the one --tenant under this name
    #[arg(long = "as", value_name = "NAME")]
    new_name: Option<TenantName>,
    /// Restore only this tenant, also into a running cluster; may be repeated
    #[arg(long = "tenant", value_name = "NAME")]
    tenants: Vec<TenantName>,
    /// Replace the one --tenant in the cluster at --url, which erases its present state and its history
    #[arg(long, requires = "tenants")]
    replace: bool,
    /// Replace the tenant again, although the same command has replaced it; the refusal names the id
    #[arg(long, value_name = "ID", requires = "replace")]
    supersede: Option<String>,
    #[command(flatten, next_help_heading = "Options of --replace")]
    connection: ConnectionArguments,
}

struct ClientConnection(Client);

impl ClusterConnection for ClientConnection {
    async fn find_incarnation(&self, name: &TenantName) -> Result<Option<Epoch>> {
        Ok(self.0.get_tenant(name.clone()).find_purgeable_incarnation().await?)
    }

    async fn purge_tenant(&self, name: &TenantName, incarnation: Epoch) -> Result<()> {
        Ok(self.0.get_tenant(name.clone()).purge_incarnation(incarnation).await?)
    }
}

pub async fn run_backup(arguments: BackupArguments) -> Result<()> {
    let BackupArguments { database, tenants, listing_lag, keep, adopt, .. } = arguments;
    let backup =
        database.locate_backup(arguments.to, arguments.to_endpoint, arguments.to_region)?;
    let options = BackupOptions { tenants, listing_lag, adopts_target: adopt, retention: keep };
    run_transfer(database, backup, async |source, target, progress| {
        let start_time_ms = source.get_unix_time_ms();
        let summary = back_up_database(source, target, &options, progress).await?;
        if options.tenants.is_empty()
            && let Err(error) = source.write_backup_time(start_time_ms).await
        {
            eprintln!("warning: lantern_last_backup_time_seconds is not updated: {error:#}");
        }
        Ok(format_summary(summary))
    })
    .await
}

pub async fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let RestoreArguments { database, tenants, new_name, at, replace, connection, .. } = arguments;
    let location = arguments.from.trim_end_matches('/').to_owned();
    let backup =
        database.locate_backup(arguments.from, arguments.from_endpoint, arguments.from_region)?;
    let time_ms = at.map(|time| parse_time_ms("--at", &time)).transpose()?;
    let options = RestoreOptions { tenants, new_name, time_ms, superseded_id: arguments.supersede };
    run_transfer(backup, database, async |source, target, progress| {
        let database_id = target.read_id().await;
        if let delay_seconds @ 1.. = target.compute_restore_delay().await?.as_secs() {
            eprintln!(
                "warning: the clocks of this host and the target's store differ, so the restore waits {delay_seconds} s; correct the wrong one to avoid that"
            );
        }
        if !replace {
            return restore_database(source, target, &options, progress).await.map(format_summary);
        }
        progress.set_length(1);
        let cluster = ClientConnection(connection.create_client()?);
        let database_id = database_id?
            .context("--replace needs a running cluster, but --bucket has no object cluster/id; if it was lost, restart the node at --url")?;
        cluster.0.require_database(encode_database_id(&database_id));
        cluster.0.get_cluster_status::<IgnoredAny>().await.context(
            "the node at --url is unavailable or does not serve --bucket, or --token lacks admin on all tenants; if cluster/id was lost or damaged after that node started, restart it",
        )?;
        replace_tenant(source, &location, target, &cluster, &options).await.map(format_replacement)
    })
    .await
}

fn format_summary(summary: TransferSummary) -> String {
    let TransferSummary { written_tenant_count, unchanged_tenant_count, uploaded_bytes } = summary;
    let size = ByteSize(uploaded_bytes);
    format!(
        "{written_tenant_count} tenants written, {unchanged_tenant_count} unchanged, {size} copied"
    )
}

fn format_replacement(outcome: ReplacementOutcome) -> String {
    let result = format!(
        "the tenant is replaced by the backup's copy at position {}, without the commits that followed that copy",
        outcome.source_position
    );
    match outcome.resumed_start_time_ms.map(format_time_ms) {
        Some(time) => format!(
            "the replacement of {time} is complete, and any later commits are kept: {result}"
        ),
        None => result,
    }
}

/// Runs `transfer` with a progress bar, and prints the line that it returns.
async fn run_transfer(
    source: BucketArguments,
    target: BucketArguments,
    transfer: impl AsyncFnOnce(&Database, &Database, &ProgressBar) -> Result<String>,
) -> Result<()> {
    let runtime = Runtime::from_current();
    let (source, bucket) = (source.create_bucket(&runtime)?, target.create_bucket(&runtime)?);
    let [source, target] = [source, bucket.clone()].map(|bucket| Database::new(bucket, &runtime));
    let write_size = move |_: &ProgressState, output: &mut dyn std::fmt::Write| {
        let _ = write!(output, "{}", ByteSize(bucket.get_metrics().uploaded_bytes));
    };
    let style =
        ProgressStyle::with_template("{wide_bar} {pos}/{len} tenants, {uploaded} copied {msg}")?;
    let progress = ProgressBar::no_length().with_style(style.with_key("uploaded", write_size));
    progress.enable_steady_tick(Duration::from_millis(500));
    let result = transfer(&source, &target, &progress).await;
    progress.finish_and_clear();
    Ok(writeln!(std::io::stdout(), "{}", result?)?)
}
