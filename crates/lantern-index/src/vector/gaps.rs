//! Records how far the vectors of each list stay from the centroid of every other list.
//!
//! The *gap* of the list `i` towards the list `j` is the least value of
//!
//! ```text
//! f(x) = |x - c_j|^2 - |x - c_i|^2
//! ```
//!
//! over the vectors `x` of the list `i`. It is at least 0, because a vector is in the list of its nearest
//! centroid. Since `f` is linear in `x`, all those vectors lie beyond the plane `f(x) = gap`, which touches
//! the outermost one. [`super::ListRanking`] bounds their distances from a query by that of the plane.
//!
//! The assignment of a vector computes its distance from every centroid, so the gaps cost a build one
//! comparison for each of those. A search needs one *column*: the gaps of all lists towards its nearest one.
//! A stored gap is the high half of an `f32`, which rounds it down by less than 1%.

use crate::codec::DecodeError;

const GAP_BYTES: usize = size_of::<u16>();
/// The gap of a list without vectors.
const MAX_GAP: u16 = (f32::MAX.to_bits() >> 16) as u16;

/// The gaps of all pairs of lists, while a run is built.
pub struct GapTable {
    list_count: usize,
    /// The gap of `i` towards `j` is at `i * list_count + j`. These integers have the order of the gaps.
    gaps: Vec<u16>,
}

impl GapTable {
    pub(super) fn new(list_count: usize) -> Self {
        Self { list_count, gaps: vec![MAX_GAP; list_count * list_count] }
    }

    /// Returns an upper bound on the size of the table of a run with `vector_count` vectors.
    pub fn estimate_memory_bytes(vector_count: usize) -> usize {
        GAP_BYTES * super::fit::get_max_centroid_count(vector_count).pow(2)
    }

    /// Adds a vector to the list of its nearest centroid, and returns the index of that list. `costs` has
    /// its squared distance from each centroid, less any constant.
    #[inline(always)]
    pub(super) fn assign_vector(&mut self, costs: &[f32]) -> usize {
        let min_cost = costs.iter().copied().fold(f32::INFINITY, f32::min);
        let list_index = costs.iter().position(|&cost| cost == min_cost).unwrap_or(0);
        for (gap, cost) in self.gaps[list_index * self.list_count..].iter_mut().zip(costs) {
            let difference = cost - min_cost;
            // A difference that has overflowed proves nothing.
            let bits = if difference < f32::INFINITY { difference.abs().to_bits() } else { 0 };
            *gap = (*gap).min((bits >> 16) as u16);
        }
        list_index
    }

    /// Returns the stored form of the column `list_index`, for the vectors of this table and those of
    /// `other_columns`, which must come from runs with the same quantizer.
    pub fn encode_column(&self, list_index: usize, other_columns: &[GapColumn]) -> Vec<u8> {
        let mut gaps =
            Vec::from_iter(self.gaps[list_index..].iter().step_by(self.list_count).copied());
        for column in other_columns {
            gaps.iter_mut().zip(&column.0).for_each(|(gap, &other)| *gap = other.min(*gap));
        }
        gaps.into_iter().flat_map(u16::to_le_bytes).collect()
    }
}

/// The gaps of all lists towards one list. The default, for a run that stores none, has only zeros.
#[derive(Default)]
pub struct GapColumn(Vec<u16>);

impl GapColumn {
    pub fn decode(block: &[u8], list_count: usize) -> Result<Self, DecodeError> {
        if block.len() != GAP_BYTES * list_count {
            return Err(DecodeError("vector gap column has the wrong size"));
        }
        Ok(Self(block.as_chunks().0.iter().map(|&bytes| u16::from_le_bytes(bytes)).collect()))
    }

    #[inline]
    pub(super) fn get_gap(&self, list_index: usize) -> f32 {
        self.0.get(list_index).map_or(0.0, |&gap| f32::from_bits(u32::from(gap) << 16))
    }
}
