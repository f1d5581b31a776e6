//! Carries the history from one manifest to the next, and deletes the objects that none names.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_run::RunError;
use lantern_scheduler::Class;
use lantern_snapshot::verify_new_objects;

use super::Checkpointer;
use crate::{
    checkpoint::{Checkpoint, Pin},
    checkpoint_state::{CLEANING_PIN_ID, CheckpointState},
    collection::{collect_orphaned_blobs, list_orphan_candidates},
    error::Result,
    history::{
        History, Predecessor, RootCandidate, ValueReader, store_reminder, update_predecessors,
    },
    object_keys::format_object_prefix,
    objects::ObjectSet,
    reachability::{select_history_keys, select_predecessor_keys},
    record::MAX_TIMESTAMP_SKEW_MS,
    tombstone::ErasureScope,
};

impl Checkpointer {
    /// Returns the history of the last manifest.
    pub fn get_history(&self) -> Option<Arc<History>> {
        self.progress.lock().history.clone()
    }

    /// Returns the present Unix time, once every record up to it is confirmed and no further one can
    /// get such a timestamp. While clocks differ, that is the earliest possible time.
    pub async fn seal_present_time(&self) -> Result<u64> {
        let advance_time =
            |time_ms| self.head.lock_state().get_unarchived_records().advance_time(time_ms);
        let [min_time_ms, max_time_ms] = self.scope.get_time_range_ms();
        let time_ms = advance_time(max_time_ms);
        // The commits in the rest of this millisecond keep their true timestamp.
        tokio::time::sleep(Duration::from_millis(1)).await;
        advance_time(time_ms + 1);
        self.log.wait_confirmed(self.log.get_last_position()).await?;
        Ok(if time_ms <= min_time_ms + MAX_TIMESTAMP_SKEW_MS { time_ms } else { min_time_ms })
    }

    /// Gives later manifests a result of [`Self::seal_present_time`]. The caller holds the checkpoint,
    /// and has flushed the memtable since.
    pub fn set_sealed_time(&self, time_ms: u64) {
        self.progress.lock().sealed_time_ms = Some(time_ms);
    }

    /// Returns whether a restore may have undone a compaction.
    pub fn needs_compaction(&self) -> bool {
        self.progress.lock().needs_compaction
    }

    /// Returns the positions of the restores whose roots may have runs that a compaction has replaced.
    pub fn list_uncleaned_restores(&self) -> Vec<Position> {
        self.progress.lock().uncleaned_restores.clone()
    }

    pub fn record_restore_cleaning(&self, position: Position) {
        self.progress.lock().uncleaned_restores.retain(|other| *other != position);
    }

    /// Records that the checkpoints up to `position` may have the inputs of a compaction.
    pub fn record_compaction(&self, position: Position, is_finished: bool) {
        let mut progress = self.progress.lock();
        progress.compaction_position = Some(position);
        progress.needs_compaction &= !is_finished;
    }

    /// Returns whether `pin` may have runs that a compaction has replaced in `checkpoint`, which must be encoded.
    pub fn precedes_compaction(&self, pin: &Pin, checkpoint: &Checkpoint) -> bool {
        let (_, objects) = checkpoint.get_encoding();
        let keys = BTreeSet::from_iter(objects.iterate_keys());
        Some(pin.view.get_position()) <= self.progress.lock().compaction_position
            && pin.view.objects.iterate_keys().any(|key| !keys.contains(key))
    }

    /// Returns [`CheckpointState::get_inherited_deadline_ms`] of the last manifest.
    pub fn get_inherited_deadline_ms(&self) -> Option<u64> {
        self.progress.lock().inherited_deadline_ms
    }

