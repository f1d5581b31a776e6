//! The pass over a text, which dispatches on the script and has a fast path for ASCII words.

use std::collections::VecDeque;
use std::ops::Range;

use lantern_threshold::{Threshold, record_steps};

use super::ascii::{PaddedWindow, WINDOW_BYTES, find_word_bytes, load_short_ascii_word};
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
        let mut batch = WordBatch::default();
        let mut offset = bytes.start;
        while offset < bytes.end {
            batch.split_ascii_words(analyzer, text.as_bytes(), &mut offset);
            batch.compute_terms(analyzer);
            for word in &batch.words[..batch.word_count] {
                self.visit_word_term(word.term, word.span.clone());
            }
            if batch.word_count < WORD_BATCH_SIZE {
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

#[derive(Default)]
struct AsciiWord {
    /// In lower case, and padded with zeros.
    bytes: [u8; 16],
    span: Range<usize>,
    term: Term,
}

/// Consecutive short ASCII words. Splitting them ahead of the lookups lets the cache misses overlap.
#[derive(Default)]
struct WordBatch {
    words: [AsciiWord; WORD_BATCH_SIZE],
    word_count: usize,
    /// One bit for each word whose term comes from the stem cache.
    cached_mask: u64,
}

impl WordBatch {
    /// Replaces the words with those at `offset`, up to any other kind of word.
    #[inline]
    fn split_ascii_words(&mut self, analyzer: Analyzer, bytes: &[u8], offset: &mut usize) {
        let (mut word_count, mut cached_mask, mut next_offset) = (0, 0, *offset);
        'windows: while let Some(&byte) = bytes.get(next_offset).filter(|byte| byte.is_ascii()) {
            if !byte.is_ascii_alphanumeric() {
                next_offset += 1;
                continue;
            }
            let (window_start, rest) = (next_offset, &bytes[next_offset..]);
            let mut last_window: PaddedWindow;
            let window = match rest.first_chunk() {
                Some(window) => window,
                None => {
                    last_window = [0; _];
                    last_window[..rest.len()].copy_from_slice(rest);
                    &last_window
                }
            };
            let mut word_bytes = find_word_bytes(window);
            while word_bytes != 0 {
                // The carry clears the bits of the first word, and sets the one after them.
                let carried_bits = word_bytes.wrapping_add(word_bytes & word_bytes.wrapping_neg());
                let [start, end] = [word_bytes, carried_bits].map(|b| b.trailing_zeros() as usize);
                let span = window_start + start..window_start + end;
                next_offset = span.start;
                if end == WINDOW_BYTES && start > 0 {
                    continue 'windows;
                }
                let Some(word) = load_short_ascii_word(window, start, end - start) else {
                    break 'windows;
                };
                if word_count == WORD_BATCH_SIZE
                    || may_continue_word(bytes, span.end)
                    || (analyzer.has_dotless_i() && window[start..end].contains(&b'I'))
                {
                    break 'windows;
                }
                let is_cached = analyzer.needs_stem_cache(&window[start..end]);
                self.words[word_count] = AsciiWord { bytes: word.to_le_bytes(), span, term: 0 };
                cached_mask |= u64::from(is_cached) << word_count;
                word_count += 1;
                word_bytes &= carried_bits;
            }
            next_offset = bytes.len().min(window_start + WINDOW_BYTES);
        }
        (self.word_count, self.cached_mask, *offset) = (word_count, cached_mask, next_offset);
    }

    /// Hashes the words that are their own stems first, while the entries of the others are loaded.
    #[inline]
    fn compute_terms(&mut self, analyzer: Analyzer) {
        for index in iterate_bits(self.cached_mask) {
            let key = analyzer.create_cache_key(u128::from_le_bytes(self.words[index].bytes));
            key.into_iter().for_each(stem_cache::prefetch_key);
        }
        for index in iterate_bits(!self.cached_mask & ((1 << self.word_count) - 1)) {
            let word = &mut self.words[index];
            word.term = analyzer.hash_term(&word.bytes[..word.span.len()]);
        }
        for index in iterate_bits(self.cached_mask) {
            let word = &mut self.words[index];
            word.term = analyzer.get_cached_term(u128::from_le_bytes(word.bytes), word.span.len());
        }
    }
}

/// Yields the index of each set bit of `mask`.
#[inline]
fn iterate_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then_some(mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}
