//! A table of a memory part: one block, and a filter that spares most absent keys a search of it.

use bytes::Bytes;
use lantern_index::bloom::{build_filter, hash_key};
use lantern_index::table::BlockCursor;

use super::writer::{get_filter_bits_per_key, get_filter_key};
use crate::SectionId;

#[derive(Clone)]
pub(crate) struct MemoryTable {
    pub(super) block: Bytes,
    pub(super) filter: Vec<u8>,
}

impl MemoryTable {
    pub fn new(section_id: SectionId, block: Bytes) -> Self {
        const INVARIANT: &str = "`block` comes from a `BlockBuilder`";
        let mut cursor = BlockCursor::new(&block[..]).expect(INVARIANT);
        let mut hashes = Vec::with_capacity(cursor.get_entry_count());
        for index in 0..cursor.get_entry_count() {
            cursor.seek_index(index).expect(INVARIANT);
            hashes.push(hash_key(get_filter_key(section_id, cursor.get_key())));
        }
        hashes.dedup();
        Self { filter: build_filter(&hashes, get_filter_bits_per_key(section_id)), block }
    }

    pub const fn without_filter(block: Bytes) -> Self {
        Self { block, filter: Vec::new() }
    }

    pub fn get_byte_count(&self) -> usize {
        self.block.len() + self.filter.len()
    }
}
