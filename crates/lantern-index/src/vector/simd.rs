//! The arithmetic that all vector code shares.

use fixedbitset::FixedBitSet;

pub(super) use crate::dispatch::{InstructionSet, dispatch};

/// Rotated vectors are padded to a multiple of this many dimensions.
pub(super) const DIMENSION_ALIGNMENT: usize = 64;

/// Adding 2^23 leaves the rounded integer in the low mantissa bits. Unlike a cast, this vectorizes.
const ROUNDING_OFFSET: f32 = 8_388_608.0;

/// Counts the rows in both sets, with the population count instruction that the baseline lacks.
pub fn count_common_rows(left: &FixedBitSet, right: &FixedBitSet) -> usize {
    let words = left.as_slice().iter().zip(right.as_slice());
    dispatch(
        #[inline(always)]
        || words.map(|(left, right)| (left & right).count_ones() as usize).sum(),
    )
}

/// Combines `values` pairwise, halving their number until one is left.
#[inline(always)]
pub(super) fn reduce_lanes<T: Copy, const N: usize>(
    mut values: [T; N],
    combine: impl Fn(T, T) -> T,
) -> T {
    let mut width = N / 2;
    while width > 0 {
        for lane in 0..width {
            values[lane] = combine(values[lane], values[lane + width]);
        }
        width /= 2;
    }
    values[0]
}

/// Folds two padded vectors in independent lanes, starting from zero, and combines the lanes.
#[inline(always)]
pub(super) fn fold_lanes<T: Copy>(
    left: &[f32],
    right: &[T],
    map: impl Fn(f32, T) -> f32,
    combine: impl Fn(f32, f32) -> f32,
) -> f32 {
    let mut lanes = [0.0; 32];
    for (left, right) in left.as_chunks::<32>().0.iter().zip(right.as_chunks::<32>().0) {
        for lane in 0..32 {
            lanes[lane] = combine(lanes[lane], map(left[lane], right[lane]));
        }
    }
    reduce_lanes(lanes, combine)
}

#[inline(always)]
pub(super) fn compute_dot(left: &[f32], right: &[f32]) -> f32 {
    fold_lanes(left, right, |left, right| left * right, |sum, term| sum + term)
}

#[inline(always)]
pub(super) fn find_max_magnitude(values: &[f32]) -> f32 {
    fold_lanes(
        values,
        values,
        |value, _| value.abs(),
        |max, value| if value > max { value } else { max },
    )
}

/// Writes `value * scale + center`, rounded and clamped to `0..=max`, for each of `values`.
#[inline(always)]
pub(super) fn quantize(values: &[f32], scale: f32, center: f32, max: f32, output: &mut [u8]) {
    for (output, value) in output.iter_mut().zip(values) {
        let level = value * scale + center;
        let level = if level > 0.0 { level } else { 0.0 };
        let level = if level < max { level } else { max };
        *output = (level + ROUNDING_OFFSET).to_bits() as u8;
    }
}

/// A byte `b` of a vector that [`quantize_to_bytes`] wrote stands for `(b - BYTE_BIAS) * step`.
pub(super) const BYTE_BIAS: i32 = 128;

/// Quantizes a padded vector to 8 bits and returns the step.
#[inline(always)]
pub(super) fn quantize_to_bytes(values: &[f32], output: &mut [u8]) -> f32 {
    let step = find_max_magnitude(values) / 127.0;
    quantize(values, 1.0 / step, BYTE_BIAS as f32, 255.0, output);
    step
}

/// Rounds a padded vector to integers within `max_level` of zero, and returns the step.
#[inline(always)]
pub(super) fn quantize_symmetrically(values: &[f32], max_level: i8, output: &mut [i8]) -> f32 {
    let max_level = f32::from(max_level);
    let step = find_max_magnitude(values) / max_level;
    let scale = 1.0 / step;
    for (output, value) in output.iter_mut().zip(values) {
        *output = round_to_level(value * scale, max_level);
    }
    step
}

/// Rounds `value` to an integer within `max_level` of zero.
#[inline(always)]
pub(super) fn round_to_level(value: f32, max_level: f32) -> i8 {
    let level = if value > -max_level { value } else { -max_level };
    let level = if level < max_level { level } else { max_level };
    (level + 1.5 * ROUNDING_OFFSET).to_bits() as i8
}

