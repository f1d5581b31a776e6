//! Writes the memtable as runs.
//!
//! A *flush* reserves the memory parts of a view, builds runs from them, and makes that view with those runs
//! the checkpoint. The builds run in a task of their own, and need no lock. So other manifest writes go on
//! during their uploads. Meanwhile the [`PendingFlush`] is kept in the [`Checkpoint`], and its view receives
//! every merge that is installed. Flushes finish in the order in which they started.
//!
//! A flush ends with uploads and a manifest write, during which it needs no core. In a bulk load the
//! memtable is full meanwhile, so no commit uses the cores either. Therefore, once commits wait for space,
//! a second flush starts from the parts that have arrived since. It gets only the cores that the older
//! builds leave, because a tenant's tasks run in the order of their age.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};
use lantern_api::SettingKey;
use lantern_bucket::Priority;
use lantern_runtime::AbortOnDrop;
use lantern_scheduler::{Class, PriorityGuard};
use lantern_snapshot::{MergeOutput, PartId, PartKind, PartStatistics};

use super::Checkpointer;
use crate::{
    build::group_parts,
    checkpoint::{Checkpoint, PendingFlush},
    error::Result,
    object_keys::create_object_key,
    view::View,
};

/// A build of rows with a vector and a text reserves about this many times their size.
const CHECKPOINT_MEMORY_FACTOR: u64 = 5;

/// The reason for a flush.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FlushKind {
    /// The memtable is large. It may end before the confirmed position and leave a second flush pending,
    /// which the caller must finish soon.
    Background,
    /// A caller needs a checkpoint of every confirmed record.
    Requested,
    /// The same before a release, so it merges runs only if there are many.
    Release,
}

impl Checkpointer {
    /// Advances the checkpoint to the confirmed position, and returns it without publishing it. The
    /// checkpoint is unlocked during the builds.
    pub async fn flush_unlocked(
        self: &Arc<Self>,
        kind: FlushKind,
    ) -> Result<PriorityGuard<Checkpoint>> {
        let mut checkpoint = self.lock_checkpoint().await;
        let (start_position, end_position) =
            (checkpoint.get_position(), self.log.get_confirmed_position());
        while checkpoint.get_position() < end_position
            && (kind != FlushKind::Background || checkpoint.get_position() == start_position)
        {
            if checkpoint.pending_flushes.is_empty() {
                Box::pin(self.start_flush(&mut checkpoint, kind)).await?;
            }
            let Some(flush) = checkpoint.pending_flushes.front() else { break };
            let (builds, is_alone) = (flush.builds.clone(), checkpoint.pending_flushes.len() == 1);
            drop(checkpoint);
            // The searches of a bulk load need the idle cores (journal/overlapped-checkpoints.md).
            let may_overlap =
                kind == FlushKind::Background && is_alone && !self.scope.is_recently_searched();
            // The start of the next flush waits for the newest record, which must not delay this one. So
            // it is cancelled when `builds` has finished.
            tokio::select! {
                biased;
                _ = self.flush_work.wait_for(builds) => {}
                never = Box::pin(self.overlap_next_flush()), if may_overlap => never,
            }
            checkpoint = self.lock_checkpoint().await;
            // Another caller may have finished it meanwhile.
            if checkpoint.pending_flushes.front().is_some_and(|flush| flush.builds.peek().is_some())
            {
                Box::pin(self.finish_oldest_flush(&mut checkpoint)).await?;
            }
        }
        Ok(checkpoint)
    }

    /// Like [`Self::flush_unlocked`], for a caller that must hold the lock throughout. No flush is pending afterwards.
    pub async fn flush_memtable(self: &Arc<Self>, checkpoint: &mut Checkpoint) -> Result<()> {
        let end_position = self.log.get_confirmed_position();
        loop {
            if checkpoint.pending_flushes.is_empty() && checkpoint.get_position() < end_position {
                Box::pin(self.start_flush(checkpoint, FlushKind::Requested)).await?;
            }
            if checkpoint.pending_flushes.is_empty() {
                return Ok(());
            }
            Box::pin(self.finish_oldest_flush(checkpoint)).await?;
        }
    }

    /// Call while a commit waits for space in the memtable.
    pub fn report_full_memtable(&self) {
        self.full_memtable.notify_waiters();
    }

    /// Starts a second flush once a commit waits for space, and never completes.
    async fn overlap_next_flush(self: &Arc<Self>) {
        self.full_memtable.notified().await;
        // The next flush repeats a step that fails here, and reports the error.
        if self.log.wait_confirmed(self.log.get_last_position()).await.is_ok() {
            let mut checkpoint = self.lock_checkpoint().await;
            if checkpoint.pending_flushes.len() == 1 {
                let _ = Box::pin(self.start_flush(&mut checkpoint, FlushKind::Background)).await;
            }
        }
        std::future::pending().await
    }

