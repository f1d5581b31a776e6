//! The schedule of retries for background work.

use std::time::Duration;

/// The first attempt on an orphaned stream or an unavailable tenant leaves the bucket to the
/// takeovers for this long. The delay doubles after each failed attempt, up to the maximum.
const FIRST_ATTEMPT_DELAY: Duration = Duration::from_secs(4);
const MAX_ATTEMPT_DELAY: Duration = Duration::from_secs(60);

/// When to try again, with exponential backoff.
#[derive(Clone, Copy)]
pub(crate) struct Backoff {
    due_time: Duration,
    delay: Duration,
}

impl Backoff {
    pub fn new(now: Duration) -> Self {
        Self { due_time: now + FIRST_ATTEMPT_DELAY, delay: FIRST_ATTEMPT_DELAY }
    }

    /// Returns whether an attempt is due, and if so schedules the next one.
    pub fn start_attempt(&mut self, now: Duration) -> bool {
        let is_due = now >= self.due_time;
        if is_due {
            self.due_time = now + self.delay;
            self.delay = (self.delay * 2).min(MAX_ATTEMPT_DELAY);
        }
        is_due
    }
}
