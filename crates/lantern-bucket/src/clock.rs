//! The present time, from the wall clock, the `Date` of the store's responses and the peers' clocks.
//!
//! Two clocks that differ cannot tell which is wrong, so the time is then a range. Timestamps and
//! deadlines take its end, and nothing expires before all clocks have passed them. Nodes can share
//! the store's wrong clock, so the store's time alone counts only if most nodes agree with it.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use lantern_runtime::Runtime;
use parking_lot::Mutex;

const DATE_RESOLUTION: Duration = Duration::from_secs(1);
/// A slower response bounds its sender's time too loosely to confirm a clock.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(1);
/// Clocks that differ by at most this much agree. Servers cache their `Date` for up to a second.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(2);
/// The store's time counts as changed once no response has agreed with the estimate for this long.
/// One of several servers with a wrong `Date` therefore has no effect.
const MIN_DISAGREEMENT_TIME: Duration = Duration::from_secs(5);
/// S3 rejects the requests of a host whose clock differs from its own by more.
const MAX_SIGNATURE_SKEW: Duration = Duration::from_secs(900);
/// The store may already reject a peer that is this far behind, since a signature has whole seconds
/// and ages in transit.
const MIN_REJECTED_LAG: Duration = MAX_SIGNATURE_SKEW.saturating_sub(Duration::from_secs(60));
/// A peer's time confirms or contradicts the store's clock for this long.
const MAX_PEER_SAMPLE_AGE: Duration = Duration::from_secs(10);
/// A peer that the store rejects is evicted and no longer probed, although its clock may be right.
/// If that clock is behind the store's, its last sample counts for this long.
const MAX_REJECTED_SAMPLE_AGE: Duration = Duration::from_secs(24 * 3600);

pub struct StoreClock {
    runtime: Runtime,
    state: Mutex<ClockState>,
}

#[derive(Default)]
struct ClockState {
    last_sample: Option<ClockSample>,
    /// How far the wall clock was ahead when the store's time last changed.
    store_lag: Duration,
    /// Whether the store's time comes from a `Date`, instead of a wall time that agreed with one.
    is_estimated: bool,
    /// The last sample of each peer, by its address, which a restart keeps.
    peer_samples: BTreeMap<String, PeerSample>,
    /// The first sample since which the clocks have differed by the same offset.
    skew_start: Option<ClockSample>,
    /// The first and the last sample of the last skew that a correction of the earlier clock ended.
    corrected_skew: Option<(ClockSample, ClockSample)>,
}

/// Simultaneous readings of three clocks.
#[derive(Clone, Copy)]
struct ClockSample {
    /// An estimate, which equals `wall_time` while that agrees with the store.
    store_time: Duration,
    wall_time: Duration,
    monotonic_time: Duration,
}

#[derive(Clone, Copy)]
struct PeerSample {
    wall_time: Duration,
    monotonic_time: Duration,
    /// The monotonic time of the first probe that the peer answered.
    first_probe_time: Duration,
    /// Whether the peer's clock agreed with the store's until it jumped, or most nodes have outvoted it.
    is_wrong: bool,
    /// Whether `wall_time` was over [`MIN_REJECTED_LAG`] behind the store's time, without `is_wrong`.
    is_rejected: bool,
}

impl PeerSample {
    fn is_recent(&self, monotonic_time: Duration) -> bool {
        monotonic_time <= self.monotonic_time + MAX_PEER_SAMPLE_AGE
    }

    fn is_valid_at(&self, ClockSample { store_time, monotonic_time, .. }: ClockSample) -> bool {
        self.is_recent(monotonic_time)
            || self.is_rejected
                && monotonic_time <= self.monotonic_time + MAX_REJECTED_SAMPLE_AGE
                && self.extrapolate_time(monotonic_time) + MIN_REJECTED_LAG < store_time
    }

    fn extrapolate_time(&self, monotonic_time: Duration) -> Duration {
        self.wall_time + monotonic_time.saturating_sub(self.monotonic_time)
    }
}

fn is_within_skew(left: Duration, right: Duration) -> bool {
    left.abs_diff(right) <= MAX_CLOCK_SKEW
}

impl ClockSample {
    fn get_min_time(&self) -> Duration {
        self.store_time.min(self.wall_time)
    }

    fn get_max_time(&self) -> Duration {
        self.store_time.max(self.wall_time)
    }
}

