//! Parses the commonest kind of commit without copying its text.
//!
//! A blind write is a commit that reads nothing: it has only `upsert`, `delete`, `upsert_edge` and
//! `delete_edges` operations, and no precondition or load ticket. [`BlindWrite::parse_body`] makes one
//! pass over such a body, and borrows its ids, names, strings and integers from it. Every other field
//! value, such as a float, an object or a string with an escape, is passed to `serde_json`.
//!
//! This parser reports no errors. It returns `None` for every invalid body, and also for valid ones
//! that are rare, such as those with a repeated key or with an escape in an id. The caller then uses
//! [`parse_request`](crate::parse_request), which alone defines the API and words its errors. So the
//! only obligation here is that an accepted body means the same to both parsers, which the property
//! tests in `lantern-tenant` check by comparing the encoded records.
//! `journal/direct-commits.md` has the measurements.

use serde_json::Value;

use crate::{
    EdgeDeletion, MAX_FIELDS_DEPTH, Verbatim, append_base64_vector, append_vector_bytes,
    check_request_id, find_excessive_nesting, limits::MAX_ID_BYTES, split_first_value,
};

/// An integer with at most this many digits fits an `i64`.
const MAX_INTEGER_DIGIT_COUNT: usize = 18;

/// A commit that reads nothing, and that is within the limits on its ids and its nesting depth.
#[derive(Debug)]
pub struct BlindWrite<'a> {
    pub request_id: &'a str,
    pub operations: Vec<BlindOperation<'a>>,
}

