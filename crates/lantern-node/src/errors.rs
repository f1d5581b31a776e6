//! The API errors that several parts of the node create.

use lantern_api::{ApiError, Epoch, ErrorCode, TenantName};
use lantern_log::LogError;

/// The reason for refusing a write whose deadline has passed.
pub(crate) const EXPIRED_WRITE_REASON: &str =
    "the request may have waited longer than its timeout, in a node or in the network";

pub(crate) fn convert_log_error(error: LogError) -> ApiError {
    match error {
        LogError::Corruption { .. } => ApiError::new(ErrorCode::Corruption, error.to_string()),
        LogError::NewerFormat { .. } => ApiError::new(ErrorCode::NewerFormat, error.to_string()),
        error => create_retryable_error(error),
    }
}

pub(crate) fn create_retryable_error(error: impl std::error::Error) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, error.to_string())
}

pub(crate) fn create_incarnation_error(tenant: &TenantName, expected: Epoch) -> ApiError {
    let message = format!(
        "the request is for incarnation {expected} of tenant {tenant}, which does not exist: the \
         tenant has been deleted since the lookup"
    );
    ApiError::new(ErrorCode::TenantNotFound, message)
}

pub(crate) fn create_unavailable_error(tenant: &TenantName, reason: &str) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, format!("tenant {tenant} is unavailable: {reason}"))
}
