//! Conversion of results to HTTP responses.

use axum::{
    body::Body,
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header},
    response::Response,
};
use lantern_api::{ApiError, CLOCK_HEADER, ClockSample, ErrorCode};
use lantern_node::NodeReply;
use serde::Serialize;

pub(crate) const JSON_CONTENT_TYPE: &str = "application/json";
pub(crate) const OWNER_HEADER: HeaderName = HeaderName::from_static("lantern-owner");

pub(crate) fn create_response(content_type: &'static str, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub(crate) fn create_json_response(value: &impl Serialize) -> Response {
    let body = serde_json::to_vec(value).expect("response types have only string keys");
    create_response(JSON_CONTENT_TYPE, body)
}

pub(crate) fn insert_clock_header(headers: &mut HeaderMap, samples: &[ClockSample]) {
    if !samples.is_empty() {
        let text = Vec::from_iter(samples.iter().map(ToString::to_string)).join(",");
        headers.insert(CLOCK_HEADER, text.try_into().expect("digits are a header value"));
    }
}

pub(crate) fn convert_reply(reply: NodeReply) -> Response {
    let mut response = create_response(JSON_CONTENT_TYPE, reply.body);
    *response.status_mut() =
        StatusCode::from_u16(reply.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    let headers = response.headers_mut();
    if let Some(owner) = reply.owner.and_then(|owner| HeaderValue::from_str(&owner).ok()) {
        headers.insert(OWNER_HEADER, owner);
    }
    insert_clock_header(headers, reply.clock.as_slice());
    match reply.status {
        401 => headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")),
        429 | 503 => headers.insert(header::RETRY_AFTER, HeaderValue::from_static("1")),
        _ => None,
    };
    response
}

pub(crate) fn convert_error(error: ApiError) -> Response {
    convert_reply(error.into())
}

pub(crate) fn report_handler_panic() -> ApiError {
    ApiError::new(ErrorCode::Internal, "the handler panicked; see the node's log")
}

/// Joins the messages of `error` and its causes.
pub(crate) fn format_error_chain(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
