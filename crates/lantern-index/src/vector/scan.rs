//! Estimates distances from codes: sign bits reject most vectors, and 4-bit codes rank the rest.

use lantern_api::Metric;

use super::codes::{GROUP_SIZE, LEVEL_CENTER, Lanes, RowCode};
use super::distance::decode_values;
use super::simd::{
    BYTE_BIAS, compute_dot, dispatch, extract_bit_plane, find_max_magnitude, quantize,
    quantize_to_bytes,
};
use super::transform::RotationBuffer;
use super::{Candidate, Quantizer, QueryVector, Shortlist};
use crate::prefetch::{prefetch, prefetch_line};

/// The standard deviation of an estimated dot product, in units of the code's scale times the
/// norm of the query. For signs it is about `sqrt(1 - 2 / pi)`; both include the query's rounding.
const COARSE_DEVIATION: f32 = 0.62;
const FINE_DEVIATION: f32 = 0.33;
/// A vector is refined if its coarse estimate is within this many deviations of the threshold.
const COARSE_CONFIDENCE: f32 = 2.0;
/// The relative error of the `f32` arithmetic in an estimate.
const ROUNDING_ERROR: f32 = 1e-6;
/// The absolute error of an estimate for a vector whose squared norm underflows.
const UNDERFLOW_ERROR: f32 = 1e-16;
/// The number of fine codes that are being loaded ahead of the one in use.
pub(super) const PREFETCH_DISTANCE: usize = 8;

/// A query in the space of one run.
pub struct RunQuery<'a> {
    pub(super) quantizer: &'a Quantizer,
    pub(super) rotated: Vec<f32>,
    /// A sort key is `key_base + key_unit *` the distance in this space.
    key_base: f64,
    pub(super) key_unit: f64,
    deviation_factor: f32,
}

impl<'a> RunQuery<'a> {
    /// The metric and the dimension count of `query` must be those of the `quantizer`.
    pub fn new(quantizer: &'a Quantizer, query: &QueryVector) -> Self {
        let transform = &quantizer.transform;
        let mut buffer = RotationBuffer::new(transform.get_padded_length());
        let (key_base, key_unit) = dispatch(
            #[inline(always)]
            || {
                if transform.metric != Metric::Dot {
                    transform.apply(&query.bytes, &mut buffer);
                    let unit = if transform.metric == Metric::Cosine { 0.5 } else { 1.0 };
                    return (0.0, unit / (transform.scale * transform.scale));
                }
                let norm = if query.squared_norm > 0.0 { query.squared_norm.sqrt() } else { 1.0 };
                let values = || decode_values(&query.bytes).map(f64::from);
                buffer.rotate(values().map(|value| (value / norm) as f32));
                let products = values().zip(&transform.origin).map(|(q, &x)| q * f64::from(x));
                (-products.sum::<f64>(), norm / transform.scale)
            },
        );
        Self {
            quantizer,
            rotated: buffer.values,
            key_base,
            key_unit,
            deviation_factor: query.deviation_factor,
        }
    }

    /// Prepares the scan of one list. The query is taken relative to the list's centroid, because
    /// the error of an estimate is proportional to the norm of the quantized query.
    pub fn prepare_list(&self, list_index: u32) -> ListQuery {
        dispatch(
            #[inline(always)]
            || {
                let mut residual = self.rotated.clone();
                if self.quantizer.get_metric() != Metric::Dot {
                    // |q - c - r|^2 = |q - c|^2 + |r|^2 - 2 <q - c, r>
                    self.quantizer.centroids.add_centroid(list_index as usize, -1.0, &mut residual);
                    return self.quantize_query(
                        &residual,
                        compute_dot(&residual, &residual),
                        1.0,
                        2.0,
                    );
                }
                // -<q, c + r> = -<q, c> - a <C, r> - <q - a C, r>, for the uncentred centroid C.
                let mut centroid = vec![0.0; residual.len()];
                self.quantizer.centroids.add_centroid(list_index as usize, 1.0, &mut centroid);
                let constant = -compute_dot(&residual, &centroid);
                self.quantizer.get_uncentred_centroid(list_index as usize, &mut centroid);
                let projection = compute_dot(&residual, &centroid)
                    / compute_dot(&centroid, &centroid).max(ROUNDING_ERROR);
                for (residual, centroid) in residual.iter_mut().zip(&centroid) {
                    *residual -= projection * centroid;
                }
                self.quantize_query(&residual, constant, -projection, 1.0)
            },
        )
    }

    #[inline(always)]
    pub(super) fn quantize_query(
        &self,
        query: &[f32],
        constant: f32,
        offset_weight: f32,
        dot_weight: f32,
    ) -> ListQuery {
        let mut levels = vec![0; query.len()];
        let coarse_step = find_max_magnitude(query) / LEVEL_CENTER;
        quantize(query, 1.0 / coarse_step, LEVEL_CENTER, 15.0, &mut levels);
        let mut planes = vec![[0; 4]; query.len() / 32];
        for (words, levels) in planes.iter_mut().zip(levels.as_chunks().0) {
            for (plane, word) in words.iter_mut().enumerate() {
                *word = extract_bit_plane(levels, plane);
            }
        }
        let fine_step = quantize_to_bytes(query, &mut levels);
        let (mut fine_values, mut fine_sum) = (vec![0; query.len()], 0i32);
        for (value, &level) in fine_values.iter_mut().zip(&levels) {
            *value = i16::from(level).wrapping_sub(BYTE_BIAS as i16);
            fine_sum = fine_sum.wrapping_add((*value).into());
        }
        ListQuery {
            planes,
            coarse_step: coarse_step * dot_weight,
            fine_values,
            fine_step: fine_step * dot_weight,
            fine_sum,
            norm: compute_dot(query, query).sqrt() * dot_weight * self.deviation_factor,
            rounding_error: ROUNDING_ERROR * self.deviation_factor,
            constant,
            offset_weight,
            key_base: self.key_base,
            key_unit: self.key_unit,
        }
    }
}

