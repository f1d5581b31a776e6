//! Turns text into terms: word splitting, normalization, stop words and stemming.
//!
//! Terms and positions are stored, so the output of a released [`AnalyzerVersion`] never changes.
//! Text is split before it is normalized, so every span is a range of the original text.

mod ascii;
mod characters;
mod markup;
mod normalization;
mod terms;
#[cfg(test)]
mod tests;
mod tokenizer;
mod unspaced;
mod words;

use std::ops::Range;

use frostem::Algorithm;
use lantern_api::{Language, MatchMode};
use serde::{Deserialize, Serialize};

use super::AnalyzedText;
pub use tokenizer::Tokens;
use tokenizer::{TextRole, Tokenizer};

/// The 64-bit XXH3 hash of an analyzed term. Indexes store only the hash: it has a fixed width
/// and a uniform distribution, so dictionaries sort, merge and split without comparing strings.
pub type Term = u64;

/// Added to the position of a word for each of its [fragments](TokenKind::Fragment) but the last.
pub const LEADING_FRAGMENT_OFFSET: u32 = 1 << 30;
/// Added to the position of a word for its last fragment.
pub const TRAILING_FRAGMENT_OFFSET: u32 = 1 << 31;
/// From version 4, also added to a fragment for each earlier one. The last fragment gets as many steps
/// as the one before it. A row has fewer positions than this.
pub const FRAGMENT_STEP: u32 = 1 << 24;

/// Longer words match only by their terms.
const MAX_SURFACE_FORM_BYTES: usize = 64;

/// One occurrence of a term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    pub term: Term,
    /// Index of the word or CJK character in the text, counting stop words, plus the offset of a
    /// fragment.
    pub position: u32,
    /// Byte range in the text.
    pub span: Range<usize>,
    pub kind: TokenKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// A word, or a CJK character without a CJK neighbour.
    Word,
    /// A CJK character that a bigram also covers. Queries omit it.
    Unigram,
    /// A word that only phrases match. Version 1 omits it.
    StopWord,
    /// Two adjacent CJK characters, at the position of the first.
    Bigram,
    /// Another term for the preceding token: the stem of its spelling without accents or `++`.
    Variant,
    /// A part of a word that may also be several words, as at a hyphen that ends a line. Queries
    /// omit it.
    Fragment,
}

impl TokenKind {
    /// Whether the token adds to the document length of BM25.
    pub fn counts_toward_length(self) -> bool {
        matches!(self, Self::Word | Self::Unigram)
    }
}

/// A token as text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenText {
    /// The token after every step but stemming.
    pub surface_form: String,
    /// The text that its term is the hash of. A stop word and an equal stem have distinct terms.
    pub stem: String,
}

/// A word or CJK bigram of a query.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryWord {
    /// Its term and those of its variants. A row has the word if it has any of them.
    pub terms: Vec<Term>,
    /// The factor of each term's score. The terms share a weight of 1, or 0 for a stop word.
    pub term_weight: f64,
    /// The term of the stop word that it is without accents. That matches it in a phrase, without
    /// scoring.
    pub stop_term: Option<Term>,
    pub position: u32,
    /// Its start in the query, which identifies it across analyzers.
    pub byte_offset: usize,
    pub byte_length: usize,
}

impl QueryWord {
    /// Whether [`MatchMode::All`] matches rows without this word, because it may be a stop word.
    pub fn is_optional(&self) -> bool {
        self.terms.is_empty() || self.term_weight == 0.0 || self.stop_term.is_some()
    }

    /// Returns the terms that match this word under `mode`, which start with [`Self::terms`].
    pub fn list_matching_terms(&self, mode: MatchMode) -> Vec<Term> {
        let stop_term = self.stop_term.filter(|_| mode == MatchMode::Phrase);
        self.terms.iter().copied().chain(stop_term).collect()
    }
}

/// A text field keeps the version that it was last declared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AnalyzerVersion {
    /// Lantern 0.1.
    V1,
    V2,
    /// Adds Arabic spelling variants, and subscripts and superscripts in HTML and TeX.
    V3,
    /// Adds the order of fragments, accented stop words, scripts outside ASCII or inside a TeX formula,
    /// and patterns that span dictionary words.
    V4,
}

impl AnalyzerVersion {
    pub const LATEST: Self = Self::V4;
}

/// The analysis rules of one language.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Analyzer {
    algorithm: Option<Algorithm>,
    version: AnalyzerVersion,
}

