//! Finds the words of scripts that separate them, with the interruptions of text from PDFs.

use std::ops::Range;

use unicode_normalization::char::is_combining_mark;

use super::characters::{
    SOFT_HYPHEN, is_ambiguous_separator, is_ignorable, is_line_break, is_superscript,
    is_word_content, normalize_suffix_symbol,
};
use super::tokenizer::{TextRole, Tokenizer};
use super::{
    Analyzer, AnalyzerVersion, FRAGMENT_STEP, LEADING_FRAGMENT_OFFSET, TRAILING_FRAGMENT_OFFSET,
    Term, Token, TokenKind,
};

/// From version 4, a word ends after this many fragments, which is what their positions can order.
const MAX_FRAGMENT_COUNT: usize = (LEADING_FRAGMENT_OFFSET / FRAGMENT_STEP) as usize;

impl Analyzer {
    pub(super) fn is_word_start(self, character: char) -> bool {
        character.is_alphanumeric() && is_word_content(character) && !self.is_unspaced(character)
    }

    fn is_fragment_character(self, character: char) -> bool {
        (is_word_content(character) && !self.is_unspaced(character) && !is_superscript(character))
            || is_ignorable(character)
    }
}

impl<V: FnMut(Token)> Tokenizer<'_, V> {
    /// Visits the run of letters, digits and marks at byte `start`, and returns its end.
    pub fn visit_version_1_word(&mut self, start: usize) -> usize {
        let analyzer = self.analyzer;
        let end = self.skip_while(start, |c| {
            (c.is_alphanumeric() && !analyzer.is_cjk(c)) || is_combining_mark(c)
        });
        let term = analyzer.get_term(&analyzer.normalize_word(&self.text[start..end]));
        self.visit_word_term(term, start..end);
        end
    }

    /// Visits the word at byte `start` with its variants and fragments, and returns its end.
    pub fn visit_word(&mut self, start: usize) -> usize {
        let mut leading_fragments = Vec::new();
        let mut last_fragment = self.find_fragment(start);
        let mut markup_end = last_fragment.end;
        let orders_fragments = self.analyzer.version >= AnalyzerVersion::V4;
        while (!orders_fragments || leading_fragments.len() + 1 < MAX_FRAGMENT_COUNT)
            && let Some((fragment, end)) = self.find_next_fragment(markup_end)
        {
            leading_fragments.push(std::mem::replace(&mut last_fragment, fragment));
            markup_end = end;
        }
        let (base_span, position) = (start..last_fragment.end, self.position);
        let end = base_span.end
            + get_suffix_length(&self.text[base_span.clone()], &self.text[base_span.end..]);
        let word = self.analyzer.normalize_word(&self.text[start..end]);
        let term = self.analyzer.get_term(&word);
        self.visit_word_term(term, start..end);
        // `count++` is an occurrence of `count`, but `C++` is none of `C`.
        let base = word.trim_end_matches(['+', '#']);
        if base.len() > 1 && (end > base_span.end || !base.is_ascii()) {
            self.visit_variant(base, term, position, base_span);
        }
        if !leading_fragments.is_empty() {
            let mut fragment_position = position;
            for (index, span) in (0..).zip(leading_fragments) {
                fragment_position =
                    position + if orders_fragments { index * FRAGMENT_STEP } else { 0 };
                self.visit_fragment(span, fragment_position + LEADING_FRAGMENT_OFFSET);
            }
            self.visit_fragment(
                last_fragment.start..end,
                fragment_position + TRAILING_FRAGMENT_OFFSET,
            );
        }
        end.max(markup_end)
    }

    /// Returns the fragment that continues a word after byte `end`, and its end with its markup.
    fn find_next_fragment(&self, end: usize) -> Option<(Range<usize>, usize)> {
        if let Some(start) = self.find_continuation(end) {
            let fragment = self.find_fragment(start);
            return Some((fragment.clone(), fragment.end));
        }
        self.analyzer.find_script(self.text, end)
    }

    fn visit_fragment(&mut self, span: Range<usize>, position: u32) {
        let word = self.analyzer.normalize_word(&self.text[span.clone()]);
        let term = self.analyzer.get_term(&word);
        (self.visit)(Token { term, position, span: span.clone(), kind: TokenKind::Fragment });
        self.visit_variant(&word, term, position, span);
    }

    /// Visits the term that `word` has when it is typed without accents, unless it is `main_term`.
    fn visit_variant(&mut self, word: &str, main_term: Term, position: u32, span: Range<usize>) {
        let plain_word = self.analyzer.remove_accents(word);
        let term = self.analyzer.get_term(&plain_word);
        let allows_stop_word = self.analyzer.version >= AnalyzerVersion::V4 && plain_word != word;
        if term != main_term && (allows_stop_word || !self.analyzer.is_stop_term(term)) {
            (self.visit)(Token { term, position, span, kind: TokenKind::Variant });
        }
    }

    /// Returns the uninterrupted part of a word at `start`, without trailing invisible characters.
    fn find_fragment(&self, start: usize) -> Range<usize> {
        let mut end = self.skip_while(start, is_superscript);
        if end == start {
            end = self.skip_while(start, |c| self.analyzer.is_fragment_character(c));
        }
        start..self.text[..end].trim_end_matches(is_ignorable).len()
    }

    /// Returns the start of the next fragment, if the word may continue after byte `end`.
    fn find_continuation(&self, end: usize) -> Option<usize> {
        let gap_end = self.skip_while(end, |c| is_ignorable(c) || is_ambiguous_separator(c));
        let next_start = self.skip_hyphenation(end).unwrap_or(gap_end);
        self.text[next_start..]
            .starts_with(|c| self.analyzer.is_word_start(c))
            .then_some(next_start)
    }

    /// Skips a hyphen and a line break between two letters. In a document a space is enough,
    /// since extraction often replaces line breaks with spaces.
    fn skip_hyphenation(&self, start: usize) -> Option<usize> {
        let rest = self.text[start..].strip_prefix(['-', '\u{2010}', '\u{2011}', SOFT_HYPHEN])?;
        let space_start = self.text.len() - rest.len();
        let end = self.skip_while(space_start, |c| c.is_whitespace() || is_ignorable(c));
        let is_line_end = match self.role {
            TextRole::Document => char::is_whitespace,
            TextRole::Query => is_line_break,
        };
        let is_letter = |c: char| c.is_alphabetic() || is_combining_mark(c);
        (self.text[space_start..end].contains(is_line_end)
            && self.text[..start].ends_with(is_letter)
            && self.text[end..].starts_with(is_letter))
        .then_some(end)
    }
}

/// Whether an ASCII word may extend past the ASCII separator at `bytes[end]`.
#[inline]
pub(super) fn may_continue_word(bytes: &[u8], end: usize) -> bool {
    matches!(bytes.get(end), Some(b'-' | b'+' | b'#' | b'<' | b'$' | b'_' | b'^' | b'}' | 2))
        && !(bytes[end] == b'-' && bytes.get(end + 1).is_some_and(u8::is_ascii_alphanumeric))
}

/// Returns the byte count of the symbols at the start of `rest` that belong to `word`: `++` after
/// a letter, or `#` after a single letter, unless a Latin letter follows.
fn get_suffix_length(word: &str, rest: &str) -> usize {
    let mut characters = rest.chars();
    let mut read_symbol = || characters.next().and_then(normalize_suffix_symbol);
    let is_suffix = match read_symbol() {
        Some('+') => read_symbol() == Some('+'),
        Some(_) => word.chars().nth(1).is_none(),
        None => false,
    };
    let remainder = characters.as_str();
    let is_name = is_suffix
        && word.ends_with(char::is_alphabetic)
        && !remainder.starts_with(|c: char| c.is_ascii_alphabetic());
    if is_name { rest.len() - remainder.len() } else { 0 }
}
