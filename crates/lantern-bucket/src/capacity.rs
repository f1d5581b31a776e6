//! Estimates the capacity of the link to the store from the uploads that the process makes anyway.
//!
//! The mean upload rate measures the load, not the link. But while one upload was in flight, the link
//! carried its bytes and those of every upload that started after it and ended before it. Their sum,
//! divided by its latency, is a rate that the link has demonstrably reached. The estimate is the highest
//! such rate of the last 8 to 16 s, so it is a lower bound of the capacity.
//!
//! On an idle link, a pack or a run of a few MB shows most of what one connection carries. On a saturated
//! link, the long uploads contain the short ones, so the estimate is close to the capacity itself.
//!
//! The uploads of a [starved](lantern_runtime::Runtime::is_starved) process wait for its cores. So none of
//! them shows a slow link, and the estimate stays at least at its value from before the starvation.
//! `journal/link-capacity.md` has the measurements.

use std::{collections::VecDeque, ops::Range, time::Duration};

/// A sample counts for one or two such periods. A link can become slower, so an older one is no evidence.
const SAMPLE_PERIOD: Duration = Duration::from_secs(8);

/// This many uploads span the longest one on a busy node. Forgetting earlier ones only lowers a sample.
const MAX_RECENT_UPLOAD_COUNT: usize = 256;

/// Keeps the rate finite on a store without latency.
const MIN_LATENCY: Duration = Duration::from_millis(1);

/// A link is slow if it takes this much longer to deliver a large upload than the rate of a healthy
/// connection explains. The store's latency is no part of that time.
const MAX_DELIVERY_DELAY: Duration = Duration::from_millis(100);
const MIN_HEALTHY_BYTES_PER_SECOND: f64 = 30e6;

/// The timely delivery of this many bytes shows that a link is not slow.
const MIN_CONCLUSIVE_BYTES: u64 = 4 << 20;

/// One lost packet delays an upload too. So a link that has shown a healthy rate is slow only after this many
/// slow uploads. They are forgotten after this time without another.
const MIN_SLOW_UPLOAD_COUNT: u32 = 3;
const SLOW_UPLOAD_RETENTION: Duration = Duration::from_secs(60);

/// The time constant with which the rate of the uploads that commits wait for is averaged.
const URGENT_RATE_PERIOD: Duration = Duration::from_secs(8);

/// From this share of a slow link, those uploads leave too little for a merge's connection.
const MAX_URGENT_SHARE: f64 = 0.7;

struct CompletedUpload {
    size: u64,
    start_time: Duration,
    end_time: Duration,
}

#[derive(Default)]
pub(crate) struct CapacityEstimate {
    /// In the order of their end times.
    recent_uploads: VecDeque<CompletedUpload>,
    /// The number of a [`SAMPLE_PERIOD`] and its highest rate, indexed by the parity of that number.
    max_rates: [(u64, f64); 2],
    /// The number of slow uploads since the last conclusive fast one, and the latest start time among them.
    slow_uploads: Option<(u32, Duration)>,
    /// When one of them was last seen to be slow.
    slow_upload_time: Duration,
    /// The bytes a second of the log and the checkpoints, and the time of that value.
    urgent_rate: (f64, Duration),
    /// Whether the process was starved at the latest upload.
    is_starved: bool,
    /// The estimate when the starvation began, or 0 without one.
    min_bytes_per_second: f64,
}

fn get_period_number(time: Duration) -> u64 {
    time.as_secs() / SAMPLE_PERIOD.as_secs()
}

impl CapacityEstimate {
    /// Must be called before each sample of an upload.
    pub(crate) fn set_starved(&mut self, is_starved: bool, now: Duration) {
        if std::mem::replace(&mut self.is_starved, is_starved) != is_starved {
            self.min_bytes_per_second =
                if is_starved { self.get_bytes_per_second(now) } else { 0.0 };
        }
    }

    /// Records that the store has received all `size` bytes of an upload.
    pub(crate) fn record_upload(&mut self, size: u64, start_time: Duration, end_time: Duration) {
        if self.recent_uploads.len() == MAX_RECENT_UPLOAD_COUNT {
            self.recent_uploads.pop_front();
        }
        self.recent_uploads.push_back(CompletedUpload { size, start_time, end_time });
        let overlapping_uploads =
            self.recent_uploads.iter().rev().take_while(|upload| upload.end_time > start_time);
        let contained_bytes: u64 = (overlapping_uploads)
            .filter(|upload| upload.start_time >= start_time)
            .map(|upload| upload.size)
            .sum();
        let latency = end_time.saturating_sub(start_time).max(MIN_LATENCY);
        let rate = contained_bytes.max(size) as f64 / latency.as_secs_f64();
        let period_number = get_period_number(end_time);
        let entry = &mut self.max_rates[period_number as usize % 2];
        *entry = (period_number, if entry.0 == period_number { rate.max(entry.1) } else { rate });
    }

