//! Takes over and collects what failed nodes leave behind, without waiting for requests.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::join_all, stream};
use lantern_api::{ApiError, ErrorCode, TenantName, TenantOperation};
use lantern_bucket::Priority;
use lantern_cluster::{Health, NodeId, Peer};
use lantern_log::{Collection, LogError, ManifestState, StreamId};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    Node, NodeRequest,
    acquisition::{Acquisition, Intent, create_retryable_error},
};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);

/// The first attempt on an orphaned stream or an unsettled tenant leaves the bucket to the
/// takeovers for this long. The delay doubles after each failed attempt, up to the maximum.
const FIRST_ATTEMPT_DELAY: Duration = Duration::from_secs(4);
const MAX_ATTEMPT_DELAY: Duration = Duration::from_secs(60);

/// A tenant that failed to open with `corruption` is not claimed again for this long.
const CORRUPTION_RETRY_DELAY: Duration = Duration::from_secs(10);

const SETTLE_CONCURRENCY: usize = 32;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The time in which a failed node's last PUTs land (60 s) and appear in listings (30 s). A sweep
/// starts this long after an eviction, and a trimmed stream gets its final pass this much later.
const SWEEP_DELAY: Duration = Duration::from_secs(100);
const SWEEP_PAGE_SIZE: usize = 1000;

/// When to try again, with exponential backoff.
#[derive(Clone, Copy)]
struct Backoff {
    due_time: Duration,
    delay: Duration,
}

impl Backoff {
    fn new(now: Duration) -> Self {
        Self { due_time: now + FIRST_ATTEMPT_DELAY, delay: FIRST_ATTEMPT_DELAY }
    }

    /// Returns whether an attempt is due, and if so schedules the next one.
    fn start_attempt(&mut self, now: Duration) -> bool {
        let is_due = now >= self.due_time;
        if is_due {
            self.due_time = now + self.delay;
            self.delay = (self.delay * 2).min(MAX_ATTEMPT_DELAY);
        }
        is_due
    }
}

struct UnsettledTenant {
    error: ApiError,
    error_time: Duration,
    backoff: Backoff,
}

/// The tenants that this node failed to open or stopped serving, and that may have no owner.
#[derive(Default)]
pub(crate) struct UnsettledTenants(Mutex<BTreeMap<TenantName, UnsettledTenant>>);

impl UnsettledTenants {
    /// Records the latest error. An error about unreadable data is replaced only by another one.
    pub fn insert_tenant(&self, tenant: &TenantName, error: ApiError, now: Duration) {
        let mut tenants = self.0.lock();
        let previous = tenants.get(tenant);
        let was_corrupt = previous.is_some_and(|entry| entry.error.code.is_unreadable_data());
        if !was_corrupt || error.code.is_unreadable_data() {
            let backoff = previous.map_or(Backoff::new(now), |entry| entry.backoff);
            tenants.insert(tenant.clone(), UnsettledTenant { error, error_time: now, backoff });
        }
    }

    pub fn remove_tenant(&self, tenant: &TenantName) {
        self.0.lock().remove(tenant);
    }

    pub fn is_corrupt(&self, tenant: &TenantName) -> bool {
        self.0.lock().get(tenant).is_some_and(|entry| entry.error.code.is_unreadable_data())
    }

    /// Repeats a recent `corruption` or `newer_format`, so that requests do not cause a claim each.
    pub fn check_corruption(&self, tenant: &TenantName, now: Duration) -> Result<(), ApiError> {
        match self.0.lock().get(tenant) {
            Some(UnsettledTenant { error, error_time, .. })
                if error.code.is_unreadable_data()
                    && now.saturating_sub(*error_time) < CORRUPTION_RETRY_DELAY =>
            {
                Err(error.clone())
            }
            _ => Ok(()),
        }
    }

    pub fn list_tenants(&self) -> Vec<(TenantName, ApiError)> {
        self.0.lock().iter().map(|(name, entry)| (name.clone(), entry.error.clone())).collect()
    }

    fn start_due_attempts(&self, now: Duration) -> Vec<TenantName> {
        (self.0.lock().iter_mut())
            .filter_map(|(name, entry)| entry.backoff.start_attempt(now).then(|| name.clone()))
            .collect()
    }
}

