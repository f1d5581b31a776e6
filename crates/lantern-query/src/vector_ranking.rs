//! Ranks the vector side of a search.
//!
//! The searchers estimate distances from codes. This module decides which estimates may change the
//! result, and has the searchers replace those with exact distances.

use lantern_api::{ApiError, Metric, VectorQuery};
use lantern_index::vector::{Candidate, sort_candidates};
use lantern_run::VectorField;
use lantern_snapshot::RowLocation;
use tokio::sync::SetOnce;

use crate::coordinator::Coordinator;
use crate::fused_rerank::rerank_for_fusion;
use crate::fusion::RerankSelector;
use crate::hit::{Hit, keep_best_hits};
use crate::part_searcher::RowSelection;
use crate::prefetch::{MAX_PREFETCHED_ROW_COUNT, join_prefetch};
use crate::vector_search::{ScanMode, get_location, parse_query_vector};

/// What the caller does with the hits.
#[derive(Clone, Copy)]
pub(crate) enum HitUse<'a> {
    /// It returns them, or may select any of them, so every distance must be exact.
    Results,
    /// It fuses their ranks, so only the distances that decide the best fused rows must be exact.
    /// With `is_first_page`, it returns no other rows, so the hits may lack those that do not decide them.
    Ranks { selector: &'a SetOnce<RerankSelector>, is_first_page: bool },
}

pub(crate) struct Rerank<'a, 'b> {
    pub coordinator: &'a Coordinator<'b>,
    field: &'a VectorField,
}

/// Returns the nearest `limit` rows in `allowed` and their ties, at most `limit` from each part.
/// A score is a negated distance.
pub(crate) async fn search_vector(
    coordinator: &Coordinator<'_>,
    query: &VectorQuery,
    mode: ScanMode,
    allowed: &RowSelection<'_>,
    limit: usize,
    hit_use: HitUse<'_>,
) -> Result<Vec<Hit>, ApiError> {
    let (selector, is_first_page) = match hit_use {
        // Only an exact distance proves that a row is within `max_distance`.
        HitUse::Ranks { selector, is_first_page }
            if mode == ScanMode::Approximate && query.max_distance.is_none() =>
        {
            (Some(selector), is_first_page)
        }
        _ => (None, false),
    };
    let scan_selector = selector.filter(|_| is_first_page);
    let mut candidates = coordinator.find_vector_candidates(allowed, limit, scan_selector).await?;
    let (field, vector) = parse_query_vector(coordinator.execution.snapshot.get_schema(), query)?;
    let search = Rerank { coordinator, field };
    if let Some(distance) = query.max_distance {
        let max_key =
            if field.metric == Metric::Euclidean { distance * distance } else { distance };
        candidates.retain(|candidate| candidate.is_exact || candidate.may_reach(max_key));
    }
    match selector {
        Some(_) if candidates.iter().all(|candidate| candidate.is_exact) => {}
        Some(selector) => {
            rerank_for_fusion(&search, &mut candidates, limit, selector.wait().await).await?;
        }
        None => while rerank_candidates(&search, &mut candidates, limit).await? {},
    }
    let create_hit = |candidate: &Candidate| {
        let score = -vector.convert_to_distance(candidate.key);
        Hit::new(candidate.part_index as usize, candidate.ordinal, score)
    };
    let mut hits = candidates.iter().map(create_hit).collect();
    keep_best_hits(&mut hits, limit);
    if let Some(max_distance) = query.max_distance {
        hits.retain(|hit| -hit.score <= max_distance);
    }
    Ok(hits)
}

/// Returns the indexes of the estimates that may reach the nearest `limit`.
fn find_uncertain_candidates(candidates: &[Candidate], limit: usize) -> Vec<usize> {
    let last_key = candidates.get(limit - 1).map_or(f64::INFINITY, |candidate| candidate.key);
    let is_uncertain = |candidate: &Candidate| !candidate.is_exact && candidate.may_reach(last_key);
    (0..candidates.len()).filter(|&index| is_uncertain(&candidates[index])).collect()
}

/// Reranks the estimates that may reach the nearest `limit`, and returns whether there were any. A
/// second call, against the exact last key, rarely finds one.
async fn rerank_candidates(
    search: &Rerank<'_, '_>,
    candidates: &mut [Candidate],
    limit: usize,
) -> Result<bool, ApiError> {
    let indexes = find_uncertain_candidates(candidates, limit);
    let likely_rows: Vec<_> =
        indexes.iter().take(2 * limit).map(|&index| get_location(&candidates[index])).collect();
    search.replace_estimates(candidates, &indexes, &likely_rows).await?;
    Ok(!indexes.is_empty())
}

pub(crate) fn list_locations(candidates: &[Candidate], indexes: &[usize]) -> Vec<RowLocation> {
    indexes.iter().map(|&index| get_location(&candidates[index])).collect()
}

/// Gives the candidates at `indexes` their exact `keys`, and sorts all.
pub(crate) fn set_exact_keys(candidates: &mut [Candidate], indexes: &[usize], keys: Vec<f64>) {
    for (&index, key) in indexes.iter().zip(keys) {
        candidates[index] = Candidate { key, deviation: 0.0, is_exact: true, ..candidates[index] };
    }
    sort_candidates(candidates);
}

impl Rerank<'_, '_> {
    /// Gives the candidates at `indexes` their exact keys, and sorts all. Unless they are many, the same
    /// reads cache their fields. If those reads have to wait, the other `likely_rows` are read meanwhile.
    pub async fn replace_estimates(
        &self,
        candidates: &mut [Candidate],
        indexes: &[usize],
        likely_rows: &[RowLocation],
    ) -> Result<(), ApiError> {
        if indexes.is_empty() {
            return Ok(());
        }
        let locations = list_locations(candidates, indexes);
        let caches_fields = !MAX_PREFETCHED_ROW_COUNT.is_exceeded_by(locations.len());
        let mut other_rows = likely_rows.to_vec();
        other_rows.retain(|row| !(caches_fields && locations.contains(row)));
        let Self { coordinator, field } = *self;
        let prefetch =
            || coordinator.execution.prefetch_rows(&other_rows, std::slice::from_ref(field));
        let keys =
            join_prefetch(coordinator.compute_vector_keys(&locations, caches_fields), prefetch)
                .await?;
        set_exact_keys(candidates, indexes, keys);
        Ok(())
    }
}
