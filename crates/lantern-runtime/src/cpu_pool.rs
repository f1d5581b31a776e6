//! The executor of [`Pool::Write`](crate::Pool::Write) and [`Pool::Compute`](crate::Pool::Compute).
//!
//! The CPU scheduler decides which tasks may run, so this executor only has to give each woken task a
//! thread at once, with as few context switches as possible. All threads take tasks from one queue.
//! Each task that is queued unparks exactly one thread, unless the thread that queues it is about to
//! become free. That is the case for a task that yields, which therefore stays on its thread, and for
//! the task that is woken inside [`hand_over_thread`]. The thread that parked last is unparked first,
//! because its stack and its allocator cache are the most likely to be in a CPU cache.
//!
//! The threads have no reactor. Their timers, their sockets and the tasks of `tokio::spawn` belong to
//! the first I/O thread, so no connection depends on a thread of low priority.
//! `journal/executors.md` compares this with Tokio's work-stealing executor.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    ptr,
    sync::{
        Arc,
        atomic::{
            AtomicBool,
            Ordering::{Acquire, Release},
        },
    },
    thread::{self, Thread},
};

use async_task::{Runnable, ScheduleInfo};
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// What a pool's thread does after the poll that it is running.
#[derive(Clone, Copy, PartialEq)]
enum NextPoll {
    Unassigned,
    /// The poll is about to return, so the next task that it wakes needs no other thread.
    Offered,
    /// The poll has queued a task without unparking a thread for it.
    Assigned,
}

thread_local! {
    static CURRENT_POOL: Cell<*const CpuPool> = const { Cell::new(ptr::null()) };
    static NEXT_POLL: Cell<NextPoll> = const { Cell::new(NextPoll::Unassigned) };
    static DEFERRED_CALLS: RefCell<Vec<Box<dyn FnOnce()>>> = const { RefCell::new(Vec::new()) };
}

/// Calls `function` when the current poll has returned. Gives it back unless a pool's thread is calling.
pub(crate) fn defer_call<F: FnOnce() + 'static>(function: F) -> Result<(), F> {
    if CURRENT_POOL.get().is_null() {
        return Err(function);
    }
    DEFERRED_CALLS.with_borrow_mut(|calls| calls.push(Box::new(function)));
    Ok(())
}

/// Calls `wake_tasks`, and lets the first task of this thread's pool that it wakes run on this thread.
/// That task waits for the end of the current poll, so the caller must return from it at once.
pub fn hand_over_thread<T>(wake_tasks: impl FnOnce() -> T) -> T {
    if NEXT_POLL.get() == NextPoll::Unassigned {
        NEXT_POLL.set(NextPoll::Offered);
    }
    let output = wake_tasks();
    if NEXT_POLL.get() == NextPoll::Offered {
        NEXT_POLL.set(NextPoll::Unassigned);
    }
    output
}

pub(crate) struct CpuPool {
    pub thread_count: usize,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    queue: VecDeque<Runnable>,
    parked_threads: Vec<Arc<Parker>>,
}

struct Parker {
    thread: Thread,
    is_notified: AtomicBool,
}

impl CpuPool {
    /// Starts threads that run until the process exits, with their nice value raised by `nice_increment`.
    pub fn start(
        name: &str,
        thread_count: usize,
        nice_increment: i32,
        reactor: &Handle,
    ) -> io::Result<&'static Self> {
        let pool: &Self = Box::leak(Box::new(Self { thread_count, state: Mutex::default() }));
        for _ in 0..thread_count {
            let reactor = reactor.clone();
            thread::Builder::new().name(name.to_owned()).spawn(move || {
                lower_thread_priority(nice_increment);
                let _reactor_guard = reactor.enter();
                pool.run_tasks()
            })?;
        }
        Ok(pool)
    }

    pub fn schedule_task(&self, task: Runnable, info: ScheduleInfo) {
        // A task that was woken during its poll is scheduled by its thread, after that poll.
        let is_thread_free = ptr::eq(CURRENT_POOL.get(), self)
            && match NEXT_POLL.get() {
                NextPoll::Unassigned => info.woken_while_running,
                NextPoll::Offered => true,
                NextPoll::Assigned => false,
            };
        let mut state = self.state.lock();
        state.queue.push_back(task);
        if is_thread_free {
            NEXT_POLL.set(NextPoll::Assigned);
        } else if let Some(parker) = state.parked_threads.pop() {
            drop(state);
            parker.is_notified.store(true, Release);
            parker.thread.unpark();
        }
    }

    fn run_tasks(&self) -> ! {
        CURRENT_POOL.set(self);
        let parker = Arc::new(Parker { thread: thread::current(), is_notified: false.into() });
        loop {
            let mut state = self.state.lock();
            if let Some(task) = state.queue.pop_front() {
                drop(state);
                NEXT_POLL.set(NextPoll::Unassigned);
                task.run();
                while let Some(function) = DEFERRED_CALLS.with_borrow_mut(Vec::pop) {
                    // The panic hook has printed the message.
                    let _ = catch_unwind(AssertUnwindSafe(function));
                }
            } else {
                state.parked_threads.push(parker.clone());
                drop(state);
                while !parker.is_notified.swap(false, Acquire) {
                    thread::park();
                }
            }
        }
    }
}

fn lower_thread_priority(nice_increment: i32) {
    // Only Linux applies `nice` to the calling thread instead of the whole process. A failure
    // leaves the default priority, which is still correct.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(nice_increment);
    }
}
