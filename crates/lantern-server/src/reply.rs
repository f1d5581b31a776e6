//! Conversion of results to HTTP responses.

use axum::{
    body::Body,
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header},
    response::Response,
};
use lantern_api::{ApiError, CLOCK_HEADER, ClockSample, ErrorCode};
use lantern_node::NodeReply;
use serde::{Deserialize, Serialize};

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
    let retry_after = matches!(reply.status, 429 | 503).then(|| read_retry_after(&reply.body));
    let mut response = create_response(JSON_CONTENT_TYPE, reply.body);
    *response.status_mut() =
        StatusCode::from_u16(reply.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    let headers = response.headers_mut();
    if let Some(owner) = reply.owner.and_then(|owner| HeaderValue::from_str(&owner).ok()) {
        headers.insert(OWNER_HEADER, owner);
    }
    insert_clock_header(headers, reply.clock.as_slice());
    if reply.status == 401 {
        headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    if let Some(seconds) = retry_after {
        headers.insert(header::RETRY_AFTER, seconds.into());
    }
    response
}

/// Returns the key `retry_after` of the error in `body`, or 1. An owner passes the delay through other
/// nodes in this way.
fn read_retry_after(body: &[u8]) -> u64 {
    #[derive(Deserialize)]
    struct Reply {
        error: Error,
    }
    #[derive(Deserialize)]
    struct Error {
        retry_after: u64,
    }
    serde_json::from_slice(body).map_or(1, |reply: Reply| reply.error.retry_after)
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

#[cfg(test)]
mod tests {
    use lantern_api::Gate;

    use super::*;

    #[test]
    fn retry_after_is_the_delay_in_the_error_or_else_one_second() {
        let get_header = |error| convert_error(error).headers().get(header::RETRY_AFTER).cloned();
        let error = ApiError::overloaded(Gate::Checkpoints, "checkpoints lag");
        assert_eq!(get_header(error.clone().with_retry_after(3)), Some(3.into()));
        assert_eq!(get_header(error), Some(1.into()));
        assert_eq!(get_header(ApiError::invalid_request("invalid")), None);
    }
}
