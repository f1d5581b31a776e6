//! Ranks the vector side of a search.
//!
//! The searchers estimate distances from codes. This module decides which estimates may change the
//! result, and has the searchers replace those with exact distances.

use std::ops::Range;

use futures::FutureExt;
use lantern_api::{ApiError, Metric, VectorQuery};
use lantern_index::vector::{Candidate, sort_candidates};
use lantern_run::VectorField;
use lantern_snapshot::RowLocation;
use tokio::sync::SetOnce;

use crate::coordinator::Coordinator;
use crate::fusion::RerankSelector;
use crate::hit::{Hit, keep_best_hits};
use crate::part_searcher::RowSelection;
use crate::prefetch::{MAX_PREFETCHED_ROW_COUNT, join_prefetch};
use crate::vector_search::{ScanMode, get_location, parse_query_vector};

/// The ranks of a fused search assume that each key is within this many standard deviations of its
/// estimate. Two estimates are then in the wrong order only if their difference errs by more than four.
const FUSED_DEVIATION_COUNT: f64 = 3.0;
/// The same for an estimate that is compared with an exact key.
const SINGLE_DEVIATION_COUNT: f64 = 4.0;
/// [`find_decisive_candidates`] widens the range of an estimate to at most this many standard deviations,
/// and adds at most one candidate for every `WIDENING_DIVISOR` that are reranked anyway.
const MAX_WIDENED_DEVIATION_COUNT: f64 = 8.0;
const WIDENING_DIVISOR: usize = 16;

/// What the caller does with the hits.
#[derive(Clone, Copy)]
pub(crate) enum HitUse<'a> {
    /// It returns them, or may select any of them, so every distance must be exact.
    Results,
    /// It fuses their ranks, so only the distances that decide the best fused rows must be exact.
    /// With `is_first_page`, it returns no other rows, so the hits may lack those that do not decide them.
    Ranks { selector: &'a SetOnce<RerankSelector>, is_first_page: bool },
}

struct Rerank<'a, 'b> {
    coordinator: &'a Coordinator<'b>,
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
        Some(selector) => while rerank_for_fusion(&search, &mut candidates, selector).await? {},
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
    replace_estimates(search, candidates, &indexes, &likely_rows).await?;
    Ok(!indexes.is_empty())
}

/// Reranks the estimates that can change the best fused rows or their scores, and returns whether
/// another call may find more.
///
/// The range of a candidate's key bounds its rank, and so its fused score. Those bounds select the
/// *contenders*. A contender's rank is exact once all candidates whose ranges overlap its own are. Without
/// shards, one call reranks the contenders, and the next one the fewer candidates around their exact keys.
async fn rerank_for_fusion(
    search: &Rerank<'_, '_>,
    candidates: &mut [Candidate],
    selector: &SetOnce<RerankSelector>,
) -> Result<bool, ApiError> {
    if candidates.iter().all(|candidate| candidate.is_exact) {
        return Ok(false);
    }
    let get_range = |candidate: &Candidate| candidate.get_key_range(FUSED_DEVIATION_COUNT);
    let all_ranges = KeyRanges::new(candidates.iter().map(get_range));
    let vector_rows = candidates
        .iter()
        .map(|candidate| (get_location(candidate), all_ranges.find_overlaps(get_range(candidate))));
    let contenders = selector.wait().await.find_contenders(vector_rows);
    let is_contender =
        |candidate: &&Candidate| contenders.binary_search(&get_location(candidate)).is_ok();
    let contender_ranges = KeyRanges::new(candidates.iter().filter(is_contender).map(get_range));
    let has_estimated_contender =
        candidates.iter().filter(is_contender).any(|candidate| !candidate.is_exact);
    let deviation_count =
        if has_estimated_contender { FUSED_DEVIATION_COUNT } else { SINGLE_DEVIATION_COUNT };
    let indexes = find_decisive_candidates(candidates, &contender_ranges, deviation_count);
    if !search.coordinator.execution.shards.is_empty() {
        // A further phase would cost more than the reads that it saves.
        replace_estimates(search, candidates, &indexes, &contenders).await?;
    } else if has_estimated_contender {
        let (first_indexes, other_indexes): (Vec<_>, Vec<_>) =
            indexes.iter().partition(|&&index| is_contender(&&candidates[index]));
        let other_rows = list_locations(candidates, &other_indexes);
        // A cold search downloads the vectors of the next call in the same round trip.
        let prefetch = || search.coordinator.compute_vector_keys(&other_rows, false).map(drop);
        join_prefetch(replace_estimates(search, candidates, &first_indexes, &contenders), prefetch)
            .await?;
    } else if !indexes.is_empty() {
        let locations = list_locations(candidates, &indexes);
        let keys = search.coordinator.compute_vector_keys(&locations, false).await?;
        // Keys within their ranges add no contender, and all candidates around the contenders are exact.
        let has_outlier = indexes.iter().zip(&keys).any(|(&index, key)| {
            let [min_key, max_key] = get_range(&candidates[index]);
            !(min_key..=max_key).contains(key)
        });
        set_exact_keys(candidates, &indexes, keys);
        return Ok(has_outlier);
    }
    Ok(!indexes.is_empty())
}

