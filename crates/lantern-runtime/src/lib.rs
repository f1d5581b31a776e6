//! Clock, randomness and executors, real and simulated.
//!
//! Everything from `lantern-node` down receives a [`Runtime`] instead of using the ambient clock,
//! generator or executor. In production it is backed by three thread pools. In a simulation
//! it is a [`SimulatedProcess`] on one paused Tokio thread, which a test can pause, kill or skew.

// This crate is the one that wraps the ambient clock, generator and executor.
#![allow(clippy::disallowed_methods)]

mod cpu_pool;
mod critical;
mod inheritance;
mod io_pool;
mod real;
mod simulated;
mod starvation;
mod task;
mod timer_delay;
mod timestamp;

use std::{future::Future, time::Duration};

/// Makes an `async fn` return a `Pin<Box<dyn Future + Send>>`, at the cost of one allocation a call.
///
/// The compiler otherwise generates a future's state machine again in each crate that awaits it,
/// and its drop glue in each code generation unit, including those of all futures that it awaits.
/// Use this attribute on a large non-generic function whose work takes far longer than an allocation.
/// `journal/build-time.md` has the measurements.
pub use async_recursion::async_recursion as boxed_future;
pub use cpu_pool::hand_over_thread;
use futures::future::BoxFuture;
pub use inheritance::{Donation, Inheritor, PriorityMask};
pub use real::ThreadPools;
pub use simulated::SimulatedProcess;
pub use starvation::{Pauses, Starvation};
pub use task::{AbortOnDrop, Task, yield_to_woken_task};
pub use timestamp::Timestamp;

/// The thread pool that runs a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Sockets, timers and the commit path. A poll should take well under a millisecond.
    Io,
    /// What keeps up with the log: small commits, applies and builds, at a lower scheduling priority.
    Write,
    /// Queries and all other CPU-bound work, at the lowest.
    Compute,
}

/// A handle to the clocks, the random generator and the executors of one process.
#[derive(Clone)]
pub struct Runtime(Backend);

#[derive(Clone)]
enum Backend {
    Real(real::Executor),
    Simulated(SimulatedProcess),
}

impl Runtime {
    /// Uses the real clocks and generator, and runs all pools on the calling Tokio runtime.
    pub fn from_current() -> Self {
        Self(Backend::Real(real::Executor::Tokio(tokio::runtime::Handle::current())))
    }

    /// Creates the runtime of a new [`SimulatedProcess`] on the calling Tokio runtime.
    pub fn new_simulated(seed: u64) -> Self {
        SimulatedProcess::new(seed).get_runtime()
    }

    /// Returns a monotonic time that keeps counting while the process or the host is suspended.
    /// Only differences between two values from one process have a meaning.
    pub fn now(&self) -> Duration {
        match &self.0 {
            Backend::Real(_) => real::get_boot_time(),
            Backend::Simulated(process) => process.get_boot_time(),
        }
    }

    /// Returns the CPU time of a poll on the calling thread that began at `start_time` and has just
    /// ended. It excludes preemptions and pauses, which a simulated poll does not have.
    pub fn measure_poll(&self, start_time: Duration) -> Duration {
        let duration = self.now().saturating_sub(start_time);
        match &self.0 {
            Backend::Real(_) => real::exclude_preemptions(duration),
            Backend::Simulated(_) => duration,
        }
    }

    /// Returns the idle time of the cores that this process may run on, if the system reports it.
    /// Stolen time is subtracted, since a contended hypervisor would not grant all idle time.
    pub fn read_spare_cpu_seconds(&self) -> Option<f64> {
        match &self.0 {
            Backend::Real(_) => real::read_spare_cpu_seconds(),
            Backend::Simulated(_) => None,
        }
    }

    /// Returns the wall-clock time since the Unix epoch. It can jump in either direction.
    pub fn get_unix_time(&self) -> Duration {
        match &self.0 {
            Backend::Real(_) => std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
            Backend::Simulated(process) => process.get_unix_time(),
        }
    }

    /// Reads the monotonic and the wall clock.
    pub fn read_timestamp(&self) -> Timestamp {
        Timestamp { monotonic_time: self.now(), unix_time: self.get_unix_time() }
    }

