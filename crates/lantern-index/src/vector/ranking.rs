//! Orders the lists of a run for one query, and tells which of them are too far to matter.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use lantern_api::Metric;

use super::centroids::{ByteVectors, TILE_SIZE};
use super::codes::GROUP_SIZE;
use super::simd::{compute_dot, dispatch};
use super::{Quantizer, RunQuery, Shortlist};

/// A list is too far if its boundary is at more than this fraction of the distance of the last row
/// needed, and [`MAX_CENTROID_KEY_RATIO`] is exceeded too. At 1 no row is lost, but the part of a ball
/// beyond a plane shrinks quickly. `journal/vector-search-cpu.md` has the recall for other values.
const MAX_BOUNDARY_FRACTION: f32 = 0.5;
/// The same for the squared distance of its centroid, relative to that of the last row needed. Under
/// a filter that allows only distant rows, the nearest of them lie beyond distant boundaries.
const MAX_CENTROID_KEY_RATIO: f32 = 2.0;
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

/// The lists of a run by ascending *cost*: the squared distance of the centroid from the query or,
/// for the dot product, their negated product, up to a constant.
///
/// The sign codes of the centroids, a seventh of their size, give a lower bound on each cost. A
/// centroid is read only once its bound is the least in the queue.
///
/// For the dot product, [`Self::interleave_nearest_lists`] adds a second order.
pub struct ListRanking<'a> {
    quantizer: &'a Quantizer,
    query: ByteVectors,
    /// The weight of a centroid's squared norm in its cost.
    norm_weight: f32,
    /// See [`RunQuery::key_unit`].
    key_unit: f64,
    key_base: f64,
    /// The indexes of the lists that have been ranked.
    lists: Vec<u32>,
    /// The cost of each of `lists`. Empty for a run without centroids.
    costs: Vec<f32>,
    query_squared_norm: f32,
    queue: BinaryHeap<Reverse<u64>>,
    max_boundary_fraction: f32,
}

impl<'a> ListRanking<'a> {
    pub fn new(run_query: &RunQuery<'a>) -> Self {
        let is_dot = run_query.quantizer.get_metric() == Metric::Dot;
        let mut ranking = Self::from_vector(run_query, &run_query.rotated, f32::from(!is_dot));
        if is_dot && run_query.quantizer.centroids.get_count() > 0 {
            ranking.interleave_nearest_lists(run_query);
        }
        ranking
    }

    /// Rows are assigned to lists by distance, so a cluster without a centroid of its own is in a list
    /// with a short centroid, whose product with any query is small. Every second rank therefore goes
    /// by the distance from a row with the query's direction and the run's typical norm, which is 1.
    fn interleave_nearest_lists(&mut self, run_query: &RunQuery<'a>) {
        let values = run_query.rotated.iter().zip(&self.quantizer.rotated_origin);
        let row = Vec::from_iter(values.map(|(value, origin)| value - origin));
        let mut nearest = Self::from_vector(run_query, &row, 1.0);
        nearest.rank_lists(usize::MAX);
        self.rank_lists(usize::MAX);
        let mut unranked_costs = vec![None; self.lists.len()];
        for (&index, cost) in self.lists.iter().zip(self.costs.drain(..)) {
            unranked_costs[index as usize] = Some(cost);
        }
        let pairs = std::mem::take(&mut self.lists).into_iter().zip(nearest.lists);
        (self.lists, self.costs) = (pairs.flat_map(<[u32; 2]>::from))
            .filter_map(|index| Some((index, unranked_costs[index as usize].take()?)))
            .unzip();
    }

    fn from_vector(run_query: &RunQuery<'a>, vector: &[f32], norm_weight: f32) -> Self {
        let quantizer = run_query.quantizer;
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
                    let signs = run_query.quantize_query(vector, 0.0, norm_weight, 2.0);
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
            query,
            norm_weight,
            key_unit: run_query.key_unit,
            key_base: run_query.key_base,
            lists,
            costs: Vec::new(),
            query_squared_norm: compute_dot(vector, vector),
            queue: keys.into(),
            max_boundary_fraction: MAX_BOUNDARY_FRACTION,
        }
    }

    /// Makes [`Self::is_list_too_far`] lose no row. [`MAX_BOUNDARY_FRACTION`] assumes rows on the
    /// query's side of each boundary, which a filter or a deletion can exclude.
    pub fn use_exact_boundaries(&mut self) {
        self.max_boundary_fraction = 1.0;
    }

    /// Returns the indexes of the lists that have been ranked, the most promising first.
    pub fn get_lists(&self) -> &[u32] {
        &self.lists
    }

    /// Ranks lists until there are `list_count`, or all.
    pub fn rank_lists(&mut self, list_count: usize) {
        let (centroids, norm_weight) = (&self.quantizer.centroids, self.norm_weight);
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
                        let costs = centroids.compute_costs(padded, &self.query, norm_weight);
                        for (index, cost) in tile.iter().zip(costs) {
                            self.queue.push(create_key(cost, index | EXACT_FLAG));
                        }
                    }
                    indexes.clear();
                }
            },
        );
    }

    /// Returns the sort key of the centroid of the list at `rank`.
    pub(super) fn get_centroid_key(&self, rank: usize) -> f64 {
        let key = match self.quantizer.get_metric() {
            Metric::Dot => self.costs[rank] / 2.0,
            _ => self.costs[rank] + self.query_squared_norm,
        };
        self.key_base + self.key_unit * f64::from(key)
    }

    /// Whether [`Self::get_centroid_key`] ascends with the rank.
    pub(super) fn has_ascending_keys(&self) -> bool {
        self.quantizer.get_metric() != Metric::Dot
    }

    /// Starts loading the centroid of the list at `rank`, which [`RunQuery::prepare_list`] reads.
    pub fn prefetch_centroid(&self, rank: usize) {
        if self.quantizer.centroids.get_count() > 0 {
            self.quantizer.centroids.prefetch_centroid(self.lists[rank] as usize);
        }
    }

    /// Whether the list at `rank` is unlikely to hold a row that belongs in `shortlist`.
    ///
    /// A row is in the list of its nearest centroid. So all rows of a list lie beyond its *boundary*:
    /// the plane halfway between its centroid and that of the first list.
    pub fn is_list_too_far(&self, rank: usize, shortlist: &Shortlist) -> bool {
        let is_too_far = |key: f32| self.key_unit * f64::from(key) > shortlist.get_threshold();
        // A boundary limits distances, but not dot products.
        if rank == 0
            || self.quantizer.get_metric() == Metric::Dot
            || !is_too_far((self.costs[rank] + self.query_squared_norm) / MAX_CENTROID_KEY_RATIO)
        {
            return false;
        }
        let [index, first_index] = [rank, 0].map(|rank| self.lists[rank] as usize);
        let centroid_distance = dispatch(
            #[inline(always)]
            || self.quantizer.centroids.compute_distance(index, first_index),
        );
        // Costs and the assignment of rows both come from vectors that are rounded to about `step`.
        let step = self.query.steps[0];
        let boundary_distance =
            (self.costs[rank] - self.costs[0]) / (2.0 * (centroid_distance + step)) - step;
        is_too_far((boundary_distance.max(0.0) / self.max_boundary_fraction).powi(2))
    }
}
