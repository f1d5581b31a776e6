//! The factors of `boost`, and the ranges of values in which they are large enough.
//!
//! A decay is at most 1, and a logarithm is at least 1. A negative score is divided by the factors,
//! so that a larger factor always gives a better score. Factors change neither a sign nor 0, so a score of 0
//! counts as [`ZERO_SCORE`], and the rows at [`MAX_HALF_LIFE_COUNT`] get a range of scores of their own.

use lantern_api::{ApiError, Boost, Comparison, Condition, Filter, abbreviate_text};
use lantern_index::attribute::{
    collect_path_values, format_timestamp_seconds, parse_timestamp_seconds,
};
use lantern_run::Row;
use serde_json::Value;

use crate::coordinator::Coordinator;
use crate::part_searcher::{ResolvedFilter, RowCondition, RowSelection};
use crate::projection::parse_path_fields;

/// A row that is this far from the origins, or has no value, follows all other rows.
const MAX_HALF_LIFE_COUNT: f64 = 960.0;
/// It is nearer to 0 than any other distance of `f32` vectors, and no product of logarithms makes it underflow.
const ZERO_SCORE: f64 = -1e-200;
/// The least boosted score of a row within [`MAX_HALF_LIFE_COUNT`].
const MIN_SCORE: f64 = -1e304;
/// Every result of [`compress_score`] is between 1 and this.
const MAX_COMPRESSED_SCORE: f64 = 4400.0;
/// Boosted scores below 2 to this power are scaled by their logarithm, so that none underflows.
const MIN_SCORE_EXPONENT: f64 = -1000.0;
/// Upper bounds of ln(1 + value) that the index is asked about. The first holds for every `f64`.
const LOGARITHM_BOUNDS: [f64; 7] = [710.0, 24.0, 16.0, 12.0, 8.0, 4.0, 2.0];
/// The relative margin that covers rounding in a bound.
const MARGIN: f64 = 1e-9;

/// The factor 2^(-|value - origin| / half_life).
struct Decay<'a> {
    path: &'a str,
    origin: f64,
    half_life: f64,
}

/// The factor 1 + weight × ln(1 + value).
struct Logarithm<'a> {
    path: &'a str,
    weight: f64,
    /// No searched row has a larger factor.
    max_factor: f64,
}

pub(super) struct Factors<'a> {
    decays: Vec<Decay<'a>>,
    logarithms: Vec<Logarithm<'a>>,
    /// Whether the scores are negated distances, which can have any sign. All other scores are positive.
    ranks_by_distance: bool,
}

/// Returns a number, or the Unix time in seconds of a timestamp.
fn convert_to_number(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| parse_timestamp_seconds(value.as_str()?))
}

fn create_comparison(path: &str, comparison: Comparison, bound: impl Into<Value>) -> Filter {
    Filter::Field { path: path.to_owned(), condition: Condition::Compare(comparison, bound.into()) }
}

fn apply_factor(score: f64, factor: f64) -> f64 {
    if score < 0.0 { score / factor } else { score * factor }
}

/// Maps all finite scores to a short range of positive numbers, in the same order.
fn compress_score(score: f64) -> f64 {
    let magnitude = score.abs().log2().max(-1075.0) + 1075.0;
    MAX_COMPRESSED_SCORE / 2.0 + magnitude.copysign(score)
}

impl<'a> Factors<'a> {
    pub fn new(boosts: &'a [Boost], ranks_by_distance: bool) -> Result<Self, ApiError> {
        let (mut decays, mut logarithms) = (Vec::new(), Vec::new());
        for Boost { field: path, origin, half_life, weight, .. } in boosts {
            if let Some(half_life) = *half_life {
                let origin = convert_to_number(origin).ok_or_else(|| {
                    let origin = abbreviate_text(&origin.to_string());
                    ApiError::invalid_request(format!(
                        "boost.origin is {origin}, not a number or a timestamp"
                    ))
                })?;
                decays.push(Decay { path, origin, half_life });
            } else if *weight != Some(0.0) {
                let weight = weight.unwrap_or(1.0);
                let max_factor = 1.0 + weight * LOGARITHM_BOUNDS[0];
                logarithms.push(Logarithm { path, weight, max_factor });
            }
        }
        Ok(Self { decays, logarithms, ranks_by_distance })
    }

    /// Lowers the upper bound of each logarithm to one that holds for the rows in `allowed`. Only
    /// the ranges of other factors depend on it, so a single boost skips this.
    pub async fn find_upper_bounds(
        &mut self,
        coordinator: &Coordinator<'_>,
        allowed: &RowSelection<'_>,
    ) -> Result<(), ApiError> {
        if self.decays.len() + self.logarithms.len() < 2 {
            return Ok(());
        }
        for logarithm in &mut self.logarithms {
            for bound in &LOGARITHM_BOUNDS[1..] {
                let min_value = bound.exp_m1() * (1.0 - MARGIN);
                let filter = &create_comparison(logarithm.path, Comparison::Greater, min_value);
                let condition =
                    RowCondition::Filter(ResolvedFilter { filter, reachable_rows: &[] });
                let mut larger_rows = allowed.clone();
                larger_rows.conditions.push(coordinator.identify_condition(condition));
                if coordinator.count_rows(&larger_rows).await? > 0 {
                    break;
                }
                logarithm.max_factor = 1.0 + logarithm.weight * bound;
            }
        }
        Ok(())
    }

