//! The life cycle of one attempt: it waits for the scheduler, runs, and reports what it observed.

use std::{collections::BTreeSet, time::Duration};

use lantern_runtime::Runtime;
use lantern_scheduler::{Class, TenantKey};

use crate::{
    AttemptMonitor, BackendError, Bucket, ErrorKind, Priority, RequestKind, TransferProgress,
    congestion::TransferSample,
    scheduler::{BucketUsage, Demand, Grant, Scheduler},
    transfer_check::OverdueDownload,
};

/// No optional PUT is sent while the log takes this share of a slow link. Its packs, runs and archives
/// need three times as much, and commits wait for those.
const MAX_SLOW_LINK_LOG_SHARE: f64 = 0.25;

impl Bucket {
    /// Returns the runtime whose clock and executor the attempts use.
    pub fn get_runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    /// Limits the transfers of queries, warming and merges to what the cores can spare beside a log.
    pub fn limit_bulk_transfers(&self) {
        let core_count = self.0.runtime.get_core_count() as u64;
        for kind in [RequestKind::Get, RequestKind::Put] {
            self.0.scheduler.lock().get_budget(kind).core_count = Some(core_count);
        }
    }

    /// Returns whether a query should be admitted, which it is unless the cache misses of `tenant`
    /// have a backlog that is persistent or too long for the deadline of the current `WorkContext`,
    /// or it is cold while those of many tenants wait. It would then spend GETs and still time out.
    pub fn admit_query(&self, tenant: TenantKey) -> bool {
        let now = self.0.runtime.now();
        self.0.scheduler.lock().get_channel(RequestKind::Get).admit_query(tenant, now)
    }

    /// Names the tenants that count as cold in [`Self::admit_query`].
    pub fn set_cold_tenants(&self, tenants: BTreeSet<TenantKey>) {
        self.0.scheduler.lock().get_channel(RequestKind::Get).cold_tenants = tenants;
    }

    /// Returns an array that is indexed by [`Class`].
    pub fn get_usage(&self) -> [BucketUsage; Class::COUNT] {
        let scheduler = self.0.scheduler.lock();
        Class::ALL.map(|class| scheduler.get_usage(class))
    }

    /// Returns how many bytes of uploads the link is estimated to carry without a long queue.
    pub fn get_upload_window_bytes(&self) -> u64 {
        self.0.scheduler.lock().get_budget(RequestKind::Put).window.get_byte_limit(Class::Log)
    }

    /// Returns whether optional requests would take bandwidth from necessary uploads.
    pub fn is_upload_congested(&self) -> bool {
        let now = self.0.runtime.now();
        self.0.scheduler.lock().get_budget(RequestKind::Put).window.is_congested(now)
    }

    /// Waits until a PUT of `size` bytes may be sent.
    pub async fn acquire_upload_permit(&self, size: u64, priority: Priority) -> Permit {
        self.acquire_permit(Demand::new(RequestKind::Put, priority, Some(size))).await
    }

    /// Returns a permit for an optional PUT of `size` bytes, if the link has capacity to spare.
    pub fn try_acquire_spare_upload_permit(&self, size: u64, priority: Priority) -> Option<Permit> {
        let (demand, now) =
            (Demand::new(RequestKind::Put, priority, Some(size)), self.0.runtime.now());
        let max_log_rate = match self.is_link_slow() {
            true => MAX_SLOW_LINK_LOG_SHARE * self.estimate_upload_capacity(),
            false => f64::INFINITY,
        };
        let mut scheduler = self.0.scheduler.lock();
        let channel = scheduler.get_channel(demand.kind);
        if channel.budget.get_log_rate(now) > max_log_rate {
            return None;
        }
        let grant = channel.admit_optional(demand, now)?;
        Some(self.create_permit(grant))
    }

    pub(crate) fn create_permit(&self, grant: Grant) -> Permit {
        let (bucket, progress) = (self.clone(), TransferProgress::new());
        let monitor = AttemptMonitor { bucket, grant, progress, repetition_count: 0 };
        Permit {
            monitor,
            initial_starved_time: self.0.runtime.get_starved_time(),
            is_released: false,
        }
    }

    /// Applies `update`, and then admits the waiters for `kind` that fit.
    pub(crate) fn update_scheduler(&self, kind: RequestKind, update: impl FnOnce(&mut Scheduler)) {
        let now = self.0.runtime.now();
        let mut scheduler = self.0.scheduler.lock();
        update(&mut scheduler);
        let grants = scheduler.admit_waiters(kind, now);
        // A permit whose receiver is gone takes the lock when it is dropped.
        drop(scheduler);
        for (sender, grant) in grants {
            let _ = sender.send(self.create_permit(grant));
        }
    }
}

/// The right to send one attempt now. Dropping it returns its share of the budget.
pub struct Permit {
    pub(crate) monitor: AttemptMonitor,
    /// [`Runtime::get_starved_time`] when the permit was granted.
    initial_starved_time: Duration,
    is_released: bool,
}

