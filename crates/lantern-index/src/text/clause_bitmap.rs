//! The postings of one clause within a window of rows, as a bitmap.
//!
//! Loading a window decodes no frequency and reads no length. The rank of a row in the bitmap is the
//! index of its posting, which leads straight to its packed frequency.

use std::ops::Range;

use super::bm25::ClauseScorer;
use super::posting_batch::PostingBatch;
use super::postings::{BLOCK_LENGTH, PackedFrequencies, PostingList};
use super::skip_entry::BlockBound;
use super::{ClausePostings, RowLengths, ScoredRow};
use crate::codec::DecodeError;

/// The bitmaps of four clauses and their combinations fit in the first-level cache.
pub(super) const WINDOW_WORD_COUNT: usize = 256;

pub(super) type WindowBitmap = [u64; WINDOW_WORD_COUNT];

pub(super) struct ClauseBitmap<'a> {
    /// It is positioned at the first block that does not end before the window.
    list: PostingList<'a>,
    scorer: ClauseScorer,
    lengths: &'a RowLengths,
    /// Whether the pass finds the rows of this clause.
    pub can_drive: bool,
    /// At least the score of every posting in the window; `None` if there is none.
    pub bound: Option<f64>,
    pub words: WindowBitmap,
    /// For each word, the index of its first posting, counted from the start of `list`.
    ranks: [u32; WINDOW_WORD_COUNT],
    /// The postings of the first block that precede the window.
    skipped_count: u32,
    /// The frequencies of the full blocks that overlap the window.
    blocks: Vec<PackedFrequencies<'a>>,
    /// The last block with packed ordinals that was decoded, by its last ordinal.
    decoded_block: (Option<u32>, [u32; BLOCK_LENGTH]),
    tail: Tail,
}

/// The postings after the last full block.
struct Tail {
    length: usize,
    ordinals: [u32; BLOCK_LENGTH],
    frequencies: [u32; BLOCK_LENGTH],
}

impl Tail {
    /// Returns the indexes of the postings in `window`.
    #[inline(always)]
    fn find_indexes(&self, window: &Range<u32>) -> Range<usize> {
        find_indexes(&self.ordinals[..self.length], window)
    }
}

#[inline(always)]
fn find_indexes(ordinals: &[u32], window: &Range<u32>) -> Range<usize> {
    let count_before = |bound: u32| {
        ordinals.iter().map(|&ordinal| u32::from(ordinal < bound)).sum::<u32>() as usize
    };
    count_before(window.start)..count_before(window.end)
}

#[inline(always)]
fn insert_ordinals(words: &mut WindowBitmap, ordinals: &[u32], window_start: u32) {
    for ordinal in ordinals {
        let offset = ordinal.wrapping_sub(window_start) as usize;
        words[offset / 64 % WINDOW_WORD_COUNT] |= 1 << (offset % 64);
    }
}

impl<'a> ClauseBitmap<'a> {
    pub fn new(
        postings: ClausePostings<'a>,
        scorer: ClauseScorer,
        can_drive: bool,
    ) -> Result<Box<Self>, DecodeError> {
        let mut clause = Box::new(Self {
            list: postings.list,
            scorer,
            lengths: postings.lengths,
            can_drive,
            bound: None,
            words: [0; WINDOW_WORD_COUNT],
            ranks: [0; WINDOW_WORD_COUNT],
            skipped_count: 0,
            blocks: Vec::new(),
            decoded_block: (None, [0; BLOCK_LENGTH]),
            tail: Tail { length: 0, ordinals: [0; BLOCK_LENGTH], frequencies: [0; BLOCK_LENGTH] },
        });
        let (mut list, tail) = (postings.list, &mut clause.tail);
        while !list.is_at_tail() {
            list.skip_block();
        }
        tail.length = list.decode_block(&mut tail.ordinals, &mut tail.frequencies)?;
        Ok(clause)
    }

    /// Moves to `window`, and sets [`Self::bound`] from the skip entries.
    #[inline(always)]
    pub fn start_window(&mut self, window: &Range<u32>) {
        while self.list.get_block_summary().is_some_and(|(last, _)| last < window.start) {
            self.list.skip_block();
        }
        let (mut bound, mut reaches_tail) = (None::<BlockBound>, true);
        for (last_ordinal, block) in self.list.iterate_block_summaries() {
            bound = Some(bound.map_or(block, |bound| bound.widen(block)));
            if last_ordinal >= window.end - 1 {
                reaches_tail = false;
                break;
            }
        }
        if reaches_tail
            && let Some(&frequency) =
                self.tail.frequencies[self.tail.find_indexes(window)].iter().max()
        {
            let max_frequency = frequency.try_into().unwrap_or(u16::MAX);
            let block = BlockBound { max_frequency, ..BlockBound::UNLIMITED };
            bound = Some(bound.map_or(block, |bound| bound.widen(block)));
        }
        self.bound = bound.map(|bound| self.scorer.compute_bound(bound));
    }

