//! When to start a segment, and how many earlier sections it repeats.
//!
//! A commit waits for the next flush, then for its own section and all earlier ones. More segments
//! shorten the first wait; repeats and hedges shorten the second. All PUTs draw on one request budget,
//! from which the flush interval follows. `journal/repeated-sections.md` has the measurements.

use std::time::Duration;

use lantern_bucket::Bucket;

use crate::format::MAX_REPEAT_COUNT;

/// No writer of any release has more slots in flight. Readers rely on it: the key of a segment
/// proves that the slots this far before it were confirmed.
pub(crate) const MAX_PIPELINE_DEPTH: u64 = 64;

/// The price of a GET relative to a PUT on S3.
pub const READ_COST: f64 = 0.08;

/// The repeated sections of a segment take at most 11 ms to upload, which also delays its own.
const MAX_REPEATED_BYTES: u64 = 1 << 20;

/// With repeats, about one slot in 200 is unconfirmed after this many median latencies.
const LATE_SLOT_LATENCY_FACTOR: f64 = 2.0;

/// An empty segment that repeats a section follows it after this many median latencies. A store that
/// answers within a millisecond then gets none.
const EMPTY_SEGMENT_LATENCY_FACTOR: f64 = 0.25;

/// The weight of one segment in the moving average of the cost.
const COST_SAMPLE_WEIGHT: f64 = 1.0 / 32.0;

/// The median PUT latency that a new stream assumes, in seconds.
const INITIAL_MEDIAN_LATENCY: f64 = 0.05;

/// The fraction of throttled requests above which extra requests would only add to an overload.
const OVERLOAD_THROTTLE_RATIO: f64 = 0.25;

/// How many segments' worth of unused budget a quiet stream may spend without waiting.
const MAX_BURST_SEGMENT_COUNT: u32 = 2;

/// A segment takes at most this share of the upload window, so that a slow link stays pipelined and
/// a resend is cheap.
const SEGMENTS_PER_WINDOW: u64 = 4;

/// However small the window is, a backlog goes out in segments whose HTTP headers cost little.
const MIN_SEGMENT_LIMIT_BYTES: u64 = 32 << 10;

/// The flush policy of a stream. Delays are multiples of the observed median PUT latency, so one
/// policy fits fast and slow buckets.
#[derive(Clone, Debug)]
pub struct FlushPolicy {
    /// PUTs a second, with reads counted at their price, that a busy stream may spend.
    pub busy_request_rate: f64,
    /// The same at a low record rate. The budget is interpolated between the two.
    pub light_request_rate: f64,
    /// The records a second from which a stream counts as busy.
    pub busy_record_rate: f64,
    /// A segment starts as soon as this many bytes are queued, whatever the budget.
    pub max_segment_bytes: u64,
    /// The most slots between the first unconfirmed one and the next.
    pub max_pipeline_depth: u64,
    /// How many earlier sections a segment may repeat, at most [`MAX_REPEAT_COUNT`].
    pub max_repeat_count: u64,
    /// When to send another PUT of a segment that is not confirmed yet, in ascending order.
    pub hedge_delays: Vec<f64>,
    /// Whether the first few failed PUTs of a segment are resent without a backoff.
    pub retries_immediately: bool,
}

impl FlushPolicy {
    /// The default for a stream that a node's tenants share. Fifteen such streams cost $14.60 an
    /// hour at 25,000 commits a second and $11.60 at light load. Repeats take about 45 ms off the p99, and upload each
    /// record up to three times.
    pub fn new_shared() -> Self {
        Self {
            busy_request_rate: 72.0,
            light_request_rate: 41.0,
            busy_record_rate: 4000.0,
            max_segment_bytes: 1 << 20,
            max_pipeline_depth: MAX_PIPELINE_DEPTH,
            max_repeat_count: MAX_REPEAT_COUNT,
            hedge_delays: vec![2.5, 4.5, 6.5],
            retries_immediately: true,
        }
    }

    /// The default for a stream of one tenant. Thousands of these share the bucket's write limit,
    /// so they hedge later.
    pub fn new_dedicated() -> Self {
        Self { max_repeat_count: 0, hedge_delays: vec![4.0], ..Self::new_shared() }
    }
}

/// How the node changes the request rates of its streams, in PUTs a second.
#[derive(Clone, Copy, Debug)]
pub struct RequestRates {
    /// What the node's other requests leave of their allowance, which is negative if they exceed it.
    /// It is added to the request rate of the shared stream.
    pub spare_rate: f64,
    /// The limit for each stream.
    pub max_stream_rate: f64,
}

impl Default for RequestRates {
    fn default() -> Self {
        Self { spare_rate: 0.0, max_stream_rate: f64::INFINITY }
    }
}

/// The requests that were sent for one segment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct UploadCost {
    pub(crate) hedge_count: u64,
    pub(crate) retry_count: u64,
    pub(crate) probe_count: u64,
}

/// When the extra requests for one segment are due, from the start of its first PUT.
#[derive(Debug, Default)]
pub(crate) struct UploadPlan {
    pub(crate) hedge_delays: Vec<Duration>,
    pub(crate) retries_immediately: bool,
}

/// Applies a [`FlushPolicy`] to running estimates of the load and of the bucket's behaviour.
#[derive(Debug)]
pub(crate) struct FlushSchedule {
    policy: FlushPolicy,
    last_flush_time: Duration,
    next_flush_time: Duration,
    /// Exponentially decaying count of records, with a time constant of one second.
    record_rate: f64,
    /// Mean PUT equivalents for each segment.
    segment_cost: f64,
    median_latency_seconds: f64,
    latency_sample_count: u32,
    throttle_ratio: f64,
    upload_window_bytes: u64,
    pub(crate) request_rates: RequestRates,
}

