//! Gives each request id exactly one record.
//!
//! A request is evaluated optimistically, with no lock held. Then, under the state lock, the
//! sequencer checks that the id is still new and that nothing the evaluation read has been written
//! since, and appends. A request that keeps losing this race closes the append gate for one
//! evaluation. Concurrent duplicates need no reservation: only the first passes the check.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{
    ApiError, CommitRequest, CommitResponse, ErrorCode, Outcome, Position, Precondition,
    RequestStatus,
};
use lantern_run::{RequestKey, RequestRecord, TenantSchema};
use lantern_scheduler::{Class, CriticalSection, TaskSize};
use lantern_snapshot::Snapshot;

use crate::{
    engine::{Engine, Job, State, View},
    error::{Result, report_unknown_outcome},
    evaluation::{
        ReadSet, collect_read_ids, collect_vector_fields, evaluate_request, has_filter,
        prefetch_filtered_rows,
    },
    fingerprint::{Fingerprint, compute_fingerprint},
    recent::RetentionGuard,
    record::{RecordWriter, RequestOutcome, decode_record, report_corrupt_record},
};

/// A request with more operations and preconditions leaves the I/O pool, whose polls must be short.
const MAX_INLINE_OPERATION_COUNT: usize = 64;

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
pub(crate) struct Base {
    pub view: View,
    pub schema: Arc<TenantSchema>,
    _guard: RetentionGuard,
}

impl State {
    pub fn capture_base(&self) -> Base {
        let (view, schema) = (self.view.clone(), self.schema.clone());
        Base { view, schema, _guard: self.recent.create_guard() }
    }

    /// Returns whether a record after `reads.position` could change the result of `request`.
    fn has_conflict(&mut self, request: &CommitRequest, reads: &ReadSet) -> Result<bool> {
        if !Arc::ptr_eq(&self.schema, &reads.schema) {
            return Ok(true);
        }
        if self.last_write_position <= reads.position {
            return Ok(false);
        }
        let is_position = |precondition| matches!(precondition, &Precondition::Position { .. });
        if has_filter(request) || request.preconditions.iter().any(is_position) {
            return Ok(true);
        }
        if reads.rows.is_empty() {
            return Ok(false);
        }
        let writes = self.recent.index_row_writes()?;
        let mut later_writes = reads.rows.keys().filter_map(|id| writes.get(*id));
        Ok(later_writes.any(|write| write.position > reads.position))
    }
}

/// Returns whether the evaluation of `request` is short whatever the tenant stores.
fn is_small_blind_write(request: &CommitRequest) -> bool {
    request.operations.len() + request.preconditions.len() <= MAX_INLINE_OPERATION_COUNT
        && !has_filter(request)
        && collect_read_ids(request).is_empty()
}

/// A commit that has a record, and its reply, which must not be sent before that is confirmed.
pub struct SequencedCommit {
    position: Position,
    reply: Result<CommitResponse, ApiError>,
}

impl Engine {
    pub async fn sequence_commit(
        self: &Arc<Self>,
        request: CommitRequest,
    ) -> Result<SequencedCommit> {
        let result = if is_small_blind_write(&request) {
            self.decide_commit(request).await
        } else {
            self.admit_task(Class::Commit, TaskSize::Unbounded)?;
            let engine = self.clone();
            let decide = async move { engine.decide_commit(request).await };
            self.spawn_request_task(Class::Commit, TaskSize::Unbounded, decide).await
        };
        self.verify_corruption(result).await
    }

    pub async fn confirm_commit(&self, commit: SequencedCommit) -> Result<CommitResponse> {
        self.log.wait_confirmed(commit.position).await.map_err(report_unknown_outcome)?;
        Ok(commit.reply?)
    }

