//! `lantern settings` and `lantern usage`.

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use lantern_api::QuotasUpdate;
use lantern_client::TenantClient;

use crate::output::print_json;

/// `None` is no limit. The alias keeps clap from reading `Option<Quota>` as an optional value.
type Quota = Option<u64>;

#[derive(Args)]
pub struct SettingsArguments {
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

#[derive(Args)]
pub struct UsageArguments {}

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
    let SettingsArguments { commits_per_second, queries_per_second, logical_bytes } = arguments;
    let quotas = QuotasUpdate { commits_per_second, queries_per_second, logical_bytes };
    let settings = match quotas == QuotasUpdate::default() {
        true => tenant.get_settings().await?,
        false => tenant.put_settings(&quotas.into()).await?,
    };
    Ok(print_json(&settings)?)
}

pub async fn print_usage(tenant: TenantClient, _: UsageArguments) -> Result<()> {
    Ok(print_json(&tenant.get_usage().await?)?)
}
