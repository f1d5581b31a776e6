//! The ordinals of a dense block of postings as a bitmap.
//!
//! Its words are aligned with those of a set of rows, so counting the postings in that set is an
//! AND and a population count, and a lookup decodes nothing.

use fixedbitset::FixedBitSet;

use super::postings::BLOCK_LENGTH;

/// A block that spans at most this many words is a bitmap: at most 16 bits for a posting, where
/// packed gaps would take 7.
const MAX_WORD_COUNT: usize = 32;
/// Decoding writes this many ordinals for a word before it tests whether the word had that many,
/// because the branch for each bit would be mispredicted in most words.
const DECODE_STEP: usize = 8;

const _: () = assert!(usize::BITS == u64::BITS, "a set of rows must have 64-bit words");

/// Appends the bitmap of `ordinals` and returns its word count, unless they are too sparse.
pub(super) fn encode_bitmap(ordinals: &[u32; BLOCK_LENGTH], output: &mut Vec<u8>) -> Option<u8> {
    let first_ordinal = ordinals[0] / 64 * 64;
    let word_count = (ordinals[BLOCK_LENGTH - 1] - first_ordinal) as usize / 64 + 1;
    let mut bytes = [0u8; MAX_WORD_COUNT * 8];
    let bytes = bytes.get_mut(..word_count * 8)?;
    for offset in ordinals.map(|ordinal| ordinal - first_ordinal) {
        bytes[offset as usize / 8] |= 1 << (offset % 8);
    }
    output.extend_from_slice(bytes);
    Some(word_count as u8)
}

#[derive(Clone, Copy)]
pub(super) struct BitmapBlock<'a> {
    words: &'a [[u8; 8]],
    first_word_index: usize,
}

impl<'a> BitmapBlock<'a> {
    /// The last word of `bytes` is that of `last_ordinal`.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], last_ordinal: u32) -> Self {
        let words = bytes.as_chunks().0;
        Self {
            words,
            first_word_index: (last_ordinal as usize / 64 + 1).saturating_sub(words.len()),
        }
    }

    /// Counts the ordinals that are in `rows`.
    #[inline(always)]
    pub fn count_in(self, rows: &FixedBitSet) -> u32 {
        let masks = rows.as_slice().get(self.first_word_index..).unwrap_or_default();
        let mut count = 0;
        for (&word, &mask) in self.words.iter().zip(masks) {
            count += u64::from((u64::from_le_bytes(word) & mask as u64).count_ones());
        }
        count as u32
    }

    /// Adds the ordinals to `rows`. Returns false instead if they reach beyond its last whole word.
    pub fn try_insert_into(self, rows: &mut FixedBitSet) -> bool {
        let is_in_range = self.first_word_index + self.words.len() <= rows.len() / 64;
        if is_in_range {
            for (target, &word) in
                rows.as_mut_slice()[self.first_word_index..].iter_mut().zip(self.words)
            {
                *target |= usize::from_le_bytes(word);
            }
        }
        is_in_range
    }

    /// Adds the ordinals within `window`, whose first word has the index `first_word_index` in the
    /// run, to it. Returns how many ordinals precede it.
    #[inline(always)]
    pub fn insert_into(self, window: &mut [u64], first_word_index: usize) -> u32 {
        let skipped_count = first_word_index.saturating_sub(self.first_word_index);
        let (skipped_words, words) = self.words.split_at(skipped_count.min(self.words.len()));
        let start = self.first_word_index.saturating_sub(first_word_index).min(window.len());
        for (target, &word) in window[start..].iter_mut().zip(words) {
            *target |= u64::from_le_bytes(word);
        }
        skipped_words.iter().map(|&word| u64::from_le_bytes(word).count_ones()).sum()
    }

    #[inline(always)]
    fn get_word_index(self, ordinal: u32) -> usize {
        (ordinal as usize / 64).wrapping_sub(self.first_word_index)
    }

    #[inline(always)]
    fn get_word(self, ordinal: u32) -> u64 {
        self.words.get(self.get_word_index(ordinal)).map_or(0, |&word| u64::from_le_bytes(word))
    }

    #[inline(always)]
    pub fn contains_ordinal(self, ordinal: u32) -> bool {
        self.get_word(ordinal) >> (ordinal % 64) & 1 == 1
    }

    /// Replaces each of the ascending `ordinals`, which the block must have, with its index.
    #[inline(always)]
    pub fn replace_with_indexes(self, ordinals: &mut [u32]) {
        let word_count = ordinals.last().map_or(0, |&last| self.get_word_index(last));
        let (mut first_indexes, mut count) = ([0; MAX_WORD_COUNT], 0);
        for (index, &word) in first_indexes[1..].iter_mut().zip(self.words).take(word_count) {
            count += u64::from_le_bytes(word).count_ones();
            *index = count as u8;
        }
        for value in ordinals {
            let lower_bits = self.get_word(*value) & ((1 << (*value % 64)) - 1);
            let first_index = first_indexes[self.get_word_index(*value) % MAX_WORD_COUNT];
            *value = u32::from(first_index) + lower_bits.count_ones();
        }
    }

    /// Returns false if the bitmap does not have exactly as many bits as `ordinals` has elements.
    #[inline(always)]
    pub fn decode_ordinals(self, ordinals: &mut [u32; BLOCK_LENGTH]) -> bool {
        let (mut buffer, mut count) = ([0; BLOCK_LENGTH + DECODE_STEP], 0);
        for (&word, word_index) in self.words.iter().zip(self.first_word_index..) {
            let mut word = u64::from_le_bytes(word);
            let end = count + word.count_ones() as usize;
            if end > BLOCK_LENGTH {
                return false;
            }
            loop {
                for ordinal in &mut buffer[count..count + DECODE_STEP] {
                    *ordinal = (word_index as u32 * 64).wrapping_add(word.trailing_zeros());
                    word &= word.wrapping_sub(1);
                }
                count += DECODE_STEP;
                if count >= end {
                    break;
                }
            }
            count = end;
        }
        ordinals.copy_from_slice(&buffer[..BLOCK_LENGTH]);
        count == BLOCK_LENGTH
    }
}
