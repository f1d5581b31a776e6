//! The best rows of a disjunction, found by combining bitmaps of its clauses.
//!
//! MaxScore scores every posting of the clauses that drive, and then looks each of those rows up in
//! the other lists. But once there is a threshold, few rows can reach it: those with several clauses,
//! and those with a high frequency of one. So this sets one bit for each posting in a window, which
//! takes a tenth of the time of scoring and probing it, and finds those rows as candidates.
//!
//! A candidate starts with the sum of the bounds of its clauses. Clause by clause, a bound is replaced
//! with the score, and the candidate is dropped once the sum is below the threshold. Bounds and scores
//! are multiples of the same power of two, so the last sum is the exact score.

use std::ops::{Range, RangeInclusive};

use fixedbitset::FixedBitSet;
use lantern_threshold::Threshold;

use super::best_rows::BestRows;
use super::bound_sums::find_reaching_rows;
use super::clause_bitmap::{
    Candidates, ClauseBitmap, LINE_WORD_COUNT, MAX_CANDIDATE_COUNT, WINDOW_WORD_COUNT, WindowBitmap,
};
use super::{Bm25Scorer, ClausePostings, ScoredRow};
use crate::codec::DecodeError;
use crate::dispatch::dispatch;

const WINDOW_ROW_COUNT: u32 = 64 * WINDOW_WORD_COUNT as u32;
/// Without a threshold the first window is small, so that one exists early. Later windows double.
const FIRST_WINDOW_ROW_COUNT: Threshold = Threshold::new(1024, 1..=16);
/// A bitmap costs time for each row of the run, which sparser postings do not repay.
const MAX_ROWS_PER_POSTING: Threshold = Threshold::new(512, 1..=16);
/// Creating the cursor of a clause costs as much as this many postings.
const CURSOR_POSTING_COUNT: usize = 8;
/// A single clause has nothing to combine. Each candidate is tested for every clause.
const CLAUSE_COUNTS: RangeInclusive<usize> = 2..=64;

/// Searches one run after another with the same buffers.
pub(super) struct BitmapSearch<'a> {
    /// Those from `clause_count` on belong to earlier runs. They are boxed because they are sorted.
    #[allow(clippy::vec_box)]
    clauses: Vec<Box<ClauseBitmap<'a>>>,
    clause_count: usize,
    next_window: Range<u32>,
    matches: WindowBitmap,
    candidates: Candidates,
}

impl<'a> BitmapSearch<'a> {
    /// Returns the memory that the search of a query with `clause_count` clauses takes at most.
    pub fn estimate_bytes(clause_count: usize) -> usize {
        match CLAUSE_COUNTS.contains(&clause_count) {
            true => size_of::<Self>() + clause_count * ClauseBitmap::MAX_BYTES,
            false => 0,
        }
    }

    pub fn new() -> Box<Self> {
        Box::new(Self {
            clauses: Vec::new(),
            clause_count: 0,
            next_window: 0..0,
            matches: WindowBitmap::new(),
            candidates: Candidates::new(),
        })
    }

    /// Returns whether the query is a disjunction for which cursors are slower on a run of `row_count` rows.
    pub fn is_preferred(
        scorer: &Bm25Scorer,
        postings: &[Option<ClausePostings>],
        row_count: usize,
    ) -> bool {
        let lists = postings.iter().flatten().map(|postings| postings.list);
        let posting_count: usize = lists.map(|list| list.get_posting_count() as usize).sum();
        CLAUSE_COUNTS.contains(&postings.len())
            && scorer.query.is_disjunction()
            && !MAX_ROWS_PER_POSTING
                .is_exceeded_by(row_count / (posting_count + CURSOR_POSTING_COUNT * postings.len()))
    }

