//! The block framing: a payload followed by its little-endian CRC-32C.

use std::ops::Range;

use bytes::Bytes;

/// The number of bytes that a block adds to its payload.
pub const BLOCK_TRAILER_SIZE: usize = 4;

/// The location of a block in an object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockRange {
    pub offset: u64,
    /// The stored length, including the trailer.
    pub length: u32,
}

impl BlockRange {
    pub(crate) fn to_byte_range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }
}

/// Appends `payload`, which must be shorter than 4 GiB, as a block and returns its location.
pub fn append_block(object: &mut Vec<u8>, payload: &[u8]) -> BlockRange {
    let offset = object.len();
    object.extend_from_slice(payload);
    finish_block(object, offset)
}

/// Turns the bytes from `offset` to the end of `object` into a block, without copying them.
pub fn finish_block(object: &mut Vec<u8>, offset: usize) -> BlockRange {
    let checksum = crc_fast::crc32_iscsi(&object[offset..]);
    object.extend_from_slice(&checksum.to_le_bytes());
    let length = u32::try_from(object.len() - offset).expect("a block is shorter than 4 GiB");
    BlockRange { offset: offset as u64, length }
}

/// Returns the payload of a stored block, or `None` if its checksum does not match.
pub fn verify_block(mut block: Bytes) -> Option<Bytes> {
    let (payload, trailer) = block.split_last_chunk::<BLOCK_TRAILER_SIZE>()?;
    if crc_fast::crc32_iscsi(payload) != u32::from_le_bytes(*trailer) {
        return None;
    }
    block.truncate(payload.len());
    Some(block)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn block_round_trips_and_detects_a_changed_byte(
            payload: Vec<u8>,
            index: prop::sample::Index,
            mask in 1u8..,
        ) {
            let mut block = Vec::new();
            let range = append_block(&mut block, &payload);
            prop_assert_eq!(range.length as usize, block.len());
            prop_assert_eq!(verify_block(block.clone().into()), Some(payload.into()));
            *index.get_mut(&mut block) ^= mask;
            prop_assert_eq!(verify_block(block.into()), None);
        }
    }
}
