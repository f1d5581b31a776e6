//! A table of a memory part: one block, and a filter that spares most absent keys a search of it.

use bytes::Bytes;
use lantern_index::bloom::{build_filter, hash_key, may_contain, prefetch_hash};
use lantern_index::codec::DecodeError;
use lantern_index::prefetch::ROW_PREFETCH_DISTANCE;
use lantern_index::table::{BlockBuilder, BlockCursor};

use super::Probe;
use super::writer::{get_filter_bits_per_key, get_filter_key};
use crate::SectionId;

#[derive(Clone)]
pub(crate) struct MemoryTable {
    pub(super) block: Bytes,
    pub(super) filter: Vec<u8>,
}

impl MemoryTable {
    /// Returns (index in `probes`, ordinal) for each key that the table has. No probe is a prefix.
    pub fn find_keys(&self, probes: &[Probe]) -> Result<Vec<(usize, u32)>, DecodeError> {
        let (mut matches, mut cursor) = (Vec::new(), None);
        let batches = probes.chunks(ROW_PREFETCH_DISTANCE);
        for (first_index, batch) in (0..).step_by(ROW_PREFETCH_DISTANCE).zip(batches) {
            batch.iter().for_each(|probe| prefetch_hash(&self.filter, probe.hash));
            for (index, probe) in (first_index..).zip(batch) {
                if !may_contain(&self.filter, probe.hash) {
                    continue;
                }
                let cursor = match &mut cursor {
                    Some(cursor) => cursor,
                    None => cursor.insert(BlockCursor::new(&self.block[..])?),
                };
                cursor.seek_key(probe.key)?;
                if !cursor.is_at_end() && cursor.get_key() == probe.key {
                    matches.push((index, cursor.get_index() as u32));
                }
            }
        }
        Ok(matches)
    }

    pub const fn without_filter(block: Bytes) -> Self {
        Self { block, filter: Vec::new() }
    }

    pub fn get_byte_count(&self) -> usize {
        self.block.len() + self.filter.len()
    }
}

/// Encodes the entries of a table, and collects the hashes for its filters.
pub(crate) struct TableEncoder {
    pub(super) section_id: SectionId,
    pub(super) block: BlockBuilder,
    pub(super) filter_hashes: Vec<u64>,
}

impl TableEncoder {
    /// The sizes are estimates, which avoid reallocation.
    pub fn new(section_id: SectionId, entry_count: usize, byte_count: usize) -> Self {
        let block = BlockBuilder::with_capacity(byte_count);
        Self { section_id, block, filter_hashes: Vec::with_capacity(entry_count) }
    }

    /// Adds an entry whose `key` is above all earlier ones.
    #[inline]
    pub fn add_entry(&mut self, key: &[u8], value: &[u8]) {
        let hash = hash_key(get_filter_key(self.section_id, key));
        // The edges of a node have equal hashes, and a branch on that would be mispredicted.
        let is_new = Some(&hash) != self.filter_hashes.last();
        let hash_count = self.filter_hashes.len() + usize::from(is_new);
        self.filter_hashes.push(hash);
        self.filter_hashes.truncate(hash_count);
        self.block.add_entry(key, value);
    }

    /// Returns the entries as the table of a memory part.
    pub fn finish_table(mut self) -> MemoryTable {
        let block = Bytes::copy_from_slice(self.block.finish_block());
        // The time range in the summary of a part rules out most request ids.
        if self.section_id == SectionId::Requests {
            return MemoryTable::without_filter(block);
        }
        let filter = build_filter(&self.filter_hashes, get_filter_bits_per_key(self.section_id));
        MemoryTable { block, filter }
    }
}
