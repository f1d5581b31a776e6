//! Finds the candidates of a disjunction by combining bitmaps of its clauses.
//!
//! MaxScore scores every posting of the clauses that drive, and then looks each of those rows up in
//! the other lists. But once the threshold is above the bound of any single clause, only rows with
//! several clauses can reach it, and they are few. So this sets one bit for each posting in a window,
//! which takes a tenth of the time of scoring and probing it. It then visits the sets of clauses
//! whose bounds sum to the threshold, and intersects their bitmaps, hundreds of rows in an instruction.
//! Only the rows in those intersections are scored.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::ScoredRow;
use super::clause_bitmap::{ClauseBitmap, WINDOW_WORD_COUNT, WindowBitmap};
use super::posting_batch::PostingBatch;
use super::search::retain_rows;
use crate::codec::DecodeError;
use crate::dispatch::dispatch;

pub(super) const WINDOW_ROW_COUNT: u32 = 64 * WINDOW_WORD_COUNT as u32;
/// After this many intersections in a window, each further set counts as reaching the threshold.
const MAX_INTERSECTION_COUNT: usize = 256;

pub(super) struct BitmapSearch<'a> {
    /// Boxed because they are sorted in every window.
    #[allow(clippy::vec_box)]
    clauses: Vec<Box<ClauseBitmap<'a>>>,
    /// Entry `i` has the allowed rows with the first `i` clauses of the set that is being visited.
    intersections: Vec<WindowBitmap>,
    /// For each index into `clauses`, the sum of the bounds from there on.
    remaining_bounds: Vec<f64>,
    /// The set that is being visited: the index of each clause, and the sum of the bounds before it.
    visited_set: Vec<(usize, f64)>,
}

impl<'a> BitmapSearch<'a> {
    #[allow(clippy::vec_box)]
    pub fn new(clauses: Vec<Box<ClauseBitmap<'a>>>) -> Self {
        let intersections = Vec::with_capacity(clauses.len());
        Self { clauses, intersections, remaining_bounds: Vec::new(), visited_set: Vec::new() }
    }

    /// Replaces `candidates` with the `allowed` rows of `window` that have a driving clause and may
    /// reach `threshold`, with their full scores. See [`ClauseBitmap::load_window`] for `window`.
    pub fn search_window(
        &mut self,
        window: Range<u32>,
        allowed: &FixedBitSet,
        threshold: f64,
        candidates: &mut Vec<ScoredRow>,
        batch: &mut PostingBatch,
    ) -> Result<(), DecodeError> {
        candidates.clear();
        dispatch(
            #[inline(always)]
            || {
                let clause_count = self.start_window(&window);
                if !self.clauses[0].can_drive
                    || clause_count == 0
                    || self.remaining_bounds[0] < threshold
                {
                    return Ok(());
                }
                for clause in &mut self.clauses[..clause_count] {
                    clause.load_window(&window)?;
                }
                let matches = self.combine_clauses(clause_count, &window, allowed, threshold);
                append_rows(&matches, window.start, candidates);
                self.clauses[0].prefetch_lengths(candidates);
                let clauses = self.clauses[..clause_count].iter_mut();
                for (clause, &remaining_bound) in clauses.zip(&self.remaining_bounds[1..]) {
                    if candidates.is_empty() {
                        break;
                    }
                    let (indexes, scores) = clause.score_rows(candidates, window.start, batch);
                    for (&index, score) in indexes.iter().zip(scores) {
                        candidates[index as usize].score += score;
                    }
                    retain_rows(candidates, |_, score| score + remaining_bound >= threshold);
                }
                Ok(())
            },
        )
    }

