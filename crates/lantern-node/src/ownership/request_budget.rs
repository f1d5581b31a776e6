//! Divides the cluster's request budget between the nodes, and gives the log what checkpoints leave.
//!
//! A commit waits in inverse proportion to its node's request rate, so the mean wait of all commits
//! is lowest if the shares follow the square roots of the nodes' record rates.

use std::{sync::Arc, time::Duration};

use lantern_cluster::Health;
use lantern_log::READ_COST;

use super::Ownership;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// PUTs a second that cost one dollar an hour, at S3's price of $5 a million.
const PUT_RATE_PER_DOLLAR: f64 = 1.0 / 5e-6 / 3600.0;

/// The rest is for polls of the member list, and for errors of the moving averages.
const SPENT_FRACTION: f64 = 0.96;

/// A burst of checkpoints leaves the log at least this fraction of the node's share.
const MIN_LOG_FRACTION: f64 = 0.25;

/// The weight of one sample in the moving averages.
const SAMPLE_WEIGHT: f64 = 1.0 / 20.0;

impl Ownership {
    pub(super) async fn run_request_budget(self: Arc<Self>, dollars_per_hour: f64) {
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
            self.context.cluster.report_record_rate(record_rate as u32);

            let share = self.compute_budget_share(record_rate as u32);
            let node_rate = dollars_per_hour * PUT_RATE_PER_DOLLAR * SPENT_FRACTION * share;
            let log_rate = f64::max(node_rate - other_rate, node_rate * MIN_LOG_FRACTION);
            let stream_count = self.list_streams().len().max(1);
            self.context.log.set_max_request_rate(log_rate / stream_count as f64);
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