    /// Publishes the history's inherited part as predecessors. Call before a change that shortens
    /// the history, and that must not reach the name's earlier tenants.
    pub async fn separate_inherited_history(self: &Arc<Self>) -> Result<()> {
        while self.get_inherited_deadline_ms().is_some() {
            let mut checkpoint = self.lock_checkpoint().await;
            let pins = self.get_unexpired_pins();
            let mut state = self.create_manifest_state(&mut checkpoint, &pins).await?;
            state.separate_oldest_tenants(&self.scope).await?;
            self.publish_state(&mut checkpoint, pins, state).await?;
        }
        Ok(())
    }

    /// Publishes the result of [`update_predecessors`].
    pub async fn update_predecessors(self: &Arc<Self>) -> Result<()> {
        let mut checkpoint = self.lock_checkpoint().await;
        let mut predecessors = self.list_unexpired_predecessors();
        if update_predecessors(&self.scope, &mut predecessors).await? {
            let pins = self.get_unexpired_pins();
            let mut state = self.create_manifest_state(&mut checkpoint, &pins).await?;
            state.trailer.get_or_insert_default().predecessors = predecessors;
            self.publish_state(&mut checkpoint, pins, state).await?;
            self.start_orphan_collection();
        }
        Ok(())
    }

    pub fn list_unexpired_predecessors(&self) -> Vec<Predecessor> {
        let mut predecessors = self.progress.lock().predecessors.clone();
        predecessors.retain(|other| {
            other.erasure_time_ms > self.scope.get_context().get_expiry_cutoff_ms()
        });
        predecessors
    }

    /// Returns when the first predecessor of the last manifest expires.
    pub fn find_predecessor_due_time_ms(&self) -> Option<u64> {
        self.progress.lock().predecessors.iter().map(|other| other.erasure_time_ms).min()
    }

    /// Reads the runs of the last checkpoint without blocking the next, and returns their keys.
    /// Fails if one is damaged.
    async fn list_verified_runs(self: &Arc<Self>) -> Result<BTreeSet<String>> {
        let mut checkpoint = self.lock_checkpoint().await;
        let snapshot = checkpoint.encode_snapshot(&self.scope).await?;
        // A merge must not delete them meanwhile.
        let _objects = checkpoint.get_encoding().1.clone();
        drop(checkpoint);
        let (bucket, mut keys) =
            (self.scope.get_context().store.cache.get_bucket(), BTreeSet::new());
        let mut errors = verify_new_objects(bucket, &snapshot, &mut keys).await;
        errors.pop().map_or(Ok(keys), |error| Err(error.into()))
    }

    /// Finishes the purge at `position`: erases the pins, the history, and the predecessors if
    /// `scope` has them. One manifest write does all that, and no later one if this fails.
    pub async fn purge_before(
        self: &Arc<Self>,
        position: Position,
        scope: ErasureScope,
    ) -> Result<()> {
        // A pin or the history can replace a damaged present state, which the compaction may not have read.
        let verified_keys =
            match self.get_history().is_some() || !self.get_unexpired_pins().is_empty() {
                true => Some(self.list_verified_runs().await?),
                false => None,
            };
        let mut checkpoint = self.lock_checkpoint().await;
        // Even a history or a pin from after `position` has the runs from before the compaction. Only
        // the late copy of a finished purge keeps it.
        let is_finished = position <= self.progress.lock().finished_purge_position;
        let mut pins = self.get_unexpired_pins();
        pins.retain(|pin_position, _| is_finished && *pin_position >= position);
        let has_earlier_root =
            self.get_history().is_some_and(|history| history.get_start().0 < position);
        checkpoint.purge_position = (!is_finished || has_earlier_root).then_some(position);
        let result = self.create_manifest_state(&mut checkpoint, &pins).await;
        checkpoint.purge_position = None;
        let mut state = result?;
        let bucket = self.scope.get_context().store.cache.get_bucket();
        if let Some(mut keys) = verified_keys
            && let Some(error) = verify_new_objects(bucket, &state.snapshot, &mut keys).await.pop()
        {
            return Err(error.into());
        }
        let trailer = state.trailer.get_or_insert_default();
        trailer.finished_purge_position = Some(position);
        if scope == ErasureScope::Name {
            trailer.predecessors.clear();
        }
        self.publish_state(&mut checkpoint, pins, state).await
    }

