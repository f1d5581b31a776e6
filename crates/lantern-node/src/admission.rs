//! Decides whether the node accepts a commit or a query, before it has cost much.
//!
//! The scheduler gives each tenant its share of the CPU, so only a tenant that wants more than its
//! share builds a backlog. Admission refuses that tenant's requests, and no other's. The space for
//! records that await a checkpoint is shared in the same spirit.
//!
//! A small commit is the exception: no backlog of CPU time refuses it. By the time that its headers have
//! been decoded, executing it costs the I/O thread little more than refusing it, and a refusal comes back
//! as a retry. Its excess is refused for the log or the checkpoints, where that does save work.
//!
//! Admission also watches the CPU queue for a [`CpuBacklog`] of the whole node. The planner then moves
//! tenants away. If checkpoints lag meanwhile, the node first gives up what it can do without, as
//! [`crate::commit_pressure`] describes. Refusing commits comes last, because their
//! retries take the CPU time that would end the backlog, and it happens before a commit is parsed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{
    ApiError, Gate, TenantName, TenantOperation, Validate, estimate_parsed_bytes, parse_request,
};
use lantern_cluster::CpuBacklog;
use lantern_scheduler::{
    Class, CpuScheduler, MemoryAccount, MemoryLedger, MemoryUse, Reservation, TaskSize, TenantKey,
    WorkContext,
};
use lantern_tenant::{Tenant, TenantError};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::{
    NodeRequest,
    commit_pressure::{CommitPressure, PressureReports},
    context::NodeContext,
    memory::REQUEST_OVERHEAD_BYTES,
};

/// A larger body takes more than about 0.2 ms to parse and encode, so it leaves the I/O threads.
pub(crate) const MAX_INLINE_BODY_BYTES: usize = 64 << 10;

/// A larger body costs several times what its refusal does, so it leaves I/O threads that have a backlog.
const MAX_UNQUEUED_BODY_BYTES: usize = 16 << 10;

/// A larger body takes milliseconds to parse, in one poll, which must not delay queries either.
const MAX_INTERACTIVE_BODY_BYTES: usize = 1 << 20;

/// The node has a [`CpuBacklog`] after requests or checkpoints have waited for a core at every sample
/// of this time. A burst, such as the requests that were held during a takeover, ends sooner.
const MIN_BACKLOG_TIME: Duration = Duration::from_secs(3);

/// A timer is about 1 ms late on idle I/O threads, and was 11 to 64 ms late on saturated ones.
const MIN_BACKLOG_TIMER_DELAY: Duration = Duration::from_millis(5);

pub(crate) struct Admission {
    context: Arc<NodeContext>,
    cpu: CpuScheduler,
    /// How many more bytes of records may await a checkpoint.
    free_log_bytes: AtomicU64,
    scheduling_delay_micros: AtomicU64,
    /// The size of a tenant's memtables above which its commits are refused.
    max_memtable_bytes: u64,
    pub pressure_reports: PressureReports,
    cpu_backlog: Mutex<CpuBacklog>,
    work_backlog: Mutex<CpuBacklog>,
    /// Whether commits have been at risk for [`MIN_BACKLOG_TIME`], for lack of any resource.
    has_lasting_risk: AtomicBool,
}

pub(crate) fn classify_body(body_bytes: usize) -> TaskSize {
    match body_bytes {
        ..=MAX_INLINE_BODY_BYTES => TaskSize::Short,
        size if size <= MAX_INTERACTIVE_BODY_BYTES => TaskSize::Unbounded,
        _ => TaskSize::Bulk,
    }
}

impl Admission {
    pub fn new(context: Arc<NodeContext>) -> Self {
        let budget = context.tenant_context.get_ledger().get_memtable_budget();
        budget.set_capacity_bytes(context.memory.get_memtable_limit());
        Self {
            cpu: context.tenant_context.get_cpu_scheduler().clone(),
            max_memtable_bytes: context
                .memory
                .limit_tenant_options(context.options.tenant.clone())
                .max_memtable_bytes,
            pressure_reports: PressureReports::default(),
            has_lasting_risk: false.into(),
            cpu_backlog: Mutex::default(),
            work_backlog: Mutex::default(),
            context,
            free_log_bytes: u64::MAX.into(),
            scheduling_delay_micros: 0.into(),
        }
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        Duration::from_micros(self.scheduling_delay_micros.load(Relaxed))
    }

    pub fn get_cpu_backlog(&self) -> CpuBacklog {
        *self.cpu_backlog.lock()
    }

    /// Like [`Self::get_cpu_backlog`], but also counts checkpoints that lack something other than CPU time.
    pub fn get_overload(&self) -> CpuBacklog {
        match self.has_lasting_risk.load(Relaxed) {
            true => CpuBacklog::Checkpoints,
            false => self.get_cpu_backlog(),
        }
    }

    /// Like [`Self::get_overload`], but late I/O threads count only while checkpoints lag. A starved host
    /// has those at any load, and giving up tenants does not help it.
    pub fn get_work_backlog(&self) -> CpuBacklog {
        *self.work_backlog.lock()
    }

