//! The text fields of a row in memory.

use std::sync::OnceLock;

use lantern_index::codec::DecodeError;
use lantern_index::prefetch::prefetch_prefix;
use lantern_index::text::AnalyzedText;
use serde_json::value::RawValue;
use smallvec::SmallVec;

use crate::row::split_fields;
use crate::{FieldId, Row, RunError, TenantSchema};

type AnalyzedFields = SmallVec<[(FieldId, AnalyzedText); 1]>;

/// The analyzed text fields of a row, computed on first use.
///
/// The schema of the first use serves all later ones: a field cannot be declared while a live row
/// has it, and dropping a field replaces the rows in memory that have it.
#[derive(Debug, Default)]
pub struct RowCache(OnceLock<Result<AnalyzedFields, DecodeError>>);

impl Row {
    /// Returns the terms of a text field, or `None` unless its value is a string.
    #[inline]
    pub fn get_analyzed_text(
        &self,
        schema: &TenantSchema,
        field_id: FieldId,
    ) -> Result<Option<&AnalyzedText>, RunError> {
        let fields = self.text_cache.0.get_or_init(|| self.analyze_fields(schema)).as_ref();
        let fields = fields.map_err(|cause| RunError::from_memory_corruption(*cause))?;
        Ok(fields.iter().find(|(id, _)| *id == field_id).map(|(_, text)| text))
    }

    pub(super) fn prefetch_unanalyzed_fields(&self) {
        if self.text_cache.0.get().is_none() {
            prefetch_prefix(&self.fields);
        }
    }

    fn analyze_fields(&self, schema: &TenantSchema) -> Result<AnalyzedFields, DecodeError> {
        let mut fields = AnalyzedFields::new();
        for (name, value) in split_fields(&self.fields)? {
            if let Some(field) = schema.text.get(name.as_str()) {
                visit_string(value, |text| {
                    fields.push((field.id, field.get_analyzer().analyze(text)));
                });
            }
        }
        Ok(fields)
    }

    /// Returns the value of the top-level field `name`, or `None` unless it is a string.
    pub fn find_string(&self, name: &str) -> Option<String> {
        serde_json::from_str(split_fields(&self.fields).ok()?.get(name)?.get()).ok()
    }
}

/// Calls `visit` if `value` is a string, without copying one that has no escapes.
fn visit_string(value: &RawValue, visit: impl FnOnce(&str)) {
    let json = value.get();
    match json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(text) if !text.contains('\\') => visit(text),
        _ => serde_json::from_str::<String>(json).as_deref().map(visit).unwrap_or_default(),
    }
}
