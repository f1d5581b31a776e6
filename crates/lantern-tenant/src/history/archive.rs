//! Consecutive log records, as a history keeps them.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{ApiError, Position};
use lantern_run::{Row, TenantSchema};
use lantern_scheduler::{MemoryAccount, Reservation};
use lantern_snapshot::Change;
use serde::{Deserialize, Serialize};

use super::{ROOT_REPLAY_COST, thinning::is_root_due};
use crate::record::{
    RecordHeader, add_time_range, decode_header, decode_record, set_timestamp, split_timestamp,
    visit_effect_fields,
};
use crate::scope::TenantScope;

/// A decoded row or edge, and its entries in a memory part.
pub const DECODED_EFFECT_BYTES: usize = size_of::<Row>() + 128;

/// A bulk patch may rewrite every row since the root, of which its record tells nothing.
const BULK_PATCHES_PER_ROOT: usize = 8;

/// The record type of a [`Restoration`]. No record of the log has it.
const RESTORATION_RECORD: u8 = 0;

/// Stands in an archive for a position that a manifest write has taken, instead of a log record.
/// That position has a root, so no replay crosses it.
#[derive(Serialize, Deserialize)]
pub struct Restoration {
    /// The position whose state was restored; `None` if the tenant was created again, empty.
    pub source_position: Option<Position>,
}

impl Restoration {
    pub(crate) fn encode_record(&self, scope: &TenantScope, time_ms: u64) -> Bytes {
        let record = postcard::to_extend(self, vec![RESTORATION_RECORD]);
        let record = record.expect("postcard can encode a position");
        let [min_time_ms, _] = scope.get_time_range_ms();
        add_time_range(&record, min_time_ms, time_ms)
    }

    pub(crate) fn decode_record(record: &[u8]) -> Option<Self> {
        postcard::from_bytes(split_timestamp(record).1.strip_prefix(&[RESTORATION_RECORD])?).ok()
    }
}

pub(crate) fn get_record_time_ms(record: &[u8]) -> u64 {
    split_timestamp(record).0.unwrap_or(0)
}

/// Returns the cost of `record` in a replay from a root, which may lie before the last checkpoint.
pub(super) fn estimate_replay_cost(record: &[u8]) -> u64 {
    let has_bulk_patch = matches!(visit_effect_fields(record, |_| ()), Ok(1..));
    let rewrite_cost = (ROOT_REPLAY_COST.get_value() / BULK_PATCHES_PER_ROOT) as u64;
    crate::replay_cost::estimate_replay_cost(record) + u64::from(has_bulk_patch) * rewrite_cost
}

/// Decodes `record` with memory of the current request.
pub(crate) fn decode_reserved_record(
    position: Position,
    record: &Bytes,
) -> Result<(Change, Reservation), ApiError> {
    let mut byte_count = 0;
    // Decoding reports a corrupt record.
    let _ = visit_effect_fields(record, |_| byte_count += DECODED_EFFECT_BYTES);
    let reservation = MemoryAccount::get_current().reserve_bytes(byte_count)?;
    Ok((decode_record(position, record)?, reservation))
}

/// Records with timestamps, which never descend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Archive {
    /// The position before that of the first record, and the schema there.
    pub base_position: Position,
    pub schema: Arc<TenantSchema>,
    pub records: Vec<Bytes>,
}

impl Archive {
    pub fn new(base_position: Position, schema: Arc<TenantSchema>) -> Self {
        Self { base_position, schema, records: Vec::new() }
    }

    pub fn get_last_position(&self) -> Position {
        Position(self.base_position.0 + self.records.len() as u64)
    }

