//! `POST /v1/query`: authorizes a search of several tenants, which this node then coordinates.

use axum::{body::Body, http::request::Parts, response::Response};
use lantern_api::{
    ApiError, DROP_GENERATION_HEADER, INCARNATION_HEADER, MULTI_TENANT_QUERY_PATH,
    MultiTenantRequest, estimate_parsed_bytes, parse_request,
};

use crate::{
    ServerState,
    access::{authenticate, open_token_account},
    body::{attach_body, read_body},
    reply::{JSON_CONTENT_TYPE, create_response},
    restricted_query::restrict_filter,
    token::{Claims, Scope},
};

/// These requests are parsed on an I/O thread.
const MAX_BODY_BYTES: usize = 1 << 20;
/// The parsed request, its copy as the request of one tenant, and the copy that is being encoded.
const PARSED_COPY_COUNT: usize = 3;

pub(crate) async fn search_tenants(
    state: &ServerState,
    head: &Parts,
    body: &mut Body,
    claims: &Claims,
    trace_id: u128,
) -> Result<Response, ApiError> {
    let mut conditional_headers = [INCARNATION_HEADER, DROP_GENERATION_HEADER].into_iter();
    if let Some(name) = conditional_headers.find(|name| head.headers.contains_key(*name)) {
        let message = format!("header {name} does not apply to {MULTI_TENANT_QUERY_PATH}");
        return Err(ApiError::invalid_request(message));
    }
    let account = open_token_account(state, claims, MULTI_TENANT_QUERY_PATH);
    let body = read_body(body, MAX_BODY_BYTES, &account).await?;
    let _reservation = account.reserve_bytes(PARSED_COPY_COUNT * estimate_parsed_bytes(&body))?;
    let mut request: MultiTenantRequest = parse_request(&body)?;
    // The token can expire or be revoked while the body arrives.
    let claims = authenticate(state, head)?;
    let scope = match claims.scopes.contains(&Scope::Query) && !claims.scopes.contains(&Scope::Read)
    {
        true => Scope::Query,
        false => Scope::Read,
    };
    for tenant in &mut request.tenants {
        claims.authorize(scope, Some(&tenant.name))?;
        if scope == Scope::Query {
            restrict_filter(&claims, &mut tenant.filter)?;
        }
    }
    let execution_account = state.node.reserve_request(&request.tenants[0].name, 0)?;
    let body = execution_account.attach_to(state.node.search_tenants(request, trace_id)).await?;
    Ok(attach_body(create_response(JSON_CONTENT_TYPE, Body::empty()), body, account))
}
