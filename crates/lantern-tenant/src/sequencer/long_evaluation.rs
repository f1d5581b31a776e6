//! Lets the retry of a commit with a filter continue the evaluation of an attempt that has ended.
//!
//! If its rows exceed the cache and take longer to read than one attempt may, each retry would
//! otherwise start again. Only an evaluation that holds no lock goes on without an attempt.
//! The conflict check and the append need one, so a commit that nobody retries has no effect.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::BoxFuture;
use lantern_api::{ApiError, CommitRequest, Gate};
use lantern_run::RequestKey;
use lantern_runtime::{AbortOnDrop, Runtime};
use lantern_scheduler::{Class, TaskSize, WorkContext};
use parking_lot::Mutex;
use tokio::{sync::watch, task::yield_now, time::timeout};

use super::{SequencedCommit, Sequencer, load_fence::QueueEntry};
use crate::error::Result;

/// A shorter evaluation ends with its attempt.
const MIN_DETACHED_DURATION: Duration = Duration::from_secs(5);

/// An evaluation ends after this long without an attempt.
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);

/// The evaluations of one tenant that may wait for a retry at once.
const MAX_DETACHED_COUNT: usize = 4;

/// A tenant's reads are sent in the order of their deadlines. After this time, each second of a first
/// evaluation postpones its deadline by [`DEADLINE_DELAY_FACTOR`] seconds, so later commits pass it.
const FIXED_DEADLINE_DURATION: Duration = Duration::from_secs(1);
const DEADLINE_DELAY_FACTOR: u32 = 16;

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    /// Before and after the first evaluation, the task ends with its attempt.
    #[default]
    Cancellable,
    Evaluating {
        start_time: Duration,
    },
    /// It has no attempt.
    Detached,
    Resumed,
}

/// Shared by the task of a commit and its attempts.
#[derive(Clone, Default)]
pub(super) struct EvaluationState {
    phase: watch::Sender<Phase>,
    /// The deadlines of the latest attempt, after which the commit must not be appended.
    deadlines: Arc<Mutex<[Option<Duration>; 2]>>,
}

/// Returns the deadline of the current context on the monotonic and on the wall clock.
fn get_current_deadlines() -> [Option<Duration>; 2] {
    let context = WorkContext::get_current();
    [context.deadline, context.unix_deadline]
}

impl EvaluationState {
    pub fn start_evaluation(&self, start_time: Duration) {
        self.phase.send_replace(Phase::Evaluating { start_time });
    }

    /// Waits until the commit has an attempt, and returns whether that is a retry.
    pub async fn finish_evaluation(&self) -> bool {
        loop {
            self.wait_for_phase(|phase| phase != Phase::Detached).await;
            if let Some(phase) =
                self.replace_phase_if(Phase::Cancellable, |phase| phase != Phase::Detached)
            {
                // The next poll has the deadline of the attempt instead of the postponed one.
                if get_current_deadlines() != *self.deadlines.lock() {
                    yield_now().await;
                }
                return phase == Phase::Resumed;
            }
        }
    }

    fn adopt_current_deadline(&self) {
        *self.deadlines.lock() = get_current_deadlines();
    }

    async fn run_with_postponed_deadline<T>(
        &self,
        runtime: &Runtime,
        mut future: BoxFuture<'_, T>,
    ) -> T {
        let start_time = runtime.now();
        poll_fn(|task_context| {
            let mut context = WorkContext::get_current();
            if *self.phase.borrow() != Phase::Cancellable {
                let excess = runtime.now().saturating_sub(start_time + FIXED_DEADLINE_DURATION);
                context.deadline =
                    context.deadline.map(|time| time + excess * DEADLINE_DELAY_FACTOR);
            } else {
                [context.deadline, context.unix_deadline] = *self.deadlines.lock();
            }
            pin!(context.attach_to(&mut future)).poll(task_context)
        })
        .await
    }

    /// Returns the replaced phase.
    fn replace_phase_if(
        &self,
        new_phase: Phase,
        condition: impl FnOnce(Phase) -> bool,
    ) -> Option<Phase> {
        let mut old_phase = None;
        self.phase.send_if_modified(|phase| {
            old_phase = condition(*phase).then(|| std::mem::replace(phase, new_phase));
            old_phase.is_some()
        });
        old_phase
    }

    async fn wait_for_phase(&self, condition: impl Fn(Phase) -> bool) {
        let mut receiver = self.phase.subscribe();
        receiver.wait_for(|phase| condition(*phase)).await.expect("self is a sender");
    }

    async fn wait_for_expiry(&self) {
        loop {
            self.wait_for_phase(|phase| phase == Phase::Detached).await;
            let retry = self.wait_for_phase(|phase| phase != Phase::Detached);
            if timeout(RETRY_TIMEOUT, retry).await.is_err() {
                return;
            }
        }
    }
}

