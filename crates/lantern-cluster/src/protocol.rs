//! The framing and the versions of all messages between nodes.
//!
//! ```text
//! message     = version:u8 channel:u8 postcard(header) body
//! unsupported = 0xff min_version:u8 max_version:u8
//! ```
//!
//! The first byte and the `unsupported` reply never change. A node sends in the cluster's **write
//! version**, which the member list records, and replies in the version of the request. A release
//! that changes a message or a stored format raises [`VersionRange::CURRENT`]'s `max`, and uses the
//! change only once [`Cluster::get_write_version`] has reached that value.

use std::fmt;

use bytes::Bytes;
use lantern_api::RELEASE_0_4_WRITE_VERSION;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Cluster, TransportError};

const UNSUPPORTED_TAG: u8 = u8::MAX;

/// The protocol versions that a node can send and receive, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: u8,
    pub max: u8,
}

impl VersionRange {
    /// The versions of this release. The messages of Lantern 0.1 start with 0 or 1.
    pub const CURRENT: Self = Self { min: 2, max: RELEASE_0_4_WRITE_VERSION };

    pub(crate) fn contains(self, version: u8) -> bool {
        (self.min..=self.max).contains(&version)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} to {}", self.min, self.max)
    }
}

/// The layer that a message is for, and its kind of traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    Cluster,
    Node,
    /// The node's small reads from a cache home.
    QueryBlocks,
    /// The node's transfers of megabytes from and to a cache home.
    BulkBlocks,
}

/// The start of a message, which its reply repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub version: u8,
    pub channel: Channel,
}

impl Envelope {
    pub fn encode_message(self, header: &impl Serialize, body: &[u8]) -> Bytes {
        // The header of a reader's update has all its records, so the buffer must not grow by doubling.
        let header = &(self, header);
        let size = postcard::serialize_with_flavor(header, postcard::ser_flavors::Size::default());
        let bytes = Vec::with_capacity(size.unwrap_or(0) + body.len());
        let mut bytes = postcard::to_io(header, bytes).expect("a Vec accepts every write");
        bytes.extend_from_slice(body);
        bytes.into()
    }

    /// Returns the header and the body, or `None` if `message` is malformed or has another envelope.
    pub fn decode_message<T: DeserializeOwned>(self, message: &Bytes) -> Option<(T, Bytes)> {
        let ((envelope, header), body) = postcard::take_from_bytes::<(Self, T)>(message).ok()?;
        (envelope == self).then(|| (header, message.slice_ref(body)))
    }
}

impl Cluster {
    /// Returns the protocol version that every member supports and writes.
    pub fn get_write_version(&self) -> u8 {
        self.0.view.borrow().write_version.max(self.0.options.versions.min)
    }

    /// Sends a message in the write version, and returns the header and the body of the reply.
    pub async fn send_message<T: DeserializeOwned>(
        &self,
        address: &str,
        channel: Channel,
        header: &impl Serialize,
        body: &[u8],
    ) -> Result<(T, Bytes), TransportError> {
        let envelope = Envelope { version: self.get_write_version(), channel };
        let reply = self.0.transport.send(address, envelope.encode_message(header, body)).await?;
        if let [UNSUPPORTED_TAG, min, max] = *reply {
            let (version, supported) = (envelope.version, VersionRange { min, max });
            return Err(TransportError::Unsupported {
                address: address.into(),
                version,
                supported,
            });
        }
        (envelope.decode_message(&reply))
            .ok_or_else(|| TransportError::Unknown(format!("{address} sent a malformed reply")))
    }

    /// Decodes a message for the node. One of [`Channel::Cluster`] is answered here: `Err` is its reply.
    pub async fn receive_message<T: DeserializeOwned>(
        &self,
        message: &Bytes,
    ) -> Result<(Envelope, T, Bytes), Bytes> {
        if let [0 | 1, ..] = **message {
            self.0.eviction_notice_request.notify_waiters();
        }
        let versions = self.0.options.versions;
        let create_refusal = || Bytes::from(vec![UNSUPPORTED_TAG, versions.min, versions.max]);
        let envelope = (postcard::from_bytes::<Envelope>(message).ok())
            .filter(|envelope| versions.contains(envelope.version))
            .ok_or_else(create_refusal)?;
        if envelope.channel == Channel::Cluster {
            let (header, _) = envelope.decode_message(message).ok_or_else(create_refusal)?;
            return Err(Box::pin(self.handle_message(envelope, header)).await);
        }
        let (header, body) = envelope.decode_message(message).ok_or_else(create_refusal)?;
        Ok((envelope, header, body))
    }
}
