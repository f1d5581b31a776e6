//! The `diversify` and `snippets` of a search.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{MAX_DECLARED_FIELD_COUNT, MAX_DIVERSIFIED_ROW_COUNT, MAX_SNIPPET_LENGTH};
use crate::query_validation::check_count;
use crate::{ApiError, DEFAULT_CANDIDATE_COUNT, SearchQuery, Validate};

/// The default `length` of a snippet.
pub const DEFAULT_SNIPPET_LENGTH: usize = 160;
/// The default `lambda` of `diversify`.
pub const DEFAULT_DIVERSIFY_LAMBDA: f64 = 0.5;

/// Reorders the best rows of a search by maximal marginal relevance.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Diversify {
    /// The vector field in which rows are compared with each other.
    pub field: String,
    /// From 0, for the most diversity, to 1, which changes nothing; the default is 0.5.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::serialize_finite")]
    pub lambda: Option<f64>,
    /// The rows to reorder. The default is the largest `candidates` of a side, or 100.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub candidates: Option<usize>,
}

impl Diversify {
    /// Returns `candidates`, or its default in `search`.
    pub fn get_candidate_count(&self, search: &SearchQuery) -> usize {
        let vector_count = search.vector.as_ref().and_then(|vector| vector.candidates);
        let text_count = search.text.as_ref().and_then(|text| text.candidates);
        self.candidates.or(vector_count.max(text_count)).unwrap_or(DEFAULT_CANDIDATE_COUNT)
    }

    pub(crate) fn check_limits(&self, search: &SearchQuery) -> Result<(), ApiError> {
        if let Some(lambda) = self.lambda.filter(|lambda| !(0.0..=1.0).contains(lambda)) {
            let message = format!("diversify.lambda is {lambda}; it must be 0 to 1");
            return Err(ApiError::invalid_request(message));
        }
        let count = self.get_candidate_count(search);
        check_count("diversify.candidates", count, MAX_DIVERSIFIED_ROW_COUNT)
    }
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

impl Validate for SnippetOptions {
    fn validate(&self) -> Result<(), ApiError> {
        check_count("the count of snippets.fields", self.fields.len(), MAX_DECLARED_FIELD_COUNT)?;
        check_count("snippets.length", self.length.unwrap_or(1), MAX_SNIPPET_LENGTH)
    }
}