pub(super) struct CommitTask {
    /// The task owns it.
    request: Weak<CommitRequest>,
    drop_generation: u64,
    /// `HeadState::record_bytes` at its start. It keeps all later records in memory.
    start_record_bytes: u64,
    state: EvaluationState,
    /// The entry of the present attempt, if that has a `load_ticket`. The task shares it, so it outlasts
    /// the task's last poll. A detached task cannot append, and has none.
    queue_entry: Arc<Mutex<Option<QueueEntry>>>,
    result: AbortOnDrop<Result<SequencedCommit>>,
}

/// Detaches or aborts its task when it is dropped.
struct Attempt<'a> {
    sequencer: &'a Sequencer,
    task: Option<CommitTask>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if let Some(task) = self.task.take() {
            self.sequencer.detach_task(task);
        }
    }
}

/// A second evaluation would close the append gate for a whole attempt, and might still not finish.
pub(super) fn report_discarded_evaluation() -> ApiError {
    let message = "the commit's evaluation took longer than one attempt, and is out of date";
    ApiError::overloaded(Gate::Transactions, message)
}

impl Sequencer {
    pub(super) async fn sequence_filtered_commit(
        self: &Arc<Self>,
        request: Arc<CommitRequest>,
        drop_generation: u64,
        queue_entry: Option<QueueEntry>,
    ) -> Result<SequencedCommit> {
        // A client's hedge waits for the result of the first attempt, instead of reading every row too.
        let _attempt_guard = self.get_attempt_lock(&request.request_id).lock_owned().await;
        // The task keeps all records since its start, so they include any outcome of its request id.
        let is_undecided = |_: &CommitTask| {
            let key = RequestKey::new(&request.request_id);
            self.head.lock_state().get_recent_records().find_request(&key).is_none()
        };
        let task = match self.resume_task(&request, drop_generation).filter(is_undecided) {
            Some(task) => task,
            None => self.spawn_commit_task(request, drop_generation)?,
        };
        *task.queue_entry.lock() = queue_entry;
        let mut attempt = Attempt { sequencer: self, task: None };
        let result = (&mut attempt.task.insert(task).result).await;
        attempt.task = None;
        result
    }

    fn get_attempt_lock(&self, request_id: &str) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.attempt_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(request_id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(request_id.to_owned(), Arc::downgrade(&lock));
        lock
    }

    fn spawn_commit_task(
        self: &Arc<Self>,
        request: Arc<CommitRequest>,
        drop_generation: u64,
    ) -> Result<CommitTask> {
        self.scope.admit_task(Class::Commit, TaskSize::Unbounded)?;
        let start_record_bytes = self.head.lock_state().get_record_bytes();
        let (state, queue_entry) = (EvaluationState::default(), Arc::<Mutex<_>>::default());
        state.adopt_current_deadline();
        let (weak_request, sequencer, task_state, task_entry) =
            (Arc::downgrade(&request), self.clone(), state.clone(), queue_entry.clone());
        let decide = async move {
            let _queue_entry = task_entry;
            let decision = sequencer.decide_commit(&request, drop_generation, Some(&task_state));
            let runtime = sequencer.scope.get_runtime();
            let decision = task_state.run_with_postponed_deadline(runtime, Box::pin(decision));
            tokio::select! {
                biased;
                result = decision => result,
                () = task_state.wait_for_expiry() => Err(report_discarded_evaluation().into()),
            }
        };
        let result = self.scope.spawn_request_task(Class::Commit, TaskSize::Unbounded, decide);
        Ok(CommitTask {
            request: weak_request,
            drop_generation,
            start_record_bytes,
            state,
            queue_entry,
            result,
        })
    }

    fn resume_task(&self, request: &CommitRequest, drop_generation: u64) -> Option<CommitTask> {
        let mut tasks = self.detached_tasks.lock();
        let index = tasks.iter().position(|task| {
            task.drop_generation == drop_generation
                && task.request.upgrade().is_some_and(|first_request| *first_request == *request)
        })?;
        tasks[index].state.adopt_current_deadline();
        tasks[index].state.phase.send_replace(Phase::Resumed);
        Some(tasks.remove(index))
    }

    /// Keeps `task` for a retry if it is in a long first evaluation, and aborts it otherwise.
    fn detach_task(&self, task: CommitTask) {
        let record_bytes = self.head.lock_state().get_record_bytes();
        let retained_bytes = record_bytes.saturating_sub(task.start_record_bytes);
        let now = self.scope.get_runtime().now();
        let is_long_evaluation = |phase| match phase {
            Phase::Evaluating { start_time } => now >= start_time + MIN_DETACHED_DURATION,
            phase => phase == Phase::Resumed,
        };
        let mut tasks = self.detached_tasks.lock();
        tasks.retain(|task| !task.result.is_finished());
        if tasks.len() < MAX_DETACHED_COUNT
            && retained_bytes <= self.scope.get_options().max_memtable_bytes
            && task.state.replace_phase_if(Phase::Detached, is_long_evaluation).is_some()
        {
            *task.queue_entry.lock() = None;
            tasks.push(task);
        }
    }
}
