//! Grants threads to tasks, one poll at a time.
//!
//! The tasks of the write and compute pools wait in one fair queue for a number of grants that follows
//! from the core count. A grant must stand for a busy core, or else cores stay idle while tasks wait.
//!
//! Small commits run on the I/O threads, outside this queue. Thread priorities alone do not give those
//! threads their cores: when no core is idle, Linux wakes one I/O thread on the core of another, and a
//! query keeps the core that it has. So while the I/O threads have a backlog, a query starts only on a
//! core that none of them needs, or within the quarter of the CPU time that is reserved for queries.
//! `journal/commits-before-queries.md` has the traces.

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
use lantern_runtime::{Inheritor, Pool, Runtime};
use parking_lot::Mutex;

use crate::{
    Backlog, CheckpointPriority, Class, ClassWeights, CpuTimes, CpuUsage, Eligibility, FairQueue,
    InheritedClasses, QueueKey, TaskSize, TenantKey, WorkContext, cpu_times::CpuMeter,
};

/// Commits and queries are equal, so that one tenant's commits leave half of the pool to the queries
/// of the others. Against a backlog of either, checkpoints keep 40% of the pool and merges 20%.
const CPU_WEIGHTS: ClassWeights = [16, 4, 4, 4, 1, 2];

/// While any query runs or waits, or the I/O threads have a backlog, merges hold at most the cores
/// divided by this number. Their threads precede those of queries in the kernel, so a burst of merges
/// would otherwise take every core.
const MERGE_CORE_DIVISOR: usize = 4;

/// Urgent checkpoints leave the cores divided by this number to the fair queue.
const RESERVED_CORE_DIVISOR: usize = 4;

/// A longer simulated poll has included a pause of the process.
const MAX_POLL_CHARGE: Duration = Duration::from_secs(1);

/// During a backlog of the I/O threads or [`CheckpointPriority::Exclusive`], queries keep the CPU time of the
/// cores divided by this number. Without it, excess commits would stop the queries of all other tenants.
const QUERY_CORE_DIVISOR: u32 = 4;

/// Queries that have exceeded that reserve on spare cores lose it for at most this long.
const MAX_QUERY_DEBT: Duration = Duration::from_millis(20);

/// The end of such a backlog is no event of this queue, so a query that it defers is checked this often.
const DEFERRED_QUERY_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// Within its tenant's queue, a task that others wait for follows only the short tasks, whose rank is 0.
const AWAITED_TASK_RANK: u64 = 1;

/// The tasks that share a backlog and a limit on their threads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GroupKey {
    pub tenant: TenantKey,
    pub class: Class,
    pub size: TaskSize,
}

impl GroupKey {
    pub fn new(WorkContext { tenant, class, .. }: WorkContext, size: TaskSize) -> Self {
        Self { tenant, class, size }
    }

    pub fn select_pool(self) -> Pool {
        match (self.class, self.size) {
            (Class::Query, _) | (Class::Commit, TaskSize::Unbounded | TaskSize::Bulk) => {
                Pool::Compute
            }
            _ => Pool::Write,
        }
    }

    /// Returns the class in which a task is queued while `waiters` wait for it. Commits and checkpoints
    /// keep theirs, except for a handover: that must not get only an equal share among hundreds of tenants.
    fn select_queue_class(self, waiters: &InheritedClasses) -> Class {
        [Class::Log, Class::Commit, Class::Checkpoint, Class::Query]
            .into_iter()
            .find(|class| waiters.contains(*class))
            .filter(|class| self.class.is_optional() || *class == Class::Log)
            .unwrap_or(self.class)
    }

    fn is_small_commit(self) -> bool {
        (self.class, self.size) == (Class::Commit, TaskSize::Short)
    }

    /// Returns whether a poll may take many time slices.
    fn has_long_polls(self) -> bool {
        self.size == TaskSize::Bulk || self.class > Class::Query
    }

