//! What a reader has received from one owner, and which checkpoint it serves from.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::Position;
use lantern_scheduler::MemoryUse;

use super::generation::{DecodedRecords, Generation};
use crate::{
    error::Result,
    memory::MemtableSize,
    record_queue::RecordQueue,
    replica::Replica,
    replication::{FeedCheckpoint, ReaderStatus},
    scope::TenantScope,
};

/// Both generations have every record up to the last of `records`. The methods return the
/// generations that they replace, because freeing one takes milliseconds.
pub(super) struct ReaderState {
    newest_checkpoint: FeedCheckpoint,
    /// The records after `newest_checkpoint`.
    records: RecordQueue,
    decoded_records: DecodedRecords,
    serving: Option<Generation>,
    /// Replaces `serving` once its index is cached.
    loading: Option<Generation>,
    /// Covers the records of both generations.
    memory: MemtableSize,
}

impl ReaderState {
    pub fn new(scope: &TenantScope, checkpoint: FeedCheckpoint) -> Self {
        let ledger = &scope.get_context().ledger;
        let mut memory = MemtableSize::new(ledger);
        memory.set_account(ledger.open_account(scope.get_tenant_key(), MemoryUse::Replica));
        let records = RecordQueue::new(checkpoint.position);
        Self {
            newest_checkpoint: checkpoint,
            records,
            decoded_records: Arc::default(),
            serving: None,
            loading: None,
            memory,
        }
    }

    pub fn get_status(&self) -> ReaderStatus {
        ReaderStatus {
            position: self.records.get_last_position(),
            newest_number: self.newest_checkpoint.number,
            serving_number: self.serving.as_ref().map(|serving| serving.checkpoint.number),
        }
    }

    pub fn get_newest_checkpoint(&self) -> FeedCheckpoint {
        self.newest_checkpoint.clone()
    }

    pub fn find_serving_replica(&self) -> Option<Arc<Replica>> {
        Some(self.serving.as_ref()?.replica.clone())
    }

    pub fn add_checkpoint(&mut self, checkpoint: FeedCheckpoint) -> Vec<Generation> {
        if checkpoint.number <= self.newest_checkpoint.number {
            return Vec::new();
        }
        let has_missed_records = checkpoint.position > self.records.get_last_position();
        self.records.remove_until(checkpoint.position);
        self.newest_checkpoint = checkpoint;
        if has_missed_records { self.remove_generations() } else { Vec::new() }
    }

    /// Ignores a record that is not the next one, or for which the ledger has no memory. The reader
    /// then lags until the owner repeats the record or a checkpoint covers it.
    pub fn add_record(&mut self, position: Position, record: Bytes) {
        let generation = self.serving.as_ref().or(self.loading.as_ref());
        let schema = generation
            .map(|generation| generation.replica.get_view().snapshot.get_schema().clone());
        if position == self.records.get_last_position().next()
            && self.memory.reserve_record(&record, &schema.unwrap_or_default())
        {
            for generation in self.serving.iter().chain(&self.loading) {
                generation.push_record(record.clone());
            }
            self.records.push_record(record);
        }
    }

    /// Returns the generation of the newest checkpoint, unless that is being served.
    pub fn start_loading(&mut self, scope: &Arc<TenantScope>) -> Result<Option<Generation>> {
        if self.get_status().serving_number != Some(self.newest_checkpoint.number) {
            let (records, previous) = (self.records.clone(), self.serving.as_ref());
            self.loading = Some(Generation::open(
                scope,
                &self.newest_checkpoint,
                records,
                self.decoded_records.clone(),
                previous,
            )?);
        }
        Ok(self.loading.clone())
    }

    pub fn finish_loading(&mut self) -> Option<Generation> {
        let replaced = self.serving.replace(self.loading.take()?);
        self.release_memory();
        replaced
    }

    pub fn remove_generations(&mut self) -> Vec<Generation> {
        let generations = self.serving.take().into_iter().chain(self.loading.take()).collect();
        self.release_memory();
        generations
    }

    /// Call while no generation is loading.
    fn release_memory(&mut self) {
        let serving_position = self.serving.as_ref().map(|serving| serving.checkpoint.position);
        let position = serving_position.unwrap_or(self.newest_checkpoint.position);
        self.decoded_records.lock().retain(|record_position, _| *record_position > position);
        self.memory.retain_newest_records(self.records.get_last_position().0 - position.0);
    }
}
