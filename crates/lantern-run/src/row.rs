//! One row with its vectors.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use lantern_api::{
    MAX_FIELDS_DEPTH, Position, quote_excessive_nesting, visit_stored_members, write_json_object,
};
use lantern_index::codec::DecodeError;
use smallvec::SmallVec;

use crate::{FieldId, RunError, TenantSchema, attribute, text, vector};

/// The vectors of a row as little-endian `f32` values, in any order and at any alignment.
pub type RowVectors = SmallVec<[(FieldId, Bytes); 1]>;

/// A row. `fields` and `vectors` are usually slices of a log record or of a run block.
///
/// What the indexes derive from a row is computed on first use and kept in the caches, so that
/// neither a commit nor a replay pays for it.
#[derive(Debug)]
pub struct Row {
    pub id: CompactString,
    /// The position of the row's last write.
    pub version: Position,
    /// A compact JSON object with sorted keys, without the vector fields.
    pub fields: Bytes,
    pub vectors: RowVectors,
    pub attribute_cache: attribute::RowCache,
    pub text_cache: text::RowCache,
    pub vector_cache: vector::RowCache,
}

impl Row {
    pub fn new(
        id: impl Into<CompactString>,
        version: Position,
        fields: Bytes,
        vectors: RowVectors,
    ) -> Self {
        Self {
            id: id.into(),
            version,
            fields: limit_fields_depth(fields),
            vectors,
            attribute_cache: Default::default(),
            text_cache: Default::default(),
            vector_cache: Default::default(),
        }
    }

    pub fn get_vector(&self, field_id: FieldId) -> Option<&Bytes> {
        self.vectors.iter().find(|(id, _)| *id == field_id).map(|(_, vector)| vector)
    }

    /// Returns false only if `fields` has none of the top-level `names`.
    pub fn has_any_field(&self, names: &[&str]) -> bool {
        !matches!(remove_fields(&self.fields, names), Ok(None))
    }

    /// Returns this row without the JSON of `names` and without vectors that `schema` does not
    /// declare. The values of `converted_names`, a subset of `names`, become vectors.
    pub fn remove_fields(
        self: &Arc<Self>,
        names: &[&str],
        converted_names: &[&str],
        schema: &TenantSchema,
    ) -> Result<Arc<Self>, RunError> {
        let fields =
            remove_fields(&self.fields, names).map_err(RunError::from_memory_corruption)?;
        let mut vectors = self.vectors.clone();
        vectors.retain(|(id, _)| schema.vectors.values().any(|field| field.id == *id));
        if fields.is_none() && vectors.len() == self.vectors.len() {
            return Ok(self.clone());
        }
        for name in converted_names {
            if let Some(field) = schema.vectors.get(*name) {
                vectors.extend(self.derive_vector(name, field).map(|vector| (field.id, vector)));
            }
        }
        let fields = fields.unwrap_or_else(|| self.fields.clone());
        Ok(Arc::new(Self::new(self.id.clone(), self.version, fields, vectors)))
    }

    /// Returns the size of the id, the fields and the vectors.
    pub fn get_byte_count(&self) -> usize {
        let vector_bytes: usize = self.vectors.iter().map(|(_, vector)| vector.len()).sum();
        self.id.len() + self.fields.len() + vector_bytes
    }
}

impl PartialEq for Row {
    fn eq(&self, other: &Self) -> bool {
        (&self.id, self.version, &self.fields) == (&other.id, other.version, &other.fields)
            && self.vectors.len() == other.vectors.len()
            && self.vectors.iter().all(|(id, vector)| other.get_vector(*id) == Some(vector))
    }
}

pub(crate) const INVALID_JSON: DecodeError = DecodeError("row fields are not a JSON object");

/// Splits the JSON object `fields` into its top-level names and unparsed values.
pub fn split_fields(fields: &[u8]) -> Result<BTreeMap<CompactString, &str>, DecodeError> {
    let mut members = Vec::with_capacity(16);
    visit_stored_members(fields, |name, _, value| members.push((name.into(), value)))
        .ok_or(INVALID_JSON)?;
    Ok(BTreeMap::from_iter(members))
}

/// The inverse of [`split_fields`].
pub(crate) fn join_fields(members: BTreeMap<CompactString, &str>) -> Bytes {
    let mut json = Vec::new();
    write_json_object(&mut json, members);
    json.into_boxed_slice().into()
}

/// Returns the stored `fields` of a row or an edge at a depth that every parser accepts.
pub fn limit_fields_depth(fields: Bytes) -> Bytes {
    quote_excessive_nesting(&fields, MAX_FIELDS_DEPTH).map_or(fields, Bytes::from)
}

/// Returns the JSON object `fields` without the top-level keys in `names`, or `None` if it has
/// none of them. The other values keep their exact bytes.
pub(crate) fn remove_fields(fields: &[u8], names: &[&str]) -> Result<Option<Bytes>, DecodeError> {
    if names.is_empty() {
        return Ok(None);
    }
    let mut object = split_fields(fields)?;
    let key_count = object.len();
    for name in names {
        object.remove(*name);
    }
    if object.len() == key_count {
        return Ok(None);
    }
    Ok(Some(join_fields(object)))
}
