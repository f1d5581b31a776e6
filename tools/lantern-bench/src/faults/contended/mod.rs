//! The fault `contended` on real processes. [`Contention`] is its schedule.
//!
//! The generator applies all of it to a local cluster. On separate machines the generators only
//! measure, and an [agent] on each machine applies that machine's part.

mod agent;
mod starver;
mod verdicts;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use http::Method;
use lantern_bucket::simulated::ShardSet;
use lantern_contention::Contention;
use serde_json::json;
use tokio::time::sleep_until;

use super::FaultKind;
use super::probe::{Onset, mark_affected_tenants, probe_tenants};
use crate::arguments::{FaultArguments, Settings};
use crate::cluster::LocalCluster;
use crate::http::Endpoint;
use crate::report::{FaultReport, Latencies};
use crate::session::Session;
pub use agent::AgentArguments;
pub(crate) use agent::run_agent;
use starver::Starver;
pub(crate) use verdicts::watch_verdicts;

/// Returns the schedule of a fault that begins `offset` after the start of the measurement.
pub(super) fn plan_contention(
    arguments: &FaultArguments,
    settings: &Settings,
    offset: Duration,
) -> Contention {
    let remaining_time = Duration::from_secs_f64(settings.duration_seconds).saturating_sub(offset);
    Contention {
        seed: settings.seed,
        host_count: settings.node_count,
        size: arguments.fault_size,
        duration: arguments.get_duration(FaultKind::Contended).min(remaining_time),
    }
}

/// Runs the fault from `start_time`, and returns at its end.
pub(super) async fn run_contention(
    session: &mut Session,
    contention: Contention,
    measurement_start: Instant,
    start_time: Instant,
) -> Result<FaultReport> {
    session.progress.println(format!("Fault Contended for {:?}", contention.duration));
    let end_time = start_time + contention.duration;
    let mut report = FaultReport {
        kind: FaultKind::Contended,
        nodes: Vec::new(),
        start_seconds: (start_time - measurement_start).as_secs_f64(),
        undo_seconds: (end_time - measurement_start).as_secs_f64(),
        end_seconds: 0.0,
        first_commits: Latencies::default(),
        first_queries: Latencies::default(),
    };
    if session.cluster.is_some() {
        let simulators = session.bucket_shards.clone();
        let (crash_report, ()) = tokio::try_join!(
            contend_hosts(session, contention, measurement_start, start_time),
            pause_shards(&simulators, contention, start_time),
        )?;
        let FaultReport { nodes, first_commits, first_queries, .. } = crash_report;
        report = FaultReport { nodes, first_commits, first_queries, ..report };
    }
    sleep_until(end_time.into()).await;
    Ok(FaultReport { end_seconds: measurement_start.elapsed().as_secs_f64(), ..report })
}

/// Starves every node, and crashes the owner of the largest tenant. Returns the report of that crash.
async fn contend_hosts(
    session: &mut Session,
    contention: Contention,
    measurement_start: Instant,
    start_time: Instant,
) -> Result<FaultReport> {
    let (driver, workers) = (session.driver.clone(), session.workers.clone());
    let progress = session.progress.clone();
    let cluster = session.get_cluster()?;
    let start_starver = |cluster: &LocalCluster, index: usize| {
        let pid = cluster.get_description().nodes[index].pid;
        Starver::start(contention, index, start_time, pid, cluster.has_exclusive_cores()).map(Some)
    };
    let starvers = (0..contention.host_count).map(|index| start_starver(cluster, index));
    let mut starvers: Vec<Option<Starver>> = starvers.collect::<Result<_>>()?;

    let crash_period = contention.get_crash_period();
    sleep_until((start_time + crash_period.start).into()).await;
    let largest_tenant = driver.tenants.iter().find(|tenant| tenant.is_largest);
    let victim = (largest_tenant.and_then(|tenant| tenant.route.get_owner()))
        .context("no reply has named the owner of the largest tenant")?;
    let tenants = mark_affected_tenants(&driver, &[victim]);
    progress.println(format!("Node {victim} crashes, which owns {} tenants", tenants.len()));
    starvers[victim] = None;
    let (kind, time) = (FaultKind::Contended, Instant::now());
    let onset = Onset { kind, nodes: vec![victim], measurement_start, time, repeat_until: time };
    let crash_node = async {
        cluster.kill_nodes(&[victim]).await?;
        sleep_until((start_time + crash_period.end).into()).await;
        cluster.restart_nodes(&[victim]).await?;
        starvers[victim] = start_starver(cluster, victim)?;
        sleep_until((start_time + contention.duration).into()).await;
        anyhow::Ok(())
    };
    let probes = probe_tenants(driver, workers, tenants, onset);
    let (crash_result, report) = tokio::join!(biased; crash_node, probes);
    crash_result.map(|()| report)
}

/// Applies the bucket's part of the schedule to `simulators`.
async fn pause_shards(
    simulators: &[Endpoint],
    contention: Contention,
    start_time: Instant,
) -> Result<()> {
    for change in contention.list_shard_changes() {
        sleep_until((start_time + change.time).into()).await;
        set_stalled_shards(simulators, change.stalled_shards).await?;
    }
    Ok(())
}

/// Fails before the preload if the bucket of a local cluster cannot stall its shards.
pub(crate) async fn check_shard_stalls(simulators: &[Endpoint]) -> Result<()> {
    ensure!(!simulators.is_empty(), "--fault contended needs the simulator, not --store-endpoint");
    set_stalled_shards(simulators, ShardSet::EMPTY).await.context(
        "--fault contended needs this simulator; select older nodes with --node-executable",
    )
}

async fn set_stalled_shards(simulators: &[Endpoint], shards: ShardSet) -> Result<()> {
    let body = json!({"stalled_shards": Vec::from_iter(shards.iterate_indexes())}).to_string();
    let requests = (simulators.iter())
        .map(|simulator| simulator.fetch_body(Method::PUT, "/_admin/profile", body.clone()));
    futures::future::try_join_all(requests).await.context("cannot stall the bucket's shards")?;
    Ok(())
}
