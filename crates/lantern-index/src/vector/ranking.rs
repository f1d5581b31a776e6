//! Orders the lists of a run for one query, and tells which of them are too far to matter.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;

use lantern_api::Metric;

use super::centroids::{ByteVectors, TILE_SIZE};
use super::codes::GROUP_SIZE;
use super::probe::{Neighborhood, SPACING_LIST_COUNT};
use super::simd::{compute_dot, dispatch};
use super::{Quantizer, RunQuery, RunStatistics, Shortlist};

/// The centroids that are loaded from memory at once.
const CENTROID_BATCH_SIZE: usize = 8;
/// Set in a queue key whose cost comes from the centroid and not from its sign code.
const EXACT_FLAG: u32 = 1 << 31;

/// Returns an integer that is ordered like `cost`, with `entry` in its low half.
fn create_key(cost: f32, entry: u32) -> Reverse<u64> {
    let bits = cost.to_bits();
    Reverse(u64::from(bits ^ ((bits as i32 >> 31) as u32 | 1 << 31)) << 32 | u64::from(entry))
}

/// Undoes [`create_key`].
fn split_key(Reverse(key): Reverse<u64>) -> (f32, u32) {
    let bits = (key >> 32) as u32;
    (f32::from_bits(bits ^ ((!bits as i32 >> 31) as u32 | 1 << 31)), key as u32)
}

/// The lists of a run by ascending *cost*: the squared distance of the centroid from the query, less
/// the squared norm of the query.
///
/// The sign codes of the centroids, a seventh of their size, give a lower bound on each cost. A
/// centroid is read only once its bound is the least in the queue.
///
/// Rows are assigned to lists by distance under every metric. For the dot product, the query is
/// therefore scaled to the run's typical norm, and [`Self::convert_to_radius`] bounds the distance of
/// the rows with a given product.
pub struct ListRanking<'a> {
    quantizer: &'a Quantizer,
    pub(super) statistics: RunStatistics,
    query: ByteVectors,
    /// See [`RunQuery::key_unit`].
    key_unit: f64,
    /// The indexes of the lists that have been ranked.
    lists: Vec<u32>,
    /// The cost of each of `lists`. Empty for a run without centroids.
    costs: Vec<f32>,
    query_squared_norm: f32,
    queue: BinaryHeap<Reverse<u64>>,
}

impl<'a> ListRanking<'a> {
    pub fn new(run_query: &RunQuery<'a>, statistics: RunStatistics) -> Self {
        let quantizer = run_query.quantizer;
        let vector = &mut run_query.rotated.clone();
        for (value, origin) in vector.iter_mut().zip(&quantizer.rotated_origin) {
            *value -= origin;
        }
        let mut query = ByteVectors::new(vector.len());
        let (mut keys, mut lists) = (Vec::new(), Vec::new());
        if quantizer.centroids.get_count() == 0 {
            lists.push(0);
        } else {
            keys.reserve(quantizer.get_list_count() + GROUP_SIZE);
            dispatch(
                #[inline(always)]
                || {
                    query.push_vector(vector);
                    let signs = run_query.quantize_query(vector, 0.0, 1.0, 2.0);
                    let mut groups = quantizer.centroid_groups.chunks_exact(2 + query.length / 32);
                    while let Some(group) = groups.next() {
                        let upcoming = groups.clone().nth(1).unwrap_or(group);
                        let bounds = signs.compute_lower_bounds(group, upcoming);
                        let create_lane_key =
                            |lane| create_key(bounds[lane], (keys.len() + lane) as u32);
                        keys.extend(std::array::from_fn::<_, GROUP_SIZE, _>(create_lane_key));
                    }
                },
            );
            keys.truncate(quantizer.get_list_count());
        }
        Self {
            quantizer,
            statistics,
            query,
            key_unit: run_query.key_unit,
            lists,
            costs: Vec::new(),
            query_squared_norm: compute_dot(vector, vector),
            queue: keys.into(),
        }
    }

    /// Returns the indexes of the lists that have been ranked, the most promising first.
    pub fn get_lists(&self) -> &[u32] {
        &self.lists
    }

