//! The lengths and term filters of one field of the rows that are in no run.
//!
//! They are copied out of the rows into columns, so that a query reads one consecutive word of
//! each row for a term, and follows a pointer only to the rows that probably have it.

use fixedbitset::FixedBitSet;

use super::analyzed::{FILTER_WORD_COUNT, get_filter_bits};
use super::{AnalyzedText, FieldStatistics, Term};

pub struct TextColumns {
    row_count: usize,
    /// Of all rows, dead or live.
    statistics: FieldStatistics,
    lengths: Vec<Option<u32>>,
    /// The first filter word of every row, then the second, and so on.
    filter_words: Vec<u64>,
}

impl TextColumns {
    /// Call [`Self::push_row`] `row_count` times.
    pub fn new(row_count: usize) -> Self {
        Self {
            row_count,
            statistics: FieldStatistics::default(),
            lengths: Vec::with_capacity(row_count),
            filter_words: vec![0; row_count * FILTER_WORD_COUNT],
        }
    }

    /// Adds the row with the next ordinal. `text` is `None` if it lacks the field.
    pub fn push_row(&mut self, text: Option<&AnalyzedText>) {
        for (index, &word) in text.iter().flat_map(|text| &text.filter).enumerate() {
            self.filter_words[index * self.row_count + self.lengths.len()] = word;
        }
        let length = text.map(AnalyzedText::get_length);
        self.statistics.add_row(length);
        self.lengths.push(length);
    }

    /// Returns the statistics of the rows outside `dead`.
    pub fn get_live_statistics(&self, dead: &FixedBitSet) -> FieldStatistics {
        let mut statistics = self.statistics;
        dead.ones().for_each(|ordinal| statistics.remove_row(self.lengths[ordinal]));
        statistics
    }

    /// Calls `visit` with the ascending ordinals of all rows that have `term`, and a few others.
    #[inline]
    pub fn visit_candidates(&self, term: Term, mut visit: impl FnMut(u32)) {
        let (index, bits) = get_filter_bits(term);
        let column = &self.filter_words[index * self.row_count..][..self.row_count];
        for (start, words) in (0..).step_by(64).zip(column.chunks(64)) {
            let add_bit = |mask: u64, word: &u64| mask << 1 | u64::from(word & bits == bits);
            let mut mask = words.iter().rev().fold(0, add_bit);
            while mask != 0 {
                visit(start + mask.trailing_zeros());
                mask &= mask - 1;
            }
        }
    }
}
