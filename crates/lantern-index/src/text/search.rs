//! The best rows of one run, by block-max MaxScore.
//!
//! Rows are processed in windows. In each, the clauses whose bounds sum to less than the current
//! threshold cannot produce a result by themselves, so they are only probed for the candidates
//! that the other clauses, the drivers, produce. A conjunction is driven by its rarest token.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use lantern_threshold::Threshold;

use super::best_rows::BestRows;
use super::clause_cursor::ClauseCursor;
use super::cursor::PostingCursor;
use super::posting_batch::PostingBatch;
use super::{Bm25Scorer, PhraseMatcher, PostingList, RowLengths};
use crate::codec::DecodeError;

/// Without a threshold the first window is small, so that one exists early. Later windows double.
const FIRST_WINDOW_ROW_COUNT: Threshold = Threshold::new(512, 1..=16);
/// The scores of a window of at most this many rows are summed in an array.
const DENSE_WINDOW_ROW_COUNT: u32 = 8192;
/// The window of rare clauses grows to hold this many postings, so that their cache misses overlap.
const SPARSE_WINDOW_POSTING_COUNT: u64 = 256;

/// What one run stores for one clause.
#[derive(Clone, Copy)]
pub struct ClausePostings<'a> {
    pub list: PostingList<'a>,
    /// Needed only for phrases.
    pub positions: &'a [u8],
    pub lengths: &'a RowLengths,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScoredRow {
    pub ordinal: u32,
    pub score: f64,
}

/// The state of a search of one run. Call [`RunSearch::search_window`] until it returns false.
pub(super) struct RunSearch<'a> {
    scorer: &'a Bm25Scorer<'a>,
    /// The clauses that have postings, in order of evaluation within the current window.
    cursors: Vec<ClauseCursor<'a>>,
    /// For each clause of a phrase query, a second cursor with its encoded positions.
    phrase_cursors: Vec<(PostingCursor<'a>, &'a [u8])>,
    /// For a conjunction, the number of leading cursors that belong to its rarest token.
    required_driver_count: Option<usize>,
    batch: PostingBatch,
    allowed: &'a FixedBitSet,
    next_window: Range<u32>,
    max_window_length: u32,
    accumulators: Vec<f64>,
    candidates: Vec<ScoredRow>,
    /// The index of the candidate that is being tested, and its positions of each clause.
    candidate_index: usize,
    positions: Vec<Vec<u32>>,
    phrase_matcher: PhraseMatcher,
}

impl<'a> RunSearch<'a> {
    /// The memory of one clause: its cursor, and the spare capacity of their list.
    pub const CLAUSE_BYTES: usize = size_of::<PostingCursor>() + 2 * size_of::<ClauseCursor>();

