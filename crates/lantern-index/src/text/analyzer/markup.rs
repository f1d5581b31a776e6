//! Subscripts and superscripts in HTML and TeX, as in `CO<sub>2</sub>`, `CO$_2$` and `$CO_2$`.

use std::borrow::Cow;
use std::ops::Range;

use super::characters::is_word_content;
use super::{Analyzer, AnalyzerVersion};

const HTML_TAGS: [[&str; 2]; 2] = [["<sub>", "</sub>"], ["<sup>", "</sup>"]];
const TEX_DELIMITERS: [[&str; 2]; 4] = [["$_{", "}$"], ["$^{", "}$"], ["$_", "$"], ["$^", "$"]];
/// The delimiters within a formula, where the word may also end a group, as in `\mathrm{CO}_2`.
const FORMULA_DELIMITERS: [[&str; 2]; 4] = [["_{", "}"], ["^{", "}"], ["_", ""], ["^", ""]];
/// Both `$` of a formula are at most this far from a script in it.
const MAX_FORMULA_DISTANCE_BYTES: usize = 128;

impl Analyzer {
    /// If a script of letters and digits begins at byte `start`, returns the range of its content and
    /// the end of its markup.
    pub(super) fn find_script(self, text: &str, start: usize) -> Option<(Range<usize>, usize)> {
        if self.version < AnalyzerVersion::V3 {
            return None;
        }
        let is_version_4 = self.version >= AnalyzerVersion::V4;
        let is_content =
            |c: char| (c.is_ascii() || is_version_4) && is_word_content(c) && !self.is_unspaced(c);
        let find_content = |start: usize, [opening, closing]: &[&str; 2]| {
            let content = text[start..].strip_prefix(opening)?;
            let rest = content.trim_start_matches(is_content);
            let range = text.len() - content.len()..text.len() - rest.len();
            let end = range.end + closing.len();
            (!range.is_empty() && rest.starts_with(closing)).then_some((range, end))
        };
        let script =
            HTML_TAGS.iter().chain(&TEX_DELIMITERS).find_map(|pair| find_content(start, pair));
        if script.is_some() || !is_version_4 {
            return script;
        }
        let start = start + usize::from(text[start..].starts_with('}'));
        let (range, end) = FORMULA_DELIMITERS.iter().find_map(|pair| find_content(start, pair))?;
        is_in_formula(text.as_bytes(), start..end)
            .then(|| (range, end + usize::from(text[end..].starts_with('$'))))
    }
}

/// Whether the `$` before `script` opens a formula and the one after it closes that. Prices, shell
/// variables and the text between two formulas are followed by a `$` that starts a word.
fn is_in_formula(text: &[u8], script: Range<usize>) -> bool {
    let is_dollar = |index: &usize| text[*index] == b'$';
    let opening = (0..script.start).rev().take(MAX_FORMULA_DISTANCE_BYTES).find(is_dollar);
    let is_closing = |index: usize| {
        let starts_word = text
            .get(index + 1)
            .is_some_and(|byte| byte.is_ascii_alphanumeric() || b"\\{(_".contains(byte));
        index == script.end || !(text[index - 1].is_ascii_whitespace() || starts_word)
    };
    opening.is_some_and(|index| !text[index + 1].is_ascii_whitespace())
        && (script.end..text.len())
            .take(MAX_FORMULA_DISTANCE_BYTES)
            .find(is_dollar)
            .is_some_and(is_closing)
}

/// Removes the only markup that has letters from the span of a word.
pub(super) fn remove_script_tags(span: &str) -> Cow<'_, str> {
    if !span.contains('<') {
        return span.into();
    }
    HTML_TAGS.as_flattened().iter().fold(span.into(), |word, tag| word.replace(tag, "").into())
}