    /// Moves to the start of a run. `postings` has an entry for each clause.
    pub fn start_run(
        &mut self,
        scorer: &Bm25Scorer,
        postings: &[Option<ClausePostings<'a>>],
        row_count: usize,
        has_threshold: bool,
    ) -> Result<(), DecodeError> {
        self.clause_count = 0;
        for (postings, &scorer) in postings.iter().zip(&scorer.clauses) {
            let Some(postings) = *postings else { continue };
            if self.clause_count == self.clauses.len() {
                self.clauses.push(ClauseBitmap::new(postings, scorer));
            }
            self.clauses[self.clause_count].start_run(postings, scorer)?;
            self.clause_count += 1;
        }
        let first_row_count =
            FIRST_WINDOW_ROW_COUNT.get_limit_for(row_count).next_multiple_of(64) as u32;
        self.next_window = 0..if has_threshold { WINDOW_ROW_COUNT } else { first_row_count };
        Ok(())
    }

    pub fn get_next_ordinal(&self) -> u32 {
        self.next_window.start
    }

    /// Adds the `allowed` rows of the next window to `best_rows`. Returns whether another window follows.
    pub fn search_window(
        &mut self,
        allowed: &FixedBitSet,
        best_rows: &mut BestRows,
    ) -> Result<bool, DecodeError> {
        let window = self.next_window.start..self.next_window.end.min(allowed.len() as u32);
        if window.is_empty() {
            return Ok(false);
        }
        self.next_window = window.end..window.end.saturating_add(window.end.min(WINDOW_ROW_COUNT));
        let Self { clauses, clause_count, matches, candidates, .. } = self;
        let allowed_words = &allowed.as_slice()[window.start as usize / 64..];
        let allowed_words = &allowed_words[..window.len().div_ceil(64)];
        dispatch(
            #[inline(always)]
            || {
                if allowed_words.iter().all(|&word| word == 0) {
                    return Ok(());
                }
                let clauses = start_window(&mut clauses[..*clause_count], &window);
                let threshold = best_rows.get_threshold();
                let total_bound: f64 = clauses.iter().map(|clause| clause.get_bound()).sum();
                if total_bound < threshold {
                    return Ok(());
                }
                for clause in clauses.iter_mut() {
                    clause.load_window(&window)?;
                }
                let line_count = allowed_words.len().div_ceil(LINE_WORD_COUNT);
                find_reaching_rows(clauses, threshold, &mut matches.0[..line_count]);
                for clause in clauses.iter().take_while(|clause| clause.get_bound() >= threshold) {
                    clause.add_reaching_postings(&window, threshold, matches)?;
                }
                for clause in clauses.iter() {
                    let min_score = threshold - (total_bound - clause.get_bound());
                    clause.retain_reaching_postings(&window, min_score, allowed_words, matches)?;
                }
                let words = &mut matches.get_words_mut()[..allowed_words.len()];
                score_matches(clauses, words, allowed_words, window.start, candidates, best_rows);
                Ok(())
            },
        )?;
        Ok((window.end as usize) < allowed.len())
    }
}

/// Returns the `clauses` with postings in `window`, by descending bound.
#[inline(always)]
fn start_window<'a, 'b>(
    clauses: &'b mut [Box<ClauseBitmap<'a>>],
    window: &Range<u32>,
) -> &'b mut [Box<ClauseBitmap<'a>>] {
    for clause in clauses.iter_mut() {
        clause.start_window(window);
    }
    clauses.sort_unstable_by_key(|clause| std::cmp::Reverse(clause.bound.map(f64::to_bits)));
    let count = clauses.partition_point(|clause| clause.bound.is_some());
    &mut clauses[..count]
}

/// Scores the rows that are in both `words` and `allowed_words`, which start at `window_start`.
#[inline(always)]
fn score_matches(
    clauses: &mut [Box<ClauseBitmap>],
    words: &mut [u64],
    allowed_words: &[usize],
    window_start: u32,
    candidates: &mut Candidates,
    best_rows: &mut BestRows,
) {
    // Most words are zero, and a branch for each would often be mispredicted.
    let mut nonzero_words = [0u64; WINDOW_WORD_COUNT / 64];
    let groups = words.chunks_mut(64).zip(allowed_words.chunks(64));
    for ((words, allowed_words), mask) in groups.zip(&mut nonzero_words) {
        for (index, (word, &allowed)) in words.iter_mut().zip(allowed_words).enumerate() {
            *word &= allowed as u64;
            *mask |= u64::from(*word != 0) << index;
        }
    }
    let mut group_index = 0;
    while group_index < nonzero_words.len() {
        let mut count = 0;
        while group_index < nonzero_words.len() && count <= MAX_CANDIDATE_COUNT - 64 {
            let mask = &mut nonzero_words[group_index];
            if *mask == 0 {
                group_index += 1;
                continue;
            }
            let word_index = group_index * 64 + mask.trailing_zeros() as usize;
            *mask &= *mask - 1;
            count += candidates.write_word(count, word_index, words[word_index]);
        }
        if count > 0 {
            candidates.start_batch(count);
            score_candidates(clauses, window_start, candidates, best_rows);
        }
    }
}

#[inline(always)]
fn score_candidates(
    clauses: &mut [Box<ClauseBitmap>],
    window_start: u32,
    candidates: &mut Candidates,
    best_rows: &mut BestRows,
) {
    clauses[0].prefetch_lengths(window_start, candidates);
    for clause in clauses.iter() {
        clause.add_bounds(candidates);
    }
    for clause in clauses {
        clause.replace_bounds(window_start, best_rows.get_threshold(), candidates);
    }
    for (offset, score) in candidates.iterate_rows() {
        if score >= best_rows.get_threshold() {
            best_rows.add_row(ScoredRow { ordinal: window_start + offset, score });
        }
    }
}
