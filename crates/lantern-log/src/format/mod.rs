//! The stored form of the log's objects, as `docs/storage-format.md` specifies it.
//!
//! Every decoder checks lengths before it allocates, and returns an error for any damaged input.

mod pack;
mod segment;

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_api::{NewerFormat, Position, check_format_version};
use lantern_encoding::{Encoding, MalformedValue};
pub(crate) use pack::PACK_HEADER_BYTES;
pub use pack::{Fragment, PackIndex, PackedTenant, PayloadLocation, encode_pack};
pub use segment::{
    Batch, BlobReference, EncodedSection, HEADER_BYTES, MAX_REPEAT_COUNT, Section, Segment,
    SlotHeader, SlotObject, StoredBatch, StoredRecord, encode_seal, encode_section, encode_segment,
};
use serde::{Serialize, de::DeserializeOwned};

pub use crate::end_record::EndRecord;
use crate::{
    Manifest, ManifestState, Slot, StreamId, binding_record::BindingRecord,
    version_record::ManifestVersion,
};

/// Magic, format version and checksum, four bytes each. No version of any format changes them.
pub(crate) const ENVELOPE_BYTES: usize = 12;

/// A redaction fills a covered payload with repetitions of these bytes, and keeps its old checksum.
const REDACTION_PATTERN: &[u8] = b"REDACTED";

pub(crate) fn redact_payload(payload: &mut [u8]) {
    payload.iter_mut().zip(REDACTION_PATTERN.iter().cycle()).for_each(|(byte, fill)| *byte = *fill);
}

/// Returns whether a redaction has overwritten the `payload` of a batch or a fragment.
pub fn is_redacted_payload(payload: &[u8]) -> bool {
    !payload.is_empty()
        && payload.iter().zip(REDACTION_PATTERN.iter().cycle()).all(|(byte, fill)| byte == fill)
}

/// A kind of object. This build writes `version`, and reads every version from 1 up to it.
#[derive(Clone, Copy)]
struct Format {
    name: &'static str,
    magic: [u8; 4],
    version: u32,
}

/// Version 2 has the fields of version 1. It keeps nodes of Lantern 0.1 from acting on the tenant.
const MANIFEST_FORMAT: Format = Format { name: "manifest", magic: *b"LNMF", version: 2 };
/// Version 3 has them too, and is defined only for the tombstones in a backup of Lantern 0.3.0.
const BACKUP_TOMBSTONE_FORMAT: Format = Format { version: 3, ..MANIFEST_FORMAT };
/// Version 4 has them too. Every manifest of a backup has it, so that earlier releases restore none.
const BACKUP_MANIFEST_FORMAT: Format = Format { version: 4, ..MANIFEST_FORMAT };
/// Version 5 of a manifest has tagged fields. The earlier versions are positional.
const TAGGED_MANIFEST_FORMAT: Format = Format { version: 5, ..MANIFEST_FORMAT };
const TRIM_FORMAT: Format = Format { name: "trim", magic: *b"LNTR", version: 1 };
const BLOB_FORMAT: Format = Format { name: "blob", magic: *b"LNBL", version: 1 };
const VERSION_RECORD_FORMAT: Format =
    Format { name: "version record", magic: *b"LNVR", version: 1 };
const END_RECORD_FORMAT: Format = Format { name: "end record", magic: *b"LNER", version: 1 };
/// Version 2 has the fields of version 1. It keeps Lantern 0.3.0, which writes one seal, from ending the stream.
const REPEATING_END_RECORD_FORMAT: Format = Format { version: 2, ..END_RECORD_FORMAT };
const BINDING_RECORD_FORMAT: Format =
    Format { name: "binding record", magic: *b"LNBR", version: 1 };
const POSITION_RECORD_FORMAT: Format =
    Format { name: "position record", magic: *b"LNPR", version: 1 };

const PLACEHOLDER_MAGIC: &[u8] = b"LNPH";

