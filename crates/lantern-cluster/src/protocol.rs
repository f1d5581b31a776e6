//! The framing and the versions of all messages between nodes.
//!
//! ```text
//! message     = version:u8 channel:u8 header_length:u32le header body
//! unsupported = 0xff min_version:u8 max_version:u8 reason
//! ```
//!
//! A node sends in the cluster's **write version**, which the member list records, and replies in
//! the version of the request. The header has the tagged encoding, so fields and messages can be
//! added without a new version, by the rules in [`lantern_encoding`]. The body is never parsed or
//! copied by the decoder.
//!
//! The first byte and the `unsupported` reply never change. Its `reason` is the decoder's error for
//! the header of a supported version, and is empty otherwise.

use std::fmt;

use bytes::Bytes;
use lantern_api::{RELEASE_0_4_WRITE_VERSION, RELEASE_0_5_WRITE_VERSION, abbreviate_text};
use lantern_encoding::{Encoding, MalformedValue};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Cluster, TransportError};

pub(crate) const UNSUPPORTED_TAG: u8 = u8::MAX;

/// The size of the version and the channel, and the offset of the header after its length.
const ENVELOPE_BYTES: usize = 2;
const HEADER_OFFSET: usize = ENVELOPE_BYTES + size_of::<u32>();

/// The protocol versions that a node can send and receive, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: u8,
    pub max: u8,
}

impl VersionRange {
    /// The versions of this release. `min` is the highest version of the previous release.
    pub const CURRENT: Self =
        Self { min: RELEASE_0_4_WRITE_VERSION, max: RELEASE_0_5_WRITE_VERSION };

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
        let prefix: [u8; HEADER_OFFSET] = [self.version, self.channel as u8, 0, 0, 0, 0];
        let mut bytes = Encoding::Tagged.encode_value(&prefix, header, body);
        let header_length = (bytes.len() - HEADER_OFFSET - body.len()) as u32;
        bytes[ENVELOPE_BYTES..HEADER_OFFSET].copy_from_slice(&header_length.to_le_bytes());
        bytes.into()
    }

    /// Returns the header and the body of `message`, which must have this envelope.
    pub fn decode_message<T: DeserializeOwned>(
        self,
        message: &Bytes,
    ) -> Result<(T, Bytes), MalformedValue> {
        let content = (message.strip_prefix(&[self.version, self.channel as u8]))
            .ok_or_else(|| MalformedValue(format!("the message does not start with {self:?}")))?;
        let (header, body) = (content.split_first_chunk())
            .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize))
            .ok_or_else(|| MalformedValue("the header is truncated".into()))?;
        Ok((Encoding::Tagged.decode_value(header)?, message.slice_ref(body)))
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
        match *reply {
            [UNSUPPORTED_TAG, min, max] => Err(TransportError::Unsupported {
                address: address.into(),
                version: envelope.version,
                supported: VersionRange { min, max },
            }),
            [UNSUPPORTED_TAG, _, _, ref reason @ ..] => Err(TransportError::UnsupportedMessage {
                address: address.into(),
                reason: String::from_utf8_lossy(reason).into(),
            }),
            _ => envelope.decode_message(&reply).map_err(|error| {
                TransportError::Unknown(format!("{address} sent a malformed reply: {error}"))
            }),
        }
    }

    /// Decodes a message for the node. One of [`Channel::Cluster`] is answered here: `Err` is its reply.
    pub async fn receive_message<T: DeserializeOwned>(
        &self,
        message: &Bytes,
    ) -> Result<(Envelope, T, Bytes), Bytes> {
        let versions = self.0.options.versions;
        let refusal = [UNSUPPORTED_TAG, versions.min, versions.max];
        let envelope = (postcard::from_bytes::<Envelope>(message).ok())
            .filter(|envelope| versions.contains(envelope.version))
            .ok_or_else(|| Bytes::copy_from_slice(&refusal))?;
        let encode_refusal = |MalformedValue(reason)| {
            Bytes::from([&refusal, abbreviate_text(&reason).as_bytes()].concat())
        };
        if envelope.channel == Channel::Cluster {
            let (header, body) = envelope.decode_message(message).map_err(encode_refusal)?;
            return Err(Box::pin(self.handle_message(envelope, header, &body)).await);
        }
        let (header, body) = envelope.decode_message(message).map_err(encode_refusal)?;
        Ok((envelope, header, body))
    }
}
