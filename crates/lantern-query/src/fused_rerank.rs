//! Replaces the estimates that can change the best fused rows of a hybrid search, or their scores.
//!
//! The range of a candidate's key bounds its rank, and so its fused score. Those bounds select the
//! *contenders*. A contender's rank is exact once its key is, and those of all candidates whose ranges
//! contain that key. Each exact key costs a read, which is a GET if the row is not cached. So they are
//! read in rounds, each of which lets the next one read less:
//!
//! 1. The contenders. Their exact keys halve the ranges that matter.
//! 2. The candidates around those contenders that are expected among the best rows. For the others, only
//!    the nearer candidates, which usually prove that they are not among them.
//! 3. Rarely, the rest.
//!
//! The rounds depend only on the candidates, and not on the cache. `journal/fused-rerank.md` has the measurements.

use std::ops::Range;

use futures::future::join;
use lantern_api::ApiError;
use lantern_index::vector::Candidate;
use lantern_snapshot::RowLocation;

use crate::fusion::RerankSelector;
use crate::vector_ranking::{Rerank, list_locations, set_exact_keys};
use crate::vector_search::get_location;

/// The ranks of a fused search assume that each key is within this many standard deviations of its
/// estimate. Two estimates are then in the wrong order only if their difference errs by more than four.
const FUSED_DEVIATION_COUNT: f64 = 3.0;
/// The same for an estimate that is compared with an exact key.
const SINGLE_DEVIATION_COUNT: f64 = 4.0;
/// [`find_decisive_candidates`] widens the range of an estimate to at most this many standard deviations,
/// and adds at most one candidate for every `WIDENING_DIVISOR` that are reranked anyway.
const MAX_WIDENED_DEVIATION_COUNT: f64 = 8.0;
const WIDENING_DIVISOR: usize = 16;
/// A phase on a shard costs about as much CPU time as this many reads of cached vectors.
const READ_COUNT_PER_PHASE: usize = 16;

/// Reranks `candidates`, which are sorted and of which the first `limit` become the vector side.
pub(crate) async fn rerank_for_fusion(
    rerank: &Rerank<'_, '_>,
    candidates: &mut [Candidate],
    limit: usize,
    selector: &RerankSelector,
) -> Result<(), ApiError> {
    while !candidates.iter().all(|candidate| candidate.is_exact) {
        let contenders = find_contenders(candidates, selector);
        let estimated_indexes =
            Vec::from_iter(contenders.iter().copied().filter(|&index| !candidates[index].is_exact));
        if !estimated_indexes.is_empty() {
            rerank_contenders(rerank, candidates, &contenders, estimated_indexes, selector).await?;
        } else if rerank_neighbors(rerank, candidates, contenders, limit, selector).await? {
            break;
        }
    }
    Ok(())
}

/// Returns the ascending indexes of the candidates that can be among the best fused rows.
fn find_contenders(candidates: &[Candidate], selector: &RerankSelector) -> Vec<usize> {
    let ranges = KeyRanges::new(candidates.iter(), FUSED_DEVIATION_COUNT);
    let rows = selector.find_contenders(candidates.iter().map(|candidate| {
        let indexes = ranges.find_overlaps(candidate.get_key_range(FUSED_DEVIATION_COUNT));
        (get_location(candidate), indexes)
    }));
    let is_contender =
        |index: &usize| rows.binary_search(&get_location(&candidates[*index])).is_ok();
    (0..candidates.len()).filter(is_contender).collect()
}

/// Returns, in order of location, the best fused rows if all estimates are in the right order.
fn find_expected_rows(candidates: &[Candidate], selector: &RerankSelector) -> Vec<RowLocation> {
    let rows = candidates.iter().enumerate();
    selector.find_contenders(rows.map(|(index, row)| (get_location(row), index..index + 1)))
}

/// The first round. `estimated_indexes` are those of the `contenders` that are not exact.
async fn rerank_contenders(
    rerank: &Rerank<'_, '_>,
    candidates: &mut [Candidate],
    contenders: &[usize],
    estimated_indexes: Vec<usize>,
    selector: &RerankSelector,
) -> Result<(), ApiError> {
    let execution = rerank.coordinator.execution;
    let possible_indexes =
        find_decisive_candidates(candidates, contenders, FUSED_DEVIATION_COUNT).indexes;
    let possible_rows = list_locations(candidates, &possible_indexes);
    // A further round saves about half of the other reads, but is another phase on each shard.
    let saved_count = possible_indexes.len().saturating_sub(estimated_indexes.len()) / 2;
    let is_single_round = saved_count < READ_COUNT_PER_PHASE * execution.shards.len();
    let indexes = if is_single_round { possible_indexes } else { estimated_indexes };
    let expected_rows = find_expected_rows(candidates, selector);
    // The download starts first, so that the reads share its GETs.
    let download = execution.prefetch_dense_runs(possible_rows);
    join(download, rerank.replace_estimates(candidates, &indexes, &expected_rows)).await.1
}

