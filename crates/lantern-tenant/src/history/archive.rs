//! Consecutive log records, as a history keeps them.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::Position;
use lantern_run::TenantSchema;
use serde::{Deserialize, Serialize};

use crate::record::{RecordHeader, add_timestamp, decode_header, split_timestamp};

/// The record type of a [`Restoration`]. No record of the log has it.
const RESTORATION_RECORD: u8 = 0;

/// Stands in an archive for a position that a manifest write has taken, instead of a log record.
/// That position has a root, so no replay crosses it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Restoration {
    /// The position whose state was restored; `None` if the tenant was created again, empty.
    pub source_position: Option<Position>,
}

impl Restoration {
    pub fn encode_record(&self, time_ms: u64) -> Bytes {
        let record = postcard::to_extend(self, vec![RESTORATION_RECORD]);
        add_timestamp(&record.expect("postcard can encode a position"), time_ms)
    }

    pub fn decode_record(record: &[u8]) -> Option<Self> {
        postcard::from_bytes(split_timestamp(record).1.strip_prefix(&[RESTORATION_RECORD])?).ok()
    }
}

pub(super) fn get_record_time_ms(record: &[u8]) -> u64 {
    split_timestamp(record).0.unwrap_or(0)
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
                self.advance_time(time_ms);
                self.records.push(record.clone());
            }
            None => self.records.clear(),
        }
    }

    pub fn remove_until(&mut self, position: Position) {
        let kept_count = (self.last_position.0.saturating_sub(position.0)) as usize;
        self.records.drain(..self.records.len().saturating_sub(kept_count));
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
