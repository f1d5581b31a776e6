//! Maps vectors into the space in which a run quantizes them: centred, scaled and rotated.

use std::ops::{Add, MulAssign, Sub};

use lantern_api::Metric;

use super::distance::{compute_squared_norm, decode_values};
use super::simd::{DIMENSION_ALIGNMENT, dispatch};
use crate::codec::{DecodeError, Reader};

const ROUND_COUNT: usize = 3;
const FUSED_STAGE_COUNT: u32 = 3;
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

/// The type in which a vector is rotated.
pub(super) trait Component:
    Copy + From<f32> + Add<Output = Self> + Sub<Output = Self> + MulAssign
{
    /// Writes the result of [`FUSED_STAGE_COUNT`] stages of butterflies to `output`. Returns false if
    /// there is no kernel for that.
    #[inline(always)]
    fn apply_fused_stages(_input: &[Self], _output: &mut [Self]) -> bool {
        false
    }
}

impl Component for f64 {}

impl Component for f32 {
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn apply_fused_stages(input: &[f32], output: &mut [f32]) -> bool {
        use super::simd::InstructionSet;
        // With AVX-512, single stages are as fast.
        let has_avx2 = InstructionSet::select() == InstructionSet::Avx2;
        if has_avx2 {
            // SAFETY: `select` has detected AVX2.
            unsafe { avx2::apply_fused_stages(input, output) };
        }
        has_avx2
    }
}

/// A padded vector with the scratch space that rotating it needs.
pub(super) struct RotationBuffer<T = f32> {
    pub values: Vec<T>,
    scratch: Vec<T>,
}

impl<T: Component> RotationBuffer<T> {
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
            let mut remaining_count = stage_count;
            while remaining_count >= FUSED_STAGE_COUNT
                && T::apply_fused_stages(&self.values, &mut self.scratch)
            {
                std::mem::swap(&mut self.values, &mut self.scratch);
                remaining_count -= FUSED_STAGE_COUNT;
            }
            for _ in 0..remaining_count {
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

/// Three stages of butterflies in registers, with the same operations as one stage at a time. That takes
/// a third of the loads, the stores and the shuffles.
#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    /// Returns the sums and the differences of adjacent values, in each half of the registers.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn combine_pairs(left: __m256, right: __m256) -> [__m256; 2] {
        let even = _mm256_shuffle_ps::<0b10_00_10_00>(left, right);
        let odd = _mm256_shuffle_ps::<0b11_01_11_01>(left, right);
        [_mm256_add_ps(even, odd), _mm256_sub_ps(even, odd)]
    }

    /// Applies two stages to one `half` of each of 8 blocks of 8 values. Lane `i` of each result belongs
    /// to block `i`.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn transform_halves(blocks: &[[f32; 4]; 16], half: usize) -> [__m256; 4] {
        // SAFETY: both types are 32 bytes without invalid values.
        let load = |index: usize| unsafe {
            transmute::<[[f32; 4]; 2], __m256>([
                blocks[2 * index + half],
                blocks[2 * index + 8 + half],
            ])
        };
        let [left, right] = [combine_pairs(load(0), load(1)), combine_pairs(load(2), load(3))];
        let [sums, differences] =
            [combine_pairs(left[0], right[0]), combine_pairs(left[1], right[1])];
        [sums[0], differences[0], sums[1], differences[1]]
    }

    /// Coefficient `j` of the block of 8 values `i` goes to index `i` of the eighth `j` of `output`.
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn apply_fused_stages(input: &[f32], output: &mut [f32]) {
        let groups = input.as_chunks::<4>().0.as_chunks::<16>().0;
        let output = &mut output.as_chunks_mut::<8>().0[..8 * groups.len()];
        for (group_index, blocks) in groups.iter().enumerate() {
            let (low, high) = (transform_halves(blocks, 0), transform_halves(blocks, 1));
            for index in 0..4 {
                let results = [
                    _mm256_add_ps(low[index], high[index]),
                    _mm256_sub_ps(low[index], high[index]),
                ];
                // SAFETY: both types are 64 bytes without invalid values.
                let [sums, differences] =
                    unsafe { transmute::<[__m256; 2], [[f32; 8]; 2]>(results) };
                output[index * groups.len() + group_index] = sums;
                output[(index + 4) * groups.len() + group_index] = differences;
            }
        }
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;
    use crate::dispatch::{InstructionSet, MAX_INSTRUCTION_SET};

    #[test]
    fn fused_stages_give_the_bits_of_single_stages() {
        for length in (DIMENSION_ALIGNMENT..=MAX_DIMENSION_COUNT).step_by(DIMENSION_ALIGNMENT) {
            let [actual, expected] =
                [InstructionSet::Avx2, InstructionSet::Baseline].map(|limit| {
                    MAX_INSTRUCTION_SET.set(Some(limit));
                    let mut buffer = RotationBuffer::new(length);
                    buffer.rotate((1..length).map(|index| (index as f32).tan()));
                    Vec::from_iter(buffer.values.into_iter().map(f32::to_bits))
                });
            assert_eq!(actual, expected, "length {length}");
        }
    }
}
