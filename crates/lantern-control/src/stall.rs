//! Computes for how long a node has kept commits waiting for the bucket.
//!
//! That time is the node's **stall**. It is the longest of these waits, each less its grace period:
//!
//! | Wait | Shows |
//! |---|---|
//! | The oldest unconfirmed record | Writes that fail, hang or are slow, at any share |
//! | The oldest commit or takeover, while small requests are slow | Consecutive requests that are each tolerable |
//! | A test of a transfer that has not succeeded | A fault of larger transfers, before a commit depends on one |
//! | The poll of the member list | A complete loss, or the end of the membership lease |
//!
//! The success of another request ends none of the first three. Two kinds of time are no fault of the
//! bucket, and do not count. A node that moves many bytes is busy, so their transfer time is subtracted.
//! A paused node takes no samples, and the stall grows by at most one interval in each.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A write has no stall for this long, and a read for twice as long. A read then fails its node after
/// 4 s, which is about the slowest that still renews the membership lease.
pub const GRACE_PERIOD: Duration = Duration::from_secs(1);

/// A longer stall is reported to the peers, and starts the trials of the witnesses.
pub const MIN_REPORTED_STALL: Duration = Duration::from_millis(300);

/// A witness must reach this rate in a larger transfer. It is that of a link of 100 Mbit/s.
const MIN_BYTES_PER_SECOND: f64 = 12e6;

/// A working node may take this many times as long for a transfer as a witness.
const TRANSFER_TIME_FACTOR: u32 = 2;

/// Returns the time that a witness may take for `size` bytes, in addition to the latency.
pub fn compute_transfer_time(size: u64) -> Duration {
    Duration::from_secs_f64(size as f64 / MIN_BYTES_PER_SECOND)
}

/// A transfer that a node has attempted without success. A greater test covers a lesser one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferTest {
    pub size: u64,
    pub includes_download: bool,
}

impl TransferTest {
    /// Returns the number of consecutive requests, which is 2 with a download.
    pub fn count_requests(self) -> u32 {
        1 + u32::from(self.includes_download)
    }
}

/// An operation that has waited for `transfer` since `start_time`.
#[derive(Clone, Copy, Debug)]
pub struct TransferWait {
    pub start_time: Duration,
    pub transfer: TransferTest,
}

impl TransferWait {
    pub fn compute_stall(&self, now: Duration) -> Duration {
        let grace_period = GRACE_PERIOD * self.transfer.count_requests();
        let transfer_time = TRANSFER_TIME_FACTOR * compute_transfer_time(self.transfer.size);
        now.saturating_sub(self.start_time + grace_period + transfer_time)
    }
}

/// What a node measures once in each `interval` of its own timer.
#[derive(Clone, Copy, Debug, Default)]
pub struct StallSample {
    pub interval: Duration,
    /// The longest [`TransferWait::compute_stall`].
    pub transfer_stall: Duration,
    pub poll_stall: Duration,
    /// The bytes that the node has moved since the previous sample.
    pub transferred_bytes: u64,
    pub time_since_success: Duration,
    /// Whether the node has failed and dropped its records, which must not end its stall.
    pub has_failed: bool,
}

/// The stall of one node, as of its last sample.
#[derive(Debug, Default)]
pub struct StallMeter {
    stall: Duration,
    /// Like `stall`, but no transfer time is subtracted.
    wait_time: Duration,
    time_since_success: Duration,
    last_stall_time: Option<Duration>,
}

impl StallMeter {
    pub fn add_sample(&mut self, sample: StallSample, now: Duration) {
        let StallSample { interval, transfer_stall, poll_stall, .. } = sample;
        assert!(!interval.is_zero(), "the interval of a stall sample is zero");
        let max_stall = self.stall + interval;
        let transfer_time = TRANSFER_TIME_FACTOR * compute_transfer_time(sample.transferred_bytes);
        self.stall = match sample.has_failed {
            true => max_stall,
            false => (transfer_stall.min(max_stall.saturating_sub(transfer_time)))
                .max(poll_stall.min(max_stall)),
        };
        self.time_since_success = sample.time_since_success.min(self.time_since_success + interval);
        // A busy node may report no stall for a stalled key, and is still evidence against the bucket.
        self.wait_time = transfer_stall.min(self.wait_time + interval);
        if self.stall.max(self.wait_time) > MIN_REPORTED_STALL {
            self.record_stalled_request(now);
        }
    }

    /// Records that a request has stalled, even if no commit has waited for it.
    pub fn record_stalled_request(&mut self, now: Duration) {
        self.last_stall_time = Some(now);
    }

    /// Ends the stall of a failed node.
    pub fn reset_stall(&mut self) {
        self.stall = Duration::ZERO;
    }

    pub fn get_stall(&self) -> Duration {
        self.stall
    }

    /// Returns for how long the node has run without a successful request.
    pub fn get_time_since_success(&self) -> Duration {
        self.time_since_success
    }

    pub fn measure_time_since_stall(&self, now: Duration) -> Option<Duration> {
        self.last_stall_time.map(|time| now.saturating_sub(time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(250);

    fn create_sample(wait_seconds: u64) -> StallSample {
        let wait_time = Duration::from_secs(wait_seconds);
        StallSample {
            interval: INTERVAL,
            transfer_stall: wait_time,
            time_since_success: wait_time,
            ..Default::default()
        }
    }

    #[test]
    fn pause_adds_one_interval() {
        let (mut meter, now) = (StallMeter::default(), Duration::from_secs(10));
        meter.add_sample(create_sample(10), now);
        assert_eq!(meter.get_stall(), INTERVAL);
        assert_eq!(meter.get_time_since_success(), INTERVAL);
        assert_eq!(meter.measure_time_since_stall(now), None);
    }

    #[test]
    fn busy_node_has_no_stall_but_is_evidence_against_the_bucket() {
        let mut meter = StallMeter::default();
        for index in 1..=4 {
            let sample = StallSample { transferred_bytes: 2_000_000, ..create_sample(3) };
            meter.add_sample(sample, INTERVAL * index);
        }
        assert_eq!(meter.get_stall(), Duration::ZERO);
        assert_eq!(meter.measure_time_since_stall(INTERVAL * 5), Some(INTERVAL));
    }

    #[test]
    fn stall_of_a_failed_node_outlasts_its_records() {
        for (has_failed, expected) in [(true, 2 * INTERVAL), (false, Duration::ZERO)] {
            let mut meter = StallMeter::default();
            meter.add_sample(create_sample(3), INTERVAL);
            meter.add_sample(StallSample { has_failed, ..create_sample(0) }, 2 * INTERVAL);
            assert_eq!(meter.get_stall(), expected);
        }
    }
}
