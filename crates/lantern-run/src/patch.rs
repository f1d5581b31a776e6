//! A change of top-level fields that applies to many rows.
//!
//! ```text
//! patch = count:varint (name:bytes value:bytes)*     `value` is JSON, or empty to remove the field
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use compact_str::CompactString;
use lantern_api::{MAX_FIELDS_DEPTH, Position, quote_excessive_nesting};
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use serde::de::IgnoredAny;

use crate::Row;
use crate::row::{join_fields, split_fields};

/// The new value of each field as JSON, or `None` to remove it.
#[derive(Clone, Debug, PartialEq)]
pub struct RowPatch(pub BTreeMap<CompactString, Option<Box<str>>>);

/// The same change to each of several existing rows.
#[derive(Debug)]
pub struct BulkPatch {
    /// In ascending order.
    pub ids: Vec<CompactString>,
    /// The new version of the rows.
    pub version: Position,
    /// Must meet the conditions of an [`crate::OverlayEntry`].
    pub patch: Arc<RowPatch>,
}

impl RowPatch {
    /// Returns an upper bound on the bytes that the patch adds to a row.
    pub fn get_byte_count(&self) -> usize {
        let sizes = self.0.iter().map(|(name, value)| {
            let escape_count =
                name.bytes().filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\')).count();
            name.len()
                + 5 * escape_count
                + r#""":,"#.len()
                + value.as_ref().map_or(0, |value| value.len())
        });
        sizes.sum()
    }

    /// Unsets the dropped fields `names`, so that the stored values which it replaced stay uncounted.
    pub fn remove_fields(&mut self, names: &[&str]) {
        let entries = self.0.iter_mut().filter(|(name, _)| names.contains(&name.as_str()));
        entries.for_each(|(_, value)| *value = None);
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.0.len() as u64);
        for (name, value) in &self.0 {
            write_bytes(output, name.as_bytes());
            write_bytes(output, value.as_deref().unwrap_or_default().as_bytes());
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut values = BTreeMap::new();
        for _ in 0..reader.read_count()? {
            let (name, json) = (reader.read_str()?, reader.read_bytes()?);
            let value = (!json.is_empty())
                .then(|| decode_value(json).ok_or(DecodeError("patch value is not JSON")));
            values.insert(name.into(), value.transpose()?);
        }
        Ok(Self(values))
    }
}

fn decode_value(json: &[u8]) -> Option<Box<str>> {
    serde_json::from_slice::<IgnoredAny>(json).ok()?;
    let quoted = quote_excessive_nesting(json, MAX_FIELDS_DEPTH - 1);
    str::from_utf8(quoted.as_deref().unwrap_or(json)).ok().map(Box::from)
}

impl Row {
    /// Returns this row after `patches`, at `version`. The other values keep their exact bytes.
    pub fn apply_patches<'a>(
        &'a self,
        patches: impl IntoIterator<Item = &'a RowPatch>,
        version: Position,
    ) -> Result<Self, DecodeError> {
        let mut fields = split_fields(&self.fields)?;
        for (name, value) in patches.into_iter().flat_map(|patch| &patch.0) {
            match value {
                Some(value) => fields.insert(name.clone(), value),
                None => fields.remove(name),
            };
        }
        Ok(Self::new(self.id.clone(), version, join_fields(fields), self.vectors.clone()))
    }
}
