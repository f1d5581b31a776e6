//! Filter operators as ranges of encoded values.

use std::ops::Bound;

use lantern_threshold::record_steps;
use serde_json::{Map, Value};

use super::timestamp::Timestamp;
use super::value::{
    END, STRING_PREFIX_BYTES, encode_exact_value, encode_indexed_value, get_order_prefix,
    is_timestamp_value, tag, write_timestamp_text,
};

/// A half-open range of byte strings.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyRange {
    /// The smallest member.
    pub start: Vec<u8>,
    /// The smallest byte string above the range.
    pub end: Vec<u8>,
}

impl KeyRange {
    /// The encoded values of all scalars.
    pub fn cover_scalars() -> Self {
        Self::cover_tags(tag::NULL, tag::STRING)
    }

    /// The marker of the rows that may hold several scalars at a path.
    pub fn cover_repeated_marker() -> Self {
        Self::cover_tags(tag::PRESENT_REPEATED, tag::PRESENT_REPEATED)
    }

    /// The written texts of all timestamps.
    pub fn cover_written_timestamps() -> Self {
        Self::cover_tags(tag::WRITTEN_TIMESTAMP, tag::WRITTEN_TIMESTAMP)
    }

    /// The encoded strings that start with a digit, as every timestamp does.
    pub fn cover_digit_strings() -> Self {
        Self { start: vec![tag::STRING, b'0'], end: vec![tag::STRING, b'9' + 1] }
    }

    /// The encoded strings that start with the encoded string `prefix`.
    pub fn cover_prefix(prefix: &[u8]) -> Self {
        Self { start: prefix.to_vec(), end: [prefix, &[END]].concat() }
    }

    /// The dictionary keys of these values at the encoded path `path`.
    pub fn prepend_path(&self, path: &[u8]) -> Self {
        Self { start: [path, &self.start].concat(), end: [path, &self.end].concat() }
    }

    fn cover_tags(first_tag: u8, last_tag: u8) -> Self {
        Self { start: vec![first_tag], end: vec![last_tag + 1] }
    }

    fn cover_presence() -> Self {
        Self::cover_tags(tag::PRESENT, tag::PRESENT_REPEATED)
    }

    /// Only the value `encoded`.
    pub fn cover_value(encoded: Vec<u8>) -> Self {
        Self { end: get_successor(&encoded), start: encoded }
    }
}

fn get_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

fn merge_sorted<T: Ord>(items: &mut Vec<T>, other_items: Vec<T>) {
    items.extend(other_items);
    record_steps(2 * items.len());
    // The stable sort finds the two sorted runs, and merges them.
    items.sort();
    items.dedup();
}

/// Sorted, disjoint, non-empty ranges.
#[derive(Clone, Debug, Default)]
pub struct KeyRanges(Vec<KeyRange>);

impl KeyRanges {
    /// The ranges in ascending order.
    pub fn as_slice(&self) -> &[KeyRange] {
        &self.0
    }

    /// Whether one of the ranges contains `key`.
    pub fn contains(&self, key: &[u8]) -> bool {
        let index = self.0.partition_point(|range| range.end.as_slice() <= key);
        self.0.get(index).is_some_and(|range| range.start.as_slice() <= key)
    }

    /// `ranges` must be pairwise equal or disjoint.
    fn new(ranges: impl IntoIterator<Item = KeyRange>) -> Self {
        let mut ranges: Vec<_> =
            ranges.into_iter().filter(|range| range.start < range.end).collect();
        ranges.sort_unstable();
        ranges.dedup();
        Self(ranges)
    }
}

/// A test on the values at one path. It holds for a row if it holds for any of those values.
#[derive(Clone, Debug, Default)]
pub struct Condition {
    /// Indexed values that prove a match.
    pub certain: KeyRanges,
    /// Indexed values whose rows have to be tested with [`Condition::matches_value`].
    pub uncertain: KeyRanges,
    /// Indexed values that prove a match unless they are the instants of timestamps.
    pub plain_strings: Option<KeyRange>,
    /// Whether the result depends on the instants that timestamps stand for.
    pub compares_instants: bool,
    /// The operand of `$prefix`, which tests the written text and not the exact encoding.
    prefix: Option<String>,
    /// Matching values in the exact encoding.
    exact: KeyRanges,
    /// Matching arrays and objects in the encoding of [`write_composite`], sorted.
    composites: Vec<Vec<u8>>,
}

