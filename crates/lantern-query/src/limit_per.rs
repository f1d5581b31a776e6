//! Applies `limit_per`: walks down a search's ranking and skips the rows above their value's cap.

use std::collections::BTreeMap;

use lantern_api::limits::MAX_RESULT_COUNT;
use lantern_api::{ApiError, DEFAULT_SEARCH_LIMIT, ID_FIELD, LimitPer};
use lantern_index::attribute::{collect_path_values, encode_indexed_value};
use lantern_run::Row;
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;
use serde_json::Value;

use crate::coordinator::Coordinator;
use crate::hit::{RankedRows, compare_scores};
use crate::part_searcher::{CappedGroups, RowCondition, RowSelection};
use crate::projection::parse_attributes;
use crate::ranking::{get_next_depth, keep_first_by_id};
use crate::search_ranking::SearchRanking;

/// Reading one row costs about as much as walking the values of this many rows in the index.
const WALKED_ROWS_PER_READ: Threshold = Threshold::new(256, 32..=256);
/// One scalar of a capped group, and its transition in a searcher's trie.
const CAPPED_VALUE_BYTES: usize = 256;

/// The accepted rows with one set of scalars.
#[derive(Default)]
struct Group {
    row_count: usize,
    /// The number of groups that have reached the cap before this one did.
    capped_index: Option<usize>,
}

/// Returns the best `limit` rows within the cap of `limit_per`.
///
/// The ranking is extended until it has enough rows, by steps that do not depend on `limit`. Each
/// step excludes, through the index, all rows of the values that have reached the cap, so a value
/// with a million good rows does not have to be ranked whole. A lookup of those values misses some rows,
/// such as arrays and patched rows. Excluding all takes a walk over all values of the field, so that starts
/// once the missed rows have cost as much, or once the exclusion changes the ranks of other rows.
pub(crate) async fn rank_with_limit_per(
    coordinator: &Coordinator<'_>,
    mut ranking: SearchRanking<'_>,
    limit_per: &LimitPer,
    allowed: &RowSelection<'_>,
    limit: usize,
) -> Result<RankedRows, ApiError> {
    let execution = coordinator.execution;
    let mut value_groups: BTreeMap<Vec<Vec<u8>>, Group> = BTreeMap::new();
    let mut reservation = execution.budget.reserve(0)?;
    let mut accepted_rows = RankedRows::new();
    let (mut read_rows, mut capped_values) = (Vec::new(), Vec::new());
    let mut capped_sets: Vec<Vec<Vec<u8>>> = Vec::new();
    // The skipped rows that a lookup of their values has missed, or would miss.
    let mut missed_row_count = 0;
    let mut depth = DEFAULT_SEARCH_LIMIT;
    loop {
        // Fused scores come from ranks, so excluded rows keep theirs as far as any `limit` reaches.
        let keeps_ranks = ranking.depends_on_ranks() && depth < MAX_RESULT_COUNT;
        let row_count = execution.count_searched_rows() as usize;
        let rows_per_read = row_count.checked_div(missed_row_count).unwrap_or(usize::MAX);
        let walks_index = (ranking.depends_on_ranks() && !keeps_ranks)
            || !WALKED_ROWS_PER_READ.is_exceeded_by(rows_per_read);
        // The rows that have been neither read nor excluded.
        let mut eligible = allowed.clone();
        eligible.excluded_rows.extend(&read_rows);
        let groups = match walks_index {
            // The attribute index has no ids, and an id has at most one row in each tenant.
            _ if capped_sets.is_empty() || limit_per.field == ID_FIELD => None,
            true => Some(CappedGroups::ScalarSets(&capped_sets)),
            false => (!capped_values.is_empty()).then_some(CappedGroups::Scalars(&capped_values)),
        };
        let excluded_set_count = capped_sets.len();
        eligible.conditions.extend(groups.map(|groups| {
            coordinator
                .identify_condition(RowCondition::OutsideGroups { path: &limit_per.field, groups })
        }));
        if depth > DEFAULT_SEARCH_LIMIT && coordinator.count_rows(&eligible).await? == 0 {
            return Ok(accepted_rows);
        }
        let searched_rows = if keeps_ranks { allowed } else { &eligible };
        depth = get_next_depth(depth);
        let mut candidates = ranking.find_best_rows(coordinator, searched_rows, depth).await?;
        keep_first_by_id(execution, &mut candidates, depth, compare_scores).await?;
        let max_depth = if ranking.has_bounded_depth() { MAX_RESULT_COUNT } else { usize::MAX };
        let is_exhausted = candidates.len() < depth.min(max_depth);
        let is_new_ranking = ranking.has_bounded_depth() && !keeps_ranks;
        let locations = Vec::from_iter(candidates.iter().map(|row| row.1));
        let eligible_rows = coordinator.test_rows(&eligible, &locations, &[]).await?;
        candidates.retain(|(_, location)| eligible_rows.binary_search(location).is_ok());
        reservation.grow(2 * size_of_val(&*eligible_rows))?;
        read_rows.extend(eligible_rows);
        for batch in candidates.chunks((2 * limit).max(32).min(execution.get_row_batch_size())) {
            let locations: Vec<_> = batch.iter().map(|(_, location)| *location).collect();
            for (candidate, row) in batch.iter().zip(execution.read_rows(&locations, &[]).await?) {
                yield_if_due().await;
                let (scalars, is_repeated) = collect_scalars(&row, &limit_per.field)?;
                if !scalars.is_empty() {
                    let key_bytes: usize =
                        scalars.keys().map(|key| key.len() + size_of_val(key)).sum();
                    let group = value_groups.entry(scalars.keys().cloned().collect()).or_default();
                    if let Some(capped_index) = group.capped_index {
                        missed_row_count +=
                            usize::from(is_repeated || capped_index < excluded_set_count);
                        continue;
                    }
                    group.row_count += 1;
                    if group.row_count == limit_per.limit {
                        group.capped_index = Some(capped_sets.len());
                        reservation.grow(CAPPED_VALUE_BYTES * scalars.len())?;
                        capped_sets.push(scalars.keys().cloned().collect());
                        if scalars.len() == 1 {
                            capped_values.extend(scalars.into_values());
                        }
                    }
                    reservation.grow(key_bytes)?;
                }
                // The rows of a new ranking must sort after those of the earlier ones.
                let previous_row = accepted_rows.last().filter(|_| is_new_ranking);
                let max_score =
                    previous_row.map_or(f64::MAX, |row| row.0.next_down().max(f64::MIN));
                accepted_rows.push((candidate.0.min(max_score), candidate.1));
                if accepted_rows.len() == limit {
                    return Ok(accepted_rows);
                }
            }
        }
        if is_exhausted {
            return Ok(accepted_rows);
        }
    }
}

/// Returns the distinct scalars at `path` by their indexed encoding, and whether the row has several
/// values or an array there.
fn collect_scalars(row: &Row, path: &str) -> Result<(BTreeMap<Vec<u8>, Value>, bool), ApiError> {
    let (fields, id) = (parse_attributes(row)?, Value::from(row.id.as_str()));
    let values = if path == ID_FIELD { vec![&id] } else { collect_path_values(&fields, path) };
    let encode = |&value: &&Value| Some((encode_indexed_value(value)?, value.clone()));
    Ok((values.iter().filter_map(encode).collect(), values.len() > 1))
}