impl Node {
    /// Reacts at once when a member fails, this node included.
    pub(crate) async fn run_failure_watcher(self) {
        let mut views = self.0.cluster.subscribe_view();
        let mut previous = views.borrow_and_update().clone();
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            for member in &previous.members {
                let peer = &member.peer;
                if member.health == Health::Failed || view.get_health(peer.id) != Health::Failed {
                    continue;
                }
                let current = view.find_member(peer.id);
                if current.is_none() && !view.evicted_nodes.contains(&peer.id) {
                    continue; // It has left after a complete drain.
                }
                tracing::warn!(node = &*peer.address, node_id = %peer.id, "a member has failed");
                let stream = current.unwrap_or(member).stream.as_ref();
                if peer == self.get_local() {
                    self.abandon_all_tenants();
                } else if view.list_successors(peer).contains(&self.get_local())
                    && let Some(stream) = stream.and_then(|stream| stream.parse().ok())
                {
                    self.0.runtime.spawn(self.clone().take_over_tail(peer.clone(), stream));
                }
            }
            previous = view;
        }
    }

    /// Seals the shared stream of `failed` before any manifest is read, and takes this node's part
    /// of the tenants in its tail while that is in memory.
    async fn take_over_tail(self, failed: Peer, stream: StreamId) {
        let mut tenants = match self.0.log.seal_stream(stream).await {
            Ok(tenants) => tenants,
            Err(error) => return tracing::warn!(%stream, %error, "cannot seal a stream"),
        };
        tenants.sort_by_key(|(_, byte_count)| Reverse(*byte_count));
        let view = self.0.cluster.get_view();
        for (tenant, _) in tenants {
            if view.choose_successor(&failed, tenant.as_str()) == Some(self.get_local()) {
                let intent = Intent { failed_owner: Some(failed.id), ..Intent::default() };
                drop(self.start_acquisition(&tenant, intent));
            }
        }
    }

    /// Retries this node's unsettled tenants, and collects the orphaned streams whose home it is.
    pub(crate) async fn run_collection(self) {
        let mut backoffs = BTreeMap::<String, Backoff>::new();
        // The intervals left until each final pass. A clock that jumps must not shorten the delay.
        let mut trimmed_streams = BTreeMap::<String, u32>::new();
        loop {
            sleep(COLLECTION_INTERVAL).await;
            if !self.is_ready() {
                continue;
            }
            if self.0.shared_stream.get_current().is_some_and(|stream| stream.is_stopped())
                && let Err(error) = self.ensure_shared_stream().await
            {
                tracing::warn!(%error, "cannot replace the shared stream");
            }
            let (now, view) = (self.0.runtime.now(), self.0.cluster.get_view());
            backoffs.retain(|stream, _| view.orphaned_streams.contains(stream));
            trimmed_streams.retain(|stream, _| view.orphaned_streams.contains(stream));
            trimmed_streams.values_mut().for_each(|count| *count = count.saturating_sub(1));
            let due_streams = view.orphaned_streams.iter().filter(|stream| {
                view.choose_home(stream) == Some(self.get_local())
                    && trimmed_streams.get(*stream).is_none_or(|count| *count == 0)
                    && (backoffs.entry(stream.to_string()).or_insert(Backoff::new(now)))
                        .start_attempt(now)
            });
            let collections = join_all(due_streams.map(|stream| {
                let is_final_pass = trimmed_streams.contains_key(stream);
                self.collect_stream(stream, is_final_pass)
                    .map(move |is_trimmed| (stream, is_trimmed))
            }));
            let retries = stream::iter(self.0.unsettled.start_due_attempts(now))
                .for_each_concurrent(SETTLE_CONCURRENCY, |tenant| self.retry_acquisition(tenant))
                .boxed();
            for (stream, is_trimmed) in tokio::join!(collections, retries).0 {
                if is_trimmed {
                    let interval_count = SWEEP_DELAY.div_duration_f64(COLLECTION_INTERVAL) as u32;
                    trimmed_streams.entry(stream.clone()).or_insert(interval_count);
                }
            }
        }
    }

    /// Opens an unsettled tenant again, or finds that it is another node's concern by now.
    async fn retry_acquisition(&self, tenant: TenantName) {
        let (result, _) = self.start_acquisition(&tenant, Intent::default());
        if let Ok(Acquisition::Opened(_) | Acquisition::OwnedBy(_) | Acquisition::Absent(_)) =
            timeout(SETTLE_TIMEOUT, result).await
        {
            self.0.unsettled.remove_tenant(&tenant);
        }
    }

    /// Returns whether the trim has reached the end. The stream stays in the member list until its
    /// final pass, so that another node deletes the segments that land late if this one exits.
    async fn collect_stream(&self, stream: &str, is_final_pass: bool) -> bool {
        let collection = match stream.parse() {
            Ok(id) => self.0.log.collect_stream(id).await,
            Err(_) => Ok(Collection::Finished),
        };
        let is_trimmed = matches!(collection, Ok(Collection::Finished));
        match collection {
            Ok(Collection::Pinned(tenants)) => drop(self.settle_tenants(tenants).await),
            Ok(Collection::Finished) => {
                if is_final_pass && let Err(error) = self.0.cluster.forget_stream(stream).await {
                    tracing::warn!(stream, %error, "cannot remove a collected stream");
                }
            }
            Err(error) => tracing::warn!(stream, %error, "cannot collect a stream"),
        }
        is_trimmed
    }

    /// Routes a checkpoint request for each tenant, which gives it an owner and covers its batches.
    /// Returns whether all succeeded.
    async fn settle_tenants(&self, tenants: Vec<TenantName>) -> bool {
        let settle_tenant = |tenant: TenantName| async move {
            let request = NodeRequest {
                trace_id: self.0.runtime.random_u128(),
                ..NodeRequest::new(tenant, TenantOperation::Checkpoint, Bytes::new())
            };
            let reply = timeout(SETTLE_TIMEOUT, self.handle_request(request)).await;
            reply.is_ok_and(|reply| matches!(reply.status, 200 | 404))
        };
        let results = stream::iter(tenants).map(settle_tenant).buffer_unordered(SETTLE_CONCURRENCY);
        !results.collect::<Vec<bool>>().await.contains(&false)
    }

    /// After an eviction, one node reads every manifest. That finds what no shared stream names:
    /// dedicated streams, unfinished claims, pins without an owner, and deletions
    /// whose objects may remain.
    pub(crate) async fn run_manifest_sweeps(self) {
        loop {
            sleep(5 * COLLECTION_INTERVAL).await;
            let view = self.0.cluster.get_view();
            if view.evicted_nodes.is_empty() || view.choose_home("sweep") != Some(self.get_local())
            {
                continue;
            }
            sleep(SWEEP_DELAY).await;
            if view.evicted_nodes.contains(&NodeId::LOST_MEMBERS)
                && let Err(error) = self.adopt_lost_streams().await
            {
                tracing::warn!(%error, "cannot list the streams of a corrupt member list");
                continue;
            }
            let result = match self.sweep_manifests(&view.evicted_nodes).await {
                Ok(false) => continue,
                Ok(true) => {
                    let update = self.0.cluster.forget_nodes(&view.evicted_nodes).await;
                    update.map_err(create_retryable_error)
                }
                Err(error) => Err(create_retryable_error(error)),
            };
            result.unwrap_or_else(|error| tracing::warn!(%error, "cannot sweep the manifests"));
        }
    }

    /// Finds the shared streams that only a corrupt member list named, so that they are collected.
    async fn adopt_lost_streams(&self) -> Result<(), ApiError> {
        let streams = self.0.log.list_streams().await.map_err(create_retryable_error)?;
        let streams: Vec<_> =
            streams.iter().filter(|id| !id.is_dedicated()).map(StreamId::to_string).collect();
        self.0.cluster.adopt_streams(&streams).await.map_err(create_retryable_error)
    }

    /// Returns whether no tenant and no dedicated stream of `evicted_nodes` is left.
    async fn sweep_manifests(&self, evicted_nodes: &[NodeId]) -> Result<bool, LogError> {
        let (mut cursor, mut is_complete) = (None, true);
        let mut unreferenced_streams = self.0.log.list_dedicated_streams().await?;
        loop {
            let page = self
                .list_names("", cursor.as_deref(), SWEEP_PAGE_SIZE, Priority::Background)
                .await?;
            let mut tenants = Vec::new();
            for result in self.read_manifests(&page.tenants, 8).await {
                match result {
                    Ok(Some(manifest)) if manifest.state == ManifestState::Deleted => {
                        self.collect_tombstone(&manifest);
                    }
                    Ok(Some(manifest)) => {
                        for stream in manifest.list_streams() {
                            unreferenced_streams.remove(&stream);
                        }
                        let owner = manifest.owner.as_ref().map(|owner| NodeId(owner.instance_id));
                        let needs_owner = match manifest.binding {
                            Some(_) => owner.is_some_and(|owner| {
                                evicted_nodes.contains(&owner)
                                    || self.0.cluster.get_view().find_member(owner).is_none()
                            }),
                            None => lantern_tenant::has_pins(&manifest.checkpoint_state),
                        };
                        if needs_owner {
                            tenants.push(manifest.tenant.clone());
                        }
                    }
                    Ok(None) => {}
                    // The tenant of a newer manifest is left to a newer node, with its stream.
                    Err(error) => is_complete &= error.code == ErrorCode::Corruption,
                }
            }
            is_complete &= self.settle_tenants(tenants).await;
            cursor = page.next_cursor;
            if cursor.is_none() {
                // An unread manifest may refer to a live stream, which a collection would seal.
                return Ok(
                    is_complete && self.collect_dedicated_streams(unreferenced_streams).await
                );
            }
        }
    }

    /// Returns whether no collection failed for a reason that a retry could remove.
    async fn collect_dedicated_streams(&self, streams: BTreeSet<StreamId>) -> bool {
        let collections: Vec<_> =
            streams.into_iter().map(|id| self.0.log.collect_stream(id)).collect();
        let results: Vec<_> = stream::iter(collections).buffer_unordered(8).collect().await;
        !results.iter().any(|result| matches!(result, Err(LogError::Bucket(_))))
    }
}
