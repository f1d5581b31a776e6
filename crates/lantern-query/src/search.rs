//! The `search` query: filtering, fusion, `limit_per` and the order of ties.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use futures::future::{OptionFuture, join, try_join};
use lantern_api::{
    ApiError, DEFAULT_CANDIDATE_COUNT, Fields, ID_FIELD, LimitPer, QueryResult, ResultRow,
    SearchQuery, limits::MAX_RESULT_COUNT,
};
use lantern_index::attribute::{collect_path_values, encode_exact_value};
use lantern_run::Row;
use lantern_snapshot::{RowLocation, Snapshot};
use serde_json::Value;

use crate::execution::Execution;
use crate::filter::find_rows_with_only;
use crate::fusion::{Side, fuse_sides};
use crate::highlights::Highlighter;
use crate::page::{ItemSize, Page};
use crate::prefetch::overlap_prefetch;
use crate::projection::{Projection, parse_stored_json};
use crate::ranking::{keep_first_by_id, keep_first_with_ties};
use crate::row_set::RowSet;
use crate::text_search::{prefetch_postings, search_text};
use crate::vector_search::{HitUse, parse_query_vector, prefetch_lists, search_vector};

/// Up to this many hits are read whole before their ties are ordered. That saves a cold search the
/// round trip for ids; fused scores tie in most searches.
const MAX_UNORDERED_READ_COUNT: usize = 32;

/// A row that one side of a search found. A higher score is better.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hit {
    pub part_index: usize,
    pub ordinal: u32,
    pub score: f64,
}

impl Hit {
    pub fn new(part_index: usize, ordinal: u32, score: f64) -> Self {
        // Adding 0.0 turns -0.0 into 0.0, so that the two tie.
        Self { part_index, ordinal, score: score + 0.0 }
    }
}

/// Keeps the best `limit` hits and those that tie with the last, but at most `limit` ties of one
/// part, since ordinals are in id order. Returns the score of the last if there are `limit` hits.
pub(crate) fn keep_best_hits(hits: &mut Vec<Hit>, limit: usize) -> Option<f64> {
    let index = limit.checked_sub(1).filter(|&index| index < hits.len())?;
    let min_score = hits.select_nth_unstable_by(index, |a, b| b.score.total_cmp(&a.score)).1.score;
    let mut ties: Vec<Hit> = hits.iter().filter(|hit| hit.score == min_score).copied().collect();
    hits.retain(|hit| hit.score > min_score);
    let missing_count = limit - hits.len();
    ties.sort_unstable_by_key(|hit| (hit.part_index, hit.ordinal));
    for part_ties in ties.chunk_by(|left, right| left.part_index == right.part_index) {
        hits.extend(part_ties.iter().take(missing_count));
    }
    Some(min_score)
}

/// Rows with their scores.
pub(crate) type RankedRows = Vec<(f64, RowLocation)>;

pub(crate) fn compare_scores(left: &f64, right: &f64) -> std::cmp::Ordering {
    right.total_cmp(left)
}

