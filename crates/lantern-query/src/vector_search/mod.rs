//! The vector side of a search.
//!
//! Parts with few allowed rows are compared exactly. In the other runs, codes put rows on one
//! shared shortlist ([`codes`]), which is then reranked from the stored vectors.

mod codes;
mod exact;
mod memory;

use fixedbitset::FixedBitSet;
use futures::future::try_join;
use lantern_api::{ApiError, DEFAULT_SEARCH_LIMIT, VectorQuery};
use lantern_index::vector::{Candidate, sort_candidates};
use lantern_run::vector::VectorIndex;
use lantern_run::{QUERY_READ_OPTIONS, RunError};
use lantern_snapshot::{RowLocation, Snapshot};
use lantern_threshold::Threshold;
use tokio::sync::SetOnce;

use self::codes::{scan_first_round, scan_later_rounds};
use self::exact::VectorSearch;
pub(crate) use self::exact::{get_vector_field, parse_query_vector};
use crate::fusion::RerankSelector;
use crate::prefetch::{MAX_PREFETCHED_ROW_COUNT, join_prefetch, prefetch_rows};
use crate::search::{Hit, keep_best_hits};

/// A search whose allowed vectors are within both of these limits is exact, at next to no cost.
const MAX_EXACT_SEARCH_BYTES: usize = 512 << 10;
const MAX_EXACT_SEARCH_ROW_COUNT: Threshold = Threshold::new(4096, 1..=8);
/// A fused search cares about the order of this many rows. An estimate moves a lower row by a few
/// ranks, which hardly changes its share of a fused score.
const FUSED_RERANK_COUNT: usize = 20;
/// If more rows than this may be among those, the codes are too coarse to choose which to rerank.
const MAX_SELECTIVE_RERANK_COUNT: usize = 48;

/// A scan under a selective filter typically reads the lists of this many allowed rows for each
/// row of the result, and of at least [`MIN_EXPECTED_SCAN_ROW_COUNT`].
const EXPECTED_OVERSAMPLING: usize = 16;
const MIN_EXPECTED_SCAN_ROW_COUNT: usize = 640;

/// In an exhaustive search, a coarse code rejects a row at 8 standard errors, and a fine code at 10.
const EXHAUSTIVE_DEVIATION_FACTOR: f32 = 4.0;

/// Which rows a search compares with the query.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ScanMode {
    Approximate,
    /// Scans every list, and reads each vector that its codes cannot rule out. It gives the result of
    /// [`Self::Exact`], which does not depend on how the rows are divided into parts.
    Exhaustive,
    Exact,
}

impl ScanMode {
    /// `is_repeatable` means that other requests at this position must get the same ranking. They may
    /// run on other parts, and do not say which ranking they continue.
    pub fn select(query: &VectorQuery, is_repeatable: bool) -> Self {
        match (query.exact, is_repeatable) {
            (true, _) => Self::Exact,
            (false, true) => Self::Exhaustive,
            (false, false) => Self::Approximate,
        }
    }
}

/// What the caller does with the hits.
#[derive(Clone, Copy)]
pub(crate) enum HitUse<'a> {
    /// It returns them, so every distance must be exact.
    Results,
    /// It fuses their ranks, so distances may be estimates.
    Ranks(&'a SetOnce<RerankSelector>),
}

/// Returns the nearest `limit` rows in `allowed` and their ties, at most `limit` from each part.
/// A score is a negated distance.
pub(crate) async fn search_vector(
    snapshot: &Snapshot,
    query: &VectorQuery,
    mode: ScanMode,
    allowed: &[FixedBitSet],
    limit: usize,
    hit_use: HitUse<'_>,
) -> Result<Vec<Hit>, ApiError> {
    let mut search = VectorSearch::open(snapshot, query).await?;
    if mode == ScanMode::Exhaustive {
        search.query.deviation_factor = EXHAUSTIVE_DEVIATION_FACTOR;
    }
    let row_counts: Vec<usize> =
        (0..allowed.len()).map(|i| search.count_rows(i, &allowed[i])).collect();
    let row_count: usize = row_counts.iter().sum();
    let is_small = !MAX_EXACT_SEARCH_ROW_COUNT.is_exceeded_by(row_count)
        && row_count * search.get_vector_bytes() <= MAX_EXACT_SEARCH_BYTES;
    let mode = if is_small || row_count <= 2 * limit { ScanMode::Exact } else { mode };
    let mut candidates = find_candidates(&search, allowed, &row_counts, limit, mode).await?;
    match hit_use {
        HitUse::Ranks(selector) if mode == ScanMode::Approximate => {
            rerank_for_fusion(&search, &mut candidates, limit, selector).await?
        }
        _ => while rerank_candidates(&search, &mut candidates, limit).await? {},
    }
    let mut hits = create_hits(&search, &candidates);
    keep_best_hits(&mut hits, limit);
    Ok(hits)
}

fn create_hits(search: &VectorSearch<'_>, candidates: &[Candidate]) -> Vec<Hit> {
    let create_hit = |candidate: &Candidate| {
        let score = -search.query.convert_to_distance(candidate.key);
        Hit::new(candidate.part_index as usize, candidate.ordinal, score)
    };
    candidates.iter().map(create_hit).collect()
}

/// Starts the downloads that [`search_vector`] would make first without a filter.
pub(crate) async fn prefetch_lists(
    snapshot: &Snapshot,
    query: &VectorQuery,
    limit: usize,
) -> Result<(), ApiError> {
    let search = VectorSearch::open(snapshot, query).await?;
    let parts = snapshot.load_parts().await?.iter().enumerate().filter(|_| !query.exact);
    for (run, index) in parts.filter_map(|(part_index, _)| search.get_index(part_index)) {
        codes::prefetch_nearest_lists(run, index, &search.query, limit);
    }
    Ok(())
}

