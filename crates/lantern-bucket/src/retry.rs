//! Timeouts, retries and hedges.

use std::{pin::pin, time::Duration};

use lantern_scheduler::{Class, InheritedClasses};
use tokio::time::{sleep, timeout};

use crate::{
    BackendError, Bucket, BucketError, ErrorKind, Permit, Priority, RequestKind,
    congestion::{SMALL_TRANSFER_BYTES, compute_slow_transfer_time},
    scheduler::Demand,
};

/// The timeout of a hedge. It bounds how long an operation stays stuck after a partition heals.
const HEDGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The timeout of an operation that makes a single attempt.
pub(crate) const SINGLE_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

/// The backoff after a 409 grows to this many latencies, which separates about as many writers.
const MAX_CONFLICT_BACKOFF_FACTOR: u32 = 16;

/// Bounds the delay of the next hedge, and that backoff. From the third failure on, it may be twice this.
const MAX_CONFLICT_DELAY: Duration = Duration::from_secs(3);

/// Checkpoints, warming and merges get one connection's share of a slow link beside those of the
/// log, so their hedges wait this many overdue delays.
const BULK_HEDGE_FACTOR: u32 = 4;

/// The link's estimated capacity delays a hedge by at most this long, since an idle node underestimates it.
const MAX_UPLOAD_HEDGE_DELAY: Duration = Duration::from_secs(8);

/// The least time between two reads that check whether overdue transfers still saturate the link.
const SATURATION_PROBE_INTERVAL: Duration = Duration::from_millis(250);

