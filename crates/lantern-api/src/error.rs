//! The error reply, shaped by what the caller can do next.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::Fields;

/// The cause of an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)] //
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    Unauthenticated,
    Forbidden,
    TenantNotFound,
    /// No route has this path.
    NotFound,
    MethodNotAllowed,
    SchemaConflict,
    RequestIdReused,
    PositionNotReached,
    SnapshotExpired,
    RequestExpired,
    PreconditionFailed,
    RequestAborted,
    LimitExceeded,
    Overloaded,
    Unavailable,
    Corruption,
    Internal,
    Timeout,
    /// Stored data is intact, but a later release of Lantern has written it.
    NewerFormat,
    /// The target of a copy exists.
    TenantExists,
}

impl ErrorCode {
    /// Returns the HTTP status of this code.
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::TenantNotFound | Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::SchemaConflict
            | Self::TenantExists
            | Self::RequestIdReused
            | Self::PositionNotReached => 409,
            Self::SnapshotExpired | Self::RequestExpired => 410,
            Self::PreconditionFailed | Self::RequestAborted => 412,
            Self::LimitExceeded => 413,
            Self::Overloaded => 429,
            Self::Corruption | Self::NewerFormat | Self::Internal => 500,
            Self::Unavailable => 503,
            Self::Timeout => 504,
        }
    }

    /// Returns whether this build cannot read some stored data, however often it tries.
    pub fn is_unreadable_data(self) -> bool {
        matches!(self, Self::Corruption | Self::NewerFormat)
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What an error says about the commit that caused it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// This attempt wrote nothing. It says nothing about earlier attempts.
    Refused,
    /// The request id has failed and can never commit.
    Aborted,
    /// The commit may or may not be saved. A retry with the same request id settles it.
    Unknown,
}

/// An error reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    pub outcome: Outcome,
    /// Whether sending the same request again can give another result.
    pub retryable: bool,
    /// Keys that are specific to `code`, such as `id` and `current_version`.
    #[serde(flatten)]
    #[schema(value_type = Object)]
    pub details: Fields,
}

/// The body of an error reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ApiError,
}

impl ApiError {
    /// Creates an error with the usual `outcome` and `retryable` of `code`: `unknown` for
    /// `timeout`, `internal` and `request_expired`, `aborted` for `precondition_failed` and
    /// `request_aborted`, and otherwise `refused`.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        use ErrorCode::*;
        let outcome = match code {
            Timeout | Internal | RequestExpired => Outcome::Unknown,
            PreconditionFailed | RequestAborted => Outcome::Aborted,
            _ => Outcome::Refused,
        };
        let retryable = matches!(code, Overloaded | Unavailable | Timeout | Internal);
        Self { code, message: message.into(), outcome, retryable, details: Fields::new() }
    }

    /// Creates an `invalid_request` error.
    pub fn invalid_request(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    /// Creates a `limit_exceeded` error.
    pub fn limit_exceeded(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::LimitExceeded, message)
    }

    /// Creates the error of a query that has used up `timeout`, which is the caller's `timeout_ms`.
    pub fn query_timeout(timeout: std::time::Duration) -> Self {
        let message = format!("the query exceeded its timeout_ms of {}", timeout.as_millis());
        Self {
            outcome: Outcome::Refused,
            retryable: false,
            ..Self::new(ErrorCode::Timeout, message)
        }
    }

    /// Replaces the outcome. An aborted request is final, so it is not retryable.
    #[must_use]
    pub fn with_outcome(mut self, outcome: Outcome) -> Self {
        self.outcome = outcome;
        self.retryable &= outcome != Outcome::Aborted;
        self
    }

    /// Adds a key to the error object.
    #[must_use]
    pub fn with_detail(mut self, key: &str, value: impl Into<Value>) -> Self {
        self.details.insert(key.to_owned(), value.into());
        self
    }

    /// Prefixes the message with the part of the request that it concerns, such as `operations[2]`.
    #[must_use]
    pub fn with_location(mut self, location: impl fmt::Display) -> Self {
        self.message = format!("{location}: {}", self.message);
        self
    }

    /// Returns the JSON body of the error reply.
    pub fn encode_response(&self) -> Vec<u8> {
        serde_json::to_vec(&ErrorResponse { error: self.clone() })
            .expect("an error has only string keys")
    }
}

impl fmt::Display for ApiError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for ApiError {}

/// Intact data whose format version is higher than this build reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewerFormat {
    pub format: &'static str,
    pub version: u32,
    pub max_version: u32,
}

impl fmt::Display for NewerFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { format, version, max_version } = self;
        write!(
            formatter,
            "{format} format {version} needs a newer Lantern; this build reads up to {max_version}"
        )
    }
}

impl std::error::Error for NewerFormat {}

impl From<NewerFormat> for ApiError {
    fn from(cause: NewerFormat) -> Self {
        Self::new(ErrorCode::NewerFormat, cause.to_string())
    }
}

/// Fails if `version` exceeds `max_version`. A checksum must have verified `version`, so that
/// damage is not taken for a newer format.
pub fn check_format_version<V: Into<u32>>(
    format: &'static str,
    version: V,
    max_version: V,
) -> Result<(), NewerFormat> {
    let (version, max_version) = (version.into(), max_version.into());
    if version <= max_version { Ok(()) } else { Err(NewerFormat { format, version, max_version }) }
}

/// Shortens user-supplied text to at most 300 characters for an error message.
pub fn abbreviate_text(text: &str) -> String {
    match text.char_indices().nth(300) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}
