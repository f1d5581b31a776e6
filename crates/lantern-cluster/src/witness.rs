//! Tests whether the store works for this node while it does not for another.
//!
//! A node that reports a [stall](crate::bucket_health) fails only if **witnesses** show that they
//! would do better. A store that fails a random share of all requests stalls some node sooner or
//! later, and retries hide that share from a lucky witness. So a witness judges single attempts, and
//! enough of them that it cannot pass by chance: 20 small writes and 20 small reads a second. It also
//! makes the transfer that the stalled node waits for, in case all nodes fail at that size.
//!
//! Only the successors of a stalled node make these **trials**, a node whose own commits wait, and a
//! failed node before it returns.

use std::{collections::VecDeque, future::ready, pin::pin, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use lantern_bucket::{MAX_TEST_BYTES, Priority};
use tokio::time::{sleep, timeout};

use crate::{
    Cluster, HostId, TransferTest, member_list::MEMBER_LIST_KEY, write_outage::TimelyWrites,
};

/// A small request that takes longer is slow.
pub(crate) const MAX_HEALTHY_LATENCY: Duration = Duration::from_millis(500);

/// A witness must reach this rate in a larger transfer. It is that of a link of 100 Mbit/s.
const MIN_BYTES_PER_SECOND: f64 = 12e6;

pub(crate) const ATTEMPT_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const MAX_ATTEMPTS_IN_FLIGHT: usize = 16;

/// A witness needs the first number of attempts, and judges the latest ones up to the second.
const MIN_ATTEMPT_COUNT: usize = 30;
const MAX_ATTEMPT_COUNT: usize = 40;

/// The limits among the latest attempts. A store that delays 1% of its requests and refuses 13%
/// exceeds them in one trial in 100. One that delays 30% or refuses 60% passes 1 in 5,000 or fewer.
const MAX_SLOW_COUNT: usize = 2;
const MAX_FAILED_COUNT: usize = 12;

/// After trouble, a witness makes no attempt for this long, so that it adds little to a brown-out.
const TROUBLE_PAUSE: Duration = Duration::from_millis(1500);

/// A node whose commits wait for other reasons repeats its trials at this interval.
const OWN_TRIAL_INTERVAL: Duration = Duration::from_secs(10);

/// The time between two tests of a stalled node's transfer.
const TRANSFER_TEST_INTERVAL: Duration = Duration::from_secs(1);

/// Consecutive tests use different keys, since a store may accept one write a second to a key. A
/// host leaves at most this many objects behind.
const TEST_KEY_COUNT: u64 = 64;
const DELETION_BATCH_KEY_COUNT: usize = 16;

/// Returns the time that a witness may take for `size` bytes, in addition to the latency.
pub(crate) fn compute_transfer_time(size: u64) -> Duration {
    Duration::from_secs_f64(size as f64 / MIN_BYTES_PER_SECOND)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Succeeded,
    Failed,
    Slow,
}

/// The attempts in one direction since the last trouble.
#[derive(Default)]
pub(crate) struct Trial {
    outcomes: VecDeque<Outcome>,
    last_trouble_time: Duration,
}

impl Trial {
    pub fn record_trouble(&mut self, now: Duration) {
        self.outcomes.clear();
        self.last_trouble_time = now;
    }

    /// Returns whether the latest attempts are within the limits.
    fn record_outcome(&mut self, outcome: Outcome) -> bool {
        self.outcomes.truncate(MAX_ATTEMPT_COUNT - 1);
        self.outcomes.push_front(outcome);
        let count_outcomes = |kind| self.outcomes.iter().filter(|other| **other == kind).count();
        count_outcomes(Outcome::Slow) <= MAX_SLOW_COUNT
            && count_outcomes(Outcome::Failed) <= MAX_FAILED_COUNT
    }

    pub fn is_paused(&self, now: Duration) -> bool {
        now < self.last_trouble_time + TROUBLE_PAUSE
    }

    fn has_passed(&self) -> bool {
        self.outcomes.len() >= MIN_ATTEMPT_COUNT
    }

    /// Returns the time since the last trouble, or zero while there are too few attempts.
    pub fn measure_uptime(&self, now: Duration) -> Duration {
        if self.has_passed() { now.saturating_sub(self.last_trouble_time) } else { Duration::ZERO }
    }
}

#[derive(Default)]
pub(crate) struct WitnessState {
    pub reads: Trial,
    pub writes: Trial,
    pub timely_writes: TimelyWrites,
    /// Whether this node has made the transfer that its stalled peers wait for.
    has_passed_transfer: bool,
    /// Whether the store throttles this node's reads. A trial would only add to them.
    pub is_throttled: bool,
    last_pass_time: Option<Duration>,
    test_count: u64,
}

impl WitnessState {
    fn has_passed_trials(&self) -> bool {
        self.reads.has_passed() && self.writes.has_passed()
    }

    pub fn has_passed_recently(&self, now: Duration) -> bool {
        self.last_pass_time.is_some_and(|time| now < time + OWN_TRIAL_INTERVAL)
    }

    /// Returns for how long this node has been shown to do everything that its stalled peers cannot.
    pub fn measure_uptime(&self, now: Duration) -> Duration {
        let uptime = self.reads.measure_uptime(now).min(self.writes.measure_uptime(now));
        if self.has_passed_transfer { uptime } else { Duration::ZERO }
    }
}

impl Cluster {
    /// Returns the test that covers the stalls of all reachable peers whose successor this node is.
    pub(crate) fn find_peer_test(&self) -> Option<TransferTest> {
        let view = self.get_view();
        (view.members.iter())
            .filter(|member| member.is_reachable && member.report.has_bucket_stall())
            .filter(|member| view.list_successors(&member.peer).contains(&&self.0.local))
            .map(|member| member.report.transfer_test.unwrap_or_default())
            .max()
    }

    fn needs_trials(&self) -> bool {
        self.find_peer_test().is_some()
            || self.0.state.lock().bucket.needs_own_trials(self.0.runtime.now())
    }

    fn create_test_key(&self) -> String {
        let state = &mut self.0.state.lock().bucket.witness;
        state.test_count += 1;
        let host = HostId::from(&self.0.local);
        format!("probes/{:016x}{:016x}", state.test_count % TEST_KEY_COUNT, host.0)
    }

    /// Completes when the transfer of `test` has succeeded once.
    pub(crate) async fn pass_transfer_test(&self, test: TransferTest) {
        let (key, TransferTest { size, includes_download }) = (self.create_test_key(), test);
        while self.0.bucket.test_transfer(&key, size, includes_download).await.is_err() {
            sleep(TRANSFER_TEST_INTERVAL).await;
        }
    }

    pub(crate) async fn run_witness(self) {
        loop {
            while !self.needs_trials() {
                self.0.witness_request.notified().await;
            }
            let mut keys = Vec::new();
            let wait_for_end = async {
                while self.needs_trials() {
                    sleep(self.0.options.probe_interval).await;
                }
            };
            tokio::select! {
                biased;
                () = wait_for_end => {}
                () = self.run_write_trial(&mut keys) => {}
                () = self.run_read_trial() => {}
                () = self.run_peer_tests() => {}
                () = self.recover_from_failure() => {}
            }
            self.delete_test_objects(keys);
            let state = &mut self.0.state.lock().bucket.witness;
            state.has_passed_transfer = false;
            state.reads.outcomes.clear();
            state.writes.outcomes.clear();
        }
    }

    /// Starts an attempt in each interval, and records the outcomes in the order of their starts, so
    /// that the successes do not count before the slow attempts among them.
    async fn run_trial<F: Future<Output = bool>>(
        &self,
        get_trial: fn(&mut WitnessState) -> &mut Trial,
        mut start_attempt: impl FnMut() -> F,
    ) {
        let is_paused =
            || get_trial(&mut self.0.state.lock().bucket.witness).is_paused(self.0.runtime.now());
        let ticks = stream::repeat(()).then(|()| sleep(ATTEMPT_INTERVAL));
        let attempts = (ticks.filter(|()| ready(!is_paused())))
            .map(|()| timeout(MAX_HEALTHY_LATENCY, start_attempt()));
        let mut results = pin!(attempts.buffered(MAX_ATTEMPTS_IN_FLIGHT));
        while let Some(result) = results.next().await {
            let outcome = match result {
                Ok(true) => Outcome::Succeeded,
                Ok(false) => Outcome::Failed,
                Err(_) => Outcome::Slow,
            };
            if is_paused() {
                continue;
            }
            let (state, now) = (&mut self.0.state.lock().bucket, self.0.runtime.now());
            if !get_trial(&mut state.witness).record_outcome(outcome) {
                get_trial(&mut state.witness).record_trouble(now);
                state.extend_slow_period(now, now + TROUBLE_PAUSE);
            } else if state.witness.writes.has_passed()
                && (state.witness.reads.has_passed() || state.witness.is_throttled)
            {
                state.witness.last_pass_time = Some(now);
            }
        }
    }

    /// Returns one attempt of a small write. `keys` has the test objects that have yet to be deleted.
    pub(crate) fn start_test_write<'a>(
        &'a self,
        keys: &mut Vec<String>,
    ) -> impl Future<Output = bool> + use<'a> {
        if keys.len() >= 2 * DELETION_BATCH_KEY_COUNT {
            self.delete_test_objects(keys.drain(..DELETION_BATCH_KEY_COUNT).collect());
        }
        let key = self.create_test_key();
        keys.push(key.clone());
        let payload = Bytes::from_static(b"test");
        async move { self.0.bucket.try_create(&key, payload, Priority::Log).await.is_ok() }
    }

    async fn run_write_trial(&self, keys: &mut Vec<String>) {
        let start_attempt = || {
            let attempt = self.start_test_write(keys);
            async move {
                let has_succeeded = attempt.await;
                if has_succeeded {
                    let state = &mut self.0.state.lock().bucket.witness;
                    state.timely_writes.record_success(self.0.runtime.now());
                }
                has_succeeded
            }
        };
        self.run_trial(|state| &mut state.writes, start_attempt).await;
    }

    async fn run_read_trial(&self) {
        let bucket = &self.0.bucket;
        let start_attempt =
            || async { bucket.try_get_range(MEMBER_LIST_KEY, 0..1, Priority::Log).await.is_ok() };
        self.run_trial(|state| &mut state.reads, start_attempt).await;
    }

    /// Deletes `keys` once their cancelled uploads have had time to land.
    pub(crate) fn delete_test_objects(&self, keys: Vec<String>) {
        let bucket = self.0.bucket.clone();
        self.0.runtime.spawn(async move {
            sleep(MAX_HEALTHY_LATENCY).await;
            bucket.delete_many(&keys, Priority::Log).await
        });
    }

    /// Repeats the transfer of the stalled peers. It starts after some small writes have succeeded,
    /// so that a short stall costs no large upload.
    async fn run_peer_tests(&self) {
        loop {
            let attempt_count = self.0.state.lock().bucket.witness.writes.outcomes.len();
            let Some(test) =
                self.find_peer_test().filter(|_| attempt_count >= MIN_ATTEMPT_COUNT / 3)
            else {
                self.0.state.lock().bucket.witness.has_passed_transfer = false;
                sleep(ATTEMPT_INTERVAL).await;
                continue;
            };
            let time_limit = (MAX_HEALTHY_LATENCY
                + compute_transfer_time(test.size.min(MAX_TEST_BYTES)))
                * (1 + u32::from(test.includes_download));
            let has_passed = timeout(time_limit, self.pass_transfer_test(test)).await.is_ok();
            {
                let state = &mut self.0.state.lock().bucket.witness;
                state.has_passed_transfer = has_passed;
                if !has_passed {
                    state.writes.record_trouble(self.0.runtime.now());
                }
            }
            sleep(TRANSFER_TEST_INTERVAL).await;
        }
    }

    /// Ends the stall of a failed node once it has passed both trials and its transfer, or once no
    /// peer is known to do better.
    async fn recover_from_failure(&self) {
        loop {
            sleep(self.0.options.probe_interval).await;
            let Some(test) = self.0.state.lock().bucket.failed_test else { continue };
            let has_passed_trials = self.0.state.lock().bucket.witness.has_passed_trials();
            if has_passed_trials || !self.get_view().has_working_peer(self.0.local.id) {
                self.pass_transfer_test(test).await;
                let state = &mut self.0.state.lock().bucket;
                (state.failed_test, state.counted_stall) = (None, Duration::ZERO);
            }
        }
    }
}
