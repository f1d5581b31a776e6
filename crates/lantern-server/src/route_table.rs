//! Finds the route of a request. It replaces `axum`'s router, see `journal/commit-cpu.md`.

use std::borrow::Cow;

use axum::http::{HeaderValue, Method};
use lantern_api::{
    ApiError, COMMIT_BATCH_PATH, EVICTION_SUSPENSION_PATH, MULTI_TENANT_QUERY_PATH,
    TenantOperation, abbreviate_text,
};

use crate::{
    console::{CONSOLE_FILES, ConsoleFile},
    peer::PEER_PATH,
    tenant_routes::{TENANT_ROUTES, TenantRoute},
    token::Scope,
};

const TENANT_PREFIX: &str = "/v1/tenants/";

/// The last three have no metrics. All others but the console need a token.
#[derive(Clone, Copy)]
pub(crate) enum Route {
    Tenant(&'static TenantRoute),
    CommitBatch,
    MultiTenantQuery,
    TenantList,
    Cluster,
    EvictionSuspension,
    Metrics,
    OpenApi,
    Console(&'static ConsoleFile),
    UnknownPath,
    UnknownMethod,
    Health,
    Readiness,
    Peer,
}

impl Route {
    /// Returns the operation of a tenant route that has no further parameter.
    pub(crate) fn find_operation(self) -> Option<TenantOperation> {
        let Self::Tenant(route) = self else { return None };
        (route.create_operation)("").ok()
    }

    /// Returns whether the route needs `admin`, as a copy does for its target.
    pub(crate) fn needs_admin_scope(self) -> bool {
        match self {
            Self::Tenant(route) => route.scope == Scope::Admin || route.name == "copy",
            _ => matches!(self, Self::Cluster | Self::EvictionSuspension),
        }
    }

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Tenant(route) => route.name,
            Self::CommitBatch => "commit_batch",
            Self::MultiTenantQuery => "query_tenants",
            Self::TenantList => "list_tenants",
            Self::Cluster => "get_cluster",
            Self::EvictionSuspension => "suspend_evictions",
            Self::Metrics => "get_metrics",
            Self::OpenApi => "get_openapi",
            Self::Console(_) => "get_console",
            Self::UnknownPath | Self::UnknownMethod => "unknown",
            Self::Health | Self::Readiness | Self::Peer => "internal",
        }
    }
}

pub(crate) fn select_route(method: &Method, path: &str) -> Route {
    find_route(method, path).unwrap_or_else(|| match list_allowed_methods(path).is_empty() {
        true => Route::UnknownPath,
        false => Route::UnknownMethod,
    })
}

/// Returns the value of the `Allow` header.
pub(crate) fn list_allowed_methods(path: &str) -> HeaderValue {
    let methods = [Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::DELETE];
    let methods = methods.iter().filter(|method| find_route(method, path).is_some());
    let names = Vec::from_iter(methods.map(Method::as_str)).join(",");
    HeaderValue::try_from(names).expect("method names are a header value")
}

fn find_route(method: &Method, path: &str) -> Option<Route> {
    let method = if method == Method::HEAD { &Method::GET } else { method };
    if let Some((_, suffix)) = split_tenant_path(path) {
        let is_match = |route: &&TenantRoute| {
            route.method == method && match_suffix(route.path_suffix, suffix).is_some()
        };
        return TENANT_ROUTES.iter().find(is_match).map(Route::Tenant);
    }
    Some(match (method, path) {
        (&Method::POST, PEER_PATH) => Route::Peer,
        (&Method::POST, COMMIT_BATCH_PATH) => Route::CommitBatch,
        (&Method::POST, MULTI_TENANT_QUERY_PATH) => Route::MultiTenantQuery,
        (&Method::GET, "/healthz") => Route::Health,
        (&Method::GET, "/readyz") => Route::Readiness,
        (&Method::GET, "/v1/tenants") => Route::TenantList,
        (&Method::GET, "/v1/cluster") => Route::Cluster,
        (&Method::POST, EVICTION_SUSPENSION_PATH) => Route::EvictionSuspension,
        (&Method::GET, "/metrics") => Route::Metrics,
        (&Method::GET, "/openapi.json") => Route::OpenApi,
        (&Method::GET, _) => Route::Console(CONSOLE_FILES.iter().find(|file| file.path == path)?),
        _ => return None,
    })
}

/// Returns the tenant's encoded name and the rest of `path`.
pub(crate) fn split_tenant_path(path: &str) -> Option<(&str, &str)> {
    let path = path.strip_prefix(TENANT_PREFIX).filter(|path| !path.is_empty())?;
    Some(path.split_at(path.find('/').unwrap_or(path.len())))
}

/// If `suffix` matches `template`, returns the value of its parameter, or `""` if it has none.
fn match_suffix<'a>(template: &str, suffix: &'a str) -> Option<&'a str> {
    let Some((start, rest)) = template.split_once('{') else {
        return (template == suffix).then_some("");
    };
    let value = suffix.strip_prefix(start)?.strip_suffix(rest.split_once('}')?.1)?;
    (!value.is_empty() && !value.contains('/')).then_some(value)
}

/// Returns the tenant's name and the last parameter of a `path` that matches `route`.
pub(crate) fn decode_parameters<'a>(
    route: &TenantRoute,
    path: &'a str,
) -> Result<[Cow<'a, str>; 2], ApiError> {
    let (tenant, suffix) = split_tenant_path(path).unwrap_or_default();
    let value = match_suffix(route.path_suffix, suffix).filter(|value| !value.is_empty());
    let decode_segment = |segment| {
        percent_encoding::percent_decode_str(segment).decode_utf8().map_err(|_| {
            let segment = abbreviate_text(segment);
            ApiError::invalid_request(format!("the path segment {segment:?} is not valid UTF-8"))
        })
    };
    Ok([decode_segment(tenant)?, decode_segment(value.unwrap_or(tenant))?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_tenant_route_matches_its_path_and_no_longer_one() {
        for route in TENANT_ROUTES {
            let fill_segment =
                |segment| if str::starts_with(segment, '{') { "a%2F%C3%A9" } else { segment };
            let suffix = Vec::from_iter(route.path_suffix.split('/').map(fill_segment)).join("/");
            let path = format!("{TENANT_PREFIX}t{suffix}");
            assert_eq!(select_route(&route.method, &path).get_name(), route.name);
            let expected = if suffix == route.path_suffix { "t" } else { "a/é" };
            assert_eq!(decode_parameters(route, &path).unwrap(), ["t", expected]);
            assert!(decode_parameters(route, &format!("{TENANT_PREFIX}%ff{suffix}")).is_err());
            for path in [format!("{path}/"), format!("{path}/x/y")] {
                assert!(matches!(select_route(&route.method, &path), Route::UnknownPath), "{path}");
            }
        }
    }

    #[test]
    fn known_path_lists_its_methods() {
        assert!(matches!(select_route(&Method::PATCH, "/v1/tenants/t"), Route::UnknownMethod));
        assert_eq!(list_allowed_methods("/v1/tenants/t"), "GET,HEAD,PUT,DELETE");
        assert_eq!(list_allowed_methods("/healthz"), "GET,HEAD");
    }
}
