//! The lengths and term filters of one field of the rows that are in no run.
//!
//! They are copied out of the rows into columns, so that a query reads one consecutive word of
//! each row for a term, and follows a pointer only to the rows that probably have it.

use super::analyzed::{FILTER_WORD_COUNT, get_filter_bits};
use super::{AnalyzedText, CountedRows, FieldStatistics, Term};

/// Has only the rows with the field, so its size does not depend on the other rows.
pub struct TextColumns {
    ordinals: Vec<u32>,
    /// Of all rows, dead or live.
    statistics: FieldStatistics,
    lengths: Vec<u32>,
    /// The first filter word of every row, then the second, and so on.
    filter_words: Vec<u64>,
}

impl TextColumns {
    /// `texts` has the rows with the field, by ascending ordinal.
    pub fn new(texts: &[(u32, &AnalyzedText)]) -> Self {
        let mut filter_words = vec![0; texts.len() * FILTER_WORD_COUNT];
        let mut statistics = FieldStatistics::default();
        for (row_index, (_, text)) in texts.iter().enumerate() {
            for (index, &word) in text.filter.iter().enumerate() {
                filter_words[index * texts.len() + row_index] = word;
            }
            statistics.add_row(Some(text.get_length()));
        }
        let (ordinals, lengths) =
            texts.iter().map(|(ordinal, text)| (*ordinal, text.get_length())).unzip();
        Self { ordinals, statistics, lengths, filter_words }
    }

    pub fn compute_statistics(&self, rows: CountedRows) -> FieldStatistics {
        let mut statistics = self.statistics;
        match rows {
            CountedRows::All => {}
            CountedRows::Except(dead) => {
                dead.ones()
                    .for_each(|ordinal| statistics.remove_row(self.find_length(ordinal as u32)));
            }
            CountedRows::Only(rows) => {
                statistics = FieldStatistics::default();
                rows.ones()
                    .for_each(|ordinal| statistics.add_row(self.find_length(ordinal as u32)));
            }
        }
        statistics
    }

    fn find_length(&self, ordinal: u32) -> Option<u32> {
        // Usually every row has the field.
        let index = match self.ordinals.get(ordinal as usize) == Some(&ordinal) {
            true => ordinal as usize,
            false => self.ordinals.binary_search(&ordinal).ok()?,
        };
        Some(self.lengths[index])
    }

    /// Calls `visit` with the ascending ordinals of all rows that have `term`, and a few others.
    #[inline]
    pub fn visit_candidates(&self, term: Term, mut visit: impl FnMut(u32)) {
        let (index, bits) = get_filter_bits(term);
        let column = &self.filter_words[index * self.ordinals.len()..][..self.ordinals.len()];
        for (ordinals, words) in self.ordinals.chunks(64).zip(column.chunks(64)) {
            let add_bit = |mask: u64, word: &u64| mask << 1 | u64::from(word & bits == bits);
            let mut mask = words.iter().rev().fold(0, add_bit);
            while mask != 0 {
                visit(ordinals[mask.trailing_zeros() as usize]);
                mask &= mask - 1;
            }
        }
    }
}
