//! Tests whether the store works for this node while it does not for another.
//!
//! A node that reports a [stall](crate::bucket_health) fails only if **witnesses** show that they
//! would do better. A witness makes 20 small writes and 20 small reads a second, as its
//! [trials](lantern_control::trial). It also makes the transfer that the stalled node waits for, in case
//! all nodes fail at that size.
//!
//! A store that stalls a tenth of its keys stops every log, and still lets a third of the trials pass. So
//! a slow write is repeated on its key. If that is slow too, the witness counts as stalled itself.
//!
//! Only the successors of a stalled node make trials, a node whose own commits wait, and a
//! failed node before it returns.

use std::{future::ready, pin::pin, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use lantern_bucket::{MAX_TEST_BYTES, Priority};
use lantern_control::{
    stall::compute_transfer_time,
    trial::{MAX_HEALTHY_LATENCY, MIN_ATTEMPT_COUNT, Outcome, TROUBLE_PAUSE, TimelyWrites, Trial},
};
use tokio::time::{sleep, timeout};

use crate::{
    Cluster, HostId, TransferTest, member_list::MEMBER_LIST_KEY, membership::POLL_INTERVAL,
};

pub(crate) const ATTEMPT_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const MAX_ATTEMPTS_IN_FLIGHT: usize = 16;

/// A node whose commits wait for other reasons repeats its trials at this interval.
const OWN_TRIAL_INTERVAL: Duration = Duration::from_secs(10);

/// Consecutive tests use different keys, since a store may accept one write a second to a key. A
/// host leaves at most this many objects behind.
const TEST_KEY_COUNT: u64 = 64;
const DELETION_BATCH_KEY_COUNT: usize = 16;

/// Makes one attempt of a small request.
async fn run_attempt<T, E>(request: impl Future<Output = Result<T, E>>) -> Outcome {
    match timeout(MAX_HEALTHY_LATENCY, request).await {
        Ok(Ok(_)) => Outcome::Succeeded,
        Ok(Err(_)) => Outcome::Failed,
        Err(_) => Outcome::Slow,
    }
}

#[derive(Default)]
pub(crate) struct WitnessState {
    pub reads: Trial,
    pub writes: Trial,
    pub timely_writes: TimelyWrites,
    /// Whether this node has made the transfer that its stalled peers wait for.
    has_passed_transfer: bool,
    /// Whether a slow write is being repeated on its key.
    is_repeating_write: bool,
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
        if self.has_passed_transfer && !self.is_repeating_write { uptime } else { Duration::ZERO }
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
            sleep(POLL_INTERVAL).await;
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
            state.reads.clear_outcomes();
            state.writes.clear_outcomes();
        }
    }

    /// Starts an attempt in each interval, and records the outcomes in the order of their starts, so
    /// that the successes do not count before the slow attempts among them.
    async fn run_trial<F: Future<Output = Outcome>>(
        &self,
        get_trial: fn(&mut WitnessState) -> &mut Trial,
        mut start_attempt: impl FnMut() -> F,
    ) {
        let is_paused =
            || get_trial(&mut self.0.state.lock().bucket.witness).is_paused(self.0.runtime.now());
        let ticks = stream::repeat(()).then(|()| sleep(ATTEMPT_INTERVAL));
        let attempts = ticks.filter(|()| ready(!is_paused())).map(|()| start_attempt());
        let mut outcomes = pin!(attempts.buffered(MAX_ATTEMPTS_IN_FLIGHT));
        while let Some(outcome) = outcomes.next().await {
            if is_paused() {
                continue;
            }
            let (state, now) = (&mut self.0.state.lock().bucket, self.0.runtime.now());
            if !get_trial(&mut state.witness).record_outcome(outcome, now) {
                state.extend_slow_period(now, now + TROUBLE_PAUSE);
            } else if state.witness.writes.has_passed()
                && (state.witness.reads.has_passed() || state.witness.is_throttled)
            {
                state.witness.last_pass_time = Some(now);
            }
        }
    }

    /// Returns the key for a small write. `keys` has the test objects that have yet to be deleted.
    pub(crate) fn add_test_key(&self, keys: &mut Vec<String>) -> String {
        if keys.len() >= 2 * DELETION_BATCH_KEY_COUNT {
            self.delete_test_objects(keys.drain(..DELETION_BATCH_KEY_COUNT).collect());
        }
        let key = self.create_test_key();
        keys.push(key.clone());
        key
    }

    pub(crate) async fn write_test_object(&self, key: String) -> Outcome {
        run_attempt(self.0.bucket.try_create(&key, Bytes::from_static(b"test"), Priority::Log))
            .await
    }

    async fn run_write_trial(&self, keys: &mut Vec<String>) {
        let start_attempt = || {
            let key = self.add_test_key(keys);
            async move {
                let outcome = self.write_test_object(key.clone()).await;
                let state = &mut self.0.state.lock().bucket.witness;
                match outcome {
                    Outcome::Succeeded => state.timely_writes.record_success(self.0.runtime.now()),
                    Outcome::Slow if !state.is_repeating_write => {
                        state.is_repeating_write = true;
                        self.0.runtime.spawn(self.clone().repeat_slow_write(key));
                    }
                    Outcome::Slow | Outcome::Failed => {}
                }
                outcome
            }
        };
        self.run_trial(|state| &mut state.writes, start_attempt).await;
    }

    /// Finds out whether `key` is stalled, or only one request to it was slow.
    async fn repeat_slow_write(self, key: String) {
        let outcome = self.write_test_object(key.clone()).await;
        self.delete_test_objects(vec![key]);
        let state = &mut self.0.state.lock().bucket;
        state.witness.is_repeating_write = false;
        if outcome == Outcome::Slow {
            state.meter.record_stalled_request(self.0.runtime.now());
        }
    }

    async fn run_read_trial(&self) {
        let start_attempt =
            || run_attempt(self.0.bucket.try_get_range(MEMBER_LIST_KEY, 0..1, Priority::Log));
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
            let attempt_count = self.0.state.lock().bucket.witness.writes.count_attempts();
            let Some(test) =
                self.find_peer_test().filter(|_| attempt_count >= MIN_ATTEMPT_COUNT / 3)
            else {
                self.0.state.lock().bucket.witness.has_passed_transfer = false;
                sleep(ATTEMPT_INTERVAL).await;
                continue;
            };
            let time_limit = (MAX_HEALTHY_LATENCY
                + compute_transfer_time(test.size.min(MAX_TEST_BYTES)))
                * test.count_requests();
            let has_passed = timeout(time_limit, self.pass_transfer_test(test)).await.is_ok();
            {
                let state = &mut self.0.state.lock().bucket.witness;
                state.has_passed_transfer = has_passed;
                if !has_passed {
                    state.writes.record_trouble(self.0.runtime.now());
                }
            }
            sleep(POLL_INTERVAL).await;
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
                state.failed_test = None;
                state.meter.reset_stall();
            }
        }
    }
}
