//! Counts a tenant's answered queries across its owners.
//!
//! Queries write nothing, so their count reaches the bucket only with a manifest. An owner that has lost
//! the tenant reports the count of its epoch to the present one, and repeats the reports that it has got.
//! The manifest has the share of each recent epoch in the total, so a report adds only what is missing,
//! however often it arrives.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lantern_api::Epoch;
use serde::{Deserialize, Serialize};

/// A report is ignored once this many later epochs have answered queries.
const MAX_EPOCH_COUNT: usize = 8;

/// The queries that the owner of `epoch` has answered.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryCountReport {
    pub incarnation: Epoch,
    pub epoch: Epoch,
    pub query_count: u64,
}

/// The share in the total of each epoch from `first_epoch` on. That of an absent epoch is 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EpochCounts {
    first_epoch: Epoch,
    counts: BTreeMap<Epoch, u64>,
}

#[derive(Default)]
pub(crate) struct QueryCounts {
    total: u64,
    /// `None` if the last manifest had a total without shares, as one of release 0.4 has.
    epochs: Option<EpochCounts>,
    /// The epochs whose shares this owner has raised. The manifest may lack those increases.
    raised_epochs: BTreeSet<Epoch>,
    /// When the total first exceeded that of the last manifest.
    pub unsaved_time: Option<Duration>,
}

impl QueryCounts {
    pub fn new(total: u64, epochs: Option<EpochCounts>) -> Self {
        let epochs = epochs.or((total == 0).then(EpochCounts::default));
        Self { total, epochs, ..Self::default() }
    }

    pub fn get_total(&self) -> u64 {
        self.total
    }

    fn get_epoch_count(&self, epoch: Epoch) -> u64 {
        self.epochs.as_ref().and_then(|epochs| epochs.counts.get(&epoch)).copied().unwrap_or(0)
    }

    /// Returns what the next owner of `incarnation` may lack.
    pub fn create_reports(&self, incarnation: Epoch) -> Vec<QueryCountReport> {
        let create_report = |&epoch: &Epoch| QueryCountReport {
            incarnation,
            epoch,
            query_count: self.get_epoch_count(epoch),
        };
        self.raised_epochs.iter().map(create_report).collect()
    }

    /// Counts one query of the present `epoch`.
    pub fn add_query(&mut self, epoch: Epoch, now: Duration) {
        self.epochs.get_or_insert(EpochCounts { first_epoch: epoch, counts: BTreeMap::new() });
        self.raise_epoch_count(epoch, self.get_epoch_count(epoch) + 1, now);
    }

    /// Makes the total include `query_count` queries of `epoch`, unless its share is unknown.
    pub fn raise_epoch_count(&mut self, epoch: Epoch, query_count: u64, now: Duration) {
        let missing_count = query_count.saturating_sub(self.get_epoch_count(epoch));
        let Some(epochs) = &mut self.epochs else { return };
        if missing_count == 0 || epoch < epochs.first_epoch {
            return;
        }
        epochs.counts.insert(epoch, query_count);
        self.raised_epochs.insert(epoch);
        if epochs.counts.len() > MAX_EPOCH_COUNT
            && let Some((oldest_epoch, _)) = epochs.counts.pop_first()
        {
            epochs.first_epoch = oldest_epoch.next();
            self.raised_epochs.remove(&oldest_epoch);
        }
        self.total += missing_count;
        self.unsaved_time.get_or_insert(now);
    }

    /// Returns the total and its shares for a manifest.
    pub fn save_counts(&mut self) -> (u64, Option<EpochCounts>) {
        self.unsaved_time = None;
        (self.total, self.epochs.clone().filter(|_| self.total > 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;

    #[test]
    fn report_adds_only_the_queries_that_no_manifest_had() {
        let mut old = QueryCounts::new(0, None);
        (0..5).for_each(|_| old.add_query(Epoch(1), NOW));
        let (total, epochs) = old.save_counts();
        let mut new = QueryCounts::new(total, epochs);
        new.add_query(Epoch(2), NOW);
        for query_count in [8, 8, 7] {
            new.raise_epoch_count(Epoch(1), query_count, NOW);
            assert_eq!(new.get_total(), 9);
        }
    }

    #[test]
    fn report_of_an_epoch_with_an_unknown_share_is_ignored() {
        let mut counts = QueryCounts::new(5, None);
        counts.raise_epoch_count(Epoch(1), 8, NOW);
        counts.add_query(Epoch(2), NOW);
        counts.raise_epoch_count(Epoch(1), 8, NOW);
        assert_eq!(counts.get_total(), 6);

        (3..=10).for_each(|epoch| counts.add_query(Epoch(epoch), NOW));
        counts.raise_epoch_count(Epoch(2), 1, NOW);
        assert_eq!(counts.get_total(), 14);
    }
}
