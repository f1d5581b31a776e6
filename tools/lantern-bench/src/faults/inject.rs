//! Injects and undoes one fault.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use http::Method;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tokio::time::{sleep, sleep_until};

use super::probe::{Onset, mark_affected_tenants, probe_tenants};
use super::{Fault, FaultKind, Victim};
use crate::cluster::{LocalCluster, PartitionDirection};
use crate::load::Tenant;
use crate::report::FaultReport;
use crate::session::Session;

const BROWN_OUT_THROTTLE_PROBABILITY: f64 = 0.8;
const RETRY_STORM_DUPLICATE_COUNT: u32 = 2;
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause between the restart of one node and the drain of the next.
const ROLLING_RESTART_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn run_fault(
    session: &mut Session,
    fault: Fault,
    measurement_start: Instant,
    random: &mut SmallRng,
) -> Result<FaultReport> {
    let nodes = select_victims(session, fault, random)?;
    let tenants = mark_affected_tenants(&session.driver, &nodes);
    session.progress.println(format!(
        "Fault {:?} on nodes {nodes:?}, which own {} tenants",
        fault.kind,
        tenants.len()
    ));
    let time = Instant::now();
    let undo_at = time + fault.duration;
    let repeat_until = match fault.kind {
        FaultKind::PeerPartition
        | FaultKind::InboundPartition
        | FaultKind::BucketPartition
        | FaultKind::KillSuccessor => undo_at,
        _ => time,
    };
    let onset =
        Onset { kind: fault.kind, nodes: nodes.clone(), measurement_start, time, repeat_until };
    let probes =
        probe_tenants(session.driver.clone(), session.workers.clone(), tenants.clone(), onset);

    let original_profile = match fault.kind {
        FaultKind::BrownOut => Some(begin_brown_out(session).await?),
        _ => None,
    };
    set_condition(session, fault.kind, &nodes, true).await?;
    let finish_fault = async {
        // This is polled before the probes, so a kill's signals precede them too.
        run_process_fault(session, fault, &nodes, &tenants, undo_at).await?;
        set_condition(session, fault.kind, &nodes, false).await?;
        if let Some(profile) = original_profile {
            session.update_bucket_profile(&profile).await?;
        }
        Ok(measurement_start.elapsed().as_secs_f64())
    };
    let (result, report) = tokio::join!(biased; finish_fault, probes);
    let end_seconds = measurement_start.elapsed().as_secs_f64();
    result.map(|undo_seconds| FaultReport { undo_seconds, end_seconds, ..report })
}

fn select_victims(
    session: &mut Session,
    fault: Fault,
    random: &mut SmallRng,
) -> Result<Vec<usize>> {
    use FaultKind::*;
    let count = match fault.kind {
        BrownOut | RetryStorm | QuerySurge | RollingRestart | Scale => return Ok(Vec::new()),
        KillAll | KillZone => usize::MAX,
        KillThree => 3,
        _ => 1,
    };
    let mut nodes = session.get_cluster()?.find_running_nodes();
    let tenants = &session.driver.tenants;
    let count_tenants =
        |node| tenants.iter().filter(|tenant| tenant.route.get_owner() == Some(node)).count();
    nodes.shuffle(random);
    let first = match fault.victim {
        Victim::Hottest => tenants[0].route.get_owner(),
        Victim::Largest => nodes.iter().copied().max_by_key(|node| count_tenants(*node)),
        Victim::Random => None,
        Victim::Index(index) => {
            ensure!(nodes.contains(&index), "--victim {index} is not a running node");
            Some(index)
        }
    };
    nodes.sort_by_key(|node| Some(*node) != first);
    nodes.truncate(count);
    if fault.kind == KillZone {
        let cluster = session.get_cluster()?;
        let zone = nodes.first().and_then(|victim| cluster.find_zone(*victim));
        nodes.retain(|node| cluster.find_zone(*node) == zone);
    }
    Ok(nodes)
}

/// Returns the settings that end the brown-out.
async fn begin_brown_out(session: &Session) -> Result<Value> {
    let shard = session.bucket_shards.first().context("a brown-out needs --bucket-url")?;
    let profile: Value =
        serde_json::from_slice(&shard.fetch_body(Method::GET, "/_admin/profile", "").await?)?;
    session
        .update_bucket_profile(&json!({"throttle_probability": BROWN_OUT_THROTTLE_PROBABILITY}))
        .await?;
    Ok(json!({"throttle_probability": profile["throttle_probability"]}))
}

