//! Finds where the tokens of a query occur in a text.

use lantern_api::{MatchMode, TextQuery};

use super::{Analyzer, PatternQuery, Term, Token, Tokens};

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

    /// Returns the result of a [`SpanCollector`] for `text`, without a yield.
    #[cfg(test)]
    pub fn find_spans(&self, text: &str) -> Vec<[usize; 2]> {
        let mut collector = SpanCollector::new(self, text);
        while collector.read_token() {}
        collector.into_spans()
    }
}

/// Collects the matches of a [`SpanFinder`] in one text, one token at a time.
pub struct SpanCollector<'a> {
    finder: &'a SpanFinder,
    text: &'a str,
    tokens: Tokens<'a>,
    form_buffer: String,
    byte_spans: Vec<[usize; 2]>,
}

impl<'a> SpanCollector<'a> {
    pub fn new(finder: &'a SpanFinder, text: &'a str) -> Self {
        let tokens = Tokens::new(finder.analyzer, text);
        Self { finder, text, tokens, form_buffer: String::new(), byte_spans: Vec::new() }
    }

    /// Returns `false` after the last token.
    pub fn read_token(&mut self) -> bool {
        let Some(Token { term, span, .. }) = self.tokens.next() else { return false };
        let is_match = match &self.finder.patterns {
            Some(patterns) => {
                let word = &self.text[span.clone()];
                let form = self.finder.analyzer.find_surface_form(word, &mut self.form_buffer);
                patterns.matches_token(term, form)
            }
            None => self.finder.terms.binary_search(&term).is_ok(),
        };
        match self.byte_spans.last_mut() {
            _ if !is_match => {}
            Some([_, end]) if span.start < *end => *end = span.end.max(*end),
            _ => self.byte_spans.push([span.start, span.end]),
        }
        true
    }

    pub fn count_spans(&self) -> usize {
        self.byte_spans.len()
    }

    /// Returns the start and end, in code points, of each match. They are in order, and matches that
    /// overlap are joined.
    pub fn into_spans(self) -> Vec<[usize; 2]> {
        let (mut spans, mut byte_offset, mut code_point_offset) = (self.byte_spans, 0, 0);
        for offset in spans.as_flattened_mut() {
            code_point_offset += self.text[byte_offset..*offset].chars().count();
            byte_offset = std::mem::replace(offset, code_point_offset);
        }
        spans
    }
}
