//! Segments and seals: a fixed header, a directory of batches, and one payload for each batch.
//!
//! The batches that a writer assigns to one slot are the *section* of that slot. A segment contains
//! its own section, and may repeat those of the [`MAX_REPEAT_COUNT`] slots before it.
//!
//! The three levels have separate checksums, so that a probe reads the header alone and a damaged
//! payload affects only its own tenant.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use lantern_api::{Epoch, Position, TenantName};
use serde::{Deserialize, Serialize};

use super::{
    DecodeError, ENVELOPE_BYTES, Format, compute_checksum, get_format_version, is_redacted_payload,
    serialize_value, unwrap_payload, verify_checksum, wrap_payload,
};
use crate::{KeyHash, Slot, StreamId};

const SEGMENT_FORMAT: Format = Format { name: "segment", magic: *b"LNSG", version: 1 };
/// Only a segment that repeats a section has version 2.
const REPEATING_SEGMENT_FORMAT: Format = Format { version: 2, ..SEGMENT_FORMAT };
const SEAL_FORMAT: Format = Format { name: "seal", magic: *b"LNSL", version: 1 };

/// No segment repeats more sections. Sealers and readers rely on this value.
pub const MAX_REPEAT_COUNT: u64 = 2;

/// The length of the header of a segment, and of a whole seal.
pub const HEADER_BYTES: usize = ENVELOPE_BYTES + 40;

/// The length prefix that stands for a [`BlobReference`] instead of an inline record.
const BLOB_MARKER: u32 = u32::MAX;

/// The length and checksum of a record that is stored as a separate object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlobReference {
    pub length: u64,
    pub checksum: u32,
    /// Lets a takeover defer the blob. A segment stores it after its directory, and a pack in its index.
    pub key_hash: Option<KeyHash>,
}

/// The index of a batch in its segment, the index of a blob in that batch, and the blob's key hash.
type BlobHash = (usize, usize, KeyHash);

/// A record as a segment holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredRecord {
    Inline(Bytes),
    Blob(BlobReference),
}

impl StoredRecord {
    /// Returns the bytes that the record occupies in a segment.
    pub(crate) fn get_encoded_length(&self) -> u64 {
        match self {
            Self::Inline(record) => 4 + record.len() as u64,
            Self::Blob(_) => 16,
        }
    }

    /// Returns the length of the record itself.
    pub(crate) fn get_length(&self) -> u64 {
        match self {
            Self::Inline(record) => record.len() as u64,
            Self::Blob(reference) => reference.length,
        }
    }
}

/// Consecutive records of one tenant epoch, to be encoded.
#[derive(Clone, Debug)]
pub struct Batch {
    pub tenant: TenantName,
    pub epoch: Epoch,
    pub first_position: Position,
    pub records: Vec<StoredRecord>,
}

/// A directory entry of a decoded segment, with its still unverified payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredBatch {
    pub tenant: TenantName,
    pub epoch: Epoch,
    pub first_position: Position,
    pub last_position: Position,
    pub payload_length: u32,
    payload_checksum: u32,
    #[serde(skip)]
    payload: Bytes,
    /// By record index.
    #[serde(skip)]
    blob_hashes: Vec<(usize, KeyHash)>,
}

impl StoredBatch {
    /// Returns whether the collector has overwritten the payload, because a checkpoint covers it.
    pub fn is_redacted(&self) -> bool {
        is_redacted_payload(&self.payload)
    }

    /// Verifies the payload and returns its records. They share one new allocation, so they do not
    /// keep the other tenants' bytes in memory.
    pub fn decode_records(&self) -> Result<Vec<(Position, StoredRecord)>, DecodeError> {
        verify_checksum(&self.payload, self.payload_checksum)?;
        let mut records = decode_records(&self.payload, self.first_position, self.last_position)?;
        for &(record_index, hash) in &self.blob_hashes {
            match records.get_mut(record_index) {
                Some((_, StoredRecord::Blob(reference))) => reference.key_hash = Some(hash),
                _ => return Err(DecodeError::Length),
            }
        }
        Ok(records)
    }
}

