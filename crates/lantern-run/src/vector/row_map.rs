//! The section that finds the codes of a row: its list, and its position in that list.
//!
//! ```text
//! header = (field_id:varint blocks:block_list)*
//! block  = (position << 12 | list_index):u32{16384}      by ordinal; the last block is shorter
//! ```
//!
//! A row without a vector has `u32::MAX`. Runs of earlier releases lack the section, and so does a field
//! with a list whose positions do not fit.

use bytes::Bytes;
use lantern_cache::{ResidentTable, Retention};
use lantern_index::codec::{DecodeError, Reader};
use lantern_index::vector::MAX_LIST_COUNT;

use super::VectorIndex;
use crate::field_section::{FieldIndex, load_field_index};
use crate::{
    BlockAddress, BlockList, QUERY_READ_OPTIONS, Run, RunError, RunWriter, SectionId, VectorField,
};

const LIST_INDEX_BITS: u32 = 12;
const _: () = assert!(MAX_LIST_COUNT <= 1 << LIST_INDEX_BITS);
const MAX_LIST_LENGTH: usize = (u32::MAX >> LIST_INDEX_BITS) as usize;
const BLOCK_ROW_COUNT: usize = 16_384;
const MISSING_ENTRY: [u8; 4] = [u8::MAX; 4];
/// [`VectorIndex::preload_row_map`] reads a map of at most this many blocks, which are 4 MiB.
const MAX_PRELOADED_BLOCK_COUNT: usize = 64;

/// Where the coarse code of a row is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CodeLocation {
    pub list_index: u32,
    /// The position in the [`lantern_index::vector::CoarseList`].
    pub position: u32,
}

pub(super) struct RowMapBuilder {
    entries: Vec<[u8; 4]>,
    list_lengths: Vec<usize>,
}

impl RowMapBuilder {
    pub fn new(row_count: usize, list_count: usize) -> Self {
        Self { entries: vec![MISSING_ENTRY; row_count], list_lengths: vec![0; list_count] }
    }

    /// Appends the rows with the stored `ordinals` to the list `list_index`.
    pub fn add_rows(&mut self, list_index: usize, ordinals: &[[u8; 4]]) {
        for (position, &ordinal) in (self.list_lengths[list_index]..).zip(ordinals) {
            let entry = (position << LIST_INDEX_BITS | list_index) as u32;
            self.entries[u32::from_le_bytes(ordinal) as usize] = entry.to_le_bytes();
        }
        self.list_lengths[list_index] += ordinals.len();
    }

    /// Returns `None` if a list is too long for an entry.
    pub async fn write_blocks(&self, writer: &mut RunWriter) -> Result<Option<RowMap>, RunError> {
        if self.list_lengths.iter().any(|&length| length > MAX_LIST_LENGTH) {
            return Ok(None);
        }
        let mut addresses = Vec::new();
        for entries in self.entries.chunks(BLOCK_ROW_COUNT) {
            addresses.push(writer.write_block(entries.as_flattened()).await?);
            lantern_scheduler::yield_if_due().await;
        }
        Ok(Some(RowMap::new(BlockList(addresses))))
    }
}

pub(super) struct RowMap {
    addresses: BlockList,
    blocks: ResidentTable<Bytes>,
}

impl RowMap {
    fn new(addresses: BlockList) -> Self {
        Self { blocks: ResidentTable::new(addresses.len(), Retention::Long), addresses }
    }
}

impl FieldIndex for RowMap {
    const SECTION_ID: SectionId = SectionId::VectorRows;

    fn encode(&self, output: &mut Vec<u8>) {
        self.addresses.encode(output);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        BlockList::decode(reader).map(Self::new)
    }

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.addresses)
    }
}

impl VectorIndex {
    /// Makes a small row map resident unless its first block is, so that a cold [`Self::locate_codes`] takes
    /// no round trip of its own.
    pub async fn preload_row_map(run: &Run, field: &VectorField) -> Result<(), RunError> {
        if let Some(map) = load_field_index::<RowMap>(run, field.id, QUERY_READ_OPTIONS).await?
            && map.addresses.len() <= MAX_PRELOADED_BLOCK_COUNT
            && !map.blocks.read().contains(0)
        {
            let blocks = Vec::from_iter(map.addresses.iter().copied().enumerate());
            run.read_resident_blocks(&map.blocks, &blocks, QUERY_READ_OPTIONS).await?;
        }
        Ok(())
    }

    /// Returns the location of each of the ascending `ordinals` that has a vector, after at
    /// most one round trip. Returns `None` if `run` has no row map for `field`.
    pub async fn locate_codes(
        &self,
        run: &Run,
        field: &VectorField,
        ordinals: &[u32],
    ) -> Result<Option<Vec<CodeLocation>>, RunError> {
        let Some(map) = load_field_index::<RowMap>(run, field.id, QUERY_READ_OPTIONS).await? else {
            return Ok(None);
        };
        let report_mismatch =
            || run.report_corruption(DecodeError("vector row map does not match the run"));
        let get_block_index = |ordinal: &u32| *ordinal as usize / BLOCK_ROW_COUNT;
        let groups = ordinals.chunk_by(|a, b| get_block_index(a) == get_block_index(b));
        let mut blocks: Vec<(usize, BlockAddress)> = Vec::new();
        for block_index in groups.clone().map(|ordinals| get_block_index(&ordinals[0])) {
            blocks
                .push((block_index, *map.addresses.get(block_index).ok_or_else(report_mismatch)?));
        }
        let blocks = run.read_resident_blocks(&map.blocks, &blocks, QUERY_READ_OPTIONS).await?;
        let mut locations = Vec::with_capacity(ordinals.len());
        for (ordinals, block) in groups.zip(&blocks) {
            for &ordinal in ordinals {
                let entry = block.as_chunks().0.get(ordinal as usize % BLOCK_ROW_COUNT);
                let entry = *entry.ok_or_else(report_mismatch)?;
                if entry != MISSING_ENTRY {
                    let entry = u32::from_le_bytes(entry);
                    let (list_index, position) =
                        (entry % (1 << LIST_INDEX_BITS), entry >> LIST_INDEX_BITS);
                    if list_index as usize >= self.quantizer.get_list_count() {
                        return Err(report_mismatch());
                    }
                    locations.push(CodeLocation { list_index, position });
                }
            }
        }
        Ok(Some(locations))
    }
}
