//! Gives each request id exactly one record.
//!
//! A request is evaluated optimistically, with no lock held. Then, under the head's lock, the
//! sequencer checks that the id is still new and that nothing the evaluation read has been written
//! since, and appends. A request that keeps losing this race closes the append gate for one
//! evaluation. Concurrent duplicates need no reservation: only the first passes the check.

mod append_gate;
mod backpressure;
mod copy_requests;
mod indexing;
mod load_commits;
mod load_fence;
mod long_evaluation;
mod quota_copy;
mod reserved_ids;
mod revalidation;
mod schema_change;
mod settings;
mod storage_quota;

use std::{
    borrow::Borrow,
    collections::BTreeMap,
    sync::{Arc, Weak, atomic::AtomicBool},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{
    ApiError, CommitRequest, CommitResponse, ErrorCode, Outcome, Position, RequestStatus,
    SettingKey,
};
use lantern_log::{LogError, TenantLog};
use lantern_run::{RequestKey, RequestRecord, TenantSchema};
use lantern_scheduler::{Class, TaskSize};
use lantern_snapshot::Snapshot;
use lantern_threshold::Threshold;

use self::append_gate::{AppendGate, ExclusiveGuard};
use self::indexing::Indexing;
use self::load_commits::{Holds, TENANT_HOLD_DIVISOR};
pub(crate) use self::load_commits::{NODE_HOLD_DIVISOR, create_hold_budget};
use self::load_fence::{LoadFence, QueueEntry};
use self::long_evaluation::{CommitTask, EvaluationState, report_discarded_evaluation};
use self::revalidation::{
    MAX_EXCLUSIVE_RECORD_BYTES, MIN_REVALIDATED_EVALUATION_TIME, advance_reads,
};
use self::schema_change::check_fields_kept;
use self::storage_quota::{SizeBound, StorageVerdict};
use crate::{
    error::{Result, report_unknown_outcome, verify_corruption},
    evaluation::{
        MIN_SLOW_EVALUATION_TIME, PatchPlanner, ReadCache, ReadSet, collect_read_ids,
        collect_vector_fields, evaluate_request, has_filter, prefetch_filtered_rows,
        report_checkpoint_needed,
    },
    fingerprint::{Fingerprint, compute_fingerprint},
    head::{Head, HeadState},
    job::Job,
    maintenance::Maintenance,
    memory::measure_record,
    recent::RetentionGuard,
    record::{
        RecordWriter, RequestOutcome, add_time_range, complete_error, decode_record,
        report_corrupt_record, wrap_extended_schema,
    },
    replica::Replica,
    scope::TenantScope,
    view::View,
};

/// A request with more operations and preconditions leaves the I/O pool, whose polls must be short.
const MAX_INLINE_OPERATION_COUNT: Threshold = Threshold::new(64, 1..=8);

/// The check of a dotted text path may visit the whole request, so it counts as this many operations.
const OPERATIONS_PER_TEXT_PATH: usize = 4;

/// The record of a request id. It may be unconfirmed.
struct Decision {
    position: Position,
    outcome: RequestOutcome,
    /// The fingerprint in the record, if an earlier attempt wrote it.
    first_fingerprint: Option<Fingerprint>,
}

impl Decision {
    fn from_request_record(record: RequestRecord) -> Result<Self> {
        let outcome = RequestOutcome::decode(&record.outcome)
            .map_err(|cause| report_corrupt_record(record.position, cause))?;
        Ok(Self { position: record.position, outcome, first_fingerprint: Some(record.fingerprint) })
    }

    fn from_log_record((position, record): (Position, Bytes)) -> Result<Self> {
        let request = decode_record(position, &record)?.request;
        Self::from_request_record(request.expect("only request records have a request key"))
    }

    fn get_status(&self) -> RequestStatus {
        match self.outcome {
            RequestOutcome::Committed { .. } => {
                RequestStatus::Committed { position: self.position }
            }
            _ => RequestStatus::Aborted,
        }
    }
}

/// The applied snapshot and the head's schema at one moment.
struct Base {
    view: View,
    schema: Arc<TenantSchema>,
    _guard: RetentionGuard,
}

/// Returns whether the evaluation of `request` is short whatever the tenant stores.
fn is_small_blind_write(request: &CommitRequest, schema: &TenantSchema) -> bool {
    let path_count = schema.text.keys().filter(|path| path.contains('.')).count();
    !MAX_INLINE_OPERATION_COUNT.is_exceeded_by(
        request.operations.len()
            + request.preconditions.len()
            + OPERATIONS_PER_TEXT_PATH * path_count,
    ) && !has_filter(request)
        && collect_read_ids(request).is_empty()
}

/// Fails if the request `id`, which `snapshot` lacks, may have been dropped from it.
pub(crate) fn check_request_horizon(snapshot: &Snapshot, id: &str, key: &RequestKey) -> Result<()> {
    if let (Some(timestamp_ms), Some(horizon_ms)) =
        (key.get_timestamp_ms(), snapshot.get_request_horizon_ms())
        && timestamp_ms <= horizon_ms
    {
        let message = format!(
            "request_id {id:?} has the timestamp {timestamp_ms} ms, and outcomes up to \
             {horizon_ms} ms are no longer kept"
        );
        return Err(ApiError::new(ErrorCode::RequestExpired, message).into());
    }
    Ok(())
}

/// A commit that has a record, and its reply, which must not be sent before that is confirmed.
pub struct SequencedCommit {
    position: Position,
    is_replay: bool,
    reply: Result<CommitResponse, ApiError>,
}

pub(crate) struct Sequencer {
    scope: Arc<TenantScope>,
    log: TenantLog,
    head: Arc<Head>,
    replica: Arc<Replica>,
    maintenance: Arc<Maintenance>,
    apply_job: Job,
    indexing: Indexing,
    /// Shared by each append; exclusive for a transaction that must not be overtaken.
    append_gate: AppendGate,
    size_bound: parking_lot::Mutex<SizeBound>,
    measurement_job: Job,
    /// Whether there may be bulk patches that no run of `measurement_job` has covered.
    has_new_patches: AtomicBool,
    load_fence: LoadFence,
    holds: parking_lot::Mutex<Holds>,
    /// One for each byte of the commits in `holds` that the tenant may have.
    held_byte_permits: Arc<tokio::sync::Semaphore>,
    detached_tasks: parking_lot::Mutex<Vec<CommitTask>>,
    /// By request id, the lock that each attempt of a commit with a filter holds.
    attempt_locks: parking_lot::Mutex<BTreeMap<String, Weak<tokio::sync::Mutex<()>>>>,
}

impl Sequencer {
    pub fn new(
        scope: Arc<TenantScope>,
        log: TenantLog,
        head: Arc<Head>,
        replica: Arc<Replica>,
        maintenance: Arc<Maintenance>,
    ) -> Arc<Self> {
        let apply_job = Job::new("Apply", &scope);
        let append_gate = AppendGate::new(scope.get_runtime().clone());
        Arc::new(Self {
            indexing: Indexing::new(&scope),
            measurement_job: Job::new("FieldSizes", &scope),
            has_new_patches: true.into(),
            held_byte_permits: create_hold_budget(scope.get_options(), TENANT_HOLD_DIVISOR),
            load_fence: LoadFence::new(log.get_epoch()),
            scope,
            log,
            head,
            replica,
            maintenance,
            apply_job,
            append_gate,
            size_bound: SizeBound::UNKNOWN.into(),
            holds: Default::default(),
            detached_tasks: Default::default(),
            attempt_locks: Default::default(),
        })
    }

    pub fn issue_load_ticket(&self) -> String {
        self.load_fence.issue_ticket().to_string()
    }

    pub async fn sequence_commit(
        self: &Arc<Self>,
        request: CommitRequest,
        drop_generation: u64,
        body: &[u8],
    ) -> Result<SequencedCommit> {
        if request.load_ticket.is_some() {
            return self.sequence_load_commit(request, drop_generation, body).boxed().await;
        }
        self.dispatch_commit(request, drop_generation, None).await
    }

    /// Decides `request` inline or in a task, and keeps `queue_entry` for as long as that may append.
    async fn dispatch_commit(
        self: &Arc<Self>,
        request: impl Borrow<CommitRequest> + Into<Arc<CommitRequest>>,
        drop_generation: u64,
        queue_entry: Option<QueueEntry>,
    ) -> Result<SequencedCommit> {
        let schema = self.head.lock_state().get_schema().clone();
        let result = if is_small_blind_write(request.borrow(), &schema) {
            self.decide_commit(request.borrow(), drop_generation, None).await
        } else if has_filter(request.borrow()) {
            self.sequence_filtered_commit(request.into(), drop_generation, queue_entry)
                .boxed()
                .await
        } else {
            self.scope.admit_task(Class::Commit, TaskSize::Unbounded)?;
            let (sequencer, request) = (self.clone(), request.into());
            let decide = async move {
                let _queue_entry = queue_entry;
                sequencer.decide_commit(&request, drop_generation, None).await
            };
            self.scope.spawn_request_task(Class::Commit, TaskSize::Unbounded, decide).await
        };
        verify_corruption(&self.log, result).await
    }

    pub async fn confirm_commit(&self, commit: SequencedCommit) -> Result<CommitResponse> {
        self.confirm_record(commit.position, commit.is_replay)
            .await
            .map_err(report_unknown_outcome)?;
        Ok(commit.reply?)
    }

    /// Waits until the record at `position` may be reported. A replay proves nothing about who owns
    /// the tenant now, and a successor may have deleted it, so that also takes a read barrier.
    async fn confirm_record(&self, position: Position, is_replay: bool) -> Result<(), LogError> {
        let barrier = is_replay.then(|| Box::pin(self.log.take_barrier()));
        self.log.wait_confirmed(position).await?;
        match barrier {
            Some(barrier) => barrier.await,
            None => Ok(()),
        }
    }

    async fn decide_commit(
        self: &Arc<Self>,
        request: &CommitRequest,
        drop_generation: u64,
        evaluation: Option<&EvaluationState>,
    ) -> Result<SequencedCommit> {
        let request_id = &request.request_id;
        let decision =
            self.sequence_request(request_id, Some(request), drop_generation, evaluation).await?;
        Ok(self.create_reply(request, decision))
    }

    fn create_reply(&self, request: &CommitRequest, decision: Decision) -> SequencedCommit {
        let request_id = &request.request_id;
        let (position, status) = (decision.position, decision.get_status());
        let is_reused = decision.first_fingerprint.is_some_and(|first_fingerprint| {
            let history = self.head.lock_state().get_vector_history().clone();
            !history.is_retry(request, position, first_fingerprint)
        });
        let is_replay = decision.first_fingerprint.is_some();
        let reply = match decision.outcome {
            RequestOutcome::Resolved => {
                let message = format!("request_id {request_id:?} was aborted by resolve");
                Err(ApiError::new(ErrorCode::RequestAborted, message))
            }
            _ if is_reused => {
                let message = format!("request_id {request_id:?} was used with other content");
                Err(ApiError::new(ErrorCode::RequestIdReused, message)
                    .with_detail("first", serde_json::json!(status)))
            }
            RequestOutcome::Aborted(error) if is_replay => {
                let schema = self.head.lock_state().get_schema().clone();
                Err(complete_error(error, request, &schema))
            }
            RequestOutcome::Aborted(error) => Err(error),
            RequestOutcome::Committed { epoch, affected } => {
                Ok(CommitResponse { position, epoch, replayed: is_replay, affected })
            }
        };
        SequencedCommit { position, is_replay, reply }
    }

    pub async fn resolve(self: &Arc<Self>, request_id: &str) -> Result<RequestStatus> {
        let result = self.sequence_request(request_id, None, u64::MAX, None).await;
        let decision = verify_corruption(&self.log, result).await?;
        let is_replay = decision.first_fingerprint.is_some();
        self.confirm_record(decision.position, is_replay).await.map_err(report_unknown_outcome)?;
        self.check_copy_marker(request_id, Some(&decision)).await?;
        Ok(decision.get_status())
    }

    pub async fn get_request(&self, request_id: &str) -> Result<RequestStatus> {
        let barrier = self.log.take_barrier();
        let decision = self.look_up_id(request_id).await?;
        self.check_copy_marker(request_id, decision.as_ref()).await?;
        let Some(decision) = decision else {
            barrier.await?;
            return Ok(RequestStatus::NotSeen);
        };
        self.log.wait_confirmed(decision.position).await?;
        barrier.await?;
        Ok(decision.get_status())
    }

    /// Returns the record of the request `id`, which may be unconfirmed.
    async fn look_up_id(&self, id: &str) -> Result<Option<Decision>> {
        let result = self.find_decision(id, &RequestKey::new(id), None).await;
        Ok(verify_corruption(&self.log, result).await?.0)
    }

    /// Looks a request id up in every record. If it is new, the base keeps all later records.
    async fn find_decision(
        &self,
        id: &str,
        key: &RequestKey,
        request: Option<&CommitRequest>,
    ) -> Result<(Option<Decision>, Base)> {
        self.head.wait_for_download(|state| state.find_blocking_download(id, request)).await?;
        let (record, base) = {
            let state = self.head.lock_state();
            let (recent, schema) = (state.get_recent_records(), state.get_schema().clone());
            // The replica reports a position after it has applied it, so the guard covers the view.
            let base =
                Base { view: self.replica.get_view(), schema, _guard: recent.create_guard() };
            (recent.find_request(key), base)
        };
        if let Some(record) = record {
            return Ok((Some(Decision::from_log_record(record)?), base));
        }
        let snapshot = &base.view.snapshot;
        if snapshot.may_contain_request(key)
            && let Some(record) = snapshot.find_request(id).boxed().await?
        {
            return Ok((Some(Decision::from_request_record(record)?), base));
        }
        check_request_horizon(snapshot, id, key)?;
        Ok((None, base))
    }

    /// Finds the record of `request_id`, or appends one: for `request`, or else an abort.
    async fn sequence_request(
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
                    let mut reads = self.collect_reads(request, &base, conflict_count).await?;
                    if let Some(cache) = &mut cache {
                        let get_records = |position| {
                            let state = self.head.lock_state();
                            state.get_recent_records().get_records(position, reads.position)
                        };
                        cache.advance_position(request, &reads, get_records).boxed().await?;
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
        self.scope.spawn_task(Class::Log, checkpoint).await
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

    /// Reads what `request` depends on, as of the head. The caller holds `base` until it appends.
    async fn collect_reads<'a>(
        self: &Arc<Self>,
        request: &'a CommitRequest,
        base: &Base,
        conflict_count: u32,
    ) -> Result<ReadSet<'a>> {
        if conflict_count == 0 && has_filter(request) {
            prefetch_filtered_rows(request, &base.view.snapshot).boxed().await;
        }
        let ids = collect_read_ids(request);
        if conflict_count == 0
            && ids.is_empty()
            && request.preconditions.is_empty()
            && !has_filter(request)
        {
            // A blind write depends only on the schema.
            let (position, schema) = (base.view.get_position(), base.schema.clone());
            let rows = Default::default();
            return Ok(ReadSet {
                position,
                schema,
                last_write_position: position,
                rows,
                view: None,
            });
        }
        self.read_rows(ids, has_filter(request), &base.view.snapshot).boxed().await
    }

    /// Reads the rows `ids` from `snapshot`, whose later records are guarded, and from those.
    async fn read_rows<'a>(
        self: &Arc<Self>,
        ids: Vec<&'a str>,
        needs_snapshot: bool,
        snapshot: &Snapshot,
    ) -> Result<ReadSet<'a>> {
        if !needs_snapshot {
            let rows = match ids.is_empty() {
                true => Vec::new(),
                false => {
                    snapshot.get_rows(&ids, &collect_vector_fields(snapshot.get_schema())).await?
                }
            };
            let mut state = self.head.lock_state();
            if ids.is_empty() || state.can_refresh_rows(snapshot.get_position())? {
                return state.refresh_rows(ids.into_iter().zip(rows), snapshot.get_position());
            }
        }
        let (view, schema) = self.fork_head_for_commit().await?;
        let rows = view.snapshot.get_rows(&ids, &collect_vector_fields(&schema)).await?;
        Ok(ReadSet {
            position: view.get_position(),
            schema,
            last_write_position: view.last_write_position,
            rows: ids.into_iter().zip(rows).collect(),
            view: Some(view),
        })
    }

    /// Like [`Self::fork_head`], but the view is provisional during the replay after a recovery. The
    /// caller holds a [`Base`].
    async fn fork_head_for_commit(self: &Arc<Self>) -> Result<(View, Arc<TenantSchema>)> {
        let mut schema = None;
        let get_records_after = |position| {
            let state = self.head.lock_state();
            schema = Some(state.get_schema().clone());
            state.get_recent_records().get_records(position, state.get_position())
        };
        match self.replica.advance_provisional_view(get_records_after).await?.zip(schema) {
            Some(fork) => Ok(fork),
            None => self.fork_head().await,
        }
    }

    /// Returns a private view that includes the unconfirmed records, and the schema of the head.
    async fn fork_head(self: &Arc<Self>) -> Result<(View, Arc<TenantSchema>)> {
        self.replica.prepare_query_view().await?;
        let (view, schema, records, slot) = {
            let state = self.head.lock_state();
            let slot = state.get_fork_slot();
            let view = slot.lock().clone().unwrap_or_else(|| self.replica.get_view());
            let records =
                state.get_recent_records().get_records(view.get_position(), state.get_position());
            (view, state.get_schema().clone(), records, slot)
        };
        let view = view.apply_records(&records).await?;
        let mut cached_view = slot.lock();
        if cached_view.as_ref().is_none_or(|other| other.get_position() < view.get_position()) {
            *cached_view = Some(view.clone());
        }
        Ok((view, schema))
    }

    /// Appends `record`. The caller holds the append gate. After an error it has no position.
    fn append_record(
        self: &Arc<Self>,
        state: &mut HeadState,
        mut record: Bytes,
        request_key: Option<RequestKey>,
    ) -> Result<Position> {
        self.scope.get_context().check_write_deadline()?;
        // A change of the schema or of a quota may be what ends a backlog.
        let is_request = request_key.is_some();
        let extra_bytes = if is_request { 0 } else { self.scope.get_options().checkpoint_bytes };
        self.maintenance.check_backlog(state.get_backlog_bytes().saturating_sub(extra_bytes))?;
        if state.get_schema().get_retention_ms() > 0 {
            let [min_time_ms, max_time_ms] = self.scope.get_time_range_ms();
            let time_ms = state.get_unarchived_records().advance_time(max_time_ms);
            record = wrap_extended_schema(record);
            record = add_time_range(&record, min_time_ms, time_ms);
        }
        let (size, budget) = (
            measure_record(&record, state.get_schema()),
            self.scope.get_context().get_ledger().get_memtable_budget(),
        );
        let reserve_record = || budget.reserve_record(state.get_memtable_bytes(), size.byte_count);
        let reservation = is_request.then(reserve_record).transpose().inspect_err(|error| {
            if error.code == ErrorCode::Overloaded && state.get_memtable_bytes() > 0 {
                self.maintenance.start_checkpoint();
            }
        })?;
        let position = self.log.append(record.clone())?;
        self.scope.get_timestamp_offset().add_record(&self.scope, position, &record);
        state
            .add_measured_record(record.clone(), size, request_key)
            .expect("this process has encoded the record");
        drop(reservation);
        self.start_patch_measurement_if_due(state, &record, is_request);

        let options = self.scope.get_options();
        if state.get_backlog_bytes() >= options.checkpoint_bytes
            || budget.needs_checkpoint(state.get_memtable_bytes())
            || state.get_unarchived_records().needs_checkpoint()
        {
            self.maintenance.start_checkpoint();
        }
        let applied_position = state.get_recent_records().get_applied_position();
        if self.replica.has_apply_backlog(position.0 - applied_position.0, record.len()) {
            self.apply_job.start_if_idle(self, move |sequencer| async move {
                sequencer.log.wait_confirmed(position).await?;
                verify_corruption(&sequencer.log, sequencer.replica.apply_confirmed().await)
                    .await?;
                sequencer.replica.start_row_preparation();
                Ok(())
            });
        }
        Ok(position)
    }
}
