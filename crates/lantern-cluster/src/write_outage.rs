//! Detects that none of this node's writes succeeds while some of a peer's do.
//!
//! On a store that throttles or is slow, no [witness](crate::witness) passes its trials, but one with
//! any share of timely writes is still better than a node with none. The number of attempts that rules
//! out chance is then made by the stalled node. It makes them only while a witness reports timely
//! writes, so they add no load to an outage of the whole store.

use std::{collections::VecDeque, future::ready, pin::pin, time::Duration};

use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::{
    Cluster,
    bucket_health::MAX_SMALL_UPLOAD_BYTES,
    witness::{ATTEMPT_INTERVAL, MAX_ATTEMPTS_IN_FLIGHT, MAX_HEALTHY_LATENCY},
};

/// A witness reports timely writes while this many of its trial have succeeded within this time,
/// which is longer than the pause after a failed trial.
const MIN_TIMELY_WRITE_COUNT: usize = 4;
const TIMELY_WRITE_WINDOW: Duration = Duration::from_millis(2500);

/// This many consecutive failed attempts are an outage. They take longer than [`TIMELY_WRITE_WINDOW`]
/// and a report, so writes from before an outage of the whole store are no evidence.
const MIN_FAILED_ATTEMPT_COUNT: usize = 64;

/// This many are enough while `failed_test` is set. That node has already been judged as failed and has
/// dropped its tenants, but the verdict may have ended before a successor claimed them.
const MIN_REPEATED_OUTAGE_ATTEMPT_COUNT: usize = 16;

/// The test starts once no upload has succeeded for this long.
const MIN_TIME_WITHOUT_SUCCESS: Duration = Duration::from_secs(1);

/// The end times of the latest successful attempts of the write trial, newest first.
#[derive(Default)]
pub(crate) struct TimelyWrites(VecDeque<Duration>);

impl TimelyWrites {
    pub fn record_success(&mut self, now: Duration) {
        self.0.truncate(MIN_TIMELY_WRITE_COUNT - 1);
        self.0.push_front(now);
    }

    pub fn has_recent_successes(&self, now: Duration) -> bool {
        self.0.get(MIN_TIMELY_WRITE_COUNT - 1).is_some_and(|time| now < *time + TIMELY_WRITE_WINDOW)
    }
}

impl Cluster {
    /// A large transfer may fill a slow link and so delay all small writes. While other requests
    /// succeed, only a witness that makes the same transfer can judge that. Downloads that fill the link
    /// delay the poll too, so they count only if no poll within [`TIMELY_WRITE_WINDOW`] was timely.
    fn needs_write_outage_test(&self) -> bool {
        let has_writing_peer = (self.get_view().members.iter()).any(|member| {
            member.peer != self.0.local && member.is_reachable && member.report.has_timely_writes
        });
        let (state, now) = (&self.0.state.lock().bucket, self.0.runtime.now());
        let has_timely_poll = now < state.last_timely_poll_time + TIMELY_WRITE_WINDOW;
        let transfer_bytes = (state.required_test)
            .map(|test| if has_timely_poll { state.required_upload_bytes } else { test.size });
        has_writing_peer
            && !state.counted_stall.is_zero()
            && now >= state.last_store_time + MIN_TIME_WITHOUT_SUCCESS
            && (transfer_bytes.is_some_and(|size| size <= MAX_SMALL_UPLOAD_BYTES)
                || self.0.bucket.get_health().time_since_success >= MIN_TIME_WITHOUT_SUCCESS)
    }

    /// Makes small writes until one succeeds or the test is no longer needed.
    pub(crate) async fn run_write_outage_tests(self) {
        loop {
            sleep(self.0.options.probe_interval).await;
            if !self.needs_write_outage_test() {
                continue;
            }
            let mut keys = Vec::new();
            {
                let ticks = stream::repeat(()).then(|()| sleep(ATTEMPT_INTERVAL));
                let attempts = (ticks.take_while(|()| ready(self.needs_write_outage_test())))
                    .map(|()| timeout(MAX_HEALTHY_LATENCY, self.start_test_write(&mut keys)));
                let mut results = pin!(attempts.buffer_unordered(MAX_ATTEMPTS_IN_FLIGHT));
                let mut failed_count = 0;
                while results.next().await.is_some_and(|result| result != Ok(true))
                    && self.needs_write_outage_test()
                {
                    failed_count += 1;
                    let state = &mut self.0.state.lock().bucket;
                    let min_count = match state.failed_test {
                        Some(_) => MIN_REPEATED_OUTAGE_ATTEMPT_COUNT,
                        None => MIN_FAILED_ATTEMPT_COUNT,
                    };
                    state.has_write_outage = failed_count >= min_count;
                }
            }
            self.0.state.lock().bucket.has_write_outage = false;
            self.delete_test_objects(keys);
        }
    }
}
