//! The schedule of the fault `contended`: starved hosts, pausing shards of the bucket, and a crash.
//!
//! The schedule is a pure function of its parameters, and all times count from the fault's start.
//! So the tests in virtual time and `lantern bench` apply the same fault, and separate machines
//! can each apply their own part of it without communicating.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use lantern_bucket::simulated::ShardSet;
use lantern_runtime::{Pauses, Starvation};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

/// The shares of the hosts that are severely starved, and of the shards that pause, at size 1.
const STARVED_HOST_SHARE: f64 = 1.0 / 3.0;
const PAUSING_SHARD_SHARE: f64 = 1.0 / 4.0;

const SHARD_PAUSES: Pauses = Pauses {
    min_duration: Duration::from_secs(2),
    max_duration: Duration::from_secs(6),
    mean_interval: Duration::from_secs(25),
};

/// The parameters of one `contended` fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Contention {
    pub seed: u64,
    pub host_count: usize,
    /// Multiplies the numbers of severely starved hosts and of pausing shards. At most [`Self::MAX_SIZE`].
    pub size: f64,
    pub duration: Duration,
}

/// The part of the schedule that one host applies to its node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HostSchedule {
    pub starvation: Starvation,
    /// The argument of [`Starvation::draw_periods`].
    pub seed: u64,
}

/// From `time` until the next change, exactly `stalled_shards` are stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardChange {
    pub time: Duration,
    pub stalled_shards: ShardSet,
}

/// A host or a shard that the fault affects most.
struct Target {
    index: usize,
    seed: u64,
}

impl Contention {
    pub const DEFAULT_DURATION: Duration = Duration::from_secs(120);

    /// The size at which every host is severely starved.
    pub const MAX_SIZE: f64 = 1.0 / STARVED_HOST_SHARE;

    /// Returns the fault at size 1 and with the default duration.
    pub fn new(host_count: usize, seed: u64) -> Self {
        Self { seed, host_count, size: 1.0, duration: Self::DEFAULT_DURATION }
    }

    /// Returns the starvation of the host `host_index`, which lasts for the whole duration.
    pub fn get_host_schedule(&self, host_index: usize) -> HostSchedule {
        let hosts = shuffle_targets(self.host_count, self.seed);
        let rank = hosts.iter().position(|host| host.index == host_index).unwrap_or_else(|| {
            panic!("host_index is {host_index}, but host_count is {}", self.host_count)
        });
        let is_severe = rank < self.count_targets(self.host_count, STARVED_HOST_SHARE);
        let starvation = if is_severe { Starvation::SEVERE } else { Starvation::MILD };
        HostSchedule { starvation, seed: hosts[rank].seed }
    }

    /// Returns the changes in ascending order. The last one resumes all shards, at the latest when
    /// the fault ends.
    pub fn list_shard_changes(&self) -> Vec<ShardChange> {
        struct ShardPause {
            shard_index: usize,
            period: Range<Duration>,
        }
        let mut shards = shuffle_targets(ShardSet::SHARD_COUNT, !self.seed);
        shards.truncate(self.count_targets(ShardSet::SHARD_COUNT, PAUSING_SHARD_SHARE));
        let pauses = Vec::from_iter(shards.iter().flat_map(|shard| {
            let periods = self.limit_periods(SHARD_PAUSES.draw_periods(shard.seed));
            periods.map(|period| ShardPause { shard_index: shard.index, period })
        }));
        let times = pauses.iter().flat_map(|pause| [pause.period.start, pause.period.end]);
        let create_change = |time| {
            let current_pauses = pauses.iter().filter(|pause| pause.period.contains(&time));
            let stalled_shards = current_pauses.map(|pause| pause.shard_index).collect();
            ShardChange { time, stalled_shards }
        };
        BTreeSet::from_iter(times).into_iter().map(create_change).collect()
    }

    /// Returns the period in which the largest tenant's owner is down: the fault's second quarter.
    pub fn get_crash_period(&self) -> Range<Duration> {
        self.duration / 4..self.duration / 2
    }

    /// Cuts the ascending `periods` off at the end of the fault.
    pub fn limit_periods<I: Iterator<Item = Range<Duration>>>(
        &self,
        periods: I,
    ) -> impl Iterator<Item = Range<Duration>> + use<I> {
        let duration = self.duration;
        (periods.take_while(move |period| period.start < duration))
            .map(move |period| period.start..period.end.min(duration))
    }

    fn count_targets(&self, total_count: usize, share: f64) -> usize {
        let (size, max_size) = (self.size, Self::MAX_SIZE);
        assert!((0.0..=max_size).contains(&size), "size is {size}, but must be in 0..={max_size}");
        (total_count as f64 * share * size).round() as usize
    }
}

/// A larger fault takes a longer prefix of the result, so it contains each smaller one.
fn shuffle_targets(count: usize, seed: u64) -> Vec<Target> {
    let mut generator = SmallRng::seed_from_u64(seed);
    let mut targets =
        Vec::from_iter((0..count).map(|index| Target { index, seed: generator.random() }));
    targets.shuffle(&mut generator);
    targets
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_severe_hosts(contention: Contention) -> BTreeSet<usize> {
        let is_severe =
            |index: &usize| contention.get_host_schedule(*index).starvation == Starvation::SEVERE;
        (0..contention.host_count).filter(is_severe).collect()
    }

    fn list_pausing_shards(contention: Contention) -> BTreeSet<usize> {
        let changes = contention.list_shard_changes();
        changes.iter().flat_map(|change| change.stalled_shards.iterate_indexes()).collect()
    }

    #[test]
    fn default_fault_affects_five_of_fifteen_hosts_and_five_of_twenty_shards() {
        for seed in 0..20 {
            let contention = Contention::new(15, seed);
            assert_eq!(list_severe_hosts(contention).len(), 5);
            assert_eq!(list_pausing_shards(contention).len(), 5);
            let last_change = contention.list_shard_changes().pop().unwrap();
            assert!(last_change.time <= contention.duration, "{last_change:?}");
            assert_eq!(last_change.stalled_shards, ShardSet::EMPTY);
        }
        let expected_period = Duration::from_secs(30)..Duration::from_secs(60);
        assert_eq!(Contention::new(15, 0).get_crash_period(), expected_period);
    }

    #[test]
    fn larger_fault_contains_each_smaller_one() {
        let create_fault = |size| Contention { size, ..Contention::new(15, 7) };
        assert!(list_severe_hosts(create_fault(0.0)).is_empty());
        assert!(create_fault(0.0).list_shard_changes().is_empty());
        let (small, large) = (create_fault(1.0), create_fault(2.0));
        assert!(list_severe_hosts(small).is_subset(&list_severe_hosts(large)));
        assert!(list_pausing_shards(small).is_subset(&list_pausing_shards(large)));
        assert_eq!(list_severe_hosts(create_fault(Contention::MAX_SIZE)).len(), 15);
    }
}
