//! The postings of one clause within a window of rows, as a bitmap.
//!
//! Loading a window decodes no frequency and reads no length. The rank of a row in the bitmap is the
//! index of its posting, which leads straight to its packed frequency.

use std::ops::Range;

use super::bm25::ClauseScorer;
use super::cursor::select_postings;
use super::postings::{BLOCK_LENGTH, PackedFrequencies, PostingList};
use super::skip_entry::BlockBound;
use super::{ClausePostings, RowLengths};
use crate::codec::DecodeError;

/// The bitmaps of a dozen clauses fit in the first-level cache.
pub(super) const WINDOW_WORD_COUNT: usize = 256;
pub(super) const LINE_WORD_COUNT: usize = 8;
/// The candidates that are scored together, so that the cache misses for their lengths overlap.
pub(super) const MAX_CANDIDATE_COUNT: usize = 256;

/// Scoring this many candidates takes about as long as selecting the postings of a block by frequency.
const CANDIDATES_PER_DECODED_BLOCK: usize = 8;

/// The words that one AVX-512 instruction combines.
pub(super) type Line = [u64; LINE_WORD_COUNT];

/// It is not aligned to a cache line, because such an allocation would bypass the cache of the thread.
pub(super) struct WindowBitmap(pub [Line; WINDOW_WORD_COUNT / LINE_WORD_COUNT]);

impl WindowBitmap {
    pub fn new() -> Self {
        Self([[0; LINE_WORD_COUNT]; _])
    }

    #[inline(always)]
    pub fn get_words_mut(&mut self) -> &mut [u64] {
        self.0.as_flattened_mut()
    }

    /// Returns the word of the row `offset` of the window.
    #[inline(always)]
    fn get_word(&self, offset: u32) -> u64 {
        self.0.as_flattened()[offset as usize / 64 % WINDOW_WORD_COUNT]
    }

    #[inline(always)]
    fn insert_row(&mut self, offset: u32) {
        self.get_words_mut()[offset as usize / 64 % WINDOW_WORD_COUNT] |= 1 << (offset % 64);
    }
}

/// A batch of rows of one window that may reach the threshold.
pub(super) struct Candidates {
    count: usize,
    /// The ascending ordinals minus the start of the window.
    offsets: [u32; MAX_CANDIDATE_COUNT],
    /// The scores of the clauses that have been scored, plus the bounds of the row's other clauses.
    sums: [f64; MAX_CANDIDATE_COUNT],
    /// For the postings of one clause: the index of the candidate, and the inputs and the result of its score.
    indexes: [u8; MAX_CANDIDATE_COUNT],
    frequencies: [u32; MAX_CANDIDATE_COUNT],
    lengths: [u32; MAX_CANDIDATE_COUNT],
    scores: [f64; MAX_CANDIDATE_COUNT],
}

impl Candidates {
    pub fn new() -> Self {
        Self {
            count: 0,
            offsets: [0; _],
            sums: [0.0; _],
            indexes: [0; _],
            frequencies: [0; _],
            lengths: [0; _],
            scores: [0.0; _],
        }
    }

    /// Writes the rows of the word `word_index` from `start` on, and returns their number. There must be
    /// room for 64.
    #[inline(always)]
    pub fn write_word(&mut self, start: usize, word_index: usize, mut word: u64) -> usize {
        let count = word.count_ones() as usize;
        // Writing four rows without a test avoids a mispredicted branch in most words.
        for offsets in self.offsets[start..start + 64].chunks_mut(4) {
            for offset in offsets {
                *offset = word_index as u32 * 64 + word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                break;
            }
        }
        count
    }

    /// Makes the first `count` written rows the candidates, with a sum of zero.
    #[inline(always)]
    pub fn start_batch(&mut self, count: usize) {
        self.count = count;
        self.sums[..count].fill(0.0);
    }

    /// Drops the candidates whose sum is below `threshold`. Writes the indexes of the others that are
    /// in `rows` to [`Self::indexes`], and returns their number.
    #[inline(always)]
    fn retain_reaching(&mut self, threshold: f64, rows: &WindowBitmap) -> usize {
        let (mut count, mut member_count) = (0, 0);
        for index in 0..self.count.min(MAX_CANDIDATE_COUNT) {
            let (offset, sum) = (self.offsets[index], self.sums[index]);
            self.offsets[count % MAX_CANDIDATE_COUNT] = offset;
            self.sums[count % MAX_CANDIDATE_COUNT] = sum;
            self.indexes[member_count % MAX_CANDIDATE_COUNT] = count as u8;
            let is_kept = usize::from(sum >= threshold);
            member_count += is_kept & (rows.get_word(offset) >> (offset % 64)) as usize;
            count += is_kept;
        }
        self.count = count;
        member_count
    }

