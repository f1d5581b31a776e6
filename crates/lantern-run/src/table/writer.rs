//! Writes a table to a run, or to a single block for a memory part.

use lantern_index::bloom::build_filter;
use lantern_index::edge;
use lantern_index::table::measure_common_prefix;
use lantern_threshold::Threshold;

use super::directory::TableDirectory;
use super::{MemoryTable, TableEncoder};
use crate::{RunError, RunWriter, SectionId};

/// A filter covers about this many keys, which bounds what one lookup has to load.
const KEYS_PER_FILTER: Threshold = Threshold::new(32 * 1024, 1..=64);
/// A table's only filter goes into the directory if it is at most this large.
const MAX_INLINE_FILTER_BYTES: Threshold = Threshold::new(16 * 1024, 1..=64);
/// Filters are held back up to this size and written together, so one read fetches many.
const MAX_BUFFERED_FILTER_BYTES: Threshold = Threshold::new(4 << 20, 1..=256);
const KEY_BLOCK_BYTES: Threshold = Threshold::new(4 << 10, 16..=256);
const EDGE_BLOCK_BYTES: Threshold = Threshold::new(8 << 10, 16..=512);
const REQUEST_BLOCK_BYTES: Threshold = Threshold::new(16 << 10, 16..=512);

/// Returns the target size of a block.
fn get_block_bytes(section_id: SectionId) -> Threshold {
    match section_id {
        SectionId::Keys => KEY_BLOCK_BYTES,
        SectionId::OutgoingEdges | SectionId::IncomingEdges => EDGE_BLOCK_BYTES,
        _ => REQUEST_BLOCK_BYTES,
    }
}

pub(super) fn get_filter_bits_per_key(section_id: SectionId) -> usize {
    // A false positive on a request id delays an acknowledgement; the others only cost CPU time.
    if section_id == SectionId::Requests { 24 } else { 12 }
}

/// Returns the part of `key` that the table's filters hold.
pub(super) fn get_filter_key(section_id: SectionId, key: &[u8]) -> &[u8] {
    match section_id {
        SectionId::OutgoingEdges | SectionId::IncomingEdges => edge::get_prefix(key, 1),
        _ => key,
    }
}

pub(crate) struct TableWriter<'a> {
    run_writer: Option<&'a mut RunWriter>,
    encoder: TableEncoder,
    entry_count: u32,
    /// The separator of the block being built.
    separator: Vec<u8>,
    directory: TableDirectory,
    buffered_filters: Vec<Vec<u8>>,
}

impl<'a> TableWriter<'a> {
    /// Without a `run_writer` the table is one block, which [`Self::finish_table`] returns.
    pub fn new(section_id: SectionId, run_writer: Option<&'a mut RunWriter>) -> Self {
        Self {
            run_writer,
            encoder: TableEncoder::new(section_id, 0, 0),
            entry_count: 0,
            separator: Vec::new(),
            directory: TableDirectory::new(),
            buffered_filters: Vec::new(),
        }
    }

    /// Returns the writer of a memory part's table, with room for the entries of `inputs`.
    pub fn for_memory_tables<'b>(
        section_id: SectionId,
        inputs: impl Iterator<Item = &'b MemoryTable>,
    ) -> Self {
        let (mut byte_count, mut filter_bytes) = (0, 0);
        for table in inputs {
            byte_count += table.block.len();
            filter_bytes += table.filter.len();
        }
        let hash_count = filter_bytes * 8 / get_filter_bits_per_key(section_id);
        let encoder = TableEncoder::new(section_id, hash_count, byte_count + byte_count / 8);
        Self { encoder, ..Self::new(section_id, None) }
    }

    /// Adds an entry whose `key` is above all earlier ones, and returns its ordinal.
    #[inline]
    pub async fn add_entry(&mut self, key: &[u8], value: &[u8]) -> Result<u32, RunError> {
        let TableEncoder { section_id, block, .. } = &self.encoder;
        if self.run_writer.is_some()
            && get_block_bytes(*section_id).is_reached_by(block.get_byte_count())
        {
            Box::pin(self.write_block(false)).await?;
            let length = measure_common_prefix(key, self.encoder.block.get_last_key()) + 1;
            self.separator = key[..length.min(key.len())].to_vec();
        }
        self.encoder.add_entry(key, value);
        let ordinal = self.entry_count;
        self.entry_count = ordinal.saturating_add(1);
        Ok(ordinal)
    }

    /// Writes the block being built, and the filters that are due.
    async fn write_block(&mut self, is_last: bool) -> Result<(), RunError> {
        let Some(run_writer) = &mut self.run_writer else { return Ok(()) };
        let directory = &mut self.directory;
        directory
            .add_block(&self.separator, self.encoder.block.get_entry_count() as u32)
            .map_err(RunError::TooLarge)?;
        let block = self.encoder.block.finish_block();
        directory.blocks.0.push(match self.encoder.section_id {
            // Only a retry, or a false positive of the filter, reads a request.
            SectionId::Requests => run_writer.write_payload_block(block).await?,
            _ => run_writer.write_block(block).await?,
        });
        self.encoder.block.clear();

        if self.encoder.filter_hashes.is_empty()
            || !(is_last || KEYS_PER_FILTER.is_reached_by(self.encoder.filter_hashes.len()))
        {
            return Ok(());
        }
        let filter = build_filter(
            &self.encoder.filter_hashes,
            get_filter_bits_per_key(self.encoder.section_id),
        );
        self.encoder.filter_hashes.clear();
        if is_last
            && directory.filter_ends.is_empty()
            && !MAX_INLINE_FILTER_BYTES.is_exceeded_by(filter.len())
        {
            directory.inline_filter = filter.into();
            return Ok(());
        }
        directory.filter_ends.push(directory.blocks.len() as u32);
        self.buffered_filters.push(filter);
        let buffered_bytes: usize = self.buffered_filters.iter().map(Vec::len).sum();
        if is_last || MAX_BUFFERED_FILTER_BYTES.is_reached_by(buffered_bytes) {
            for filter in std::mem::take(&mut self.buffered_filters) {
                directory.filter_blocks.0.push(run_writer.write_block(&filter).await?);
            }
        }
        Ok(())
    }

    /// Writes the rest of the table and its section header to the run. Returns the entry count.
    pub async fn finish_section(mut self) -> Result<u32, RunError> {
        if self.entry_count > 0 {
            self.write_block(true).await?;
        }
        if let Some(run_writer) = self.run_writer {
            run_writer.set_section_header(self.encoder.section_id, self.directory.encode()).await?;
        }
        Ok(self.entry_count)
    }

    /// Returns the table of a memory part.
    pub fn finish_table(self) -> MemoryTable {
        self.encoder.finish_table()
    }
}
