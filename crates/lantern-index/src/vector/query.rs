//! A query in the space of one run, and the estimates of its distances from that run's codes.
//!
//! With the centred query `w`, a centroid `c` and a residual `r`, a distance in that space is
//!
//! ```text
//! cosine, Euclidean:  |w - c|^2 + |r|^2  - 2 <w - c, r>
//! dot:                -<q, c>   - <C, r> -   <w - c, r>
//! ```
//!
//! where `q` is the unit query and `C` the centroid, both not centred. The first term is the *constant*
//! of a list, the second comes from the stored *offset* of a vector, and codes estimate the third.
//! The error of that estimate is proportional to `|w - c|` and to the code's scale.

use std::sync::OnceLock;

use lantern_api::Metric;

use super::coarse_list::{RecordFields, get_head_length};
use super::codes::{FOUR_BIT_STEP, FineFormat, RowCode};
use super::kernels::{MAX_SIGN_LEVEL, SignQuery, multiply_fine_code};
use super::ranking::rank_lists;
use super::simd::{InstructionSet, compute_dot, dispatch, fold_lanes, quantize_symmetrically};
use super::{Candidate, Confidence, Quantizer, QueryVector, RankedList, Shortlist};
use crate::prefetch::prefetch;

/// The standard deviation of an estimated dot product, in units of the code's scale times `|w - c|`.
/// For signs it is about `sqrt(1 - 2 / pi)`. For fine codes it includes the query's rounding.
const SIGN_DEVIATION: f32 = 0.61;
const FOUR_BIT_DEVIATION: f32 = 0.33;
/// No value is clamped, so each errs uniformly within one step, whose deviation is 0.289.
const FIVE_BIT_DEVIATION: f32 = 0.3;
/// The step of a code in [`FineFormat::FiveBits`] is rarely below this many standard deviations of its values.
const MIN_FIVE_BIT_STEP: f32 = 0.125;
/// A bound allows the worst case of the query's rounding unless the variance of the code's own error is this
/// many times larger. Near a centroid, the residuals of a tight cluster are mostly the centroid's rounding
/// error. Their signs can then follow the query's rounding error, so that its terms do not cancel.
const MIN_CODE_VARIANCE_RATIO: f32 = 4.0;
/// The relative error of the `f32` arithmetic in an estimate.
pub(super) const ROUNDING_ERROR: f32 = 1e-6;
/// The absolute error of an estimate for a vector whose squared norm underflows.
const UNDERFLOW_ERROR: f32 = 1e-16;
/// The bounds of a run whose unit is less than this multiple of the shared one could underflow, so they
/// reject nothing.
const MIN_UNIT_RATIO: f64 = 1e-30;
/// The number of codes that are being loaded ahead of the one in use.
pub(super) const PREFETCH_DISTANCE: usize = 12;

/// Returns the factor of `<w - c, r>` in a distance.
pub(super) fn get_dot_weight(metric: Metric) -> f32 {
    if metric == Metric::Dot { 1.0 } else { 2.0 }
}

/// Returns [`RunQuery::absolute_error`] for vectors of `padded_length` values.
///
/// Rows rank by [`QueryVector::compute_key`], not by their true distances. The rounding error of its `f64` sums,
/// and of the one in `key_base`, grows with the norms and not with the distance. The norms are about 1 in the space
/// of a run, and `ROUNDING_ERROR` covers longer residuals. A Euclidean key sums differences, so its error is relative.
fn compute_absolute_error(metric: Metric, padded_length: usize) -> f32 {
    let term_count = if metric == Metric::Euclidean { 0 } else { padded_length };
    UNDERFLOW_ERROR + term_count as f32 * f64::EPSILON as f32
}

