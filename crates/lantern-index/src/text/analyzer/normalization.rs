//! Makes the spellings of a word equal: compatibility forms, letter case and accents.

use std::borrow::Cow;

use frostem::Algorithm;
use icu_casemap::CaseMapper;
use unicode_normalization::UnicodeNormalization;

use super::characters::{get_simple_letter, is_accent, is_word_content, normalize_suffix_symbol};
use super::markup::remove_script_tags;
use super::{Analyzer, AnalyzerVersion};

impl Analyzer {
    /// Returns the input of the stemmer for the span of a token. Version 2 drops what interrupts
    /// the word, such as a soft hyphen or a line break.
    pub(super) fn normalize_word(self, span: &str) -> String {
        if self.version == AnalyzerVersion::V1 {
            return span.nfkc().collect::<String>().to_lowercase();
        }
        let fold_letter = |c| get_simple_letter(c).filter(|_| c != 'I' || !self.has_dotless_i());
        let mut word = String::with_capacity(span.len());
        if span
            .chars()
            .try_for_each(|c| fold_letter(c).map(|letter| word.push(letter.folded)))
            .is_none()
        {
            word = self.fold_word(&remove_script_tags(span));
        }
        match self.algorithm {
            // Legacy Romanian encodings have a cedilla in place of the comma below.
            Some(Algorithm::Romanian) => word.replace('ş', "ș").replace('ţ', "ț"),
            _ => word,
        }
    }

    /// Applies NFKC and case folding to the content of `span`.
    pub(super) fn fold_word(self, span: &str) -> String {
        let filter_character =
            |c| if is_word_content(c) { Some(c) } else { normalize_suffix_symbol(c) };
        let word: String = span.chars().filter_map(filter_character).nfkc().collect();
        match self.has_dotless_i() {
            true => CaseMapper::new().fold_turkic_string(&word).nfkc().collect(),
            false => CaseMapper::new().fold_string(&word).nfkc().collect(),
        }
    }

    /// Whether the lowercase of `I` is `ı`.
    #[inline]
    pub(super) fn has_dotless_i(self) -> bool {
        self.algorithm == Some(Algorithm::Turkish) && self.version != AnalyzerVersion::V1
    }

    /// Removes the accents of a normalized word, except from the language's distinct letters.
    pub(super) fn remove_accents(self, word: &str) -> Cow<'_, str> {
        if self.version == AnalyzerVersion::V1 || word.is_ascii() {
            return word.into();
        }
        let distinct_letters = self.algorithm.map_or("", get_distinct_letters);
        let folds_arabic =
            self.algorithm == Some(Algorithm::Arabic) && self.version >= AnalyzerVersion::V3;
        let mut output = String::with_capacity(word.len());
        for character in word.chars() {
            match character {
                _ if character.is_ascii() || distinct_letters.contains(character) => {
                    output.push(character)
                }
                // Distinct in every Cyrillic alphabet that has them.
                'й' | 'ї' | 'ў' | 'ѓ' | 'ќ' => output.push(character),
                // Unicode has no decomposition for these.
                'æ' => output.push_str("ae"),
                'œ' => output.push_str("oe"),
                'þ' => output.push_str("th"),
                'đ' | 'ð' => output.push('d'),
                'ħ' => output.push('h'),
                'ı' => output.push('i'),
                'ł' => output.push('l'),
                'ø' => output.push('o'),
                // Teh marbuta is often typed as heh, and alef maksura as yeh.
                '\u{629}' if folds_arabic => output.push('\u{647}'),
                '\u{649}' if folds_arabic => output.push('\u{64a}'),
                _ if get_simple_letter(character).is_none_or(|letter| letter.has_accent)
                    && character.nfd().any(is_accent) =>
                {
                    output.extend(character.nfd().filter(|&c| !is_accent(c)))
                }
                _ => output.push(character),
            }
        }
        output.into()
    }
}

/// Returns the letters that a language's alphabet sorts separately from their base letters.
fn get_distinct_letters(algorithm: Algorithm) -> &'static str {
    match algorithm {
        Algorithm::Basque | Algorithm::Spanish => "ñ",
        Algorithm::Czech => "čřšž",
        Algorithm::Danish | Algorithm::Norwegian => "æøå",
        Algorithm::Esperanto => "ĉĝĥĵŝŭ",
        Algorithm::Estonian => "šžõäöü",
        Algorithm::Finnish | Algorithm::Swedish => "åäö",
        Algorithm::Hungarian => "öőüű",
        Algorithm::Lithuanian => "čšž",
        Algorithm::Polish => "ąćęłńóśźż",
        Algorithm::Romanian => "ăâîșț",
        Algorithm::Turkish => "çğıöşü",
        _ => "",
    }
}
