//! The words of a query with `prefix` or `fuzzy`, for one field.
//!
//! A word matches a token of a row by its term, or by its pattern on the token's surface form. So
//! whether a row matches depends on no other row.

use std::ops::Range;

use lantern_api::{MatchMode, TextQuery};

use super::phrase::get_next_positions;
use super::{Analyzer, QueryWord, Token, WordPattern};

/// The character counts from which `fuzzy` allows one edit, and two.
const MIN_FUZZY_LENGTHS: [usize; 2] = [5, 9];
/// A dictionary splits an incomplete or mistyped word, so a pattern spans up to this many query words.
const MAX_JOINED_WORD_COUNT: usize = 8;

pub struct PatternQuery {
    analyzer: Analyzer,
    /// A word has no terms if it is a stop word that only serves as a prefix.
    pub words: Vec<QueryWord>,
    /// Each pattern, after the indexes of the words that it stands for.
    patterns: Vec<(Range<usize>, WordPattern)>,
}

impl PatternQuery {
    /// `mode` replaces that of `query`.
    pub fn new(analyzer: Analyzer, query: &TextQuery, mode: MatchMode) -> Self {
        let mut words = analyzer.analyze_query(&query.query, mode);
        let last_word =
            analyzer.analyze_query(&query.query, MatchMode::Phrase).pop().filter(|_| query.prefix);
        let prefix_offset = last_word.as_ref().map(|word| word.byte_offset);
        if words.last().map(|word| word.byte_offset) != prefix_offset {
            words.extend(last_word.map(|word| QueryWord { terms: Vec::new(), ..word }));
        }
        let (mut patterns, mut buffer) = (Vec::new(), String::new());
        for (start, first) in words.iter().enumerate() {
            for (index, last) in words.iter().enumerate().skip(start).take(MAX_JOINED_WORD_COUNT) {
                let span = &query.query[first.byte_offset..last.byte_offset + last.byte_length];
                if index > start && !analyzer.can_join_words(span) {
                    break;
                }
                let Some(text) = analyzer.find_surface_form(span, &mut buffer) else { break };
                let length = if query.fuzzy { text.chars().count() } else { 0 };
                let pattern = WordPattern {
                    text: text.to_owned(),
                    character_count: text.chars().count(),
                    max_edit_count: MIN_FUZZY_LENGTHS.partition_point(|&min| min <= length),
                    is_prefix: Some(last.byte_offset) == prefix_offset,
                };
                if pattern.is_prefix || pattern.max_edit_count > 0 {
                    patterns.push((start..index + 1, pattern));
                }
            }
        }
        Self { analyzer, words, patterns }
    }

    /// Returns the patterns that stand for the word at `index`, alone or with its neighbors.
    pub fn list_patterns(&self, index: usize) -> Vec<&WordPattern> {
        let [start, end] = [(index + 1).saturating_sub(MAX_JOINED_WORD_COUNT), index + 1]
            .map(|bound| self.patterns.partition_point(|(indexes, _)| indexes.start < bound));
        let patterns =
            self.patterns[start..end].iter().filter(|(indexes, _)| indexes.contains(&index));
        patterns.map(|(_, pattern)| pattern).collect()
    }

    /// Returns the consecutive words of which neither has a pattern. Only their terms match them.
    pub fn list_plain_pairs(&self) -> Vec<[&QueryWord; 2]> {
        let is_plain = |index: usize| self.list_patterns(index).is_empty();
        let ends = (1..self.words.len()).filter(|&index| is_plain(index - 1) && is_plain(index));
        ends.map(|index| [&self.words[index - 1], &self.words[index]]).collect()
    }

    /// Calls `visit` for each token of `text` and each range of words that it matches.
    pub(super) fn visit_matches(&self, text: &str, mut visit: impl FnMut(&Token, Range<usize>)) {
        let mut buffer = String::new();
        self.analyzer.visit_tokens(text, |token| {
            for (index, word) in self.words.iter().enumerate() {
                if word.terms.contains(&token.term) || word.stop_term == Some(token.term) {
                    visit(&token, index..index + 1);
                }
            }
            let form = self.analyzer.find_surface_form(&text[token.span.clone()], &mut buffer);
            for (indexes, pattern) in &self.patterns {
                if form.is_some_and(|form| pattern.matches_word(form)) {
                    visit(&token, indexes.clone());
                }
            }
        });
    }

    /// Returns whether `text` has the words in sequence.
    pub fn matches_phrase(&self, text: &str) -> bool {
        // For each word, the position of each match that starts with it, and the index of the next word.
        let mut matches = vec![Vec::new(); self.words.len()];
        self.visit_matches(text, |token, indexes| {
            matches[indexes.start].push((token.position, indexes.end))
        });
        // For each word, the positions at which it continues the words before it.
        let mut expected_positions = vec![Vec::new(); self.words.len()];
        for (index, matches) in matches.into_iter().enumerate() {
            expected_positions[index].sort_unstable();
            for (position, next_index) in matches {
                if index == 0 || expected_positions[index].binary_search(&position).is_ok() {
                    let Some(next_word) = self.words.get(next_index) else { return true };
                    let distance = next_word.position - self.words[next_index - 1].position;
                    expected_positions[next_index].extend(get_next_positions(position, distance));
                }
            }
        }
        false
    }
}