    pub fn count_bytes(&self) -> usize {
        self.records.iter().map(Bytes::len).sum()
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = (Position, &Bytes)> {
        (self.base_position.0 + 1..).map(Position).zip(&self.records)
    }

    pub fn into_records(self) -> impl Iterator<Item = (Position, Bytes)> {
        (self.base_position.0 + 1..).map(Position).zip(self.records)
    }

    /// Removes and returns the records up to `position`.
    pub fn split_until(&mut self, position: Position) -> Self {
        let record_count = position.0.saturating_sub(self.base_position.0) as usize;
        let records = self.records.drain(..record_count.min(self.records.len())).collect();
        let prefix = Self { records, ..Self::new(self.base_position, self.schema.clone()) };
        for record in &prefix.records {
            // Whoever replays an undecodable record reports it.
            if let Ok(RecordHeader::Schema(schema)) = decode_header(record) {
                self.schema = schema;
            }
        }
        self.base_position = prefix.get_last_position();
        prefix
    }

    /// Removes and returns the records up to the one that reaches `max_bytes`.
    pub fn split_by_size(&mut self, max_bytes: usize) -> Self {
        let mut byte_count = 0;
        let last = self.iterate_records().find(|(_, record)| {
            byte_count += record.len();
            byte_count >= max_bytes
        });
        self.split_until(last.map_or(self.get_last_position(), |(position, _)| position))
    }

    /// Returns the position of the last record at or before `time_ms`, or else the base position.
    pub fn find_position(&self, time_ms: u64) -> Position {
        let count = self.records.partition_point(|record| get_record_time_ms(record) <= time_ms);
        Position(self.base_position.0 + count as u64)
    }
}

/// The newest records of the log that have a timestamp, and that no checkpoint has archived.
#[derive(Clone, Default)]
pub(crate) struct UnarchivedRecords {
    last_position: Position,
    records: Vec<Bytes>,
    /// One for each record, and their sum.
    replay_costs: Vec<u64>,
    replay_cost: u64,
    last_time_ms: u64,
}

impl UnarchivedRecords {
    /// Makes `time_ms` a lower bound of all later timestamps, and returns the present bound.
    pub fn advance_time(&mut self, time_ms: u64) -> u64 {
        self.last_time_ms = self.last_time_ms.max(time_ms);
        self.last_time_ms
    }

    pub fn push_record(&mut self, position: Position, record: &Bytes) {
        self.last_position = position;
        match split_timestamp(record).0 {
            Some(time_ms) => {
                // A blind write in a takeover has not seen the timestamps of the deferred records.
                let record = &match self.advance_time(time_ms) {
                    min_time_ms if min_time_ms > time_ms => set_timestamp(record, min_time_ms),
                    _ => record.clone(),
                };
                self.records.push(record.clone());
                let cost = estimate_replay_cost(record);
                self.replay_costs.push(cost);
                self.replay_cost += cost;
            }
            None => self.remove_until(position),
        }
    }

    pub fn remove_until(&mut self, position: Position) {
        let kept_count = (self.last_position.0.saturating_sub(position.0)) as usize;
        let removed_count = self.records.len().saturating_sub(kept_count);
        self.records.drain(..removed_count);
        self.replay_cost -= self.replay_costs.drain(..removed_count).sum::<u64>();
    }

    /// Only a checkpoint can become a root, and the memtable's size does not bound the replay.
    pub fn needs_checkpoint(&self, scope: &TenantScope) -> bool {
        is_root_due(scope, self.replay_cost / 2)
    }

    /// Returns the records after `start` up to `end`, or `None` if some were not kept.
    pub fn get_range(&self, start: Position, end: Position) -> Option<&[Bytes]> {
        if end <= start {
            return Some(&[]);
        }
        let base = self.last_position.0 - self.records.len() as u64;
        self.records.get(start.0.checked_sub(base)? as usize..(end.0 - base) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::add_timestamp;

    #[test]
    fn timestamp_before_that_of_the_previous_record_is_raised() {
        let mut unarchived = UnarchivedRecords::default();
        unarchived.push_record(Position(1), &add_timestamp(b"first", 20));
        unarchived.push_record(Position(2), &add_timestamp(b"second", 10));
        let expected = [add_timestamp(b"second", 20)];
        assert_eq!(unarchived.get_range(Position(1), Position(2)), Some(&expected[..]));
    }
}
