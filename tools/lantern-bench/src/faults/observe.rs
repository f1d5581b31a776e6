//! Measures takeovers on a cluster whose faults something else injects.

use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::sleep;

use super::FaultKind;
use super::probe::{Onset, list_owned_tenants, mark_affected_tenants, probe_tenants};
use crate::report::FaultReport;
use crate::session::Session;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Shorter than any takeover, so that the probes precede it.
const STALL_TIMEOUT: Duration = Duration::from_millis(700);

/// Watches until `end` for nodes that own tenants and stop acknowledging commits, whatever the
/// cause. A fault dates from the last acknowledgement.
pub(super) async fn observe_failures(
    session: &Session,
    start: Instant,
    end: Instant,
) -> Vec<FaultReport> {
    let endpoints = session.driver.router.get_endpoints();
    let first_fault = &tokio::sync::Mutex::new(());
    let observers = endpoints.iter().enumerate().map(|(index, endpoint)| async move {
        let mut reports = Vec::new();
        let mut reported_stall_start = None;
        while Instant::now() < end {
            let stall_start = endpoint.commit_progress.lock().stall_start;
            if let Some(time) = stall_start.filter(|time| time.elapsed() >= STALL_TIMEOUT)
                && reported_stall_start.replace(time) != Some(time)
                && !list_owned_tenants(&session.driver, &[index]).is_empty()
            {
                session.progress.println(format!("{} stopped committing", endpoint.url));
                // A survivor that stalls during a fault still counts among the other tenants.
                let first_fault_guard = first_fault.try_lock();
                let tenants = match first_fault_guard {
                    Ok(_) => mark_affected_tenants(&session.driver, &[index]),
                    Err(_) => list_owned_tenants(&session.driver, &[index]),
                };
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