/// The reason why bytes are not a valid object.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the length does not match the header")]
    Length,
    #[error("unexpected magic {0:02x?}")]
    Magic([u8; 4]),
    #[error(transparent)]
    NewerFormat(#[from] NewerFormat),
    #[error("checksum mismatch")]
    Checksum,
    #[error("the content belongs to another key")]
    Misplaced,
    #[error("the manifest was lost, or the deletion of its tenant is unfinished")]
    Placeholder,
    #[error("malformed content: {0}")]
    Malformed(#[from] MalformedValue),
}

impl From<postcard::Error> for DecodeError {
    fn from(error: postcard::Error) -> Self {
        Self::Malformed(error.into())
    }
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

fn verify_checksum(bytes: &[u8], expected: u32) -> Result<(), DecodeError> {
    if compute_checksum(bytes) == expected { Ok(()) } else { Err(DecodeError::Checksum) }
}

/// Returns what the envelope's checksum is XORed with. It makes the checksum cover `version`, so
/// a damaged version is not taken for a newer one. The factor is odd, so no two masks are equal.
fn compute_version_mask(version: u32) -> u32 {
    version.wrapping_sub(1).wrapping_mul(0x9e37_79b1)
}

fn encode_envelope(format: Format, payload_checksum: u32) -> Vec<u8> {
    let checksum = payload_checksum ^ compute_version_mask(format.version);
    [format.magic, format.version.to_le_bytes(), checksum.to_le_bytes()].concat()
}

fn wrap_payload(format: Format, payload: &[u8]) -> Vec<u8> {
    [&encode_envelope(format, compute_checksum(payload)), payload].concat()
}

/// Returns the verified payload and its checksum.
fn unwrap_payload(format: Format, object: &[u8]) -> Result<(&[u8], u32), DecodeError> {
    let (envelope, payload) = object.split_at_checked(ENVELOPE_BYTES).ok_or(DecodeError::Length)?;
    let (&[magic, version, checksum], _) = envelope.as_chunks::<4>() else {
        return Err(DecodeError::Length);
    };
    let (version, checksum) = (u32::from_le_bytes(version), u32::from_le_bytes(checksum));
    if magic != format.magic {
        return Err(DecodeError::Magic(magic));
    }
    let payload_checksum = checksum ^ compute_version_mask(version);
    verify_checksum(payload, payload_checksum)?;
    check_format_version(format.name, version, format.version)?;
    Ok((payload, payload_checksum))
}

fn serialize_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the log's types have known lengths and always serialize")
}

fn decode_value<T: DeserializeOwned>(format: Format, object: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(unwrap_payload(format, object)?.0)?)
}

/// Encodes a manifest object of a database.
pub fn encode_manifest(manifest: &Manifest) -> Bytes {
    wrap_payload(TAGGED_MANIFEST_FORMAT, &Encoding::Tagged.encode_value(&[], manifest, &[])).into()
}

/// Returns the version that the envelope of `object` names, without verifying it.
fn get_format_version(object: &[u8]) -> u32 {
    object.as_chunks().0.get(1).map_or(0, |version| u32::from_le_bytes(*version))
}

/// Encodes a manifest object of a backup.
pub fn encode_backup_manifest(manifest: &Manifest) -> Bytes {
    wrap_payload(BACKUP_MANIFEST_FORMAT, &serialize_value(manifest)).into()
}

/// Encodes what stands in for a lost or damaged manifest. `nonce` gives it an ETag of its own.
pub(crate) fn encode_placeholder(nonce: u64) -> Bytes {
    [PLACEHOLDER_MAGIC, &nonce.to_le_bytes()].concat().into()
}

/// Decodes the manifest object of `tenant`.
pub fn decode_manifest(tenant: &TenantName, object: &[u8]) -> Result<Manifest, DecodeError> {
    if object.starts_with(PLACEHOLDER_MAGIC) {
        return Err(DecodeError::Placeholder);
    }
    let manifest: Manifest = match get_format_version(object) < TAGGED_MANIFEST_FORMAT.version {
        true => decode_positional_manifest(object)?,
        false => {
            Encoding::Tagged.decode_value(unwrap_payload(TAGGED_MANIFEST_FORMAT, object)?.0)?
        }
    };
    if manifest.tenant == *tenant { Ok(manifest) } else { Err(DecodeError::Misplaced) }
}

fn decode_positional_manifest(object: &[u8]) -> Result<Manifest, DecodeError> {
    decode_value(MANIFEST_FORMAT, object).or_else(|error| {
        match decode_value::<Manifest>(BACKUP_TOMBSTONE_FORMAT, object) {
            Ok(manifest) => {
                (manifest.state == ManifestState::Deleted).then_some(manifest).ok_or(error)
            }
            Err(_) => decode_value(BACKUP_MANIFEST_FORMAT, object),
        }
    })
}

