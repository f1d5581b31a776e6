//! The terms of one field of one row.

use std::sync::Arc;

use super::Term;
use crate::prefetch::prefetch_prefix;

/// Every term occurrence in a text, sorted by term and then by position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AnalyzedText {
    pub(super) terms: Arc<[Term]>,
    positions: Box<[u32]>,
    length: u32,
    /// A Bloom filter of the terms, which spares most absent ones a cache miss in `terms`.
    pub(super) filter: [u64; FILTER_WORD_COUNT],
}

/// About 3% false positives at 100 distinct terms.
pub(super) const FILTER_WORD_COUNT: usize = 16;

/// Returns the index of a term's word in the filter, and its bits in that word.
#[inline]
pub(super) fn get_filter_bits(term: Term) -> (usize, u64) {
    let get_bit = |shift: u32| 1 << ((term >> shift) % 64);
    ((term >> 18) as usize % FILTER_WORD_COUNT, get_bit(0) | get_bit(6) | get_bit(12))
}

impl AnalyzedText {
    /// `occurrences` are (term, position) pairs in order of position.
    pub(super) fn from_occurrences(occurrences: Vec<(Term, u32)>, length: u32) -> Self {
        let sorted = sort_by_term(occurrences, |occurrence| occurrence.0);
        let mut filter = [0; FILTER_WORD_COUNT];
        for (index, bits) in sorted.iter().map(|occurrence| get_filter_bits(occurrence.0)) {
            filter[index] |= bits;
        }
        Self {
            filter,
            terms: sorted.iter().map(|occurrence| occurrence.0).collect(),
            positions: sorted.iter().map(|occurrence| occurrence.1).collect(),
            length,
        }
    }

    /// The document length of BM25: words other than stop words, plus CJK characters.
    pub fn get_length(&self) -> u32 {
        self.length
    }

    /// Heap memory in bytes.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.terms) + size_of_val(&*self.positions)
    }

    #[inline]
    fn may_contain(&self, term: Term) -> bool {
        let (index, bits) = get_filter_bits(term);
        self.filter[index] & bits == bits
    }

    /// The ascending positions of `term`; empty if it does not occur.
    #[inline]
    pub fn get_positions(&self, term: Term) -> &[u32] {
        if !self.may_contain(term) {
            return &[];
        }
        let start =
            find_first_term(self.terms.len(), |index| self.terms[index], term, 0..=Term::MAX);
        let count = self.terms[start..].iter().take_while(|&&other| other == term).count();
        &self.positions[start..start + count]
    }

    /// Starts loading what [`Self::iterate_terms`] reads first.
    pub(super) fn prefetch_occurrences(&self) {
        prefetch_prefix(&self.terms);
        prefetch_prefix(&self.positions);
    }

    /// Each distinct term with its ascending positions.
    pub(super) fn iterate_terms(&self) -> impl Iterator<Item = (Term, &[u32])> {
        let mut end = 0;
        self.terms.chunk_by(Term::eq).map(move |group| {
            end += group.len();
            (group[0], &self.positions[end - group.len()..end])
        })
    }
}

/// Returns the first index in `0..count` whose term is not below `term`. Terms are hashes, uniform
/// within `bounds`, so interpolation starts within a cache line or two of the answer.
pub(super) fn find_first_term(
    count: usize,
    get_term: impl Fn(usize) -> Term,
    term: Term,
    bounds: std::ops::RangeInclusive<Term>,
) -> usize {
    let width = bounds.end().saturating_sub(*bounds.start());
    let fraction = term.saturating_sub(*bounds.start()) as f64 / width as f64;
    let mut index = ((fraction * count as f64) as usize).min(count);
    while index > 0 && get_term(index - 1) >= term {
        index -= 1;
    }
    while index < count && get_term(index) < term {
        index += 1;
    }
    index
}

/// A stable sort of items whose terms are uniform over all 64-bit values. A radix sort on the
/// leading bits leaves so few inversions that an insertion sort finishes in linear time.
pub(super) fn sort_by_term<T: Copy>(mut sorted: Vec<T>, get_term: impl Fn(&T) -> Term) -> Vec<T> {
    const MAX_DIGIT_BITS: u32 = 11;
    let sorted_bits = sorted.len().max(1).ilog2() + 2;
    let pass_count = sorted_bits.div_ceil(MAX_DIGIT_BITS);
    let digit_bits = (sorted_bits.div_ceil(pass_count) + pass_count - 1).min(MAX_DIGIT_BITS);
    let mut source = sorted.clone();
    for pass in (1..=pass_count).rev() {
        let get_digit =
            |item: &T| (get_term(item) >> (64 - pass * digit_bits)) as usize % (1 << digit_bits);
        let mut starts = vec![0u32; 1 << digit_bits];
        source.iter().for_each(|item| starts[get_digit(item)] += 1);
        let mut total = 0;
        for start in &mut starts {
            total += std::mem::replace(start, total);
        }
        for item in &source {
            let start = &mut starts[get_digit(item)];
            sorted[*start as usize] = *item;
            *start += 1;
        }
        if pass > 1 {
            std::mem::swap(&mut source, &mut sorted);
        }
    }
    // Two frequent terms in one bucket would make the insertion sort quadratic.
    let mut remaining_moves = 4 * sorted.len();
    for mut index in 1..sorted.len() {
        while index > 0 && get_term(&sorted[index - 1]) > get_term(&sorted[index]) {
            if remaining_moves == 0 {
                sorted.sort_by_key(&get_term);
                return sorted;
            }
            sorted.swap(index - 1, index);
            index -= 1;
            remaining_moves -= 1;
        }
    }
    sorted
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn positions_equal_a_linear_search(
            terms in prop::collection::vec(prop_oneof![any::<u64>(), 0..4u64], 0..200),
            absent: u64,
        ) {
            let occurrences: Vec<_> = terms.iter().copied().zip(0..).collect();
            let text = AnalyzedText::from_occurrences(occurrences.clone(), 0);
            for &term in terms.iter().chain([&absent]) {
                let expected: Vec<u32> =
                    occurrences.iter().filter(|pair| pair.0 == term).map(|pair| pair.1).collect();
                prop_assert_eq!(text.get_positions(term), expected);
            }
        }
    }
}
