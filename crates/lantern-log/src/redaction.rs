//! Overwrites the covered records of a sealed stream whose trim a damaged tenant holds back.
//!
//! The trim cannot pass a batch that no checkpoint covers, so one tenant that cannot be opened would
//! keep all other tenants' later records in the bucket, erased ones included. A *redaction* overwrites
//! the payloads that a trim would have deleted, and changes no other byte of a segment or a pack.
//!
//! The headers, directories and indexes stay, so the search for the end finds the same evidence. A
//! reader skips a payload that its manifest covers. One with an older manifest gets a checksum error
//! and never a shorter log, also in an earlier release.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{Position, TenantName};
use lantern_bucket::{CasOutcome, Priority};

use crate::{
    Log, LogError, Manifest, Slot, StreamId,
    format::{PackIndex, SlotObject, redact_payload},
    frontier::StreamListing,
    tail::SealedStream,
};

/// The takeovers and checkpoints of intact tenants have freed a stream long before this time.
const REDACTION_DELAY: Duration = Duration::from_secs(120);
const MAX_CONCURRENT_OBJECT_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct RedactionState {
    /// When a collection first left a part of the tail.
    first_pin_time: Option<Duration>,
    /// The tenants with uncovered batches at the start of the last redaction.
    pinning_tenants: Option<Vec<TenantName>>,
}

/// The location of a batch's or a fragment's records in an object.
struct Payload {
    tenant: TenantName,
    last_position: Position,
    range: Range<usize>,
    is_intact: bool,
}

#[derive(Clone, Copy)]
enum StreamObject {
    Segment(Slot),
    Pack(Slot),
}

impl StreamObject {
    fn get_key(self, id: StreamId) -> String {
        match self {
            Self::Segment(slot) => id.get_slot_key(slot),
            Self::Pack(end_slot) => id.get_pack_key(end_slot),
        }
    }

    /// Returns `None` if the header, the directory or the index of `bytes` is unreadable.
    fn list_payloads(self, id: StreamId, bytes: &Bytes) -> Option<Vec<Payload>> {
        let mut payloads = Vec::new();
        match self {
            Self::Segment(slot) => {
                let SlotObject::Segment(segment) = SlotObject::decode(id, slot, bytes).ok()? else {
                    return None;
                };
                // The payloads fill the end of a segment, in the order of their batches.
                let lengths = segment.iterate_batches().map(|batch| batch.payload_length as usize);
                let mut offset = bytes.len() - lengths.sum::<usize>();
                for batch in segment.iterate_batches() {
                    let range = offset..offset + batch.payload_length as usize;
                    offset = range.end;
                    payloads.push(Payload {
                        tenant: batch.tenant.clone(),
                        last_position: batch.last_position,
                        range,
                        is_intact: batch.decode_records().is_ok(),
                    });
                }
            }
            Self::Pack(end_slot) => {
                for packed in PackIndex::decode(id, end_slot, bytes).ok()?.tenants {
                    for fragment in &packed.fragments {
                        let location = fragment.get_payload_range();
                        let Some((_, range)) = location.filter(|(pack, _)| *pack == end_slot)
                        else {
                            continue;
                        };
                        let range = range.start as usize..range.end as usize;
                        payloads.push(Payload {
                            tenant: packed.tenant.clone(),
                            last_position: fragment.last_position,
                            is_intact: fragment.decode_records(bytes.get(range.clone())?).is_ok(),
                            range,
                        });
                    }
                }
            }
        }
        Some(payloads)
    }
}

impl Log {
    /// Call after each collection that leaves the `slots` of `stream`, because `pinning_tenants` or an
    /// unreadable `damaged_slot` hold its trim back. Starts a redaction once that has lasted for
    /// [`REDACTION_DELAY`], and again whenever those tenants change.
    pub(crate) fn schedule_redaction(
        &self,
        stream: &Arc<SealedStream>,
        slots: Range<Slot>,
        damaged_slot: Option<Slot>,
        pinning_tenants: &[TenantName],
    ) {
        let (id, now, mut state) = (stream.id, self.0.runtime.now(), stream.redaction.lock());
        if id.is_dedicated()
            || now < *state.first_pin_time.get_or_insert(now) + REDACTION_DELAY
            || state.pinning_tenants.as_deref() == Some(pinning_tenants)
        {
            return;
        }
        state.pinning_tenants = Some(pinning_tenants.to_vec());
        self.run_in_background(Duration::ZERO, move |log| {
            let slots = slots.clone();
            async move {
                let result = log.redact_stream(id, slots, damaged_slot).await;
                // MinIO ignores `If-Match` on a missing key, so a write may have undone a concurrent trim.
                log.schedule_stream_sweep(id);
                result
            }
        });
    }

