//! Lets pages of the origins in `--cors-origins` send requests.

use std::{convert::Infallible, time::Duration};

use axum::{
    extract::Request,
    http::{HeaderMap, HeaderValue, header},
    response::Response,
};
use tower::{Layer, ServiceExt, service_fn};
use tower_http::cors::{AllowHeaders, AllowMethods, AllowOrigin, Any, CorsLayer};

use crate::ServerError;

/// How long a browser may reuse the reply to a preflight request.
const PREFLIGHT_LIFETIME: Duration = Duration::from_hours(1);

pub(crate) struct CorsPolicy {
    /// As browsers spell them, or `*`.
    origins: Vec<String>,
}

impl CorsPolicy {
    pub fn parse_origins(origins: &[String]) -> Result<Self, ServerError> {
        let parse_origin = |text: &String| match reqwest::Url::parse(text.trim()) {
            _ if text.trim() == "*" => Ok("*".to_owned()),
            Ok(url) if url.origin().is_tuple() && url.path() == "/" && !text.contains('*') => {
                Ok(url.origin().ascii_serialization())
            }
            _ => Err(ServerError::Configuration(format!(
                "--cors-origins has {text:?}; expected * or an origin such as https://app.example.org"
            ))),
        };
        Ok(Self { origins: origins.iter().map(parse_origin).collect::<Result<_, _>>()? })
    }

    /// Returns the `Origin` in `headers`, if it is one of this policy.
    pub fn find_allowed_origin<'a>(&self, headers: &'a HeaderMap) -> Option<&'a HeaderValue> {
        let is_allowed = |origin: &&HeaderValue| {
            self.origins.iter().any(|allowed| allowed == "*" || origin == &allowed)
        };
        headers.get(header::ORIGIN).filter(is_allowed)
    }
}

/// For an allowed origin, answers a preflight request, or adds the CORS headers to the reply of `handle_request`.
pub(crate) async fn serve_origin<B, F: Future<Output = Response>>(
    request: Request<B>,
    handle_request: impl Fn(Request<B>) -> F,
) -> Response {
    let layer = CorsLayer::new()
        .allow_origin(AllowOrigin::mirror_request())
        .allow_methods(AllowMethods::mirror_request())
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(Any)
        .max_age(PREFLIGHT_LIFETIME);
    let service =
        service_fn(|request| futures::FutureExt::map(handle_request(request), Ok::<_, Infallible>));
    let Ok(response) = layer.layer(service).oneshot(request).await;
    response
}
