//! The declared vector and text fields of a tenant.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{
    ApiError, Language, Validate, append_vector_bytes, check_id, check_limit,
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

/// Rejects a value of the text field `field_name` that no search could ever find. Null is allowed.
pub fn check_text_value(field_name: &str, value: &Value) -> Result<(), ApiError> {
    if value.is_string() || value.is_null() {
        return Ok(());
    }
    let value = crate::abbreviate_text(&value.to_string());
    Err(ApiError::invalid_request(format!(
        "text field {field_name:?}: expected a string or null, found {value}"
    )))
}

impl Validate for Schema {
    fn validate(&self) -> Result<(), ApiError> {
        let field_count = self.vectors.len() + self.text.len();
        check_limit("the declared field count", field_count, MAX_DECLARED_FIELD_COUNT)?;
        for name in self.vectors.keys().chain(self.text.keys()) {
            check_id("field name", name)?;
            if name.is_empty() || name.starts_with('$') || name.contains('.') || name == "*" {
                return Err(ApiError::invalid_request(format!(
                    "field name {name:?} must not be empty or \"*\", start with '$' or contain '.'"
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
            if self.text.contains_key(name) {
                return Err(ApiError::invalid_request(format!(
                    "field {name:?} is declared in both vectors and text"
                )));
            }
        }
        Ok(())
    }
}
