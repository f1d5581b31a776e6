//! Maps a normalized word to its term: stop words, stemming and hashing.

use frostem::{Algorithm, Stemmer};
use lantern_api::Language;
use twox_hash::XxHash3_64;

use super::{Analyzer, AnalyzerVersion, Term};
use crate::text::stem_cache::{self, MAX_CACHED_WORD_BYTES};

/// Stands for a stop word of version 1, which is not indexed. No real term has this value.
pub(super) const OMITTED_TERM: Term = 0;

/// In version 2, only the terms of stop words have this bit, so `will` differs from the stem of
/// `willing`. Bloom filters use lower bits of a term, and sorting uses higher ones.
const STOP_WORD_BIT: Term = 1 << 24;

/// The stop words of Lucene's `EnglishAnalyzer`.
const ENGLISH_STOP_WORDS: [&str; 33] = [
    "a", "an", "and", "are", "as", "at", "be", "but", "by", "for", "if", "in", "into", "is", "it",
    "no", "not", "of", "on", "or", "such", "that", "the", "their", "then", "there", "these",
    "they", "this", "to", "was", "will", "with",
];

const MAX_STOP_WORD_BYTES: usize = 5;

/// The endings of all suffixes and exceptions in the English stemmer that an alphanumeric word can have.
const ENGLISH_SUFFIX_ENDINGS: [&[u8]; 16] = [
    b"e", b"i", b"s", b"y", b"al", b"ed", b"er", b"ic", b"ll", b"ng", b"nt", b"on", b"or", b"sm",
    b"st", b"ul",
];

/// By the last byte of a word, the previous bytes (modulo 32) with which it has one of those endings.
static ENGLISH_ENDING_MASKS: [u32; 256] = {
    let (mut masks, mut index) = ([0; _], 0);
    while index < ENGLISH_SUFFIX_ENDINGS.len() {
        match *ENGLISH_SUFFIX_ENDINGS[index] {
            [last] => masks[last as usize] = u32::MAX,
            [previous, last] => masks[last as usize] |= 1 << (previous % 32),
            _ => panic!("an ending has one or two bytes"),
        }
        index += 1;
    }
    masks
};

/// Longer words are indexed without stemming, because some stemmers take quadratic time.
const MAX_STEMMED_WORD_BYTES: usize = 255;

impl Analyzer {
    /// `word` is normalized.
    pub(super) fn get_term(self, word: &str) -> Term {
        if self.algorithm.is_none() || word.len() > MAX_CACHED_WORD_BYTES {
            return self.compute_term(word);
        }
        let mut padded = [0; 16];
        padded[..word.len()].copy_from_slice(word.as_bytes());
        self.get_cached_term(u128::from_le_bytes(padded), word.len())
    }

    /// `word` holds `length` bytes of a normalized word, little-endian and zero-padded. Without a
    /// stemmer it must be ASCII.
    #[inline]
    pub(super) fn get_cached_term(self, word: u128, length: usize) -> Term {
        let Some(key) = self.create_cache_key(word) else {
            return self.hash_term(&word.to_le_bytes()[..length]);
        };
        stem_cache::get_or_insert(key, || {
            self.compute_term(&String::from_utf8_lossy(&word.to_le_bytes()[..length]))
        })
    }

    /// Returns false only if the term of the alphanumeric ASCII `word` is the hash of its lower case.
    /// A lookup of a rare word misses the CPU cache and the TLB, which costs more than that hash.
    #[inline]
    pub(super) fn needs_stem_cache(self, word: &[u8]) -> bool {
        if self.algorithm != Some(Algorithm::English) {
            return self.algorithm.is_some();
        }
        let (previous, last) = (word[word.len().saturating_sub(2)], word[word.len() - 1] | 0x20);
        let has_suffix = ENGLISH_ENDING_MASKS[usize::from(last)] >> (previous % 32) & 1 == 1;
        has_suffix | (word.len() <= MAX_STOP_WORD_BYTES)
    }

    /// Returns `None` without a stemmer, since hashing alone is cheaper than a lookup.
    #[inline]
    pub(super) fn create_cache_key(self, word: u128) -> Option<u128> {
        Some(word | (self.algorithm? as u128) << 120 | (self.version as u128) << 126)
    }

    #[inline]
    pub(super) fn hash_term(self, stem: &[u8]) -> Term {
        (XxHash3_64::oneshot(stem) & !self.get_stop_word_bit()).max(OMITTED_TERM + 1)
    }

    #[inline]
    pub(super) fn is_stop_term(self, term: Term) -> bool {
        term & self.get_stop_word_bit() != 0
    }

    /// Stemmers recognize suffixes by their accents, so accents are removed afterwards.
    pub(super) fn compute_stem(self, word: &str) -> String {
        match self.algorithm {
            Some(algorithm) if word.len() <= MAX_STEMMED_WORD_BYTES && !self.is_stop_word(word) => {
                self.remove_accents(&Stemmer::new(algorithm).stem(word)).into_owned()
            }
            _ => self.remove_accents(word).into_owned(),
        }
    }

    fn compute_term(self, word: &str) -> Term {
        match (self.is_stop_word(word), self.version) {
            (true, AnalyzerVersion::V1) => OMITTED_TERM,
            (true, _) => self.hash_term(word.as_bytes()) | STOP_WORD_BIT,
            (false, _) => self.hash_term(self.compute_stem(word).as_bytes()),
        }
    }

    fn is_stop_word(self, word: &str) -> bool {
        self.algorithm == Some(Algorithm::English) && ENGLISH_STOP_WORDS.contains(&word)
    }

    #[inline]
    fn get_stop_word_bit(self) -> Term {
        if self.version == AnalyzerVersion::V1 { 0 } else { STOP_WORD_BIT }
    }
}

pub(super) fn get_algorithm(language: Language) -> Option<Algorithm> {
    Some(match language {
        Language::None => return None,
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
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_that_bypass_the_stem_cache_are_their_own_stems() {
        let analyzer = Analyzer::new(Language::English, AnalyzerVersion::LATEST);
        assert!(ENGLISH_STOP_WORDS.iter().all(|word| analyzer.needs_stem_cache(word.as_bytes())));
        // The bases end in the other letters of the suffixes, in both regions of the stemmer.
        let suffixes = "ational tional alism ization izer ator ogist ical ful ement ant ing eed ll";
        let bases = suffixes.split(' ').flat_map(|suffix| {
            (0..suffix.len().min(5)).map(|length| format!("generay{}", &suffix[..length]))
        });
        let characters = Vec::from_iter(('a'..='z').chain(['0', '5']));
        let mut bypass_count = 0;
        for base in std::collections::BTreeSet::from_iter(bases) {
            for index in 0..characters.len().pow(3) {
                let get_character =
                    |digit| characters[index / characters.len().pow(digit) % characters.len()];
                let word = String::from_iter(base.chars().chain((0..3).map(get_character)));
                if !analyzer.needs_stem_cache(word.to_ascii_uppercase().as_bytes()) {
                    assert_eq!(analyzer.compute_stem(&word), word);
                    bypass_count += 1;
                }
            }
        }
        assert!(bypass_count > 100_000);
    }
}
