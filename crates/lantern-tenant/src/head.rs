//! What the owner knows about the records up to the head of its log, confirmed or not.

mod deferred;

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{ApiError, CommitRequest, Position, Precondition};
use lantern_index::codec::DecodeError;
use lantern_log::TenantLog;
use lantern_run::{RequestKey, Row, TenantSchema};
use lantern_runtime::Runtime;
use lantern_scheduler::{Class, MemoryLedger, MemoryUse, Reservation};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

pub use self::deferred::hash_record_key;
use crate::{
    error::Result,
    evaluation::{ReadSet, has_filter},
    field_changes::FieldChanges,
    fingerprint::VectorFieldHistory,
    history::UnarchivedRecords,
    memory::{MemtableSize, RecordSize, measure_record, open_reservation},
    recent::RecentRecords,
    record::{RecordHeader, decode_header, measure_expanded_record},
    record_queue::RecordQueue,
    replay_cost::TailCost,
    replica::RecordSource,
    request_meter::RequestMeter,
    view::View,
};

/// The newest fork of the applied view that includes unconfirmed records, from which the next one
/// continues. Each applied view has a slot of its own, so a slow fork cannot outlive it there.
type ForkSlot = Arc<Mutex<Option<View>>>;

/// Measured: an open tenant also has its schema in its checkpoint and in encoded manifests.
const SCHEMA_MEMORY_FACTOR: u64 = 5;

/// What a tenant keeps only while it has readers.
struct FeedState {
    feed_count: usize,
    /// The records since the last checkpoint, or since the first feed was added if that is later.
    records: RecordQueue,
}

pub(crate) struct HeadState {
    fork_slot: ForkSlot,
    recent: RecentRecords,
    /// The schema at the head, and the position of its last change.
    schema: Arc<TenantSchema>,
    schema_position: Position,
    schema_memory: Reservation,
    field_changes: FieldChanges,
    vector_history: VectorFieldHistory,
    /// The position of the last record that has an effect.
    last_write_position: Position,
    record_count: u64,
    record_bytes: u64,
    memtable: MemtableSize,
    tail_cost: TailCost,
    unarchived: UnarchivedRecords,
    feeds: Option<FeedState>,
    /// Exists while a task waits for the next record.
    append_event: Option<Arc<Notify>>,
    meter: RequestMeter,
    deferred: Option<deferred::DeferredState>,
}

fn estimate_schema_memory(schema: &TenantSchema) -> u64 {
    SCHEMA_MEMORY_FACTOR * schema.get_memory_bytes() as u64
}

impl HeadState {
    /// Returns the state of a log that ends at the checkpoint `view`.
    pub fn new(
        ledger: &MemoryLedger,
        view: &View,
        vector_history: VectorFieldHistory,
        field_changes: FieldChanges,
    ) -> Self {
        let mut schema_memory = open_reservation(ledger, MemoryUse::Schema);
        schema_memory.set_bytes(estimate_schema_memory(view.snapshot.get_schema()));
        Self {
            schema_memory,
            field_changes,
            fork_slot: Arc::default(),
            recent: RecentRecords::new(view.get_position()),
            schema: view.snapshot.get_schema().clone(),
            schema_position: view.get_position(),
            vector_history,
            last_write_position: view.last_write_position,
            record_count: 0,
            record_bytes: 0,
            memtable: MemtableSize::new(ledger),
            tail_cost: TailCost::default(),
            feeds: None,
            append_event: None,
            deferred: None,
            unarchived: UnarchivedRecords::default(),
            meter: RequestMeter::default(),
        }
    }

    pub fn get_position(&self) -> Position {
        self.recent.get_head_position()
    }

    pub fn get_recent_records(&self) -> &RecentRecords {
        &self.recent
    }

    pub fn get_unarchived_records(&mut self) -> &mut UnarchivedRecords {
        &mut self.unarchived
    }

    pub fn get_fork_slot(&self) -> ForkSlot {
        self.fork_slot.clone()
    }

    pub fn get_schema(&self) -> &Arc<TenantSchema> {
        &self.schema
    }

    pub fn get_field_changes(&self) -> &FieldChanges {
        &self.field_changes
    }

    pub fn get_schema_position(&self) -> Position {
        self.schema_position
    }

    pub fn get_vector_history(&self) -> &VectorFieldHistory {
        &self.vector_history
    }

