//! Finds where the tokens of a query occur in a text.

use lantern_api::{MatchMode, TextQuery};

use super::{Analyzer, PatternQuery, Term, Token};

pub struct SpanFinder {
    analyzer: Analyzer,
    /// Sorted.
    terms: Vec<Term>,
    /// Replaces `terms` under `prefix` or `fuzzy`.
    patterns: Option<PatternQuery>,
}

impl SpanFinder {
    /// Finds the words of `query` that add to the score under `mode`.
    pub fn new(analyzer: Analyzer, query: &str, mode: MatchMode) -> Self {
        let words = analyzer.analyze_query(query, mode).into_iter();
        let mut terms: Vec<Term> =
            words.filter(|word| word.term_weight > 0.0).flat_map(|word| word.terms).collect();
        terms.sort_unstable();
        Self { analyzer, terms, patterns: None }
    }

    /// Like [`Self::new`], but also finds the words that the patterns of `query` match.
    pub fn from_query(analyzer: Analyzer, query: &TextQuery) -> Self {
        let patterns = query.has_patterns().then(|| {
            let mut patterns = PatternQuery::new(analyzer, query, query.match_mode);
            for word in &mut patterns.words {
                word.terms.retain(|_| word.term_weight > 0.0);
                word.stop_term = None;
            }
            patterns
        });
        Self { patterns, ..Self::new(analyzer, &query.query, query.match_mode) }
    }

    pub fn count_pattern_words(&self) -> usize {
        let Some(query) = &self.patterns else { return 0 };
        let can_match = |&index: &usize| {
            !query.words[index].terms.is_empty() || !query.list_patterns(index).is_empty()
        };
        (0..query.words.len()).filter(can_match).count()
    }

    /// Returns the start and end, in code points, of each match in `text`. They are in order, and
    /// matches that overlap are joined.
    pub fn find_spans(&self, text: &str) -> Vec<[usize; 2]> {
        let mut spans: Vec<[usize; 2]> = Vec::new();
        let mut add_span = |token: &Token| match spans.last_mut() {
            Some([_, end]) if token.span.start < *end => *end = token.span.end.max(*end),
            _ => spans.push([token.span.start, token.span.end]),
        };
        match &self.patterns {
            Some(patterns) => patterns.visit_matches(text, |token, _| add_span(token)),
            None => self.analyzer.visit_tokens(text, |token| {
                if self.terms.binary_search(&token.term).is_ok() {
                    add_span(&token);
                }
            }),
        }
        let (mut byte_offset, mut code_point_offset) = (0, 0);
        for offset in spans.as_flattened_mut() {
            code_point_offset += text[byte_offset..*offset].chars().count();
            byte_offset = std::mem::replace(offset, code_point_offset);
        }
        spans
    }
}
