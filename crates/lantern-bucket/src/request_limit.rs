//! How many requests this process may have in flight while the store throttles.
//!
//! The store's limit belongs to the whole cluster, and it rejects the log's requests as often as any
//! others. So the lower priorities keep the share of 503 responses small. All nodes observe the same
//! share, which gives them equal limits without any coordination.

use std::time::Duration;

/// The limit converges to this divided by the square of the excess share of 503 responses. S3's read
/// limit is about 275 requests in flight, which one busy node reaches at 2%, and fifteen at 7%.
const LIMIT_COEFFICIENT: f64 = 0.1;

const MIN_REQUEST_COUNT: f64 = 4.0;
const MAX_REQUEST_COUNT: f64 = 512.0;

/// A store may reject up to this share of the requests at any load.
const MAX_BASELINE_SHARE: f64 = 0.1;

/// The weight of one round trip in the baseline, which so averages about a minute.
const BASELINE_WEIGHT: f64 = 1.0 / 1200.0;

/// The store is at its limit if the recent share of 503 responses exceeds the baseline by this much. The
/// weight of one response in that share makes this eight standard deviations at a baseline of 1%.
const MIN_EXHAUSTION_SHARE: f64 = 0.05;
const RESPONSE_WEIGHT: f64 = 1.0 / 128.0;

/// After this time without a 503 response, that share starts again. A quiet node would keep it for minutes.
const MAX_THROTTLE_GAP: Duration = Duration::from_secs(2);

pub(crate) struct RequestLimit {
    request_count: f64,
    /// The share of 503 responses while this process is well below its limit, which fewer requests
    /// would not reduce.
    baseline_share: f64,
    recent_share: f64,
    last_throttle_time: Duration,
}

impl Default for RequestLimit {
    fn default() -> Self {
        Self {
            request_count: MAX_REQUEST_COUNT,
            baseline_share: 0.0,
            recent_share: 0.0,
            last_throttle_time: Duration::ZERO,
        }
    }
}

impl RequestLimit {
    pub(crate) fn get_count(&self) -> usize {
        self.request_count as usize
    }

    /// Returns whether the cluster sends more requests than the store allows. Call after each 503 response.
    pub(crate) fn detect_exhaustion(&mut self, now: Duration) -> bool {
        if now > std::mem::replace(&mut self.last_throttle_time, now) + MAX_THROTTLE_GAP {
            self.recent_share = 0.0;
        }
        self.recent_share > self.baseline_share + MIN_EXHAUSTION_SHARE
    }

    /// Each 503 removes one request, so one round trip removes the whole excess.
    pub(crate) fn record_response(&mut self, is_throttled: bool, in_flight_count: usize) {
        let (sample, in_flight_count) = (f64::from(is_throttled), in_flight_count.max(1) as f64);
        self.recent_share += (sample - self.recent_share) * RESPONSE_WEIGHT;
        if in_flight_count < self.request_count / 2.0 {
            let change = (sample - self.baseline_share) * BASELINE_WEIGHT / in_flight_count;
            self.baseline_share = (self.baseline_share + change).min(MAX_BASELINE_SHARE);
        }
        let tolerated_share = self.baseline_share + (LIMIT_COEFFICIENT / self.request_count).sqrt();
        self.request_count = (self.request_count + tolerated_share - sample)
            .clamp(MIN_REQUEST_COUNT, MAX_REQUEST_COUNT);
    }
}