    /// Returns whether `state` lacks a part of the histories of the last manifest.
    fn is_history_shortened(&self, state: &CheckpointState) -> bool {
        let (progress, start) =
            (self.progress.lock(), state.history.as_ref().map(History::get_start));
        progress.history.as_ref().is_some_and(|old| Some(old.get_start()) != start)
            || state.get_predecessors().len() < progress.predecessors.len()
    }

    /// Returns the history that ends at `checkpoint`, whose new objects are stored.
    pub(super) async fn advance_history(
        self: &Arc<Self>,
        checkpoint: &Checkpoint,
        encoded_snapshot: Bytes,
    ) -> Result<Option<History>> {
        let (position, schema) =
            (checkpoint.get_position(), checkpoint.get_view().snapshot.get_schema().clone());
        if schema.get_retention_ms() == 0 {
            return Ok(None);
        }
        let (history, purge_position) = (self.get_history(), checkpoint.purge_position);
        // Records are missing if the retention was 0 in between, and a new history starts then.
        let continuation = history.and_then(|history| {
            let mut head = self.head.lock_state();
            let records =
                head.get_unarchived_records().get_range(history.get_last_position(), position)?;
            Some((history, records.to_vec()))
        });
        let (scope, is_changed) = (self.scope.clone(), !checkpoint.is_published());
        let root =
            RootCandidate { position, schema, encoded_snapshot, time_ms: scope.get_unix_time_ms() };
        let published_snapshot = self.get_published_checkpoint().0.encoded_snapshot;
        let retained_bytes = checkpoint.count_retained_bytes(&published_snapshot)?;
        let permanent_root = checkpoint.needs_permanent_root.then(|| root.clone());
        let advance = async move {
            let Some((history, records)) = continuation else {
                return Ok(History::start(&scope, &root).await?);
            };
            let mut history = Arc::unwrap_or_clone(history);
            if let Some(purge_position) = purge_position {
                history = history.purge_before(&scope, purge_position, records, root).await?;
            } else {
                history.object_bytes += retained_bytes;
                history.advance(&scope, records, root, is_changed).await?;
            }
            if let Some(root) = permanent_root {
                history.add_root(&scope, root, None).await?;
            }
            Ok(history)
        };
        let result = self.scope.spawn_task(Class::Checkpoint, advance).abort_on_drop().await;
        result.map(Some).inspect_err(|_| self.start_orphan_collection())
    }

    /// Call when a manifest with `checkpoint` and `state` is known to have won.
    pub(super) fn record_history(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        state: CheckpointState,
    ) {
        checkpoint.record_last_root(state.history.as_ref());
        if self.is_history_shortened(&state) {
            self.start_orphan_collection();
        }
        let mut progress = self.progress.lock();
        progress.has_had_history |= state.history.is_some();
        progress.inherited_deadline_ms = state.get_inherited_deadline_ms();
        progress.predecessors = state.get_predecessors().to_vec();
        progress.history = state.history.map(Arc::new);
    }

    /// Makes sure that the tenant, which is about to be released with `state`, is opened when a
    /// history expires. That is at once if erased or expired objects may remain.
    pub(super) async fn schedule_reminder(
        &self,
        state: &mut CheckpointState,
        has_orphans: bool,
    ) -> Result<(), RunError> {
        let needs_cleaning =
            state.pins.iter().any(|pin| pin.1.contains_key(&Some(CLEANING_PIN_ID.into())));
        if needs_cleaning
            || self.needs_compaction()
            || !self.list_uncleaned_restores().is_empty()
            || has_orphans
            || self.is_history_shortened(state)
        {
            return store_reminder(&self.scope, self.scope.get_store_time_ms()).await;
        }
        if let Some(time_ms) = self.find_predecessor_due_time_ms() {
            store_reminder(&self.scope, time_ms).await?;
        }
        if let Some(history) = &mut state.history
            && let Some(time_ms) = history.get_due_time_ms()
        {
            history.schedule_reminder(&self.scope, time_ms).await?;
        }
        Ok(())
    }

