//! The router and its handlers.

use std::{
    panic::AssertUnwindSafe,
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use axum::{
    Router,
    body::Body,
    extract::{FromRequestParts, Query, RawPathParams, Request},
    http::{HeaderValue, Method, request::Parts},
    response::Response,
    routing::{MethodFilter, MethodRouter, get, on, post},
};
use futures::{FutureExt, StreamExt};
use lantern_api::{
    ApiError, ErrorCode, RequestConditions, SettingsUpdate, TenantList, TenantName,
    TenantOperation, abbreviate_text, limits::MAX_REQUEST_BYTES,
};
use lantern_node::{NodeRequest, RequestTimer};
use serde::Deserialize;

use crate::{
    ServerState,
    access::authenticate,
    body::{attach_body, discard_body, read_body},
    console::{CONSOLE_FILES, ConsoleFile},
    metrics,
    peer::{PEER_PATH, handle_peer_request},
    reply::{convert_error, convert_reply, create_json_response, create_response},
    tenant_routes::{TENANT_ROUTES, TenantRoute},
    token::{Claims, Scope, TenantSelection},
};

pub(crate) const MAX_TENANT_PAGE_SIZE: usize = 1000;

/// Settings are parsed on an I/O thread.
const MAX_SETTINGS_BYTES: usize = 4 << 10;

/// A route with metrics. All but the console need authentication.
#[derive(Clone, Copy)]
enum Route {
    Tenant(&'static TenantRoute),
    TenantList,
    Cluster,
    Metrics,
    OpenApi,
    Console(&'static ConsoleFile),
    UnknownPath,
    UnknownMethod,
}

impl Route {
    /// Returns the operation of a tenant route that has no further parameter.
    fn find_operation(self) -> Option<TenantOperation> {
        let Self::Tenant(route) = self else { return None };
        (route.create_operation)("").ok()
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Tenant(route) => route.name,
            Self::TenantList => "list_tenants",
            Self::Cluster => "get_cluster",
            Self::Metrics => "get_metrics",
            Self::OpenApi => "get_openapi",
            Self::Console(_) => "get_console",
            Self::UnknownPath | Self::UnknownMethod => "unknown",
        }
    }
}

pub(crate) fn create_router(state: Arc<ServerState>) -> Router {
    let create_handler = |route: Route| {
        let state = state.clone();
        move |request: Request| handle_request(state, route, request)
    };
    let create_method_router = |method: Method, route| -> MethodRouter<_> {
        on(MethodFilter::try_from(method).expect("a standard method"), create_handler(route))
    };
    let tenant_routes = (TENANT_ROUTES.iter())
        .map(|route| (route.get_path(), route.method.clone(), Route::Tenant(route)));
    let other_routes = [
        ("/v1/tenants", Route::TenantList),
        ("/v1/cluster", Route::Cluster),
        ("/metrics", Route::Metrics),
        ("/openapi.json", Route::OpenApi),
    ];
    let other_routes = (other_routes.into_iter())
        .chain(CONSOLE_FILES.iter().map(|file| (file.path, Route::Console(file))))
        .map(|(path, route)| (path.to_owned(), Method::GET, route));
    (tenant_routes.chain(other_routes))
        .fold(Router::new(), |router, (path, method, route)| {
            router.route(&path, create_method_router(method, route))
        })
        .route("/healthz", get(async || create_json_response(&serde_json::json!({"status": "ok"}))))
        .route("/readyz", get(report_readiness))
        .route(PEER_PATH, post(handle_peer_request))
        .fallback(create_handler(Route::UnknownPath))
        .method_not_allowed_fallback(create_handler(Route::UnknownMethod))
        .with_state(state.clone())
}

async fn report_readiness(state: axum::extract::State<Arc<ServerState>>) -> Response {
    if state.node.is_ready() && !state.is_stopping.load(Ordering::Relaxed) {
        return create_json_response(&serde_json::json!({"status": "ok"}));
    }
    let message = "the node is draining, cannot reach the bucket, or is not connected to its peers in both directions";
    convert_error(ApiError::new(ErrorCode::Unavailable, message))
}

/// Adds what every route shares: the trace id, error replies, metrics and the log line.
async fn handle_request(state: Arc<ServerState>, route: Route, request: Request) -> Response {
    let start_time = Instant::now();
    let trace_id: u128 = rand::random();
    let (mut request, mut body) = request.into_parts();
    let mut timer =
        route.find_operation().and_then(|operation| state.node.start_request_timer(&operation));
    let execution = execute_route(&state, route, &mut request, &mut body, trace_id, timer.as_mut());
    let result = AssertUnwindSafe(execution).catch_unwind().await.unwrap_or_else(|_| {
        Err(ApiError::new(ErrorCode::Internal, "the handler panicked; see the node's log"))
    });
    if let Some(timer) = timer {
        timer.record_reply(match &result {
            Ok(response) => response.status().as_u16(),
            Err(error) => error.code.get_http_status(),
        });
    }
    let mut response = match result {
        Ok(response) => response,
        Err(error) => {
            discard_body(&request, body).await;
            convert_error(error)
        }
    };

    let (route, status, duration) =
        (route.get_name(), response.status().as_u16(), start_time.elapsed());
    state.metrics.record_request(route, status, duration);
    let trace_id = format!("{trace_id:032x}");
    let (path, duration_ms) = (request.uri.path(), duration.as_millis() as u64);
    // Refusals under overload are counted, not logged, so that logging adds nothing to the load.
    if status >= 400 && (status != 429 && state.metrics.admit_log_line()) {
        tracing::info!(trace_id, route, path, status, duration_ms, "request failed");
    } else {
        tracing::debug!(trace_id, route, path, status, duration_ms, "request answered");
    }
    let trace_id = HeaderValue::try_from(trace_id).expect("hexadecimal digits are a header value");
    response.headers_mut().insert("lantern-trace-id", trace_id);
    response
}

async fn execute_route(
    state: &ServerState,
    route: Route,
    request: &mut Parts,
    body: &mut Body,
    trace_id: u128,
    timer: Option<&mut RequestTimer<'_>>,
) -> Result<Response, ApiError> {
    // The console's files hold no data, and its sign-in page has to load without a token.
    if let Route::Console(file) = route {
        return Ok(file.create_response());
    }
    let claims = authenticate(state, request)?;
    let describe_request = || format!("{} {}", request.method, abbreviate_text(request.uri.path()));
    match route {
        Route::Tenant(route) => {
            let parameters = (RawPathParams::from_request_parts(request, &()).await)
                .map_err(|rejection| ApiError::invalid_request(rejection.body_text()))?;
            let mut values = parameters.iter().map(|(_, value)| value);
            let tenant = TenantName::new(values.next().unwrap_or_default())?;
            claims.authorize(route.scope, Some(&tenant))?;
            let operation = (route.create_operation)(values.next().unwrap_or(tenant.as_str()))?;
            let find_header = |name| Some(request.headers.get(name)?.to_str().unwrap_or_default());
            let conditions = RequestConditions::parse_headers(find_header)?;
            let account = state.node.open_request_account(&tenant);
            let body = read_body(body, MAX_REQUEST_BYTES, &account).await?;
            let execution_account = state.node.reserve_request(&tenant, body.len())?;
            if operation == TenantOperation::PutSettings {
                authorize_settings(&claims, &body)?;
            }
            let uri = &request.uri;
            let mut request = NodeRequest { tenant, operation, body, conditions, trace_id };
            crate::history::adapt_request(&mut request, uri, &claims)?;
            let tenant = request.tenant.clone();
            let mut reply = execution_account.attach_to(state.node.handle_request(request)).await;
            if let Some(timer) = timer {
                timer.record_quota_refusal(tenant, &reply);
            }
            let body = std::mem::take(&mut reply.body);
            Ok(attach_body(convert_reply(reply), body, account))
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
        // Metrics name no tenant, so a scraper's token needs no scope.
        Route::Metrics => {
            let text = state.metrics.encode_text(&state.node.get_metrics());
            Ok(create_response(metrics::CONTENT_TYPE, text))
        }
        Route::OpenApi => Ok(create_json_response(&crate::create_openapi_document())),
        Route::Console(_) => unreachable!("it is served before authentication"),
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
    let mut pages = futures::stream::iter(page_names)
        .map(|name| async move {
            (state.node.list_tenants(name.as_str(), None, MAX_TENANT_PAGE_SIZE).await, name)
        })
        .buffered(16);
    let mut list = TenantList { next_cursor, ..TenantList::default() };
    while let Some((page, name)) = pages.next().await {
        let TenantList { tenants, deleted_tenants, .. } = page?;
        list.tenants.extend(tenants.into_iter().find(|other| *other == name));
        list.deleted_tenants.extend(deleted_tenants.into_iter().find(|other| other.name == name));
    }
    Ok(list)
}