/// The borrowed form of an [`Operation`](crate::Operation). The components of an edge are its source,
/// its label and its target.
#[derive(Debug)]
pub enum BlindOperation<'a> {
    Upsert { id: &'a str, fields: BorrowedFields<'a> },
    Delete { id: &'a str, edges: EdgeDeletion },
    UpsertEdge { components: [&'a str; 3], fields: BorrowedFields<'a> },
    DeleteEdges { components: [Option<&'a str>; 3] },
}

/// Fields with distinct names, in the order of their names. JSON needs no escape for any name.
pub type BorrowedFields<'a> = Vec<(&'a str, FieldValue<'a>)>;

/// The value of one field. JSON needs no escape for a borrowed string.
#[derive(Debug)]
pub enum FieldValue<'a> {
    Text(&'a str),
    TextList(Vec<&'a str>),
    /// The value and its shortest digits.
    Integer(i64, &'a str),
    /// The finite, little-endian f32 values of a row's vector field.
    Vector(Vec<u8>),
    Parsed(Value),
}

impl<'a> BlindWrite<'a> {
    /// Parses a `body` of at most `max_operation_count` operations, and decodes the fields of rows for
    /// which `is_vector_field` holds.
    pub fn parse_body(
        body: &'a [u8],
        max_operation_count: usize,
        is_vector_field: &dyn Fn(&str) -> bool,
    ) -> Option<Self> {
        let mut scanner = Scanner { rest: simdutf8::basic::from_utf8(body).ok()? };
        let (mut request_id, mut operations) = (None, None);
        scanner.read_object(|scanner, key| match key {
            "request_id" => set_once(&mut request_id, scanner.read_text()?),
            "operations" => {
                let mut list = Vec::with_capacity(8);
                scanner.read_items(b'[', b']', |scanner| {
                    list.push(scanner.read_operation(is_vector_field)?);
                    (list.len() <= max_operation_count).then_some(())
                })?;
                set_once(&mut operations, list)
            }
            _ => None,
        })?;
        let write = Self { request_id: request_id?, operations: operations? };
        let is_valid = scanner.peek_token().is_none() && check_request_id(write.request_id).is_ok();
        is_valid.then_some(write)
    }
}

/// Appends the JSON object of the `fields` that are not vectors, exactly as `serde_json` writes it.
pub fn write_scalar_fields(fields: &BorrowedFields, output: &mut Vec<u8>) {
    output.push(b'{');
    let scalar_fields = fields.iter().filter(|(_, value)| !matches!(value, FieldValue::Vector(_)));
    for (index, (name, value)) in scalar_fields.enumerate() {
        write_list_text(index, name, output);
        output.push(b':');
        match value {
            FieldValue::Text(text) => write_list_text(0, text, output),
            FieldValue::TextList(texts) => {
                output.push(b'[');
                (0..).zip(texts).for_each(|(index, text)| write_list_text(index, text, output));
                output.push(b']');
            }
            FieldValue::Integer(_, digits) => output.extend_from_slice(digits.as_bytes()),
            FieldValue::Parsed(value) => {
                serde_json::to_writer(&mut *output, value).expect("a Vec accepts every write")
            }
            FieldValue::Vector(_) => unreachable!("the filter has removed the vectors"),
        }
    }
    output.push(b'}');
}

/// Appends `text` in quotes, after a comma unless `index` is 0.
fn write_list_text(index: usize, text: &str, output: &mut Vec<u8>) {
    if index > 0 {
        output.push(b',');
    }
    output.push(b'"');
    output.extend_from_slice(text.as_bytes());
    output.push(b'"');
}

fn set_once<T>(slot: &mut Option<T>, value: T) -> Option<()> {
    slot.replace(value).is_none().then_some(())
}

/// After a method has returned `None`, `rest` is unspecified.
#[derive(Clone, Copy)]
struct Scanner<'a> {
    rest: &'a str,
}

impl<'a> Scanner<'a> {
    fn read_operation(
        &mut self,
        is_vector_field: &dyn Fn(&str) -> bool,
    ) -> Option<BlindOperation<'a>> {
        let (mut name, mut id, mut edges, mut fields) = (None, None, None, None);
        let mut components = [None; 3];
        self.read_object(|scanner, key| match key {
            "op" => set_once(&mut name, scanner.read_text()?),
            "id" => set_once(&mut id, scanner.read_id()?),
            "source" => set_once(&mut components[0], scanner.read_id()?),
            "label" => set_once(&mut components[1], scanner.read_id()?),
            "target" => set_once(&mut components[2], scanner.read_id()?),
            "edges" => set_once(&mut edges, scanner.read_text()?),
            "fields" if name == Some("upsert_edge") => {
                set_once(&mut fields, scanner.read_fields(&|_| false)?)
            }
            // An encoder that sorts keys puts these before `op`, so they may still belong to an edge.
            "fields" => set_once(&mut fields, scanner.read_fields(is_vector_field)?),
            _ => None,
        })?;
        Some(match (name?, id, components, edges, fields) {
            ("upsert", Some(id), [None, None, None], None, fields) => {
                BlindOperation::Upsert { id, fields: fields.unwrap_or_default() }
            }
            ("delete", Some(id), [None, None, None], edges, None) => {
                let edges = match edges {
                    None | Some("all") => EdgeDeletion::All,
                    Some("out") => EdgeDeletion::Out,
                    Some("none") => EdgeDeletion::None,
                    Some(_) => return None,
                };
                BlindOperation::Delete { id, edges }
            }
            ("upsert_edge", None, [Some(source), Some(label), Some(target)], None, fields) => {
                let fields = fields.unwrap_or_default();
                if fields.iter().any(|(_, value)| matches!(value, FieldValue::Vector(_))) {
                    return None;
                }
                BlindOperation::UpsertEdge { components: [source, label, target], fields }
            }
            ("delete_edges", None, [Some(_), _, _] | [_, _, Some(_)], None, None) => {
                BlindOperation::DeleteEdges { components }
            }
            _ => return None,
        })
    }

    fn read_fields(
        &mut self,
        is_vector_field: &dyn Fn(&str) -> bool,
    ) -> Option<BorrowedFields<'a>> {
        let mut fields = Vec::with_capacity(16);
        self.read_object(|scanner, name| {
            let value = match is_vector_field(name) {
                true => scanner.read_vector(name)?,
                false => scanner.read_value()?,
            };
            fields.push((name, value));
            Some(())
        })?;
        fields.sort_unstable_by(|left, right| left.0.bytes().cmp(right.0.bytes()));
        fields.windows(2).all(|pair| pair[0].0 != pair[1].0).then_some(fields)
    }

    fn read_vector(&mut self, name: &str) -> Option<FieldValue<'a>> {
        let mut vector = Vec::new();
        if self.peek_token()? == b'"' {
            // The decoder rejects a backslash and a control character.
            let end = 1 + memchr::memchr(b'"', &self.rest.as_bytes()[1..])?;
            append_base64_vector(name, &self.rest[1..end], &mut vector).ok()?;
            self.rest = &self.rest[end + 1..];
        } else {
            append_vector_bytes(name, &self.parse_value()?, &mut vector).ok()?;
        }
        Some(FieldValue::Vector(vector))
    }

    fn read_value(&mut self) -> Option<FieldValue<'a>> {
        let (token, start) = (self.peek_token()?, *self);
        let value = match token {
            b'"' => self.read_text().map(FieldValue::Text),
            b'[' => self.read_text_list(),
            _ => self.read_integer(),
        };
        value.or_else(|| {
            *self = start;
            self.parse_value().map(FieldValue::Parsed)
        })
    }

    /// Parses the value of a field with `serde_json`.
    fn parse_value(&mut self) -> Option<Value> {
        let (Verbatim(value), text, rest) = split_first_value::<Verbatim<Value>>(self.rest)?;
        // That function also skips form feeds, which are not JSON whitespace.
        let has_no_form_feed = !self.rest[..self.rest.len() - rest.len()].contains('\x0c');
        self.rest = rest;
        let is_shallow =
            find_excessive_nesting(text.as_bytes(), MAX_FIELDS_DEPTH - 1).next().is_none();
        (has_no_form_feed && is_shallow).then_some(value)
    }

    fn read_text_list(&mut self) -> Option<FieldValue<'a>> {
        let mut texts = Vec::new();
        self.read_items(b'[', b']', |scanner| scanner.read_text().map(|text| texts.push(text)))?;
        Some(FieldValue::TextList(texts))
    }

    /// Reads an integer without a sign, a fraction or an exponent.
    fn read_integer(&mut self) -> Option<FieldValue<'a>> {
        let length = self.rest.bytes().position(|byte| !byte.is_ascii_digit())?;
        let (digits, rest) = self.rest.split_at(length);
        let is_canonical = (1..=MAX_INTEGER_DIGIT_COUNT).contains(&length)
            && (length == 1 || !digits.starts_with('0'))
            && !rest.starts_with(['.', 'e', 'E']);
        self.rest = rest;
        let add_digit = |value: i64, digit: u8| 10 * value + i64::from(digit - b'0');
        is_canonical.then(|| FieldValue::Integer(digits.bytes().fold(0, add_digit), digits))
    }

    fn read_id(&mut self) -> Option<&'a str> {
        self.read_text().filter(|id| id.len() <= MAX_ID_BYTES)
    }

    /// Reads a string that has no escape.
    fn read_text(&mut self) -> Option<&'a str> {
        self.skip_token(b'"')?;
        let (text, rest) = self.rest.split_at(find_special_byte(self.rest.as_bytes())?);
        self.rest = rest.strip_prefix('"')?;
        Some(text)
    }

    /// Calls `read_member` with each key of an object, when `rest` is at its value.
    fn read_object(
        &mut self,
        mut read_member: impl FnMut(&mut Self, &'a str) -> Option<()>,
    ) -> Option<()> {
        self.read_items(b'{', b'}', |scanner| {
            let key = scanner.read_text()?;
            scanner.skip_token(b':')?;
            read_member(scanner, key)
        })
    }

    /// Calls `read_item` at each comma-separated item between `opening` and `closing`.
    fn read_items(
        &mut self,
        opening: u8,
        closing: u8,
        mut read_item: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        self.skip_token(opening)?;
        if self.peek_token()? != closing {
            loop {
                read_item(self)?;
                if self.peek_token()? != b',' {
                    break;
                }
                self.rest = &self.rest[1..];
            }
        }
        self.skip_token(closing)
    }

    fn skip_token(&mut self, expected: u8) -> Option<()> {
        (self.peek_token()? == expected).then(|| self.rest = &self.rest[1..])
    }

    /// Skips whitespace, and returns the next byte.
    fn peek_token(&mut self) -> Option<u8> {
        loop {
            match *self.rest.as_bytes().first()? {
                b' ' | b'\n' | b'\r' | b'\t' => self.rest = &self.rest[1..],
                byte => return Some(byte),
            }
        }
    }
}

