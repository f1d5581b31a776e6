//! Draws the latency and the faults of each request from a seeded generator.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::StandardNormal;
use tokio::time::Instant;

use super::FaultProfile;
use crate::RequestKind;

/// How a simulated store fails a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreError {
    /// 503 SlowDown.
    Throttled,
    /// 412.
    PreconditionFailed,
    /// 404 for a PUT with `If-Match`.
    NoSuchKey,
    /// 409.
    Conflict,
    /// 500.
    Internal,
    /// The connection closes without a response.
    ConnectionClosed,
}

/// Everything random about one request.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RequestPlan {
    /// The time from the end of the upload to the effect, and from the effect to the response.
    pub(super) effect_delay: Duration,
    pub(super) response_delay: Duration,
    /// The request fails with this error and has no effect.
    pub(super) rejection: Option<StoreError>,
    /// The request takes effect, but this error replaces its response.
    pub(super) response_error: Option<StoreError>,
    pub(super) conflicts_if_racing: bool,
    pub(super) conflicts_if_overlapped: bool,
    /// The request is delayed on its way, so it causes no mutual conflict meanwhile.
    pub(super) is_held: bool,
    pub(super) deletes_partially: bool,
}

pub(super) struct FaultInjector {
    generator: SmallRng,
    /// An Ornstein-Uhlenbeck process with a standard normal marginal distribution.
    common_deviate: f64,
    common_deviate_time: Instant,
    /// Indexed by [`RequestKind::is_write`].
    rate_limiters: [RateLimiter; 2],
}

impl FaultInjector {
    pub(super) fn new(seed: u64) -> Self {
        let now = Instant::now();
        Self {
            generator: SmallRng::seed_from_u64(seed),
            common_deviate: 0.0,
            common_deviate_time: now,
            rate_limiters: [RateLimiter { used_tokens: 0.0, update_time: now }; 2],
        }
    }

    pub(super) fn plan_request(
        &mut self,
        kind: RequestKind,
        profile: &FaultProfile,
    ) -> RequestPlan {
        let is_write = kind.is_write();
        let latency = self.draw_latency(is_write, profile);
        let min_fraction = if is_write { profile.min_write_effect_fraction } else { 0.0 };
        let effect_fraction = min_fraction + (1.0 - min_fraction) * self.generator.random::<f64>();
        let mut effect_delay = latency.mul_f64(effect_fraction);
        let response_delay = latency.saturating_sub(effect_delay);
        let rate_limit =
            if is_write { profile.max_writes_per_second } else { profile.max_reads_per_second };
        let rejection = if self.draw(profile.throttle_probability)
            || !self.rate_limiters[usize::from(is_write)].take_token(rate_limit)
        {
            Some(StoreError::Throttled)
        } else if kind == RequestKind::Put && self.draw(profile.cut_upload_probability) {
            Some(StoreError::ConnectionClosed)
        } else {
            None
        };
        let is_held = is_write && rejection.is_none() && self.draw(profile.held_write_probability);
        if is_held {
            effect_delay +=
                convert_milliseconds(profile.max_hold_ms * self.generator.random::<f64>());
        }
        let response_error =
            (is_write && self.draw(profile.lost_response_probability)).then(|| {
                if self.draw(0.5) { StoreError::Internal } else { StoreError::ConnectionClosed }
            });
        RequestPlan {
            effect_delay,
            response_delay,
            rejection,
            response_error,
            conflicts_if_racing: self.draw(profile.conflict_probability),
            conflicts_if_overlapped: self.draw(profile.mutual_conflict_probability),
            is_held,
            deletes_partially: self.draw(profile.partial_delete_probability),
        }
    }

    /// Returns whether the write limit admits one more key of a bulk delete, after its first.
    pub(super) fn admit_deleted_key(&mut self, profile: &FaultProfile) -> bool {
        let limiter = &mut self.rate_limiters[usize::from(RequestKind::Delete.is_write())];
        !profile.counts_deleted_keys || limiter.take_token(profile.max_writes_per_second)
    }

    /// Returns `true` with the given probability.
    pub(super) fn draw(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.generator.random::<f64>() < probability
    }

    fn draw_latency(&mut self, is_write: bool, profile: &FaultProfile) -> Duration {
        let latency = if is_write { profile.write_latency } else { profile.read_latency };
        let mut deviate: f64 = self.generator.sample(StandardNormal);
        let correlation = profile.latency_correlation;
        if correlation > 0.0 {
            let common_deviate = self.advance_common_deviate(profile.latency_correlation_time_ms);
            deviate = correlation.sqrt() * common_deviate + (1.0 - correlation).sqrt() * deviate;
        }
        let unclamped_ms = latency.median_ms * (latency.sigma * deviate).exp();
        convert_milliseconds(unclamped_ms.max(latency.min_ms).min(latency.max_ms))
    }

    fn advance_common_deviate(&mut self, correlation_time_ms: f64) -> f64 {
        let now = Instant::now();
        let elapsed_ms = (now - self.common_deviate_time).as_secs_f64() * 1000.0;
        let retention = (-elapsed_ms / correlation_time_ms.max(1e-3)).exp();
        let noise: f64 = self.generator.sample(StandardNormal);
        self.common_deviate =
            retention * self.common_deviate + (1.0 - retention * retention).sqrt() * noise;
        self.common_deviate_time = now;
        self.common_deviate
    }
}

/// A token bucket that holds one second of requests.
#[derive(Clone, Copy)]
struct RateLimiter {
    used_tokens: f64,
    update_time: Instant,
}

impl RateLimiter {
    fn take_token(&mut self, requests_per_second: f64) -> bool {
        if requests_per_second == 0.0 {
            return true;
        }
        let now = Instant::now();
        let capacity = requests_per_second.max(1.0);
        let refill = (now - self.update_time).as_secs_f64() * requests_per_second;
        self.used_tokens = (self.used_tokens.min(capacity) - refill).max(0.0);
        self.update_time = now;
        let is_available = self.used_tokens + 1.0 <= capacity;
        self.used_tokens += f64::from(is_available);
        is_available
    }
}

pub(super) fn convert_milliseconds(milliseconds: f64) -> Duration {
    Duration::from_secs_f64(milliseconds / 1000.0)
}
