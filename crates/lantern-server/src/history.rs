//! Turns the HTTP form of the requests about history into the one that a node takes.

use std::time::Duration;

use axum::{extract::Query, http::Uri};
use bytes::Bytes;
use lantern_api::{
    ApiError, ChangesRequest, CompactRequest, CopyRequest, PurgeOptions, TenantOperation, Validate,
    abbreviate_text, check_limit, parse_request,
};
use lantern_node::{NodeReply, NodeRequest};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    ServerState,
    token::{Claims, Scope},
};

/// These bodies are parsed on an I/O thread.
const MAX_BODY_BYTES: usize = 4096;
/// The time for an owner's reply after `wait_ms`, which includes a barrier.
const LONG_POLL_MARGIN: Duration = Duration::from_secs(1);

/// Moves query parameters into the body, tells a purge from a compaction, and addresses a copy to
/// its target. The caller must authorize that target.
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
        }
        _ => return Ok(()),
    }
    request.conditions.is_operator = claims.authorize(Scope::Admin, None).is_ok();
    Ok(())
}

/// Executes a request for changes. Each owner that it reaches waits `wait_ms` again, so if it
/// outlasts that time, it is replaced by one that does not wait.
#[lantern_runtime::boxed_future]
pub(crate) async fn execute_long_poll(state: &ServerState, mut request: NodeRequest) -> NodeReply {
    if let Ok(poll) = parse_body::<ChangesRequest>(&request.body)
        && poll.wait_ms > 0
    {
        let timeout = Duration::from_millis(poll.wait_ms) + LONG_POLL_MARGIN;
        if let Ok(reply) =
            tokio::time::timeout(timeout, state.node.handle_request(request.clone())).await
        {
            return reply;
        }
        request.body = encode_parameters(&ChangesRequest { wait_ms: 0, ..poll });
    }
    state.node.handle_request(request).await
}

fn parse_body<T: DeserializeOwned + Validate>(body: &[u8]) -> Result<T, ApiError> {
    check_limit("the request size in bytes", body.len(), MAX_BODY_BYTES)?;
    parse_request(body)
}

fn convert_parameters<T: DeserializeOwned + Serialize>(uri: &Uri) -> Result<Bytes, ApiError> {
    let Query(parameters) = Query::<T>::try_from_uri(uri)
        .map_err(|rejection| ApiError::invalid_request(abbreviate_text(&rejection.body_text())))?;
    Ok(encode_parameters(&parameters))
}

fn encode_parameters(parameters: &impl Serialize) -> Bytes {
    serde_json::to_vec(parameters).expect("the parameters have string keys").into()
}