pub(super) fn decode_records(
    payload: &[u8],
    first_position: Position,
    last_position: Position,
) -> Result<Vec<(Position, StoredRecord)>, DecodeError> {
    let mut payload = Bytes::copy_from_slice(payload);
    let mut records = Vec::new();
    for position in first_position.0..=last_position.0 {
        records.push((Position(position), take_record(&mut payload).ok_or(DecodeError::Length)?));
    }
    if records.is_empty() || !payload.is_empty() {
        return Err(DecodeError::Length);
    }
    Ok(records)
}

pub(super) fn encode_records(records: &[StoredRecord], payload: &mut Vec<u8>) {
    for record in records {
        match record {
            StoredRecord::Inline(record) => {
                payload.put_u32_le(record.len() as u32);
                payload.put_slice(record);
            }
            StoredRecord::Blob(reference) => {
                payload.put_u32_le(BLOB_MARKER);
                payload.put_u64_le(reference.length);
                payload.put_u32_le(reference.checksum);
            }
        }
    }
}

fn take_record(payload: &mut Bytes) -> Option<StoredRecord> {
    match payload.try_get_u32_le().ok()? {
        BLOB_MARKER => Some(StoredRecord::Blob(BlobReference {
            length: payload.try_get_u64_le().ok()?,
            checksum: payload.try_get_u32_le().ok()?,
            key_hash: None,
        })),
        length => (length as usize <= payload.len())
            .then(|| StoredRecord::Inline(payload.split_to(length as usize))),
    }
}

/// The first [`HEADER_BYTES`] of a slot's object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotHeader {
    Seal {
        /// The sealer knew that the section of every earlier slot had been stored. Older seals have slot 0.
        min_end: Slot,
    },
    Segment {
        /// The writer's first unconfirmed slot when it built this segment. The section of every
        /// earlier slot was stored, so the stream cannot end before this one.
        first_unconfirmed_slot: Slot,
        /// The segment contains the sections from this slot up to its own.
        first_section: Slot,
        directory_length: u32,
        directory_checksum: u32,
    },
}

impl SlotHeader {
    /// Decodes the header at the start of the object in `slot` of `stream`.
    pub fn decode(stream: StreamId, slot: Slot, object: &[u8]) -> Result<Self, DecodeError> {
        let header = object.get(..HEADER_BYTES).ok_or(DecodeError::Length)?;
        let is_seal = header.starts_with(&SEAL_FORMAT.magic);
        let format = if is_seal { SEAL_FORMAT } else { REPEATING_SEGMENT_FORMAT };
        let (mut fields, _) = unwrap_payload(format, header)?;
        if (StreamId::from_bits(fields.get_u128_le()), Slot(fields.get_u64_le())) != (stream, slot)
        {
            return Err(DecodeError::Misplaced);
        }
        let (first_unconfirmed_slot, first_section) = if get_format_version(header)
            == REPEATING_SEGMENT_FORMAT.version
        {
            let [unconfirmed_count, repeat_count] = [(); 2].map(|()| fields.get_u32_le().into());
            let repeat_counts = 1..=stream.get_max_repeat_count().min(unconfirmed_count);
            if unconfirmed_count > slot.0 || !repeat_counts.contains(&repeat_count) {
                return Err(DecodeError::Length);
            }
            (Slot(slot.0 - unconfirmed_count), Slot(slot.0 - repeat_count))
        } else {
            (Slot(fields.get_u64_le()), slot)
        };
        let (directory_length, directory_checksum) = (fields.get_u32_le(), fields.get_u32_le());
        // The checksum does not cover the magic, so a seal is also marked by an empty directory.
        match (is_seal, directory_length == 0) {
            _ if first_unconfirmed_slot > slot => Err(DecodeError::Length),
            (true, true) => Ok(Self::Seal { min_end: first_unconfirmed_slot }),
            (false, false) => Ok(Self::Segment {
                first_unconfirmed_slot,
                first_section,
                directory_length,
                directory_checksum,
            }),
            _ => Err(DecodeError::Length),
        }
    }
}

