//! Merges parts: freezing the memtable, background merges, and full compaction.
//!
//! A merge of runs reads the checkpoint's snapshot, not the applied one. Its result is then valid
//! at the checkpoint position, so it can be published at once, and at every later position.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use lantern_api::{ApiError, ErrorCode, Position};
use lantern_bucket::Priority;
use lantern_run::{BuildOptions, Destination};
use lantern_scheduler::{Class, MemoryUse};
use lantern_snapshot::{MergeOutput, PartId, PartKind, PartStatistics, Reservation};

use crate::{
    checkpoint::Checkpoint,
    engine::{Engine, Job, View},
    error::Result,
    memory::estimate_build_memory,
    policy::RunSize,
};

pub(crate) fn reserve_parts(view: &View, part_ids: &[PartId]) -> Result<Reservation> {
    let report_error = || ApiError::new(ErrorCode::Internal, "a part is reserved by two merges");
    Ok(view.snapshot.reserve_parts(part_ids).ok_or_else(report_error)?)
}

impl Engine {
    /// Returns the Unix time in milliseconds before which UUIDv7 request ids may be dropped.
    fn get_request_cutoff_ms(&self) -> u64 {
        let now = self.get_runtime().get_unix_time();
        now.saturating_sub(self.context.options.request_retention).as_millis() as u64
    }

    /// Builds one run from `part_ids` on the background pool.
    pub async fn merge_parts(
        self: &Arc<Self>,
        view: &View,
        part_ids: Vec<PartId>,
        destination: Destination,
    ) -> Result<MergeOutput> {
        let is_stored = matches!(destination, Destination::Bucket { .. });
        // The horizon must rise in the manifest write that drops the ids, so a freeze drops none.
        let drop_requests_before_ms = if is_stored { self.get_request_cutoff_ms() } else { 0 };
        let class = match destination {
            Destination::Bucket { priority: Priority::Background, .. } => Class::Merge,
            _ => Class::Checkpoint,
        };
        let mut parts = view.snapshot.get_part_statistics();
        parts.retain(|part| part_ids.contains(&part.id));
        let memory_use =
            if class == Class::Merge { MemoryUse::Merge } else { MemoryUse::Checkpoint };
        let _memory =
            self.context.ledger.reserve_build(memory_use, estimate_build_memory(&parts)).await;
        let (options, view) = (BuildOptions { destination, drop_requests_before_ms }, view.clone());
        let build = async move { Ok(view.snapshot.merge_parts(&part_ids, &options).await?) };
        let result = self.spawn_task(class, build).abort_on_drop().await;
        match &result {
            Ok(merge) if is_stored => {
                let byte_count =
                    merge.list_runs().map(|run| run.get_reference().summary.byte_count).sum();
                self.context.counters.written_run_bytes.fetch_add(byte_count, Relaxed);
            }
            Err(_) if is_stored => self.start_orphan_collection(),
            _ => {}
        }
        result
    }

    pub fn replace_parts(&self, mut view: View, merges: &[MergeOutput]) -> Result<View> {
        for merge in merges {
            view.snapshot = view.snapshot.replace_parts(merge)?;
        }
        view.objects = self.objects.hold_objects(view.snapshot.get_object_keys());
        Ok(view)
    }

    /// Makes readers use the results of `merges`.
    pub async fn install_merges(&self, merges: &[MergeOutput]) -> Result<()> {
        let _guard = self.view_lock.lock().await;
        self.replace_view(self.replace_parts(self.get_view(), merges)?);
        Ok(())
    }

    /// Indexes the memtable in memory once queries have to scan too much of it.
    pub fn start_freeze_if_due(self: &Arc<Self>, view: &View) {
        if self.select_parts_to_freeze(view).is_empty() {
            return;
        }
        self.start_job(&mut self.state.lock(), Job::Freeze, |engine| async move {
            let _freeze_guard = engine.freeze_lock.lock().await;
            let view_guard = engine.view_lock.lock().await;
            let view = engine.get_view();
            let part_ids = engine.select_parts_to_freeze(&view);
            if !part_ids.is_empty() {
                let _reservation = reserve_parts(&view, &part_ids)?;
                drop(view_guard);
                let merge = engine.merge_parts(&view, part_ids, Destination::Memory).await?;
                engine.install_merges(&[merge]).await?;
                engine.context.counters.freeze_count.fetch_add(1, Relaxed);
            }
            Ok(())
        });
    }