    #[lantern_runtime::boxed_future]
    async fn redact_stream(
        &self,
        id: StreamId,
        slots: Range<Slot>,
        damaged_slot: Option<Slot>,
    ) -> Result<(), LogError> {
        let listing = StreamListing::list_objects(&self.0.store, id, Slot(0), Priority::Background);
        let listing = listing.await?;
        // A takeover may have ended at a seal in the slot of a lost segment. A checkpoint then has the
        // positions of the later batches, but not their records.
        let mut seals = listing.seals.iter().copied();
        let false_end = damaged_slot.and_then(|slot| seals.find(|seal| *seal >= slot));
        let end = slots.end.min(false_end.unwrap_or(slots.end));
        // Late uploads also land below the trim and after the end, where no sweep deletes them yet.
        let has_true_end = end == slots.end
            && match self.check_objects_after_end(id, end, &listing, true).await {
                Err(LogError::Corruption { .. }) => false,
                result => result.map(|()| true)?,
            };
        let segments = listing.segments.into_iter().filter(|slot| *slot < end || has_true_end);
        let packs = listing.packs.into_iter().filter(|end_slot| *end_slot <= end);
        let objects = segments.map(StreamObject::Segment).chain(packs.map(StreamObject::Pack));
        let manifests = tokio::sync::Mutex::default();
        let redactions =
            Vec::from_iter(objects.map(|object| self.redact_object(id, object, end, &manifests)));
        stream::iter(redactions).buffer_unordered(MAX_CONCURRENT_OBJECT_COUNT).try_collect().await
    }

    /// `manifests` has those that the redaction has read so far, as [`Self::read_manifests`] returns them.
    /// No batch after `end` was committed, so no checkpoint need ever cover its position. It is
    /// redacted once its tenant has left the stream.
    async fn redact_object(
        &self,
        id: StreamId,
        object: StreamObject,
        end: Slot,
        manifests: &tokio::sync::Mutex<BTreeMap<TenantName, Option<Manifest>>>,
    ) -> Result<(), LogError> {
        let (bucket, key) = (&self.0.store.bucket, object.get_key(id));
        let is_after_end = matches!(object, StreamObject::Segment(slot) if slot > end);
        let is_unused = |manifest: &Manifest, last_position| {
            manifest.covers(last_position)
                || (is_after_end && manifest.binding.is_none_or(|binding| binding.stream != id))
        };
        let mut current = bucket.get(&key, Priority::Background).await?;
        while let Some(stored) = current {
            let payloads = object.list_payloads(id, &stored.bytes).unwrap_or_default();
            let (mut manifests, mut bytes) = (manifests.lock().await, stored.bytes.to_vec());
            let mut tenants = Vec::from_iter(payloads.iter().map(|payload| payload.tenant.clone()));
            tenants.retain(|tenant| !manifests.contains_key(tenant));
            manifests.extend(self.read_manifests(tenants).await?);
            for Payload { tenant, last_position, range, is_intact } in payloads {
                match &manifests[&tenant] {
                    Some(manifest) if is_unused(manifest, last_position) => {
                        redact_payload(&mut bytes[range]);
                    }
                    _ if is_intact => {}
                    // Only this read may be faulty, and writing it back would destroy the records.
                    _ => return Ok(()),
                }
            }
            drop(manifests);
            if bytes == stored.bytes {
                break;
            }
            let write = bucket.compare_and_swap(
                &key,
                Some(&stored.etag),
                bytes.into(),
                Priority::Checkpoint,
            );
            current = match write.await? {
                CasOutcome::Won(_) => None,
                CasOutcome::Lost { current } | CasOutcome::Unknown { current } => current,
            };
        }
        Ok(())
    }
}