impl Condition {
    /// `$exists: true`.
    pub fn for_presence() -> Self {
        let ranges = KeyRanges::new([KeyRange::cover_presence()]);
        Self { certain: ranges.clone(), exact: ranges, ..Self::default() }
    }

    /// Holds at least for the rows that have several scalars at the path.
    pub fn for_repeated_values() -> Self {
        let certain = KeyRanges::new([KeyRange::cover_repeated_marker()]);
        Self { certain, ..Self::for_presence() }
    }

    /// `$eq` and `$in`.
    pub fn for_values(values: &[Value]) -> Self {
        let cover_scalars = |encode: fn(&Value) -> Option<Vec<u8>>| {
            KeyRanges::new(values.iter().filter_map(encode).map(KeyRange::cover_value))
        };
        let is_composite = |value: &&Value| value.is_array() || value.is_object();
        let mut composites: Vec<_> =
            values.iter().filter(is_composite).map(encode_composite).collect();
        composites.sort_unstable();
        Self {
            certain: cover_scalars(encode_indexed_value),
            uncertain: KeyRanges::new(values.iter().filter(is_composite).map(cover_candidates)),
            exact: cover_scalars(encode_exact_value),
            composites,
            compares_instants: (values.iter().filter_map(Value::as_str))
                .any(|text| Timestamp::parse(text.as_bytes()).is_some()),
            ..Self::default()
        }
    }

    /// Adds the values of `other`. Both must come from [`Self::for_values`]. It takes linear time.
    pub fn add_values(&mut self, other: Self) {
        merge_sorted(&mut self.certain.0, other.certain.0);
        merge_sorted(&mut self.uncertain.0, other.uncertain.0);
        merge_sorted(&mut self.exact.0, other.exact.0);
        merge_sorted(&mut self.composites, other.composites);
        self.compares_instants |= other.compares_instants;
    }

    /// `$gt` and `$gte`, which match values of the bound's type only.
    pub fn for_lower_bound(bound: Bound<&Value>) -> Self {
        Self::for_bound(bound, |type_range, operand, is_inclusive| KeyRange {
            start: if is_inclusive { operand.to_vec() } else { get_successor(operand) },
            end: type_range.end,
        })
    }

    /// `$lt` and `$lte`, which match values of the bound's type only.
    pub fn for_upper_bound(bound: Bound<&Value>) -> Self {
        Self::for_bound(bound, |type_range, operand, is_inclusive| KeyRange {
            start: type_range.start,
            end: if is_inclusive { get_successor(operand) } else { operand.to_vec() },
        })
    }

    /// `$prefix`.
    pub fn for_prefix(prefix: &str) -> Self {
        let operand = [&[tag::STRING], prefix.as_bytes()].concat();
        let range = KeyRange::cover_prefix(&operand);
        let may_match_timestamps = prefix.len() <= STRING_PREFIX_BYTES
            && prefix.starts_with(|character: char| character.is_ascii_digit());
        let condition = if may_match_timestamps {
            let mut written_prefix = Vec::new();
            write_timestamp_text(prefix.as_bytes(), &mut written_prefix);
            let certain = KeyRanges::new([KeyRange::cover_prefix(&written_prefix)]);
            Self { certain, plain_strings: Some(range), ..Self::default() }
        } else {
            Self::for_range(range, &operand)
        };
        Self { prefix: Some(prefix.to_owned()), ..condition }
    }

    fn for_bound(bound: Bound<&Value>, cut: impl Fn(KeyRange, &[u8], bool) -> KeyRange) -> Self {
        let (Bound::Included(value) | Bound::Excluded(value)) = bound else {
            return Self::default();
        };
        let Some(operand) = encode_exact_value(value) else { return Self::default() };
        let type_range = match operand[0] {
            tag::NULL => return Self::default(),
            tag::FALSE | tag::TRUE => KeyRange::cover_tags(tag::FALSE, tag::TRUE),
            type_tag => KeyRange::cover_tags(type_tag, type_tag),
        };
        let range = cut(type_range, &operand, matches!(bound, Bound::Included(_)));
        Self { compares_instants: value.is_string(), ..Self::for_range(range, &operand) }
    }

    /// The hashed strings that share a long `operand`'s prefix may lie on either side of it.
    fn for_range(range: KeyRange, operand: &[u8]) -> Self {
        let exact = KeyRanges::new([range.clone()]);
        if operand.len() <= 1 + STRING_PREFIX_BYTES {
            return Self { certain: exact.clone(), exact, ..Self::default() };
        }
        let shared_prefix = KeyRange::cover_prefix(get_order_prefix(operand));
        let below = KeyRange { start: range.start, end: shared_prefix.start.clone() };
        let above = KeyRange { start: shared_prefix.end.clone(), end: range.end };
        Self {
            certain: KeyRanges::new([below, above]),
            uncertain: KeyRanges::new([shared_prefix]),
            exact,
            ..Self::default()
        }
    }

