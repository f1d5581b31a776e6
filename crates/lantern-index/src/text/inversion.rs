//! Groups the postings of analyzed rows by term, with a counting sort.
//!
//! Rows have far fewer distinct terms than postings, so only the terms are sorted. The first pass encodes
//! each posting, numbers its term in a hash table, and counts the postings of each term. The sorted terms
//! then divide one array among themselves, and the second pass moves each posting to its slot.

use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;

use super::analyzed::sort_by_term;
use super::posting_buffer::{Posting, PostingBuffer};
use super::{AnalyzedText, Term};
use crate::codec::{encode_short_varint, write_varint};

/// The postings of one step, which take about 0.2 ms.
const STEP_POSTING_COUNT: usize = 16 << 10;
/// The hash table starts with room for a typical vocabulary at most, and grows for a larger one.
const MAX_RESERVED_TERM_COUNT: usize = 28 << 10;

/// The postings of analyzed rows, grouped by term.
#[derive(Default)]
pub struct InvertedRows {
    /// The ascending terms, each with the index after its last posting.
    terms: Vec<(Term, u32)>,
    postings: Vec<Posting>,
    /// The frequency of each spilled posting, and its range in `spilled_positions`.
    spills: Vec<(u32, Range<usize>)>,
    spilled_positions: Vec<u8>,
}

impl InvertedRows {
    /// Runs an [`Inverter`] to its end.
    pub fn new(rows: &[(u32, &AnalyzedText)]) -> Self {
        let mut inverter = Inverter::new(rows);
        while inverter.run_step() {}
        inverter.finish()
    }

    /// Yields the ascending terms within `range`, each with its index.
    pub(super) fn iterate_terms(
        &self,
        range: RangeInclusive<Term>,
    ) -> impl Iterator<Item = (Term, u32)> {
        let start = self.terms.partition_point(|(term, _)| term < range.start());
        let end = self.terms.partition_point(|(term, _)| term <= range.end());
        self.terms[start..end].iter().map(|&(term, _)| term).zip(start as u32..)
    }

    #[inline]
    pub(super) fn append_postings<'a>(&'a self, term_index: usize, output: &mut PostingBuffer<'a>) {
        let start = term_index.checked_sub(1).map_or(0, |index| self.terms[index].1);
        for mut posting in
            self.postings[start as usize..self.terms[term_index].1 as usize].iter().copied()
        {
            if let Some(index) = posting.get_spill_index() {
                let (frequency, range) = self.spills[index].clone();
                let positions = &self.spilled_positions[range];
                posting = output.create_spilled(posting.get_ordinal(), frequency, positions);
            }
            output.postings.push(posting);
        }
    }

    /// Encodes the ascending `positions` of a term in the row `ordinal`.
    #[inline(always)]
    fn create_posting(&mut self, ordinal: u32, positions: &[u32]) -> Posting {
        if let [position] = *positions
            && let Some((word, length)) = encode_short_varint(position.into())
        {
            return Posting::new_inline(ordinal, 1, word, length as u32);
        }
        let (start, mut previous_position) = (self.spilled_positions.len(), 0);
        for &position in positions {
            write_varint(&mut self.spilled_positions, (position - previous_position).into());
            previous_position = position;
        }
        let frequency = positions.len() as u32;
        match Posting::try_new_inline(ordinal, frequency, &self.spilled_positions[start..]) {
            Some(posting) => {
                self.spilled_positions.truncate(start);
                posting
            }
            None => {
                self.spills.push((frequency, start..self.spilled_positions.len()));
                Posting::new_spilled(ordinal, self.spills.len() - 1)
            }
        }
    }
}

/// Call [`Self::run_step`] until it returns false, and then [`Self::finish`].
pub struct Inverter<'a> {
    /// The rows that the first pass has not reached.
    rows: &'a [(u32, &'a AnalyzedText)],
    term_numbers: HashMap<Term, u32>,
    /// By term number: the posting count in the first pass, and the next slot in the second.
    counters: Vec<u32>,
    /// The postings in the order of their rows, and the term number of each.
    unsorted_postings: Vec<Posting>,
    posting_terms: Vec<u32>,
    /// The number of postings that the second pass has moved.
    moved_count: usize,
    output: InvertedRows,
}

impl<'a> Inverter<'a> {
    /// `rows` are new ordinals with their text, in ascending order of ordinal.
    pub fn new(rows: &'a [(u32, &'a AnalyzedText)]) -> Self {
        let max_posting_count: usize = rows.iter().map(|(_, text)| text.terms.len()).sum();
        let term_count = (max_posting_count / 2).min(MAX_RESERVED_TERM_COUNT);
        Self {
            rows,
            term_numbers: HashMap::with_capacity_and_hasher(term_count, Default::default()),
            counters: Vec::with_capacity(term_count),
            unsorted_postings: Vec::with_capacity(max_posting_count),
            posting_terms: Vec::with_capacity(max_posting_count),
            moved_count: 0,
            output: InvertedRows::default(),
        }
    }

    /// Returns whether any work is left.
    pub fn run_step(&mut self) -> bool {
        match (self.rows.is_empty(), self.term_numbers.is_empty()) {
            (false, _) => self.count_postings(),
            (true, false) => self.sort_terms(),
            (true, true) => self.move_postings(),
        }
        !self.rows.is_empty() || self.moved_count < self.unsorted_postings.len()
    }

    fn count_postings(&mut self) {
        let (end, mut terms) = (self.unsorted_postings.len() + STEP_POSTING_COUNT, Vec::new());
        while self.unsorted_postings.len() < end
            && let Some(&(ordinal, text)) = self.rows.split_off_first()
        {
            self.rows.first().inspect(|(_, text)| text.prefetch_occurrences());
            let first_index = self.unsorted_postings.len();
            terms.clear();
            for (term, positions) in text.iterate_terms() {
                terms.push(term);
                self.unsorted_postings.push(self.output.create_posting(ordinal, positions));
            }
            // The cache misses of the lookups overlap better in a loop without other branches.
            for &term in &terms {
                let number = *self.term_numbers.entry(term).or_insert(self.counters.len() as u32);
                if number as usize == self.counters.len() {
                    self.counters.push(0);
                }
                self.posting_terms.push(number);
            }
            for &number in &self.posting_terms[first_index..] {
                self.counters[number as usize] += 1;
            }
        }
    }

    fn sort_terms(&mut self) {
        let terms = Vec::from_iter(std::mem::take(&mut self.term_numbers));
        self.output.terms = sort_by_term(terms, |&(term, _)| term);
        let mut end = 0;
        for (_, value) in &mut self.output.terms {
            end += std::mem::replace(&mut self.counters[*value as usize], end);
            *value = end;
        }
        self.output.postings = vec![Posting::default(); self.unsorted_postings.len()];
    }

    fn move_postings(&mut self) {
        let end = self.unsorted_postings.len().min(self.moved_count + 4 * STEP_POSTING_COUNT);
        let numbers = &self.posting_terms[self.moved_count..end];
        for (&posting, &number) in self.unsorted_postings[self.moved_count..].iter().zip(numbers) {
            let slot = &mut self.counters[number as usize];
            self.output.postings[*slot as usize] = posting;
            *slot += 1;
        }
        self.moved_count = end;
    }

    pub fn finish(self) -> InvertedRows {
        self.output
    }
}
