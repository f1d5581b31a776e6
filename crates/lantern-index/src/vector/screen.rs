//! Rejects the vectors of a distant list by the first 64 or 128 bits of their sign codes.
//!
//! Let `u = w - c` be the query and `r` a residual, both relative to the centroid. The vector is within
//! `radius` of the query only if the angle between `u` and `r` is small:
//!
//! ```text
//! cos(angle) >= (|u|^2 + |r|^2 - radius^2) / (2 * |u| * |r|)
//! ```
//!
//! The range of `|r|` in a list gives one least cosine for all its vectors. Above 1, the list has no near
//! vector. Otherwise the *screen* computes each vector's *mismatch weight*: the sum of `|u_i|` over the
//! dimensions in which `r` has the other sign. At a small angle, only small values change their sign, so
//! that weight is far below that of other vectors, and it varies far less than the estimate from a head.
//!
//! After the random rotation, the pairs `(u_i, r_i)` are nearly normal, with the cosine as their correlation.
//! So the distribution of the weight follows from the angle alone, whatever the rows and the query are, and
//! [`compute_max_weight`] computes its tail. `journal/angle-screen.md` has the measurements.

use std::f64::consts::PI;
use std::sync::OnceLock;

use lantern_api::Metric;

use super::coarse_list::HeadSlice;
use super::kernels::{create_mismatch_tables, find_matching_lanes};
use super::simd::{InstructionSet, dispatch};
use super::{Confidence, ListScan};
use crate::prefetch::{prefetch_stream, prefetch_to_l2};

/// A screen compares 64 bits from this cosine on. Below it, a few percent of the vectors would pass.
const MIN_SHORT_COSINE: f32 = 0.85;
/// It compares 128 bits from this cosine on. Below it, the heads reject more for their bytes.
const MIN_COSINE: f32 = 0.69;
/// A cosine is rounded down to a multiple of the inverse of this number.
const COSINE_STEP_COUNT: usize = 128;
/// A value of `u` is rounded to this many levels for each standard deviation, and to at most `MAX_LEVEL`.
const LEVELS_PER_DEVIATION: f32 = 4.0;
const MAX_LEVEL: usize = 15;
/// The error that the rotation in `f32` may add to a distance, relative to the norms of the vectors.
const DISTANCE_ERROR: f32 = 1e-4;
/// Below this value of `|u|^2`, the squares of the values of `u` may underflow.
const MIN_SQUARED_DISTANCE: f32 = 1e-20;
/// The number of groups that are being loaded ahead of the one in use.
const GROUP_PREFETCH_DISTANCE: usize = 24;

/// The test of the vectors of one list.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Screen {
    /// The slices of each head that are compared. It is 0 if no vector of the list is near.
    pub(super) slice_count: usize,
    /// A vector with a larger mismatch weight is rejected.
    max_weight: u8,
}

/// Returns the mismatch weight of `bit_count` dimensions that a vector at `cosine` exceeds with at most
/// `probability`. The result 255 rejects nothing.
fn compute_max_weight(bit_count: usize, cosine: f64, probability: f64) -> u8 {
    const SAMPLE_COUNT: usize = 64;
    let angle_step = cosine.acos() / SAMPLE_COUNT as f64;
    // The probability that the signs of a dimension differ and that its level is at least `level`. Those
    // pairs fill two wedges of the normal distribution in the plane, whose opening is the angle.
    let compute_tail = |level: usize| -> f64 {
        let value = (level as f64 - 0.5).max(0.0) / f64::from(LEVELS_PER_DEVIATION);
        let sines = (0..SAMPLE_COUNT).map(|index| ((index as f64 + 0.5) * angle_step).sin());
        sines.map(|sine| (-0.5 * (value / sine).powi(2)).exp()).sum::<f64>() * angle_step / PI
    };
    // The distribution of the weight of one dimension, and then of twice as many. A sum saturates at 255.
    let (mut masses, mut tail) = ([0.0; 256], 0.0);
    for level in (0..=MAX_LEVEL).rev() {
        let next_tail = if level == 0 { 1.0 } else { compute_tail(level) };
        (masses[level], tail) = (next_tail - tail, next_tail);
    }
    for _ in 0..bit_count.ilog2() {
        let mut sums = [0.0; 512];
        for (weight, mass) in masses.iter().enumerate() {
            sums[weight..].iter_mut().zip(&masses).for_each(|(sum, other)| *sum += mass * other);
        }
        masses.copy_from_slice(&sums[..256]);
        masses[255] = sums[255..].iter().sum();
    }
    let mut tail = 0.0;
    let exceeds_probability = |mass: &f64| {
        tail += mass;
        tail > probability
    };
    masses.iter().rposition(exceeds_probability).unwrap_or(0) as u8
}

