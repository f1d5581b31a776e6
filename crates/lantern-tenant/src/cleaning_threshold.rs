//! The dead fraction above which a tenant is cleaned.
//!
//! A lower threshold saves space and costs rewrites. A tenant gets the low one, unless it is being
//! written, its rewrites are expensive and the cache has room. journal/merge-policy.md has the
//! figures.

use crate::CompactionPolicy;

/// The thresholds of tenants differ by up to this fraction of `max_dead_fraction`, in both
/// directions, so that equal tenants under equal traffic are not cleaned at the same time.
const MAX_THRESHOLD_JITTER: f64 = 0.2;

/// As the node's runs grow from the first to the second fraction of its cache, the threshold falls
/// to `settled_dead_fraction`. The rest of the cache is for the outputs of running merges and for
/// the tenants of a failed node.
const CACHE_FILL_RANGE: [f64; 2] = [0.7, 0.78];

/// A tenant whose live bytes are at most this many times the records of one checkpoint keeps
/// `settled_dead_fraction`: even a full rewrite in each checkpoint uploads only this multiple.
const MAX_CHEAP_REWRITE_RATIO: u64 = 4;

/// What decides how many dead bytes a tenant may keep.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TenantConditions {
    /// Whether the tenant has had no record for `settle_delay`.
    pub is_idle: bool,
    /// The size of the live rows and edges in the tenant's runs.
    pub live_bytes: u64,
    /// The size of the records of the checkpoint that is being written, or else of the last one.
    pub checkpoint_record_bytes: u64,
    /// The size of the runs of all open tenants, as a fraction of the node's cache.
    pub cache_fill: f64,
    /// A random value from -1 to 1 that is constant while the tenant is open.
    pub jitter: f64,
}

impl CompactionPolicy {
    /// Returns this policy with the `max_dead_fraction` that applies under `conditions`.
    pub(crate) fn apply_conditions(&self, conditions: TenantConditions) -> Self {
        // A tenant above `max_run_bytes` is cleaned run by run, so it causes no burst of merges.
        let jitter =
            if conditions.live_bytes > self.max_run_bytes { 0.0 } else { conditions.jitter };
        let busy_fraction = self.max_dead_fraction * (1.0 + MAX_THRESHOLD_JITTER * jitter);
        let [low_fill, high_fill] = CACHE_FILL_RANGE;
        let is_rewrite_cheap =
            conditions.live_bytes / MAX_CHEAP_REWRITE_RATIO < conditions.checkpoint_record_bytes;
        let pressure = match conditions.is_idle || is_rewrite_cheap {
            true => 1.0,
            false => ((conditions.cache_fill - low_fill) / (high_fill - low_fill)).clamp(0.0, 1.0),
        };
        let excess_fraction = (busy_fraction - self.settled_dead_fraction).max(0.0);
        Self { max_dead_fraction: busy_fraction - excess_fraction * pressure, ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn threshold_depends_on_each_condition() {
        let policy = CompactionPolicy { max_dead_fraction: 0.3, ..Default::default() };
        let busy = TenantConditions {
            live_bytes: 10 * MIB,
            checkpoint_record_bytes: MIB,
            ..Default::default()
        };
        for (conditions, expected_fraction) in [
            (TenantConditions { cache_fill: 0.7, ..busy }, 0.3),
            (TenantConditions { cache_fill: 0.74, ..busy }, 0.24),
            (TenantConditions { cache_fill: 3.0, ..busy }, 0.18),
            (TenantConditions { is_idle: true, jitter: 1.0, ..busy }, 0.18),
            (TenantConditions { jitter: -1.0, ..busy }, 0.24),
            (TenantConditions { jitter: 1.0, live_bytes: 5 << 30, ..busy }, 0.3),
            (TenantConditions { checkpoint_record_bytes: 3 * MIB, ..busy }, 0.18),
        ] {
            let fraction = policy.apply_conditions(conditions).max_dead_fraction;
            assert!((fraction - expected_fraction).abs() < 1e-9, "{conditions:?}: {fraction}");
        }
    }
}
