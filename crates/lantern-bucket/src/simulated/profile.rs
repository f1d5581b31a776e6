//! Fault settings and the named profiles.

use serde::{Deserialize, Serialize};

/// The longest delay that a setting may specify: one day.
const MAX_DELAY_MS: f64 = 86_400_000.0;

/// A clamped log-normal distribution of request latency.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Latency {
    pub median_ms: f64,
    /// The standard deviation of the logarithm.
    pub sigma: f64,
    pub min_ms: f64,
    pub max_ms: f64,
}

/// Every fault setting of a simulated store. The default has no delay and no faults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultProfile {
    /// The latency of PUT and DELETE.
    pub write_latency: Latency,
    /// The latency of GET, HEAD and LIST.
    pub read_latency: Latency,
    /// The share of the latency's variance that concurrent requests have in common; 0 draws each
    /// latency independently. It does not change the distribution of a single request.
    pub latency_correlation: f64,
    /// The time over which the common share of the latency changes.
    pub latency_correlation_time_ms: f64,
    /// A write takes effect at a uniformly random point after this fraction of its latency.
    pub min_write_effect_fraction: f64,
    /// The transfer rate of one request; 0 is unlimited.
    pub bytes_per_second: f64,
    /// The bandwidth of each client's link, and of one link that all clients share, in each
    /// direction; 0 is unlimited. An abandoned transfer still crosses the links whole.
    pub link_bytes_per_second: f64,
    pub shared_link_bytes_per_second: f64,
    /// The rate limits of the whole bucket, with a burst of one second; 0 is unlimited.
    pub max_writes_per_second: f64,
    pub max_reads_per_second: f64,
    /// Whether each key of a bulk delete counts toward `max_writes_per_second`, as on S3.
    pub counts_deleted_keys: bool,
    /// The probability of 503 SlowDown below the rate limits.
    pub throttle_probability: f64,
    /// The probability that a write is applied but answered with 500 or a closed connection.
    pub lost_response_probability: f64,
    /// The probability that the connection of a PUT closes half way through its body.
    pub cut_upload_probability: f64,
    /// The probability that a write is held for up to `max_hold_ms`, and then applied even if its
    /// client is gone.
    pub held_write_probability: f64,
    pub max_hold_ms: f64,
    /// The probability of 409 for a conditional PUT that races with another one on its key.
    pub conflict_probability: f64,
    /// The probability of 409 for each of the conditional PUTs that overlap on a key, the last
    /// included, so that none of them may succeed.
    pub mutual_conflict_probability: f64,
    /// PUTs on a key are throttled for this long after it was written. Cloudflare R2 has 1000.
    pub key_write_interval_ms: f64,
    /// The probability that a bulk delete fails for about half of its keys.
    pub partial_delete_probability: f64,
    /// The probability that a copy is answered with 200 and an empty body, and copies nothing.
    pub empty_copy_probability: f64,
    /// The probability that the connection closes just after a 412, which fails the request that
    /// its client sends at once. MinIO has 1.
    pub close_after_412_probability: f64,
    /// The probability that a PUT with `If-Match` creates a missing key. MinIO has 1.
    pub ignored_if_match_probability: f64,
    /// How long creates and deletes take to appear in listings.
    pub listing_lag_ms: f64,
}

impl FaultProfile {
    /// The names that [`Self::from_name`] accepts.
    pub const NAMES: [&str; 5] = ["none", "standard", "correlated", "slow", "hostile"];

    /// Returns the profile with one of [`Self::NAMES`].
    pub fn from_name(name: &str) -> Option<Self> {
        match name {
            "none" => Some(Self::NONE),
            "standard" => Some(Self::STANDARD),
            "correlated" => Some(Self::CORRELATED),
            "slow" => Some(Self::SLOW),
            "hostile" => Some(Self::HOSTILE),
            _ => None,
        }
    }

    /// No delay and no faults.
    pub const NONE: Self = Self {
        write_latency: NO_LATENCY,
        read_latency: NO_LATENCY,
        latency_correlation: 0.0,
        latency_correlation_time_ms: 200.0,
        min_write_effect_fraction: 0.0,
        bytes_per_second: 0.0,
        link_bytes_per_second: 0.0,
        shared_link_bytes_per_second: 0.0,
        max_writes_per_second: 0.0,
        max_reads_per_second: 0.0,
        counts_deleted_keys: false,
        throttle_probability: 0.0,
        lost_response_probability: 0.0,
        cut_upload_probability: 0.0,
        held_write_probability: 0.0,
        max_hold_ms: 60_000.0,
        conflict_probability: 0.0,
        mutual_conflict_probability: 0.0,
        key_write_interval_ms: 0.0,
        partial_delete_probability: 0.0,
        empty_copy_probability: 0.0,
        close_after_412_probability: 0.0,
        ignored_if_match_probability: 0.0,
        listing_lag_ms: 0.0,
    };

