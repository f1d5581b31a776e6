//! A forward scan of a table.

use std::collections::VecDeque;

use bytes::Bytes;
use lantern_index::codec::DecodeError;
use lantern_index::table::BlockCursor;
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::{Entry, TableReader};
use crate::RunError;
use crate::container::count_blocks_within;

/// Large enough that the latency of a bucket read does not dominate a cold merge.
const MAX_WINDOW_BYTES: Threshold = Threshold::new(4 << 20, 64..=2048);
const INITIAL_WINDOW_DIVISOR: u64 = 256;
/// A scan of cached blocks never waits, so a long one yields to let a timeout cancel it.
const BLOCKS_PER_YIELD: usize = 64;

/// A cursor that reads ahead in growing windows, so that a short scan reads little and a long one
/// takes few round trips.
pub(crate) struct TableScan<'a> {
    pub table: TableReader<'a>,
    /// The current block followed by those read ahead; empty at the end.
    window: VecDeque<BlockCursor<Bytes>>,
    window_bytes: u64,
    block_index: usize,
    end_block_index: usize,
    first_ordinal: u32,
}

impl<'a> TableScan<'a> {
    /// Starts a scan of the whole table.
    pub async fn start_full(table: TableReader<'a>) -> Result<Self, RunError> {
        let mut scan = Self::new(table, MAX_WINDOW_BYTES.get_value() as u64);
        scan.seek_ordinal(0).await?;
        Ok(scan)
    }

    /// Starts a scan at the first key that is at least `start`. It ends at some point after the
    /// last key that starts with `prefix`.
    pub async fn start_at(
        table: TableReader<'a>,
        start: &[u8],
        prefix: &[u8],
    ) -> Result<Self, RunError> {
        let mut scan = Self::new(
            table,
            (MAX_WINDOW_BYTES.get_value() as u64).div_ceil(INITIAL_WINDOW_DIVISOR),
        );
        if !prefix.is_empty() {
            scan.end_block_index = scan.table.find_blocks_by_prefix(prefix).end;
        }
        scan.move_to_block(scan.table.find_block_by_key(start)).await?;
        if let Some(cursor) = scan.window.front_mut() {
            cursor.seek_key(start).map_err(|cause| scan.table.report_corruption(cause))?;
            if cursor.is_at_end() {
                scan.seek_ordinal(scan.table.get_ordinals(scan.block_index).end).await?;
            }
        }
        Ok(scan)
    }

    fn new(table: TableReader<'a>, window_bytes: u64) -> Self {
        let end_block_index = table.get_block_count();
        let window = VecDeque::new();
        Self { table, window, window_bytes, block_index: 0, end_block_index, first_ordinal: 0 }
    }

    /// Returns the current entry, or `None` at the end.
    #[inline]
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        self.window.front().map(|cursor| Entry::new(cursor, self.first_ordinal))
    }

    /// Returns the current key, or `None` at the end.
    #[inline]
    pub fn get_key(&self) -> Option<&[u8]> {
        self.window.front().map(BlockCursor::get_key)
    }

    /// Moves to the next entry and returns true, if that is in the current block.
    #[inline]
    pub fn advance_within_block(&mut self) -> Result<bool, RunError> {
        match self.window.front_mut() {
            Some(cursor) if cursor.get_index() + 1 < cursor.get_entry_count() => {
                cursor.advance().map_err(|cause| self.table.report_corruption(cause))?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    pub async fn advance(&mut self) -> Result<(), RunError> {
        let Some(cursor) = self.window.front_mut() else { return Ok(()) };
        cursor.advance().map_err(|cause| self.table.report_corruption(cause))?;
        if cursor.is_at_end() {
            self.seek_ordinal(self.table.get_ordinals(self.block_index).end).await?;
        }
        Ok(())
    }

    /// Moves forward to `ordinal`, without reading the blocks in between.
    pub async fn seek_ordinal(&mut self, ordinal: u32) -> Result<(), RunError> {
        if ordinal >= self.table.get_entry_count() {
            self.window.clear();
            return Ok(());
        }
        if self.window.is_empty() || !self.table.get_ordinals(self.block_index).contains(&ordinal) {
            self.move_to_block(self.table.find_block_by_ordinal(ordinal)).await?;
        }
        let index = (ordinal - self.first_ordinal) as usize;
        let result = self.window.front_mut().map_or(Ok(()), |cursor| cursor.seek_index(index));
        result.map_err(|cause: DecodeError| self.table.report_corruption(cause))
    }

    async fn move_to_block(&mut self, block_index: usize) -> Result<(), RunError> {
        let skipped_count = block_index.wrapping_sub(self.block_index).min(self.window.len());
        self.window.drain(..skipped_count);
        if block_index >= self.end_block_index {
            self.window.clear();
            return Ok(());
        }
        self.block_index = block_index;
        self.first_ordinal = self.table.get_ordinals(block_index).start;
        if self.window.is_empty() {
            let count = self.table.get_directory().map_or(1, |directory| {
                let unread = &directory.blocks[block_index..self.end_block_index];
                count_blocks_within(unread, self.window_bytes)
            });
            if count >= BLOCKS_PER_YIELD {
                yield_if_due().await;
            }
            let block_indexes: Vec<usize> = (block_index..block_index + count).collect();
            self.window = self.table.read_blocks(&block_indexes).await?.into();
            let next_bytes = self.window_bytes as usize * 8;
            self.window_bytes = next_bytes.min(MAX_WINDOW_BYTES.get_limit_for(next_bytes)) as u64;
        }
        Ok(())
    }
}