/// Gathers bit `plane` of each of 32 bytes into a word.
#[inline(always)]
pub(super) fn extract_bit_plane(bytes: &[u8; 32], plane: usize) -> u32 {
    let mut word = 0;
    for (index, &chunk) in bytes.as_chunks::<8>().0.iter().enumerate() {
        let bits = (u64::from_le_bytes(chunk) >> plane) & 0x0101_0101_0101_0101;
        word |= ((bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u32) << (8 * index);
    }
    word
}

/// Returns the dot product of each of `vectors` with each of `centroids`, all of one padded
/// length, less `bias_terms`, which are what [`BYTE_BIAS`] adds for each centroid. A tile of both
/// keeps the multipliers busy instead of the load ports.
#[inline(always)]
pub(super) fn multiply_tile<const N: usize>(
    instruction_set: InstructionSet,
    vectors: [&[u8]; N],
    centroids: [&[i8]; 4],
    bias_terms: [i32; 4],
) -> [[i32; 4]; N] {
    let mut dots = [[0i32; 4]; N];
    match instruction_set {
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx2 => {
            // SAFETY: callers get `instruction_set` from `select`, which has detected AVX2.
            unsafe {
                use super::kernels::avx2::multiply_tile;
                for (dots, &vectors) in
                    dots.as_chunks_mut::<2>().0.iter_mut().zip(vectors.as_chunks().0)
                {
                    *dots = multiply_tile(vectors, centroids);
                }
                if N % 2 == 1 {
                    [dots[N - 1]] = multiply_tile([vectors[N - 1]], centroids);
                }
            }
            return dots;
        }
        // SAFETY: callers get `instruction_set` from `select`, which has detected these features.
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx512 => dots = unsafe { multiply_tile_avx512(vectors, centroids) },
        _ => {
            for (dots, vector) in dots.iter_mut().zip(vectors) {
                for (dot, centroid) in dots.iter_mut().zip(centroids) {
                    for (&left, &right) in vector.iter().zip(centroid) {
                        *dot = dot.wrapping_add(i32::from(left).wrapping_mul(right.into()));
                    }
                }
            }
        }
    }
    for dots in &mut dots {
        for (dot, bias_term) in dots.iter_mut().zip(bias_terms) {
            *dot = dot.wrapping_sub(bias_term);
        }
    }
    dots
}

/// The compiler does not emit the 8-bit dot product instruction by itself.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512vnni")]
#[inline]
fn multiply_tile_avx512<const N: usize>(
    vectors: [&[u8]; N],
    centroids: [&[i8]; 4],
) -> [[i32; 4]; N] {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    let mut sums = [[_mm512_setzero_si512(); 4]; N];
    // Slices of one known length need no bounds checks in the loop.
    let count = centroids[0].len() / 64;
    let vectors = vectors.map(|vector| &vector.as_chunks().0[..count]);
    let centroids = centroids.map(|centroid| &centroid.as_chunks().0[..count]);
    for index in 0..count {
        for (sums, vector) in sums.iter_mut().zip(vectors) {
            for (sum, centroid) in sums.iter_mut().zip(centroids) {
                let (left, right) = (vector[index], centroid[index]);
                // SAFETY: all three types are 64 bytes without invalid values.
                let (left, right) = unsafe {
                    (transmute::<[u8; 64], __m512i>(left), transmute::<[i8; 64], __m512i>(right))
                };
                *sum = _mm512_dpbusd_epi32(*sum, left, right);
            }
        }
    }
    let mut dots = [[0; 4]; N];
    for (dots, [a, b, c, d]) in dots.iter_mut().zip(sums) {
        let ab = _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        let cd = _mm512_add_epi32(_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
        let all = _mm512_add_epi32(_mm512_unpacklo_epi64(ab, cd), _mm512_unpackhi_epi64(ab, cd));
        let half =
            _mm256_add_epi32(_mm512_castsi512_si256(all), _mm512_extracti64x4_epi64::<1>(all));
        let total =
            _mm_add_epi32(_mm256_castsi256_si128(half), _mm256_extracti128_si256::<1>(half));
        // SAFETY: both types are 16 bytes without invalid values.
        *dots = unsafe { transmute::<__m128i, [i32; 4]>(total) };
    }
    dots
}
