//! Applies `boost`: walks down a search's ranking until no later row can enter the result.
//!
//! A boost never raises a score. So a row below the ranked ones needs a certain factor to beat the
//! last result, which confines its value to a range that the attribute index finds. Only the rows in
//! that range are read, and a text search also ranks only those.

use std::collections::BTreeSet;

use lantern_api::limits::MAX_RESULT_COUNT;
use lantern_api::{ApiError, Boost, Comparison, Condition, Filter, abbreviate_text};
use lantern_index::attribute::{
    collect_path_values, format_timestamp_seconds, parse_timestamp_seconds,
};
use lantern_run::Row;
use lantern_scheduler::yield_if_due;
use serde_json::Value;

use crate::coordinator::Coordinator;
use crate::hit::{RankedRows, compare_scores};
use crate::part_searcher::{ResolvedFilter, RowCondition, RowSelection};
use crate::projection::parse_path_fields;
use crate::ranking::{get_next_depth, keep_first_by_id};
use crate::search_ranking::SearchRanking;

/// The half-lives of a row that is further from the origin or has no value. The factor stays above
/// zero, so such rows keep their order.
const MAX_HALF_LIFE_COUNT: f64 = 960.0;
/// Boosted scores below 2 to this power are scaled by their logarithm, so that none underflows.
const MIN_SCORE_EXPONENT: f64 = -1000.0;

/// Returns the best `limit` rows of the new `ranking` under `boost`, in order.
pub(crate) async fn rank_with_boost(
    coordinator: &Coordinator<'_>,
    mut ranking: SearchRanking<'_>,
    boost: &Boost,
    allowed: &RowSelection<'_>,
    limit: usize,
) -> Result<RankedRows, ApiError> {
    let (execution, decay) = (coordinator.execution, Decay::new(boost)?);
    let mut seen_rows = BTreeSet::new();
    // The id and the filter of the condition for the rows that are near enough to the origin.
    let mut near_filter: Option<(u32, Filter)> = None;
    let (mut best_rows, mut missed_rows) = (RankedRows::new(), RankedRows::new());
    let mut depth = limit;
    loop {
        // The rows that have been neither read nor excluded.
        let mut eligible = allowed.clone();
        eligible.excluded_rows.extend(&seen_rows);
        eligible.conditions.extend(near_filter.as_ref().map(|(id, filter)| {
            (*id, RowCondition::Filter(ResolvedFilter { filter, reachable_rows: &[] }))
        }));
        if !seen_rows.is_empty() && coordinator.count_rows(&eligible).await? == 0 {
            break;
        }
        // Fused ranks and approximate results depend on the searched rows, and must not on `limit`.
        let (searched_rows, max_depth) = match ranking.has_bounded_depth() {
            true => (allowed, MAX_RESULT_COUNT),
            false => (&eligible, usize::MAX),
        };
        depth = get_next_depth(depth).min(max_depth);
        let mut candidates = ranking.find_unboosted_rows(coordinator, searched_rows, depth).await?;
        if !ranking.has_ordered_side() {
            keep_first_by_id(execution, &mut candidates, depth, compare_scores).await?;
        }
        let mut eligible_rows = Vec::from_iter(candidates.iter().map(|row| row.1));
        eligible_rows.retain(|&location| seen_rows.insert(location));
        execution.budget.consume(3 * size_of_val(&*eligible_rows))?;
        let eligible_rows = coordinator.test_rows(&eligible, &eligible_rows, &[]).await?;
        let (mut min_score, mut unread) = (f64::INFINITY, Vec::new());
        for &(score, location) in &candidates {
            min_score = min_score.min(score);
            if eligible_rows.binary_search(&location).is_ok() {
                unread.push((score, location, score > min_score));
            }
        }
        for batch in unread.chunks(execution.get_row_batch_size()) {
            let locations: Vec<_> = batch.iter().map(|candidate| candidate.1).collect();
            for (&(score, location, is_missed), row) in
                batch.iter().zip(execution.read_rows(&locations, &[]).await?)
            {
                yield_if_due().await;
                // A smaller `limit` does not reach a row that an approximate search found late.
                let rows = if is_missed { &mut missed_rows } else { &mut best_rows };
                rows.push((decay.compute_score(score, &row)?, location));
            }
        }
        keep_first_by_id(execution, &mut best_rows, limit, compare_scores).await?;
        let last_score = best_rows.get(limit - 1).map(|row| row.0);
        if candidates.len() < depth || depth == max_depth || last_score > Some(min_score) {
            break;
        }
        if let Some(filter) = last_score.and_then(|last| decay.create_filter(min_score, last)) {
            // The scores descend and the last result only rises, so each range is within the one before.
            near_filter = Some((coordinator.create_condition_id(), filter));
        }
    }
    Ok(best_rows.into_iter().chain(missed_rows).take(limit).collect())
}

