//! The declared vector and text fields of a tenant.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{
    ApiError, Fields, Language, Validate, append_vector_bytes, check_id, check_limit,
    limits::{MAX_DECLARED_FIELD_COUNT, MAX_DIMENSION_COUNT},
};

/// The fields that have a vector or a full-text index. Other fields need no declaration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Schema {
    #[serde(default)]
    pub vectors: BTreeMap<String, VectorField>,
    #[serde(default)]
    pub text: BTreeMap<String, TextField>,
    /// In a `PUT`: the names whose pending declarations are removed first. Their values stay.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cancel_indexing: Vec<String>,
}

/// The declaration of a vector field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VectorField {
    #[schema(minimum = 1, maximum = 8192)]
    pub dimensions: usize,
    #[serde(default)]
    pub metric: Metric,
}

/// The declaration of a full-text field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TextField {
    #[serde(default)]
    pub language: Language,
}

/// A declaration that takes effect once the existing rows are indexed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IndexingProgress {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<TextField>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vector: Option<VectorField>,
    /// The share of the tenant's `row_count` that has been processed.
    pub indexed_row_count: u64,
    /// Up to 100 rows whose values must be changed or removed before indexing can finish.
    pub invalid_rows: Vec<InvalidRow>,
}

/// A row whose value a declaration does not allow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InvalidRow {
    pub id: String,
    pub message: String,
}

/// The distance between two vectors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    /// 1 minus the cosine similarity.
    #[default]
    Cosine,
    /// The negated dot product.
    Dot,
    /// The L2 norm of the difference.
    Euclidean,
}

impl VectorField {
    /// Decodes a stored or queried vector of this field and appends it to `output` as
    /// little-endian f32 values. Rejects another dimension count, and a zero vector under `cosine`.
    pub fn append_vector(
        &self,
        field_name: &str,
        value: &Value,
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError> {
        let start = output.len();
        let dimension_count = append_vector_bytes(field_name, value, output)?;
        if dimension_count != self.dimensions {
            return Err(ApiError::invalid_request(format!(
                "vector field {field_name:?}: the value has {dimension_count} dimensions, \
                 but the schema declares {}",
                self.dimensions
            )));
        }
        let mut elements = output[start..].as_chunks::<4>().0.iter();
        if self.metric == Metric::Cosine && elements.all(|bytes| f32::from_le_bytes(*bytes) == 0.0)
        {
            return Err(ApiError::invalid_request(format!(
                "vector field {field_name:?}: a zero vector has no cosine distance"
            )));
        }
        Ok(())
    }

    /// Like [`Self::append_vector`], but returns the numbers.
    pub fn decode_vector(&self, field_name: &str, value: &Value) -> Result<Vec<f32>, ApiError> {
        let mut bytes = Vec::new();
        self.append_vector(field_name, value, &mut bytes)?;
        Ok(crate::vector::convert_bytes_to_vector(&bytes))
    }
}

/// Calls `visit` for each string of the text field `path` in `fields`, in order. Rejects any other
/// value than a string, null or an array of those, since no search could find it.
pub fn visit_text_values<'a>(
    path: &str,
    fields: &'a Fields,
    visit: &mut impl FnMut(&'a str),
) -> Result<(), ApiError> {
    let result = match path.contains('.') {
        true => visit_members(fields, path, visit),
        false => fields.get(path).map_or(Ok(()), |value| visit_value(value, None, visit)),
    };
    result.map_err(|value| {
        let value = crate::abbreviate_text(&value.to_string());
        ApiError::invalid_request(format!(
            "text field {path:?}: expected a string, an array of strings or null, found {value}"
        ))
    })
}

/// As in a filter, a name in `path` may itself contain dots. The error is the invalid value.
fn visit_members<'a>(
    members: &'a Fields,
    path: &str,
    visit: &mut impl FnMut(&'a str),
) -> Result<(), &'a Value> {
    for (name, member) in members {
        match path.strip_prefix(name.as_str()) {
            Some("") => visit_value(member, None, visit)?,
            Some(rest) if rest.starts_with('.') => visit_value(member, Some(&rest[1..]), visit)?,
            _ => {}
        }
    }
    Ok(())
}

fn visit_value<'a>(
    value: &'a Value,
    remaining_path: Option<&str>,
    visit: &mut impl FnMut(&'a str),
) -> Result<(), &'a Value> {
    match (value, remaining_path) {
        (Value::Array(elements), _) => {
            elements.iter().try_for_each(|element| visit_value(element, remaining_path, visit))?
        }
        (Value::Object(members), Some(path)) => visit_members(members, path, visit)?,
        (Value::String(text), None) => visit(text),
        (Value::Null, _) | (_, Some(_)) => {}
        _ => return Err(value),
    }
    Ok(())
}

/// Returns whether `path` is the top-level field `name` or a dotted path below it.
pub fn is_path_in_field(path: &str, name: &str) -> bool {
    path.strip_prefix(name).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
}

impl Validate for Schema {
    fn validate(&self) -> Result<(), ApiError> {
        let field_count = self.vectors.len() + self.text.len();
        check_limit("the declared field count", field_count, MAX_DECLARED_FIELD_COUNT)?;
        check_limit(
            "the length of cancel_indexing",
            self.cancel_indexing.len(),
            MAX_DECLARED_FIELD_COUNT,
        )?;
        for name in self.vectors.keys().chain(self.text.keys()) {
            check_id("field name", name)?;
            if name.is_empty() || name.starts_with('$') || name == "*" {
                return Err(ApiError::invalid_request(format!(
                    "field name {name:?} must not be empty or \"*\", or start with '$'"
                )));
            }
        }
        for (name, field) in &self.vectors {
            let key = format!("vectors.{name}.dimensions");
            check_limit(&key, field.dimensions, MAX_DIMENSION_COUNT)?;
            if field.dimensions == 0 {
                return Err(ApiError::invalid_request(format!(
                    "{key} is 0; it must be at least 1"
                )));
            }
            if name.contains('.') {
                return Err(ApiError::invalid_request(format!(
                    "vector field name {name:?} must not contain '.'"
                )));
            }
            if self.text.keys().any(|path| is_path_in_field(path, name)) {
                return Err(ApiError::invalid_request(format!(
                    "field {name:?} is declared in both vectors and text"
                )));
            }
        }
        Ok(())
    }
}
