//! Decides how many lists of a run to scan.
//!
//! No fixed number suits all data: tight clusters need one list, uniform noise needs all, and a
//! filter or a deletion can empty the lists near the query. So the number doubles until the later
//! half of what was scanned has stopped contributing to the nearest rows.
//!
//! The runs that have several lists take this decision together, so that all are scanned to a
//! similar depth. Rows of parts that are scanned whole are left out of it: they would crowd out the
//! late rows and end the scan early.
//!
//! Near-duplicates share a list, so they are one observation. If the nearest rows are too few
//! observations, the scan is repeated for more rows.
//!
//! Within a round, a list that [`super::ListRanking`] finds too far is skipped. That ends the scan at
//! the edge of a cluster, which is often well inside the first round.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::Candidate;
use super::simd::dispatch;

/// The stopping rule looks at this many nearest rows or more, since fewer are too noisy.
pub const MIN_OBSERVED_ROW_COUNT: usize = 40;
/// The observations that those rows must amount to.
const MIN_OBSERVATION_COUNT: usize = 24;
/// Enough for groups of 100 near-duplicates. It bounds the cost of larger groups.
const MAX_OBSERVED_ROW_COUNT: usize = 100 * MIN_OBSERVED_ROW_COUNT;
/// Rows of one list are near-duplicates if their keys are within this many deviations.
const MAX_DUPLICATE_DEVIATIONS: f64 = 0.25;
/// The share of the nearest rows that may come from the later half when the scan stops. The lists
/// that were not scanned then hold a smaller share still.
const MAX_LATE_SHARE: f64 = 0.06;
/// The first round scans at least this many lists, and one in `FIRST_ROUND_DIVISOR`.
const MIN_LIST_COUNT: usize = 8;
const FIRST_ROUND_DIVISOR: usize = 64;
/// The scan sees at least this many allowed rows for each of the nearest rows.
const MIN_OVERSAMPLING: f64 = 8.0;
/// A run with less than this share of the allowed rows has lower minimums.
const FULL_MINIMUM_SHARE: f64 = 0.25;

/// List counts grow with the square root of the row count, so that with this factor runs of any size
/// start with a similar fraction of their lists.
fn get_minimum_factor(run_share: f64) -> f64 {
    (run_share / FULL_MINIMUM_SHARE).sqrt().min(1.0)
}

fn get_min_seen_count(row_count: usize, run_share: f64) -> f64 {
    row_count as f64 * (MIN_OVERSAMPLING * run_share).max(get_minimum_factor(run_share))
}

/// Given the `nearest` rows of a scan for `row_count` rows, by ascending key, returns the row count
/// for which it has to be repeated, if any.
pub fn plan_repeated_scan(nearest: &[Candidate], row_count: usize) -> Option<usize> {
    let mut rows = nearest.get(..row_count)?.to_vec();
    rows.sort_by_key(|row| (row.part_index, row.list_rank));
    rows.dedup_by(|row, first| {
        (row.part_index, row.list_rank) == (first.part_index, first.list_rank)
            && row.key - first.key <= MAX_DUPLICATE_DEVIATIONS * first.deviation
    });
    (rows.len() < MIN_OBSERVATION_COUNT && row_count < MAX_OBSERVED_ROW_COUNT)
        .then(|| (row_count * MIN_OBSERVED_ROW_COUNT / rows.len()).min(MAX_OBSERVED_ROW_COUNT))
}

/// Counts the rows in both sets, with the population count instruction that the baseline lacks.
pub fn count_common_rows(left: &FixedBitSet, right: &FixedBitSet) -> usize {
    let words = left.as_slice().iter().zip(right.as_slice());
    dispatch(
        #[inline(always)]
        || words.map(|(left, right)| (left & right).count_ones() as usize).sum(),
    )
}

/// The progress of the scan of one run.
pub struct ProbePlan {
    list_count: usize,
    allowed_count: usize,
    /// The number of allowed rows in each scanned list, by rank.
    seen_counts: Vec<usize>,
}

impl ProbePlan {
    /// `allowed_count` is the number of rows in all lists that the query may return.
    pub fn new(list_count: usize, allowed_count: usize) -> Self {
        Self { list_count, allowed_count, seen_counts: Vec::new() }
    }

    /// Records that the list at `rank` is scanned, and has `allowed_count` more allowed rows.
    pub fn record_rows(&mut self, rank: usize, allowed_count: usize) {
        self.seen_counts.resize(self.seen_counts.len().max(rank + 1), 0);
        self.seen_counts[rank] += allowed_count;
    }

    /// Records that the list at `rank` is too far to scan. Its rows count as seen and rejected.
    pub fn record_skipped_list(&mut self, rank: usize) {
        self.record_rows(rank, self.allowed_count / self.list_count);
    }

    fn get_seen_count(&self) -> usize {
        self.seen_counts.iter().sum()
    }

    /// Returns the ranks of the lists to scan first, to find `row_count` rows. `run_share` is this
    /// run's share of the allowed rows of all runs.
    pub fn plan_first_round(&self, row_count: usize, run_share: f64) -> Range<usize> {
        let row_share = get_min_seen_count(row_count, run_share) / self.allowed_count.max(1) as f64;
        // Twice the lists that would hold enough rows if a filter spread them evenly.
        let for_rows = (2.0 * row_share * self.list_count as f64) as usize;
        let min_count = (MIN_LIST_COUNT as f64 * get_minimum_factor(run_share)).ceil() as usize;
        // The stopping rule needs two halves.
        let count = min_count.max(2).max(self.list_count / FIRST_ROUND_DIVISOR).max(for_rows);
        0..count.min(self.list_count)
    }

    /// Counts the rows of `nearest`, all of this run, that come from the later half of the scan:
    /// by lists or by allowed rows, whichever starts first.
    pub fn count_late_rows<'a>(&self, nearest: impl Iterator<Item = &'a Candidate>) -> usize {
        let (seen_count, mut cumulative_count) = (self.get_seen_count(), 0);
        let is_before_median = |count: &&usize| {
            cumulative_count += **count;
            cumulative_count * 2 < seen_count
        };
        let median_rank = self.seen_counts.iter().take_while(is_before_median).count();
        let first_late_rank = (self.seen_counts.len() / 2).min(median_rank + 1) as u32;
        nearest.filter(|candidate| candidate.list_rank >= first_late_rank).count()
    }

    /// Returns the ranks of the lists to scan next, which is empty if the scan is complete.
    /// `late_count` is the sum of [`Self::count_late_rows`] over the nearest `row_count` rows of all
    /// runs that have several lists.
    pub fn plan_next_round(
        &self,
        late_count: usize,
        row_count: usize,
        run_share: f64,
    ) -> Range<usize> {
        let (scanned_count, seen_count) = (self.seen_counts.len(), self.get_seen_count());
        let has_converged = seen_count as f64 >= get_min_seen_count(row_count, run_share)
            && late_count as f64 <= MAX_LATE_SHARE * row_count as f64;
        let is_complete = has_converged || seen_count >= self.allowed_count;
        scanned_count..if is_complete {
            scanned_count
        } else {
            self.list_count.min(2 * scanned_count)
        }
    }
}