    async fn decide_commit(self: &Arc<Self>, request: CommitRequest) -> Result<SequencedCommit> {
        let decision = self.sequence_request(&request.request_id, Some(&request)).await?;
        let (position, status) = (decision.position, decision.get_status());
        let is_reused = decision.first_fingerprint.is_some_and(|first_fingerprint| {
            let names = self.state.lock().vector_history.get_names(position);
            let is_vector_field = |name: &str| names.iter().any(|other| other == name);
            first_fingerprint != compute_fingerprint(&request, is_vector_field)
        });
        let request_id = &request.request_id;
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
            RequestOutcome::Aborted(error) => Err(error),
            RequestOutcome::Committed { epoch, affected } => {
                let replayed = decision.first_fingerprint.is_some();
                Ok(CommitResponse { position, epoch, replayed, affected })
            }
        };
        Ok(SequencedCommit { position, reply })
    }

    pub async fn resolve(self: &Arc<Self>, request_id: &str) -> Result<RequestStatus> {
        let decision =
            self.verify_corruption(self.sequence_request(request_id, None).await).await?;
        self.log.wait_confirmed(decision.position).await.map_err(report_unknown_outcome)?;
        Ok(decision.get_status())
    }

    pub async fn get_request(&self, request_id: &str) -> Result<RequestStatus> {
        let barrier = self.log.take_barrier();
        let result = self.find_decision(request_id, &RequestKey::new(request_id)).await;
        let Some(decision) = self.verify_corruption(result).await?.0 else {
            barrier.await?;
            return Ok(RequestStatus::NotSeen);
        };
        self.log.wait_confirmed(decision.position).await?;
        Ok(decision.get_status())
    }

    /// Looks a request id up in every record. If it is new, the base keeps all later records.
    async fn find_decision(&self, id: &str, key: &RequestKey) -> Result<(Option<Decision>, Base)> {
        let (record, base) = {
            let state = self.state.lock();
            (state.recent.find_request(key), state.capture_base())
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
        Ok((None, base))
    }

    /// Finds the record of `request_id`, or appends one: for `request`, or else an abort.
    async fn sequence_request(
        self: &Arc<Self>,
        request_id: &str,
        request: Option<&CommitRequest>,
    ) -> Result<Decision> {
        let key = RequestKey::new(request_id);
        let (decision, base) = self.find_decision(request_id, &key).await?;
        if let Some(decision) = decision {
            return Ok(decision);
        }
        let mut exclusive_guard = None;
        let mut conflict_count = 0;
        loop {
            let (record, outcome, reads) = match request {
                Some(request) => {
                    let mut reads = self.collect_reads(request, &base, conflict_count).await?;
                    let (record, outcome) = self.encode_commit(request, &mut reads).await?;
                    (record, outcome, Some((request, reads)))
                }
                None => {
                    let writer = RecordWriter::new(request_id, &Fingerprint::default());
                    (writer.finish(&RequestOutcome::Resolved), RequestOutcome::Resolved, None)
                }
            };
            let shared_guard = match exclusive_guard {
                None => Some((CriticalSection::enter(), self.append_gate.read().await)),
                Some(_) => None,
            };
            {
                let mut state = self.state.lock();
                if let Some(record) = state.recent.find_request(&key) {
                    drop(state);
                    return Decision::from_log_record(record);
                }
                let conflict =
                    reads.as_ref().map(|(request, reads)| state.has_conflict(request, reads));
                if conflict.transpose()? != Some(true) {
                    let position = self.append_record(&mut state, record, Some(key))?;
                    return Ok(Decision { position, outcome, first_fingerprint: None });
                }
            }
            drop(shared_guard);
            conflict_count += 1;
            // Any write overtakes a filter, so a second optimistic attempt would not help it.
            if conflict_count == if request.is_some_and(has_filter) { 1 } else { 3 } {
                // Catching up may read the bucket, which is better done while the gate is open.
                self.fork_head().boxed().await?;
                exclusive_guard = Some((CriticalSection::enter(), self.append_gate.write().await));
            }
        }
    }

    async fn encode_commit(
        &self,
        request: &CommitRequest,
        reads: &mut ReadSet<'_>,
    ) -> Result<(Bytes, RequestOutcome)> {
        let fingerprint =
            compute_fingerprint(request, |name| reads.schema.vectors.contains_key(name));
        let mut writer = RecordWriter::new(&request.request_id, &fingerprint);
        let outcome = match evaluate_request(request, reads, &mut writer).await {
            Ok(affected) => RequestOutcome::Committed { epoch: self.log.get_epoch(), affected },
            Err(error) if error.outcome == Outcome::Aborted => RequestOutcome::Aborted(error),
            Err(error) => return Err(error.into()),
        };
        Ok((writer.finish(&outcome), outcome))
    }

    /// Reads what `request` depends on, as of the head. The caller holds `base` until it appends.
    async fn collect_reads<'a>(
        self: &Arc<Self>,
        request: &'a CommitRequest,
        base: &Base,
        conflict_count: u32,
    ) -> Result<ReadSet<'a>> {
        if conflict_count == 0 && has_filter(request) {
            Box::pin(prefetch_filtered_rows(request, &base.view.snapshot)).await;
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
            let mut state = self.state.lock();
            // A schema change can drop a field from these rows, which only a snapshot applies.
            if ids.is_empty() || state.schema_position <= snapshot.get_position() {
                let mut reads = ReadSet {
                    position: state.recent.get_head_position(),
                    schema: state.schema.clone(),
                    last_write_position: state.last_write_position,
                    rows: ids.into_iter().zip(rows).collect(),
                    view: None,
                };
                if !reads.rows.is_empty() {
                    let writes = state.recent.index_row_writes()?;
                    for (id, row) in &mut reads.rows {
                        // An older write is in the snapshot, which may have dropped a field since.
                        if let Some(write) = writes.get(*id)
                            && write.position > snapshot.get_position()
                        {
                            row.clone_from(&write.row);
                        }
                    }
                }
                return Ok(reads);
            }
        }
        let (view, schema) = self.fork_head().await?;
        let rows = view.snapshot.get_rows(&ids, &collect_vector_fields(&schema)).await?;
        Ok(ReadSet {
            position: view.get_position(),
            schema,
            last_write_position: view.last_write_position,
            rows: ids.into_iter().zip(rows).collect(),
            view: Some(view),
        })
    }

    /// Returns a private view that includes the unconfirmed records, and the schema of the head.
    pub async fn fork_head(self: &Arc<Self>) -> Result<(View, Arc<TenantSchema>)> {
        self.start_freeze_if_due(&self.apply_confirmed().await?);
        let (view, schema, records, slot) = {
            let state = self.state.lock();
            let view = state.head_view.lock().clone().unwrap_or_else(|| state.view.clone());
            let records =
                state.recent.get_records(view.get_position(), state.recent.get_head_position());
            (view, state.schema.clone(), records, state.head_view.clone())
        };
        let view = view.apply_records(&records).await?;
        let mut cached_view = slot.lock();
        if cached_view.as_ref().is_none_or(|other| other.get_position() < view.get_position()) {
            *cached_view = Some(view.clone());
        }
        Ok((view, schema))
    }

    /// Appends `record`. The caller holds the append gate. After an error it has no position.
    pub fn append_record(
        self: &Arc<Self>,
        state: &mut State,
        record: Bytes,
        request_key: Option<RequestKey>,
    ) -> Result<Position> {
        self.check_admission(state)?;
        let position = self.log.append(record.clone())?;
        state.advance_head(record, request_key).expect("this process has encoded the record");

        let options = &self.context.options;
        if state.memtable.get_bytes() >= options.checkpoint_bytes {
            self.start_checkpoint(state);
        }
        if position.0 - state.view.get_position().0 >= options.apply_record_count as u64 {
            self.start_job(state, Job::Apply, |engine| async move {
                engine.log.wait_confirmed(position).await?;
                engine.verify_corruption(engine.apply_confirmed().await).await.map(drop)
            });
        }
        Ok(position)
    }

    fn check_admission(self: &Arc<Self>, state: &mut State) -> Result<()> {
        let options = &self.context.options;
        let (memtable_bytes, run_count) = (state.memtable.get_bytes(), state.run_count);
        let error = if let Some(failure) = &state.failure {
            failure.clone()
        } else if memtable_bytes > options.max_memtable_bytes || run_count > options.max_run_count {
            self.start_checkpoint(state);
            let message = format!(
                "checkpoints and merges lag: {memtable_bytes} bytes await a checkpoint (limit {}), \
                 and the tenant has {run_count} runs (limit {})",
                options.max_memtable_bytes, options.max_run_count
            );
            ApiError::new(ErrorCode::Overloaded, message)
        } else {
            return Ok(());
        };
        Err(if self.log.is_deposed() { crate::TenantError::NotOwner } else { error.into() })
    }
}
