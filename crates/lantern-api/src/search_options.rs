//! The `boost` and `snippets` of a search.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::limits::{MAX_DECLARED_FIELD_COUNT, MAX_SNIPPET_LENGTH};
use crate::query_validation::{check_count, check_path_length};
use crate::{ApiError, Validate, abbreviate_text};

/// The default `length` of a snippet.
pub const DEFAULT_SNIPPET_LENGTH: usize = 160;

/// Multiplies each score by 2^(-distance / half_life), where the distance is from `origin` to the row's value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Boost {
    /// The path of a number or a timestamp.
    pub field: String,
    /// A number or a timestamp.
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub origin: Value,
    /// In the unit of the field, which for timestamps is seconds.
    pub half_life: f64,
}

/// Requests the best passage of each of `fields`, which are text fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnippetOptions {
    pub fields: Vec<String>,
    /// The most code points of a snippet; the default is 160.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub length: Option<usize>,
}

/// A passage of a text field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Snippet {
    pub text: String,
    /// The matches as `[start, end]`, in code points of `text`.
    pub highlights: Vec<[usize; 2]>,
}

impl Validate for Boost {
    fn validate(&self) -> Result<(), ApiError> {
        check_path_length("boost.field", &self.field)?;
        let message = if self.field.starts_with('$') {
            format!("boost.field is {:?}; it cannot start with `$`", abbreviate_text(&self.field))
        } else if self.half_life <= 0.0 || !self.half_life.is_finite() {
            format!("boost.half_life is {}; it must be above 0", self.half_life)
        } else {
            return Ok(());
        };
        Err(ApiError::invalid_request(message))
    }
}

impl Validate for SnippetOptions {
    fn validate(&self) -> Result<(), ApiError> {
        check_count("the count of snippets.fields", self.fields.len(), MAX_DECLARED_FIELD_COUNT)?;
        check_count("snippets.length", self.length.unwrap_or(1), MAX_SNIPPET_LENGTH)
    }
}
