//! The vector side of a search.
//!
//! Parts with few allowed rows are compared exactly. In the other runs, codes put rows on one
//! shared shortlist ([`codes`]), which [`crate::vector_ranking`] then reranks from the stored vectors.

mod codes;
mod exact;
mod memory;
mod run_scan;
mod steps;
mod targets;

use fixedbitset::FixedBitSet;
use lantern_api::{ApiError, VectorQuery};
use lantern_index::vector::{Candidate, Confidence};
use lantern_run::RunError;
use lantern_run::vector::VectorIndex;
use lantern_scheduler::StageTimer;
use lantern_snapshot::Snapshot;
use lantern_threshold::Threshold;
use tokio::sync::SetOnce;

use self::codes::{AllowedRows, scan_codes};
pub(crate) use self::exact::{VectorSearch, get_vector_field, parse_query_vector};
pub(crate) use self::targets::get_location;
use crate::fusion::RerankSelector;

/// A search whose allowed vectors are within both of these limits is exact, at next to no cost.
const MAX_EXACT_SEARCH_BYTES: usize = 512 << 10;
const MAX_EXACT_SEARCH_ROW_COUNT: Threshold = Threshold::new(4096, 1..=8);

/// Scanning this many lists under a selective filter costs as much as reading one stored vector.
const LIST_COUNT_PER_EXACT_ROW: usize = 4;

/// With fewer allowed rows for each candidate, even an unrelated text usually has a hit among the candidates.
const MIN_RESTRICTED_ROW_FACTOR: Threshold = Threshold::new(160, 1..=2);

/// Which rows a search compares with the query.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) enum ScanMode {
    /// Reads each vector that neither the bound of its list nor its codes rule out.
    Approximate,
    /// The same with [`Confidence::Exhaustive`]. It gives the result of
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

impl<'a> VectorSearch<'a> {
    /// Opens a search whose calls of [`Self::find_candidates`] pass `mode`. `is_fused` means that
    /// it is one side of a hybrid search.
    pub async fn open_for_mode(
        snapshot: &'a Snapshot,
        query: &VectorQuery,
        mode: ScanMode,
        is_fused: bool,
    ) -> Result<Self, ApiError> {
        let mut search = Self::open(snapshot, query).await?;
        search.query.confidence = match mode {
            ScanMode::Approximate if is_fused => Confidence::Candidates,
            ScanMode::Approximate => Confidence::Results,
            ScanMode::Exhaustive | ScanMode::Exact => Confidence::Exhaustive,
        };
        Ok(search)
    }

    /// Returns the rows in `allowed` that may be among the nearest `limit`, by ascending key. With a
    /// `selector`, it may omit those that do not decide the best fused rows. `timer` is that of the stage.
    pub async fn find_candidates(
        &self,
        mode: ScanMode,
        allowed: &[FixedBitSet],
        limit: usize,
        selector: Option<&SetOnce<RerankSelector>>,
        timer: StageTimer,
    ) -> Result<Vec<Candidate>, RunError> {
        let row_counts: Vec<usize> =
            (0..allowed.len()).map(|i| self.count_rows(i, &allowed[i])).collect();
        let row_count: usize = row_counts.iter().sum();
        let is_small = !MAX_EXACT_SEARCH_ROW_COUNT.is_exceeded_by(row_count)
            && row_count * self.get_vector_bytes() <= MAX_EXACT_SEARCH_BYTES;
        let mode = if is_small || row_count <= 2 * limit { ScanMode::Exact } else { mode };
        let selector = selector.filter(|_| {
            mode == ScanMode::Approximate
                && MIN_RESTRICTED_ROW_FACTOR.is_reached_by(row_count / limit)
        });
        find_candidates(self, allowed, &row_counts, limit, mode, selector, timer).await
    }
}

/// Starts the downloads that [`VectorSearch::find_candidates`] would make first without a filter.
pub(crate) async fn prefetch_lists(
    snapshot: &Snapshot,
    query: &VectorQuery,
    limit: usize,
) -> Result<(), ApiError> {
    let search = VectorSearch::open(snapshot, query).await?;
    let parts = snapshot.load_parts().await?.iter().enumerate().filter(|_| !query.exact);
    for (run, index) in parts.filter_map(|(part_index, _)| search.get_index(part_index)) {
        // A warm search also gets here if its filter yields, and must not rank the centroids twice.
        if !run.is_index_cached() && !index.has_resident_lists() {
            run_scan::prefetch_nearest_lists(run, index, &search.query, limit);
        }
    }
    Ok(())
}

/// Whether reading the `row_count` allowed vectors of a run costs less than finding so few in its lists,
/// nearly all of which that takes. A single list is short, and may be cached without the vectors.
fn is_exact_scan_cheaper(index: &VectorIndex, row_count: usize) -> bool {
    let list_count = index.get_quantizer().get_list_count();
    list_count > 1 && row_count <= 4 + list_count / LIST_COUNT_PER_EXACT_ROW
}

/// Returns the rows that may be among the nearest `limit`, by ascending key.
async fn find_candidates(
    search: &VectorSearch<'_>,
    allowed: &[FixedBitSet],
    row_counts: &[usize],
    limit: usize,
    mode: ScanMode,
    selector: Option<&SetOnce<RerankSelector>>,
    timer: StageTimer,
) -> Result<Vec<Candidate>, RunError> {
    let (mut exact_parts, mut coded_parts) = (Vec::new(), Vec::new());
    for (part_index, &count) in row_counts.iter().enumerate().filter(|(_, count)| **count > 0) {
        let index = search.get_index(part_index);
        if mode == ScanMode::Exact
            || index.is_some_and(|(_, index)| is_exact_scan_cheaper(index, count))
        {
            exact_parts.push(part_index);
        } else {
            coded_parts.push(AllowedRows {
                part_index: part_index as u32,
                rows: &allowed[part_index],
                count,
            });
        }
    }
    let exact_scan = search.scan_exactly(&exact_parts, allowed, limit);
    scan_codes(search, coded_parts, limit, selector, timer, exact_scan).await
}
