//! The pass over a text, which dispatches on the script and has a fast path for ASCII words.

use std::collections::VecDeque;
use std::ops::Range;

use lantern_threshold::{Threshold, record_steps};

use super::ascii::load_short_ascii_word;
use super::terms::OMITTED_TERM;
use super::words::may_continue_word;
use super::{Analyzer, AnalyzerVersion, Term, Token, TokenKind};
use crate::text::stem_cache;

const WORD_BATCH_SIZE: usize = 32;
/// The text that [`Tokens`] analyzes at once.
const READ_AHEAD_BYTES: Threshold = Threshold::new(1024, 1..=16);

/// The tokens of [`Analyzer::visit_tokens`], for a caller that yields between them.
pub struct Tokens<'a> {
    analyzer: Analyzer,
    text: &'a str,
    /// The byte and the position at which the analysis continues.
    offset: usize,
    position: u32,
    pending_tokens: VecDeque<Token>,
}

impl<'a> Tokens<'a> {
    pub fn new(analyzer: Analyzer, text: &'a str) -> Self {
        Self { analyzer, text, offset: 0, position: 0, pending_tokens: VecDeque::new() }
    }
}

impl Iterator for Tokens<'_> {
    type Item = Token;

    fn next(&mut self) -> Option<Token> {
        while self.pending_tokens.is_empty() && self.offset < self.text.len() {
            let Self { analyzer, text, offset, position, .. } = *self;
            let end = text.len().min(offset + READ_AHEAD_BYTES.get_limit_for(text.len() - offset));
            let visit = |token| self.pending_tokens.push_back(token);
            let mut tokenizer =
                Tokenizer { analyzer, text, role: TextRole::Document, position, visit };
            (self.offset, self.position) = (tokenizer.visit_range(offset..end), tokenizer.position);
        }
        self.pending_tokens.pop_front()
    }
}

/// A document is indexed under every reading of ambiguous white space. A query has one reading.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TextRole {
    Document,
    Query,
}

pub(super) struct Tokenizer<'a, V> {
    pub analyzer: Analyzer,
    pub text: &'a str,
    pub role: TextRole,
    /// The position of the next word.
    pub position: u32,
    pub visit: V,
}

impl<'a, V: FnMut(Token)> Tokenizer<'a, V> {
    /// Returns the position after the last word.
    pub fn visit_tokens(analyzer: Analyzer, text: &'a str, role: TextRole, visit: V) -> u32 {
        let mut tokenizer = Self { analyzer, text, role, position: 0, visit };
        tokenizer.visit_range(0..text.len());
        tokenizer.position
    }

    /// Visits at least the tokens that begin in `bytes`, and returns the byte at which to continue.
    #[inline]
    fn visit_range(&mut self, bytes: Range<usize>) -> usize {
        let (analyzer, text) = (self.analyzer, self.text);
        let mut words = [const { (0, 0..0) }; WORD_BATCH_SIZE];
        let mut offset = bytes.start;
        while offset < bytes.end {
            let word_count = split_ascii_words(analyzer, text.as_bytes(), &mut offset, &mut words);
            for (word, span) in &words[..word_count] {
                let term = analyzer.get_cached_term(*word, span.len());
                self.visit_word_term(term, span.clone());
            }
            if word_count < WORD_BATCH_SIZE {
                offset = self.visit_unicode_tokens(offset);
            }
        }
        record_steps(offset - bytes.start);
        offset
    }

    /// Visits the tokens that begin at byte `start`, or skips a separator, and returns the end.
    #[inline(never)]
    fn visit_unicode_tokens(&mut self, start: usize) -> usize {
        let Some(first) = self.text[start..].chars().next() else { return start };
        match self.analyzer.version {
            _ if self.analyzer.is_cjk(first) => self.visit_cjk_tokens(start),
            _ if self.analyzer.is_unspaced(first) => self.visit_dictionary_words(start),
            AnalyzerVersion::V1 if first.is_alphanumeric() => self.visit_version_1_word(start),
            _ if self.analyzer.is_word_start(first) => self.visit_word(start),
            _ => start + first.len_utf8(),
        }
    }

    /// Visits a word at the next position.
    #[inline]
    pub fn visit_word_term(&mut self, term: Term, span: Range<usize>) {
        if term != OMITTED_TERM {
            let is_stop_word = self.analyzer.is_stop_term(term);
            let kind = if is_stop_word { TokenKind::StopWord } else { TokenKind::Word };
            (self.visit)(Token { term, position: self.position, span, kind });
        }
        self.position += 1;
    }

    /// Returns the end of the characters from byte `start` that satisfy `predicate`.
    pub fn skip_while(&self, start: usize, predicate: impl Fn(char) -> bool) -> usize {
        self.text.len() - self.text[start..].trim_start_matches(predicate).len()
    }
}

/// Fills `words` with the short ASCII words at `offset`, up to any other kind of word, and
/// returns their number. Splitting ahead of the lookups lets their cache misses overlap.
#[inline]
fn split_ascii_words(
    analyzer: Analyzer,
    bytes: &[u8],
    offset: &mut usize,
    words: &mut [(u128, Range<usize>)],
) -> usize {
    let mut word_count = 0;
    while let Some(&byte) = bytes.get(*offset).filter(|_| word_count < words.len()) {
        if byte.is_ascii() && !byte.is_ascii_alphanumeric() {
            *offset += 1;
            continue;
        }
        let Some((word, length)) = load_short_ascii_word(&bytes[*offset..]) else { break };
        let end = *offset + length;
        if may_continue_word(bytes, end)
            || (analyzer.has_dotless_i() && bytes[*offset..end].contains(&b'I'))
        {
            break;
        }
        if let Some(key) = analyzer.create_cache_key(word) {
            stem_cache::prefetch_key(key);
        }
        words[word_count] = (word, *offset..end);
        word_count += 1;
        // The byte after the word is an ASCII separator.
        *offset = bytes.len().min(end + 1);
    }
    word_count
}