/// A query in the space of one quantizer, for all runs that have it.
pub struct RunQuery<'a> {
    pub(super) quantizer: &'a Quantizer,
    /// The vector `w`.
    pub(super) centred: Vec<f32>,
    /// The value of `|w|`.
    pub(super) norm: f32,
    /// The vector `q`. Empty unless the metric is the dot product.
    pub(super) unit_query: Vec<f32>,
    /// `w` is about `sign_step` times this.
    pub(super) signs: SignQuery,
    sign_step: f32,
    /// A sort key is `key_base + key_unit *` the distance in this space.
    pub(super) key_base: f64,
    pub(super) key_unit: f64,
    /// The error that every bound allows however near a vector is, in units of `key_unit`.
    pub(super) absolute_error: f32,
    pub(super) confidence: Confidence,
    /// An upper bound on the [`super::NormBounds::max_norm`] of the runs that are scanned with this query.
    pub max_norm: f64,
    ranked_lists: OnceLock<Vec<RankedList>>,
    /// By list index.
    list_ranks: OnceLock<Vec<u32>>,
}

/// Turns the integer product of [`RunQuery::signs`] and a sign code, or a head, into a lower bound on
/// the distance of a vector of one list.
#[derive(Clone, Copy)]
pub(super) struct BoundFormula {
    constant: f32,
    step: f32,
    /// The allowed error, for a scale of 1.
    slack: f32,
    /// These convert a distance in the space of the run to the unit that all parts share.
    factor: f32,
    shift: f32,
    /// One standard error for a scale of 1, and twice the other errors, in the shared unit.
    unit_deviation: f32,
    fixed_error: f32,
}

/// The thresholds of a [`Shortlist`], in the unit of the bounds.
#[derive(Clone, Copy)]
pub(super) struct Thresholds {
    pub capacity: f32,
    pub restricted: f32,
}

impl Thresholds {
    /// Returns the greatest bound of a vector that is kept. The rows near a restricted threshold decide the
    /// result, unlike the last candidates, so they are allowed one more standard error, of `deviation`.
    #[inline(always)]
    pub fn get_max_bound(self, deviation: f32) -> f32 {
        let bound = self.restricted + deviation;
        if bound < self.capacity { bound } else { self.capacity }
    }
}

impl BoundFormula {
    #[inline(always)]
    pub fn compute_bound(&self, folded_offset: f32, scale: f32, dot: i32) -> f32 {
        let distance =
            self.constant + folded_offset - scale * (self.step * dot as f32 + self.slack);
        let bound = distance * self.factor + self.shift;
        // A bound that has overflowed to NaN must reject nothing.
        if bound > f32::NEG_INFINITY { bound } else { f32::NEG_INFINITY }
    }

    /// Returns the standard error of the estimate for a vector with `scale`. It may be NaN.
    #[inline(always)]
    pub fn get_deviation(&self, scale: f32) -> f32 {
        self.unit_deviation * scale
    }

    /// Returns the upper bound of the vector with `fields`, which is `deviation_count` standard errors above
    /// its `lower_bound`. It is never NaN.
    pub fn compute_upper_bound(
        &self,
        lower_bound: f32,
        fields: &RecordFields,
        deviation_count: f32,
    ) -> f32 {
        let offsets = fields.folded_offset.abs() + 2.0 * fields.offset.abs();
        let error = self.fixed_error + 8.0 * ROUNDING_ERROR * offsets * self.factor;
        let bound = lower_bound + deviation_count * self.get_deviation(fields.scale) + error;
        if bound.is_finite() { bound } else { f32::INFINITY }
    }
}

/// The position of the query relative to one centroid.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListGeometry {
    pub list_index: u32,
    /// The value of `|w - c|^2`.
    pub(super) squared_distance: f32,
    pub(super) constant: f32,
}

impl ListGeometry {
    pub fn get_squared_distance(&self) -> f32 {
        self.squared_distance
    }
}

