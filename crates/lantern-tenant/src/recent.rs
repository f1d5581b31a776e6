//! The records between a snapshot and the head of the log.
//!
//! A transaction reads a snapshot without a lock, and these records tell it what has happened
//! since. Its [`RetentionGuard`] keeps them, so a slow read never has to start again.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use foldhash::HashMap;
use lantern_api::{ApiError, Position};
use lantern_run::{CompactString, RequestKey, Row};
use lantern_snapshot::Effect;

use crate::record::decode_record;

/// Keeps every record after the position that was applied when the guard was created.
#[derive(Clone, Default)]
pub(crate) struct RetentionGuard(Arc<()>);

/// The last write of a row.
pub(crate) struct RowWrite {
    pub position: Position,
    /// `None` for a deletion.
    pub row: Option<Arc<Row>>,
}

pub(crate) struct RecentRecords {
    /// The position before that of the first record.
    trimmed_position: Position,
    records: VecDeque<Bytes>,
    request_positions: HashMap<RequestKey, Position>,
    /// Filled on demand up to `indexed_position`, so tenants with only blind writes skip it.
    row_writes: HashMap<CompactString, RowWrite>,
    last_bulk_patch_position: Position,
    indexed_position: Position,
    applied_position: Position,
    guard: RetentionGuard,
    /// Guards of earlier applied positions, oldest first.
    older_guards: VecDeque<(Position, Weak<()>)>,
}

impl RecentRecords {
    pub fn new(applied_position: Position) -> Self {
        Self {
            trimmed_position: applied_position,
            records: VecDeque::new(),
            request_positions: HashMap::default(),
            row_writes: HashMap::default(),
            last_bulk_patch_position: applied_position,
            indexed_position: applied_position,
            applied_position,
            guard: RetentionGuard::default(),
            older_guards: VecDeque::new(),
        }
    }

    pub fn get_head_position(&self) -> Position {
        Position(self.trimmed_position.0 + self.records.len() as u64)
    }

    pub fn get_applied_position(&self) -> Position {
        self.applied_position
    }

    pub fn create_guard(&self) -> RetentionGuard {
        self.guard.clone()
    }

    /// Adds the record at the position after the head.
    pub fn push_record(&mut self, record: Bytes, request_key: Option<RequestKey>) {
        self.records.push_back(record);
        if let Some(key) = request_key {
            self.request_positions.insert(key, self.get_head_position());
        }
    }

    /// Replaces the placeholder at `position`.
    pub fn replace_record(&mut self, position: Position, record: Bytes, key: RequestKey) {
        self.records[(position.0 - self.trimmed_position.0 - 1) as usize] = record;
        self.request_positions.insert(key, position);
    }

    /// Returns the records after `start` up to `end`. `start` must be applied or guarded.
    pub fn get_records(&self, start: Position, end: Position) -> Vec<(Position, Bytes)> {
        let positions = (start.0 + 1..=end.0).map(Position);
        positions.map(|position| (position, self.get_record(position).clone())).collect()
    }

    pub fn find_request(&self, key: &RequestKey) -> Option<(Position, Bytes)> {
        let position = *self.request_positions.get(key)?;
        Some((position, self.get_record(position).clone()))
    }

    /// `position` must be applied or guarded.
    pub fn has_bulk_patch_after(&mut self, position: Position) -> Result<bool, ApiError> {
        self.index_row_writes()?;
        Ok(self.last_bulk_patch_position > position)
    }

    /// Returns the last write of each row that these records write, other than by a bulk patch.
    pub fn index_row_writes(&mut self) -> Result<&HashMap<CompactString, RowWrite>, ApiError> {
        while self.indexed_position < self.get_head_position() {
            let position = self.indexed_position.next();
            for effect in decode_record(position, self.get_record(position))?.effects {
                let (id, row) = match effect {
                    Effect::PutRow(row) => (row.id.clone(), Some(row)),
                    Effect::DeleteRow(id) => (id, None),
                    Effect::PatchRows(_) => {
                        self.last_bulk_patch_position = position;
                        continue;
                    }
                    _ => continue,
                };
                self.row_writes.insert(id, RowWrite { position, row });
            }
            self.indexed_position = position;
        }
        Ok(&self.row_writes)
    }

    /// Drops the records that are applied and that no guard keeps.
    pub fn set_applied_position(&mut self, position: Position) {
        let guard = Arc::downgrade(&std::mem::take(&mut self.guard).0);
        self.older_guards.push_back((self.applied_position, guard));
        self.older_guards.retain(|(_, guard)| guard.strong_count() > 0);
        self.applied_position = position;

        let end = self.older_guards.front().map_or(position, |(position, _)| *position);
        self.records.drain(..(end.0 - self.trimmed_position.0) as usize);
        self.trimmed_position = end;
        self.indexed_position = self.indexed_position.max(end);
        self.request_positions.retain(|_, position| *position > end);
        self.row_writes.retain(|_, write| write.position > end);
        // A burst must not leave tables whose size every later `retain` pays for.
        self.records.shrink_to(1024.max(4 * self.records.len()));
        self.request_positions.shrink_to(1024.max(4 * self.request_positions.len()));
        self.row_writes.shrink_to(1024.max(4 * self.row_writes.len()));
    }

    fn get_record(&self, position: Position) -> &Bytes {
        &self.records[(position.0 - self.trimmed_position.0 - 1) as usize]
    }
}
