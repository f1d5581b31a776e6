//! The dead fraction above which a tenant is cleaned, and the size of its largest runs.
//!
//! A lower threshold saves space and costs rewrites. A tenant gets the low one, unless it is being
//! written and its rewrites are expensive. journal/merge-policy.md has the figures.

use crate::CompactionPolicy;

/// The thresholds of tenants differ by up to this fraction of `max_dead_fraction`, in both
/// directions, so that equal tenants under equal traffic are not cleaned at the same time.
const MAX_THRESHOLD_JITTER: f64 = 0.2;

/// A tenant of several full runs always stays near its threshold, while a smaller one falls far below
/// it with each cleaning. With this factor, both store about the same multiple of their data.
const LARGE_TENANT_THRESHOLD_FACTOR: f64 = 0.9;

/// A tenant whose live bytes are at most this many times the records of one checkpoint keeps
/// `settled_dead_fraction`: even a full rewrite in each checkpoint uploads only this multiple.
const MAX_CHEAP_REWRITE_RATIO: u64 = 4;

/// The runs of a tenant above this multiple of one cache stay within one cache, so that the index of
/// each will fit a shard. Smaller tenants never have shards, and are searched faster with fewer runs.
const MIN_SHARDABLE_CACHE_RATIO: f64 = 1.25;

/// That limit is at least the tenant's size divided by this number. If the caches are far too small,
/// each further run only adds GETs to every query.
const MAX_FULL_RUN_COUNT: u64 = 16;

/// What decides how many dead bytes a tenant may keep.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TenantConditions {
    /// Whether the tenant has had no record for `settle_delay`.
    pub is_idle: bool,
    /// The size of the live rows and edges in the tenant's runs.
    pub live_bytes: u64,
    /// The size of the records of the checkpoint that is being written, or else of the last one.
    pub checkpoint_record_bytes: u64,
    /// See [`ShardRouter::find_holder_cache_bytes`](crate::ShardRouter::find_holder_cache_bytes).
    pub holder_cache_bytes: Option<u64>,
    /// A random value from -1 to 1 that is constant while the tenant is open.
    pub jitter: f64,
}

impl CompactionPolicy {
    /// Returns this policy with the `max_dead_fraction` and the `max_run_bytes` that apply under
    /// `conditions`.
    pub(crate) fn apply_conditions(&self, conditions: TenantConditions) -> Self {
        let is_exceeded =
            |bytes: &u64| conditions.live_bytes as f64 > MIN_SHARDABLE_CACHE_RATIO * *bytes as f64;
        let max_run_bytes = (conditions.holder_cache_bytes.filter(is_exceeded))
            .map_or(u64::MAX, |bytes| bytes.max(conditions.live_bytes / MAX_FULL_RUN_COUNT))
            .min(self.max_run_bytes);
        // A tenant above `max_run_bytes` is cleaned run by run, so it causes no burst of merges.
        let factor = match conditions.live_bytes > max_run_bytes {
            true => LARGE_TENANT_THRESHOLD_FACTOR,
            false => 1.0 + MAX_THRESHOLD_JITTER * conditions.jitter,
        };
        let busy_fraction = self.max_dead_fraction * factor;
        let is_rewrite_cheap =
            conditions.live_bytes / MAX_CHEAP_REWRITE_RATIO < conditions.checkpoint_record_bytes;
        let max_dead_fraction = match conditions.is_idle || is_rewrite_cheap {
            true => busy_fraction.min(self.settled_dead_fraction),
            false => busy_fraction,
        };
        Self { max_dead_fraction, max_run_bytes, ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn runs_of_a_tenant_that_may_get_shards_stay_within_one_cache() {
        let policy = CompactionPolicy::default();
        let get_limit = |live_bytes, holder_cache_bytes| {
            let conditions =
                TenantConditions { live_bytes, holder_cache_bytes, ..Default::default() };
            policy.apply_conditions(conditions).max_run_bytes / MIB
        };
        let limits = [120, 130, 3200].map(|size| get_limit(size * MIB, Some(100 * MIB)));
        assert_eq!(limits, [8192, 100, 200]);
        assert_eq!(get_limit(3200 * MIB, None), 8192);
        assert_eq!(get_limit(200 << 30, Some(23 << 30)), 8192);
    }

    #[test]
    fn threshold_depends_on_each_condition() {
        let policy = CompactionPolicy { max_dead_fraction: 0.3, ..Default::default() };
        let busy = TenantConditions {
            live_bytes: 10 * MIB,
            checkpoint_record_bytes: MIB,
            ..Default::default()
        };
        for (conditions, expected_fraction) in [
            (busy, 0.3),
            (TenantConditions { is_idle: true, jitter: 1.0, ..busy }, 0.18),
            (TenantConditions { jitter: -1.0, ..busy }, 0.24),
            (TenantConditions { jitter: 1.0, live_bytes: 9 << 30, ..busy }, 0.27),
            (TenantConditions { checkpoint_record_bytes: 3 * MIB, ..busy }, 0.18),
        ] {
            let fraction = policy.apply_conditions(conditions).max_dead_fraction;
            assert!((fraction - expected_fraction).abs() < 1e-9, "{conditions:?}: {fraction}");
        }
    }
}
