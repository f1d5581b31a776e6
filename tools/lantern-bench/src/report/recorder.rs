//! Collects the latency of every request, in total and by second.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::latency::Latencies;
use crate::load::Tenant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Commit,
    Query,
}

/// How long after its scheduled time a request was dispatched, and was taken up by its worker.
#[derive(Clone, Copy, Debug)]
pub struct Lag {
    pub timer: Duration,
    pub total: Duration,
}

/// Latencies by kind. `affected` tenants are those of the latest fault, or the hot tenant.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RequestLatencies<const DIGITS: u8 = 3> {
    pub commits: Latencies<DIGITS>,
    pub queries: Latencies<DIGITS>,
    pub affected_commits: Latencies<DIGITS>,
    pub affected_queries: Latencies<DIGITS>,
}

impl<const DIGITS: u8> RequestLatencies<DIGITS> {
    fn record(&mut self, kind: RequestKind, is_affected: bool, latency: Option<Duration>) {
        match (kind, is_affected) {
            (RequestKind::Commit, false) => self.commits.record(latency),
            (RequestKind::Query, false) => self.queries.record(latency),
            (RequestKind::Commit, true) => self.affected_commits.record(latency),
            (RequestKind::Query, true) => self.affected_queries.record(latency),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.commits.merge(&other.commits);
        self.queries.merge(&other.queries);
        self.affected_commits.merge(&other.affected_commits);
        self.affected_queries.merge(&other.affected_queries);
    }

    pub fn count_failures(&self) -> u64 {
        let kinds = [&self.commits, &self.queries, &self.affected_commits, &self.affected_queries];
        kinds.iter().map(|latencies| latencies.failed_count).sum()
    }

    pub fn combine_commits(&self) -> Latencies<DIGITS> {
        let mut commits = self.commits.clone();
        commits.merge(&self.affected_commits);
        commits
    }

    pub fn combine_queries(&self) -> Latencies<DIGITS> {
        let mut queries = self.queries.clone();
        queries.merge(&self.affected_queries);
        queries
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// The requests scheduled in this second.
    pub latencies: RequestLatencies<2>,
    /// Those of the largest tenant, which `latencies` includes too.
    pub largest_tenant_latencies: RequestLatencies<2>,
    /// The commits acknowledged in this second, of the other and of the affected tenants.
    pub acknowledged_count: u64,
    pub affected_acknowledged_count: u64,
    pub max_lag_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ErrorCount {
    pub count: u64,
    /// The body of the first such reply.
    pub example: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadMeasurements {
    pub latencies: RequestLatencies,
    /// The requests of the largest tenant, which `latencies` includes too.
    pub largest_tenant_latencies: RequestLatencies,
    /// From a request's scheduled time until the generator began to build it.
    pub generator_lag: Latencies,
    /// The part of it before the dispatch. It is high if the machine stalls, not the workers.
    pub timer_lag: Latencies,
    /// The latency of attempts that got a 429.
    pub overload_refusals: Latencies,
    /// Attempts that did not succeed, by cause.
    pub errors: BTreeMap<String, ErrorCount>,
    pub seconds: Vec<Second>,
}

impl LoadMeasurements {
    pub fn merge(&mut self, other: &Self) {
        self.latencies.merge(&other.latencies);
        self.largest_tenant_latencies.merge(&other.largest_tenant_latencies);
        self.generator_lag.merge(&other.generator_lag);
        self.timer_lag.merge(&other.timer_lag);
        self.overload_refusals.merge(&other.overload_refusals);
        for (cause, ErrorCount { count, example }) in &other.errors {
            let empty = ErrorCount { count: 0, example: example.clone() };
            self.errors.entry(cause.clone()).or_insert(empty).count += count;
        }
        for (index, added) in other.seconds.iter().enumerate() {
            let second = self.get_second(index);
            second.latencies.merge(&added.latencies);
            second.largest_tenant_latencies.merge(&added.largest_tenant_latencies);
            second.max_lag_ms = second.max_lag_ms.max(added.max_lag_ms);
            second.acknowledged_count += added.acknowledged_count;
            second.affected_acknowledged_count += added.affected_acknowledged_count;
        }
    }

    fn get_second(&mut self, index: usize) -> &mut Second {
        if index >= self.seconds.len() {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }
}

#[derive(Default)]
pub struct Recorder {
    /// The measured interval. Requests scheduled outside it are not recorded.
    pub window: Option<std::ops::Range<Instant>>,
    pub measurements: LoadMeasurements,
    /// The commits since the progress display last took them, those of the warm-up included.
    pub recent_commits: Latencies<2>,
}

impl Recorder {
    fn get_second_index(&self, time: Instant) -> Option<usize> {
        let window = self.window.as_ref().filter(|window| window.contains(&time))?;
        Some((time - window.start).as_secs() as usize)
    }

    /// Records a request that has just ended.
    pub fn record_request(
        &mut self,
        kind: RequestKind,
        tenant: &Tenant,
        scheduled_at: Instant,
        lag: Lag,
        is_success: bool,
    ) {
        let now = Instant::now();
        let is_affected = tenant.is_affected.load(Ordering::Relaxed);
        let latency = is_success.then(|| now - scheduled_at);
        if kind == RequestKind::Commit {
            self.recent_commits.record(latency);
            if let Some(index) = self.get_second_index(now).filter(|_| is_success) {
                let second = self.measurements.get_second(index);
                second.acknowledged_count += u64::from(!is_affected);
                second.affected_acknowledged_count += u64::from(is_affected);
            }
        }
        if let Some(index) = self.get_second_index(scheduled_at) {
            self.measurements.generator_lag.record(Some(lag.total));
            self.measurements.timer_lag.record(Some(lag.timer));
            self.measurements.latencies.record(kind, is_affected, latency);
            let second = self.measurements.get_second(index);
            second.max_lag_ms = second.max_lag_ms.max(lag.total.as_millis() as u64);
            second.latencies.record(kind, is_affected, latency);
            if tenant.is_largest {
                second.largest_tenant_latencies.record(kind, is_affected, latency);
                self.measurements.largest_tenant_latencies.record(kind, is_affected, latency);
            }
        }
    }

    /// Records a failed attempt. Those outside the measured interval are counted apart.
    pub fn record_error(
        &mut self,
        mut cause: String,
        body: &[u8],
        overload_latency: Option<Duration>,
    ) {
        if self.get_second_index(Instant::now()).is_none() {
            cause += " (unmeasured)";
        } else if overload_latency.is_some() {
            self.measurements.overload_refusals.record(overload_latency);
        }
        let create = || ErrorCount {
            count: 0,
            example: lantern_api::abbreviate_text(&String::from_utf8_lossy(body)),
        };
        self.measurements.errors.entry(cause).or_insert_with(create).count += 1;
    }
}
