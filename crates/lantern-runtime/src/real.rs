//! The production clock and thread pools.

use std::{io, sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

use crate::{Backend, Pool, Runtime};

/// The commit path needs about 60 µs of an I/O thread, so 8 threads carry more than a node's share
/// of the bucket. More threads only add work stealing and wake-ups.
const MAX_IO_THREAD_COUNT: usize = 8;

/// When cores are contended, a write thread gets half the CPU weight of an I/O thread, and four times
/// that of a compute thread. A build is one thread, so with equal weights it would get a sixth of
/// what the I/O threads leave, whatever the fair queue grants it (journal/overload.md).
const WRITE_NICE_INCREMENT: i32 = 3;
const COMPUTE_NICE_INCREMENT: i32 = 9;

/// Owns the three thread pools of a node. Dropping it cancels their tasks.
pub struct ThreadPools {
    io: tokio::runtime::Runtime,
    write: tokio::runtime::Runtime,
    compute: tokio::runtime::Runtime,
    core_count: usize,
}

impl ThreadPools {
    /// Starts pools sized for `core_count` cores.
    pub fn start(core_count: usize) -> io::Result<Self> {
        let create_builder = |name: &str, thread_count: usize| {
            let mut builder = Builder::new_multi_thread();
            builder.enable_all().thread_name(name).worker_threads(thread_count.max(1));
            builder
        };
        // A backlog of commits and their retries must be able to take cores from queries.
        let io_thread_count = (core_count * 3).div_ceil(4).min(MAX_IO_THREAD_COUNT);
        Ok(Self {
            io: create_builder("io", io_thread_count).build()?,
            write: create_builder("write", count_compute_threads(core_count))
                .on_thread_start(|| lower_thread_priority(WRITE_NICE_INCREMENT))
                .build()?,
            compute: create_builder("compute", count_compute_threads(core_count))
                .on_thread_start(|| lower_thread_priority(COMPUTE_NICE_INCREMENT))
                .build()?,
            core_count,
        })
    }

    /// Returns the handle that the rest of the node uses.
    pub fn get_runtime(&self) -> Runtime {
        Runtime(Backend::Real(Arc::new(PoolHandles {
            io: self.io.handle().clone(),
            write: self.write.handle().clone(),
            compute: self.compute.handle().clone(),
            core_count: self.core_count,
        })))
    }

    /// Runs `future` to completion, then stops the pools without waiting for their other tasks.
    pub fn run_to_completion<F: Future>(self, future: F) -> F::Output {
        let output = self.io.block_on(future);
        for pool in [self.compute, self.write, self.io] {
            pool.shutdown_background();
        }
        output
    }
}

/// The threads beyond the core count let a query start while long polls occupy every core.
pub(crate) fn count_compute_threads(core_count: usize) -> usize {
    core_count + core_count.div_ceil(2)
}

fn lower_thread_priority(nice_increment: i32) {
    // Only Linux applies `nice` to the calling thread instead of the whole process. A failure
    // leaves the default priority, which is still correct.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(nice_increment);
    }
}

pub(crate) struct PoolHandles {
    io: Handle,
    write: Handle,
    compute: Handle,
    pub(crate) core_count: usize,
}

impl PoolHandles {
    pub(crate) fn from_current() -> Self {
        let core_count = Handle::current().metrics().num_workers();
        Self {
            io: Handle::current(),
            write: Handle::current(),
            compute: Handle::current(),
            core_count,
        }
    }

    pub(crate) fn get_handle(&self, pool: Pool) -> &Handle {
        match pool {
            Pool::Io => &self.io,
            Pool::Write => &self.write,
            Pool::Compute => &self.compute,
        }
    }
}

pub(crate) fn get_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    return read_clock(ClockId::Boottime);
    // On macOS, the monotonic clock keeps counting while the host sleeps.
    #[cfg(not(target_os = "linux"))]
    return read_clock(ClockId::Monotonic);
}

pub(crate) fn get_thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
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
