//! Collects the streams and the tenants that former members have left behind.

mod late_objects;
mod migration;
mod reminders;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::join_all, stream};
use lantern_api::{ApiError, ErrorCode, TenantName, TenantOperation};
use lantern_bucket::Priority;
use lantern_cluster::NodeId;
use lantern_log::{Collection, LogError, ManifestState, StreamId};
use lantern_runtime::Pool;
use tokio::time::{sleep, timeout};

use crate::{
    NodeRequest, backoff::Backoff, context::NodeContext, errors::create_retryable_error,
    ownership::Ownership, router::Router,
};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);

const CHECKPOINT_CONCURRENCY: usize = 32;
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(30);
/// Marks the checkpoint request of a reminder, which may be that of a failed copy to the tenant's name.
pub(crate) const REMINDER_BODY: &[u8] = b"reminder";

/// The time in which a failed node's last PUTs land (60 s) and appear in listings (30 s). A sweep
/// starts this long after an eviction, and a trimmed stream gets its final pass this much later.
const SWEEP_DELAY: Duration = Duration::from_secs(100);
const SWEEP_PAGE_SIZE: usize = 1000;

pub(crate) struct Collector {
    context: Arc<NodeContext>,
    ownership: Arc<Ownership>,
    router: Arc<Router>,
}

impl Collector {
    pub fn start(context: Arc<NodeContext>, ownership: Arc<Ownership>, router: Arc<Router>) {
        let runtime = context.runtime.clone();
        let collector = Arc::new(Self { context, ownership, router });
        runtime.spawn_critical(Pool::Io, collector.clone().run_collection());
        runtime.spawn_critical(Pool::Io, collector.clone().run_reminders());
        runtime.spawn_critical(Pool::Io, collector.clone().run_migration());
        runtime.spawn_critical(Pool::Io, collector.clone().run_daily_sweeps());
        runtime.spawn_critical(Pool::Io, collector.clone().run_blob_sweeps());
        runtime.spawn_critical(Pool::Io, collector.run_manifest_sweeps());
    }

    /// Collects the orphaned streams whose home it is.
    async fn run_collection(self: Arc<Self>) {
        let mut backoffs = BTreeMap::<String, Backoff>::new();
        // The intervals left until each final pass. A clock that jumps must not shorten the delay.
        let mut trimmed_streams = BTreeMap::<String, u32>::new();
        loop {
            sleep(COLLECTION_INTERVAL).await;
            if !self.context.is_ready() {
                continue;
            }
            let (now, view) = (self.context.runtime.now(), self.context.cluster.get_view());
            backoffs.retain(|stream, _| view.orphaned_streams.contains(stream));
            trimmed_streams.retain(|stream, _| view.orphaned_streams.contains(stream));
            trimmed_streams.values_mut().for_each(|count| *count = count.saturating_sub(1));
            let due_streams = view.orphaned_streams.iter().filter(|stream| {
                view.choose_home(stream) == Some(self.context.get_local())
                    && trimmed_streams.get(*stream).is_none_or(|count| *count == 0)
                    && (backoffs.entry(stream.to_string()).or_insert(Backoff::new(now)))
                        .start_attempt(now)
            });
            let collections = join_all(due_streams.map(|stream| {
                let is_final_pass = trimmed_streams.contains_key(stream);
                self.collect_stream(stream, is_final_pass)
                    .map(move |is_trimmed| (stream, is_trimmed))
            }));
            for (stream, is_trimmed) in collections.await {
                if is_trimmed {
                    let interval_count = SWEEP_DELAY.div_duration_f64(COLLECTION_INTERVAL) as u32;
                    trimmed_streams.entry(stream.clone()).or_insert(interval_count);
                }
            }
        }
    }

    /// Returns whether the trim has reached the end. The stream stays in the member list until its
    /// final pass, so that another node deletes the segments that land late if this one exits.
    async fn collect_stream(&self, stream: &str, is_final_pass: bool) -> bool {
        let collection = match stream.parse() {
            Ok(id) => self.context.log.collect_stream(id).await,
            Err(_) => Ok(Collection::Finished),
        };
        let is_trimmed = matches!(collection, Ok(Collection::Finished));
        match collection {
            Ok(Collection::Pinned(tenants)) => drop(self.checkpoint_tenants(tenants, b"").await),
            Ok(Collection::Finished) => {
                if is_final_pass
                    && let Err(error) = self.context.cluster.forget_stream(stream).await
                {
                    tracing::warn!(stream, %error, "cannot remove a collected stream");
                }
            }
            Err(error) => tracing::warn!(stream, %error, "cannot collect a stream"),
        }
        is_trimmed
    }

