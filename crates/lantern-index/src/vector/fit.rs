//! Decides whether a run can inherit the quantizer of another run, instead of training its own.
//!
//! Runs with the same quantizer are merged by copying their codes, which needs neither their vectors nor
//! any arithmetic. But a tenant's data drifts, and a stale quantizer has long residuals, and so imprecise
//! codes, or a few large lists. Each build therefore tests the quantizer on a sample of all its vectors.
//!
//! The test needs no record of the data that trained the quantizer. It checks what k-means converges to:
//!
//! - **Each centroid is the mean of its list.** The residuals of two vectors of one list are then
//!   uncorrelated. Their mean product, as a share of their mean square, estimates the share of the
//!   squared residuals that moving the centroids would remove. A new topic gives residuals that all
//!   point the same way, and it has many pairs, because it falls into few lists.
//! - **The lists have similar sizes.** The share of all pairs that are in one list is then near the
//!   inverse of the list count.
//!
//! Both are statistics of pairs, so a sample in proportion to the square root of the list count suffices.
//! The errors of successive builds do not add up, since each compares its data with the same centroids.
//! `journal/inherited-quantizers.md` has the measurements.

use super::Quantizer;
use super::centroids::ByteVectors;
use super::simd::{compute_dot, dispatch};
use super::training::{MAX_LIST_COUNT, ORIGIN_SAMPLE_COUNT, select_centroid_count};
use super::transform::RotationBuffer;

/// The list count may be this multiple of the one that training would select. A run can thus grow
/// threefold before its vectors are encoded again, and the small runs of a large tenant share the
/// quantizer of the runs into which they will be merged.
const LIST_COUNT_RATIOS: std::ops::RangeInclusive<f64> = 0.55..=4.0;
/// The expected number of pairs within lists, which gives the correlation an error of about 0.015.
const SAMPLE_PAIR_COUNT: usize = 512;
/// A new quantizer has a correlation of about 0.02, because it was trained on a sample. Replacing half
/// of the topics gives about 0.08.
const MAX_CORRELATION: f64 = 0.06;
/// The origin of a single list affects only the precision of the codes, and is trained on few vectors.
const MAX_ORIGIN_CORRELATION: f64 = 0.15;
/// The mean size of a vector's list, as a multiple of the mean size of all lists.
const MAX_IMBALANCE: f64 = 2.5;
/// The scale of a new quantizer keeps the mean square of the residuals below about 1.
const MAX_MEAN_SQUARE: f64 = 16.0;

/// Returns the most centroids that a run of `vector_count` vectors can train or inherit.
pub(super) fn get_max_centroid_count(vector_count: usize) -> usize {
    let count = select_centroid_count(vector_count) as f64 * LIST_COUNT_RATIOS.end();
    MAX_LIST_COUNT.min(count as usize)
}

impl Quantizer {
    /// Returns whether the list count suits a run of `vector_count` vectors.
    pub fn suits_vector_count(&self, vector_count: usize) -> bool {
        match (self.centroids.get_count(), select_centroid_count(vector_count)) {
            (count, 0) => count == 0,
            (count, trained_count) => {
                LIST_COUNT_RATIOS.contains(&(count as f64 / trained_count as f64))
            }
        }
    }

    /// Returns the number of vectors that [`Self::fits_sample`] needs.
    pub fn get_fit_sample_count(&self) -> usize {
        match self.centroids.get_count() {
            0 => ORIGIN_SAMPLE_COUNT,
            list_count => (2 * SAMPLE_PAIR_COUNT * list_count).isqrt(),
        }
    }

    /// Returns whether training would do little better for the run of which `vectors` are a sample.
    pub fn fits_sample(&self, vectors: &[&[u8]]) -> bool {
        let length = self.transform.get_padded_length();
        let (mut buffer, mut rotated) = (RotationBuffer::new(length), ByteVectors::new(length));
        let mut residuals = Vec::with_capacity(vectors.len());
        dispatch(
            #[inline(always)]
            || {
                for vector in vectors {
                    self.transform.apply(vector, &mut buffer);
                    rotated.push_vector(&buffer.values);
                    residuals.push((0, buffer.values.clone()));
                }
            },
        );
        let mut list_indexes = Vec::new();
        self.centroids.assign_vectors(&rotated, 0..vectors.len(), &mut list_indexes);
        for ((list_index, residual), index) in residuals.iter_mut().zip(list_indexes) {
            *list_index = index;
            self.centroids.add_centroid(index as usize, -1.0, residual);
        }
        residuals.sort_by_key(|(list_index, _)| *list_index);

        // The first three sums are over the ordered pairs within each list.
        let (mut pair_count, mut pair_products, mut pair_squares, mut squares) = (0, 0.0, 0.0, 0.0);
        for members in residuals.chunk_by(|left, right| left.0 == right.0) {
            let (mut sum, mut list_squares) = (vec![0.0; length], 0.0);
            for (_, residual) in members {
                sum.iter_mut().zip(residual).for_each(|(sum, value)| *sum += value);
                list_squares += f64::from(compute_dot(residual, residual));
            }
            pair_count += members.len() * (members.len() - 1);
            pair_products += f64::from(compute_dot(&sum, &sum)) - list_squares;
            pair_squares += (members.len() - 1) as f64 * list_squares;
            squares += list_squares;
        }
        let vector_count = vectors.len() as f64;
        let balanced_pair_count =
            vector_count * (vector_count - 1.0) / self.get_list_count() as f64;
        let max_correlation =
            if self.get_list_count() > 1 { MAX_CORRELATION } else { MAX_ORIGIN_CORRELATION };
        // The NaN of an overflow fails each comparison.
        pair_count > 0
            && pair_count as f64 <= MAX_IMBALANCE * balanced_pair_count
            && pair_products <= max_correlation * pair_squares
            && squares <= MAX_MEAN_SQUARE * vector_count
    }
}