    /// Returns the number of records that this epoch has recovered or appended.
    pub fn get_record_count(&self) -> u64 {
        self.record_count
    }

    pub fn get_record_bytes(&self) -> u64 {
        self.record_bytes
    }

    /// Returns the bytes of log records that no checkpoint covers.
    pub fn get_memtable_bytes(&self) -> u64 {
        self.memtable.get_bytes()
    }

    /// See [`MemtableSize::get_max_bytes`].
    pub fn get_max_memtable_bytes(&self) -> u64 {
        self.memtable.get_max_bytes()
    }

    /// Returns the size of a memtable of large rows that takes as much memory or as long to replay.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.get_memtable_bytes().max(self.tail_cost.get_newest_cost(u64::MAX))
    }

    /// Returns an upper bound on the rows that the records after `position` write.
    pub fn get_max_row_count_after(&self, position: Position) -> u64 {
        self.tail_cost.get_max_row_count(self.get_position().0 - position.0)
    }

    pub fn charge_rate_quota(&mut self, class: Class, runtime: &Runtime) -> Result<(), ApiError> {
        self.meter.charge_rate_quota(class, &self.schema, runtime)
    }

    pub fn charge_abort(&mut self, runtime: &Runtime) -> Result<(), ApiError> {
        self.meter.charge_abort(&self.schema, runtime)
    }

    pub fn refund_commit(&mut self, runtime: &Runtime) {
        self.meter.refund_commit(&self.schema, runtime);
    }

    pub fn get_query_counts(&mut self) -> &mut crate::query_counts::QueryCounts {
        &mut self.meter.query_counts
    }

    /// Call when the manifest has a checkpoint at `position`.
    pub fn record_checkpoint(&mut self, position: Position) {
        self.unarchived.remove_until(position);
        let record_count = self.get_position().0 - position.0;
        self.memtable.retain_newest_records(record_count);
        self.tail_cost.retain_newest_records(record_count);
        if let Some(feeds) = &mut self.feeds {
            feeds.records.remove_until(position);
        }
    }

    pub fn add_feed(&mut self) {
        let records = RecordQueue::new(self.get_position());
        let feeds = FeedState { feed_count: 0, records };
        self.feeds.get_or_insert(feeds).feed_count += 1;
    }

    pub fn remove_feed(&mut self) {
        self.feeds.take_if(|feeds| {
            feeds.feed_count -= 1;
            feeds.feed_count == 0
        });
    }

    pub fn find_feed_records(&self) -> Option<&RecordQueue> {
        Some(&self.feeds.as_ref()?.records)
    }

    /// Moves the head past `record`. `request_key` saves parsing its request id again.
    pub fn advance_head(
        &mut self,
        record: Bytes,
        request_key: Option<RequestKey>,
    ) -> Result<(), DecodeError> {
        let size = measure_record(&record, &self.schema);
        self.add_measured_record(record, size, request_key)
    }

    /// Like [`Self::advance_head`]. `size` is the result of [`measure_record`].
    pub fn add_measured_record(
        &mut self,
        record: Bytes,
        size: RecordSize,
        request_key: Option<RequestKey>,
    ) -> Result<(), DecodeError> {
        let position = self.recent.get_head_position().next();
        let request_key = self.apply_header(position, &record, request_key)?;
        self.record_count += 1;
        self.record_bytes += measure_expanded_record(&record);
        self.memtable.add_record(size, &self.schema);
        self.tail_cost.add_record(&record);
        if let Some(feeds) = &mut self.feeds {
            feeds.records.push_record(record.clone());
        }
        if let Some(event) = self.append_event.take() {
            event.notify_waiters();
        }
        self.unarchived.push_record(position, &record);
        self.recent.push_record(record, request_key);
        Ok(())
    }

    /// Notes the schema or the write in the `record` at `position`, and returns its request key.
    fn apply_header(
        &mut self,
        position: Position,
        record: &[u8],
        request_key: Option<RequestKey>,
    ) -> Result<Option<RequestKey>, DecodeError> {
        let (request_key, has_effects) = match decode_header(record)? {
            RecordHeader::Request { id, has_effects } => {
                (request_key.or_else(|| Some(RequestKey::new(id))), has_effects)
            }
            RecordHeader::Schema(schema) => {
                self.vector_history.record_schema(position, &schema.get_declarations());
                self.schema_memory.set_bytes(estimate_schema_memory(&schema));
                self.field_changes.record_schema(position, &self.schema, &schema);
                (self.schema, self.schema_position) = (schema, position);
                (None, true)
            }
        };
        if has_effects {
            self.last_write_position = position;
        }
        Ok(request_key)
    }

    /// Returns whether a record after `reads.position` could change the result of `request`.
    pub fn has_conflict(&mut self, request: &CommitRequest, reads: &ReadSet) -> Result<bool> {
        if !Arc::ptr_eq(&self.schema, &reads.schema) {
            return Ok(true);
        }
        if self.last_write_position <= reads.position {
            return Ok(false);
        }
        let is_position = |precondition| matches!(precondition, &Precondition::Position { .. });
        if has_filter(request) || request.preconditions.iter().any(is_position) {
            return Ok(true);
        }
        if reads.rows.is_empty() {
            return Ok(false);
        }
        if self.recent.has_bulk_patch_after(reads.position)? {
            return Ok(true);
        }
        let writes = self.recent.index_row_writes()?;
        let mut later_writes = reads.rows.keys().filter_map(|id| writes.get(*id));
        Ok(later_writes.any(|write| write.position > reads.position))
    }

    /// Returns false if a record after `snapshot_position` changes rows in a way that only a
    /// snapshot applies: by a schema change or a bulk patch.
    pub fn can_refresh_rows(&mut self, snapshot_position: Position) -> Result<bool> {
        Ok(self.schema_position <= snapshot_position
            && !self.recent.has_bulk_patch_after(snapshot_position)?)
    }

    /// Returns `rows`, which were read at the guarded `snapshot_position`, as of the head.
    pub fn refresh_rows<'a>(
        &mut self,
        rows: impl Iterator<Item = (&'a str, Option<Arc<Row>>)>,
        snapshot_position: Position,
    ) -> Result<ReadSet<'a>> {
        let mut reads = ReadSet {
            position: self.recent.get_head_position(),
            schema: self.schema.clone(),
            last_write_position: self.last_write_position,
            rows: rows.collect(),
            view: None,
        };
        if !reads.rows.is_empty() {
            let writes = self.recent.index_row_writes()?;
            for (id, row) in &mut reads.rows {
                // An older write is in the snapshot, which may have dropped a field since.
                if let Some(write) = writes.get(*id)
                    && write.position > snapshot_position
                {
                    row.clone_from(&write.row);
                }
            }
        }
        Ok(reads)
    }
}

