//! Passes the query counts of the tenants that this node has lost to their next owners.

use std::time::Duration;

use futures::{StreamExt, stream};
use lantern_api::{TenantName, TenantOperation};
use lantern_log::ManifestState;
use lantern_tenant::QueryCountReport;
use tokio::time::{sleep, timeout};

use crate::{Node, NodeRequest, context::convert_identity, message::Message};

/// The time between two attempts, and the timeout of each.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// An owner of release 0.4 takes no report, so the attempts end.
const MAX_ATTEMPT_COUNT: u32 = 24;
const REPORT_CONCURRENCY: usize = 8;

pub(crate) struct PendingReport {
    pub tenant: TenantName,
    pub report: QueryCountReport,
    pub attempt_count: u32,
}

impl Node {
    pub(crate) async fn run_query_count_reports(self) {
        loop {
            sleep(REPORT_INTERVAL).await;
            if !self.0.context.has_failed() {
                self.send_pending_reports().await;
            }
        }
    }

    /// Sends the reports of a node that is about to exit. The first attempt may only open a tenant.
    pub(crate) async fn send_last_reports(&self) {
        let attempts = async {
            self.send_pending_reports().await;
            self.send_pending_reports().await;
        };
        let _ = timeout(REPORT_INTERVAL, attempts).await;
    }

    /// A report stays pending during its attempt, so a concurrent call sends it too. That adds it only once.
    async fn send_pending_reports(&self) {
        let pending_reports = &self.0.ownership.query_count_reports;
        let reports = Vec::from_iter(
            pending_reports.lock().iter().map(|pending| (pending.tenant.clone(), pending.report)),
        );
        let attempts = stream::iter(reports).for_each_concurrent(
            REPORT_CONCURRENCY,
            async |(tenant, report)| {
                let attempt = Box::pin(self.send_report(&tenant, report));
                let is_done = timeout(REPORT_INTERVAL, attempt).await.unwrap_or(false);
                pending_reports.lock().retain_mut(|pending| {
                    if pending.report != report || pending.tenant != tenant {
                        return true;
                    }
                    pending.attempt_count += 1;
                    !is_done && pending.attempt_count < MAX_ATTEMPT_COUNT
                });
            },
        );
        attempts.await;
    }

    /// Returns whether `report` needs no further attempt. It takes no tenant from its owner.
    async fn send_report(&self, tenant: &TenantName, report: QueryCountReport) -> bool {
        let context = &self.0.context;
        let Ok(manifest) = context.log.read_manifest(tenant).await else { return false };
        let Some(manifest) = manifest.filter(|manifest| manifest.incarnation == report.incarnation)
        else {
            return true;
        };
        match (manifest.state, manifest.owner.as_ref().map(convert_identity)) {
            (ManifestState::Deleted, _) => true,
            (ManifestState::Released, _) | (_, None) => {
                // This opens the tenant for the next attempt.
                let request =
                    NodeRequest::new(tenant.clone(), TenantOperation::Describe, "{}".into());
                self.handle_request(request).await;
                false
            }
            (_, Some(owner)) if owner == *context.get_local() => {
                self.add_reported_queries(tenant, report)
            }
            (_, Some(owner)) => {
                let message = Message::ReportQueryCount { tenant: tenant.clone(), report };
                context.call_peer(&owner, &message, &[]).await.is_ok_and(|(is_added, _)| is_added)
            }
        }
    }

    pub(crate) fn add_reported_queries(
        &self,
        tenant: &TenantName,
        report: QueryCountReport,
    ) -> bool {
        self.0
            .ownership
            .find_open(tenant)
            .is_some_and(|open| open.tenant.add_reported_queries(report))
    }
}