impl Permit {
    pub(crate) fn get_priority(&self) -> Priority {
        self.monitor.grant.demand.priority
    }

    /// Returns an observer of the attempt, which stays valid after the permit is spent.
    pub fn get_monitor(&self) -> AttemptMonitor {
        self.monitor.clone()
    }

    /// Says that the attempt repeats `count` others, so that one stuck key does not stall the whole link.
    pub fn set_repetition_count(&mut self, count: u32) {
        self.monitor.repetition_count = count;
    }

    /// Runs `attempt` until none of its bytes have moved for `min_timeout`, or longer on a slow store.
    pub(crate) async fn run_attempt<T>(
        mut self,
        min_timeout: Duration,
        attempt: impl Future<Output = Result<T, BackendError>> + Unpin,
    ) -> Result<T, BackendError> {
        let Demand { kind, priority, size, .. } = self.monitor.grant.demand;
        let progress = self.monitor.progress.clone();
        let grant_time = progress.get_state().start_time;
        let attempt = progress.measure_local_delay(grant_time, attempt);
        let wait_for_timeout = async {
            self.monitor.wait_until_overdue().await;
            self.record_overdue();
            let download = (kind == RequestKind::Get && self.monitor.repetition_count > 0)
                .then(|| OverdueDownload::new(&self.monitor.bucket, size));
            self.monitor.wait_for_timeout(min_timeout).await;
            let bucket = &self.monitor.bucket.0;
            let now = bucket.runtime.now();
            bucket.monitor.lock().record_end(kind, Some(ErrorKind::Timeout), now, now);
            match download {
                Some(download) => download.record_timeout(),
                None => bucket.monitor.lock().record_failed_transfer(kind, size, now),
            }
        };
        let result = tokio::select! {
            biased;
            result = attempt => result,
            () = wait_for_timeout => Err(ErrorKind::Timeout.into()),
        };
        self.monitor.report_slow_transfer();
        let now = self.monitor.bucket.0.runtime.now();
        match result.as_ref().err().map(|error| error.kind) {
            None | Some(ErrorKind::Conflict) => self.record_response(),
            Some(ErrorKind::Throttled) => self.release_with(|scheduler| {
                let budget = scheduler.get_budget(kind);
                budget.record_response(true);
                budget.record_throttled_attempt(priority, now);
            }),
            Some(_) => {}
        }
        result
    }

    /// Returns for how long this process has had no core during the attempt. The local delay omits that
    /// time, because a process without a core wakes no task.
    fn measure_starved_time(&self) -> Duration {
        self.monitor.bucket.0.runtime.get_starved_time().saturating_sub(self.initial_starved_time)
    }

    fn record_overdue(&mut self) {
        let Grant { demand, size, start_time, .. } = self.monitor.grant;
        let is_duplicate = self.monitor.repetition_count > 0;
        let was_starved = !self.measure_starved_time().is_zero();
        self.release_with(|scheduler| {
            if demand.priority != Priority::Log && !was_starved {
                scheduler.get_budget(demand.kind).window.record_overdue(
                    size,
                    start_time,
                    is_duplicate,
                );
            }
        });
    }

    fn record_response(&mut self) {
        let Grant { demand, size, start_time, concurrent_bytes, .. } = self.monitor.grant;
        let (now, progress) =
            (self.monitor.bucket.0.runtime.now(), self.monitor.progress.get_state());
        if demand.kind == RequestKind::Put && demand.priority <= Priority::Checkpoint {
            self.monitor.bucket.0.monitor.lock().upload_capacity.record_urgent_upload(size, now);
        }
        let starved_time = self.measure_starved_time();
        let sample = TransferSample {
            size,
            start_time,
            latency: now.saturating_sub(start_time),
            local_delay: progress.local_delay.max(starved_time),
            concurrent_bytes,
            idle_time: progress.get_max_idle_time().saturating_sub(starved_time),
            moved_bytes: progress.moved_bytes,
        };
        self.release_with(|scheduler| {
            scheduler.get_budget(demand.kind).record_response(false);
            if demand.priority != Priority::Log && demand.service_time.is_zero() {
                scheduler.get_budget(demand.kind).record_transfer(demand.priority, &sample, now);
            }
        });
    }

    /// Returns this permit's share of the budget, if it still holds it, and applies `update`.
    fn release_with(&mut self, update: impl FnOnce(&mut Scheduler)) {
        let (grant, was_released) =
            (self.monitor.grant, std::mem::replace(&mut self.is_released, true));
        self.monitor.bucket.update_scheduler(grant.demand.kind, |scheduler| {
            if !was_released {
                scheduler.get_budget(grant.demand.kind).release(&grant);
            }
            update(scheduler);
        });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if !self.is_released {
            self.release_with(|_| {});
        }
    }
}
