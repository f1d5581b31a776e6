//! Finds where the tokens of a query occur in a text.

use lantern_api::MatchMode;

use super::{Analyzer, Term};

pub struct SpanFinder {
    analyzer: Analyzer,
    /// Sorted.
    terms: Vec<Term>,
}

impl SpanFinder {
    /// Finds the words of `query` that add to the score under `mode`.
    pub fn new(analyzer: Analyzer, query: &str, mode: MatchMode) -> Self {
        let words = analyzer.analyze_query(query, mode).into_iter();
        let mut terms: Vec<Term> =
            words.filter(|word| word.term_weight > 0.0).flat_map(|word| word.terms).collect();
        terms.sort_unstable();
        Self { analyzer, terms }
    }

    /// Returns the start and end, in code points, of each match in `text`. They are in order, and
    /// matches that overlap are joined.
    pub fn find_spans(&self, text: &str) -> Vec<[usize; 2]> {
        let mut spans: Vec<[usize; 2]> = Vec::new();
        self.analyzer.visit_tokens(text, |token| {
            if self.terms.binary_search(&token.term).is_ok() {
                match spans.last_mut() {
                    Some([_, end]) if token.span.start < *end => *end = token.span.end.max(*end),
                    _ => spans.push([token.span.start, token.span.end]),
                }
            }
        });
        let (mut byte_offset, mut code_point_offset) = (0, 0);
        for offset in spans.as_flattened_mut() {
            code_point_offset += text[byte_offset..*offset].chars().count();
            byte_offset = std::mem::replace(offset, code_point_offset);
        }
        spans
    }
}
