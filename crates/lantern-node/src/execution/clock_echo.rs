//! Checks the read lease on the client's clock, in case this node's clock has stopped.
//!
//! A client sends a request at its time `S`, and gets a `sample` of this node's clock, which was
//! therefore read after `S`. A proof that this node's clock dates at `P > sample` was issued after
//! `S + (P - sample)`; if the clock stopped in between, it was later still. So the lease of that
//! proof covers a request sent at `S + elapsed` if `sample + elapsed < P + READ_LEASE`.

use std::time::Duration;

use lantern_api::{ClockEcho, ClockSample};
use lantern_log::READ_LEASE;

/// An estimate that is ahead by this much shortens the lease as much, so it gets a new sample.
const MAX_ESTIMATE_ERROR: Duration = Duration::from_millis(100);

/// An estimate that is behind usually shows a delayed request. Only an older sample can have drifted.
const MIN_DRIFT_TIME: Duration = Duration::from_secs(60);

pub(crate) struct ClockCheck {
    /// The read needs a barrier unless a proof was issued after this time.
    pub min_proof_time: Duration,
    pub reply: ClockSample,
}

pub(crate) fn check_clock(echoes: &[ClockEcho], node_id: u64, now: Duration) -> ClockCheck {
    let new_sample = ClockSample { node_id, sample_ms: Some(now.as_millis() as u64) };
    let Some(echo) = echoes.iter().find(|echo| echo.node_id == node_id) else {
        return ClockCheck { min_proof_time: Duration::MAX, reply: new_sample };
    };
    let [sample, elapsed] = [echo.sample_ms, echo.elapsed_ms].map(Duration::from_millis);
    let estimate = sample + elapsed;
    let is_outdated = estimate > now + MAX_ESTIMATE_ERROR
        || (estimate + MAX_ESTIMATE_ERROR < now && elapsed > MIN_DRIFT_TIME);
    ClockCheck {
        // A proof in the millisecond of the sample counts. A successor waits 80 ms beyond the lease.
        min_proof_time: (sample.saturating_sub(Duration::from_nanos(1)))
            .max(estimate.saturating_sub(READ_LEASE)),
        reply: if is_outdated { new_sample } else { ClockSample { node_id, sample_ms: None } },
    }
}