    /// Yields the offset and the sum of each candidate.
    #[inline(always)]
    pub fn iterate_rows(&self) -> impl Iterator<Item = (u32, f64)> {
        self.offsets[..self.count].iter().copied().zip(self.sums.iter().copied())
    }
}

pub(super) struct ClauseBitmap<'a> {
    /// It is positioned at the first block that does not end before the window.
    list: PostingList<'a>,
    /// It is positioned at the last block of the window that was loaded last, or after it.
    next_list: PostingList<'a>,
    scorer: ClauseScorer,
    lengths: &'a RowLengths,
    /// At least the score of every posting in the window; `None` if there is none.
    pub bound: Option<f64>,
    /// It holds for all blocks that overlap the window.
    block_bound: BlockBound,
    words: WindowBitmap,
    /// For each word, the little-endian index of its first posting, counted from the start of `list`.
    ranks: [[u8; 2]; WINDOW_WORD_COUNT],
    /// The number of words whose entry in `ranks` is computed.
    ranked_word_count: usize,
    /// The index of the first posting after those words.
    next_rank: u32,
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
        words.insert_row(ordinal.wrapping_sub(window_start));
    }
}

impl<'a> ClauseBitmap<'a> {
    /// The memory of one clause, with the blocks of a window in which every row has it.
    pub const MAX_BYTES: usize = size_of::<Self>()
        + 2 * (64 * WINDOW_WORD_COUNT / BLOCK_LENGTH) * size_of::<PackedFrequencies>();

    /// Call [`Self::start_run`] next.
    pub fn new(postings: ClausePostings<'a>, scorer: ClauseScorer) -> Box<Self> {
        Box::new(Self {
            list: postings.list,
            next_list: postings.list,
            scorer,
            lengths: postings.lengths,
            bound: None,
            block_bound: BlockBound::UNLIMITED,
            words: WindowBitmap::new(),
            ranks: [[0; 2]; WINDOW_WORD_COUNT],
            ranked_word_count: 0,
            next_rank: 0,
            blocks: Vec::new(),
            decoded_block: (None, [0; BLOCK_LENGTH]),
            tail: Tail { length: 0, ordinals: [0; BLOCK_LENGTH], frequencies: [0; BLOCK_LENGTH] },
        })
    }

    /// Moves to the start of `postings`, which may be of another clause and another run than before.
    pub fn start_run(
        &mut self,
        postings: ClausePostings<'a>,
        scorer: ClauseScorer,
    ) -> Result<(), DecodeError> {
        (self.next_list, self.lengths, self.scorer) = (postings.list, postings.lengths, scorer);
        self.decoded_block.0 = None;
        let (mut list, tail) = (postings.list, &mut self.tail);
        while !list.is_at_tail() {
            list.skip_block();
        }
        tail.length = list.decode_block(&mut tail.ordinals, &mut tail.frequencies)?;
        Ok(())
    }

    /// Moves to `window`, and sets [`Self::bound`] from the skip entries.
    #[inline(always)]
    pub fn start_window(&mut self, window: &Range<u32>) {
        while self.next_list.get_block_summary().is_some_and(|(last, _)| last < window.start) {
            self.next_list.skip_block();
        }
        self.list = self.next_list;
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
        self.block_bound = bound.unwrap_or(BlockBound::UNLIMITED);
        self.bound = bound.map(|bound| self.scorer.compute_rounded_bound(bound));
    }

    #[inline(always)]
    pub fn get_bound(&self) -> f64 {
        self.bound.unwrap_or(0.0)
    }

    #[inline(always)]
    pub fn get_lines(&self) -> &[Line] {
        &self.words.0
    }

