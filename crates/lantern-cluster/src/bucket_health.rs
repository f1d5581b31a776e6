//! Gathers the waits of which this node's [stall](lantern_control::stall) is computed.
//!
//! A stall alone fails no node, because the whole store may be slow. It makes the node's successors
//! [test the store](crate::witness), and the [detector](lantern_control::detector) compares the two.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lantern_bucket::{BucketMetrics, RequestCounts};
use lantern_control::{
    detector::MIN_FAULT_DURATION,
    stall::{GRACE_PERIOD, StallMeter, StallSample, TransferTest, TransferWait},
    trial::MAX_HEALTHY_LATENCY,
};
use tokio::time::{sleep, timeout};

use crate::{
    Cluster, Health, cluster::State, lease::MEMBERSHIP_LEASE, membership::POLL_INTERVAL,
    witness::WitnessState,
};

/// A witness must transfer as many bytes as the stalled node has in this many samples, or 2 s.
const THROUGHPUT_SAMPLE_COUNT: usize = 8;

/// A commit on a node that has downloaded this much in those samples is assumed to make progress.
const MIN_PROGRESS_BYTES: u64 = 64 << 10;

/// Above the first ratio a node tests no reads for its own sake, and above the second not as a witness
/// either. The ratio decays with time, so a trial reaches the second at about 25% of 503 responses.
const MAX_READ_THROTTLE_RATIOS: [f64; 2] = [0.025, 0.1];

/// A larger upload may be slow because of the link, so it is tested only after the second value.
pub(crate) const MAX_SMALL_UPLOAD_BYTES: u64 = 16 << 10;
const LARGE_UPLOAD_TEST_DELAY: Duration = Duration::from_secs(4);

/// The status reports failed attempts over this many samples, or 10 s, from this percentage and
/// count. An idle node makes one request a second.
const ERROR_SAMPLE_COUNT: usize = 40;
const MIN_REPORTED_ERROR_PERCENT: u64 = 20;
const MIN_REPORTED_ERROR_COUNT: u64 = 5;

#[derive(Default)]
pub(crate) struct BucketState {
    /// The start of the first poll since the last successful one.
    pub pending_poll_start: Option<Duration>,
    /// The end of the latest poll that took at most [`MAX_HEALTHY_LATENCY`].
    pub last_timely_poll_time: Duration,
    /// The start of the latest successful read of the member list.
    pub last_list_read_start: Duration,
    /// The append time and the length of the oldest unconfirmed record.
    oldest_record: Option<(Duration, u64)>,
    /// The number of [`CommitWait`]s for each start time.
    commit_wait_counts: BTreeMap<Duration, usize>,
    /// The running test of this node's own pending transfer.
    own_test: Option<TransferWait>,
    /// The first and the last time at which a request was slow, in the present period of such requests.
    /// A gap of [`MIN_FAULT_DURATION`] ends a period, and a node is slow once one has lasted for as long.
    slow_period: Option<(Duration, Duration)>,
    pub meter: StallMeter,
    /// What a witness must transfer to show that it does better than this node.
    pub required_test: Option<TransferTest>,
    /// The size of `required_test` without the recently downloaded bytes.
    pub required_upload_bytes: u64,
    /// The transfer for which this node has failed. A failed node drops its records, which ends their
    /// wait, so the stall goes on until the node has passed the tests of a witness and this one.
    pub failed_test: Option<TransferTest>,
    /// When the store last accepted an upload, as of the last sample.
    pub last_store_time: Duration,
    /// The result of the running [test for a write outage](crate::write_outage).
    pub has_write_outage: bool,
    /// The metrics at the latest samples, newest first.
    samples: VecDeque<BucketMetrics>,
    pub witness: WitnessState,
}

impl BucketState {
    /// Returns the increase of a metric in the last `sample_count` samples.
    fn measure_increase(
        &self,
        sample_count: usize,
        get_value: impl Fn(&BucketMetrics) -> u64,
    ) -> u64 {
        let earliest = self.samples.iter().take(sample_count + 1).next_back();
        let [latest, earliest] =
            [self.samples.front(), earliest].map(|metrics| metrics.map_or(0, &get_value));
        latest - earliest
    }

