//! The loop that evaluates a request without a lock, and appends its record unless it was overtaken.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{CommitRequest, Outcome, SettingKey};
use lantern_run::RequestKey;
use lantern_scheduler::{Class, run_in_class};

use super::{
    Decision, Sequencer,
    append_gate::ExclusiveGuard,
    is_small_blind_write,
    long_evaluation::{EvaluationState, report_discarded_evaluation},
    revalidation::{MAX_EXCLUSIVE_RECORD_BYTES, MIN_REVALIDATED_EVALUATION_TIME, advance_reads},
    schema_change::check_fields_kept,
    storage_quota::StorageVerdict,
};
use crate::{
    error::Result,
    evaluation::{
        MIN_SLOW_EVALUATION_TIME, PatchPlanner, ReadCache, ReadSet, evaluate_request, has_filter,
        report_checkpoint_needed,
    },
    fingerprint::{Fingerprint, compute_fingerprint},
    record::{RecordWriter, RequestOutcome},
};

impl Sequencer {
    /// Finds the record of `request_id`, or appends one: for `request`, or else an abort.
    pub(super) async fn sequence_request(
        self: &Arc<Self>,
        request_id: &str,
        request: Option<&CommitRequest>,
        drop_generation: u64,
        evaluation: Option<&EvaluationState>,
    ) -> Result<Decision> {
        let key = RequestKey::new(request_id);
        let (decision, base) = self.find_decision(request_id, &key, request).await?;
        if let Some(decision) = decision {
            return Ok(decision);
        }
        if request.is_some_and(has_filter) {
            self.append_gate.admit_transaction()?;
        }
        if let Some(evaluation) = evaluation {
            evaluation.start_evaluation(self.scope.get_runtime().now());
        }
        let (mut exclusive_guard, mut is_resumed) = (None, false);
        let (mut conflict_count, mut is_after_checkpoint) = (0, false);
        let mut cache =
            request.and_then(|request| ReadCache::new(request, self.scope.get_runtime()));
        // Of the last two evaluations of a filter with the gate open.
        let (mut duration, mut previous_duration) = (Duration::ZERO, Duration::MAX);
        loop {
            let (record, outcome, reads) = match request {
                Some(request) => {
                    let runtime = self.scope.get_runtime();
                    let start_time =
                        (conflict_count == 0 && has_filter(request)).then(|| runtime.now());
                    let mut reads = self
                        .collect_reads(request, &base, conflict_count, cache.as_deref())
                        .await?;
                    if let Some(cache) = &mut cache {
                        let get_records = |position| {
                            let state = self.head.lock_state();
                            state.get_recent_records().get_records(position, reads.position)
                        };
                        cache.advance_position(&reads, get_records).boxed().await?;
                    }
                    check_fields_kept(&reads.schema, drop_generation)?;
                    let Some((record, outcome)) = self
                        .encode_commit(
                            request,
                            &mut reads,
                            cache.as_deref_mut(),
                            is_after_checkpoint,
                        )
                        .await?
                    else {
                        drop((reads, exclusive_guard.take()));
                        self.checkpoint_head().boxed().await?;
                        is_after_checkpoint = true;
                        continue;
                    };
                    duration = start_time.map_or(Duration::ZERO, |time| runtime.now() - time);
                    let is_slow = duration >= MIN_REVALIDATED_EVALUATION_TIME;
                    if start_time.is_some() {
                        self.store_patch_sizes(request, &record).boxed().await?;
                    }
                    if let Some(evaluation) = evaluation {
                        is_resumed = evaluation.finish_evaluation().boxed().await;
                    }
                    if is_slow && matches!(outcome, RequestOutcome::Committed { .. }) {
                        exclusive_guard =
                            self.revalidate_reads(request, &record, &mut reads).boxed().await?;
                    }
                    (record, outcome, Some((request, reads)))
                }
                None => {
                    self.head.lock_state().charge_abort(self.scope.get_runtime())?;
                    let writer = RecordWriter::new(request_id, &Fingerprint::default());
                    (writer.finish(&RequestOutcome::Resolved), RequestOutcome::Resolved, None)
                }
            };
            let mut growth = None;
            if let Some((request, reads)) = &reads
                && reads.schema.get_setting(SettingKey::LogicalBytes).is_some()
                && let Some(quota) =
                    { self.find_quota_to_check(&self.head.lock_state(), request, &record) }
            {
                let class = if exclusive_guard.is_some() { Class::Log } else { Class::Commit };
                growth = self.measure_growth(record.clone(), quota, class).boxed().await?;
            }
            if let Some((request, reads)) = &reads
                && exclusive_guard.is_none()
                && !has_filter(request)
                && !is_small_blind_write(request, &reads.schema)
                && reads.rows.is_empty()
            {
                self.wait_for_memtable_space(&record).boxed().await;
            }
            let shared_guard = match exclusive_guard {
                None => Some(self.append_gate.lock_shared().await),
                Some(_) => None,
            };
            let verdict = {
                let mut state = self.head.lock_state();
                if let Some(record) = state.get_recent_records().find_request(&key) {
                    drop(state);
                    return Decision::from_log_record(record);
                }
                let conflict =
                    reads.as_ref().map(|(request, reads)| state.has_conflict(request, reads));
                let verdict = (conflict.transpose()? != Some(true)).then(|| {
                    request.map_or(StorageVerdict::Fits, |request| {
                        self.check_storage_quota(&state, request, &record, growth)
                    })
                });
                if matches!(verdict, Some(StorageVerdict::Fits)) {
                    let position = self.append_record(&mut state, record, Some(key))?;
                    return Ok(Decision { position, outcome, first_fingerprint: None });
                }
                verdict
            };
            drop((shared_guard, exclusive_guard.take()));
            if let Some(StorageVerdict::Exceeds(error)) = verdict {
                self.confirm_head(self.log.get_last_position()).boxed().await?;
                return Err(error.into());
            }
            // While the cached reads make evaluations much shorter, the gate stays open for another.
            if duration >= MIN_SLOW_EVALUATION_TIME
                && duration <= std::mem::replace(&mut previous_duration, duration) / 2
                && cache.as_ref().is_some_and(|cache| !cache.is_empty())
            {
                if let Some(evaluation) = evaluation {
                    evaluation.start_evaluation(self.scope.get_runtime().now());
                }
                continue;
            }
            if is_resumed {
                return Err(report_discarded_evaluation().into());
            }
            conflict_count += 1;
            // Any write overtakes a filter, so a second optimistic attempt would not help it.
            if conflict_count >= if request.is_some_and(has_filter) { 1 } else { 3 } {
                if !request.is_some_and(has_filter) {
                    self.append_gate.admit_transaction()?;
                }
                // Catching up may read the bucket, which is better done while the gate is open.
                self.fork_head_for_commit().boxed().await?;
                exclusive_guard = Some(self.append_gate.lock_exclusive().await);
            }
        }
    }

