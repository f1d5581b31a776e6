//! Downloads all rows of a small run instead of many single ones.

use lantern_threshold::Threshold;

use super::read::find_entries;
use crate::{QUERY_READ_OPTIONS, Run};

/// Reads that are at most this far apart on average would download much of a run anyway, since the cache
/// joins nearby ranges, and would take many times the GETs.
const MAX_BYTES_PER_DENSE_READ: Threshold = Threshold::new(256 << 10, 256..=4096);
/// Bounds the download for a search among thousands of near-duplicates.
const MAX_DENSE_READ_COUNT: usize = 256;

impl Run {
    /// Downloads the rows of the run in large pieces, if `read_count` reads of single rows would be
    /// dense and the row `ordinal`, which is one of them, is not cached. Errors are left to those reads.
    pub async fn prefetch_for_dense_reads(&self, ordinal: u32, read_count: usize) {
        let reference = self.get_reference();
        let payload_bytes =
            reference.summary.byte_count.saturating_sub(reference.count_index_bytes()) as usize;
        let bytes_per_read = payload_bytes / read_count.clamp(1, MAX_DENSE_READ_COUNT);
        if reference.get_version() > 1
            && !MAX_BYTES_PER_DENSE_READ.is_exceeded_by(bytes_per_read)
            && let Ok(entries) = find_entries(self, &[ordinal], QUERY_READ_OPTIONS).await
            && entries[0]
                .group
                .get_vectors_address()
                .is_some_and(|block| !self.is_block_cached(block))
            && !self.get_cache().has_download_backlog()
        {
            Box::pin(self.prefetch_payload(QUERY_READ_OPTIONS.priority)).await;
        }
    }
}