impl StoreClock {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, state: Mutex::default() }
    }

    /// Returns a range that contains the Unix time if the store's clock or those of most nodes
    /// are right. That is the wall clock's time until a response has had a `Date`.
    pub fn get_time_range(&self) -> RangeInclusive<Duration> {
        let state = self.state.lock();
        let sample = self.extrapolate_sample(state.last_sample);
        let ClockSample { store_time, wall_time, .. } = sample;
        let peer_times = state.iterate_peer_times(sample, true);
        let agreeing_times = peer_times.clone().filter(|time| is_within_skew(store_time, *time));
        let agreeing_count = agreeing_times.clone().count();
        let differing_count = peer_times.clone().count() - agreeing_count;
        let error = if state.is_estimated { DATE_RESOLUTION } else { Duration::ZERO };
        let (min_store_time, max_store_time) =
            (store_time.saturating_sub(error), store_time + error);
        // A jump ahead can be a correction after a pause, but a jump back from the store's time cannot.
        let has_wall_clock_jumped = wall_time < store_time && !state.is_estimated
            || wall_time > store_time + state.store_lag + MAX_SIGNATURE_SKEW;
        let is_skewed = !is_within_skew(store_time, wall_time) && !has_wall_clock_jumped;
        // Of two nodes, one whose clock agreed with the store until it jumped is the wrong one.
        let is_outvoted = differing_count == 0 && agreeing_count > usize::from(state.is_estimated);
        let is_peer_wrong =
            differing_count == 1 && state.peer_samples.values().any(|peer| peer.is_wrong);
        if !is_skewed && (differing_count <= agreeing_count || is_peer_wrong) {
            store_time..=store_time
        } else if let Some(time) = agreeing_times.max().filter(|_| is_outvoted) {
            let time = time.clamp(min_store_time, max_store_time);
            time..=time
        } else {
            // Nodes can share a wrong host or time source, so they never outvote the store.
            let times = peer_times.chain(is_skewed.then_some(wall_time));
            times.clone().fold(min_store_time, Ord::min)..=times.fold(max_store_time, Ord::max)
        }
    }

    /// Returns the earliest time of the store's clock, the wall clock and the peers' clocks.
    pub fn get_min_time(&self) -> Duration {
        let state = self.state.lock();
        let sample = self.extrapolate_sample(state.last_sample);
        let min_time = sample.get_min_time();
        let peer_times = state.iterate_peer_times(sample, false);
        peer_times.filter(|time| !is_within_skew(*time, min_time)).fold(min_time, Ord::min)
    }

    /// Returns the latest time of [`Self::get_time_range`] and of the nodes that the store accepts.
    pub fn get_max_time(&self) -> Duration {
        let range_end = *self.get_time_range().end();
        let state = self.state.lock();
        let sample = self.extrapolate_sample(state.last_sample);
        let later_times = range_end + MAX_CLOCK_SKEW..=sample.store_time + MAX_SIGNATURE_SKEW;
        let times = state.iterate_peer_times(sample, false).chain([sample.wall_time]);
        times.filter(|time| later_times.contains(time)).fold(range_end, Ord::max)
    }

    /// Returns the estimate of the store's Unix time.
    pub fn get_store_time(&self) -> Duration {
        self.extrapolate_sample(self.state.lock().last_sample).store_time
    }

    /// Returns whether a correction of the earlier clock has shown that the end of `range`, a past
    /// result of [`Self::get_time_range`], was the right time.
    pub fn is_range_end_confirmed(&self, range: RangeInclusive<Duration>) -> bool {
        self.state.lock().corrected_skew.is_some_and(|(first, last)| {
            let offset = first.store_time.abs_diff(first.wall_time);
            (first.get_max_time()..=last.get_max_time()).contains(range.end())
                && is_within_skew(*range.start() + offset, *range.end())
        })
    }

    /// Records the `date`, in whole seconds, of a response that has just arrived.
    pub fn record_date(&self, date: Duration, round_trip_time: Duration) {
        if round_trip_time > MAX_ROUND_TRIP_TIME {
            return;
        }
        let mut state = self.state.lock();
        let mut sample = self.extrapolate_sample(state.last_sample);
        let clamp_time =
            |time: Duration| time.clamp(date, date + DATE_RESOLUTION + round_trip_time);
        if clamp_time(sample.wall_time) == sample.wall_time {
            (sample.store_time, state.store_lag) = (sample.wall_time, Duration::ZERO);
            state.is_estimated = false;
        } else if !is_within_skew(clamp_time(sample.store_time), sample.store_time) {
            let min_time =
                state.last_sample.map(|last| last.monotonic_time + MIN_DISAGREEMENT_TIME);
            if Some(sample.monotonic_time) < min_time {
                return;
            }
            sample.store_time = date + (DATE_RESOLUTION + round_trip_time) / 2;
            state.store_lag = sample.wall_time.saturating_sub(sample.store_time);
            state.is_estimated = true;
        } else if !is_within_skew(sample.store_time, sample.wall_time) {
            sample.store_time = clamp_time(sample.store_time);
        }
        state.record_sample(sample);
    }

    /// Records the `wall_time` in a reply of the node at `address` that has just arrived.
    pub fn record_peer_time(&self, address: &str, wall_time: Duration, round_trip_time: Duration) {
        if round_trip_time > MAX_ROUND_TRIP_TIME {
            return;
        }
        let mut state = self.state.lock();
        let sample @ ClockSample { store_time, wall_time: local_time, monotonic_time } =
            self.extrapolate_sample(state.last_sample);
        let samples = &mut state.peer_samples;
        samples.retain(|_, peer| peer.is_valid_at(sample));
        let is_near =
            |peer: &PeerSample, time| is_within_skew(peer.extrapolate_time(monotonic_time), time);
        let last = samples.remove(address);
        let has_jumped =
            last.is_some_and(|last| is_near(&last, store_time) && !is_near(&last, wall_time));
        let agreeing_count = samples.values().filter(|peer| is_near(peer, store_time)).count();
        let is_outvoted =
            is_within_skew(local_time, store_time) && 2 * agreeing_count > samples.len();
        let is_wrong = !is_within_skew(wall_time, store_time)
            && (has_jumped || is_outvoted || last.is_some_and(|last| last.is_wrong));
        let is_rejected = !is_wrong && wall_time + MIN_REJECTED_LAG < store_time;
        let first_probe_time = last
            .map_or(monotonic_time.saturating_sub(round_trip_time), |last| last.first_probe_time);
        let peer =
            PeerSample { wall_time, monotonic_time, first_probe_time, is_wrong, is_rejected };
        samples.insert(address.to_owned(), peer);
    }

    fn extrapolate_sample(&self, last_sample: Option<ClockSample>) -> ClockSample {
        let (wall_time, monotonic_time) = (self.runtime.get_unix_time(), self.runtime.now());
        let store_time = last_sample.map_or(wall_time, |last| {
            let elapsed_time = monotonic_time.saturating_sub(last.monotonic_time);
            if is_within_skew(wall_time, last.wall_time + elapsed_time) {
                return (last.store_time + wall_time).saturating_sub(last.wall_time);
            }
            // The clock that has moved further is the one that has jumped.
            last.store_time + elapsed_time.min(wall_time.abs_diff(last.wall_time))
        });
        ClockSample { store_time, wall_time, monotonic_time }
    }
}

