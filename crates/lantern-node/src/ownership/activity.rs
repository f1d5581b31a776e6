//! The recent traffic of an open tenant.

use std::time::Duration;

use lantern_cache::Cache;
use lantern_tenant::{Tenant, TenantStatistics};

/// The body of a commit of one chunk, which is the unit of load.
const COMMIT_UNIT_BYTES: f64 = 6000.0;

/// Rates are averaged over about this many one-second samples.
const AVERAGED_SAMPLE_COUNT: u32 = 15;

/// A hybrid query takes about as much CPU as this many commits with their background work.
const QUERY_COST: f64 = 4.0;

/// The load of an open tenant without traffic, which still takes memory.
const BASE_LOAD: f64 = 0.2;

/// A tenant's runs are worth caching for this long after a query.
const QUERY_RETENTION: Duration = Duration::from_secs(300);

/// The recent traffic of an open tenant, and how much of it is cached.
#[derive(Clone, Default)]
pub(crate) struct Activity {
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
    /// The tenant's query count when its runs were last downloaded.
    pub warming_query_count: u64,
    sample_time: Duration,
    sample_count: u32,
    /// The record count, record bytes and query count at `sample_time`.
    totals: [u64; 3],
}

impl Activity {
    pub fn new(tenant: &Tenant, cache: &Cache, now: Duration) -> Self {
        let statistics = tenant.get_statistics();
        let mut activity = Self {
            load: BASE_LOAD,
            sample_time: now,
            totals: get_totals(&statistics),
            ..Self::default()
        };
        activity.set_sizes(&statistics, count_cached_bytes(tenant, cache));
        activity
    }

    pub fn has_queries(&self, now: Duration) -> bool {
        self.last_query_time.is_some_and(|time| now.saturating_sub(time) < QUERY_RETENTION)
    }

    /// Returns the bytes that queries need and the cache lacks.
    pub fn get_cold_bytes(&self, now: Duration) -> u64 {
        if self.has_queries(now) { self.uncached_bytes } else { 0 }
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
