//! Writes the memtable as runs, and publishes them in the manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_run::Destination;
use lantern_runtime::AbortOnDrop;
use lantern_scheduler::Class;
use lantern_snapshot::{PartId, PartKind, PartStatistics};

use crate::{
    TenantContext, TenantError,
    checkpoint_state::CheckpointState,
    compaction::reserve_parts,
    engine::{Engine, Job, State, View},
    error::Result,
    merge_schedule::MergeSchedule,
    objects::{ObjectRegistry, ObjectSet},
    pins::Pin,
};

const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The newest snapshot that consists only of runs in the bucket.
pub(crate) struct Checkpoint {
    pub view: View,
    /// The encoding of `view` and the objects that it names, once it has been computed.
    encoded: Option<(Bytes, ObjectSet)>,
    /// Whether the manifest holds `view`.
    pub is_published: bool,
    /// The objects that the last manifest names.
    pub linked_objects: ObjectSet,
    /// The objects that have been written since the last manifest.
    pub new_objects: Vec<ObjectSet>,
    /// Runs that a merge could not read because one of them is corrupt.
    pub unmergeable_parts: BTreeSet<PartId>,
    /// The number of background merges that are running.
    pub merge_count: usize,
    pub schedule: MergeSchedule,
    /// When the present memtable began to fill.
    memtable_start_time: Duration,
}

impl Checkpoint {
    pub fn new(
        context: &TenantContext,
        registry: &ObjectRegistry,
        view: View,
        encoded_snapshot: Bytes,
        pins: &BTreeMap<Position, Pin>,
    ) -> Self {
        Self {
            linked_objects: hold_manifest_objects(registry, &view.objects, pins),
            encoded: Some((encoded_snapshot, view.objects.clone())),
            memtable_start_time: view.snapshot.get_store().runtime.now(),
            schedule: MergeSchedule::new(context, &view),
            view,
            is_published: true,
            new_objects: Vec::new(),
            unmergeable_parts: BTreeSet::new(),
            merge_count: 0,
        }
    }

    pub fn set_view(&mut self, view: View) {
        self.schedule.record_runs(&view);
        self.new_objects.push(view.objects.clone());
        (self.view, self.encoded, self.is_published) = (view, None, false);
    }
}

fn hold_manifest_objects(
    registry: &ObjectRegistry,
    snapshot_objects: &ObjectSet,
    pins: &BTreeMap<Position, Pin>,
) -> ObjectSet {
    let pinned_keys = pins.values().flat_map(|pin| pin.view.objects.iterate_keys());
    registry.hold_objects(snapshot_objects.iterate_keys().chain(pinned_keys))
}

/// Divides `parts` into groups of similar size, about `group_bytes` each.
fn group_parts(mut parts: Vec<&PartStatistics>, group_bytes: u64) -> Vec<Vec<PartId>> {
    let total_bytes: u64 = parts.iter().map(|part| part.summary.byte_count).sum();
    let group_count = (total_bytes.div_ceil(group_bytes) as usize).min(parts.len());
    let mut groups = vec![(0, Vec::new()); group_count];
    parts.sort_by_key(|part| std::cmp::Reverse(part.summary.byte_count));
    for part in parts {
        if let Some((bytes, part_ids)) = groups.iter_mut().min_by_key(|(bytes, _)| *bytes) {
            *bytes += part.summary.byte_count;
            part_ids.push(part.id);
        }
    }
    groups.into_iter().map(|(_, part_ids)| part_ids).collect()
}

impl Engine {
    /// Starts a checkpoint that is retried until it succeeds, unless one is running.
    pub fn start_checkpoint(self: &Arc<Self>, state: &mut State) {
        self.start_job(state, Job::Checkpoint, |engine| async move {
            // A large record that filled the memtable must be part of this checkpoint.
            engine.log.wait_confirmed(engine.log.get_last_position()).await?;
            let mut retry_delay = Duration::from_millis(500);
            loop {
                let result = engine.verify_corruption(engine.write_checkpoint().await).await;
                match result {
                    Ok(_) | Err(TenantError::NotOwner) => return result.map(drop),
                    Err(error) => {
                        engine.report_failure("Checkpoint", &error);
                        engine.state.lock().failure = error.get_unreadable_data_error().cloned();
                    }
                }
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            }
        });
    }

