//! The vector section of a run: for each vector field, the codes of [`lantern_index::vector`] in
//! list order. The `f32` vectors are in the row section.
//!
//! ```text
//! index = (layout:u8 page_code_count:varint)? quantizer values chunk_directory
//! ```
//!
//! Without the prefix, the layout is interleaved, and a page has the fine codes of a whole chunk.

mod bounds;
mod build;
mod chunks;
mod code_writer;
mod inputs;
mod plan;
mod resident;
mod row_codes;
mod row_map;
mod values;

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader, write_varint};
use lantern_index::vector::{CHUNK_VECTOR_COUNT, Quantizer};

pub use bounds::lacks_gaps;
pub use build::estimate_vector_buffer_bytes;
pub(crate) use build::{IndexBuilder, finish_sections};
use chunks::{ChunkDirectory, CodeLayout};
pub(crate) use plan::plan_fields;
use resident::ResidentCodes;
pub use resident::{LoadedPages, MissingPages};
pub use row_codes::RowCache;
pub use row_map::CodeLocation;
use values::ValueDirectory;

use crate::field_section::{FieldIndex, load_field_index};
use crate::{FieldId, Run, RunError, SectionId, VectorField};

/// The stored forms of a [`CodeLayout`]. They differ from the first byte of every quantizer.
const INTERLEAVED_TAG: u8 = 0x80;
const SEPARATE_TAG: u8 = 0x81;

/// The header of one vector field of one run.
pub struct VectorIndex {
    quantizer: Quantizer,
    values: ValueDirectory,
    chunks: ChunkDirectory,
    resident: ResidentCodes,
}

impl VectorIndex {
    fn new(quantizer: Quantizer, values: ValueDirectory, chunks: ChunkDirectory) -> Self {
        let resident = ResidentCodes::new(quantizer.get_list_count(), chunks.get_page_count());
        Self { quantizer, values, chunks, resident }
    }

    /// Returns `None` if no row of `run` has the field.
    pub async fn load(
        run: &Run,
        field: &VectorField,
        options: ReadOptions,
    ) -> Result<Option<Arc<Self>>, RunError> {
        let index = load_field_index::<Self>(run, field.id, options).await?;
        let is_consistent = |index: &Arc<Self>| {
            index.quantizer.get_metric() == field.metric
                && index.quantizer.get_dimension_count() == field.dimensions
                && index.values.get_row_count() == run.get_row_count() as usize
        };
        if !index.iter().all(is_consistent) {
            return Err(run.report_corruption(DecodeError("vector index does not match its field")));
        }
        Ok(index)
    }

    pub fn get_quantizer(&self) -> &Quantizer {
        &self.quantizer
    }

    /// Returns the number of rows with a vector, dead ones included.
    pub fn get_vector_count(&self) -> usize {
        self.values.get_vector_count()
    }

    /// Counts the `rows` that have a vector.
    pub fn count_rows(&self, rows: &FixedBitSet) -> usize {
        lantern_index::vector::count_common_rows(self.values.get_rows(), rows)
    }

    /// Returns the stored size of the coarse and the fine codes of a list.
    pub fn get_list_bytes(&self, list_index: u32) -> usize {
        self.chunks.get_list_bytes(list_index)
    }

    /// Returns whether a download of the coarse codes of a list leaves its fine codes out.
    pub fn has_separate_codes(&self) -> bool {
        self.chunks.get_layout() == CodeLayout::Separate
    }

    /// Returns the vector of each row in `ordinals`, in any order, after at most one round trip.
    /// With `caches_fields`, the same reads bring the rows' fields into the cache.
    pub async fn read_vectors(
        &self,
        run: &Run,
        field: &VectorField,
        ordinals: &[u32],
        caches_fields: bool,
        options: ReadOptions,
    ) -> Result<Vec<Option<Bytes>>, RunError> {
        if run.get_reference().get_version() > 1 {
            return crate::rows::read_vectors(run, field, ordinals, caches_fields, options).await;
        }
        let locations: Vec<_> = ordinals.iter().map(|&o| self.values.locate_vector(o)).collect();
        let mut addresses: Vec<_> = locations.iter().flatten().map(|location| location.0).collect();
        addresses.dedup();
        let blocks = run.read_blocks(&addresses, options).await?;
        let mut block_index = 0;
        let mut get_vector = |(address, range)| {
            block_index += usize::from(addresses[block_index] != address);
            blocks[block_index].slice(range)
        };
        Ok(locations.into_iter().map(|location| location.map(&mut get_vector)).collect())
    }
}

impl FieldIndex for VectorIndex {
    const SECTION_ID: SectionId = SectionId::Vector;

    fn encode(&self, output: &mut Vec<u8>) {
        output.push(match self.chunks.get_layout() {
            CodeLayout::Interleaved => INTERLEAVED_TAG,
            CodeLayout::Separate => SEPARATE_TAG,
        });
        write_varint(output, self.chunks.get_page_code_count() as u64);
        self.quantizer.encode(output);
        self.values.encode(output);
        self.chunks.encode(output);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut page_code_count = CHUNK_VECTOR_COUNT;
        let mut layout = CodeLayout::Interleaved;
        if let Some(&(INTERLEAVED_TAG | SEPARATE_TAG)) = reader.get_remaining().first() {
            if reader.read_u8()? == SEPARATE_TAG {
                layout = CodeLayout::Separate;
            }
            page_code_count = reader.read_varint_u32()? as usize;
        }
        if !(1..=CHUNK_VECTOR_COUNT).contains(&page_code_count) {
            return Err(DecodeError("vector page size is out of range"));
        }
        let quantizer = Quantizer::decode(reader)?;
        let values = ValueDirectory::decode(reader, quantizer.get_dimension_count())?;
        let chunks = ChunkDirectory::decode(reader, &quantizer, layout, page_code_count)?;
        Ok(Self::new(quantizer, values, chunks))
    }

    fn get_memory_bytes(&self) -> usize {
        self.quantizer.get_memory_bytes()
            + self.values.get_memory_bytes()
            + self.chunks.get_memory_bytes()
    }
}

/// Returns the vector of each row in `ordinals` (in any order) as little-endian `f32` values, or
/// `None` for a row that lacks the field.
pub async fn read_vectors(
    run: &Run,
    field: &VectorField,
    ordinals: &[u32],
    options: ReadOptions,
) -> Result<Vec<Option<Bytes>>, RunError> {
    match VectorIndex::load(run, field, options).await? {
        Some(index) => index.read_vectors(run, field, ordinals, false, options).await,
        None => Ok(vec![None; ordinals.len()]),
    }
}

/// Returns the rows, dead ones included, that have a vector in the field `field_id`.
pub(crate) async fn find_indexed_rows(
    run: &Run,
    field_id: FieldId,
    options: ReadOptions,
) -> Result<FixedBitSet, RunError> {
    let index = load_field_index::<VectorIndex>(run, field_id, options).await?;
    let words = index.iter().flat_map(|index| index.values.get_rows().as_slice()).copied();
    Ok(FixedBitSet::with_capacity_and_blocks(run.get_row_count() as usize, words))
}
