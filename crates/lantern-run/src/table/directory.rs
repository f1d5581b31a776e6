//! The section header of a table: where its blocks and filters are.

use std::hint::select_unpredictable;
use std::ops::Range;

use bytes::Bytes;
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use lantern_index::prefetch::prefetch;
use lantern_index::table::compare_keys;

use crate::{BlockList, Section};

pub(super) struct TableDirectory {
    pub blocks: BlockList,
    /// The ordinal after the last entry of each block.
    end_ordinals: Vec<u32>,
    /// For each block, a key above all earlier entries and at most its first one. They are
    /// concatenated so that a binary search stays within few cache lines.
    separators: Vec<u8>,
    separator_ends: Vec<u32>,
    /// The filter of a small table; empty in a large one.
    pub inline_filter: Bytes,
    /// The filters of a large table, each for a range of blocks.
    pub filter_blocks: BlockList,
    /// The index after the last block that each filter covers.
    pub filter_ends: Vec<u32>,
}

impl TableDirectory {
    pub fn new() -> Self {
        Self {
            blocks: BlockList::default(),
            end_ordinals: Vec::new(),
            separators: Vec::new(),
            separator_ends: Vec::new(),
            inline_filter: Bytes::new(),
            filter_blocks: BlockList::default(),
            filter_ends: Vec::new(),
        }
    }

    /// Describes the next block of `self.blocks`.
    pub fn add_block(&mut self, separator: &[u8], entry_count: u32) -> Result<(), DecodeError> {
        const OVERFLOW: DecodeError = DecodeError("table has 2^32 entries or separator bytes");
        let end_ordinal = self.get_entry_count().checked_add(entry_count);
        self.end_ordinals.push(end_ordinal.filter(|&end| end < u32::MAX).ok_or(OVERFLOW)?);
        self.separators.extend_from_slice(separator);
        self.separator_ends.push(self.separators.len().try_into().map_err(|_| OVERFLOW)?);
        Ok(())
    }

    pub fn get_entry_count(&self) -> u32 {
        self.end_ordinals.last().copied().unwrap_or(0)
    }

    pub fn get_ordinals(&self, block_index: usize) -> Range<u32> {
        get_range(&self.end_ordinals, block_index)
    }

    /// Returns the block that holds `ordinal`, or the block count if none does.
    pub fn find_block_by_ordinal(&self, ordinal: u32) -> usize {
        self.end_ordinals.partition_point(|&end| end <= ordinal)
    }

    /// Returns the only block that can hold `key`.
    pub fn find_block_by_key(&self, key: &[u8]) -> usize {
        self.find_last_block(|separator| compare_keys(separator, key).is_le())
    }

    /// Narrows each range of items to the only one that can hold its key. An item is a block or a
    /// filter. The binary searches advance together, so that their cache misses overlap.
    pub fn narrow_ranges<'a>(
        &self,
        searches: &mut [(usize, Range<usize>)],
        get_first_block: impl Fn(usize) -> usize,
        get_key: impl Fn(usize) -> &'a [u8],
    ) {
        let get_separator = |items: &Range<usize>| {
            self.get_separator(get_first_block(items.start.midpoint(items.end)))
        };
        while searches.iter().any(|(_, items)| items.len() > 1) {
            for (_, items) in searches.iter().filter(|(_, items)| items.len() > 1) {
                prefetch(get_separator(items));
            }
            for (index, items) in searches.iter_mut().filter(|(_, items)| items.len() > 1) {
                let middle = items.start.midpoint(items.end);
                let is_low = compare_keys(get_separator(items), get_key(*index)).is_le();
                *items = select_unpredictable(is_low, middle..items.end, items.start..middle);
            }
        }
    }

    /// Returns the last block whose separator satisfies `is_low`, which must hold for a prefix of
    /// the blocks, or else the first block.
    pub fn find_last_block(&self, is_low: impl Fn(&[u8]) -> bool) -> usize {
        let (mut low, mut high) = (0, self.blocks.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            if is_low(self.get_separator(middle)) { low = middle } else { high = middle }
        }
        low
    }

    /// Returns the blocks that can hold a key that starts with `prefix`, given the first of them.
    pub fn extend_over_prefix(&self, start: usize, prefix: &[u8]) -> Range<usize> {
        let mut end = (start + 1).min(self.blocks.len());
        if end < self.blocks.len() && self.get_separator(end).starts_with(prefix) {
            end = self
                .find_last_block(|separator| separator < prefix || separator.starts_with(prefix))
                + 1;
        }
        start..end
    }

    pub fn get_separator(&self, block_index: usize) -> &[u8] {
        let range = get_range(&self.separator_ends, block_index);
        &self.separators[range.start as usize..range.end as usize]
    }

    /// Returns the blocks that the filter block `filter_index` covers.
    pub fn get_filtered_blocks(&self, filter_index: usize) -> Range<usize> {
        let blocks = get_range(&self.filter_ends, filter_index);
        blocks.start as usize..blocks.end as usize
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(32 + self.inline_filter.len());
        self.blocks.encode(&mut output);
        for block_index in 0..self.blocks.len() {
            write_bytes(&mut output, self.get_separator(block_index));
            write_varint(&mut output, self.get_ordinals(block_index).len() as u64);
        }
        write_bytes(&mut output, &self.inline_filter);
        self.filter_blocks.encode(&mut output);
        self.filter_ends.iter().for_each(|&end| write_varint(&mut output, end.into()));
        output
    }
}

fn get_range(ends: &[u32], index: usize) -> Range<u32> {
    index.checked_sub(1).map_or(0, |previous| ends[previous])..ends[index]
}

impl Section for TableDirectory {
    fn decode(header: Bytes) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(&header);
        let mut directory = Self { blocks: BlockList::decode(reader)?, ..Self::new() };
        for _ in 0..directory.blocks.len() {
            directory.add_block(reader.read_bytes()?, reader.read_varint_u32()?)?;
        }
        // A copy, because a header in a block of its own is not kept.
        directory.inline_filter = Bytes::copy_from_slice(reader.read_bytes()?);
        directory.filter_blocks = BlockList::decode(reader)?;
        for _ in 0..directory.filter_blocks.len() {
            directory.filter_ends.push(reader.read_varint_u32()?);
        }
        let ends = &directory.filter_ends;
        if !std::iter::once(&0).chain(ends).is_sorted_by(|left, right| left < right)
            || ends.last().is_some_and(|&end| end as usize != directory.blocks.len())
        {
            return Err(DecodeError("table filters do not partition the blocks"));
        }
        Ok(directory)
    }

    fn get_memory_bytes(&self) -> usize {
        let block_count = self.blocks.len() + self.filter_blocks.len();
        let bytes_per_block = size_of::<crate::BlockAddress>() + 2 * size_of::<u32>();
        size_of::<Self>()
            + block_count * bytes_per_block
            + self.separators.len()
            + self.inline_filter.len()
    }
}