    /// Records that a large upload of `size` bytes has moved `moved_bytes` of them during `period`. It may
    /// be called again for the same upload.
    pub(crate) fn record_delivery(&mut self, size: u64, moved_bytes: u64, period: Range<Duration>) {
        let healthy_time =
            Duration::from_secs_f64(moved_bytes as f64 / MIN_HEALTHY_BYTES_PER_SECOND);
        let duration = period.end - period.start;
        if duration > healthy_time + MAX_DELIVERY_DELAY && !self.is_starved {
            self.slow_uploads = Some(match self.find_slow_uploads(period.end) {
                Some((count, time)) => {
                    (count + u32::from(period.start > time), time.max(period.start))
                }
                None => (1, period.start),
            });
            self.slow_upload_time = self.slow_upload_time.max(period.end);
        } else if moved_bytes >= size.max(MIN_CONCLUSIVE_BYTES) && duration < healthy_time {
            self.slow_uploads = None;
        }
    }

    fn find_slow_uploads(&self, now: Duration) -> Option<(u32, Duration)> {
        self.slow_uploads.filter(|_| now < self.slow_upload_time + SLOW_UPLOAD_RETENTION)
    }

    /// Returns whether the link limits large uploads. The estimate is then close to its capacity.
    pub(crate) fn is_link_slow(&self, now: Duration) -> bool {
        self.find_slow_uploads(now).is_some_and(|(count, _)| {
            count >= MIN_SLOW_UPLOAD_COUNT
                || self.get_bytes_per_second(now) < MIN_HEALTHY_BYTES_PER_SECOND
        })
    }

    /// Records that the store has answered an upload of the log or of a checkpoint.
    pub(crate) fn record_urgent_upload(&mut self, size: u64, now: Duration) {
        let rate = self.get_urgent_rate(now) + size as f64 / URGENT_RATE_PERIOD.as_secs_f64();
        self.urgent_rate = (rate, now);
    }

    fn get_urgent_rate(&self, now: Duration) -> f64 {
        let (rate, time) = self.urgent_rate;
        rate * (-now.saturating_sub(time).div_duration_f64(URGENT_RATE_PERIOD)).exp()
    }

    pub(crate) fn is_link_saturated(&self, now: Duration) -> bool {
        let capacity = self.get_bytes_per_second(now);
        self.is_link_slow(now)
            && capacity > 0.0
            && self.get_urgent_rate(now) > MAX_URGENT_SHARE * capacity
    }

    /// Returns the estimate in bytes a second, which is 0 without a recent upload.
    pub(crate) fn get_bytes_per_second(&self, now: Duration) -> f64 {
        let is_recent =
            |(period_number, _): &(u64, f64)| period_number + 1 >= get_period_number(now);
        let rates = self.max_rates.into_iter().filter(is_recent).map(|(_, rate)| rate);
        rates.fold(self.min_bytes_per_second, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_uploads(uploads: &[(u64, u64, u64)]) -> CapacityEstimate {
        let mut estimate = CapacityEstimate::default();
        for &(size, start_ms, end_ms) in uploads {
            let [start_time, end_time] = [start_ms, end_ms].map(Duration::from_millis);
            estimate.record_upload(size, start_time, end_time);
        }
        estimate
    }

    #[test]
    fn one_upload_on_an_idle_link_counts_with_its_own_rate_until_it_expires() {
        let estimate = record_uploads(&[(10_000_000, 7000, 7250), (1000, 9000, 9050)]);
        let rates =
            [9, 15, 16, 24].map(|time| estimate.get_bytes_per_second(Duration::from_secs(time)));
        assert_eq!(rates, [40e6, 40e6, 20e3, 0.0]);
    }

    #[test]
    fn fast_link_is_slow_only_after_three_slow_uploads_and_until_they_expire() {
        let mut estimate = record_uploads(&[(10_000_000, 0, 100)]);
        for (start_seconds, expected) in [(1, false), (1, false), (2, false), (3, true)] {
            let [start_time, end_time] =
                [start_seconds, start_seconds + 1].map(Duration::from_secs);
            estimate.record_delivery(1 << 20, 1 << 20, start_time..end_time);
            assert_eq!(estimate.is_link_slow(end_time), expected, "{start_seconds}");
        }
        assert!(!estimate.is_link_slow(Duration::from_secs(64)));
    }

    #[test]
    fn estimate_from_before_a_starvation_expires_only_after_it() {
        let mut estimate = record_uploads(&[(10_000_000, 0, 100)]);
        estimate.set_starved(true, Duration::from_secs(1));
        estimate.record_upload(20_000_000, Duration::from_secs(2), Duration::from_millis(2100));
        let rates = [3, 60].map(|time| estimate.get_bytes_per_second(Duration::from_secs(time)));
        assert_eq!(rates, [200e6, 100e6]);
        estimate.set_starved(false, Duration::from_secs(61));
        assert_eq!(estimate.get_bytes_per_second(Duration::from_secs(61)), 0.0);
    }

    #[test]
    fn concurrent_uploads_add_up_unless_one_started_earlier() {
        let estimate = record_uploads(&[(500, 1000, 2000), (500, 2000, 3000), (1000, 1000, 3000)]);
        assert_eq!(estimate.get_bytes_per_second(Duration::from_secs(3)), 1000.0);
        let estimate = record_uploads(&[(4000, 0, 4000), (10, 3990, 4010)]);
        assert_eq!(estimate.get_bytes_per_second(Duration::from_secs(5)), 1000.0);
    }
}
