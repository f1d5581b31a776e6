//! Reads many rows in few round trips, within the request's memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use lantern_run::{QUERY_READ_OPTIONS, Row, RunError, VectorField};
use lantern_scheduler::MemoryAccount;
use lantern_threshold::Threshold;

use crate::{RowLocation, Snapshot};

/// The first batch has at most this many rows, and about this many bytes.
const FIRST_BATCH_ROW_COUNT: Threshold = Threshold::new(256, 1..=4);
const FIRST_BATCH_BYTES: u64 = 16 << 20;
const MIN_BATCH_ROW_COUNT: u64 = 32;

/// Later batches double up to this size, or this fraction of what one request may reserve.
const MAX_BATCH_BYTES: u64 = 32 << 20;
const BATCHES_PER_REQUEST_LIMIT: u64 = 8;
/// The other rows in the block of a scattered row, and the row's own allocations.
const ROW_OVERHEAD_BYTES: u64 = 5 << 10;

/// Yields the rows at a sequence of locations, in that order.
pub struct RowBatchReader<'a, I> {
    snapshot: &'a Snapshot,
    locations: I,
    vector_fields: &'a [VectorField],
    /// Taken from `locations`, but not read yet.
    pending: Vec<RowLocation>,
    min_row_count: usize,
    row_count: usize,
    max_batch_bytes: u64,
}

impl Snapshot {
    /// See [`Self::read_rows`] for `vector_fields`.
    pub fn create_row_reader<'a, I: IntoIterator<Item = RowLocation>>(
        &'a self,
        locations: I,
        vector_fields: &'a [VectorField],
    ) -> RowBatchReader<'a, I::IntoIter> {
        let mean_sizes = self.0.parts.iterate_metadata().filter_map(|part| {
            let summary = part.get_summary();
            summary.logical_size.row_bytes.checked_div(summary.row_count.into())
        });
        let row_bytes = mean_sizes.max().unwrap_or(0).max(1);
        let row_count = ((FIRST_BATCH_BYTES / row_bytes).max(MIN_BATCH_ROW_COUNT) as usize)
            .min(FIRST_BATCH_ROW_COUNT.get_limit_for(self.get_row_count() as usize));
        let request_bytes = MemoryAccount::get_current().get_max_request_bytes();
        RowBatchReader {
            snapshot: self,
            locations: locations.into_iter(),
            vector_fields,
            pending: Vec::new(),
            min_row_count: row_count,
            row_count,
            max_batch_bytes: MAX_BATCH_BYTES.min(request_bytes / BATCHES_PER_REQUEST_LIMIT),
        }
    }
}

impl<I: Iterator<Item = RowLocation>> RowBatchReader<'_, I> {
    /// Returns the next rows after one round trip, or `None` after the last.
    pub async fn read_batch(&mut self) -> Result<Option<Vec<(RowLocation, Arc<Row>)>>, RunError> {
        let missing_count = self.row_count.saturating_sub(self.pending.len());
        self.pending.extend(self.locations.by_ref().take(missing_count));
        while !self.pending.is_empty() {
            let row_count = self.count_fitting_rows().await?;
            match self.snapshot.read_rows(&self.pending[..row_count], self.vector_fields).await {
                // Other requests may hold the memory.
                Err(RunError::MemoryRefused(_)) if row_count > self.min_row_count => {
                    (self.row_count, self.max_batch_bytes) = (self.min_row_count, 0);
                }
                result => {
                    let rows = result?;
                    let max_row_count = (self.max_batch_bytes / ROW_OVERHEAD_BYTES) as usize;
                    self.row_count = max_row_count.min(2 * row_count).max(self.min_row_count);
                    return Ok(Some(self.pending.drain(..row_count).zip(rows).collect()));
                }
            }
        }
        Ok(None)
    }

    /// Returns the size of the next batch. Above `min_row_count`, it follows from each row's size.
    async fn count_fitting_rows(&self) -> Result<usize, RunError> {
        let candidates = &self.pending[..self.row_count.min(self.pending.len())];
        if candidates.len() <= self.min_row_count {
            return Ok(candidates.len());
        }
        let (parts, mut loads) = (self.snapshot.load_parts().await?, Vec::new());
        for index in BTreeSet::from_iter(candidates.iter().map(|location| location.part_index)) {
            // The rows of a memory part are not copied.
            if let Some(run) = parts.get(index).and_then(|part| part.data.get_run()) {
                loads.push(async move {
                    Ok::<_, RunError>((index, run.load_row_sizes(QUERY_READ_OPTIONS).await?))
                });
            }
        }
        let (sizes, mut batch_bytes) = (BTreeMap::from_iter(try_join_all(loads).await?), 0);
        let fits_batch = |location: &&RowLocation| {
            let row_bytes =
                sizes.get(&location.part_index).map(|get_bytes| get_bytes(location.ordinal));
            batch_bytes += ROW_OVERHEAD_BYTES + row_bytes.unwrap_or(0) as u64;
            batch_bytes <= self.max_batch_bytes
        };
        Ok(candidates.iter().take_while(fits_batch).count().max(self.min_row_count))
    }
}