    /// Returns the boosted `score` of `row`. Of an array, the value with the largest factor counts.
    pub fn compute_score(&self, score: f64, row: &Row) -> Result<f64, ApiError> {
        let mut score = if score == 0.0 && self.ranks_by_distance { ZERO_SCORE } else { score };
        for Logarithm { path, weight, .. } in &self.logarithms {
            let fields = parse_path_fields(row, path)?;
            let values = collect_path_values(&fields, path).into_iter().filter_map(Value::as_f64);
            score = apply_factor(score, 1.0 + weight * values.fold(0.0, f64::max).ln_1p());
        }
        let mut half_life_count = 0.0;
        for Decay { path, origin, half_life } in &self.decays {
            let fields = parse_path_fields(row, path)?;
            half_life_count += (collect_path_values(&fields, path).into_iter())
                .filter_map(|value| Some((convert_to_number(value)? - origin).abs() / half_life))
                .fold(MAX_HALF_LIFE_COUNT, f64::min);
        }
        if half_life_count >= MAX_HALF_LIFE_COUNT {
            let fraction = compress_score(score) / MAX_COMPRESSED_SCORE;
            return Ok(match self.ranks_by_distance {
                true => MIN_SCORE * (2.0 - fraction),
                // The positive scores of other rows are above a quarter of 2^`MIN_SCORE_EXPONENT`.
                false => (MIN_SCORE_EXPONENT.exp2() / 4.0 * fraction).min(score),
            });
        }
        let exponent = score.log2() - half_life_count;
        if score > 0.0 && exponent < MIN_SCORE_EXPONENT {
            return Ok((MIN_SCORE_EXPONENT.exp2() * MIN_SCORE_EXPONENT / exponent).min(score));
        }
        Ok((score * (-half_life_count * score.signum()).exp2()).max(MIN_SCORE))
    }

    /// Returns an upper bound of [`Self::compute_score`] for `score`.
    pub fn compute_max_score(&self, score: f64) -> f64 {
        self.logarithms.iter().map(|logarithm| logarithm.max_factor).fold(score, apply_factor)
    }

    /// Returns a filter for the rows whose factors can turn `score` into `min_boosted_score` or
    /// more, or `None` if those of any row can.
    pub fn create_filter(&self, score: f64, min_boosted_score: f64) -> Option<Filter> {
        // How many times the product of the factors may be below its upper bound.
        let max_score = self.compute_max_score(score);
        let slack = match score > 0.0 {
            true => max_score / min_boosted_score * (1.0 + MARGIN),
            false => min_boosted_score / max_score * (1.0 + MARGIN),
        };
        let is_bounded = (1.0..f64::INFINITY).contains(&slack)
            && !(0.0..=MIN_SCORE_EXPONENT.exp2()).contains(&min_boosted_score)
            && min_boosted_score > MIN_SCORE;
        let decay_ranges = self.decays.iter().filter_map(|decay| decay.create_filter(slack.log2()));
        let logarithm_ranges = self.logarithms.iter().filter_map(|logarithm| {
            let Logarithm { path, weight, max_factor } = logarithm;
            let min_value = ((max_factor / slack - 1.0) / weight).exp_m1().min(f64::MAX);
            (min_value > 0.0)
                .then(|| create_comparison(path, Comparison::GreaterOrEqual, min_value))
        });
        let ranges = Vec::from_iter(decay_ranges.chain(logarithm_ranges));
        (is_bounded && !ranges.is_empty()).then_some(Filter::And(ranges))
    }
}

impl Decay<'_> {
    /// Returns a filter for the rows within `half_life_count` of the origin, or `None` for all rows.
    fn create_filter(&self, half_life_count: f64) -> Option<Filter> {
        // The margin covers rounding.
        let radius = half_life_count * self.half_life + 1e-15 * self.origin.abs();
        let (start, end) = (self.origin - radius, self.origin + radius);
        let create_range = |start: Value, end: Value| {
            Filter::And(vec![
                create_comparison(self.path, Comparison::GreaterOrEqual, start),
                create_comparison(self.path, Comparison::LessOrEqual, end),
            ])
        };
        (half_life_count < MAX_HALF_LIFE_COUNT && (end - start).is_finite()).then(|| {
            let [start_time, end_time] =
                [start.floor(), end.ceil()].map(|time| format_timestamp_seconds(time as i64));
            Filter::Or(vec![
                create_range(start.into(), end.into()),
                create_range(start_time.into(), end_time.into()),
            ])
        })
    }
}
