//! The vector section of a run: for each vector field, the codes of [`lantern_index::vector`] in
//! list order. The `f32` vectors are in the row section.
//!
//! ```text
//! index = quantizer values chunk_count:varint* chunks:block_list
//! ```
//!
//! There is a chunk count for each list. Each chunk is a coarse block followed by a fine block.

mod build;
mod row_codes;
mod statistics;
mod values;

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader, write_varint};
use lantern_index::vector::Quantizer;

pub use build::estimate_code_buffer_bytes;
pub(crate) use build::{
    IndexBuilder, encode_alignments, encode_max_norms, finish_section, train_quantizers,
};
pub use row_codes::RowCache;
pub use statistics::needs_calibration;
use values::ValueDirectory;

use crate::field_section::{FieldIndex, load_field_index};
use crate::{BlockAddress, BlockList, FieldId, Run, RunError, SectionId, VectorField};

/// Where the codes of up to 256 vectors are.
#[derive(Clone, Copy)]
pub struct ChunkAddress {
    pub coarse: BlockAddress,
    pub fine: BlockAddress,
}

/// The header of one vector field of one run.
pub struct VectorIndex {
    quantizer: Quantizer,
    values: ValueDirectory,
    /// The chunks of all lists.
    chunks: Vec<ChunkAddress>,
    /// The index of the first chunk of each list, and finally the number of chunks.
    list_starts: Vec<usize>,
}

impl VectorIndex {
    fn new(quantizer: Quantizer, values: ValueDirectory, lists: Vec<Vec<ChunkAddress>>) -> Self {
        let mut list_starts = vec![0];
        for (index, chunks) in lists.iter().enumerate() {
            list_starts.push(list_starts[index] + chunks.len());
        }
        Self { quantizer, values, chunks: lists.concat(), list_starts }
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

    /// Returns the number of chunks in all lists.
    pub fn get_chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// `list_index` must be below the quantizer's list count.
    pub fn get_chunks(&self, list_index: u32) -> &[ChunkAddress] {
        let index = list_index as usize;
        &self.chunks[self.list_starts[index]..self.list_starts[index + 1]]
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
        self.quantizer.encode(output);
        self.values.encode(output);
        for [start, end] in self.list_starts.array_windows() {
            write_varint(output, (end - start) as u64);
        }
        let chunks = self.chunks.iter();
        BlockList(chunks.flat_map(|chunk| [chunk.coarse, chunk.fine]).collect()).encode(output);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let quantizer = Quantizer::decode(reader)?;
        let values = ValueDirectory::decode(reader, quantizer.get_dimension_count())?;
        let chunk_counts = (0..quantizer.get_list_count()).map(|_| reader.read_count());
        let chunk_counts: Vec<usize> = chunk_counts.collect::<Result<_, _>>()?;
        let blocks = BlockList::decode(reader)?;
        if blocks.len() != 2 * chunk_counts.iter().sum::<usize>() {
            return Err(DecodeError("vector directory is inconsistent"));
        }
        let mut chunks =
            blocks.as_chunks().0.iter().map(|&[coarse, fine]| ChunkAddress { coarse, fine });
        let lists =
            chunk_counts.iter().map(|&count| chunks.by_ref().take(count).collect()).collect();
        Ok(Self::new(quantizer, values, lists))
    }

    fn get_memory_bytes(&self) -> usize {
        let list_bytes = size_of_val(&*self.chunks) + size_of_val(&*self.list_starts);
        self.quantizer.get_memory_bytes() + self.values.get_memory_bytes() + list_bytes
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
