//! The S3 simulator and Lantern nodes as child processes on loopback.

mod process;
mod proxy;
mod store;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

use process::{Server, Spawner};
use proxy::{BlockRules, Proxy};
pub use store::StoreArguments;

const SIMULATOR_BUCKET_URI: &str = "s3://lantern/data";
const SIMULATOR_ACCESS_KEY_ID: &str = "lantern";
const SIMULATOR_SECRET_ACCESS_KEY: &str = "lantern-secret";
/// A node exits within 30 s of SIGTERM; the rest is a margin for a busy machine.
const EXIT_TIMEOUT: Duration = Duration::from_secs(45);

/// How to start a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `lantern` executable.
    pub executable: PathBuf,
    /// Another executable for the nodes, but not for the simulator.
    pub node_executable: Option<PathBuf>,
    /// Receives `bucket/`, `node-N/`, the log files and `cluster.json`.
    pub data_directory: PathBuf,
    pub node_count: usize,
    /// Node `N` is in zone `N` modulo this count. With 0, nodes have no zone.
    pub zone_count: usize,
    /// Node `N` listens on `first_port + N`; 0 selects free ports.
    pub first_port: u16,
    /// The simulator's fault profile.
    pub profile: String,
    pub seed: u64,
    /// Extra arguments for `lantern s3sim`.
    pub simulator_arguments: Vec<String>,
    /// Extra arguments for `lantern serve`.
    pub node_arguments: Vec<String>,
    /// CPU lists for `taskset --cpu-list`. Node `N` gets entry `N` modulo their count.
    pub node_cpus: Vec<String>,
    /// An S3 server to use instead of the simulator.
    pub external_bucket: Option<BucketDescription>,
    /// Routes peer traffic through proxies, which [`LocalCluster::partition_node`] needs.
    pub uses_proxies: bool,
}

impl ClusterOptions {
    /// Three nodes on free ports and the `standard` profile.
    pub fn new(executable: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            node_executable: None,
            data_directory: data_directory.into(),
            node_count: 3,
            zone_count: 0,
            first_port: 0,
            profile: "standard".to_owned(),
            seed: 0,
            simulator_arguments: Vec::new(),
            node_arguments: Vec::new(),
            node_cpus: Vec::new(),
            external_bucket: None,
            uses_proxies: false,
        }
    }
}

/// The content of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub bucket: BucketDescription,
    pub nodes: Vec<NodeDescription>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketDescription {
    pub url: String,
    /// `None` for an external bucket.
    pub pid: Option<u32>,
    pub uri: String,
    pub access_key_id: String,
    pub secret_access_key: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    pub url: String,
    pub pid: u32,
    pub cache_dir: PathBuf,
}

/// Which peer traffic of a node [`LocalCluster::partition_node`] stalls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartitionDirection {
    /// Connections that peers open to the node.
    Inbound,
    /// Those, and the connections that the node opens to its peers.
    Both,
}

struct Node {
    server: Server,
    advertised_url: String,
    proxy: Option<Proxy>,
}

/// A running cluster. Nodes keep their index and URL when they are killed and restarted.
/// Dropping it kills every process, and on Linux so does the death of this process.
pub struct LocalCluster {
    options: ClusterOptions,
    bucket: BucketDescription,
    nodes: Vec<Node>,
    simulator: Option<Server>,
    spawner: Spawner,
}

impl LocalCluster {
    /// Starts every process, waits until all listen, and writes `cluster.json`.
    pub async fn start(mut options: ClusterOptions) -> Result<Self> {
        let directory = std::path::absolute(&options.data_directory)?;
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create data directory {}", directory.display()))?;
        // A previous run's file would tell a waiting script that this cluster is ready.
        let _ = std::fs::remove_file(directory.join("cluster.json"));
        options.data_directory = directory;

        let spawner = Spawner::new();
        let (bucket, simulator) = match options.external_bucket.clone() {
            Some(bucket) => (bucket, None),
            None => {
                let simulator = start_simulator(&spawner, &options).await?;
                let bucket = BucketDescription {
                    url: simulator.url.clone(),
                    pid: Some(simulator.get_pid()),
                    uri: SIMULATOR_BUCKET_URI.to_owned(),
                    access_key_id: SIMULATOR_ACCESS_KEY_ID.to_owned(),
                    secret_access_key: SIMULATOR_SECRET_ACCESS_KEY.to_owned(),
                };
                (bucket, Some(simulator))
            }
        };
        let mut cluster = Self { options, bucket, nodes: Vec::new(), simulator, spawner };
        cluster.add_nodes(cluster.options.node_count).await?;
        Ok(cluster)
    }

    /// Starts `count` more nodes, with the next indexes.
    pub async fn add_nodes(&mut self, count: usize) -> Result<()> {
        let indexes = self.nodes.len()..self.nodes.len() + count;
        let started = indexes.map(|index| self.start_node(index));
        let nodes = futures::future::try_join_all(started).await?;
        self.nodes.extend(nodes);
        self.write_description()
    }

