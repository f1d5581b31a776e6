//! Which rows have a vector and, in a run of version 1, where it is.
//!
//! Version 1 stores the vectors in ordinal order in blocks of about 4 KiB, whose addresses are
//! computed from extents. Version 2 has them in the row section, and no extents.
//!
//! ```text
//! values = row_count:varint bitmap:u64* extent_count:varint (first_block:varint offset:varint)*
//! ```

use std::ops::Range;

use fixedbitset::FixedBitSet;
use lantern_index::codec::{DecodeError, Reader, write_varint};

use crate::{BLOCK_OVERHEAD_BYTES, BlockAddress};

const TARGET_BLOCK_BYTES: usize = 4 << 10;
const WORD_BITS: usize = 64;

/// Blocks that were written without anything between them.
#[derive(Clone, Copy)]
struct Extent {
    first_block: u64,
    offset: u64,
}

pub(super) struct ValueDirectory {
    vector_bytes: usize,
    /// The rows that have a vector.
    rows: FixedBitSet,
    /// The number of vectors before each word of `rows`, and finally their total.
    ranks: Vec<u32>,
    extents: Vec<Extent>,
}

impl ValueDirectory {
    pub fn new(rows: FixedBitSet, dimension_count: usize) -> Self {
        let mut ranks = vec![0];
        for (index, word) in rows.as_slice().iter().enumerate() {
            ranks.push(ranks[index] + word.count_ones());
        }
        Self { vector_bytes: dimension_count * 4, rows, ranks, extents: Vec::new() }
    }

    pub fn get_rows(&self) -> &FixedBitSet {
        &self.rows
    }

    pub fn get_vector_count(&self) -> usize {
        self.ranks.last().map_or(0, |&count| count as usize)
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    fn get_vectors_per_block(&self) -> usize {
        (TARGET_BLOCK_BYTES / self.vector_bytes).max(1)
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(self.rows.as_slice()) + size_of_val(&*self.ranks)
    }

    fn get_block_offset(&self, block_index: u64) -> Option<u64> {
        let extent = self.extents.iter().rfind(|extent| extent.first_block <= block_index)?;
        let stride = (self.get_vectors_per_block() * self.vector_bytes) as u64
            + u64::from(BLOCK_OVERHEAD_BYTES);
        Some(extent.offset.saturating_add((block_index - extent.first_block) * stride))
    }

    /// Returns the block that holds the vector of a row and its range in the payload, or `None` if
    /// the row has no vector.
    pub fn locate_vector(&self, ordinal: u32) -> Option<(BlockAddress, Range<usize>)> {
        let ordinal = Some(ordinal as usize).filter(|&ordinal| self.rows.contains(ordinal))?;
        let earlier_bits =
            self.rows.as_slice()[ordinal / WORD_BITS] & !(usize::MAX << (ordinal % WORD_BITS));
        let index = (self.ranks[ordinal / WORD_BITS] + earlier_bits.count_ones()) as usize;
        let (total_count, per_block) = (*self.ranks.last()? as usize, self.get_vectors_per_block());
        let first_index = index - index % per_block;
        let payload_bytes = per_block.min(total_count - first_index) * self.vector_bytes;
        let offset = self.get_block_offset((index / per_block) as u64)?;
        let start = (index - first_index) * self.vector_bytes;
        let address = BlockAddress { offset, length: payload_bytes as u32 + BLOCK_OVERHEAD_BYTES };
        Some((address, start..start + self.vector_bytes))
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.rows.len() as u64);
        output.extend(self.rows.as_slice().iter().flat_map(|word| word.to_le_bytes()));
        write_varint(output, self.extents.len() as u64);
        for extent in &self.extents {
            write_varint(output, extent.first_block);
            write_varint(output, extent.offset);
        }
    }

    pub fn decode(reader: &mut Reader, dimension_count: usize) -> Result<Self, DecodeError> {
        let row_count = reader.read_varint_u32()? as usize;
        let words = reader.read_slice(row_count.div_ceil(WORD_BITS) * 8)?.as_chunks::<8>().0;
        let words = words.iter().map(|&word| usize::from_le_bytes(word));
        let mut directory =
            Self::new(FixedBitSet::with_capacity_and_blocks(row_count, words), dimension_count);
        for _ in 0..reader.read_count()? {
            directory
                .extents
                .push(Extent { first_block: reader.read_varint()?, offset: reader.read_varint()? });
        }
        let has_extra_bits =
            directory.ranks.last() != Some(&(directory.rows.count_ones(..) as u32));
        if has_extra_bits {
            return Err(DecodeError("vector value directory is inconsistent"));
        }
        Ok(directory)
    }
}
