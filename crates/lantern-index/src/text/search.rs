//! The best rows of one run, by block-max MaxScore.
//!
//! Rows are processed in windows. In each, the clauses whose bounds sum to less than the current
//! threshold cannot produce a result by themselves, so they are only probed for the candidates
//! that the other clauses, the drivers, produce. A conjunction is driven by its rarest token.
//!
//! A disjunction of a few clauses with many postings uses [`BitmapSearch`] in each window instead.

use std::ops::{Range, RangeInclusive};

use fixedbitset::FixedBitSet;
use lantern_threshold::Threshold;

use super::bitmap_search::{BitmapSearch, WINDOW_ROW_COUNT};
use super::clause_bitmap::ClauseBitmap;
use super::clause_cursor::ClauseCursor;
use super::cursor::PostingCursor;
use super::passes::ClauseRole;
use super::posting_batch::PostingBatch;
use super::{Bm25Scorer, PhraseMatcher, PostingList, RowLengths, SearchPass};
use crate::codec::DecodeError;

/// Without a threshold the first window is small, so that one exists early. Later windows double.
const FIRST_WINDOW_ROW_COUNT: Threshold = Threshold::new(512, 1..=16);
/// The scores of a window of at most this many rows are summed in an array.
const DENSE_WINDOW_ROW_COUNT: u32 = 8192;
/// The window of rare clauses grows to hold this many postings, so that their cache misses overlap.
const SPARSE_WINDOW_POSTING_COUNT: u64 = 256;
/// A bitmap costs time for each row of the run, which sparser postings do not repay.
const MAX_ROWS_PER_BITMAP_POSTING: Threshold = Threshold::new(128, 2..=64);
/// Cursors are as fast for two clauses. Beyond the end, too many sets of clauses reach a threshold.
const BITMAP_CLAUSE_COUNTS: RangeInclusive<usize> = 3..=16;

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
pub struct RunSearch<'a> {
    scorer: &'a Bm25Scorer<'a>,
    /// The clauses that have postings, in order of evaluation within the current window.
    cursors: Vec<ClauseCursor<'a>>,
    /// If this is set, it has the clauses, and `cursors` is empty.
    bitmap_search: Option<BitmapSearch<'a>>,
    /// For each clause of a phrase query, a second cursor with its encoded positions.
    phrase_cursors: Vec<(PostingCursor<'a>, &'a [u8])>,
    /// For a conjunction, the number of leading cursors that belong to its rarest token.
    required_driver_count: Option<usize>,
    batch: PostingBatch,
    allowed: &'a FixedBitSet,
    /// Ascending.
    excluded_ordinals: Vec<u32>,
    limit: usize,
    next_window: Range<u32>,
    max_window_length: u32,
    /// A row needs at least this score.
    threshold: f64,
    accumulators: Vec<f64>,
    candidates: Vec<ScoredRow>,
    /// The index of the candidate that is being tested, and its positions of each clause.
    candidate_index: usize,
    positions: Vec<Vec<u32>>,
    phrase_matcher: PhraseMatcher,
    best_rows: Vec<ScoredRow>,
}

impl<'a> RunSearch<'a> {
    /// The memory of one clause: its cursor, and the spare capacity of their list.
    pub const CLAUSE_BYTES: usize = size_of::<PostingCursor>() + 2 * size_of::<ClauseCursor>();

