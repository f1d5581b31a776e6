//! Splits, joins and measures JSON text without building values.

use std::collections::BTreeMap;

use compact_str::CompactString;
use serde::de::{Deserialize, IgnoredAny};

use crate::{count_bytes, limits::MAX_JSON_DEPTH};

/// The nesting depth that a commit can give the fields of a row or an edge, their own object included.
pub const MAX_FIELDS_DEPTH: usize = MAX_JSON_DEPTH - 3;

/// Parses the value at the start of `text`, and returns it with its text and the rest.
pub(crate) fn split_first_value<'a, T: Deserialize<'a>>(
    text: &'a str,
) -> Option<(T, &'a str, &'a str)> {
    let text = text.trim_ascii_start();
    let mut values = serde_json::Deserializer::from_str(text).into_iter();
    let value = values.next()?.ok()?;
    let (value_text, rest) = text.split_at_checked(values.byte_offset())?;
    Some((value, value_text, rest.trim_ascii_start()))
}

/// Calls `split_item` at each item between the two brackets. It returns the text after the item.
fn visit_items<'a>(
    json: &'a str,
    [opening, closing]: [char; 2],
    mut split_item: impl FnMut(&'a str) -> Option<&'a str>,
) -> Option<()> {
    let items = json.trim_ascii().strip_prefix(opening)?.strip_suffix(closing)?.trim_ascii();
    let mut rest = if items.is_empty() { items } else { split_item(items)? };
    while !rest.is_empty() {
        rest = split_item(rest.strip_prefix(',')?)?;
    }
    Some(())
}

/// Returns the names and unparsed values of the object `json`, or `None` if it is not one.
pub fn split_json_object(json: &[u8]) -> Option<BTreeMap<CompactString, &str>> {
    let mut members = BTreeMap::new();
    visit_members(json, |name, value| _ = members.insert(name, value))?;
    Some(members)
}

/// Calls `visit_member` with each name and unparsed value of the object `json`, in their order.
pub(crate) fn visit_members<'a>(
    json: &'a [u8],
    mut visit_member: impl FnMut(CompactString, &'a str),
) -> Option<()> {
    visit_items(simdutf8::basic::from_utf8(json).ok()?, ['{', '}'], |text| {
        let (name, _, rest) = split_first_value(text)?;
        let (IgnoredAny, value, rest) = split_first_value(rest.strip_prefix(':')?)?;
        visit_member(name, value);
        Some(rest)
    })
}

/// Returns the unparsed elements of the array `json`, or `None` if it is not one.
pub fn split_json_array(json: &str) -> Option<Vec<&str>> {
    let mut elements = Vec::new();
    visit_items(json, ['[', ']'], |text| {
        let (IgnoredAny, element, rest) = split_first_value(text)?;
        elements.push(element);
        Some(rest)
    })?;
    Some(elements)
}

/// Appends the object with the names and unparsed values of `members` to `output`.
pub fn write_json_object<'a>(
    output: &mut Vec<u8>,
    members: impl IntoIterator<Item = (impl AsRef<str>, &'a str)>,
) {
    output.push(b'{');
    for (index, (name, value)) in members.into_iter().enumerate() {
        if index > 0 {
            output.push(b',');
        }
        serde_json::to_writer(&mut *output, name.as_ref()).expect("a Vec accepts every write");
        output.push(b':');
        output.extend_from_slice(value.as_bytes());
    }
    output.push(b'}');
}

/// Iterates over the arrays and objects of `json` at nesting depth `max_depth + 1`, as ranges of
/// bytes. One that is not closed ends with `json`.
pub(crate) fn find_excessive_nesting(
    json: &[u8],
    max_depth: usize,
) -> impl Iterator<Item = std::ops::Range<usize>> {
    let is_shallow = count_bytes(json, |byte| (byte == b'{') | (byte == b'[')) <= max_depth;
    let (mut offset, mut depth) = (if is_shallow { json.len() } else { 0 }, 0usize);
    std::iter::from_fn(move || {
        let (mut start, mut is_in_string) = (None, false);
        while offset < json.len() {
            if is_in_string {
                offset += memchr::memchr2(b'"', b'\\', &json[offset..]).unwrap_or(json.len());
            }
            offset += 1;
            match (is_in_string, json.get(offset - 1)) {
                (_, Some(b'"')) => is_in_string = !is_in_string,
                (true, _) => offset += 1,
                (false, Some(b'{' | b'[')) => {
                    start = start.or((depth == max_depth).then_some(offset - 1));
                    depth += 1;
                }
                (false, Some(b'}' | b']')) => {
                    depth = depth.saturating_sub(1);
                    if depth == max_depth && start.is_some() {
                        break;
                    }
                }
                _ => {}
            }
        }
        Some(start?..offset.min(json.len()))
    })
}

/// Returns the stored `json` with each array or object below `max_depth` as a string of its text,
/// or `None` if it has none. Only commits of formats 1 to 3 could exceed the depth limit.
pub fn quote_excessive_nesting(json: &[u8], max_depth: usize) -> Option<Vec<u8>> {
    let (mut output, mut offset) = (Vec::new(), 0);
    for range in find_excessive_nesting(json, max_depth) {
        output.extend_from_slice(&json[offset..range.start]);
        offset = range.end;
        serde_json::to_writer(&mut output, &String::from_utf8_lossy(&json[range]))
            .expect("a Vec accepts every write");
    }
    (offset > 0).then(|| [&output, &json[offset..]].concat())
}