pub(crate) async fn run_search(
    execution: &Execution<'_>,
    query: &SearchQuery,
    projection: Projection<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let schema = execution.snapshot.get_schema();
    let highlighter = (query.text.as_ref().filter(|_| !query.highlight.is_empty()))
        .map(|text| Highlighter::new(schema, text, &query.highlight))
        .transpose()?;
    let prefetch = || prefetch_indexes(execution.snapshot, query, page.limit);
    let allowed =
        overlap_prefetch(execution.find_allowed_rows(query.filter.as_ref()), prefetch).await?;
    let mut ranked = match &query.limit_per {
        Some(limit_per) if limit_per.field != ID_FIELD => {
            Box::pin(rank_with_limit_per(execution, query, limit_per, allowed, page.limit)).await?
        }
        _ => find_candidates(execution, query, &allowed.parts, page.limit).await?,
    };
    keep_first_with_ties(&mut ranked, page.limit, |a, b| compare_scores(&a.0, &b.0));

    // A fused row may come from the text side alone, or have only an estimated distance, so its
    // vector is read together with it.
    let fused_vector = match query.vector.as_ref().filter(|_| query.text.is_some()) {
        Some(vector) => Some(parse_query_vector(schema, vector)?),
        None => None,
    };
    let projection =
        &projection.with_unselected_vector(fused_vector.as_ref().map(|(field, _)| **field));
    let annotate = |score: f64, row: &Row, result: &mut ResultRow, size: &mut ItemSize| {
        result.score = Some(score);
        result.distance = match &fused_vector {
            Some((field, vector)) => (row.get_vector(field.id))
                .map(|stored| vector.convert_to_distance(vector.compute_key(stored))),
            None => query.vector.is_some().then_some(0.0 - score),
        };
        result.highlights =
            highlighter.as_ref().map(|highlighter| highlighter.find_highlights(row));
        for (name, ranges) in result.highlights.iter().flatten() {
            size.add_text(name);
            size.json_bytes += 18 * ranges.len();
            size.memory_bytes += size_of_val(ranges.as_slice());
        }
    };
    let get_locations = |ranked: &RankedRows| ranked.iter().map(|row| row.1).collect::<Vec<_>>();
    let mut result_rows = Vec::new();
    if ranked.len() <= MAX_UNORDERED_READ_COUNT {
        let rows = execution.read_rows(&get_locations(&ranked), &projection.vector_fields).await?;
        let mut rows: Vec<_> = ranked.iter().map(|row| row.0).zip(rows).collect();
        rows.sort_by(|a, b| compare_scores(&a.0, &b.0).then_with(|| a.1.id.cmp(&b.1.id)));
        for (score, row) in rows.into_iter().take(page.limit) {
            let (mut result_row, mut size) = projection.project_row(&row)?;
            annotate(score, &row, &mut result_row, &mut size);
            if !page.admit_item(size)? {
                break;
            }
            result_rows.push(result_row);
        }
    } else {
        keep_first_by_id(execution, &mut ranked, page.limit, compare_scores).await?;
        let locations = get_locations(&ranked);
        result_rows = page
            .read_rows(execution, &locations, projection, |index, row, result_row, size| {
                annotate(ranked[index].0, row, result_row, size);
            })
            .await?;
    }
    let truncated = result_rows.len() < ranked.len().min(page.limit);
    Ok(QueryResult { rows: Some(result_rows), truncated, ..QueryResult::default() })
}

/// Returns how many rows one side of `query`, with these `candidates`, has to find.
fn get_side_limit(query: &SearchQuery, candidates: Option<usize>, limit: usize) -> usize {
    match query.vector.is_some() && query.text.is_some() {
        true => candidates.unwrap_or(DEFAULT_CANDIDATE_COUNT).max(limit),
        false => limit,
    }
}

/// Downloads the postings and the nearest lists, which most filters leave the same.
async fn prefetch_indexes(snapshot: &Snapshot, query: &SearchQuery, limit: usize) {
    let vector = query.vector.as_ref().map(|vector| {
        prefetch_lists(snapshot, vector, get_side_limit(query, vector.candidates, limit))
    });
    let text = query.text.as_ref().map(|text| prefetch_postings(snapshot, text));
    let _ = join(OptionFuture::from(vector), OptionFuture::from(text)).await;
}

