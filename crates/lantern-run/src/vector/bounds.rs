//! The sections that bound the distances of the lists of each vector field that has several.
//!
//! Norms are stored since release 0.3.0, extents since 0.4.0 and gaps since 0.4.1. Earlier releases ignore
//! them. A run without one of these sections has lower bounds, so its searches scan more lists.

use std::sync::Arc;

use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader, write_varint};
use lantern_index::vector::{GapColumn, ListExtent, NormBounds};

use super::VectorIndex;
use crate::field_section::{FieldIndex, load_field_index};
use crate::{BlockList, Run, RunError, SectionId, VectorField};

impl VectorIndex {
    /// Returns the bounds of `field`, with [`NormBounds::UNKNOWN`] for those that `run` lacks.
    pub async fn load_norm_bounds(
        &self,
        run: &Run,
        field: &VectorField,
        options: ReadOptions,
    ) -> Result<NormBounds, RunError> {
        let mut bounds = NormBounds::UNKNOWN;
        if self.quantizer.needs_max_norm()
            && let Some(max_norm) = load_field_index::<MaxNorm>(run, field.id, options).await?
        {
            bounds.max_norm = max_norm.0;
            let extents = load_field_index::<ListExtents>(run, field.id, options).await?;
            bounds.list_extents = extents.map(|extents| extents.0.clone());
        }
        Ok(bounds)
    }

    /// Returns the gaps of all lists towards the list `list_index`, after at most one round trip.
    pub async fn read_gaps(
        &self,
        run: &Run,
        field: &VectorField,
        list_index: u32,
        options: ReadOptions,
    ) -> Result<GapColumn, RunError> {
        match self.load_gap_directory(run, field, options).await? {
            Some(directory) => {
                let block = run.read_block(directory.0[list_index as usize], options).await?;
                self.decode_gaps(run, &block)
            }
            None => Ok(GapColumn::default()),
        }
    }

    pub(super) fn decode_gaps(&self, run: &Run, block: &[u8]) -> Result<GapColumn, RunError> {
        GapColumn::decode(block, self.quantizer.get_list_count())
            .map_err(|cause| run.report_corruption(cause))
    }

    /// Returns `None` if `run` stores no gaps for `field`.
    pub(super) async fn load_gap_directory(
        &self,
        run: &Run,
        field: &VectorField,
        options: ReadOptions,
    ) -> Result<Option<Arc<GapDirectory>>, RunError> {
        let directory = load_field_index::<GapDirectory>(run, field.id, options).await?;
        if directory.iter().any(|blocks| blocks.0.len() != self.quantizer.get_list_count()) {
            return Err(run.report_corruption(DecodeError("vector gaps do not match the lists")));
        }
        Ok(directory)
    }
}

/// Returns whether `run` has several lists for `field` but no gaps, which a rewrite would add.
pub async fn lacks_gaps(
    run: &Run,
    field: &VectorField,
    options: ReadOptions,
) -> Result<bool, RunError> {
    let index = VectorIndex::load(run, field, options).await?;
    Ok(index.is_some_and(|index| index.quantizer.get_list_count() > 1)
        && load_field_index::<GapDirectory>(run, field.id, options).await?.is_none())
}

/// The block of the [`GapColumn`] of each list.
pub(super) struct GapDirectory(pub BlockList);

impl FieldIndex for GapDirectory {
    const SECTION_ID: SectionId = SectionId::VectorGaps;

    fn encode(&self, output: &mut Vec<u8>) {
        self.0.encode(output);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        BlockList::decode(reader).map(Self)
    }

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

/// See [`NormBounds::max_norm`].
pub(super) struct MaxNorm(pub f64);

impl FieldIndex for MaxNorm {
    const SECTION_ID: SectionId = SectionId::VectorNorms;

    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.0.to_le_bytes());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self(f64::from_le_bytes(reader.read_array()?)))
    }

    fn get_memory_bytes(&self) -> usize {
        0
    }
}

/// See [`NormBounds::list_extents`].
pub(super) struct ListExtents(pub Arc<[ListExtent]>);

impl FieldIndex for ListExtents {
    const SECTION_ID: SectionId = SectionId::VectorExtents;

    fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.0.len() as u64);
        self.0.iter().for_each(|extent| extent.encode(output));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let extents = (0..reader.read_count()?).map(|_| ListExtent::decode(reader));
        Ok(Self(extents.collect::<Result<_, _>>()?))
    }

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
