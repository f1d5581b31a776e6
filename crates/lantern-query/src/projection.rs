//! Turns stored rows into result rows with the fields of `select`.
//!
//! Whole fields are copied as text. Only a `select` with vectors or dotted paths parses them.

use std::collections::BTreeSet;
use std::ops::{Bound, Deref};

use lantern_api::{
    ApiError, ErrorCode, Fields, JsonText, ResultRow, VectorEncoding, Verbatim,
    encode_vector_bytes, estimate_parsed_bytes, parse_json, visit_stored_members,
};
use lantern_run::{DecodeError, Row, TenantSchema, VectorField, split_fields};
use lantern_scheduler::{MemoryAccount, Reservation};
use lantern_threshold::{Threshold, record_steps};
use serde_json::Value;

use crate::page::ItemSize;

/// The longest JSON spelling of an f32 that was widened to f64, and its comma.
const MAX_ELEMENT_JSON_BYTES: usize = 24;
/// Shorter JSON is parsed without a reservation, whose estimate would read it once more.
const MIN_RESERVED_JSON_BYTES: Threshold = Threshold::new(2048, 1..=64);

pub(crate) struct Projection<'a> {
    /// The selected names and dotted paths, or `None` for all stored fields.
    paths: Option<BTreeSet<&'a str>>,
    /// The names of the selected vector fields, which come first in `vector_fields`.
    vector_names: Vec<&'a str>,
    pub vector_fields: Vec<VectorField>,
    vector_encoding: VectorEncoding,
    /// Whether `select` has no vector and no dotted path, and is not empty.
    selects_whole_fields: bool,
}

impl<'a> Projection<'a> {
    pub fn new(
        schema: &'a TenantSchema,
        select: &'a Option<Vec<String>>,
        vector_encoding: VectorEncoding,
    ) -> Self {
        let names: Option<BTreeSet<&str>> =
            select.as_ref().map(|names| names.iter().map(String::as_str).collect());
        let is_selected = |name| names.as_ref().is_some_and(|names| names.contains(name));
        let selects_all = is_selected("*");
        let (vector_names, vector_fields): (Vec<_>, _) = (schema.vectors.iter())
            .filter(|(name, _)| selects_all || is_selected(name))
            .map(|(name, field)| (name.as_str(), *field))
            .unzip();
        let paths = names.filter(|_| !selects_all);
        let has_only_names = |paths: &BTreeSet<&str>| {
            !paths.is_empty() && !paths.iter().any(|path| path.contains('.'))
        };
        let selects_whole_fields =
            vector_names.is_empty() && paths.as_ref().is_none_or(has_only_names);
        Self { paths, vector_names, vector_fields, vector_encoding, selects_whole_fields }
    }

    /// Has `field` read with each row, without returning it unless it is selected.
    pub fn add_unselected_vector(&mut self, field: Option<VectorField>) {
        let field = field.filter(|field| !self.vector_fields.contains(field));
        self.vector_fields.extend(field);
    }

    /// `row` must have been read with `self.vector_fields`. The reservation covers the parsed fields
    /// until a page admits them.
    pub fn project_row(&self, row: &Row) -> Result<(ResultRow, ItemSize, Reservation), ApiError> {
        let (id, version) = (row.id.to_string(), row.version);
        if let Some((json, size)) = self.copy_stored_fields(row) {
            let unparsed_fields = Some(json);
            let result_row = ResultRow { id, version, unparsed_fields, ..ResultRow::default() };
            return Ok((result_row, size, Reservation::default()));
        }
        let selects_nothing = self.paths.as_ref().is_some_and(BTreeSet::is_empty);
        let reservation = reserve_parsed_json(if selects_nothing { &[] } else { &row.fields })?;
        let mut size = ItemSize::for_text(&row.id);
        let mut fields = match &self.paths {
            None => {
                size.add_json(&row.fields);
                parse_stored_json(&row.fields)?
            }
            Some(paths) => select_stored_fields(row, paths, &mut size)?,
        };
        for (name, field) in self.vector_names.iter().zip(&self.vector_fields) {
            let Some(vector) = row.get_vector(field.id) else { continue };
            let (json_bytes, memory_bytes) = match self.vector_encoding {
                VectorEncoding::Array => (MAX_ELEMENT_JSON_BYTES, size_of::<Value>()),
                VectorEncoding::Base64 => (6, 6),
            };
            size.json_bytes += name.len() + vector.len() / 4 * json_bytes;
            size.memory_bytes += name.len() + vector.len() / 4 * memory_bytes;
            fields.insert((*name).to_owned(), encode_vector_bytes(vector, self.vector_encoding));
        }
        Ok((ResultRow { id, version, fields, ..ResultRow::default() }, size, reservation))
    }