    /// Starts the given nodes again on their previous addresses, killing any that still run.
    pub async fn restart_nodes(&mut self, indexes: &[usize]) -> Result<()> {
        self.kill_nodes(indexes).await?;
        let started = indexes.iter().map(|&index| self.start_node(index));
        for (&index, node) in indexes.iter().zip(futures::future::try_join_all(started).await?) {
            self.nodes[index] = node;
        }
        self.write_description()
    }

    /// Like [`Self::restart_nodes`], and deletes their cache files in between.
    pub async fn restart_with_empty_caches(&mut self, indexes: &[usize]) -> Result<()> {
        self.kill_nodes(indexes).await?;
        indexes.iter().try_for_each(|&index| self.wipe_cache(index))?;
        self.restart_nodes(indexes).await
    }

    async fn start_node(&self, index: usize) -> Result<Node> {
        let previous = self.nodes.get(index);
        let listen_address = match previous {
            Some(node) => parse_socket_address(&node.server.url)?,
            None if self.options.first_port == 0 => SocketAddr::from(([127, 0, 0, 1], 0)),
            None => {
                let port = u16::try_from(usize::from(self.options.first_port) + index)
                    .with_context(|| format!("the port of node {index} exceeds 65535"))?;
                SocketAddr::from(([127, 0, 0, 1], port))
            }
        };
        let executable = self.options.node_executable.as_ref().unwrap_or(&self.options.executable);
        let mut command = Command::new(executable);
        if let Some(cpus) = self.options.node_cpus.iter().cycle().nth(index) {
            command = Command::new("taskset");
            command.args(["--cpu-list", cpus]).arg(executable);
        }
        command
            .args(["serve", "--bucket", &self.bucket.uri, "--endpoint", &self.bucket.url])
            .args(["--listen", &listen_address.to_string(), "--cache-dir"])
            .arg(self.get_cache_directory(index))
            .args(self.find_zone(index).map(|zone| format!("--zone=zone-{zone}")))
            .args(&self.options.node_arguments)
            .env("AWS_ACCESS_KEY_ID", self.get_access_key_id(index))
            .env("AWS_SECRET_ACCESS_KEY", &self.bucket.secret_access_key)
            .env("AWS_REGION", "us-east-1")
            .env_remove("AWS_SESSION_TOKEN");

        let mut proxy_listener = None;
        let mut proxy_url = None;
        if self.options.uses_proxies {
            let address = match previous {
                Some(node) => parse_socket_address(&node.advertised_url)?,
                None => SocketAddr::from(([127, 0, 0, 1], 0)),
            };
            let listener = TcpListener::bind(address).await?;
            let url = format!("http://{}", listener.local_addr()?);
            command.args(["--advertise", &url]);
            (proxy_listener, proxy_url) = (Some(listener), Some(url));
        }
        let server = self
            .spawner
            .start_server(command, &self.get_log_path(index))
            .await
            .with_context(|| format!("cannot start node {index}"))?;
        let target = parse_socket_address(&server.url)?;
        Ok(Node {
            advertised_url: proxy_url.unwrap_or_else(|| server.url.clone()),
            proxy: proxy_listener.map(|listener| Proxy::start(listener, target)),
            server,
        })
    }

    pub fn get_description(&self) -> ClusterDescription {
        let nodes = self.nodes.iter().enumerate().map(|(index, node)| NodeDescription {
            url: node.server.url.clone(),
            pid: node.server.get_pid(),
            cache_dir: self.get_cache_directory(index),
        });
        ClusterDescription { bucket: self.bucket.clone(), nodes: nodes.collect() }
    }

    fn write_description(&self) -> Result<()> {
        let directory = &self.options.data_directory;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        serde_json::to_writer_pretty(&mut file, &self.get_description())?;
        file.persist(directory.join("cluster.json"))?;
        Ok(())
    }