/// Whether reading the `row_count` allowed vectors of a run costs less than finding them in its
/// lists. A stored vector costs about half as much as a chunk of codes, warm or cold. A single
/// list is short, and may be cached without the vectors.
fn is_exact_scan_cheaper(index: &VectorIndex, row_count: usize, limit: usize) -> bool {
    let scanned_row_count = (EXPECTED_OVERSAMPLING * limit).max(MIN_EXPECTED_SCAN_ROW_COUNT);
    let scanned_chunk_count =
        index.get_chunk_count() * scanned_row_count.min(row_count) / row_count;
    index.get_quantizer().get_list_count() > 1 && row_count <= 4 + 2 * scanned_chunk_count
}

/// Returns the rows that may be among the nearest `limit`, by ascending key.
async fn find_candidates(
    search: &VectorSearch<'_>,
    allowed: &[FixedBitSet],
    row_counts: &[usize],
    limit: usize,
    mode: ScanMode,
) -> Result<Vec<Candidate>, RunError> {
    let is_exact = mode == ScanMode::Exact;
    let (mut exact_parts, mut coded_runs, mut memory_parts) = (Vec::new(), Vec::new(), Vec::new());
    for (part_index, &row_count) in row_counts.iter().enumerate().filter(|(_, count)| **count > 0) {
        match search.get_index(part_index) {
            Some((run, index)) if !is_exact && !is_exact_scan_cheaper(index, row_count, limit) => {
                let allowed = &allowed[part_index];
                coded_runs.push(codes::RunScan::new(
                    part_index,
                    run,
                    index,
                    &search.query,
                    allowed,
                    row_count,
                    index.load_statistics(run, search.field, QUERY_READ_OPTIONS).await?,
                ));
            }
            None if !is_exact => memory_parts.push(part_index),
            _ => exact_parts.push(part_index),
        }
    }
    let exact_scan = search.scan_exactly(&exact_parts, allowed, limit);
    let (exact_candidates, mut nearest) =
        try_join(exact_scan, scan_first_round(&mut coded_runs, limit, mode)).await?;
    for candidate in exact_candidates {
        nearest.offer_candidate(candidate);
    }
    search.scan_row_codes(&memory_parts, allowed, &mut nearest).await?;
    scan_later_rounds(&mut coded_runs, limit, &mut nearest).await?;
    Ok(std::mem::take(nearest.sort_candidates()))
}

fn get_location(candidate: &Candidate) -> RowLocation {
    RowLocation { part_index: candidate.part_index as usize, ordinal: candidate.ordinal }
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
    search: &VectorSearch<'_>,
    candidates: &mut [Candidate],
    limit: usize,
) -> Result<bool, RunError> {
    let indexes = find_uncertain_candidates(candidates, limit);
    let likely_rows: Vec<_> =
        indexes.iter().take(2 * limit).map(|&index| get_location(&candidates[index])).collect();
    replace_estimates(search, candidates, &indexes, &likely_rows).await?;
    Ok(!indexes.is_empty())
}

/// Reranks only the likely results if the codes are precise, since those rows are read anyway.
async fn rerank_for_fusion(
    search: &VectorSearch<'_>,
    candidates: &mut [Candidate],
    limit: usize,
    selector: &SetOnce<RerankSelector>,
) -> Result<(), RunError> {
    let mut indexes = find_uncertain_candidates(candidates, limit.min(FUSED_RERANK_COUNT));
    if indexes.is_empty() {
        return Ok(());
    }
    let mut likely_rows =
        selector.wait().await.select_rows(candidates.iter().take(limit).map(get_location));
    if indexes.len() <= MAX_SELECTIVE_RERANK_COUNT {
        let is_selected = |candidate: &Candidate| {
            !candidate.is_exact && likely_rows.contains(&get_location(candidate))
        };
        indexes = (0..candidates.len()).filter(|&index| is_selected(&candidates[index])).collect();
    }
    likely_rows.truncate(DEFAULT_SEARCH_LIMIT);
    replace_estimates(search, candidates, &indexes, &likely_rows).await
}

/// Gives the candidates at `indexes` their exact keys, and sorts all. Unless they are many, the same
/// reads cache their fields. If those reads have to wait, the other `likely_rows` are read meanwhile.
async fn replace_estimates(
    search: &VectorSearch<'_>,
    candidates: &mut [Candidate],
    indexes: &[usize],
    likely_rows: &[RowLocation],
) -> Result<(), RunError> {
    if indexes.is_empty() {
        return Ok(());
    }
    let locations: Vec<_> = indexes.iter().map(|&index| get_location(&candidates[index])).collect();
    let caches_fields = !MAX_PREFETCHED_ROW_COUNT.is_exceeded_by(locations.len());
    let mut other_rows = likely_rows.to_vec();
    other_rows.retain(|row| !(caches_fields && locations.contains(row)));
    let prefetch =
        || prefetch_rows(search.snapshot, &other_rows, std::slice::from_ref(search.field));
    let keys = join_prefetch(search.compute_keys(&locations, caches_fields), prefetch).await?;
    for (&index, key) in indexes.iter().zip(keys) {
        candidates[index] = Candidate { key, deviation: 0.0, is_exact: true, ..candidates[index] };
    }
    sort_candidates(candidates);
    Ok(())
}
