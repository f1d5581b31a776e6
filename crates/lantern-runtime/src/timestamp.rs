//! A moment on both clocks of a process.

use std::time::Duration;

/// The monotonic and the wall clock at one moment. A hypervisor may stop the monotonic clock during a
/// pause and correct only the wall clock afterwards, so an upper bound of an age needs both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp {
    /// A value of [`Runtime::now`](crate::Runtime::now).
    pub monotonic_time: Duration,
    /// A value of [`Runtime::get_unix_time`](crate::Runtime::get_unix_time).
    pub unix_time: Duration,
}

impl Timestamp {
    /// Returns the time since `earlier` on the clock that has advanced more.
    pub fn measure_time_since(self, earlier: Self) -> Duration {
        (self.monotonic_time.saturating_sub(earlier.monotonic_time))
            .max(self.unix_time.saturating_sub(earlier.unix_time))
    }

    /// Returns the time until the first clock reaches `deadline`, which is zero if one has.
    pub fn measure_time_until(self, deadline: Self) -> Duration {
        (deadline.monotonic_time.saturating_sub(self.monotonic_time))
            .min(deadline.unix_time.saturating_sub(self.unix_time))
    }

    pub fn add_duration(self, duration: Duration) -> Self {
        Self {
            monotonic_time: self.monotonic_time + duration,
            unix_time: self.unix_time + duration,
        }
    }

    pub fn subtract_duration(self, duration: Duration) -> Self {
        Self {
            monotonic_time: self.monotonic_time.saturating_sub(duration),
            unix_time: self.unix_time.saturating_sub(duration),
        }
    }
}