    /// Sets `failed_test` if this node is stalled.
    pub fn record_failure(&mut self) {
        if self.meter.get_stall() > MAX_HEALTHY_LATENCY {
            self.failed_test.get_or_insert(self.required_test.unwrap_or_default());
        }
    }

    /// Records that requests are slow from `now` until `end_time`.
    pub fn extend_slow_period(&mut self, now: Duration, end_time: Duration) {
        let (_, end) = self.slow_period.get_or_insert((now, now));
        *end = end_time.max(*end);
    }

    fn measure_slow_period(&self) -> Duration {
        self.slow_period.map_or(Duration::ZERO, |(start, end)| end - start)
    }

    /// Returns whether a takeover, which makes about ten consecutive requests, would be late here.
    pub fn is_slow(&self) -> bool {
        self.measure_slow_period() >= MIN_FAULT_DURATION
    }

    /// Returns whether this node has to make the trials of a witness for its own sake. A waiting commit
    /// needs them because a failure of its own keys, or a lack of CPU time, must not fail the node.
    pub fn needs_own_trials(&self, now: Duration) -> bool {
        let oldest_wait = self.commit_wait_counts.keys().next();
        let downloaded_bytes =
            self.measure_increase(THROUGHPUT_SAMPLE_COUNT, |metrics| metrics.downloaded_bytes);
        self.failed_test.is_some()
            || (oldest_wait.is_some_and(|start_time| now > *start_time + GRACE_PERIOD)
                && downloaded_bytes < MIN_PROGRESS_BYTES
                && !self.witness.has_passed_recently(now))
    }
}

/// Counts as a waiting commit until it is dropped.
pub struct CommitWait {
    cluster: Cluster,
    start_time: Duration,
}

impl Drop for CommitWait {
    fn drop(&mut self) {
        let counts = &mut self.cluster.0.state.lock().bucket.commit_wait_counts;
        match counts.get_mut(&self.start_time) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = counts.remove(&self.start_time),
        }
    }
}

impl Cluster {
    /// Sets the append time and the length of this node's oldest unconfirmed record.
    pub fn report_oldest_record(&self, record: Option<(Duration, u64)>) {
        self.0.state.lock().bucket.oldest_record = record;
    }

    /// Must be called before this node drops its records because it has failed. That verdict may end
    /// before the next sample, and the stall must not end with the records.
    pub fn record_local_failure(&self) {
        self.0.state.lock().bucket.record_failure();
    }

    /// Records that a commit, or the lookup and opening of a tenant, has been waiting since `start_time`.
    pub fn begin_commit_wait(&self, start_time: Duration) -> CommitWait {
        *self.0.state.lock().bucket.commit_wait_counts.entry(start_time).or_default() += 1;
        CommitWait { cluster: self.clone(), start_time }
    }

    /// Returns how long this node has been unable to use the bucket. Unlike the reported stall, that
    /// omits a backlog of records while the store accepts uploads.
    pub fn get_bucket_stall(&self) -> Duration {
        let state = &self.0.state.lock().bucket;
        let write_stall = match state.failed_test {
            Some(_) => state.meter.get_stall(),
            None => (self.0.runtime.now() - state.last_store_time).min(state.meter.get_stall()),
        };
        self.measure_poll_stall(state).max(write_stall)
    }

    /// Returns the percentage of this node's recent attempts that have failed, if it is high.
    pub fn find_bucket_error_percent(&self) -> Option<u64> {
        let state = &self.0.state.lock().bucket;
        let attempt_count = state.measure_increase(ERROR_SAMPLE_COUNT, |metrics| {
            let RequestCounts { put, get, head, list, delete } = metrics.requests;
            put + get + head + list + delete
        });
        // A timeout reports on the bucket as it was seconds ago.
        let failure_count = state.measure_increase(ERROR_SAMPLE_COUNT, |metrics| {
            metrics.throttled_count + metrics.failure_count - metrics.timeout_count
        });
        let percent = (100 * failure_count).checked_div(attempt_count.max(failure_count))?;
        (failure_count >= MIN_REPORTED_ERROR_COUNT && percent >= MIN_REPORTED_ERROR_PERCENT)
            .then_some(percent)
    }

