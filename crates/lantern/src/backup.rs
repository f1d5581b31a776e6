//! `lantern backup` and `lantern restore`.

use std::{io::Write, time::Duration};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use indicatif::{ProgressBar, ProgressState, ProgressStyle};
use lantern_api::TenantName;
use lantern_backup::{Database, TransferSummary, back_up_database, restore_database};
use lantern_runtime::Runtime;

use crate::serve::BucketArguments;

#[derive(Args)]
pub struct BackupArguments {
    #[command(flatten)]
    database: BucketArguments,
    /// An empty prefix, or an earlier backup to bring up to date
    #[arg(long, value_name = "s3://NAME/PREFIX")]
    to: String,
    /// The URL of the backup's store [default: that of the database]
    #[arg(long, value_name = "URL")]
    to_endpoint: Option<String>,
    /// How long the store's listings may lack a new tenant, which a full backup waits for; 0 on Amazon S3
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    listing_lag: Duration,
    /// Back up only this tenant; may be repeated
    #[arg(long = "tenant", value_name = "NAME")]
    tenants: Vec<TenantName>,
}

#[derive(Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    database: BucketArguments,
    /// The backup to read
    #[arg(long, value_name = "s3://NAME/PREFIX")]
    from: String,
    /// The URL of the backup's store [default: that of the database]
    #[arg(long, value_name = "URL")]
    from_endpoint: Option<String>,
    /// Restore only this tenant, also into a running cluster; may be repeated
    #[arg(long = "tenant", value_name = "NAME")]
    tenants: Vec<TenantName>,
}

pub async fn run_backup(arguments: BackupArguments) -> Result<()> {
    let backup = arguments.database.with_location(arguments.to, arguments.to_endpoint);
    run_transfer(
        arguments.database,
        backup,
        &arguments.tenants,
        async |source, target, tenants, progress| {
            back_up_database(source, target, tenants, arguments.listing_lag, progress).await
        },
    )
    .await
}

pub async fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let backup = arguments.database.with_location(arguments.from, arguments.from_endpoint);
    run_transfer(backup, arguments.database, &arguments.tenants, restore_database).await
}

async fn run_transfer(
    source: BucketArguments,
    target: BucketArguments,
    tenants: &[TenantName],
    transfer: impl AsyncFnOnce(
        &Database,
        &Database,
        &[TenantName],
        &ProgressBar,
    ) -> Result<TransferSummary>,
) -> Result<()> {
    let runtime = Runtime::from_current();
    let (source, bucket) = (source.create_bucket(&runtime)?, target.create_bucket(&runtime)?);
    let [source, target] = [source, bucket.clone()].map(|bucket| Database::new(bucket, &runtime));
    let write_size = move |_: &ProgressState, output: &mut dyn std::fmt::Write| {
        let _ = write!(output, "{}", ByteSize(bucket.get_metrics().uploaded_bytes));
    };
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} tenants, {uploaded} copied")?;
    let progress = ProgressBar::no_length().with_style(style.with_key("uploaded", write_size));
    progress.enable_steady_tick(Duration::from_millis(500));
    let result = transfer(&source, &target, tenants, &progress).await;
    progress.finish_and_clear();
    let TransferSummary { written_tenant_count, unchanged_tenant_count, uploaded_bytes } = result?;
    let size = ByteSize(uploaded_bytes);
    Ok(writeln!(
        std::io::stdout(),
        "{written_tenant_count} tenants written, {unchanged_tenant_count} unchanged, {size} copied"
    )?)
}
