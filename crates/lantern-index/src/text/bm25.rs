//! BM25 scores that depend only on the live rows, never on how they are divided into parts.

use fixedbitset::FixedBitSet;

use super::search::sum_scores_by_row;
use super::skip_entry::BlockBound;
use super::{AnalyzedText, FieldStatistics, ParsedQuery, ScoredRow};

const K1: f64 = 1.2;
const B: f64 = 0.75;
/// With fewer postings, sorting them is cheaper than an array with a score for each row.
const MAX_ROWS_PER_POSTING: usize = 32;

/// Scores one clause.
#[derive(Clone, Copy)]
pub struct ClauseScorer {
    /// The limit of the score for an infinite frequency.
    max_score: f64,
    length_factor: f64,
    /// A power of two above any total score. Adding and subtracting it rounds a score to a
    /// multiple of 2^-52 of it, so sums are exact and the order of evaluation cannot change them.
    rounding_offset: f64,
}

impl ClauseScorer {
    /// Returns a scorer that does not round, for a term of `matching_count` rows.
    pub fn new(weight: f64, statistics: FieldStatistics, matching_count: u64) -> Self {
        let FieldStatistics { row_count, total_length } = statistics;
        let other_count = row_count.saturating_sub(matching_count) as f64;
        let idf = ((other_count + 0.5) / (matching_count as f64 + 0.5)).ln_1p();
        Self {
            max_score: (weight * idf * (K1 + 1.0)).clamp(0.0, 1e300),
            length_factor: K1 * B * row_count as f64 / total_length.max(1) as f64,
            rounding_offset: 0.0,
        }
    }

    #[inline]
    pub fn compute_score(&self, frequency: u32, length: u32) -> f64 {
        let frequency = f64::from(frequency);
        let saturation = frequency + K1 * (1.0 - B) + self.length_factor * f64::from(length);
        (self.max_score * (frequency / saturation) + self.rounding_offset) - self.rounding_offset
    }

    /// Returns at most the frequency of every posting in a block that reaches `min_score`, or `None`
    /// if none can.
    #[inline(always)]
    pub(super) fn compute_min_frequency(&self, bound: BlockBound, min_score: f64) -> Option<u32> {
        if self.compute_bound(bound) < min_score {
            return None;
        }
        let score = min_score - self.get_margin();
        let saturation = K1 * (1.0 - B) + self.length_factor * f64::from(bound.get_min_length());
        Some((score / (self.max_score - score) * saturation).ceil() as u32)
    }

    /// Covers the rounding errors of a bound and of sums of bounds.
    #[inline(always)]
    fn get_margin(&self) -> f64 {
        self.rounding_offset * 1e-11
    }

    /// Returns at least the score of every posting in a block.
    #[inline]
    pub(super) fn compute_bound(&self, bound: BlockBound) -> f64 {
        let frequency = match bound.max_frequency {
            u16::MAX => f64::INFINITY,
            frequency => f64::from(frequency),
        };
        let ratio = f64::from(bound.min_ratio) / f64::from(BlockBound::RATIO_SCALE);
        let score =
            self.max_score / (1.0 + K1 * (1.0 - B) / frequency + self.length_factor * ratio);
        score + self.get_margin()
    }

    /// Like [`Self::compute_bound`], but rounded like a score, so that sums of both are exact.
    #[inline]
    pub(super) fn compute_rounded_bound(&self, bound: BlockBound) -> f64 {
        (self.compute_bound(bound) + self.rounding_offset) - self.rounding_offset
    }
}

/// The occurrences of one clause in a row that is in no run.
#[derive(Clone, Copy, Debug)]
pub struct RowPosting {
    pub clause_index: usize,
    pub ordinal: u32,
    pub frequency: u32,
    /// The length of the clause's field in the row.
    pub length: u32,
}

/// A query with the statistics of one snapshot.
pub struct Bm25Scorer<'a> {
    pub(super) query: &'a ParsedQuery,
    pub(super) clauses: Vec<ClauseScorer>,
}

impl<'a> Bm25Scorer<'a> {
    /// `statistics` has an entry for each field, and `document_frequencies` for each clause.
    pub fn new(
        query: &'a ParsedQuery,
        statistics: &[FieldStatistics],
        document_frequencies: &[u64],
    ) -> Self {
        let mut clauses: Vec<_> = (query.clauses.iter().zip(document_frequencies))
            .map(|(clause, &matching_count)| {
                ClauseScorer::new(clause.weight, statistics[clause.field_index], matching_count)
            })
            .collect();
        let max_total: f64 = clauses.iter().map(|clause| clause.max_score).sum();
        let rounding_offset = f64::from_bits(((max_total.to_bits() >> 52) + 1) << 52);
        clauses.iter_mut().for_each(|clause| clause.rounding_offset = rounding_offset);
        Self { query, clauses }
    }

    /// Returns, by ordinal, the `allowed` rows of `postings` whose total score reaches `min_score`.
    /// Whether a row matches a conjunction or a phrase is left to the caller.
    pub fn sum_postings(
        &self,
        postings: &[RowPosting],
        allowed: &FixedBitSet,
        min_score: f64,
    ) -> Vec<ScoredRow> {
        let score_posting = |&RowPosting { clause_index, ordinal, frequency, length }| ScoredRow {
            ordinal,
            score: self.clauses[clause_index].compute_score(frequency, length),
        };
        let mut rows = Vec::new();
        if postings.len() * MAX_ROWS_PER_POSTING < allowed.len() {
            let is_allowed = |posting: &&RowPosting| allowed.contains(posting.ordinal as usize);
            rows.extend(postings.iter().filter(is_allowed).map(score_posting));
            sum_scores_by_row(&mut rows);
            rows.retain(|row| row.score >= min_score);
            return rows;
        }
        let mut scores = vec![0.0; allowed.len()];
        let mut matches = FixedBitSet::with_capacity(allowed.len());
        for ScoredRow { ordinal, score } in postings.iter().map(score_posting) {
            scores[ordinal as usize] += score;
            matches.set(ordinal as usize, scores[ordinal as usize] >= min_score);
        }
        matches.intersect_with(allowed);
        let create_row = |index: usize| ScoredRow { ordinal: index as u32, score: scores[index] };
        rows.extend(matches.ones().map(create_row));
        rows
    }

    /// Like [`Self::score_terms`], but also tests the phrase.
    #[cfg(test)]
    pub fn score_row(&self, texts: &[Option<&AnalyzedText>]) -> Option<f64> {
        let positions = Vec::from_iter(self.query.clauses.iter().map(|c| c.get_positions(texts)));
        let mut matcher = super::PhraseMatcher::default();
        let is_match = (0..).find_map(|_| matcher.match_row(self.query, &positions))?;
        self.score_terms(texts).filter(|_| is_match)
    }

    /// Scores a row that is not in a run, given its text of each field. Returns `None` if the row
    /// lacks a required term. A phrase is left to [`PhraseMatcher`](super::PhraseMatcher).
    pub fn score_terms(&self, texts: &[Option<&AnalyzedText>]) -> Option<f64> {
        let mut total = None;
        for group in &self.query.groups {
            let mut is_match = !group.is_required;
            for index in group.clauses.clone() {
                let frequency = self.query.clauses[index].get_positions(texts).len() as u32;
                if let Some(text) =
                    texts[self.query.clauses[index].field_index].filter(|_| frequency > 0)
                {
                    *total.get_or_insert(0.0) +=
                        self.clauses[index].compute_score(frequency, text.get_length());
                    is_match = true;
                }
            }
            if !is_match {
                return None;
            }
        }
        total
    }
}
