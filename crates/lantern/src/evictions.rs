//! `lantern suspend-evictions`.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::Result;
use clap::Args;

use crate::{connection::ConnectionArguments, status::format_unix_time};

#[derive(Args)]
pub struct SuspensionArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// For how long, such as 30m and at most 24h; 0 resumes evictions. A node that has crashed, is silent
    /// or completes no bucket request is still replaced
    #[arg(value_parser = humantime::parse_duration)]
    duration: Duration,
}

pub async fn suspend_evictions(arguments: SuspensionArguments) -> Result<()> {
    let duration_seconds = arguments.duration.as_secs_f64().ceil() as u64;
    let suspension =
        arguments.connection.create_client()?.suspend_evictions(duration_seconds).await?;
    let state = match suspension.suspended_until_ms {
        Some(time_ms) => format!("suspended until {}", format_unix_time(time_ms)),
        None => "resumed".to_owned(),
    };
    Ok(writeln!(io::stdout(), "Evictions are {state}.")?)
}