    /// Sets [`Self::words`] to the rows of `window` that have the clause. `window` starts at a
    /// multiple of 64, and only the last one of a run may end elsewhere.
    #[inline(always)]
    pub fn load_window(&mut self, window: &Range<u32>) -> Result<(), DecodeError> {
        let word_count = window.len().div_ceil(64);
        self.words.0[..word_count.div_ceil(LINE_WORD_COUNT)].fill([0; LINE_WORD_COUNT]);
        self.blocks.clear();
        (self.ranked_word_count, self.next_rank) = (0, 0);
        let (mut list, first_word_index) = (self.list, window.start as usize / 64);
        loop {
            let current_list = list;
            let Some(block) = list.take_full_block()? else {
                let indexes = self.tail.find_indexes(window);
                insert_ordinals(
                    &mut self.words,
                    &self.tail.ordinals[indexes.clone()],
                    window.start,
                );
                (self.next_list, self.next_rank) = (list, self.next_rank + indexes.start as u32);
                return Ok(());
            };
            let last_ordinal = block.get_last_ordinal();
            // Only the first block can have postings before the window.
            if let Some(bitmap) = block.get_bitmap() {
                let words = &mut self.words.get_words_mut()[..word_count];
                self.next_rank += bitmap.insert_into(words, first_word_index);
            } else {
                let (decoded_ordinal, ordinals) = &mut self.decoded_block;
                if decoded_ordinal.replace(last_ordinal) != Some(last_ordinal) {
                    block.unpack_ordinals(ordinals);
                }
                let is_within_window = last_ordinal < window.end
                    && block.previous.map_or(0, |ordinal| ordinal.wrapping_add(1)) >= window.start;
                let indexes =
                    if is_within_window { 0..BLOCK_LENGTH } else { find_indexes(ordinals, window) };
                self.next_rank += indexes.start as u32;
                insert_ordinals(&mut self.words, &ordinals[indexes], window.start);
            }
            self.blocks.push(block.get_frequencies());
            if last_ordinal >= window.end - 1 {
                self.next_list = current_list;
                return Ok(());
            }
        }
    }

    /// If only a repeated term reaches `min_score` and `matches` has many rows in `allowed_words`,
    /// this removes rows of the loaded `window` in which the clause scores less.
    #[inline(always)]
    pub fn retain_reaching_postings(
        &self,
        window: &Range<u32>,
        min_score: f64,
        allowed_words: &[usize],
        matches: &mut WindowBitmap,
    ) -> Result<(), DecodeError> {
        if min_score <= 0.0
            || self.scorer.compute_min_frequency(self.block_bound, min_score) < Some(2)
        {
            return Ok(());
        }
        let words = matches.get_words_mut();
        let mut row_count = 0;
        for (&word, &allowed) in words.iter().zip(allowed_words) {
            row_count += (word & allowed as u64).count_ones() as usize;
        }
        if row_count > CANDIDATES_PER_DECODED_BLOCK * (self.blocks.len() + 1) {
            let mut rows = WindowBitmap::new();
            self.add_reaching_postings(window, min_score, &mut rows)?;
            words.iter_mut().zip(rows.0.as_flattened()).for_each(|(word, mask)| *word &= mask);
        }
        Ok(())
    }

    /// Adds to `matches` a superset of the rows of the loaded `window` in which this clause alone
    /// reaches `threshold`. Each of those rows has the clause.
    #[inline(always)]
    pub fn add_reaching_postings(
        &self,
        window: &Range<u32>,
        threshold: f64,
        matches: &mut WindowBitmap,
    ) -> Result<(), DecodeError> {
        let (mut list, mut start) = (self.list, window.start);
        let (mut ordinals, mut frequencies) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
        while start < window.end {
            let summary = list.get_block_summary();
            let (last_ordinal, bound) = summary.unwrap_or((u32::MAX, BlockBound::UNLIMITED));
            let end = last_ordinal.saturating_add(1).clamp(start, window.end);
            match self.scorer.compute_min_frequency(bound, threshold) {
                None => {}
                Some(..=1) => {
                    let [start, end] =
                        [start, end].map(|ordinal| (ordinal - window.start) as usize);
                    let indexes = start / 64..end.div_ceil(64);
                    let words = &self.words.0.as_flattened()[indexes.clone()];
                    for (target, word) in matches.get_words_mut()[indexes].iter_mut().zip(words) {
                        *target |= word;
                    }
                }
                Some(min_frequency) => {
                    let (length, ordinals, frequencies) = match summary {
                        None => (self.tail.length, &self.tail.ordinals, &self.tail.frequencies),
                        _ => (
                            list.decode_block(&mut ordinals, &mut frequencies)?,
                            &ordinals,
                            &frequencies,
                        ),
                    };
                    let masks = select_postings(ordinals, frequencies, start..end, min_frequency);
                    let mut mask = (u128::from(masks[1]) << 64 | u128::from(masks[0]))
                        & u128::MAX.unbounded_shr((BLOCK_LENGTH - length) as u32);
                    while mask != 0 {
                        matches.insert_row(ordinals[mask.trailing_zeros() as usize] - window.start);
                        mask &= mask - 1;
                    }
                }
            }
            start = end;
            list.skip_block();
        }
        Ok(())
    }