    fn select_parts_to_freeze(&self, view: &View) -> Vec<PartId> {
        let mut parts = view.snapshot.get_part_statistics();
        parts.retain(|part| part.kind == PartKind::Memory && !part.is_reserved);
        let row_counts = parts.iter().map(|part| part.summary.row_count - part.dead_row_count);
        match row_counts.map(u64::from).sum::<u64>() >= self.context.options.freeze_row_count {
            true => parts.iter().map(|part| part.id).collect(),
            false => Vec::new(),
        }
    }

    /// Returns the runs that a merge may take with their sizes, and the live bytes of the others.
    fn list_candidates(
        &self,
        parts: &[PartStatistics],
        checkpoint: &Checkpoint,
    ) -> (Vec<PartId>, Vec<RunSize>, u64) {
        let cutoff_ms = self.get_request_cutoff_ms();
        let (mut part_ids, mut sizes, mut other_live_bytes) = (Vec::new(), Vec::new(), 0);
        for part in parts.iter().filter(|part| part.kind == PartKind::Stored) {
            let size = RunSize::estimate(part, cutoff_ms);
            if part.is_reserved || checkpoint.unmergeable_parts.contains(&part.id) {
                other_live_bytes += size.get_live_data_bytes();
            } else {
                part_ids.push(part.id);
                sizes.push(size);
            }
        }
        (part_ids, sizes, other_live_bytes)
    }

    /// Returns the runs that a checkpoint of `parts` should merge with the memtable, up to
    /// `max_bytes` of live data.
    pub fn select_inline_runs(
        &self,
        parts: &[PartStatistics],
        checkpoint: &Checkpoint,
        max_bytes: u64,
    ) -> Vec<PartId> {
        let (part_ids, sizes, other_live_bytes) = self.list_candidates(parts, checkpoint);
        // A tenant that is never open for long still needs a bound on its runs.
        if self.are_merges_deferred(checkpoint)
            && sizes.len() < self.context.options.max_run_count / 8
        {
            return Vec::new();
        }
        let memory_parts = parts.iter().filter(|part| part.kind != PartKind::Stored);
        let memtable_bytes = memory_parts.map(|part| RunSize::estimate(part, 0).live_bytes).sum();
        let indexes = self.get_policy(checkpoint).select_inline_runs(
            &sizes,
            other_live_bytes,
            memtable_bytes,
            max_bytes,
        );
        indexes.into_iter().map(|index| part_ids[index]).collect()
    }