    pub fn get_bound(&self) -> f64 {
        self.bound.unwrap_or(0.0)
    }

    /// Sets [`Self::words`] to the rows of `window` that have the clause. `window` starts at a
    /// multiple of 64, and only the last one of a run may end elsewhere.
    #[inline(always)]
    pub fn load_window(&mut self, window: &Range<u32>) -> Result<(), DecodeError> {
        self.words.fill(0);
        self.blocks.clear();
        let mut list = self.list;
        loop {
            let last_ordinal = list.get_block_summary().map(|summary| summary.0);
            let skipped_count = if last_ordinal.is_none() {
                let indexes = self.tail.find_indexes(window);
                insert_ordinals(
                    &mut self.words,
                    &self.tail.ordinals[indexes.clone()],
                    window.start,
                );
                indexes.start as u32
            } else if let Some(block) = list.get_dense_block()? {
                let word_count = window.len().div_ceil(64);
                block
                    .ordinals
                    .insert_into(&mut self.words[..word_count], window.start as usize / 64)
            } else {
                let (decoded_ordinal, ordinals) = &mut self.decoded_block;
                if std::mem::replace(decoded_ordinal, last_ordinal) != last_ordinal {
                    list.decode_ordinals(ordinals)?;
                }
                let indexes = find_indexes(ordinals, window);
                insert_ordinals(&mut self.words, &ordinals[indexes.clone()], window.start);
                indexes.start as u32
            };
            if self.blocks.is_empty() {
                self.skipped_count = skipped_count;
            }
            let Some(last_ordinal) = last_ordinal else { return Ok(()) };
            self.blocks.push(list.get_packed_frequencies()?);
            if last_ordinal >= window.end - 1 {
                return Ok(());
            }
            list.skip_block();
        }
    }

    #[inline(always)]
    pub fn prefetch_lengths(&self, rows: &[ScoredRow]) {
        rows.iter().for_each(|row| self.lengths.prefetch_lengths(&[row.ordinal]));
    }

    /// Returns the indexes of the `rows` that have the clause, and its scores in them. `rows` are
    /// ascending, and in the loaded window, which starts at `window_start`.
    #[inline(always)]
    pub fn score_rows<'b>(
        &mut self,
        rows: &[ScoredRow],
        window_start: u32,
        batch: &'b mut PostingBatch,
    ) -> (&'b [u32], &'b [f64]) {
        let get_offset = |row: &ScoredRow| (row.ordinal - window_start) as usize;
        let word_count = rows.last().map_or(0, |row| get_offset(row) / 64 + 1);
        let mut rank = self.skipped_count;
        for (first_rank, word) in self.ranks.iter_mut().zip(&self.words).take(word_count) {
            *first_rank = rank;
            rank += word.count_ones();
        }
        for (first_index, rows) in (0..).step_by(BLOCK_LENGTH).zip(rows.chunks(BLOCK_LENGTH)) {
            batch.append_block(
                #[inline(always)]
                |keys, frequencies| {
                    let mut count = 0;
                    for (index, offset) in (first_index..).zip(rows.iter().map(get_offset)) {
                        let word_index = offset / 64 % WINDOW_WORD_COUNT;
                        // The row's own bit becomes the highest one.
                        let bits = self.words[word_index] << (63 - offset % 64);
                        keys[count] = index;
                        frequencies[count] = self.ranks[word_index] + (bits << 1).count_ones();
                        count += (bits >> 63) as usize;
                    }
                    for value in &mut frequencies[..count] {
                        let index = *value as usize % BLOCK_LENGTH;
                        *value = match self.blocks.get(*value as usize / BLOCK_LENGTH) {
                            Some(block) => block.get_frequency(index),
                            None => self.tail.frequencies[index],
                        };
                    }
                    count
                },
            );
        }
        batch.take_scores(self.scorer, self.lengths, |index| rows[index as usize].ordinal)
    }
}
