//! Messages between nodes: HTTP/2 requests that carry a secret kept in the bucket.
//!
//! Whoever can read the bucket can already read every tenant, so the secret needs no other
//! distribution, and a new node needs nothing but its bucket credentials.
//!
//! Small messages share a [`message_stream`](crate::message_stream). Probes,
//! large messages and bulk reads have a request each, on connections of their own.

use std::{collections::HashMap, sync::Arc};

use async_trait::async_trait;
use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::{HeaderName, HeaderValue},
    response::Response,
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use lantern_api::{ApiError, DATABASE_HEADER, ErrorCode, limits::MAX_REQUEST_BYTES};
use lantern_cluster::{Channel, Envelope};
use lantern_node::{PeerTransport, TransportError, select_connection};
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryAccount, MemoryUse, ReservedBuffer};
use parking_lot::Mutex;

use crate::{
    ServerError, ServerState,
    arrival::{TrackedBody, track_message_stream},
    audit_log::AuditEntry,
    body::{attach_body, discard_body, read_body},
    credentials::Credentials,
    message_stream::{MAX_PAYLOAD_BYTES, StreamClient, serve_stream},
    peer_connections::PeerConnections,
    peer_secret::PeerSecret,
    reply::{convert_error, create_response, format_error_chain},
    route_table::Route,
    tls,
};

pub(crate) const PEER_PATH: &str = "/internal/peer";
const SECRET_HEADER: HeaderName = HeaderName::from_static("lantern-peer-secret");
/// The key of the tenant whose request a message carries, so that its memory is reserved as it arrives.
const TENANT_KEY_HEADER: HeaderName = HeaderName::from_static("lantern-tenant-key");
/// Marks a request that opens a message stream.
const STREAM_HEADER: HeaderName = HeaderName::from_static("lantern-message-stream");
const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
/// A reply up to this size is never dropped, so a forwarder does not lose the outcome of a commit.
const MAX_UNRESERVED_REPLY_BYTES: u64 = 64 << 10;
const MAX_MESSAGE_BYTES: usize = MAX_REQUEST_BYTES + (1 << 20);

pub(crate) async fn handle_peer_request(
    state: &ServerState,
    request: Request<TrackedBody>,
) -> Response {
    let secret = request.headers().get(SECRET_HEADER).map_or(&[][..], HeaderValue::as_bytes);
    if !state.peer_secret.verify_secret(secret, request.headers().get(DATABASE_HEADER)).await {
        let message = "only nodes of this cluster may use this route";
        let error = ApiError::new(ErrorCode::Unauthenticated, message);
        let (request, _) = request.into_parts();
        if let Some(entry) = AuditEntry::start(state, Route::Peer, &request, rand::random()) {
            entry.finish(error.code.get_http_status());
        }
        return convert_error(error);
    }
    let (request, mut body) = request.into_parts();
    if request.headers.contains_key(STREAM_HEADER) {
        let (node, shutdown) = (state.node.clone(), state.listener_shutdown.clone());
        let (body, arrival_time) = track_message_stream(body);
        let handle_message = move |message| {
            let (node, arrival_time) = (node.clone(), arrival_time.get_value());
            async move { node.handle_peer_message_since(message, arrival_time).await }
        };
        let (ledger, shutdown) = (state.node.get_ledger(), shutdown.cancelled_owned());
        let replies = serve_stream(&state.runtime, ledger, body, shutdown, handle_message);
        return create_response(BINARY_CONTENT_TYPE, replies);
    }
    let account = (request.headers.get(TENANT_KEY_HEADER))
        .and_then(|value| value.to_str().ok()?.parse::<u64>().ok())
        .map(|key| state.node.get_ledger().open_account(key.into(), MemoryUse::Request))
        .unwrap_or_default();
    match read_body(&mut body, MAX_MESSAGE_BYTES, &account).await {
        Ok(message) => {
            let reply =
                state.node.handle_peer_message_since(message, body.get_arrival_time()).await;
            attach_body(create_response(BINARY_CONTENT_TYPE, Body::empty()), reply, account)
        }
        Err(error) => {
            discard_body(&request, body).await;
            convert_error(error)
        }
    }
}

type SharedStream = Shared<BoxFuture<'static, Result<Arc<StreamClient>, TransportError>>>;

fn is_stream_usable(stream: &SharedStream) -> bool {
    stream.peek().is_none_or(|result| result.as_ref().is_ok_and(|client| !client.is_closed()))
}

pub(crate) struct HttpTransport {
    runtime: Runtime,
    requests: Arc<PeerRequests>,
    /// The streams of [`Channel::Node`] and those of [`Channel::QueryBlocks`], by the peer's address.
    streams: [Mutex<HashMap<String, SharedStream>>; 2],
}

impl HttpTransport {
    pub(crate) fn new(
        runtime: &Runtime,
        secret: &Arc<PeerSecret>,
        credentials: &Arc<Credentials>,
    ) -> Result<Self, ServerError> {
        let connections =
            PeerConnections::new(runtime.clone(), tls::create_peer_config(credentials)?);
        let requests = Arc::new(PeerRequests { secret: secret.clone(), connections });
        Ok(Self { runtime: runtime.clone(), requests, streams: Default::default() })
    }

