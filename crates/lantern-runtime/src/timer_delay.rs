//! Detects that this process lacks CPU time, from the delay of one of its own timers.
//!
//! A pause, a contended host and saturated I/O threads all delay timers. They also delay every transfer
//! and every reply, which must not be taken for a slow link or a dead node. So the link estimate, the
//! failure detector and the planner all read this one signal.

use std::time::Duration;

use parking_lot::Mutex;

use crate::{Backend, Runtime};

/// The interval of the timer. A delay of a whole interval is starvation: a timer is about 1 ms late on
/// idle I/O threads, and 11 to 64 ms late on saturated ones.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// A process counts as starved for this long after a late timer, since contention comes in bursts.
const STARVATION_RETENTION: Duration = Duration::from_secs(20);

/// All real runtimes of a process share its cores, and so this history.
static REAL_TIMER_HISTORY: Mutex<TimerHistory> = Mutex::new(TimerHistory::new());

pub(crate) struct TimerHistory {
    /// When the pending timer is due.
    due_time: Option<Duration>,
    /// The sum of the delays of the late timers that have fired.
    starved_time: Duration,
    starvation_end_time: Duration,
    longest_delay: Duration,
    /// From this time, a shorter delay replaces `longest_delay`.
    longest_delay_expiry: Duration,
}

impl TimerHistory {
    pub(crate) const fn new() -> Self {
        Self {
            due_time: None,
            starved_time: Duration::ZERO,
            starvation_end_time: Duration::ZERO,
            longest_delay: Duration::ZERO,
            longest_delay_expiry: Duration::ZERO,
        }
    }

    /// Returns the delay of the pending timer if it is late. After a pause, any task may run before it.
    fn find_pending_delay(&self, now: Duration) -> Option<Duration> {
        Some(now.saturating_sub(self.due_time?)).filter(|delay| *delay >= SAMPLE_INTERVAL)
    }
}

/// Ends the pending timer of a [`TimerHistory`] when it fires or is cancelled.
struct PendingTimer<'a>(&'a Runtime);

impl Drop for PendingTimer<'_> {
    fn drop(&mut self) {
        self.0.access_timer_history(|history, now| {
            if let Some(delay) = history.find_pending_delay(now) {
                history.starved_time += delay;
                history.starvation_end_time = now + STARVATION_RETENTION;
                if delay >= history.longest_delay || now >= history.longest_delay_expiry {
                    history.longest_delay = delay;
                    history.longest_delay_expiry = history.starvation_end_time;
                }
            }
            history.due_time = None;
        });
    }
}

impl Runtime {
    /// Sleeps for 50 ms, and returns by how much the timer was late. One task on
    /// [`Pool::Io`](crate::Pool::Io) must call this in a loop, or the process never counts as starved.
    pub async fn sample_timer_delay(&self) -> Duration {
        let due_time = self.now() + SAMPLE_INTERVAL;
        self.access_timer_history(|history, _| history.due_time = Some(due_time));
        let _timer = PendingTimer(self);
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        self.now().saturating_sub(due_time)
    }

    /// Returns whether a timer has been late by 50 ms or more in the last 20 s.
    pub fn is_starved(&self) -> bool {
        self.find_longest_timer_delay().is_some()
    }

    /// Returns the longest recent delay of a timer, if this process [is starved](Self::is_starved).
    pub fn find_longest_timer_delay(&self) -> Option<Duration> {
        self.access_timer_history(|history, now| {
            let past_delay = (now < history.starvation_end_time).then_some(history.longest_delay);
            past_delay.max(history.find_pending_delay(now))
        })
    }

    /// Returns the sum of the delays of all late timers. Its increase during an operation is a lower
    /// bound of the time in which that operation could not run.
    pub fn get_starved_time(&self) -> Duration {
        self.access_timer_history(|history, now| {
            history.starved_time + history.find_pending_delay(now).unwrap_or_default()
        })
    }

    fn access_timer_history<T>(&self, access: impl FnOnce(&mut TimerHistory, Duration) -> T) -> T {
        let now = self.now();
        match &self.0 {
            Backend::Real(_) => access(&mut REAL_TIMER_HISTORY.lock(), now),
            Backend::Simulated(process) => {
                process.access_timer_history(|history| access(history, now))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::SimulatedProcess;

    #[lantern_virtual_time::test]
    async fn pause_counts_before_the_timer_fires_and_until_the_retention_ends() {
        let process = SimulatedProcess::new(1);
        let runtime = process.get_runtime();
        let sampler = runtime.clone();
        runtime.spawn(async move {
            loop {
                sampler.sample_timer_delay().await;
            }
        });
        sleep(Duration::from_millis(1025)).await;
        assert!(!runtime.is_starved());

        process.pause();
        sleep(Duration::from_millis(2025)).await;
        assert!(runtime.is_starved());
        assert_eq!(runtime.get_starved_time(), Duration::from_secs(2));

        process.resume();
        sleep(STARVATION_RETENTION - SAMPLE_INTERVAL).await;
        assert_eq!(runtime.find_longest_timer_delay(), Some(Duration::from_secs(2)));
        sleep(2 * SAMPLE_INTERVAL).await;
        assert!(!runtime.is_starved());
        assert_eq!(runtime.get_starved_time(), Duration::from_secs(2));
    }
}
