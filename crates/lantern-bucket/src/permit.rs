//! The life cycle of one attempt: it waits for the scheduler, runs, and reports what it observed.

use std::{collections::BTreeSet, time::Duration};

use lantern_runtime::Runtime;
use lantern_scheduler::{Class, TenantKey};
use tokio::time::{sleep, timeout};

use crate::{
    BackendError, Bucket, ErrorKind, Priority, RequestKind,
    congestion::{
        RoundTrip, SMALL_TRANSFER_BYTES, TransferSample, compute_max_usual_overdue_delay,
    },
    scheduler::{BucketUsage, Demand, Grant, Scheduler},
};

/// How often an overdue delay that assumes a slow store is compared with the current latencies.
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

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
        self.0.scheduler.lock().get_budget(RequestKind::Put).window.get_byte_limit()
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
        let grant = self.0.scheduler.lock().get_channel(demand.kind).admit_optional(demand, now)?;
        Some(self.create_permit(grant))
    }

    fn create_permit(&self, grant: Grant) -> Permit {
        Permit {
            bucket: self.clone(),
            grant,
            is_released: false,
            is_duplicate: false,
            spans_outage: false,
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
    pub(crate) bucket: Bucket,
    grant: Grant,
    is_released: bool,
    is_duplicate: bool,
    spans_outage: bool,
}

impl Permit {
    pub(crate) fn get_priority(&self) -> Priority {
        self.grant.demand.priority
    }

    /// Returns the time after which the attempt is presumed lost, and may be repeated.
    pub fn get_overdue_delay(&self) -> Duration {
        self.grant.overdue_delay
    }

    /// Returns a future that ends after [`Self::get_overdue_delay`], or sooner if that delay assumes a
    /// slow store and later responses show that the store is fast again. It returns the time that it took.
    pub fn wait_until_overdue(&self) -> impl Future<Output = Duration> + use<> {
        let (bucket, Grant { demand, size, overdue_delay, .. }) = (self.bucket.clone(), self.grant);
        async move {
            let usual_delay = demand.service_time + compute_max_usual_overdue_delay(size);
            let mut elapsed_time = overdue_delay.min(usual_delay);
            sleep(elapsed_time).await;
            while elapsed_time < overdue_delay {
                let current_delay = bucket
                    .0
                    .scheduler
                    .lock()
                    .get_budget(demand.kind)
                    .get_overdue_delay(demand, size);
                if elapsed_time >= demand.service_time + current_delay {
                    break;
                }
                let interval = OVERDUE_CHECK_INTERVAL.min(overdue_delay - elapsed_time);
                sleep(interval).await;
                elapsed_time += interval;
            }
            elapsed_time
        }
    }

    /// Returns whether [`Self::wait_until_overdue`] may end before [`Self::get_overdue_delay`].
    pub fn assumes_slow_store(&self) -> bool {
        let Grant { demand, size, overdue_delay, .. } = self.grant;
        overdue_delay > demand.service_time + compute_max_usual_overdue_delay(size)
    }

    /// Says that the attempt repeats another, so that one stuck key does not stall the whole link.
    pub fn mark_as_duplicate(&mut self) {
        self.is_duplicate = true;
    }

    /// Runs `attempt` for at least `min_timeout`, and longer if it is large or the link is slow.
    pub(crate) async fn run_attempt<T>(
        mut self,
        min_timeout: Duration,
        mut attempt: impl Future<Output = Result<T, BackendError>> + Unpin,
    ) -> Result<T, BackendError> {
        let result = 'attempt: {
            let overdue_delay = tokio::select! {
                biased;
                result = &mut attempt => break 'attempt result,
                delay = self.wait_until_overdue() => delay,
            };
            self.record_overdue();
            let remaining_time = min_timeout.saturating_sub(overdue_delay).max(overdue_delay);
            timeout(remaining_time, attempt).await.unwrap_or_else(|_| {
                let (kind, now) = (self.grant.demand.kind, self.bucket.0.runtime.now());
                self.bucket.0.monitor.lock().record_end(kind, Some(ErrorKind::Timeout), now, now);
                Err(ErrorKind::Timeout.into())
            })
        };
        let Demand { kind, priority, .. } = self.grant.demand;
        match result.as_ref().err().map(|error| error.kind) {
            None | Some(ErrorKind::Conflict) => self.record_response(),
            Some(ErrorKind::Throttled) => self.release_with(|scheduler| {
                let budget = scheduler.get_budget(kind);
                budget.record_response(true);
                budget.urgent_throttle_count += u64::from(priority <= Priority::Blob);
            }),
            Some(_) => {}
        }
        result
    }

    fn record_overdue(&mut self) {
        let Grant { demand, size, start_time, .. } = self.grant;
        let (is_duplicate, mut is_store_responding) = (self.is_duplicate, false);
        self.release_with(|scheduler| {
            let window = &mut scheduler.get_budget(demand.kind).window;
            is_store_responding = window.has_round_trip_since(start_time);
            if demand.priority != Priority::Log {
                window.record_overdue(size, is_store_responding, is_duplicate);
            }
        });
        self.spans_outage = !is_store_responding;
        let metrics = &mut self.bucket.0.monitor.lock().metrics;
        metrics.overdue_put_count += u64::from(demand.kind == RequestKind::Put);
    }

    fn record_response(&mut self) {
        let Grant { demand, size, start_time, concurrent_bytes, .. } = self.grant;
        let now = self.bucket.0.runtime.now();
        let is_timely_read = demand.kind == RequestKind::Get && !self.is_released;
        let sample = TransferSample {
            size,
            start_time,
            latency: now.saturating_sub(start_time),
            concurrent_bytes,
            spans_outage: self.spans_outage,
        };
        self.release_with(|scheduler| {
            if size <= SMALL_TRANSFER_BYTES && demand.service_time.is_zero() {
                scheduler.record_round_trip(
                    RoundTrip { start_time, latency: sample.latency },
                    is_timely_read,
                );
            }
            scheduler.get_budget(demand.kind).record_response(false);
            if demand.priority != Priority::Log && demand.service_time.is_zero() {
                scheduler.get_budget(demand.kind).record_transfer(demand.priority, &sample, now);
            }
        });
    }

    /// Returns this permit's share of the budget, if it still holds it, and applies `update`.
    fn release_with(&mut self, update: impl FnOnce(&mut Scheduler)) {
        let (grant, was_released) = (self.grant, std::mem::replace(&mut self.is_released, true));
        self.bucket.update_scheduler(grant.demand.kind, |scheduler| {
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
