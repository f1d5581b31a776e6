//! The lengths and term filters of one field of the rows that are in no run.
//!
//! They are copied out of the rows into columns, so that a query reads one consecutive word of
//! each row for a term, and follows a pointer only to the rows that probably have it. Many
//! rows have an [`OccurrenceIndex`] instead of the filters.

use std::sync::Arc;

use super::analyzed::{FILTER_WORD_COUNT, find_first_term, get_filter_bits};
use super::{AnalyzedText, CountedRows, FieldStatistics, OccurrenceIndex, RowPosting, Term};
use crate::dispatch::dispatch;
use crate::prefetch::{prefetch, prefetch_line, prefetch_prefix};

/// The sorted terms of one row.
pub struct RowTerms {
    pub ordinal: u32,
    length: u32,
    terms: Arc<[Term]>,
}

impl RowTerms {
    /// Starts loading what [`Self::find_posting`] will read.
    #[inline]
    pub fn prefetch_term(&self, term: Term) {
        let index = ((u128::from(term) * self.terms.len() as u128) >> 64) as usize;
        prefetch(&self.terms[index.saturating_sub(8)..self.terms.len().min(index + 8)]);
    }

    /// Returns `None` if the row lacks `term`.
    #[inline]
    pub fn find_posting(&self, term: Term, clause_index: usize) -> Option<RowPosting> {
        let Self { ordinal, length, ref terms } = *self;
        let start = find_first_term(terms.len(), |index| terms[index], term, 0..=Term::MAX);
        let frequency = terms[start..].iter().take_while(|&&other| other == term).count() as u32;
        (frequency > 0).then_some(RowPosting { clause_index, ordinal, frequency, length })
    }
}

/// Has only the rows with the field, so its size does not depend on the other rows.
pub struct TextColumns {
    rows: Vec<RowTerms>,
    /// Of all rows, dead or live.
    statistics: FieldStatistics,
    /// The first filter word of every row, then the second, and so on. Empty if `index` is set.
    filter_words: Vec<u64>,
    index: Option<OccurrenceIndex>,
}

impl TextColumns {
    /// `texts` has the rows with the field, by ascending ordinal. `index` was built from the same.
    pub fn new(texts: &[(u32, &AnalyzedText)], index: Option<OccurrenceIndex>) -> Self {
        let word_count = if index.is_some() { 0 } else { FILTER_WORD_COUNT };
        let mut filter_words = vec![0; texts.len() * word_count];
        let mut statistics = FieldStatistics::default();
        for (row_index, (_, text)) in texts.iter().enumerate() {
            for (index, &word) in text.filter[..word_count].iter().enumerate() {
                filter_words[index * texts.len() + row_index] = word;
            }
            text.terms.first().inspect(|term| prefetch_line(*term));
            statistics.add_row(Some(text.get_length()));
        }
        let create_row = |&(ordinal, text): &(u32, &AnalyzedText)| RowTerms {
            ordinal,
            length: text.get_length(),
            terms: text.terms.clone(),
        };
        Self { rows: texts.iter().map(create_row).collect(), statistics, filter_words, index }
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
        let index = match self.rows.get(ordinal as usize) {
            Some(row) if row.ordinal == ordinal => ordinal as usize,
            _ => self.rows.binary_search_by_key(&ordinal, |row| row.ordinal).ok()?,
        };
        Some(self.rows[index].length)
    }

    fn get_column(&self, term: Term) -> &[u64] {
        let length = self.filter_words.len() / FILTER_WORD_COUNT;
        &self.filter_words[get_filter_bits(term).0 * length..][..length]
    }

    /// Starts loading what [`Self::visit_candidates`] or [`Self::append_indexed_postings`] will read.
    pub fn prefetch_term(&self, term: Term) {
        match &self.index {
            Some(index) => index.prefetch_term(term),
            None => prefetch_prefix(self.get_column(term)),
        }
    }

    /// With an index, appends the postings of `term` in `counted_rows` to `postings` by ascending ordinal.
    pub fn append_indexed_postings(
        &self,
        term: Term,
        clause_index: usize,
        counted_rows: CountedRows,
        postings: &mut Vec<RowPosting>,
    ) {
        let Some(index) = &self.index else { return };
        let start = postings.len();
        // The rows are read in a second loop, so that their cache misses overlap.
        for (row_index, frequency) in index.find_rows(term) {
            prefetch_line(&self.rows[row_index].ordinal);
            postings.push(RowPosting {
                clause_index,
                ordinal: row_index as u32,
                frequency,
                length: 0,
            });
        }
        let mut end = start;
        for index in start..postings.len() {
            let RowTerms { ordinal, length, .. } = self.rows[postings[index].ordinal as usize];
            postings[end] = RowPosting { ordinal, length, ..postings[index] };
            end += usize::from(counted_rows.contains_row(ordinal));
        }
        postings.truncate(end);
    }

    /// Without an index, calls `visit` with all rows that have `term`, and a few others, by
    /// ascending ordinal.
    #[inline]
    pub fn visit_candidates<'a>(&'a self, term: Term, mut visit: impl FnMut(&'a RowTerms)) {
        let (column, bits) = (self.get_column(term), get_filter_bits(term).1);
        if column.is_empty() {
            return;
        }
        dispatch(
            #[inline(always)]
            || {
                for (rows, words) in self.rows.chunks(64).zip(column.chunks(64)) {
                    let mut mask = 0;
                    for (index, word) in words.iter().enumerate() {
                        mask |= u64::from(word & bits == bits) << index;
                    }
                    while mask != 0 {
                        visit(&rows[mask.trailing_zeros() as usize]);
                        mask &= mask - 1;
                    }
                }
            },
        );
    }
}
