//! Extracts the index keys of one row from its JSON text, without building a value tree.

use std::fmt;

use foldhash::{HashMap, HashSet};
use lantern_api::VERSION_FIELD;
use lantern_threshold::Threshold;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value};

use super::collect_path_values;
use super::value::{self, END, HASH_MARKER, tag};
use crate::codec::DecodeError;
use crate::prefetch::prefetch_prefix;

/// Longer paths are not indexed, and conditions on them scan the rows. Without this bound, a long
/// name above many short ones would make the keys of a row quadratic in its size.
pub const MAX_PATH_BYTES: usize = 160;

/// A row whose arrays have more elements than this is worth a pass that removes duplicate keys.
const MIN_DEDUPLICATED_ELEMENT_COUNT: Threshold = Threshold::new(128, 1..=3);

/// The key prefix of the rows' versions. It is not UTF-8, so no JSON path equals it.
const VERSION_PATH: [u8; 3] = [HASH_MARKER, b'v', END];

/// The prefix of all keys of the dotted path `path`, or of [`VERSION_FIELD`].
pub fn encode_path(path: &str) -> Vec<u8> {
    match path {
        VERSION_FIELD => VERSION_PATH.to_vec(),
        _ => [path.as_bytes(), &[END]].concat(),
    }
}

/// The key prefix that records which rows have the vector field `field_id`. It is not UTF-8, so
/// no JSON path equals it.
pub fn encode_vector_path(field_id: u32) -> Vec<u8> {
    [&[HASH_MARKER], field_id.to_string().as_bytes(), &[END]].concat()
}

/// Whether `key` (or a key prefix from [`encode_path`]) belongs to `field` or to a path below it.
pub fn is_under_field(key: &[u8], field: &str) -> bool {
    matches!(key.strip_prefix(field.as_bytes()), Some([b'.' | END, ..]))
}

/// Byte ranges in [`RowKeys::bytes`]. The elements of an array share one copy of their path.
#[derive(Clone, Copy, Debug)]
struct Entry {
    path_start: u32,
    value_start: u32,
    path_length: u8,
    value_length: u8,
}

/// The index keys of one row, in document order and possibly with duplicates.
#[derive(Clone, Debug, Default)]
pub struct RowKeys {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    has_dotted_name: bool,
}

impl RowKeys {
    /// Extracts the keys of the JSON object `fields` and of `version`, and a presence key for each
    /// vector field.
    pub fn extract(
        fields: &[u8],
        version: u64,
        vector_field_ids: impl IntoIterator<Item = u32>,
    ) -> Result<Self, DecodeError> {
        let keys = RowKeys {
            bytes: Vec::with_capacity(fields.len().min(384)),
            entries: Vec::with_capacity(24),
            has_dotted_name: false,
        };
        let mut extractor = Extractor { keys, path: Vec::with_capacity(64), element_count: 0 };
        let root = ValueSeed { extractor: &mut extractor, stored_path: None, is_repeated: false };
        serde_json::Deserializer::from_slice(fields)
            .deserialize_map(root)
            .map_err(|_| DecodeError("row fields are not a JSON object"))?;
        let mut keys = extractor.keys;
        lantern_threshold::record_steps(fields.len() / 8 + 4 * keys.entries.len());
        if MIN_DEDUPLICATED_ELEMENT_COUNT.is_exceeded_by(extractor.element_count) {
            keys = keys.select_distinct_keys(|_| true);
        }
        let version_path = keys.store_path(&[&VERSION_PATH]);
        keys.push(version_path, |output| value::write_integer(version.into(), output));
        for field_id in vector_field_ids {
            let stored_path = keys.store_path(&[&encode_vector_path(field_id)]);
            keys.push(stored_path, |output| output.push(tag::PRESENT));
        }
        Ok(keys)
    }

    /// Extracts the scalars at `path`, which may have any length, as keys with an empty path.
    pub fn extract_path(fields: &Map<String, Value>, path: &str) -> Self {
        let mut keys = Self::default();
        let empty_path = keys.store_path(&[]);
        let values = collect_path_values(fields, path);
        if values.len() > 1 {
            keys.push(empty_path, |output| output.push(tag::PRESENT_REPEATED));
        }
        for value in values {
            if let Value::String(text) = value {
                keys.push_string(empty_path, text);
            } else if let Some(encoded) = value::encode_indexed_value(value) {
                keys.push(empty_path, |output| output.extend(encoded));
            }
        }
        keys
    }

