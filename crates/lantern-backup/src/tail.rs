//! Reads the records after checkpoints without fencing their writer.
//!
//! A successor seals the first empty slot of a stream, so every segment in the unbroken sequence
//! from the trim counts, whether it has been acknowledged yet or not.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::Bucket;
use lantern_log::{
    Binding, Manifest, Slot, StreamId,
    format::{SlotObject, StoredRecord, decode_blob, decode_trim},
    get_blob_key,
};

use crate::database::PRIORITY;

/// This reads about ten times as fast as a writer adds segments.
const READ_CONCURRENCY: usize = 32;

type EpochRecords = BTreeMap<Position, StoredRecord>;

/// The records that the streams of some tenants held at one moment.
pub(crate) struct Tails(BTreeMap<(TenantName, Epoch), EpochRecords>);

fn list_bindings(manifest: &Manifest) -> impl Iterator<Item = Binding> {
    manifest.closed_extents.iter().map(|extent| extent.binding).chain(manifest.binding)
}

impl Tails {
    /// Reads each stream of `manifests` once. Records that were trimmed meanwhile are left out.
    pub async fn read_streams(
        bucket: &Bucket,
        manifests: impl Iterator<Item = &Manifest>,
    ) -> Result<Self> {
        let (mut tails, mut first_slots) = (Self(BTreeMap::new()), BTreeMap::new());
        for manifest in manifests {
            for Binding { epoch, stream, first_slot } in list_bindings(manifest) {
                tails.0.insert((manifest.tenant.clone(), epoch), EpochRecords::new());
                let min_slot = first_slots.entry(stream).or_insert(first_slot);
                *min_slot = first_slot.min(*min_slot);
            }
        }
        for (stream, first_slot) in first_slots {
            let mut start = first_slot.max(read_trim(bucket, stream).await?);
            loop {
                let end = tails.read_segments(bucket, stream, start).await?;
                // A slot below the trim may have been collected, and then is not the end.
                start = read_trim(bucket, stream).await?;
                if start <= end {
                    break;
                }
            }
        }
        Ok(tails)
    }

    /// Returns the first slot from `start` on that holds no segment.
    async fn read_segments(
        &mut self,
        bucket: &Bucket,
        stream: StreamId,
        start: Slot,
    ) -> Result<Slot> {
        let read_slot = async |slot| bucket.get(&stream.get_slot_key(slot), PRIORITY).await;
        let mut objects = stream::iter(start.iterate_until(Slot(u64::MAX)))
            .map(read_slot)
            .buffered(READ_CONCURRENCY);
        let mut slot = start;
        while let Some(Some(object)) = objects.try_next().await?
            && let SlotObject::Segment(segment) = SlotObject::decode(stream, slot, &object.bytes)
                .with_context(|| stream.get_slot_key(slot))?
        {
            for batch in segment.batches {
                if let Some(records) = self.0.get_mut(&(batch.tenant.clone(), batch.epoch)) {
                    records
                        .extend(batch.decode_records().with_context(|| stream.get_slot_key(slot))?);
                }
            }
            slot = slot + 1;
        }
        Ok(slot)
    }

    /// Returns the consecutive records after the checkpoint of `manifest`.
    pub async fn resolve_records(
        &self,
        bucket: &Bucket,
        manifest: &Manifest,
    ) -> Result<Vec<(Position, Bytes)>> {
        let (mut records, mut next_position) = (Vec::new(), manifest.checkpoint_position.next());
        for Binding { epoch, .. } in list_bindings(manifest) {
            for (&position, record) in
                self.0[&(manifest.tenant.clone(), epoch)].range(next_position..)
            {
                ensure!(
                    position == next_position,
                    "the record at position {next_position} is missing"
                );
                let record = match record {
                    StoredRecord::Inline(record) => record.clone(),
                    StoredRecord::Blob(reference) => {
                        let key = get_blob_key(&manifest.tenant, epoch, position);
                        let object = bucket.get(&key, PRIORITY).await?;
                        let bytes =
                            object.with_context(|| format!("object {key} is missing"))?.bytes;
                        decode_blob(*reference, &bytes).context(key)?
                    }
                };
                records.push((position, record));
                next_position = position.next();
            }
        }
        Ok(records)
    }
}

async fn read_trim(bucket: &Bucket, stream: StreamId) -> Result<Slot> {
    let key = stream.get_trim_key();
    let Some(object) = bucket.get(&key, PRIORITY).await? else { return Ok(Slot(0)) };
    decode_trim(stream, &object.bytes).context(key)
}