    /// Puts first the clauses with postings in `window`, and among them those that drive, by
    /// descending bound. Returns the number of clauses with postings.
    #[inline(always)]
    fn start_window(&mut self, window: &Range<u32>) -> usize {
        for clause in &mut self.clauses {
            clause.start_window(window);
        }
        self.clauses.sort_unstable_by_key(|clause| {
            let key = (clause.bound.is_some(), clause.can_drive, clause.get_bound().to_bits());
            std::cmp::Reverse(key)
        });
        self.remaining_bounds.resize(self.clauses.len() + 1, 0.0);
        for (index, clause) in self.clauses.iter().enumerate().rev() {
            self.remaining_bounds[index] = self.remaining_bounds[index + 1] + clause.get_bound();
        }
        self.clauses.partition_point(|clause| clause.bound.is_some())
    }

    /// Returns the `allowed` rows that have a driving clause, and clauses whose bounds reach
    /// `threshold`. It visits the sets depth first, so each takes one intersection.
    #[inline(always)]
    fn combine_clauses(
        &mut self,
        clause_count: usize,
        window: &Range<u32>,
        allowed: &FixedBitSet,
        threshold: f64,
    ) -> WindowBitmap {
        let mut matches = [0; WINDOW_WORD_COUNT];
        self.intersections.resize(self.intersections.len().max(1), matches);
        let allowed_words = &allowed.as_slice()[window.start as usize / 64..];
        let (words, padding) = self.intersections[0].split_at_mut(window.len().div_ceil(64));
        words.iter_mut().zip(allowed_words).for_each(|(word, &allowed)| *word = allowed as u64);
        padding.fill(0);
        let (mut index, mut bound_sum, mut intersection_count) = (0, 0.0, 0);
        loop {
            let depth = self.visited_set.len();
            let may_reach = index < clause_count
                && bound_sum + self.remaining_bounds[index] >= threshold
                && (depth > 0 || self.clauses[index].can_drive);
            if !may_reach {
                let Some((last_index, previous_sum)) = self.visited_set.pop() else {
                    return matches;
                };
                (index, bound_sum) = (last_index + 1, previous_sum);
                continue;
            }
            let clause = &self.clauses[index];
            intersection_count += 1;
            if bound_sum + clause.get_bound() >= threshold
                || intersection_count > MAX_INTERSECTION_COUNT
            {
                let rows = self.intersections[depth].iter().zip(&clause.words);
                matches
                    .iter_mut()
                    .zip(rows)
                    .for_each(|(word, (left, right))| *word |= left & right);
            } else {
                if self.intersections.len() == depth + 1 {
                    self.intersections.push([0; WINDOW_WORD_COUNT]);
                }
                let (previous, next) = self.intersections.split_at_mut(depth + 1);
                let mut all_bits = 0;
                for (word, (left, right)) in
                    next[0].iter_mut().zip(previous[depth].iter().zip(&clause.words))
                {
                    *word = left & right;
                    all_bits |= *word;
                }
                if all_bits != 0 {
                    self.visited_set.push((index, bound_sum));
                    bound_sum += clause.get_bound();
                }
            }
            index += 1;
        }
    }
}

/// Appends the rows of `bitmap`, whose first bit is `first_ordinal`, with a score of zero.
#[inline(always)]
fn append_rows(bitmap: &WindowBitmap, first_ordinal: u32, rows: &mut Vec<ScoredRow>) {
    // Most words are zero, and a branch for each would often be mispredicted.
    for (group_index, words) in bitmap.as_chunks::<64>().0.iter().enumerate() {
        let mut nonzero_words = 0;
        for (index, &word) in words.iter().enumerate() {
            nonzero_words |= u64::from(word != 0) << index;
        }
        while nonzero_words != 0 {
            let index = nonzero_words.trailing_zeros();
            let word_ordinal = first_ordinal + (group_index as u32 * 64 + index) * 64;
            let mut word = words[index as usize % 64];
            while word != 0 {
                rows.push(ScoredRow { ordinal: word_ordinal + word.trailing_zeros(), score: 0.0 });
                word &= word - 1;
            }
            nonzero_words &= nonzero_words - 1;
        }
    }
}