    /// The values that satisfy all `conditions`, if each is a single range that keys can decide.
    pub fn intersect_ranges(conditions: &[Self]) -> Option<KeyRanges> {
        let mut intersection = KeyRange::cover_scalars();
        for condition in conditions {
            let ([range], []) = (condition.certain.as_slice(), condition.uncertain.as_slice())
            else {
                return None;
            };
            if range.start[0] < tag::NULL {
                return None;
            }
            intersection.start = intersection.start.max(range.start.clone());
            intersection.end = intersection.end.min(range.end.clone());
        }
        Some(KeyRanges::new([intersection]))
    }

    /// The exact test, for one result of [`collect_path_values`].
    pub fn matches_value(&self, value: &Value) -> bool {
        record_steps(2 + value.as_str().map_or(0, |text| text.len() / 64));
        if let Some(prefix) = &self.prefix {
            return value.as_str().is_some_and(|text| text.starts_with(prefix));
        }
        self.exact.contains(&[tag::PRESENT])
            || match encode_exact_value(value) {
                Some(encoded) => self.exact.contains(&encoded),
                None => {
                    !self.composites.is_empty()
                        && self.composites.binary_search(&encode_composite(value)).is_ok()
                }
            }
    }
}

/// Returns a range in which every row that holds the array or object `value` has a key. An element
/// has the path of its array. Timestamps are skipped, because format version 1 has no instants.
fn cover_candidates(value: &Value) -> KeyRange {
    let elements = value.as_array().into_iter().flatten();
    (elements.filter_map(encode_indexed_value).find(|encoded| !is_timestamp_value(encoded)))
        .map_or_else(KeyRange::cover_presence, KeyRange::cover_value)
}

/// Returns bytes that are the same for two values exactly when a filter treats them as equal.
pub fn encode_composite(value: &Value) -> Vec<u8> {
    let mut output = Vec::new();
    write_composite(value, &mut output);
    record_steps(output.len() / 8);
    output
}

/// Writes bytes that are equal exactly when the values are, with `1` equal to `1.0`.
fn write_composite(value: &Value, output: &mut Vec<u8>) {
    fn write_item(kind: u8, length: usize, payload: &[u8], output: &mut Vec<u8>) {
        output.push(kind);
        output.extend_from_slice(&(length as u32).to_le_bytes());
        output.extend_from_slice(payload);
    }
    match value {
        Value::Array(elements) => {
            write_item(b'[', elements.len(), &[], output);
            elements.iter().for_each(|element| write_composite(element, output));
        }
        Value::Object(members) => {
            write_item(b'{', members.len(), &[], output);
            let mut members: Vec<_> = members.iter().collect();
            members.sort_unstable_by_key(|(name, _)| *name);
            for (name, member) in members {
                write_item(b':', name.len(), name.as_bytes(), output);
                write_composite(member, output);
            }
        }
        scalar => {
            let encoded = encode_exact_value(scalar).unwrap_or_default();
            write_item(b'=', encoded.len(), &encoded, output);
        }
    }
}

/// Every value at the dotted path `path`: an array counts itself and each of its elements.
pub fn collect_path_values<'a>(fields: &'a Map<String, Value>, path: &str) -> Vec<&'a Value> {
    let mut values = Vec::new();
    visit_members(fields, path, &mut values);
    values
}

fn visit_members<'a>(members: &'a Map<String, Value>, path: &str, values: &mut Vec<&'a Value>) {
    record_steps(members.len());
    for (name, member) in members {
        match path.strip_prefix(name.as_str()) {
            Some("") => visit_value(member, None, values),
            Some(rest) if rest.starts_with('.') => visit_value(member, Some(&rest[1..]), values),
            _ => {}
        }
    }
}

fn visit_value<'a>(value: &'a Value, remaining_path: Option<&str>, values: &mut Vec<&'a Value>) {
    if remaining_path.is_none() {
        values.push(value);
    }
    match (value, remaining_path) {
        (Value::Array(elements), _) => {
            record_steps(elements.len());
            elements.iter().for_each(|element| visit_value(element, remaining_path, values));
        }
        (Value::Object(members), Some(path)) => visit_members(members, path, values),
        _ => {}
    }
}
