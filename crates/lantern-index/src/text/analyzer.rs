//! Turns text into terms: word splitting, normalization, stop words, stemming and CJK n-grams.

use std::ops::Range;

use frostem::{Algorithm, Stemmer};
use lantern_api::Language;
use twox_hash::XxHash3_64;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::AnalyzedText;
use super::stem_cache::{self, MAX_CACHED_WORD_BYTES};

/// The 64-bit XXH3 hash of an analyzed term. Indexes store only the hash: it has a fixed width
/// and a uniform distribution, so dictionaries sort, merge and split without comparing strings.
pub type Term = u64;

/// Stands for a word that is not indexed. No real term has this value.
const STOP_WORD: Term = 0;

/// The stop words of Lucene's `EnglishAnalyzer`.
const ENGLISH_STOP_WORDS: [&str; 33] = [
    "a", "an", "and", "are", "as", "at", "be", "but", "by", "for", "if", "in", "into", "is", "it",
    "no", "not", "of", "on", "or", "such", "that", "the", "their", "then", "there", "these",
    "they", "this", "to", "was", "will", "with",
];

/// Longer words are indexed without stemming, because some stemmers take quadratic time.
const MAX_STEMMED_WORD_BYTES: usize = 255;

const WORD_BATCH_SIZE: usize = 32;

/// One occurrence of a term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    pub term: Term,
    /// Index of the word or CJK character in the text, counting stop words.
    pub position: u32,
    /// Byte range in the text.
    pub span: Range<usize>,
    pub kind: TokenKind,
}

/// CJK scripts do not separate words, so documents index every character and every adjacent pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// A word, or a CJK character without a CJK neighbour.
    Word,
    /// A CJK character that a bigram also covers. Queries omit it.
    Unigram,
    /// Two adjacent CJK characters, at the position of the first. It adds nothing to the length.
    Bigram,
}

/// The analysis rules of one language.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Analyzer {
    algorithm: Option<Algorithm>,
}

impl Analyzer {
    pub fn new(language: Language) -> Self {
        let algorithm = match language {
            Language::None => return Self { algorithm: None },
            Language::Arabic => Algorithm::Arabic,
            Language::Armenian => Algorithm::Armenian,
            Language::Basque => Algorithm::Basque,
            Language::Catalan => Algorithm::Catalan,
            Language::Czech => Algorithm::Czech,
            Language::Danish => Algorithm::Danish,
            Language::Dutch => Algorithm::Dutch,
            Language::English => Algorithm::English,
            Language::Esperanto => Algorithm::Esperanto,
            Language::Estonian => Algorithm::Estonian,
            Language::Finnish => Algorithm::Finnish,
            Language::French => Algorithm::French,
            Language::German => Algorithm::German,
            Language::Greek => Algorithm::Greek,
            Language::Hindi => Algorithm::Hindi,
            Language::Hungarian => Algorithm::Hungarian,
            Language::Indonesian => Algorithm::Indonesian,
            Language::Irish => Algorithm::Irish,
            Language::Italian => Algorithm::Italian,
            Language::Lithuanian => Algorithm::Lithuanian,
            Language::Nepali => Algorithm::Nepali,
            Language::Norwegian => Algorithm::Norwegian,
            Language::Persian => Algorithm::Persian,
            Language::Polish => Algorithm::Polish,
            Language::Portuguese => Algorithm::Portuguese,
            Language::Romanian => Algorithm::Romanian,
            Language::Russian => Algorithm::Russian,
            Language::Serbian => Algorithm::Serbian,
            Language::Spanish => Algorithm::Spanish,
            Language::Swedish => Algorithm::Swedish,
            Language::Tamil => Algorithm::Tamil,
            Language::Turkish => Algorithm::Turkish,
            Language::Yiddish => Algorithm::Yiddish,
        };
        Self { algorithm: Some(algorithm) }
    }

    /// Analyzes the value of a text field.
    pub fn analyze(self, text: &str) -> AnalyzedText {
        let mut occurrences = Vec::with_capacity(text.len() / 5);
        let mut length = 0;
        self.visit_tokens(text, |token| {
            length += u32::from(token.kind != TokenKind::Bigram);
            occurrences.push((token.term, token.position));
        });
        AnalyzedText::from_occurrences(occurrences, length)
    }

    /// Analyzes a query. The tokens have distinct, ascending positions.
    pub fn analyze_query(self, query: &str) -> Vec<Token> {
        let mut tokens = Vec::new();
        self.visit_tokens(query, |token| {
            if token.kind != TokenKind::Unigram {
                tokens.push(token);
            }
        });
        tokens
    }

