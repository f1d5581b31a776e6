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
use lantern_node::{PeerTransport, TransportError, select_connection};
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryAccount, MemoryUse, ReservedBuffer};

use crate::{
    ServerError, ServerState,
    body::{attach_body, discard_body, read_body},
    credentials::Credentials,
    peer_connections::PeerConnections,
    peer_secret::PeerSecret,
    reply::{convert_error, create_response, format_error_chain},
    tls,
};

pub(crate) const PEER_PATH: &str = "/internal/peer";
const SECRET_HEADER: HeaderName = HeaderName::from_static("lantern-peer-secret");
/// The key of the tenant whose request a message carries, so that its memory is reserved as it arrives.
const TENANT_KEY_HEADER: HeaderName = HeaderName::from_static("lantern-tenant-key");
/// A reply up to this size is never dropped, so a forwarder does not lose the outcome of a commit.
const MAX_UNRESERVED_REPLY_BYTES: u64 = 64 << 10;
const MAX_MESSAGE_BYTES: usize = MAX_REQUEST_BYTES + (1 << 20);

pub(crate) async fn handle_peer_request(state: &ServerState, request: Request) -> Response {
    let secret = request.headers().get(SECRET_HEADER).map_or(&[][..], HeaderValue::as_bytes);
    if !state.peer_secret.verify_secret(secret).await {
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
    secret: Arc<PeerSecret>,
    connections: PeerConnections,
}

impl HttpTransport {
    pub(crate) fn new(
        runtime: &Runtime,
        secret: &Arc<PeerSecret>,
        credentials: &Arc<Credentials>,
    ) -> Result<Self, ServerError> {
        let tls_config = tls::create_peer_config(credentials)?;
        let connections = PeerConnections::new(runtime.clone(), tls_config);
        Ok(Self { secret: secret.clone(), connections })
    }
}

#[async_trait]
impl PeerTransport for HttpTransport {
    async fn send(&self, address: &str, message: Bytes) -> Result<Bytes, TransportError> {
        let convert_error =
            |error: hyper::Error| TransportError::Unknown(format_error_chain(&error));
        let connection_index = select_connection(&message);
        let secret = self.secret.get_value();
        let mut request =
            Request::post([address, PEER_PATH].concat()).header(SECRET_HEADER, &secret);
        let account = MemoryAccount::get_current();
        if let Some(tenant) = account.get_tenant() {
            request = request.header(TENANT_KEY_HEADER, u64::from(tenant));
        }
        let request = (request.body(message.clone().into()))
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
            401 => {
                self.secret.reload_value().await;
                if self.secret.get_value() != secret {
                    return self.send(address, message).await;
                }
                Err(TransportError::NotSent(format!(
                    "{address} belongs to another cluster, or has another peer secret"
                )))
            }
            status => {
                Err(TransportError::Unknown(format!("{address} replied with status {status}")))
            }
        }
    }
}
