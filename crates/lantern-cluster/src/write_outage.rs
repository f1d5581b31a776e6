//! Detects that nearly none of this node's writes succeeds in time while some of a peer's do.
//!
//! On a store that throttles or is slow, no [witness](crate::witness) passes its trials, but one with
//! any share of timely writes is still better than a node with none. The number of attempts that rules
//! out chance is then made by the stalled node. It makes them only while a witness reports timely
//! writes, so they add no load to an outage of the whole store.

use std::{future::ready, pin::pin};

use futures::{StreamExt, stream};
use lantern_control::{
    stall::GRACE_PERIOD,
    trial::{Outcome, TIMELY_WRITE_WINDOW},
};
use tokio::time::sleep;

use crate::{
    Cluster,
    bucket_health::MAX_SMALL_UPLOAD_BYTES,
    witness::{ATTEMPT_INTERVAL, MAX_ATTEMPTS_IN_FLIGHT},
};

/// This many failed attempts are an outage. They take longer than [`TIMELY_WRITE_WINDOW`] and a report,
/// so writes from before an outage of the whole store are no evidence.
const MIN_FAILED_ATTEMPT_COUNT: usize = 64;

/// Held writes complete after random times, so a few do in time. More successes end the test.
const MAX_SUCCESS_COUNT: usize = 2;

/// This many are enough while `failed_test` is set. That node has already been judged as failed and has
/// dropped its tenants, but the verdict may have ended before a successor claimed them.
const MIN_REPEATED_OUTAGE_ATTEMPT_COUNT: usize = 16;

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
            && !state.meter.get_stall().is_zero()
            && (transfer_bytes.is_some_and(|size| size <= MAX_SMALL_UPLOAD_BYTES)
                || self.0.bucket.get_health().time_since_success >= GRACE_PERIOD)
    }

    /// Makes small writes once no upload has succeeded for [`GRACE_PERIOD`], until too many of them succeed
    /// or the test is no longer needed. A held write of the log that completes meanwhile does not end it.
    pub(crate) async fn run_write_outage_tests(self) {
        loop {
            sleep(self.0.options.probe_interval).await;
            let start_time = self.0.state.lock().bucket.last_store_time + GRACE_PERIOD;
            if self.0.runtime.now() < start_time || !self.needs_write_outage_test() {
                continue;
            }
            let mut keys = Vec::new();
            {
                let ticks = stream::repeat(()).then(|()| sleep(ATTEMPT_INTERVAL));
                let attempts = (ticks.take_while(|()| ready(self.needs_write_outage_test())))
                    .map(|()| self.write_test_object(self.add_test_key(&mut keys)));
                let mut results = pin!(attempts.buffer_unordered(MAX_ATTEMPTS_IN_FLIGHT));
                let mut failed_count = 0;
                let mut success_count = 0;
                while let Some(outcome) = results.next().await {
                    match outcome {
                        Outcome::Succeeded => success_count += 1,
                        Outcome::Failed | Outcome::Slow => failed_count += 1,
                    }
                    if success_count > MAX_SUCCESS_COUNT || !self.needs_write_outage_test() {
                        break;
                    }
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
