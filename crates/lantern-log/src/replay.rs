//! Reads one tenant's records out of sealed streams.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lantern_api::{Epoch, Position};

use crate::{
    Binding, Extent, Log, LogError, Manifest, Slot,
    format::{StoredBatch, StoredRecord},
    get_blob_key,
    tail::{SealedStream, TailReader},
};

const MAX_BLOB_READ_COUNT: usize = 16;

/// Accumulates the records after a manifest's checkpoint, and checks that none is missing.
pub(crate) struct Replay<'a> {
    log: &'a Log,
    manifest: &'a Manifest,
    records: Vec<(Epoch, Position, StoredRecord)>,
}

impl<'a> Replay<'a> {
    pub(crate) fn new(log: &'a Log, manifest: &'a Manifest) -> Self {
        Self { log, manifest, records: Vec::new() }
    }

    pub(crate) fn get_last_position(&self) -> Position {
        Position(self.manifest.checkpoint_position.0 + self.records.len() as u64)
    }

    pub(crate) async fn read_closed_extent(&mut self, extent: &Extent) -> Result<(), LogError> {
        let stream = self.log.0.tails.get_stream(extent.binding.stream);
        self.read_extent(&stream, extent.binding, extent.end_slot).await?;
        let (expected, actual) = (extent.last_position, self.get_last_position());
        if actual != expected {
            let reason = format!("the extent ends at position {actual} instead of {expected}");
            return Err(LogError::new_corruption(extent.binding.stream.get_prefix(), reason));
        }
        Ok(())
    }

    /// Reads the batches of `binding` before `end_slot`, and returns the slots that held any.
    pub(crate) async fn read_extent(
        &mut self,
        stream: &std::sync::Arc<SealedStream>,
        binding: Binding,
        end_slot: Slot,
    ) -> Result<Option<Extent>, LogError> {
        let mut reader = TailReader::new(stream, binding.first_slot..end_slot);
        let mut extent: Option<Extent> = None;
        // An unreadable segment is harmless if the positions continue after it without a gap.
        let mut damage = None;
        while let Some((slot, segment)) = reader.read_next().await? {
            let segment = match segment {
                Ok(segment) => segment,
                Err(error) => {
                    damage = damage.or(Some(error));
                    continue;
                }
            };
            for batch in &segment.batches {
                if batch.tenant != self.manifest.tenant
                    || batch.epoch != binding.epoch
                    || batch.last_position <= self.manifest.checkpoint_position
                {
                    continue;
                }
                let earlier_damage = damage.take();
                self.add_batch(batch).map_err(|reason| {
                    let key = binding.stream.get_slot_key(slot);
                    earlier_damage.unwrap_or(LogError::new_corruption(key, reason))
                })?;
                extent = Some(Extent {
                    binding: extent.map_or(Binding { first_slot: slot, ..binding }, |e| e.binding),
                    end_slot: slot + 1,
                    last_position: batch.last_position,
                });
            }
        }
        damage.map_or(Ok(extent), Err)
    }

    fn add_batch(&mut self, batch: &StoredBatch) -> Result<(), String> {
        let records = batch.decode_records().map_err(|error| error.to_string())?;
        for (position, record) in records {
            let expected = self.get_last_position().0 + 1;
            if position.0 == expected {
                self.records.push((batch.epoch, position, record));
            } else if position > self.manifest.checkpoint_position {
                return Err(format!("found position {position} where {expected} was expected"));
            }
        }
        Ok(())
    }

    pub(crate) fn get_blobs(&self) -> Vec<(Epoch, Position)> {
        let blobs = self.records.iter().filter(|entry| matches!(entry.2, StoredRecord::Blob(_)));
        blobs.map(|(epoch, position, _)| (*epoch, *position)).collect()
    }

    /// Fetches the records that are stored as blobs, and returns all records.
    pub(crate) async fn resolve_blobs(self) -> Result<Vec<(Position, Bytes)>, LogError> {
        let mut records = Vec::with_capacity(self.records.len());
        let mut reads = Vec::new();
        for (index, (epoch, position, record)) in self.records.into_iter().enumerate() {
            match record {
                StoredRecord::Inline(record) => records.push((position, record)),
                StoredRecord::Blob(reference) => {
                    records.push((position, Bytes::new()));
                    let key = get_blob_key(&self.manifest.tenant, epoch, position);
                    let store = self.log.0.store.clone();
                    reads.push(async move {
                        store.read_blob(&key, reference).await.map(|record| (index, record))
                    });
                }
            }
        }
        let mut blobs = futures::stream::iter(reads).buffer_unordered(MAX_BLOB_READ_COUNT).boxed();
        while let Some((index, record)) = blobs.try_next().await? {
            records[index].1 = record;
        }
        Ok(records)
    }
}
