//! Estimates how many bytes one direction of the link to the store can have in flight.
//!
//! The bandwidth is unknown, so the window follows the latencies: it converges to the size at which
//! transfers take their target latency. An attempt that takes much longer is *overdue* and presumed
//! lost. Several in a row *stall* the link: each priority then sends one attempt at a time, and the
//! window restarts from the first that succeeds. journal/bucket-scheduler.md has the alternatives.

use std::time::Duration;

/// The window of a link that has not been measured. It takes 0.3 s at 100 Mbit/s, and two round
/// trips grow it to 32 MiB on a fast link.
const INITIAL_WINDOW_BYTES: f64 = (4 << 20) as f64;
const MIN_WINDOW_BYTES: f64 = (16 << 10) as f64;
const MAX_WINDOW_BYTES: f64 = (512 << 20) as f64;

/// The most that a completed transfer proves about the next one. An upload of 8 MiB is then overdue
/// after 6 s at the latest.
const MAX_PROVEN_BYTES: f64 = (512 << 10) as f64;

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

/// A target latency includes the transfer time at a third of what one S3 connection carries, and a
/// timeout at a ninth.
const EXPECTED_BYTES_PER_SECOND: f64 = 30e6;
const MIN_BYTES_PER_SECOND: f64 = 10e6;

/// This many overdue attempts, with no timely response between them, stall the link.
const STALL_OVERDUE_COUNT: u32 = 3;

/// The shortest time between two attempts of one priority on a stalled link.
const STALLED_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);

/// A small attempt is overdue after this long, unless the store's own latency is over half of it.
/// It bounds how long a request stays stuck after a fault has ended. A large one adds its transfer
/// time on a very slow link.
const MAX_OVERDUE_DELAY: Duration = Duration::from_secs(2);
pub(crate) const SLOWEST_BYTES_PER_SECOND: f64 = 32e3;
const MAX_SLOW_TRANSFER_TIME: Duration = Duration::from_secs(30);

/// Returns the time that `size` bytes may take on a very slow link.
pub(crate) fn compute_slow_transfer_time(size: u64) -> Duration {
    Duration::from_secs_f64(size as f64 / SLOWEST_BYTES_PER_SECOND).min(MAX_SLOW_TRANSFER_TIME)
}

/// Returns the overdue delay for `size` bytes if their expected latency is `latency`, and the
/// store's own is `round_trip_time`.
pub(crate) fn compute_overdue_delay(
    size: u64,
    latency: Duration,
    round_trip_time: Duration,
) -> Duration {
    let max_delay = MAX_OVERDUE_DELAY.max(2 * round_trip_time);
    (2 * latency).min(max_delay + compute_slow_transfer_time(size))
        + Duration::from_secs_f64(size as f64 / MIN_BYTES_PER_SECOND)
}

/// Returns the longest overdue delay for `size` bytes on a store whose own latency is below 1 s.
pub(crate) fn compute_max_usual_overdue_delay(size: u64) -> Duration {
    compute_overdue_delay(size, MAX_OVERDUE_DELAY + MAX_SLOW_TRANSFER_TIME, Duration::ZERO)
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
    /// The charged bytes in flight when it started, its own included.
    pub(crate) concurrent_bytes: u64,
    /// It became overdue while no request was answered, so its latency may not be the store's.
    pub(crate) spans_outage: bool,
}

/// A small request of any priority that the store has answered.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RoundTrip {
    pub(crate) start_time: Duration,
    pub(crate) latency: Duration,
}

pub(crate) struct CongestionWindow {
    /// Tells a stalled link that is slow from one that is down.
    newest_round_trip: RoundTrip,
    window_bytes: f64,
    /// The bytes that the latest large transfer carried within its target latency.
    proven_bytes: f64,
    /// The latency of a small request that waits behind none of this process's transfers.
    base_latency: Duration,
    /// A moving average over all transfers, which includes the queueing delay.
    mean_latency: Duration,
    /// The lowest `mean_latency` of the last minutes. Unlike `base_latency`, it excludes the queue
    /// that other nodes cause on a shared link.
    idle_latency: Duration,
    /// The start of the first transfer after the last response.
    unanswered_since: Option<Duration>,
    /// The first response after an apparent outage, until a transfer shows none. One that starts
    /// later and is as slow shows a slow store instead.
    outage_end_time: Option<Duration>,
    consecutive_overdue_count: u32,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        let latency = LATENCY_ALLOWANCE;
        Self {
            newest_round_trip: RoundTrip::default(),
            window_bytes: INITIAL_WINDOW_BYTES,
            proven_bytes: MAX_PROVEN_BYTES,
            base_latency: latency,
            mean_latency: latency,
            idle_latency: latency,
            unanswered_since: None,
            outage_end_time: None,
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
            && sample.latency
                > compute_overdue_delay(sample.size, self.get_target_latency(), self.base_latency)
    }

    pub(crate) fn record_start(&mut self, now: Duration) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Returns the limit on the charged bytes in flight.
    pub(crate) fn get_byte_limit(&self) -> u64 {
        if self.is_stalled() { 0 } else { self.window_bytes as u64 }
    }

    pub(crate) fn get_mean_latency(&self) -> Duration {
        self.mean_latency
    }

    fn get_target_latency(&self) -> Duration {
        2 * self.base_latency.max(LATENCY_ALLOWANCE) + LATENCY_ALLOWANCE
    }

