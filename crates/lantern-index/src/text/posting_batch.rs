//! The postings of one clause that a window has to score.
//!
//! They are selected first and scored afterwards, in loops without branches, so that the cache misses
//! for their lengths overlap and the divisions are vectorized.

use super::RowLengths;
use super::bm25::ClauseScorer;
use super::postings::BLOCK_LENGTH;

/// Each column is longer than `count`.
#[derive(Default)]
pub(super) struct PostingBatch {
    count: usize,
    /// For each posting its ordinal, or the index of the candidate that it belongs to.
    keys: Vec<u32>,
    frequencies: Vec<u32>,
    lengths: Vec<u32>,
    scores: Vec<f64>,
}

/// Space for the postings of one block, and for one more that is written and then not counted.
pub(super) type BlockColumn = [u32; BLOCK_LENGTH + 1];

impl PostingBatch {
    /// `write` fills in keys and frequencies, and returns their number.
    #[inline(always)]
    pub fn append_block(
        &mut self,
        write: impl FnOnce(&mut BlockColumn, &mut BlockColumn) -> usize,
    ) {
        if self.keys.len() <= self.count + BLOCK_LENGTH {
            self.grow_columns();
        }
        let [keys, frequencies] = [&mut self.keys, &mut self.frequencies]
            .map(|column| column[self.count..].first_chunk_mut().expect("the column has grown"));
        self.count += write(keys, frequencies);
    }

    #[cold]
    fn grow_columns(&mut self) {
        let length = 2 * (self.count + BLOCK_LENGTH);
        for column in [&mut self.keys, &mut self.frequencies, &mut self.lengths] {
            column.resize(length, 0);
        }
        self.scores.resize(length, 0.0);
    }

    /// Empties the batch, and returns the keys and the scores of its postings.
    #[inline(always)]
    pub fn take_scores(
        &mut self,
        scorer: ClauseScorer,
        row_lengths: &RowLengths,
        get_ordinal: impl Fn(u32) -> u32,
    ) -> (&[u32], &[f64]) {
        let count = std::mem::take(&mut self.count);
        let (keys, scores) = (&self.keys[..count], &mut self.scores[..count]);
        row_lengths.get_lengths(keys.iter().map(|&key| get_ordinal(key)), &mut self.lengths);
        for (score, (&frequency, &length)) in
            scores.iter_mut().zip(self.frequencies.iter().zip(&self.lengths))
        {
            *score = scorer.compute_score(frequency, length);
        }
        (keys, scores)
    }
}