    /// A mean latency of 50 ms, S3's rate limits for one prefix, and 1% of 503.
    pub const STANDARD: Self = Self {
        write_latency: STANDARD_LATENCY,
        read_latency: STANDARD_LATENCY,
        bytes_per_second: 90e6,
        max_writes_per_second: 3500.0,
        max_reads_per_second: 5500.0,
        throttle_probability: 0.01,
        listing_lag_ms: 5000.0,
        ..Self::NONE
    };

    /// [`Self::STANDARD`] without the assumptions that favor hedged requests and bulk deletes.
    pub const CORRELATED: Self = Self {
        latency_correlation: 0.5,
        min_write_effect_fraction: 0.9,
        counts_deleted_keys: true,
        ..Self::STANDARD
    };

    /// [`Self::STANDARD`] with a p50 and p99 of 100 and 195 ms for writes, 63 and 78 ms for reads.
    /// Each sigma is ln(p99 / p50) / 2.326.
    pub const SLOW: Self = Self {
        write_latency: Latency { median_ms: 100.0, sigma: 0.287, min_ms: 20.0, max_ms: 1000.0 },
        read_latency: Latency { median_ms: 63.0, sigma: 0.092, min_ms: 20.0, max_ms: 1000.0 },
        ..Self::STANDARD
    };

    /// [`Self::STANDARD`] with every kind of ambiguous failure.
    pub const HOSTILE: Self = Self {
        throttle_probability: 0.1,
        lost_response_probability: 0.02,
        cut_upload_probability: 0.01,
        held_write_probability: 0.01,
        conflict_probability: 0.5,
        partial_delete_probability: 0.25,
        empty_copy_probability: 0.1,
        listing_lag_ms: 30_000.0,
        ..Self::STANDARD
    };

    /// Returns a message that names the first setting outside its valid range, if there is one.
    pub fn find_invalid_setting(&self) -> Option<String> {
        let mut settings = vec![
            ("latency_correlation", self.latency_correlation, 1.0),
            ("latency_correlation_time_ms", self.latency_correlation_time_ms, MAX_DELAY_MS),
            ("min_write_effect_fraction", self.min_write_effect_fraction, 1.0),
            ("bytes_per_second", self.bytes_per_second, 1e15),
            ("link_bytes_per_second", self.link_bytes_per_second, 1e15),
            ("shared_link_bytes_per_second", self.shared_link_bytes_per_second, 1e15),
            ("max_writes_per_second", self.max_writes_per_second, 1e15),
            ("max_reads_per_second", self.max_reads_per_second, 1e15),
            ("throttle_probability", self.throttle_probability, 1.0),
            ("lost_response_probability", self.lost_response_probability, 1.0),
            ("cut_upload_probability", self.cut_upload_probability, 1.0),
            ("held_write_probability", self.held_write_probability, 1.0),
            ("max_hold_ms", self.max_hold_ms, MAX_DELAY_MS),
            ("conflict_probability", self.conflict_probability, 1.0),
            ("mutual_conflict_probability", self.mutual_conflict_probability, 1.0),
            ("key_write_interval_ms", self.key_write_interval_ms, MAX_DELAY_MS),
            ("partial_delete_probability", self.partial_delete_probability, 1.0),
            ("empty_copy_probability", self.empty_copy_probability, 1.0),
            ("close_after_412_probability", self.close_after_412_probability, 1.0),
            ("ignored_if_match_probability", self.ignored_if_match_probability, 1.0),
            ("listing_lag_ms", self.listing_lag_ms, MAX_DELAY_MS),
        ];
        for latency in [self.write_latency, self.read_latency] {
            settings.extend([
                ("median_ms", latency.median_ms, MAX_DELAY_MS),
                ("sigma", latency.sigma, 10.0),
                ("max_ms", latency.max_ms, MAX_DELAY_MS),
                ("min_ms", latency.min_ms, latency.max_ms),
            ]);
        }
        let (name, value, limit) =
            settings.into_iter().find(|(_, value, limit)| !(0.0..=*limit).contains(value))?;
        Some(format!("{name} is {value}, but must be between 0 and {limit}"))
    }
}

const NO_LATENCY: Latency = Latency { median_ms: 0.0, sigma: 0.0, min_ms: 0.0, max_ms: 0.0 };

const STANDARD_LATENCY: Latency =
    Latency { median_ms: 45.0, sigma: 0.45, min_ms: 20.0, max_ms: 150.0 };

/// The state of the network between one client and the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Connectivity {
    #[default]
    Connected,
    /// Requests and responses hang on their way. When the partition heals, half of them are
    /// delivered late, as TCP retransmission would do, and the others are never answered.
    Unreachable,
    /// Only requests hang, so the responses to earlier ones still arrive.
    RequestsLost,
    /// Requests take effect, but their responses hang in the same way.
    ResponsesLost,
}
