//! The text fields of a row in memory.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use compact_str::CompactString;
use lantern_api::visit_text_values;
use lantern_index::codec::DecodeError;
use lantern_index::prefetch::prefetch_prefix;
use lantern_index::text::AnalyzedText;
use smallvec::SmallVec;

use crate::row::split_fields;
use crate::{FieldId, Row, RunError, TenantSchema, TextField};

/// The analyzed text fields of a row, computed on first use.
///
/// The schema of the first use serves its whole generation, in which a field is declared only if
/// no live row has it.
#[derive(Debug, Default)]
pub struct RowCache(OnceLock<Result<AnalyzedFields, DecodeError>>);

#[derive(Debug)]
struct AnalyzedFields {
    texts: SmallVec<[(FieldId, AnalyzedText); 1]>,
    drop_generation: u64,
    other_fields: OnceLock<Box<OtherField>>,
}

/// A linked list of the fields that schemas of other generations have asked for.
#[derive(Debug)]
struct OtherField {
    id: FieldId,
    text: Option<AnalyzedText>,
    next: OnceLock<Box<OtherField>>,
}

impl Row {
    /// Returns the terms of a text field, or `None` if it has no string or an invalid value.
    #[inline]
    pub fn get_analyzed_text(
        &self,
        schema: &TenantSchema,
        field_id: FieldId,
    ) -> Result<Option<&AnalyzedText>, RunError> {
        let fields = self.text_cache.0.get_or_init(|| self.analyze_fields(schema)).as_ref();
        let fields = fields.map_err(|cause| RunError::from_memory_corruption(*cause))?;
        Ok(match fields.texts.iter().find(|(id, _)| *id == field_id) {
            Some((_, text)) => Some(text),
            None if fields.drop_generation == schema.get_drop_generation() => None,
            None => self.get_other_text(&fields.other_fields, schema, field_id),
        })
    }

    #[cold]
    fn get_other_text<'a>(
        &self,
        mut list: &'a OnceLock<Box<OtherField>>,
        schema: &TenantSchema,
        id: FieldId,
    ) -> Option<&'a AnalyzedText> {
        let (path, field) = schema.iterate_text_fields().find(|(_, field)| field.id == id)?;
        loop {
            let entry = list.get_or_init(|| {
                // `analyze_fields` has parsed the same JSON.
                let text = self.analyze_field(path, field).ok().flatten();
                Box::new(OtherField { id, text, next: OnceLock::new() })
            });
            if entry.id == id {
                return entry.text.as_ref();
            }
            list = &entry.next;
        }
    }

    pub(super) fn prefetch_unanalyzed_fields(&self) {
        if self.text_cache.0.get().is_none() {
            prefetch_prefix(&self.fields);
        }
    }

    fn analyze_fields(&self, schema: &TenantSchema) -> Result<AnalyzedFields, DecodeError> {
        let (members, mut texts) = (split_fields(&self.fields)?, SmallVec::new());
        for (path, field) in schema.iterate_text_fields() {
            let analyze = |texts: &[&str]| (field.id, field.get_analyzer().analyze_array(texts));
            texts.extend(self.map_member_texts(&members, path, field, analyze)?);
        }
        let drop_generation = schema.get_drop_generation();
        Ok(AnalyzedFields { texts, drop_generation, other_fields: OnceLock::new() })
    }

    /// Like [`Self::get_analyzed_text`], without the cache.
    pub(super) fn analyze_field(
        &self,
        path: &str,
        field: &TextField,
    ) -> Result<Option<AnalyzedText>, DecodeError> {
        self.map_texts(path, field, |texts| field.get_analyzer().analyze_array(texts))
    }

    /// Converts the strings of a text field. Returns `None` if it has none or an invalid value.
    pub fn map_texts<T>(
        &self,
        path: &str,
        field: &TextField,
        convert: impl FnOnce(&[&str]) -> T,
    ) -> Result<Option<T>, DecodeError> {
        self.map_member_texts(&split_fields(&self.fields)?, path, field, convert)
    }

    /// `members` are the row's fields. A top-level string without escapes is not copied.
    fn map_member_texts<T>(
        &self,
        members: &BTreeMap<CompactString, &str>,
        path: &str,
        field: &TextField,
        convert: impl FnOnce(&[&str]) -> T,
    ) -> Result<Option<T>, DecodeError> {
        if !path.contains('.') {
            let Some(&json) = members.get(path) else { return Ok(None) };
            match json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
                Some(text) if !text.contains('\\') => return Ok(Some(convert(&[text]))),
                None if field.allows_arrays() => {}
                _ => {
                    let text = serde_json::from_str::<String>(json).ok();
                    return Ok(text.map(|text| convert(&[&text])));
                }
            }
        }
        let (fields, mut texts) = (self.parse_path_fields(path)?, Vec::new());
        let is_valid = visit_text_values(path, &fields, &mut |text| texts.push(text)).is_ok();
        Ok((is_valid && !texts.is_empty()).then(|| convert(&texts)))
    }
}
