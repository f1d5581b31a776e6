//! Decides when an attempt is presumed lost, and when it times out. Both count from the last
//! movement of its bytes, so a transfer on a slow link is neither repeated nor cancelled.
//!
//! | State of the attempt | It is overdue after |
//! |---|---|
//! | Its bytes move | Never, unless a later transfer was eight times as fast |
//! | Its bytes have stopped | The idle timeout of the [`CongestionWindow`](crate::congestion), and twice the [`QueueingDelay`] |
//! | It awaits its response | That timeout |
//!
//! Once its bytes have left the node, it also gets the time for which a proxy may hold them.
//!
//! journal/transfer-progress.md has the alternatives and the measurements.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::{
    Bucket, Priority, RequestKind, TransferProgress,
    congestion::{SLOWEST_BYTES_PER_SECOND, SMALL_TRANSFER_BYTES, compute_processing_time},
    progress::ProgressState,
    scheduler::Grant,
};

/// How often an attempt is compared with the current latencies, which may have fallen since its start.
/// No attempt is overdue before its first check.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The requests of fencing are small and urgent, so their idle timeout ignores the measured latencies.
const FENCING_IDLE_TIMEOUT: Duration = Duration::from_millis(300);

/// The timeout of a segment's upload while the link is stalled.
const STALLED_SEGMENT_TIMEOUT: Duration = Duration::from_secs(30);

/// A transfer below this mean rate does not count as moving, so that every attempt ends.
const MIN_MOVING_BYTES_PER_SECOND: f64 = 1e3;

/// Connections share a link about equally. One that is slower by this factor has a fault of its own.
const MAX_RATE_RATIO: f64 = 8.0;

/// A proxy may accept a body at once and forward it slowly, which only the response reveals. Until
/// then, each repetition of a large transfer waits this many times as long as the previous one.
const REPETITION_BACKOFF_FACTOR: u32 = 4;

/// The limit of that backoff for a transfer that a client waits for, and for any other. The latter
/// also starts with the backoff of the given number of repetitions.
const MAX_URGENT_BACKOFF: Duration = Duration::from_secs(2);
const MAX_BULK_BACKOFF: Duration = Duration::from_secs(8);
const INITIAL_BULK_REPETITION_COUNT: u32 = 2;

/// An interval counts as the [`QueueingDelay`] for this long after its end, and up to the second value.
const QUEUEING_DELAY_RETENTION: Duration = Duration::from_secs(1);
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(10);

/// A transfer whose bytes still move this long after its start is limited by the link.
const MIN_SLOW_TRANSFER_TIME: Duration = Duration::from_millis(100);

/// How long the transfers in one direction of a full link wait for their turns. It is the longest recent
/// interval between two movements of one transfer.
#[derive(Default)]
pub(crate) struct QueueingDelay {
    interval: Duration,
    end_time: Option<Instant>,
}

impl QueueingDelay {
    fn get_value(&self) -> Duration {
        let is_recent = self.end_time.is_some_and(|time| time.elapsed() < QUEUEING_DELAY_RETENTION);
        if is_recent { self.interval.min(MAX_QUEUEING_DELAY) } else { Duration::ZERO }
    }

    /// A much shorter `interval` is ignored until the present one has expired.
    fn record_interval(&mut self, interval: Duration, end_time: Instant) {
        if 2 * interval >= self.get_value() && Some(end_time) > self.end_time {
            *self = Self { interval, end_time: Some(end_time) };
        }
    }
}

/// Observes the attempt of one [`Permit`](crate::Permit).
#[derive(Clone)]
pub struct AttemptMonitor {
    pub(crate) bucket: Bucket,
    pub(crate) grant: Grant,
    pub(crate) progress: TransferProgress,
    /// The number of earlier attempts of the same operation that this one repeats.
    pub(crate) repetition_count: u32,
}

impl AttemptMonitor {
    /// Returns whether the attempt is presumed lost, and may be repeated.
    pub fn is_overdue(&self) -> bool {
        self.get_next_check_delay().is_zero()
    }

    /// Returns for how long the attempt is not overdue at least.
    pub fn get_next_check_delay(&self) -> Duration {
        (self.compute_deadline(None) - Instant::now()).min(CHECK_INTERVAL)
    }

    /// Returns the time until the attempt has been idle for `idle_time`.
    pub fn get_time_until_idle_for(&self, idle_time: Duration) -> Duration {
        self.progress.get_state().last_move_time + idle_time - Instant::now()
    }

    /// Waits until [`Self::is_overdue`].
    pub(crate) async fn wait_until_overdue(&self) {
        let first_delay = self.progress.get_state().start_time + CHECK_INTERVAL - Instant::now();
        self.wait_for_deadline(first_delay, None).await;
    }

    /// Waits until the attempt has been idle for `min_timeout`, and longer if the store is slow.
    pub(crate) async fn wait_for_timeout(&self, min_timeout: Duration) {
        self.wait_for_deadline(Duration::ZERO, Some(min_timeout)).await;
    }