    pub fn set_free_log_bytes(&self, free_bytes: u64) {
        self.free_log_bytes.store(free_bytes, Relaxed);
    }

    /// Refuses the commit of a tenant that is above its limit or its share already, before it is parsed.
    /// The tenant reserves the size of the record itself when it appends.
    pub fn check_log_space(&self, tenant: &Tenant, body_bytes: usize) -> Result<(), TenantError> {
        let budget = self.context.tenant_context.get_ledger().get_memtable_budget();
        let (held_bytes, free_bytes) =
            (tenant.get_memtable_bytes(), self.free_log_bytes.load(Relaxed));
        let exceeds_limit = |byte_count| {
            byte_count > self.max_memtable_bytes
                || budget.check_share(byte_count, free_bytes).is_err()
        };
        if exceeds_limit(2 * held_bytes) {
            let key = TenantKey::from_name(tenant.get_log().get_tenant().as_str());
            self.pressure_reports.record_lag(key, held_bytes);
            tenant.prioritize_checkpoint();
            // A bulk load always fills the memtable, and its large commits wait for space.
            if body_bytes <= MAX_INLINE_BODY_BYTES && exceeds_limit(held_bytes / 9 * 10) {
                self.pressure_reports.record_risk(key);
            }
        }
        // The tenant decides whether a large commit waits for space instead.
        if held_bytes > self.max_memtable_bytes && body_bytes <= MAX_INLINE_BODY_BYTES {
            tenant.check_backlog(held_bytes)?;
        }
        Ok(budget
            .check_share(held_bytes, free_bytes)
            .inspect_err(|_| tenant.request_checkpoint())?)
    }

    /// See [`crate::Node::admit_headers`].
    pub fn admit_headers(
        &self,
        account: &MemoryAccount,
        tenant: &TenantName,
        operation: &TenantOperation,
        body_bytes: usize,
    ) -> Result<Reservation, ApiError> {
        let create_context =
            || WorkContext::new(Class::Commit, TenantKey::from_name(tenant.as_str()));
        if *operation == TenantOperation::Commit
            && let Some(size) = self.find_task_size(body_bytes)
            && !self.cpu.admit_task(create_context(), size)
        {
            return Err(Class::Commit.report_exceeded_share(Gate::Cpu));
        }
        account.reserve_bytes(REQUEST_OVERHEAD_BYTES)
    }

    /// Returns the result of [`Self::find_task_size`], unless the request is refused.
    pub fn admit_body(
        &self,
        tenant: &Tenant,
        class: Class,
        body: &[u8],
    ) -> Result<Option<TaskSize>, TenantError> {
        tenant.charge_rate_quota(class)?;
        let size = self.find_task_size(body.len());
        size.map_or(Ok(()), |size| tenant.admit_task(class, size)).map(|()| size)
    }

    /// Returns the size of the task that parses a body of `body_bytes`, or `None` if that bypasses
    /// the CPU queue.
    pub fn find_task_size(&self, body_bytes: usize) -> Option<TaskSize> {
        let size = classify_body(body_bytes);
        let is_queued = size != TaskSize::Short
            || (body_bytes > MAX_UNQUEUED_BODY_BYTES
                && self.context.runtime.count_backlogged_io_threads() > 0);
        is_queued.then_some(size)
    }

    /// See [`crate::Node::process_query_text`].
    pub async fn process_query_text<T: Send + 'static>(
        &self,
        account: &MemoryAccount,
        text: Bytes,
        process: impl FnOnce(Bytes) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let Some(size) = self.find_task_size(text.len()) else { return process(text) };
        let work = WorkContext::new(Class::Query, account.get_tenant().unwrap_or(TenantKey::NODE));
        if !self.cpu.admit_task(work, size) {
            return Err(Class::Query.report_exceeded_share(Gate::Cpu));
        }
        self.cpu.spawn(work, size, async move { process(text) }).abort_on_drop().await
    }

    /// Samples the delay of the I/O threads' timers, and whether the node has a [`CpuBacklog`].
    pub async fn run_sampling(self: Arc<Self>) {
        let mut backlog_times = BacklogTimes::default();
        loop {
            let delay = self.context.runtime.sample_timer_delay().await;
            self.scheduling_delay_micros.store(delay.as_micros() as u64, Relaxed);
            self.sample_cpu_backlog(&mut backlog_times, delay);
        }
    }

    fn sample_cpu_backlog(&self, times: &mut BacklogTimes, timer_delay: Duration) {
        let (now, usage) = (self.context.runtime.now(), self.cpu.get_usage());
        let is_waiting = |class: Class| usage[class as usize].queue_length > 0;
        // One saturated connection delays the timers, although it keeps only one thread busy.
        let has_io_backlog = timer_delay >= MIN_BACKLOG_TIMER_DELAY
            || self.context.runtime.count_backlogged_io_threads() > 0;
        times.io_start_time = has_io_backlog.then(|| times.io_start_time.unwrap_or(now));
        let are_writes_waiting =
            Class::ALL.into_iter().any(|class| !class.is_optional() && is_waiting(class));
        let pressure = &mut times.pressure;
        pressure.add_sample(&self.pressure_reports, are_writes_waiting || has_io_backlog, now);
        pressure.configure_schedulers(&self.cpu, self.context.cache.get_bucket(), now);
        // Paused warming and merges are not in the CPU queue.
        let has_waiters =
            are_writes_waiting || is_waiting(Class::Query) || pressure.needs_all_cores(now);
        times.queue_start_time = has_waiters.then(|| times.queue_start_time.unwrap_or(now));
        times.risk_start_time =
            pressure.has_risk(now).then(|| times.risk_start_time.unwrap_or(now));
        self.has_lasting_risk.store(has_lasted(times.risk_start_time, now), Relaxed);
        *self.cpu_backlog.lock() = times.classify_backlog(now);
        *self.work_backlog.lock() = match self.get_overload() {
            CpuBacklog::Checkpoints if times.pressure.has_lag(now) => CpuBacklog::Checkpoints,
            _ if has_lasted(times.queue_start_time, now) => CpuBacklog::Requests,
            _ => CpuBacklog::None,
        };
    }
}

