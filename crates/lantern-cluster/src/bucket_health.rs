//! Measures whether this node can use the bucket, for its own report and as a witness for others.
//!
//! The poll of the member list shows a complete loss. When a transfer stays pending although small
//! requests may work, the poll also tests a transfer of that size, and so do the polls of all peers:
//! a node counts as working only if it can do what the stalled one cannot.
//!
//! A store that delays a random share of all writes can make one node fail several attempts in a row
//! while another fails none. Both sides therefore make about four attempts a second: the stalled node
//! within one test, and each witness in consecutive tests. A false failure then needs 10 to 15
//! consecutive delayed writes on one node, and about as many timely ones on another at the same time,
//! which is improbable for every share. The stalled node omits the additional attempts if the recent
//! PUTs of its peers rule out such a store. They would only let a node pass the test although most of
//! its own writes hang. Both sides omit them if tests of that size would congest their link. The
//! estimate of its capacity can be outdated, so the stalled node also omits them while no peer could
//! be a witness against it, as when the links of all nodes have become slow.

use std::{collections::VecDeque, time::Duration};

use futures::future::OptionFuture;
use lantern_bucket::{BucketError, RequestCounts};
use lantern_runtime::AbortOnDrop;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Cluster, ClusterError, cluster::State, lease::MEMBERSHIP_LEASE, membership::POLL_INTERVAL,
};

/// A slower request, or a higher percentage of failed attempts within one probe interval, is a
/// sign of a brown-out.
const MAX_HEALTHY_LATENCY: Duration = Duration::from_millis(500);
const MAX_HEALTHY_FAILURE_PERCENT: u64 = 50;

/// Hedges hide a store that delays writes. An overdue PUT is a sign of that if this percentage of
/// those in this many samples, or 2 s, was overdue. That is shorter than any stall that fails a node,
/// so the PUTs from before a brown-out no longer count by then.
const MAX_HEALTHY_OVERDUE_PERCENT: u64 = 15;
const OVERDUE_SAMPLE_COUNT: usize = 8;

/// The peers rule out a store that delays writes if they have made this many recent PUTs for each
/// overdue one, and for two more. Three consecutive delays then have a probability below 1 in 100,000.
const MIN_PUTS_PER_OVERDUE_PUT: u64 = 50;

/// Small uploads cannot show a high capacity of the link. So a node that has uploaded less than the
/// first value in 10 s, its tests included, may frequently test a transfer of up to the second.
const MAX_LIGHT_UPLOAD_BYTES: u64 = 640_000;
const MAX_LIGHT_TEST_BYTES: u64 = 32 << 10;

/// The status reports failed attempts over this many samples, or 10 s, from this percentage and
/// count. An idle node makes one request a second.
const ERROR_SAMPLE_COUNT: usize = 40;
const MIN_REPORTED_ERROR_PERCENT: u64 = 20;
const MIN_REPORTED_ERROR_COUNT: u64 = 5;

/// While other requests succeed, a stall rests on one test. It starts this much later, so that the
/// test outlasts the 2.3 s that a lost attempt and a lost hedge take.
const TRANSFER_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// A transfer that a node has attempted without success. A greater test covers a lesser one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferTest {
    size: u64,
    includes_download: bool,
}

#[derive(Default)]
pub(crate) struct BucketState {
    /// The start of the first poll since the last successful one.
    pub pending_poll_start: Option<Duration>,
    /// The start of the latest successful read of the member list.
    pub last_list_read_start: Duration,
    /// The time of the last sign of a brown-out.
    pub last_trouble_time: Duration,
    /// The stall as of the last sample. It grows by one interval a sample, so that it does not
    /// include a pause of this process.
    pub counted_stall: Duration,
    /// The totals at the latest samples, newest first.
    totals: VecDeque<Totals>,
    /// The number of transfer tests that this process has started.
    test_count: u64,
}

impl BucketState {
    /// Returns the increase of the totals in the last [`ERROR_SAMPLE_COUNT`] samples.
    fn compute_recent_totals(&self) -> Totals {
        let [latest, earliest] =
            [self.totals.front(), self.totals.back()].map(|totals| totals.unwrap_or(&[0; 5]));
        subtract_totals(latest, earliest)
    }

    /// Returns the numbers of recent PUTs and of the overdue ones among them.
    pub fn count_recent_puts(&self) -> (u64, u64) {
        let [.., put_count, overdue_count] = self.compute_recent_totals();
        (put_count, overdue_count)
    }
}