impl<'a> RunQuery<'a> {
    /// The metric and the dimension count of `query` must be those of the `quantizer`.
    pub fn new(quantizer: &'a Quantizer, query: &QueryVector) -> Self {
        let (transform, rotated) = (&quantizer.transform, query.get_rotated_values());
        let scale = transform.scale;
        dispatch(
            #[inline(always)]
            || {
                let (mut centred, mut unit_query) = (vec![0.0; rotated.len()], Vec::new());
                let query_scale = if transform.metric == Metric::Dot { 1.0 } else { scale };
                for ((value, query), origin) in
                    centred.iter_mut().zip(rotated).zip(&quantizer.rotated_origin)
                {
                    *value = (query * query_scale - origin * scale) as f32;
                }
                let (key_base, key_unit) = match transform.metric {
                    Metric::Cosine => (0.0, 0.5 / (scale * scale)),
                    Metric::Euclidean => (0.0, 1.0 / (scale * scale)),
                    Metric::Dot => {
                        unit_query.extend(rotated.iter().map(|&value| value as f32));
                        (
                            -query.multiply_values(&transform.origin),
                            query.get_positive_norm() / scale,
                        )
                    }
                };
                let mut levels = vec![0; centred.len()];
                let sign_step = quantize_symmetrically(&centred, MAX_SIGN_LEVEL, &mut levels);
                Self {
                    quantizer,
                    signs: SignQuery::new(&levels, get_head_length(levels.len())),
                    norm: compute_dot(&centred, &centred).sqrt(),
                    centred,
                    ranked_lists: OnceLock::new(),
                    list_ranks: OnceLock::new(),
                    unit_query,
                    sign_step,
                    key_base,
                    key_unit,
                    absolute_error: compute_absolute_error(transform.metric, rotated.len()),
                    confidence: query.confidence,
                    max_norm: f64::INFINITY,
                }
            },
        )
    }

