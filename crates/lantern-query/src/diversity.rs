//! Applies `diversify`: reorders the best rows of a search by maximal marginal relevance.
//!
//! The best row stays first. Each next row is the candidate with the largest
//! `lambda × relevance - (1 - lambda) × similarity`, where the similarity is its largest cosine with
//! a row that is already selected. Each candidate keeps that maximum, so selecting `limit` rows takes
//! `limit × candidates` comparisons. The selection is greedy, and so a larger `limit` only appends rows.

use lantern_api::{ApiError, DEFAULT_DIVERSIFY_LAMBDA, Diversify, Metric, SearchQuery};
use lantern_index::vector::QueryVector;
use lantern_run::TenantSchema;
use lantern_scheduler::yield_if_due;

use crate::execution::Execution;
use crate::hit::RankedRows;
use crate::vector_search::get_vector_field;

/// Returns the relevance of each of `rows`, which are in rank order.
///
/// A cosine distance gives a similarity on the scale of those between rows. Other scores have no fixed
/// scale, so the candidates' range is mapped to the one from 0 to 1. A decay multiplies a distance by up to
/// 2^960, and one such row would leave all others the relevance 1, so their ranks replace those scores.
fn compute_relevances(schema: &TenantSchema, query: &SearchQuery, rows: &RankedRows) -> Vec<f64> {
    let vector = query.vector.as_ref().filter(|_| query.text.is_none());
    let metric =
        vector.and_then(|vector| schema.vectors.get(&vector.field)).map(|field| field.metric);
    let mut scores = Vec::from_iter(rows.iter().map(|row| row.0));
    if metric == Some(Metric::Cosine) {
        return scores.iter().map(|score| 1.0 + score).collect();
    }
    if metric.is_some() && query.boost.iter().any(|boost| boost.half_life.is_some()) {
        let count_worse_rows =
            |&score: &f64| rows.len() - rows.partition_point(|row| row.0 >= score);
        scores = scores.iter().map(|score| count_worse_rows(score) as f64).collect();
    }
    let min_score = scores.iter().copied().fold(f64::MAX, f64::min);
    let max_score = scores.iter().copied().fold(f64::MIN, f64::max);
    let score_range = (max_score - min_score).max(f64::MIN_POSITIVE);
    scores.iter().map(|score| (score - min_score) / score_range).collect()
}

/// Reorders the candidates at the start of `ranked`, which is in rank order, until its first `depth`
/// rows are final. Rows beyond the candidates keep their ranks.
#[lantern_runtime::boxed_future]
pub(crate) async fn diversify_rows(
    execution: &Execution<'_>,
    query: &SearchQuery,
    diversify: &Diversify,
    ranked: &mut RankedRows,
    depth: usize,
) -> Result<(), ApiError> {
    let schema = execution.snapshot.get_schema();
    let field = *get_vector_field(schema, &diversify.field)
        .map_err(|error| error.with_location("diversify"))?;
    let candidate_count = diversify.get_candidate_count(query).min(ranked.len());
    let rows = ranked[..candidate_count].to_vec();
    let (mut vectors, mut reservation) = (Vec::new(), execution.budget.reserve(0)?);
    for batch in rows.chunks(execution.get_row_batch_size()) {
        let locations = Vec::from_iter(batch.iter().map(|row| row.1));
        for row in execution.read_rows(&locations, &[field]).await? {
            // A zero vector has no direction, so it counts as missing.
            let is_nonzero = |value: &[u8; 4]| f32::from_le_bytes(*value) != 0.0;
            let vector = row.get_vector(field.id);
            let vector = vector.filter(|bytes| bytes.as_chunks().0.iter().any(is_nonzero));
            reservation.grow(vector.map_or(0, |bytes| bytes.len()))?;
            vectors.push(vector.map(|bytes| bytes.to_vec()));
        }
    }

    let relevances = compute_relevances(schema, query, &rows);
    let lambda = diversify.lambda.unwrap_or(DEFAULT_DIVERSIFY_LAMBDA);

    // The index of each unselected candidate, in rank order, with its largest similarity.
    let mut remaining = Vec::from_iter((0..candidate_count).map(|index| (index, -1.0)));
    let mut best_position = 0;
    for slot in ranked.iter_mut().take(depth.min(candidate_count)) {
        let (selected_index, _) = remaining.remove(best_position);
        *slot = rows[selected_index];
        let selected_vector = vectors[selected_index].take();
        let selected_vector = selected_vector.map(|bytes| QueryVector::new(Metric::Cosine, bytes));
        let mut best_value = f64::NEG_INFINITY;
        for (position, (index, max_similarity)) in remaining.iter_mut().enumerate() {
            let pair = selected_vector.as_ref().zip(vectors[*index].as_ref());
            let similarity = pair.map_or(0.0, |(left, right)| 1.0 - left.compute_key(right));
            *max_similarity = similarity.max(*max_similarity);
            let value = lambda * relevances[*index] - (1.0 - lambda) * *max_similarity;
            if value > best_value {
                (best_position, best_value) = (position, value);
            }
        }
        yield_if_due().await;
    }
    Ok(())
}
