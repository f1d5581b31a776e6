//! Fits a [`Quantizer`] to a sample of a run's vectors with k-means.
//!
//! It then orders the lists so that each has the nearest remaining centroid to the one before it. Lists are
//! stored in that order, so the codes that one query needs share more GETs.

use lantern_api::Metric;
use lantern_threshold::Threshold;

use super::Quantizer;
use super::centroids::{ByteVectors, Centroids, TILE_SIZE};
use super::simd::{BYTE_BIAS, dispatch};
use super::transform::{RotationBuffer, Transform};

/// Below this many vectors, training costs more than lists save in a run's short life.
const MIN_CLUSTERED_VECTOR_COUNT: Threshold = Threshold::new(8192, 16..=64);
/// A run with fewer vectors gets half as many lists, because each list that a query opens has
/// a fixed cost.
const MIN_FULLY_CLUSTERED_VECTOR_COUNT: usize = 16_384;
pub const MAX_LIST_COUNT: usize = 4096;
const SAMPLE_COUNT_PER_LIST: usize = 48;
const ITERATION_COUNT: usize = 8;
/// The mean of this many vectors is within 2% of the best origin, by residual norm.
pub(super) const ORIGIN_SAMPLE_COUNT: usize = 32;
/// The number of vectors that one step of training assigns.
const STEP_VECTOR_COUNT: usize = 128;
/// The number of lists that one step orders.
const STEP_LIST_COUNT: usize = 16;

/// Add the vectors that [`Trainer::get_sample_indexes`] names, call [`Trainer::run_step`] until it
/// returns false, then [`Trainer::finish`].
pub struct Trainer {
    metric: Metric,
    dimension_count: usize,
    vector_count: usize,
    list_count: usize,
    transform: Option<Transform>,
    sample: ByteVectors,
    centroids: Centroids,
    /// The nearest centroid of each sample vector that the current iteration has reached.
    assignments: Vec<u32>,
    iteration_count: usize,
    /// A permutation of the lists, of which the first `ordered_count` are final.
    list_order: Vec<usize>,
    ordered_count: usize,
}

/// Maps `index` to a fixed pseudo-random number below `bound`.
fn scramble_index(index: usize, bound: usize) -> usize {
    (twox_hash::XxHash3_64::oneshot(&(index as u64).to_le_bytes()) % bound as u64) as usize
}

/// Returns the number of centroids that training gives a run of `vector_count` vectors.
pub(super) fn select_centroid_count(vector_count: usize) -> usize {
    match vector_count {
        _ if !MIN_CLUSTERED_VECTOR_COUNT.is_reached_by(vector_count) => 0,
        ..MIN_FULLY_CLUSTERED_VECTOR_COUNT => {
            (vector_count.isqrt() / 2).next_multiple_of(TILE_SIZE)
        }
        _ => vector_count.isqrt().next_multiple_of(TILE_SIZE).min(MAX_LIST_COUNT),
    }
}

/// Returns up to `sample_count` ascending indexes below `vector_count`, one from each of equal strata,
/// because neighbouring ids often share a topic.
pub fn select_sample_indexes(sample_count: usize, vector_count: usize) -> Vec<usize> {
    let count = sample_count.min(vector_count);
    let get_start = |stratum| stratum * vector_count / count;
    (0..count).map(|i| get_start(i) + scramble_index(i, get_start(i + 1) - get_start(i))).collect()
}

impl Trainer {
    pub fn new(metric: Metric, dimension_count: usize, vector_count: usize) -> Self {
        let list_count = select_centroid_count(vector_count);
        Self {
            metric,
            dimension_count,
            vector_count,
            list_count,
            transform: None,
            sample: ByteVectors::default(),
            centroids: Centroids::default(),
            assignments: Vec::new(),
            iteration_count: 0,
            list_order: (0..list_count).collect(),
            ordered_count: 1,
        }
    }

    /// Returns two lists of ascending indexes below the vector count. The first fixes the origin and goes
    /// to [`Self::fit_origin`]; the second, which may be empty, goes to [`Self::add_sample`].
    pub fn get_sample_indexes(&self) -> [Vec<usize>; 2] {
        [ORIGIN_SAMPLE_COUNT, self.list_count * SAMPLE_COUNT_PER_LIST]
            .map(|count| select_sample_indexes(count, self.vector_count))
    }

    pub fn fit_origin(&mut self, vectors: &[&[u8]]) {
        let transform = dispatch(
            #[inline(always)]
            || Transform::fit(self.metric, self.dimension_count, vectors),
        );
        self.sample = ByteVectors::new(transform.get_padded_length());
        self.centroids = Centroids::from_vectors(&self.sample);
        self.transform = Some(transform);
    }