    /// Calls `visit` for every token of `text`, in order of position.
    pub fn visit_tokens(self, text: &str, mut visit: impl FnMut(Token)) {
        let bytes = text.as_bytes();
        let (mut offset, mut position) = (0, 0);
        let mut words = [const { (0, 0..0) }; WORD_BATCH_SIZE];
        while offset < bytes.len() {
            let word_count = self.split_ascii_words(bytes, &mut offset, &mut words);
            for (word, span) in &words[..word_count] {
                let term = self.get_cached_term(*word, span.len());
                visit_word(term, span.clone(), &mut position, &mut visit);
            }
            let (start, rest) = (offset, &text[offset..]);
            match rest.chars().next().filter(|_| word_count < WORD_BATCH_SIZE) {
                Some(first) if is_cjk(first) => {
                    offset += visit_cjk_tokens(rest, start, &mut position, &mut visit)
                }
                Some(first) if first.is_alphanumeric() => {
                    offset += rest.find(|c| !is_word_character(c)).unwrap_or(rest.len());
                    let term = self.get_term(&normalize_word(&text[start..offset]));
                    visit_word(term, start..offset, &mut position, &mut visit);
                }
                separator => offset += separator.map_or(0, char::len_utf8),
            }
        }
    }

    /// Fills `words` with the short ASCII words at `offset`, up to any other kind of word, and
    /// returns their number. Splitting ahead of the lookups lets their cache misses overlap.
    #[inline]
    fn split_ascii_words(
        self,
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
            if let Some(algorithm) = self.algorithm {
                stem_cache::prefetch_key(create_cache_key(word, algorithm));
            }
            words[word_count] = (word, *offset..*offset + length);
            word_count += 1;
            // The byte after the word is an ASCII separator.
            *offset = bytes.len().min(*offset + length + 1);
        }
        word_count
    }

    fn get_term(self, word: &str) -> Term {
        if word.len() > MAX_CACHED_WORD_BYTES {
            return self.compute_term(word);
        }
        let mut padded = [0; 16];
        padded[..word.len()].copy_from_slice(word.as_bytes());
        self.get_cached_term(u128::from_le_bytes(padded), word.len())
    }

    /// `word` holds `length` bytes of a normalized word, little-endian and zero-padded.
    #[inline]
    fn get_cached_term(self, word: u128, length: usize) -> Term {
        let Some(algorithm) = self.algorithm else {
            return hash_term(&word.to_le_bytes()[..length]);
        };
        stem_cache::get_or_insert(create_cache_key(word, algorithm), || {
            self.compute_term(&String::from_utf8_lossy(&word.to_le_bytes()[..length]))
        })
    }

    fn compute_term(self, word: &str) -> Term {
        match self.algorithm {
            Some(Algorithm::English) if ENGLISH_STOP_WORDS.contains(&word) => STOP_WORD,
            Some(algorithm) if word.len() <= MAX_STEMMED_WORD_BYTES => {
                hash_term(Stemmer::new(algorithm).stem(word).as_bytes())
            }
            _ => hash_term(word.as_bytes()),
        }
    }
}

fn create_cache_key(word: u128, algorithm: Algorithm) -> u128 {
    word | (algorithm as u128) << 120
}

#[inline]
fn visit_word(term: Term, span: Range<usize>, position: &mut u32, visit: &mut impl FnMut(Token)) {
    if term != STOP_WORD {
        visit(Token { term, position: *position, span, kind: TokenKind::Word });
    }
    *position += 1;
}

fn hash_term(term: &[u8]) -> Term {
    XxHash3_64::oneshot(term).max(STOP_WORD + 1)
}

/// Returns the lowercased word at the start of `bytes` and its length, if it is ASCII and fits a
/// cache key. Classifies 16 bytes at once, since a branch for each byte mispredicts in every word.
#[inline]
fn load_short_ascii_word(bytes: &[u8]) -> Option<(u128, usize)> {
    const ONES: u64 = u64::MAX / 255;
    const HIGH_BITS: u64 = ONES * 0x80;
    let find_separators = |lanes: u64| {
        let match_range = |lanes: u64, first: u8, last: u8| {
            (lanes + ONES * u64::from(0x80 - first)) & !(lanes + ONES * u64::from(0x7f - last))
        };
        let ascii = lanes & !HIGH_BITS;
        let letters = match_range(ascii | (ONES * 0x20), b'a', b'z');
        (!(letters | match_range(ascii, b'0', b'9')) | lanes) & HIGH_BITS
    };
    let window = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    });
    let lanes = u128::from_le_bytes(window);
    let separators = u128::from(find_separators(lanes as u64))
        | u128::from(find_separators((lanes >> 64) as u64)) << 64;
    let length = separators.trailing_zeros() as usize / 8;
    // Digits already have the bit that lowercases letters.
    window
        .get(length)?
        .is_ascii()
        .then(|| ((lanes | u128::from_le_bytes([0x20; 16])) & ((1 << (8 * length)) - 1), length))
}

fn normalize_word(word: &str) -> String {
    word.nfkc().collect::<String>().to_lowercase()
}

fn is_word_character(character: char) -> bool {
    (character.is_alphanumeric() && !is_cjk(character)) || is_combining_mark(character)
}

