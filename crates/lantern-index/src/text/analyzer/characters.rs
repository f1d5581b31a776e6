//! The classes of characters that version 2 distinguishes.

use std::sync::LazyLock;

use icu_casemap::CaseMapper;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use unicode_normalization::char::is_combining_mark;
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};

pub(super) const ZERO_WIDTH_SPACE: char = '\u{200b}';
pub(super) const SOFT_HYPHEN: char = '\u{ad}';
/// Stretches an Arabic word to justify a line.
const TATWEEL: char = '\u{640}';

/// A letter or digit that normalizes to one character in any context.
#[derive(Clone, Copy)]
pub(super) struct SimpleLetter {
    pub folded: char,
    pub has_accent: bool,
}

/// Replaces several searches of Unicode tables with one load, for the alphabets up to Greek Extended.
static SIMPLE_LETTERS: LazyLock<Vec<Option<SimpleLetter>>> =
    LazyLock::new(|| ('\0'..'\u{2000}').map(compute_simple_letter).collect());

pub(super) fn get_simple_letter(character: char) -> Option<SimpleLetter> {
    *SIMPLE_LETTERS.get(character as usize)?
}

fn compute_simple_letter(character: char) -> Option<SimpleLetter> {
    let folded = CaseMapper::new().simple_fold(character);
    let is_simple = compute_is_word_content(character)
        && !is_combining_mark(character)
        && is_nfkc_quick([character, folded].into_iter()) == IsNormalized::Yes
        && CaseMapper::new().fold_string(&character.to_string()).chars().eq([folded]);
    is_simple.then(|| SimpleLetter { folded, has_accent: character.nfd().any(is_accent) })
}

pub(super) fn normalize_suffix_symbol(character: char) -> Option<char> {
    match character {
        '+' | '＋' => Some('+'),
        '#' | '＃' | '♯' => Some('#'),
        _ => None,
    }
}

/// Whether `character` is a letter, digit, mark or Kangxi radical that normalization keeps.
pub(super) fn is_word_content(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_alphanumeric();
    }
    get_simple_letter(character).is_some() || compute_is_word_content(character)
}

fn compute_is_word_content(character: char) -> bool {
    (character.is_alphanumeric() || is_combining_mark(character) || is_kangxi_radical(character))
        && !is_ignorable(character)
        && !is_ambiguous_separator(character)
        // This apostrophe is a letter in Unicode, but separates words like the other apostrophes.
        && character != '\u{2bc}'
}

/// PDF fonts often map a Han character to the radical with the same glyph. NFKC maps it back.
pub(super) fn is_kangxi_radical(character: char) -> bool {
    matches!(character, '\u{2f00}'..='\u{2fd5}')
}

/// Whether `character` neither separates nor changes a word, such as a soft hyphen or a joiner.
pub(super) fn is_ignorable(character: char) -> bool {
    !character.is_ascii()
        && character != ZERO_WIDTH_SPACE
        && (character == TATWEEL
            || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character))
}

/// Whether `character` occurs both inside and between words: a zero-width space, a placeholder for
/// a removed hyphen, an okina, or a spacing accent, as in the `Schr¨odinger` of a PDF from TeX.
pub(super) fn is_ambiguous_separator(character: char) -> bool {
    matches!(character, ZERO_WIDTH_SPACE | '\u{2}' | '\u{fffe}' | '\u{2bb}')
        || matches!(character, '¨' | '¯' | '´' | '¸' | 'ˆ' | 'ˇ' | '˘'..='˝')
}

/// A superscript digit is a part of `m²`, but a footnote number in `result²`.
pub(super) fn is_superscript(character: char) -> bool {
    matches!(character, '¹' | '²' | '³' | '⁰' | '⁴'..='⁹')
}

pub(super) fn is_line_break(character: char) -> bool {
    matches!(character, '\n'..='\r' | '\u{85}' | '\u{2028}' | '\u{2029}')
}

/// Whether `character` is a mark that writers may omit: a Latin, Greek or Cyrillic diacritic, or a
/// Hebrew or Arabic vowel sign. The marks of Indic and Southeast Asian scripts are not optional.
pub(super) fn is_accent(character: char) -> bool {
    matches!(u32::from(character), 0x300..=0x36f | 0x591..=0x6ed | 0x1dc0..=0x1dff | 0xfe20..=0xfe2f)
        && is_combining_mark(character)
}