    /// Returns the text of the selected fields, or `None` if they have to be parsed.
    fn copy_stored_fields(&self, row: &Row) -> Option<(JsonText, ItemSize)> {
        if !self.selects_whole_fields {
            return None;
        }
        let mut size = ItemSize::for_text(&row.id);
        let Some(paths) = &self.paths else {
            size.add_json(&row.fields);
            return Some((JsonText::new(String::from_utf8(row.fields.to_vec()).ok()?)?, size));
        };
        let mut pieces = Vec::with_capacity(4 * paths.len().min(row.fields.len() / 4) + 1);
        visit_stored_members(&row.fields, |name, quoted_name, value| {
            if paths.contains(&*name) {
                size.add_text(&name);
                size.add_json(value.as_bytes());
                pieces.extend([if pieces.is_empty() { "{" } else { "," }, quoted_name, ":", value]);
            }
        })?;
        pieces.push(if pieces.is_empty() { "{}" } else { "}" });
        Some((JsonText::new(pieces.concat())?, size))
    }
}

pub(crate) fn parse_stored_json<'a, T>(json: &'a [u8]) -> Result<T, ApiError>
where
    Verbatim<T>: serde::Deserialize<'a>,
{
    parse_json(json).map_err(|error| {
        ApiError::new(ErrorCode::Corruption, format!("stored fields are not valid JSON: {error}"))
    })
}

fn report_corrupt_row(row: &Row, cause: DecodeError) -> ApiError {
    ApiError::new(ErrorCode::Corruption, format!("row {:?}: {cause}", row.id))
}

/// Reserves the memory of the parsed form of `json`, which can be a hundred times its size, and
/// records the steps of parsing it.
pub(crate) fn reserve_parsed_json(json: &[u8]) -> Result<Reservation, ApiError> {
    record_steps(json.len() / 4);
    match MIN_RESERVED_JSON_BYTES.is_reached_by(json.len()) {
        true => MemoryAccount::get_current().reserve_bytes(estimate_parsed_bytes(json)),
        false => Ok(Reservation::default()),
    }
}

/// Fields of a row, with the reservation of their memory.
pub(crate) struct ParsedFields {
    pub fields: Fields,
    _reservation: Reservation,
}

impl Deref for ParsedFields {
    type Target = Fields;

    fn deref(&self) -> &Fields {
        &self.fields
    }
}

/// Returns the fields of `row` that filters, orders and groups can name.
pub(crate) fn parse_attributes(row: &Row) -> Result<ParsedFields, ApiError> {
    let _reservation = reserve_parsed_json(&row.fields)?;
    let fields = row.parse_attributes().map_err(|cause| report_corrupt_row(row, cause))?;
    Ok(ParsedFields { fields, _reservation })
}

/// Parses only the fields of `row` that hold the values at `path`.
pub(crate) fn parse_path_fields(row: &Row, path: &str) -> Result<ParsedFields, ApiError> {
    let _reservation = reserve_parsed_json(&row.fields)?;
    let fields = row.parse_path_fields(path).map_err(|cause| report_corrupt_row(row, cause))?;
    Ok(ParsedFields { fields, _reservation })
}

/// Parses only the fields of `row` that `paths` select.
fn select_stored_fields(
    row: &Row,
    paths: &BTreeSet<&str>,
    size: &mut ItemSize,
) -> Result<Fields, ApiError> {
    let mut fields = Fields::new();
    if paths.is_empty() {
        return Ok(fields);
    }
    for (name, raw_value) in
        split_fields(&row.fields).map_err(|cause| report_corrupt_row(row, cause))?
    {
        if paths.contains(name.as_str()) || has_path_below(paths, &name) {
            let value_json = raw_value.as_bytes();
            size.add_text(&name);
            size.add_json(value_json);
            let value = select_value(parse_stored_json(value_json)?, &name, paths);
            fields.extend(value.map(|value| (name.into(), value)));
        }
    }
    Ok(fields)
}

fn has_path_below(paths: &BTreeSet<&str>, path: &str) -> bool {
    let prefix = format!("{path}.");
    let mut following = paths.range::<str, _>((Bound::Included(prefix.as_str()), Bound::Unbounded));
    following.next().is_some_and(|other| other.starts_with(&prefix))
}

/// Returns what `paths` select of the `value` at `path`, or `None` if that is nothing.
fn select_value(value: Value, path: &str, paths: &BTreeSet<&str>) -> Option<Value> {
    match paths.contains(path) {
        true => Some(value),
        false if has_path_below(paths, path) => select_members(value, path, paths),
        false => None,
    }
}

/// Like [`select_value`], for a `path` that only leads to selected ones.
fn select_members(value: Value, path: &str, paths: &BTreeSet<&str>) -> Option<Value> {
    match value {
        Value::Array(elements) => {
            let select = |element| select_members(element, path, paths);
            let elements: Vec<_> = elements.into_iter().filter_map(select).collect();
            (!elements.is_empty()).then(|| elements.into())
        }
        Value::Object(members) => {
            let select = |(name, member)| {
                let selected = select_value(member, &format!("{path}.{name}"), paths)?;
                Some((name, selected))
            };
            let members: Fields = members.into_iter().filter_map(select).collect();
            (!members.is_empty()).then(|| members.into())
        }
        _ => None,
    }
}
