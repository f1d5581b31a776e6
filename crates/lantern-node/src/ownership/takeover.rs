//! Opens the tenants that have lost their owner, without waiting for requests.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use lantern_api::TenantName;
use lantern_cluster::{Cluster, FailureExplanation, Peer};
use lantern_log::{SealRequest, Slot, SlotReports, StreamId, VerifiedEnd};
use tokio::time::{sleep, timeout};

use super::{Ownership, acquisition::Intent, table::Acquisition};
use crate::{context::NodeContext, failure_log::has_stopped, message::Message};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_CONCURRENCY: usize = 32;

/// Gives the log the slots that the members have received in probes.
pub(crate) struct MemberReports(pub Cluster);

impl SlotReports for MemberReports {
    fn get_reported_slot(&self, stream: StreamId) -> Slot {
        Slot(self.0.get_reported_slot(&stream.to_string()))
    }

    fn request_reported_slot(&self, stream: StreamId) -> BoxFuture<'static, Slot> {
        let cluster = self.0.clone();
        async move { Slot(cluster.request_reported_slot(stream.to_string()).await) }.boxed()
    }
}

/// Asks the home of a stream, which will also collect it, to seal it. Returns `None` if this node has to.
async fn request_seal(context: &NodeContext, request: SealRequest) -> Option<VerifiedEnd> {
    let view = context.cluster.get_view();
    let home = view.choose_home(&request.stream.to_string())?;
    if home == context.get_local() {
        return None;
    }
    context.call_peer(home, &Message::SealStream(request), &[]).await.ok()?.0
}

impl Ownership {
    /// Reacts at once when a member fails, this node included.
    pub(super) async fn run_failure_watcher(self: Arc<Self>) {
        let context = Arc::downgrade(&self.context);
        self.context.log.use_seal_delegate(Box::new(move |request| {
            let context = context.upgrade();
            Box::pin(async move { request_seal(&*context?, request).await })
        }));
        let mut views = self.context.cluster.subscribe_view();
        let mut previous = views.borrow_and_update().clone();
        // This process may have evicted an earlier one at its address, whose tenants it will take over.
        let bucket = self.context.cache.get_bucket();
        if !previous.evicted_nodes.is_empty() {
            bucket.prioritize_takeover_reads();
        }
        if let Some((peer, stream)) = self.context.cluster.find_predecessor()
            && let Ok(stream) = stream.parse()
        {
            self.context.log.record_sole_successor(stream);
            self.context.runtime.spawn(self.clone().take_over_tail(peer, stream, Slot(0)));
        }
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            for member in view.iterate_new_failures(&previous) {
                let peer = &member.peer;
                if !has_stopped(member, &view) {
                    let FailureExplanation { reason, evidence } = view.explain_failure(member);
                    tracing::warn!(
                        node = &*peer.address,
                        node_id = %peer.id,
                        ?reason,
                        probe_error = evidence.probe_error.map(tracing::field::debug),
                        stall_ms = evidence.stall_ms,
                        reported_by = evidence.reported_by.join(","),
                        "a member has failed"
                    );
                }
                bucket.prioritize_takeover_reads();
                let stream = member.stream.as_ref();
                if peer == self.context.get_local() {
                    self.context.cluster.record_local_failure();
                    self.abandon_all_tenants();
                } else if view.list_successors(peer).contains(&self.context.get_local())
                    && let Some(stream) = stream.and_then(|stream| stream.parse().ok())
                {
                    let estimated_end = Slot(member.report.first_unconfirmed_slot);
                    let takeover = self.clone().take_over_tail(peer.clone(), stream, estimated_end);
                    self.context.runtime.spawn(takeover);
                }
            }
            previous = view;
        }
    }

    /// Seals the shared stream of `failed` before any manifest is read, and takes this node's part
    /// of the tenants in its tail while that is in memory.
    async fn take_over_tail(self: Arc<Self>, failed: Peer, stream: StreamId, estimated_end: Slot) {
        let mut tenants = match self.context.log.seal_stream(stream, estimated_end).await {
            Ok(tenants) => tenants,
            Err(error) => return tracing::warn!(%stream, %error, "cannot seal a stream"),
        };
        tenants.sort_by_key(|(_, byte_count)| Reverse(*byte_count));
        let view = self.context.cluster.get_view();
        for (tenant, _) in tenants {
            if view.choose_successor(&failed, &tenant) == Some(self.context.get_local()) {
                let intent = Intent { failed_owner: Some(failed.id), ..Intent::default() };
                drop(self.start_acquisition(&tenant, intent));
            }
        }
    }

    /// Replaces a stopped shared stream, and retries the unavailable tenants.
    pub(super) async fn run_retries(self: Arc<Self>) {
        loop {
            sleep(RETRY_INTERVAL).await;
            if !self.context.is_ready() {
                continue;
            }
            if self.shared_stream.get_current().is_some_and(|stream| stream.is_stopped())
                && let Err(error) = self.shared_stream.ensure_running().await
            {
                tracing::warn!(%error, "cannot replace the shared stream");
            }
            stream::iter(self.unavailable.start_due_attempts(self.context.runtime.now()))
                .for_each_concurrent(RETRY_CONCURRENCY, |tenant| self.retry_acquisition(tenant))
                .boxed()
                .await;
        }
    }

    /// Opens an unavailable tenant again, or finds that it is another node's concern by now.
    async fn retry_acquisition(self: &Arc<Self>, tenant: TenantName) {
        let (result, _) =
            self.start_acquisition(&tenant, Intent { is_retry: true, ..Intent::default() });
        if let Ok(Acquisition::Opened(_) | Acquisition::OwnedBy(_) | Acquisition::Absent(_)) =
            timeout(RETRY_TIMEOUT, result).await
        {
            self.unavailable.remove_tenant(&tenant);
        }
    }
}
