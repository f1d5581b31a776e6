//! Measures takeovers on a cluster whose faults something else injects.

use std::time::{Duration, Instant};

use futures::future::join_all;
use http::Method;
use tokio::time::{sleep, timeout};

use super::FaultKind;
use super::probe::{Onset, mark_affected_tenants, probe_tenants};
use crate::http::Endpoint;
use crate::report::FaultReport;
use crate::session::Session;

/// The error of the measured fault time is at most this.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Shorter than any failure detector's timeout, so that probes precede the takeover.
const HEALTH_TIMEOUT: Duration = Duration::from_millis(700);

async fn is_healthy(endpoint: &Endpoint) -> bool {
    matches!(
        timeout(HEALTH_TIMEOUT, endpoint.fetch_body(Method::GET, "/healthz", "")).await,
        Ok(Ok(_))
    )
}

/// Polls each node's `/healthz` until `end`. A fault dates from the last poll that succeeded.
pub(super) async fn observe_failures(
    session: &Session,
    start: Instant,
    end: Instant,
) -> Vec<FaultReport> {
    let endpoints = session.driver.router.get_endpoints();
    let observers = endpoints.iter().enumerate().map(|(index, endpoint)| async move {
        let mut reports = Vec::new();
        let mut last_healthy_at = None;
        while Instant::now() < end {
            if is_healthy(endpoint).await {
                last_healthy_at = Some(Instant::now());
            } else if let Some(time) = last_healthy_at.take() {
                session.progress.println(format!("{} stopped answering", endpoint.url));
                let tenants = mark_affected_tenants(&session.driver, &[index]);
                let onset = Onset {
                    kind: FaultKind::Observe,
                    nodes: vec![index],
                    measurement_start: start,
                    time,
                    repeat_until: time,
                };
                reports.push(
                    probe_tenants(session.driver.clone(), session.workers.clone(), tenants, onset)
                        .await,
                );
            }
            sleep(POLL_INTERVAL).await;
        }
        reports
    });
    let mut reports: Vec<_> = join_all(observers).await.into_iter().flatten().collect();
    reports.sort_by(|left, right| left.start_seconds.total_cmp(&right.start_seconds));
    reports
}