impl State {
    /// Returns whether a reachable peer is a witness, or may become one during this node's test.
    fn has_possible_witness(&self) -> bool {
        (self.peers.values().map(|peer| &peer.observation))
            .any(|seen| !seen.is_unreachable && seen.report.bucket_uptime > POLL_INTERVAL)
    }

    /// Returns whether the reports of the reachable peers leave open that the store delays writes.
    fn may_store_delay_writes(&self) -> bool {
        let (mut put_count, mut overdue_count) = (0, 0);
        for peer in self.peers.values().filter(|peer| !peer.observation.is_unreachable) {
            let (peer_put_count, peer_overdue_count) = peer.observation.report.recent_put_counts;
            put_count += peer_put_count;
            overdue_count += peer_overdue_count;
        }
        put_count < (overdue_count + 2) * MIN_PUTS_PER_OVERDUE_PUT
    }

    /// Returns the test that covers the stalls of all reachable peers, if any reports one.
    fn find_peer_transfer_test(&self) -> Option<TransferTest> {
        (self.peers.values().map(|peer| &peer.observation))
            .filter(|seen| !seen.is_unreachable && seen.report.has_bucket_stall())
            .map(|seen| seen.report.transfer_test.unwrap_or_default())
            .max()
    }
}

type TestTask = AbortOnDrop<Result<(), BucketError>>;

/// The numbers of all attempts, the failed ones, the uploaded bytes, the PUTs and the overdue PUTs.
type Totals = [u64; 5];

fn subtract_totals(later: &Totals, earlier: &Totals) -> Totals {
    std::array::from_fn(|index| later[index].saturating_sub(earlier[index]))
}

impl Cluster {
    /// Returns how long this node has been unable to use the bucket.
    pub fn get_bucket_stall(&self) -> Duration {
        self.measure_bucket_stall(&self.0.state.lock())
    }

    /// Returns the percentage of this node's recent attempts that have failed, if it is high.
    pub fn find_bucket_error_percent(&self) -> Option<u64> {
        let [attempt_count, failure_count, ..] = self.0.state.lock().bucket.compute_recent_totals();
        let percent = (100 * failure_count).checked_div(attempt_count.max(failure_count))?;
        (failure_count >= MIN_REPORTED_ERROR_COUNT && percent >= MIN_REPORTED_ERROR_PERCENT)
            .then_some(percent)
    }

    /// A poll that is merely unlucky does not count while other requests succeed, until the
    /// membership lease is about to end: this node acknowledges nothing without it.
    pub(crate) fn measure_bucket_stall(&self, state: &State) -> Duration {
        let Some(poll_start) = state.bucket.pending_poll_start else { return Duration::ZERO };
        let health = self.0.bucket.get_health();
        let transfers = health.pending_upload.into_iter().chain(health.pending_download);
        let poll_age = self.0.runtime.now().saturating_sub(poll_start);
        let renewal_deadline = state.bucket.last_list_read_start + MEMBERSHIP_LEASE - POLL_INTERVAL;
        transfers
            .map(|pending| pending.age.min(poll_age).saturating_sub(TRANSFER_GRACE_PERIOD))
            .chain([self.0.runtime.now().saturating_sub(renewal_deadline).min(poll_age)])
            .fold(health.time_since_success.min(poll_age), Duration::max)
    }

    /// Returns the test for this node's own pending transfers, if any is overdue.
    pub(crate) fn find_transfer_test(&self) -> Option<TransferTest> {
        let health = self.0.bucket.get_health();
        let transfers = [(health.pending_upload, false), (health.pending_download, true)];
        let tests = transfers.into_iter().filter_map(|(pending, includes_download)| {
            let size = pending.filter(|pending| pending.age > MAX_HEALTHY_LATENCY)?.size;
            Some(TransferTest { size, includes_download })
        });
        tests.max()
    }

    /// Returns whether four tests a second for a transfer of `size` bytes would not displace the log.
    fn can_test_frequently(&self, state: &State, size: u64) -> bool {
        let [_, _, uploaded_bytes, ..] = state.bucket.compute_recent_totals();
        (uploaded_bytes < MAX_LIGHT_UPLOAD_BYTES && size <= MAX_LIGHT_TEST_BYTES)
            || self.0.bucket.has_capacity_for_frequent_tests(size)
    }

    pub(crate) async fn run_poller(self) {
        let mut test_task = None;
        loop {
            let _ = timeout(POLL_INTERVAL, self.0.poll_request.notified()).await;
            // A new request finds the end of an outage sooner than the backoff of an old one.
            match timeout(2 * POLL_INTERVAL, self.poll_bucket(&mut test_task)).await {
                Ok(Ok(true)) => self.0.state.lock().bucket.pending_poll_start = None,
                Ok(Err(error)) => tracing::warn!(%error, "cannot poll the bucket"),
                Ok(Ok(false)) | Err(_) => self.0.poll_request.notify_one(),
            }
        }
    }

