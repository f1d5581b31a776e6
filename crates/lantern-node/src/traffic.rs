//! The rates, latencies and errors of the latest seconds, measured where clients' requests arrive.

use std::{collections::BTreeMap, time::Duration};

use lantern_api::{
    ErrorResponse, QuotaRefusals, RequestStatistics, TenantName, TenantOperation, TrafficStatus,
};
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::NodeReply;

/// A report covers this many complete seconds.
const WINDOW_SECONDS: u64 = 3;

/// The ratio of adjacent histogram bounds, and so the largest relative error of a quantile.
const BUCKET_RATIO: f64 = 1.04;

/// A client that disconnects after waiting this long has timed out, which counts as an error.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_secs(1);

const MAX_LISTED_QUOTA_COUNT: usize = 100;

/// The refusals by tenant and quota.
pub(crate) type QuotaCounts = BTreeMap<(TenantName, String), u64>;

/// The results of one kind of request. Those of several seconds or nodes can be added.
#[derive(Clone, Default, Serialize, Deserialize)]
struct RequestCounts {
    /// Successes by the logarithm, to the base `BUCKET_RATIO`, of their latency in microseconds.
    histogram: BTreeMap<u16, u64>,
    error_count: u64,
    overloaded_count: u64,
}

impl RequestCounts {
    fn record_reply(&mut self, http_status: u16, latency: Duration) {
        match http_status {
            ..400 => {
                let bucket = (latency.as_secs_f64() * 1e6).log(BUCKET_RATIO).ceil() as u16;
                *self.histogram.entry(bucket).or_default() += 1;
            }
            429 => self.overloaded_count += 1,
            500.. => self.error_count += 1,
            // An invalid request or a failed precondition says nothing about the cluster.
            _ => {}
        }
    }

    fn add_counts(&mut self, other: &Self) {
        for (bucket, count) in &other.histogram {
            *self.histogram.entry(*bucket).or_default() += count;
        }
        self.error_count += other.error_count;
        self.overloaded_count += other.overloaded_count;
    }

    fn compute_statistics(&self) -> RequestStatistics {
        let success_count: u64 = self.histogram.values().sum();
        let find_percentile_ms = |percent: u64| {
            let mut cumulative_count = 0;
            let (bucket, _) = self.histogram.iter().find(|(_, count)| {
                cumulative_count += **count;
                100 * cumulative_count >= percent * success_count
            })?;
            Some(BUCKET_RATIO.powi((*bucket).into()).round() / 1000.0)
        };
        RequestStatistics {
            successes_per_second: get_rate(success_count),
            errors_per_second: get_rate(self.error_count),
            overloaded_per_second: get_rate(self.overloaded_count),
            p50_ms: find_percentile_ms(50),
            p99_ms: find_percentile_ms(99),
        }
    }
}

fn get_rate(count: u64) -> f64 {
    count as f64 / WINDOW_SECONDS as f64
}

/// The results of commits and queries.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TrafficCounts {
    commits: RequestCounts,
    queries: RequestCounts,
    #[serde(default, with = "lantern_api::tagged_only")]
    pub quota_counts: QuotaCounts,
}

impl TrafficCounts {
    pub fn add_counts(&mut self, other: &Self) {
        self.commits.add_counts(&other.commits);
        self.queries.add_counts(&other.queries);
        for (quota, count) in &other.quota_counts {
            *self.quota_counts.entry(quota.clone()).or_default() += count;
        }
    }

    pub fn list_quota_refusals(self) -> Vec<QuotaRefusals> {
        let mut counts = Vec::from_iter(self.quota_counts);
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        (counts.into_iter().take(MAX_LISTED_QUOTA_COUNT))
            .map(|((tenant, quota), count)| QuotaRefusals {
                tenant,
                quota,
                refusals_per_second: get_rate(count),
            })
            .collect()
    }

    pub fn compute_status(&self) -> TrafficStatus {
        TrafficStatus {
            window_seconds: WINDOW_SECONDS,
            commits: self.commits.compute_statistics(),
            queries: self.queries.compute_statistics(),
        }
    }
}

