//! Forward-only access to a posting list that decodes only the blocks it lands in.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::posting_batch::PostingBatch;
use super::postings::{BLOCK_LENGTH, PostingList, split_positions};
use super::skip_entry::BlockBound;
use super::{RowLengths, ScoredRow};
use crate::codec::{DecodeError, Reader};

pub(super) struct PostingCursor<'a> {
    list: PostingList<'a>,
    ordinals: [u32; BLOCK_LENGTH],
    frequencies: [u32; BLOCK_LENGTH],
    /// Of the current block; `None` until it is decoded.
    block_length: Option<usize>,
}

impl<'a> PostingCursor<'a> {
    pub fn new(list: PostingList<'a>) -> Self {
        Self {
            list,
            ordinals: [0; BLOCK_LENGTH],
            frequencies: [0; BLOCK_LENGTH],
            block_length: None,
        }
    }

    /// The list, positioned at the current block.
    pub fn get_list(&self) -> PostingList<'a> {
        self.list
    }

    /// Skips the blocks that end before `ordinal`.
    #[inline(always)]
    pub fn skip_blocks(&mut self, ordinal: u32) {
        while self.list.get_block_summary().is_some_and(|(last, _)| last < ordinal) {
            self.list.skip_block();
            self.block_length = None;
        }
    }

    /// Decodes the current block unless it is decoded already, and returns its length.
    #[inline(always)]
    fn decode_block(&mut self) -> Result<usize, DecodeError> {
        if let Some(length) = self.block_length {
            return Ok(length);
        }
        let length = self.list.decode_block(&mut self.ordinals, &mut self.frequencies)?;
        self.ordinals[length..].fill(u32::MAX);
        Ok(*self.block_length.insert(length))
    }

    /// Returns whether the decoded block has `ordinal` and, if so, its index. The two steps of the
    /// search each compile to a few comparisons without a branch.
    #[inline(always)]
    fn find_index(&self, ordinal: u32) -> (bool, usize) {
        let groups = self.ordinals.as_chunks::<16>().0;
        let (mut group_index, mut mask) = (0, 0u16);
        for group in &groups[..7] {
            group_index += usize::from(group[15] < ordinal);
        }
        for (lane, &other) in groups[group_index].iter().enumerate() {
            mask |= u16::from(other == ordinal) << lane;
        }
        (mask != 0, (group_index * 16 + mask.trailing_zeros() as usize) % BLOCK_LENGTH)
    }

    /// Appends the postings of the ascending `rows` to `batch`, with the row's index as the key.
    #[inline(always)]
    pub fn probe_rows(
        &mut self,
        rows: &[ScoredRow],
        batch: &mut PostingBatch,
    ) -> Result<(), DecodeError> {
        let mut row_index = 0;
        while let Some(first_row) = rows.get(row_index) {
            self.skip_blocks(first_row.ordinal);
            let last_ordinal = self.list.get_block_summary().map_or(u32::MAX, |summary| summary.0);
            let dense_block = self.list.get_dense_block()?;
            if dense_block.is_none() {
                self.decode_block()?;
            }
            let get_ordinal = |index: usize| {
                rows.get(index).map(|row| row.ordinal).filter(|&ordinal| ordinal <= last_ordinal)
            };
            batch.append_block(
                #[inline(always)]
                |keys, frequencies| {
                    let (mut count, mut next) = (0, row_index);
                    if let Some(block) = dense_block {
                        while let Some(ordinal) = get_ordinal(next) {
                            (keys[count], frequencies[count]) = (next as u32, ordinal);
                            let is_match = block.ordinals.contains_ordinal(ordinal);
                            (count, next) =
                                (BLOCK_LENGTH.min(count + usize::from(is_match)), next + 1);
                        }
                        block.replace_with_frequencies(&mut frequencies[..count]);
                    } else {
                        while let Some(ordinal) = get_ordinal(next) {
                            let (is_match, index) = self.find_index(ordinal);
                            (keys[count], frequencies[count]) =
                                (next as u32, self.frequencies[index]);
                            (count, next) = (count + usize::from(is_match), next + 1);
                        }
                    }
                    row_index = next;
                    count
                },
            );
        }
        Ok(())
    }

    /// Appends the `allowed` postings within `window` to `batch`, with the ordinal as the key. It
    /// omits those below `get_min_frequency` of their block, and the whole block for `None`.
    #[inline(always)]
    pub fn collect_window(
        &mut self,
        window: Range<u32>,
        allowed: &FixedBitSet,
        lengths: &RowLengths,
        get_min_frequency: impl Fn(BlockBound) -> Option<u32>,
        batch: &mut PostingBatch,
    ) -> Result<(), DecodeError> {
        let (mut start, allowed_words) = (window.start, allowed.as_slice());
        while start < window.end {
            self.skip_blocks(start);
            let (last_ordinal, bound) =
                self.list.get_block_summary().unwrap_or((u32::MAX, BlockBound::UNLIMITED));
            if let Some(min_frequency) = get_min_frequency(bound) {
                self.decode_block()?;
                let masks = select_postings(
                    &self.ordinals,
                    &self.frequencies,
                    start..window.end,
                    min_frequency,
                );
                batch.append_block(
                    #[inline(always)]
                    |keys, frequencies| {
                        let mut count = 0;
                        for (first_index, mut mask) in [0, 64].into_iter().zip(masks) {
                            while mask != 0 {
                                let index = first_index + mask.trailing_zeros() as usize;
                                let ordinal = self.ordinals[index];
                                (keys[count], frequencies[count]) =
                                    (ordinal, self.frequencies[index]);
                                let word = allowed_words.get(ordinal as usize / 64).unwrap_or(&0);
                                count += word >> (ordinal % 64) & 1;
                                mask &= mask - 1;
                            }
                        }
                        lengths.prefetch_lengths(&keys[..count]);
                        count
                    },
                );
            }
            start = last_ordinal.saturating_add(1);
        }
        Ok(())
    }

    /// Replaces `output` with the positions of the term in the row `ordinal`, given the term's
    /// encoded `positions`.
    pub fn read_positions(
        &mut self,
        ordinal: u32,
        positions: &[u8],
        output: &mut Vec<u32>,
    ) -> Result<(), DecodeError> {
        output.clear();
        self.skip_blocks(ordinal);
        self.decode_block()?;
        let (true, index) = self.find_index(ordinal) else { return Ok(()) };
        let frequency = self.frequencies[index];
        let skipped_count = self.frequencies[..index].iter().fold(0u32, |a, &b| a.wrapping_add(b));
        let mut positions = self.list.get_block_positions(positions)?;
        split_positions(&mut positions, skipped_count)?;
        let mut reader = Reader::new(positions);
        let mut position = 0u32;
        for _ in 0..frequency {
            position = position.saturating_add(reader.read_varint_u32()?);
            output.push(position);
        }
        Ok(())
    }
}

