//! Timeouts, retries, hedges, and the limits of each priority.

use std::time::Duration;

use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    BackendError, Bucket, BucketError, ErrorKind, Priority, RequestKind, window::TransferWindow,
};

/// The timeout of a hedge. It bounds how long an operation stays stuck after a partition heals.
const HEDGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The timeout of an operation that makes a single attempt.
const SINGLE_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

/// Timeouts and hedge delays grow by the transfer time at this rate, a ninth of what one S3
/// connection carries.
const MIN_BYTES_PER_SECOND: f64 = 10e6;

/// How the requests of one [`Priority`] are limited.
struct Policy {
    /// The maximum number of concurrent reads, and separately of concurrent writes.
    max_concurrency: usize,
    /// An attempt that is unanswered after this delay gets a hedge.
    hedge_delay: Duration,
    /// The range of the exponential backoff between attempts.
    min_backoff: Duration,
    max_backoff: Duration,
    /// Above this throttle ratio, every attempt first waits for the excess times `throttle_delay`.
    /// It holds its permit meanwhile, so the request rate of the priority falls.
    throttle_threshold: f64,
    throttle_delay: Duration,
    /// The setting of the priority's [`TransferWindow`]; the log has none.
    tolerated_latency: Option<Duration>,
}

impl Priority {
    fn get_policy(self) -> Policy {
        let (max_concurrency, delays_ms, throttle_threshold) = match self {
            Self::Log => (2048, [300, 10, 500, 0], 1.0),
            Self::Query => (256, [250, 10, 500, 500], 0.25),
            Self::Checkpoint | Self::Warming => (48, [1000, 50, 1000, 2000], 0.15),
            Self::Background => (24, [2000, 200, 4000, 4000], 0.05),
        };
        let [hedge_delay, min_backoff, max_backoff, throttle_delay] =
            delays_ms.map(Duration::from_millis);
        let tolerated_latency_ms = match self {
            Self::Log => None,
            Self::Query | Self::Checkpoint | Self::Warming => Some(150),
            Self::Background => Some(75),
        };
        Policy {
            tolerated_latency: tolerated_latency_ms.map(Duration::from_millis),
            max_concurrency,
            hedge_delay,
            min_backoff,
            max_backoff,
            throttle_threshold,
            throttle_delay,
        }
    }
}

/// The limits of each priority, each indexed by [`RequestKind::is_write`].
pub(crate) struct Permits {
    requests: [[Semaphore; 2]; 5],
    windows: [Option<[TransferWindow; 2]>; 5],
}

impl Permits {
    pub(crate) fn new() -> Self {
        use Priority::*;
        let policies = [Log, Query, Checkpoint, Warming, Background].map(Priority::get_policy);
        Self {
            requests: (policies.each_ref())
                .map(|policy| std::array::from_fn(|_| Semaphore::new(policy.max_concurrency))),
            windows: policies.each_ref().map(|policy| {
                let latency = policy.tolerated_latency?;
                Some(std::array::from_fn(|_| TransferWindow::new(latency)))
            }),
        }
    }
}

/// Describes an operation to the retry loop.
#[derive(Clone, Copy)]
pub(crate) struct Operation<'a> {
    pub(crate) kind: RequestKind,
    pub(crate) key: &'a str,
    pub(crate) priority: Priority,
    /// The number of bytes to transfer, or 0 if it is not known in advance.
    pub(crate) size: u64,
}

impl Operation<'_> {
    fn add_transfer_time(&self, duration: Duration) -> Duration {
        duration + Duration::from_secs_f64(self.size as f64 / MIN_BYTES_PER_SECOND)
    }
}

