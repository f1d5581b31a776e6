//! Packs: a fixed header, an index of the whole tail, and at most one payload for each tenant epoch.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use lantern_api::{Epoch, Position, TenantName};
use serde::{Deserialize, Serialize};

use super::{
    DecodeError, ENVELOPE_BYTES, Format, StoredRecord, compute_checksum,
    segment::{decode_records, encode_records},
    serialize_value, unwrap_payload, verify_checksum, wrap_payload,
};
use crate::{KeyHash, Slot, StreamId};

const PACK_FORMAT: Format = Format { name: "pack", magic: *b"LNPK", version: 1 };

/// The envelope, the stream, the end slot, and the length and checksum of the index.
pub(crate) const PACK_HEADER_BYTES: usize = ENVELOPE_BYTES + 32;

/// Where every uncovered record before [`Self::end_slot`] is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackIndex {
    /// Every earlier slot is confirmed. It also names the pack.
    pub end_slot: Slot,
    pub tenants: Vec<PackedTenant>,
}

/// The uncovered records of one tenant epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedTenant {
    pub tenant: TenantName,
    pub epoch: Epoch,
    /// The tenants of a group are expected to have one successor, and have adjacent payloads.
    pub group: u32,
    /// In position order.
    pub fragments: Vec<Fragment>,
}

/// All records that one tenant epoch has in a range of slots, covered ones aside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub slots: Range<Slot>,
    pub first_position: Position,
    pub last_position: Position,
    pub payload_length: u64,
    /// `None` if only the segments hold the records.
    pub location: Option<PayloadLocation>,
    /// One for each record, if all have one and are large enough for that to save time.
    pub key_hashes: Option<Vec<KeyHash>>,
}

/// The address of a fragment's payload, which is encoded like that of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadLocation {
    /// The end slot of the pack.
    pub pack: Slot,
    /// From the start of the pack. Its fixed width keeps the index's length independent of it.
    #[serde(with = "postcard::fixint::le")]
    pub offset: u32,
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
}

impl Fragment {
    /// Returns the end slot of the pack that holds the payload, and the byte range in it.
    pub fn get_payload_range(&self) -> Option<(Slot, Range<u64>)> {
        let PayloadLocation { pack, offset, .. } = self.location?;
        Some((pack, offset.into()..self.payload_length.saturating_add(offset.into())))
    }

    /// Verifies `payload` and returns its records, which share one new allocation.
    pub fn decode_records(
        &self,
        payload: &[u8],
    ) -> Result<Vec<(Position, StoredRecord)>, DecodeError> {
        verify_checksum(payload, self.location.ok_or(DecodeError::Misplaced)?.checksum)?;
        decode_records(payload, self.first_position, self.last_position)
    }
}

impl PackIndex {
    /// Returns how many bytes from the start of a pack [`Self::decode`] needs.
    pub fn decode_length(
        stream: StreamId,
        end_slot: Slot,
        prefix: &[u8],
    ) -> Result<usize, DecodeError> {
        Ok(decode_header(stream, end_slot, prefix)?.0.end)
    }

    /// Decodes the index in `prefix`, the start of the pack of `stream` that ends at `end_slot`.
    pub fn decode(stream: StreamId, end_slot: Slot, prefix: &[u8]) -> Result<Self, DecodeError> {
        let (range, checksum) = decode_header(stream, end_slot, prefix)?;
        let index = prefix.get(range).ok_or(DecodeError::Length)?;
        verify_checksum(index, checksum)?;
        Ok(Self { end_slot, tenants: postcard::from_bytes(index)? })
    }
}

/// Returns the byte range and the checksum of the index.
fn decode_header(
    stream: StreamId,
    end_slot: Slot,
    prefix: &[u8],
) -> Result<(Range<usize>, u32), DecodeError> {
    let header = prefix.get(..PACK_HEADER_BYTES).ok_or(DecodeError::Length)?;
    let (mut fields, _) = unwrap_payload(PACK_FORMAT, header)?;
    if (StreamId::from_bits(fields.get_u128_le()), Slot(fields.get_u64_le())) != (stream, end_slot)
    {
        return Err(DecodeError::Misplaced);
    }
    Ok((PACK_HEADER_BYTES..PACK_HEADER_BYTES + fields.get_u32_le() as usize, fields.get_u32_le()))
}

/// Encodes a pack as two parts: the header with the index, and the payloads.
///
/// `new_records` has an element for each tenant of `index`. Unless it is empty, it becomes the
/// payload of that tenant's last fragment, whose location is set. A pack is smaller than 4 GiB.
pub fn encode_pack(
    stream: StreamId,
    index: &mut PackIndex,
    new_records: &[Vec<StoredRecord>],
) -> [Bytes; 2] {
    let lengths = new_records.iter().flatten().map(StoredRecord::get_encoded_length);
    let mut payloads = Vec::with_capacity(lengths.sum::<u64>() as usize);
    for (tenant, records) in index.tenants.iter_mut().zip(new_records) {
        let Some(fragment) = tenant.fragments.last_mut().filter(|_| !records.is_empty()) else {
            continue;
        };
        let offset = payloads.len();
        encode_records(records, &mut payloads);
        let checksum = compute_checksum(&payloads[offset..]);
        fragment.location =
            Some(PayloadLocation { pack: index.end_slot, offset: offset as u32, checksum });
    }
    let payload_offset = (PACK_HEADER_BYTES + serialize_value(&index.tenants).len()) as u32;
    (index.tenants.iter_mut())
        .filter_map(|tenant| tenant.fragments.last_mut()?.location.as_mut())
        .filter(|location| location.pack == index.end_slot)
        .for_each(|location| location.offset += payload_offset);

    let encoded_index = serialize_value(&index.tenants);
    let mut fields = Vec::with_capacity(PACK_HEADER_BYTES);
    fields.put_u128_le(stream.to_bits());
    fields.put_u64_le(index.end_slot.0);
    fields.put_u32_le(encoded_index.len() as u32);
    fields.put_u32_le(compute_checksum(&encoded_index));
    [[wrap_payload(PACK_FORMAT, &fields), encoded_index].concat().into(), payloads.into()]
}
