//! What placement and warming know about an open tenant.

use std::{sync::Arc, time::Duration};

use lantern_cache::Cache;
use lantern_tenant::{Tenant, TenantStatistics};
use serde::{Deserialize, Serialize};

/// The body of a commit of one chunk, which is the unit of load.
const COMMIT_UNIT_BYTES: f64 = 6000.0;

/// Rates are averaged over about this many one-second samples.
const AVERAGED_SAMPLE_COUNT: u32 = 15;

/// A hybrid query takes about as much CPU as this many commits with their background work.
const QUERY_COST: f64 = 4.0;

/// The load of an open tenant without traffic, so that placement also evens out the tenant count.
const BASE_LOAD: f64 = 0.2;

/// Loads are exchanged as integers, in this many units for each commit a second.
pub(crate) const LOAD_SCALE: f64 = 1000.0;

/// A tenant's runs are worth caching for this long after a query.
const QUERY_RETENTION: Duration = Duration::from_secs(300);

/// What the source of a move tells the target about a tenant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TenantProfile {
    /// In [`LOAD_SCALE`] units.
    pub load: u64,
    pub run_bytes: u64,
    pub has_queries: bool,
    /// See [`Activity::failed_owner`].
    pub failed_owner: Option<Arc<str>>,
}

/// The recent traffic of an open tenant, and how much of it is cached.
#[derive(Clone, Default)]
pub(crate) struct Activity {
    pub open_time: Duration,
    pub last_use_time: Duration,
    /// When the latest query ended.
    pub last_query_time: Option<Duration>,
    /// In commits of one chunk a second.
    pub load: f64,
    pub query_rate: f64,
    /// The rates of the latest sample alone, which the cluster status shows.
    pub latest_commit_rate: f64,
    pub latest_query_rate: f64,
    pub run_bytes: u64,
    pub uncached_bytes: u64,
    /// The tenant's query count when its runs were last downloaded, or `None` if it had queries on
    /// the node that it has just come from.
    pub warming_query_count: Option<u64>,
    /// The address of the node that it was last taken over from, whose cache may still hold it.
    pub failed_owner: Option<Arc<str>>,
    /// Whether this node took it over, and did not get it by a move or open it after a release.
    pub is_taken_over: bool,
    sample_time: Duration,
    sample_count: u32,
    /// The record count, record bytes and query count at `sample_time`.
    totals: [u64; 3],
}

impl Activity {
    /// `profile` comes with a planned move, and `failed_owner` with a takeover.
    pub fn new(
        tenant: &Tenant,
        cache: &Cache,
        now: Duration,
        profile: Option<TenantProfile>,
        failed_owner: Option<Arc<str>>,
    ) -> Self {
        let (statistics, profile) = (tenant.get_statistics(), profile.unwrap_or_default());
        let mut activity = Self {
            open_time: now,
            last_use_time: now,
            last_query_time: profile.has_queries.then_some(now),
            load: (profile.load as f64 / LOAD_SCALE).max(BASE_LOAD),
            warming_query_count: (!profile.has_queries).then_some(0),
            is_taken_over: failed_owner.is_some(),
            failed_owner: failed_owner.or(profile.failed_owner),
            sample_time: now,
            totals: get_totals(&statistics),
            ..Self::default()
        };
        activity.set_sizes(&statistics, count_cached_bytes(tenant, cache));
        activity
    }

    pub fn get_scaled_load(&self) -> u64 {
        (self.load * LOAD_SCALE) as u64
    }

    pub fn has_queries(&self, now: Duration) -> bool {
        self.last_query_time.is_some_and(|time| now.saturating_sub(time) < QUERY_RETENTION)
    }

    /// Returns the bytes that queries need and the cache lacks.
    pub fn get_cold_bytes(&self, now: Duration) -> u64 {
        if self.has_queries(now) { self.uncached_bytes } else { 0 }
    }

    /// Returns whether the tenant would lose little by moving to an empty cache.
    pub fn is_mostly_uncached(&self) -> bool {
        self.uncached_bytes > self.run_bytes / 2
    }

    pub fn get_profile(&self, now: Duration) -> TenantProfile {
        TenantProfile {
            load: self.get_scaled_load(),
            run_bytes: self.run_bytes,
            has_queries: self.has_queries(now),
            failed_owner: self.failed_owner.clone(),
        }
    }

    pub fn set_sizes(&mut self, statistics: &TenantStatistics, cached_bytes: u64) {
        self.run_bytes = statistics.run_bytes;
        self.uncached_bytes = statistics.run_bytes.saturating_sub(cached_bytes);
    }

    pub fn add_sample(&mut self, statistics: &TenantStatistics, now: Duration) {
        let (totals, seconds) =
            (get_totals(statistics), now.saturating_sub(self.sample_time).as_secs_f64());
        if seconds < 0.5 {
            return;
        }
        let [commit_rate, byte_rate, query_rate] =
            std::array::from_fn(|index| (totals[index] - self.totals[index]) as f64 / seconds);
        let load =
            BASE_LOAD + commit_rate.max(byte_rate / COMMIT_UNIT_BYTES) + QUERY_COST * query_rate;
        self.sample_count = (self.sample_count + 1).min(AVERAGED_SAMPLE_COUNT);
        let weight = 1.0 / f64::from(self.sample_count);
        self.load += (load - self.load) * weight;
        self.query_rate += (query_rate - self.query_rate) * weight;
        (self.latest_commit_rate, self.latest_query_rate) = (commit_rate, query_rate);
        (self.totals, self.sample_time) = (totals, now);
    }
}

pub(crate) fn count_cached_bytes(tenant: &Tenant, cache: &Cache) -> u64 {
    tenant.list_object_keys().iter().map(|key| cache.get_cached_bytes(key)).sum()
}

fn get_totals(statistics: &TenantStatistics) -> [u64; 3] {
    [statistics.record_count, statistics.record_bytes, statistics.query_count]
}
