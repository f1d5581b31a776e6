//! The `search` query: selects the best rows of a ranking, orders their ties and reads them.

use futures::future::try_join;
use lantern_api::{ApiError, ID_FIELD, QueryResult, ResultRow, SearchQuery};
use lantern_run::Row;
use lantern_scheduler::Counter;
use lantern_snapshot::RowLocation;
use lantern_threshold::Threshold;

use crate::coordinator::Coordinator;
use crate::deferred_filter::DeferredFilter;
use crate::diversity::diversify_rows;
use crate::execution::Execution;
use crate::highlights::Highlighter;
use crate::hit::{RankedRows, compare_scores};
use crate::limit_per::rank_with_limit_per;
use crate::page::{ItemSize, Page};
use crate::part_searcher::RowCondition;
use crate::prefetch::overlap_prefetch;
use crate::projection::Projection;
use crate::ranking::{keep_first_by_id, keep_first_with_ties};
use crate::search_ranking::{SearchRanking, define_search};
use crate::similar_rows::resolve_vector_id;
use crate::vector_search::parse_query_vector;

/// Up to this many hits are read whole before their ties are ordered. That saves a cold search the
/// round trip for ids; fused scores tie in most searches.
const MAX_UNORDERED_READ_COUNT: Threshold = Threshold::new(32, 1..=4);

/// Returns the `limit` rows after `query.offset` by descending score, and perhaps ties of the last.
/// Under `diversify`, they are in their final order instead.
/// The second list has exact vector keys that were computed on the way.
async fn find_page_rows(
    execution: &Execution<'_>,
    query: &SearchQuery,
    excluded_row: Option<RowLocation>,
    limit: usize,
) -> Result<(RankedRows, Vec<(RowLocation, f64)>), ApiError> {
    let offset = query.offset.unwrap_or(0);
    let diversified_count = query.diversify.as_ref().map(|rule| rule.get_candidate_count(query));
    let depth = (offset + limit).max(diversified_count.unwrap_or(0));
    let definition = define_search(query, execution);
    let coordinator = &Coordinator::new(execution, definition);
    let prefetch = || {
        let ranking = SearchRanking::new(query, execution, None);
        coordinator.prefetch_indexes(ranking.get_first_batch_size(depth))
    };
    let (mut allowed, resolution) =
        overlap_prefetch(execution.resolve_filters(query.filter.as_ref()), prefetch).await?;
    let filter = query.filter.as_ref().map(|filter| resolution.apply_to(filter));
    let deferred_filter = filter.map(|filter| DeferredFilter::new(coordinator, filter));
    let deferred_filter = deferred_filter.transpose()?.flatten();
    let filter = deferred_filter.as_ref().map(DeferredFilter::get_candidate_filter).or(filter);
    let identify = |filter| coordinator.identify_condition(RowCondition::Filter(filter));
    allowed.conditions.extend(filter.map(identify));
    allowed.excluded_rows.extend(excluded_row);
    let mut ranking = SearchRanking::new(query, execution, deferred_filter.as_ref());
    let (mut ranked, is_ordered) = match &query.limit_per {
        // Ids are unique only within one tenant.
        Some(limit_per) if limit_per.field != ID_FIELD || execution.tenants.is_some() => {
            let rows = rank_with_limit_per(coordinator, ranking, limit_per, &allowed, depth);
            (Box::pin(rows).await?, true)
        }
        _ => {
            let rows = ranking.find_best_rows(coordinator, &allowed, depth).await?;
            (rows, !query.boost.is_empty() || ranking.has_ordered_side())
        }
    };
    // Ordering the rows again would read the ids of their ties again.
    if (offset > 0 || query.diversify.is_some()) && !is_ordered {
        keep_first_by_id(execution, &mut ranked, depth, compare_scores).await?;
    }
    if let Some(diversify) = &query.diversify {
        diversify_rows(execution, query, diversify, &mut ranked, offset + limit).await?;
        ranked.truncate(offset + limit);
    }
    ranked.drain(..offset.min(ranked.len()));
    if query.diversify.is_none() {
        keep_first_with_ties(&mut ranked, limit, |a, b| compare_scores(&a.0, &b.0));
    }
    Ok((ranked, coordinator.take_exact_keys()))
}

