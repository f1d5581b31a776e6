//! Request counters, and the health of the store as this process sees it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    ErrorKind, PendingTransfer, RequestKind,
    capacity::CapacityEstimate,
    overdue::QueueingDelay,
    transfer_check::{MAX_CHECKED_BYTES, OverdueDownloads, PendingTransfers},
};

/// The weight of one response in a throttle ratio. At the background rate of 1%, a single 503
/// stays below the threshold of every priority.
const THROTTLE_SAMPLE_WEIGHT: f64 = 1.0 / 64.0;

/// A throttle ratio also decays with time, so that it recovers when few requests are sent.
const THROTTLE_DECAY_TIME: Duration = Duration::from_secs(2);

/// A response can arrive after the store has become unreachable. This bounds how much it delays the
/// detection, and still lets a node whose requests are merely slow count as connected.
const MAX_EVIDENCE_DELAY: Duration = Duration::from_secs(3);

/// The number of requests of each kind, failed ones included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    pub put: u64,
    pub get: u64,
    pub head: u64,
    pub list: u64,
    pub delete: u64,
}

impl RequestCounts {
    pub(crate) fn increment(&mut self, kind: RequestKind) {
        *match kind {
            RequestKind::Put => &mut self.put,
            RequestKind::Get => &mut self.get,
            RequestKind::Head => &mut self.head,
            RequestKind::List => &mut self.list,
            RequestKind::Delete => &mut self.delete,
        } += 1;
    }
}

/// Counters since the [`Bucket`](crate::Bucket) was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BucketMetrics {
    pub requests: RequestCounts,
    /// Attempts that were throttled.
    pub throttled_count: u64,
    /// Attempts that timed out or failed otherwise; a 404, 409 or 412 is not a failure.
    pub failure_count: u64,
    /// The failures that were timeouts.
    pub timeout_count: u64,
    /// Attempts that were sent because an earlier one was slow.
    pub hedge_count: u64,
    pub uploaded_bytes: u64,
    /// The share of `uploaded_bytes` that the store has accepted.
    pub stored_bytes: u64,
    /// The share of `uploaded_bytes` that the attempts in `hedge_count` sent.
    pub hedged_upload_bytes: u64,
    pub downloaded_bytes: u64,
}

/// Evidence for deciding whether the store is unreachable or overloaded.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BucketHealth {
    /// The time since the last successful attempt, or since the creation of the bucket handle. It
    /// also grows while no request is sent. An attempt counts at most 3 s after its start.
    pub time_since_success: Duration,
    /// Attempts that were started since the last success, whether failed or still unanswered.
    pub attempts_since_success: u64,
    /// The oldest pending transfer in each direction.
    pub pending_upload: Option<PendingTransfer>,
    pub pending_download: Option<PendingTransfer>,
    /// The recent fraction of the PUTs to log streams that were throttled. The store limits each
    /// partition separately, so the responses for other keys say nothing about the log.
    pub write_throttle_ratio: f64,
    /// The recent fraction of all reads that were throttled.
    pub read_throttle_ratio: f64,
}

/// An exponentially weighted fraction of throttled responses.
#[derive(Clone, Copy, Default)]
struct ThrottleRatio {
    value: f64,
    update_time: Duration,
}

impl ThrottleRatio {
    fn get_value(&self, now: Duration) -> f64 {
        let age = now.saturating_sub(self.update_time);
        self.value * (-age.div_duration_f64(THROTTLE_DECAY_TIME)).exp()
    }

    fn add_sample(&mut self, is_throttled: bool, now: Duration) {
        let value = self.get_value(now);
        self.value = value + (f64::from(is_throttled) - value) * THROTTLE_SAMPLE_WEIGHT;
        self.update_time = now;
    }
}

pub(crate) struct Monitor {
    pub(crate) metrics: BucketMetrics,
    pub(crate) uploads: PendingTransfers,
    pub(crate) downloads: PendingTransfers,
    pub(crate) overdue_downloads: OverdueDownloads,
    pub(crate) upload_capacity: CapacityEstimate,
    /// Indexed by [`RequestKind::is_write`].
    pub(crate) queueing_delays: [QueueingDelay; 2],
    last_success_time: Duration,
    attempts_since_success: u64,
    /// Indexed by [`RequestKind::is_write`], because the store limits the two separately.
    throttle_ratios: [ThrottleRatio; 2],
}

impl Monitor {
    pub(crate) fn new(now: Duration) -> Self {
        Self {
            metrics: BucketMetrics::default(),
            uploads: PendingTransfers::default(),
            downloads: PendingTransfers::default(),
            overdue_downloads: OverdueDownloads::default(),
            upload_capacity: CapacityEstimate::default(),
            queueing_delays: Default::default(),
            last_success_time: now,
            attempts_since_success: 0,
            throttle_ratios: Default::default(),
        }
    }

    pub(crate) fn record_start(&mut self, kind: RequestKind) {
        self.metrics.requests.increment(kind);
        self.attempts_since_success += 1;
    }

    pub(crate) fn record_stream_put(&mut self, is_throttled: bool, now: Duration) {
        self.throttle_ratios[1].add_sample(is_throttled, now);
    }

    pub(crate) fn record_hedge(&mut self, kind: RequestKind, size: u64) {
        self.metrics.hedge_count += 1;
        self.metrics.hedged_upload_bytes += if kind == RequestKind::Put { size } else { 0 };
    }

    pub(crate) fn record_end(
        &mut self,
        kind: RequestKind,
        error: Option<ErrorKind>,
        start_time: Duration,
        now: Duration,
    ) {
        let is_throttled = error == Some(ErrorKind::Throttled);
        if !kind.is_write() {
            self.throttle_ratios[0].add_sample(is_throttled, now);
        }
        match error {
            Some(ErrorKind::Throttled) => self.metrics.throttled_count += 1,
            Some(ErrorKind::Timeout | ErrorKind::Unavailable | ErrorKind::Rejected) => {
                self.metrics.failure_count += 1;
                self.metrics.timeout_count += u64::from(error == Some(ErrorKind::Timeout));
            }
            _ => {
                let time = now.min(start_time + MAX_EVIDENCE_DELAY);
                if time >= self.last_success_time {
                    (self.last_success_time, self.attempts_since_success) = (time, 0);
                }
            }
        }
    }

    /// Records that a transfer of `size` bytes has failed. The size of a download may be unknown.
    pub(crate) fn record_failed_transfer(
        &mut self,
        kind: RequestKind,
        size: Option<u64>,
        now: Duration,
    ) {
        let size = size.unwrap_or(MAX_CHECKED_BYTES);
        match kind {
            RequestKind::Put => self.uploads.record_attempt(size, now),
            RequestKind::Get => self.downloads.record_attempt(size, now),
            _ => {}
        }
    }

    pub(crate) fn get_throttle_ratio(&self, kind: RequestKind, now: Duration) -> f64 {
        self.throttle_ratios[usize::from(kind.is_write())].get_value(now)
    }

    pub(crate) fn get_health(&self, now: Duration) -> BucketHealth {
        BucketHealth {
            time_since_success: now.saturating_sub(self.last_success_time),
            attempts_since_success: self.attempts_since_success,
            pending_upload: self.uploads.find_oldest(now),
            pending_download: (self.downloads.find_oldest(now).into_iter())
                .chain(self.overdue_downloads.find_oldest(now))
                .max_by_key(|pending| pending.age),
            write_throttle_ratio: self.get_throttle_ratio(RequestKind::Put, now),
            read_throttle_ratio: self.get_throttle_ratio(RequestKind::Get, now),
        }
    }
}