/// Counts the commits and queries that clients send to one node.
pub(crate) struct TrafficMeter {
    runtime: Runtime,
    /// A ring buffer of the window and the current second, each with its number.
    seconds: Mutex<[(u64, TrafficCounts); WINDOW_SECONDS as usize + 1]>,
}

impl TrafficMeter {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, seconds: Mutex::default() }
    }

    /// Returns `None` unless `operation` is a commit or a query.
    pub fn start_timer(&self, operation: &TenantOperation) -> Option<RequestTimer<'_>> {
        let is_commit = *operation == TenantOperation::Commit;
        (is_commit || *operation == TenantOperation::Query).then(|| RequestTimer {
            meter: self,
            is_commit,
            start_time: self.runtime.now(),
            http_status: None,
            exceeded_quota: None,
        })
    }

    pub fn sum_window(&self) -> TrafficCounts {
        let current_second = self.runtime.now().as_secs();
        let window = current_second.saturating_sub(WINDOW_SECONDS)..current_second;
        let mut sum = TrafficCounts::default();
        for (_, counts) in self.seconds.lock().iter().filter(|(second, _)| window.contains(second))
        {
            sum.add_counts(counts);
        }
        sum
    }
}

/// Adds one request to the cluster status when it is dropped, also if its client disconnects.
pub struct RequestTimer<'a> {
    meter: &'a TrafficMeter,
    is_commit: bool,
    start_time: Duration,
    http_status: Option<u16>,
    exceeded_quota: Option<(TenantName, String)>,
}

impl RequestTimer<'_> {
    /// If `reply` is the refusal of a quota, counts the request for `tenant` instead of the cluster.
    pub fn record_quota_refusal(&mut self, tenant: TenantName, reply: &NodeReply) {
        if let 413 | 429 = reply.status
            && let Ok(ErrorResponse { error }) = serde_json::from_slice(&reply.body)
            && let Some(quota) = error.details.get("quota").and_then(|quota| quota.as_str())
        {
            self.exceeded_quota = Some((tenant, quota.to_owned()));
        }
    }

    pub fn record_reply(mut self, http_status: u16) {
        self.http_status = Some(http_status);
    }
}

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        let now = self.meter.runtime.now();
        let latency = now.saturating_sub(self.start_time);
        let timeout_status = (latency >= MIN_CLIENT_TIMEOUT).then_some(504);
        let Some(http_status) = self.http_status.or(timeout_status) else { return };
        let mut seconds = self.meter.seconds.lock();
        let (second, counts) = &mut seconds[(now.as_secs() % (WINDOW_SECONDS + 1)) as usize];
        if *second < now.as_secs() {
            (*second, *counts) = (now.as_secs(), TrafficCounts::default());
        }
        if let Some(quota) = self.exceeded_quota.take() {
            *counts.quota_counts.entry(quota).or_default() += 1;
            return;
        }
        let counts = if self.is_commit { &mut counts.commits } else { &mut counts.queries };
        counts.record_reply(http_status, latency);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_cover_the_successes_of_all_nodes() {
        let [mut fast_node, mut slow_node] = <[RequestCounts; 2]>::default();
        (0..294).for_each(|_| fast_node.record_reply(200, Duration::from_millis(10)));
        for http_status in [200, 200, 412, 429, 503, 504].repeat(3) {
            slow_node.record_reply(http_status, Duration::from_millis(900));
        }
        fast_node.add_counts(&slow_node);
        let statistics = fast_node.compute_statistics();
        assert_eq!(statistics.successes_per_second, 100.0);
        assert_eq!((statistics.errors_per_second, statistics.overloaded_per_second), (2.0, 1.0));
        assert!((10.0..=10.4).contains(&statistics.p50_ms.unwrap()));
        assert!((900.0..=936.0).contains(&statistics.p99_ms.unwrap()));
        assert_eq!(RequestCounts::default().compute_statistics().p50_ms, None);
    }
}
