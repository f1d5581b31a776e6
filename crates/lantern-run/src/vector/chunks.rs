//! Where the codes of each list are in a run.
//!
//! A list is a sequence of *chunks* of up to 256 vectors. A chunk has a coarse block, and its fine codes in
//! consecutive *pages*. A page is a block, and all pages of a chunk except the last have the same size.
//! [`CodeLayout`] says where the two are.
//!
//! ```text
//! directory = chunk_count:varint{list_count} coarse_blocks:block_list all_pages:block_list      separate
//!           | chunk_count:varint{list_count} (coarse_block, all_pages):block_list               interleaved
//! ```

use std::ops::Range;

use lantern_api::RELEASE_0_5_WRITE_VERSION;
use lantern_index::codec::{DecodeError, Reader, write_varint};
use lantern_index::vector::{CHUNK_VECTOR_COUNT, FineFormat, Quantizer};
use lantern_threshold::Threshold;

use crate::{BLOCK_OVERHEAD_BYTES, BlockAddress, BlockList};

/// A page is at most this large, unless it has a single code. Reading a page from the page cache then
/// costs little more than the system call.
const MAX_PAGE_BYTES: Threshold = Threshold::new(8 << 10, 1..=256);
/// The low bits of a code address are the index of the code in its page.
const CODE_INDEX_BITS: u32 = CHUNK_VECTOR_COUNT.ilog2();

/// How a run stores the codes of one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CodeLayout {
    /// Up to write version 5: the pages of a chunk follow its coarse block, so a download has both.
    Interleaved,
    /// The coarse blocks of many lists are adjacent, and so a scan downloads a fifth of the codes.
    Separate,
}

impl CodeLayout {
    pub fn for_write_version(write_version: u8) -> Self {
        if write_version >= RELEASE_0_5_WRITE_VERSION { Self::Separate } else { Self::Interleaved }
    }

    pub fn get_fine_format(self) -> FineFormat {
        match self {
            Self::Interleaved => FineFormat::FourBits,
            Self::Separate => FineFormat::FiveBits,
        }
    }
}

/// Returns the number of fine codes in a page of a new run.
pub(super) fn select_page_code_count(quantizer: &Quantizer, vector_count: usize) -> usize {
    let code_bytes = quantizer.get_fine_code_bytes();
    let page_bytes = MAX_PAGE_BYTES.get_limit_for(vector_count * code_bytes);
    (page_bytes.saturating_sub(BLOCK_OVERHEAD_BYTES as usize) / code_bytes)
        .clamp(1, CHUNK_VECTOR_COUNT)
}

#[derive(Clone, Copy)]
pub(super) struct ChunkAddress {
    pub coarse: BlockAddress,
    /// The range that the pages cover together.
    pub pages: BlockAddress,
}

pub(super) struct ChunkDirectory {
    layout: CodeLayout,
    page_code_count: usize,
    code_bytes: usize,
    /// The chunks of all lists.
    chunks: Vec<ChunkAddress>,
    /// The index of the first page of each chunk, and finally the number of pages.
    page_starts: Vec<u32>,
    /// The index of the first chunk of each list, and finally the number of chunks.
    list_starts: Vec<u32>,
    /// The stored size of each list.
    list_sizes: Vec<u64>,
}

impl ChunkDirectory {
    pub fn new(
        quantizer: &Quantizer,
        layout: CodeLayout,
        page_code_count: usize,
        lists: Vec<Vec<ChunkAddress>>,
    ) -> Result<Self, DecodeError> {
        let mut directory = Self {
            layout,
            page_code_count,
            code_bytes: quantizer.get_fine_code_bytes(),
            chunks: lists.concat(),
            page_starts: vec![0],
            list_starts: vec![0],
            list_sizes: Vec::new(),
        };
        let mut page_count = 0;
        for chunks in lists {
            for chunk in &chunks {
                page_count += chunk.pages.length.div_ceil(directory.get_page_bytes());
                if page_count.max(directory.page_starts.len() as u32) >= u32::MAX >> CODE_INDEX_BITS
                {
                    return Err(DecodeError("vector index has too many pages"));
                }
                directory.page_starts.push(page_count);
            }
            directory.list_starts.push(directory.page_starts.len() as u32 - 1);
            let sizes = chunks
                .iter()
                .map(|chunk| u64::from(chunk.coarse.length) + u64::from(chunk.pages.length));
            directory.list_sizes.push(sizes.sum());
        }
        Ok(directory)
    }

    pub fn get_layout(&self) -> CodeLayout {
        self.layout
    }

    pub fn get_page_code_count(&self) -> usize {
        self.page_code_count
    }

    fn get_page_bytes(&self) -> u32 {
        (self.page_code_count * self.code_bytes) as u32 + BLOCK_OVERHEAD_BYTES
    }

    /// Returns the [run position](lantern_index::vector::RowPositions) of the first vector of a list. For the
    /// list count, it returns the number of positions.
    pub fn get_first_position(&self, list_index: u32) -> usize {
        self.list_starts[list_index as usize] as usize * CHUNK_VECTOR_COUNT
    }

    pub fn get_page_count(&self) -> usize {
        self.page_starts[self.chunks.len()] as usize
    }

    pub fn get_list_bytes(&self, list_index: u32) -> usize {
        self.list_sizes[list_index as usize] as usize
    }

