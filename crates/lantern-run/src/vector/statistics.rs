//! The sections with the [`RunStatistics`] of each vector field that has several lists.
//!
//! Norms are stored since release 0.3.0, and alignments and extents since 0.4.0. Earlier releases ignore them.

use std::sync::Arc;

use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader, write_varint};
use lantern_index::vector::{ListExtent, RunStatistics};

use super::VectorIndex;
use crate::field_section::{FieldIndex, load_field_index};
use crate::{Run, RunError, SectionId, VectorField};

impl VectorIndex {
    /// Returns the statistics of `field`, with [`RunStatistics::UNMEASURED`] for those that `run` lacks.
    pub async fn load_statistics(
        &self,
        run: &Run,
        field: &VectorField,
        options: ReadOptions,
    ) -> Result<RunStatistics, RunError> {
        let mut statistics = RunStatistics::UNMEASURED;
        if self.quantizer.get_list_count() > 1
            && let Some(alignment) = load_field_index::<Alignment>(run, field.id, options).await?
        {
            statistics.alignment = alignment.0;
        }
        if self.quantizer.needs_max_norm()
            && let Some(max_norm) = load_field_index::<MaxNorm>(run, field.id, options).await?
        {
            statistics.max_norm = max_norm.0;
            let extents = load_field_index::<ListExtents>(run, field.id, options).await?;
            statistics.list_extents = extents.map(|extents| extents.0.clone());
        }
        Ok(statistics)
    }
}

/// Returns whether `run` has several lists for `field` but no alignment, which a rewrite would add.
pub async fn needs_calibration(
    run: &Run,
    field: &VectorField,
    options: ReadOptions,
) -> Result<bool, RunError> {
    let index = VectorIndex::load(run, field, options).await?;
    Ok(index.is_some_and(|index| index.quantizer.get_list_count() > 1)
        && load_field_index::<Alignment>(run, field.id, options).await?.is_none())
}

/// See [`RunStatistics::alignment`].
pub(super) struct Alignment(pub f32);

impl FieldIndex for Alignment {
    const SECTION_ID: SectionId = SectionId::VectorAlignments;

    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.0.to_le_bytes());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self(f32::from_le_bytes(reader.read_array()?)))
    }

    fn get_memory_bytes(&self) -> usize {
        0
    }
}

/// See [`RunStatistics::max_norm`].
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

/// See [`RunStatistics::list_extents`].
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
