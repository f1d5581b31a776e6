//! Collects the streams and the tenants that former members have left behind.

mod evictions;
mod late_objects;
mod migration;
mod reminders;
mod rosters;
mod sweep;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use lantern_api::{TenantName, TenantOperation};
use lantern_log::Collection;
use lantern_runtime::Pool;
use tokio::time::{sleep, timeout};

use crate::{
    NodeRequest, backoff::Backoff, context::NodeContext, ownership::Ownership, router::Router,
};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
/// A collection makes about 90 reads with the priority of the log, and a crash loop leaves hundreds of streams.
const COLLECTION_CONCURRENCY: usize = 4;

const CHECKPOINT_CONCURRENCY: usize = 32;
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(30);
/// Marks the checkpoint request of a reminder, which may be that of a failed copy to the tenant's name.
pub(crate) const REMINDER_BODY: &[u8] = b"reminder";

/// The time in which a failed node's last PUTs land (60 s) and appear in listings (30 s). A sweep
/// starts this long after an eviction, and a trimmed stream gets its final pass this much later.
const SWEEP_DELAY: Duration = Duration::from_secs(100);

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
        runtime.spawn_critical(Pool::Io, collector.clone().run_roster_uploads());
        runtime.spawn_critical(Pool::Io, collector.run_eviction_sweeps());
    }

    /// Returns whether this is the one node that runs the jobs over all tenants.
    fn is_sweeper(&self) -> bool {
        self.context.cluster.get_view().choose_home("sweep") == Some(self.context.get_local())
    }

    /// Collects the orphaned streams whose home it is.
    async fn run_collection(self: Arc<Self>) {
        let mut backoffs = BTreeMap::<String, Backoff>::new();
        // The intervals left until each final pass. A clock that jumps must not shorten the delay.
        let mut trimmed_streams = BTreeMap::<String, u32>::new();
        loop {
            sleep(COLLECTION_INTERVAL).await;
            // A collection searches for the stream's end, with the priority of a takeover.
            if !self.context.is_ready() || self.context.cache.get_bucket().is_deferring_reads() {
                continue;
            }
            let (now, view) = (self.context.runtime.now(), self.context.cluster.get_view());
            backoffs.retain(|stream, _| view.orphaned_streams.contains(stream));
            trimmed_streams.retain(|stream, _| view.orphaned_streams.contains(stream));
            trimmed_streams.values_mut().for_each(|count| *count = count.saturating_sub(1));
            // The newest come first, because their tenants' checkpoints shorten the next takeover.
            let due_streams = view.orphaned_streams.iter().rev().filter(|stream| {
                view.choose_home(stream) == Some(self.context.get_local())
                    && trimmed_streams.get(*stream).is_none_or(|count| *count == 0)
                    && (backoffs.entry(stream.to_string()).or_insert(Backoff::new(now)))
                        .start_attempt(now)
            });
            let collections = Vec::from_iter(due_streams.map(|stream| {
                let is_final_pass = trimmed_streams.contains_key(stream);
                self.collect_stream(stream, is_final_pass)
                    .map(move |is_trimmed| (stream, is_trimmed))
            }));
            let results = stream::iter(collections).buffer_unordered(COLLECTION_CONCURRENCY);
            for (stream, is_trimmed) in results.collect::<Vec<_>>().await {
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
}
