//! Faults aimed at one step of the protocol, which is recognized from the bucket request.

use std::time::Duration;

use bytes::Bytes;
use lantern_log::{
    Manifest, ManifestState, STREAM_PREFIX,
    format::{HEADER_BYTES, decode_manifest},
    parse_manifest_key,
};

pub(crate) const MEMBER_LIST_KEY: &str = "cluster/members";

/// The purpose of a bucket request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    ReadManifest,
    /// The manifest writes, by the transition that they make.
    Claim,
    Open,
    Checkpoint,
    Release,
    Tombstone,
    WriteSeal,
    WriteSegment,
    ReadSlot,
    ReadTrim,
    WriteTrim,
    /// Runs, deletion marks and blobs.
    WriteData,
    ReadData,
    WriteMembers,
    Delete,
    Other,
}

impl Step {
    /// The steps of a takeover, in order.
    pub const TAKEOVER: [Self; 7] = [
        Self::ReadManifest,
        Self::Claim,
        Self::ReadTrim,
        Self::ReadSlot,
        Self::WriteSeal,
        Self::Open,
        Self::Checkpoint,
    ];

    pub(crate) const OTHERS: [Self; 8] = [
        Self::Release,
        Self::Tombstone,
        Self::WriteSegment,
        Self::WriteTrim,
        Self::WriteData,
        Self::ReadData,
        Self::WriteMembers,
        Self::Delete,
    ];

    pub(crate) fn classify_read(key: &str) -> Self {
        match key {
            _ if parse_manifest_key(key).is_some() => Self::ReadManifest,
            _ if key.starts_with(STREAM_PREFIX) && key.ends_with("/trim") => Self::ReadTrim,
            _ if key.starts_with(STREAM_PREFIX) => Self::ReadSlot,
            _ if is_data_key(key) => Self::ReadData,
            _ => Self::Other,
        }
    }

    /// `current` is the object that the bucket holds under `key` when the PUT is sent.
    pub(crate) fn classify_write(key: &str, content: &Bytes, current: Option<Bytes>) -> Self {
        let Some(manifest) = parse_manifest(key, content) else {
            return match Self::classify_read(key) {
                Self::ReadTrim => Self::WriteTrim,
                Self::ReadSlot if content.len() == HEADER_BYTES => Self::WriteSeal,
                Self::ReadSlot => Self::WriteSegment,
                Self::ReadData => Self::WriteData,
                _ if key == MEMBER_LIST_KEY => Self::WriteMembers,
                _ => Self::Other,
            };
        };
        let previous = current.and_then(|content| parse_manifest(key, &content));
        match manifest.state {
            ManifestState::Recovering => Self::Claim,
            ManifestState::Released => Self::Release,
            ManifestState::Deleted => Self::Tombstone,
            ManifestState::Open if previous.is_some_and(|old| old.state == manifest.state) => {
                Self::Checkpoint
            }
            ManifestState::Open => Self::Open,
        }
    }
}

pub(crate) fn is_data_key(key: &str) -> bool {
    key.starts_with("runs/") || key.starts_with("blobs/")
}

pub(crate) fn parse_manifest(key: &str, content: &Bytes) -> Option<Manifest> {
    decode_manifest(&parse_manifest_key(key)?, content).ok()
}

/// What happens to the request that triggers a [`Trap`], or to its node.
#[derive(Clone, Copy, Debug)]
pub enum TrapAction {
    /// The node crashes before it sends the request, and restarts after the duration.
    CrashBefore(Duration),
    /// The node crashes while the request is in flight.
    CrashDuring(Duration),
    /// The node is paused before it sends the request.
    PauseBefore(Duration),
    /// The node is paused while the request is in flight.
    PauseDuring(Duration),
    /// Every request of the node for that key reaches the bucket only when the duration has
    /// passed, even if the node has given up or crashed by then.
    DelayRequests(Duration),
    /// For the duration, the node's requests for that key take effect but fail.
    LoseResponses(Duration),
}

/// Acts once, on a request of any node.
#[derive(Clone, Copy, Debug)]
pub struct Trap {
    pub step: Step,
    /// The number of matching requests that pass first.
    pub skip_count: u32,
    pub action: TrapAction,
}