    /// Starts the background merges that are due.
    pub fn start_merges(self: &Arc<Self>, checkpoint: &mut Checkpoint) {
        let options = &self.context.options;
        while checkpoint.merge_count < options.max_merge_count {
            let parts = checkpoint.view.snapshot.get_part_statistics();
            let (part_ids, sizes, other_live_bytes) = self.list_candidates(&parts, checkpoint);
            let indexes = self.get_policy(checkpoint).select_runs(&sizes, other_live_bytes);
            // A small merge waits for the next checkpoint, which does it without more requests.
            let input_bytes: u64 =
                indexes.iter().map(|&index| sizes[index].get_total_bytes()).sum();
            let is_small = input_bytes < options.max_inline_merge_bytes / 2;
            let can_wait = (is_small && !self.is_idle(checkpoint)
                || self.are_merges_deferred(checkpoint))
                && parts.len() < options.max_run_count / 2;
            if indexes.is_empty() || can_wait {
                return;
            }
            let part_ids: Vec<PartId> = indexes.into_iter().map(|index| part_ids[index]).collect();
            let (Ok(gate_guard), Ok(reservation)) = (
                self.merge_gate.clone().try_read_owned(),
                reserve_parts(&checkpoint.view, &part_ids),
            ) else {
                return;
            };
            checkpoint.merge_count += 1;
            let engine = self.clone();
            self.spawn_task(Class::Log, async move {
                let permit = engine.context.merge_permits.acquire().await;
                // The newest view saves copying the rows that died while the merge waited.
                let view = engine.checkpoint.lock().await.view.clone();
                let result = engine.merge_runs(view, part_ids.clone()).await;
                drop(permit);
                let result = engine.verify_corruption(result).await;
                let mut checkpoint = engine.checkpoint.lock().await;
                checkpoint.merge_count -= 1;
                drop((reservation, gate_guard));
                match result {
                    Ok(_) => engine.start_merges(&mut checkpoint),
                    // The next checkpoint starts the merge again, unless its inputs are corrupt.
                    Err(error) => {
                        engine.report_failure("Merge", &error);
                        if error.get_unreadable_data_error().is_some() {
                            checkpoint.unmergeable_parts.extend(part_ids);
                        }
                    }
                }
                Ok(())
            });
        }
    }

    /// Merges the reserved runs `part_ids` of a checkpoint's `view`, and installs the result.
    async fn merge_runs(self: &Arc<Self>, view: View, part_ids: Vec<PartId>) -> Result<()> {
        let key = self.create_object_key();
        // This keeps the orphan collection away from the output.
        let _output = self.objects.hold_objects([&key]);
        let destination = Destination::Bucket { key, priority: Priority::Background };
        let merges = [self.merge_parts(&view, part_ids, destination).await?];
        drop(view);
        let mut checkpoint = self.checkpoint.lock().await;
        let view = self.replace_parts(checkpoint.view.clone(), &merges)?;
        self.install_merges(&merges).await?;
        checkpoint.set_view(view);
        drop(merges);
        self.context.counters.merge_count.fetch_add(1, Relaxed);
        // A tenant this busy is about to checkpoint, which a manifest write here would only delay.
        let memtable_bytes = self.state.lock().memtable.get_bytes();
        if memtable_bytes < self.context.options.checkpoint_bytes / 4 {
            self.publish_checkpoint(&mut checkpoint, self.get_unexpired_pins()).await?;
        }
        Ok(())
    }

    /// Rewrites all runs and confirmed records without their dead data, and returns the position.
    pub async fn compact(self: &Arc<Self>) -> Result<Position> {
        let gate_guard = self.merge_gate.write().await;
        let mut checkpoint = self.checkpoint.lock().await;
        self.flush_memtable(&mut checkpoint).await?;
        // Publishing resolves edge deletions, which makes the statistics exact.
        self.publish_checkpoint(&mut checkpoint, self.get_unexpired_pins()).await?;
        let view = checkpoint.view.clone();
        let (position, parts) = (view.get_position(), view.snapshot.get_part_statistics());
        let cutoff_ms = self.get_request_cutoff_ms();
        let sizes: Vec<RunSize> =
            parts.iter().map(|part| RunSize::estimate(part, cutoff_ms)).collect();
        let is_compact = sizes.iter().all(|size| size.dead_bytes == 0)
            && match sizes[..] {
                [] | [_] => true,
                [first, second] => first.has_only_requests != second.has_only_requests,
                _ => false,
            };
        if !is_compact {
            let part_ids: Vec<PartId> = parts.iter().map(|part| part.id).collect();
            let _reservation = reserve_parts(&view, &part_ids)?;
            // Checkpoints and merges of newer runs go on meanwhile.
            let _gate_guard = gate_guard.downgrade();
            drop(checkpoint);
            self.merge_runs(view, part_ids).await?;
            let mut checkpoint = self.checkpoint.lock().await;
            if !checkpoint.is_published {
                self.publish_checkpoint(&mut checkpoint, self.get_unexpired_pins()).await?;
            }
        }
        self.start_orphan_collection();
        Ok(position)
    }
}
