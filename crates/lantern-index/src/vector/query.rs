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

use std::sync::{Mutex, MutexGuard, OnceLock};

use lantern_api::Metric;

use super::coarse_list::get_head_length;
use super::codes::{LEVEL_CENTER, RowCode};
use super::kernels::{MAX_SIGN_LEVEL, SignQuery, multiply_fine_code};
use super::list_order::ListOrder;
use super::simd::{InstructionSet, compute_dot, dispatch, fold_lanes, quantize_symmetrically};
use super::{Candidate, Quantizer, QueryVector, Shortlist};
use crate::prefetch::prefetch;

/// The standard deviation of an estimated dot product, in units of the code's scale times `|w - c|`.
/// For signs it is about `sqrt(1 - 2 / pi)`. For fine codes it includes the query's rounding.
const SIGN_DEVIATION: f32 = 0.61;
const FINE_DEVIATION: f32 = 0.33;
/// A vector is refined if the estimate from its sign code is within this many deviations of the threshold.
const SIGN_CONFIDENCE: f32 = 2.0;
/// The same for the estimate from its head. Each step can lose a row, and this one is the cheapest to pass.
const HEAD_CONFIDENCE: f32 = 2.5;
/// The confidences for the rows of a shortlist that follow its leading rows. A miss among those moves
/// the later rows up by one rank, and only the last few ranks are near enough to the threshold for one.
const TRAILING_SIGN_CONFIDENCE: f32 = 0.8;
const TRAILING_HEAD_CONFIDENCE: f32 = 1.6;
/// A bound also allows this many deviations of the error from the query's rounding. That error dominates
/// only near a centroid, where it exceeds the distances of all near rows. Rows with similar sign codes
/// share it, so one excess would reject all nearest rows at once.
const ROUNDING_CONFIDENCE: f32 = 6.0;
/// The relative error of the `f32` arithmetic in an estimate.
pub(super) const ROUNDING_ERROR: f32 = 1e-6;
/// The absolute error of an estimate for a vector whose squared norm underflows.
const UNDERFLOW_ERROR: f32 = 1e-16;
/// The bounds of a run whose unit is less than this multiple of the shared one could underflow, so they
/// reject nothing.
const MIN_UNIT_RATIO: f64 = 1e-30;
/// The number of codes that are being loaded ahead of the one in use.
pub(super) const PREFETCH_DISTANCE: usize = 8;

/// Returns the factor of `<w - c, r>` in a distance.
pub(super) fn get_dot_weight(metric: Metric) -> f32 {
    if metric == Metric::Dot { 1.0 } else { 2.0 }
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
    deviation_factor: f32,
    list_order: OnceLock<Mutex<ListOrder>>,
}

/// Turns the integer product of [`RunQuery::signs`] and a sign code, or a head, into a lower bound on
/// the distance of a vector of one list.
#[derive(Clone, Copy)]
pub(super) struct BoundFormula {
    constant: f32,
    step: f32,
    /// The allowed error, for a scale of 1.
    slack: f32,
    /// The part of `slack` that only the leading rows of a shortlist get, in the shared unit.
    leading_slack: f32,
    /// These convert a distance in the space of the run to the unit that all parts share.
    factor: f32,
    shift: f32,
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

    /// Returns what the lower confidence of the trailing rows adds to a bound.
    #[inline(always)]
    pub fn compute_leading_slack(&self, scale: f32) -> f32 {
        scale * self.leading_slack
    }
}

/// The thresholds of a [`Shortlist`], in the unit of the bounds.
#[derive(Clone, Copy)]
pub(super) struct BoundLimits {
    pub leading: f32,
    pub trailing: f32,
}

