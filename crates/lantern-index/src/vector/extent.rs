//! Bounds the dot products of a query with the vectors of one list.
//!
//! Under the dot product a vector of large norm can be the nearest in any list, so the distance of a
//! centroid alone excludes no list unless all norms are equal. But a residual `r` splits into a part
//! along the centroid `C`, which the stored offset `<C, r>` measures, and a perpendicular part. With
//! the unit query `q` and its projection `a * C`,
//!
//! ```text
//! <q, r> = a * <C, r> + <q - a * C, r>  <=  a * <C, r> + |q - a * C| * |perpendicular part of r|
//! ```
//!
//! So the vectors of a list lie in a cylinder around its centroid, and three numbers describe it. Large
//! norms lengthen the cylinder, which matters only to the queries that point along it.

use std::sync::Arc;

use super::query::ROUNDING_ERROR;
use super::simd::compute_dot;
use super::{ListGeometry, RunQuery};
use crate::codec::{DecodeError, Reader};

/// The relative error that the bound allows for the `f32` rotation and sums.
const EXTENT_ERROR: f32 = 1e-4;

/// What the lists of a run need for their bounds under the dot product.
#[derive(Clone, Debug)]
pub struct NormBounds {
    /// The largest norm of a vector.
    pub max_norm: f64,
    /// The extent of each list.
    pub list_extents: Option<Arc<[ListExtent]>>,
}

impl NormBounds {
    /// The values for a run that does not store them. They exclude no list.
    pub const UNKNOWN: Self = Self { max_norm: f64::INFINITY, list_extents: None };
}

/// The cylinder that contains the vectors of one list. The default is that of an empty list.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ListExtent {
    min_offset: f32,
    max_offset: f32,
    /// The largest norm of the perpendicular part of a residual. It is infinite after an overflow.
    radius: f32,
}

impl ListExtent {
    /// Extends the cylinder to a `residual` with the stored `offset`, from the uncentred `centroid`.
    #[inline(always)]
    pub(super) fn add_residual(&mut self, centroid: &[f32], residual: &[f32], offset: f32) {
        let (squared_norm, centroid_square) =
            (compute_dot(residual, residual), compute_dot(centroid, centroid));
        // A query is not made perpendicular to a tiny centroid: see `RunQuery::subtract_projection`.
        let parallel_square =
            if centroid_square > ROUNDING_ERROR { offset / centroid_square * offset } else { 0.0 };
        let radius = ((1.0 + EXTENT_ERROR) * squared_norm - parallel_square).sqrt();
        self.min_offset = self.min_offset.min(offset);
        self.max_offset = self.max_offset.max(offset);
        self.radius = if radius.is_nan() { f32::INFINITY } else { self.radius.max(radius) };
    }

    /// Extends the cylinder to contain `other`, which must have the same centroid.
    pub(super) fn add_extent(&mut self, other: &Self) {
        self.min_offset = self.min_offset.min(other.min_offset);
        self.max_offset = self.max_offset.max(other.max_offset);
        self.radius = self.radius.max(other.radius);
    }

    /// Returns a sort key that no vector of the list is below. It is NaN or infinite after an overflow.
    #[inline(always)]
    pub(super) fn compute_min_key(&self, query: &RunQuery, geometry: &ListGeometry) -> f64 {
        let mut remainder = Vec::new();
        let projection = query.subtract_projection(geometry.list_index as usize, &mut remainder);
        let parallel_term = (projection * self.min_offset).max(projection * self.max_offset);
        let perpendicular_term =
            (compute_dot(&remainder, &remainder).sqrt() + EXTENT_ERROR) * self.radius;
        let error = EXTENT_ERROR * (geometry.constant.abs() + parallel_term.abs()) + ROUNDING_ERROR;
        let distance = geometry.constant - parallel_term - perpendicular_term - error;
        query.key_base + query.key_unit * f64::from(distance)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend(
            [self.min_offset, self.max_offset, self.radius].map(f32::to_le_bytes).as_flattened(),
        );
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut read_value = || reader.read_array().map(f32::from_le_bytes);
        Ok(Self { min_offset: read_value()?, max_offset: read_value()?, radius: read_value()? })
    }
}
