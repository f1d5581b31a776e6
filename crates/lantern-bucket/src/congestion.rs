//! Estimates how many bytes one direction of the link to the store can have in flight.
//!
//! The bandwidth is unknown, so the window follows the latencies: it converges to the size at which
//! transfers take their target latency. An attempt whose bytes have stopped is
//! [overdue](crate::overdue) and presumed lost. Several in a row *stall* the link: each priority then
//! sends one attempt at a time, and the window restarts from the first that succeeds.
//!
//! A latency includes the [local delay](crate::progress), in which the attempt waits for a thread of this
//! process. The transfers of queries, warming and merges should yield to that as to a full link. Those that
//! commits and checkpoints wait for must not: commits would be refused, and their retries would keep the
//! threads busy. So there are two windows, which differ only in whether they count the local delay.
//! journal/bucket-scheduler.md and journal/local-delay.md have the alternatives.

use std::time::Duration;

use lantern_scheduler::Class;

/// The window of a link that has not been measured. It takes 0.3 s at 100 Mbit/s, and two round
/// trips grow it to 32 MiB on a fast link.
const INITIAL_WINDOW_BYTES: f64 = (4 << 20) as f64;
const MIN_WINDOW_BYTES: f64 = (16 << 10) as f64;
const MAX_WINDOW_BYTES: f64 = (512 << 20) as f64;

/// The window grows to this multiple of the bytes in flight, so that a steady load never waits.
const HEADROOM_FACTOR: f64 = 4.0;

/// While transfers show no queueing, it goes on growing slowly, to about a second of the traffic.
/// The commits that were held during a takeover then go out at once.
const BURST_FACTOR: f64 = 20.0;
const BURST_GAIN: f64 = 0.25;

/// Below its initial size, an underused window grows by this share of the transferred bytes.
const RECOVERY_GAIN: f64 = 1.0 / 16.0;

/// The HTTP headers of a request and its response.
const HEADER_BYTES: u64 = 1 << 10;

/// One connection has no more than this in the network, however large its object is.
const MAX_CHARGED_BYTES: u64 = 8 << 20;

/// The latency of a transfer up to this size is mostly the store's own.
pub(crate) const SMALL_TRANSFER_BYTES: u64 = 64 << 10;

/// The target latency of a small transfer is twice the store's own latency, plus this allowance for
/// queueing. The store's own latency counts as at least the same.
const LATENCY_ALLOWANCE: Duration = Duration::from_millis(50);

/// The rise of the idle latency with each sample: about 30 ms a minute on a busy node.
const IDLE_LATENCY_DRIFT: Duration = Duration::from_micros(10);

/// A target latency includes the transfer time at a third of what one S3 connection carries.
const EXPECTED_BYTES_PER_SECOND: f64 = 30e6;

/// The store processes a body at this rate at least, during which no byte may move.
const MIN_PROCESSED_BYTES_PER_SECOND: f64 = 10e6;

/// This many overdue attempts, with no timely response between them, stall the link.
const STALL_OVERDUE_COUNT: u32 = 3;

/// The shortest time between two attempts of one priority on a stalled link.
const STALLED_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);

/// An attempt is overdue after being idle for this long, unless the store's own latency is over half
/// of it. It bounds how long a request stays stuck after a fault has ended.
pub(crate) const MAX_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) const SLOWEST_BYTES_PER_SECOND: f64 = 32e3;

/// The longest time for which a proxy is assumed to hold a body, and the factor by which that time
/// grows at most in one round trip. An outage looks like such a proxy for one round trip.
const MAX_BUFFERING_TIME: Duration = Duration::from_secs(30);
const MAX_BUFFERING_GROWTH: f64 = 8.0;

/// The usual idle time is the lower quartile of this many responses, so requests that hang do not raise
/// it. An attempt may be idle for the given multiple of it.
const RECENT_SAMPLE_COUNT: usize = 16;
const IDLE_TIME_FACTOR: u32 = 4;

/// After this many round trips without a timely response, the latest one counts as the store's own latency.
const SLOW_STORE_ROUND_COUNT: u32 = 3;

/// Returns the time that the store may need for a body of `size` bytes.
pub(crate) fn compute_processing_time(size: u64) -> Duration {
    Duration::from_secs_f64(size as f64 / MIN_PROCESSED_BYTES_PER_SECOND)
}

/// Returns how much of the window a transfer of `size` bytes occupies.
pub(crate) fn get_charged_bytes(size: u64) -> u64 {
    (size + HEADER_BYTES).min(MAX_CHARGED_BYTES)
}

/// An attempt that the store has answered.
pub(crate) struct TransferSample {
    pub(crate) size: u64,
    pub(crate) start_time: Duration,
    pub(crate) latency: Duration,
    /// The part of `latency` in which it waited for a thread of this process.
    pub(crate) local_delay: Duration,
    /// The charged bytes in flight when it started, its own included.
    pub(crate) concurrent_bytes: u64,
    /// The longest time in which none of its bytes moved.
    pub(crate) idle_time: Duration,
    pub(crate) moved_bytes: u64,
}