impl ClockState {
    /// Yields the time at `sample` of each peer, once a response has had a `Date`. Peers whose
    /// requests the store would reject count only if they are not known to be wrong.
    ///
    /// With `is_vote`, there must be two of those. A peer is then also omitted while it may be the
    /// restart of a recent one, that is until each of them has replied since its first probe.
    fn iterate_peer_times(
        &self,
        sample: ClockSample,
        is_vote: bool,
    ) -> impl Iterator<Item = Duration> + Clone {
        let ClockSample { store_time, monotonic_time, .. } = sample;
        let min_rejected_count = if is_vote { 2 } else { 1 };
        let recent_peers = self.peer_samples.values().filter(|peer| peer.is_recent(monotonic_time));
        let min_reply_time = recent_peers.map(|peer| peer.monotonic_time).min().filter(|_| is_vote);
        let accepted_times = store_time.saturating_sub(MAX_SIGNATURE_SKEW)
            ..=store_time + self.store_lag + MAX_SIGNATURE_SKEW;
        let times = self.peer_samples.values().filter_map(move |peer| {
            let time = peer.extrapolate_time(monotonic_time);
            let is_accepted = accepted_times.contains(&time);
            let is_valid = self.last_sample.is_some()
                && peer.is_valid_at(sample)
                && min_reply_time.is_none_or(|time| peer.first_probe_time <= time)
                && (is_accepted || !peer.is_wrong);
            is_valid.then_some((time, is_accepted))
        });
        let rejected_count = times.clone().filter(|(_, is_accepted)| !is_accepted).count();
        times.filter_map(move |(time, is_accepted)| {
            (is_accepted || rejected_count >= min_rejected_count).then_some(time)
        })
    }

    fn record_sample(&mut self, sample: ClockSample) {
        self.last_sample = Some(sample);
        let is_skewed = !is_within_skew(sample.store_time, sample.wall_time);
        if let Some(first) = self.skew_start {
            let elapsed_time = sample.monotonic_time.saturating_sub(first.monotonic_time);
            if is_within_skew(first.get_max_time() + elapsed_time, sample.get_max_time()) {
                if !is_skewed {
                    self.corrected_skew = Some((first, sample));
                } else if is_within_skew(first.get_min_time() + elapsed_time, sample.get_min_time())
                {
                    return;
                }
            }
        }
        self.skew_start = is_skewed.then_some(sample);
        if is_skewed {
            let offset_seconds = sample.wall_time.as_secs_f64() - sample.store_time.as_secs_f64();
            tracing::warn!(offset_seconds, "the wall clock differs from the store's Date header");
        }
    }
}

impl std::fmt::Debug for StoreClock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("StoreClock").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
