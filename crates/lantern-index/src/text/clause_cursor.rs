//! The scores and score bounds of one clause in one run.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::bm25::ClauseScorer;
use super::cursor::PostingCursor;
use super::posting_batch::PostingBatch;
use super::{ClausePostings, RowLengths, ScoredRow};
use crate::codec::DecodeError;
use crate::dispatch::dispatch;

pub(super) struct ClauseCursor<'a> {
    /// Boxed because cursors are sorted in every window.
    cursor: Box<PostingCursor<'a>>,
    scorer: ClauseScorer,
    lengths: &'a RowLengths,
    pub group_index: usize,
    pub posting_count: u32,
    /// The allowed ordinals that the varint tail of the list spans, and their best score.
    tail: (Range<u32>, f64),
    /// At least the score of every posting in the current window; `None` if there is none.
    pub bound: Option<f64>,
}

impl<'a> ClauseCursor<'a> {
    pub fn new(
        postings: ClausePostings<'a>,
        scorer: ClauseScorer,
        group_index: usize,
        allowed: &FixedBitSet,
        batch: &mut PostingBatch,
    ) -> Result<Self, DecodeError> {
        let ClausePostings { list, lengths, .. } = postings;
        let mut clause = Self {
            cursor: Box::new(PostingCursor::new(list)),
            scorer,
            lengths,
            group_index,
            posting_count: list.get_posting_count(),
            tail: (0..0, 0.0),
            bound: None,
        };
        clause.cursor.skip_blocks(u32::MAX);
        let (ordinals, scores) = clause.score_window(0..u32::MAX, allowed, 0.0, batch)?;
        if let (Some(&first), Some(&last)) = (ordinals.first(), ordinals.last()) {
            clause.tail = (first..last + 1, scores.iter().copied().fold(0.0, f64::max));
        }
        // A list without full blocks is already decoded.
        if !list.is_at_tail() {
            *clause.cursor = PostingCursor::new(list);
        }
        Ok(clause)
    }

    pub fn start_window(&mut self, window: &Range<u32>) {
        self.cursor.skip_blocks(window.start);
        let (tail_ordinals, tail_score) = &self.tail;
        let has_tail = tail_ordinals.start < window.end && window.start < tail_ordinals.end;
        self.bound = has_tail.then_some(*tail_score);
        let mut list = self.cursor.get_list();
        while let Some((last_ordinal, block)) = list.get_block_summary() {
            self.bound = Some(self.scorer.compute_bound(block).max(self.get_bound()));
            if last_ordinal >= window.end - 1 {
                break;
            }
            list.skip_block();
        }
    }

    pub fn get_bound(&self) -> f64 {
        self.bound.unwrap_or(0.0)
    }

    /// Returns the indexes of the ascending `rows` that have the clause, and its scores in them.
    pub fn score_rows<'b>(
        &mut self,
        rows: &[ScoredRow],
        batch: &'b mut PostingBatch,
    ) -> Result<(&'b [u32], &'b [f64]), DecodeError> {
        dispatch(
            #[inline(always)]
            move || {
                self.cursor.probe_rows(rows, batch)?;
                Ok(batch
                    .take_scores(self.scorer, self.lengths, |index| rows[index as usize].ordinal))
            },
        )
    }

    /// Returns the ordinals and scores of the `allowed` postings in `window`. It may omit those
    /// that score less than `min_score`.
    pub fn score_window<'b>(
        &mut self,
        window: Range<u32>,
        allowed: &FixedBitSet,
        min_score: f64,
        batch: &'b mut PostingBatch,
    ) -> Result<(&'b [u32], &'b [f64]), DecodeError> {
        let scorer = self.scorer;
        dispatch(
            #[inline(always)]
            move || {
                self.cursor.collect_window(
                    window,
                    allowed,
                    self.lengths,
                    #[inline(always)]
                    |bound| scorer.compute_min_frequency(bound, min_score),
                    batch,
                )?;
                Ok(batch.take_scores(scorer, self.lengths, |ordinal| ordinal))
            },
        )
    }
}
