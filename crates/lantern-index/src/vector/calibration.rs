//! Measures the *alignment* of a run, which scales the margins that a search scans: see [`super::probe`].
//!
//! Some vectors of the training sample serve as queries, and their nearest neighbours in the sample
//! are found by comparing all. Each neighbour gives the least alignment at which a search would have
//! scanned its list. The run stores a high quantile of those values.

use std::sync::Arc;

use super::ListExtent;
use super::centroids::{ByteVectors, Centroids, TILE_SIZE};
use super::probe::{NEIGHBOR_COUNT, Neighborhood, find_median};
use super::simd::dispatch;

const QUERY_COUNT: usize = 128;
/// The share of the neighbours whose lists a search with the stored alignment scans.
const COVERED_SHARE: f64 = 0.999;
/// The sample shows neither rare clusters nor the neighbours under a filter, which need this much.
const MIN_ALIGNMENT: f32 = 0.18;

/// What the build of a run has measured, beside its [`super::Quantizer`].
#[derive(Clone, Debug)]
pub struct RunStatistics {
    pub alignment: f32,
    /// The largest norm of a vector. Only the dot product needs it.
    pub max_norm: f64,
    /// The extent of each list. Only the dot product needs them.
    pub list_extents: Option<Arc<[ListExtent]>>,
}

impl RunStatistics {
    /// The values for a run that does not store them. They cost time instead of recall.
    pub const UNMEASURED: Self =
        Self { alignment: 0.45, max_norm: f64::INFINITY, list_extents: None };
}

/// Call [`Calibration::run_step`] until it returns false, then [`Calibration::select_alignment`].
#[derive(Default)]
pub(super) struct Calibration {
    query_count: usize,
    /// The least alignment that reaches each neighbour of each query.
    required_alignments: Vec<f32>,
}

/// The training sample, with the index of the nearest centroid of each of its vectors.
pub(super) struct ClusteredSample<'a> {
    pub vectors: &'a ByteVectors,
    pub squared_norms: &'a [f32],
    pub centroids: &'a Centroids,
    pub assignments: &'a [u32],
}

/// The squared distance and the index of a sample vector.
type Neighbor = (f32, usize);

impl Calibration {
    /// Evaluates one tile of queries. Returns false if none was left.
    pub fn run_step(&mut self, sample: &ClusteredSample) -> bool {
        let sample_count = sample.assignments.len();
        let total_query_count = QUERY_COUNT.min(sample_count);
        if self.query_count + TILE_SIZE > total_query_count {
            return false;
        }
        let indexes =
            std::array::from_fn(|i| (self.query_count + i) * sample_count / total_query_count);
        self.query_count += TILE_SIZE;
        dispatch(
            #[inline(always)]
            || {
                for (index, neighbors) in indexes.into_iter().zip(sample.find_neighbors(indexes)) {
                    self.required_alignments.extend(sample.compute_alignments(index, &neighbors));
                }
            },
        );
        true
    }

    pub fn select_alignment(mut self) -> f32 {
        self.required_alignments.sort_unstable_by(f32::total_cmp);
        let index = (self.required_alignments.len() as f64 * COVERED_SHARE) as usize;
        self.required_alignments.get(index).map_or(MIN_ALIGNMENT, |value| value.max(MIN_ALIGNMENT))
    }
}

impl ClusteredSample<'_> {
    /// Returns the squared distances of the sample vector `index` from the `tile` of `centroids`.
    #[inline(always)]
    fn compute_squared_distances(
        &self,
        index: usize,
        centroids: &Centroids,
        tile: [usize; TILE_SIZE],
    ) -> [f32; TILE_SIZE] {
        let costs = centroids.compute_costs(tile, self.vectors, index);
        costs.map(|cost| (cost + self.squared_norms[index]).max(0.0))
    }

    /// Returns the nearest other sample vectors of each of `query_indexes`, by ascending distance.
    #[inline(always)]
    fn find_neighbors(&self, query_indexes: [usize; TILE_SIZE]) -> [Vec<Neighbor>; TILE_SIZE] {
        let queries = Centroids::from_vectors(&ByteVectors {
            length: self.vectors.length,
            values: query_indexes.map(|index| self.vectors.get_vector(index)).concat(),
            steps: query_indexes.map(|index| self.vectors.steps[index]).into(),
        });
        let mut neighbors: [Vec<Neighbor>; TILE_SIZE] = Default::default();
        for index in 0..self.assignments.len() {
            let distances =
                self.compute_squared_distances(index, &queries, std::array::from_fn(|lane| lane));
            for (lane, neighbors) in neighbors.iter_mut().enumerate() {
                let is_nearer = |neighbor: &Neighbor| neighbor.0 <= distances[lane];
                if index != query_indexes[lane]
                    && !neighbors.get(NEIGHBOR_COUNT - 1).is_some_and(is_nearer)
                {
                    neighbors
                        .insert(neighbors.partition_point(is_nearer), (distances[lane], index));
                    neighbors.truncate(NEIGHBOR_COUNT);
                }
            }
        }
        neighbors
    }

    /// Returns the least alignment at which the query `query_index` reaches each of its `neighbors`.
    #[inline(always)]
    fn compute_alignments(&self, query_index: usize, neighbors: &[Neighbor]) -> Vec<f32> {
        let mut distances = Vec::new();
        for start in (0..self.centroids.get_count()).step_by(TILE_SIZE) {
            let tile = std::array::from_fn(|lane| start + lane);
            distances.extend(self.compute_squared_distances(query_index, self.centroids, tile));
        }
        let mut lists = Vec::from_iter(0..distances.len() as u32);
        lists.sort_by_key(|&list_index| distances[list_index as usize].to_bits());
        let (mut squared_residuals, tile) = (Vec::new(), [lists[0] as usize; TILE_SIZE]);
        for index in (0..self.assignments.len()).filter(|&i| self.assignments[i] == lists[0]) {
            squared_residuals.push(self.compute_squared_distances(index, self.centroids, tile)[0]);
        }
        let neighborhood = Neighborhood {
            query_squared_residual: distances[lists[0] as usize],
            row_squared_residual: find_median(squared_residuals),
            spacing: self.centroids.compute_spacing(&lists),
        };
        let squared_radius = neighbors.last().map_or(0.0, |neighbor| neighbor.0);
        let unit = neighborhood.compute_margin_unit(squared_radius, squared_radius);
        let margins = neighbors.iter().map(|&(_, index)| {
            distances[self.assignments[index] as usize] - neighborhood.query_squared_residual
        });
        // `max` turns the NaN of identical vectors into 0.
        margins.map(|margin| (margin / unit).max(0.0)).collect()
    }
}
