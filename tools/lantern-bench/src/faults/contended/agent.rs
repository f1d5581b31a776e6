//! Applies one machine's part of `contended`. An agent gets the flags of the generators, from which
//! it derives the same schedule and start time, so the machines need only synchronized clocks.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use http::Method;
use lantern_bucket::simulated::ShardSet;
use lantern_contention::Contention;
use rustix::process::{Signal, kill_process, test_kill_process};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, sleep_until, timeout_at};

use super::starver::{Starver, convert_pid};
use super::{pause_shards, plan_contention, set_stalled_shards};
use crate::arguments::BenchArguments;
use crate::faults::FaultKind;
use crate::http::{Endpoint, Request};
use crate::load::format_tenant_name;
use crate::run::compute_load_start;

/// Each host asks its node for the owner this long before the crash, which outlasts any pause of
/// the node. A later reply could name the successor, whose host would then crash too.
const OWNER_LOOKUP_DURATION: Duration = Duration::from_secs(5);
const OWNER_LOOKUP_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args, Clone, Debug)]
pub struct AgentArguments {
    /// Sends no load: applies `--fault contended` to this machine's node, which has this index in --url.
    #[arg(long, value_name = "INDEX", requires_all = ["url", "seed", "start_at", "node_pid", "restart_command"])]
    contend_host: Option<usize>,
    /// The process of that node.
    #[arg(long, value_name = "PID", requires = "contend_host")]
    node_pid: Option<u32>,
    /// A shell command that becomes the node's new process after its crash: `exec lantern serve ...`.
    #[arg(long, value_name = "COMMAND", requires = "contend_host")]
    restart_command: Option<String>,
    /// Sends no load: applies `--fault contended` to these simulators, such as this machine's shard.
    #[arg(long, value_name = "URL", value_delimiter = ',', requires_all = ["url", "seed", "start_at"])]
    contend_bucket: Vec<String>,
}

impl AgentArguments {
    pub(crate) fn is_agent(&self) -> bool {
        self.contend_host.is_some() || !self.contend_bucket.is_empty()
    }
}

/// Returns at the end of the fault. The node and the shards run afterwards, also after an interrupt.
pub(crate) async fn run_agent(arguments: &BenchArguments) -> Result<()> {
    let BenchArguments { agent, faults, remote, .. } = arguments;
    ensure!(
        faults.fault == [FaultKind::Contended] && !faults.repeat_faults,
        "--contend-host and --contend-bucket need `--fault contended`, once and without other faults"
    );
    let settings = arguments.resolve_settings()?;
    let offset = Duration::from_secs_f64(faults.fault_at);
    let contention = plan_contention(faults, &settings, offset);
    ensure!(
        !contention.duration.is_zero(),
        "--fault-at {} is not within --duration",
        faults.fault_at
    );
    let warm_up = Duration::from_secs_f64(settings.warm_up_seconds);
    let start_time = compute_load_start(remote.start_at)? + warm_up + offset;
    let simulators = agent.contend_bucket.iter().map(|url| Endpoint::new_anonymous(url));
    let simulators = simulators.collect::<Result<Vec<_>>>()?;
    set_stalled_shards(&simulators, ShardSet::EMPTY).await?;

    let apply_host_part = async {
        match Host::from_arguments(arguments, &settings.tenant_prefix)? {
            Some(host) => host.apply_schedule(contention, start_time).await,
            None => Ok(()),
        }
    };
    let apply_parts = async {
        tokio::try_join!(apply_host_part, pause_shards(&simulators, contention, start_time))
    };
    let mut termination = signal(SignalKind::terminate())?;
    let result = tokio::select! {
        result = apply_parts => result.map(drop),
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
        _ = termination.recv() => Err(anyhow!("terminated")),
    };
    result.and(set_stalled_shards(&simulators, ShardSet::EMPTY).await)
}

struct Host<'a> {
    index: usize,
    pid: u32,
    restart_command: &'a str,
    node: Endpoint,
    /// A request to the largest tenant, whose reply names the owner.
    owner_lookup: Request,
}

impl<'a> Host<'a> {
    fn from_arguments(arguments: &'a BenchArguments, tenant_prefix: &str) -> Result<Option<Self>> {
        let AgentArguments {
            contend_host: Some(index),
            node_pid: Some(pid),
            restart_command: Some(restart_command),
            ..
        } = &arguments.agent
        else {
            return Ok(None);
        };
        let urls = &arguments.remote.url;
        let url = urls.get(*index).with_context(|| {
            format!("--contend-host is {index}, but --url has {} nodes", urls.len())
        })?;
        test_kill_process(convert_pid(*pid)?)
            .with_context(|| format!("cannot signal --node-pid {pid}"))?;
        let path = format!("/v1/tenants/{}", format_tenant_name(tenant_prefix, 0));
        Ok(Some(Self {
            index: *index,
            pid: *pid,
            restart_command,
            node: Endpoint::new(url, url, arguments.remote.load_credentials()?, 0)?,
            owner_lookup: Request::new(Method::GET, &path, "")?,
        }))
    }

    async fn apply_schedule(&self, contention: Contention, start_time: Instant) -> Result<()> {
        let start_starver = |pid| Starver::start(contention, self.index, start_time, pid, true);
        let mut starver = start_starver(self.pid)?;
        let crash_period = contention.get_crash_period();
        let crash_time = start_time + crash_period.start;
        sleep_until((start_time + crash_period.start.saturating_sub(OWNER_LOOKUP_DURATION)).into())
            .await;
        let owner_url = timeout_at(crash_time.into(), self.fetch_owner_url()).await.ok();
        println!(
            "The owner of the largest tenant is {}",
            owner_url.as_deref().unwrap_or("unknown")
        );
        if owner_url.as_ref() == Some(&self.node.advertised_url) {
            sleep_until(crash_time.into()).await;
            drop(starver);
            kill_process(convert_pid(self.pid)?, Signal::KILL).context("cannot kill the node")?;
            sleep_until((start_time + crash_period.end).into()).await;
            starver = start_starver(self.restart_node()?)?;
        }
        sleep_until((start_time + contention.duration).into()).await;
        drop(starver);
        Ok(())
    }

    async fn fetch_owner_url(&self) -> String {
        loop {
            if let Ok(response) = self.node.send_request(&self.owner_lookup).await
                && let Some(Ok(url)) =
                    response.headers().get("lantern-owner").map(|url| url.to_str())
            {
                return url.to_owned();
            }
            sleep(OWNER_LOOKUP_INTERVAL).await;
        }
    }

    /// Returns the id of the new process, which outlives this one.
    fn restart_node(&self) -> Result<u32> {
        let mut command = Command::new("sh");
        command.args(["-c", self.restart_command]).stdin(Stdio::null());
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        let pid = command.spawn().context("cannot run --restart-command")?.id();
        println!("The node has restarted as process {pid}");
        Ok(pid)
    }
}