    /// Requires [`Self::fit_origin`].
    pub fn add_sample(&mut self, vectors: &[&[u8]]) {
        let Some(transform) = &self.transform else { return };
        let mut buffer = RotationBuffer::new(self.sample.length);
        dispatch(
            #[inline(always)]
            || {
                for vector in vectors {
                    transform.apply(vector, &mut buffer);
                    self.sample.push_vector(&buffer.values);
                }
            },
        );
    }

    /// Does about a millisecond of training. Returns false if none was left.
    pub fn run_step(&mut self) -> bool {
        let sample_count = self.sample.steps.len();
        if sample_count == 0 {
            return false;
        } else if self.iteration_count == ITERATION_COUNT {
            return self.order_next_lists();
        }
        let start = self.assignments.len();
        if self.iteration_count > 0 && start < sample_count {
            let indexes = start..sample_count.min(start + STEP_VECTOR_COUNT);
            self.centroids.assign_vectors(&self.sample, indexes, &mut self.assignments);
        } else {
            self.update_centroids();
        }
        true
    }

    /// Extends the order of the lists, and applies it once it is complete. Returns false if it was.
    fn order_next_lists(&mut self) -> bool {
        let end = self.list_count.min(self.ordered_count + STEP_LIST_COUNT);
        if self.ordered_count == end {
            return false;
        }
        let mut distances = vec![0.0; self.list_count];
        for position in self.ordered_count..end {
            let previous_index = self.list_order[position - 1];
            dispatch(
                #[inline(always)]
                || self.centroids.compute_max_distances(previous_index, &mut distances),
            );
            let get_distance = |&other: &usize| distances[self.list_order[other]].abs().to_bits();
            let nearest = (position..self.list_count).min_by_key(get_distance).unwrap_or(position);
            self.list_order.swap(position, nearest);
        }
        self.ordered_count = end;
        if end == self.list_count {
            self.centroids = self.centroids.select_centroids(&self.list_order);
        }
        true
    }

    fn update_centroids(&mut self) {
        let mut members = vec![Vec::new(); self.list_count];
        for (index, list_index) in self.assignments.drain(..).enumerate() {
            members[list_index as usize].push(index);
        }
        if self.iteration_count == 0 {
            let stratum_size = (self.sample.steps.len() / self.list_count).max(1);
            for (index, members) in members.iter_mut().enumerate() {
                let start = index * self.sample.steps.len() / self.list_count;
                members.push(start + scramble_index(index, stratum_size));
            }
        } else if self.iteration_count < ITERATION_COUNT - 1 {
            self.balance_lists(&mut members);
        }
        let mut means = ByteVectors::new(self.sample.length);
        let mut mean = vec![0.0; self.sample.length];
        dispatch(
            #[inline(always)]
            || {
                for members in &members {
                    mean.fill(0.0);
                    for &index in members {
                        let weight = self.sample.steps[index] / members.len() as f32;
                        for (mean, &byte) in mean.iter_mut().zip(self.sample.get_vector(index)) {
                            *mean += weight * (f32::from(byte) - BYTE_BIAS as f32);
                        }
                    }
                    means.push_vector(&mean);
                }
            },
        );
        self.centroids = Centroids::from_vectors(&means);
        self.iteration_count += 1;
    }

    /// Gives up the smallest lists to split the largest. In high dimensions, plain k-means leaves
    /// many lists with a single vector and a few that absorb every cluster without a centroid.
    fn balance_lists(&self, members: &mut [Vec<usize>]) {
        for small in 0..members.len() {
            if members[small].len() * 4 > SAMPLE_COUNT_PER_LIST {
                continue;
            }
            let large =
                (0..members.len()).max_by_key(|&index| members[index].len()).unwrap_or(small);
            if members[large].len() * 2 < SAMPLE_COUNT_PER_LIST * 3 {
                return;
            }
            // The half that is nearer to one member moves to the new list.
            let mut moved = std::mem::take(&mut members[large]);
            let pivot = moved[scramble_index(small + self.iteration_count, moved.len())];
            moved.sort_by_cached_key(|&index| self.compute_distance(index, pivot).to_bits());
            members[large] = moved.split_off(moved.len() / 2);
            members[small] = moved;
        }
    }

    /// Returns the squared distance between two sample vectors.
    fn compute_distance(&self, left: usize, right: usize) -> f32 {
        let decode = |byte: u8, index: usize| {
            (f32::from(byte) - BYTE_BIAS as f32) * self.sample.steps[index]
        };
        let mut difference = vec![0.0; self.sample.length];
        let pairs = self.sample.get_vector(left).iter().zip(self.sample.get_vector(right));
        for (difference, (&left_byte, &right_byte)) in difference.iter_mut().zip(pairs) {
            *difference = decode(left_byte, left) - decode(right_byte, right);
        }
        super::simd::compute_dot(&difference, &difference)
    }

    pub fn finish(self) -> Quantizer {
        let transform = self
            .transform
            .unwrap_or_else(|| Transform::fit(self.metric, self.dimension_count, &[]));
        Quantizer::new(transform, self.centroids)
    }
}