    /// A poll that is merely unlucky does not count while other requests succeed, until the
    /// membership lease has ended: this node acknowledges nothing without it.
    fn measure_poll_stall(&self, state: &BucketState) -> Duration {
        let Some(poll_start) = state.pending_poll_start else { return Duration::ZERO };
        let lease_end_time = state.last_list_read_start + MEMBERSHIP_LEASE;
        let now = self.0.runtime.now();
        (self.0.bucket.get_health().time_since_success.max(now.saturating_sub(lease_end_time)))
            .min(now.saturating_sub(poll_start))
    }

    /// Returns the longest stall of a record, a test or a commit, and the transfer that it waits for.
    fn measure_transfer_stall(&self, state: &BucketState) -> (Duration, TransferTest) {
        let upload_size = (self.0.bucket.get_health().pending_upload.map(|pending| pending.size))
            .max(state.oldest_record.map(|(_, length)| length));
        let create_wait = |start_time, includes_download| TransferWait {
            start_time,
            transfer: TransferTest { size: upload_size.unwrap_or(0), includes_download },
        };
        let commit_start = (state.commit_wait_counts.keys().next().copied())
            .filter(|_| state.measure_slow_period() >= MIN_FAULT_DURATION / 2);
        let waits = [
            state.oldest_record.map(|(append_time, _)| create_wait(append_time, false)),
            commit_start.map(|start_time| create_wait(start_time, true)),
            state.own_test,
        ];
        let now = self.0.runtime.now();
        let stalls =
            waits.into_iter().flatten().map(|wait| (wait.compute_stall(now), wait.transfer));
        stalls.max().unwrap_or_default()
    }

    /// Iterates over the tests for this node's own transfers that are overdue.
    pub(crate) fn iterate_overdue_transfers(&self) -> impl Iterator<Item = TransferTest> {
        let health = self.0.bucket.get_health();
        let transfers = [(health.pending_upload, false), (health.pending_download, true)];
        transfers.into_iter().filter_map(|(pending, includes_download)| {
            let pending = pending?;
            // A download is pending only after a timeout, or while a hedge of it is overdue.
            let delay = match includes_download || pending.size <= MAX_SMALL_UPLOAD_BYTES {
                true => MAX_HEALTHY_LATENCY,
                false => LARGE_UPLOAD_TEST_DELAY,
            };
            (pending.age > delay).then_some(TransferTest { size: pending.size, includes_download })
        })
    }

    /// Tests each overdue transfer on another key, because its own may be the only one that fails, or
    /// its operation may have been cancelled. A late record makes a test of an upload redundant. While
    /// small requests are slow too, a larger test would show nothing more, and only congest the link.
    pub(crate) async fn run_own_tests(self) {
        let needs_test = |test: &TransferTest| {
            let (state, now) = (&self.0.state.lock().bucket, self.0.runtime.now());
            let has_late_record =
                state.oldest_record.is_some_and(|(time, _)| now > time + MAX_HEALTHY_LATENCY);
            (test.includes_download || !has_late_record)
                && (test.size <= MAX_SMALL_UPLOAD_BYTES || state.slow_period.is_none())
        };
        loop {
            sleep(self.0.options.probe_interval).await;
            let Some(test) = self.iterate_overdue_transfers().filter(needs_test).max() else {
                continue;
            };
            self.0.state.lock().bucket.own_test =
                Some(TransferWait { start_time: self.0.runtime.now(), transfer: test });
            let wait_for_other_success = async {
                while self
                    .iterate_overdue_transfers()
                    .any(|other| other.includes_download == test.includes_download)
                {
                    sleep(self.0.options.probe_interval).await;
                }
            };
            tokio::select! {
                biased;
                () = self.pass_transfer_test(test) => {}
                () = wait_for_other_success => {}
            }
            self.0.state.lock().bucket.own_test = None;
        }
    }

