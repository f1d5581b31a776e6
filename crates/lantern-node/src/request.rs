//! A request for one tenant and its reply, independent of HTTP.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{ApiError, ClockSample, RequestConditions, TenantName, TenantOperation};

/// A request under `/v1/tenants/{tenant}`. Only the tenant's owner parses the body.
#[derive(Clone, Debug)]
pub struct NodeRequest {
    pub tenant: TenantName,
    pub operation: TenantOperation,
    pub body: Bytes,
    pub conditions: RequestConditions,
    /// Appears in the log lines of every node that handles the request.
    pub trace_id: u128,
}

impl NodeRequest {
    /// Creates a request without conditions or a trace id.
    pub fn new(tenant: TenantName, operation: TenantOperation, body: Bytes) -> Self {
        Self { tenant, operation, body, conditions: RequestConditions::default(), trace_id: 0 }
    }
}

/// The reply to a [`NodeRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeReply {
    /// The HTTP status.
    pub status: u16,
    /// The JSON response of the operation, or an [`ErrorResponse`](lantern_api::ErrorResponse).
    pub body: Bytes,
    /// The URL of the owner, if the request reached it.
    pub owner: Option<Arc<str>>,
    /// The owner's clock, for a query with `clock_echoes`.
    pub clock: Option<ClockSample>,
}

impl From<ApiError> for NodeReply {
    fn from(error: ApiError) -> Self {
        let status = error.code.get_http_status();
        Self { status, body: error.encode_response().into(), owner: None, clock: None }
    }
}

/// Records a span for each traced request that another node forwards to this one.
pub trait ForwardTracer: std::fmt::Debug + Send + Sync {
    /// Starts a child of `parent_span_id`. Dropping the result ends the span.
    fn start_span(&self, request: &NodeRequest, parent_span_id: u64) -> Box<dyn ForwardSpan>;
}

/// The span of one forwarded attempt.
pub trait ForwardSpan: Send {
    fn get_id(&self) -> u64;

    /// It is not called for an attempt that is redirected, repeated or cancelled.
    fn record_reply(&mut self, reply: &NodeReply);
}
