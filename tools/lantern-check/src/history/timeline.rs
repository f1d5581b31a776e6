//! Sorted indexes that answer the checker's two questions in logarithmic time: which position
//! had clients seen by a given time, and which write of a row holds at a given position.

use super::{History, TransactionId};

/// The highest position that any client had received before each point in time.
pub(super) struct Frontier {
    /// `(time in nanoseconds, position)`, ascending in both.
    steps: Vec<(u64, u64)>,
}

impl Frontier {
    pub fn new(events: impl Iterator<Item = (u64, u64)>) -> Self {
        let mut steps: Vec<_> = events.collect();
        steps.sort_unstable();
        steps.dedup_by(|later, kept| later.1 <= kept.1);
        Self { steps }
    }

    /// Events at exactly `time_nanos` are concurrent with it and do not count.
    pub fn get_position_before(&self, time_nanos: u64) -> Option<u64> {
        let count = self.steps.partition_point(|step| step.0 < time_nanos);
        self.steps[..count].last().map(|step| step.1)
    }
}

/// One committed write.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowVersion {
    pub key: u32,
    pub position: u64,
    pub writer: TransactionId,
    pub value: Option<i32>,
}

impl RowVersion {
    /// The version as a precondition spells it: `None` after a delete.
    pub fn get_version(&self) -> Option<u64> {
        self.value.map(|_| self.position)
    }
}

/// Every committed write, sorted by key and position.
pub(super) struct VersionIndex {
    versions: Vec<RowVersion>,
}

impl VersionIndex {
    /// `positions` has an entry for each transaction: its position if it committed.
    pub fn new(history: &History, positions: &[Option<u64>]) -> Self {
        let mut versions = Vec::with_capacity(history.writes.len());
        for (writer, position) in history.iterate_transaction_ids().zip(positions) {
            let Some(position) = *position else { continue };
            versions.extend(history.get_writes(writer).iter().map(|write| RowVersion {
                key: write.key,
                position,
                writer,
                value: write.value,
            }));
        }
        versions.sort_unstable_by_key(|version| (version.key, version.position));
        Self { versions }
    }

    /// The write of `key` that holds at `position`, and those of `key` after it.
    pub fn split_at(
        &self,
        key: u32,
        position: u64,
    ) -> (Option<&RowVersion>, impl Iterator<Item = &RowVersion>) {
        let count =
            self.versions.partition_point(|entry| (entry.key, entry.position) <= (key, position));
        let (earlier, later) = self.versions.split_at(count);
        let current = earlier.last().filter(|version| version.key == key);
        (current, later.iter().take_while(move |version| version.key == key))
    }

    pub fn iterate_live_rows(&self) -> impl Iterator<Item = (u32, TransactionId)> {
        self.versions
            .chunk_by(|left, right| left.key == right.key)
            .filter_map(|versions| versions.last().filter(|last| last.value.is_some()))
            .map(|last| (last.key, last.writer))
    }
}
