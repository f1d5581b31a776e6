//! Reads one tenant's records out of sealed streams.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all};
use lantern_api::{Epoch, Position};
use lantern_bucket::Priority;

use crate::{
    Binding, Extent, Log, LogError, Manifest, Slot,
    deferred::RecordSummary,
    format::{BlobReference, DecodeError, StoredRecord},
    get_blob_key,
    mutation::Mutation,
    tail::{SealedStream, TailReader},
};

const MAX_BLOB_READ_COUNT: usize = 16;

/// A tenant with more fragments that lack key hashes has small records, and waits for its ranges.
const MAX_URGENT_FRAGMENT_COUNT: usize = 8;

/// Accumulates the records after a manifest's checkpoint, and checks that none is missing.
pub(crate) struct Replay<'a> {
    log: &'a Log,
    manifest: &'a Manifest,
    /// The position before that of the first record.
    start_position: Position,
    pub(crate) records: Vec<(Epoch, Position, StoredRecord)>,
}

/// The progress of reading one binding.
struct ExtentScan {
    binding: Binding,
    /// The slots in which records have been found.
    extent: Option<Extent>,
    /// An unreadable segment. It is harmless if the positions continue after it without a gap.
    damage: Option<LogError>,
}

impl<'a> Replay<'a> {
    pub(crate) fn new(log: &'a Log, manifest: &'a Manifest) -> Self {
        Self { log, manifest, start_position: manifest.checkpoint_position, records: Vec::new() }
    }

    pub(crate) fn get_last_position(&self) -> Position {
        Position(self.start_position.0 + self.records.len() as u64)
    }

    pub(crate) async fn read_closed_extent(&mut self, extent: &Extent) -> Result<(), LogError> {
        let stream = self.log.0.tails.get_stream(extent.binding.stream);
        let record_count = self.records.len();
        if let Err(error) = self.read_extent(&stream, extent.binding, extent.end_slot).await {
            // The pack with the extent's last slots ends after it, and may have the damaged records.
            let pack = stream.store.round_to_pack(extent.end_slot) + stream.store.pack_slot_count;
            if !matches!(error, LogError::Corruption { .. })
                || stream.read_packed_tail(pack).await?.index.end_slot < pack
            {
                return Err(error);
            }
            self.records.truncate(record_count);
            self.read_extent(&stream, extent.binding, pack).await?;
        }
        let (expected, actual) = (extent.last_position, self.get_last_position());
        if actual != expected {
            let reason = format!("the extent ends at position {actual} instead of {expected}");
            return Err(LogError::new_corruption(extent.binding.stream.get_prefix(), reason));
        }
        Ok(())
    }

    /// Reads the records of `binding` before `end_slot`, and returns the slots that held any.
    pub(crate) async fn read_extent(
        &mut self,
        stream: &Arc<SealedStream>,
        binding: Binding,
        end_slot: Slot,
    ) -> Result<Option<Extent>, LogError> {
        let mut scan = ExtentScan { binding, extent: None, damage: None };
        let tail = stream.read_packed_tail(end_slot).await?;
        let clip_slots = |slots: &Range<Slot>| slots.start.max(binding.first_slot)..slots.end;
        let unpacked_slots = clip_slots(&(tail.index.end_slot..end_slot));
        // Every tenant's open needs these segments, so no fragment competes with them for the link.
        let mut reader = TailReader::new(stream, unpacked_slots.clone(), Priority::Segment)
            .pass_unreadable_sections();
        while tail.index.end_slot > Slot(0) && reader.read_next().await?.is_some() {}
        let mut reads = Vec::new();
        for fragment in tail.find_fragments(&self.manifest.tenant, binding.epoch) {
            if fragment.last_position > self.manifest.checkpoint_position {
                if fragment.location.is_none() {
                    stream.prefetch_sections(clip_slots(&fragment.slots), Priority::Blob);
                }
                reads.push((
                    clip_slots(&fragment.slots),
                    stream.start_fragment_read(&tail, fragment),
                ));
            }
        }
        for (slots, read) in reads {
            match read.await? {
                Some(records) => self.add_records(&mut scan, slots, Ok(records))?,
                None if Mutation::SkipUnreadableFragment.is_active() => {}
                None => self.read_segments(&mut scan, stream, slots, Priority::Blob).await?,
            }
        }
        if !(Mutation::EndAtPack.is_active() && tail.index.end_slot > Slot(0)) {
            self.read_segments(&mut scan, stream, unpacked_slots, Priority::Segment).await?;
        }
        scan.damage.map_or(Ok(scan.extent), Err)
    }

