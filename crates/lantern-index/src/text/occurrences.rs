//! An inverted index of rows that are in no run, built by one counting sort.
//!
//! It takes a tenth of the CPU time of a run's postings, because it is only partly sorted, has no
//! positions and is not compressed.

use super::{AnalyzedText, Term};
use crate::prefetch::prefetch_prefix;

/// The mean number of entries that a lookup reads besides those of its term.
const BUCKET_ENTRY_COUNT: usize = 16;

/// The occurrences of terms, in buckets by the leading bits of the term.
pub struct OccurrenceIndex {
    bucket_bits: u32,
    /// The index of the first entry of each bucket, and then the entry count.
    bucket_starts: Vec<u32>,
    /// The other bits of the term, and then the index of the row in `bucket_bits` bits. Row indexes
    /// ascend within a bucket.
    entries: Vec<u64>,
}

impl OccurrenceIndex {
    fn get_bucket_index(&self, term: Term) -> usize {
        (term >> (Term::BITS - self.bucket_bits)) as usize
    }

    fn get_bucket(&self, term: Term) -> &[u64] {
        let starts = &self.bucket_starts[self.get_bucket_index(term)..];
        &self.entries[starts[0] as usize..starts[1] as usize]
    }

    pub(super) fn prefetch_term(&self, term: Term) {
        prefetch_prefix(self.get_bucket(term));
    }

    /// Yields the ascending index of each row that has `term`, and the frequency of `term` in it.
    pub(super) fn find_rows(&self, term: Term) -> impl Iterator<Item = (usize, u32)> {
        self.get_bucket(term).chunk_by(u64::eq).filter_map(move |entries| {
            let row_index = entries[0] ^ term << self.bucket_bits;
            (row_index >> self.bucket_bits == 0)
                .then_some((row_index as usize, entries.len() as u32))
        })
    }
}

/// Call [`Self::run_step`] until it returns false, and then [`Self::finish`].
pub struct OccurrenceIndexBuilder<'a> {
    texts: &'a [(u32, &'a AnalyzedText)],
    index: OccurrenceIndex,
    /// The first pass counts the rows in ascending order. The second inserts them in descending order.
    counted_row_count: usize,
    uninserted_row_count: usize,
}

impl<'a> OccurrenceIndexBuilder<'a> {
    /// The rows of one step, which take about 0.1 ms at 150 terms each.
    const STEP_ROW_COUNT: usize = 128;

    pub fn new(texts: &'a [(u32, &'a AnalyzedText)]) -> Self {
        let entry_count: usize = texts.iter().map(|(_, text)| text.terms.len()).sum();
        let bucket_count =
            texts.len().max(entry_count / BUCKET_ENTRY_COUNT).max(2).next_power_of_two();
        let index = OccurrenceIndex {
            bucket_bits: bucket_count.ilog2(),
            bucket_starts: vec![0; bucket_count + 1],
            entries: vec![0; entry_count],
        };
        Self { texts, index, counted_row_count: 0, uninserted_row_count: texts.len() }
    }

    /// Returns whether any work is left.
    pub fn run_step(&mut self) -> bool {
        match self.counted_row_count < self.texts.len() {
            true => self.count_rows(),
            false => self.insert_rows(),
        }
        self.uninserted_row_count > 0
    }

    /// After the last row, `bucket_starts` holds the end of each bucket.
    fn count_rows(&mut self) {
        let (index, texts) = (&mut self.index, &self.texts[self.counted_row_count..]);
        for (row_index, (_, text)) in texts.iter().enumerate().take(Self::STEP_ROW_COUNT) {
            texts.get(row_index + 2).inspect(|(_, text)| prefetch_prefix(&text.terms));
            for &term in &*text.terms {
                let bucket_index = index.get_bucket_index(term);
                index.bucket_starts[bucket_index] += 1;
            }
            self.counted_row_count += 1;
        }
        if self.counted_row_count == self.texts.len() {
            let mut end = 0;
            for count in &mut index.bucket_starts {
                end += *count;
                *count = end;
            }
        }
    }

    fn insert_rows(&mut self) {
        let index = &mut self.index;
        for row_index in (0..self.uninserted_row_count).rev().take(Self::STEP_ROW_COUNT) {
            prefetch_prefix(&self.texts[row_index.saturating_sub(2)].1.terms);
            for &term in &*self.texts[row_index].1.terms {
                let bucket_index = index.get_bucket_index(term);
                let start = &mut index.bucket_starts[bucket_index];
                *start -= 1;
                index.entries[*start as usize] = term << index.bucket_bits | row_index as u64;
            }
            self.uninserted_row_count = row_index;
        }
    }

    pub fn finish(self) -> OccurrenceIndex {
        self.index
    }
}
