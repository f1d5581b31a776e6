//! Reads a stream from its trim to its end, without sealing it.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::{Bucket, BucketError};
use lantern_log::{
    LogError, LogReader, Manifest, Slot, StreamId,
    format::{
        BlobReference, Section, SlotObject, StoredBatch, StoredRecord, decode_end_record,
        decode_trim,
    },
};
use lantern_tenant::verify_record;

use crate::{
    CONCURRENCY, PRIORITY,
    pack::check_packs,
    report::{Finding, FindingKind, read_object},
};

/// How many slots are read at once. If all of them are missing, the scan continues at the next
/// listed one, since a lost trim can expose millions of collected slots.
const SLOTS_PER_READ: u64 = 128;

/// A batch without its inline records, which have been checked already.
pub(crate) struct BatchSummary {
    pub tenant: TenantName,
    pub epoch: Epoch,
    pub first_position: Position,
    pub last_position: Position,
    pub blobs: Result<Vec<(Position, BlobReference)>, Finding>,
}

type SectionSummary = Result<Vec<BatchSummary>, Finding>;

/// The sections of a segment with their slots, or the damage of an unreadable one with its own slot.
type SegmentSummary = Vec<(Slot, SectionSummary)>;

fn list_section_findings(section: &SectionSummary) -> Vec<Finding> {
    match section {
        // A redacted batch counts as missing, which matters only to a tenant that needs it.
        Ok(batches) => (batches.iter().filter_map(|batch| batch.blobs.as_ref().err()))
            .filter(|finding| !finding.is_missing())
            .cloned()
            .collect(),
        Err(finding) => vec![finding.clone()],
    }
}

/// The slots of a stream that count, in order.
#[derive(Default)]
pub(crate) struct StreamScan {
    pub slots: BTreeMap<Slot, SectionSummary>,
    /// Damage that hides where the stream ends, so that no tenant bound to it can be taken over.
    pub sealing_damage: Vec<Finding>,
    /// Damage that no takeover depends on.
    unused_damage: Vec<Finding>,
}

impl StreamScan {
    pub fn list_findings(&self) -> Vec<Finding> {
        let mut findings = [&self.sealing_damage[..], &self.unused_damage].concat();
        findings.extend(self.slots.values().flat_map(list_section_findings));
        findings
    }

    /// Adds one copy of the section of `slot`. A takeover uses an intact copy, or else the first
    /// readable one, so the damage of the others affects no tenant.
    fn add_section(&mut self, slot: Slot, mut section: SectionSummary) {
        let Some(chosen) = self.slots.get_mut(&slot) else {
            self.slots.insert(slot, section);
            return;
        };
        if chosen.is_err() || list_section_findings(&section).is_empty() {
            std::mem::swap(chosen, &mut section);
        }
        self.unused_damage.extend(list_section_findings(&section));
    }
}

/// Scans every stream that one of `manifests` refers to, up to the end that `reader` finds.
pub(crate) async fn scan_streams(
    bucket: &Bucket,
    reader: &LogReader,
    manifests: &[Manifest],
) -> Result<BTreeMap<StreamId, StreamScan>, LogError> {
    // For each stream: the first slot that anyone replays, and a slot that its end is not before.
    let mut bounds = BTreeMap::<StreamId, (Slot, Slot)>::new();
    for manifest in manifests {
        let extents =
            manifest.closed_extents.iter().map(|extent| (extent.binding, extent.end_slot));
        for (binding, end) in extents.chain(manifest.binding.map(|open| (open, open.first_slot))) {
            let entry = bounds.entry(binding.stream).or_insert((binding.first_slot, end));
            *entry = (entry.0.min(binding.first_slot), entry.1.max(end));
        }
    }
    let scans = futures::stream::iter(bounds).map(async |(id, (first_slot, min_end))| {
        Ok((id, Scanner { bucket, id }.scan_slots(reader, first_slot, min_end).await?))
    });
    scans.buffer_unordered(CONCURRENCY).try_collect().await
}