    /// Starts the builds of the memory parts that no flush has reserved. While one is pending, it does
    /// nothing if those parts are small. It reserves nothing before its last await, so it can be cancelled.
    async fn start_flush(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        kind: FlushKind,
    ) -> Result<()> {
        let apply_start_time = self.scope.get_runtime().now();
        let (_memtable_guard, view) = self.replica.lock_memtable().await?;
        let apply_time = self.scope.get_runtime().now().saturating_sub(apply_start_time);
        let (parts, options) = (view.snapshot.get_part_statistics(), self.scope.get_options());
        let is_new = |part: &&PartStatistics| part.kind != PartKind::Stored && !part.is_reserved;
        let memory_parts = Vec::from_iter(parts.iter().filter(is_new));
        let is_first = checkpoint.pending_flushes.is_empty();
        let byte_count: u64 = memory_parts.iter().map(|part| part.summary.byte_count).sum();
        if view.get_position() == checkpoint.get_position()
            || (!is_first && byte_count < options.checkpoint_run_bytes)
        {
            return Ok(());
        }
        let (mut groups, mut merged_runs) = (self.group_memory_parts(memory_parts), Vec::new());
        if is_first {
            let record_bytes = view.record_bytes - checkpoint.get_view().record_bytes;
            checkpoint.get_schedule().record_checkpoint(record_bytes);
            if let [group] = &mut groups[..] {
                merged_runs = self.select_merged_runs(checkpoint, &parts, kind);
                group.extend(&merged_runs);
            }
        }
        tracing::debug!(
            tenant = %self.log.get_tenant(),
            apply_ms = apply_time.as_millis() as u64,
            byte_count,
            build_count = groups.len(),
            merged_run_count = merged_runs.len(),
            "starting the builds of a checkpoint"
        );
        let _reservation = view.reserve_parts(&groups.concat())?;
        let (builds, keys) = self.build_runs(checkpoint, &view, groups);
        let _outputs = self.scope.get_objects().hold_objects(keys);
        let work = self.flush_work.clone();
        let builds = self.scope.spawn_task(Class::Log, async move {
            let _worker = work.add_worker();
            builds.await
        });
        checkpoint.pending_flushes.push_back(PendingFlush {
            view,
            builds: builds.abort_on_drop().boxed().shared(),
            merged_runs,
            start_time: self.scope.get_runtime().now(),
            _reservation,
            _outputs,
        });
        Ok(())
    }

    /// Returns the runs among `parts` that a flush merges with the memtable.
    fn select_merged_runs(
        &self,
        checkpoint: &mut Checkpoint,
        parts: &[PartStatistics],
        kind: FlushKind,
    ) -> Vec<PartId> {
        // The merge would compete with the download of a tail, which commits wait for.
        if !self.scope.get_context().tail_downloads.is_closed() {
            return Vec::new();
        }
        let options = self.scope.get_options();
        let max_bytes = (options.max_inline_merge_bytes)
            .min(self.scope.get_tail_share().get_max_inline_merge_bytes());
        let (schedule, record_count) =
            (checkpoint.get_schedule(), self.head.lock_state().get_record_count());
        let omits_merges = self.would_merge_delay_commits()
            && options.compaction.count_tierable_runs(parts) < options.max_run_count / 2;
        schedule.set_inline_merging(!omits_merges);
        if omits_merges {
            return Vec::new();
        }
        if kind != FlushKind::Release {
            return schedule.select_inline_runs(parts, record_count, max_bytes);
        }
        schedule.defer_merges();
        let part_ids = schedule.select_inline_runs(parts, record_count, max_bytes);
        schedule.resume_merges();
        part_ids
    }

    /// A merge makes a checkpoint several times as long, or far longer if it has to wait for reads. The
    /// memtable grows meanwhile, so the lag that it causes would make the next checkpoint lag too.
    fn would_merge_delay_commits(&self) -> bool {
        self.are_memtables_large()
            || self.scope.get_context().store.cache.get_bucket().are_reads_scarce()
    }

    /// Returns whether this tenant's checkpoints lag, or those of the node.
    fn are_memtables_large(&self) -> bool {
        self.is_checkpoint_lagging()
            || self.scope.get_context().get_ledger().get_memtable_budget().is_nearly_full()
    }

    /// Awaits the builds of the oldest pending flush, and makes its view with their runs the checkpoint.
    /// If a run that it would only have merged is corrupt, it drops the flush instead.
    async fn finish_oldest_flush(self: &Arc<Self>, checkpoint: &mut Checkpoint) -> Result<()> {
        let flush = &checkpoint.pending_flushes[0];
        let (builds, view) = (flush.builds.clone(), flush.view.clone());
        let install = async {
            let merges = self.flush_work.wait_for(builds).await?;
            join_all(merges.iter().map(|merge| self.measure_merge_output(merge))).await;
            self.install_merges(checkpoint, view, &merges).await
        };
        let result = install.await;
        let flush = checkpoint.pending_flushes.pop_front().expect("the lock is held");
        let Err(error) = result else {
            self.progress.lock().memtable_start_time = flush.start_time;
            return Ok(());
        };
        // The view of a later flush needs the runs of this one.
        if checkpoint.pending_flushes.drain(..).count() > 0 {
            self.start_orphan_collection();
        }
        // A corrupt run that only a merge reads must not stop checkpoints.
        if error.get_unreadable_data_error().is_none() || flush.merged_runs.is_empty() {
            return Err(error);
        }
        self.log.take_barrier().await?;
        self.scope.report_failure("Merge", &error);
        checkpoint.get_schedule().exclude_parts(flush.merged_runs);
        Ok(())
    }