    /// Reads the member list once in each poll interval, and when requested.
    pub(crate) async fn run_poller(self) {
        loop {
            let _ = timeout(POLL_INTERVAL, self.0.poll_request.notified()).await;
            self.0.state.lock().bucket.pending_poll_start.get_or_insert(self.0.runtime.now());
            // A slow read outlives its poll, for as long as it can renew the lease.
            let cluster = self.clone();
            let read = async move { timeout(MEMBERSHIP_LEASE, cluster.update_list(|_| {})).await };
            // A new request finds the end of an outage sooner than the backoff of an old one.
            match timeout(2 * POLL_INTERVAL, self.0.runtime.spawn(read)).await {
                Ok(Ok(Ok(_))) => {
                    let (state, now) = (&mut self.0.state.lock().bucket, self.0.runtime.now());
                    if state
                        .pending_poll_start
                        .take()
                        .is_some_and(|start| now > start + MAX_HEALTHY_LATENCY)
                    {
                        state.extend_slow_period(now, now);
                    } else {
                        state.last_timely_poll_time = now;
                    }
                }
                Ok(Ok(Err(error))) => tracing::warn!(%error, "cannot poll the bucket"),
                Ok(Err(_)) | Err(_) => self.0.poll_request.notify_one(),
            }
        }
    }

    /// Must be called once in each probe interval.
    pub(crate) fn sample_bucket_health(&self, state: &mut State) {
        let has_failed = self.get_view().get_health(self.0.local.id) == Health::Failed;
        let (state, now) = (&mut state.bucket, self.0.runtime.now());
        if has_failed {
            state.record_failure();
        }
        state.samples.truncate(ERROR_SAMPLE_COUNT);
        state.samples.push_front(self.0.bucket.get_metrics());
        if state.measure_increase(1, |metrics| metrics.stored_bytes) > 0 {
            state.last_store_time = now;
        }

        let is_poll_slow =
            state.pending_poll_start.is_some_and(|start| now > start + MAX_HEALTHY_LATENCY);
        let (stall, mut test) = self.measure_transfer_stall(state);
        // Downloads that fill the link delay the poll, and so also the responses to uploads.
        test.includes_download |= state.witness.reads.is_paused(now);
        let count_bytes = |sample_count| {
            state.measure_increase(sample_count, |metrics| {
                metrics.stored_bytes + u64::from(test.includes_download) * metrics.downloaded_bytes
            })
        };
        let [new_bytes, recent_bytes] = [1, THROUGHPUT_SAMPLE_COUNT].map(count_bytes);
        let sample = StallSample {
            interval: self.0.options.probe_interval,
            transfer_stall: stall,
            poll_stall: self.measure_poll_stall(state),
            transferred_bytes: new_bytes,
            time_since_success: self.0.bucket.get_health().time_since_success,
            has_failed: state.failed_test.is_some(),
        };
        state.meter.add_sample(sample, now);
        if state.failed_test.is_none() {
            let stored_bytes =
                state.measure_increase(THROUGHPUT_SAMPLE_COUNT, |metrics| metrics.stored_bytes);
            state.required_upload_bytes = test.size.max(stored_bytes);
        }
        let test = TransferTest { size: test.size.max(recent_bytes), ..test };
        state.required_test = state.failed_test.or((!stall.is_zero()).then_some(test));

        let is_upload_slow = self.0.bucket.get_health().pending_upload.is_some_and(|pending| {
            pending.size <= MAX_SMALL_UPLOAD_BYTES && pending.age > MAX_HEALTHY_LATENCY
        });
        state.slow_period.take_if(|(_, end)| now > *end + MIN_FAULT_DURATION);
        if is_poll_slow || is_upload_slow {
            state.extend_slow_period(now, now);
        }
        let is_witness = state.failed_test.is_some() || self.find_peer_test().is_some();
        let max_ratio = MAX_READ_THROTTLE_RATIOS[usize::from(is_witness)];
        state.witness.is_throttled = self.0.bucket.get_health().read_throttle_ratio > max_ratio;
        if is_poll_slow || state.witness.is_throttled {
            state.witness.reads.record_trouble(now);
        }
        if !state.meter.get_stall().is_zero() && !stall.is_zero() && state.failed_test.is_none() {
            state.witness.writes.record_trouble(now);
        }
        // An early poll starts the clock of a complete loss sooner.
        if is_upload_slow && state.pending_poll_start.is_none() {
            self.0.poll_request.notify_one();
        }
    }
}
