//! The recent traffic of an open tenant.

use std::{mem::take, time::Duration};

use lantern_tenant::TenantStatistics;

/// The body of a commit of one chunk, which is the unit of load.
const COMMIT_UNIT_BYTES: f64 = 6000.0;

/// Rates are averaged over about this many one-second samples.
const AVERAGED_SAMPLE_COUNT: u32 = 15;

/// A hybrid query takes about as much CPU as this many commits with their background work.
const QUERY_COST: f64 = 4.0;

/// The load of an open tenant without traffic, which still takes memory.
const BASE_LOAD: f64 = 0.2;

/// A tenant is worth caching after one recent query for each this many bytes of its runs, and more
/// than one. By then its range reads have cost more requests than the download does.
const BYTES_PER_QUERY: f64 = (64 << 20) as f64;
const MIN_QUERY_COUNT: f64 = 1.25;

/// It stays so for this long after a query. This is also the time constant of the query count.
pub(crate) const QUERY_RETENTION: Duration = Duration::from_secs(300);

/// A tenant's queries have paused if none has come for as long as they had lasted, plus this time.
const MIN_QUERY_PAUSE: Duration = Duration::from_secs(2);

/// A tenant is queried steadily from its third visit within about [`QUERY_RETENTION`].
const MIN_STEADY_VISIT_COUNT: f64 = 2.25;

/// Counts the queries of a tenant that are at least [`MIN_QUERY_PAUSE`] apart, so that a burst is one
/// visit. A node remembers it after a release, since a tenant may be released before each next query.
#[derive(Clone, Copy, Default)]
pub(crate) struct VisitCounter {
    /// It decays with [`QUERY_RETENTION`], from `time`.
    count: f64,
    time: Duration,
}

impl VisitCounter {
    fn count_visits(self, now: Duration) -> f64 {
        self.count * (-now.saturating_sub(self.time).div_duration_f64(QUERY_RETENTION)).exp()
    }

    fn record_query(&mut self, now: Duration) {
        if self.is_empty() || now >= self.time + MIN_QUERY_PAUSE {
            *self = Self { count: self.count_visits(now) + 1.0, time: now };
        }
    }

    pub fn is_empty(self) -> bool {
        self.count == 0.0
    }

    pub fn is_steady(self, now: Duration) -> bool {
        self.count_visits(now) >= MIN_STEADY_VISIT_COUNT
    }
}

#[derive(Clone, Default)]
pub(crate) struct Activity {
    /// Whether it is queried often enough to be worth caching.
    pub has_queries: bool,
    recent_query_count: f64,
    pub visits: VisitCounter,
    /// What to add to the queries that have started since the latest sample, so that a refused query
    /// counts once, however often it is sent. It is `None` until the first refusal.
    pub refusal_balance: Option<i64>,
    /// When the latest query ended.
    pub last_query_time: Option<Duration>,
    /// The time of the first sample with a query.
    first_query_time: Option<Duration>,
    /// In commits of one chunk a second.
    load: f64,
    /// The rates of the latest sample alone, with the requests that have yet to succeed.
    pub latest_commit_rate: f64,
    pub latest_query_rate: f64,
    /// The commits and queries that have succeeded since the latest sample.
    pub acknowledged_commit_count: u64,
    pub answered_query_count: u64,
    /// Their rates in the latest sample, which the cluster status shows.
    pub acknowledged_commit_rate: f64,
    pub answered_query_rate: f64,
    start_time: Duration,
    sample_time: Duration,
    sample_count: u32,
    /// The record count, record bytes and query count at `sample_time`.
    totals: [u64; 3],
}

impl Activity {
    pub fn new(statistics: &TenantStatistics, visits: VisitCounter, now: Duration) -> Self {
        Self {
            visits,
            load: BASE_LOAD,
            start_time: now,
            sample_time: now,
            totals: get_totals(statistics),
            ..Self::default()
        }
    }

    /// Stands in for the samples without requests that were skipped before `time`.
    pub fn skip_samples(&mut self, time: Duration) {
        let seconds = time.saturating_sub(self.sample_time).as_secs_f64();
        if seconds >= 1.0 {
            let weight = (-seconds / f64::from(AVERAGED_SAMPLE_COUNT)).exp();
            self.load = BASE_LOAD + (self.load - BASE_LOAD) * weight;
            self.recent_query_count *= (-seconds / QUERY_RETENTION.as_secs_f64()).exp();
            self.sample_time = time;
        }
    }

    /// Returns the average load at `now`, which decays while an idle tenant is not sampled.
    pub fn get_load(&self, now: Duration) -> f64 {
        let mut activity = self.clone();
        activity.skip_samples(now.saturating_sub(Duration::from_secs(1)));
        activity.load
    }

    /// Returns the queries a second of the last minutes, or of the time since the tenant was opened.
    /// Unlike `recent_query_count`, that does not fall when the tenant changes its owner.
    pub fn get_mean_query_rate(&self) -> f64 {
        let age = (self.sample_time - self.start_time).as_secs_f64();
        let age = age.max(f64::from(AVERAGED_SAMPLE_COUNT));
        let time_constant = QUERY_RETENTION.as_secs_f64();
        self.recent_query_count / (time_constant * -(-age / time_constant).exp_m1())
    }

    /// Returns whether the queries look like one visit that has ended. `recent_query_count` cannot tell
    /// that from a low, steady rate.
    pub fn have_queries_paused(&self, now: Duration) -> bool {
        self.first_query_time.zip(self.last_query_time).is_some_and(|(first_time, last_time)| {
            now > last_time + last_time.saturating_sub(first_time) + MIN_QUERY_PAUSE
        })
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
        (self.latest_commit_rate, self.latest_query_rate) = (commit_rate, query_rate);
        self.acknowledged_commit_rate = take(&mut self.acknowledged_commit_count) as f64 / seconds;
        self.answered_query_rate = take(&mut self.answered_query_count) as f64 / seconds;
        self.recent_query_count *= (-seconds / QUERY_RETENTION.as_secs_f64()).exp();
        let refusal_balance = self.refusal_balance.as_mut().map_or(0, take);
        let query_count = (totals[2] - self.totals[2]).saturating_add_signed(refusal_balance);
        self.recent_query_count += query_count as f64;
        if query_count > 0 {
            self.first_query_time.get_or_insert(now);
            self.visits.record_query(now);
            let min_query_count =
                (statistics.run_bytes as f64 / BYTES_PER_QUERY).max(MIN_QUERY_COUNT);
            self.has_queries |= self.recent_query_count > min_query_count;
        }
        self.has_queries &= self.last_query_time.is_some_and(|time| now < time + QUERY_RETENTION);
        (self.totals, self.sample_time) = (totals, now);
    }
}

fn get_totals(statistics: &TenantStatistics) -> [u64; 3] {
    [statistics.record_count, statistics.record_bytes, statistics.query_count]
}
