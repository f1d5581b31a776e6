//! Exact distances. They use `f64`, in which no product of `f32` values overflows or underflows.

use std::sync::OnceLock;

use lantern_api::Metric;

use super::simd::{dispatch, reduce_lanes};
use super::transform::rotate_precisely;
use crate::prefetch::prefetch;

const LANE_COUNT: usize = 16;

/// Yields the values of a stored vector: little-endian `f32` at any alignment.
#[inline(always)]
pub(super) fn decode_values(vector: &[u8]) -> impl ExactSizeIterator<Item = f32> {
    vector.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes))
}

/// Sums the term that `map` returns for each pair of values of two stored vectors.
#[inline(always)]
fn sum_terms(left: &[u8], right: &[u8], map: impl Fn(f64, f64) -> f64) -> f64 {
    let mut sums = [0.0; LANE_COUNT];
    let map = |left, right| map(f32::from_le_bytes(left).into(), f32::from_le_bytes(right).into());
    let (left, left_rest) = left.as_chunks().0.as_chunks::<LANE_COUNT>();
    let (right, right_rest) = right.as_chunks().0.as_chunks::<LANE_COUNT>();
    for (left, right) in left.iter().zip(right) {
        for lane in 0..LANE_COUNT {
            sums[lane] += map(left[lane], right[lane]);
        }
    }
    let mut sum = reduce_lanes(sums, |a, b| a + b);
    for (&left, &right) in left_rest.iter().zip(right_rest) {
        sum += map(left, right);
    }
    sum
}

#[inline(always)]
pub(super) fn compute_squared_norm(vector: &[u8]) -> f64 {
    sum_terms(vector, vector, |value, _| value * value)
}

/// How sure a scan must be that a row is too far, before it rejects the row by a code.
///
/// The error of an estimate comes from the random rotation, so it is nearly normal for every distribution
/// of rows and queries. Rows with similar vectors share their error, and are then rejected together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Confidence {
    /// For the candidates of a hybrid search, most of which do not reach its result.
    Candidates,
    /// For rows that a search returns.
    Results,
    /// For a result that must equal the exact one.
    Exhaustive,
}

impl Confidence {
    /// Returns the standard errors by which the estimate from a sign code or a head must be too far. The
    /// error exceeds them for one row in 700, in 30,000 and in 10^15.
    pub(super) fn get_sign_deviation_count(self) -> f32 {
        match self {
            Self::Candidates => 3.0,
            Self::Results => 4.0,
            Self::Exhaustive => 8.0,
        }
    }

    /// Returns the factor of the standard error of a fine code, of which a [`super::Shortlist`] allows 4.
    pub(super) fn get_deviation_factor(self) -> f32 {
        if self == Self::Exhaustive { 2.5 } else { 1.0 }
    }
}

/// A query vector.
pub struct QueryVector {
    metric: Metric,
    bytes: Vec<u8>,
    squared_norm: f64,
    rotated_values: OnceLock<Vec<f64>>,
    pub confidence: Confidence,
}

impl QueryVector {
    /// `bytes` are finite little-endian `f32` values, not all zero under the cosine metric.
    pub fn new(metric: Metric, bytes: Vec<u8>) -> Self {
        let (squared_norm, rotated_values) = (compute_squared_norm(&bytes), OnceLock::new());
        Self { metric, bytes, squared_norm, rotated_values, confidence: Confidence::Results }
    }

    /// Returns the norm, or 1 for the zero vector.
    pub(super) fn get_positive_norm(&self) -> f64 {
        if self.squared_norm > 0.0 { self.squared_norm.sqrt() } else { 1.0 }
    }

    /// Returns the rotated vector, which is normalized unless the metric is Euclidean.
    pub(super) fn get_rotated_values(&self) -> &[f64] {
        self.rotated_values.get_or_init(|| {
            let factor =
                if self.metric == Metric::Euclidean { 1.0 } else { 1.0 / self.get_positive_norm() };
            rotate_precisely(decode_values(&self.bytes).map(|value| f64::from(value) * factor))
        })
    }

    /// Returns the dot product with `values`.
    pub(super) fn multiply_values(&self, values: &[f32]) -> f64 {
        decode_values(&self.bytes).zip(values).map(|(q, &x)| f64::from(q) * f64::from(x)).sum()
    }

    /// Returns the sort key of a stored `vector`: its distance, except that a Euclidean distance
    /// is squared. Estimates from codes are in the same unit.
    pub fn compute_key(&self, vector: &[u8]) -> f64 {
        dispatch(
            #[inline(always)]
            || match self.metric {
                Metric::Cosine => {
                    let dot = sum_terms(&self.bytes, vector, |q, x| q * x);
                    let squared_norm = compute_squared_norm(vector);
                    (1.0 - dot / (self.squared_norm * squared_norm).sqrt()).clamp(0.0, 2.0)
                }
                Metric::Dot => 0.0 - sum_terms(&self.bytes, vector, |q, x| q * x),
                Metric::Euclidean => {
                    // Two sums can have the same square root. Their rows tie, so their keys must too.
                    let distance = sum_terms(&self.bytes, vector, |q, x| (q - x) * (q - x)).sqrt();
                    distance * distance
                }
            },
        )
    }

    /// Returns the sort key of each of `vectors` that is present.
    pub fn compute_keys(&self, vectors: &[Option<impl AsRef<[u8]>>]) -> Vec<Option<f64>> {
        let get_vector = |index: usize| Some(vectors.get(index)?.as_ref()?.as_ref());
        let compute_key = |index: usize| {
            prefetch(get_vector(index + 1).unwrap_or_default());
            get_vector(index).map(|vector| self.compute_key(vector))
        };
        (0..vectors.len()).map(compute_key).collect()
    }

    /// Converts a sort key to 1 - cosine, the negated dot product or the Euclidean distance.
    pub fn convert_to_distance(&self, key: f64) -> f64 {
        if self.metric == Metric::Euclidean { key.max(0.0).sqrt() } else { key }
    }
}
