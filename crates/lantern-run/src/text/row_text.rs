//! The text fields of a row in memory.

use std::borrow::Cow;
use std::sync::OnceLock;

use lantern_api::{Fields, parse_json, visit_stored_members, visit_text_values};
use lantern_index::codec::DecodeError;
use lantern_index::prefetch::prefetch_prefix;
use lantern_index::text::AnalyzedText;
use smallvec::SmallVec;

use crate::row::INVALID_JSON;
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
        let (mut reader, mut texts) = (TextReader::new(self)?, SmallVec::new());
        for (path, field) in schema.iterate_text_fields() {
            let analyze = |texts: &[&str]| (field.id, field.get_analyzer().analyze_array(texts));
            texts.extend(reader.map_texts(path, field, analyze)?);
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
        TextReader::new(self)?.map_texts(path, field, convert)
    }
}

/// Reads several text fields of one row, and parses each of its top-level fields at most once.
pub struct TextReader<'a> {
    /// The top-level names in ascending order, with their unparsed values.
    members: Vec<(Cow<'a, str>, &'a str)>,
    parsed_fields: Fields,
}

impl<'a> TextReader<'a> {
    pub fn new(row: &'a Row) -> Result<Self, DecodeError> {
        let mut members = Vec::with_capacity(16);
        visit_stored_members(&row.fields, |name, _, value| members.push((name, value)))
            .ok_or(INVALID_JSON)?;
        // Stored names are sorted already, which this checks in linear time.
        members.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(Self { members, parsed_fields: Fields::new() })
    }

    /// Returns the last value of `name`.
    fn find_member(&self, name: &str) -> Option<&'a str> {
        let end = self.members.partition_point(|(other, _)| &**other <= name);
        self.members[..end].last().filter(|(other, _)| other == name).map(|(_, value)| *value)
    }

    /// Like [`Row::map_texts`]. A top-level string without escapes is not copied.
    pub fn map_texts<T>(
        &mut self,
        path: &str,
        field: &TextField,
        convert: impl FnOnce(&[&str]) -> T,
    ) -> Result<Option<T>, DecodeError> {
        if !path.contains('.') {
            let Some(json) = self.find_member(path) else { return Ok(None) };
            match json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
                Some(text) if !text.contains('\\') => return Ok(Some(convert(&[text]))),
                None if field.allows_arrays() => {}
                _ => {
                    let text = serde_json::from_str::<String>(json).ok();
                    return Ok(text.map(|text| convert(&[&text])));
                }
            }
        }
        for name in path.match_indices('.').map(|(end, _)| &path[..end]).chain([path]) {
            if let Some(json) = self.find_member(name)
                && !self.parsed_fields.contains_key(name)
            {
                let value = parse_json(json.as_bytes()).map_err(|_| INVALID_JSON)?;
                self.parsed_fields.insert(name.into(), value);
            }
        }
        let mut texts = Vec::new();
        let is_valid =
            visit_text_values(path, &self.parsed_fields, &mut |text| texts.push(text)).is_ok();
        Ok((is_valid && !texts.is_empty()).then(|| convert(&texts)))
    }
}
