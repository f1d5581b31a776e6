//! The stored form of the log's objects, as `docs/storage-format.md` specifies it.
//!
//! Every decoder checks lengths before it allocates, and returns an error for any damaged input.

mod segment;

use bytes::Bytes;
pub use segment::{
    Batch, BlobReference, HEADER_BYTES, Segment, SlotHeader, SlotObject, StoredBatch, StoredRecord,
    encode_seal, encode_segment,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Manifest, Slot, StreamId};

const FORMAT_VERSION: u32 = 1;

/// Magic, format version and the checksum of the payload, four bytes each.
const ENVELOPE_BYTES: usize = 12;

const MANIFEST_MAGIC: [u8; 4] = *b"LNMF";
const TRIM_MAGIC: [u8; 4] = *b"LNTR";
const BLOB_MAGIC: [u8; 4] = *b"LNBL";

/// The reason why bytes are not a valid object.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the length does not match the header")]
    Length,
    #[error("unexpected magic {0:02x?}")]
    Magic([u8; 4]),
    #[error("format version {0} is not supported; this build reads version {FORMAT_VERSION}")]
    Version(u32),
    #[error("checksum mismatch")]
    Checksum,
    #[error("the content belongs to another key")]
    Misplaced,
    #[error("malformed content: {0}")]
    Malformed(#[from] postcard::Error),
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

fn verify_checksum(bytes: &[u8], expected: u32) -> Result<(), DecodeError> {
    if compute_checksum(bytes) == expected { Ok(()) } else { Err(DecodeError::Checksum) }
}

fn encode_envelope(magic: [u8; 4], checksum: u32) -> Vec<u8> {
    [magic, FORMAT_VERSION.to_le_bytes(), checksum.to_le_bytes()].concat()
}

fn wrap_payload(magic: [u8; 4], payload: &[u8]) -> Vec<u8> {
    [&encode_envelope(magic, compute_checksum(payload)), payload].concat()
}

/// Returns the verified payload and its checksum.
fn unwrap_payload(expected_magic: [u8; 4], object: &[u8]) -> Result<(&[u8], u32), DecodeError> {
    let (envelope, payload) = object.split_at_checked(ENVELOPE_BYTES).ok_or(DecodeError::Length)?;
    let (&[magic, version, checksum], _) = envelope.as_chunks::<4>() else {
        return Err(DecodeError::Length);
    };
    let (version, checksum) = (u32::from_le_bytes(version), u32::from_le_bytes(checksum));
    if magic != expected_magic {
        return Err(DecodeError::Magic(magic));
    }
    if version != FORMAT_VERSION {
        return Err(DecodeError::Version(version));
    }
    verify_checksum(payload, checksum).map(|()| (payload, checksum))
}

fn serialize_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the log's types have known lengths and always serialize")
}

fn decode_value<T: DeserializeOwned>(magic: [u8; 4], object: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(unwrap_payload(magic, object)?.0)?)
}

/// Encodes a manifest object.
pub fn encode_manifest(manifest: &Manifest) -> Bytes {
    wrap_payload(MANIFEST_MAGIC, &serialize_value(manifest)).into()
}

/// Decodes the manifest object of `tenant`.
pub fn decode_manifest(
    tenant: &lantern_api::TenantName,
    object: &[u8],
) -> Result<Manifest, DecodeError> {
    let manifest: Manifest = decode_value(MANIFEST_MAGIC, object)?;
    if manifest.tenant == *tenant { Ok(manifest) } else { Err(DecodeError::Misplaced) }
}

/// Encodes a trim object. The trim only rises, so its bytes never repeat and need no nonce.
pub fn encode_trim(stream: StreamId, trim: Slot) -> Bytes {
    wrap_payload(TRIM_MAGIC, &serialize_value(&(stream, trim))).into()
}

/// Decodes the trim object of `stream`.
pub fn decode_trim(stream: StreamId, object: &[u8]) -> Result<Slot, DecodeError> {
    let (stored_stream, trim): (StreamId, Slot) = decode_value(TRIM_MAGIC, object)?;
    if stored_stream == stream { Ok(trim) } else { Err(DecodeError::Misplaced) }
}

/// Returns the parts of the blob object for `record`, and the reference that a segment stores.
pub fn encode_blob(record: Bytes) -> ([Bytes; 2], BlobReference) {
    let checksum = compute_checksum(&record);
    let reference = BlobReference { length: record.len() as u64, checksum };
    ([encode_envelope(BLOB_MAGIC, checksum).into(), record], reference)
}

/// Returns the record in the blob object that `reference` describes.
pub fn decode_blob(reference: BlobReference, object: &Bytes) -> Result<Bytes, DecodeError> {
    let (record, checksum) = unwrap_payload(BLOB_MAGIC, object)?;
    if (BlobReference { length: record.len() as u64, checksum }) != reference {
        return Err(DecodeError::Misplaced);
    }
    Ok(object.slice_ref(record))
}
