//! What replaying log records costs, in a takeover or in a read of the past.

use std::collections::VecDeque;

use crate::record::count_entry_writes;

/// However small it is, a row or an edge is sorted, looked up in every run, and built into a new one.
const ENTRY_REPLAY_COST: u64 = 256;

/// Returns the size of a record of large rows whose replay takes as long as that of `record`.
pub(crate) fn estimate_replay_cost(record: &[u8]) -> u64 {
    // Applying a corrupt record reports the error.
    (record.len() as u64).max(ENTRY_REPLAY_COST * count_entry_writes(record).unwrap_or(0))
}

/// The bytes of key tables that a successor with an empty cache would download before it can
/// evaluate every commit.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyDownloadEstimate {
    /// For the records that have been applied.
    pub applied_bytes: u64,
    /// For all records, if each write of the unapplied ones needs a block of its own.
    pub max_bytes: u64,
}

/// The replay costs of the records that no checkpoint covers.
#[derive(Default)]
pub(crate) struct TailCost {
    /// For each record, `total_cost` before it was added.
    start_costs: VecDeque<u64>,
    total_cost: u64,
}

impl TailCost {
    pub fn add_record(&mut self, record: &[u8]) {
        self.start_costs.push_back(self.total_cost);
        self.total_cost += estimate_replay_cost(record);
    }

    /// `record_count` may include deferred records, which are the oldest and have no cost yet.
    pub fn retain_newest_records(&mut self, record_count: u64) {
        self.start_costs = self.start_costs.split_off(self.count_older_records(record_count));
    }

    /// Returns the cost of the newest `record_count` records.
    pub fn get_newest_cost(&self, record_count: u64) -> u64 {
        let start_cost = self.start_costs.get(self.count_older_records(record_count));
        start_cost.map_or(0, |start_cost| self.total_cost - start_cost)
    }

    /// Returns an upper bound on the rows that the newest `record_count` records write.
    pub fn get_max_row_count(&self, record_count: u64) -> u64 {
        self.get_newest_cost(record_count) / ENTRY_REPLAY_COST
    }

    fn count_older_records(&self, record_count: u64) -> usize {
        self.start_costs.len().saturating_sub(record_count as usize)
    }
}
