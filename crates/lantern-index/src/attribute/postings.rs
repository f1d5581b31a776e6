//! The ordinals of one dictionary key: delta-coded varints, or a bitmap when they are dense.

use fixedbitset::FixedBitSet;
use lantern_threshold::Threshold;

use crate::codec::{DecodeError, Reader, write_varint};

/// A key that more than one row in this many has is stored as a bitmap. That costs at most four
/// bytes an ordinal, and a filter combines it a machine word at a time.
const BITMAP_DENSITY_DIVISOR: usize = 32;
const MIN_BITMAP_ORDINALS: Threshold = Threshold::new(16, 2..=4);
const WORD_BYTES: usize = size_of::<usize>();
const ORDINAL_OUT_OF_RANGE: DecodeError =
    DecodeError("attribute ordinal is not below the row count");

type Word = [u8; WORD_BYTES];

/// Encodes `ordinals`, which may be in any order, into the empty `output`. Returns whether it chose
/// a bitmap, which needs no sorting.
pub(super) fn encode_postings(ordinals: &mut [u32], output: &mut Vec<u8>) -> bool {
    let bit_count = ordinals.iter().max().map_or(0, |&last| last as usize + 1);
    let is_bitmap = MIN_BITMAP_ORDINALS.is_reached_by(ordinals.len())
        && ordinals.len() * BITMAP_DENSITY_DIVISOR > bit_count;
    if is_bitmap {
        output.resize(bit_count.div_ceil(8), 0);
        ordinals.iter().for_each(|&ordinal| output[ordinal as usize / 8] |= 1 << (ordinal % 8));
    } else {
        ordinals.sort_unstable();
        let mut previous = 0;
        for &ordinal in ordinals.chunk_by(u32::eq).map(|duplicates| &duplicates[0]) {
            write_varint(output, u64::from(ordinal - previous));
            previous = ordinal;
        }
    }
    is_bitmap
}

/// The encoded ordinals of one key.
#[derive(Clone, Copy, Debug)]
pub struct Postings<'a> {
    pub(super) bytes: &'a [u8],
    pub(super) is_bitmap: bool,
}

impl<'a> Postings<'a> {
    /// Calls `visit` with each ordinal in ascending order. All are below `row_count`.
    #[inline]
    pub fn for_each(self, row_count: usize, mut visit: impl FnMut(u32)) -> Result<(), DecodeError> {
        if self.is_bitmap {
            for (word_index, mut word) in self.iter_words(row_count)?.enumerate() {
                while word != 0 {
                    visit(word_index as u32 * usize::BITS + word.trailing_zeros());
                    word &= word - 1;
                }
            }
            return Ok(());
        }
        let (mut reader, mut ordinal) = (Reader::new(self.bytes), 0u64);
        while !reader.is_empty() {
            ordinal = ordinal.saturating_add(reader.read_mixed_varint()?);
            if ordinal >= row_count as u64 {
                return Err(ORDINAL_OUT_OF_RANGE);
            }
            visit(ordinal as u32);
        }
        Ok(())
    }

    /// Adds the ordinals to `rows`, whose length is the row count.
    #[inline]
    pub fn insert_into(self, rows: &mut FixedBitSet) -> Result<(), DecodeError> {
        if !self.is_bitmap {
            return self.for_each(rows.len(), |ordinal| rows.insert(ordinal as usize));
        }
        let ((words, last_word), targets) = (self.split_words(rows.len())?, rows.as_mut_slice());
        // With the last word chained to it, this loop would not be vectorized.
        targets
            .iter_mut()
            .zip(words)
            .for_each(|(target, word)| *target |= usize::from_le_bytes(*word));
        if let Some(target) = targets.get_mut(words.len()) {
            *target |= usize::from_le_bytes(last_word);
        }
        Ok(())
    }

    /// Counts the ordinals that are in `rows`, whose length is the row count.
    pub fn count_in(self, rows: &FixedBitSet) -> Result<u64, DecodeError> {
        if self.is_bitmap {
            let pairs = self.iter_words(rows.len())?.zip(rows.as_slice());
            return Ok(pairs.map(|(word, mask)| u64::from((word & mask).count_ones())).sum());
        }
        let mut count = 0;
        self.for_each(rows.len(), |ordinal| count += u64::from(rows.contains(ordinal as usize)))?;
        Ok(count)
    }

    fn iter_words(self, row_count: usize) -> Result<impl Iterator<Item = usize>, DecodeError> {
        let (words, last_word) = self.split_words(row_count)?;
        Ok(words.iter().copied().chain([last_word]).map(usize::from_le_bytes))
    }

    /// Returns the whole words of a bitmap, and its remaining bytes padded with zeros.
    fn split_words(self, row_count: usize) -> Result<(&'a [Word], Word), DecodeError> {
        let unused_bits = self.bytes.last().map_or(0, |byte| byte.leading_zeros() as usize);
        if self.bytes.len() * 8 - unused_bits > row_count {
            return Err(ORDINAL_OUT_OF_RANGE);
        }
        let (words, remainder) = self.bytes.as_chunks::<WORD_BYTES>();
        let mut last_word = [0; WORD_BYTES];
        last_word[..remainder.len()].copy_from_slice(remainder);
        Ok((words, last_word))
    }
}
