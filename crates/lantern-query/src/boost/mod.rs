//! Applies `boost`: walks down a search's ranking until no later row can enter the result.
//!
//! A row below the ranked ones needs a certain product of factors to beat the last result. No factor
//! exceeds its upper bound, so each one needs a certain value too, which confines the row's field to
//! a range that the attribute index finds. Only the rows in all these ranges are read, and a text
//! search also ranks only those. The walk ends when no such row is left.

mod factors;

use std::collections::BTreeSet;

use lantern_api::limits::MAX_RESULT_COUNT;
use lantern_api::{ApiError, Boost, Filter};
use lantern_scheduler::yield_if_due;

use self::factors::Factors;
use crate::coordinator::Coordinator;
use crate::hit::{RankedRows, compare_scores};
use crate::part_searcher::{ResolvedFilter, RowCondition, RowSelection};
use crate::ranking::{get_next_depth, keep_first_by_id};
use crate::search_ranking::SearchRanking;

/// Returns the best `limit` rows of the new `ranking` under `boosts`, in order.
pub(crate) async fn rank_with_boost(
    coordinator: &Coordinator<'_>,
    mut ranking: SearchRanking<'_>,
    boosts: &[Boost],
    allowed: &RowSelection<'_>,
    limit: usize,
) -> Result<RankedRows, ApiError> {
    let (execution, mut factors) =
        (coordinator.execution, Factors::new(boosts, ranking.ranks_by_distance())?);
    factors.find_upper_bounds(coordinator, allowed).await?;
    let mut seen_rows = BTreeSet::new();
    // The id and the filter of the condition for the rows whose factors are large enough.
    let mut range_filter: Option<(u32, Filter)> = None;
    let mut best_rows = RankedRows::new();
    let mut depth = limit;
    loop {
        // The rows that have been neither read nor excluded.
        let mut eligible = allowed.clone();
        eligible.excluded_rows.extend(&seen_rows);
        eligible.conditions.extend(range_filter.as_ref().map(|(id, filter)| {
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
        let min_score = candidates.iter().map(|row| row.0).fold(f64::INFINITY, f64::min);
        let is_eligible = |row: &&(f64, _)| eligible_rows.binary_search(&row.1).is_ok();
        let unread = Vec::from_iter(candidates.iter().filter(is_eligible).copied());
        for batch in unread.chunks(execution.get_row_batch_size()) {
            let locations: Vec<_> = batch.iter().map(|candidate| candidate.1).collect();
            for (&(score, location), row) in
                batch.iter().zip(execution.read_rows(&locations, &[]).await?)
            {
                yield_if_due().await;
                best_rows.push((factors.compute_score(score, &row)?, location));
            }
        }
        keep_first_by_id(execution, &mut best_rows, limit, compare_scores).await?;
        let last_score = best_rows.get(limit - 1).map(|row| row.0);
        let is_complete = last_score > Some(factors.compute_max_score(min_score));
        if candidates.len() < depth || depth == max_depth || is_complete {
            break;
        }
        if let Some(filter) = last_score.and_then(|last| factors.create_filter(min_score, last)) {
            // The scores descend and the last result only rises, so each range is within the one before.
            range_filter = Some((coordinator.create_condition_id(), filter));
        }
    }
    Ok(best_rows)
}