    /// Moves `reads` to the head and returns the closed gate, unless a later record may conflict.
    async fn revalidate_reads(
        &self,
        request: &CommitRequest,
        record: &Bytes,
        reads: &mut ReadSet<'_>,
    ) -> Result<Option<ExclusiveGuard<'_>>> {
        let get_later_records = |position| {
            let state = self.head.lock_state();
            state.get_recent_records().get_records(position, state.get_position())
        };
        let records = get_later_records(reads.position);
        if !advance_reads(request, record, reads, &records).await? {
            return Ok(None);
        }
        let guard = self.append_gate.lock_exclusive().await;
        let records = get_later_records(reads.position);
        let record_bytes: usize = records.iter().map(|(_, record)| record.len()).sum();
        let is_valid = !MAX_EXCLUSIVE_RECORD_BYTES.is_exceeded_by(record_bytes)
            && advance_reads(request, record, reads, &records).await?;
        Ok(is_valid.then_some(guard))
    }

    /// Moves every row that the head has into runs.
    async fn checkpoint_head(&self) -> Result<()> {
        self.log.wait_confirmed(self.log.get_last_position()).await?;
        let maintenance = self.maintenance.clone();
        let checkpoint = async move { maintenance.write_checkpoint().await.map(drop) };
        run_in_class(Class::Commit, self.scope.spawn_task(Class::Log, checkpoint)).await
    }

    /// Returns `None` if `request` has to be evaluated again after a checkpoint.
    async fn encode_commit(
        &self,
        request: &CommitRequest,
        reads: &mut ReadSet<'_>,
        cache: Option<&mut ReadCache>,
        is_after_checkpoint: bool,
    ) -> Result<Option<(Bytes, RequestOutcome)>> {
        let fingerprint =
            compute_fingerprint(request, |name| reads.schema.vectors.contains_key(name));
        let mut writer = RecordWriter::new(&request.request_id, &fingerprint);
        if reads.schema.get_retention_ms() > 0 {
            writer.enable_resolutions(&request.preconditions);
        }
        let planner = PatchPlanner::new(self.scope.get_options(), is_after_checkpoint);
        let outcome = match evaluate_request(request, planner, reads, &mut writer, cache).await {
            Ok(affected) => RequestOutcome::Committed { epoch: self.log.get_epoch(), affected },
            Err(error) if error.outcome == Outcome::Aborted => RequestOutcome::Aborted(error),
            Err(error) if !is_after_checkpoint && error == report_checkpoint_needed() => {
                return Ok(None);
            }
            Err(error) => return Err(error.into()),
        };
        Ok(Some((writer.finish(&outcome), outcome)))
    }
}