    /// Returns whether the memtable is half way to the size at which commits are refused.
    pub fn is_checkpoint_lagging(&self) -> bool {
        self.state.lock().memtable.get_bytes() > self.context.options.max_memtable_bytes / 2
    }

    /// Publishes a checkpoint of every confirmed record, and returns its position.
    pub async fn write_checkpoint(self: &Arc<Self>) -> Result<Position> {
        let mut step_start_time = self.get_runtime().now();
        let mut finish_step = || {
            let start_time = std::mem::replace(&mut step_start_time, self.get_runtime().now());
            step_start_time.saturating_sub(start_time).as_millis() as u64
        };
        let mut checkpoint = self.checkpoint.lock().await;
        let wait_ms = finish_step();
        self.flush_memtable(&mut checkpoint).await?;
        if !checkpoint.is_published {
            let build_ms = finish_step();
            self.encode_checkpoint(&mut checkpoint).await?;
            let marks_ms = finish_step();
            self.publish_checkpoint(&mut checkpoint, self.get_unexpired_pins()).await?;
            let (tenant, position) = (self.log.get_tenant(), checkpoint.view.get_position());
            let (manifest_ms, run_count) = (finish_step(), self.state.lock().run_count);
            tracing::debug!(%tenant, %position, run_count, wait_ms, build_ms, marks_ms, manifest_ms, "checkpoint");
        }
        self.start_merges(&mut checkpoint);
        Ok(checkpoint.view.get_position())
    }

