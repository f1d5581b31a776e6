//! Estimates the capacity of the link to the store from the uploads that the process makes anyway.
//!
//! The mean upload rate measures the load, not the link. But while one upload was in flight, the link
//! carried its bytes and those of every upload that started after it and ended before it. Their sum,
//! divided by its latency, is a rate that the link has demonstrably reached. The estimate is the highest
//! such rate of the last 8 to 16 s, so it is a lower bound of the capacity.
//!
//! On an idle link, a pack or a run of a few MB shows most of what one connection carries. On a saturated
//! link, the long uploads contain the short ones, so the estimate is close to the capacity itself.
//! `journal/link-capacity.md` has the measurements.

use std::{collections::VecDeque, time::Duration};

/// A sample counts for one or two such periods. A link can become slower, so an older one is no evidence.
const SAMPLE_PERIOD: Duration = Duration::from_secs(8);

/// This many uploads span the longest one on a busy node. Forgetting earlier ones only lowers a sample.
const MAX_RECENT_UPLOAD_COUNT: usize = 256;

/// Keeps the rate finite on a store without latency.
const MIN_LATENCY: Duration = Duration::from_millis(1);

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
}

fn get_period_number(time: Duration) -> u64 {
    time.as_secs() / SAMPLE_PERIOD.as_secs()
}

impl CapacityEstimate {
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

    /// Returns the estimate in bytes a second, which is 0 without a recent upload.
    pub(crate) fn get_bytes_per_second(&self, now: Duration) -> f64 {
        let is_recent =
            |(period_number, _): &(u64, f64)| period_number + 1 >= get_period_number(now);
        self.max_rates.into_iter().filter(is_recent).map(|(_, rate)| rate).fold(0.0, f64::max)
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
    fn concurrent_uploads_add_up_unless_one_started_earlier() {
        let estimate = record_uploads(&[(500, 1000, 2000), (500, 2000, 3000), (1000, 1000, 3000)]);
        assert_eq!(estimate.get_bytes_per_second(Duration::from_secs(3)), 1000.0);
        let estimate = record_uploads(&[(4000, 0, 4000), (10, 3990, 4010)]);
        assert_eq!(estimate.get_bytes_per_second(Duration::from_secs(5)), 1000.0);
    }
}