/// The decoded batches of one slot.
#[derive(Debug)]
pub struct Section {
    pub slot: Slot,
    pub batches: Vec<StoredBatch>,
}

impl Section {
    /// Decodes `directory`, and takes the payloads of its batches from the start of `payloads`.
    fn decode(slot: Slot, directory: &[u8], payloads: &mut Bytes) -> Result<Self, DecodeError> {
        let (mut batches, trailer): (Vec<StoredBatch>, _) = postcard::take_from_bytes(directory)?;
        if !trailer.is_empty() {
            let blob_hashes: Vec<BlobHash> = postcard::from_bytes(trailer)?;
            for (batch_index, record_index, hash) in blob_hashes {
                let batch = batches.get_mut(batch_index).ok_or(DecodeError::Length)?;
                batch.blob_hashes.push((record_index, hash));
            }
        }
        for batch in &mut batches {
            batch.payload = take_bytes(payloads, batch.payload_length)?;
        }
        Ok(Self { slot, batches })
    }

    /// Returns whether every payload has its checksum, or is redacted.
    pub(crate) fn is_intact(&self) -> bool {
        self.batches.iter().all(|batch| {
            compute_checksum(&batch.payload) == batch.payload_checksum || batch.is_redacted()
        })
    }
}

fn take_bytes(remainder: &mut Bytes, length: u32) -> Result<Bytes, DecodeError> {
    match length as usize <= remainder.len() {
        true => Ok(remainder.split_to(length as usize)),
        false => Err(DecodeError::Length),
    }
}

/// A decoded segment.
#[derive(Clone, Debug)]
pub struct Segment {
    /// In slot order, so the segment's own section is the last.
    pub sections: Vec<Arc<Section>>,
}

impl Segment {
    /// Returns the section of `slot`, if this segment contains it.
    pub fn find_section(&self, slot: Slot) -> Option<Arc<Section>> {
        self.sections.iter().find(|section| section.slot == slot).cloned()
    }

    /// Iterates over the batches of all sections.
    pub fn iterate_batches(&self) -> impl Iterator<Item = &StoredBatch> {
        self.sections.iter().flat_map(|section| &section.batches)
    }
}

/// The content of an occupied slot.
#[derive(Clone, Debug)]
pub enum SlotObject {
    Seal,
    Segment(Segment),
}

impl SlotObject {
    /// Decodes the header and the directory of the object in `slot` of `stream`.
    pub fn decode(stream: StreamId, slot: Slot, object: &Bytes) -> Result<Self, DecodeError> {
        let header = SlotHeader::decode(stream, slot, object)?;
        let mut remainder = object.slice(HEADER_BYTES..);
        let decoded = match header {
            SlotHeader::Seal { .. } => Self::Seal,
            SlotHeader::Segment { first_section, directory_length, directory_checksum, .. } => {
                let directory = take_bytes(&mut remainder, directory_length)?;
                verify_checksum(&directory, directory_checksum)?;
                let directories: Vec<&[u8]> = match first_section == slot {
                    true => vec![&directory],
                    false => postcard::from_bytes(&directory)?,
                };
                if directories.len() as u64 != slot.0 - first_section.0 + 1 {
                    return Err(DecodeError::Length);
                }
                let sections =
                    (first_section.0..=slot.0).zip(directories).map(|(slot, directory)| {
                        Section::decode(Slot(slot), directory, &mut remainder).map(Arc::new)
                    });
                Self::Segment(Segment { sections: sections.collect::<Result<_, _>>()? })
            }
        };
        if remainder.is_empty() { Ok(decoded) } else { Err(DecodeError::Length) }
    }
}