impl Bucket {
    /// Makes one attempt within the limits of the operation's priority.
    pub(crate) async fn run_once<T>(
        &self,
        operation: Operation<'_>,
        attempt: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BucketError> {
        self.0.pacer.wait_for_turn(&self.0.runtime, operation).await;
        let _permit = self.get_semaphore(operation).acquire().await;
        self.wait_while_throttled(operation).await;
        let attempt = self.run_with_timeout(operation, SINGLE_ATTEMPT_TIMEOUT, attempt);
        self.run_in_window(operation, std::pin::pin!(attempt))
            .await
            .map_err(|cause| BucketError::new(operation.kind, operation.key, cause))
    }

    /// Repeats an idempotent attempt until it succeeds, fails permanently or exceeds the retry
    /// timeout. At most two attempts are in flight: one with a long timeout, and a hedge.
    pub(crate) async fn run_with_retries<T, F: Future<Output = Result<T, BackendError>>>(
        &self,
        operation: Operation<'_>,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, BucketError> {
        self.0.pacer.wait_for_turn(&self.0.runtime, operation).await;
        let _permit = self.get_semaphore(operation).acquire().await;
        let retry_timeout = self.0.options.retry_timeout;
        // The time that the first attempt waits for the window does not count.
        let mut deadline = None;
        let mut failure_count = 0;
        loop {
            self.wait_while_throttled(operation).await;
            let hedged_attempt = async {
                deadline.get_or_insert_with(|| self.0.runtime.now() + retry_timeout);
                tokio::select! {
                    biased;
                    result = self.run_with_timeout(operation, retry_timeout, start_attempt()) => result,
                    result = self.run_hedges(operation, &start_attempt) => result,
                }
            };
            let result = self.run_in_window(operation, std::pin::pin!(hedged_attempt)).await;
            match result {
                Err(cause)
                    if cause.kind.is_retryable() && Some(self.0.runtime.now()) < deadline =>
                {
                    tracing::debug!(request = %operation.kind, key = ?operation.key, %cause, "retrying");
                    self.back_off(operation.priority, failure_count).await;
                    failure_count += 1;
                }
                result => {
                    return result
                        .map_err(|cause| BucketError::new(operation.kind, operation.key, cause));
                }
            }
        }
    }

    async fn run_in_window<T>(
        &self,
        operation: Operation<'_>,
        attempt: impl Future<Output = Result<T, BackendError>> + Unpin,
    ) -> Result<T, BackendError> {
        let Some(windows) = &self.0.permits.windows[operation.priority as usize] else {
            return attempt.await;
        };
        let window = &windows[usize::from(operation.kind.is_write())];
        window.run_transfer(&self.0.runtime, operation.size, attempt).await
    }

    /// Sends one hedge after another until one has a final result.
    async fn run_hedges<T, F: Future<Output = Result<T, BackendError>>>(
        &self,
        operation: Operation<'_>,
        start_attempt: &impl Fn() -> F,
    ) -> Result<T, BackendError> {
        sleep(operation.add_transfer_time(operation.priority.get_policy().hedge_delay)).await;
        let mut failure_count = 0;
        loop {
            self.0.monitor.lock().record_hedge(operation.kind, operation.size);
            // Boxing keeps the future of every operation small, and hedges are rare.
            let attempt = Box::pin(start_attempt());
            match self.run_with_timeout(operation, HEDGE_TIMEOUT, attempt).await {
                Err(error) if error.kind.is_retryable() => {
                    self.back_off(operation.priority, failure_count).await;
                    failure_count += 1;
                }
                result => return result,
            }
        }
    }

    async fn run_with_timeout<T>(
        &self,
        operation: Operation<'_>,
        base_timeout: Duration,
        attempt: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BackendError> {
        timeout(operation.add_transfer_time(base_timeout), attempt).await.unwrap_or_else(|_| {
            let now = self.0.runtime.now();
            self.0.monitor.lock().record_end(operation.kind, Some(ErrorKind::Timeout), now, now);
            Err(ErrorKind::Timeout.into())
        })
    }

    /// Sleeps for a randomized, exponentially growing time after `failure_count` earlier failures.
    pub async fn back_off(&self, priority: Priority, failure_count: u32) {
        let policy = priority.get_policy();
        let limit = (policy.min_backoff * (1 << failure_count.min(10))).min(policy.max_backoff);
        sleep(limit.mul_f64(0.5 + self.0.runtime.random_fraction() / 2.0)).await;
    }

    async fn wait_while_throttled(&self, operation: Operation<'_>) {
        let policy = operation.priority.get_policy();
        let now = self.0.runtime.now();
        let ratio = self.0.monitor.lock().get_throttle_ratio(operation.kind, now);
        if ratio > policy.throttle_threshold {
            sleep(policy.throttle_delay.mul_f64(ratio - policy.throttle_threshold)).await;
        }
    }

    fn get_semaphore(&self, operation: Operation<'_>) -> &Semaphore {
        &self.0.permits.requests[operation.priority as usize]
            [usize::from(operation.kind.is_write())]
    }
}
