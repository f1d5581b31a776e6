//! Ties the disk copy of an object without a checksum seed to that object.
//!
//! The checksums of such an object accept any intact block. So its bytes are stored XORed with a
//! function of the object's id and their offset. Bytes from another file or offset are unmasked with
//! the wrong values, and fail verification. This is no encryption.

use bytes::Bytes;

use crate::ObjectHandle;

const WORD_SIZE: usize = size_of::<u64>();

impl ObjectHandle {
    /// Converts this object's `bytes` at `offset` to their form on disk, or back.
    pub(crate) fn apply_disk_mask(&self, offset: u64, bytes: Bytes) -> Bytes {
        if self.checksum_seed.is_some() {
            return bytes;
        }
        let mask_word = |word: &mut [u8], index: u64, skipped_count: usize| {
            let input = [self.id as u64, index].map(u64::to_le_bytes);
            let mask = twox_hash::XxHash3_64::oneshot(input.as_flattened()).to_le_bytes();
            word.iter_mut().zip(&mask[skipped_count..]).for_each(|(byte, mask)| *byte ^= mask);
        };
        let (first_index, skipped_count) = (offset / WORD_SIZE as u64, offset as usize % WORD_SIZE);
        let first_length = bytes.len().min(WORD_SIZE - skipped_count);
        let mut bytes = Vec::from(bytes);
        let (first_word, other_words) = bytes.split_at_mut(first_length);
        mask_word(first_word, first_index, skipped_count);
        for (word, index) in other_words.chunks_mut(WORD_SIZE).zip(first_index + 1..) {
            mask_word(word, index, 0);
        }
        bytes.into()
    }
}
