//! Orders the lists of a run for one query, and tells which of them are too far to matter.

use std::ops::Range;

use lantern_api::Metric;

use super::probe::Neighborhood;
use super::query::ROUNDING_ERROR;
use super::simd::dispatch;
use super::{ListGeometry, RunQuery, RunStatistics};

/// Rows are rounded to 8 bits before they are assigned to lists. That moves a row in any one direction
/// by much less than this share of its norm.
const ASSIGNMENT_ERROR: f32 = 1.0 / 127.0;

/// The lists of a run in the [order](super::list_order) of their centroids' distances from the query.
///
/// Rows are assigned to lists by distance under every metric. For the dot product, the query is
/// therefore scaled to the run's typical norm, and [`Self::convert_to_radius`] bounds the distance of
/// the rows with a given product.
pub struct ListRanking<'a> {
    query: &'a RunQuery<'a>,
    pub(super) statistics: RunStatistics,
    /// The lists that have been ranked.
    lists: Vec<ListGeometry>,
}

impl<'a> ListRanking<'a> {
    pub fn new(query: &'a RunQuery<'a>, statistics: RunStatistics) -> Self {
        Self { query, statistics, lists: Vec::new() }
    }

    /// Returns the lists that have been ranked, the most promising first.
    pub fn get_lists(&self) -> &[ListGeometry] {
        &self.lists
    }

    /// Ranks lists until there are `list_count`, or all.
    pub fn rank_lists(&mut self, list_count: usize) {
        if self.lists.len() < list_count.min(self.query.quantizer.get_list_count()) {
            let mut order = self.query.lock_list_order();
            self.lists.extend(&order.rank_lists(self.query, list_count)[self.lists.len()..]);
        }
    }

    /// Appends all lists that have not been ranked, by index. Their ranks then say nothing about their
    /// margins, so the caller must scan them all.
    pub fn append_unranked_lists(&mut self) {
        let mut is_ranked = vec![false; self.query.quantizer.get_list_count()];
        self.lists.iter().for_each(|list| is_ranked[list.list_index as usize] = true);
        let indexes = (0..is_ranked.len()).filter(|&index| !is_ranked[index]);
        self.lists.extend(indexes.map(|index| self.query.measure_list(index as u32)));
    }

    /// Returns the first of `ranks` whose margin exceeds `max_margin`, or else their end or the list count.
    pub fn find_end_rank(&mut self, ranks: Range<usize>, max_margin: f32) -> usize {
        let end = ranks.end.min(self.query.quantizer.get_list_count());
        let exceeds_margin = |&rank: &usize| {
            self.rank_lists(rank + 1);
            self.get_margin(rank) > max_margin
        };
        (ranks.start..end).find(exceeds_margin).unwrap_or(end)
    }

    /// Returns the margin of the list at `rank`, as [`super::probe`] defines it, less its rounding error.
    pub(super) fn get_margin(&self, rank: usize) -> f32 {
        let [cost, first_cost] = [rank, 0].map(|rank| self.lists[rank].squared_distance);
        cost - first_cost - ROUNDING_ERROR * (cost + first_cost)
    }

    /// The run must have several lists.
    pub(super) fn measure_neighborhood(&mut self, row_squared_residual: f32) -> Neighborhood {
        self.rank_lists(1);
        Neighborhood {
            query_squared_residual: self.lists[0].squared_distance,
            row_squared_residual,
            spacing: self.query.lock_list_order().measure_spacing(self.query),
        }
    }

    /// Returns the squared distance from the query that no row with a sort key of 0 exceeds, and how
    /// much it grows with the key.
    fn get_radius_terms(&self) -> (f64, f64) {
        let quantizer = self.query.quantizer;
        // |x - q|^2 = |x|^2 + |q|^2 - 2 <x, q>, where |q| is 1.
        let max_norm = self.statistics.max_norm * quantizer.transform.scale;
        match quantizer.get_metric() {
            Metric::Dot => (max_norm * max_norm + 1.0, 2.0 / self.query.key_unit),
            _ => (0.0, 1.0 / self.query.key_unit),
        }
    }

    /// Returns a distance from the query that no row with a sort key up to `key` exceeds, even after
    /// the typical rounding of its assignment.
    pub(super) fn convert_to_radius(&self, key: f64) -> f32 {
        let (base, slope) = self.get_radius_terms();
        let typical_value = self.query.norm / (self.query.centred.len() as f32).sqrt();
        (base + slope * key).max(0.0).sqrt() as f32 + 3.0 * ASSIGNMENT_ERROR * typical_value
    }

    /// Returns a sort key below which the list at `rank` provably has no row. It may be NaN.
    pub fn compute_min_key(&self, rank: usize) -> f64 {
        if rank == 0 {
            return f64::NEG_INFINITY;
        }
        let [index, first_index] = [rank, 0].map(|rank| self.lists[rank].list_index as usize);
        dispatch(
            #[inline(always)]
            || {
                // Every row of the list is beyond the plane between its centroid and the nearest one.
                let centroid_distance =
                    self.query.quantizer.centroids.compute_distance(index, first_index);
                let plane_distance = self.get_margin(rank)
                    / (2.0 * centroid_distance + ASSIGNMENT_ERROR * self.query.norm);
                let radius = (plane_distance - ASSIGNMENT_ERROR * self.query.norm)
                    / (1.0 + ASSIGNMENT_ERROR);
                let (base, slope) = self.get_radius_terms();
                let min_key = match radius > 0.0 && radius.is_finite() {
                    true => (f64::from(radius).powi(2) - base) / slope,
                    false => f64::NEG_INFINITY,
                };
                match self.statistics.list_extents.as_ref().and_then(|extents| extents.get(index)) {
                    Some(extent) => {
                        min_key.max(extent.compute_min_key(self.query, &self.lists[rank]))
                    }
                    None => min_key,
                }
            },
        )
    }
}
