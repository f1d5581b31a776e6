//! `prefix` and `fuzzy`: a token that matches a query word's pattern gets one more term, which
//! stands for that word.

use lantern_api::{MatchMode, TextQuery};
use lantern_index::text::{Analyzer, QueryWord, Term, Token, TokenKind};

pub(super) struct Patterns<'a> {
    analyzer: Analyzer,
    query: &'a TextQuery,
    /// The last word of the query, stop word or not, if it is a prefix.
    prefix: Option<QueryWord>,
    /// The words that the query has without `prefix` and `fuzzy`.
    pub exact_words: Vec<QueryWord>,
    /// Those and `prefix`, each with its [pattern term](get_pattern_term) after its terms.
    pub words: Vec<QueryWord>,
}

/// Real terms are hashes, so none is this small.
pub(super) fn get_pattern_term(word: &QueryWord) -> Term {
    word.byte_offset as Term
}

impl<'a> Patterns<'a> {
    pub fn new(analyzer: Analyzer, query: &'a TextQuery) -> Self {
        let exact_words = analyzer.analyze_query(&query.query, query.match_mode);
        let prefix =
            analyzer.analyze_query(&query.query, MatchMode::Phrase).pop().filter(|_| query.prefix);
        let stop_word = prefix
            .clone()
            .filter(|last| exact_words.iter().all(|word| word.position != last.position));
        let mut words = exact_words.clone();
        words.extend(stop_word.map(|word| QueryWord { terms: Vec::new(), ..word }));
        words.iter_mut().for_each(|word| word.terms.push(get_pattern_term(word)));
        Self { analyzer, query, prefix, exact_words, words }
    }

    /// Returns the typed form of `word`, its allowed edits and whether it is a prefix.
    pub fn find_pattern(&self, word: &QueryWord) -> Option<(String, usize, bool)> {
        let span = &self.query.query[word.byte_offset..][..word.byte_length];
        let typed = self.analyzer.find_surface_form(span, &mut String::new())?.to_owned();
        let max_edit_count = match typed.chars().count() {
            9.. if self.query.fuzzy => 2,
            5.. if self.query.fuzzy => 1,
            _ => 0,
        };
        let is_prefix = self.prefix.as_ref().is_some_and(|last| last.position == word.position);
        (is_prefix || max_edit_count > 0).then_some((typed, max_edit_count, is_prefix))
    }

    fn matches_span(&self, word: &QueryWord, span: &str) -> Option<bool> {
        let (typed, max_edit_count, is_prefix) = self.find_pattern(word)?;
        let form = self.analyzer.find_surface_form(span, &mut String::new())?.to_owned();
        let prefixes = form.char_indices().map(|(end, _)| &form[..end]).filter(|_| is_prefix);
        Some(
            prefixes
                .chain([&*form])
                .any(|form| strsim::damerau_levenshtein(&typed, form) <= max_edit_count),
        )
    }

    pub fn tokenize_text(&self, text: &str) -> Vec<Token> {
        let mut tokens = Vec::new();
        self.analyzer.visit_tokens(text, |token| {
            let has_form = self.query.has_patterns() && token.kind != TokenKind::Variant;
            for word in self.words.iter().filter(|_| has_form) {
                if self.matches_span(word, &text[token.span.clone()]) == Some(true) {
                    tokens.push(Token {
                        term: get_pattern_term(word),
                        kind: TokenKind::Variant,
                        ..token.clone()
                    });
                }
            }
            tokens.push(token);
        });
        tokens
    }
}
