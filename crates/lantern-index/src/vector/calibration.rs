//! Measures the *alignment* of a run, which scales the margins that a search scans: see [`super::probe`].
//!
//! Some vectors of the training sample serve as queries, and their nearest neighbours in the sample
//! are found by comparing all. Each neighbour gives the least alignment at which a search would have
//! scanned its list. The run stores a high quantile of those values.
//!
//! A run that inherits its quantizer has no training sample, and does not read most of its vectors. Its
//! sample has the same size, and is decoded from the fine codes, whose error is 1% of a squared residual.

use std::sync::Arc;

use super::centroids::{ByteVectors, Centroids, TILE_SIZE};
use super::codes::decode_fine_code;
use super::probe::{NEIGHBOR_COUNT, Neighborhood, find_median};
use super::simd::dispatch;
use super::training::SAMPLE_COUNT_PER_LIST;
use super::{ListExtent, Quantizer};

const QUERY_COUNT: usize = 128;
/// The sample vectors that one step compares with all queries.
const STEP_VECTOR_COUNT: usize = 256;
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
    /// The index of each query in the sample, and the queries as centroids.
    query_indexes: Vec<usize>,
    queries: Centroids,
    /// The number of sample vectors that have been compared with the queries.
    compared_count: usize,
    /// For each query that is not evaluated yet, the nearest other sample vectors by ascending distance.
    neighbors: Vec<Vec<Neighbor>>,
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
    /// Does a part of the work. Returns false if none was left.
    pub fn run_step(&mut self, sample: &ClusteredSample) -> bool {
        if self.compared_count == 0 {
            self.select_queries(sample.vectors);
        }
        if self.compared_count < sample.assignments.len() {
            dispatch(
                #[inline(always)]
                || self.find_neighbors(sample),
            );
            return true;
        }
        let Some(neighbors) = self.neighbors.pop() else { return false };
        let query_index = self.query_indexes[self.neighbors.len()];
        self.required_alignments.extend(dispatch(
            #[inline(always)]
            || sample.compute_alignments(query_index, &neighbors),
        ));
        true
    }

    fn select_queries(&mut self, vectors: &ByteVectors) {
        let (sample_count, mut queries) = (vectors.steps.len(), ByteVectors::new(vectors.length));
        let query_count = QUERY_COUNT.min(sample_count);
        for number in 0..query_count / TILE_SIZE * TILE_SIZE {
            let index = number * sample_count / query_count;
            queries.values.extend_from_slice(vectors.get_vector(index));
            queries.steps.push(vectors.steps[index]);
            self.query_indexes.push(index);
            self.neighbors.push(Vec::new());
        }
        self.queries = Centroids::from_vectors(&queries);
    }

    /// Compares the next sample vectors with all queries, which stay in the CPU cache.
    #[inline(always)]
    fn find_neighbors(&mut self, sample: &ClusteredSample) {
        let end = sample.assignments.len().min(self.compared_count + STEP_VECTOR_COUNT);
        let get_radius = |neighbors: &Vec<Neighbor>| {
            neighbors.get(NEIGHBOR_COUNT - 1).map_or(f32::INFINITY, |neighbor| neighbor.0)
        };
        let mut squared_radii = Vec::from_iter(self.neighbors.iter().map(get_radius));
        for start in (self.compared_count..end).step_by(TILE_SIZE) {
            let tile: [usize; TILE_SIZE] = std::array::from_fn(|row| (start + row).min(end - 1));
            let squared_norms = tile.map(|index| sample.squared_norms[index]);
            self.queries.visit_costs(
                sample.vectors,
                tile,
                #[inline(always)]
                |first_query, costs| {
                    let radii: [f32; TILE_SIZE] =
                        squared_radii.as_chunks().0[first_query / TILE_SIZE];
                    let mut has_neighbor = false;
                    for (costs, squared_norm) in costs.iter().zip(squared_norms) {
                        for (cost, radius) in costs.iter().zip(radii) {
                            has_neighbor |= cost + squared_norm < radius;
                        }
                    }
                    if !has_neighbor {
                        return;
                    }
                    for (index, costs) in (start..end).zip(costs) {
                        for (query, cost) in (first_query..).zip(costs) {
                            let distance = (cost + sample.squared_norms[index]).max(0.0);
                            if distance < squared_radii[query] && index != self.query_indexes[query]
                            {
                                let neighbors = &mut self.neighbors[query];
                                let rank = neighbors.partition_point(|other| other.0 <= distance);
                                neighbors.insert(rank, (distance, index));
                                neighbors.truncate(NEIGHBOR_COUNT);
                                squared_radii[query] = get_radius(neighbors);
                            }
                        }
                    }
                },
            );
        }
        self.compared_count = end;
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

/// Calibrates an inherited quantizer. Add all fine codes of the run, call [`Self::run_step`] until it
/// returns false, and then [`Self::select_alignment`].
pub struct CodeCalibration<'a> {
    quantizer: &'a Quantizer,
    vector_count: usize,
    sample_count: usize,
    /// The number of codes that were added.
    code_count: usize,
    vectors: ByteVectors,
    squared_norms: Vec<f32>,
    assignments: Vec<u32>,
    calibration: Calibration,
}

impl<'a> CodeCalibration<'a> {
    pub fn new(quantizer: &'a Quantizer, vector_count: usize) -> Self {
        let sample_count =
            (quantizer.centroids.get_count() * SAMPLE_COUNT_PER_LIST).min(vector_count);
        let mut vectors = ByteVectors::new(quantizer.transform.get_padded_length());
        vectors.values.reserve_exact(sample_count * vectors.length);
        Self {
            quantizer,
            vector_count,
            sample_count,
            code_count: 0,
            vectors,
            squared_norms: Vec::new(),
            assignments: Vec::new(),
            calibration: Calibration::default(),
        }
    }

    /// Samples the fine `codes` of one chunk of the list `list_index`, at equal intervals.
    pub fn add_codes(&mut self, list_index: usize, codes: &[u8]) {
        let mut vector = vec![0.0; self.vectors.length];
        dispatch(
            #[inline(always)]
            || {
                for code in codes.chunks_exact(self.quantizer.get_fine_code_bytes()) {
                    let index = self.assignments.len();
                    if self.code_count * self.sample_count > index * self.vector_count {
                        decode_fine_code(code, &mut vector);
                        self.quantizer.centroids.add_centroid(list_index, 1.0, &mut vector);
                        self.vectors.push_vector(&vector);
                        self.squared_norms.push(self.vectors.compute_squared_norm(index));
                        self.assignments.push(list_index as u32);
                    }
                    self.code_count += 1;
                }
            },
        );
    }

    /// Returns false if no work was left.
    pub fn run_step(&mut self) -> bool {
        !self.assignments.is_empty()
            && self.calibration.run_step(&ClusteredSample {
                vectors: &self.vectors,
                squared_norms: &self.squared_norms,
                centroids: &self.quantizer.centroids,
                assignments: &self.assignments,
            })
    }

    pub fn select_alignment(self) -> f32 {
        self.calibration.select_alignment()
    }
}
