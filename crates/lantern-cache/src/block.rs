//! The block framing: a payload followed by its little-endian CRC-32C.
//!
//! In an object with a checksum seed, the CRC is XORed with a hash of the seed and the block's
//! offset. An intact block of another object, or from another offset, then fails verification.

use std::ops::Range;

use bytes::Bytes;

use crate::ObjectHandle;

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
    pub(crate) fn sum_lengths(ranges: &[Self]) -> u64 {
        ranges.iter().map(|range| u64::from(range.length)).sum()
    }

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

/// Makes the checksum of the block at `range` cover `seed` and its offset.
pub fn apply_checksum_seed(object: &mut [u8], range: BlockRange, seed: u64) {
    let trailer = &mut object[range.to_byte_range().end as usize - BLOCK_TRAILER_SIZE..];
    let mask = compute_checksum_mask(seed, range.offset).to_le_bytes();
    trailer.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

fn compute_checksum_mask(seed: u64, offset: u64) -> u32 {
    twox_hash::XxHash3_64::oneshot([seed, offset].map(u64::to_le_bytes).as_flattened()) as u32
}

impl ObjectHandle {
    /// Returns the seed with which [`Self::verify_block`] proves the object and the offset of a block.
    pub fn get_checksum_seed(&self) -> Option<u64> {
        self.checksum_seed
    }

    /// Returns the payload of `block`, or `None` unless it is this object's block at `offset`.
    /// Without [a seed](Self::get_checksum_seed), any intact block passes.
    pub fn verify_block(&self, offset: u64, block: Bytes) -> Option<Bytes> {
        let mask = self.checksum_seed.map_or(0, |seed| compute_checksum_mask(seed, offset));
        verify_masked_block(block, mask)
    }
}

/// Returns the payload of a block without a seed, or `None` if its checksum does not match.
pub fn verify_block(block: Bytes) -> Option<Bytes> {
    verify_masked_block(block, 0)
}

fn verify_masked_block(mut block: Bytes, mask: u32) -> Option<Bytes> {
    let (payload, trailer) = block.split_last_chunk::<BLOCK_TRAILER_SIZE>()?;
    if crc_fast::crc32_iscsi(payload) ^ mask != u32::from_le_bytes(*trailer) {
        return None;
    }
    block.truncate(payload.len());
    Some(block)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn seeded_block_is_rejected_in_another_object_or_at_another_offset() {
        let mut object = vec![0; 8];
        let range = append_block(&mut object, b"payload");
        apply_checksum_seed(&mut object, range, 1);
        let block = Bytes::from(object).slice(8..);
        let verify = |seed, offset| {
            ObjectHandle::new("key", 19)
                .with_checksum_seed(seed)
                .verify_block(offset, block.clone())
        };
        assert_eq!(verify(Some(1), 8), Some("payload".into()));
        assert_eq!([verify(Some(2), 8), verify(Some(1), 0), verify(None, 8)], [None, None, None]);
    }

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
