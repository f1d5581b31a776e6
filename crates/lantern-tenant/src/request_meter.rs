//! Counts a tenant's requests, and holds them to its rate quotas.

use std::time::Duration;

use lantern_api::{ApiError, Gate, SettingKey};
use lantern_run::TenantSchema;
use lantern_runtime::Runtime;
use lantern_scheduler::Class;

/// A tenant may use the requests of this much time at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// A load's commit is refused once for its ticket, and again after each confirmation that comes late.
const MAX_REFUNDS_PER_COMMIT: u64 = 4;

/// Returns the time between two events at `rate` events a second, unless `rate` is 0.
fn get_interval(rate: u64) -> Option<Duration> {
    1_000_000_000u64.checked_div(rate).map(Duration::from_nanos)
}

/// Limits a rate by the generic cell rate algorithm.
#[derive(Default)]
pub(crate) struct RateLimiter {
    /// The time up to which the quota is used.
    used_time: Duration,
}

impl RateLimiter {
    /// Returns whether one more event at `now` is within `rate` events a second.
    pub fn admit_event(&mut self, rate: u64, now: Duration) -> bool {
        let used_time = get_interval(rate).map(|interval| self.used_time.max(now) + interval);
        used_time
            .filter(|time| *time <= now + BURST_DURATION)
            .map(|time| self.used_time = time)
            .is_some()
    }

    /// Reverts one event that [`Self::admit_event`] has admitted at `rate`.
    fn refund_event(&mut self, rate: u64) {
        self.used_time = self.used_time.saturating_sub(get_interval(rate).unwrap_or_default());
    }

    fn admit_request(&mut self, name: &str, quota: u64, now: Duration) -> Result<(), ApiError> {
        if !self.admit_event(quota, now) {
            let message = format!("the tenant exceeds its quota {name} of {quota}");
            return Err(ApiError::overloaded(Gate::Quota, message).with_detail("quota", name));
        }
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct RequestMeter {
    commit_limiter: RateLimiter,
    query_limiter: RateLimiter,
    refund_limiter: RateLimiter,
    pub query_counts: crate::query_counts::QueryCounts,
}

impl RequestMeter {
    /// Counts one query, or for any other `class` one commit, against its quota in `schema`.
    pub fn charge_rate_quota(
        &mut self,
        class: Class,
        schema: &TenantSchema,
        runtime: &Runtime,
    ) -> Result<(), ApiError> {
        let (key, name, limiter) = match class {
            Class::Query => {
                (SettingKey::QueriesPerSecond, "queries_per_second", &mut self.query_limiter)
            }
            _ => (SettingKey::CommitsPerSecond, "commits_per_second", &mut self.commit_limiter),
        };
        let Some(quota) = schema.get_setting(key) else { return Ok(()) };
        limiter.admit_request(name, quota, runtime.now())
    }

    /// Refunds the quota of a commit that was refused for its `load_ticket`, which the load repeats.
    /// Refunds have a rate limit too, so invalid tickets do not bypass the quota.
    pub fn refund_commit(&mut self, schema: &TenantSchema, runtime: &Runtime) {
        let Some(quota) = schema.get_setting(SettingKey::CommitsPerSecond) else { return };
        let refund_rate = quota.saturating_mul(MAX_REFUNDS_PER_COMMIT);
        if self.refund_limiter.admit_event(refund_rate, runtime.now()) {
            self.commit_limiter.refund_event(quota);
        }
    }

    /// Counts an abort as a commit. Even under a quota of 0, a client must be able to decide an outcome.
    pub fn charge_abort(
        &mut self,
        schema: &TenantSchema,
        runtime: &Runtime,
    ) -> Result<(), ApiError> {
        let Some(quota) = schema.get_setting(SettingKey::CommitsPerSecond) else { return Ok(()) };
        self.commit_limiter.admit_request("commits_per_second", quota.max(1), runtime.now())
    }
}
