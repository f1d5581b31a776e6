//! Reads a stream from its trim to its end, without sealing it.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::{Bucket, BucketError};
use lantern_log::{
    Manifest, Slot, StreamId,
    format::{BlobReference, SlotHeader, SlotObject, StoredBatch, StoredRecord, decode_trim},
};
use lantern_tenant::verify_record;

use crate::{CONCURRENCY, PRIORITY, pack::check_packs, report::Finding};

/// How many slots past the last listed or confirmed one are read at once.
const READ_AHEAD: u64 = 8;

/// How many batches of read-ahead follow a writer that keeps adding segments.
const MAX_READ_AHEAD_COUNT: usize = 256;

/// A batch without its inline records, which have been checked already.
pub(crate) struct BatchSummary {
    pub tenant: TenantName,
    pub epoch: Epoch,
    pub first_position: Position,
    pub last_position: Position,
    pub blobs: Result<Vec<(Position, BlobReference)>, Finding>,
}

enum SlotContent {
    Empty,
    Seal,
    Segment { first_unconfirmed_slot: Slot, batches: Result<Vec<BatchSummary>, Finding> },
    DamagedHeader(Finding),
}

/// The slots of a stream that count, in order.
#[derive(Default)]
pub(crate) struct StreamScan {
    pub slots: BTreeMap<Slot, Result<Vec<BatchSummary>, Finding>>,
    /// Damage that hides where the stream ends, so that no tenant bound to it can be taken over.
    pub sealing_damage: Vec<Finding>,
    pack_damage: Vec<Finding>,
}

impl StreamScan {
    pub fn list_findings(&self) -> Vec<Finding> {
        let mut findings = [&self.sealing_damage[..], &self.pack_damage].concat();
        for content in self.slots.values() {
            match content {
                Ok(batches) => {
                    findings.extend(batches.iter().filter_map(|b| b.blobs.as_ref().err().cloned()))
                }
                Err(finding) => findings.push(finding.clone()),
            }
        }
        findings
    }
}

/// Scans every stream that one of `manifests` refers to.
pub(crate) async fn scan_streams(
    bucket: &Bucket,
    manifests: &[Manifest],
) -> Result<BTreeMap<StreamId, StreamScan>, BucketError> {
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
        Scanner { bucket, id }.scan_slots(first_slot, min_end).await.map(|scan| (id, scan))
    });
    scans.buffer_unordered(CONCURRENCY).try_collect().await
}

struct Scanner<'a> {
    bucket: &'a Bucket,
    id: StreamId,
}

impl Scanner<'_> {
    async fn scan_slots(
        &self,
        first_slot: Slot,
        mut min_end: Slot,
    ) -> Result<StreamScan, BucketError> {
        let mut scan = StreamScan::default();
        // Without a trim, the first listed slot is the best guess for it.
        let listing = self.bucket.list(&self.id.get_prefix(), PRIORITY).await?;
        let listed_slots: Vec<Slot> =
            listing.iter().filter_map(|object| lantern_log::parse_slot_key(&object.key)).collect();
        let trim = self.read_trim().await?.unwrap_or_else(|finding| {
            scan.sealing_damage.push(finding);
            listed_slots.first().copied().unwrap_or(min_end)
        });

        let mut contents = BTreeMap::new();
        let mut start = first_slot.max(trim);
        let mut end = listed_slots.last().map_or(start, |last| start.max(*last + 1)).max(min_end);
        for _ in 0..MAX_READ_AHEAD_COUNT {
            contents
                .extend(self.read_slots(start.iterate_until(end + READ_AHEAD).collect()).await?);
            let mut read_ahead = contents.range(end..).map(|(_, content)| content);
            if read_ahead.all(|content| matches!(content, SlotContent::Empty)) {
                break;
            }
            (start, end) = (end + READ_AHEAD, end + READ_AHEAD);
        }
        for content in contents.values() {
            if let SlotContent::Segment { first_unconfirmed_slot, .. } = content {
                min_end = min_end.max(*first_unconfirmed_slot);
            }
        }

        // A slot before `min_end` has held a segment, but perhaps only since it was read, and it
        // may have been trimmed since.
        let absent = contents
            .range(..min_end)
            .filter(|(_, c)| matches!(c, SlotContent::Empty | SlotContent::Seal));
        let absent_slots = absent.map(|(slot, _)| *slot).collect();
        contents.extend(self.read_slots(absent_slots).await?);
        let final_trim = self.read_trim().await?.unwrap_or(trim);
        for (slot, content) in contents {
            let content = match content {
                SlotContent::Segment { batches, .. } => batches,
                _ if slot < final_trim => continue,
                SlotContent::DamagedHeader(finding) if slot >= min_end => {
                    scan.sealing_damage.push(finding);
                    break;
                }
                SlotContent::DamagedHeader(finding) => Err(finding),
                SlotContent::Empty | SlotContent::Seal if slot >= min_end => break,
                SlotContent::Empty | SlotContent::Seal => {
                    let problem = "a confirmed segment is missing";
                    Err(Finding::new_invalid(self.id.get_slot_key(slot), problem))
                }
            };
            scan.slots.insert(slot, content);
        }
        let packs = listing.iter().filter_map(|object| lantern_log::parse_pack_key(&object.key));
        let packs = packs.filter(|end_slot| *end_slot > final_trim).collect();
        scan.pack_damage = check_packs(self.bucket, self.id, packs).await?;
        Ok(scan)
    }

    async fn read_trim(&self) -> Result<Result<Slot, Finding>, BucketError> {
        let key = self.id.get_trim_key();
        let Some(object) = self.bucket.get(&key, PRIORITY).await? else { return Ok(Ok(Slot(0))) };
        Ok(decode_trim(self.id, &object.bytes)
            .map_err(|error| Finding::from_decode_error(key, error)))
    }

    async fn read_slots(&self, slots: Vec<Slot>) -> Result<Vec<(Slot, SlotContent)>, BucketError> {
        let reads = futures::stream::iter(slots).map(async |slot| {
            let object = self.bucket.get(&self.id.get_slot_key(slot), PRIORITY).await?;
            Ok((
                slot,
                object.map_or(SlotContent::Empty, |object| self.decode_slot(slot, &object.bytes)),
            ))
        });
        reads.buffer_unordered(2 * CONCURRENCY).try_collect().await
    }

    fn decode_slot(&self, slot: Slot, object: &Bytes) -> SlotContent {
        let key = self.id.get_slot_key(slot);
        let first_unconfirmed_slot = match SlotHeader::decode(self.id, slot, object) {
            Ok(SlotHeader::Segment { first_unconfirmed_slot, .. }) => first_unconfirmed_slot,
            Ok(SlotHeader::Seal) => return SlotContent::Seal,
            Err(error) => {
                return SlotContent::DamagedHeader(Finding::from_decode_error(key, error));
            }
        };
        let batches = match SlotObject::decode(self.id, slot, object) {
            Ok(SlotObject::Segment(segment)) => {
                Ok(segment.batches.iter().map(|batch| summarize_batch(&key, batch)).collect())
            }
            Ok(SlotObject::Seal) => return SlotContent::Seal,
            Err(error) => Err(Finding::from_decode_error(key, error)),
        };
        SlotContent::Segment { first_unconfirmed_slot, batches }
    }
}

fn summarize_batch(key: &str, batch: &StoredBatch) -> BatchSummary {
    let list_blobs = || {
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