impl Bucket {
    /// Makes one attempt.
    pub(crate) async fn run_once<T>(
        &self,
        key: &str,
        demand: Demand,
        attempt: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BucketError> {
        let report_error = |cause| BucketError::new(demand.kind, key, cause);
        let permit = self.acquire_permit_unless_stalled(demand).await.map_err(report_error)?;
        permit.run_attempt(SINGLE_ATTEMPT_TIMEOUT, pin!(attempt)).await.map_err(report_error)
    }

    /// Repeats an idempotent attempt until it succeeds, fails permanently or exceeds the retry
    /// timeout. At most two attempts are in flight: one with a long timeout, and a hedge.
    pub(crate) async fn run_with_retries<T, F: Future<Output = Result<T, BackendError>>>(
        &self,
        key: &str,
        demand: Demand,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, BucketError> {
        let report_error = |cause| BucketError::new(demand.kind, key, cause);
        let (runtime, retry_timeout) = (&self.0.runtime, self.0.options.retry_timeout);
        let mut min_hedge_delay = demand.min_hedge_delay;
        // The time that the first attempt waits for its permit does not count.
        let mut deadline = None;
        let mut failure_count = 0;
        loop {
            let permit = self.acquire_permit_unless_stalled(demand).await.map_err(report_error)?;
            let start_time = runtime.now();
            let deadline = *deadline.get_or_insert(start_time + retry_timeout);
            let overdue = permit.wait_until_overdue();
            let wait_for_hedge = async move {
                let overdue_delay = overdue.await;
                if overdue_delay < min_hedge_delay {
                    sleep(min_hedge_delay - overdue_delay).await;
                }
                overdue_delay.max(min_hedge_delay)
            };
            let cause = {
                let attempt = pin!(start_attempt());
                let result = tokio::select! {
                    biased;
                    result = permit.run_attempt(retry_timeout, attempt) => result,
                    result = self.run_hedges(key, demand, wait_for_hedge, &start_attempt) => result,
                };
                match result {
                    Err(cause) if cause.kind.is_retryable() && runtime.now() < deadline => cause,
                    result => return result.map_err(report_error),
                }
            };
            tracing::debug!(request = %demand.kind, ?key, %cause, "retrying");
            if cause.kind == ErrorKind::Conflict {
                // A store may reject all of the writes that overlap. The next attempt must be alone
                // for a whole latency: without a hedge, and between those of other nodes.
                let latency = runtime.now().saturating_sub(start_time);
                min_hedge_delay = min_hedge_delay.max(MAX_CONFLICT_DELAY.min(4 * latency));
                let factor = (2 * (failure_count + 1)).min(MAX_CONFLICT_BACKOFF_FACTOR);
                let max_backoff = MAX_CONFLICT_DELAY * if failure_count < 2 { 1 } else { 2 };
                sleep(max_backoff.min(latency * factor).mul_f64(runtime.random_fraction())).await;
            }
            self.back_off(demand.priority, failure_count).await;
            failure_count += 1;
        }
    }

    /// Waits for a permit for as long as the queue advances.
    #[lantern_runtime::boxed_future]
    async fn acquire_permit_unless_stalled(&self, demand: Demand) -> Result<Permit, BackendError> {
        let mut acquisition = pin!(self.acquire_permit(demand));
        loop {
            if let Ok(permit) = timeout(self.0.options.retry_timeout, &mut acquisition).await {
                return Ok(permit);
            }
            if self.0.scheduler.lock().get_budget(demand.kind).window.is_stalled() {
                let reason = "not sent, because earlier transfers are unanswered";
                return Err(BackendError::new(ErrorKind::Timeout, reason));
            }
        }
    }

    /// After `wait_for_hedge`, which returns its duration, sends one hedge after another until one has a final result.
    async fn run_hedges<T, F: Future<Output = Result<T, BackendError>>>(
        &self,
        key: &str,
        mut demand: Demand,
        wait_for_hedge: impl Future<Output = Duration>,
        start_attempt: &impl Fn() -> F,
    ) -> Result<T, BackendError> {
        let start_time = self.0.runtime.now();
        let delay = wait_for_hedge.await;
        if demand.priority != Priority::Log
            && demand.size.is_none_or(|size| size > SMALL_TRANSFER_BYTES)
        {
            demand.size = Box::pin(self.wait_for_slow_transfer(key, demand, start_time)).await;
        }
        let mut failure_count = 0;
        loop {
            // Boxing keeps the future of every operation small, and hedges are rare.
            let hedge = Box::pin(async {
                let mut permit = self.acquire_permit(demand).await;
                permit.mark_as_duplicate();
                self.0.monitor.lock().record_hedge(demand.kind, demand.size.unwrap_or(0));
                permit.run_attempt(HEDGE_TIMEOUT, pin!(start_attempt())).await
            });
            let hedge_start_time = self.0.runtime.now();
            match hedge.await {
                // The store is slow, not the first attempt, so more hedges would only add conflicts.
                Err(error)
                    if error.kind == ErrorKind::Conflict
                        && self.0.runtime.now() > hedge_start_time + delay =>
                {
                    return Err(error);
                }
                Err(error) if error.kind.is_retryable() => {
                    self.back_off(demand.priority, failure_count).await;
                    failure_count += 1;
                }
                result => return result,
            }
        }
    }

    /// A large transfer may be overdue because the link is slower, or the object larger, than was
    /// assumed. Reads one byte of `key` to measure both, and waits until the transfer that began at
    /// `start_time` is overdue by those measurements too. Returns the size of the transfer.
    ///
    /// The window of a stalled link says little about its bandwidth. If that byte waits in a queue,
    /// the overdue transfers are still moving, and a hedge would only take bandwidth from them. The
    /// read is then repeated until the queue is gone, or even the slowest link would have finished.
    async fn wait_for_slow_transfer(
        &self,
        key: &str,
        demand: Demand,
        start_time: Duration,
    ) -> Option<u64> {
        // Meanwhile the transfer counts against the budget again.
        let _transfer_permit = self.acquire_permit(demand).await;
        loop {
            let permit =
                self.acquire_permit(Demand::new(RequestKind::Get, Priority::Log, Some(1))).await;
            let probe_start_time = self.0.runtime.now();
            let probe =
                permit.run_attempt(HEDGE_TIMEOUT, pin!(self.send_get(key, Some(0..1)))).await;
            let now = self.0.runtime.now();
            let is_answered =
                probe.as_ref().err().is_none_or(|error| error.kind == ErrorKind::Throttled);
            let size = demand.size.or(probe.ok().flatten().map(|object| object.size))?;
            let (delay, is_saturated) = {
                let mut scheduler = self.0.scheduler.lock();
                let has_queued =
                    is_answered && scheduler.is_queued_read(now.saturating_sub(probe_start_time));
                let budget = scheduler.get_budget(demand.kind);
                (budget.get_overdue_delay(demand, size), budget.window.is_stalled() && has_queued)
            };
            let delay = if demand.priority >= Priority::Checkpoint {
                (delay * BULK_HEDGE_FACTOR).max(self.compute_min_upload_delay(demand.kind, size))
            } else {
                delay
            };
            let remaining_time = (start_time + delay).saturating_sub(now);
            if !is_saturated || now >= start_time + compute_slow_transfer_time(size) {
                sleep(remaining_time).await;
                return Some(size);
            }
            sleep(remaining_time.max(SATURATION_PROBE_INTERVAL)).await;
        }
    }

    /// Returns the time before which a bulk upload of `size` bytes gets no hedge. Small requests can be
    /// fast on a slow link, so their latency does not show that the upload is still moving. A hedge would
    /// then halve its bandwidth (journal/bugs/hedges-starve-a-slow-upload.md).
    fn compute_min_upload_delay(&self, kind: RequestKind, size: u64) -> Duration {
        let capacity = self.estimate_upload_capacity();
        if kind != RequestKind::Put || capacity == 0.0 {
            return Duration::ZERO;
        }
        let seconds = f64::from(BULK_HEDGE_FACTOR) * size as f64 / capacity;
        Duration::from_secs_f64(seconds.min(MAX_UPLOAD_HEDGE_DELAY.as_secs_f64()))
    }

    /// Sleeps for a randomized, exponentially growing time after `failure_count` earlier failures.
    pub async fn back_off(&self, priority: Priority, failure_count: u32) {
        let waiters = InheritedClasses::get_current();
        let class = Class::ALL.into_iter().find(|class| waiters.contains(*class));
        let policy = class.map_or(priority, Priority::from_class).min(priority).get_policy();
        let limit = (policy.min_backoff * (1 << failure_count.min(10))).min(policy.max_backoff);
        sleep(limit.mul_f64(0.5 + self.0.runtime.random_fraction() / 2.0)).await;
    }
}