    /// Returns the wait of an admitted task under overload. Short tasks arrive in tens of thousands
    /// a second, and a longer queue of them would exhaust request memory and HTTP/2 streams.
    fn get_target_delay(self) -> Duration {
        Duration::from_millis(if self.size == TaskSize::Short { 40 } else { 250 })
    }
}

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
    /// Inherits from all that waits for any future of the task.
    pub inheritor: Inheritor,
    /// The class whose share pays for the present poll.
    queue_class: Mutex<Class>,
    pub critical_section_count: AtomicU32,
    pub queue_time: Mutex<Duration>,
    pub joined_futures: crate::joined_futures::JoinedFutures,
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
    running_count: usize,
    groups: BTreeMap<GroupKey, Group>,
    long_poll_count: usize,
    /// The running tasks of each class.
    running_class_counts: [usize; Class::COUNT],
    /// Lets checkpoints precede other classes. A higher weight would not achieve that: a poll
    /// is charged at its end, so a class wins several threads before its virtual time advances.
    checkpoint_priority: CheckpointPriority,
    /// Queries have used up their reserved CPU time until this time.
    query_debt_end_time: Duration,
    /// Whether a waiting query has been deferred for the I/O threads since the last check.
    has_deferred_query: bool,
    spawned_count: u64,
    meter: CpuMeter,
}

impl PoolState {
    fn get_group(&mut self, task: &TaskState) -> &mut Group {
        self.groups.entry(task.group).or_insert_with(|| Group {
            task_count: 0,
            running_count: 0,
            backlog: Backlog::new(task.group.get_target_delay()),
        })
    }

    fn grant_thread(&mut self, task: &TaskState) {
        self.running_count += 1;
        self.long_poll_count += usize::from(task.group.has_long_polls());
        self.running_class_counts[task.group.class as usize] += 1;
        self.get_group(task).running_count += 1;
        task.has_thread.store(true, Relaxed);
    }

    fn release_thread(&mut self, task: &TaskState, cpu_time: Duration) {
        if task.has_thread.swap(false, Relaxed) {
            self.running_count -= 1;
            self.long_poll_count -= usize::from(task.group.has_long_polls());
            self.running_class_counts[task.group.class as usize] -= 1;
            self.get_group(task).running_count -= 1;
            self.charge_cpu_time(task.group.tenant, *task.queue_class.lock(), cpu_time);
        }
    }

    fn charge_cpu_time(&mut self, tenant: TenantKey, class: Class, cpu_time: Duration) {
        self.queue.charge(class, tenant, (cpu_time.as_nanos() as u64).max(1));
        self.meter.record_poll(tenant, class, cpu_time);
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
        Some(self.push_task(task, rank))
    }

    fn push_task(&mut self, task: &Arc<TaskState>, rank: u64) -> QueueKey {
        let waiters = InheritedClasses::new(Some(task.inheritor.clone()));
        let class = task.group.select_queue_class(&waiters);
        let rank = if waiters.is_empty() { rank } else { rank.min(AWAITED_TASK_RANK) };
        *task.queue_class.lock() = class;
        self.queue.push_ranked(class, task.group.tenant, rank, task.clone())
    }
}