impl Analyzer {
    pub fn new(language: Language, version: AnalyzerVersion) -> Self {
        Self { algorithm: terms::get_algorithm(language), version }
    }

    /// Analyzes the value of a text field.
    pub fn analyze(self, text: &str) -> AnalyzedText {
        self.analyze_array(&[text])
    }

    /// Analyzes the strings of one value. An unused position after each keeps phrases within it.
    pub fn analyze_array(self, texts: &[&str]) -> AnalyzedText {
        let mut occurrences = Vec::with_capacity(texts.iter().map(|text| text.len() / 5).sum());
        let (mut length, mut position_bits, mut first_position) = (0, 0, 0);
        for text in texts {
            first_position +=
                1 + Tokenizer::visit_tokens(self, text, TextRole::Document, |token| {
                    length += u32::from(token.kind.counts_toward_length());
                    position_bits |= token.position;
                    occurrences.push((token.term, first_position + token.position));
                });
        }
        if position_bits >= LEADING_FRAGMENT_OFFSET {
            occurrences.sort_by_key(|&(_, position)| position);
        }
        AnalyzedText::from_occurrences(occurrences, length)
    }

    /// Returns the words of a query, with distinct, ascending positions. Only a phrase has stop
    /// words, and they have a weight only if it has no other words.
    pub fn analyze_query(self, query: &str, mode: MatchMode) -> Vec<QueryWord> {
        let mut tokens = Vec::new();
        Tokenizer::visit_tokens(self, query, TextRole::Query, |token| match token.kind {
            _ if token.position >= LEADING_FRAGMENT_OFFSET => {}
            TokenKind::Unigram => {}
            TokenKind::StopWord if mode != MatchMode::Phrase => {}
            _ => tokens.push(token),
        });
        let has_only_stop_words = tokens.iter().all(|token| token.kind == TokenKind::StopWord);
        let create_word = |tokens: &[Token]| {
            let is_scored = has_only_stop_words || tokens[0].kind != TokenKind::StopWord;
            let (tokens, stop_term) = match tokens {
                [_, variant] if self.is_stop_term(variant.term) => {
                    (&tokens[..1], Some(variant.term))
                }
                _ => (tokens, None),
            };
            QueryWord {
                stop_term,
                terms: tokens.iter().map(|token| token.term).collect(),
                term_weight: f64::from(is_scored) / tokens.len() as f64,
                position: tokens[0].position,
                byte_offset: tokens[0].span.start,
                byte_length: tokens[0].span.len(),
            }
        };
        tokens.chunk_by(|left, right| left.position == right.position).map(create_word).collect()
    }

    /// Calls `visit` for every token of a field's `text`, in order of the start of its span.
    pub fn visit_tokens(self, text: &str, visit: impl FnMut(Token)) {
        Tokenizer::visit_tokens(self, text, TextRole::Document, visit);
    }

    /// Returns the form of the token `span` that `prefix` and `fuzzy` compare, in `buffer`: the
    /// token after every step but stemming. CJK tokens and very long words have none.
    pub fn find_surface_form<'a>(self, span: &str, buffer: &'a mut String) -> Option<&'a str> {
        buffer.clear();
        if span.bytes().all(|byte| byte.is_ascii_alphanumeric()) && !self.has_dotless_i() {
            buffer.push_str(span);
            buffer.make_ascii_lowercase();
        } else if !span.starts_with(|c| self.is_unspaced(c)) {
            buffer.push_str(&self.remove_accents(&self.normalize_word(span)));
        } else if !span.starts_with(|c| self.is_cjk(c)) {
            self.append_unspaced_text(span, buffer);
        }
        (1..=MAX_SURFACE_FORM_BYTES).contains(&buffer.len()).then_some(buffer)
    }

    /// Returns the surface form and the stem of a token of `text`. It runs the stemmer uncached.
    pub fn get_token_text(self, text: &str, token: &Token) -> TokenText {
        let span = &text[token.span.clone()];
        if span.starts_with(|c| self.is_unspaced(c)) {
            let mut stem = String::new();
            self.append_unspaced_text(span, &mut stem);
            return TokenText { surface_form: stem.clone(), stem };
        }
        let word = self.normalize_word(span);
        let surface_form = self.remove_accents(&word).into_owned();
        let stem =
            self.compute_stem(if token.kind == TokenKind::Variant { &surface_form } else { &word });
        TokenText { surface_form, stem }
    }
}