struct Decay<'a> {
    boost: &'a Boost,
    origin: f64,
}

/// Returns a number, or the Unix time in seconds of a timestamp.
fn convert_to_number(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| parse_timestamp_seconds(value.as_str()?))
}

impl<'a> Decay<'a> {
    fn new(boost: &'a Boost) -> Result<Self, ApiError> {
        let origin = convert_to_number(&boost.origin).ok_or_else(|| {
            let origin = abbreviate_text(&boost.origin.to_string());
            ApiError::invalid_request(format!(
                "boost.origin is {origin}, not a number or a timestamp"
            ))
        })?;
        Ok(Self { boost, origin })
    }

    /// A negative score is divided by the factor, so that distance from the origin lowers it too.
    fn compute_score(&self, score: f64, row: &Row) -> Result<f64, ApiError> {
        let fields = parse_path_fields(row, &self.boost.field)?;
        let values = collect_path_values(&fields, &self.boost.field).into_iter();
        let half_life_count = (values.filter_map(convert_to_number))
            .map(|value| (value - self.origin).abs() / self.boost.half_life)
            .fold(MAX_HALF_LIFE_COUNT, f64::min);
        let exponent = score.log2() - half_life_count;
        if score > 0.0 && exponent < MIN_SCORE_EXPONENT {
            return Ok((MIN_SCORE_EXPONENT.exp2() * MIN_SCORE_EXPONENT / exponent).min(score));
        }
        Ok((score * (-half_life_count * score.signum()).exp2()).max(f64::MIN))
    }

    /// Returns a filter for the rows whose factor can keep `score` at `min_boosted_score` or above,
    /// or `None` if that of any row can.
    fn create_filter(&self, score: f64, min_boosted_score: f64) -> Option<Filter> {
        // The margins cover rounding.
        let half_life_count = (score / min_boosted_score).log2().abs() + 1e-9;
        let radius = half_life_count * self.boost.half_life + 1e-15 * self.origin.abs();
        let (start, end) = (self.origin - radius, self.origin + radius);
        let create_range = |start: Value, end: Value| {
            let bounds = [(Comparison::GreaterOrEqual, start), (Comparison::LessOrEqual, end)];
            Filter::And(Vec::from(bounds.map(|(comparison, bound)| Filter::Field {
                path: self.boost.field.clone(),
                condition: Condition::Compare(comparison, bound),
            })))
        };
        let [start_time, end_time] =
            [start.floor(), end.ceil()].map(|time| format_timestamp_seconds(time as i64));
        let is_bounded = half_life_count < MAX_HALF_LIFE_COUNT
            && (end - start).is_finite()
            && !(0.0..=MIN_SCORE_EXPONENT.exp2()).contains(&min_boosted_score)
            && min_boosted_score > f64::MIN;
        is_bounded.then(|| {
            Filter::Or(vec![
                create_range(start.into(), end.into()),
                create_range(start_time.into(), end_time.into()),
            ])
        })
    }
}