impl Screen {
    /// Returns the screen for the vectors at `min_cosine` or more, or `None` if it would reject too few.
    pub(super) fn for_cosine(min_cosine: f32, confidence: Confidence) -> Option<Self> {
        static SCREENS: [[OnceLock<Screen>; COSINE_STEP_COUNT]; 2] =
            [const { [const { OnceLock::new() }; _] }; _];
        let is_exhaustive = confidence == Confidence::Exhaustive;
        // The longer tail takes a higher cosine to reject as many vectors.
        let (probability, margin) = if is_exhaustive { (1e-15, 0.12) } else { (3e-5, 0.0) };
        // A NaN fails the comparison.
        (min_cosine >= MIN_COSINE + margin).then(|| {
            let index =
                ((min_cosine * COSINE_STEP_COUNT as f32) as usize).min(COSINE_STEP_COUNT - 1);
            *SCREENS[usize::from(is_exhaustive)][index].get_or_init(|| {
                let cosine = index as f32 / COSINE_STEP_COUNT as f32;
                let bit_count = if cosine >= MIN_SHORT_COSINE + margin { 64 } else { 128 };
                let max_weight = compute_max_weight(bit_count, cosine.into(), probability);
                Self { slice_count: bit_count / 64, max_weight }
            })
        })
    }
}