impl PoolThreads {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        let state = PoolState {
            queue: FairQueue::new(CPU_WEIGHTS),
            running_count: 0,
            groups: BTreeMap::new(),
            long_poll_count: 0,
            running_class_counts: [0; Class::COUNT],
            checkpoint_priority: CheckpointPriority::Fair,
            query_debt_end_time: Duration::ZERO,
            has_deferred_query: false,
            spawned_count: 0,
            meter: CpuMeter::default(),
        };
        Arc::new(Self {
            runtime: runtime.clone(),
            core_count: runtime.get_core_count(),
            thread_count: runtime.get_thread_count(Pool::Compute),
            state: state.into(),
        })
    }

    pub fn admit_task(&self, key: GroupKey) -> bool {
        let mut state = self.state.lock();
        let group = state.groups.get_mut(&key);
        group.is_none_or(|group| group.backlog.admit_task(self.runtime.now()))
    }

    pub fn set_checkpoint_priority(self: &Arc<Self>, priority: CheckpointPriority) {
        self.update_state(|state, _| state.checkpoint_priority = priority);
    }

    pub fn charge_cpu_time(&self, tenant: TenantKey, class: Class, cpu_time: Duration) {
        self.state.lock().charge_cpu_time(tenant, class, cpu_time.min(MAX_POLL_CHARGE));
    }

    pub fn take_cpu_times(&self) -> CpuTimes {
        std::mem::take(&mut self.state.lock().meter.tenant_times)
    }

    pub fn get_usage(&self) -> [CpuUsage; Class::COUNT] {
        let state = self.state.lock();
        Class::ALL.map(|class| CpuUsage {
            cpu_time: state.meter.class_times[class as usize],
            queue_length: state.queue.count_items(class),
        })
    }

    /// Applies `update`, and then grants the threads that are free.
    fn update_state<T>(self: &Arc<Self>, update: impl FnOnce(&mut PoolState, Duration) -> T) -> T {
        let now = self.runtime.now();
        let mut state = self.state.lock();
        let result = update(&mut state, now);
        let had_deferred_query = state.has_deferred_query;
        let tasks: Vec<_> = std::iter::from_fn(|| self.dispatch_task(&mut state, now)).collect();
        let needs_check = state.has_deferred_query && !had_deferred_query;
        drop(state);
        tasks.iter().for_each(|task| task.waker.wake());
        if needs_check {
            self.clone().schedule_query_check();
        }
        result
    }

    fn schedule_query_check(self: Arc<Self>) {
        self.runtime.clone().spawn(async move {
            tokio::time::sleep(DEFERRED_QUERY_CHECK_INTERVAL).await;
            self.update_state(|state, _| state.has_deferred_query = false);
        });
    }

    /// Releases the thread of `task`, and charges it the `cpu_time` of a poll that has ended at `now`.
    fn finish_poll(
        &self,
        state: &mut PoolState,
        task: &TaskState,
        cpu_time: Duration,
        now: Duration,
    ) {
        if task.group.class == Class::Query
            && (state.checkpoint_priority == CheckpointPriority::Exclusive
                || self.runtime.count_backlogged_io_threads() > 0)
        {
            let start_time = state.query_debt_end_time.max(now.saturating_sub(cpu_time));
            let debt = cpu_time * QUERY_CORE_DIVISOR / self.core_count as u32;
            state.query_debt_end_time = (start_time + debt).min(now + MAX_QUERY_DEBT);
        }
        state.release_thread(task, cpu_time);
    }

    fn dispatch_task(&self, state: &mut PoolState, now: Duration) -> Option<Arc<TaskState>> {
        let task = self.pop_task(state, now)?;
        state.get_group(&task).backlog.remove_waiter();
        state.grant_thread(&task);
        Some(task)
    }

    /// A poll cannot be preempted, except by the kernel. So the threads beyond the core count are
    /// reserved for groups that have none, which then do not wait for another group's long poll.
    /// For the same reason, tasks with long polls never hold more threads than there are cores.
    fn pop_task(&self, state: &mut PoolState, now: Duration) -> Option<Arc<TaskState>> {
        let (queue, running_count) = (&mut state.queue, state.running_count);
        if running_count >= self.thread_count || queue.is_empty() {
            return None;
        }
        let has_free_core = running_count < self.core_count;
        let admits_long_poll = state.long_poll_count < self.core_count;
        let get_running_count = |class: Class| state.running_class_counts[class as usize];
        let has_queries = get_running_count(Class::Query) + queue.count_items(Class::Query) > 0;
        let io_thread_count = self.runtime.count_backlogged_io_threads();
        let is_exclusive = state.checkpoint_priority == CheckpointPriority::Exclusive;
        let has_spare_core = running_count + io_thread_count < self.core_count
            && (!is_exclusive || queue.count_items(Class::Checkpoint) == 0);
        let admits_query = (io_thread_count == 0 && !is_exclusive)
            || has_spare_core
            || now >= state.query_debt_end_time;
        state.has_deferred_query |= !admits_query && queue.count_items(Class::Query) > 0;
        let admits_merge = (!has_queries && io_thread_count == 0)
            || get_running_count(Class::Merge) < self.core_count.div_ceil(MERGE_CORE_DIVISOR);
        let admits_merge = admits_merge && (!is_exclusive || has_spare_core);
        let prefers_checkpoint = state.checkpoint_priority >= CheckpointPriority::Urgent
            && get_running_count(Class::Checkpoint)
                < self.core_count - self.core_count / RESERVED_CORE_DIVISOR;
        let get_eligibility = |key: QueueKey, task: &Arc<TaskState>| {
            if (key.class == Class::Merge && !admits_merge)
                || (key.class == Class::Query && !admits_query)
            {
                return Eligibility::SkipClass;
            }
            // These include small administrative calls, which must not wait for each other's turns.
            let is_small_commit = task.group.is_small_commit();
            let is_eligible =
                (has_free_core || is_small_commit || state.groups[&task.group].running_count == 0)
                    && (admits_long_poll || !task.group.has_long_polls());
            if is_eligible { Eligibility::Ready } else { Eligibility::SkipTenant }
        };
        let checkpoint = prefers_checkpoint.then(|| {
            queue.pop_eligible(|key, task| match key.class {
                Class::Log | Class::Checkpoint => get_eligibility(key, task),
                _ => Eligibility::SkipClass,
            })
        });
        let (_, task) = checkpoint.flatten().or_else(|| queue.pop_eligible(get_eligibility))?;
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
    /// The inherited classes for which `queue_key` was last checked.
    waiters: InheritedClasses,
    /// The CPU time of the last poll, until it has been charged.
    poll_cpu_time: Option<Duration>,
}