/// Whether `character` is a Han, kana, Bopomofo or Hangul letter.
fn is_cjk(character: char) -> bool {
    matches!(u32::from(character),
        0x1100..=0x11ff | 0x3005..=0x3007 | 0x3040..=0x31ff | 0x3400..=0x9fff | 0xac00..=0xd7ff
        | 0xf900..=0xfaff | 0xff66..=0xffdc | 0x20000..=0x323af)
        && character.is_alphanumeric()
}

/// Whether `character` composes with the CJK character before it: a combining mark, a half-width
/// voicing mark, or the vowel or final consonant of a decomposed Hangul syllable.
fn is_cjk_continuation(character: char) -> bool {
    matches!(u32::from(character), 0x1160..=0x11ff | 0xff9e..=0xff9f)
        || is_combining_mark(character)
}

/// Visits the CJK characters at the start of `text`, which begins at byte `base` of the whole
/// text, and returns their length in bytes.
fn visit_cjk_tokens(
    text: &str,
    base: usize,
    position: &mut u32,
    visit: &mut impl FnMut(Token),
) -> usize {
    // The normalized previous character followed by the current one.
    let mut pair = String::new();
    let (mut previous_start, mut start) = (0, 0);
    while let Some(first) = text[start..].chars().next().filter(|&c| is_cjk(c)) {
        let rest = &text[start + first.len_utf8()..];
        let rest = rest.trim_start_matches(is_cjk_continuation);
        let end = text.len() - rest.len();
        let previous_length = pair.len();
        pair.extend(text[start..end].nfkc());
        if start > 0 {
            let (term, span) = (hash_term(pair.as_bytes()), base + previous_start..base + end);
            visit(Token { term, position: *position - 1, span, kind: TokenKind::Bigram });
        }
        pair.drain(..previous_length);
        let is_alone = start == 0 && !rest.starts_with(is_cjk);
        let kind = if is_alone { TokenKind::Word } else { TokenKind::Unigram };
        let span = base + start..base + end;
        visit(Token { term: hash_term(pair.as_bytes()), position: *position, span, kind });
        *position += 1;
        (previous_start, start) = (start, end);
    }
    start
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn get_query_terms(language: Language, text: &str) -> Vec<(Term, u32)> {
        let tokens = Analyzer::new(language).analyze_query(text);
        tokens.iter().map(|token| (token.term, token.position)).collect()
    }

    #[test]
    fn english_stems_and_leaves_gaps_for_stop_words() {
        let expected = [(hash_term(b"seal"), 0), (hash_term(b"log"), 3)];
        assert_eq!(get_query_terms(Language::English, "Sealing of the LOGS."), expected);
    }

    #[test]
    fn cached_stems_are_separate_for_each_language() {
        assert_eq!(get_query_terms(Language::German, "Automaten"), [(hash_term(b"automat"), 0)]);
        assert_eq!(get_query_terms(Language::English, "Automaten"), [(hash_term(b"automaten"), 0)]);
    }

    #[test]
    fn equivalent_spellings_give_equal_terms() {
        for (left, right) in [
            ("CAFÉ", "cafe\u{301}"),
            ("ＧＰＵ", "gpu"),
            ("ﬁle", "file"),
            ("ｶﾞｽ", "ガス"),
            ("\u{1112}\u{1161}\u{11ab}\u{1100}\u{1173}\u{11af}", "한글"),
        ] {
            assert_eq!(
                get_query_terms(Language::None, left),
                get_query_terms(Language::None, right),
                "{left}"
            );
        }
    }

    #[test]
    fn cjk_text_matches_words_of_any_length() {
        let text = Analyzer::new(Language::English).analyze("GPU加速向量检索");
        assert_eq!(text.get_length(), 7);
        for (query, position) in [("gpu", 0), ("向量", 3), ("检索", 5), ("速", 2)] {
            let terms = get_query_terms(Language::English, query);
            assert_eq!(terms.len(), 1);
            assert_eq!(text.get_positions(terms[0].0), [position], "{query}");
        }
    }

    proptest! {
        #[test]
        fn words_equal_a_plain_split(text in "([a-zA-Z0-9éß]{0,20}[ -/:-@\\[-`{-~—]){0,8}([a-z]{1,3} ){0,70}[a-z]{0,17}") {
            let words = text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
            let expected: Vec<_> =
                words.map(|word| hash_term(word.to_lowercase().as_bytes())).zip(0..).collect();
            prop_assert_eq!(get_query_terms(Language::None, &text), expected);
        }

        #[test]
        fn spans_are_valid_for_any_text(text in "\\PC{0,60}", index in 0..Algorithm::all().len()) {
            let analyzer = Analyzer { algorithm: Some(Algorithm::all()[index]) };
            analyzer.visit_tokens(&text, |token| {
                assert!(text.get(token.span).is_some_and(|span| !span.is_empty()));
            });
        }
    }
}