    #[inline(always)]
    pub fn prefetch_lengths(&self, window_start: u32, candidates: &Candidates) {
        for offset in &candidates.offsets[..candidates.count] {
            self.lengths.prefetch_lengths(&[window_start + offset]);
        }
    }

    /// Adds the bound of the loaded window to the sums of the `candidates` that have the clause.
    #[inline(always)]
    pub fn add_bounds(&self, candidates: &mut Candidates) {
        let addends = [0.0, self.get_bound()];
        for (sum, &offset) in
            candidates.sums.iter_mut().zip(&candidates.offsets[..candidates.count])
        {
            *sum += addends[(self.words.get_word(offset) >> (offset % 64) & 1) as usize];
        }
    }

    /// Drops the `candidates` whose sum is below `threshold`. In the others, it replaces what
    /// [`Self::add_bounds`] has added with the score of the clause.
    #[inline(always)]
    pub fn replace_bounds(
        &mut self,
        window_start: u32,
        threshold: f64,
        candidates: &mut Candidates,
    ) {
        let posting_count = candidates.retain_reaching(threshold, &self.words);
        let Candidates { offsets, sums, indexes, frequencies, lengths, scores, .. } = candidates;
        let indexes = &indexes[..posting_count];
        let Some(&last_index) = indexes.last() else { return };
        self.rank_words(offsets[usize::from(last_index)] as usize / 64 + 1);
        for (&index, frequency) in indexes.iter().zip(frequencies.iter_mut()) {
            *frequency = self.get_frequency(offsets[usize::from(index)]);
        }
        let ordinals = indexes.iter().map(|&index| window_start + offsets[usize::from(index)]);
        self.lengths.get_lengths(ordinals, lengths);
        let (scorer, bound) = (self.scorer, self.get_bound());
        for index in 0..posting_count {
            scores[index] = scorer.compute_score(frequencies[index], lengths[index]) - bound;
        }
        for (&index, score) in indexes.iter().zip(scores) {
            sums[usize::from(index)] += *score;
        }
    }

    /// Computes at least the first `word_count` entries of [`Self::ranks`].
    #[inline(always)]
    fn rank_words(&mut self, word_count: usize) {
        let indexes =
            self.ranked_word_count..word_count.next_multiple_of(4).max(self.ranked_word_count);
        let ranks = &mut self.ranks[indexes.clone()];
        for (rank, word) in ranks.iter_mut().zip(&self.words.0.as_flattened()[indexes.clone()]) {
            *rank = (word.count_ones() as u16).to_le_bytes();
        }
        // One multiplication sums four counts of 16 bits.
        const LANES: u64 = 0x0001_0001_0001_0001;
        let mut first_rank = u64::from(self.next_rank);
        for group in ranks.as_flattened_mut().as_chunks_mut().0 {
            let sums = u64::from_le_bytes(*group).wrapping_mul(LANES);
            *group = first_rank.wrapping_mul(LANES).wrapping_add(sums << 16).to_le_bytes();
            first_rank += sums >> 48;
        }
        (self.ranked_word_count, self.next_rank) = (indexes.end, first_rank as u32);
    }

    /// The row `offset` of the window must have the clause, and its word a rank.
    #[inline(always)]
    fn get_frequency(&self, offset: u32) -> u32 {
        let lower_bits = self.words.get_word(offset) & ((1 << (offset % 64)) - 1);
        let first_rank = self.ranks[offset as usize / 64 % WINDOW_WORD_COUNT];
        let rank = usize::from(u16::from_le_bytes(first_rank)) + lower_bits.count_ones() as usize;
        match self.blocks.get(rank / BLOCK_LENGTH) {
            Some(block) => block.get_frequency(rank % BLOCK_LENGTH),
            None => self.tail.frequencies[rank % BLOCK_LENGTH],
        }
    }
}
