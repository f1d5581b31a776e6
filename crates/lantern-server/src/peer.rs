//! Messages between nodes: HTTP/2 requests that carry a secret kept in the bucket.
//!
//! Whoever can read the bucket can already read every tenant, so the secret needs no other
//! distribution, and a new node needs nothing but its bucket credentials.

use std::sync::Arc;

use async_trait::async_trait;
use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::{HeaderName, HeaderValue},
    response::Response,
};
use bytes::Bytes;
use http_body_util::BodyExt;
use lantern_api::{ApiError, ErrorCode, limits::MAX_REQUEST_BYTES};
use lantern_bucket::{Bucket, Priority};
use lantern_node::{PeerTransport, TransportError, select_connection};
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryAccount, MemoryUse, ReservedBuffer};
use subtle::ConstantTimeEq;

use crate::{
    ServerError, ServerState,
    body::{attach_body, discard_body, read_body},
    credentials::Credentials,
    peer_connections::PeerConnections,
    reply::{convert_error, create_response, format_error_chain},
    tls,
};

pub(crate) const PEER_PATH: &str = "/internal/peer";
const SECRET_KEY: &str = "cluster/peer-secret";
const SECRET_HEADER: HeaderName = HeaderName::from_static("lantern-peer-secret");
/// The key of the tenant whose request a message carries, so that its memory is reserved as it arrives.
const TENANT_KEY_HEADER: HeaderName = HeaderName::from_static("lantern-tenant-key");
/// A reply up to this size is never dropped, so a forwarder does not lose the outcome of a commit.
const MAX_UNRESERVED_REPLY_BYTES: u64 = 64 << 10;
const MAX_MESSAGE_BYTES: usize = MAX_REQUEST_BYTES + (1 << 20);

pub(crate) struct PeerSecret(HeaderValue);

impl PeerSecret {
    pub(crate) async fn load_or_create(bucket: &Bucket) -> Result<Self, ServerError> {
        let mut object = bucket.get(SECRET_KEY, Priority::Log).await?;
        if object.is_none() {
            let secret = base64_simd::STANDARD.encode_to_string(rand::random::<[u8; 32]>());
            bucket.create(SECRET_KEY, Bytes::from(secret), Priority::Log).await?;
            object = bucket.get(SECRET_KEY, Priority::Log).await?;
        }
        let mut value = (object.filter(|object| object.bytes.len() >= 32))
            .and_then(|object| HeaderValue::from_maybe_shared(object.bytes).ok())
            .ok_or_else(|| {
                ServerError::Configuration(format!(
                    "the object {SECRET_KEY} is damaged: stop all nodes and delete it"
                ))
            })?;
        value.set_sensitive(true);
        Ok(Self(value))
    }
}

pub(crate) async fn handle_peer_request(state: &ServerState, request: Request) -> Response {
    let secret = request.headers().get(SECRET_HEADER).map_or(&[][..], HeaderValue::as_bytes);
    if !bool::from(secret.ct_eq(state.peer_secret.0.as_bytes())) {
        let message = "only nodes of this cluster may use this route";
        return convert_error(ApiError::new(ErrorCode::Unauthenticated, message));
    }
    let (request, mut body) = request.into_parts();
    let account = (request.headers.get(TENANT_KEY_HEADER))
        .and_then(|value| value.to_str().ok()?.parse::<u64>().ok())
        .map(|key| state.node.get_ledger().open_account(key.into(), MemoryUse::Request))
        .unwrap_or_default();
    match read_body(&mut body, MAX_MESSAGE_BYTES, &account).await {
        Ok(message) => {
            let reply = state.node.handle_peer_message(message).await;
            attach_body(create_response("application/octet-stream", Body::empty()), reply, account)
        }
        Err(error) => {
            discard_body(&request, body).await;
            convert_error(error)
        }
    }
}

pub(crate) struct HttpTransport {
    secret: HeaderValue,
    connections: PeerConnections,
}

impl HttpTransport {
    pub(crate) fn new(
        runtime: &Runtime,
        secret: &PeerSecret,
        credentials: &Arc<Credentials>,
    ) -> Result<Self, ServerError> {
        let tls_config = tls::create_peer_config(credentials)?;
        let connections = PeerConnections::new(runtime.clone(), tls_config);
        Ok(Self { secret: secret.0.clone(), connections })
    }
}

#[async_trait]
impl PeerTransport for HttpTransport {
    async fn send(&self, address: &str, message: Bytes) -> Result<Bytes, TransportError> {
        let convert_error =
            |error: hyper::Error| TransportError::Unknown(format_error_chain(&error));
        let connection_index = select_connection(&message);
        let mut request =
            Request::post([address, PEER_PATH].concat()).header(SECRET_HEADER, &self.secret);
        let account = MemoryAccount::get_current();
        if let Some(tenant) = account.get_tenant() {
            request = request.header(TENANT_KEY_HEADER, u64::from(tenant));
        }
        let request = (request.body(message.into()))
            .map_err(|error| TransportError::NotSent(format!("address {address:?}: {error}")))?;
        let (response, mut body) =
            self.connections.send_request(request, connection_index).await?.into_parts();
        let length = body.size_hint().exact();
        match response.status.as_u16() {
            200 if length.is_some_and(|length| length <= MAX_UNRESERVED_REPLY_BYTES) => {
                Ok(body.collect().await.map_err(convert_error)?.to_bytes())
            }
            200 => {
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
            429 => Err(TransportError::MemoryRefused {
                reason: format!("the tenant has used up its share of the memory of {address}"),
                is_processed: false,
            }),
            401 => Err(TransportError::NotSent(format!("{address} belongs to another cluster"))),
            status => {
                Err(TransportError::Unknown(format!("{address} replied with status {status}")))
            }
        }
    }
}
