//! Encodes responses as JSON.

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode};
use lantern_scheduler::{MemoryAccount, ReservedBuffer};
use lantern_tenant::TenantError;
use serde::Serialize;

pub(crate) fn encode_response(response: &impl Serialize) -> Result<Bytes, TenantError> {
    Ok(serde_json::to_vec(response).map_err(report_encoding_error)?.into())
}

/// Unlike other responses, this one grows with the data, so its memory can be refused.
pub(crate) fn encode_query_response(response: impl Serialize) -> Result<Bytes, TenantError> {
    let mut buffer = ReservedBuffer::new(&MemoryAccount::get_current(), None);
    serde_json::to_writer(&mut buffer, &response)
        .map_err(|error| convert_buffer_error(error.into()))?;
    Ok(buffer.transfer_to_account())
}

/// Returns the refusal of memory that a write to a [`ReservedBuffer`] has reported.
pub(crate) fn convert_buffer_error(error: std::io::Error) -> ApiError {
    error.downcast::<ApiError>().unwrap_or_else(report_encoding_error)
}

fn report_encoding_error(error: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Internal, format!("cannot encode the response: {error}"))
}
