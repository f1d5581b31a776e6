//! Bounds the present time by the wall clock, the `Date` of the store's responses and the clocks of
//! the other nodes.
//!
//! When clocks differ, no reading shows which of them is right. A majority does not show it either,
//! because nodes and the store can share a host or a time source. The present time is therefore the
//! range from the earliest clock to the latest one, which contains the true time if any one clock
//! is right. Timestamps and deadlines take the end of the range, and expiry takes its start.
//!
//! The two ends need different care, because only the end is stored.
//!
//! - A clock that is behind delays expiry only while it is wrong, and the cluster status reports
//!   it. So every clock counts for the start, however far behind it is.
//! - A timestamp in the year 2100 would prevent erasure long after the clock has been corrected. So
//!   a node's clock counts for the end only up to [`MAX_CLOCK_OFFSET`] after the store's. If no
//!   node's clock is that close to the store's, the store's may be the wrong one. The end then
//!   advances by the monotonic clock from its last safe value, and a node that has no such value
//!   refuses writes; see [`StoreClock::has_upper_bound`].
//!
//! All clocks can also jump ahead together, as they do on a single host. The monotonic clock does
//! not follow such a jump. So expiry never passes an earlier end of the range plus the monotonic
//! time since then. That limit lasts for [`MONOTONIC_LIMIT_HOURS`], because a correction, or a pause
//! of a virtual machine, gives the same readings as a wrong jump.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use lantern_runtime::Runtime;
use parking_lot::Mutex;

const DATE_RESOLUTION: Duration = Duration::from_secs(1);
/// Clocks that differ by at most this much agree. Servers cache their `Date` for up to a second.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(2);
/// This covers a wrong time zone and a date that is off by a day. It is also the longest time by
/// which one clock that is ahead can delay an erasure.
const MAX_CLOCK_OFFSET: Duration = Duration::from_hours(25);
/// S3 rejects a node whose clock is 15 minutes from its own. This leaves a margin below that.
const MIN_REJECTED_OFFSET: Duration = Duration::from_mins(10);
const MONOTONIC_LIMIT_HOURS: u64 = 24;
/// Readings age in ticks, which the store's responses cause at most once in this interval. A node
/// that resumes from a pause therefore keeps its peers' readings until it has probed them again.
const MIN_TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The clock of a node that has stopped counts for this many ticks.
const MAX_READING_TICK_COUNT: u32 = 10;

pub struct StoreClock {
    runtime: Runtime,
    state: Mutex<ClockState>,
}

#[derive(Default)]
struct ClockState {
    store_reading: Option<Reading>,
    /// The key is the peer's address, so a restarted peer replaces its earlier reading.
    peer_readings: BTreeMap<String, Reading>,
    /// For each recent hour of the monotonic clock, the end of the range that gives the lowest limit.
    hourly_limits: BTreeMap<u64, Reading>,
    next_tick_time: Duration,
    is_difference_logged: bool,
}

/// Simultaneous values of this node's two clocks.
#[derive(Clone, Copy)]
struct LocalTime {
    wall_time: Duration,
    monotonic_time: Duration,
}

/// Another clock showed a time from `min_time` to `max_time` at this node's `monotonic_time`.
#[derive(Clone, Copy)]
struct Reading {
    min_time: Duration,
    max_time: Duration,
    monotonic_time: Duration,
    tick_count: u32,
}

impl Reading {
    fn new(min_time: Duration, uncertainty: Duration, now: LocalTime) -> Self {
        let (max_time, monotonic_time) = (min_time + uncertainty, now.monotonic_time);
        Self { min_time, max_time, monotonic_time, tick_count: 0 }
    }

    /// Returns the earliest and the latest time that the clock shows at `now`.
    fn extrapolate_bounds(&self, now: LocalTime) -> [Duration; 2] {
        let elapsed_time = now.monotonic_time.saturating_sub(self.monotonic_time);
        [self.min_time + elapsed_time, self.max_time + elapsed_time]
    }

    /// Like [`Self::extrapolate_bounds`], but a clock that agrees with the wall clock has its time.
    fn compute_bounds(&self, now: LocalTime) -> [Duration; 2] {
        let [min_time, max_time] = self.extrapolate_bounds(now);
        let offset = now.wall_time.clamp(min_time, max_time).abs_diff(now.wall_time);
        if offset <= MAX_CLOCK_SKEW { [now.wall_time; 2] } else { [min_time, max_time] }
    }