    /// Measures the rows of the output of `merge` that were patched after its start, so that its
    /// installation loses no stored size.
    pub async fn measure_merge_output(&self, merge: &MergeOutput) {
        let snapshot = self.replica.get_view().snapshot;
        if snapshot.get_schema().get_setting(SettingKey::LogicalBytes).is_none()
            || !snapshot.has_stored_field_sizes()
        {
            return;
        }
        let (replica, merge) = (self.replica.clone(), merge.clone());
        let measure = async move {
            let view = replica.apply_confirmed().await?;
            Ok(view.snapshot.measure_merge_output(&merge).await?)
        };
        // The merge is valid without the sizes.
        if let Err(error) = self.scope.spawn_task(Class::Checkpoint, measure).abort_on_drop().await
        {
            self.scope.report_failure("FieldSizes", &error);
        }
    }

    /// Divides `memory_parts` into the inputs of one run each.
    fn group_memory_parts(&self, memory_parts: Vec<&PartStatistics>) -> Vec<Vec<PartId>> {
        let (options, now) = (self.scope.get_options(), self.scope.get_runtime().now());
        // A memtable that filled slowly because commits were refused must not build slowly.
        let build_time = match self.is_checkpoint_lagging() {
            true => Duration::ZERO,
            false => now.saturating_sub(self.progress.lock().memtable_start_time) / 2,
        };
        let run_bytes = (build_time.as_secs_f64() * options.build_bytes_per_second as f64) as u64;
        // More runs than cores would build no sooner, and each slows every query.
        let core_count = self.scope.get_runtime().get_core_count() as u64;
        let memory_bytes: u64 = memory_parts.iter().map(|part| part.summary.byte_count).sum();
        let min_run_bytes = options.checkpoint_run_bytes.max(memory_bytes.div_ceil(core_count));
        let mut run_bytes = run_bytes.max(min_run_bytes);
        // Beside full memtables, only the share of checkpoints is free. A larger build would exceed the ledger.
        if self.are_memtables_large() {
            let share_bytes = self.scope.get_context().get_ledger().get_max_checkpoint_share();
            let max_run_bytes = share_bytes / CHECKPOINT_MEMORY_FACTOR;
            run_bytes = run_bytes.min(max_run_bytes.max(options.checkpoint_run_bytes));
        }
        group_parts(memory_parts, run_bytes)
    }

    /// Returns whether the memtable is half way to the size at which commits are refused.
    fn is_checkpoint_lagging(&self) -> bool {
        self.head.lock_state().get_memtable_bytes()
            > self.scope.get_options().max_memtable_bytes / 2
    }

    /// Returns a future that builds one run from each of `groups`, and the keys of those runs.
    fn build_runs(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        view: &View,
        groups: Vec<Vec<PartId>>,
    ) -> (impl Future<Output = Result<Vec<MergeOutput>>> + use<>, Vec<String>) {
        let parts = view.snapshot.get_part_statistics();
        let resolutions =
            (parts.iter().filter(|part| groups.len() > 1 && part.kind == PartKind::Stored))
                .map(|part| self.start_edge_resolution(view, part.id));
        let resolutions = join_all(resolutions.collect::<Vec<_>>());
        let max_dead_file_fraction = Some(self.get_max_dead_file_fraction(checkpoint));
        let keys = Vec::from_iter(groups.iter().map(|_| create_object_key(&self.scope)));
        let (checkpointer, view, inputs) =
            (self.clone(), view.clone(), groups.into_iter().zip(keys.clone()));
        let builds = async move {
            let mut builds = Vec::new();
            for (part_ids, key) in inputs {
                builds.push(checkpointer.write_run(
                    &view,
                    part_ids,
                    key,
                    Priority::Checkpoint,
                    max_dead_file_fraction,
                ));
            }
            // Encoding the checkpoint repeats a resolution that has failed, and reports it.
            futures::join!(try_join_all(builds), resolutions).0
        };
        (builds, keys)
    }

    /// Finds the dead edges of a run beside the builds, instead of after them on one thread.
    fn start_edge_resolution(&self, view: &View, part_id: PartId) -> AbortOnDrop<Result<()>> {
        let view = view.clone();
        let resolve = async move {
            Ok(view.snapshot.resolve_edge_deletions(part_id, Priority::Checkpoint).await?)
        };
        self.scope.spawn_task(Class::Checkpoint, resolve).abort_on_drop()
    }
}