    pub fn get_quantizer(&self) -> &'a Quantizer {
        self.quantizer
    }

    /// Returns all lists, by the ascending distance of their centroids from the query.
    #[inline]
    pub fn get_ranked_lists(&self) -> &[RankedList] {
        self.ranked_lists.get_or_init(|| rank_lists(self))
    }

    /// Returns the index of the list `list_index` in [`Self::get_ranked_lists`].
    pub fn get_list_rank(&self, list_index: u32) -> usize {
        let ranks = self.list_ranks.get_or_init(|| {
            let mut ranks = vec![0; self.quantizer.get_list_count()];
            for (rank, list) in (0..).zip(self.get_ranked_lists()) {
                ranks[list.geometry.list_index as usize] = rank;
            }
            ranks
        });
        ranks[list_index as usize] as usize
    }

    /// Measures the query against the centroid of the list `list_index`.
    pub fn measure_list(&self, list_index: u32) -> ListGeometry {
        dispatch(
            #[inline(always)]
            || {
                let add = |sum, term| sum + term;
                let Some((centroid, step)) =
                    self.quantizer.centroids.find_centroid(list_index as usize)
                else {
                    let squared_distance = compute_dot(&self.centred, &self.centred);
                    let constant = if self.unit_query.is_empty() { squared_distance } else { 0.0 };
                    return ListGeometry { list_index, squared_distance, constant };
                };
                let square_difference =
                    |value: f32, level: i8| (value - step * f32::from(level)).powi(2);
                let squared_distance = fold_lanes(&self.centred, centroid, square_difference, add);
                let multiply = |value: f32, level: i8| value * f32::from(level);
                let constant = match self.unit_query.is_empty() {
                    true => squared_distance,
                    false => -step * fold_lanes(&self.unit_query, centroid, multiply, add),
                };
                ListGeometry { list_index, squared_distance, constant }
            },
        )
    }

    /// Returns the rounding errors that the estimates of a list have even if their constant and offsets are 0: one
    /// for every vector, and one for each unit of `|r| / sqrt(length)`. Under the dot product, the terms of the
    /// `f32` sums `<q, c>` and `<C, r>` can cancel, so their errors follow the values of `c` and of `r`.
    #[inline(always)]
    fn compute_rounding_errors(&self, list_index: u32) -> [f32; 2] {
        if self.unit_query.is_empty() {
            return [self.absolute_error, 0.0];
        }
        let centroid = self.quantizer.centroids.find_centroid(list_index as usize);
        let max_value = centroid.map_or(0.0, |(_, step)| step * f32::from(i8::MAX));
        [self.absolute_error + ROUNDING_ERROR * max_value, ROUNDING_ERROR]
    }

    /// Returns the formulas for the heads and for the whole sign codes of a list. A bound stands for the sort
    /// key `key_base + key_unit * bound`, where `key_unit` must be at least that of this query.
    pub(super) fn create_list_formulas(
        &self,
        geometry: &ListGeometry,
        key_base: f64,
        key_unit: f64,
    ) -> [BoundFormula; 2] {
        let unit_ratio = self.key_unit / key_unit;
        let factor = if unit_ratio >= MIN_UNIT_RATIO { unit_ratio as f32 } else { f32::NAN };
        let shift = ((self.key_base - key_base) / key_unit) as f32;
        let shift_error = ROUNDING_ERROR * shift.abs() + f32::MIN_POSITIVE;
        let length = self.centred.len();
        let dot_weight = get_dot_weight(self.quantizer.get_metric());
        let [list_error, residual_error] = self.compute_rounding_errors(geometry.list_index);
        let error = ROUNDING_ERROR * geometry.constant.abs() + list_error;
        // A residual contains the rounding error of its centroid, which can follow that of the query at any
        // distance. Each is at most half a step in each dimension, so this bounds their product.
        let centroid = self.quantizer.centroids.find_centroid(geometry.list_index as usize);
        let step_product = centroid.map_or(0.0, |(_, step)| step * self.sign_step);
        let error = 4.0 * error + dot_weight * length as f32 * step_product / 4.0;
        [get_head_length(length), length].map(|bit_count| {
            let slack = dot_weight * self.compute_sign_error(geometry.squared_distance, bit_count)
                + 4.0 * residual_error;
            BoundFormula {
                constant: geometry.constant - error,
                factor,
                shift: shift - shift_error,
                step: dot_weight * self.sign_step * length as f32 / bit_count as f32,
                slack,
                unit_deviation: slack / self.confidence.get_sign_deviation_count() * factor,
                fixed_error: 2.0 * (error * factor + shift_error),
            }
        })
    }

    /// Returns the allowed error, for a scale of 1, of a product that is estimated from the first `bit_count`
    /// signs. Its causes are the code, the sampling of dimensions and the query's rounding.
    fn compute_sign_error(&self, squared_distance: f32, bit_count: usize) -> f32 {
        let length = self.centred.len() as f32;
        let factor = length / bit_count as f32;
        let rounding_variance = self.sign_step.powi(2) / 12.0 * length * factor;
        let code_variance = (SIGN_DEVIATION * SIGN_DEVIATION + factor - 1.0) * squared_distance;
        let deviation_count = self.confidence.get_sign_deviation_count();
        match code_variance >= MIN_CODE_VARIANCE_RATIO * rounding_variance {
            true => deviation_count * (code_variance + rounding_variance).sqrt(),
            false => deviation_count * code_variance.sqrt() + length * self.sign_step / 2.0,
        }
    }

    /// Prepares the query for the fine codes of one list. It is taken relative to the centroid before
    /// it is rounded, so that the error shrinks with the distance of the two.
    pub fn prepare_list(&self, geometry: &ListGeometry, format: FineFormat) -> ListQuery {
        let (code_deviation, code_step) = match format {
            FineFormat::FourBits => (FOUR_BIT_DEVIATION, FOUR_BIT_STEP),
            FineFormat::FiveBits => (FIVE_BIT_DEVIATION, MIN_FIVE_BIT_STEP),
        };
        let (centroids, list_index) = (&self.quantizer.centroids, geometry.list_index as usize);
        dispatch(
            #[inline(always)]
            || {
                let (mut residual, mut offset_weight) = (self.centred.clone(), 1.0);
                if self.unit_query.is_empty() {
                    centroids.add_centroid(list_index, -1.0, &mut residual);
                } else {
                    // -<q, r> = -a <C, r> - <q - a C, r>, whose error is least for the projection `a`.
                    offset_weight = -self.subtract_projection(list_index, &mut residual);
                }
                let mut values = vec![0; residual.len()];
                let step = quantize_symmetrically(&residual, i8::MAX, &mut values);
                let dot_weight = get_dot_weight(self.quantizer.get_metric());
                let [list_error, residual_error] =
                    self.compute_rounding_errors(geometry.list_index);
                // The scale of a fine code is about `code_step * |r| / sqrt(length)`.
                let norm = compute_dot(&residual, &residual).sqrt()
                    + residual_error / (code_deviation * code_step);
                let value_sum =
                    values.iter().fold(0i32, |sum, &value| sum.wrapping_add(value.into()));
                ListQuery {
                    step: step * dot_weight,
                    center_dot: format.get_level_center() * value_sum as f32,
                    values,
                    unit_deviation: code_deviation
                        * (norm * dot_weight * self.confidence.get_deviation_factor()),
                    list_error,
                    rounding_error: ROUNDING_ERROR * self.confidence.get_deviation_factor(),
                    constant: geometry.constant,
                    offset_weight,
                    key_base: self.key_base,
                    key_unit: self.key_unit,
                }
            },
        )
    }

    /// For the dot product: writes `q - a * C` to `output` for the `a` that makes it shortest, and returns `a`.
    #[inline(always)]
    pub(super) fn subtract_projection(&self, list_index: usize, output: &mut Vec<f32>) -> f32 {
        self.quantizer.get_uncentred_centroid(list_index, output);
        let projection =
            compute_dot(&self.unit_query, output) / compute_dot(output, output).max(ROUNDING_ERROR);
        for (output, value) in output.iter_mut().zip(&self.unit_query) {
            *output = value - projection * *output;
        }
        projection
    }
}