    /// Narrows this reading by a `new` one of the same clock, or replaces it if they contradict.
    fn merge_reading(&mut self, new: Self, now: LocalTime) {
        let [min_time, max_time] = self.extrapolate_bounds(now);
        let (min_time, max_time) = (min_time.max(new.min_time), max_time.min(new.max_time));
        *self = if min_time <= max_time { Self { min_time, max_time, ..new } } else { new };
    }
}

fn compute_midpoint([min_time, max_time]: [Duration; 2]) -> Duration {
    (min_time + max_time) / 2
}

impl StoreClock {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, state: Mutex::default() }
    }

    /// Returns a range that contains the Unix time if the clock of the store or of any node is right.
    /// While all clocks agree, both ends are the wall clock's time.
    pub fn get_time_range(&self) -> RangeInclusive<Duration> {
        self.state.lock().compute_range(self.read_local_time())
    }

    /// Returns the start of [`Self::get_time_range`], or the monotonic limit if that is earlier.
    pub fn get_expiry_cutoff(&self) -> Duration {
        let (state, now) = (self.state.lock(), self.read_local_time());
        let limits = state.hourly_limits.values().map(|limit| limit.compute_bounds(now)[0]);
        limits.fold(*state.compute_range(now).start(), Ord::min)
    }

    /// Returns the estimate of the store's Unix time.
    pub fn get_store_time(&self) -> Duration {
        compute_midpoint(self.state.lock().compute_store_bounds(self.read_local_time()))
    }

    /// Returns by how much the estimate of the store's time differs from the wall clock.
    pub fn get_store_offset(&self) -> Duration {
        let now = self.read_local_time();
        compute_midpoint(self.state.lock().compute_store_bounds(now)).abs_diff(now.wall_time)
    }

    /// Returns whether the clock of any node is within [`MAX_CLOCK_OFFSET`] of the store's, or has
    /// recently been. Otherwise the end of [`Self::get_time_range`] may be too early to date a write.
    pub fn has_upper_bound(&self) -> bool {
        let state = self.state.lock();
        !state.hourly_limits.is_empty() || state.find_upper_bound(self.read_local_time()).is_some()
    }

    /// Returns the address of each node whose clock differs, and by how many milliseconds that is
    /// ahead of the store's. This node has `local_address`.
    pub fn list_offsets_ms(&self, local_address: &str) -> BTreeMap<String, i64> {
        let (state, now) = (self.state.lock(), self.read_local_time());
        let convert_to_ms = |bounds| compute_midpoint(bounds).as_millis() as i64;
        let store_time_ms = convert_to_ms(state.compute_store_bounds(now));
        let addresses =
            std::iter::once(local_address.to_owned()).chain(state.peer_readings.keys().cloned());
        let offsets_ms =
            state.iterate_node_bounds(now).map(|bounds| convert_to_ms(bounds) - store_time_ms);
        let min_offset_ms = MAX_CLOCK_SKEW.as_millis() as i64;
        addresses
            .zip(offsets_ms)
            .filter(|(_, offset_ms)| offset_ms.abs() >= min_offset_ms)
            .collect()
    }

    /// Records the `date`, in whole seconds, of a response that has just arrived.
    pub fn record_date(&self, date: Duration, round_trip_time: Duration) {
        let (mut state, now) = (self.state.lock(), self.read_local_time());
        let reading = Reading::new(date, DATE_RESOLUTION + round_trip_time, now);
        state.store_reading.get_or_insert(reading).merge_reading(reading, now);
        if now.monotonic_time >= state.next_tick_time {
            state.run_tick(now);
        }
    }

    /// Records the `wall_time` in a reply of the node at `address` that has just arrived.
    pub fn record_reply_time(&self, address: &str, wall_time: Duration, round_trip_time: Duration) {
        let (mut state, now) = (self.state.lock(), self.read_local_time());
        let reading = Reading::new(wall_time, round_trip_time, now);
        let entry = state.peer_readings.entry(address.to_owned());
        entry.or_insert(reading).merge_reading(reading, now);
    }

    /// Records the `wall_time` in a request of the node at `address`, if the store may reject that
    /// node for its clock. Its clock may be the right one, even if this node cannot reach it.
    /// A smaller offset is ignored, since the request may have been delayed.
    pub fn record_request_time(&self, address: &str, wall_time: Duration) {
        // After a backward jump, a server's cached `Date` can differ from the clock that checks signatures.
        let known_times = [self.get_store_time(), self.runtime.get_unix_time()];
        if known_times.iter().any(|time| time.abs_diff(wall_time) >= MIN_REJECTED_OFFSET) {
            self.record_reply_time(address, wall_time, Duration::ZERO);
        }
    }

    pub fn agrees_with_wall_clock(&self, time: Duration) -> bool {
        self.runtime.get_unix_time().abs_diff(time) <= MAX_CLOCK_SKEW
    }

    /// Returns whether the node at `address` has a recent reading that differs from the wall clock.
    pub fn has_peer_offset(&self, address: &str) -> bool {
        let (state, now) = (self.state.lock(), self.read_local_time());
        let reading = state.peer_readings.get(address);
        reading.is_some_and(|reading| reading.compute_bounds(now) != [now.wall_time; 2])
    }

    fn read_local_time(&self) -> LocalTime {
        LocalTime { wall_time: self.runtime.get_unix_time(), monotonic_time: self.runtime.now() }
    }
}

