//! Writes the memtable as runs, and publishes them in the manifest.

mod early_collection;
mod flush;
mod history;
mod release;
mod run_replacement;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_api::{ApiError, Position, SettingKey};
use lantern_bucket::Priority;
use lantern_log::TenantLog;
use lantern_run::Destination;
use lantern_runtime::Donation;
use lantern_scheduler::{Class, PriorityGuard, PriorityMutex, SharedWork};
use lantern_snapshot::{MergeOutput, PartId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{
    build::merge_parts,
    change::record_write,
    checkpoint::{Checkpoint, Pin, add_ended_pins},
    checkpoint_state::{CheckpointState, RequestCounts, StateTrailer},
    error::Result,
    head::Head,
    history::{History, Predecessor},
    job::Job,
    objects::ObjectSet,
    pin_records::{PinCalls, PinRecords},
    replica::Replica,
    replication::FeedCheckpoint,
    scope::TenantScope,
    view::View,
};

pub(crate) use flush::FlushKind;
pub(crate) use release::ReleaseKind;

struct Progress {
    /// The last manifest's snapshot, the objects of that, its pins and its number of runs.
    published: FeedCheckpoint,
    objects: ObjectSet,
    pins: BTreeMap<Position, Pin>,
    run_count: usize,
    history: Option<Arc<History>>,
    predecessors: Vec<Predecessor>,
    inherited_deadline_ms: Option<u64>,
    finished_purge_position: Position,
    sealed_time_ms: Option<u64>,
    /// See [`StateTrailer`]. The next manifest stores these three.
    compaction_position: Option<Position>,
    needs_compaction: bool,
    uncleaned_restores: Vec<Position>,
    ended_pin_hashes: PinRecords<u64>,
    pin_calls: PinCalls,
    /// Whether this epoch has had a history, whose objects only the orphan collection deletes.
    has_had_history: bool,
    /// Whether this epoch has requested an orphan collection that is not optional.
    requires_collection: bool,
    /// The corruption that keeps checkpoints from finishing.
    failure: Option<ApiError>,
    /// When the present memtable began to fill.
    memtable_start_time: Duration,
}

/// The only writer of the tenant's runs and checkpoint state.
pub(crate) struct Checkpointer {
    scope: Arc<TenantScope>,
    log: TenantLog,
    head: Arc<Head>,
    replica: Arc<Replica>,
    orphan_job: Job,
    early_orphan_job: Job,
    /// Cancelled by the first reminder of this epoch; see [`Self::wait_unless_overdue`].
    overdue: CancellationToken,
    /// When this epoch started, and the age of the incarnation at that time.
    start_time: Duration,
    start_age: Duration,
    /// Held while runs are installed or the manifest is written. It precedes the replica's locks.
    checkpoint: PriorityMutex<Checkpoint>,
    /// The builds of the pending flushes.
    flush_work: SharedWork,
    /// Is set while commits are about to wait for the holder of `checkpoint`, and for `flush_work`.
    lag_donation: Mutex<Option<[Donation; 2]>>,
    progress: Mutex<Progress>,
    /// Is notified while commits wait for space in the memtable.
    full_memtable: Notify,
}

impl Checkpointer {
    pub fn new(
        scope: Arc<TenantScope>,
        log: TenantLog,
        head: Arc<Head>,
        replica: Arc<Replica>,
        mut checkpoint: Checkpoint,
        pins: BTreeMap<Position, Pin>,
        (history, trailer): (Option<History>, StateTrailer),
    ) -> Arc<Self> {
        if let Some(history) = &history {
            checkpoint.retain_linked_objects();
            checkpoint.record_last_root(Some(history));
            let min_time_ms = trailer.sealed_time_ms.map_or(0, |time_ms| time_ms + 1);
            let min_time_ms = min_time_ms.max(history.get_last_time_ms());
            head.lock_state().get_unarchived_records().advance_time(min_time_ms);
        }
        let (encoded_snapshot, objects) = checkpoint.get_encoding();
        let last_purge =
            checkpoint.get_view().snapshot.get_schema().get_setting(SettingKey::PurgePosition);
        let finished_purge_position =
            trailer.finished_purge_position.unwrap_or(Position(last_purge.unwrap_or(0)));
        let progress = Mutex::new(Progress {
            published: FeedCheckpoint {
                number: 0,
                position: checkpoint.get_position(),
                encoded_snapshot,
            },
            objects,
            pins,
            run_count: checkpoint.get_view().snapshot.get_part_statistics().len(),
            has_had_history: history.is_some(),
            history: history.map(Arc::new),
            predecessors: trailer.predecessors,
            inherited_deadline_ms: trailer.inherited_deadline_ms,
            finished_purge_position,
            sealed_time_ms: trailer.sealed_time_ms,
            compaction_position: trailer.compaction_position,
            needs_compaction: trailer.needs_compaction,
            uncleaned_restores: trailer.uncleaned_restores,
            ended_pin_hashes: PinRecords::new(trailer.ended_pin_hashes, trailer.ended_pin_times),
            pin_calls: PinCalls {
                unrepeatable: PinRecords::new(trailer.pin_calls, trailer.pin_call_times),
                repeatable: trailer.repeatable_pin_calls,
            },
            requires_collection: false,
            failure: None,
            memtable_start_time: scope.get_runtime().now(),
        });
        let early_orphan_job = Job::new("OrphanCollection", &scope);
        let (orphan_job, checkpoint) =
            (Job::new("OrphanCollection", &scope), PriorityMutex::new(checkpoint));
        let (start_time, start_age) =
            (scope.get_runtime().now(), Duration::from_millis(trailer.age_ms));
        Arc::new(Self {
            scope,
            log,
            head,
            replica,
            orphan_job,
            early_orphan_job,
            overdue: CancellationToken::new(),
            start_time,
            start_age,
            checkpoint,
            flush_work: SharedWork::default(),
            lag_donation: Mutex::default(),
            progress,
            full_memtable: Notify::new(),
        })
    }

    /// Returns a lower bound of the time since this incarnation was created.
    pub fn get_age(&self) -> Duration {
        self.start_age + self.scope.get_runtime().now().saturating_sub(self.start_time)
    }

    pub async fn lock_checkpoint(&self) -> PriorityGuard<Checkpoint> {
        self.checkpoint.lock().await
    }

    /// Lets the present or the next checkpoint read in the class of commits, because they are refused
    /// unless it finishes soon.
    pub fn donate_commit_class(&self) {
        let works = [self.checkpoint.get_work(), &self.flush_work];
        self.lag_donation
            .lock()
            .get_or_insert_with(|| works.map(|work| work.donate_class(Class::Commit)));
    }

    pub fn get_published_checkpoint(&self) -> (FeedCheckpoint, ObjectSet) {
        let progress = self.progress.lock();
        (progress.published.clone(), progress.objects.clone())
    }

    /// Returns the pins of the last manifest, expired ones included.
    pub fn get_published_pins(&self) -> BTreeMap<Position, Pin> {
        self.progress.lock().pins.clone()
    }

    pub fn get_unexpired_pins(&self) -> BTreeMap<Position, Pin> {
        let now_seconds = self.scope.get_context().get_expiry_cutoff_ms() / 1000;
        let mut pins = self.get_published_pins();
        pins.retain(|_, pin| {
            pin.holders.retain(|_, expires_at| *expires_at > now_seconds);
            !pin.holders.is_empty()
        });
        pins
    }

    pub fn get_ended_pin_hashes(&self) -> PinRecords<u64> {
        self.progress.lock().ended_pin_hashes.clone()
    }

    pub fn get_pin_calls(&self) -> PinCalls {
        self.progress.lock().pin_calls.clone()
    }

    /// Sets the calls of the next manifest. The caller holds the checkpoint until that is written.
    pub fn set_pin_calls(&self, pin_calls: PinCalls) {
        self.progress.lock().pin_calls = pin_calls;
    }

    /// Removes the excess pin records that have one of `hashes`. The caller holds the checkpoint.
    pub fn remove_pin_records(&self, hashes: &[u64]) {
        let mut progress = self.progress.lock();
        progress.ended_pin_hashes.remove_excess(|hash| hashes.contains(hash));
        progress.pin_calls.unrepeatable.remove_excess(|(hash, _)| hashes.contains(hash));
    }

    pub fn has_pins(&self) -> bool {
        !self.progress.lock().pins.is_empty()
    }

    /// Returns the number of runs in the last manifest, or the failure that prevents the next one.
    pub fn get_run_count(&self) -> Result<usize, ApiError> {
        let progress = self.progress.lock();
        progress.failure.clone().map_or(Ok(progress.run_count), Err)
    }

    pub fn set_failure(&self, failure: Option<ApiError>) {
        // No commit of another tenant may wait for a checkpoint that cannot be written.
        if failure.is_some() {
            self.scope.get_tail_share().remove_all_records();
        }
        self.progress.lock().failure = failure;
    }

    /// Returns the dead fraction up to which a merge that the policy has selected reuses a row file.
    pub fn get_max_dead_file_fraction(&self, checkpoint: &mut Checkpoint) -> f64 {
        let record_count = self.head.lock_state().get_record_count();
        checkpoint.get_schedule().get_policy(record_count).max_dead_fraction
    }

    /// Builds one run from `part_ids` and uploads it as `key`; see [`merge_parts`].
    pub async fn write_run(
        self: &Arc<Self>,
        view: &View,
        part_ids: Vec<PartId>,
        key: String,
        priority: Priority,
        max_dead_file_fraction: Option<f64>,
    ) -> Result<MergeOutput> {
        let result = merge_parts(
            &self.scope,
            view,
            part_ids,
            Destination::Bucket { key, priority },
            max_dead_file_fraction,
        )
        .await;
        let merge = result.inspect_err(|_| self.start_orphan_collection())?;
        let byte_count = merge.get_written_bytes();
        self.scope.get_context().counters.written_run_bytes.fetch_add(byte_count, Relaxed);
        Ok(merge)
    }

    /// Makes `view`, with the results of `merges`, the checkpoint. Readers use them too.
    pub async fn install_merges(
        &self,
        checkpoint: &mut Checkpoint,
        view: View,
        merges: &[MergeOutput],
    ) -> Result<()> {
        let view = view.replace_parts(self.scope.get_objects(), merges)?;
        let pending_views = (checkpoint.pending_flushes.iter())
            .map(|flush| flush.view.clone().replace_parts(self.scope.get_objects(), merges))
            .collect::<Result<Vec<_>>>()?;
        self.replica.install_merges(merges).await?;
        for (flush, view) in checkpoint.pending_flushes.iter_mut().zip(pending_views) {
            flush.view = view;
        }
        checkpoint.set_view(view);
        Ok(())
    }

    /// Writes `checkpoint` and `pins` to the manifest.
    pub async fn publish_checkpoint(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        pins: BTreeMap<Position, Pin>,
    ) -> Result<()> {
        let state = self.create_manifest_state(checkpoint, &pins).await?;
        self.publish_state(checkpoint, pins, state).await
    }

    async fn publish_state(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        pins: BTreeMap<Position, Pin>,
        state: CheckpointState,
    ) -> Result<()> {
        if !self.log.is_deposed() {
            record_write();
        }
        let result = self.log.publish_checkpoint(checkpoint.get_position(), state.encode()).await;
        // The write may have won, so this epoch no longer knows what the manifest references.
        result.inspect_err(|_| {
            self.log.abandon();
            self.scope.cancel_tasks();
        })?;
        self.record_publication(checkpoint, pins, state);
        Ok(())
    }

    /// Closes admission, and returns the state after the last record without publishing it.
    pub async fn close_log(
        self: &Arc<Self>,
    ) -> Result<(PriorityGuard<Checkpoint>, CheckpointState)> {
        let position = self.log.close_admission();
        self.log.wait_confirmed(position).await?;
        let mut checkpoint = self.checkpoint.lock().await;
        // Commits are waiting for the next owner, so the builds are as parallel as they can be,
        // and include no merge.
        checkpoint.get_schedule().defer_merges();
        self.progress.lock().memtable_start_time = self.scope.get_runtime().now();
        self.flush_memtable(&mut checkpoint).await?;
        let pins = self.get_unexpired_pins();
        let state = self.create_manifest_state(&mut checkpoint, &pins).await?;
        Ok((checkpoint, state))
    }

    pub async fn create_manifest_state(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        pins: &BTreeMap<Position, Pin>,
    ) -> Result<CheckpointState> {
        let snapshot = checkpoint.encode_snapshot(&self.scope).await?;
        let history = self.advance_history(checkpoint, snapshot.clone()).await?;
        let now_ms = self.scope.get_store_time_ms();
        let pin_calls = self.get_pin_calls();
        let ended_pin_hashes =
            add_ended_pins(self.get_ended_pin_hashes(), &self.get_published_pins(), pins, now_ms);
        let pins = pins
            .iter()
            .map(|(&position, pin)| (position, pin.holders.clone(), pin.encoded_snapshot.clone()));
        let vector_history = self.head.lock_state().get_vector_history().clone();
        let field_changes =
            self.head.lock_state().get_field_changes().truncate_after(checkpoint.get_position());
        let finished_purge_position = Some(self.progress.lock().finished_purge_position);
        let sealed_time_ms = self.progress.lock().sealed_time_ms;
        let compaction_position = self.progress.lock().compaction_position;
        let needs_compaction = self.needs_compaction();
        let (query_count, query_counts) = self.head.lock_state().get_query_counts().save_counts();
        Ok(CheckpointState {
            snapshot,
            history,
            trailer: Some(StateTrailer {
                predecessors: self.list_unexpired_predecessors(),
                inherited_deadline_ms: self.get_inherited_deadline_ms(),
                age_ms: self.get_age().as_millis() as u64,
                ended_pin_hashes: ended_pin_hashes.records,
                ended_pin_times: ended_pin_hashes.times,
                pin_calls: pin_calls.unrepeatable.records,
                pin_call_times: pin_calls.unrepeatable.times,
                repeatable_pin_calls: pin_calls.repeatable,
                field_changes: Some(field_changes),
                finished_purge_position,
                sealed_time_ms,
                compaction_position,
                needs_compaction,
                uncleaned_restores: self.list_uncleaned_restores(),
                measured_usage: None,
                query_counts,
            }),
            last_write_position: checkpoint.get_view().last_write_position,
            vector_history: vector_history.truncate(checkpoint.get_position()),
            pins: pins.collect(),
            counts: RequestCounts { commit_count: checkpoint.get_view().commit_count, query_count },
        })
    }

    /// Call only after a manifest write with `checkpoint` and `pins` is known to have won.
    fn record_publication(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        pins: BTreeMap<Position, Pin>,
        state: CheckpointState,
    ) {
        if let Some(trailer) = &state.trailer {
            let mut progress = self.progress.lock();
            progress.ended_pin_hashes =
                PinRecords::new(trailer.ended_pin_hashes.clone(), trailer.ended_pin_times.clone());
            progress.finished_purge_position = trailer.finished_purge_position.unwrap_or_default();
        }
        if checkpoint.needs_collection(&self.get_published_pins(), &pins) {
            self.start_orphan_collection();
        }
        self.record_history(checkpoint, state);
        checkpoint.mark_published(self.scope.get_objects(), &pins);
        self.scope.get_context().counters.checkpoint_count.fetch_add(1, Relaxed);
        let (position, (encoded_snapshot, objects)) =
            (checkpoint.get_position(), checkpoint.get_encoding());
        let run_count = checkpoint.get_view().snapshot.get_part_statistics().len();
        let mut progress = self.progress.lock();
        (progress.pins, progress.run_count, progress.failure) = (pins, run_count, None);
        progress.published =
            FeedCheckpoint { number: progress.published.number + 1, position, encoded_snapshot };
        progress.objects = objects;
        drop(progress);
        self.head.lock_state().record_checkpoint(position);
        self.scope.get_tail_share().remove_records(position);
        *self.lag_donation.lock() = None;
    }

    /// Deletes the tenant's present orphans after a delay. A pass that is running may list too
    /// early for this request, so another one follows it.
    pub fn start_orphan_collection(self: &Arc<Self>) {
        self.progress.lock().requires_collection = true;
        self.orphan_job.start_or_repeat(self, Self::collect_orphans);
    }

    /// Starts a collection that a release may cancel. Call it when the previous epoch has ended with
    /// a release, which stores a reminder for every orphan that it knows of.
    pub fn start_optional_orphan_collection(self: &Arc<Self>) {
        self.orphan_job.start_if_idle(self, Self::collect_orphans);
    }

    /// Returns whether a collection is pending that a release must pass on.
    pub fn is_collecting_orphans(&self) -> bool {
        self.orphan_job.is_running() && self.progress.lock().requires_collection
    }
}
