//! The words of a query with `prefix` or `fuzzy`, for one field.
//!
//! A word matches a token of a row by its term, or by its pattern on the token's surface form. So
//! whether a row matches depends on no other row.

use std::collections::BTreeMap;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use lantern_api::{MatchMode, TextQuery};
use lantern_threshold::record_steps;

use super::phrase::get_next_positions;
use super::{Analyzer, FRAGMENT_STEP, QueryWord, Term, Token, Tokens, WordPattern};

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

    /// Returns whether a token with `term` and the surface `form` matches any of the words.
    pub(super) fn matches_token(&self, term: Term, form: Option<&str>) -> bool {
        (0..self.words.len()).any(|index| self.find_match_ends(index, term, form).next().is_some())
    }

    /// Returns the end of each range of words from `start` that a token with `term` and `form` matches.
    fn find_match_ends(
        &self,
        start: usize,
        term: Term,
        form: Option<&str>,
    ) -> impl Iterator<Item = usize> {
        record_steps(2);
        let word = &self.words[start];
        let has_term = word.terms.contains(&term) || word.stop_term == Some(term);
        let first_index = self.patterns.partition_point(|(indexes, _)| indexes.start < start);
        let pattern_ends = (self.patterns[first_index..].iter())
            .take_while(move |(indexes, _)| indexes.start == start)
            .filter(move |(_, pattern)| form.is_some_and(|form| pattern.matches_word(form)))
            .map(|(indexes, _)| indexes.end);
        has_term.then_some(start + 1).into_iter().chain(pattern_ends)
    }
}

/// Tests one text for the words of a [`PatternQuery`] in sequence, one token at a time.
///
/// It keeps only the partial matches that a later token can continue. That relies on the order of the
/// tokens, in which a word or a fragment precedes those that can follow it in a phrase.
pub struct PatternPhraseMatcher<'a> {
    query: &'a PatternQuery,
    text: &'a str,
    tokens: Tokens<'a>,
    form_buffer: String,
    /// By position, the indexes of the query words that would continue a partial match there.
    expected_words: BTreeMap<u32, FixedBitSet>,
}

impl<'a> PatternPhraseMatcher<'a> {
    pub fn new(query: &'a PatternQuery, text: &'a str) -> Self {
        let (tokens, (form_buffer, expected_words)) =
            (Tokens::new(query.analyzer, text), Default::default());
        Self { query, text, tokens, form_buffer, expected_words }
    }

    /// Reads one token. Returns whether the text has the phrase, or `None` if that is still unknown.
    pub fn read_token(&mut self) -> Option<bool> {
        let words = &self.query.words;
        let Some(Token { term, position, span, .. }) =
            self.tokens.next().filter(|_| !words.is_empty())
        else {
            return Some(false);
        };
        let form = self.query.analyzer.find_surface_form(&self.text[span], &mut self.form_buffer);
        self.expected_words.retain(|other, _| other % FRAGMENT_STEP >= position % FRAGMENT_STEP);
        let starts = self.expected_words.get(&position).cloned().unwrap_or_default();
        for start in [0].into_iter().chain(starts.ones()) {
            for end in self.query.find_match_ends(start, term, form) {
                let Some(next_word) = words.get(end) else { return Some(true) };
                let distance = next_word.position - words[end - 1].position;
                for next_position in get_next_positions(position, distance) {
                    let create_set = || FixedBitSet::with_capacity(words.len());
                    self.expected_words.entry(next_position).or_insert_with(create_set).insert(end);
                }
            }
        }
        None
    }
}
