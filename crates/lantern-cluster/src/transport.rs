//! The interface through which nodes exchange messages.

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Channel, Envelope, VersionRange};

const MAX_SMALL_MESSAGE_BYTES: usize = 256 << 10;

/// Returns the index of the connection for `message`, so that a probe never queues behind other
/// traffic, nor a commit behind a 32 MiB one, nor a query's blocks behind a merge's.
pub fn select_connection(message: &[u8]) -> usize {
    match postcard::from_bytes::<Envelope>(message).map(|envelope| envelope.channel) {
        Ok(Channel::Cluster) | Err(_) => 0,
        Ok(Channel::Node) if message.len() <= MAX_SMALL_MESSAGE_BYTES => 1,
        Ok(Channel::Node) => 2,
        Ok(Channel::QueryBlocks) => 3,
        Ok(Channel::BulkBlocks) => 4,
    }
}

/// Delivers an opaque message to the node at an address and returns its reply.
///
/// An implementation sends each message at most once and needs no timeout of its own: the caller
/// drops the future when it stops waiting.
#[async_trait]
pub trait PeerTransport: Send + Sync + 'static {
    /// Sends `message` to the node that advertises the URL `address`.
    async fn send(&self, address: &str, message: Bytes) -> Result<Bytes, TransportError>;
}

/// Why a message got no reply. The variant decides whether a commit is `refused` or `unknown`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// The peer has not processed the message and never will, as after a refused connection.
    #[error("the message was not sent: {0}")]
    NotSent(String),
    /// The peer cannot decode the message, and has not processed it.
    #[error(
        "{address} cannot decode a message of protocol version {version}; it supports {supported}"
    )]
    Unsupported { address: String, version: u8, supported: VersionRange },
    /// The peer supports the protocol version but not this message, and has not processed it.
    #[error("{address} does not support this message, and may need an upgrade: {reason}")]
    UnsupportedMessage { address: String, reason: String },
    /// The peer had no memory for the message or, if it `is_processed`, this node none for the reply.
    #[error("{reason}")]
    MemoryRefused { reason: String, is_processed: bool },
    /// The peer may have processed the message, or may process it later.
    #[error("the reply was lost: {0}")]
    Unknown(String),
}