impl FlushSchedule {
    pub(crate) fn new(policy: FlushPolicy) -> Self {
        Self {
            policy,
            last_flush_time: Duration::ZERO,
            next_flush_time: Duration::ZERO,
            record_rate: 0.0,
            segment_cost: 1.0,
            median_latency_seconds: INITIAL_MEDIAN_LATENCY,
            latency_sample_count: 0,
            throttle_ratio: 0.0,
            upload_window_bytes: u64::MAX,
            request_rates: RequestRates::default(),
        }
    }

    /// Adopts the bucket's current estimates of throttling and of the link.
    pub(crate) fn observe_bucket(&mut self, bucket: &Bucket) {
        self.throttle_ratio = bucket.get_health().write_throttle_ratio;
        self.upload_window_bytes = bucket.get_upload_window_bytes();
    }

    fn is_overloaded(&self) -> bool {
        self.throttle_ratio > OVERLOAD_THROTTLE_RATIO
    }

    /// Every slot in flight retries on its own, so an overloaded bucket gets few, larger segments.
    pub(crate) fn get_max_pipeline_depth(&self) -> u64 {
        self.policy.max_pipeline_depth.min(if self.is_overloaded() {
            2
        } else {
            MAX_PIPELINE_DEPTH
        })
    }

    pub(crate) fn get_max_segment_bytes(&self) -> u64 {
        let max_bytes = self.policy.max_segment_bytes * if self.is_overloaded() { 8 } else { 1 };
        max_bytes.min((self.upload_window_bytes / SEGMENTS_PER_WINDOW).max(MIN_SEGMENT_LIMIT_BYTES))
    }

    pub(crate) fn get_max_repeat_count(&self) -> u64 {
        if self.is_overloaded() { 0 } else { self.policy.max_repeat_count }
    }

    pub(crate) fn get_max_repeated_bytes(&self) -> u64 {
        self.get_max_segment_bytes().min(MAX_REPEATED_BYTES)
    }

    /// Returns how long a section waits for later records before an empty segment repeats it.
    pub(crate) fn get_empty_segment_delay(&self) -> Duration {
        Duration::from_secs_f64(EMPTY_SEGMENT_LATENCY_FACTOR * self.median_latency_seconds)
    }

    /// Returns whether a slot that is still unconfirmed after `age` is unusually slow.
    pub(crate) fn is_late(&self, age: Duration) -> bool {
        age.as_secs_f64() > LATE_SLOT_LATENCY_FACTOR * self.median_latency_seconds
    }

    /// Returns the earliest time for a segment that is not full. After an idle period it is in
    /// the past, so a lone record goes out at once.
    pub(crate) fn get_next_flush_time(&self) -> Duration {
        self.next_flush_time
    }

    /// Returns the time between segments that spends exactly the request budget.
    fn compute_interval(&self) -> Duration {
        let FlushPolicy { busy_request_rate, light_request_rate, busy_record_rate, .. } =
            self.policy;
        let load = (self.record_rate / busy_record_rate).min(1.0);
        let request_rate = light_request_rate + (busy_request_rate - light_request_rate) * load;
        let RequestRates { spare_rate, max_stream_rate } = self.request_rates;
        let request_rate = (request_rate + spare_rate).min(max_stream_rate);
        // Retries already raise the cost; an overloaded bucket also gets fewer requests in total.
        let slowdown = 1.0 + 4.0 * (self.throttle_ratio - OVERLOAD_THROTTLE_RATIO).max(0.0);
        Duration::from_secs_f64((self.segment_cost * slowdown / request_rate).clamp(0.0, 1.0))
    }

    /// Records the start of a segment and plans its upload.
    pub(crate) fn start_segment(&mut self, now: Duration, record_count: u64) -> UploadPlan {
        let elapsed = now.saturating_sub(self.last_flush_time).as_secs_f64();
        self.record_rate = self.record_rate * (-elapsed).exp() + record_count as f64;
        self.last_flush_time = now;
        let interval = self.compute_interval();
        let earliest_time = now.saturating_sub(interval * MAX_BURST_SEGMENT_COUNT);
        self.next_flush_time = self.next_flush_time.clamp(earliest_time, now) + interval;

        let scale = |factor: &f64| Duration::from_secs_f64(factor * self.median_latency_seconds);
        if self.is_overloaded() {
            return UploadPlan::default();
        }
        UploadPlan {
            hedge_delays: self.policy.hedge_delays.iter().map(scale).collect(),
            retries_immediately: self.policy.retries_immediately,
        }
    }

    /// Charges the PUT of a pack to the budget.
    pub(crate) fn record_pack(&mut self) {
        self.segment_cost += COST_SAMPLE_WEIGHT;
    }

    /// Records the latency of an answered PUT.
    pub(crate) fn record_latency(&mut self, latency: Duration) {
        // Equal steps up and down converge on the median, and one stalled PUT moves it little.
        self.latency_sample_count = self.latency_sample_count.saturating_add(1);
        let step = 1.0 + (0.5 / f64::from(self.latency_sample_count).sqrt()).max(0.02);
        let is_slower = latency.as_secs_f64() > self.median_latency_seconds;
        let median = self.median_latency_seconds * if is_slower { step } else { 1.0 / step };
        self.median_latency_seconds = median.clamp(0.005, 2.0);
    }

    /// Records the requests that a confirmed segment needed.
    pub(crate) fn record_cost(&mut self, cost: UploadCost) {
        let put_count = (1 + cost.hedge_count + cost.retry_count).min(4) as f64;
        let total = put_count + READ_COST * cost.probe_count.min(16) as f64;
        self.segment_cost += (total - self.segment_cost) * COST_SAMPLE_WEIGHT;
    }
}