#[derive(Default)]
struct BacklogTimes {
    /// Since this time, every sample has found a task waiting for a core.
    queue_start_time: Option<Duration>,
    pressure: CommitPressure,
    /// Since this time, commits have been at risk.
    risk_start_time: Option<Duration>,
    /// Since this time, every sample has found a backlog on the I/O threads, which delays commits.
    io_start_time: Option<Duration>,
}

fn has_lasted(start_time: Option<Duration>, now: Duration) -> bool {
    start_time.is_some_and(|time| now >= time + MIN_BACKLOG_TIME)
}

impl BacklogTimes {
    fn classify_backlog(&self, now: Duration) -> CpuBacklog {
        match (has_lasted(self.queue_start_time, now), self.pressure.has_lag(now)) {
            _ if has_lasted(self.io_start_time, now) => CpuBacklog::Checkpoints,
            (false, _) => CpuBacklog::None,
            (true, false) => CpuBacklog::Requests,
            (true, true) => CpuBacklog::Checkpoints,
        }
    }
}

impl Admission {
    /// Reserves the memory that parsing the body takes, and parses it.
    pub fn parse_body<T: DeserializeOwned + Validate>(
        &self,
        request: &NodeRequest,
    ) -> Result<(T, Reservation), ApiError> {
        use TenantOperation::*;
        // These have a default for every key, so their body may be omitted.
        let is_optional = matches!(
            request.operation,
            PutSchema | PinSnapshot | CreatePin { .. } | RenewPin { .. }
        );
        let body = if is_optional && request.body.is_empty() { b"{}" } else { &request.body[..] };
        let reservation =
            MemoryAccount::get_current().reserve_bytes(estimate_parsed_bytes(body))?;
        Ok((parse_request(body)?, reservation))
    }

    pub fn get_ledger(&self) -> &MemoryLedger {
        self.context.tenant_context.get_ledger()
    }

    /// Opens an empty account, such as for a body that is arriving or a reply that is being sent.
    pub fn open_request_account(&self, tenant: &TenantName) -> MemoryAccount {
        self.get_ledger().open_account(TenantKey::from_name(tenant.as_str()), MemoryUse::Request)
    }

    /// Like [`Self::open_request_account`], but a tenant's commits have a share of their own. Its queries
    /// fill theirs whenever they wait for reads, which must not refuse its commits.
    pub fn open_operation_account(
        &self,
        tenant: &TenantName,
        operation: &TenantOperation,
    ) -> MemoryAccount {
        let hash = u64::from(TenantKey::from_name(tenant.as_str()));
        let key = TenantKey::from(if *operation == TenantOperation::Commit { !hash } else { hash });
        self.get_ledger().open_account(key, MemoryUse::Request)
    }

    /// Opens the account to attach to a read, and reserves its body in it.
    pub fn reserve_request(
        &self,
        tenant: &TenantName,
        body_bytes: usize,
    ) -> Result<MemoryAccount, ApiError> {
        self.reserve_operation(tenant, &TenantOperation::Query, body_bytes)
    }

    /// Like [`Self::reserve_request`], for any `operation`.
    pub fn reserve_operation(
        &self,
        tenant: &TenantName,
        operation: &TenantOperation,
        body_bytes: usize,
    ) -> Result<MemoryAccount, ApiError> {
        let account = self.open_operation_account(tenant, operation);
        let byte_count = body_bytes + REQUEST_OVERHEAD_BYTES;
        (account.reserve_bytes(byte_count))
            .inspect_err(|error| self.context.counters.record_refusal(error))?
            .transfer_to_account(byte_count);
        Ok(account)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_backlog_of_the_io_threads_is_as_urgent_as_lagging_checkpoints() {
        let times = BacklogTimes { io_start_time: Some(Duration::ZERO), ..Default::default() };
        assert_eq!(
            times.classify_backlog(MIN_BACKLOG_TIME - Duration::from_millis(50)),
            CpuBacklog::None
        );
        assert_eq!(times.classify_backlog(MIN_BACKLOG_TIME), CpuBacklog::Checkpoints);
    }
}
