//! Turns the HTTP form of the requests about history into the one that a node takes.

use axum::{extract::Query, http::Uri};
use bytes::Bytes;
use lantern_api::{
    ApiError, ChangesRequest, CompactRequest, CopyRequest, PurgeOptions, TenantOperation, Validate,
    abbreviate_text, check_limit, parse_request,
};
use lantern_node::NodeRequest;
use serde::{Serialize, de::DeserializeOwned};

use crate::token::{Claims, Scope};

/// These bodies are parsed on an I/O thread.
const MAX_BODY_BYTES: usize = 4096;

/// Moves query parameters into the body, tells a purge from a compaction, and addresses a copy to
/// its target.
pub(crate) fn adapt_request(
    request: &mut NodeRequest,
    uri: &Uri,
    claims: &Claims,
) -> Result<(), ApiError> {
    match request.operation {
        TenantOperation::Delete => request.body = convert_parameters::<PurgeOptions>(uri)?,
        TenantOperation::GetChanges => request.body = convert_parameters::<ChangesRequest>(uri)?,
        TenantOperation::Compact
            if !request.body.is_empty() && parse_body::<CompactRequest>(&request.body)?.purge =>
        {
            request.operation = TenantOperation::Purge;
        }
        TenantOperation::CopyFrom { .. } => {
            request.tenant = parse_body::<CopyRequest>(&request.body)?.target;
            claims.authorize(Scope::Admin, Some(&request.tenant))?;
        }
        _ => return Ok(()),
    }
    request.conditions.is_operator = claims.authorize(Scope::Admin, None).is_ok();
    Ok(())
}

fn parse_body<T: DeserializeOwned + Validate>(body: &[u8]) -> Result<T, ApiError> {
    check_limit("the request size in bytes", body.len(), MAX_BODY_BYTES)?;
    parse_request(body)
}

fn convert_parameters<T: DeserializeOwned + Serialize>(uri: &Uri) -> Result<Bytes, ApiError> {
    let Query(parameters) = Query::<T>::try_from_uri(uri)
        .map_err(|rejection| ApiError::invalid_request(abbreviate_text(&rejection.body_text())))?;
    Ok(serde_json::to_vec(&parameters).expect("the parameters have string keys").into())
}