pub(crate) async fn run_search(
    execution: &Execution<'_>,
    query: &SearchQuery,
    mut projection: Projection<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let schema = execution.snapshot.get_schema();
    page.highlighter = Highlighter::for_search(schema, query, execution.budget)?;
    let resolved =
        match query.vector.as_ref().and_then(|vector| Some((vector, vector.id.as_ref()?))) {
            Some((vector, id)) => {
                Some(Box::pin(resolve_vector_id(execution, query, vector, id)).await?)
            }
            None => None,
        };
    let (query, excluded_row) =
        resolved.as_ref().map_or((query, None), |(query, row)| (query, Some(*row)));
    let (mut ranked, exact_keys) =
        find_page_rows(execution, query, excluded_row, page.limit).await?;

    // A fused or boosted score does not give the distance, so the row's vector is read with it.
    let fused_vector =
        match query.vector.as_ref().filter(|_| query.text.is_some() || !query.boost.is_empty()) {
            Some(vector) => Some(parse_query_vector(schema, vector)?),
            None => None,
        };
    let selected_vector_count = projection.vector_fields.len();
    projection.add_unselected_vector(fused_vector.as_ref().map(|(field, _)| **field));
    let projection = &projection;
    let find_key = |location| exact_keys.iter().find(|key| key.0 == location).map(|key| key.1);
    let annotate = |(score, location), row: &Row, result: &mut ResultRow, size: &mut ItemSize| {
        result.score = Some(score);
        result.tenant = execution.tenants.map(|tenants| tenants.get_tenant(location).clone());
        result.tenant.iter().for_each(|name| size.add_text(name.as_str()));
        result.distance = match &fused_vector {
            Some((field, vector)) => find_key(location)
                .or_else(|| {
                    let stored_vector = row.get_vector(field.id)?;
                    Counter::Vectors.add_count(1);
                    Some(vector.compute_key(stored_vector))
                })
                .map(|key| vector.convert_to_distance(key)),
            None => query.vector.is_some().then_some(0.0 - score),
        };
    };
    let get_locations = |ranked: &RankedRows| ranked.iter().map(|row| row.1).collect::<Vec<_>>();
    let mut result_rows = Vec::new();
    if query.diversify.is_none() && !MAX_UNORDERED_READ_COUNT.is_exceeded_by(ranked.len()) {
        // A row whose key is known is read without the vector for its distance.
        let (keyed, unkeyed): (RankedRows, RankedRows) =
            ranked.iter().partition(|row| find_key(row.1).is_some());
        let locations = [&keyed, &unkeyed].map(get_locations);
        let (keyed_rows, unkeyed_rows) = try_join(
            execution.read_rows(&locations[0], &projection.vector_fields[..selected_vector_count]),
            execution.read_rows(&locations[1], &projection.vector_fields),
        )
        .await?;
        let mut rows = Vec::from_iter(keyed.into_iter().zip(keyed_rows));
        rows.extend(unkeyed.into_iter().zip(unkeyed_rows));
        rows.sort_by(|(a, left), (b, right)| {
            // Rows of several tenants can have the same id.
            compare_scores(&a.0, &b.0).then_with(|| (&left.id, a.1).cmp(&(&right.id, b.1)))
        });
        for (hit, row) in rows.into_iter().take(page.limit) {
            let result_row =
                page.admit_row(&row, projection, |result, size| annotate(hit, &row, result, size));
            let Some(result_row) = result_row.await? else { break };
            result_rows.push(result_row);
        }
    } else {
        if query.diversify.is_none() {
            keep_first_by_id(execution, &mut ranked, page.limit, compare_scores).await?;
        }
        let locations = get_locations(&ranked);
        result_rows = page
            .read_rows(execution, &locations, projection, |index, row, result_row, size| {
                annotate(ranked[index], row, result_row, size);
            })
            .await?;
    }
    let truncated = result_rows.len() < ranked.len().min(page.limit);
    Ok(QueryResult { rows: Some(result_rows), truncated, ..QueryResult::default() })
}