    pub fn get_bucket(&self) -> &BucketDescription {
        &self.bucket
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Returns whether each node has a CPU list of its own.
    pub fn has_exclusive_cores(&self) -> bool {
        BTreeSet::from_iter(&self.options.node_cpus).len() >= self.nodes.len()
    }

    /// Returns the index of the zone of the node `index`.
    pub fn find_zone(&self, index: usize) -> Option<usize> {
        index.checked_rem(self.options.zone_count)
    }

    /// The URL that the node listens on, which bypasses its proxy.
    pub fn get_node_url(&self, index: usize) -> &str {
        &self.nodes[index].server.url
    }

    pub fn get_node_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.server.url.clone()).collect()
    }

    /// The URL that peers use and that replies name as the owner.
    pub fn get_advertised_url(&self, index: usize) -> &str {
        &self.nodes[index].advertised_url
    }

    /// The index of the node that advertises `url`.
    pub fn find_node(&self, url: &str) -> Option<usize> {
        self.nodes.iter().position(|node| node.advertised_url == url)
    }

    /// The indexes of the nodes whose process has not exited, paused ones included.
    pub fn find_running_nodes(&mut self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].server.is_running()).collect()
    }

    /// Each node has its own key on the simulator, so that a fault can select one node.
    pub fn get_access_key_id(&self, index: usize) -> String {
        match self.simulator {
            Some(_) => format!("node-{index}"),
            None => self.bucket.access_key_id.clone(),
        }
    }

    pub fn get_cache_directory(&self, index: usize) -> PathBuf {
        self.options.data_directory.join(format!("node-{index}"))
    }

    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.options.data_directory.join(format!("node-{index}.log"))
    }

    /// Sends SIGKILL to all the given nodes, and then waits for them to exit.
    pub async fn kill_nodes(&mut self, indexes: &[usize]) -> Result<()> {
        for &index in indexes {
            self.nodes[index].server.send_signal(Signal::KILL)?;
        }
        for &index in indexes {
            self.wait_for_exit(index).await?;
        }
        Ok(())
    }

    /// Sends SIGTERM and waits for the node to hand over its tenants and exit.
    pub async fn terminate_node(&mut self, index: usize) -> Result<ExitStatus> {
        self.nodes[index].server.send_signal(Signal::TERM)?;
        self.wait_for_exit(index).await
    }

    async fn wait_for_exit(&mut self, index: usize) -> Result<ExitStatus> {
        let node = &mut self.nodes[index];
        let status = node.server.wait_for_exit(EXIT_TIMEOUT).await;
        if let Some(proxy) = node.proxy.take() {
            proxy.stop().await;
        }
        status
    }

    /// Sends SIGSTOP.
    pub fn pause_node(&mut self, index: usize) -> Result<()> {
        self.nodes[index].server.send_signal(Signal::STOP)
    }

    /// Sends SIGCONT.
    pub fn resume_node(&mut self, index: usize) -> Result<()> {
        self.nodes[index].server.send_signal(Signal::CONT)
    }

    /// Deletes the node's cache files, whether or not it is running.
    pub fn wipe_cache(&self, index: usize) -> Result<()> {
        let directory = self.get_cache_directory(index);
        remove_directory(&directory)
            .with_context(|| format!("cannot remove cache directory {}", directory.display()))
    }

    /// Stalls peer traffic of one node until [`Self::heal_partitions`].
    pub fn partition_node(&mut self, index: usize, direction: PartitionDirection) -> Result<()> {
        anyhow::ensure!(self.options.uses_proxies, "a partition needs `uses_proxies`");
        let pid = self.nodes[index].server.get_pid();
        for (proxy_index, node) in self.nodes.iter().enumerate() {
            let Some(proxy) = &node.proxy else { continue };
            proxy.rules.send_modify(|rules| {
                if proxy_index == index {
                    rules.blocks_all = true;
                } else if direction == PartitionDirection::Both {
                    rules.blocked_source_pids.insert(pid);
                }
            });
        }
        Ok(())
    }

    pub fn heal_partitions(&mut self) {
        for proxy in self.nodes.iter().filter_map(|node| node.proxy.as_ref()) {
            proxy.rules.send_replace(BlockRules::default());
        }
    }

    /// Stops the nodes, without their grace period, and then the simulator. Kills any that does not exit.
    pub async fn stop(mut self) -> Result<()> {
        let _ = std::fs::remove_file(self.options.data_directory.join("cluster.json"));
        for node in &mut self.nodes {
            node.server.send_signal(Signal::INT)?;
            node.server.send_signal(Signal::CONT)?;
        }
        for node in &mut self.nodes {
            node.server.wait_for_exit(EXIT_TIMEOUT).await?;
        }
        if let Some(simulator) = &mut self.simulator {
            simulator.send_signal(Signal::TERM)?;
            simulator.wait_for_exit(EXIT_TIMEOUT).await?;
        }
        Ok(())
    }
}

async fn start_simulator(spawner: &Spawner, options: &ClusterOptions) -> Result<Server> {
    let mut command = Command::new(&options.executable);
    command
        .args(["s3sim", "--listen", "127.0.0.1:0", "--profile", &options.profile])
        .args(["--seed", &options.seed.to_string(), "--data-dir"])
        .arg(options.data_directory.join("bucket"))
        .args(&options.simulator_arguments);
    let log_path = options.data_directory.join("s3sim.log");
    spawner.start_server(command, &log_path).await.context("cannot start the S3 simulator")
}

fn parse_socket_address(url: &str) -> Result<SocketAddr> {
    let authority = url.split_once("://").map_or(url, |(_, authority)| authority);
    authority.trim_end_matches('/').parse().with_context(|| format!("invalid node URL {url:?}"))
}

/// Renames first, so that a running node cannot add files while they are being removed.
fn remove_directory(directory: &Path) -> std::io::Result<()> {
    let renamed = directory.with_extension("removed");
    match std::fs::rename(directory, &renamed) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| std::fs::remove_dir_all(renamed)),
    }
}
