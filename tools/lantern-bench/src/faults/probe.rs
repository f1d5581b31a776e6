//! Measures how long each tenant of a failed node takes to commit and to answer again.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::FaultKind;
use crate::http::{RetryPolicy, Workers};
use crate::load::{Driver, Tenant};
use crate::report::{FaultReport, Latencies};

/// A probe starts at the failed node like any client, and then tries other nodes often enough
/// that its own retries add little to the measured time.
const PROBE_POLICY: RetryPolicy = RetryPolicy {
    timeout: Duration::from_secs(90),
    max_attempts: u32::MAX,
    resend_interval: Duration::from_millis(500),
    always_resends: true,
    max_backoff: Duration::from_millis(400),
};

/// A query is resent only after an error or from a silent node. Every copy that a live node holds
/// would run on the cold cache, and together they would exceed the workload's own queries.
const QUERY_PROBE_POLICY: RetryPolicy = RetryPolicy { always_resends: false, ..PROBE_POLICY };

const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

fn is_owned(tenant: &Tenant, nodes: &[usize]) -> bool {
    tenant.route.get_owner().is_some_and(|owner| nodes.contains(&owner))
}

pub(super) fn list_owned_tenants(driver: &Driver, nodes: &[usize]) -> Vec<Arc<Tenant>> {
    driver.tenants.iter().filter(|tenant| is_owned(tenant, nodes)).cloned().collect()
}

/// Marks exactly the tenants that `nodes` own as affected, and returns them.
pub(super) fn mark_affected_tenants(driver: &Driver, nodes: &[usize]) -> Vec<Arc<Tenant>> {
    for tenant in &driver.tenants {
        tenant.is_affected.store(is_owned(tenant, nodes), Ordering::Relaxed);
    }
    list_owned_tenants(driver, nodes)
}

/// The time and nodes of a fault.
pub(super) struct Onset {
    pub kind: FaultKind,
    pub nodes: Vec<usize>,
    pub measurement_start: Instant,
    pub time: Instant,
    /// A node that clients can still reach may serve for a while before it loses its tenants,
    /// so probes are repeated until this time.
    pub repeat_until: Instant,
}

/// The longest wait of any probe, the first one's counted from `start`; `None` if one failed.
async fn measure_longest_wait<F: Future<Output = bool>>(
    start: Instant,
    repeat_until: Instant,
    send_probe: impl Fn(SmallRng) -> F,
) -> Option<Duration> {
    let (mut sent_at, mut longest_wait) = (start, Duration::ZERO);
    while send_probe(SmallRng::seed_from_u64(rand::random())).await {
        longest_wait = longest_wait.max(sent_at.elapsed());
        sent_at = Instant::now() + REPEAT_INTERVAL.mul_f64(rand::random_range(0.5..1.5));
        if sent_at >= repeat_until {
            return Some(longest_wait);
        }
        tokio::time::sleep_until(sent_at.into()).await;
    }
    None
}

/// Sends one new commit and one hybrid query to each tenant, starting at the first poll. A tenant
/// with little traffic is thereby measured like a busy one. The report ends when all have answered.
pub(super) async fn probe_tenants(
    driver: Arc<Driver>,
    workers: Arc<Workers>,
    tenants: Vec<Arc<Tenant>>,
    onset: Onset,
) -> FaultReport {
    let probes = tenants.into_iter().map(|tenant| {
        let (driver, time, repeat_until) = (driver.clone(), onset.time, onset.repeat_until);
        workers.spawn(async move {
            let (driver, tenant) = (&driver, &tenant);
            tokio::join!(
                measure_longest_wait(time, repeat_until, |mut random| async move {
                    driver.send_random_commit(tenant, PROBE_POLICY, &mut random).await
                }),
                measure_longest_wait(time, repeat_until, |mut random| async move {
                    driver.send_hybrid_query(tenant, QUERY_PROBE_POLICY, &mut random).await
                }),
            )
        })
    });
    let (mut first_commits, mut first_queries) = (Latencies::default(), Latencies::default());
    for result in join_all(probes).await {
        let (commit_time, query_time) = result.unwrap_or_default();
        first_commits.record(commit_time);
        first_queries.record(query_time);
    }
    let endpoints = driver.router.get_endpoints();
    let start_seconds = (onset.time - onset.measurement_start).as_secs_f64();
    FaultReport {
        kind: onset.kind,
        nodes: onset.nodes.iter().map(|index| endpoints[*index].url.clone()).collect(),
        start_seconds,
        undo_seconds: start_seconds,
        end_seconds: onset.measurement_start.elapsed().as_secs_f64(),
        first_commits,
        first_queries,
    }
}
