//! Grants the threads of one pool to tasks, one poll at a time.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use futures::task::AtomicWaker;
use lantern_runtime::{Pool, Runtime};
use parking_lot::Mutex;

use crate::{
    Class, ClassWeights, Eligibility, FairQueue, QueueKey, TaskSize, TenantKey, backlog::Backlog,
    cpu_times::MAX_POLL_CHARGE,
};

/// Commits and queries are equal, so that one tenant's commits leave half of the query pool to the
/// queries of the others. Against bulk commits, checkpoints keep 40% of the background pool and
/// merges 20%.
const CPU_WEIGHTS: ClassWeights = [16, 4, 4, 4, 1, 2];

/// The tasks that share a backlog and a limit on their threads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GroupKey {
    pub tenant: TenantKey,
    pub class: Class,
    pub size: TaskSize,
}

#[derive(Default)]
struct Group {
    task_count: usize,
    running_count: usize,
    backlog: Backlog,
}

pub(crate) struct TaskState {
    group: GroupKey,
    /// Changed only under the pool's lock.
    has_thread: AtomicBool,
    waker: AtomicWaker,
    pub critical_section_count: AtomicU32,
}

impl TaskState {
    pub fn is_critical(&self) -> bool {
        self.critical_section_count.load(Relaxed) > 0
    }
}

pub(crate) struct PoolThreads {
    runtime: Runtime,
    core_count: usize,
    thread_count: usize,
    state: Mutex<PoolState>,
}

struct PoolState {
    queue: FairQueue<Arc<TaskState>>,
    groups: BTreeMap<GroupKey, Group>,
    running_count: usize,
    running_bulk_count: usize,
    spawned_count: u64,
}

impl PoolState {
    fn get_group(&mut self, task: &TaskState) -> &mut Group {
        self.groups.entry(task.group).or_default()
    }

    fn grant_thread(&mut self, task: &TaskState) {
        self.running_count += 1;
        self.running_bulk_count += usize::from(task.group.size == TaskSize::Bulk);
        self.get_group(task).running_count += 1;
        task.has_thread.store(true, Relaxed);
    }

    fn release_thread(&mut self, task: &TaskState, poll_time: Duration) {
        if task.has_thread.swap(false, Relaxed) {
            self.running_count -= 1;
            self.running_bulk_count -= usize::from(task.group.size == TaskSize::Bulk);
            self.get_group(task).running_count -= 1;
            let cost = poll_time.min(MAX_POLL_CHARGE).as_nanos() as u64;
            self.queue.charge(task.group.class, task.group.tenant, cost.max(1));
        }
    }

    /// Returns the task's key in the queue, unless it bypasses the queue.
    fn request_thread(
        &mut self,
        task: &Arc<TaskState>,
        rank: u64,
        now: Duration,
    ) -> Option<QueueKey> {
        if task.is_critical() {
            self.grant_thread(task);
            return None;
        }
        self.get_group(task).backlog.add_waiter(now);
        Some(self.queue.push_ranked(task.group.class, task.group.tenant, rank, task.clone()))
    }
}

impl PoolThreads {
    pub fn new(runtime: &Runtime, pool: Pool) -> Arc<Self> {
        let queue = FairQueue::new(CPU_WEIGHTS);
        let state = PoolState {
            queue,
            groups: BTreeMap::new(),
            running_count: 0,
            running_bulk_count: 0,
            spawned_count: 0,
        };
        Arc::new(Self {
            runtime: runtime.clone(),
            core_count: runtime.get_core_count(),
            thread_count: runtime.get_thread_count(pool),
            state: state.into(),
        })
    }

    pub fn admit_task(&self, key: GroupKey) -> bool {
        let groups = &mut self.state.lock().groups;
        groups
            .get_mut(&key)
            .is_none_or(|group| group.backlog.admit_task(key.size, self.runtime.now()))
    }

    pub fn count_waiting_tasks(&self, size: TaskSize) -> usize {
        let state = self.state.lock();
        let groups = state.groups.iter().filter(|(key, _)| key.size == size);
        groups.map(|(_, group)| group.backlog.get_waiting_count()).sum()
    }

