//! Gives each request id exactly one record.
//!
//! A request is evaluated optimistically, with no lock held. Then, under the head's lock, the
//! sequencer checks that the id is still new and that nothing the evaluation read has been written
//! since, and appends. A request that keeps losing this race closes the append gate for one
//! evaluation. Concurrent duplicates need no reservation: only the first passes the check.
//!
//! This file selects how a commit is sequenced, and words its reply. `decisions` looks its id up,
//! `head_reads` reads for it, `transaction` is the loop above, and `append` is its last step. A small
//! commit that reads nothing skips the loop; see `blind_writes`.

mod append;
mod append_gate;
mod backpressure;
mod blind_writes;
mod copy_requests;
mod decisions;
mod head_reads;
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
mod transaction;

use std::{
    borrow::Borrow,
    collections::BTreeMap,
    sync::{Arc, Weak, atomic::AtomicBool},
};

use futures::FutureExt;
use lantern_api::{ApiError, CommitRequest, CommitResponse, ErrorCode, Position};
use lantern_log::{LogError, TenantLog};
use lantern_run::TenantSchema;
use lantern_scheduler::{Class, TaskSize};
use lantern_threshold::Threshold;

use self::{
    append_gate::AppendGate,
    decisions::Decision,
    indexing::Indexing,
    load_commits::Holds,
    load_fence::{LoadFence, QueueEntry},
    long_evaluation::{CommitTask, EvaluationState},
    storage_quota::SizeBound,
};
use crate::{
    error::{Result, report_unknown_outcome, verify_corruption},
    evaluation::{collect_read_ids, has_filter},
    head::Head,
    job::Job,
    maintenance::Maintenance,
    options::{TENANT_HOLD_DIVISOR, create_hold_budget},
    record::{RequestOutcome, complete_error},
    replica::Replica,
    scope::TenantScope,
};

pub(crate) use self::decisions::check_request_horizon;

/// A request with more operations and preconditions leaves the I/O pool, whose polls must be short.
const MAX_INLINE_OPERATION_COUNT: Threshold = Threshold::new(64, 1..=8);

/// The check of a dotted text path may visit the whole request, so it counts as this many operations.
const OPERATIONS_PER_TEXT_PATH: usize = 4;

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

    pub async fn replay_commit(&self, request: &CommitRequest) -> Result<Option<SequencedCommit>> {
        let decision = self.look_up_id(&request.request_id).await?;
        let decision = decision.filter(|decision| !self.is_id_reused(request, decision));
        Ok(decision.map(|decision| self.create_reply(request, decision)))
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

    /// Returns whether an earlier attempt with other content than `request` has made `decision`.
    fn is_id_reused(&self, request: &CommitRequest, decision: &Decision) -> bool {
        decision.first_fingerprint.is_some_and(|first_fingerprint| {
            let history = self.head.lock_state().get_vector_history().clone();
            !history.is_retry(request, decision.position, first_fingerprint)
        })
    }

    fn create_reply(&self, request: &CommitRequest, decision: Decision) -> SequencedCommit {
        let request_id = &request.request_id;
        let (position, status) = (decision.position, decision.get_status());
        let is_reused = self.is_id_reused(request, &decision);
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
}
