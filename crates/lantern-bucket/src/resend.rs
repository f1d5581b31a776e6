//! Prompt resends of the oldest segments, which all later commits wait for.
//!
//! A segment that the store has received and not answered is no sign of a full link. It is therefore
//! resent after a short interval, also if the link counts as stalled. A proxy can hide a full link, so
//! the resends draw on a [`ResendBudget`] that only fast responses refill.

use std::time::Duration;

use crate::{
    AttemptMonitor, Permit, RequestKind,
    congestion::{MAX_IDLE_TIMEOUT, compute_processing_time},
};

/// If 70% of all writes hang, the 16 attempts of 4 s all fail with a probability of 0.3%.
const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(250);

/// Each fast response pays for this many resends, which is enough while 80% of all writes hang.
const RESENDS_PER_FAST_RESPONSE: u32 = 4;

/// The most resends that are saved up. Only a stream's first unconfirmed slot may use the last half.
const MAX_SAVED_RESEND_COUNT: u32 = 16;

/// Without saved resends, first unconfirmed slots are resent at this rate, and at least at this interval.
const MIN_RESEND_BYTES_PER_SECOND: f64 = 8e3;
const MAX_UNPAID_INTERVAL: Duration = Duration::from_secs(8);

/// The limit on the prompt resends of the whole process.
#[derive(Default)]
pub(crate) struct ResendBudget {
    saved_count: u32,
    /// No resend beyond `saved_count` starts before this time.
    next_unpaid_time: Duration,
}

impl ResendBudget {
    /// Records the response to an upload that was idle for `idle_time`.
    pub(crate) fn record_response(&mut self, idle_time: Duration) {
        if idle_time < MIN_RESEND_INTERVAL {
            self.saved_count =
                MAX_SAVED_RESEND_COUNT.min(self.saved_count + RESENDS_PER_FAST_RESPONSE);
        }
    }

    fn try_spend(&mut self, size: u64, is_oldest_slot: bool, now: Duration) -> bool {
        if self.saved_count > if is_oldest_slot { 0 } else { MAX_SAVED_RESEND_COUNT / 2 } {
            self.saved_count -= 1;
        } else if is_oldest_slot && now >= self.next_unpaid_time {
            let interval = Duration::from_secs_f64(size as f64 / MIN_RESEND_BYTES_PER_SECOND);
            self.next_unpaid_time = now + interval.min(MAX_UNPAID_INTERVAL);
        } else {
            return false;
        }
        true
    }
}

impl AttemptMonitor {
    /// Returns for how long this upload of a segment may be idle before a prompt resend. One that has not
    /// been delivered may only wait for the link.
    pub fn get_resend_interval(&self) -> Duration {
        if !self.progress.get_state().is_awaiting_response {
            return MAX_IDLE_TIMEOUT + self.get_max_queueing_time();
        }
        let (size, mut scheduler) = (self.grant.size, self.bucket.0.scheduler.lock());
        let window = &scheduler.get_budget(RequestKind::Put).window;
        window.get_max_usual_idle_time().clamp(MIN_RESEND_INTERVAL, MAX_IDLE_TIMEOUT)
            + compute_processing_time(size)
            + window.estimate_buffering_time(size)
    }

    /// Returns a permit for the prompt resend of this upload, if the budget has one.
    pub fn try_acquire_resend_permit(&self, is_oldest_slot: bool) -> Option<Permit> {
        // A resend during an outage takes no more from the link than this attempt has.
        let moved_bytes = self.progress.get_state().moved_bytes;
        let (now, mut scheduler) = (self.bucket.0.runtime.now(), self.bucket.0.scheduler.lock());
        let budget = scheduler.get_budget(RequestKind::Put);
        (budget.resends.try_spend(moved_bytes, is_oldest_slot, now))
            .then(|| self.bucket.create_permit(budget.admit(self.grant.demand, now)))
    }
}
