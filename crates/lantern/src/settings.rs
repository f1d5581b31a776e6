//! `lantern settings`.

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use lantern_api::{MAX_RETENTION_SECONDS, QuotasUpdate, SettingsUpdate, check_limit};
use lantern_client::TenantClient;

use crate::output::print_json;

/// `None` is no limit. The alias keeps clap from reading `Option<Quota>` as an optional value.
type Quota = Option<u64>;

#[derive(Args)]
pub struct SettingsArguments {
    /// Set how long history is kept, such as 7d; 0 erases it
    #[arg(long, value_name = "DURATION", value_parser = parse_retention)]
    retention: Option<u64>,
    /// Set the quota of commits a second, or remove it with `none`
    #[arg(long, value_name = "COUNT", value_parser = parse_rate_quota)]
    commits_per_second: Option<Quota>,
    /// Set the quota of query requests a second, or remove it with `none`
    #[arg(long, value_name = "COUNT", value_parser = parse_rate_quota)]
    queries_per_second: Option<Quota>,
    /// Set the quota of data, such as 10GB, or remove it with `none`
    #[arg(long, value_name = "SIZE", value_parser = parse_size_quota)]
    logical_bytes: Option<Quota>,
}

/// Returns a duration in seconds.
pub fn parse_retention(text: &str) -> Result<u64> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(
        duration.subsec_nanos() == 0,
        "the retention must be a whole number of seconds"
    );
    let seconds = duration.as_secs();
    check_limit("the retention in seconds", seconds as usize, MAX_RETENTION_SECONDS)?;
    Ok(seconds)
}

fn parse_rate_quota(text: &str) -> Result<Quota, std::num::ParseIntError> {
    (text != "none").then(|| text.parse()).transpose()
}

fn parse_size_quota(text: &str) -> Result<Quota, String> {
    (text != "none").then(|| text.parse().map(|ByteSize(bytes)| bytes)).transpose()
}

pub async fn run_settings_command(
    tenant: TenantClient,
    arguments: SettingsArguments,
) -> Result<()> {
    let SettingsArguments { retention, commits_per_second, queries_per_second, logical_bytes } =
        arguments;
    let quotas = QuotasUpdate { commits_per_second, queries_per_second, logical_bytes };
    let quotas = (quotas != QuotasUpdate::default()).then_some(Some(quotas));
    let update = SettingsUpdate { retention_seconds: retention.map(Some), quotas };
    let settings = match update == SettingsUpdate::default() {
        true => tenant.get_settings().await?,
        false => tenant.put_settings(&update).await?,
    };
    Ok(print_json(&settings)?)
}