/// Returns the finding that `error` reports, or `error` itself if the bucket has failed.
pub(crate) async fn convert_log_error(
    bucket: &Bucket,
    error: LogError,
) -> Result<Finding, LogError> {
    match error {
        LogError::Corruption { key, reason } => Ok(Finding::new_invalid(key, reason)),
        LogError::NewerFormat { key, cause } => Ok(Finding::from_newer_format(key, cause)),
        LogError::Bucket(ref cause) => Finding::check_read_error(bucket, cause).await.ok_or(error),
        error => Err(error),
    }
}

struct Scanner<'a> {
    bucket: &'a Bucket,
    id: StreamId,
}

impl Scanner<'_> {
    async fn scan_slots(
        &self,
        reader: &LogReader,
        first_slot: Slot,
        mut min_end: Slot,
    ) -> Result<StreamScan, LogError> {
        let mut scan = StreamScan::default();
        let listing = self.bucket.list(&self.id.get_prefix(), PRIORITY).await?;
        let listed_slots: Vec<Slot> =
            listing.iter().filter_map(|object| lantern_log::parse_slot_key(&object.key)).collect();
        let end = match reader.find_stream_end(self.id).await {
            Ok(end) => {
                min_end = end;
                end
            }
            Err(error) => {
                scan.sealing_damage.push(convert_log_error(self.bucket, error).await?);
                listed_slots.last().map_or(min_end, |last| min_end.max(*last + 1))
            }
        };
        // The first listed slot is the best guess for an unreadable trim.
        let first_listed_slot = listed_slots.first().copied().unwrap_or(min_end);
        let mut trim = self.read_trim().await?.unwrap_or(first_listed_slot);

        let (mut start, mut absent_slots) = (first_slot.max(trim), Vec::new());
        let mut skipped_losses = Vec::new();
        while start < end {
            let slots = start..end.min(start + SLOTS_PER_READ);
            let segments = self.read_slots(slots.clone()).await?;
            let absent_count = segments.iter().filter(|(_, segment)| segment.is_none()).count();
            if absent_count > 0 {
                // The trim is published before any deletion, so it explains every legitimate absence.
                trim = self.read_trim().await?.unwrap_or(trim);
            }
            for (slot, segment) in segments {
                if segment.is_none() && (trim..min_end).contains(&slot) {
                    absent_slots.push(slot);
                }
                for (slot, section) in segment.into_iter().flatten() {
                    scan.add_section(slot, section);
                }
            }
            start = slots.end.max(trim);
            if absent_count as u64 == SLOTS_PER_READ && trim < slots.end {
                let mut later_slots = listed_slots.iter().copied().filter(|slot| *slot >= start);
                start = later_slots.next().unwrap_or(end).min(end);
                // One finding stands for the skipped slots, in which a binding may start.
                if let Some(&last_slot) = absent_slots.last().filter(|slot| **slot + 1 == slots.end)
                {
                    skipped_losses.push((start, last_slot));
                }
            }
        }
        // A slot may stay empty, or receive a seal, if a later segment has repeated its section.
        for (next_slot, lost_slot) in skipped_losses {
            let mut earlier_slots = (lost_slot.0..next_slot.0).rev().map(Slot);
            if let Some(slot) = earlier_slots.find(|slot| !scan.slots.contains_key(slot)) {
                scan.slots.insert(slot, Err(self.describe_loss(lost_slot)));
            }
        }
        for slot in absent_slots {
            scan.slots.entry(slot).or_insert_with(|| Err(self.describe_loss(slot)));
        }
        let packs = listing.iter().filter_map(|object| lantern_log::parse_pack_key(&object.key));
        let packs = packs.filter(|end_slot| *end_slot > trim).collect();
        scan.unused_damage = check_packs(self.bucket, self.id, packs).await?;
        let key = self.id.get_end_record_key();
        scan.unused_damage.extend(match read_object(self.bucket, &key).await? {
            Ok(object) => (object
                .and_then(|object| decode_end_record(self.id, &object.bytes).err()))
            .map(|error| Finding::from_decode_error(key, error)),
            Err(finding) => Some(finding),
        });
        if trim == Slot(0) && first_slot > trim && self.is_trim_lost().await? {
            let problem = "it is missing, although the first segment of its stream is gone";
            scan.unused_damage.push(Finding::new_invalid(self.id.get_trim_key(), problem));
        }
        Ok(scan)
    }

    fn describe_loss(&self, slot: Slot) -> Finding {
        let problem = "a confirmed segment is missing, and no trim records its collection";
        Finding::new_invalid(self.id.get_slot_key(slot), problem)
    }

    /// Returns whether slot 0, which is known to have held a segment, is empty without a trim.
    async fn is_trim_lost(&self) -> Result<bool, BucketError> {
        let segments = self.read_slots(Slot(0)..Slot(1)).await?;
        Ok(segments[0].1.is_none() && self.read_trim().await? == Some(Slot(0)))
    }

    /// Returns `None` for an unreadable trim, which the search for the end has reported.
    async fn read_trim(&self) -> Result<Option<Slot>, BucketError> {
        let Ok(object) = read_object(self.bucket, &self.id.get_trim_key()).await? else {
            return Ok(None);
        };
        Ok(object.map_or(Some(Slot(0)), |object| decode_trim(self.id, &object.bytes).ok()))
    }

    /// `None` stands for a slot that is empty or holds a seal.
    async fn read_slots(
        &self,
        slots: Range<Slot>,
    ) -> Result<Vec<(Slot, Option<SegmentSummary>)>, BucketError> {
        let reads = futures::stream::iter(slots.start.iterate_until(slots.end)).map(async |slot| {
            let segment = match read_object(self.bucket, &self.id.get_slot_key(slot)).await? {
                Ok(object) => object.and_then(|object| self.decode_slot(slot, &object.bytes)),
                Err(finding) => Some(vec![(slot, Err(finding))]),
            };
            Ok((slot, segment))
        });
        reads.buffer_unordered(2 * CONCURRENCY).try_collect().await
    }

    fn decode_slot(&self, slot: Slot, object: &Bytes) -> Option<SegmentSummary> {
        let key = self.id.get_slot_key(slot);
        match SlotObject::decode(self.id, slot, object) {
            Ok(SlotObject::Segment(segment)) => {
                let summarize_section = |section: &Section| {
                    let batches = section.batches.iter().map(|batch| summarize_batch(&key, batch));
                    (section.slot, Ok(batches.collect()))
                };
                Some(segment.sections.iter().map(|section| summarize_section(section)).collect())
            }
            Ok(SlotObject::Seal) => None,
            Err(error) => Some(vec![(slot, Err(Finding::from_decode_error(key, error)))]),
        }
    }
}

fn summarize_batch(key: &str, batch: &StoredBatch) -> BatchSummary {
    let list_blobs = || {
        if batch.is_redacted() {
            let problem = format!("the batch of tenant {} has been redacted", batch.tenant);
            return Err(Finding { key: key.to_owned(), problem, kind: FindingKind::Missing });
        }
        let mut blobs = Vec::new();
        for (position, record) in
            batch.decode_records().map_err(|error| Finding::from_decode_error(key, error))?
        {
            match record {
                StoredRecord::Blob(reference) => blobs.push((position, reference)),
                StoredRecord::Inline(record) => {
                    verify_record(position, &record)
                        .map_err(|error| Finding::from_record_error(key, error))?;
                }
            }
        }
        Ok(blobs)
    };
    BatchSummary {
        tenant: batch.tenant.clone(),
        epoch: batch.epoch,
        first_position: batch.first_position,
        last_position: batch.last_position,
        blobs: list_blobs(),
    }
}