impl ClockState {
    /// The store has the wall clock's time until a response has had a `Date`.
    fn compute_store_bounds(&self, now: LocalTime) -> [Duration; 2] {
        self.store_reading.map_or([now.wall_time; 2], |reading| reading.compute_bounds(now))
    }

    /// Yields the bounds of this node's clock, and then those of each peer's.
    fn iterate_node_bounds(&self, now: LocalTime) -> impl Iterator<Item = [Duration; 2]> {
        let peer_bounds = self.peer_readings.values().map(move |peer| peer.compute_bounds(now));
        std::iter::once([now.wall_time; 2]).chain(peer_bounds)
    }

    fn find_upper_bound(&self, now: LocalTime) -> Option<Duration> {
        let [_, store_time] = self.compute_store_bounds(now);
        let times = self.iterate_node_bounds(now).map(|[_, max_time]| max_time);
        let max_time = times.filter(|time| time.abs_diff(store_time) <= MAX_CLOCK_OFFSET).max()?;
        Some(max_time.max(store_time))
    }

    fn compute_range(&self, now: LocalTime) -> RangeInclusive<Duration> {
        let times = self.iterate_node_bounds(now).map(|[min_time, _]| min_time);
        let start = times.fold(self.compute_store_bounds(now)[0], Ord::min);
        let find_last_limit =
            || Some(self.hourly_limits.last_key_value()?.1.compute_bounds(now)[1]);
        start..=self.find_upper_bound(now).or_else(find_last_limit).unwrap_or(start).max(start)
    }

    /// Removes old readings and limits, and records the present limit.
    fn run_tick(&mut self, now: LocalTime) {
        self.next_tick_time = now.monotonic_time + MIN_TICK_INTERVAL;
        self.peer_readings.retain(|_, reading| {
            reading.tick_count += 1;
            reading.tick_count <= MAX_READING_TICK_COUNT
        });
        let hour = now.monotonic_time.as_secs() / 3600;
        self.hourly_limits.retain(|limit_hour, _| hour <= limit_hour + MONOTONIC_LIMIT_HOURS);
        if let Some(max_time) = self.find_upper_bound(now) {
            let new_limit = Reading::new(max_time, Duration::ZERO, now);
            let limit = self.hourly_limits.entry(hour).or_insert(new_limit);
            if max_time < limit.extrapolate_bounds(now)[0] {
                *limit = new_limit;
            }
        }
        let (start, end) = self.compute_range(now).into_inner();
        let has_difference = start < end || self.compute_store_bounds(now) != [now.wall_time; 2];
        if has_difference && !self.is_difference_logged {
            tracing::warn!("the clocks of the nodes and the store differ; see `lantern status`");
        }
        self.is_difference_logged = has_difference;
    }
}

impl std::fmt::Debug for StoreClock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("StoreClock").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
