//! Scripts that do not separate words. CJK text is indexed as every character and every adjacent
//! pair. Thai, Lao, Khmer and Burmese are segmented with the dictionaries of ICU4X.

use std::sync::LazyLock;

use icu_segmenter::{WordSegmenter, WordSegmenterBorrowed};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::characters::{ZERO_WIDTH_SPACE, is_ignorable, is_kangxi_radical, is_line_break};
use super::tokenizer::{TextRole, Tokenizer};
use super::{Analyzer, AnalyzerVersion, Token, TokenKind};

/// The segmenter gets this much at once, which bounds the memory for offsets and boundaries.
const SEGMENTER_WINDOW_BYTES: usize = 1024;
/// A word that ends this near the end of a full window is segmented again with the next window.
const SEGMENTER_OVERLAP_BYTES: usize = 128;

static SEGMENTER: LazyLock<WordSegmenterBorrowed> =
    LazyLock::new(|| WordSegmenter::new_dictionary(Default::default()));

impl Analyzer {
    /// Whether `character` is a Han, kana, Bopomofo or Hangul letter.
    pub(super) fn is_cjk(self, character: char) -> bool {
        let is_in_cjk_block = matches!(u32::from(character),
            0x1100..=0x11ff | 0x3005..=0x3007 | 0x3040..=0x31ff | 0x3400..=0x9fff | 0xac00..=0xd7ff
            | 0xf900..=0xfaff | 0xff66..=0xffdc | 0x20000..=0x323af);
        (is_in_cjk_block && character.is_alphanumeric())
            || (self.version != AnalyzerVersion::V1 && is_kangxi_radical(character))
    }

    pub(super) fn is_unspaced(self, character: char) -> bool {
        self.is_cjk(character)
            || (self.version != AnalyzerVersion::V1 && needs_dictionary(character))
    }

    /// Whether a pattern may span the query words in `span`, because only a dictionary separates them.
    pub(in crate::text) fn can_join_words(self, span: &str) -> bool {
        self.version >= AnalyzerVersion::V4
            && span.chars().all(|c| needs_dictionary(c) || is_ignorable(c))
    }

    /// Appends the normalized form of the span of a token. These scripts have no case or stemmer.
    pub(super) fn append_unspaced_text(self, span: &str, output: &mut String) {
        let is_content = |&c: &char| self.version == AnalyzerVersion::V1 || !is_layout_character(c);
        output.extend(span.chars().filter(is_content).nfkc());
    }
}

impl<V: FnMut(Token)> Tokenizer<'_, V> {
    /// Visits the CJK characters at byte `start`, and returns their end.
    pub fn visit_cjk_tokens(&mut self, mut start: usize) -> usize {
        let (analyzer, text) = (self.analyzer, self.text);
        let get_character =
            |start: usize| text[start..].chars().next().filter(|&c| analyzer.is_cjk(c));
        // The normalized previous character followed by the current one.
        let mut pair = String::new();
        let mut previous_start = None;
        while let Some(first) = get_character(start) {
            let end = self.skip_while(start + first.len_utf8(), is_cjk_continuation);
            let next_start = match (analyzer.version, self.role) {
                (AnalyzerVersion::V1, _) => end,
                (_, TextRole::Document) => self.skip_while(end, is_layout_character),
                (_, TextRole::Query) => self.skip_while(end, is_ignorable),
            };
            let (previous_length, position) = (pair.len(), self.position);
            analyzer.append_unspaced_text(&text[start..end], &mut pair);
            if let Some(previous_start) = previous_start {
                let (term, span) = (analyzer.hash_term(pair.as_bytes()), previous_start..end);
                (self.visit)(Token { term, position: position - 1, span, kind: TokenKind::Bigram });
            }
            pair.drain(..previous_length);
            let is_alone = previous_start.is_none() && get_character(next_start).is_none();
            let kind = if is_alone { TokenKind::Word } else { TokenKind::Unigram };
            let term = analyzer.hash_term(pair.as_bytes());
            (self.visit)(Token { term, position, span: start..end, kind });
            self.position += 1;
            (previous_start, start) = (Some(start), next_start);
        }
        start
    }

    /// Visits the words of one window of the segmenter at byte `start`, and returns their end.
    pub fn visit_dictionary_words(&mut self, start: usize) -> usize {
        let mut window = String::new();
        // The offset in the text of each character boundary of `window`.
        let mut offsets = vec![start];
        let characters = (self.text[start..].char_indices().filter(|&(_, c)| !is_ignorable(c)))
            .take_while(|&(_, c)| needs_dictionary(c));
        for (index, character) in characters {
            push_composed(&mut window, character);
            offsets.truncate(window.len());
            offsets.resize(window.len() + 1, start + index + character.len_utf8());
            if window.len() >= SEGMENTER_WINDOW_BYTES {
                break;
            }
        }
        let is_full = window.len() >= SEGMENTER_WINDOW_BYTES;
        let mut word_start = 0;
        for word_end in SEGMENTER.segment_str(&window).skip(1) {
            if is_full && word_start > 0 && word_end + SEGMENTER_OVERLAP_BYTES > window.len() {
                break;
            }
            let mut word = String::new();
            self.analyzer.append_unspaced_text(&window[word_start..word_end], &mut word);
            let term = self.analyzer.hash_term(word.as_bytes());
            self.visit_word_term(term, offsets[word_start]..offsets[word_end]);
            word_start = word_end;
        }
        offsets[word_start]
    }
}

/// Appends `character` in the spelling of the dictionaries. They have the Thai and Lao vowel AM as
/// one character, which PDFs and NFKC split in two.
fn push_composed(window: &mut String, character: char) {
    let composed = match (window.chars().next_back(), character) {
        (Some('\u{e4d}'), '\u{e32}') => '\u{e33}',
        (Some('\u{ecd}'), '\u{eb2}') => '\u{eb3}',
        _ => return window.push(character),
    };
    window.pop();
    window.push(composed);
}

/// Whether `character` is a Thai, Lao, Burmese or Khmer letter or mark.
fn needs_dictionary(character: char) -> bool {
    matches!(u32::from(character), 0xe00..=0xeff | 0x1000..=0x109f | 0x1780..=0x17ff)
        && (character.is_alphabetic() || is_combining_mark(character))
        && !is_ignorable(character)
}

/// Whether typesetting may put `character` inside a CJK word.
fn is_layout_character(character: char) -> bool {
    is_ignorable(character) || is_line_break(character) || character == ZERO_WIDTH_SPACE
}

/// Whether `character` composes with the CJK character before it: a combining mark, a half-width
/// voicing mark, or the vowel or final consonant of a decomposed Hangul syllable.
fn is_cjk_continuation(character: char) -> bool {
    matches!(u32::from(character), 0x1160..=0x11ff | 0xff9e..=0xff9f)
        || is_combining_mark(character)
}