impl Registration {
    /// Registers a task, and requests the thread for its first poll.
    pub fn new(pool: Arc<PoolThreads>, group: GroupKey) -> Self {
        let task = Arc::new(TaskState {
            group,
            has_thread: false.into(),
            waker: AtomicWaker::new(),
            inheritor: Inheritor::default(),
            queue_class: group.class.into(),
            queue_time: Mutex::default(),
            joined_futures: Default::default(),
            critical_section_count: u32::from(group.class == Class::Log).into(),
        });
        let (rank, queue_key) = pool.update_state(|state, now| {
            state.spawned_count += 1;
            state.get_group(&task).task_count += 1;
            let rank = if group.size == TaskSize::Short { 0 } else { state.spawned_count };
            (rank, state.request_thread(&task, rank, now))
        });
        let waiters = InheritedClasses::new(Some(task.inheritor.clone()));
        Self {
            pool,
            task,
            waiters,
            rank,
            is_thread_requested: true,
            queue_key,
            poll_cpu_time: None,
        }
    }

    pub async fn acquire_thread(&mut self) {
        if !std::mem::replace(&mut self.is_thread_requested, true) {
            self.queue_key = self
                .pool
                .update_state(|state, now| state.request_thread(&self.task, self.rank, now));
        }
        let has_thread = || self.task.has_thread.load(Relaxed);
        let start_time = (!has_thread()).then(|| self.pool.runtime.now());
        let mut grant = poll_fn(|context| {
            // A waker that stays registered would cause a needless poll at the next grant.
            if !has_thread() {
                self.task.waker.register(context.waker());
            }
            if has_thread() { Poll::Ready(()) } else { Poll::Pending }
        });
        loop {
            tokio::select! {
                biased;
                () = &mut grant => break,
                () = self.waiters.wait_for_change() => {}
            }
            self.queue_key = self.pool.update_state(|state, _| {
                let task = state.queue.remove(self.queue_key?)?;
                Some(state.push_task(&task, self.rank))
            });
        }
        if let Some(start_time) = start_time {
            *self.task.queue_time.lock() += self.pool.runtime.now().saturating_sub(start_time);
        }
    }

    pub fn record_poll(&mut self, cpu_time: Duration) {
        self.poll_cpu_time = Some(cpu_time.min(MAX_POLL_CHARGE));
    }

    /// Charges the poll. A task that `is_runnable` competes for the thread that it releases.
    pub fn release_thread(&mut self, is_runnable: bool) {
        let cpu_time = self.poll_cpu_time.take().unwrap_or_default();
        self.is_thread_requested = is_runnable;
        self.queue_key = self.pool.update_state(|state, now| {
            self.pool.finish_poll(state, &self.task, cpu_time, now);
            is_runnable.then(|| state.request_thread(&self.task, self.rank, now))?
        });
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.pool.update_state(|state, now| {
            self.pool.finish_poll(state, &self.task, self.poll_cpu_time.unwrap_or_default(), now);
            let is_queued = self.queue_key.is_some_and(|key| state.queue.remove(key).is_some());
            let group = state.get_group(&self.task);
            if is_queued {
                group.backlog.remove_waiter();
            } else if self.poll_cpu_time.is_some() {
                group.backlog.record_completion(now);
            }
            group.task_count -= 1;
            if group.task_count == 0 {
                state.groups.remove(&self.task.group);
            }
        });
    }
}
