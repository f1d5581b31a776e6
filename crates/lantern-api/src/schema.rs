//! The declared vector and text fields of a tenant.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{
    ApiError, Fields, Language, Validate, append_vector_bytes, check_id, check_limit,
    convert_f16_to_f32, convert_f32_to_f16,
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
    /// Replies omit the default, `f32`.
    #[serde(rename = "type", default, skip_serializing_if = "VectorType::is_f32")]
    pub vector_type: VectorType,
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

/// The precision in which the values of a vector field are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VectorType {
    #[default]
    F32,
    /// Values are rounded to IEEE 754 half precision at the commit.
    F16,
}

impl VectorType {
    pub fn is_f32(&self) -> bool {
        *self == Self::F32
    }
}

impl VectorField {
    /// Decodes a vector that is written to this field, rounds it to the field's type, and appends it
    /// to `output` as little-endian f32 values. Rejects another dimension count, a value that
    /// overflows the type, and a vector that is zero after rounding under `cosine`.
    pub fn append_vector(
        &self,
        field_name: &str,
        value: &Value,
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError> {
        let start = output.len();
        append_vector_bytes(field_name, value, output)?;
        self.convert_vector(field_name, &mut output[start..])
    }

    /// Like [`Self::append_vector`], for a `vector` that is already decoded. It is rounded in place.
    pub fn convert_vector(&self, field_name: &str, vector: &mut [u8]) -> Result<(), ApiError> {
        self.check_vector(field_name, vector)?;
        match self.vector_type {
            VectorType::F32 => Ok(()),
            VectorType::F16 => self.round_to_f16(field_name, vector),
        }
    }

    /// Like [`Self::append_vector`], but keeps the f32 values, since a query's vector is not stored.
    pub fn append_query_vector(
        &self,
        field_name: &str,
        value: &Value,
        output: &mut Vec<u8>,
    ) -> Result<(), ApiError> {
        let start = output.len();
        append_vector_bytes(field_name, value, output)?;
        self.check_vector(field_name, &output[start..])
    }

    fn check_vector(&self, field_name: &str, vector: &[u8]) -> Result<(), ApiError> {
        let dimension_count = vector.len() / size_of::<f32>();
        if dimension_count != self.dimensions {
            return Err(ApiError::invalid_request(format!(
                "vector field {field_name:?}: the value has {dimension_count} dimensions, \
                 but the schema declares {}",
                self.dimensions
            )));
        }
        if self.has_no_distance(vector) {
            return Err(ApiError::invalid_request(format!(
                "vector field {field_name:?}: a zero vector has no cosine distance"
            )));
        }
        Ok(())
    }

    fn has_no_distance(&self, vector: &[u8]) -> bool {
        self.metric == Metric::Cosine && iterate_numbers(vector).all(|number| number == 0.0)
    }

    fn round_to_f16(&self, field_name: &str, vector: &mut [u8]) -> Result<(), ApiError> {
        let rounded = convert_f16_to_f32(&convert_f32_to_f16(vector));
        if let Some(index) = iterate_numbers(&rounded).position(f32::is_infinite) {
            let number = f32::from_le_bytes(vector.as_chunks().0[index]);
            return Err(ApiError::invalid_request(format!(
                "vector field {field_name:?}: index {index} is {number}, which overflows the \
                 declared type f16, whose largest value is 65504"
            )));
        }
        if self.has_no_distance(&rounded) {
            return Err(ApiError::invalid_request(format!(
                "vector field {field_name:?}: all values round to zero in the declared type f16, \
                 and a zero vector has no cosine distance"
            )));
        }
        vector.copy_from_slice(&rounded);
        Ok(())
    }

    /// Like [`Self::append_vector`], but returns the numbers.
    pub fn decode_vector(&self, field_name: &str, value: &Value) -> Result<Vec<f32>, ApiError> {
        let mut bytes = Vec::new();
        self.append_vector(field_name, value, &mut bytes)?;
        Ok(crate::vector::convert_bytes_to_vector(&bytes))
    }
}

fn iterate_numbers(vector: &[u8]) -> impl Iterator<Item = f32> {
    vector.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes))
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
