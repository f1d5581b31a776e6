//! The `search` query: selects the best rows of a ranking, orders their ties and reads them.

use lantern_api::{ApiError, ID_FIELD, QueryResult, ResultRow, SearchQuery};
use lantern_run::Row;
use lantern_scheduler::yield_if_due;
use lantern_snapshot::RowLocation;
use lantern_threshold::Threshold;

use crate::execution::Execution;
use crate::highlights::Highlighter;
use crate::limit_per::rank_with_limit_per;
use crate::page::{ItemSize, Page};
use crate::prefetch::overlap_prefetch;
use crate::projection::Projection;
use crate::ranking::{keep_first_by_id, keep_first_with_ties};
use crate::search_ranking::SearchRanking;
use crate::vector_search::parse_query_vector;

/// Up to this many hits are read whole before their ties are ordered. That saves a cold search the
/// round trip for ids; fused scores tie in most searches.
const MAX_UNORDERED_READ_COUNT: Threshold = Threshold::new(32, 1..=4);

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

pub(crate) fn convert_hits(hits: &[Hit]) -> RankedRows {
    let convert =
        |&Hit { part_index, ordinal, score }| (score, RowLocation { part_index, ordinal });
    hits.iter().map(convert).collect()
}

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
    let mut ranking = SearchRanking::new(query);
    let prefetch = || ranking.prefetch_indexes(execution.snapshot, page.limit);
    let allowed =
        overlap_prefetch(execution.find_allowed_rows(query.filter.as_ref()), prefetch).await?;
    let mut ranked = match &query.limit_per {
        Some(limit_per) if limit_per.field != ID_FIELD => {
            Box::pin(rank_with_limit_per(execution, ranking, limit_per, allowed, page.limit))
                .await?
        }
        _ => ranking.find_best_rows(execution, &allowed, page.limit).await?,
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
    if !MAX_UNORDERED_READ_COUNT.is_exceeded_by(ranked.len()) {
        let rows = execution.read_rows(&get_locations(&ranked), &projection.vector_fields).await?;
        let mut rows: Vec<_> = ranked.iter().map(|row| row.0).zip(rows).collect();
        rows.sort_by(|a, b| compare_scores(&a.0, &b.0).then_with(|| a.1.id.cmp(&b.1.id)));
        for (score, row) in rows.into_iter().take(page.limit) {
            yield_if_due().await;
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
