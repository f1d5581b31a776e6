//! Decides when a queue is too long to join.
//!
//! A burst and an overload look the same by length, and differ in duration. So any burst is
//! admitted, and a queue that persists is limited to what its tenant completes in a short time. By
//! Little's law that bounds the wait, without an estimate of the cost of a task or of the capacity.

use std::time::Duration;

/// A burst may last this many target delays: 1 s for the queries that were held during a takeover.
const MAX_BURST_DELAY_COUNT: u32 = 4;

/// Keeps the threads busy when one task takes longer than the target delay.
const MIN_QUEUE_LENGTH: f64 = 2.0;

/// The queue of one tenant for one resource.
pub struct Backlog {
    /// The wait of admitted work under overload.
    target_delay: Duration,
    waiting_count: usize,
    /// When `waiting_count` last rose from 0.
    start_time: Duration,
    /// Until this time, a queue that has emptied does not start a new burst.
    overload_end_time: Duration,
    /// Decays with the target delay as its time constant, from `completion_time`.
    completion_count: f64,
    completion_time: Duration,
}

impl Backlog {
    pub fn new(target_delay: Duration) -> Self {
        Self {
            target_delay,
            waiting_count: 0,
            start_time: Duration::ZERO,
            overload_end_time: Duration::ZERO,
            completion_count: 0.0,
            completion_time: Duration::ZERO,
        }
    }

    pub fn get_waiting_count(&self) -> usize {
        self.waiting_count
    }

    pub fn add_waiter(&mut self, now: Duration) {
        if self.waiting_count == 0 {
            self.start_time = now;
        }
        self.waiting_count += 1;
    }

    pub fn remove_waiter(&mut self) {
        self.waiting_count -= 1;
    }

    pub fn record_completion(&mut self, now: Duration) {
        (self.completion_count, self.completion_time) = (self.count_completions(now) + 1.0, now);
    }

    /// Returns whether another task may join the queue.
    pub fn admit_task(&mut self, now: Duration) -> bool {
        let burst_duration = MAX_BURST_DELAY_COUNT * self.target_delay;
        let is_burst = (self.overload_end_time..self.start_time + burst_duration).contains(&now);
        let is_admitted = is_burst || self.is_within_target(now);
        if !is_admitted {
            self.overload_end_time = now + burst_duration;
        }
        is_admitted
    }

    /// Returns whether the queued tasks will have started within the target delay.
    pub fn is_within_target(&self, now: Duration) -> bool {
        (self.waiting_count as f64) < self.count_completions(now).max(MIN_QUEUE_LENGTH)
    }

    fn count_completions(&self, now: Duration) -> f64 {
        let age = now.saturating_sub(self.completion_time);
        self.completion_count * (-age.div_duration_f64(self.target_delay)).exp()
    }
}