    /// Iterates over `(encoded path, encoded value)`.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.entries.iter().map(|entry| {
            let path = &self.bytes[entry.path_start as usize..][..entry.path_length.into()];
            (path, &self.bytes[entry.value_start as usize..][..entry.value_length.into()])
        })
    }

    /// The encoded values, presence markers included, at the encoded path `path`.
    pub fn get_values(&self, path: &[u8]) -> impl Iterator<Item = &[u8]> {
        lantern_threshold::record_steps(1 + self.entries.len() / 4);
        self.iter().filter(move |(other, _)| *other == path).map(|(_, value)| value)
    }

    /// Starts loading what [`Self::iter`] reads first.
    pub fn prefetch_keys(&self) {
        prefetch_prefix(&self.bytes);
        prefetch_prefix(&self.entries);
    }

    /// Whether a top-level name contains a dot, so that a path does not identify its field.
    pub fn has_dotted_name(&self) -> bool {
        self.has_dotted_name
    }

    /// Returns the size of the allocations.
    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.entries.capacity() * size_of::<Entry>()
    }

    /// Returns the keys whose encoded path `is_selected`, with one copy of each key and each path.
    pub fn select_distinct_keys(&self, is_selected: impl Fn(&[u8]) -> bool) -> Self {
        let mut keys = Self { has_dotted_name: self.has_dotted_name, ..Self::default() };
        let (mut stored_paths, mut seen_keys) = (HashMap::default(), HashSet::default());
        for (path, value) in self.iter().filter(|(path, _)| is_selected(path)) {
            let stored_path = *stored_paths.entry(path).or_insert_with(|| keys.store_path(&[path]));
            if seen_keys.insert((stored_path.start, value)) {
                keys.push(stored_path, |output| output.extend_from_slice(value));
            }
        }
        keys
    }

    fn store_path(&mut self, pieces: &[&[u8]]) -> StoredPath {
        let start = self.bytes.len();
        pieces.iter().for_each(|piece| self.bytes.extend_from_slice(piece));
        StoredPath { start: start as u32, length: (self.bytes.len() - start) as u8 }
    }

    fn push_string(&mut self, path: StoredPath, text: &str) {
        let mut is_timestamp = false;
        self.push(path, |output| is_timestamp = value::write_indexed_string(text, output));
        if is_timestamp {
            self.push(path, |output| value::write_timestamp_text(text.as_bytes(), output));
        }
    }

    fn push(&mut self, path: StoredPath, write_value: impl FnOnce(&mut Vec<u8>)) {
        let value_start = self.bytes.len();
        write_value(&mut self.bytes);
        self.entries.push(Entry {
            path_start: path.start,
            path_length: path.length,
            value_start: value_start as u32,
            value_length: (self.bytes.len() - value_start) as u8,
        });
    }
}

#[derive(Clone, Copy)]
struct StoredPath {
    start: u32,
    length: u8,
}

struct Extractor {
    keys: RowKeys,
    /// The dotted path of the value being visited.
    path: Vec<u8>,
    element_count: usize,
}

/// Appends an object key to the current path, and yields whether the key contains a dot.
struct NameSeed<'a>(&'a mut Vec<u8>);

impl<'de> DeserializeSeed<'de> for NameSeed<'_> {
    type Value = bool;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<bool, D::Error> {
        deserializer.deserialize_bytes(self)
    }
}

impl Visitor<'_> for NameSeed<'_> {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object key")
    }

    fn visit_bytes<E>(self, name: &[u8]) -> Result<bool, E> {
        self.0.extend_from_slice(name);
        Ok(name.contains(&b'.'))
    }
}

struct ValueSeed<'a> {
    extractor: &'a mut Extractor,
    /// `None` for the root object.
    stored_path: Option<StoredPath>,
    /// Whether another value of this row may have the same path.
    is_repeated: bool,
}

impl ValueSeed<'_> {
    fn push<E>(self, write_value: impl FnOnce(&mut Vec<u8>)) -> Result<(), E> {
        if let Some(path) = self.stored_path {
            self.extractor.keys.push(path, write_value);
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for ValueSeed<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for ValueSeed<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.push(|output| output.push(tag::NULL))
    }

    fn visit_bool<E>(self, flag: bool) -> Result<(), E> {
        self.push(|output| output.push(if flag { tag::TRUE } else { tag::FALSE }))
    }

    fn visit_i64<E>(self, integer: i64) -> Result<(), E> {
        self.push(|output| value::write_integer(integer.into(), output))
    }

    fn visit_u64<E>(self, integer: u64) -> Result<(), E> {
        self.push(|output| value::write_integer(integer.into(), output))
    }

    fn visit_f64<E>(self, float: f64) -> Result<(), E> {
        self.push(|output| value::write_float(float, output))
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        if let Some(path) = self.stored_path {
            self.extractor.keys.push_string(path, text);
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let ValueSeed { extractor, stored_path, is_repeated } = self;
        if let Some(path) = stored_path.filter(|_| !is_repeated) {
            extractor.keys.push(path, |output| output.push(tag::PRESENT_REPEATED));
        }
        while elements
            .next_element_seed(ValueSeed { extractor, stored_path, is_repeated: true })?
            .is_some()
        {
            extractor.element_count += 1;
        }
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let extractor = self.extractor;
        let is_root = self.stored_path.is_none();
        let parent_length = extractor.path.len();
        if !is_root {
            extractor.path.push(b'.');
        }
        let name_start = extractor.path.len();
        while let Some(has_dot) = members.next_key_seed(NameSeed(&mut extractor.path))? {
            extractor.keys.has_dotted_name |= is_root && has_dot;
            if extractor.path.len() > MAX_PATH_BYTES {
                members.next_value::<IgnoredAny>()?;
            } else {
                let is_repeated = self.is_repeated || has_dot;
                let presence = if is_repeated { tag::PRESENT_REPEATED } else { tag::PRESENT };
                let path = extractor.keys.store_path(&[&extractor.path, &[END]]);
                extractor.keys.push(path, |output| output.push(presence));
                let seed = ValueSeed { extractor, stored_path: Some(path), is_repeated };
                members.next_value_seed(seed)?;
            }
            extractor.path.truncate(name_start);
        }
        extractor.path.truncate(parent_length);
        Ok(())
    }
}