    /// Applies `update`, and then grants the threads that are free.
    fn update_state<T>(&self, update: impl FnOnce(&mut PoolState, Duration) -> T) -> T {
        let now = self.runtime.now();
        let mut state = self.state.lock();
        let result = update(&mut state, now);
        let tasks: Vec<_> = std::iter::from_fn(|| self.dispatch_task(&mut state)).collect();
        drop(state);
        tasks.iter().for_each(|task| task.waker.wake());
        result
    }

    /// A poll cannot be preempted, except by the kernel. So the threads beyond the core count are
    /// reserved for groups that have none, which then do not wait for another group's long poll.
    /// For the same reason, bulk tasks leave one thread to the others.
    fn dispatch_task(&self, state: &mut PoolState) -> Option<Arc<TaskState>> {
        if state.running_count >= self.thread_count || state.queue.is_empty() {
            return None;
        }
        let has_free_core = state.running_count < self.core_count;
        let is_bulk_at_limit = state.running_bulk_count >= (self.thread_count - 1).max(1);
        let (_, task) = state.queue.pop_eligible(|_, task| {
            match has_free_core || state.groups[&task.group].running_count == 0 {
                _ if is_bulk_at_limit && task.group.size == TaskSize::Bulk => {
                    Eligibility::SkipTenant
                }
                true => Eligibility::Ready,
                false => Eligibility::SkipTenant,
            }
        })?;
        state.get_group(&task).backlog.remove_waiter();
        state.grant_thread(&task);
        Some(task)
    }
}

/// A task's membership of a pool. Dropping it releases the thread or leaves the queue.
pub(crate) struct Registration {
    pool: Arc<PoolThreads>,
    pub task: Arc<TaskState>,
    /// A tenant's tasks finish in the order of their start, so that few hold working memory.
    rank: u64,
    is_thread_requested: bool,
    queue_key: Option<QueueKey>,
    poll_start_time: Option<Duration>,
}

impl Registration {
    /// Registers a task, and requests the thread for its first poll.
    pub fn new(pool: Arc<PoolThreads>, group: GroupKey) -> Self {
        let task = Arc::new(TaskState {
            group,
            has_thread: false.into(),
            waker: AtomicWaker::new(),
            critical_section_count: u32::from(group.class == Class::Log).into(),
        });
        let (rank, queue_key) = pool.update_state(|state, now| {
            state.spawned_count += 1;
            state.get_group(&task).task_count += 1;
            let rank = if group.size.is_short() { 0 } else { state.spawned_count };
            (rank, state.request_thread(&task, rank, now))
        });
        Self { pool, task, rank, is_thread_requested: true, queue_key, poll_start_time: None }
    }

    /// Waits for a thread, and returns the time from which the task is charged.
    pub async fn acquire_thread(&mut self) -> Duration {
        if !std::mem::replace(&mut self.is_thread_requested, true) {
            self.queue_key = self
                .pool
                .update_state(|state, now| state.request_thread(&self.task, self.rank, now));
        }
        let has_thread = || self.task.has_thread.load(Relaxed);
        poll_fn(|context| {
            // A waker that stays registered would cause a needless poll at the next grant.
            if !has_thread() {
                self.task.waker.register(context.waker());
            }
            if has_thread() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        *self.poll_start_time.insert(self.pool.runtime.now())
    }

    /// Charges the poll. A task that `is_runnable` competes for the thread that it releases.
    pub fn release_thread(&mut self, is_runnable: bool) {
        let start_time = self.poll_start_time.take();
        self.is_thread_requested = is_runnable;
        self.queue_key = self.pool.update_state(|state, now| {
            state.release_thread(&self.task, now.saturating_sub(start_time.unwrap_or(now)));
            is_runnable.then(|| state.request_thread(&self.task, self.rank, now))?
        });
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.pool.update_state(|state, now| {
            state.release_thread(
                &self.task,
                now.saturating_sub(self.poll_start_time.unwrap_or(now)),
            );
            let is_queued = self.queue_key.is_some_and(|key| state.queue.remove(key).is_some());
            let group = state.get_group(&self.task);
            if is_queued {
                group.backlog.remove_waiter();
            } else if self.poll_start_time.is_some() {
                group.backlog.record_completion(self.task.group.size, now);
            }
            group.task_count -= 1;
            if group.task_count == 0 {
                state.groups.remove(&self.task.group);
            }
        });
    }
}