impl ListScan<'_> {
    /// Returns the screen that keeps the vectors with a key up to `threshold`, or `None` if the list is too
    /// near for one. A list that has a screen also has one at every lower `threshold`.
    pub fn create_screen(&self, threshold: f64) -> Option<Screen> {
        let (query, squared_distance) = (self.query, self.geometry.squared_distance);
        // The values of a short vector are less normal, and its head is its whole code.
        if self.codes.get_head_slices()[0].is_empty() || squared_distance < MIN_SQUARED_DISTANCE {
            return None;
        }
        let max_distance = threshold / query.key_unit + f64::from(query.absolute_error);
        let ([min_norm, max_norm], squared_radius) = match query.quantizer.get_metric() {
            // |x - q|^2 = |x|^2 + |q|^2 - 2 <x, q>, where |q| is 1. The codes lack `|r|`.
            Metric::Dot => {
                let max_norm = query.max_norm * query.quantizer.transform.scale;
                let squared_norms = (max_norm * max_norm + 1.0) * f64::from(1.0 + DISTANCE_ERROR);
                ([0.0, f32::INFINITY], squared_norms + 2.0 * max_distance)
            }
            _ => (self.codes.get_norm_range(), max_distance),
        };
        let distance = squared_distance.sqrt();
        let radius = (squared_radius.clamp(0.0, f64::INFINITY) as f32).sqrt()
            * (1.0 + DISTANCE_ERROR)
            + DISTANCE_ERROR * (query.norm + distance);
        let squared_tangent = squared_distance - radius * radius;
        if !(squared_tangent > 0.0 && squared_tangent.is_finite() && self.codes.has_finite_norms())
        {
            return None;
        }
        // The angle may be largest for a residual that touches the ball around the query.
        let norm = squared_tangent.sqrt().max(min_norm).min(max_norm);
        // This equals a cosine above 1. But the margin in `radius` changes a cosine by less than its rounding.
        if (distance - norm).abs() > radius {
            return Some(Screen { slice_count: 0, max_weight: 0 });
        }
        let [squared_tangent, distance, norm] = [squared_tangent, distance, norm].map(f64::from);
        let min_cosine = (squared_tangent + norm * norm) / (2.0 * distance * norm);
        Screen::for_cosine(min_cosine as f32, query.confidence)
    }

    /// Starts loading the first bytes that [`Self::apply_screen`] reads.
    pub fn prefetch_screen(&self, screen: Screen) {
        let list_index = self.geometry.list_index as usize;
        if let Some((centroid, _)) = self.query.quantizer.centroids.find_centroid(list_index) {
            prefetch_to_l2(&centroid[..64 * screen.slice_count]);
        }
        for slices in &self.codes.get_head_slices()[..screen.slice_count] {
            slices.iter().take(GROUP_PREFETCH_DISTANCE).for_each(prefetch_slice);
        }
    }

    /// Calls `visit` with the index of each group that has vectors that pass `screen`, and with a bit for each
    /// of those. `visit` must be `#[inline(always)]`.
    #[inline(always)]
    pub(super) fn apply_screen(&self, screen: Screen, visit: impl FnMut(usize, u32)) {
        let [first, second] = self.codes.get_head_slices();
        match screen.slice_count {
            0 => {}
            1 => self.compare_signs([first], screen.max_weight, visit),
            _ => self.compare_signs([first, second], screen.max_weight, visit),
        }
    }

    #[inline(always)]
    fn compare_signs<const SLICE_COUNT: usize>(
        &self,
        slices: [&[HeadSlice]; SLICE_COUNT],
        max_weight: u8,
        mut visit: impl FnMut(usize, u32),
    ) {
        let instruction_set = InstructionSet::select();
        dispatch(
            #[inline(always)]
            || {
                let mut tables = [[[[0; 16]; 2]; 8]; SLICE_COUNT];
                for (tables, levels) in tables.iter_mut().zip(&self.quantize_query::<SLICE_COUNT>())
                {
                    *tables = create_mismatch_tables(instruction_set, levels);
                }
                for group_index in 0..slices[0].len() {
                    let mut heads = [&slices[0][group_index]; SLICE_COUNT];
                    for (heads, slices) in heads.iter_mut().zip(slices) {
                        *heads = &slices[group_index];
                        if let Some(upcoming) = slices.get(group_index + GROUP_PREFETCH_DISTANCE) {
                            prefetch_slice(upcoming);
                        }
                    }
                    match find_matching_lanes(instruction_set, heads, &tables, max_weight) {
                        0 => {}
                        lanes => visit(group_index, lanes),
                    }
                }
            },
        );
    }

    /// Returns the signed levels of the first values of `u`.
    #[inline(always)]
    fn quantize_query<const SLICE_COUNT: usize>(&self) -> [[i8; 64]; SLICE_COUNT] {
        let (query, geometry, length) = (self.query, &self.geometry, 64 * SLICE_COUNT);
        let (centroid, step) =
            (query.quantizer.centroids.find_centroid(geometry.list_index as usize))
                .unwrap_or((&[0; 128], 0.0));
        let scale =
            LEVELS_PER_DEVIATION * (query.centred.len() as f32 / geometry.squared_distance).sqrt();
        let mut levels = [[0; 64]; SLICE_COUNT];
        let values = query.centred[..length].iter().zip(&centroid[..length]);
        for (level, (value, &center)) in levels.as_flattened_mut().iter_mut().zip(values) {
            let value = (value - step * f32::from(center)) * scale;
            *level = super::simd::round_to_level(value, MAX_LEVEL as f32);
        }
        levels
    }
}

#[inline(always)]
fn prefetch_slice(slice: &HeadSlice) {
    slice.iter().step_by(2).for_each(|register| prefetch_stream(register.as_ptr().cast()));
}