/// Returns a bit for each posting of a decoded block that is in `range` and reaches `min_frequency`.
#[inline(always)]
pub(super) fn select_postings(
    ordinals: &[u32; BLOCK_LENGTH],
    frequencies: &[u32; BLOCK_LENGTH],
    range: Range<u32>,
    min_frequency: u32,
) -> [u64; 2] {
    let mut masks = [0; 2];
    let groups = ordinals.as_chunks::<32>().0.iter().zip(frequencies.as_chunks::<32>().0);
    for (index, (ordinals, frequencies)) in groups.enumerate() {
        let mut mask = 0;
        for lane in 0..32 {
            let is_in_range = ordinals[lane].wrapping_sub(range.start) < range.end - range.start;
            mask |= u32::from(is_in_range & (frequencies[lane] >= min_frequency)) << lane;
        }
        masks[index / 2] |= u64::from(mask) << (index % 2 * 32);
    }
    masks
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::text::RowLengths;
    use crate::text::posting_buffer::PostingBuffer;
    use crate::text::postings::encode_postings;

    proptest! {
        /// The gaps put blocks on both sides of the density limit of a bitmap.
        #[test]
        fn packed_and_bitmap_blocks_keep_their_postings(
            entries in prop::collection::vec(any::<(u16, u32, bool)>(), 0..700),
            max_gap in 1..60u32,
            frequency_shift in 0..=32u32,
        ) {
            let (mut buffer, mut rows, mut ordinal) = (PostingBuffer::default(), FixedBitSet::new(), 0);
            for (gap, frequency, is_member) in entries {
                ordinal += u32::from(gap) % max_gap;
                let frequency = frequency.unbounded_shr(frequency_shift).max(1);
                let posting = buffer.create_spilled(ordinal, frequency, &[]);
                buffer.postings.push(posting);
                rows.extend(is_member.then_some(ordinal as usize));
                ordinal += 1;
            }
            let mut bytes = Vec::new();
            encode_postings(&buffer, &RowLengths::new(&[]), &mut bytes, &mut Vec::new());
            let mut cursor = PostingCursor::new(PostingList::decode(&bytes)?);
            prop_assert_eq!(cursor.list.count_in(&rows)? as usize, rows.count_ones(..));
            for &posting in &buffer.postings {
                let (ordinal, frequency) = (posting.get_ordinal(), buffer.get_frequency(posting));
                cursor.skip_blocks(ordinal);
                cursor.decode_block()?;
                let (is_match, index) = cursor.find_index(ordinal);
                prop_assert_eq!((is_match, cursor.frequencies[index]), (true, frequency));
                if let Some((_, bound)) = cursor.list.get_block_summary() {
                    prop_assert!(bound.max_frequency >= frequency.try_into().unwrap_or(u16::MAX));
                }
                if let Some(block) = cursor.list.get_dense_block()? {
                    let mut values = [ordinal];
                    block.replace_with_frequencies(&mut values);
                    prop_assert_eq!(values, [frequency]);
                }
            }
        }
    }
}
