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
//! Similar rows share a list, so the nearest rows may be a single observation that came early by
//! chance. A second rule therefore observes lists: see [`ProbePlan::may_miss_lists`].
//!
//! Within a round, a list that [`super::ListRanking`] finds too far is skipped. That ends the scan at
//! the edge of a cluster, which is often well inside the first round.

use std::collections::BTreeSet;
use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::simd::dispatch;
use super::{Candidate, ListRanking, Shortlist};

/// The stopping rule looks at this many nearest rows or more, since fewer are too noisy.
pub const MIN_OBSERVED_ROW_COUNT: usize = 40;
/// The expected count of unscanned lists with a row of the result, for each scanned list with one.
/// Offsets have heavier tails than a normal distribution, so this is far below the allowed 0.05.
const MAX_MISSED_LIST_SHARE: f64 = 0.002;
/// A list without an allowed row has no offset. After such a list, the scan goes on until this many have one.
const MIN_FILTERED_SAMPLE_COUNT: usize = 2 * MIN_LIST_COUNT;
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

/// Returns the probability that a standard normal variable exceeds the non-negative `value`, by the
/// approximation of Börjesson and Sundberg.
fn compute_normal_tail(value: f64) -> f64 {
    let density = (-value * value / 2.0).exp() / std::f64::consts::TAU.sqrt();
    density / (0.661 * value + 0.339 * (value * value + 5.51).sqrt())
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
    /// The least known key of an allowed row of each scanned list, or infinity.
    min_keys: Vec<f64>,
}

impl ProbePlan {
    /// `allowed_count` is the number of rows in all lists that the query may return.
    pub fn new(list_count: usize, allowed_count: usize) -> Self {
        Self { list_count, allowed_count, seen_counts: Vec::new(), min_keys: Vec::new() }
    }

    /// Records that the list at `rank` is scanned, and has `allowed_count` more allowed rows.
    pub fn record_rows(&mut self, rank: usize, allowed_count: usize) {
        self.seen_counts.resize(self.seen_counts.len().max(rank + 1), 0);
        self.seen_counts[rank] += allowed_count;
    }

    /// Records that the list at `rank` has an allowed row with the estimated `key`.
    pub fn record_key(&mut self, rank: usize, key: f64) {
        self.min_keys.resize(self.min_keys.len().max(rank + 1), f64::INFINITY);
        self.min_keys[rank] = self.min_keys[rank].min(key);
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

    /// Whether the later half of the scan has stopped contributing. `late_count` is the sum of
    /// [`Self::count_late_rows`] over the nearest `row_count` rows of all runs that have several lists.
    pub fn has_converged(&self, late_count: usize, row_count: usize, run_share: f64) -> bool {
        self.get_seen_count() as f64 >= get_min_seen_count(row_count, run_share)
            && late_count as f64 <= MAX_LATE_SHARE * row_count as f64
    }

    /// Whether too many unscanned lists are expected to have a row that belongs in `result`, which has
    /// the nearest rows of `shortlist` by ascending key.
    ///
    /// The key of a list's nearest row is that of its centroid plus an *offset*. This fits a normal
    /// distribution to the offsets of the scanned lists, and applies it to the other centroids.
    pub fn may_miss_lists(
        &self,
        ranking: &mut ListRanking,
        shortlist: &Shortlist,
        result: &[Candidate],
        run_share: f64,
    ) -> bool {
        let keys = self.min_keys.iter().enumerate().filter(|(_, key)| key.is_finite());
        let offsets = Vec::from_iter(keys.map(|(rank, key)| key - ranking.get_centroid_key(rank)));
        if offsets.len() < MIN_FILTERED_SAMPLE_COUNT && self.seen_counts.contains(&0) {
            return true;
        }
        let (Some(last_row), [_, _, ..]) = (result.last(), &offsets[..]) else { return false };
        let sample_count = offsets.len() as f64;
        let mean = offsets.iter().sum::<f64>() / sample_count;
        let square_sum = offsets.iter().map(|offset| (offset - mean).powi(2)).sum::<f64>();
        // The second factor adds the error of `mean`.
        let variance = square_sum / (sample_count - 1.0) * (1.0 + 1.0 / sample_count);
        let result_lists =
            BTreeSet::from_iter(result.iter().map(|row| (row.part_index, row.list_rank)));
        let mut remaining_budget = MAX_MISSED_LIST_SHARE * result_lists.len() as f64 * run_share;
        for rank in self.seen_counts.len()..self.list_count {
            ranking.rank_lists(rank + 1);
            let gap = ranking.get_centroid_key(rank) + mean - last_row.key;
            let probability = compute_normal_tail((gap / variance.sqrt()).max(0.0));
            let max_missed_count = probability * (self.list_count - rank) as f64;
            if ranking.has_ascending_keys() && max_missed_count <= remaining_budget {
                break;
            }
            if !ranking.is_list_too_far(rank, shortlist) {
                remaining_budget -= probability;
            }
            if remaining_budget < 0.0 {
                return true;
            }
        }
        false
    }

    /// Returns the ranks of the lists to scan next, which is empty if no allowed row is left.
    pub fn plan_next_round(&self) -> Range<usize> {
        let scanned_count = self.seen_counts.len();
        match self.get_seen_count() >= self.allowed_count {
            true => scanned_count..scanned_count,
            false => scanned_count..self.list_count.min(2 * scanned_count),
        }
    }
}