    pub fn get_chunk_indexes(&self, list_index: u32) -> Range<usize> {
        let index = list_index as usize;
        self.list_starts[index] as usize..self.list_starts[index + 1] as usize
    }

    pub fn get_chunk(&self, chunk_index: usize) -> ChunkAddress {
        self.chunks[chunk_index]
    }

    /// Yields the index and the address of each page of a chunk.
    pub fn iterate_pages(&self, chunk_index: usize) -> impl Iterator<Item = (usize, BlockAddress)> {
        let page_indexes = self.page_starts[chunk_index]..self.page_starts[chunk_index + 1];
        page_indexes.map(move |page_index| {
            (page_index as usize, self.locate_page_in(chunk_index, page_index))
        })
    }

    /// Returns the coarse block and then the pages of each chunk, in list order.
    pub fn list_blocks(&self) -> Vec<BlockAddress> {
        let mut addresses = Vec::with_capacity(self.chunks.len() + self.get_page_count());
        for (chunk_index, chunk) in self.chunks.iter().enumerate() {
            addresses.push(chunk.coarse);
            addresses.extend(self.iterate_pages(chunk_index).map(|(_, address)| address));
        }
        addresses
    }

    /// Returns `None` if there is no such page.
    pub fn locate_page(&self, page_index: usize) -> Option<BlockAddress> {
        let chunk_index =
            self.page_starts.partition_point(|&start| start as usize <= page_index) - 1;
        (chunk_index < self.chunks.len())
            .then(|| self.locate_page_in(chunk_index, page_index as u32))
    }

    fn locate_page_in(&self, chunk_index: usize, page_index: u32) -> BlockAddress {
        let pages = self.chunks[chunk_index].pages;
        let start = (page_index - self.page_starts[chunk_index]) * self.get_page_bytes();
        BlockAddress {
            offset: pages.offset.saturating_add(start.into()),
            length: self.get_page_bytes().min(pages.length - start),
        }
    }

    /// Returns the address of the fine code of the vector `index` of a chunk.
    pub fn get_code_address(&self, chunk_index: usize, index: usize) -> u32 {
        let (index, page_code_count) = (index as u32, self.page_code_count as u32);
        (self.page_starts[chunk_index] + index / page_code_count) << CODE_INDEX_BITS
            | (index % page_code_count)
    }

    /// Returns the index of the page that holds a fine code, and the code's range in it.
    #[inline]
    pub fn locate_code(&self, code_address: u32) -> (usize, Range<usize>) {
        let start = code_address as usize % CHUNK_VECTOR_COUNT * self.code_bytes;
        ((code_address >> CODE_INDEX_BITS) as usize, start..start + self.code_bytes)
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.chunks)
            + size_of_val(&*self.page_starts)
            + size_of_val(&*self.list_starts)
            + size_of_val(&*self.list_sizes)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        for [start, end] in self.list_starts.array_windows() {
            write_varint(output, (end - start).into());
        }
        let chunks = self.chunks.iter();
        match self.layout {
            CodeLayout::Interleaved => {
                BlockList(chunks.flat_map(|chunk| [chunk.coarse, chunk.pages]).collect())
                    .encode(output);
            }
            CodeLayout::Separate => {
                BlockList(chunks.clone().map(|chunk| chunk.coarse).collect()).encode(output);
                BlockList(chunks.map(|chunk| chunk.pages).collect()).encode(output);
            }
        }
    }

    /// `page_code_count` must be from 1 to 256.
    pub fn decode(
        reader: &mut Reader,
        quantizer: &Quantizer,
        layout: CodeLayout,
        page_code_count: usize,
    ) -> Result<Self, DecodeError> {
        let chunk_counts = (0..quantizer.get_list_count()).map(|_| reader.read_count());
        let chunk_counts: Vec<usize> = chunk_counts.collect::<Result<_, _>>()?;
        let blocks = BlockList::decode(reader)?;
        let (coarse_blocks, page_ranges) = match layout {
            CodeLayout::Interleaved => {
                let select_blocks = |start| blocks.iter().skip(start).step_by(2).copied().collect();
                (select_blocks(0), select_blocks(1))
            }
            CodeLayout::Separate => (blocks.0, BlockList::decode(reader)?.0),
        };
        let chunk_count: usize = chunk_counts.iter().sum();
        if coarse_blocks.len() != chunk_count || page_ranges.len() != chunk_count {
            return Err(DecodeError("vector directory is inconsistent"));
        }
        let mut chunks = coarse_blocks
            .into_iter()
            .zip(page_ranges)
            .map(|(coarse, pages)| ChunkAddress { coarse, pages });
        let lists =
            chunk_counts.iter().map(|&count| chunks.by_ref().take(count).collect()).collect();
        Self::new(quantizer, layout, page_code_count, lists)
    }
}

#[cfg(test)]
mod tests {
    use lantern_api::Metric;

    use super::*;

    #[test]
    fn chunk_is_divided_into_pages_by_the_code_size() {
        for (dimension_count, expected) in [(3, 227), (768, 21), (8192, 1)] {
            let quantizer = Quantizer::for_row_codes(Metric::Cosine, dimension_count);
            assert_eq!(select_page_code_count(&quantizer, 1000), expected);
        }
    }
}
