//! Gives the log the requests that checkpoints leave, and divides `--request-budget` between the nodes.
//!
//! By default, checkpoints and merges have an allowance in proportion to the node's record rate. The
//! shared stream spends what they leave of it, so a workload with few checkpoints has the same bill as
//! one with many, and faster commits. `journal/link-capacity.md` has the measurements.
//!
//! Under `--request-budget`, the nodes share one amount.
//! A commit waits in inverse proportion to its node's request rate, so the mean wait of all commits
//! is lowest if the shares follow the square roots of the nodes' record rates.

use std::{sync::Arc, time::Duration};

use lantern_cluster::Health;
use lantern_log::{READ_COST, RequestRates};

use super::Ownership;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// PUTs a second that cost one dollar an hour, at S3's price of $5 a million.
const PUT_RATE_PER_DOLLAR: f64 = 1.0 / 5e-6 / 3600.0;

/// The rest is for polls of the member list, and for errors of the moving averages.
const SPENT_FRACTION: f64 = 0.96;

/// A burst of checkpoints leaves the log at least this fraction of the node's share.
const MIN_LOG_FRACTION: f64 = 0.25;

/// The allowance of checkpoints and merges, which is what they need on tenants of millions of rows.
/// With the log's own requests, 15 nodes then cost $0.19 a million commits at 25,000 a second.
const ALLOWED_PUTS_PER_RECORD: f64 = 1.0 / 200.0;

/// More segments than those of a busy stream and this rate together shorten commits by little.
const MAX_ALLOWED_PUT_RATE: f64 = 20.0;

/// The weight of one sample in the moving averages.
const SAMPLE_WEIGHT: f64 = 1.0 / 20.0;

impl Ownership {
    pub(super) async fn run_request_budget(self: Arc<Self>) {
        let (mut record_rate, mut other_rate) = (0.0, 0.0);
        let mut totals = self.read_request_totals();
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let previous = std::mem::replace(&mut totals, self.read_request_totals());
            let [seconds, record_count, other_count] =
                [0, 1, 2].map(|index| totals[index] - previous[index]);
            let seconds = seconds.max(SAMPLE_INTERVAL.as_secs_f64());
            other_rate += (other_count / seconds - other_rate) * SAMPLE_WEIGHT;
            // A node that becomes busy gets its share at once.
            record_rate = f64::max(record_count / seconds, record_rate * (1.0 - SAMPLE_WEIGHT));
            let allowed_rate =
                (record_count / seconds * ALLOWED_PUTS_PER_RECORD).min(MAX_ALLOWED_PUT_RATE);
            let max_stream_rate =
                self.context.options.request_budget.map_or(f64::INFINITY, |budget| {
                    self.context.cluster.report_record_rate(record_rate as u32);
                    let share = self.compute_budget_share(record_rate as u32);
                    let node_rate = budget * PUT_RATE_PER_DOLLAR * SPENT_FRACTION * share;
                    let log_rate = f64::max(node_rate - other_rate, node_rate * MIN_LOG_FRACTION);
                    log_rate / self.list_streams().len().max(1) as f64
                });
            let spare_rate = f64::max(allowed_rate - other_rate, 0.0);
            self.context.log.set_request_rates(RequestRates { spare_rate, max_stream_rate });
        }
    }

    /// Returns the time in seconds, the number of records, and the cost in PUTs of the requests
    /// that the flush policy does not count itself.
    fn read_request_totals(&self) -> [f64; 3] {
        let requests = self.context.cache.get_bucket().get_metrics().requests;
        let log = self.context.log.get_counters();
        let stream_put_count =
            log.segment_count + log.hedge_count + log.retry_count + log.pack_count;
        let other_count = (requests.put + requests.list) as f64 - stream_put_count as f64
            + READ_COST * log.manifest_barrier_count as f64;
        [self.context.runtime.now().as_secs_f64(), log.record_count as f64, other_count]
    }

    fn compute_budget_share(&self, record_rate: u32) -> f64 {
        let compute_weight = |record_rate: u32| (f64::from(record_rate) + 1.0).sqrt();
        let view = self.context.cluster.get_view();
        let other_weights = (view.members.iter())
            .filter(|member| member.health != Health::Failed)
            .filter(|member| member.peer != *self.context.get_local())
            .map(|member| compute_weight(member.report.record_rate));
        compute_weight(record_rate) / (compute_weight(record_rate) + other_weights.sum::<f64>())
    }
}
