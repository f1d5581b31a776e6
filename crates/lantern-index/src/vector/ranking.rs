//! Orders the lists of a run for one query, and proves which of them have no near row.
//!
//! Let `c0` be the centroid that is nearest to the query `q`, and `c` that of another list. All rows of that
//! list lie beyond a plane that is perpendicular to `c - c0`, at the position that its [gap](super::gaps)
//! towards `c0` gives. So no row is nearer to the query than
//!
//! ```text
//! (gap + |q - c|^2 - |q - c0|^2) / (2 * |c - c0|)
//! ```
//!
//! A search skips a list only if this bound exceeds the distances of enough rows that it has found. The
//! bound assumes nothing about the rows or the query. It excludes most lists of clustered rows, and few or
//! none where the rows have many intrinsic dimensions. `journal/list-bounds.md` has the measurements.

use lantern_api::Metric;

use super::query::ROUNDING_ERROR;
use super::simd::dispatch;
use super::{GapColumn, ListGeometry, NormBounds, RunQuery};
use crate::prefetch::prefetch_to_l2;

/// Rows are rounded to 8 bits before they are assigned to lists. That moves a row in any one direction
/// by much less than this share of its norm.
const ASSIGNMENT_ERROR: f32 = 1.0 / 127.0;
/// The number of centroids that are being loaded ahead of the one in use.
const CENTROID_PREFETCH_DISTANCE: usize = 6;

/// One list of a quantizer, in the order of [`rank_lists`].
#[derive(Clone, Copy)]
pub struct RankedList {
    pub geometry: ListGeometry,
    /// An upper bound on `|c - c0|`.
    centroid_distance: f32,
}

/// Returns the lists by the ascending distance of their centroids from `query`.
pub(super) fn rank_lists(query: &RunQuery) -> Vec<RankedList> {
    let (centroids, list_count) = (&query.quantizer.centroids, query.quantizer.get_list_count());
    let geometries = Vec::from_iter((0..list_count).map(|list_index| {
        if let Some((upcoming, _)) =
            centroids.find_centroid(list_index + CENTROID_PREFETCH_DISTANCE)
        {
            prefetch_to_l2(upcoming);
        }
        query.measure_list(list_index as u32)
    }));
    let compute_key = |geometry: &ListGeometry| {
        u64::from(geometry.squared_distance.to_bits()) << u32::BITS | u64::from(geometry.list_index)
    };
    let mut keys = Vec::from_iter(geometries.iter().map(compute_key));
    keys.sort_unstable();
    let mut centroid_distances = vec![0.0; list_count];
    if list_count > 1 {
        dispatch(
            #[inline(always)]
            || centroids.compute_max_distances(keys[0] as u32 as usize, &mut centroid_distances),
        );
    }
    let list_indexes = keys.into_iter().map(|key| key as u32 as usize);
    Vec::from_iter(list_indexes.map(|index| RankedList {
        geometry: geometries[index],
        centroid_distance: centroid_distances[index],
    }))
}

/// The bounds of the lists of one run.
///
/// Rows are assigned to lists by distance under every metric. For the dot product, the query is
/// therefore scaled to the run's typical norm, and the largest norm converts a distance to a product.
pub struct ListRanking<'a> {
    query: &'a RunQuery<'a>,
    norm_bounds: NormBounds,
    /// The gaps towards the list of rank 0. The bounds also hold, but are lower, while it has its default.
    pub gaps: GapColumn,
}

impl<'a> ListRanking<'a> {
    pub fn new(query: &'a RunQuery<'a>, norm_bounds: NormBounds) -> Self {
        Self { query, norm_bounds, gaps: GapColumn::default() }
    }

    /// Returns a sort key below which the list at `rank` of [`RunQuery::get_ranked_lists`] provably has no
    /// row. It may be NaN.
    #[inline]
    pub fn compute_min_key(&self, rank: usize) -> f64 {
        if rank == 0 {
            return f64::NEG_INFINITY;
        }
        let (query, lists) = (self.query, self.query.get_ranked_lists());
        let RankedList { geometry, centroid_distance } = lists[rank];
        let list_index = geometry.list_index as usize;
        let (cost, first_cost) = (geometry.squared_distance, lists[0].geometry.squared_distance);
        let margin = cost - first_cost - ROUNDING_ERROR * (cost + first_cost);
        let plane_distance = (self.gaps.get_gap(list_index) + margin)
            / (2.0 * centroid_distance + ASSIGNMENT_ERROR * query.norm);
        let radius = (plane_distance - ASSIGNMENT_ERROR * query.norm) / (1.0 + ASSIGNMENT_ERROR);
        let min_key = match radius > 0.0 && radius.is_finite() {
            true => self.convert_to_min_key(f64::from(radius).powi(2)),
            false => f64::NEG_INFINITY,
        };
        match self.norm_bounds.list_extents.as_ref().and_then(|extents| extents.get(list_index)) {
            Some(extent) => min_key.max(dispatch(
                #[inline(always)]
                || extent.compute_min_key(query, &geometry),
            )),
            None => min_key,
        }
    }

    /// Returns the least sort key of a row at `squared_distance` from the query.
    fn convert_to_min_key(&self, squared_distance: f64) -> f64 {
        let RunQuery { quantizer, key_unit, absolute_error, .. } = self.query;
        // |x - q|^2 = |x|^2 + |q|^2 - 2 <x, q>, where |q| is 1.
        let max_norm = self.norm_bounds.max_norm * quantizer.transform.scale;
        let distance = match quantizer.get_metric() {
            Metric::Dot => (squared_distance - max_norm * max_norm - 1.0) / 2.0,
            _ => squared_distance,
        };
        (distance - f64::from(*absolute_error)) * key_unit
    }
}
