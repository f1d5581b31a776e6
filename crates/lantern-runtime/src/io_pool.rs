//! The executor of [`Pool::Io`](crate::Pool::Io), which uses one thread for as long as that keeps up.
//!
//! A poll of an I/O task takes about as long as waking a thread, so sharing two ready tasks between two
//! threads costs more CPU time than it saves latency. All threads therefore take tasks from one queue,
//! and a task is normally run by the thread that woke it. Another thread is woken only when the queue
//! has not been empty for [`MAX_BACKLOG_DURATION`], and one more after each further such period. It
//! goes back to sleep as soon as the queue is empty.
//!
//! Each thread runs a single-threaded Tokio runtime, which provides its reactor and its timers. One
//! Tokio task on each takes the tasks from the queue. A socket or a timer stays with the reactor of the
//! thread that created it, but its task can run on any thread.
//! `journal/executors.md` compares this with Tokio's work-stealing executor.

use std::{
    cell::Cell,
    collections::VecDeque,
    future::poll_fn,
    io, ptr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    task::{Context, Poll, Waker},
    thread,
    time::{Duration, Instant},
};

use async_task::Runnable;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle};

/// Waking a thread takes about 20 µs, so this keeps the wake-ups under 5% of the work that they share.
const MAX_BACKLOG_DURATION: Duration = Duration::from_micros(500);

/// A thread with a backlog checks its sockets and timers after this many polls.
const POLLS_PER_REACTOR_CHECK: u32 = 16;

thread_local! {
    /// The pool of this thread, and the thread's index in it.
    static CURRENT_THREAD: Cell<(*const IoPool, usize)> = const { Cell::new((ptr::null(), 0)) };
}

pub(crate) struct IoPool {
    /// The Tokio runtime of each thread.
    pub reactors: Vec<Handle>,
    state: Mutex<PoolState>,
    /// The threads that have no idle waker. Threads of low priority read it, and must not be preempted
    /// while they hold the lock.
    busy_thread_count: AtomicUsize,
}

struct PoolState {
    queue: VecDeque<Runnable>,
    /// When `queue` was last empty, or last caused a thread to be woken.
    backlog_start_time: Instant,
    /// For each thread that is not taking tasks from `queue`, the waker that makes it do so.
    idle_wakers: Vec<Option<Waker>>,
}

impl PoolState {
    /// Returns the waker of one more thread, if the running ones are not keeping up with the queue.
    fn take_helper_waker(&mut self) -> Option<Waker> {
        let now = Instant::now();
        if now - self.backlog_start_time < MAX_BACKLOG_DURATION {
            return None;
        }
        self.backlog_start_time = now;
        self.idle_wakers.iter_mut().find_map(Option::take)
    }
}

impl IoPool {
    /// Starts threads that run until the process exits.
    pub fn start(thread_count: usize) -> io::Result<&'static Self> {
        let create_runtime = |_| {
            let mut builder = Builder::new_current_thread();
            builder.enable_all().thread_name("io").event_interval(POLLS_PER_REACTOR_CHECK).build()
        };
        let runtimes = (0..thread_count).map(create_runtime).collect::<io::Result<Vec<_>>>()?;
        let pool: &Self = Box::leak(Box::new(Self {
            reactors: runtimes.iter().map(|runtime| runtime.handle().clone()).collect(),
            state: Mutex::new(PoolState {
                queue: VecDeque::new(),
                backlog_start_time: Instant::now(),
                idle_wakers: vec![None; thread_count],
            }),
            busy_thread_count: thread_count.into(),
        }));
        for (index, runtime) in runtimes.into_iter().enumerate() {
            thread::Builder::new().name("io".to_owned()).spawn(move || {
                CURRENT_THREAD.set((pool, index));
                // Tokio would check the reactor after every poll of the future of `block_on`.
                let task = runtime.spawn(poll_fn(move |context| pool.run_task(index, context)));
                runtime.block_on(task)
            })?;
        }
        Ok(pool)
    }

    pub fn schedule_task(&self, task: Runnable) {
        let mut state = self.state.lock();
        let helper_waker = if state.queue.is_empty() {
            state.backlog_start_time = Instant::now();
            None
        } else {
            state.take_helper_waker()
        };
        state.queue.push_back(task);
        let waker = match CURRENT_THREAD.get() {
            (pool, index) if ptr::eq(pool, self) => state.idle_wakers[index].take(),
            _ if state.idle_wakers.iter().all(Option::is_some) => state.idle_wakers[0].take(),
            _ => None,
        };
        self.unlock_state(state);
        waker.into_iter().chain(helper_waker).for_each(Waker::wake);
    }

    /// Polls one task on the thread `index`, so that each gets its own cooperative budget from Tokio.
    fn run_task(&self, index: usize, context: &mut Context) -> Poll<()> {
        let mut state = self.state.lock();
        if let Some(task) = state.queue.pop_front() {
            let helper_waker =
                if state.queue.is_empty() { None } else { state.take_helper_waker() };
            self.unlock_state(state);
            helper_waker.into_iter().for_each(Waker::wake);
            task.run();
            state = self.state.lock();
        }
        if state.queue.is_empty() {
            state.idle_wakers[index] = Some(context.waker().clone());
            self.unlock_state(state);
        } else {
            drop(state);
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn unlock_state(&self, state: MutexGuard<PoolState>) {
        let busy_count = state.idle_wakers.iter().filter(|waker| waker.is_none()).count();
        self.busy_thread_count.store(busy_count, Relaxed);
    }

    /// Only a backlog keeps a second thread from sleeping.
    pub fn count_backlogged_threads(&self) -> usize {
        let busy_count = self.busy_thread_count.load(Relaxed);
        if busy_count > 1 { busy_count } else { 0 }
    }
}