    /// Checkpoints only add to [`History::object_bytes`]. This takes the `object_bytes` that a
    /// listing has found for `measured_history`, and keeps what has been added since.
    async fn correct_history_bytes(&self, measured_history: &History, object_bytes: u64) {
        let _checkpoint = self.checkpoint.lock().await;
        if let Some(history) = &mut self.progress.lock().history
            && history.get_start() == measured_history.get_start()
        {
            let added_bytes = history.object_bytes.saturating_sub(measured_history.object_bytes);
            Arc::make_mut(history).object_bytes = object_bytes + added_bytes;
        }
    }

    pub(super) async fn collect_orphans(self: Arc<Self>) -> Result<()> {
        let (sizes, ()) = futures::join!(
            list_orphan_candidates(&self.scope),
            collect_orphaned_blobs(&self.scope, &self.log)
        );
        self.delete_orphans(sizes, false).await
    }

    /// Deletes those objects of the listing `sizes` that nothing needs. If `is_early`, the listing lacks
    /// the newest objects, and a later collection follows, so this makes one pass and measures nothing.
    pub(super) async fn delete_orphans(
        &self,
        sizes: BTreeMap<String, u64>,
        is_early: bool,
    ) -> Result<()> {
        let mut candidates = Vec::from_iter(sizes.keys().cloned());
        let (incarnation, mut needs_correction) =
            (self.log.get_incarnation(), !sizes.is_empty() && !is_early);
        loop {
            let checkpoint = self.checkpoint.lock().await;
            // The last manifest of an epoch, such as that of a restore, names objects that nothing holds.
            if self.log.is_deposed() {
                return Ok(());
            }
            let (held_keys, mut keys) =
                checkpoint.partition_unlinked_keys(self.scope.get_objects(), candidates.clone());
            let history = self.get_history();
            let predecessors = self.progress.lock().predecessors.clone();
            drop(checkpoint);
            let reader = ValueReader::from_scope(&self.scope, Priority::Background);
            let result = futures::try_join!(
                select_history_keys(&reader, history.as_deref(), &sizes),
                select_predecessor_keys(&reader, &predecessors, incarnation, &sizes)
            );
            if !matches!(result, Err(RunError::Bucket(_))) {
                let (history_keys, predecessor_keys) = result?;
                if let Some(history) = history.filter(|_| std::mem::take(&mut needs_correction)) {
                    let keys = held_keys.iter().chain(&keys);
                    let keys = keys.filter(|key| history_keys.contains(*key));
                    self.correct_history_bytes(&history, keys.map(|key| sizes[key]).sum()).await;
                }
                let is_orphan =
                    |key: &String| !history_keys.contains(key) && !predecessor_keys.contains(key);
                keys.retain(is_orphan);
                if !keys.is_empty() {
                    let objects = self.scope.get_objects();
                    objects.hold_objects(keys).unlink_except(&ObjectSet::default());
                    // A crash loses the queue, and a release stores a reminder only while this runs.
                    objects.wait_for_deletions(format_object_prefix(self.scope.get_tenant())).await;
                }
                // Only another pass deletes an object of the expired history that a reader still holds.
                candidates = held_keys.into_iter().filter(is_orphan).collect();
                if candidates.is_empty() || !self.progress.lock().has_had_history {
                    return Ok(());
                }
            }
            // The next collection lists these candidates too, and a reader must not postpone it.
            if is_early || self.orphan_job.is_repetition_requested() {
                return Ok(());
            }
            tokio::time::sleep(self.scope.get_options().orphan_collection_delay).await;
        }
    }
}