    /// Searches the rows in `allowed`. `postings` has an entry for each clause.
    pub fn new(
        scorer: &'a Bm25Scorer<'a>,
        postings: &[Option<ClausePostings<'a>>],
        allowed: &'a FixedBitSet,
        has_threshold: bool,
    ) -> Result<Self, DecodeError> {
        let groups = &scorer.query.groups;
        let count_postings = |group_index: usize| -> u64 {
            let lists = postings[groups[group_index].clauses.clone()].iter().flatten();
            lists.map(|postings| u64::from(postings.list.get_posting_count())).sum()
        };
        let mut group_order: Vec<usize> = (0..groups.len()).collect();
        group_order.sort_by_key(|&index| (!groups[index].is_required, count_postings(index)));
        let driver_group = group_order.first().copied().filter(|&index| groups[index].is_required);
        if driver_group.is_some_and(|index| count_postings(index) == 0) {
            group_order.clear();
        }
        let (mut cursors, mut batch) = (Vec::new(), PostingBatch::default());
        for group_index in group_order {
            for index in groups[group_index].clauses.clone() {
                if let Some(postings) = postings[index] {
                    let scorer = scorer.clauses[index];
                    let cursor =
                        ClauseCursor::new(postings, scorer, group_index, allowed, &mut batch);
                    cursors.push(cursor?);
                }
            }
        }
        let phrase_cursors: Vec<_> = (postings.iter().filter(|_| scorer.query.needs_positions()))
            .map(|postings| postings.map(|p| (p.list, p.positions)).unwrap_or_default())
            .map(|(list, positions)| (PostingCursor::new(list), positions))
            .collect();
        let required_driver_count = driver_group
            .map(|index| cursors.iter().take_while(|cursor| cursor.group_index == index).count());
        let posting_count: u64 = cursors.iter().map(|cursor| u64::from(cursor.posting_count)).sum();
        let max_window_length =
            (SPARSE_WINDOW_POSTING_COUNT * allowed.len() as u64 / posting_count.max(1))
                .clamp(DENSE_WINDOW_ROW_COUNT.into(), u32::MAX.into()) as u32;
        let first_window_length = FIRST_WINDOW_ROW_COUNT.get_limit_for(allowed.len()) as u32;
        Ok(Self {
            max_window_length,
            candidate_index: 0,
            positions: vec![Vec::new(); phrase_cursors.len()],
            phrase_matcher: PhraseMatcher::default(),
            scorer,
            cursors,
            phrase_cursors,
            required_driver_count,
            batch,
            allowed,
            next_window: 0..if has_threshold { max_window_length } else { first_window_length },
            accumulators: Vec::new(),
            candidates: Vec::new(),
        })
    }

    pub fn get_next_ordinal(&self) -> u32 {
        self.next_window.start
    }

    /// Searches the next window of rows, or continues to match its phrases. Returns false if none
    /// was left.
    pub fn search_window(&mut self, best_rows: &mut BestRows) -> Result<bool, DecodeError> {
        if self.phrase_matcher.is_within_row() {
            return self.accept_candidates(self.candidate_index, best_rows).map(|()| true);
        }
        let window = self.next_window.start..self.next_window.end.min(self.allowed.len() as u32);
        if window.is_empty() || self.cursors.is_empty() {
            return Ok(false);
        }
        self.next_window =
            window.end..window.end.saturating_add(window.end.min(self.max_window_length));
        let threshold = best_rows.get_threshold();
        self.cursors.iter_mut().for_each(|cursor| cursor.start_window(&window));
        let total_bound: f64 = self.cursors.iter().map(|cursor| cursor.get_bound()).sum();
        if total_bound >= threshold {
            let driver_count =
                self.required_driver_count.unwrap_or_else(|| self.choose_drivers(threshold));
            if driver_count == 0 {
                return Ok(true);
            }
            self.collect_candidates(window, driver_count, total_bound, threshold)?;
            self.probe_candidates(driver_count, threshold)?;
            self.accept_candidates(0, best_rows)?;
        }
        Ok(true)
    }

    /// Orders the cursors of a disjunction by bound for each posting, and returns how many of
    /// them must drive.
    fn choose_drivers(&mut self, threshold: f64) -> usize {
        let get_priority =
            |cursor: &ClauseCursor| cursor.get_bound() / f64::from(cursor.posting_count);
        self.cursors.sort_by(|left, right| get_priority(right).total_cmp(&get_priority(left)));
        let mut probed_bound = 0.0;
        let last_driver = self.cursors.iter().rposition(|cursor| {
            probed_bound += cursor.get_bound();
            cursor.bound.is_some() && probed_bound >= threshold
        });
        last_driver.map_or(0, |index| index + 1)
    }

    /// Replaces the candidates with the allowed rows of the drivers that can reach the threshold.
    fn collect_candidates(
        &mut self,
        window: Range<u32>,
        driver_count: usize,
        total_bound: f64,
        threshold: f64,
    ) -> Result<(), DecodeError> {
        let (drivers, probed) = self.cursors.split_at_mut(driver_count);
        let probed_bound: f64 = probed.iter().map(|cursor| cursor.get_bound()).sum();
        let candidates = &mut self.candidates;
        let (allowed, batch) = (self.allowed, &mut self.batch);
        let get_min_score = |driver: &ClauseCursor| threshold - (total_bound - driver.get_bound());
        candidates.clear();
        if driver_count == 1 || self.max_window_length > DENSE_WINDOW_ROW_COUNT {
            for driver in drivers {
                let (ordinals, scores) =
                    driver.score_window(window.clone(), allowed, get_min_score(driver), batch)?;
                let create_row = |(&ordinal, &score)| ScoredRow { ordinal, score };
                candidates.extend(ordinals.iter().zip(scores).map(create_row));
            }
            if driver_count > 1 {
                sum_scores_by_row(candidates);
            }
            retain_rows(candidates, |_, score| score + probed_bound >= threshold);
            return Ok(());
        }
        let accumulators = &mut self.accumulators;
        accumulators.resize(accumulators.len().max(window.len()), 0.0);
        let mut matched = [0u64; DENSE_WINDOW_ROW_COUNT as usize / 64];
        for driver in drivers {
            let (ordinals, scores) =
                driver.score_window(window.clone(), allowed, get_min_score(driver), batch)?;
            for (ordinal, score) in ordinals.iter().zip(scores) {
                let index = (ordinal - window.start) as usize;
                accumulators[index] += score;
                matched[index / 64] |= 1 << (index % 64);
            }
        }
        for (word_index, &(mut word)) in matched[..window.len().div_ceil(64)].iter().enumerate() {
            while word != 0 {
                let index = word_index * 64 + word.trailing_zeros() as usize;
                let score = std::mem::take(&mut accumulators[index]);
                candidates.push(ScoredRow { ordinal: window.start + index as u32, score });
                word &= word - 1;
            }
        }
        retain_rows(candidates, |_, score| score + probed_bound >= threshold);
        Ok(())
    }

    /// Adds the scores of the other clauses, dropping candidates as soon as they cannot match or
    /// cannot reach the threshold.
    fn probe_candidates(&mut self, driver_count: usize, threshold: f64) -> Result<(), DecodeError> {
        let is_conjunction = self.required_driver_count.is_some();
        let mut remaining = &mut self.cursors[driver_count..];
        while let Some(first) = remaining.first().filter(|_| !self.candidates.is_empty()) {
            let group_index = first.group_index;
            let is_required = is_conjunction && self.scorer.query.groups[group_index].is_required;
            let length = remaining.iter().take_while(|c| c.group_index == group_index).count();
            let group;
            (group, remaining) = remaining.split_at_mut(length);
            let remaining_bound: f64 = remaining.iter().map(|cursor| cursor.get_bound()).sum();
            let mut is_match = vec![false; if is_required { self.candidates.len() } else { 0 }];
            for clause in group.iter_mut().filter(|clause| clause.bound.is_some()) {
                let (indexes, scores) = clause.score_rows(&self.candidates, &mut self.batch)?;
                for (&index, score) in indexes.iter().zip(scores) {
                    self.candidates[index as usize].score += score;
                    if is_required {
                        is_match[index as usize] = true;
                    }
                }
            }
            retain_rows(&mut self.candidates, |index, score| {
                (!is_required || is_match[index]) & (score + remaining_bound >= threshold)
            });
        }
        Ok(())
    }

    fn accept_candidates(
        &mut self,
        first_index: usize,
        best_rows: &mut BestRows,
    ) -> Result<(), DecodeError> {
        for index in first_index..self.candidates.len() {
            let row = self.candidates[index];
            if row.score < best_rows.get_threshold() {
                continue;
            }
            if !self.phrase_matcher.is_within_row() {
                for ((cursor, encoded), output) in
                    self.phrase_cursors.iter_mut().zip(&mut self.positions)
                {
                    cursor.read_positions(row.ordinal, encoded, output)?;
                }
            }
            let Some(is_match) = self.phrase_matcher.match_row(self.scorer.query, &self.positions)
            else {
                self.candidate_index = index;
                break;
            };
            if is_match {
                best_rows.add_row(row);
            }
        }
        Ok(())
    }
}

/// Sorts `rows` by ordinal, and replaces those of one ordinal with the sum of their scores.
pub(super) fn sum_scores_by_row(rows: &mut Vec<ScoredRow>) {
    // The stable sort merges the ascending sequences of the clauses.
    rows.sort_by_key(|row| row.ordinal);
    rows.dedup_by(|row, kept| {
        if row.ordinal == kept.ordinal {
            kept.score += row.score;
        }
        row.ordinal == kept.ordinal
    });
}

/// Like [`Vec::retain`], but without a branch. `is_kept` takes the index and the score of a row.
#[inline(always)]
fn retain_rows(rows: &mut Vec<ScoredRow>, is_kept: impl Fn(usize, f64) -> bool) {
    let (slice, mut kept_count) = (rows.as_mut_slice(), 0);
    for index in 0..slice.len() {
        let row = slice[index];
        slice[kept_count] = row;
        kept_count += usize::from(is_kept(index, row.score));
    }
    rows.truncate(kept_count);
}