/// A later round, in which all `contenders` are exact. Returns whether their ranks are then certain.
async fn rerank_neighbors(
    rerank: &Rerank<'_, '_>,
    candidates: &mut [Candidate],
    mut contenders: Vec<usize>,
    limit: usize,
    selector: &RerankSelector,
) -> Result<bool, ApiError> {
    // The vector side gives no share to a row that is surely beyond `limit`, whatever its rank is.
    if contenders.last().is_some_and(|&index| index >= limit) {
        let ranges = KeyRanges::new(candidates.iter(), SINGLE_DEVIATION_COUNT);
        contenders.retain(|&index| ranges.find_overlaps([candidates[index].key; 2]).start < limit);
    }
    let DecisiveCandidates { mut indexes, deviation_count } =
        find_decisive_candidates(candidates, &contenders, SINGLE_DEVIATION_COUNT);
    let (Some(&last_contender), false) = (contenders.last(), indexes.is_empty()) else {
        return Ok(true);
    };
    let expected_rows = find_expected_rows(candidates, selector);
    let is_expected = |index: &&usize| {
        **index < limit && expected_rows.binary_search(&get_location(&candidates[**index])).is_ok()
    };
    let max_expected_key =
        contenders.iter().rfind(is_expected).map_or(f64::MIN, |&index| candidates[index].key);
    let is_urgent = |index: &usize| {
        let [min_key, _] = candidates[*index].get_key_range(deviation_count);
        *index < last_contender || min_key <= max_expected_key
    };
    let decisive_count = indexes.len();
    if indexes.iter().any(is_urgent) {
        indexes.retain(is_urgent);
    }
    let locations = list_locations(candidates, &indexes);
    let keys = rerank.coordinator.compute_vector_keys(&locations, false).await?;
    // Keys within their ranges add no contender.
    let has_outlier = indexes.iter().zip(&keys).any(|(&index, key)| {
        let [min_key, max_key] = candidates[index].get_key_range(FUSED_DEVIATION_COUNT);
        !(min_key..=max_key).contains(key)
    });
    set_exact_keys(candidates, &indexes, keys);
    Ok(!has_outlier && indexes.len() == decisive_count)
}

/// The estimates whose order with some contender is uncertain.
struct DecisiveCandidates {
    indexes: Vec<usize>,
    /// They are within this many standard deviations of the range of a contender.
    deviation_count: f64,
}

/// Returns the estimates that are within `min_deviation_count` standard deviations of the range of one
/// of `contenders`, or within more if that adds few.
///
/// Each row that ties with a contender can err by more than `min_deviation_count`, so among thousands of ties one
/// often does. Wider ranges then add few candidates. Among evenly spread keys they add many, and are not needed.
fn find_decisive_candidates(
    candidates: &[Candidate],
    contenders: &[usize],
    min_deviation_count: f64,
) -> DecisiveCandidates {
    let contenders = contenders.iter().map(|&index| &candidates[index]);
    let contender_ranges = KeyRanges::new(contenders, FUSED_DEVIATION_COUNT);
    let find_candidates = |deviation_count: f64| {
        let is_decisive = |index: &usize| {
            let candidate = &candidates[*index];
            let range = candidate.get_key_range(deviation_count);
            !candidate.is_exact && !contender_ranges.find_overlaps(range).is_empty()
        };
        let indexes = (0..candidates.len()).filter(is_decisive).collect();
        DecisiveCandidates { indexes, deviation_count }
    };
    let mut decisive = find_candidates(min_deviation_count);
    let max_count = decisive.indexes.len() + decisive.indexes.len() / WIDENING_DIVISOR;
    while decisive.indexes.len() < max_count
        && decisive.deviation_count < MAX_WIDENED_DEVIATION_COUNT
    {
        let widened = find_candidates(decisive.deviation_count + 1.0);
        if widened.indexes.len() > max_count {
            break;
        }
        decisive = widened;
    }
    decisive
}

/// The least and the greatest keys of some candidates, each in ascending order.
struct KeyRanges {
    min_keys: Vec<f64>,
    max_keys: Vec<f64>,
}

impl KeyRanges {
    fn new<'a>(candidates: impl Iterator<Item = &'a Candidate>, deviation_count: f64) -> Self {
        let ranges = candidates.map(|candidate| candidate.get_key_range(deviation_count).into());
        let (mut min_keys, mut max_keys): (Vec<f64>, Vec<f64>) = ranges.unzip();
        min_keys.sort_unstable_by(f64::total_cmp);
        max_keys.sort_unstable_by(f64::total_cmp);
        Self { min_keys, max_keys }
    }

    /// Returns the range from the number of candidates that are surely nearer than `min_key`, to the
    /// number that are not surely farther than `max_key`. Its length is the number of all others.
    fn find_overlaps(&self, [min_key, max_key]: [f64; 2]) -> Range<usize> {
        self.max_keys.partition_point(|&key| key < min_key)
            ..self.min_keys.partition_point(|&key| key <= max_key)
    }
}
