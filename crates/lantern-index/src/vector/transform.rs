//! Maps vectors into the space in which a run quantizes them: centred, scaled and rotated.

use std::ops::{Add, MulAssign, Sub};

use lantern_api::Metric;

use super::distance::{compute_squared_norm, decode_values};
use super::simd::{DIMENSION_ALIGNMENT, dispatch};
use crate::codec::{DecodeError, Reader};

const ROUND_COUNT: usize = 3;
const MAX_DIMENSION_COUNT: usize = lantern_api::limits::MAX_DIMENSION_COUNT;

/// Pseudo-random signs, which are part of the storage format. Each round uses another window.
static SIGNS: [f32; MAX_DIMENSION_COUNT + ROUND_COUNT * DIMENSION_ALIGNMENT] = {
    let mut signs = [1.0; _];
    let (mut index, mut state) = (0, 1u64);
    while index < signs.len() {
        state =
            state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        signs[index] = if state >> 63 == 0 { 1.0 } else { -1.0 };
        index += 1;
    }
    signs
};

/// A padded vector with the scratch space that rotating it needs.
pub(super) struct RotationBuffer<T = f32> {
    pub values: Vec<T>,
    scratch: Vec<T>,
}

impl<T: Copy + From<f32> + Add<Output = T> + Sub<Output = T> + MulAssign> RotationBuffer<T> {
    pub fn new(padded_length: usize) -> Self {
        let values = vec![T::from(0.0); padded_length];
        Self { scratch: values.clone(), values }
    }

    /// Replaces the values with `input`, padded and pseudo-randomly rotated. After that every
    /// coordinate is nearly normal, which the quantizers and their error estimates rely on.
    ///
    /// Each round flips signs and applies the butterflies of a Hadamard transform in their
    /// constant-geometry form, which is orthogonal for any even length.
    #[inline(always)]
    pub fn rotate(&mut self, input: impl Iterator<Item = T>) {
        self.values.fill(T::from(0.0));
        for (value, input) in self.values.iter_mut().zip(input) {
            *value = input;
        }
        let length = self.values.len();
        let stage_count = length.next_power_of_two().ilog2();
        let normalization = 1.0 / ((1u32 << stage_count) as f32).sqrt();
        for round in 0..ROUND_COUNT {
            for (value, sign) in self.values.iter_mut().zip(&SIGNS[round * DIMENSION_ALIGNMENT..]) {
                *value *= T::from(sign * normalization);
            }
            for _ in 0..stage_count {
                let (sums, differences) = self.scratch.split_at_mut(length / 2);
                let outputs = sums.iter_mut().zip(differences);
                for ((sum, difference), &[even, odd]) in outputs.zip(self.values.as_chunks().0) {
                    (*sum, *difference) = (even + odd, even - odd);
                }
                std::mem::swap(&mut self.values, &mut self.scratch);
            }
        }
    }
}

/// Pads and rotates `values` in `f64`. The rotation is linear, so a query is rotated once, and each run
/// subtracts its rotated origin. In `f32`, that difference would lose the small values of distant data.
pub(super) fn rotate_precisely(values: impl ExactSizeIterator<Item = f64>) -> Vec<f64> {
    let mut buffer = RotationBuffer::new(values.len().next_multiple_of(DIMENSION_ALIGNMENT));
    dispatch(
        #[inline(always)]
        || buffer.rotate(values),
    );
    buffer.values
}

/// Returns the factor that makes `vector` a unit vector under the cosine metric, and 1 otherwise.
#[inline(always)]
pub(super) fn get_normalization(metric: Metric, vector: &[u8]) -> f64 {
    if metric == Metric::Cosine { 1.0 / compute_squared_norm(vector).sqrt() } else { 1.0 }
}

/// Maps `x` to `rotate((x - origin) * scale)`, after normalizing it under the cosine metric.
/// Centring shrinks the quantization error, and scaling keeps `f32` arithmetic in range.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Transform {
    pub metric: Metric,
    pub origin: Vec<f32>,
    pub scale: f64,
}

impl Transform {
    /// Fits the transform to a `sample` of stored vectors.
    #[inline(always)]
    pub fn fit(metric: Metric, dimension_count: usize, sample: &[&[u8]]) -> Self {
        let mut transform = Self { metric, origin: Vec::new(), scale: 1.0 };
        let (mut mean, mut mean_square) = (vec![0.0; dimension_count], 0.0);
        let weight = 1.0 / sample.len().max(1) as f64;
        for vector in sample {
            let factor = get_normalization(metric, vector);
            for (mean, value) in mean.iter_mut().zip(decode_values(vector)) {
                *mean += f64::from(value) * (factor * weight);
            }
            mean_square += compute_squared_norm(vector) * factor * factor * weight;
        }
        transform.origin = mean.iter().map(|&mean| mean as f32).collect();
        if mean_square > 0.0 {
            transform.scale = 1.0 / mean_square.sqrt();
        }
        transform
    }

    pub fn get_padded_length(&self) -> usize {
        self.origin.len().next_multiple_of(DIMENSION_ALIGNMENT)
    }

    #[inline(always)]
    pub fn apply(&self, vector: &[u8], output: &mut RotationBuffer) {
        let (factor, scale) = (get_normalization(self.metric, vector), self.scale);
        output.rotate(decode_values(vector).zip(&self.origin).map(|(value, &origin)| {
            ((f64::from(value) * factor - f64::from(origin)) * scale) as f32
        }));
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(match self.metric {
            Metric::Cosine => 0,
            Metric::Dot => 1,
            Metric::Euclidean => 2,
        });
        output.extend((self.origin.len() as u16).to_le_bytes());
        output.extend(self.scale.to_le_bytes());
        output.extend(self.origin.iter().flat_map(|value| value.to_le_bytes()));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let metrics = [Metric::Cosine, Metric::Dot, Metric::Euclidean];
        let &metric =
            metrics.get(usize::from(reader.read_u8()?)).ok_or(DecodeError("unknown metric"))?;
        let dimension_count = usize::from(u16::from_le_bytes(reader.read_array()?));
        if !(1..=MAX_DIMENSION_COUNT).contains(&dimension_count) {
            return Err(DecodeError("vector dimension count is out of range"));
        }
        let scale = f64::from_le_bytes(reader.read_array()?);
        let origin = decode_values(reader.read_slice(dimension_count * 4)?).collect();
        Ok(Self { metric, origin, scale })
    }
}