/// Returns at least the best `limit` rows and their ties, in any order. A fused search with
/// `limit_per` returns all its candidates.
async fn find_candidates(
    execution: &Execution<'_>,
    query: &SearchQuery,
    allowed: &[FixedBitSet],
    limit: usize,
) -> Result<RankedRows, ApiError> {
    let snapshot = execution.snapshot;
    let convert_hits = |hits: Vec<Hit>| -> RankedRows {
        let convert =
            |Hit { part_index, ordinal, score }| (score, RowLocation { part_index, ordinal });
        hits.into_iter().map(convert).collect()
    };
    let (vector, text) = match (&query.vector, &query.text) {
        (Some(vector), Some(text)) => (vector, text),
        (Some(vector), None) => {
            return search_vector(snapshot, vector, allowed, limit, HitUse::Results)
                .await
                .map(convert_hits);
        }
        (None, Some(text)) => {
            return search_text(snapshot, text, allowed, limit).await.map(convert_hits);
        }
        (None, None) => return Ok(Vec::new()),
    };
    let [vector_count, text_count] =
        [vector.candidates, text.candidates].map(|count| get_side_limit(query, count, limit));
    let (vector_hits, text_hits) = try_join(
        search_vector(
            snapshot,
            vector,
            allowed,
            vector_count,
            HitUse::Ranks { result_count: limit },
        ),
        search_text(snapshot, text, allowed, text_count),
    )
    .await?;
    let sides = [
        Side::new(convert_hits(vector_hits), vector.weight, vector_count),
        Side::new(convert_hits(text_hits), text.weight, text_count),
    ];
    let limit = if query.limit_per.is_some() { usize::MAX } else { limit };
    let vector_field = snapshot.get_schema().vectors.get(&vector.field).copied();
    fuse_sides(execution, sides, limit, vector_field.as_slice()).await
}

/// Returns the best `limit` rows within the cap of `limit_per`.
///
/// A search with one side repeats until it has enough rows. Each repetition excludes, through the
/// index, all rows of the values that have reached the cap, so a value with a million good rows
/// costs one more search.
async fn rank_with_limit_per(
    execution: &Execution<'_>,
    query: &SearchQuery,
    limit_per: &LimitPer,
    mut allowed: RowSet<'_>,
    limit: usize,
) -> Result<RankedRows, ApiError> {
    let is_hybrid = query.vector.is_some() && query.text.is_some();
    let mut row_counts: BTreeMap<Vec<Vec<u8>>, usize> = BTreeMap::new();
    let mut reservation = execution.budget.reserve(0)?;
    let mut accepted_rows = RankedRows::new();
    let mut candidate_count = if is_hybrid { limit } else { (2 * limit).min(MAX_RESULT_COUNT) };
    loop {
        let mut candidates =
            find_candidates(execution, query, &allowed.parts, candidate_count).await?;
        let kept_count = if is_hybrid { usize::MAX } else { candidate_count };
        keep_first_by_id(execution, &mut candidates, kept_count, compare_scores).await?;
        let mut capped_values = Vec::new();
        for batch in candidates.chunks((2 * limit).clamp(32, execution.get_row_batch_size())) {
            let locations: Vec<_> = batch.iter().map(|(_, location)| *location).collect();
            for (candidate, row) in batch.iter().zip(execution.read_rows(&locations, &[]).await?) {
                tokio::task::consume_budget().await;
                allowed.set(candidate.1, false);
                let scalars = collect_scalars(&row, &limit_per.field)?;
                if !scalars.is_empty() {
                    let key_bytes = scalars.keys().map(|key| key.len() + size_of_val(key)).sum();
                    let row_count =
                        row_counts.entry(scalars.keys().cloned().collect()).or_default();
                    *row_count += 1;
                    if *row_count > limit_per.limit {
                        continue;
                    } else if *row_count == limit_per.limit && scalars.len() == 1 {
                        capped_values.extend(scalars.into_values());
                    }
                    reservation.grow(key_bytes)?;
                }
                accepted_rows.push(*candidate);
                if accepted_rows.len() == limit {
                    return Ok(accepted_rows);
                }
            }
        }
        if is_hybrid || candidates.len() < candidate_count {
            return Ok(accepted_rows);
        }
        let capped_rows = find_rows_with_only(execution, &limit_per.field, &capped_values).await?;
        allowed.combine(&capped_rows, FixedBitSet::difference_with);
        candidate_count = (2 * candidate_count).min(MAX_RESULT_COUNT);
    }
}

/// Returns the distinct scalars at `path` by their exact encoding.
fn collect_scalars(row: &Row, path: &str) -> Result<BTreeMap<Vec<u8>, Value>, ApiError> {
    let fields: Fields = parse_stored_json(&row.fields)?;
    let values = collect_path_values(&fields, path).into_iter();
    Ok(values.filter_map(|value| Some((encode_exact_value(value)?, value.clone()))).collect())
}