    /// Returns the time after which an attempt to transfer `size` bytes is presumed lost.
    pub(crate) fn get_overdue_delay(&self, size: u64) -> Duration {
        self.compute_delay_for_window(size, self.window_bytes)
    }

    /// Like [`Self::get_overdue_delay`], for an upload that blocks a tenant. A stall leaves the smallest
    /// window, which assumes a very slow link, but only a large transfer is evidence of one.
    pub(crate) fn get_urgent_overdue_delay(&self, size: u64) -> Duration {
        self.compute_delay_for_window(size, self.window_bytes.max(self.proven_bytes))
    }

    fn compute_delay_for_window(&self, size: u64, window_bytes: f64) -> Duration {
        let window_count = (get_charged_bytes(size) as f64 / window_bytes).max(1.0);
        let latency = self.get_target_latency().mul_f64(window_count).max(self.mean_latency);
        let stalled_latency =
            (2 * self.newest_round_trip.latency).max(STALLED_ATTEMPT_INTERVAL / 2);
        compute_overdue_delay(
            size,
            if self.is_stalled() { latency.max(stalled_latency) } else { latency },
            self.base_latency,
        )
    }

    pub(crate) fn record_round_trip(&mut self, round_trip: RoundTrip) {
        self.newest_round_trip = self.newest_round_trip.max(round_trip);
    }

    pub(crate) fn has_round_trip_since(&self, time: Duration) -> bool {
        self.newest_round_trip.start_time >= time
    }

    /// `is_store_responding` says whether a request that started after the attempt was answered.
    pub(crate) fn record_overdue(
        &mut self,
        size: u64,
        is_store_responding: bool,
        is_duplicate: bool,
    ) {
        // On a link that is slow, and not down, longer overdue delays prevent further duplicates.
        let charged_bytes = get_charged_bytes(size) as f64;
        if is_store_responding && (self.is_stalled() || charged_bytes > self.window_bytes) {
            self.window_bytes = (self.window_bytes.min(charged_bytes) / 4.0).max(MIN_WINDOW_BYTES);
        }
        self.consecutive_overdue_count = self
            .consecutive_overdue_count
            .saturating_add(u32::from(!is_duplicate || size > SMALL_TRANSFER_BYTES));
    }

    pub(crate) fn record_transfer(&mut self, sample: &TransferSample) {
        let charged_bytes = get_charged_bytes(sample.size) as f64;
        let is_timely = sample.latency <= self.get_overdue_delay(sample.size);
        self.update_latencies(sample);
        self.unanswered_since = None;
        if is_timely {
            if self.is_stalled() {
                self.window_bytes = charged_bytes;
            }
            self.consecutive_overdue_count = 0;
        }
        let target_seconds = self.get_target_latency().as_secs_f64()
            + sample.size as f64 / EXPECTED_BYTES_PER_SECOND;
        // A whole window of such samples multiplies the window by this ratio.
        let ratio = (target_seconds / sample.latency.as_secs_f64()).min(HEADROOM_FACTOR);
        if sample.size > SMALL_TRANSFER_BYTES {
            self.proven_bytes = MAX_PROVEN_BYTES.min(charged_bytes * ratio);
        }
        let is_in_use = sample.concurrent_bytes as f64 * HEADROOM_FACTOR >= self.window_bytes;
        let gain = if ratio < 1.0 || is_in_use {
            ratio - 1.0
        } else if ratio > 2.0 && self.window_bytes < sample.concurrent_bytes as f64 * BURST_FACTOR {
            BURST_GAIN
        } else if self.window_bytes < INITIAL_WINDOW_BYTES {
            RECOVERY_GAIN
        } else {
            0.0
        };
        // This transfer alone shows that the link carries that much within the target latency.
        let lower_bound = self.window_bytes.min(charged_bytes * ratio).max(MIN_WINDOW_BYTES);
        self.window_bytes =
            (self.window_bytes + gain * charged_bytes).clamp(lower_bound, MAX_WINDOW_BYTES);
    }

    /// Samples are clamped, so that one request that hung moves the averages little.
    fn update_latencies(&mut self, sample: &TransferSample) {
        let charged_bytes = get_charged_bytes(sample.size);
        let latency = sample.latency.div_f64((sample.size as f64 / charged_bytes as f64).max(1.0));
        let max_latency = 2 * self.mean_latency.max(self.get_target_latency());
        self.mean_latency = (self.mean_latency * 15 + latency.min(max_latency)) / 16;
        self.idle_latency = self.mean_latency.min(self.idle_latency + IDLE_LATENCY_DRIFT);
        let is_unqueued = self.is_stalled()
            || sample.concurrent_bytes <= charged_bytes.max(MIN_WINDOW_BYTES as u64);
        let end_time = self.outage_end_time.unwrap_or(sample.start_time + sample.latency);
        self.outage_end_time = sample.spans_outage.then_some(end_time);
        let is_after_outage = self.outage_end_time.is_none_or(|time| sample.start_time >= time);
        if sample.size <= SMALL_TRANSFER_BYTES && is_unqueued && is_after_outage {
            self.base_latency = (self.base_latency * 3 + latency.min(max_latency)) / 4;
        }
        self.base_latency = self.base_latency.min(2 * sample.latency);
    }
}