    /// Searches for the best `limit` rows in `allowed` that score at least `min_score`. `postings`
    /// has an entry for each clause.
    pub fn new(
        scorer: &'a Bm25Scorer<'a>,
        pass: &SearchPass,
        postings: &[Option<ClausePostings<'a>>],
        allowed: &'a FixedBitSet,
        limit: usize,
        min_score: f64,
    ) -> Result<Self, DecodeError> {
        let groups = &scorer.query.groups;
        let count_postings = |group_index: usize| -> u64 {
            let lists = postings[groups[group_index].clauses.clone()].iter().flatten();
            lists.map(|postings| u64::from(postings.list.get_posting_count())).sum()
        };
        let mut group_order: Vec<usize> = (0..groups.len()).collect();
        group_order.sort_by_key(|&index| (!groups[index].is_required, count_postings(index)));
        let driver_group = group_order.first().copied().filter(|&index| groups[index].is_required);
        let bitmap_search = open_bitmap_search(scorer, pass, postings, allowed.len())?;
        if limit == 0
            || bitmap_search.is_some()
            || driver_group.is_some_and(|index| count_postings(index) == 0)
        {
            group_order.clear();
        }
        let (mut cursors, mut batch) = (Vec::new(), PostingBatch::default());
        for group_index in group_order {
            for index in groups[group_index].clauses.clone() {
                let (role, scorer) = (pass.roles[index], scorer.clauses[index]);
                if let Some(postings) = postings[index].filter(|_| role != ClauseRole::Finished) {
                    let can_drive = role == ClauseRole::Searched;
                    let cursor = ClauseCursor::new(
                        postings,
                        scorer,
                        group_index,
                        can_drive,
                        allowed,
                        &mut batch,
                    );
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
        let drivers = cursors.iter().filter(|cursor| cursor.can_drive);
        let posting_count: u64 = drivers.map(|cursor| u64::from(cursor.posting_count)).sum();
        let max_window_length =
            (SPARSE_WINDOW_POSTING_COUNT * allowed.len() as u64 / posting_count.max(1))
                .clamp(DENSE_WINDOW_ROW_COUNT.into(), u32::MAX.into()) as u32;
        let first_window_length = FIRST_WINDOW_ROW_COUNT.get_limit_for(allowed.len()) as u32;
        let (first_window_length, max_window_length) = match bitmap_search {
            Some(_) => (first_window_length.next_multiple_of(64), WINDOW_ROW_COUNT),
            None => (first_window_length, max_window_length),
        };
        Ok(Self {
            max_window_length,
            candidate_index: 0,
            positions: vec![Vec::new(); phrase_cursors.len()],
            phrase_matcher: PhraseMatcher::default(),
            scorer,
            cursors,
            bitmap_search: bitmap_search.filter(|_| limit > 0),
            phrase_cursors,
            required_driver_count,
            batch,
            allowed,
            excluded_ordinals: Vec::new(),
            limit,
            next_window: 0..if min_score > 0.0 { max_window_length } else { first_window_length },
            threshold: min_score,
            accumulators: Vec::new(),
            candidates: Vec::new(),
            best_rows: Vec::new(),
        })
    }

    /// Omits the rows that the caller has kept from an earlier pass. This pass would return them
    /// without the scores of the finished clauses.
    pub fn exclude_rows(&mut self, mut ordinals: Vec<u32>) {
        ordinals.sort_unstable();
        self.excluded_ordinals = ordinals;
    }

    /// Searches the next window of rows, or continues to match its phrases. Returns false if none
    /// was left.
    pub fn search_window(&mut self) -> Result<bool, DecodeError> {
        if self.phrase_matcher.is_within_row() {
            return self.accept_candidates(self.candidate_index).map(|()| true);
        }
        let window = self.next_window.start..self.next_window.end.min(self.allowed.len() as u32);
        if window.is_empty() || self.cursors.is_empty() && self.bitmap_search.is_none() {
            return Ok(false);
        }
        self.next_window =
            window.end..window.end.saturating_add(window.end.min(self.max_window_length));
        if let Some(search) = &mut self.bitmap_search {
            let (candidates, batch) = (&mut self.candidates, &mut self.batch);
            search.search_window(window, self.allowed, self.threshold, candidates, batch)?;
            return self.accept_candidates(0).map(|()| true);
        }
        self.cursors.iter_mut().for_each(|cursor| cursor.start_window(&window));
        let total_bound: f64 = self.cursors.iter().map(|cursor| cursor.get_bound()).sum();
        if total_bound >= self.threshold {
            let driver_count = self.required_driver_count.unwrap_or_else(|| self.choose_drivers());
            if driver_count == 0 {
                return Ok(true);
            }
            self.collect_candidates(window, driver_count, total_bound)?;
            self.probe_candidates(driver_count)?;
            self.accept_candidates(0)?;
        }
        Ok(true)
    }

    /// Returns the best rows in no particular order. Of rows that tie, lower ordinals are kept.
    pub fn finish(mut self) -> Vec<ScoredRow> {
        self.raise_threshold();
        self.best_rows
    }

    /// Orders the cursors of a disjunction by bound for each posting, and returns how many of
    /// them must drive.
    fn choose_drivers(&mut self) -> usize {
        let get_priority =
            |cursor: &ClauseCursor| cursor.get_bound() / f64::from(cursor.posting_count);
        self.cursors.sort_by(|left, right| {
            (right.can_drive.cmp(&left.can_drive))
                .then_with(|| get_priority(right).total_cmp(&get_priority(left)))
        });
        let mut probed_bound = 0.0;
        let last_driver = self.cursors.iter().rposition(|cursor| {
            probed_bound += cursor.get_bound();
            cursor.can_drive && cursor.bound.is_some() && probed_bound >= self.threshold
        });
        last_driver.map_or(0, |index| index + 1)
    }

    /// Replaces the candidates with the allowed rows of the drivers that can reach the threshold.
    fn collect_candidates(
        &mut self,
        window: Range<u32>,
        driver_count: usize,
        total_bound: f64,
    ) -> Result<(), DecodeError> {
        let (drivers, probed) = self.cursors.split_at_mut(driver_count);
        let probed_bound: f64 = probed.iter().map(|cursor| cursor.get_bound()).sum();
        let (threshold, candidates) = (self.threshold, &mut self.candidates);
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
    fn probe_candidates(&mut self, driver_count: usize) -> Result<(), DecodeError> {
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
            let threshold = self.threshold;
            retain_rows(&mut self.candidates, |index, score| {
                (!is_required || is_match[index]) & (score + remaining_bound >= threshold)
            });
        }
        Ok(())
    }

    fn accept_candidates(&mut self, first_index: usize) -> Result<(), DecodeError> {
        for index in first_index..self.candidates.len() {
            let row = self.candidates[index];
            if row.score < self.threshold
                || self.excluded_ordinals.binary_search(&row.ordinal).is_ok()
            {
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
                self.best_rows.push(row);
                if self.best_rows.len() > self.limit + self.limit / 2 {
                    self.raise_threshold();
                }
            }
        }
        Ok(())
    }

    /// Keeps the best `limit` rows. Later rows have higher ordinals, so they must beat the worst.
    fn raise_threshold(&mut self) {
        if self.best_rows.len() > self.limit {
            let (_, worst, _) =
                self.best_rows.select_nth_unstable_by(self.limit - 1, |left, right| {
                    right.score.total_cmp(&left.score).then(left.ordinal.cmp(&right.ordinal))
                });
            self.threshold = worst.score.next_up();
            self.best_rows.truncate(self.limit);
        }
    }
}

/// Returns `None` if cursors are faster for this pass, or the query is no disjunction.
fn open_bitmap_search<'a>(
    scorer: &Bm25Scorer,
    pass: &SearchPass,
    postings: &[Option<ClausePostings<'a>>],
    row_count: usize,
) -> Result<Option<BitmapSearch<'a>>, DecodeError> {
    let clauses = (postings.iter().zip(&pass.roles).zip(&scorer.clauses))
        .filter(|((_, role), _)| **role != ClauseRole::Finished)
        .filter_map(|((postings, role), scorer)| {
            Some(((*postings)?, *scorer, *role == ClauseRole::Searched))
        });
    let drivers = clauses.clone().filter(|(_, _, can_drive)| *can_drive);
    let posting_count: usize =
        drivers.map(|driver| driver.0.list.get_posting_count() as usize).sum();
    if !scorer.query.is_disjunction()
        || !BITMAP_CLAUSE_COUNTS.contains(&clauses.clone().count())
        || MAX_ROWS_PER_BITMAP_POSTING
            .is_exceeded_by(row_count.checked_div(posting_count).unwrap_or(usize::MAX))
    {
        return Ok(None);
    }
    let bitmaps =
        clauses.map(|(postings, scorer, can_drive)| ClauseBitmap::new(postings, scorer, can_drive));
    Ok(Some(BitmapSearch::new(bitmaps.collect::<Result<_, _>>()?)))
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
pub(super) fn retain_rows(rows: &mut Vec<ScoredRow>, is_kept: impl Fn(usize, f64) -> bool) {
    let (slice, mut kept_count) = (rows.as_mut_slice(), 0);
    for index in 0..slice.len() {
        let row = slice[index];
        slice[kept_count] = row;
        kept_count += usize::from(is_kept(index, row.score));
    }
    rows.truncate(kept_count);
}
