//! Counts a tenant's background merges, and lets a checkpoint wait for a short one.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_run::Run;
use lantern_scheduler::{InheritedClasses, SharedWork, WorkerGuard};
use lantern_snapshot::PartId;
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::{sleep, timeout},
};

use crate::{policy::RunSize, scope::TenantScope, view::View};

/// The speed of one merge on a busy node.
const MERGE_BYTES_PER_SECOND: f64 = 50e6;

/// A merge starts at most this much later because of tails, whose downloads commits wait for.
const TAIL_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// A merge of uncached runs waits at most this long for the end of a shortage of reads, which can be permanent.
const MAX_COLD_MERGE_DELAY: Duration = Duration::from_secs(60);
const COLD_MERGE_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) struct MergeSize {
    output_bytes: u64,
    /// Whether it takes seconds.
    pub is_short: bool,
}

impl MergeSize {
    pub fn estimate(scope: &TenantScope, view: &View, part_ids: &[PartId]) -> Self {
        let parts = view.snapshot.get_part_statistics();
        let inputs = parts.iter().filter(|part| part_ids.contains(&part.id));
        let output_bytes = inputs.map(|part| RunSize::estimate(part, 0).live_bytes).sum();
        let is_short = output_bytes <= scope.get_options().compaction.max_short_merge_bytes;
        Self { output_bytes, is_short }
    }

    pub fn get_permits(self, scope: &TenantScope) -> &Semaphore {
        let context = scope.get_context();
        if self.is_short { &context.short_merge_permits } else { &context.long_merge_permits }
    }

    /// Gives the merge its deadline. A tenant's transfers are sent in that order, so its merges
    /// finish one after another, the shortest first, and not all at the end.
    pub fn estimate_duration(self) -> Duration {
        Duration::from_secs_f64(self.output_bytes as f64 / MERGE_BYTES_PER_SECOND)
    }
}

#[derive(Default)]
struct MergeCounts {
    /// What a checkpoint waits for in [`PendingMerges::wait_for_short_merge`].
    short_merges: SharedWork,
    pending_count: usize,
    started_short_count: u64,
    finished_short_count: u64,
}

/// The merges of one tenant that run or wait for a permit.
#[derive(Clone, Default)]
pub(crate) struct PendingMerges(watch::Sender<MergeCounts>);

/// A guard that counts one merge in [`PendingMerges`] until it is dropped.
pub(crate) struct PendingMerge {
    merges: PendingMerges,
    scope: Arc<TenantScope>,
    size: MergeSize,
}

impl PendingMerges {
    pub fn get_count(&self) -> usize {
        self.0.borrow().pending_count
    }

    pub fn add_merge(&self, scope: &Arc<TenantScope>, size: MergeSize) -> PendingMerge {
        let counters = &scope.get_context().counters;
        counters.pending_merge_count.fetch_add(1, Relaxed);
        counters.pending_merge_bytes.fetch_add(size.output_bytes, Relaxed);
        self.0.send_modify(|counts| {
            counts.pending_count += 1;
            counts.started_short_count += u64::from(size.is_short);
        });
        PendingMerge { merges: self.clone(), scope: scope.clone(), size }
    }

    /// Waits until one short merge has ended, if any is pending.
    pub async fn wait_for_short_merge(&self) {
        let mut receiver = self.0.subscribe();
        let (min_count, work) = {
            let counts = receiver.borrow();
            let min_count = counts.started_short_count.min(counts.finished_short_count + 1);
            (min_count, counts.short_merges.clone())
        };
        let end = receiver.wait_for(|counts| counts.finished_short_count >= min_count);
        drop(work.wait_for(end).await);
    }
}

impl PendingMerge {
    /// Makes the calling task, which runs this merge, inherit from a checkpoint that waits for it.
    pub fn add_worker(&self) -> Option<WorkerGuard> {
        self.size.is_short.then(|| self.merges.0.borrow().short_merges.add_worker())
    }

    /// Waits until the merge of `inputs` may run. One that a checkpoint waits for needs no permit, since the
    /// merges of other tenants may hold all of them for long.
    ///
    /// While reads are scarce, a merge of uncached runs would take reads from checkpoints, and keep its permit
    /// and its memory from the merges of new runs, which read nothing. So it lets those pass.
    pub async fn acquire_permit(
        &self,
        inputs: Vec<Run>,
    ) -> (Option<SemaphorePermit<'_>>, Option<WorkerGuard>) {
        let (worker, context) = (self.add_worker(), self.scope.get_context());
        let deferral_end_time = self.scope.get_runtime().now() + MAX_COLD_MERGE_DELAY;
        let is_deferred = || {
            context.store.cache.get_bucket().are_reads_scarce()
                && self.scope.get_runtime().now() < deferral_end_time
                && !inputs.iter().all(Run::is_index_cached)
        };
        let acquisition = async {
            let _ = timeout(TAIL_DOWNLOAD_TIMEOUT, context.tail_downloads.closed()).await;
            loop {
                let permit = self.size.get_permits(&self.scope).acquire().await.ok();
                if !is_deferred() {
                    return permit;
                }
                drop(permit);
                sleep(COLD_MERGE_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            permit = acquisition => (permit, worker),
            () = InheritedClasses::get_current().wait_for_writer() => (None, worker),
        }
    }
}

impl Drop for PendingMerge {
    fn drop(&mut self) {
        let counters = &self.scope.get_context().counters;
        counters.pending_merge_count.fetch_sub(1, Relaxed);
        counters.pending_merge_bytes.fetch_sub(self.size.output_bytes, Relaxed);
        self.merges.0.send_modify(|counts| {
            counts.pending_count -= 1;
            counts.finished_short_count += u64::from(self.size.is_short);
        });
    }
}