    /// Ranks lists until there are `list_count`, or all.
    pub fn rank_lists(&mut self, list_count: usize) {
        let centroids = &self.quantizer.centroids;
        dispatch(
            #[inline(always)]
            || {
                let mut indexes = Vec::with_capacity(CENTROID_BATCH_SIZE);
                while self.lists.len() < list_count && !self.queue.is_empty() {
                    while indexes.len() < CENTROID_BATCH_SIZE
                        && let Some(key) = self.queue.peek_mut()
                        && key.0 as u32 & EXACT_FLAG == 0
                    {
                        let index = PeekMut::pop(key).0 as u32;
                        centroids.prefetch_centroid(index as usize);
                        indexes.push(index);
                    }
                    if indexes.is_empty()
                        && let Some((cost, entry)) = self.queue.pop().map(split_key)
                    {
                        self.lists.push(entry & !EXACT_FLAG);
                        self.costs.push(cost);
                    }
                    for tile in indexes.chunks(TILE_SIZE) {
                        let padded =
                            std::array::from_fn(|lane| tile[lane.min(tile.len() - 1)] as usize);
                        let costs = centroids.compute_costs(padded, &self.query, 0);
                        for (index, cost) in tile.iter().zip(costs) {
                            self.queue.push(create_key(cost, index | EXACT_FLAG));
                        }
                    }
                    indexes.clear();
                }
            },
        );
    }

    /// Returns the first of `ranks` whose margin exceeds `max_margin`, or else their end or the list count.
    pub fn find_end_rank(&mut self, ranks: Range<usize>, max_margin: f32) -> usize {
        let end = ranks.end.min(self.quantizer.get_list_count());
        let exceeds_margin = |&rank: &usize| {
            self.rank_lists(rank + 1);
            self.get_margin(rank) > max_margin
        };
        (ranks.start..end).find(exceeds_margin).unwrap_or(end)
    }

    /// Returns the margin of the list at `rank`, as [`super::probe`] defines it.
    pub(super) fn get_margin(&self, rank: usize) -> f32 {
        self.costs[rank] - self.costs[0]
    }

    /// The run must have several lists.
    pub(super) fn measure_neighborhood(&mut self, row_squared_residual: f32) -> Neighborhood {
        self.rank_lists(1 + SPACING_LIST_COUNT);
        Neighborhood {
            query_squared_residual: (self.costs[0] + self.query_squared_norm).max(0.0),
            row_squared_residual,
            spacing: dispatch(
                #[inline(always)]
                || self.quantizer.centroids.compute_spacing(&self.lists),
            ),
        }
    }

    /// Returns a distance from the query that no row with a sort key up to `key` exceeds.
    pub(super) fn convert_to_radius(&self, key: f64) -> f32 {
        let mut squared_radius = key / self.key_unit;
        if self.quantizer.get_metric() == Metric::Dot {
            // |x - q|^2 = |x|^2 + |q|^2 - 2 <x, q>, where |q| is 1.
            let max_norm = self.statistics.max_norm * self.quantizer.transform.scale;
            squared_radius = max_norm * max_norm + 1.0 + 2.0 * squared_radius;
        }
        // Costs and the assignment of rows both come from vectors that are rounded to about one step.
        squared_radius.max(0.0).sqrt() as f32 + self.query.steps[0]
    }

    /// Starts loading the centroid of the list at `rank`, which [`RunQuery::prepare_list`] reads.
    pub fn prefetch_centroid(&self, rank: usize) {
        if self.quantizer.centroids.get_count() > 0 {
            self.quantizer.centroids.prefetch_centroid(self.lists[rank] as usize);
        }
    }

    /// Whether the margin of the list at `rank` proves that none of its rows belongs in `shortlist`.
    pub fn is_list_too_far(&self, rank: usize, shortlist: &Shortlist) -> bool {
        if rank == 0 {
            return false;
        }
        let [index, first_index] = [rank, 0].map(|rank| self.lists[rank] as usize);
        let centroid_distance = dispatch(
            #[inline(always)]
            || self.quantizer.centroids.compute_distance(index, first_index),
        );
        let radius = self.convert_to_radius(shortlist.get_threshold());
        self.get_margin(rank) > 2.0 * radius * (centroid_distance + self.query.steps[0])
    }
}
