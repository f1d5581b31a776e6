//! The cluster under test, the threads that drive it, and the progress display.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use http::Method;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::Value;

use crate::arguments::{BenchArguments, Settings, get_core_count};
use crate::cluster::{ClusterOptions, LocalCluster};
use crate::faults::{FaultKind, check_shard_stalls};
use crate::http::{Endpoint, Router, Workers};
use crate::load::Driver;

/// A progress bar on a terminal, and plain lines on stderr otherwise.
#[derive(Clone)]
pub(crate) struct Progress {
    pub bar: ProgressBar,
    started_at: Instant,
}

impl Progress {
    fn new() -> Result<Self> {
        let style = ProgressStyle::with_template(
            "{prefix:<16} {bar:24} {human_pos}/{human_len} {elapsed} {msg}",
        )?;
        let bar = ProgressBar::new(0).with_style(style);
        bar.enable_steady_tick(Duration::from_millis(250));
        Ok(Self { bar, started_at: Instant::now() })
    }

    pub fn begin_phase(&self, name: &'static str) -> &ProgressBar {
        if self.bar.is_hidden() {
            eprintln!("[{:.0} s] {name}", self.started_at.elapsed().as_secs_f64());
        }
        self.bar.reset();
        self.bar.set_prefix(name);
        self.bar.set_message("");
        &self.bar
    }

    pub fn println(&self, line: String) {
        self.bar.suspend(|| eprintln!("[{:.0} s] {line}", self.started_at.elapsed().as_secs_f64()));
    }
}

pub(crate) struct Session {
    pub driver: Arc<Driver>,
    pub workers: Arc<Workers>,
    /// The simulator, or its shards. Empty if the bucket is not known.
    pub bucket_shards: Arc<[Endpoint]>,
    pub progress: Progress,
    /// `None` when driving a running cluster. Its nodes have the same indexes in the router.
    pub cluster: Option<LocalCluster>,
}

impl Session {
    pub async fn start(
        arguments: &BenchArguments,
        settings: Settings,
        data_directory: &std::path::Path,
    ) -> Result<Self> {
        let BenchArguments { local, remote, .. } = arguments;
        let progress = Progress::new()?;
        progress.begin_phase("Starting");
        let credentials = remote.load_credentials()?;
        let workers = Arc::new(Workers::start(arguments.get_thread_count(&settings))?);
        let router = Arc::new(Router::new(
            credentials,
            workers.get_count(),
            !arguments.load.no_follow_owner,
            !remote.url.is_empty(),
        ));
        let driver = Arc::new(Driver::new(settings, router)?);

        let mut bucket_urls = remote.bucket_url.clone();
        let mut cluster = None;
        if remote.url.is_empty() {
            let executable = local.executable.clone().map_or_else(std::env::current_exe, Ok)?;
            let mut node_arguments = arguments.resolve_node_arguments(&driver.settings)?;
            if !local.node_flags.contains("--cores") && local.node_cpus.is_empty() {
                // Each node would otherwise size its thread pools for the whole machine. Twice
                // the even share leaves room for the busiest node.
                let core_count =
                    (2 * get_core_count() / driver.settings.node_count).clamp(1, get_core_count());
                node_arguments.extend(["--cores".to_owned(), core_count.to_string()]);
            }
            let options = ClusterOptions {
                node_count: driver.settings.node_count,
                zone_count: local.zones.map_or(0, usize::from),
                profile: local.profile.clone(),
                seed: driver.settings.seed,
                simulator_arguments: local
                    .simulator_flags
                    .split_whitespace()
                    .map(str::to_owned)
                    .collect(),
                node_executable: local.node_executable.clone(),
                node_arguments,
                node_cpus: local.node_cpus.clone(),
                external_bucket: local.store.describe_bucket()?,
                uses_proxies: arguments.faults.fault.iter().any(|fault| fault.needs_proxies()),
                ..ClusterOptions::new(executable, data_directory)
            };
            let bucket = cluster.insert(LocalCluster::start(options).await?).get_bucket();
            bucket_urls.extend(bucket.pid.map(|_simulator_pid| bucket.url.clone()));
        }
        let bucket_shards =
            bucket_urls.iter().map(|url| Endpoint::new_anonymous(url)).collect::<Result<_>>()?;
        let session = Self { driver, workers, bucket_shards, progress, cluster };
        session.register_nodes()?;
        for url in &remote.url {
            let index = session.driver.router.add_node(url, url)?;
            let endpoint = &session.driver.router.get_endpoints()[index];
            if let Err(error) = endpoint.fetch_body(Method::GET, "/healthz", "").await {
                return Err(error.context(format!("--url {url} is not a reachable node")));
            }
        }
        if let Some(settings) = arguments.resolve_profile_settings(&session.driver.settings)? {
            session.update_bucket_profile(&settings).await?;
        }
        if session.cluster.is_some() && arguments.faults.fault.contains(&FaultKind::Contended) {
            check_shard_stalls(&session.bucket_shards).await?;
        }
        Ok(session)
    }

    pub fn get_cluster(&mut self) -> Result<&mut LocalCluster> {
        self.cluster.as_mut().context("the operation needs a local cluster")
    }

    /// Tells the router about every node of the local cluster.
    pub fn register_nodes(&self) -> Result<()> {
        if let Some(cluster) = &self.cluster {
            for index in 0..cluster.get_node_count() {
                self.driver
                    .router
                    .add_node(cluster.get_node_url(index), cluster.get_advertised_url(index))?;
            }
        }
        Ok(())
    }

    pub async fn update_bucket_profile(&self, settings: &Value) -> Result<()> {
        for shard in self.bucket_shards.iter() {
            shard.fetch_body(Method::PUT, "/_admin/profile", settings.to_string()).await?;
        }
        Ok(())
    }
}