/// `progress` is the field between the slot and the directory's length, which depends on `format`.
fn encode_header(
    format: Format,
    stream: StreamId,
    slot: Slot,
    progress: u64,
    directory: &[u8],
) -> Vec<u8> {
    let mut fields = Vec::with_capacity(HEADER_BYTES);
    fields.put_u128_le(stream.to_bits());
    fields.put_u64_le(slot.0);
    fields.put_u64_le(progress);
    fields.put_u32_le(directory.len() as u32);
    fields.put_u32_le(compute_checksum(directory));
    wrap_payload(format, &fields)
}

/// Encodes a seal. All seals for one slot are equivalent, so it does not matter whose lands.
pub fn encode_seal(stream: StreamId, slot: Slot, min_end: Slot) -> Bytes {
    encode_header(SEAL_FORMAT, stream, slot, min_end.0, &[]).into()
}

/// A section that is encoded once, and shared by all segments that contain it.
#[derive(Clone)]
pub struct EncodedSection {
    directory: Bytes,
    payloads: Bytes,
}

impl EncodedSection {
    pub(crate) fn get_size(&self) -> u64 {
        (self.directory.len() + self.payloads.len()) as u64
    }
}

/// Encodes the section with `batches`. Each batch has at least one record and less than 4 GiB.
pub fn encode_section(batches: Vec<Batch>) -> EncodedSection {
    let records = batches.iter().flat_map(|batch| &batch.records);
    let mut payloads =
        Vec::with_capacity(records.map(StoredRecord::get_encoded_length).sum::<u64>() as usize);
    let mut directory = Vec::with_capacity(batches.len());
    let mut blob_hashes = Vec::<BlobHash>::new();
    for Batch { tenant, epoch, first_position, records } in batches {
        for (record_index, record) in records.iter().enumerate() {
            if let StoredRecord::Blob(BlobReference { key_hash: Some(hash), .. }) = record {
                blob_hashes.push((directory.len(), record_index, *hash));
            }
        }
        let payload_start = payloads.len();
        encode_records(&records, &mut payloads);
        let payload = &payloads[payload_start..];
        directory.push(StoredBatch {
            tenant,
            epoch,
            first_position,
            last_position: Position(first_position.0 + records.len() as u64 - 1),
            payload_length: payload.len() as u32,
            payload_checksum: compute_checksum(payload),
            payload: Bytes::new(),
            blob_hashes: Vec::new(),
        });
    }
    let mut directory = serialize_value(&directory);
    if !blob_hashes.is_empty() {
        directory.extend(serialize_value(&blob_hashes));
    }
    EncodedSection { directory: directory.into(), payloads: payloads.into() }
}

/// Encodes a segment as parts: the header with the directory, and the payloads of each section.
///
/// The last of `sections` is that of `slot`. The others are those of the slots directly before it,
/// none of which is before `first_unconfirmed_slot`.
pub fn encode_segment(
    stream: StreamId,
    slot: Slot,
    first_unconfirmed_slot: Slot,
    sections: &[EncodedSection],
) -> Vec<Bytes> {
    let (format, progress, directory) = match sections {
        [section] => (SEGMENT_FORMAT, first_unconfirmed_slot.0, section.directory.clone()),
        _ => {
            let repeat_count = sections.len() as u64 - 1;
            let progress = (slot.0 - first_unconfirmed_slot.0) | repeat_count << 32;
            let directories = Vec::from_iter(sections.iter().map(|section| &section.directory));
            (REPEATING_SEGMENT_FORMAT, progress, serialize_value(&directories).into())
        }
    };
    let mut head = encode_header(format, stream, slot, progress, &directory);
    head.put_slice(&directory);
    let payloads = sections.iter().map(|section| section.payloads.clone());
    [head.into()].into_iter().chain(payloads).collect()
}
