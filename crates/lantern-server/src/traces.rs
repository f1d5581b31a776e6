//! Exports OpenTelemetry traces to the collector at `--otlp-endpoint`.
//!
//! The node that receives a client's request records a span for it, as a child of the span in the
//! request's W3C `traceparent` header. If that span is sampled, its id goes into the request's
//! `parent_span_id`, which travels with the trace id in the header of each forwarded attempt. So the
//! context survives messages that share a stream between peers, and each node that serves an attempt
//! records a child span. Without the flag, a request pays only for checks of absent options, and
//! its peer messages are unchanged.
//!
//! Finished spans enter a bounded queue, which the SDK's own thread exports. A slow or absent
//! collector loses spans, and delays no request.

use std::time::Duration;

use axum::{http::request::Parts, response::Response};
use lantern_api::TenantName;
use lantern_node::{ForwardSpan, ForwardTracer, NodeReply, NodeRequest};
use opentelemetry::{
    Context, KeyValue,
    propagation::TextMapPropagator,
    trace::{
        Span as _, SpanContext, SpanKind, Status, TraceContextExt, TraceFlags, TraceState,
        Tracer as _, TracerProvider,
    },
};
use opentelemetry_http::HeaderExtractor;
use opentelemetry_otlp::{Protocol, SpanExporter, WithExportConfig};
use opentelemetry_sdk::{
    Resource,
    propagation::TraceContextPropagator,
    resource::EnvResourceDetector,
    trace::{SdkTracer, SdkTracerProvider, Span},
};

use crate::{
    ServerError,
    reply::OWNER_HEADER,
    route_table::{Route, split_tenant_path},
};

const TRACES_PATH: &str = "/v1/traces";
/// How long a stopping node waits for the export of its last spans.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Tracer {
    provider: SdkTracerProvider,
    tracer: SdkTracer,
}

/// The extension of an HTTP request whose span is sampled.
#[derive(Clone)]
struct SampledSpanId(u64);

/// Returns the value for the `parent_span_id` of the node requests that `request` causes.
pub(crate) fn find_sampled_span_id(request: &Parts) -> Option<u64> {
    request.extensions.get::<SampledSpanId>().map(|id| id.0)
}

/// Checks that there is one `traceparent`, whose first four fields have the digits of W3C Trace Context.
/// The propagator parses them as numbers, so it also accepts other lengths and a plus sign.
fn has_well_formed_traceparent(request: &Parts) -> bool {
    let mut values = request.headers.get_all("traceparent").into_iter();
    let (Some(value), None) = (values.next(), values.next()) else { return false };
    let mut fields = value.as_bytes().split(|byte| *byte == b'-');
    let has_valid_lengths = [2, 32, 16, 2].into_iter().all(|length| {
        (fields.next()).is_some_and(|field| {
            field.len() == length && field.iter().all(|byte| b"0123456789abcdef".contains(byte))
        })
    });
    // Only a later version may have more fields.
    has_valid_lengths && (fields.next().is_none() || !value.as_bytes().starts_with(b"00"))
}

impl Tracer {
    /// Starts the exporter's threads without contacting `endpoint`.
    pub(crate) fn start(endpoint: &str, advertise_url: &str) -> Result<Self, ServerError> {
        let mut url = (reqwest::Url::parse(endpoint).ok())
            .filter(|url| matches!(url.scheme(), "http" | "https"))
            .ok_or_else(|| {
                ServerError::Configuration(format!(
                    "--otlp-endpoint {endpoint:?} must be the http:// or https:// URL of an \
                     OTLP/HTTP collector, such as http://localhost:4318"
                ))
            })?;
        let base_path = url.path().trim_end_matches('/').trim_end_matches(TRACES_PATH);
        url.set_path(&format!("{base_path}{TRACES_PATH}"));
        let exporter = (SpanExporter::builder().with_http().with_protocol(Protocol::HttpBinary))
            .with_endpoint(url)
            .build()
            .map_err(|error| ServerError::Configuration(format!("--otlp-endpoint: {error}")))?;
        // Later attributes replace earlier ones, so the standard variables take precedence.
        let resource = Resource::builder()
            .with_service_name("lantern")
            .with_attribute(KeyValue::new("service.version", env!("CARGO_PKG_VERSION")))
            .with_attribute(KeyValue::new("service.instance.id", advertise_url.to_owned()))
            .with_detector(Box::new(EnvResourceDetector::new()))
            .with_attributes(
                std::env::var("OTEL_SERVICE_NAME").map(|name| KeyValue::new("service.name", name)),
            )
            .build();
        let provider = SdkTracerProvider::builder()
            .with_resource(resource)
            .with_batch_exporter(exporter)
            .build();
        Ok(Self { tracer: provider.tracer("lantern"), provider })
    }