    /// Routes a checkpoint request for each tenant, which gives it an owner and covers its batches.
    /// Returns whether all succeeded.
    async fn checkpoint_tenants(&self, tenants: Vec<TenantName>, body: &'static [u8]) -> bool {
        let checkpoint_tenant = |tenant: TenantName| async move {
            let request = NodeRequest {
                trace_id: self.context.runtime.random_u128(),
                ..NodeRequest::new(tenant, TenantOperation::Checkpoint, Bytes::from_static(body))
            };
            let reply = timeout(CHECKPOINT_TIMEOUT, self.router.handle_request(request)).await;
            reply.is_ok_and(|reply| matches!(reply.status, 200 | 404))
        };
        let results =
            stream::iter(tenants).map(checkpoint_tenant).buffer_unordered(CHECKPOINT_CONCURRENCY);
        !results.collect::<Vec<bool>>().await.contains(&false)
    }

    /// After an eviction, one node reads every manifest. That finds what no shared stream names:
    /// dedicated streams, unfinished claims, pins without an owner, and deletions
    /// whose objects may remain.
    async fn run_manifest_sweeps(self: Arc<Self>) {
        loop {
            sleep(5 * COLLECTION_INTERVAL).await;
            let view = self.context.cluster.get_view();
            if view.evicted_nodes.is_empty()
                || view.choose_home("sweep") != Some(self.context.get_local())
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
                    let update = self.context.cluster.forget_nodes(&view.evicted_nodes).await;
                    update.map_err(create_retryable_error)
                }
                Err(error) => Err(create_retryable_error(error)),
            };
            result.unwrap_or_else(|error| tracing::warn!(%error, "cannot sweep the manifests"));
        }
    }

    /// Finds the shared streams that only a corrupt member list named, so that they are collected.
    async fn adopt_lost_streams(&self) -> Result<(), ApiError> {
        let streams = self.context.log.list_streams().await.map_err(create_retryable_error)?;
        let streams: Vec<_> =
            streams.iter().filter(|id| !id.is_dedicated()).map(StreamId::to_string).collect();
        self.context.cluster.adopt_streams(&streams).await.map_err(create_retryable_error)
    }

    /// Returns whether no tenant and no dedicated stream of `evicted_nodes` is left.
    async fn sweep_manifests(&self, evicted_nodes: &[NodeId]) -> Result<bool, LogError> {
        let (mut cursor, mut is_complete) = (None, true);
        let mut unreferenced_streams = self.context.log.list_dedicated_streams().await?;
        loop {
            let page = self
                .context
                .list_names("", cursor.as_deref(), SWEEP_PAGE_SIZE, Priority::Background)
                .await?;
            let mut tenants = Vec::new();
            for result in self.context.read_manifests(&page.tenants, 8).await {
                match result {
                    Ok(Some(manifest)) if manifest.state == ManifestState::Deleted => {
                        self.ownership.collect_tombstone(&manifest);
                    }
                    Ok(Some(manifest)) => {
                        for stream in manifest.list_streams() {
                            unreferenced_streams.remove(&stream);
                        }
                        let owner = manifest.owner.as_ref().map(|owner| NodeId(owner.instance_id));
                        let needs_owner = match manifest.binding {
                            Some(_) => owner.is_some_and(|owner| {
                                evicted_nodes.contains(&owner)
                                    || self.context.cluster.get_view().find_member(owner).is_none()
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
            is_complete &= self.checkpoint_tenants(tenants, b"").await;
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
            streams.into_iter().map(|id| self.context.log.collect_stream(id)).collect();
        let results: Vec<_> = stream::iter(collections).buffer_unordered(8).collect().await;
        !results.iter().any(|result| matches!(result, Err(LogError::Bucket(_))))
    }
}
