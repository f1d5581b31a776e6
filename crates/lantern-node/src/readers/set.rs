//! The readers of one open tenant, and the choice of the node that executes a query.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_cluster::NodeId;

use super::link::ReaderLink;

/// A query that a reader has not answered within this many mean latencies also runs elsewhere.
const HEDGE_LATENCY_FACTOR: u32 = 4;

/// Longer than the three bucket reads of a cold query.
pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// The mean latency covers about this many queries.
const LATENCY_SAMPLE_COUNT: u32 = 16;

#[derive(Clone, PartialEq)]
pub(super) enum Target {
    Owner,
    Reader(Arc<ReaderLink>),
}

#[derive(Default)]
pub(super) struct ReaderSet {
    links: BTreeMap<NodeId, Arc<ReaderLink>>,
    mean_latency: Duration,
    /// Rotates the choice among equally loaded readers.
    choice_count: usize,
    /// Whether the owner's cache is cold, so that it gets only the queries that no reader takes.
    pub is_owner_cold: bool,
}

impl ReaderSet {
    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    /// Calls `start_link` unless `reader` has a link.
    pub fn add_link(&mut self, reader: NodeId, start_link: impl FnOnce() -> Arc<ReaderLink>) {
        self.links.entry(reader).or_insert_with(start_link);
    }

    pub fn remove_link(&mut self, reader: NodeId) {
        self.links.remove(&reader);
    }

    pub fn is_serving(&self, reader: NodeId, now: Duration) -> bool {
        self.links.get(&reader).is_some_and(|link| link.is_serving(now))
    }

    pub fn get_max_lag_record_count(&self) -> u64 {
        self.links.values().map(|link| link.get_lag_record_count()).max().unwrap_or(0)
    }

    /// Returns the least loaded node that is available and not in `excluded`. The owner wins a
    /// tie only if it is idle.
    pub fn choose_target(
        &mut self,
        owner_load: usize,
        excluded: &[Target],
        is_hedge: bool,
        now: Duration,
    ) -> Option<Target> {
        self.choice_count = self.choice_count.wrapping_add(1);
        let readers = self.links.values().filter_map(|link| {
            Some((link.find_load(is_hedge, now)?, Target::Reader(link.clone())))
        });
        let mut readers: Vec<_> = readers.collect();
        let offset = self.choice_count.checked_rem(readers.len()).unwrap_or(0);
        readers.rotate_left(offset);
        let owner_load = if self.is_owner_cold { usize::MAX } else { owner_load };
        (readers.into_iter().chain([(owner_load, Target::Owner)]))
            .filter(|(_, target)| !excluded.contains(target))
            .min_by_key(|(load, target)| (*load, *load == 0 && *target != Target::Owner))
            .map(|(_, target)| target)
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.mean_latency =
            (self.mean_latency * (LATENCY_SAMPLE_COUNT - 1) + latency) / LATENCY_SAMPLE_COUNT;
    }

    pub fn get_hedge_delay(&self) -> Duration {
        MIN_HEDGE_DELAY.max(HEDGE_LATENCY_FACTOR * self.mean_latency)
    }
}
