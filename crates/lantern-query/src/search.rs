//! The `search` query: selects the best rows of a ranking, orders their ties and reads them.

use lantern_api::{
    ApiError, DEFAULT_SNIPPET_LENGTH, ID_FIELD, QueryResult, ResultRow, SearchQuery, TextQuery,
};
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
use crate::similar_rows::resolve_vector_id;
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

    pub fn get_location(&self) -> RowLocation {
        RowLocation { part_index: self.part_index, ordinal: self.ordinal }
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
    hits.iter().map(|hit| (hit.score, hit.get_location())).collect()
}

pub(crate) fn compare_scores(left: &f64, right: &f64) -> std::cmp::Ordering {
    right.total_cmp(left)
}

/// Returns the `limit` rows after `query.offset` by descending score, and perhaps ties of the last.
async fn find_page_rows(
    execution: &Execution<'_>,
    query: &SearchQuery,
    excluded_row: Option<RowLocation>,
    limit: usize,
) -> Result<RankedRows, ApiError> {
    let offset = query.offset.unwrap_or(0);
    let (mut ranking, depth) = (SearchRanking::new(query, execution)?, offset + limit);
    let prefetch = || ranking.prefetch_indexes(execution.snapshot, depth);
    let mut allowed =
        overlap_prefetch(execution.find_allowed_rows(ranking.get_row_filter()), prefetch).await?;
    excluded_row.inspect(|&location| allowed.set(location, false));
    let (mut ranked, is_ordered) = match &query.limit_per {
        Some(limit_per) if limit_per.field != ID_FIELD => {
            let rows = rank_with_limit_per(execution, ranking, limit_per, allowed, depth);
            (Box::pin(rows).await?, true)
        }
        _ => {
            let rows = ranking.find_best_rows(execution, &allowed, depth).await?;
            (rows, query.boost.is_some() || ranking.has_ordered_side())
        }
    };
    // Ordered rows are not sorted by score first, which would move a late find into an earlier page.
    if offset > 0 && !is_ordered {
        keep_first_by_id(execution, &mut ranked, depth, compare_scores).await?;
    }
    ranked.drain(..offset.min(ranked.len()));
    keep_first_with_ties(&mut ranked, limit, |a, b| compare_scores(&a.0, &b.0));
    Ok(ranked)
}

pub(crate) async fn run_search(
    execution: &Execution<'_>,
    query: &SearchQuery,
    projection: Projection<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let schema = execution.snapshot.get_schema();
    let create_highlighter = |fields| {
        Highlighter::new(
            schema,
            query.text.as_ref().unwrap_or(&TextQuery::default()),
            fields,
            &execution.budget,
        )
    };
    let highlighter = create_highlighter(&query.highlight[..])?;
    let snippet_highlighter =
        create_highlighter(query.snippets.as_ref().map_or(&[], |options| &options.fields))?;
    let resolved =
        match query.vector.as_ref().and_then(|vector| Some((vector, vector.id.as_ref()?))) {
            Some((vector, id)) => {
                Some(Box::pin(resolve_vector_id(execution, query, vector, id)).await?)
            }
            None => None,
        };
    let (query, excluded_row) =
        resolved.as_ref().map_or((query, None), |(query, row)| (query, Some(*row)));
    let mut ranked = find_page_rows(execution, query, excluded_row, page.limit).await?;

    // A fused or boosted score does not give the distance, so the row's vector is read with it.
    let fused_vector =
        match query.vector.as_ref().filter(|_| query.text.is_some() || query.boost.is_some()) {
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
            (!query.highlight.is_empty()).then(|| highlighter.find_highlights(row, size));
        result.snippets = query.snippets.as_ref().map(|options| {
            let length = options.length.unwrap_or(DEFAULT_SNIPPET_LENGTH);
            snippet_highlighter.create_snippets(row, length, size)
        });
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