    /// Returns 64 random bits, from a cryptographically secure generator in production.
    pub fn random_u64(&self) -> u64 {
        match &self.0 {
            Backend::Real(_) => rand::random(),
            Backend::Simulated(process) => process.random_u64(),
        }
    }

    /// Returns 128 random bits, enough for an identifier that is never reused.
    pub fn random_u128(&self) -> u128 {
        u128::from(self.random_u64()) << 64 | u128::from(self.random_u64())
    }

    /// Returns a uniformly distributed number in `[0, 1)`.
    pub fn random_fraction(&self) -> f64 {
        (self.random_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns the number of cores that the pools are sized for; a simulated process has 2.
    pub fn get_core_count(&self) -> usize {
        match &self.0 {
            Backend::Real(executor) => executor.get_core_count(),
            Backend::Simulated(_) => 2,
        }
    }

    /// Returns the number of threads in `pool`.
    pub fn get_thread_count(&self, pool: Pool) -> usize {
        match &self.0 {
            Backend::Real(executor) => executor.get_thread_count(pool),
            Backend::Simulated(_) if pool != Pool::Io => real::count_compute_threads(2),
            Backend::Simulated(_) => 2,
        }
    }

    pub fn is_simulated(&self) -> bool {
        matches!(self.0, Backend::Simulated(_))
    }

    /// Reads a clock that advances during a poll. A simulated process has one only after
    /// [`SimulatedProcess::set_poll_clock`].
    pub fn read_poll_clock(&self) -> Option<Duration> {
        match &self.0 {
            Backend::Real(_) => Some(self.now()),
            Backend::Simulated(process) => process.read_poll_clock(),
        }
    }

    /// Waits for the time of [`SimulatedProcess::set_poll_time`]. In production it does nothing.
    pub async fn simulate_poll_time(&self) {
        if let Backend::Simulated(process) = &self.0
            && !process.get_poll_time().is_zero()
        {
            tokio::time::sleep(process.get_poll_time()).await;
        }
    }

    /// Returns how many threads of [`Pool::Io`] are working off a backlog, which is 0 while one keeps up.
    pub fn count_backlogged_io_threads(&self) -> usize {
        match &self.0 {
            Backend::Real(executor) => executor.count_backlogged_io_threads(),
            Backend::Simulated(process) => process.count_backlogged_io_threads(),
        }
    }

    /// Runs `future` on [`Pool::Io`].
    pub fn spawn<F>(&self, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        self.spawn_on(Pool::Io, future)
    }

    /// Runs `future` on `pool`. Dropping the returned [`Task`] leaves it running.
    pub fn spawn_on<F>(&self, pool: Pool, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let inheritor = Inheritor::default();
        self.spawn_boxed(pool, Box::pin(inheritor.clone().attach_to(future)))
            .with_inheritor(inheritor)
    }

    /// Takes a boxed future, so that the executors' task code is compiled once for each output type `T`.
    fn spawn_boxed<T: Send + 'static>(&self, pool: Pool, future: BoxFuture<'static, T>) -> Task<T> {
        match &self.0 {
            Backend::Real(executor) => executor.spawn_task(pool, future),
            Backend::Simulated(process) => Task::from_tokio(process.spawn(future)),
        }
    }

    /// Calls the short `function` after the current poll. On a thread of [`Pool::Write`] or
    /// [`Pool::Compute`], that takes no task. Elsewhere, a task on another thread may call it sooner.
    pub fn call_after_poll(&self, function: impl FnOnce() + Send + 'static) {
        if let Err(function) = cpu_pool::defer_call(function) {
            self.spawn(async move { function() });
        }
    }

    /// Runs a function that blocks on the local disk. A simulated process runs it inline.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match &self.0 {
            Backend::Real(executor) => {
                let function: Box<dyn FnOnce() -> T + Send> = Box::new(function);
                Task::from_tokio(executor.get_tokio_handle().spawn_blocking(function)).await
            }
            Backend::Simulated(_) => function(),
        }
    }
}

impl std::fmt::Debug for Runtime {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self.0 {
            Backend::Real(_) => "Runtime::Real",
            Backend::Simulated(_) => "Runtime::Simulated",
        })
    }
}