/// The owner's [`RecordSource`]. Its lock is never held across an await.
pub(crate) struct Head {
    log: TenantLog,
    state: Mutex<HeadState>,
}

impl Head {
    pub fn new(log: TenantLog, state: HeadState) -> Arc<Self> {
        Arc::new(Self { log, state: state.into() })
    }

    /// Completes when the head is beyond `position`.
    pub async fn wait_for_append(&self, position: Position) {
        let append = {
            let mut state = self.state.lock();
            (state.get_position() <= position)
                .then(|| state.append_event.get_or_insert_default().clone().notified_owned())
        };
        futures::future::OptionFuture::from(append).await;
    }

    /// Awaits the download that `find_download` returns, if any. Fails if that has failed.
    pub async fn wait_for_download<F: Future<Output = ()>>(
        &self,
        find_download: impl Fn(&HeadState) -> Option<F>,
    ) -> Result<()> {
        let find_download = || find_download(&self.lock_state()).map(Box::pin);
        let Some(download) = find_download() else { return Ok(()) };
        download.await;
        find_download().map_or(Ok(()), |_| Err(crate::TenantError::NotOwner))
    }

    pub fn lock_state(&self) -> MutexGuard<'_, HeadState> {
        self.state.lock()
    }
}

impl RecordSource for Head {
    fn get_confirmed_position(&self) -> Position {
        self.log.get_confirmed_position()
    }

    fn get_confirmed_records(&self, applied_position: Position) -> Vec<(Position, Bytes)> {
        self.state.lock().recent.get_records(applied_position, self.get_confirmed_position())
    }

    fn set_applied_position(&self, position: Position) {
        let mut state = self.state.lock();
        state.recent.set_applied_position(position);
        let old_fork = std::mem::take(&mut state.fork_slot);
        // Freeing a memtable takes milliseconds, which commits must not wait for.
        drop(state);
        drop(old_fork);
    }
}