pub(crate) struct CongestionWindow {
    /// Follows the latencies without their local delays.
    window_bytes: f64,
    /// Follows the whole latencies, and also applies to the [optional](Class::is_optional) classes.
    optional_window_bytes: f64,
    /// The latency of a small request that waits behind none of this process's transfers.
    base_latency: Duration,
    /// A moving average over all transfers, which includes the queueing delay.
    mean_latency: Duration,
    /// The lowest `mean_latency` of the last minutes. Unlike `base_latency`, it excludes the queue
    /// that other nodes cause on a shared link.
    idle_latency: Duration,
    /// The start of the first transfer after the last response.
    unanswered_since: Option<Duration>,
    /// The latest values of [`TransferSample::idle_time`].
    recent_idle_times: [Duration; RECENT_SAMPLE_COUNT],
    /// The idle time that each byte of a large transfer adds. Only a proxy that buffers bodies causes any.
    buffering_seconds_per_byte: f64,
    /// The start time and the bytes a second of the timely transfer that started last.
    newest_rate: (Duration, f64),
    /// When a late response last raised an estimate. All requests that an outage has held are late, so
    /// the next one counts only if it started after this time.
    late_response_time: Duration,
    /// The number of such responses since the last timely one.
    late_round_count: u32,
    consecutive_overdue_count: u32,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        let latency = LATENCY_ALLOWANCE;
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            optional_window_bytes: INITIAL_WINDOW_BYTES,
            base_latency: latency,
            mean_latency: latency,
            idle_latency: latency,
            unanswered_since: None,
            recent_idle_times: [latency; RECENT_SAMPLE_COUNT],
            buffering_seconds_per_byte: 0.0,
            newest_rate: (Duration::ZERO, 0.0),
            late_response_time: Duration::ZERO,
            late_round_count: 0,
            consecutive_overdue_count: 0,
        }
    }
}

impl CongestionWindow {
    pub(crate) fn is_stalled(&self) -> bool {
        self.consecutive_overdue_count >= STALL_OVERDUE_COUNT
    }

    /// Returns whether an optional transfer would delay the necessary ones.
    pub(crate) fn is_congested(&self, now: Duration) -> bool {
        let max_latency = 2 * self.idle_latency.max(LATENCY_ALLOWANCE) + LATENCY_ALLOWANCE;
        self.is_stalled()
            || self.mean_latency > max_latency
            || self.unanswered_since.is_some_and(|time| now > time + max_latency)
    }

    /// Returns whether the transfer exceeded the window, and was slower than any healthy connection.
    pub(crate) fn is_bandwidth_bound(&self, sample: &TransferSample) -> bool {
        sample.size as f64 > self.window_bytes
            && sample.latency > 2 * self.get_target_latency() + compute_processing_time(sample.size)
    }

    pub(crate) fn record_start(&mut self, now: Duration) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Returns the limit on the charged bytes in flight, up to which a transfer of `class` may start.
    pub(crate) fn get_byte_limit(&self, class: Class) -> u64 {
        match (self.is_stalled(), class.is_optional()) {
            (true, _) => 0,
            (false, true) => self.optional_window_bytes.min(self.window_bytes) as u64,
            (false, false) => self.window_bytes as u64,
        }
    }

    pub(crate) fn get_mean_latency(&self) -> Duration {
        self.mean_latency
    }

    fn get_target_latency(&self) -> Duration {
        2 * self.base_latency.max(LATENCY_ALLOWANCE) + LATENCY_ALLOWANCE
    }

    /// Returns for how long an attempt may move no bytes before it is presumed lost.
    pub(crate) fn get_idle_timeout(&self) -> Duration {
        let min_timeout = if self.is_stalled() { STALLED_ATTEMPT_INTERVAL } else { Duration::ZERO };
        (2 * self.get_target_latency())
            .max(self.get_max_usual_idle_time())
            .clamp(min_timeout, MAX_IDLE_TIMEOUT.max(2 * self.base_latency))
    }

    /// Returns an idle time that few of the recent attempts have exceeded, unless they hung.
    pub(crate) fn get_max_usual_idle_time(&self) -> Duration {
        let mut idle_times = self.recent_idle_times;
        IDLE_TIME_FACTOR * *idle_times.select_nth_unstable(RECENT_SAMPLE_COUNT / 4 - 1).1
    }

    /// Returns twice the time for which a proxy has recently held a body of `size` bytes.
    pub(crate) fn estimate_buffering_time(&self, size: u64) -> Duration {
        let seconds = 2.0 * self.buffering_seconds_per_byte * get_charged_bytes(size) as f64;
        Duration::from_secs_f64(seconds).min(MAX_BUFFERING_TIME)
    }

    /// Returns the bytes a second of a timely transfer that started after `time`, or else 0.
    pub(crate) fn get_rate_since(&self, time: Duration) -> f64 {
        let (start_time, rate) = self.newest_rate;
        if start_time > time { rate } else { 0.0 }
    }

