//! Forward-only access to a posting list that decodes only the blocks it lands in.

use std::ops::Range;

use super::postings::{BLOCK_LENGTH, BlockBound, PostingList, split_positions};
use crate::codec::{DecodeError, Reader};

pub(super) struct PostingCursor<'a> {
    list: PostingList<'a>,
    ordinals: [u32; BLOCK_LENGTH],
    frequencies: [u32; BLOCK_LENGTH],
    /// The postings of the current block that have not been passed; `None` until it is decoded.
    unread: Option<Range<usize>>,
}

impl<'a> PostingCursor<'a> {
    pub fn new(list: PostingList<'a>) -> Self {
        Self { list, ordinals: [0; BLOCK_LENGTH], frequencies: [0; BLOCK_LENGTH], unread: None }
    }

    /// The list, positioned at the current block.
    pub fn get_list(&self) -> PostingList<'a> {
        self.list
    }

    /// Skips the blocks that end before `ordinal`.
    #[inline]
    pub fn skip_blocks(&mut self, ordinal: u32) {
        while self.list.get_block_summary().is_some_and(|(last, _)| last < ordinal) {
            self.list.skip_block();
            self.unread = None;
        }
    }

    /// Moves within the current block to the first posting at or after `ordinal`, and returns the
    /// range of the block's remaining postings.
    #[inline]
    fn seek_in_block(&mut self, ordinal: u32) -> Result<Range<usize>, DecodeError> {
        let end = match &self.unread {
            Some(unread) => unread.end,
            None => {
                let length = self.list.decode_block(&mut self.ordinals, &mut self.frequencies)?;
                self.ordinals[length..].fill(u32::MAX);
                length
            }
        };
        // A branchless search in two steps, each of which compiles to a few vector comparisons.
        let groups = self.ordinals.as_chunks::<16>().0;
        let group = groups[..7].iter().filter(|group| group[15] < ordinal).count();
        let start = group * 16 + groups[group].iter().filter(|&&other| other < ordinal).count();
        self.unread = Some(start..end);
        Ok(start..end)
    }

    /// Returns the frequency of the term in the row `ordinal`, or `None` if it does not occur.
    #[inline]
    pub fn find_frequency(&mut self, ordinal: u32) -> Result<Option<u32>, DecodeError> {
        self.skip_blocks(ordinal);
        let index = self.seek_in_block(ordinal)?.next();
        Ok(index.filter(|&i| self.ordinals[i] == ordinal).map(|i| self.frequencies[i]))
    }

    /// Calls `visit` with the ordinals and frequencies within `window`, block by block, skipping
    /// the full blocks whose bound fails `is_competitive`.
    #[inline]
    pub fn visit_window(
        &mut self,
        window: Range<u32>,
        is_competitive: impl Fn(BlockBound) -> bool,
        mut visit: impl FnMut(&[u32], &[u32]),
    ) -> Result<(), DecodeError> {
        let mut start = window.start;
        while start < window.end {
            self.skip_blocks(start);
            let summary = self.list.get_block_summary();
            if summary.is_none_or(|(_, bound)| is_competitive(bound)) {
                let first = self.seek_in_block(start)?.start;
                let range = first..self.seek_in_block(window.end)?.start;
                visit(&self.ordinals[range.clone()], &self.frequencies[range]);
            }
            start = summary.map_or(window.end, |(last, _)| last.saturating_add(1));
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
        let Some(frequency) = self.find_frequency(ordinal)? else { return Ok(()) };
        let index = self.unread.as_ref().map_or(0, |unread| unread.start);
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
