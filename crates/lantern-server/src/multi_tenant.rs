//! `POST /v1/query`: authorizes a search of several tenants, which this node then coordinates.

use axum::{body::Body, http::request::Parts, response::Response};
use bytes::Bytes;
use lantern_api::{
    ApiError, DROP_GENERATION_HEADER, INCARNATION_HEADER, MULTI_TENANT_QUERY_PATH,
    MultiTenantSearch, estimate_parsed_bytes,
};

use crate::{
    ServerState,
    access::authenticate,
    arrival::TrackedBody,
    body::{attach_body, read_attributed_body},
    body_accounts::{open_body_account, open_token_account},
    reply::{JSON_CONTENT_TYPE, create_response, insert_clock_header},
    restricted_query::check_permission_filter,
    routes::parse_conditions,
    token::{Claims, Scope},
};

/// These requests are parsed before the quotas of their tenants apply.
const MAX_BODY_BYTES: usize = 1 << 20;
/// The parsed request, and its copy as the request of one tenant.
const PARSED_COPY_COUNT: usize = 2;

pub(crate) async fn search_tenants(
    state: &ServerState,
    head: &Parts,
    body: &mut TrackedBody,
    claims: &Claims,
    trace_id: u128,
) -> Result<Response, ApiError> {
    let mut conditional_headers = [INCARNATION_HEADER, DROP_GENERATION_HEADER].into_iter();
    if let Some(name) = conditional_headers.find(|name| head.headers.contains_key(*name)) {
        let message = format!("header {name} does not apply to {MULTI_TENANT_QUERY_PATH}");
        return Err(ApiError::invalid_request(message));
    }
    let clock_echoes = parse_conditions(head)?.clock_echoes;
    let open_account =
        |chunk: &[u8]| open_body_account(state, claims, MULTI_TENANT_QUERY_PATH, chunk);
    let (body, account) = read_attributed_body(body, MAX_BODY_BYTES, open_account).await?;
    // The CPU time of parsing is the token's, so that naming other tenants gains it no threads.
    let token_account = open_token_account(state, claims, MULTI_TENANT_QUERY_PATH);
    // The token can expire or be revoked while the body arrives.
    let claims = authenticate(state, head)?;
    let parser_account = account.clone();
    let parse = move |body: Bytes| {
        let byte_count = PARSED_COPY_COUNT * estimate_parsed_bytes(&body);
        let reservation = parser_account.reserve_bytes(byte_count)?;
        Ok((authorize_search(&claims, &body)?, reservation))
    };
    let (search, _reservation) = state.node.process_query_text(&token_account, body, parse).await?;
    let execution_account = state.node.reserve_request(
        &search.request.tenants[0].name,
        &lantern_api::TenantOperation::Query,
        0,
    )?;
    let search = state.node.search_tenants(search, clock_echoes, trace_id);
    let (body, clock_samples) = execution_account.attach_to(search).await?;
    let mut response = create_response(JSON_CONTENT_TYPE, Body::empty());
    insert_clock_header(response.headers_mut(), &clock_samples);
    Ok(attach_body(response, body, account))
}

/// Parses `body`, and confines it to what `claims` allow.
fn authorize_search(claims: &Claims, body: &[u8]) -> Result<MultiTenantSearch, ApiError> {
    let scope = match claims.scopes.contains(&Scope::Query) && !claims.scopes.contains(&Scope::Read)
    {
        true => Scope::Query,
        false => Scope::Read,
    };
    let search = MultiTenantSearch::parse(body, claims.encode_filter().as_deref())?;
    for tenant in &search.request.tenants {
        let name_tenant = |error: ApiError| error.with_detail("tenant", tenant.name.as_str());
        claims.authorize(scope, Some(&tenant.name)).map_err(name_tenant)?;
        if scope == Scope::Query {
            check_permission_filter(tenant.filter.as_ref()).map_err(name_tenant)?;
        }
    }
    Ok(search)
}
