//! The two JSON encodings of a vector.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{ApiError, abbreviate_text, check_limit, limits::MAX_DIMENSION_COUNT};

/// How a reply encodes vectors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VectorEncoding {
    /// An array of numbers.
    #[default]
    Array,
    /// A base64 string of little-endian f32 values.
    Base64,
}

/// Decodes `value`, the vector in the field `field_name`, and appends it to `output` as finite,
/// little-endian f32 values. Returns the dimension count. After an error, `output` is unspecified.
pub fn append_vector_bytes(
    field_name: &str,
    value: &Value,
    output: &mut Vec<u8>,
) -> Result<usize, ApiError> {
    match value {
        Value::String(text) => append_base64_vector(field_name, text, output),
        Value::Array(elements) => {
            check_dimension_count(field_name, elements.len())?;
            output.reserve(4 * elements.len());
            for (index, element) in elements.iter().enumerate() {
                let number = (element.as_f64().map(|number| number as f32))
                    .filter(|number| number.is_finite())
                    .ok_or_else(|| {
                        reject_vector(
                            field_name,
                            format!("index {index} is {element}, not a finite f32"),
                        )
                    })?;
                output.extend_from_slice(&number.to_le_bytes());
            }
            Ok(elements.len())
        }
        other => Err(reject_vector(
            field_name,
            format!("expected an array of numbers or a base64 string, found {other}"),
        )),
    }
}

/// Like [`append_vector_bytes`], for a value that is the string `text`.
pub(crate) fn append_base64_vector(
    field_name: &str,
    text: &str,
    output: &mut Vec<u8>,
) -> Result<usize, ApiError> {
    let (start, reject) = (output.len(), |message| reject_vector(field_name, message));
    check_dimension_count(field_name, text.len() * 3 / 16)?;
    (base64_simd::STANDARD.decode_append(text, output))
        .map_err(|_| reject(format!("the value is not padded base64: {text:?}")))?;
    let (elements, remainder) = output[start..].as_chunks::<4>();
    if !remainder.is_empty() {
        let byte_count = output.len() - start;
        return Err(reject(format!("base64 holds {byte_count} bytes, not a multiple of 4")));
    }
    let numbers = || elements.iter().map(|bytes| f32::from_le_bytes(*bytes));
    // The fold has no early exit, so it is vectorized.
    if !numbers().fold(true, |is_finite, number| is_finite & number.is_finite())
        && let Some((index, number)) = numbers().enumerate().find(|(_, number)| !number.is_finite())
    {
        return Err(reject(format!("index {index} is {number}, not a finite f32")));
    }
    Ok(elements.len())
}

fn check_dimension_count(field_name: &str, count: usize) -> Result<(), ApiError> {
    check_limit("the dimension count", count, MAX_DIMENSION_COUNT)
        .map_err(|error| error.with_location(format_args!("vector field {field_name:?}")))
}

fn reject_vector(field_name: &str, message: String) -> ApiError {
    ApiError::invalid_request(abbreviate_text(&message))
        .with_location(format_args!("vector field {field_name:?}"))
}

/// Decodes `value`, the vector in the field `field_name`.
pub fn decode_vector(field_name: &str, value: &Value) -> Result<Vec<f32>, ApiError> {
    let mut bytes = Vec::new();
    append_vector_bytes(field_name, value, &mut bytes)?;
    Ok(convert_bytes_to_vector(&bytes))
}

/// Reads little-endian f32 values.
pub fn convert_bytes_to_vector(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks::<4>().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect()
}

/// Encodes little-endian f32 values. A number is written with the digits that identify its f64
/// value, so every JSON parser reads back exactly the stored f32.
pub fn encode_vector_bytes(bytes: &[u8], encoding: VectorEncoding) -> Value {
    match encoding {
        VectorEncoding::Array => convert_bytes_to_vector(bytes).into(),
        VectorEncoding::Base64 => base64_simd::STANDARD.encode_to_string(bytes).into(),
    }
}

/// Encodes `vector` for a request or a reply.
pub fn encode_vector(vector: &[f32], encoding: VectorEncoding) -> Value {
    let bytes: Vec<u8> = vector.iter().flat_map(|number| number.to_le_bytes()).collect();
    encode_vector_bytes(&bytes, encoding)
}
