//! The words of a query with `prefix` or `fuzzy`, for one field.
//!
//! A word matches a token of a row by its term, or by its pattern on the token's surface form. So
//! whether a row matches depends on no other row.

use lantern_api::{MatchMode, TextQuery};

use super::phrase::{PhraseWord, has_phrase_at};
use super::{Analyzer, QueryWord, Token, WordPattern};

/// The character counts from which `fuzzy` allows one edit, and two.
const MIN_FUZZY_LENGTHS: [usize; 2] = [5, 9];

pub struct PatternWord {
    /// It has no terms if it is a stop word that only serves as a prefix.
    pub word: QueryWord,
    pub pattern: Option<WordPattern>,
}

pub struct PatternQuery {
    analyzer: Analyzer,
    pub words: Vec<PatternWord>,
}

impl PatternQuery {
    pub fn new(analyzer: Analyzer, query: &TextQuery) -> Self {
        let mut words = analyzer.analyze_query(&query.query, query.match_mode);
        let last_word =
            analyzer.analyze_query(&query.query, MatchMode::Phrase).pop().filter(|_| query.prefix);
        let prefix_offset = last_word.as_ref().map(|word| word.byte_offset);
        if words.last().map(|word| word.byte_offset) != prefix_offset {
            words.extend(last_word.map(|word| QueryWord { terms: Vec::new(), ..word }));
        }
        let mut buffer = String::new();
        let add_pattern = |word: QueryWord| {
            let span = &query.query[word.byte_offset..][..word.byte_length];
            let pattern = analyzer.find_surface_form(span, &mut buffer).map(|text| {
                let length = if query.fuzzy { text.chars().count() } else { 0 };
                WordPattern {
                    text: text.to_owned(),
                    character_count: text.chars().count(),
                    max_edit_count: MIN_FUZZY_LENGTHS.partition_point(|&min| min <= length),
                    is_prefix: Some(word.byte_offset) == prefix_offset,
                }
            });
            let pattern = pattern.filter(|pattern| pattern.is_prefix || pattern.max_edit_count > 0);
            PatternWord { word, pattern }
        };
        Self { analyzer, words: words.into_iter().map(add_pattern).collect() }
    }

    /// Calls `visit` for each token of `text` and the index of each word that matches it.
    pub(super) fn visit_matches(&self, text: &str, mut visit: impl FnMut(&Token, usize)) {
        let mut buffer = String::new();
        self.analyzer.visit_tokens(text, |token| {
            let form = self.analyzer.find_surface_form(&text[token.span.clone()], &mut buffer);
            for (index, PatternWord { word, pattern }) in self.words.iter().enumerate() {
                if word.terms.contains(&token.term)
                    || pattern
                        .as_ref()
                        .zip(form)
                        .is_some_and(|(pattern, form)| pattern.matches_word(form))
                {
                    visit(&token, index);
                }
            }
        });
    }

    /// Returns whether `text` has the words in sequence.
    pub fn matches_phrase(&self, text: &str) -> bool {
        let mut positions = vec![Vec::new(); self.words.len()];
        self.visit_matches(text, |token, index| positions[index].push(token.position));
        positions.iter_mut().for_each(|positions| positions.sort_unstable());
        let phrase = Vec::from_iter(self.words.iter().enumerate().map(|(index, word)| {
            PhraseWord { clauses: index..index + 1, position: word.word.position }
        }));
        let mut starts = positions.first().into_iter().flatten();
        starts.any(|&start| has_phrase_at(&phrase, start, |index| &positions[index]))
    }
}
