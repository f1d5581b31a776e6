//! Decides when a tenant checkpoints and merges, and runs background merges and full compaction.
//!
//! A merge of runs reads the checkpoint's snapshot, not the applied one. Its result is then valid
//! at the checkpoint position, so it can be published at once, and at every later position.

mod field_sizes;
mod indexing;
mod query_counts;
mod release;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_api::{ApiError, Gate, Position, SettingKey};
use lantern_bucket::Priority;
use lantern_log::TenantLog;
use lantern_run::needs_request_run;
use lantern_scheduler::{Class, PriorityGuard};
use lantern_snapshot::{KeyLookups, PartId, PartStatistics, ReplayKind};
use parking_lot::Mutex;

use crate::{
    TenantError,
    checkpoint::Checkpoint,
    checkpointer::{Checkpointer, FlushKind},
    error::{Result, verify_corruption},
    head::Head,
    job::Job,
    merges::{MergeSize, PendingMerges},
    object_keys::create_object_key,
    policy::RunSize,
    replay_cost::KeyDownloadEstimate,
    replica::Replica,
    scope::TenantScope,
    view::View,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Keeps the compaction after a restore out of a takeover, and lets successive restores share it.
pub(crate) const PENDING_COMPACTION_DELAY: Duration = Duration::from_secs(30);

pub(crate) struct Maintenance {
    scope: Arc<TenantScope>,
    log: TenantLog,
    head: Arc<Head>,
    replica: Arc<Replica>,
    checkpointer: Arc<Checkpointer>,
    checkpoint_job: Job,
    word_section_job: Job,
    vector_gap_job: Job,
    apply_job: Job,
    query_count_job: Job,
    compaction_job: Job,
    /// Those of the last checkpoint that [`Self::publish_checkpoint`] has written.
    covered_key_lookups: Mutex<KeyLookups>,
    /// Shared by each background merge; exclusive for whoever needs that none is running. It is
    /// taken before the checkpoint's lock.
    merge_gate: Arc<tokio::sync::RwLock<()>>,
    pending_merges: PendingMerges,
    /// Held during a compaction. It has the position and the end time of the last one.
    last_compaction: tokio::sync::Mutex<(Position, Duration)>,
    /// Replaces `max_memtable_bytes` while one large record keeps the memtable above that. Else 0.
    raised_backlog_limit: Mutex<u64>,
}

impl Maintenance {
    pub fn new(
        scope: Arc<TenantScope>,
        log: TenantLog,
        head: Arc<Head>,
        replica: Arc<Replica>,
        checkpointer: Arc<Checkpointer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            checkpoint_job: Job::new("Checkpoint", &scope),
            apply_job: Job::new("Apply", &scope),
            query_count_job: Job::new("Checkpoint", &scope),
            compaction_job: Job::new("Compaction", &scope),
            covered_key_lookups: Mutex::default(),
            word_section_job: Job::new("Indexing", &scope),
            vector_gap_job: Job::new("Indexing", &scope),
            scope,
            log,
            head,
            replica,
            checkpointer,
            merge_gate: Arc::default(),
            pending_merges: PendingMerges::default(),
            last_compaction: Default::default(),
            raised_backlog_limit: Mutex::default(),
        })
    }

    /// Records that a record has raised the backlog from `previous_bytes` to `backlog_bytes`. If that
    /// record is most of a full memtable, no checkpoint lags yet, so the limit is a quarter higher.
    pub fn record_backlog_growth(&self, previous_bytes: u64, backlog_bytes: u64) {
        let max_bytes = self.scope.get_options().max_memtable_bytes;
        if previous_bytes <= max_bytes {
            let is_large = backlog_bytes.saturating_sub(previous_bytes) > max_bytes / 2;
            *self.raised_backlog_limit.lock() =
                if is_large { max_bytes + max_bytes / 4 } else { 0 };
        }
    }

    /// Fails if checkpoints lag too far to accept another record.
    pub fn check_backlog(self: &Arc<Self>, memtable_bytes: u64) -> Result<()> {
        let options = self.scope.get_options();
        let error = match self.checkpointer.get_run_count() {
            Err(failure) => failure,
            Ok(run_count)
                if memtable_bytes > options.max_memtable_bytes
                    && memtable_bytes > *self.raised_backlog_limit.lock() =>
            {
                self.start_checkpoint();
                let message = format!(
                    "checkpoints lag: {memtable_bytes} bytes await one (limit {}), and the tenant \
                     has {run_count} runs",
                    options.max_memtable_bytes
                );
                ApiError::overloaded(Gate::Checkpoints, message)
            }
            Ok(_) => return Ok(()),
        };
        Err(if self.log.is_deposed() { TenantError::NotOwner } else { error.into() })
    }

    /// Returns false while a damaged run keeps checkpoints from finishing.
    pub fn can_checkpoint(&self) -> bool {
        self.checkpointer.get_run_count().is_ok()
    }

    pub fn estimate_key_download(&self) -> KeyDownloadEstimate {
        if self.head.lock_state().get_memtable_bytes() == 0 {
            return KeyDownloadEstimate::default();
        }
        let start = *self.covered_key_lookups.lock();
        let snapshot = self.replica.get_view().snapshot;
        let row_count = self.head.lock_state().get_max_row_count_after(snapshot.get_position());
        // Commits wait for the exact replay near a storage quota.
        let quota = snapshot.get_schema().get_setting(SettingKey::LogicalBytes);
        let needs_exact_replay =
            quota.is_some_and(|quota| snapshot.get_max_logical_bytes() > quota / 2);
        let kind = if needs_exact_replay { ReplayKind::Exact } else { ReplayKind::Provisional };
        KeyDownloadEstimate {
            applied_bytes: snapshot.estimate_key_download_bytes(kind, start, 0),
            max_bytes: snapshot.estimate_key_download_bytes(kind, start, row_count),
        }
    }

    /// Applies the confirmed records in the background, unless a checkpoint is running.
    pub fn start_apply(self: &Arc<Self>) {
        if !self.checkpoint_job.is_running() {
            self.apply_job.start_if_idle(self, |maintenance| async move {
                // The checkpoint reports the error, and retries with a backoff.
                if maintenance.replica.apply_confirmed().await.is_err() {
                    maintenance.start_checkpoint();
                }
                Ok(())
            });
        }
    }

    /// Starts a checkpoint that is retried until it succeeds, unless one is running.
    pub fn start_checkpoint(self: &Arc<Self>) {
        self.checkpoint_job.start_if_idle(self, Self::write_checkpoint_with_retries);
    }

    /// Like [`Self::start_checkpoint`], for a commit that waits for space in the memtable.
    pub fn report_full_memtable(self: &Arc<Self>) {
        self.start_checkpoint();
        self.checkpointer.donate_commit_class();
        self.checkpointer.report_full_memtable();
    }

    /// See [`Checkpointer::donate_commit_class`].
    pub fn donate_commit_class(&self) {
        self.checkpointer.donate_commit_class();
    }

    async fn write_checkpoint_with_retries(self: Arc<Self>) -> Result<()> {
        self.wait_for_run_count().await;
        // A large record that filled the memtable must be part of this checkpoint.
        self.log.wait_confirmed(self.log.get_last_position()).await?;
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let result = self.advance_checkpoint(FlushKind::Background).await;
            let result = result.map(|checkpoint| !checkpoint.pending_flushes.is_empty());
            match verify_corruption(&self.log, result).await {
                Ok(true) => {
                    retry_delay = MIN_RETRY_DELAY;
                    self.wait_for_run_count().await;
                    continue;
                }
                result @ (Ok(false) | Err(TenantError::NotOwner)) => return result.map(drop),
                Err(error) => {
                    self.scope.report_failure("Checkpoint", &error);
                    self.checkpointer.set_failure(error.get_unreadable_data_error().cloned());
                }
            }
            tokio::time::sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// Waits for a short merge if the tenant has too many runs.
    async fn wait_for_run_count(&self) {
        let parts = self.replica.get_view().snapshot.get_part_statistics();
        let options = self.scope.get_options();
        if options.compaction.count_tierable_runs(&parts) > options.max_run_count {
            self.pending_merges.wait_for_short_merge().await;
        }
    }

    /// Publishes a checkpoint of every confirmed record, and returns its position.
    pub async fn write_checkpoint(self: &Arc<Self>) -> Result<Position> {
        Ok(self.advance_checkpoint(FlushKind::Requested).await?.get_position())
    }

    /// Publishes and returns a checkpoint.
    async fn advance_checkpoint(
        self: &Arc<Self>,
        kind: FlushKind,
    ) -> Result<PriorityGuard<Checkpoint>> {
        let mut step_start_time = self.scope.get_runtime().now();
        let mut finish_step = || {
            let start_time =
                std::mem::replace(&mut step_start_time, self.scope.get_runtime().now());
            step_start_time.saturating_sub(start_time).as_millis() as u64
        };
        let mut checkpoint = self.checkpointer.flush_unlocked(kind).await?;
        if !checkpoint.is_published() {
            let build_ms = finish_step();
            checkpoint.encode_snapshot(&self.scope).await?;
            let marks_ms = finish_step();
            self.publish_checkpoint(&mut checkpoint).await?;
            let (tenant, position) = (self.log.get_tenant(), checkpoint.get_position());
            let manifest_ms = finish_step();
            let run_count = checkpoint.get_view().snapshot.get_part_statistics().len();
            tracing::debug!(%tenant, %position, run_count, build_ms, marks_ms, manifest_ms, "checkpoint");
        }
        self.start_merges(&mut checkpoint);
        Ok(checkpoint)
    }

    /// Starts the background merges that are due.
    fn start_merges(self: &Arc<Self>, checkpoint: &mut Checkpoint) {
        while self.pending_merges.get_count() < self.scope.get_options().max_merge_count {
            let parts = checkpoint.get_view().snapshot.get_part_statistics();
            let Some(part_ids) =
                checkpoint.get_schedule().select_background_runs(&parts, self.get_record_count())
            else {
                return;
            };
            if self.must_wait_for_link(&parts, &part_ids) {
                return;
            }
            let (Ok(gate_guard), Ok(reservation)) = (
                self.merge_gate.clone().try_read_owned(),
                checkpoint.get_view().reserve_parts(&part_ids),
            ) else {
                return;
            };
            let size = MergeSize::estimate(&self.scope, checkpoint.get_view(), &part_ids);
            let merge = self.pending_merges.add_merge(&self.scope, size);
            let inputs = checkpoint.get_view().snapshot.select_runs(&part_ids);
            let maintenance = self.clone();
            self.scope.spawn_task(Class::Log, async move {
                let permit = merge.acquire_permit(inputs).await;
                // The newest view saves copying the rows that died while the merge waited.
                let mut checkpoint = maintenance.checkpointer.lock_checkpoint().await;
                let view = checkpoint.get_view().clone();
                let max_dead_file_fraction =
                    Some(maintenance.checkpointer.get_max_dead_file_fraction(&mut checkpoint));
                drop(checkpoint);
                let result =
                    maintenance.merge_runs(view, part_ids.clone(), max_dead_file_fraction).await;
                drop(permit);
                let result = verify_corruption(&maintenance.log, result).await;
                let mut checkpoint = maintenance.checkpointer.lock_checkpoint().await;
                drop((merge, reservation, gate_guard));
                match result {
                    Ok(_) => maintenance.start_merges(&mut checkpoint),
                    // The next checkpoint starts the merge again, unless its inputs are corrupt.
                    Err(error) => {
                        maintenance.scope.report_failure("Merge", &error);
                        if error.get_unreadable_data_error().is_some() {
                            checkpoint.get_schedule().exclude_parts(part_ids);
                        }
                    }
                }
                Ok(())
            });
        }
    }

    /// A long merge would take as much of a saturated link as a checkpoint, for which commits would then
    /// wait. So it is left to a later checkpoint, unless the tenant has many runs.
    fn must_wait_for_link(&self, parts: &[PartStatistics], part_ids: &[PartId]) -> bool {
        let inputs = parts.iter().filter(|part| part_ids.contains(&part.id));
        let byte_count: u64 = inputs.map(|part| part.summary.byte_count).sum();
        byte_count > self.scope.get_tail_share().get_short_tail_bytes()
            && parts.len() < self.scope.get_options().max_run_count / 2
            && self.scope.get_context().store.cache.get_bucket().is_link_saturated()
    }

    /// Merges the reserved runs `part_ids` of a checkpoint's `view`, and installs the result.
    async fn merge_runs(
        self: &Arc<Self>,
        view: View,
        part_ids: Vec<PartId>,
        max_dead_file_fraction: Option<f64>,
    ) -> Result<()> {
        let key = create_object_key(&self.scope);
        // This keeps the orphan collection away from the output.
        let _output = self.scope.get_objects().hold_objects([&key]);
        let merges = [self
            .checkpointer
            .write_run(&view, part_ids, key, Priority::Background, max_dead_file_fraction)
            .await?];
        drop(view);
        self.checkpointer.measure_merge_output(&merges[0]).await;
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        // This reads only the rows that were patched meanwhile.
        self.checkpointer.measure_merge_output(&merges[0]).await;
        let view = checkpoint.get_view().clone();
        self.checkpointer.install_merges(&mut checkpoint, view, &merges).await?;
        drop(merges);
        self.scope.get_context().counters.merge_count.fetch_add(1, Relaxed);
        // A tenant this busy is about to checkpoint, which a manifest write here would only delay.
        let memtable_bytes = self.head.lock_state().get_memtable_bytes();
        if memtable_bytes < self.scope.get_options().checkpoint_bytes / 4 {
            self.publish_checkpoint(&mut checkpoint).await?;
        }
        Ok(())
    }

    /// Rewrites all runs and confirmed records without their dead data, and returns the position.
    /// Concurrent calls share a compaction that covers the records which preceded them.
    pub async fn compact(self: &Arc<Self>) -> Result<Position> {
        let runtime = self.scope.get_runtime();
        let (min_position, start_time) = (self.log.get_confirmed_position(), runtime.now());
        let (position, end_time) = &mut *self.last_compaction.lock().await;
        if *position >= min_position && *end_time > start_time {
            self.log.take_barrier().await?;
        } else {
            (*position, *end_time) = (self.rewrite_runs().await?, runtime.now());
        }
        Ok(*position)
    }

    /// Repeats the compaction that a restore has undone, if any. Only corruption ends its retries.
    pub fn start_pending_compaction(self: &Arc<Self>) {
        if self.checkpointer.needs_compaction() {
            self.compaction_job.start_if_idle(self, Self::run_pending_compaction);
        }
    }

    pub fn has_pending_compaction(&self) -> bool {
        self.compaction_job.is_running()
    }

    async fn run_pending_compaction(self: Arc<Self>) -> Result<()> {
        self.checkpointer.wait_unless_overdue(PENDING_COMPACTION_DELAY).await;
        loop {
            if !self.checkpointer.needs_compaction() {
                return Ok(());
            }
            match verify_corruption(&self.log, self.compact().await).await {
                Err(error @ TenantError::Api(_)) if error.get_unreadable_data_error().is_none() => {
                    self.scope.report_failure("Compaction", &error);
                    tokio::time::sleep(PENDING_COMPACTION_DELAY).await;
                }
                result => return result.map(drop),
            }
        }
    }

    async fn rewrite_runs(self: &Arc<Self>) -> Result<Position> {
        let gate_guard = self.merge_gate.write().await;
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        self.checkpointer.flush_memtable(&mut checkpoint).await?;
        self.checkpointer.record_compaction(checkpoint.get_position(), false);
        // Publishing resolves edge deletions, which makes the statistics exact.
        self.publish_checkpoint(&mut checkpoint).await?;
        let view = checkpoint.get_view().clone();
        let (position, parts) = (view.get_position(), view.snapshot.get_part_statistics());
        let cutoff_ms = self.scope.get_context().get_request_cutoff_ms();
        let sizes: Vec<RunSize> =
            parts.iter().map(|part| RunSize::estimate(part, cutoff_ms)).collect();
        let policy = checkpoint.get_schedule().get_policy(self.get_record_count());
        let mut groups = policy.group_for_compaction(&sizes);
        let is_clean = |index: usize| {
            // The estimate adds only the expired request ids, which hold no data.
            !parts[index].has_removed_data()
                && !parts[index].has_old_format
                && sizes[index].dead_bytes == 0
        };
        groups.retain(|indexes| match indexes[..] {
            [index] => !is_clean(index),
            [first, second]
                if sizes[first].has_only_requests != sizes[second].has_only_requests =>
            {
                let request_bytes =
                    sizes[first].live_request_bytes + sizes[second].live_request_bytes;
                let data_bytes =
                    sizes[first].get_live_data_bytes() + sizes[second].get_live_data_bytes();
                !(is_clean(first)
                    && is_clean(second)
                    && needs_request_run(request_bytes, data_bytes))
            }
            _ => true,
        });
        if !groups.is_empty() {
            let list_part_ids =
                |indexes: &[usize]| Vec::from_iter(indexes.iter().map(|&index| parts[index].id));
            let _reservation = view.reserve_parts(&list_part_ids(&groups.concat()))?;
            // Checkpoints and merges of newer runs go on meanwhile.
            let _gate_guard = gate_guard.downgrade();
            drop((view, checkpoint));
            for indexes in groups {
                // The newest view does not keep the inputs of the earlier groups in the bucket.
                let view = self.checkpointer.lock_checkpoint().await.get_view().clone();
                self.merge_runs(view, list_part_ids(&indexes), None).await?;
            }
            let mut checkpoint = self.checkpointer.lock_checkpoint().await;
            self.checkpointer.record_compaction(checkpoint.get_position(), true);
            // A successor must know that the checkpoints from during the compaction have its inputs.
            if !checkpoint.is_published() || checkpoint.get_position() != position {
                self.publish_checkpoint(&mut checkpoint).await?;
            }
        } else {
            self.checkpointer.record_compaction(position, true);
        }
        self.checkpointer.start_orphan_collection();
        Ok(position)
    }

    /// Starts the merges that the previous owner has left, and the task that cleans the tenant once
    /// in each period without records.
    pub fn start_merging(self: &Arc<Self>) {
        // The jitter spreads the merges of tenants whose traffic ends at the same time.
        let factor = 1.0 + self.scope.get_runtime().random_fraction() / 4.0;
        let interval = self.scope.get_options().settle_delay.mul_f64(factor);
        let maintenance = self.clone();
        self.scope.spawn_task::<()>(Class::Log, async move {
            maintenance.start_merges(&mut *maintenance.checkpointer.lock_checkpoint().await);
            let mut previous_count = maintenance.get_record_count();
            let mut cleaned_count = None;
            loop {
                tokio::time::sleep(interval).await;
                let record_count = maintenance.get_record_count();
                if record_count == previous_count && cleaned_count != Some(record_count) {
                    // A failure is not retried: cleaning only saves space, and may fail for ever.
                    let result = maintenance.clean_idle_tenant(record_count).await;
                    let result = verify_corruption(&maintenance.log, result).await;
                    if let Err(error) = result {
                        maintenance.scope.report_failure("Cleaning", &error);
                    }
                    cleaned_count = Some(record_count);
                }
                previous_count = record_count;
            }
        });
    }

    /// Starts the merges that are due for a tenant that is idle at `record_count`, and writes
    /// nothing if there are none.
    async fn clean_idle_tenant(self: &Arc<Self>, record_count: u64) -> Result<()> {
        let view = self.replica.apply_confirmed().await?;
        let measure = async move { Ok(view.snapshot.measure_dead_fractions().await?) };
        let result = self.scope.spawn_task(Class::Merge, measure).abort_on_drop().await;
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        // After a failure, the estimates select the merges, which report a damaged run.
        checkpoint.get_schedule().mark_idle(record_count, result.unwrap_or_default());
        let parts = self.replica.apply_confirmed().await?.snapshot.get_part_statistics();
        if !checkpoint.get_schedule().select_inline_runs(&parts, record_count, u64::MAX).is_empty()
        {
            drop(checkpoint);
            self.write_checkpoint().await?;
        }
        Ok(())
    }

    async fn publish_checkpoint(&self, checkpoint: &mut Checkpoint) -> Result<()> {
        self.checkpointer
            .publish_checkpoint(checkpoint, self.checkpointer.get_unexpired_pins())
            .await?;
        *self.covered_key_lookups.lock() = checkpoint.get_view().snapshot.get_key_lookups();
        Ok(())
    }

    /// Returns the number of merges and checkpoints in progress.
    pub fn count_builds(&self) -> usize {
        self.pending_merges.get_count() + usize::from(self.checkpoint_job.is_running())
    }

    fn get_record_count(&self) -> u64 {
        self.head.lock_state().get_record_count()
    }
}