    /// Like [`Self::read_extent`] from the checkpoint on, but downloads no fragment whose key hashes
    /// the index has, nor its blobs. Returns `None` if that would save nothing.
    pub(crate) async fn summarize_extent(
        mut self,
        stream: &Arc<SealedStream>,
        binding: Binding,
        end_slot: Slot,
    ) -> Result<Option<(Vec<RecordSummary>, Extent)>, LogError> {
        let mut scan = ExtentScan { binding, extent: None, damage: None };
        let (tail, mut summaries) = (stream.read_packed_tail(end_slot).await?, Vec::new());
        let mut fragments =
            Vec::from_iter(tail.find_fragments(&self.manifest.tenant, binding.epoch));
        fragments.retain(|fragment| fragment.last_position > self.manifest.checkpoint_position);
        let urgent_count =
            fragments.iter().filter(|fragment| fragment.key_hashes.is_none()).count();
        if urgent_count > MAX_URGENT_FRAGMENT_COUNT {
            return Ok(None);
        }
        for fragment in fragments {
            let slots = fragment.slots.start.max(binding.first_slot)..fragment.slots.end;
            let Some(hashes) = &fragment.key_hashes else {
                match stream.read_urgent_fragment(fragment).await? {
                    Some(records) => self.add_records(&mut scan, slots, Ok(records))?,
                    None => self.read_segments(&mut scan, stream, slots, Priority::Segment).await?,
                }
                summaries.extend(self.take_summaries().await?);
                continue;
            };
            let covered_count = self.start_position.next().0.checked_sub(fragment.first_position.0);
            let Some(covered_count) = covered_count else { return Ok(None) };
            summaries.extend(
                hashes.iter().skip(covered_count as usize).copied().map(RecordSummary::Deferred),
            );
            self.start_position = fragment.last_position;
            self.add_records(&mut scan, slots, Ok(Vec::new()))?;
        }
        let unpacked_slots = tail.index.end_slot.max(binding.first_slot)..end_slot;
        self.read_segments(&mut scan, stream, unpacked_slots, Priority::Segment).await?;
        scan.damage.map_or(Ok(()), Err)?;
        summaries.extend(self.take_summaries().await?);
        let is_deferred =
            summaries.iter().any(|summary| matches!(summary, RecordSummary::Deferred(_)));
        Ok(scan.extent.filter(|_| is_deferred).map(|extent| (summaries, extent)))
    }

    /// Removes the records that have been read, and returns their summaries.
    async fn take_summaries(&mut self) -> Result<Vec<RecordSummary>, LogError> {
        self.start_position = self.get_last_position();
        let (log, tenant, mut reads) = (&self.log.0, &self.manifest.tenant, Vec::new());
        for (epoch, position, record) in self.records.drain(..) {
            reads.push(async move {
                match record {
                    StoredRecord::Inline(record) => Ok(RecordSummary::Loaded(record)),
                    StoredRecord::Blob(BlobReference { key_hash: Some(hash), .. }) => {
                        Ok(RecordSummary::Deferred(hash))
                    }
                    // Only the whole blob has a checksum, and a damaged key would hide a retry.
                    StoredRecord::Blob(reference) => {
                        let key = get_blob_key(tenant, epoch, position);
                        let record = log.store.read_blob(&key, reference).boxed().await?;
                        let hash = (log.options.hash_key)(&record);
                        Ok(hash.map_or(RecordSummary::Loaded(record), RecordSummary::Deferred))
                    }
                }
            });
        }
        try_join_all(reads).await
    }

    async fn read_segments(
        &mut self,
        scan: &mut ExtentScan,
        stream: &Arc<SealedStream>,
        slots: Range<Slot>,
        priority: Priority,
    ) -> Result<(), LogError> {
        let mut reader = TailReader::new(stream, slots, priority).pass_unreadable_sections();
        while let Some((slot, section)) = reader.read_next().await? {
            let section = match section {
                Ok(section) => section,
                Err(error) => {
                    scan.damage.get_or_insert(error);
                    continue;
                }
            };
            for batch in &section.batches {
                if batch.tenant == self.manifest.tenant
                    && batch.epoch == scan.binding.epoch
                    && batch.last_position > self.manifest.checkpoint_position
                {
                    self.add_records(scan, slot..slot + 1, batch.decode_records())?;
                }
            }
        }
        Ok(())
    }

    /// Appends the `records` that were found in `slots`.
    fn add_records(
        &mut self,
        scan: &mut ExtentScan,
        slots: Range<Slot>,
        records: Result<Vec<(Position, StoredRecord)>, DecodeError>,
    ) -> Result<(), LogError> {
        let (binding, earlier_damage) = (scan.binding, scan.damage.take());
        let create_error = |reason: String| {
            let key = binding.stream.get_slot_key(slots.start);
            earlier_damage.clone().unwrap_or(LogError::new_corruption(key, reason))
        };
        for (position, record) in records.map_err(|error| create_error(error.to_string()))? {
            let expected = self.get_last_position().next();
            if position == expected {
                self.records.push((binding.epoch, position, record));
            } else if position > self.manifest.checkpoint_position {
                let reason = format!("found position {position} where {expected} was expected");
                return Err(create_error(reason));
            }
        }
        let first_slot = scan.extent.map_or(slots.start, |extent| extent.binding.first_slot);
        scan.extent = Some(Extent {
            binding: Binding { first_slot, ..binding },
            end_slot: slots.end,
            last_position: self.get_last_position(),
        });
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