    /// Returns the stream to `address` that carries `message`, or `None` if that needs its own request.
    fn ensure_stream(&self, address: &str, message: &[u8]) -> Option<SharedStream> {
        let envelope = postcard::from_bytes::<Envelope>(message)
            .ok()
            .filter(|_| message.len() <= MAX_PAYLOAD_BYTES)?;
        let mut streams = match envelope.channel {
            Channel::Node => self.streams[0].lock(),
            Channel::QueryBlocks => self.streams[1].lock(),
            Channel::Cluster | Channel::BulkBlocks => return None,
        };
        if let Some(stream) = streams.get(address).filter(|stream| is_stream_usable(stream)) {
            return Some(stream.clone());
        }
        let (requests, runtime) = (self.requests.clone(), self.runtime.clone());
        let stream = requests.open_stream(runtime, address.to_owned(), select_connection(message));
        let stream = stream.boxed().shared();
        // The attempt also ends if its messages are cancelled, so no later one gets an old failure.
        self.runtime.spawn(stream.clone());
        streams.retain(|_, stream| is_stream_usable(stream));
        streams.insert(address.to_owned(), stream.clone());
        Some(stream)
    }
}

#[async_trait]
impl PeerTransport for HttpTransport {
    async fn send(&self, address: &str, message: Bytes) -> Result<Bytes, TransportError> {
        match self.ensure_stream(address, &message) {
            Some(stream) => stream.await?.send_message(message).await,
            None => Box::pin(self.requests.send_message(address, message)).await,
        }
    }
}

/// Sends HTTP requests with the peer secret.
struct PeerRequests {
    secret: Arc<PeerSecret>,
    connections: PeerConnections,
}

impl PeerRequests {
    /// Returns the response with status 200 to a request with `header`. `create_body` is called again
    /// if the peer has refused an outdated secret.
    async fn send_request(
        &self,
        address: &str,
        connection_index: usize,
        header: Option<(HeaderName, u64)>,
        mut create_body: impl FnMut() -> Body,
    ) -> Result<Incoming, TransportError> {
        let get_credentials = async || {
            let credentials = self.secret.get_credentials().await;
            credentials.map_err(|error| TransportError::NotSent(error.to_string()))
        };
        loop {
            let credentials = get_credentials().await?;
            let [secret, database_id] = &credentials;
            let mut request = Request::post([address, PEER_PATH].concat())
                .header(SECRET_HEADER, secret)
                .header(DATABASE_HEADER, database_id);
            if let Some((name, value)) = &header {
                request = request.header(name, *value);
            }
            let request = (request.body(create_body())).map_err(|error| {
                TransportError::NotSent(format!("address {address:?}: {error}"))
            })?;
            let response = self.connections.send_request(request, connection_index).await?;
            return Err(match response.status().as_u16() {
                200 => return Ok(response.into_body()),
                429 => TransportError::MemoryRefused {
                    reason: format!("the tenant has used up its share of the memory of {address}"),
                    is_processed: false,
                },
                401 => {
                    self.secret.reload_value().await;
                    if get_credentials().await? != credentials {
                        continue;
                    }
                    TransportError::NotSent(format!(
                        "{address} belongs to another cluster, or has another peer secret"
                    ))
                }
                status => {
                    TransportError::Unknown(format!("{address} replied with status {status}"))
                }
            });
        }
    }

    /// Sends `message` in a request of its own.
    async fn send_message(&self, address: &str, message: Bytes) -> Result<Bytes, TransportError> {
        let convert_error =
            |error: hyper::Error| TransportError::Unknown(format_error_chain(&error));
        let (account, index) = (MemoryAccount::get_current(), select_connection(&message));
        let header = account.get_tenant().map(|tenant| (TENANT_KEY_HEADER, tenant.into()));
        let mut body = self.send_request(address, index, header, || message.clone().into()).await?;
        let length = body.size_hint().exact();
        if length.is_some_and(|length| length <= MAX_UNRESERVED_REPLY_BYTES) {
            return Ok(body.collect().await.map_err(convert_error)?.to_bytes());
        }
        let mut buffer = ReservedBuffer::new(&account, length);
        while let Some(frame) = body.frame().await {
            let chunk = frame.map_err(convert_error)?.into_data().unwrap_or_default();
            buffer.append_bytes(&chunk).map_err(|error| TransportError::MemoryRefused {
                reason: error.message,
                is_processed: true,
            })?;
        }
        Ok(buffer.transfer_to_account())
    }

    /// No message is sent before the peer has accepted the stream, so every failure is `NotSent`.
    async fn open_stream(
        self: Arc<Self>,
        runtime: Runtime,
        address: String,
        connection_index: usize,
    ) -> Result<Arc<StreamClient>, TransportError> {
        let mut client = Arc::new(StreamClient::default());
        let create_body = || {
            std::mem::take(&mut client).close_stream("the peer refused the secret".to_owned());
            client.create_request_body()
        };
        let header = Some((STREAM_HEADER, 1));
        match self.send_request(&address, connection_index, header, create_body).await {
            Ok(response) => {
                let task_client = client.clone();
                runtime
                    .spawn(async move { task_client.receive_replies(Body::new(response)).await });
                Ok(client)
            }
            Err(error) => {
                let reason = match error {
                    TransportError::NotSent(reason) | TransportError::Unknown(reason) => reason,
                    error => error.to_string(),
                };
                client.close_stream(reason.clone());
                Err(TransportError::NotSent(reason))
            }
        }
    }
}
