//! Judges from single attempts whether the bucket works for a node.
//!
//! A store that fails a random share of all requests stalls some node sooner or later, and retries hide
//! that share from a lucky one. So a **trial** counts attempts without retries, and enough of them that
//! it cannot pass by chance.

use std::{collections::VecDeque, time::Duration};

/// A small request that takes longer is slow.
pub const MAX_HEALTHY_LATENCY: Duration = Duration::from_millis(500);

/// A trial needs the first number of attempts, and judges the latest ones up to the second.
pub const MIN_ATTEMPT_COUNT: usize = 30;
const MAX_ATTEMPT_COUNT: usize = 40;

/// The limits among the latest attempts. A store that delays 1% of its requests and refuses 13%
/// exceeds them in one trial in 100. One that delays 30% or refuses 60% passes 1 in 5,000 or fewer.
const MAX_SLOW_COUNT: usize = 2;
const MAX_FAILED_COUNT: usize = 12;

/// After trouble, a trial makes no attempt for this long, so that it adds little to a brown-out.
pub const TROUBLE_PAUSE: Duration = MAX_HEALTHY_LATENCY.saturating_mul(3);

/// A witness reports timely writes while this many have succeeded within this time, which outlasts the
/// pause after a failed trial.
const MIN_TIMELY_WRITE_COUNT: usize = 4;
pub const TIMELY_WRITE_WINDOW: Duration = MAX_HEALTHY_LATENCY.saturating_mul(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Succeeded,
    Failed,
    Slow,
}

/// The attempts in one direction since the last trouble.
#[derive(Default)]
pub struct Trial {
    outcomes: VecDeque<Outcome>,
    last_trouble_time: Duration,
}

impl Trial {
    pub fn record_trouble(&mut self, now: Duration) {
        self.clear_outcomes();
        self.last_trouble_time = now;
    }

    pub fn clear_outcomes(&mut self) {
        self.outcomes.clear();
    }

    /// Returns whether the latest attempts are within the limits. Otherwise it records trouble.
    pub fn record_outcome(&mut self, outcome: Outcome, now: Duration) -> bool {
        self.outcomes.truncate(MAX_ATTEMPT_COUNT - 1);
        self.outcomes.push_front(outcome);
        let count_outcomes = |kind| self.outcomes.iter().filter(|other| **other == kind).count();
        let is_within_limits = count_outcomes(Outcome::Slow) <= MAX_SLOW_COUNT
            && count_outcomes(Outcome::Failed) <= MAX_FAILED_COUNT;
        if !is_within_limits {
            self.record_trouble(now);
        }
        is_within_limits
    }

    pub fn is_paused(&self, now: Duration) -> bool {
        now < self.last_trouble_time + TROUBLE_PAUSE
    }

    pub fn count_attempts(&self) -> usize {
        self.outcomes.len()
    }

    pub fn has_passed(&self) -> bool {
        self.count_attempts() >= MIN_ATTEMPT_COUNT
    }

    /// Returns the time since the last trouble, or zero while there are too few attempts.
    pub fn measure_uptime(&self, now: Duration) -> Duration {
        if self.has_passed() { now.saturating_sub(self.last_trouble_time) } else { Duration::ZERO }
    }
}

/// The end times of the latest successful attempts of the write trial, newest first.
#[derive(Default)]
pub struct TimelyWrites(VecDeque<Duration>);

impl TimelyWrites {
    pub fn record_success(&mut self, now: Duration) {
        self.0.truncate(MIN_TIMELY_WRITE_COUNT - 1);
        self.0.push_front(now);
    }

    pub fn has_recent_successes(&self, now: Duration) -> bool {
        self.0.get(MIN_TIMELY_WRITE_COUNT - 1).is_some_and(|time| now < *time + TIMELY_WRITE_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn third_slow_attempt_ends_the_uptime_and_pauses_the_trial() {
        let (mut trial, now) = (Trial::default(), Duration::from_secs(60));
        for index in 0..MIN_ATTEMPT_COUNT {
            assert_eq!(trial.measure_uptime(now), Duration::ZERO);
            let outcome = if index < MAX_SLOW_COUNT { Outcome::Slow } else { Outcome::Succeeded };
            assert!(trial.record_outcome(outcome, now));
        }
        assert_eq!(trial.measure_uptime(now), now);
        assert!(!trial.record_outcome(Outcome::Slow, now));
        assert_eq!(trial.measure_uptime(now), Duration::ZERO);
        assert!(trial.is_paused(now) && !trial.is_paused(now + TROUBLE_PAUSE));
    }
}