/// Returns the indexes of the estimates that are within `deviation_count` standard deviations of one of
/// `contender_ranges`, or within more if that adds few.
///
/// Each row that ties with a contender can err by more than `deviation_count`, so among thousands of ties one
/// often does. Wider ranges then add few candidates. Among evenly spread keys they add many, and are not needed.
fn find_decisive_candidates(
    candidates: &[Candidate],
    contender_ranges: &KeyRanges,
    mut deviation_count: f64,
) -> Vec<usize> {
    let find_indexes = |deviation_count: f64| {
        let is_decisive = |candidate: &Candidate| {
            let range = candidate.get_key_range(deviation_count);
            !candidate.is_exact && !contender_ranges.find_overlaps(range).is_empty()
        };
        Vec::from_iter((0..candidates.len()).filter(|&index| is_decisive(&candidates[index])))
    };
    let mut indexes = find_indexes(deviation_count);
    let max_count = indexes.len() + indexes.len() / WIDENING_DIVISOR;
    while indexes.len() < max_count && deviation_count < MAX_WIDENED_DEVIATION_COUNT {
        deviation_count += 1.0;
        let widened_indexes = find_indexes(deviation_count);
        if widened_indexes.len() > max_count {
            break;
        }
        indexes = widened_indexes;
    }
    indexes
}

fn list_locations(candidates: &[Candidate], indexes: &[usize]) -> Vec<RowLocation> {
    indexes.iter().map(|&index| get_location(&candidates[index])).collect()
}

/// Gives the candidates at `indexes` their exact `keys`, and sorts all.
fn set_exact_keys(candidates: &mut [Candidate], indexes: &[usize], keys: Vec<f64>) {
    for (&index, key) in indexes.iter().zip(keys) {
        candidates[index] = Candidate { key, deviation: 0.0, is_exact: true, ..candidates[index] };
    }
    sort_candidates(candidates);
}

/// The least and the greatest keys of some candidates, each in ascending order.
struct KeyRanges([Vec<f64>; 2]);

impl KeyRanges {
    fn new(ranges: impl Iterator<Item = [f64; 2]>) -> Self {
        let (min_keys, max_keys) = ranges.map(|[min_key, max_key]| (min_key, max_key)).unzip();
        let mut keys: [Vec<f64>; 2] = [min_keys, max_keys];
        keys.iter_mut().for_each(|keys| keys.sort_unstable_by(f64::total_cmp));
        Self(keys)
    }

    /// Returns the range from the number of candidates that are surely nearer than `min_key`, to the
    /// number that are not surely farther than `max_key`. Its length is the number of all others.
    fn find_overlaps(&self, [min_key, max_key]: [f64; 2]) -> Range<usize> {
        let [min_keys, max_keys] = &self.0;
        max_keys.partition_point(|&key| key < min_key)
            ..min_keys.partition_point(|&key| key <= max_key)
    }
}

/// Gives the candidates at `indexes` their exact keys, and sorts all. Unless they are many, the same
/// reads cache their fields. If those reads have to wait, the other `likely_rows` are read meanwhile.
async fn replace_estimates(
    search: &Rerank<'_, '_>,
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
    let prefetch = || {
        search.coordinator.execution.prefetch_rows(&other_rows, std::slice::from_ref(search.field))
    };
    let keys =
        join_prefetch(search.coordinator.compute_vector_keys(&locations, caches_fields), prefetch)
            .await?;
    set_exact_keys(candidates, indexes, keys);
    Ok(())
}
