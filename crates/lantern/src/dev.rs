//! `lantern dev`: a cluster on this machine.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use lantern_bench::{ClusterOptions, LocalCluster, StoreArguments};

use crate::process::listen_for_termination;

#[derive(Args)]
pub struct DevArguments {
    /// The number of nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=256))]
    nodes: u16,
    /// The directory of the bucket, the caches, the logs and cluster.json
    #[arg(long, value_name = "DIR", default_value = "lantern-data")]
    data_dir: PathBuf,
    /// The port of the first node; 0 selects free ports
    #[arg(long, default_value_t = 7700)]
    port: u16,
    /// The simulator's latency and faults
    #[arg(long, default_value = "standard", value_parser = lantern_bucket::FaultProfile::NAMES)]
    profile: String,
    #[command(flatten)]
    store: StoreArguments,
    /// More flags for every `lantern serve`
    #[arg(last = true, value_name = "SERVE_FLAGS")]
    node_arguments: Vec<String>,
}

pub async fn run_cluster(arguments: DevArguments) -> Result<()> {
    let mut termination = std::pin::pin!(listen_for_termination()?);
    let options = ClusterOptions {
        node_count: arguments.nodes.into(),
        first_port: arguments.port,
        profile: arguments.profile,
        external_bucket: arguments.store.describe_bucket()?,
        node_arguments: arguments.node_arguments,
        ..ClusterOptions::new(std::env::current_exe()?, &arguments.data_dir)
    };
    let cluster = tokio::select! {
        cluster = LocalCluster::start(options) => cluster?,
        () = &mut termination => return Ok(()),
    };
    println!("bucket   {}", cluster.get_bucket().url);
    for (index, url) in cluster.get_node_urls().iter().enumerate() {
        println!("node {index}   {url}");
    }
    println!("console  {}/console", cluster.get_node_url(0));
    println!("Data and logs are in {}. Press Ctrl-C to stop.", arguments.data_dir.display());
    termination.await;
    cluster.stop().await
}