/// Switches the faults that are a state rather than a sequence of steps.
async fn set_condition(
    session: &mut Session,
    kind: FaultKind,
    nodes: &[usize],
    is_active: bool,
) -> Result<()> {
    use FaultKind::*;
    if kind == RetryStorm {
        let duplicate_count = if is_active { RETRY_STORM_DUPLICATE_COUNT } else { 0 };
        session.driver.duplicate_count.store(duplicate_count, Ordering::Relaxed);
    }
    if kind == QuerySurge {
        session.driver.is_query_surge_active.store(is_active, Ordering::Relaxed);
    }
    let Some(&node) = nodes.first() else { return Ok(()) };
    let cluster = session.get_cluster()?;
    match (kind, is_active) {
        (Pause, true) => cluster.pause_node(node)?,
        (Pause, false) => cluster.resume_node(node)?,
        (WipeCache, true) => cluster.wipe_cache(node)?,
        (Partition | PeerPartition, true) => {
            cluster.partition_node(node, PartitionDirection::Both)?
        }
        (InboundPartition, true) => cluster.partition_node(node, PartitionDirection::Inbound)?,
        (Partition | PeerPartition | InboundPartition, false) => cluster.heal_partitions(),
        _ => {}
    }
    let access_key = cluster.get_access_key_id(node);
    if kind == Partition {
        session.driver.router.get_endpoints()[node]
            .is_partitioned
            .store(is_active, Ordering::Relaxed);
    }
    if matches!(kind, Partition | BucketPartition) {
        session
            .update_bucket_profile(&json!({"access_key": access_key, "unreachable": is_active}))
            .await?;
    }
    Ok(())
}

/// Ends and starts processes as the fault requires, and returns when it is time to undo it.
async fn run_process_fault(
    session: &mut Session,
    Fault { kind, keeps_caches, .. }: Fault,
    nodes: &[usize],
    tenants: &[Arc<Tenant>],
    undo_at: Instant,
) -> Result<()> {
    match kind {
        FaultKind::Kill | FaultKind::KillThree | FaultKind::KillZone | FaultKind::KillSuccessor => {
            let cluster = session.get_cluster()?;
            let mut killed = nodes.to_vec();
            cluster.kill_nodes(&killed).await?;
            if kind == FaultKind::KillSuccessor
                && let Some(successor) = wait_for_successor(tenants, nodes[0]).await
            {
                cluster.kill_nodes(&[successor]).await?;
                killed.push(successor);
            }
            sleep_until(undo_at.into()).await;
            restart_nodes(cluster, &killed, keeps_caches).await?;
        }
        FaultKind::KillAll => restart_nodes(session.get_cluster()?, nodes, keeps_caches).await?,
        FaultKind::RollingRestart => {
            for node in session.get_cluster()?.find_running_nodes() {
                drain_node(session, node).await?;
                session.get_cluster()?.restart_nodes(&[node]).await?;
                sleep(ROLLING_RESTART_INTERVAL).await;
            }
        }
        FaultKind::Scale => {
            let node_count = session.driver.settings.node_count;
            let added: Vec<_> = (node_count..2 * node_count).collect();
            let cluster = session.get_cluster()?;
            if cluster.get_node_count() == node_count {
                cluster.add_nodes(node_count).await?;
            } else {
                cluster.restart_with_empty_caches(&added).await?;
            }
            session.register_nodes()?;
            sleep_until(undo_at.into()).await;
            for node in added {
                drain_node(session, node).await?;
            }
        }
        _ => sleep_until(undo_at.into()).await,
    }
    Ok(())
}

async fn restart_nodes(
    cluster: &mut LocalCluster,
    nodes: &[usize],
    keeps_caches: bool,
) -> Result<()> {
    if keeps_caches {
        cluster.restart_nodes(nodes).await
    } else {
        cluster.restart_with_empty_caches(nodes).await
    }
}

async fn drain_node(session: &mut Session, node: usize) -> Result<()> {
    let status = session.get_cluster()?.terminate_node(node).await?;
    ensure!(status.success(), "node {node} exited with {status} after SIGTERM");
    Ok(())
}

async fn wait_for_successor(tenants: &[Arc<Tenant>], failed_node: usize) -> Option<usize> {
    let deadline = Instant::now() + SUCCESSOR_TIMEOUT;
    while Instant::now() < deadline {
        let mut owners = tenants.iter().filter_map(|tenant| tenant.route.get_owner());
        if let Some(successor) = owners.find(|owner| *owner != failed_node) {
            return Some(successor);
        }
        sleep(Duration::from_millis(2)).await;
    }
    None
}
