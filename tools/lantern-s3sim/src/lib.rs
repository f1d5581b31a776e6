//! An S3 server with injected latency and faults, for development, tests and benchmarks.
//!
//! `s3s` parses and authenticates requests, `lantern_bucket::simulated` decides when and whether
//! each takes effect, and [`storage`] keeps the objects. Every bucket name exists, and every access
//! key is valid with the one secret key, so that faults can be aimed at a single client.

// The simulator is a process of its own and runs on the real clock.
#![allow(clippy::disallowed_methods)]

mod admin;
mod gateway;
mod link;
mod listing;
mod operations;
mod server;
mod shard;
mod storage;
mod upload;

use std::{net::SocketAddr, num::NonZeroU32, path::PathBuf};

use clap::builder::PossibleValuesParser;
use lantern_bucket::FaultProfile;
pub use server::Server;
use tokio::signal::unix::{SignalKind, signal};

/// The secret key of every access key, unless `--secret-key` is given.
pub const DEFAULT_SECRET_KEY: &str = "lantern-secret";

/// Run an S3 server that injects latency and faults
#[derive(Clone, Debug, clap::Parser)]
pub struct Arguments {
    /// Address to listen on; port 0 picks a free port
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// Directory that holds the objects
    #[arg(long = "data-dir", value_name = "DIR", required_unless_present_any = ["in_memory", "shards"])]
    pub data_directory: Option<PathBuf>,
    /// Initial latency and fault settings
    #[arg(long, default_value = "standard", value_parser = PossibleValuesParser::new(FaultProfile::NAMES))]
    pub profile: String,
    /// Change a setting of the profile, such as max_writes_per_second=14000 or read_latency.sigma=0
    #[arg(long = "set", value_name = "SETTING=VALUE")]
    pub settings: Vec<String>,
    /// Seed of the latencies and faults
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub seed: u64,
    /// Keep the objects in memory only; they are lost on exit
    #[arg(long)]
    pub in_memory: bool,
    /// Skip fsync; the objects survive a restart of the process but not a power loss
    #[arg(long)]
    pub no_fsync: bool,
    /// Hold one of N shards, and so enforce 1/N of the profile's rate limits
    #[arg(long, value_name = "N", default_value = "1")]
    pub shard_count: NonZeroU32,
    /// Hold no data, and forward each request to the simulator that holds its key
    #[arg(long, value_name = "URL,...", value_delimiter = ',', conflicts_with_all = ["data_directory", "in_memory", "profile", "settings", "shard_count"])]
    pub shards: Vec<http::Uri>,
    /// Secret key that every access key must sign with
    #[arg(long, env = "LANTERN_S3SIM_SECRET_KEY", default_value = DEFAULT_SECRET_KEY, hide_env_values = true)]
    pub secret_key: String,
}

/// Serves until SIGINT or SIGTERM, after printing `listening on URL` to standard output.
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let server = Server::start(arguments).await?;
    println!("listening on {}", server.get_url());
    tokio::select! {
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    server.stop().await;
    Ok(())
}
