//! Subscripts and superscripts in HTML and TeX, as in `CO<sub>2</sub>` and `CO$_2$`.

use std::borrow::Cow;
use std::ops::Range;

const HTML_TAGS: [[&str; 2]; 2] = [["<sub>", "</sub>"], ["<sup>", "</sup>"]];
const TEX_DELIMITERS: [[&str; 2]; 4] = [["$_{", "}$"], ["$^{", "}$"], ["$_", "$"], ["$^", "$"]];

/// If a script of ASCII letters and digits begins at byte `start`, returns the range of its content
/// and the end of its markup.
pub(super) fn find_script(text: &str, start: usize) -> Option<(Range<usize>, usize)> {
    HTML_TAGS.iter().chain(&TEX_DELIMITERS).find_map(|[opening, closing]| {
        let content = text[start..].strip_prefix(opening)?;
        let rest = content.trim_start_matches(|c: char| c.is_ascii_alphanumeric());
        let range = text.len() - content.len()..text.len() - rest.len();
        let end = range.end + closing.len();
        (!range.is_empty() && rest.starts_with(closing)).then_some((range, end))
    })
}

/// Removes the only markup that has letters from the span of a word.
pub(super) fn remove_script_tags(span: &str) -> Cow<'_, str> {
    if !span.contains('<') {
        return span.into();
    }
    HTML_TAGS.as_flattened().iter().fold(span.into(), |word, tag| word.replace(tag, "").into())
}