    /// Advances `checkpoint` to the confirmed position, without publishing it.
    pub async fn flush_memtable(self: &Arc<Self>, checkpoint: &mut Checkpoint) -> Result<()> {
        loop {
            let freeze_guard = self.freeze_lock.lock().await;
            let (view_guard, view) = self.lock_confirmed_view().await?;
            if view.get_position() == checkpoint.view.get_position() {
                return Ok(());
            }
            checkpoint.schedule.record_checkpoint(view.record_bytes - checkpoint.view.record_bytes);
            let parts = view.snapshot.get_part_statistics();
            let memory_parts = parts.iter().filter(|part| part.kind != PartKind::Stored).collect();
            let (options, now) = (&self.context.options, self.get_runtime().now());
            // A memtable that filled slowly because commits were refused must not build slowly.
            let build_time = match self.is_checkpoint_lagging() {
                true => Duration::ZERO,
                false => now.saturating_sub(checkpoint.memtable_start_time) / 2,
            };
            let run_bytes =
                (build_time.as_secs_f64() * options.build_bytes_per_second as f64) as u64;
            let mut groups = group_parts(memory_parts, run_bytes.max(options.checkpoint_run_bytes));
            let mut merged_runs = Vec::new();
            if let [group] = &mut groups[..] {
                merged_runs =
                    self.select_inline_runs(&parts, checkpoint, options.max_inline_merge_bytes);
                group.extend(&merged_runs);
            }
            let _reservation = reserve_parts(&view, &groups.concat())?;
            drop((view_guard, freeze_guard));

            let resolutions =
                (parts.iter().filter(|part| groups.len() > 1 && part.kind == PartKind::Stored))
                    .map(|part| self.start_edge_resolution(&view, part.id));
            let resolutions = join_all(resolutions.collect::<Vec<_>>());
            let builds = groups.into_iter().map(|part_ids| {
                self.merge_parts(&view, part_ids, self.create_destination(Priority::Checkpoint))
            });
            // Encoding the checkpoint repeats a resolution that has failed, and reports it.
            match futures::join!(try_join_all(builds), resolutions).0 {
                Ok(merges) => {
                    let view = self.replace_parts(view, &merges)?;
                    self.install_merges(&merges).await?;
                    checkpoint.set_view(view);
                    checkpoint.memtable_start_time = now;
                    return Ok(());
                }
                // A corrupt run that only a merge reads must not stop checkpoints.
                Err(error)
                    if error.get_unreadable_data_error().is_some() && !merged_runs.is_empty() =>
                {
                    self.log.take_barrier().await?;
                    self.report_failure("Merge", &error);
                    checkpoint.unmergeable_parts.extend(merged_runs);
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Finds the dead edges of a run beside the builds, instead of after them on one thread.
    fn start_edge_resolution(&self, view: &View, part_id: PartId) -> AbortOnDrop<Result<()>> {
        let view = view.clone();
        let resolve = async move {
            Ok(view.snapshot.resolve_edge_deletions(part_id, Priority::Checkpoint).await?)
        };
        self.spawn_task(Class::Checkpoint, resolve).abort_on_drop()
    }

    /// Returns the encoding of the checkpoint's snapshot, which may upload its dead marks.
    pub async fn encode_checkpoint(&self, checkpoint: &mut Checkpoint) -> Result<Bytes> {
        if let Some((bytes, _)) = &checkpoint.encoded {
            return Ok(bytes.clone());
        }
        let (view, marks_key) = (checkpoint.view.clone(), self.create_object_key());
        let encode =
            async move { Ok(view.snapshot.encode_state(&marks_key, Priority::Checkpoint).await?) };
        let encoded = self.spawn_task(Class::Checkpoint, encode).abort_on_drop().await?;
        let objects = self.objects.hold_objects(encoded.object_keys);
        checkpoint.new_objects.push(objects.clone());
        checkpoint.encoded = Some((encoded.bytes.clone(), objects));
        Ok(encoded.bytes)
    }

    /// Writes `checkpoint` and `pins` to the manifest.
    pub async fn publish_checkpoint(
        &self,
        checkpoint: &mut Checkpoint,
        pins: BTreeMap<Position, Pin>,
    ) -> Result<()> {
        let state = self.encode_manifest_state(checkpoint, &pins).await?;
        let result = self.log.publish_checkpoint(checkpoint.view.get_position(), state).await;
        // The write may have won, so this epoch no longer knows what the manifest references.
        result.inspect_err(|_| self.stop())?;
        self.record_publication(checkpoint, pins);
        Ok(())
    }

    /// Checkpoints every record and gives the tenant up.
    pub async fn release(self: &Arc<Self>) -> Result<()> {
        let position = self.log.close_admission();
        self.log.wait_confirmed(position).await?;
        let mut checkpoint = self.checkpoint.lock().await;
        // Commits are waiting for the next owner, so the builds are as parallel as they can be,
        // and include no merge.
        checkpoint.schedule.defer_merges();
        checkpoint.memtable_start_time = self.get_runtime().now();
        self.flush_memtable(&mut checkpoint).await?;
        let pins = self.get_unexpired_pins();
        let state = self.encode_manifest_state(&mut checkpoint, &pins).await?;
        self.log.release(position, state).await?;
        self.record_publication(&mut checkpoint, pins);
        Ok(())
    }

    async fn encode_manifest_state(
        &self,
        checkpoint: &mut Checkpoint,
        pins: &BTreeMap<Position, Pin>,
    ) -> Result<Bytes> {
        let snapshot = self.encode_checkpoint(checkpoint).await?;
        let pins = pins
            .iter()
            .map(|(&position, pin)| (position, pin.holders.clone(), pin.encoded_snapshot.clone()));
        let vector_history = self.state.lock().vector_history.clone();
        let state = CheckpointState {
            snapshot,
            last_write_position: checkpoint.view.last_write_position,
            vector_history: vector_history.truncate(checkpoint.view.get_position()),
            pins: pins.collect(),
        };
        Ok(state.encode())
    }

    /// Call only after a manifest write with `checkpoint` and `pins` is known to have won.
    fn record_publication(&self, checkpoint: &mut Checkpoint, pins: BTreeMap<Position, Pin>) {
        let (_, objects) = checkpoint.encoded.as_ref().expect("a published checkpoint is encoded");
        let linked_objects = hold_manifest_objects(&self.objects, objects, &pins);
        let old_objects = std::mem::replace(&mut checkpoint.linked_objects, linked_objects);
        for objects in checkpoint.new_objects.drain(..).chain([old_objects]) {
            objects.unlink_except(&checkpoint.linked_objects);
        }
        checkpoint.is_published = true;
        self.context.counters.checkpoint_count.fetch_add(1, Relaxed);

        let run_count = checkpoint.view.snapshot.get_part_statistics().len();
        let mut state = self.state.lock();
        let record_count = state.recent.get_head_position().0 - checkpoint.view.get_position().0;
        state.memtable.retain_newest_records(record_count);
        (state.pins, state.run_count, state.failure) = (pins, run_count, None);
    }

    pub fn create_destination(&self, priority: Priority) -> Destination {
        Destination::Bucket { key: self.create_object_key(), priority }
    }
}
