//! The router and its handlers.

use std::{
    panic::AssertUnwindSafe,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use axum::{
    body::HttpBody,
    extract::{Query, Request},
    http::{HeaderName, HeaderValue, Method, header, request::Parts},
    response::Response,
};
use futures::FutureExt;
use lantern_api::{
    ApiError, EVICTION_SUSPENSION_PATH, ErrorCode, RequestConditions, SettingsUpdate, TenantList,
    TenantName, TenantOperation, abbreviate_text, limits::MAX_REQUEST_BYTES,
};
use lantern_node::{NodeRequest, RequestTimer};
use serde::Deserialize;

use crate::{
    ServerState,
    access::authenticate,
    arrival::TrackedBody,
    audit_log::AuditEntry,
    body::{attach_body, discard_body, read_body},
    body_accounts::open_token_account,
    commit_batch::execute_batch,
    cors::serve_origin,
    history::{adapt_request, execute_long_poll},
    metrics,
    multi_tenant::search_tenants,
    peer::handle_peer_request,
    reply::{
        convert_error, convert_reply, create_json_response, create_response, report_handler_panic,
    },
    restricted_query::{MAX_RESTRICTED_BODY_BYTES, RestrictedQuery},
    route_table::{Route, decode_parameters, list_allowed_methods, select_route},
    token::{Claims, Scope, TenantSelection},
    traces::find_sampled_span_id,
};

pub(crate) const MAX_TENANT_PAGE_SIZE: usize = 1000;

/// Settings are parsed on an I/O thread.
const MAX_SETTINGS_BYTES: usize = 4 << 10;

/// A request whose body arrives within this time is not authenticated a second time.
const MAX_AUTHENTICATION_AGE: Duration = Duration::from_millis(10);

const TRACE_ID_HEADER: HeaderName = HeaderName::from_static("lantern-trace-id");

pub(crate) async fn dispatch_request(
    state: Arc<ServerState>,
    request: Request<TrackedBody>,
) -> Response {
    if state.cors_policy.find_allowed_origin(request.headers()).is_some() {
        let route_request = |request| route_request(&state, request).boxed();
        return Box::pin(serve_origin(request, route_request)).await;
    }
    route_request(&state, request).await
}

async fn route_request(state: &Arc<ServerState>, request: Request<TrackedBody>) -> Response {
    let (method, path) = (request.method(), request.uri().path());
    let (route, is_head) = (select_route(method, path), method == Method::HEAD);
    let mut response = match route {
        Route::Health => create_json_response(&serde_json::json!({"status": "ok"})),
        Route::Readiness => report_readiness(state),
        Route::Peer => handle_peer_request(state, request).await,
        _ => handle_request(state, route, request).await,
    };
    if is_head && let Some(length) = std::mem::take(response.body_mut()).size_hint().exact() {
        response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    }
    response
}

fn report_readiness(state: &ServerState) -> Response {
    if state.node.is_ready() && !state.is_stopping.load(Ordering::Relaxed) {
        return create_json_response(&serde_json::json!({"status": "ok"}));
    }
    let message = "the node is draining, cannot reach the bucket, or is not connected to its peers in both directions";
    convert_error(ApiError::new(ErrorCode::Unavailable, message))
}

/// Adds what every route shares: the trace id, error replies, metrics and the log line.
async fn handle_request(
    state: &Arc<ServerState>,
    route: Route,
    request: Request<TrackedBody>,
) -> Response {
    let start_time = Instant::now();
    let (mut request, mut body) = request.into_parts();
    let span =
        state.tracer.as_ref().and_then(|tracer| tracer.start_request_span(route, &mut request));
    let trace_id = span.as_ref().map_or_else(rand::random, |span| span.get_trace_id());
    let mut timer =
        route.find_operation().and_then(|operation| state.node.start_request_timer(&operation));
    let start_audit_entry =
        |request: &Parts| AuditEntry::start(state, route, request, trace_id).map(Box::new);
    let mut audit_entry = route.needs_admin_scope().then(|| start_audit_entry(&request)).flatten();
    let execution = execute_route(
        state,
        route,
        &mut request,
        &mut body,
        trace_id,
        timer.as_mut(),
        audit_entry.as_deref_mut(),
    );
    let result = AssertUnwindSafe(execution).catch_unwind().await;
    let result = result.unwrap_or_else(|_| Err(report_handler_panic()));
    let status = match &result {
        Ok(response) => response.status().as_u16(),
        Err(error) => error.code.get_http_status(),
    };
    if let Some(timer) = timer {
        timer.record_reply(status);
    }
    if audit_entry.is_none() && matches!(status, 401 | 403) {
        audit_entry = start_audit_entry(&request);
    }
    if let Some(mut audit_entry) = audit_entry {
        if let Err(error) = &result {
            audit_entry.record_error(error);
        }
        audit_entry.finish(status);
    }
    let mut response = match result {
        Ok(response) => response,
        Err(error) => {
            discard_body(&request, body).await;
            convert_error(error)
        }
    };

    let (path, status) = (request.uri.path(), response.status().as_u16());
    if let Some(span) = span {
        span.finish(&response);
    }
    state.metrics.record_request(route.get_name(), path, status, start_time.elapsed(), trace_id);
    let mut trace_id = encode_trace_id(trace_id);
    // HPACK then does not add the unique value to its table, where it would evict the other headers.
    trace_id.set_sensitive(true);
    response.headers_mut().insert(TRACE_ID_HEADER, trace_id);
    if status == 405 {
        response.headers_mut().insert(header::ALLOW, list_allowed_methods(path));
    }
    response
}

/// Returns the 32 hexadecimal digits of `trace_id`.
fn encode_trace_id(trace_id: u128) -> HeaderValue {
    let digits: [u8; 32] = std::array::from_fn(|index| {
        b"0123456789abcdef"[(trace_id >> (124 - 4 * index)) as usize & 15]
    });
    HeaderValue::from_bytes(&digits).expect("hexadecimal digits are a header value")
}

/// A request has few headers, so comparing their names is faster than parsing and hashing the expected ones.
pub(crate) fn parse_conditions(request: &Parts) -> Result<RequestConditions, ApiError> {
    RequestConditions::parse_headers(|expected_name| {
        let (_, value) = request.headers.iter().find(|(name, _)| name.as_str() == expected_name)?;
        Some(value.to_str().unwrap_or_default())
    })
}

async fn execute_route(
    state: &Arc<ServerState>,
    route: Route,
    request: &mut Parts,
    body: &mut TrackedBody,
    trace_id: u128,
    timer: Option<&mut RequestTimer<'_>>,
    audit_entry: Option<&mut AuditEntry<'_>>,
) -> Result<Response, ApiError> {
    // The console's files hold no data, and its sign-in page has to load without a token.
    if let Route::Console(file) = route {
        return Ok(file.create_response());
    }
    let claims = authenticate(state, request)?;
    let describe_request = || format!("{} {}", request.method, abbreviate_text(request.uri.path()));
    // These routes need no other scope, and their figures include hidden rows.
    if claims.has_only_query_scope() && matches!(route, Route::TenantList | Route::Metrics) {
        let message = "a token with the scope query can only send queries";
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    match route {
        Route::Tenant(route) => {
            let [tenant, parameter] = decode_parameters(route, request.uri.path())?;
            let tenant = TenantName::new(&tenant)?;
            claims.authorize(route.scope, Some(&tenant)).or_else(|error| {
                route
                    .find_alternative_scope()
                    .and_then(|scope| claims.authorize(scope, Some(&tenant)).ok())
                    .ok_or(error)
            })?;
            let operation = (route.create_operation)(&parameter)?;
            let mut conditions = parse_conditions(request)?;
            conditions.parent_span_id = find_sampled_span_id(request);
            let account = state.node.open_request_account(&tenant, &operation);
            let body_bytes = body.size_hint().lower() as usize;
            let reservation =
                state.node.admit_headers(&account, &tenant, &operation, body_bytes)?;
            let start_time = Instant::now();
            let is_restricted =
                operation == TenantOperation::Query && !claims.scopes.contains(&Scope::Read);
            let max_bytes =
                if is_restricted { MAX_RESTRICTED_BODY_BYTES } else { MAX_REQUEST_BYTES };
            let bytes = read_body(body, max_bytes, &account).await?;
            let (arrival_time, body) = (body.get_arrival_time(), bytes);
            drop(reservation);
            // The token can expire or be revoked while the body arrives, or while a long poll waits.
            if start_time.elapsed() > MAX_AUTHENTICATION_AGE {
                authenticate(state, request)?;
            }
            let is_long_poll = operation == TenantOperation::GetChanges;
            let execution_account = state.node.reserve_request(&tenant, &operation, body.len())?;
            if operation == TenantOperation::PutSettings {
                authorize_settings(&claims, &body)?;
            }
            let head = &*request;
            let mut request = NodeRequest { tenant, operation, body, conditions, trace_id };
            adapt_request(&mut request, &head.uri, &claims)?;
            if let Some(audit_entry) = audit_entry {
                audit_entry.record_request(&request);
            }
            if let TenantOperation::CopyFrom { .. } = request.operation {
                claims.authorize(Scope::Admin, Some(&request.tenant))?;
            }
            let mut restricted_query = None;
            if is_restricted {
                let (query, body) =
                    RestrictedQuery::restrict_request(&state.node, &account, claims, request.body)
                        .await?;
                (restricted_query, request.body) = (Some(query), body);
            }
            let tenant = request.tenant.clone();
            let mut reply = if is_long_poll {
                let reply = execution_account.attach_to(execute_long_poll(state, request)).await;
                authenticate(state, head)?;
                reply
            } else {
                let execution = state.node.handle_request_since(request, arrival_time);
                execution_account.attach_to(execution).await
            };
            if let Some(query) = restricted_query.filter(|_| reply.status == 200) {
                reply.body = query.sign_reply(&state.node, &account, reply.body).await?;
            }
            if let Some(timer) = timer {
                timer.record_quota_refusal(tenant, &reply);
            }
            let body = std::mem::take(&mut reply.body);
            Ok(attach_body(convert_reply(reply), body, account))
        }
        Route::CommitBatch => {
            Box::pin(execute_batch(state, request, body, &claims, trace_id)).await
        }
        Route::MultiTenantQuery => {
            Box::pin(search_tenants(state, request, body, &claims, trace_id)).await
        }
        Route::TenantList => {
            let Query(page) = Query::try_from_uri(&request.uri).map_err(|rejection| {
                ApiError::invalid_request(abbreviate_text(&rejection.body_text()))
            })?;
            Ok(create_json_response(&Box::pin(list_tenants(state, &claims, page)).await?))
        }
        Route::Cluster => {
            claims.authorize(Scope::Admin, None)?;
            Ok(create_json_response(&Box::pin(state.node.get_cluster_status()).await))
        }
        Route::EvictionSuspension => {
            claims.authorize(Scope::Admin, None)?;
            let account = open_token_account(state, &claims, EVICTION_SUSPENSION_PATH);
            let body = read_body(body, MAX_SETTINGS_BYTES, &account).await?;
            // The token can expire or be revoked while the body arrives.
            authenticate(state, request)?;
            let suspension = state.node.suspend_evictions(lantern_api::parse_request(&body)?);
            Ok(create_json_response(&Box::pin(suspension).await?))
        }
        // Metrics name no tenant, so a scraper's token needs no scope.
        Route::Metrics => {
            let text = state.metrics.encode_text(&state.node.get_metrics());
            Ok(create_response(metrics::CONTENT_TYPE, text))
        }
        Route::OpenApi => Ok(create_json_response(&crate::create_openapi_document())),
        Route::Console(_) | Route::Health | Route::Readiness | Route::Peer => {
            unreachable!("it is served before authentication")
        }
        Route::UnknownPath => {
            Err(ApiError::new(ErrorCode::NotFound, format!("no route for {}", describe_request())))
        }
        Route::UnknownMethod => Err(ApiError::new(
            ErrorCode::MethodNotAllowed,
            format!("method not allowed: {}", describe_request()),
        )),
    }
}

/// A tenant's own administrator must not raise its quotas.
fn authorize_settings(claims: &Claims, body: &[u8]) -> Result<(), ApiError> {
    lantern_api::check_limit("the size in bytes of the settings", body.len(), MAX_SETTINGS_BYTES)?;
    let update: SettingsUpdate = lantern_api::parse_request(body)?;
    update.quotas.map_or(Ok(()), |_| claims.authorize(Scope::Admin, None))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageParameters {
    cursor: Option<String>,
    limit: Option<usize>,
}

/// Lists the tenants that `claims` covers. Neither a name nor a cursor reveals any other.
async fn list_tenants(
    state: &ServerState,
    claims: &Claims,
    PageParameters { cursor, limit }: PageParameters,
) -> Result<TenantList, ApiError> {
    if claims.scopes.is_empty() {
        return Err(ApiError::new(ErrorCode::Forbidden, "the token has no scope"));
    }
    let limit = limit.unwrap_or(MAX_TENANT_PAGE_SIZE);
    lantern_api::check_limit("limit", limit, MAX_TENANT_PAGE_SIZE)?;
    if limit == 0 {
        return Err(ApiError::invalid_request("limit is 0; it must be at least 1"));
    }
    let names = match &claims.tenants {
        TenantSelection::Names(names) => names,
        TenantSelection::Prefix(prefix) => {
            return state.node.list_tenants(prefix, cursor.as_deref(), limit).await;
        }
    };
    let mut remaining_names = names.iter().filter(|name| Some(name.as_str()) > cursor.as_deref());
    let page_names: Vec<TenantName> = remaining_names.by_ref().take(limit).cloned().collect();
    let next_cursor = remaining_names.next().and(page_names.last()).map(ToString::to_string);
    Ok(TenantList { next_cursor, ..state.node.list_named_tenants(page_names).await? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trace_id_has_the_digits_of_the_log_line() {
        for trace_id in [0, 1, u128::MAX, 0x0123_4567_89ab_cdef_fedc_ba98_7654_3210] {
            assert_eq!(encode_trace_id(trace_id), format!("{trace_id:032x}"));
        }
    }

    #[test]
    fn first_of_repeated_conditional_headers_applies_in_any_letter_case() {
        let request = Request::builder().header("content-length", "1");
        let request = request.header("Lantern-Incarnation", "3").header("lantern-incarnation", "4");
        let (request, ()) = request.body(()).unwrap().into_parts();
        assert_eq!(parse_conditions(&request).unwrap().incarnation, Some(lantern_api::Epoch(3)));
    }
}
