//! Writes the chunks of one field in its [`CodeLayout`].
//!
//! A run is written sequentially, and a merge has only one list of its inputs in memory. So the separate
//! layout writes the pages at once, and holds the coarse blocks back until they fill a *stripe*:
//!
//! ```text
//! pages of lists 0 to 59 | coarse blocks of lists 0 to 59 | pages of lists 60 to 121 | ...
//! ```

use lantern_index::codec::DecodeError;
use lantern_index::vector::{EncodedChunk, Quantizer};
use lantern_threshold::Threshold;

use super::chunks::{ChunkAddress, ChunkDirectory, CodeLayout, select_page_code_count};
use crate::{BLOCK_OVERHEAD_BYTES, BlockAddress, RunError, RunWriter};

/// A stripe fits into one coalesced GET, also after the cache has rounded it to its pages.
pub(super) const MAX_STRIPE_BYTES: Threshold = Threshold::new((4 << 20) - (32 << 10), 256..=2048);

/// A chunk of which only the pages have been written.
struct PendingChunk {
    list_index: usize,
    coarse_codes: Vec<u8>,
    pages: BlockAddress,
}

pub(super) struct CodeWriter<'a> {
    quantizer: &'a Quantizer,
    layout: CodeLayout,
    page_code_count: usize,
    lists: Vec<Vec<ChunkAddress>>,
    stripe: Vec<PendingChunk>,
    stripe_bytes: usize,
}

impl<'a> CodeWriter<'a> {
    pub fn new(quantizer: &'a Quantizer, layout: CodeLayout, vector_count: usize) -> Self {
        Self {
            quantizer,
            layout,
            page_code_count: select_page_code_count(quantizer, vector_count),
            lists: vec![Vec::new(); quantizer.get_list_count()],
            stripe: Vec::new(),
            stripe_bytes: 0,
        }
    }

    /// Appends `chunk` to the list `list_index`.
    pub async fn write_chunk(
        &mut self,
        list_index: usize,
        chunk: EncodedChunk,
        writer: &mut RunWriter,
    ) -> Result<(), RunError> {
        if self.layout == CodeLayout::Interleaved {
            let coarse = writer.write_block(&chunk.coarse).await?;
            let pages = self.write_pages(&chunk.fine, writer).await?;
            self.lists[list_index].push(ChunkAddress { coarse, pages });
            return Ok(());
        }
        let block_bytes = chunk.coarse.len() + BLOCK_OVERHEAD_BYTES as usize;
        if MAX_STRIPE_BYTES.is_exceeded_by(self.stripe_bytes + block_bytes) {
            self.finish_stripe(writer).await?;
        }
        let pages = self.write_pages(&chunk.fine, writer).await?;
        self.stripe.push(PendingChunk { list_index, coarse_codes: chunk.coarse, pages });
        self.stripe_bytes += block_bytes;
        Ok(())
    }

    /// Returns the range that the pages cover together.
    async fn write_pages(
        &self,
        fine_codes: &[u8],
        writer: &mut RunWriter,
    ) -> Result<BlockAddress, RunError> {
        let mut pages = Vec::new();
        for page in fine_codes.chunks(self.page_code_count * self.quantizer.get_fine_code_bytes()) {
            pages.push(writer.write_block(page).await?);
        }
        Ok(BlockAddress::join_adjacent(pages.into_iter()).expect("a chunk has adjacent pages"))
    }

    /// Writes the coarse blocks that have been held back.
    pub async fn finish_stripe(&mut self, writer: &mut RunWriter) -> Result<(), RunError> {
        for PendingChunk { list_index, coarse_codes, pages } in std::mem::take(&mut self.stripe) {
            let coarse = writer.write_block(&coarse_codes).await?;
            self.lists[list_index].push(ChunkAddress { coarse, pages });
        }
        self.stripe_bytes = 0;
        Ok(())
    }

    /// Requires [`Self::finish_stripe`].
    pub fn into_directory(self) -> Result<ChunkDirectory, DecodeError> {
        assert!(self.stripe.is_empty(), "the last stripe has not been written");
        ChunkDirectory::new(self.quantizer, self.layout, self.page_code_count, self.lists)
    }
}