/// Returns the offset of the first quote, backslash or control character.
///
/// Most strings are short, so this tests eight bytes at a time in one integer: subtracting a bound from
/// each byte sets the high bit of the first byte that is below it. A long string continues in blocks
/// that the compiler vectorizes.
fn find_special_byte(bytes: &[u8]) -> Option<usize> {
    const BLOCK_BYTES: usize = 32;
    const ONES: u64 = u64::MAX / 255;
    let is_special = |byte: u8| (byte == b'"') | (byte == b'\\') | (byte < 0x20);
    let mut offset = 0;
    while let Some(word) = bytes[offset..].first_chunk() {
        let word = u64::from_le_bytes(*word);
        let mark_below = |word: u64, bound: u64| word.wrapping_sub(ONES * bound) & !word;
        let mark_equal = |byte: u8| mark_below(word ^ (ONES * u64::from(byte)), 1);
        let marks = (mark_below(word, 0x20) | mark_equal(b'"') | mark_equal(b'\\')) & (ONES << 7);
        if marks != 0 {
            return Some(offset + marks.trailing_zeros() as usize / 8);
        }
        offset += 8;
        if offset == BLOCK_BYTES {
            let is_plain = |block: &&[u8; BLOCK_BYTES]| {
                !block.iter().fold(false, |is_found, byte| is_found | is_special(*byte))
            };
            offset +=
                BLOCK_BYTES * bytes[offset..].as_chunks().0.iter().take_while(is_plain).count();
        }
    }
    Some(offset + bytes[offset..].iter().position(|byte| is_special(*byte))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn special_byte_is_found_at_every_offset_among_any_other_bytes() {
        let is_special = |byte: u8| matches!(byte, b'"' | b'\\' | ..0x20);
        for filler in (0..=255).filter(|byte| !is_special(*byte)) {
            assert_eq!(find_special_byte(&[filler; 110]), None);
            for (offset, special) in (0..110).flat_map(|at| [0, 0x1f, b'"', b'\\'].map(|b| (at, b)))
            {
                let mut bytes = [filler; 110];
                bytes[offset] = special;
                assert_eq!(find_special_byte(&bytes), Some(offset), "filler {filler}");
            }
        }
    }
}
