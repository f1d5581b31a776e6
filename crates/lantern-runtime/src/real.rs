//! The production clock and thread pools.

use std::{cell::Cell, io, time::Duration};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;

use crate::{Backend, Pool, Runtime, Task, cpu_pool::CpuPool, io_pool::IoPool};

/// The commit path needs about 60 µs of an I/O thread, so 8 threads carry more than a node's share
/// of the bucket.
const MAX_IO_THREAD_COUNT: usize = 8;

/// When cores are contended, a write thread gets half the CPU weight of an I/O thread, and four times
/// that of a compute thread. A build is one thread, so with equal weights it would get a sixth of
/// what the I/O threads leave, whatever the fair queue grants it (journal/overload.md).
const WRITE_NICE_INCREMENT: i32 = 3;
const COMPUTE_NICE_INCREMENT: i32 = 9;

/// The kernel's time slices, and so most preemptions, are several times as long.
const MAX_UNMEASURED_POLL_DURATION: Duration = Duration::from_micros(250);

/// The three thread pools of a node. Their threads run until the process exits.
#[derive(Clone, Copy)]
pub struct ThreadPools {
    io: &'static IoPool,
    write: &'static CpuPool,
    compute: &'static CpuPool,
    core_count: usize,
}

impl ThreadPools {
    /// Starts pools sized for `core_count` cores.
    pub fn start(core_count: usize) -> io::Result<Self> {
        // A backlog of commits and their retries must be able to take cores from queries.
        let io = IoPool::start((core_count * 3).div_ceil(4).clamp(1, MAX_IO_THREAD_COUNT))?;
        let (thread_count, reactor) = (count_compute_threads(core_count).max(1), &io.reactors[0]);
        Ok(Self {
            io,
            write: CpuPool::start("write", thread_count, WRITE_NICE_INCREMENT, reactor)?,
            compute: CpuPool::start("compute", thread_count, COMPUTE_NICE_INCREMENT, reactor)?,
            core_count,
        })
    }

    /// Returns the handle that the rest of the node uses.
    pub fn get_runtime(&self) -> Runtime {
        Runtime(Backend::Real(Executor::Pools(*self)))
    }

    /// Runs `future` to completion on the calling thread, without waiting for any other task.
    pub fn run_to_completion<F: Future>(self, future: F) -> F::Output {
        self.io.reactors[0].block_on(future)
    }
}

/// The threads beyond the core count let a query start while long polls occupy every core.
pub(crate) fn count_compute_threads(core_count: usize) -> usize {
    core_count + core_count.div_ceil(2)
}

#[derive(Clone)]
pub(crate) enum Executor {
    Pools(ThreadPools),
    /// One Tokio runtime runs the tasks of all pools.
    Tokio(Handle),
}

impl Executor {
    pub(crate) fn spawn_task<T: Send + 'static>(
        &self,
        pool: Pool,
        future: BoxFuture<'static, T>,
    ) -> Task<T> {
        let pools = match self {
            Self::Pools(pools) => *pools,
            Self::Tokio(runtime) => return Task::from_tokio(runtime.spawn(future)),
        };
        let builder = async_task::Builder::new().propagate_panic(true);
        let (runnable, task) = builder.spawn(|()| future, WithInfo(create_scheduler(pools, pool)));
        runnable.schedule();
        Task::from_pool(task)
    }

    /// Returns the Tokio runtime whose threads run blocking functions.
    pub(crate) fn get_tokio_handle(&self) -> &Handle {
        match self {
            Self::Pools(pools) => &pools.io.reactors[0],
            Self::Tokio(runtime) => runtime,
        }
    }

    pub(crate) fn get_core_count(&self) -> usize {
        match self {
            Self::Pools(pools) => pools.core_count,
            Self::Tokio(runtime) => runtime.metrics().num_workers(),
        }
    }

    pub(crate) fn get_thread_count(&self, pool: Pool) -> usize {
        match (self, pool) {
            (Self::Pools(pools), Pool::Io) => pools.io.reactors.len(),
            (Self::Pools(pools), Pool::Write) => pools.write.thread_count,
            (Self::Pools(pools), Pool::Compute) => pools.compute.thread_count,
            (Self::Tokio(_), _) => self.get_core_count(),
        }
    }

    pub(crate) fn count_backlogged_io_threads(&self) -> usize {
        match self {
            Self::Pools(pools) => pools.io.count_backlogged_threads(),
            Self::Tokio(_) => 0,
        }
    }
}

fn create_scheduler(pools: ThreadPools, pool: Pool) -> impl Fn(Runnable, ScheduleInfo) {
    move |task, info| match pool {
        Pool::Io => pools.io.schedule_task(task),
        Pool::Write => pools.write.schedule_task(task, info),
        Pool::Compute => pools.compute.schedule_task(task, info),
    }
}

pub(crate) fn get_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    return read_clock(ClockId::Boottime);
    // On macOS, the monotonic clock keeps counting while the host sleeps.
    #[cfg(not(target_os = "linux"))]
    return read_clock(ClockId::Monotonic);
}

/// Returns the CPU time of the calling thread's last poll, which took `duration`.
///
/// Reading the thread's CPU clock is a system call, so only a poll that is long enough to hide a
/// preemption does that. It is charged what the clock has counted beyond the thread's earlier polls,
/// which includes the executor's time between them, but no more than `duration`.
pub(crate) fn exclude_preemptions(duration: Duration) -> Duration {
    thread_local! {
        /// The last reading of the CPU clock, plus the short polls since.
        static CHARGED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }
    if duration <= MAX_UNMEASURED_POLL_DURATION {
        CHARGED_TIME.set(CHARGED_TIME.get() + duration);
        return duration;
    }
    let cpu_time = read_clock(ClockId::ThreadCPUTime);
    cpu_time.saturating_sub(CHARGED_TIME.replace(cpu_time)).min(duration)
}

#[cfg(target_os = "linux")]
pub(crate) fn read_spare_cpu_seconds() -> Option<f64> {
    use procfs::CurrentSI;
    let affinity = rustix::thread::sched_getaffinity(None).ok()?;
    let cores = procfs::KernelStats::current().ok()?.cpu_time.into_iter();
    let cores = (0..rustix::thread::CpuSet::MAX_CPU).zip(cores);
    let cores = cores.filter(|(index, _)| affinity.is_set(*index));
    let (idle_ms, stolen_ms) = cores.fold((0, 0), |(idle_ms, stolen_ms), (_, time)| {
        (
            idle_ms + time.idle_ms() + time.iowait_ms().unwrap_or(0),
            stolen_ms + time.steal_ms().unwrap_or(0),
        )
    });
    // A sandboxed kernel reports zeros.
    (idle_ms > 0).then(|| (idle_ms as f64 - stolen_ms as f64) / 1000.0)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_spare_cpu_seconds() -> Option<f64> {
    None
}

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests;
