//! The interface through which `lantern-history` reads the past records and states of an open tenant.
//!
//! It is read-only, and hides the roots and archives of the history as well as the format of a record.
//! Whatever it returns is charged to the memory account of the current request.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::Position;
use lantern_run::{CompactString, TenantSchema};
use lantern_scheduler::Reservation;
use lantern_snapshot::{Effect, Snapshot};

use crate::{
    error::Result,
    history::{Archive, Restoration, Timeline, decode_reserved_record, get_record_time_ms},
    record::{RequestOutcome, SentRequest, measure_expanded_record, split_resolutions},
    retention::Retention,
    view::View,
};

/// The history of an open tenant at one moment, up to at least the position that was confirmed then.
pub struct HistoryReader<'a> {
    timeline: Timeline<'a>,
    retention: &'a Retention,
}

impl<'a> HistoryReader<'a> {
    /// Returns a reader that may lack the records up to `after`.
    pub(crate) async fn open(retention: &'a Retention, after: Position) -> Result<Self> {
        Ok(Self { timeline: retention.get_timeline_after(after).await?, retention })
    }

    /// Returns the position of the oldest stored state. After a purge, some records precede it.
    pub fn get_start_position(&self) -> Position {
        self.timeline.get_start().0
    }

    /// Returns some records after `position`, or fails if that is outside the retention. The batch is
    /// empty only at the end of the history.
    pub async fn read_next_records(&self, position: Position) -> Result<RecordBatch> {
        let (archive, _memory) = self.timeline.read_next_records(position).await?;
        Ok(RecordBatch { archive, _memory })
    }

    /// Returns the first records after `start` and up to `end`. They may have expired, if they are still stored.
    pub async fn read_stored_records(&self, start: Position, end: Position) -> Result<RecordBatch> {
        let (mut archives, _memory) = self.timeline.read_archives(start, start.next()).await?;
        Ok(RecordBatch { archive: archives[0].split_until(end), _memory })
    }

    /// Replays the state at `position` for the current request.
    pub async fn load_snapshot(&self, position: Position) -> Result<PastSnapshot> {
        self.timeline.load_view(position).await.map(PastSnapshot)
    }

    /// Like [`Self::load_snapshot`], but `position` must be within the retention, and the tenant keeps
    /// the snapshot for later requests.
    pub async fn load_cached_snapshot(&self, position: Position) -> Result<PastSnapshot> {
        self.retention.read_view(position).await.map(PastSnapshot)
    }
}

/// A past state whose objects are not deleted while this value exists.
pub struct PastSnapshot(View);

impl PastSnapshot {
    pub fn get_snapshot(&self) -> &Snapshot {
        &self.0.snapshot
    }
}

/// Consecutive records, and the reservation of their memory.
pub struct RecordBatch {
    archive: Archive,
    _memory: Reservation,
}

impl RecordBatch {
    /// Returns the schema before the first record.
    pub fn get_schema(&self) -> &Arc<TenantSchema> {
        &self.archive.schema
    }

    pub fn get_last_position(&self) -> Position {
        self.archive.get_last_position()
    }

    pub fn is_empty(&self) -> bool {
        self.archive.records.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.archive.count_bytes()
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = PastRecord<'_>> {
        self.archive.iterate_records().map(|(position, bytes)| PastRecord { position, bytes })
    }
}

/// What the history has at one position: a log record or a [`Restoration`].
#[derive(Clone, Copy)]
pub struct PastRecord<'a> {
    pub position: Position,
    bytes: &'a Bytes,
}

/// The contents of a log record, and the reservation of their memory.
pub struct DecodedRecord<'a> {
    pub effects: Vec<Effect>,
    /// It is `None` unless the record is that of a commit that has succeeded.
    pub request_id: Option<CompactString>,
    /// It is `None` without a `request_id`, and if the record does not keep the request.
    pub sent_request: Option<SentRequest<'a>>,
    _memory: Reservation,
}

impl<'a> PastRecord<'a> {
    pub fn get_time_ms(self) -> u64 {
        get_record_time_ms(self.bytes)
    }

    /// Returns the size of the record, plus what its bulk patches add when they are applied.
    pub fn measure_expanded_bytes(self) -> usize {
        measure_expanded_record(self.bytes) as usize
    }

    /// Returns `None` if this is a log record.
    pub fn decode_restoration(self) -> Option<Restoration> {
        Restoration::decode_record(self.bytes)
    }

    /// Fails if this is a [`Restoration`].
    pub fn decode_log_record(self) -> Result<DecodedRecord<'a>> {
        let (change, _memory) = decode_reserved_record(self.position, self.bytes)?;
        let commit = change.request.filter(|request| RequestOutcome::is_commit(&request.outcome));
        let sent_request =
            commit.as_ref().and(split_resolutions(self.bytes)).map(|(request, _)| request);
        let request_id = commit.map(|request| request.id);
        Ok(DecodedRecord { effects: change.effects, request_id, sent_request, _memory })
    }
}
