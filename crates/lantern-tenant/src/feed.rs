//! The owner's side of one reader: what to send to it next.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use lantern_api::Position;
use lantern_threshold::Threshold;

use crate::{
    engine::Engine,
    error::Result,
    mutation::Mutation,
    objects::ObjectSet,
    replication::{FeedOrigin, FeedUpdate, ReaderStatus},
};

/// An update ends with the record that reaches this size, so an I/O thread copies it in a millisecond.
const MAX_UPDATE_BYTES: Threshold = Threshold::new(2 << 20, 256..=2048);

/// A reader gets a larger record as part of a checkpoint.
const MAX_RECORD_BYTES: Threshold = Threshold::new(8 << 20, 512..=4096);

/// While a feed exists, the tenant keeps its records since the last checkpoint.
pub struct Feed {
    engine: Arc<Engine>,
    status: Option<ReaderStatus>,
    /// By number, the checkpoints that the reader may be using. That their objects are not deleted
    /// saves failed attempts; safety does not depend on it.
    held_objects: BTreeMap<u64, ObjectSet>,
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.engine.head.lock_state().remove_feed();
    }
}

impl Feed {
    pub(crate) fn new(engine: Arc<Engine>) -> Self {
        engine.head.lock_state().add_feed();
        Self { engine, status: None, held_objects: BTreeMap::new() }
    }

    /// Returns the position up to which records may be sent.
    pub fn get_position(&self) -> Position {
        match Mutation::FeedUnconfirmedRecords.is_active() {
            true => self.engine.log.get_last_position(),
            false => self.engine.log.get_confirmed_position(),
        }
    }

    /// Returns what the reader lacks according to its last status.
    pub fn create_update(&mut self) -> FeedUpdate {
        let (checkpoint, objects) = self.engine.checkpointer.get_published_checkpoint();
        let position =
            checkpoint.position.max(self.status.map_or(Position(0), |status| status.position));
        let records = self.read_records(position).unwrap_or_else(|| {
            self.engine.maintenance.start_checkpoint();
            Vec::new()
        });
        self.held_objects.insert(checkpoint.number, objects);
        let is_new = self.status.is_none_or(|status| status.newest_number < checkpoint.number);
        let origin = FeedOrigin::from_log(&self.engine.log);
        FeedUpdate { origin, checkpoint: is_new.then_some(checkpoint), records }
    }

    /// Returns `None` if the record after `start_position` is too large or older than every feed.
    fn read_records(&self, start_position: Position) -> Option<Vec<(Position, Bytes)>> {
        let (end_position, head) = (self.get_position(), self.engine.head.lock_state());
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for (position, record) in head.find_feed_records()?.iterate_after(start_position)? {
            if position > end_position || MAX_UPDATE_BYTES.is_reached_by(byte_count) {
                break;
            }
            if MAX_RECORD_BYTES.is_exceeded_by(record.len()) {
                return (!records.is_empty()).then_some(records);
            }
            byte_count += record.len();
            records.push((position, record));
        }
        Some(records)
    }

    /// Records the reply to an update: `None` if the reader has no replica or did not answer.
    pub fn set_status(&mut self, status: Option<ReaderStatus>) {
        let min_number = status.and_then(|status| status.serving_number).unwrap_or(u64::MAX);
        let newest_number = status.map(|status| status.newest_number);
        self.held_objects
            .retain(|number, _| *number >= min_number || Some(*number) == newest_number);
        self.status = status;
    }

    /// Completes when there is a record to send after `position`.
    pub async fn wait_for_record(&self, position: Position) -> Result<()> {
        self.engine.head.wait_for_append(position).await;
        if !Mutation::FeedUnconfirmedRecords.is_active() {
            self.engine.log.wait_confirmed(position.next()).await?;
        }
        Ok(())
    }
}
