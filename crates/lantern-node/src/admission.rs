//! Decides whether the node accepts a commit or a query, before it has cost much.
//!
//! The scheduler gives each tenant its share of the CPU, so only a tenant that wants more than its
//! share builds a backlog. Admission refuses that tenant's requests, and no other's. The space for
//! records that await a checkpoint is shared in the same spirit.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use lantern_api::{ApiError, ErrorCode};
use lantern_runtime::{Pool, Runtime};
use lantern_scheduler::{Class, CpuScheduler, TaskSize};
use lantern_tenant::{Tenant, TenantError};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A larger body takes more than about 0.2 ms to parse and encode, so it leaves the I/O threads.
pub(crate) const MAX_INLINE_BODY_BYTES: usize = 64 << 10;

/// A larger body takes milliseconds to parse, in one poll, which must not delay queries either.
const MAX_INTERACTIVE_BODY_BYTES: usize = 1 << 20;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// With a timer this late, the I/O threads wait for a core.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(10);

/// Refusals for this many samples (3 s) are an overload that placement should react to.
const SUSTAINED_SAMPLE_COUNT: u64 = 60;

/// Queries that wait for the bucket need no thread, but must leave request memory for commits.
const MAX_PENDING_QUERY_COUNT: usize = 1024;

/// Counts the unanswered queries of one tenant.
pub(crate) struct QueryPermits(Semaphore);

impl Default for QueryPermits {
    fn default() -> Self {
        Self(Semaphore::new(MAX_PENDING_QUERY_COUNT))
    }
}

impl QueryPermits {
    pub fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, ApiError> {
        self.0.try_acquire().map_err(|_| {
            let message = format!("the tenant has {MAX_PENDING_QUERY_COUNT} unanswered queries");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }
}

pub(crate) struct Admission {
    runtime: Runtime,
    cpu: CpuScheduler,
    /// How many more bytes of records may await a checkpoint.
    free_log_bytes: AtomicU64,
    log_refusal_count: AtomicU64,
    /// Whether even small bodies are parsed by the scheduler. Their backlog would otherwise be in
    /// the sockets, where it is neither fair nor visible.
    is_io_saturated: AtomicBool,
    is_overloaded: AtomicBool,
    scheduling_delay_micros: AtomicU64,
}

pub(crate) fn classify_body(body: &[u8]) -> TaskSize {
    match body.len() {
        ..=MAX_INLINE_BODY_BYTES => TaskSize::Short,
        size if size <= MAX_INTERACTIVE_BODY_BYTES => TaskSize::Unbounded,
        _ => TaskSize::Bulk,
    }
}

impl Admission {
    pub fn new(runtime: Runtime, cpu: CpuScheduler) -> Self {
        Self {
            runtime,
            cpu,
            free_log_bytes: u64::MAX.into(),
            log_refusal_count: 0.into(),
            is_io_saturated: false.into(),
            is_overloaded: false.into(),
            scheduling_delay_micros: 0.into(),
        }
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        Duration::from_micros(self.scheduling_delay_micros.load(Relaxed))
    }

    /// Returns whether commits or queries have been refused for several seconds.
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded.load(Relaxed)
    }

    pub fn set_free_log_bytes(&self, free_bytes: u64) {
        self.free_log_bytes.store(free_bytes, Relaxed);
    }

    /// A tenant may commit while it holds less of the log than twice what is free. So a lone tenant
    /// can reach its own `max_memtable_bytes`, busy ones get equal parts, and a quiet one finds space.
    pub fn check_log_space(&self, tenant: &Tenant) -> Result<(), ApiError> {
        let (held_bytes, free_bytes) =
            (tenant.get_memtable_bytes(), self.free_log_bytes.load(Relaxed));
        if held_bytes / 2 < free_bytes {
            return Ok(());
        }
        tenant.request_checkpoint();
        self.log_refusal_count.fetch_add(1, Relaxed);
        let message = format!(
            "checkpoints lag behind commits: {held_bytes} bytes of the tenant await one, and the \
             node has space for {free_bytes} more"
        );
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    /// Returns the size of the task that parses `body`, or `None` if the I/O thread should do that,
    /// which saves two thread switches.
    pub fn admit_body(
        &self,
        tenant: &Tenant,
        class: Class,
        body: &[u8],
    ) -> Result<Option<TaskSize>, TenantError> {
        let size = classify_body(body);
        if size == TaskSize::Short && !self.is_io_saturated.load(Relaxed) {
            return Ok(None);
        }
        tenant.admit_task(class, size).map(|()| Some(size))
    }

    /// Samples the I/O threads and the refusals. `report_sample` gets the duration of each sample,
    /// and whether the I/O threads lacked CPU time in it.
    pub async fn run_sampling(&self, report_sample: impl Fn(Duration, bool)) {
        let (mut park_count, mut refusal_count, mut refusing_sample_count) = (None, 0, 0);
        loop {
            let start_time = self.runtime.now();
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let duration = self.runtime.now().saturating_sub(start_time);
            let delay = duration.saturating_sub(SAMPLE_INTERVAL);
            self.scheduling_delay_micros.store(delay.as_micros() as u64, Relaxed);

            // Timer delays alone miss a backlog: a timer's task overtakes the requests in sockets.
            let previous_count =
                std::mem::replace(&mut park_count, self.runtime.get_park_count(Pool::Io));
            let is_busy = park_count.is_some() && park_count == previous_count;
            report_sample(duration, is_busy || delay > MAX_TIMER_DELAY);
            if is_busy || self.cpu.count_waiting_tasks(Class::Commit) == 0 {
                self.is_io_saturated.store(is_busy, Relaxed);
            }

            let total_count = self.cpu.get_refusal_count() + self.log_refusal_count.load(Relaxed);
            refusing_sample_count =
                match std::mem::replace(&mut refusal_count, total_count) < total_count {
                    true => u64::min(refusing_sample_count + 1, 2 * SUSTAINED_SAMPLE_COUNT),
                    false => refusing_sample_count.saturating_sub(1),
                };
            self.is_overloaded.store(refusing_sample_count >= SUSTAINED_SAMPLE_COUNT, Relaxed);
        }
    }
}
