//! A change of top-level fields that applies to many rows.
//!
//! ```text
//! patch = count:varint (name:bytes value:bytes)*     `value` is JSON, or empty to remove the field
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use compact_str::CompactString;
use lantern_api::Position;
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use serde_json::value::RawValue;

use crate::Row;
use crate::row::split_fields;

/// The new value of each field, or `None` to remove it.
#[derive(Clone, Debug)]
pub struct RowPatch(pub BTreeMap<CompactString, Option<Box<RawValue>>>);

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
                + value.as_ref().map_or(0, |value| value.get().len())
        });
        sizes.sum()
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.0.len() as u64);
        for (name, value) in &self.0 {
            write_bytes(output, name.as_bytes());
            write_bytes(output, value.as_ref().map_or("", |value| value.get()).as_bytes());
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut values = BTreeMap::new();
        for _ in 0..reader.read_count()? {
            let (name, json) = (reader.read_str()?, reader.read_bytes()?);
            let value = (!json.is_empty()).then(|| serde_json::from_slice(json)).transpose();
            values.insert(name.into(), value.map_err(|_| DecodeError("patch value is not JSON"))?);
        }
        Ok(Self(values))
    }
}

impl PartialEq for RowPatch {
    fn eq(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|patch| {
            patch.0.iter().map(|(name, value)| (name, value.as_deref().map(RawValue::get)))
        });
        left.eq(right)
    }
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
        let json = serde_json::to_vec(&fields).expect("all keys are strings");
        Ok(Self::new(
            self.id.clone(),
            version,
            json.into_boxed_slice().into(),
            self.vectors.clone(),
        ))
    }
}