    async fn wait_for_deadline(&self, mut delay: Duration, min_timeout: Option<Duration>) {
        loop {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            self.report_slow_transfer();
            delay = (self.compute_deadline(min_timeout) - Instant::now()).min(CHECK_INTERVAL);
            if delay.is_zero() {
                return;
            }
        }
    }

    /// Returns when the attempt times out if it has a `min_timeout`, and else when it is overdue.
    fn compute_deadline(&self, min_timeout: Option<Duration>) -> Instant {
        let (Grant { demand, size, start_time, .. }, state) =
            (self.grant, self.progress.get_state());
        // The last move time of a simulated transfer can be in the future.
        let is_awaiting_response =
            state.is_awaiting_response && state.last_move_time <= Instant::now();
        let max_queueing_time = self.get_max_queueing_time();
        let mut scheduler = self.bucket.0.scheduler.lock();
        let window = &scheduler.get_budget(demand.kind).window;
        let mut idle_timeout = demand.service_time
            + compute_processing_time(size)
            + match demand.priority {
                Priority::Log => FENCING_IDLE_TIMEOUT,
                _ => window.get_idle_timeout(),
            };
        let mut min_rate = MIN_MOVING_BYTES_PER_SECOND;
        match min_timeout {
            // The attempts that stalled the link may be in the queue of a proxy, and resends need no timeout.
            Some(_)
                if window.is_stalled()
                    && (demand.kind, demand.priority) == (RequestKind::Put, Priority::Segment) =>
            {
                idle_timeout = idle_timeout.max(STALLED_SEGMENT_TIMEOUT);
            }
            Some(min_timeout) => idle_timeout = idle_timeout.max(min_timeout),
            None => min_rate = min_rate.max(window.get_rate_since(start_time) / MAX_RATE_RATIO),
        }
        // A proxy that forwards an upload slowly accepts its bytes in bursts.
        if is_awaiting_response || (demand.kind == RequestKind::Put && state.moved_bytes > 0) {
            let backoff = self.compute_backoff(window.is_stalled());
            idle_timeout += window.estimate_buffering_time(size).max(backoff);
        }
        if is_awaiting_response {
            return state.last_move_time + idle_timeout;
        }
        let max_transfer_time = Duration::from_secs_f64(state.moved_bytes as f64 / min_rate);
        state.last_move_time.min(state.start_time + max_transfer_time)
            + idle_timeout
            + max_queueing_time
    }

    /// Returns the time that an attempt gets in addition, since its bytes may be in the queue of a proxy.
    /// On a stalled link, that limits the attempts to the rate of the slowest link.
    fn compute_backoff(&self, is_stalled: bool) -> Duration {
        let Grant { demand, size, .. } = self.grant;
        let (count, max_backoff) = match demand.priority >= Priority::Checkpoint {
            true => (self.repetition_count + INITIAL_BULK_REPETITION_COUNT, MAX_BULK_BACKOFF),
            false => (self.repetition_count, MAX_URGENT_BACKOFF),
        };
        let backoff = if is_stalled && demand.priority != Priority::Log {
            Duration::from_secs_f64(size as f64 / SLOWEST_BYTES_PER_SECOND)
        } else if size > SMALL_TRANSFER_BYTES {
            compute_processing_time(size) * (REPETITION_BACKOFF_FACTOR.saturating_pow(count) - 1)
        } else {
            Duration::ZERO
        };
        backoff.min(max_backoff)
    }

    /// Returns for how long the attempt may only be waiting for its turn on the link.
    pub(crate) fn get_max_queueing_time(&self) -> Duration {
        let index = usize::from(self.grant.demand.kind.is_write());
        2 * self.bucket.0.monitor.lock().queueing_delays[index].get_value()
    }

    /// Tells the bucket's monitor when this attempt has last moved bytes, if the link limits it.
    pub(crate) fn report_slow_transfer(&self) {
        let (
            Grant { demand, size, .. },
            ProgressState { start_time, last_move_time, last_interval, moved_bytes, .. },
        ) = (self.grant, self.progress.get_state());
        if demand.kind == RequestKind::Put && size > SMALL_TRANSFER_BYTES {
            let runtime = &self.bucket.0.runtime;
            let capacity = &mut self.bucket.0.monitor.lock().upload_capacity;
            capacity.set_starved(runtime.is_starved(), runtime.now());
            let period =
                self.grant.start_time..self.grant.start_time + (last_move_time - start_time);
            capacity.record_delivery(size, moved_bytes, period);
        }
        // The response to a read moves only after the store's latency, so a small one shows nothing.
        let is_measurable = demand.kind == RequestKind::Put || size > SMALL_TRANSFER_BYTES;
        if is_measurable && last_move_time > start_time + MIN_SLOW_TRANSFER_TIME {
            let mut monitor = self.bucket.0.monitor.lock();
            monitor.queueing_delays[usize::from(demand.kind.is_write())]
                .record_interval(last_interval, last_move_time);
        }
    }
}
