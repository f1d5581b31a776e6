//! The wall clock of this process, corrected by the `Date` header of the store's responses.

use std::time::Duration;

use lantern_runtime::Runtime;
use parking_lot::Mutex;

const DATE_RESOLUTION: Duration = Duration::from_secs(1);
/// A slower response bounds the store's time too loosely to confirm the wall clock.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(1);
/// Clocks that differ by at most this much agree. Servers cache their `Date` for up to a second.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(2);
/// The store's time counts as changed once no response has agreed with the estimate for this long.
/// One of several servers with a wrong `Date` therefore has no effect.
const MIN_DISAGREEMENT_TIME: Duration = Duration::from_secs(5);

/// An estimate of the store's Unix time. It equals the wall clock while that agrees with the store.
pub struct StoreClock {
    runtime: Runtime,
    last_sample: Mutex<Option<ClockSample>>,
}

/// Simultaneous readings of three clocks.
#[derive(Clone, Copy)]
struct ClockSample {
    store_time: Duration,
    wall_time: Duration,
    monotonic_time: Duration,
}

impl StoreClock {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, last_sample: Mutex::default() }
    }

    /// Returns the wall clock's time until a response has had a `Date`.
    pub fn get_unix_time(&self) -> Duration {
        let last_sample = *self.last_sample.lock();
        self.extrapolate_sample(last_sample).store_time
    }

    /// Records the `date`, in whole seconds, of a response that has just arrived.
    pub fn record_date(&self, date: Duration, round_trip_time: Duration) {
        if round_trip_time > MAX_ROUND_TRIP_TIME {
            return;
        }
        let mut last_sample = self.last_sample.lock();
        let mut sample = self.extrapolate_sample(*last_sample);
        let clamp_time =
            |time: Duration| time.clamp(date, date + DATE_RESOLUTION + round_trip_time);
        if clamp_time(sample.wall_time) == sample.wall_time {
            sample.store_time = sample.wall_time;
        } else if clamp_time(sample.store_time).abs_diff(sample.store_time) > MAX_CLOCK_SKEW {
            let min_time = last_sample.map(|last| last.monotonic_time + MIN_DISAGREEMENT_TIME);
            if Some(sample.monotonic_time) < min_time {
                return;
            }
            sample.store_time = date + (DATE_RESOLUTION + round_trip_time) / 2;
            let offset_seconds = sample.wall_time.as_secs_f64() - sample.store_time.as_secs_f64();
            tracing::warn!(offset_seconds, "the wall clock differs from the store's Date header");
        }
        *last_sample = Some(sample);
    }

    fn extrapolate_sample(&self, last_sample: Option<ClockSample>) -> ClockSample {
        let (wall_time, monotonic_time) = (self.runtime.get_unix_time(), self.runtime.now());
        let store_time = last_sample.map_or(wall_time, |last| {
            let elapsed_time = monotonic_time.saturating_sub(last.monotonic_time);
            if wall_time.abs_diff(last.wall_time + elapsed_time) <= MAX_CLOCK_SKEW {
                return (last.store_time + wall_time).saturating_sub(last.wall_time);
            }
            // The clock that has moved further is the one that has jumped.
            last.store_time + elapsed_time.min(wall_time.abs_diff(last.wall_time))
        });
        ClockSample { store_time, wall_time, monotonic_time }
    }
}

impl std::fmt::Debug for StoreClock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("StoreClock").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
