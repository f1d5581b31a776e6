//! The vector side of a search.
//!
//! Parts with few allowed rows are compared exactly. In the other runs, codes put rows on one
//! shared shortlist ([`codes`]), which is then reranked from the stored vectors.

mod codes;
mod exact;

use fixedbitset::FixedBitSet;
use futures::future::try_join;
use lantern_api::{ApiError, VectorQuery};
use lantern_index::vector::{Candidate, MIN_OBSERVED_ROW_COUNT, Shortlist, sort_candidates};
use lantern_run::RunError;
use lantern_snapshot::{RowLocation, Snapshot};

use self::codes::scan_codes;
use self::exact::VectorSearch;
pub(crate) use self::exact::parse_query_vector;
use crate::search::{Hit, keep_best_hits};

/// A search whose allowed vectors are at most this large is exact: it takes about 30 microseconds.
const MAX_EXACT_SEARCH_BYTES: usize = 512 << 10;
/// A run with at most this many allowed rows is compared exactly, without reading its codes.
const MAX_EXACT_RUN_ROW_COUNT: usize = 8;
/// The vectors that a fused search downloads, one GET each, before it settles for estimates.
const MAX_RANKING_DOWNLOAD_COUNT: usize = 16;
/// The rows that are downloaded beside their vectors, before it is known which are in the result.
const MAX_PREFETCHED_ROW_COUNT: usize = 32;

/// What the caller does with the hits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HitUse {
    /// It returns them, so every distance must be exact.
    Results,
    /// It fuses their ranks and returns a few. Distances may be estimates.
    Ranks,
}

/// Returns the nearest `limit` rows in `allowed` and their ties, at most `limit` from each part.
/// A score is a negated distance.
pub(crate) async fn search_vector(
    snapshot: &Snapshot,
    query: &VectorQuery,
    allowed: &[FixedBitSet],
    limit: usize,
    hit_use: HitUse,
) -> Result<Vec<Hit>, ApiError> {
    let search = VectorSearch::open(snapshot, query).await?;
    let mut candidates = find_candidates(&search, allowed, limit, query.exact).await?;
    rerank_candidates(&search, &mut candidates, limit, hit_use).await?;
    let create_hit = |candidate: &Candidate| {
        let score = -search.query.convert_to_distance(candidate.key);
        Hit::new(candidate.part_index as usize, candidate.ordinal, score)
    };
    let mut hits = candidates.iter().map(create_hit).collect();
    keep_best_hits(&mut hits, limit);
    Ok(hits)
}

/// Saves a cold search the round trip for its rows.
async fn prefetch_rows(snapshot: &Snapshot, locations: &[RowLocation]) -> Result<(), RunError> {
    if (1..=MAX_PREFETCHED_ROW_COUNT).contains(&locations.len()) {
        Box::pin(snapshot.read_rows(locations, &[])).await?;
    }
    Ok(())
}

/// Returns the rows that may be among the nearest `limit`, by ascending key.
async fn find_candidates(
    search: &VectorSearch<'_>,
    allowed: &[FixedBitSet],
    limit: usize,
    is_exact: bool,
) -> Result<Vec<Candidate>, RunError> {
    let row_counts: Vec<usize> =
        (0..allowed.len()).map(|i| search.count_rows(i, &allowed[i])).collect();
    let is_exact = is_exact
        || row_counts.iter().sum::<usize>()
            <= (MAX_EXACT_SEARCH_BYTES / search.get_vector_bytes()).max(limit);
    let (mut exact_parts, mut coded_runs) = (Vec::new(), Vec::new());
    for (part_index, &row_count) in row_counts.iter().enumerate().filter(|(_, count)| **count > 0) {
        match search.get_index(part_index) {
            Some((run, index)) if !is_exact && row_count > MAX_EXACT_RUN_ROW_COUNT => {
                let allowed = &allowed[part_index];
                coded_runs.push(codes::RunScan::new(
                    part_index,
                    run,
                    index,
                    &search.query,
                    allowed,
                    row_count,
                ));
            }
            _ => exact_parts.push(part_index),
        }
    }
    let has_lists = coded_runs.iter().any(codes::RunScan::has_several_lists);
    let mut shortlist =
        Shortlist::new(if has_lists { limit.max(MIN_OBSERVED_ROW_COUNT) } else { limit });
    let (exact_candidates, ()) = try_join(
        search.scan_exactly(&exact_parts, allowed, limit),
        scan_codes(coded_runs, &mut shortlist),
    )
    .await?;
    let mut nearest = Shortlist::new(limit);
    for &candidate in exact_candidates.iter().chain(shortlist.get_candidates()) {
        nearest.offer_candidate(candidate);
    }
    Ok(std::mem::take(nearest.sort_candidates()))
}

/// Replaces estimates with exact keys until no estimate can reach the nearest `limit`. The second
/// round, against the exact last key, rarely has any work.
async fn rerank_candidates(
    search: &VectorSearch<'_>,
    candidates: &mut [Candidate],
    limit: usize,
    hit_use: HitUse,
) -> Result<(), RunError> {
    loop {
        let last_key = candidates.get(limit - 1).map_or(f64::INFINITY, |candidate| candidate.key);
        let mut pending: Vec<&mut Candidate> = (candidates.iter_mut())
            .filter(|candidate| !candidate.is_exact && candidate.may_reach(last_key))
            .collect();
        let get_location = |candidate: &&mut Candidate| RowLocation {
            part_index: candidate.part_index as usize,
            ordinal: candidate.ordinal,
        };
        let locations: Vec<RowLocation> = pending.iter().map(get_location).collect();
        // A few vectors tell whether the search is cold, and each test costs a lookup.
        let step = (locations.len() / 8).max(1);
        let download_count =
            step * locations.iter().step_by(step).filter(|&&row| !search.is_cached(row)).count();
        let accepts_estimates = hit_use == HitUse::Ranks
            && download_count > MAX_RANKING_DOWNLOAD_COUNT
            && pending.iter().all(|candidate| candidate.key.is_finite());
        if pending.is_empty() || accepts_estimates {
            return Ok(());
        }
        let prefetched_count = match hit_use {
            HitUse::Results if download_count > 0 => locations.len().min(2 * limit),
            _ => 0,
        };
        let prefetch = prefetch_rows(search.snapshot, &locations[..prefetched_count]);
        let (keys, ()) = try_join(search.compute_keys(&locations), prefetch).await?;
        for (candidate, key) in pending.iter_mut().zip(keys) {
            (candidate.key, candidate.deviation, candidate.is_exact) = (key, 0.0, true);
        }
        sort_candidates(candidates);
    }
}