/// A query quantized for one list. The distance of a vector is `constant + offset_weight * offset
/// - scale * <query, code>`.
pub struct ListQuery {
    /// For each word of a sign code, the four bit planes of the query in 4 bits.
    planes: Vec<[u32; 4]>,
    coarse_step: f32,
    /// The query in 8 bits.
    fine_values: Vec<i16>,
    fine_step: f32,
    fine_sum: i32,
    norm: f32,
    rounding_error: f32,
    constant: f32,
    offset_weight: f32,
    key_base: f64,
    key_unit: f64,
}

impl ListQuery {
    pub(super) fn convert_threshold(&self, shortlist: &Shortlist) -> f32 {
        (((shortlist.get_threshold() - self.key_base) / self.key_unit) as f32).next_up()
    }

    #[inline(always)]
    pub(super) fn get_fine_code_bytes(&self) -> usize {
        4 + self.fine_values.len() / 2
    }

    /// Prefetches `upcoming` one line in each step, since a burst would stall the arithmetic.
    #[inline(always)]
    pub(super) fn compute_lower_bounds(
        &self,
        group: &[Lanes],
        upcoming: &[Lanes],
    ) -> [f32; GROUP_SIZE] {
        let mut distances = [0u32; GROUP_SIZE];
        upcoming[..2].iter().for_each(prefetch_line);
        for ((words, planes), upcoming) in group[2..].iter().zip(&self.planes).zip(&upcoming[2..]) {
            prefetch_line(upcoming);
            for lane in 0..GROUP_SIZE {
                let word = u32::from_le_bytes(words[lane]);
                let count = |plane: usize| (word ^ planes[plane]).count_ones() << plane;
                let sum =
                    count(0).wrapping_add(count(1)).wrapping_add(count(2).wrapping_add(count(3)));
                distances[lane] = distances[lane].wrapping_add(sum);
            }
        }
        // With bit planes as signs, the dot product is linear in the weighted Hamming distance.
        let max_dot = self.coarse_step * LEVEL_CENTER * (self.planes.len() * 32) as f32
            + COARSE_CONFIDENCE * COARSE_DEVIATION * self.norm;
        let constant = self.constant - self.rounding_error * self.constant.abs();
        let mut bounds = [0.0; GROUP_SIZE];
        for lane in 0..GROUP_SIZE {
            let (offset, scale) =
                (f32::from_le_bytes(group[0][lane]), f32::from_le_bytes(group[1][lane]));
            let dot = max_dot - self.coarse_step * distances[lane] as i32 as f32;
            let offset = self.offset_weight * offset;
            bounds[lane] = constant + (offset - self.rounding_error * offset.abs()) - scale * dot;
        }
        bounds
    }

    /// Offers rows that are in no run to `shortlist`, given their ordinals and codes.
    pub fn scan_row_codes(
        &self,
        rows: &[(u32, &RowCode)],
        template: Candidate,
        shortlist: &mut Shortlist,
    ) {
        dispatch(
            #[inline(always)]
            || {
                rows.iter().take(PREFETCH_DISTANCE).for_each(|(_, row)| prefetch(&*row.code));
                for (index, &(ordinal, row)) in rows.iter().enumerate() {
                    rows.get(index + PREFETCH_DISTANCE).inspect(|(_, row)| prefetch(&*row.code));
                    let template = Candidate { ordinal, ..template };
                    shortlist.offer_candidate(self.estimate_key(&row.code, row.offset, template));
                }
            },
        );
    }

    /// Returns `template` with the key and the deviation that a fine `code` gives.
    #[inline(always)]
    pub(super) fn estimate_key(&self, code: &[u8], offset: f32, template: Candidate) -> Candidate {
        let (scale, levels) = code.split_first_chunk().unwrap_or((&[0; 4], &[]));
        let (low_values, high_values) = self.fine_values.split_at(self.fine_values.len() / 2);
        let (mut low_dot, mut high_dot) = (0i32, 0i32);
        for ((&level, &low), &high) in levels.iter().zip(low_values).zip(high_values) {
            low_dot = low_dot.wrapping_add(i32::from(level & 15).wrapping_mul(low.into()));
            high_dot = high_dot.wrapping_add(i32::from(level >> 4).wrapping_mul(high.into()));
        }
        let dot = (low_dot + high_dot) as f32 - LEVEL_CENTER * self.fine_sum as f32;
        let (scale, offset) = (f32::from_le_bytes(*scale), self.offset_weight * offset);
        let estimate = self.constant + offset - scale * self.fine_step * dot;
        let deviation = FINE_DEVIATION * self.norm * scale
            + self.rounding_error * (self.constant.abs() + offset.abs())
            + UNDERFLOW_ERROR;
        let key = self.key_base + self.key_unit * f64::from(estimate);
        Candidate { key, deviation: self.key_unit * f64::from(deviation), ..template }
    }
}
