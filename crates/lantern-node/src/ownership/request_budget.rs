//! Keeps the node's bill constant by adjusting the log's request rate, and divides `--request-budget`
//! between the nodes.
//!
//! By default, all requests other than the log's have an allowance in proportion to the node's record
//! rate. The shared stream spends what they leave of it, and gives up what they spend beyond it, up to
//! the size of the allowance. So the bill depends on the record rate alone, and a workload with few
//! checkpoints and reads has faster commits. A quiet node has no allowance, and its log is unaffected.
//! `journal/default-bill.md` has the measurements.
//!
//! Under `--request-budget`, the nodes share one amount, which the reads of runs are not part of.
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

/// The allowance of the requests other than the log's. With the log's own rate, 15 nodes then cost
/// $0.1845 a million commits at 25,000 a second. Bursts that the log cannot compensate for add up to $0.003.
const ALLOWED_PUTS_PER_RECORD: f64 = 1.0 / 220.0;

/// More segments than those of a busy stream and this rate together shorten commits by little.
const MAX_ALLOWED_PUT_RATE: f64 = 20.0;

/// The weight of one sample in the moving averages of `--request-budget`.
const BUDGET_SAMPLE_WEIGHT: f64 = 1.0 / 20.0;

/// The weight of one sample in the moving average that is compared with the allowance. The log
/// compensates for a rise of the other requests 5 s late, which adds about 0.5% to a bill of two minutes.
const ALLOWANCE_SAMPLE_WEIGHT: f64 = 1.0 / 5.0;

/// Counters since the start of the process. A cost is in PUTs, and omits the requests that the flush
/// policy counts itself.
#[derive(Clone, Copy)]
struct RequestTotals {
    seconds: f64,
    record_count: f64,
    /// The cost of the requests that `--request-budget` covers: PUTs, LISTs and the reads of barriers.
    budgeted_cost: f64,
    /// The cost of all requests.
    total_cost: f64,
}

impl Ownership {
    pub(super) async fn run_request_budget(self: Arc<Self>) {
        let (mut peak_record_rate, mut budgeted_rate, mut total_rate) = (0.0, 0.0, 0.0);
        let mut totals = self.read_request_totals();
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let previous = std::mem::replace(&mut totals, self.read_request_totals());
            let seconds = (totals.seconds - previous.seconds).max(SAMPLE_INTERVAL.as_secs_f64());
            let record_rate = (totals.record_count - previous.record_count) / seconds;
            let budgeted_sample = (totals.budgeted_cost - previous.budgeted_cost) / seconds;
            let total_sample = (totals.total_cost - previous.total_cost) / seconds;
            budgeted_rate += (budgeted_sample - budgeted_rate) * BUDGET_SAMPLE_WEIGHT;
            total_rate += (total_sample - total_rate) * ALLOWANCE_SAMPLE_WEIGHT;
            // A node that becomes busy gets its share at once.
            peak_record_rate =
                f64::max(record_rate, peak_record_rate * (1.0 - BUDGET_SAMPLE_WEIGHT));
            let max_stream_rate =
                self.context.options.request_budget.map_or(f64::INFINITY, |budget| {
                    self.context.cluster.report_record_rate(peak_record_rate as u32);
                    let share = self.compute_budget_share(peak_record_rate as u32);
                    let node_rate = budget * PUT_RATE_PER_DOLLAR * SPENT_FRACTION * share;
                    let log_rate =
                        f64::max(node_rate - budgeted_rate, node_rate * MIN_LOG_FRACTION);
                    log_rate / self.list_streams().len().max(1) as f64
                });
            let allowed_rate = (record_rate * ALLOWED_PUTS_PER_RECORD).min(MAX_ALLOWED_PUT_RATE);
            let spare_rate = f64::max(allowed_rate - total_rate, -allowed_rate);
            self.context.log.set_request_rates(RequestRates { spare_rate, max_stream_rate });
        }
    }

    fn read_request_totals(&self) -> RequestTotals {
        let requests = self.context.cache.get_bucket().get_metrics().requests;
        let log = self.context.log.get_counters();
        let stream_put_count =
            log.segment_count + log.hedge_count + log.retry_count + log.pack_count;
        let write_cost = (requests.put + requests.list) as f64 - stream_put_count as f64;
        let read_count = (requests.get + requests.head) as f64 - log.probe_count as f64;
        RequestTotals {
            seconds: self.context.runtime.now().as_secs_f64(),
            record_count: log.record_count as f64,
            budgeted_cost: write_cost + READ_COST * log.manifest_barrier_count as f64,
            total_cost: write_cost + READ_COST * read_count,
        }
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