pub(crate) fn encode_version_record(tenant: &TenantName, version: ManifestVersion) -> Bytes {
    wrap_payload(VERSION_RECORD_FORMAT, &serialize_value(&(tenant, version))).into()
}

pub(crate) fn decode_version_record(
    tenant: &TenantName,
    object: &[u8],
) -> Result<ManifestVersion, DecodeError> {
    let (name, version): (TenantName, _) = decode_value(VERSION_RECORD_FORMAT, object)?;
    if name == *tenant { Ok(version) } else { Err(DecodeError::Misplaced) }
}

pub(crate) fn encode_binding_record(tenant: &TenantName, record: &BindingRecord) -> Bytes {
    wrap_payload(BINDING_RECORD_FORMAT, &serialize_value(&(tenant, record))).into()
}

pub(crate) fn decode_binding_record(
    tenant: &TenantName,
    object: &[u8],
) -> Result<BindingRecord, DecodeError> {
    let (name, record): (TenantName, _) = decode_value(BINDING_RECORD_FORMAT, object)?;
    if name == *tenant { Ok(record) } else { Err(DecodeError::Misplaced) }
}

pub(crate) fn encode_position_record(tenant: &TenantName, position: Position) -> Bytes {
    wrap_payload(POSITION_RECORD_FORMAT, &serialize_value(&(tenant, position))).into()
}

pub(crate) fn decode_position_record(
    tenant: &TenantName,
    object: &[u8],
) -> Result<Position, DecodeError> {
    let (name, position): (TenantName, _) = decode_value(POSITION_RECORD_FORMAT, object)?;
    if name == *tenant { Ok(position) } else { Err(DecodeError::Misplaced) }
}

/// Encodes an end record. Its fields only rise, so its bytes never repeat and need no nonce.
pub fn encode_end_record(stream: StreamId, record: EndRecord) -> Bytes {
    let format =
        if record.allows_repeats { REPEATING_END_RECORD_FORMAT } else { END_RECORD_FORMAT };
    wrap_payload(format, &serialize_value(&(stream, record.min_end, record.is_sealed))).into()
}

/// Decodes the end record of `stream`.
pub fn decode_end_record(stream: StreamId, object: &[u8]) -> Result<EndRecord, DecodeError> {
    let (stored_stream, min_end, is_sealed): (StreamId, _, _) =
        decode_value(REPEATING_END_RECORD_FORMAT, object)?;
    let allows_repeats = get_format_version(object) == REPEATING_END_RECORD_FORMAT.version;
    let record = EndRecord { min_end, is_sealed, allows_repeats };
    if stored_stream == stream { Ok(record) } else { Err(DecodeError::Misplaced) }
}

/// Encodes a trim object. The trim only rises, so its bytes never repeat and need no nonce.
pub fn encode_trim(stream: StreamId, trim: Slot) -> Bytes {
    wrap_payload(TRIM_FORMAT, &serialize_value(&(stream, trim))).into()
}

/// Decodes the trim object of `stream`.
pub fn decode_trim(stream: StreamId, object: &[u8]) -> Result<Slot, DecodeError> {
    let (stored_stream, trim): (StreamId, Slot) = decode_value(TRIM_FORMAT, object)?;
    if stored_stream == stream { Ok(trim) } else { Err(DecodeError::Misplaced) }
}

/// Returns the parts of the blob object for `record`, and the reference that a segment stores.
pub fn encode_blob(record: Bytes) -> ([Bytes; 2], BlobReference) {
    let checksum = compute_checksum(&record);
    let reference = BlobReference { length: record.len() as u64, checksum, key_hash: None };
    ([encode_envelope(BLOB_FORMAT, checksum).into(), record], reference)
}

/// Returns the size of the blob object that `reference` describes.
pub fn get_blob_size(reference: BlobReference) -> u64 {
    reference.length.saturating_add(ENVELOPE_BYTES as u64)
}

/// Returns the record in the blob object that `reference` describes.
pub fn decode_blob(reference: BlobReference, object: &Bytes) -> Result<Bytes, DecodeError> {
    let (record, checksum) = unwrap_payload(BLOB_FORMAT, object)?;
    if (record.len() as u64, checksum) != (reference.length, reference.checksum) {
        return Err(DecodeError::Misplaced);
    }
    Ok(object.slice_ref(record))
}
