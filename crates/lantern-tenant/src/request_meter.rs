//! Counts a tenant's requests, and holds them to its rate quotas.

use std::time::Duration;

use lantern_api::{ApiError, Gate, SettingKey};
use lantern_run::TenantSchema;
use lantern_runtime::Runtime;
use lantern_scheduler::Class;

/// A tenant may use the requests of this much time at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Limits a rate by the generic cell rate algorithm.
#[derive(Default)]
pub(crate) struct RateLimiter {
    /// The time up to which the quota is used.
    used_time: Duration,
}

impl RateLimiter {
    /// Returns whether one more event at `now` is within `rate` events a second.
    pub fn admit_event(&mut self, rate: u64, now: Duration) -> bool {
        let interval = 1_000_000_000u64.checked_div(rate).map(Duration::from_nanos);
        let used_time = interval.map(|interval| self.used_time.max(now) + interval);
        used_time
            .filter(|time| *time <= now + BURST_DURATION)
            .map(|time| self.used_time = time)
            .is_some()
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
    /// Includes the queries of earlier epochs, as of their last manifest.
    pub answered_query_count: u64,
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
