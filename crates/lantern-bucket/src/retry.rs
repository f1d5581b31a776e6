//! Timeouts, retries and hedges. A timeout counts from the last movement of the attempt's bytes.

use std::{pin::pin, time::Duration};

use lantern_scheduler::{Class, InheritedClasses};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    AttemptMonitor, BackendError, Bucket, BucketError, ErrorKind, Permit, Priority,
    congestion::SMALL_TRANSFER_BYTES, scheduler::Demand,
};

/// The timeout of a hedge. It bounds how long an operation stays stuck after a partition heals.
const HEDGE_TIMEOUT: Duration = Duration::from_secs(2);

/// This many hedges of a small write that commits wait for are replaced as soon as they are overdue, which
/// is about three times a second. If the store has only become slow, the first attempt is still running.
const SHORT_HEDGE_COUNT: u32 = 16;

/// The timeout of an operation that makes a single attempt.
pub(crate) const SINGLE_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

/// The backoff after a 409 grows to this many latencies, which separates about as many writers.
const MAX_CONFLICT_BACKOFF_FACTOR: u32 = 16;

/// Bounds the delay of the next hedge, and that backoff. From the third failure on, it may be twice this.
const MAX_CONFLICT_DELAY: Duration = Duration::from_secs(3);

/// What the first attempt of an operation and its hedges know of each other.
#[derive(Default)]
struct HedgeState {
    running_hedge: Option<AttemptMonitor>,
    /// The first attempt has timed out, so no further hedge starts.
    is_last_hedge: bool,
}

impl HedgeState {
    /// Returns whether a hedge runs that has moved bytes. Its result then is that of the operation.
    fn let_delivering_hedge_finish(state: &Mutex<Self>) -> bool {
        let mut state = state.lock();
        state.is_last_hedge = (state.running_hedge.as_ref())
            .is_some_and(|hedge| hedge.progress.get_state().moved_bytes > 0);
        state.is_last_hedge
    }
}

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
        mut demand: Demand,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, BucketError> {
        let report_error = |cause| BucketError::new(demand.kind, key, cause);
        let (runtime, retry_timeout) = (&self.0.runtime, self.0.options.retry_timeout);
        // It counts from the last movement of the first attempt, so neither its wait for a permit nor a
        // long transfer prevents a retry.
        let mut deadline = None;
        let mut failure_count = 0;
        loop {
            let permit = self.acquire_permit_unless_stalled(demand).await.map_err(report_error)?;
            let (start_time, monitor) = (runtime.now(), permit.get_monitor());
            let cause = {
                let (attempt, hedge_state) = (pin!(start_attempt()), Mutex::default());
                let run_first_attempt = async {
                    let result = permit.run_attempt(retry_timeout, attempt).await;
                    if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Timeout)
                        && HedgeState::let_delivering_hedge_finish(&hedge_state)
                    {
                        std::future::pending::<()>().await;
                    }
                    result
                };
                let result = tokio::select! {
                    biased;
                    result = run_first_attempt => result,
                    result = self.run_hedges(demand, &monitor, &hedge_state, &start_attempt) => result,
                };
                let deadline = *deadline.get_or_insert_with(|| {
                    runtime.now() + monitor.get_time_until_idle_for(retry_timeout)
                });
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
                demand.min_hedge_delay =
                    demand.min_hedge_delay.max(MAX_CONFLICT_DELAY.min(4 * latency));
                let factor = (2 * (failure_count + 1)).min(MAX_CONFLICT_BACKOFF_FACTOR);
                let max_backoff = MAX_CONFLICT_DELAY * if failure_count < 2 { 1 } else { 2 };
                sleep(max_backoff.min(latency * factor).mul_f64(runtime.random_fraction())).await;
            }
            let backoff = self.back_off(demand.priority, failure_count);
            match cause.kind == ErrorKind::Throttled && !demand.kind.is_write() {
                true => self.shorten_takeover_backoff(monitor.grant.demand.priority, backoff).await,
                false => backoff.await,
            }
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

    /// Sends one hedge after another while `first_attempt` is overdue, until one has a final result.
    async fn run_hedges<T, F: Future<Output = Result<T, BackendError>>>(
        &self,
        demand: Demand,
        first_attempt: &AttemptMonitor,
        state: &Mutex<HedgeState>,
        start_attempt: &impl Fn() -> F,
    ) -> Result<T, BackendError> {
        let start_time = self.0.runtime.now();
        first_attempt.wait_until_overdue().await;
        let remaining_delay =
            (start_time + demand.min_hedge_delay).saturating_sub(self.0.runtime.now());
        if !remaining_delay.is_zero() {
            sleep(remaining_delay).await;
        }
        let delay = self.0.runtime.now().saturating_sub(start_time);
        let is_urgent_write = demand.kind.is_write()
            && demand.priority <= Priority::Blob
            && demand.size.is_some_and(|size| size <= SMALL_TRANSFER_BYTES);
        let mut failure_count = 0;
        loop {
            let is_short = is_urgent_write && failure_count < SHORT_HEDGE_COUNT;
            // Boxing keeps the future of every operation small, and hedges are rare.
            let hedge = Box::pin(async {
                let mut permit = self.acquire_hedge_permit(demand, first_attempt).await;
                permit.set_repetition_count(failure_count + 1);
                state.lock().running_hedge = Some(permit.get_monitor());
                self.0.monitor.lock().record_hedge(demand.kind, demand.size.unwrap_or(0));
                let mut min_timeout = HEDGE_TIMEOUT;
                if is_short {
                    let mut scheduler = self.0.scheduler.lock();
                    let window = &scheduler.get_budget(demand.kind).window;
                    min_timeout = min_timeout.min(window.get_max_usual_idle_time());
                }
                permit.run_attempt(min_timeout, pin!(start_attempt())).await
            });
            let hedge_start_time = self.0.runtime.now();
            let result = hedge.await;
            let is_last_hedge = std::mem::take(&mut *state.lock()).is_last_hedge;
            match result {
                // The store is slow, not the first attempt, so more hedges would only add conflicts.
                Err(error)
                    if error.kind == ErrorKind::Conflict
                        && self.0.runtime.now() > hedge_start_time + delay =>
                {
                    return Err(error);
                }
                Err(error) if error.kind.is_retryable() && !is_last_hedge => {
                    if !is_short || error.kind != ErrorKind::Timeout {
                        self.back_off(demand.priority, failure_count).await;
                    }
                    failure_count += 1;
                }
                result => return result,
            }
        }
    }

    /// Waits for a permit at a time at which `first_attempt` is overdue. Its bytes may move again while
    /// a hedge waits in the queue.
    async fn acquire_hedge_permit(&self, demand: Demand, first_attempt: &AttemptMonitor) -> Permit {
        loop {
            first_attempt.wait_until_overdue().await;
            let permit = self.acquire_permit(demand).await;
            if first_attempt.is_overdue() {
                return permit;
            }
        }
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
