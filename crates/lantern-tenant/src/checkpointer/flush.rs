//! Writes the memtable as runs.
//!
//! A *flush* reserves the memory parts of a view, builds runs from them, and makes that view with those runs
//! the checkpoint. It ends with uploads and a manifest write, during which it needs no core. In a bulk load
//! the memtable is full meanwhile, so no commit uses the cores either.
//!
//! Therefore, once commits wait for space, a flush starts the builds of the next one from the parts that
//! have arrived since. That [`OverlappedFlush`] gets only the cores that the older builds leave, because a
//! tenant's tasks run in the order of their age. It is kept in the [`Checkpoint`], and its view receives
//! every merge that is installed meanwhile. The next flush completes it before it does anything else.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::future::{join_all, try_join_all};
use lantern_bucket::Priority;
use lantern_runtime::AbortOnDrop;
use lantern_scheduler::Class;
use lantern_snapshot::{MergeOutput, PartId, PartKind, PartStatistics};

use super::Checkpointer;
use crate::{
    build::group_parts,
    checkpoint::{Checkpoint, OverlappedFlush},
    error::Result,
    object_keys::create_object_key,
    view::View,
};

impl Checkpointer {
    /// Advances `checkpoint` to the confirmed position, without publishing it.
    pub async fn flush_memtable(self: &Arc<Self>, checkpoint: &mut Checkpoint) -> Result<()> {
        Box::pin(self.finish_overlapped_flush(checkpoint, false)).await?;
        Box::pin(self.flush_new_parts(checkpoint, false)).await
    }

    /// Advances `checkpoint` by one flush, which may end before the confirmed position. If it leaves an
    /// [`OverlappedFlush`] in `checkpoint`, the caller must flush again soon.
    pub async fn flush_with_overlap(self: &Arc<Self>, checkpoint: &mut Checkpoint) -> Result<()> {
        match checkpoint.overlapped_flush {
            Some(_) => Box::pin(self.finish_overlapped_flush(checkpoint, true)).await,
            None => Box::pin(self.flush_new_parts(checkpoint, true)).await,
        }
    }

    /// Call while a commit waits for space in the memtable.
    pub fn report_full_memtable(&self) {
        self.full_memtable.notify_waiters();
    }

    async fn flush_new_parts(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        may_overlap: bool,
    ) -> Result<()> {
        loop {
            let (memtable_guard, view) = self.replica.lock_memtable().await?;
            if view.get_position() == checkpoint.get_position() {
                return Ok(());
            }
            let record_bytes = view.record_bytes - checkpoint.get_view().record_bytes;
            checkpoint.get_schedule().record_checkpoint(record_bytes);
            let (parts, start_time) =
                (view.snapshot.get_part_statistics(), self.scope.get_runtime().now());
            let memory_parts = parts.iter().filter(|part| part.kind != PartKind::Stored);
            let mut groups = self.group_memory_parts(memory_parts.collect());
            let mut merged_runs = Vec::new();
            if let [group] = &mut groups[..] {
                let record_count = self.head.lock_state().get_record_count();
                merged_runs = checkpoint.get_schedule().select_inline_runs(
                    &parts,
                    record_count,
                    self.scope.get_options().max_inline_merge_bytes,
                );
                group.extend(&merged_runs);
            }
            let _reservation = view.reserve_parts(&groups.concat())?;
            drop(memtable_guard);

            let builds = self.build_runs(checkpoint, &view, groups).0;
            match self.complete_builds(checkpoint, view, builds, start_time, may_overlap).await {
                // A corrupt run that only a merge reads must not stop checkpoints.
                Err(error)
                    if error.get_unreadable_data_error().is_some() && !merged_runs.is_empty() =>
                {
                    self.log.take_barrier().await?;
                    self.scope.report_failure("Merge", &error);
                    checkpoint.get_schedule().exclude_parts(merged_runs);
                }
                result => return result,
            }
        }
    }

    async fn finish_overlapped_flush(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        may_overlap: bool,
    ) -> Result<()> {
        let Some(flush) = checkpoint.overlapped_flush.take() else { return Ok(()) };
        self.complete_builds(checkpoint, flush.view, flush.builds, flush.start_time, may_overlap)
            .await
    }

    /// Awaits `builds` of the memory parts of `view`, and makes `view` with their runs the checkpoint.
    async fn complete_builds(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        view: View,
        builds: impl Future<Output = Result<Vec<MergeOutput>>>,
        start_time: Duration,
        may_overlap: bool,
    ) -> Result<()> {
        // The searches of a bulk load need the idle cores (journal/overlapped-checkpoints.md).
        let may_overlap = may_overlap && !self.scope.is_recently_searched();
        let mut builds = pin!(builds);
        let start_next_flush = async {
            self.full_memtable.notified().await;
            Box::pin(self.start_overlapped_flush(checkpoint)).await
        };
        // The next flush waits for the newest record, which must not delay this one. So its start is
        // cancelled when `builds` has finished.
        let (merges, next_flush) = tokio::select! {
            biased;
            merges = &mut builds => (merges, Ok(None)),
            next_flush = start_next_flush, if may_overlap => (builds.await, next_flush),
        };
        // The next flush repeats the failed step, and reports the error.
        checkpoint.overlapped_flush = next_flush.unwrap_or_default();
        let result = async { self.install_merges(checkpoint, view, &merges?).await }.await;
        if result.is_ok() {
            self.progress.lock().memtable_start_time = start_time;
        } else if checkpoint.overlapped_flush.take().is_some() {
            self.start_orphan_collection();
        }
        result
    }

    /// Starts the builds of the memory parts that the running flush has not reserved, unless they are small.
    /// It reserves nothing before its last await, so it can be cancelled.
    async fn start_overlapped_flush(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
    ) -> Result<Option<OverlappedFlush>> {
        self.log.wait_confirmed(self.log.get_last_position()).await?;
        let (_memtable_guard, view) = self.replica.lock_memtable().await?;
        let mut parts = view.snapshot.get_part_statistics();
        parts.retain(|part| part.kind != PartKind::Stored && !part.is_reserved);
        let byte_count: u64 = parts.iter().map(|part| part.summary.byte_count).sum();
        if byte_count < self.scope.get_options().checkpoint_run_bytes {
            return Ok(None);
        }
        let groups = self.group_memory_parts(parts.iter().collect());
        let _reservation = view.reserve_parts(&groups.concat())?;
        let (builds, keys) = self.build_runs(checkpoint, &view, groups);
        let _outputs = self.scope.get_objects().hold_objects(keys);
        let builds = self.scope.spawn_task(Class::Log, builds).abort_on_drop();
        let start_time = self.scope.get_runtime().now();
        Ok(Some(OverlappedFlush { view, builds, start_time, _reservation, _outputs }))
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
        group_parts(memory_parts, run_bytes.max(min_run_bytes))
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
