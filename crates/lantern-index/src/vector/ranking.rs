//! Orders the lists of a run for one query, and tells which of them are too far to matter.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;

use lantern_api::Metric;

use super::probe::{Neighborhood, SPACING_LIST_COUNT};
use super::query::ROUNDING_ERROR;
use super::simd::{compute_dot, dispatch};
use super::{ListGeometry, RunQuery, RunStatistics};
use crate::prefetch::prefetch;

/// The centroids that are loaded from memory at once.
const CENTROID_BATCH_SIZE: usize = 8;
/// Set in a queue key whose cost comes from the centroid and not from its sign code. The other bits of
/// its entry are then an index of [`ListRanking::measured_lists`] instead of a list index.
const EXACT_FLAG: u32 = 1 << 31;
/// Rows are rounded to 8 bits before they are assigned to lists. That moves a row in any one direction
/// by much less than this share of its norm.
const ASSIGNMENT_ERROR: f32 = 1.0 / 127.0;

/// Returns an integer that is ordered like `cost`, with `entry` in its low half.
#[inline(always)]
fn create_key(cost: f32, entry: u32) -> Reverse<u64> {
    let bits = cost.to_bits();
    Reverse(u64::from(bits ^ ((bits as i32 >> 31) as u32 | 1 << 31)) << 32 | u64::from(entry))
}

/// The lists of a run by ascending *cost*, which is the squared distance of the centroid from the query.
///
/// The sign codes of the centroids, a seventh of their size, give a lower bound on each cost. A
/// centroid is read only once its bound is the least in the queue.
///
/// Rows are assigned to lists by distance under every metric. For the dot product, the query is
/// therefore scaled to the run's typical norm, and [`Self::convert_to_radius`] bounds the distance of
/// the rows with a given product.
pub struct ListRanking<'a> {
    query: &'a RunQuery<'a>,
    pub(super) statistics: RunStatistics,
    query_norm: f32,
    /// The lists that have been ranked.
    lists: Vec<ListGeometry>,
    /// The lists whose centroids have been read, in no particular order.
    measured_lists: Vec<ListGeometry>,
    queue: BinaryHeap<Reverse<u64>>,
    /// See [`Neighborhood::spacing`].
    spacing: Option<f32>,
}

impl<'a> ListRanking<'a> {
    pub fn new(query: &'a RunQuery<'a>, statistics: RunStatistics) -> Self {
        let codes = &query.quantizer.centroid_codes;
        let (mut keys, mut lists) = (vec![Reverse(0); codes.get_vector_count()], Vec::new());
        let mut query_norm = 0.0;
        if keys.is_empty() {
            lists.push(query.measure_list(0));
        } else {
            let formula = query.create_centroid_formula();
            dispatch(
                #[inline(always)]
                || {
                    query_norm = compute_dot(&query.centred, &query.centred).sqrt();
                    for (index, key) in keys.iter_mut().enumerate() {
                        prefetch(codes.get_record((index + 16).min(codes.get_vector_count() - 1)));
                        let (dot, fields) = codes.multiply_record(index, &query.signs);
                        let bound = formula.compute_bound(fields.folded_offset, fields.scale, dot);
                        *key = create_key(bound, index as u32);
                    }
                },
            );
        }
        let (measured_lists, queue) = (Vec::new(), keys.into());
        Self { query, statistics, query_norm, lists, measured_lists, queue, spacing: None }
    }

    /// Returns the lists that have been ranked, the most promising first.
    pub fn get_lists(&self) -> &[ListGeometry] {
        &self.lists
    }

    /// Ranks lists until there are `list_count`, or all.
    pub fn rank_lists(&mut self, list_count: usize) {
        while self.lists.len() < list_count && !self.queue.is_empty() {
            let (mut indexes, mut count) = ([0; CENTROID_BATCH_SIZE], 0);
            while count < CENTROID_BATCH_SIZE
                && let Some(key) = self.queue.peek_mut()
                && key.0 as u32 & EXACT_FLAG == 0
            {
                indexes[count] = PeekMut::pop(key).0 as u32;
                self.query.quantizer.centroids.prefetch_centroid(indexes[count] as usize);
                count += 1;
            }
            if count == 0
                && let Some(Reverse(key)) = self.queue.pop()
            {
                self.lists.push(self.measured_lists[(key as u32 & !EXACT_FLAG) as usize]);
            }
            for &index in &indexes[..count] {
                let geometry = self.query.measure_list(index);
                let entry = self.measured_lists.len() as u32 | EXACT_FLAG;
                self.queue.push(create_key(geometry.squared_distance, entry));
                self.measured_lists.push(geometry);
            }
        }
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
        self.rank_lists(1 + SPACING_LIST_COUNT);
        let compute_spacing = || {
            let lists = self.lists.iter().take(1 + SPACING_LIST_COUNT);
            let indexes = Vec::from_iter(lists.map(|list| list.list_index));
            dispatch(
                #[inline(always)]
                || self.query.quantizer.centroids.compute_spacing(&indexes),
            )
        };
        Neighborhood {
            query_squared_residual: self.lists[0].squared_distance,
            row_squared_residual,
            spacing: *self.spacing.get_or_insert_with(compute_spacing),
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
        let typical_value = self.query_norm / (self.query.centred.len() as f32).sqrt();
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
                    / (2.0 * centroid_distance + ASSIGNMENT_ERROR * self.query_norm);
                let radius = (plane_distance - ASSIGNMENT_ERROR * self.query_norm)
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