/// A query quantized for the fine codes of one list. The distance of a vector is `constant +
/// offset_weight * offset - scale * step * <values, code>`.
pub struct ListQuery {
    values: Vec<i8>,
    step: f32,
    /// The product of `values` with the level that stands for zero.
    center_dot: f32,
    /// The standard error for a scale of 1.
    unit_deviation: f32,
    list_error: f32,
    rounding_error: f32,
    constant: f32,
    offset_weight: f32,
    key_base: f64,
    key_unit: f64,
}

impl ListQuery {
    /// Offers rows that are in no run to `shortlist`, given their ordinals and codes.
    pub fn scan_row_codes(
        &self,
        rows: &[(u32, &RowCode)],
        template: Candidate,
        shortlist: &mut Shortlist,
    ) {
        let instruction_set = InstructionSet::select();
        dispatch(
            #[inline(always)]
            || {
                rows.iter().take(PREFETCH_DISTANCE).for_each(|(_, row)| prefetch(&*row.code));
                for (index, &(ordinal, row)) in rows.iter().enumerate() {
                    rows.get(index + PREFETCH_DISTANCE).inspect(|(_, row)| prefetch(&*row.code));
                    let (key, deviation) =
                        self.estimate_key(instruction_set, &row.code, None, row.offset);
                    shortlist.offer_candidate(Candidate { ordinal, key, deviation, ..template });
                }
            },
        );
    }

    /// Returns the sort key that a fine `code` gives, and its standard deviation. See
    /// [`super::CoarseList::get_top_bits`] for `top_bits`.
    #[inline(always)]
    pub(super) fn estimate_key(
        &self,
        instruction_set: InstructionSet,
        code: &[u8],
        top_bits: Option<&[u8]>,
        offset: f32,
    ) -> (f64, f64) {
        let (scale, levels) = code.split_first_chunk().unwrap_or((&[0; 4], &[]));
        let dot = multiply_fine_code(instruction_set, levels, top_bits, &self.values) as f32
            - self.center_dot;
        let (scale, offset) = (f32::from_le_bytes(*scale), self.offset_weight * offset);
        let estimate = self.constant + offset - scale * self.step * dot;
        let deviation = self.unit_deviation * scale
            + self.rounding_error * (self.constant.abs() + offset.abs())
            + self.list_error;
        (self.key_base + self.key_unit * f64::from(estimate), self.key_unit * f64::from(deviation))
    }
}
