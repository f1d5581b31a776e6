//! The vector codes of a row in memory.

use std::sync::OnceLock;

use lantern_index::vector::RowCode;
use smallvec::SmallVec;

use crate::{FieldId, Row, TenantSchema};

/// The codes of a row's vectors, computed when a search first needs them. They are an eighth of
/// the size, and a scan of rows in memory is bound by memory bandwidth.
#[derive(Debug, Default)]
pub struct RowCache(OnceLock<SmallVec<[(FieldId, RowCode); 1]>>);

impl Row {
    /// Returns the code of a live row's vector, or `None` if it lacks the field.
    #[inline]
    pub fn get_vector_code(&self, schema: &TenantSchema, field_id: FieldId) -> Option<&RowCode> {
        let encode_field = |field: &crate::VectorField| {
            Some((field.id, RowCode::new(field.metric, self.get_vector(field.id)?)))
        };
        let codes = self
            .vector_cache
            .0
            .get_or_init(|| schema.vectors.values().filter_map(encode_field).collect());
        codes.iter().find(|(id, _)| *id == field_id).map(|(_, code)| code)
    }
}