    /// Starts the span of a client's request, unless it is for the metrics or the console's files.
    pub(crate) fn start_request_span(
        &self,
        route: Route,
        request: &mut Parts,
    ) -> Option<Box<RequestSpan>> {
        if matches!(route, Route::Metrics | Route::Console(_)) {
            return None;
        }
        let parent = match has_well_formed_traceparent(request) {
            true => TraceContextPropagator::new().extract(&HeaderExtractor(&request.headers)),
            false => Context::new(),
        };
        let mut span = self.start_server_span(route.get_name(), &parent);
        if span.0.span_context().is_sampled() {
            request.extensions.insert(SampledSpanId(span.get_id()));
            // Only a known route bounds the method and the path, which are the client's text.
            if !matches!(route, Route::UnknownPath | Route::UnknownMethod) {
                let path = match route {
                    Route::Tenant(route) => route.get_path(),
                    _ => request.uri.path().to_owned(),
                };
                span.0.set_attribute(KeyValue::new(
                    "http.request.method",
                    request.method.to_string(),
                ));
                span.0.set_attribute(KeyValue::new("http.route", path));
            }
            if let Some((name, _)) = split_tenant_path(request.uri.path())
                && let Ok(tenant) = TenantName::new(name)
            {
                span.record_tenant(&tenant);
            }
        }
        Some(span)
    }

    fn start_server_span(&self, name: &'static str, parent: &Context) -> Box<RequestSpan> {
        let builder = self.tracer.span_builder(name).with_kind(SpanKind::Server);
        Box::new(RequestSpan(builder.start_with_context(&self.tracer, parent)))
    }

    /// Exports the spans that are still in the queue.
    pub(crate) fn stop(&self) {
        if let Err(error) = self.provider.shutdown_with_timeout(STOP_TIMEOUT) {
            tracing::warn!(%error, "cannot export the last spans");
        }
    }
}

impl ForwardTracer for Tracer {
    fn start_span(&self, request: &NodeRequest, parent_span_id: u64) -> Box<dyn ForwardSpan> {
        let (trace_id, span_id) = (request.trace_id.into(), parent_span_id.into());
        let parent =
            SpanContext::new(trace_id, span_id, TraceFlags::SAMPLED, true, TraceState::NONE);
        let mut span = self
            .start_server_span("serve_forwarded", &Context::new().with_remote_span_context(parent));
        span.record_tenant(&request.tenant);
        span
    }
}

/// The span of a client's request or of a forwarded attempt. It ends when it is dropped.
pub(crate) struct RequestSpan(Span);

impl RequestSpan {
    pub(crate) fn get_trace_id(&self) -> u128 {
        u128::from_be_bytes(self.0.span_context().trace_id().to_bytes())
    }

    pub(crate) fn finish(mut self: Box<Self>, response: &Response) {
        let owner = response.headers().get(OWNER_HEADER).and_then(|url| url.to_str().ok());
        self.record_result(response.status().as_u16(), owner);
    }

    fn record_tenant(&mut self, tenant: &TenantName) {
        self.0.set_attribute(KeyValue::new("lantern.tenant", tenant.to_string()));
    }

    fn record_result(&mut self, status: u16, owner: Option<&str>) {
        self.0.set_attribute(KeyValue::new("http.response.status_code", i64::from(status)));
        self.0.set_attributes(owner.map(|url| KeyValue::new("lantern.owner", url.to_owned())));
        // By OpenTelemetry's conventions, a 4xx status is no error of a server's span.
        if status >= 500 {
            self.0.set_status(Status::error(""));
        }
    }
}

impl ForwardSpan for RequestSpan {
    fn get_id(&self) -> u64 {
        u64::from_be_bytes(self.0.span_context().span_id().to_bytes())
    }

    fn record_reply(&mut self, reply: &NodeReply) {
        self.record_result(reply.status, reply.owner.as_deref());
    }
}
