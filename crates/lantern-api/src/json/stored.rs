//! Handles the JSON that Lantern has written itself, without parsing its values.

use std::borrow::Cow;

use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

/// Calls `visit` with the name, the quoted name and the text of each member of the object `json`.
/// Returns `None` if `json` is not an object.
///
/// This only matches quotes and brackets, which is five times as fast as
/// [`split_json_object`](super::split_json_object). So it must not get a client's JSON.
pub fn visit_stored_members<'a>(
    json: &'a [u8],
    mut visit: impl FnMut(Cow<'a, str>, &'a str, &'a str),
) -> Option<()> {
    let json = simdutf8::basic::from_utf8(json).ok()?.trim_ascii();
    let mut rest = json.strip_prefix('{')?.strip_suffix('}')?.trim_ascii_start();
    while !rest.is_empty() {
        let quoted_name;
        (quoted_name, rest) = rest.split_at_checked(find_string_end(rest.as_bytes(), 0)?)?;
        let name = match quoted_name.contains('\\') {
            true => Cow::Owned(serde_json::from_str(quoted_name).ok()?),
            false => Cow::Borrowed(&quoted_name[1..quoted_name.len() - 1]),
        };
        rest = rest.trim_ascii_start().strip_prefix(':')?;
        let (value, tail) = rest.split_at_checked(find_value_end(rest.as_bytes())?)?;
        visit(name, quoted_name, Some(value.trim_ascii()).filter(|value| !value.is_empty())?);
        rest = tail.strip_prefix(',').unwrap_or(tail).trim_ascii_start();
    }
    Some(())
}

/// Returns the offset after the string that starts at `start`.
fn find_string_end(json: &[u8], start: usize) -> Option<usize> {
    let mut offset = (json.get(start)? == &b'"').then_some(start + 1)?;
    loop {
        offset += memchr::memchr2(b'"', b'\\', json.get(offset..)?)?;
        if json[offset] == b'"' {
            return Some(offset + 1);
        }
        offset += 2;
    }
}

/// Returns the offset of the first comma outside strings and brackets, or else the length of `json`.
fn find_value_end(json: &[u8]) -> Option<usize> {
    let (mut offset, mut depth) = (0, 0usize);
    while let Some(&byte) = json.get(offset) {
        match byte {
            b'"' => offset = find_string_end(json, offset)? - 1,
            b',' if depth == 0 => break,
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.checked_sub(1)?,
            _ => {}
        }
        offset += 1;
    }
    (depth == 0).then_some(offset)
}

/// Valid JSON text, which is serialized as it is.
#[derive(Clone, Debug)]
pub struct JsonText(Box<RawValue>);

impl JsonText {
    /// Returns `None` if `text` is invalid, or `serde_json` cannot pass it on verbatim.
    pub fn new(text: String) -> Option<Self> {
        RawValue::from_string(text).ok().map(Self)
    }

    pub fn get_text(&self) -> &str {
        self.0.get()
    }
}

impl PartialEq for JsonText {
    fn eq(&self, other: &Self) -> bool {
        self.get_text() == other.get_text()
    }
}

impl Serialize for JsonText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::split_json_object;

    fn split_members(json: &str) -> Option<BTreeMap<compact_str::CompactString, &str>> {
        let mut members = BTreeMap::new();
        visit_stored_members(json.as_bytes(), |name, _, value| {
            members.insert(name.into(), value);
        })?;
        Some(members)
    }

    #[test]
    fn members_equal_those_of_the_validating_parser() {
        let objects = [
            "{}",
            r#"{"":"","a":null,"b":-1.5e3,"c":[[],{"d":"],}\\"}],"é\"\u00e9\\":"\"\\,"}"#,
            " { \"a\" : [ 1 , 2 ] ,\n\"b\" : true } ",
        ];
        for json in objects {
            assert_eq!(split_members(json).unwrap(), split_json_object(json.as_bytes()).unwrap());
        }
    }

    #[test]
    fn text_that_is_no_object_is_rejected() {
        for json in ["", "[]", r#"{"a"}"#, r#"{"a":}"#, r#"{"a":[}"#, r#"{"a":"\"}"#, "{a:1}"] {
            assert_eq!(split_members(json), None, "{json}");
        }
    }
}
