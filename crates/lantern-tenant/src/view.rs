//! A snapshot together with the references that keep its objects in the bucket.

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, Position};
use lantern_index::prefetch::prefetch;
use lantern_run::RunStore;
use lantern_snapshot::{Change, MergeOutput, PartId, Reservation, Snapshot};

use crate::{
    error::Result,
    objects::{ObjectRegistry, ObjectSet},
    record::{RequestOutcome, decode_record, measure_expanded_record},
};

/// Another thread has written the records, usually long ago, so decoding loads this many ahead.
const RECORD_PREFETCH_DISTANCE: usize = 2;
/// The request id and the start of the first effect.
const RECORD_HEAD_BYTES: usize = 128;
/// Decoding skips the vectors of a row, and reads its fields and edges, which follow them.
const RECORD_TAIL_BYTES: usize = 1536;

fn prefetch_record((_, record): &(Position, Bytes)) {
    prefetch(&record[..record.len().min(RECORD_HEAD_BYTES)]);
    prefetch(&record[record.len().saturating_sub(RECORD_TAIL_BYTES)..]);
}

/// A snapshot whose objects are not deleted while it is in use.
#[derive(Clone)]
pub(crate) struct View {
    pub snapshot: Snapshot,
    pub objects: ObjectSet,
    /// The position of the last record up to the snapshot's that had an effect.
    pub last_write_position: Position,
    /// The total size of the records that this epoch has applied up to the snapshot's position.
    pub record_bytes: u64,
    /// The transactions committed up to that position, in all epochs.
    pub commit_count: u64,
    /// Rises whenever parts are replaced. Views of one position have the
    /// same contents, and the one with the higher revision has the newer runs.
    pub revision: u64,
}

impl View {
    pub fn open(
        store: &RunStore,
        registry: &ObjectRegistry,
        position: Position,
        encoded_snapshot: &[u8],
    ) -> Result<Self, ApiError> {
        let snapshot = Snapshot::open(store.clone(), position, encoded_snapshot)?;
        Ok(Self::from_snapshot(registry, snapshot))
    }

    pub fn from_snapshot(registry: &ObjectRegistry, snapshot: Snapshot) -> Self {
        Self {
            objects: registry.hold_objects(snapshot.get_object_keys()),
            last_write_position: snapshot.get_position(),
            snapshot,
            record_bytes: 0,
            commit_count: 0,
            revision: 0,
        }
    }

    /// Returns whether this view is from a pin or from the history. The replica's start at revision 1.
    pub fn is_past(&self) -> bool {
        self.revision == 0
    }

    pub fn get_position(&self) -> Position {
        self.snapshot.get_position()
    }

    /// Returns the view after `records`, which follow its position.
    pub async fn apply_records(self, records: &[(Position, Bytes)]) -> Result<Self> {
        self.apply_records_with(records, |position, record| Ok(decode_record(position, record)?))
            .await
    }

    /// Like [`Self::apply_records`], with [`Snapshot::apply_provisionally`].
    pub async fn apply_records_provisionally(
        mut self,
        records: &[(Position, Bytes)],
    ) -> Result<Self> {
        let changes =
            self.decode_changes(records, |position, record| Ok(decode_record(position, record)?))?;
        self.snapshot = self.snapshot.apply_provisionally(&changes).await?;
        Ok(self)
    }

    pub async fn apply_records_with(
        mut self,
        records: &[(Position, Bytes)],
        decode_record: impl Fn(Position, &Bytes) -> Result<Change>,
    ) -> Result<Self> {
        let changes = self.decode_changes(records, decode_record)?;
        self.snapshot = self.snapshot.apply(&changes).await?;
        Ok(self)
    }

    /// Decodes `records`, and adds them to the counters of this view.
    fn decode_changes(
        &mut self,
        records: &[(Position, Bytes)],
        decode_record: impl Fn(Position, &Bytes) -> Result<Change>,
    ) -> Result<Vec<Change>> {
        let mut changes = Vec::with_capacity(records.len());
        records.iter().take(RECORD_PREFETCH_DISTANCE).for_each(prefetch_record);
        for (index, (position, record)) in records.iter().enumerate() {
            records.get(index + RECORD_PREFETCH_DISTANCE).into_iter().for_each(prefetch_record);
            let change = decode_record(*position, record)?;
            if !change.effects.is_empty() {
                self.last_write_position = *position;
            }
            self.record_bytes += measure_expanded_record(record);
            let outcome = change.request.as_ref().map(|request| &request.outcome[..]);
            self.commit_count += u64::from(outcome.is_some_and(RequestOutcome::is_commit));
            changes.push(change);
        }
        Ok(changes)
    }

    pub fn reserve_parts(&self, part_ids: &[PartId]) -> Result<Reservation> {
        let report_error =
            || ApiError::new(ErrorCode::Internal, "a part is reserved by two merges");
        Ok(self.snapshot.reserve_parts(part_ids).ok_or_else(report_error)?)
    }

    pub fn replace_parts(
        mut self,
        registry: &ObjectRegistry,
        merges: &[MergeOutput],
    ) -> Result<Self> {
        for merge in merges {
            self.snapshot = self.snapshot.replace_parts(merge)?;
        }
        self.objects = registry.hold_objects(self.snapshot.get_object_keys());
        self.revision += 1;
        Ok(self)
    }
}
