//! The production clock and thread pools.

use std::{io, sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

use crate::{Backend, Pool, Runtime};

/// The commit path needs about 60 µs of an I/O thread, so 8 threads carry more than a node's share
/// of the bucket. More threads only add work stealing and wake-ups.
const MAX_IO_THREAD_COUNT: usize = 8;

/// When cores are contended, each pool gets about 40% of the CPU weight of the one before it.
/// Starved I/O threads would refuse commits, whose retries then cost more than the queries gained.
const QUERY_NICE_INCREMENT: i32 = 4;
const BACKGROUND_NICE_INCREMENT: i32 = 8;

/// Owns the three thread pools of a node. Dropping it cancels their tasks.
pub struct ThreadPools {
    io: tokio::runtime::Runtime,
    query: tokio::runtime::Runtime,
    background: tokio::runtime::Runtime,
}

impl ThreadPools {
    /// Starts pools sized for `core_count` cores.
    pub fn start(core_count: usize) -> io::Result<Self> {
        let create_builder = |name: &str, thread_count: usize| {
            let mut builder = Builder::new_multi_thread();
            builder.enable_all().thread_name(name).worker_threads(thread_count.max(1));
            builder
        };
        // Under overload, refusals need I/O time too, so a two-core node may use both for it.
        let io_thread_count = core_count.div_ceil(2).clamp(core_count.min(2), MAX_IO_THREAD_COUNT);
        Ok(Self {
            io: create_builder("io", io_thread_count).build()?,
            query: create_builder("query", count_query_threads(core_count))
                .on_thread_start(|| lower_thread_priority(QUERY_NICE_INCREMENT))
                .build()?,
            background: create_builder("background", core_count)
                .on_thread_start(|| lower_thread_priority(BACKGROUND_NICE_INCREMENT))
                .build()?,
        })
    }

    /// Returns the handle that the rest of the node uses.
    pub fn get_runtime(&self) -> Runtime {
        Runtime(Backend::Real(Arc::new(PoolHandles {
            io: self.io.handle().clone(),
            query: self.query.handle().clone(),
            background: self.background.handle().clone(),
        })))
    }

    /// Runs `future` to completion, then stops the pools without waiting for their other tasks.
    pub fn run_to_completion<F: Future>(self, future: F) -> F::Output {
        let output = self.io.block_on(future);
        for pool in [self.background, self.query, self.io] {
            pool.shutdown_background();
        }
        output
    }
}

/// The threads beyond the core count let a query start while long polls occupy every core.
pub(crate) fn count_query_threads(core_count: usize) -> usize {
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
    query: Handle,
    background: Handle,
}

impl PoolHandles {
    pub(crate) fn from_current() -> Self {
        Self { io: Handle::current(), query: Handle::current(), background: Handle::current() }
    }

    pub(crate) fn get_handle(&self, pool: Pool) -> &Handle {
        match pool {
            Pool::Io => &self.io,
            Pool::Query => &self.query,
            Pool::Background => &self.background,
        }
    }
}

pub(crate) fn get_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    // On macOS, the monotonic clock keeps counting while the host sleeps.
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