    /// An attempt is no sign of a stalled link if a later one has had a timely response.
    pub(crate) fn record_overdue(&mut self, size: u64, start_time: Duration, is_duplicate: bool) {
        if self.newest_rate.0 <= start_time && (!is_duplicate || size > SMALL_TRANSFER_BYTES) {
            self.consecutive_overdue_count = self.consecutive_overdue_count.saturating_add(1);
        }
    }

    pub(crate) fn record_transfer(&mut self, sample: &TransferSample) {
        let charged_bytes = get_charged_bytes(sample.size) as f64;
        let is_timely = sample.idle_time
            <= self.get_idle_timeout()
                + compute_processing_time(sample.size)
                + self.estimate_buffering_time(sample.size);
        let is_independent = is_timely || sample.start_time >= self.late_response_time;
        if is_timely {
            self.late_round_count = 0;
        } else if is_independent {
            self.late_round_count += 1;
            self.late_response_time = sample.start_time + sample.latency;
        }
        self.update_idle_times(sample, is_independent);
        self.update_latencies(sample, is_independent);
        if is_timely && sample.start_time >= self.newest_rate.0 && !sample.latency.is_zero() {
            let rate = sample.moved_bytes as f64 / sample.latency.as_secs_f64();
            self.newest_rate = (sample.start_time, rate);
        }
        self.unanswered_since = None;
        if is_timely {
            if self.is_stalled() {
                (self.window_bytes, self.optional_window_bytes) = (charged_bytes, charged_bytes);
            }
            self.consecutive_overdue_count = 0;
        }
        let link_latency = sample.latency.saturating_sub(sample.local_delay);
        self.window_bytes = self.compute_next_window(self.window_bytes, sample, link_latency);
        self.optional_window_bytes =
            self.compute_next_window(self.optional_window_bytes, sample, sample.latency);
    }

    /// Returns the size of a window of `window_bytes` after `sample`, for which it counts `latency`.
    fn compute_next_window(
        &self,
        window_bytes: f64,
        sample: &TransferSample,
        latency: Duration,
    ) -> f64 {
        let charged_bytes = get_charged_bytes(sample.size) as f64;
        let target_seconds = self.get_target_latency().as_secs_f64()
            + sample.size as f64 / EXPECTED_BYTES_PER_SECOND;
        // A whole window of such samples multiplies the window by this ratio.
        let ratio = (target_seconds / latency.as_secs_f64()).min(HEADROOM_FACTOR);
        let is_in_use = sample.concurrent_bytes as f64 * HEADROOM_FACTOR >= window_bytes;
        let gain = if ratio < 1.0 || is_in_use {
            ratio - 1.0
        } else if ratio > 2.0 && window_bytes < sample.concurrent_bytes as f64 * BURST_FACTOR {
            BURST_GAIN
        } else if window_bytes < INITIAL_WINDOW_BYTES {
            RECOVERY_GAIN
        } else {
            0.0
        };
        // This transfer alone shows that the link carries that much within the target latency.
        let lower_bound = window_bytes.min(charged_bytes * ratio).max(MIN_WINDOW_BYTES);
        (window_bytes + gain * charged_bytes).clamp(lower_bound, MAX_WINDOW_BYTES)
    }

    fn update_idle_times(&mut self, sample: &TransferSample, is_independent: bool) {
        if sample.size > SMALL_TRANSFER_BYTES && is_independent {
            let excess_time = (sample.idle_time)
                .saturating_sub(self.get_target_latency() + compute_processing_time(sample.size));
            let max_seconds = MAX_BUFFERING_GROWTH
                * self.buffering_seconds_per_byte.max(1.0 / MIN_PROCESSED_BYTES_PER_SECOND);
            self.buffering_seconds_per_byte =
                max_seconds.min(excess_time.as_secs_f64() / get_charged_bytes(sample.size) as f64);
        }
        self.recent_idle_times.rotate_right(1);
        self.recent_idle_times[0] = sample.idle_time;
    }

    /// Samples are clamped, so that one request that hung moves the averages little.
    fn update_latencies(&mut self, sample: &TransferSample, is_independent: bool) {
        let charged_bytes = get_charged_bytes(sample.size);
        let latency = sample.latency.div_f64((sample.size as f64 / charged_bytes as f64).max(1.0));
        let max_latency = 2 * self.mean_latency.max(self.get_target_latency());
        self.mean_latency = (self.mean_latency * 15 + latency.min(max_latency)) / 16;
        self.idle_latency = self.mean_latency.min(self.idle_latency + IDLE_LATENCY_DRIFT);
        let is_unqueued = self.is_stalled()
            || sample.concurrent_bytes <= charged_bytes.max(MIN_WINDOW_BYTES as u64);
        if sample.size <= SMALL_TRANSFER_BYTES && is_unqueued && is_independent {
            self.base_latency = match self.late_round_count >= SLOW_STORE_ROUND_COUNT {
                true => sample.idle_time,
                false => (self.base_latency * 3 + latency.min(max_latency)) / 4,
            };
        }
        self.base_latency = self.base_latency.min(2 * sample.latency);
    }
}
