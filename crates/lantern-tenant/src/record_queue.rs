//! Consecutive records of a log.

use std::collections::VecDeque;

use bytes::Bytes;
use lantern_api::Position;

#[derive(Clone)]
pub(crate) struct RecordQueue {
    /// The position before that of the first record.
    start_position: Position,
    records: VecDeque<Bytes>,
}

impl RecordQueue {
    pub fn new(start_position: Position) -> Self {
        Self { start_position, records: VecDeque::new() }
    }

    pub fn get_last_position(&self) -> Position {
        Position(self.start_position.0 + self.records.len() as u64)
    }

    pub fn push_record(&mut self, record: Bytes) {
        self.records.push_back(record);
    }

    /// Returns the records after `position`, or `None` if some have been removed.
    pub fn iterate_after(
        &self,
        position: Position,
    ) -> Option<impl Iterator<Item = (Position, Bytes)>> {
        let index = position.0.checked_sub(self.start_position.0)? as usize;
        Some((position.0 + 1..).map(Position).zip(self.records.iter().skip(index).cloned()))
    }

    /// Removes the records up to `position`. If that is beyond the last, the next one follows it.
    pub fn remove_until(&mut self, position: Position) {
        let record_count = position.0.saturating_sub(self.start_position.0) as usize;
        self.records.drain(..record_count.min(self.records.len()));
        self.start_position = self.start_position.max(position);
    }
}
