//! Groups the postings of analyzed rows by term, with a counting sort.
//!
//! Rows have far fewer distinct terms than postings, so only the terms are sorted. The first pass encodes
//! each posting, numbers its term in a hash table, and counts the postings of each term. The sorted terms
//! then divide one array among themselves, and the second pass moves each posting to its slot.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;
use std::ops::{Range, RangeInclusive};

use foldhash::fast::RandomState;

use super::analyzed::sort_by_term;
use super::posting_buffer::{Posting, PostingBuffer};
use super::{AnalyzedText, Term};
use crate::codec::{encode_short_varint, write_varint};
use crate::prefetch::{prefetch, prefetch_line};

/// The postings of one step, which take about 0.2 ms.
const STEP_POSTING_COUNT: usize = 16 << 10;
/// The second pass loads the slot of a posting this many postings ahead.
const MOVE_PREFETCH_DISTANCE: usize = 24;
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

/// Numbers terms from 1, in the order of their first occurrence. Unlike a `HashMap`, it prefetches the
/// slots of a row, and has no branch on whether a term is new, which a third of them are in a small run.
#[derive(Default)]
struct TermNumbers {
    /// Text can be crafted so that its terms share their bits, so they are hashed again with a seed.
    hasher: RandomState,
    /// A linearly probed table of numbers, in which 0 is an empty slot.
    slots: Vec<u32>,
    /// By number. The entries after `term_count` are spare.
    terms: Vec<Term>,
    term_count: usize,
}

impl TermNumbers {
    const MIN_SLOTS_PER_TERM: usize = 3;

    /// Makes room for `new_count` more terms.
    fn reserve_terms(&mut self, new_count: usize) {
        let max_count = self.term_count + new_count + 1;
        self.terms.resize(max_count.max(self.terms.len()), 0);
        if self.slots.len() < Self::MIN_SLOTS_PER_TERM * max_count {
            self.slots = vec![0; (Self::MIN_SLOTS_PER_TERM * max_count).next_power_of_two()];
            for number in 1..=self.term_count {
                let slot_index = self.find_slot(self.terms[number]);
                self.slots[slot_index] = number as u32;
            }
        }
    }

    #[inline(always)]
    fn get_first_slot(&self, term: Term) -> usize {
        self.hasher.hash_one(term) as usize & (self.slots.len() - 1)
    }

    /// Returns the index of the slot that has the number of `term`, or else is empty.
    #[inline(always)]
    fn find_slot(&self, term: Term) -> usize {
        let mut slot_index = self.get_first_slot(term);
        loop {
            let number = self.slots[slot_index] as usize;
            if select_unpredictable(number == 0, term, self.terms[number]) == term {
                return slot_index;
            }
            slot_index = (slot_index + 1) & (self.slots.len() - 1);
        }
    }

    /// Appends the number of each of `terms` to `numbers`.
    fn insert_terms(&mut self, terms: &[Term], numbers: &mut Vec<u32>) {
        self.reserve_terms(terms.len());
        terms.iter().for_each(|&term| prefetch_line(&self.slots[self.get_first_slot(term)]));
        for &term in terms {
            prefetch_line(&self.terms[self.slots[self.get_first_slot(term)] as usize]);
        }
        let mut term_count = self.term_count;
        numbers.extend(terms.iter().map(|&term| {
            let slot_index = self.find_slot(term);
            let slot = &mut self.slots[slot_index];
            self.terms[term_count + 1] = term;
            term_count += usize::from(*slot == 0);
            *slot = select_unpredictable(*slot == 0, term_count as u32, *slot);
            *slot
        }));
        self.term_count = term_count;
    }
}

/// Call [`Self::run_step`] until it returns false, and then [`Self::finish`].
pub struct Inverter<'a> {
    /// The rows that the first pass has not reached.
    rows: &'a [(u32, &'a AnalyzedText)],
    term_numbers: TermNumbers,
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
        let mut term_numbers = TermNumbers::default();
        term_numbers.reserve_terms(term_count);
        Self {
            rows,
            term_numbers,
            counters: Vec::with_capacity(term_count),
            unsorted_postings: Vec::with_capacity(max_posting_count),
            posting_terms: Vec::with_capacity(max_posting_count),
            moved_count: 0,
            output: InvertedRows::default(),
        }
    }

    /// Returns whether any work is left.
    pub fn run_step(&mut self) -> bool {
        match (self.rows.is_empty(), self.term_numbers.term_count == 0) {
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
            self.rows.get(3).inspect(|(_, text)| prefetch(*text));
            self.rows.first().inspect(|(_, text)| text.prefetch_occurrences());
            let first_index = self.unsorted_postings.len();
            terms.clear();
            for (term, positions) in text.iterate_terms() {
                terms.push(term);
                self.unsorted_postings.push(self.output.create_posting(ordinal, positions));
            }
            self.term_numbers.insert_terms(&terms, &mut self.posting_terms);
            self.counters.resize(self.term_numbers.term_count + 1, 0);
            for &number in &self.posting_terms[first_index..] {
                self.counters[number as usize] += 1;
            }
        }
    }

    fn sort_terms(&mut self) {
        let TermNumbers { terms, term_count, .. } = std::mem::take(&mut self.term_numbers);
        let terms = Vec::from_iter(terms[1..=term_count].iter().copied().zip(1..));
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
        let postings = self.unsorted_postings[self.moved_count..].iter().zip(numbers);
        for (index, (&posting, &number)) in postings.enumerate() {
            if let Some(&later_number) = numbers.get(index + MOVE_PREFETCH_DISTANCE) {
                prefetch_line(&self.output.postings[self.counters[later_number as usize] as usize]);
            }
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn term_numbers_equal_those_of_a_map(
            rows in vec(vec(prop_oneof![any::<Term>(), 0..50u64], 0..100), 0..20),
        ) {
            let (mut table, mut numbers) = (TermNumbers::default(), Vec::new());
            rows.iter().for_each(|terms| table.insert_terms(terms, &mut numbers));
            let mut map = BTreeMap::new();
            for (term, number) in rows.concat().into_iter().zip(numbers) {
                let next_number = map.len() as u32 + 1;
                prop_assert_eq!(number, *map.entry(term).or_insert(next_number));
                prop_assert_eq!(table.terms[number as usize], term);
            }
            prop_assert_eq!(table.term_count, map.len());
        }
    }
}
