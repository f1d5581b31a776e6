//! Errors of single attempts and of whole operations.

use std::{error::Error, sync::Arc};

use crate::RequestKind;

/// Why a request failed, classified by what the caller may conclude and do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ErrorKind {
    /// 412. This attempt wrote nothing, but the conflicting object may be our own earlier attempt.
    #[error("precondition failed")]
    PreconditionFailed,
    /// 409. This attempt wrote nothing, and the competing write may have failed too.
    #[error("conflict with a concurrent conditional write")]
    Conflict,
    /// 503, 429, or Azure's 500 at a request limit. A write is treated as ambiguous, since a proxy can also answer so.
    #[error("throttled")]
    Throttled,
    /// No response in time. A write may have taken effect or may do so later.
    #[error("timed out")]
    Timeout,
    /// Another 5xx status or a network error. A write may have taken effect or may do so later.
    #[error("server or connection failure")]
    Unavailable,
    /// 416. The range starts at or past the end of the object.
    #[error("range starts past the end of the object")]
    InvalidRange,
    /// A retry cannot help: wrong credentials, a missing bucket or an unsupported feature.
    #[error("request rejected")]
    Rejected,
}

impl ErrorKind {
    /// Returns whether the same request may succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Conflict | Self::Throttled | Self::Timeout | Self::Unavailable)
    }
}

/// The failure of one attempt.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{kind}{}", .cause.as_ref().map(|cause| format!(": {cause}")).unwrap_or_default())]
pub struct BackendError {
    pub kind: ErrorKind,
    /// The error of the HTTP client or the response of the store.
    pub cause: Option<Arc<dyn Error + Send + Sync>>,
}

impl BackendError {
    /// Creates an error that keeps its `cause`.
    pub fn new(kind: ErrorKind, cause: impl Into<Box<dyn Error + Send + Sync>>) -> Self {
        Self { kind, cause: Some(cause.into().into()) }
    }
}

impl From<ErrorKind> for BackendError {
    fn from(kind: ErrorKind) -> Self {
        Self { kind, cause: None }
    }
}

/// The failure of a [`Bucket`](crate::Bucket) operation. A write that fails with it may have taken
/// effect or may do so later.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{request} of bucket key {key:?} failed: {cause}")]
pub struct BucketError {
    pub request: RequestKind,
    pub key: String,
    /// The error of the last attempt.
    pub cause: BackendError,
}

impl BucketError {
    pub(crate) fn new(request: RequestKind, key: &str, cause: impl Into<BackendError>) -> Self {
        Self { request, key: key.to_owned(), cause: cause.into() }
    }

    /// Returns the classification of the last attempt.
    pub fn get_kind(&self) -> ErrorKind {
        self.cause.kind
    }

    /// Returns whether the same operation may succeed later.
    pub fn is_retryable(&self) -> bool {
        self.cause.kind.is_retryable()
    }
}