    /// Reads the member list, and tests a transfer if needed. `test_task` outlives a poll that
    /// times out, so that a slow link finishes it. Returns `false` if the read has timed out.
    async fn poll_bucket(&self, test_task: &mut Option<TestTask>) -> Result<bool, ClusterError> {
        let test = {
            let mut state = self.0.state.lock();
            state.bucket.pending_poll_start.get_or_insert(self.0.runtime.now());
            state.find_peer_transfer_test().max(self.find_transfer_test())
        };
        if let (Some(TransferTest { size, includes_download }), None) = (test, &test_task) {
            let (cluster, id) = (self.clone(), self.0.local.id.0);
            let test_index = {
                let state = &mut self.0.state.lock().bucket;
                state.test_count += 1;
                state.test_count
            };
            let test = async move {
                let needs_more_attempts = || {
                    let state = cluster.0.state.lock();
                    state.has_possible_witness()
                        && state.may_store_delay_writes()
                        && cluster.can_test_frequently(&state, size)
                };
                let bucket = &cluster.0.bucket;
                bucket
                    .test_transfer(id, test_index, size, includes_download, needs_more_attempts)
                    .await
            };
            *test_task = Some(self.0.runtime.spawn(test).abort_on_drop());
        }
        let finish_test = async {
            let result = OptionFuture::from(test_task.as_mut()).await;
            *test_task = None;
            result.transpose()
        };
        // A slow read outlives its poll too, for as long as it can renew the lease.
        let cluster = self.clone();
        let read = self
            .0
            .runtime
            .spawn(async move { timeout(MEMBERSHIP_LEASE, cluster.update_list(|_| {})).await });
        let (read_result, test_result) = tokio::join!(read, finish_test);
        test_result?;
        Ok(read_result.ok().transpose()?.is_some())
    }

    /// Must be called once in each probe interval.
    pub(crate) fn sample_bucket_health(&self, state: &mut State) {
        let (metrics, now) = (self.0.bucket.get_metrics(), self.0.runtime.now());
        let stall = self.measure_bucket_stall(state);
        // Congestion delays bucket requests too, so a stall then counts at half its length.
        let step = self.0.options.probe_interval / if self.is_congested(state) { 2 } else { 1 };
        let can_repeat_peer_test = (state.find_peer_transfer_test())
            .is_some_and(|test| self.can_test_frequently(state, test.size));
        let state = &mut state.bucket;
        state.counted_stall = stall.min(state.counted_stall + step);

        let RequestCounts { put, get, head, list, delete } = metrics.requests;
        // A timeout reports on the bucket as it was seconds ago; the poll shows a present stall.
        let failure_total = metrics.throttled_count + metrics.failure_count - metrics.timeout_count;
        let totals = [
            put + get + head + list + delete,
            failure_total,
            metrics.uploaded_bytes,
            put,
            metrics.overdue_put_count,
        ];
        let [attempt_count, failure_count, .., new_overdue_count] =
            subtract_totals(&totals, state.totals.front().unwrap_or(&[0; 5]));
        let earlier_totals = state.totals.iter().take(OVERDUE_SAMPLE_COUNT).next_back();
        let [.., put_count, overdue_count] =
            subtract_totals(&totals, earlier_totals.unwrap_or(&[0; 5]));
        state.totals.truncate(ERROR_SAMPLE_COUNT);
        state.totals.push_front(totals);
        // The extra attempts keep one failure on an idle node from counting.
        if failure_count * 100 > (attempt_count + 2) * MAX_HEALTHY_FAILURE_PERCENT
            || (new_overdue_count > 0
                && overdue_count * 100 > (put_count + 5) * MAX_HEALTHY_OVERDUE_PERCENT)
            || state.pending_poll_start.is_some_and(|start| now - start > MAX_HEALTHY_LATENCY)
        {
            state.last_trouble_time = now;
        }
        // A node with recent trouble is no witness, so it needs no more tests.
        let is_witness = can_repeat_peer_test && now - state.last_trouble_time > POLL_INTERVAL;
        // For a node's own pending transfer, an early poll starts the stall's clock sooner.
        if state.pending_poll_start.is_none() && (is_witness || self.find_transfer_test().is_some())
        {
            self.0.poll_request.notify_one();
        }
    }
}