impl BoundLimits {
    /// Returns whether a vector with `bound` may be a leading row, or is likely enough to be a later one.
    #[inline(always)]
    pub fn admits_bound(self, bound: f32, leading_slack: f32) -> bool {
        // A NaN, which follows an overflow, rejects nothing.
        let is_trailing_rejected = bound + leading_slack > self.trailing;
        (bound <= self.leading) | ((bound <= self.trailing) & !is_trailing_rejected)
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
                    list_order: OnceLock::new(),
                    unit_query,
                    sign_step,
                    key_base,
                    key_unit,
                    deviation_factor: query.deviation_factor,
                }
            },
        )
    }

    pub fn get_quantizer(&self) -> &'a Quantizer {
        self.quantizer
    }

    /// Whether the scan must miss no row: see [`QueryVector::deviation_factor`].
    fn is_exhaustive(&self) -> bool {
        self.deviation_factor > 1.0
    }

    pub(super) fn lock_list_order(&self) -> MutexGuard<'_, ListOrder> {
        let order = self.list_order.get_or_init(|| ListOrder::new(self).into());
        order.lock().expect("no holder of the lock panics")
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
        let shift = shift - ROUNDING_ERROR * shift.abs() - f32::MIN_POSITIVE;
        let length = self.centred.len();
        let dot_weight = get_dot_weight(self.quantizer.get_metric());
        let rounding_error = ROUNDING_ERROR * self.deviation_factor;
        let constant = geometry.constant - rounding_error * geometry.constant.abs();
        let sign_confidence = SIGN_CONFIDENCE * self.deviation_factor;
        let steps = [
            (
                get_head_length(length),
                sign_confidence.max(HEAD_CONFIDENCE),
                TRAILING_HEAD_CONFIDENCE,
            ),
            (length, sign_confidence, TRAILING_SIGN_CONFIDENCE),
        ];
        steps.map(|(bit_count, confidence, trailing_confidence)| {
            let compute_slack = |confidence| {
                dot_weight
                    * self.compute_sign_error(geometry.squared_distance, bit_count, confidence)
            };
            let slack = compute_slack(confidence);
            let trailing_slack =
                if self.is_exhaustive() { slack } else { compute_slack(trailing_confidence) };
            BoundFormula {
                constant,
                factor,
                shift,
                step: dot_weight * self.sign_step * length as f32 / bit_count as f32,
                slack,
                leading_slack: (slack - trailing_slack) * factor,
            }
        })
    }

    /// Returns the formula that bounds `|w - c|^2` from the sign code of a centroid `c`.
    pub(super) fn create_centroid_formula(&self) -> BoundFormula {
        let constant = compute_dot(&self.centred, &self.centred);
        let slack = 2.0 * self.compute_sign_error(constant, self.centred.len(), SIGN_CONFIDENCE);
        let step = 2.0 * self.sign_step;
        BoundFormula { constant, step, slack, leading_slack: 0.0, factor: 1.0, shift: 0.0 }
    }

    /// Returns the allowed error, for a scale of 1, of a product that is estimated from the first `bit_count`
    /// signs. Its causes are the code, the sampling of dimensions and the query's rounding.
    fn compute_sign_error(&self, squared_distance: f32, bit_count: usize, confidence: f32) -> f32 {
        let length = self.centred.len() as f32;
        let factor = length / bit_count as f32;
        let rounding_variance = self.sign_step.powi(2) / 12.0 * length * factor;
        let code_variance = (SIGN_DEVIATION * SIGN_DEVIATION + factor - 1.0) * squared_distance;
        let error = confidence * (code_variance + rounding_variance).sqrt();
        let rounding_error = ROUNDING_CONFIDENCE * rounding_variance.sqrt();
        // The comparison keeps a NaN in `error`, which rejects nothing.
        if rounding_error > error { rounding_error } else { error }
    }

    /// Prepares the query for the fine codes of one list. It is taken relative to the centroid before
    /// it is rounded, so that the error shrinks with the distance of the two.
    pub fn prepare_list(&self, geometry: &ListGeometry) -> ListQuery {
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
                ListQuery {
                    step: step * dot_weight,
                    value_sum: values
                        .iter()
                        .fold(0i32, |sum, &value| sum.wrapping_add(value.into())),
                    values,
                    norm: compute_dot(&residual, &residual).sqrt()
                        * dot_weight
                        * self.deviation_factor,
                    rounding_error: ROUNDING_ERROR * self.deviation_factor,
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
    value_sum: i32,
    norm: f32,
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
                        self.estimate_key(instruction_set, &row.code, row.offset);
                    shortlist.offer_candidate(Candidate { ordinal, key, deviation, ..template });
                }
            },
        );
    }

    /// Returns the sort key that a fine `code` gives, and its standard deviation.
    #[inline(always)]
    pub(super) fn estimate_key(
        &self,
        instruction_set: InstructionSet,
        code: &[u8],
        offset: f32,
    ) -> (f64, f64) {
        let (scale, levels) = code.split_first_chunk().unwrap_or((&[0; 4], &[]));
        let dot = multiply_fine_code(instruction_set, levels, &self.values) as f32
            - LEVEL_CENTER * self.value_sum as f32;
        let (scale, offset) = (f32::from_le_bytes(*scale), self.offset_weight * offset);
        let estimate = self.constant + offset - scale * self.step * dot;
        let deviation = FINE_DEVIATION * self.norm * scale
            + self.rounding_error * (self.constant.abs() + offset.abs())
            + UNDERFLOW_ERROR;
        (self.key_base + self.key_unit * f64::from(estimate), self.key_unit * f64::from(deviation))
    }
}
