//! The protocol by which other nodes, the tenant's readers, execute its queries.
//!
//! The owner sends each reader a checkpoint and the confirmed records after it. It then passes
//! queries on with a [`ReadPosition`], and releases their answers under its own barrier or lease.
//! Three rules make such an answer one that the owner could have given:
//!
//! 1. Only confirmed records are sent, so a reader's state is always a prefix of the log.
//! 2. A reader never mixes or answers for two [`FeedOrigin`]s.
//! 3. A reader answers only at or after the position that came with the query.
//!
//! Messages may be lost, repeated and reordered. The owner acknowledges commits without them.

use bytes::Bytes;
use lantern_api::{Epoch, ErrorCode, Position};
use serde::{Deserialize, Serialize};

use crate::TenantError;

/// The owner whose records and positions a message has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedOrigin {
    pub incarnation: Epoch,
    pub epoch: Epoch,
}

impl FeedOrigin {
    pub fn from_log(log: &lantern_log::TenantLog) -> Self {
        Self { incarnation: log.get_incarnation(), epoch: log.get_epoch() }
    }
}

/// A snapshot that the manifest has held.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FeedCheckpoint {
    /// Rises within an epoch. A merge changes the snapshot, but not the position.
    pub number: u64,
    pub position: Position,
    pub encoded_snapshot: Bytes,
}

/// What a reader lacks. An empty update keeps its replica from expiring.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedUpdate {
    pub(crate) origin: FeedOrigin,
    pub(crate) checkpoint: Option<FeedCheckpoint>,
    pub(crate) records: Vec<(Position, Bytes)>,
}

/// A reader's reply to a [`FeedUpdate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderStatus {
    /// The position up to which it has every record.
    pub position: Position,
    /// The numbers of its newest checkpoint, and of the one that its queries read.
    pub(crate) newest_number: u64,
    pub(crate) serving_number: Option<u64>,
}

impl ReaderStatus {
    /// Returns whether the reader has cached the index of a checkpoint.
    pub fn is_serving(&self) -> bool {
        self.serving_number.is_some()
    }
}

/// The lowest position at which a reader may answer one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPosition {
    pub(crate) origin: FeedOrigin,
    pub(crate) position: Position,
}

/// Why a reader did not answer a query. No client sees this: the query runs elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReaderRefusal {
    /// It has no replica of that origin, is cold, lags or cannot read an object.
    NotReady,
    /// It has no CPU time or memory for this query.
    Overloaded,
    /// The result has a cursor or is an error, and only the owner returns those.
    NeedsOwner,
}

impl From<TenantError> for ReaderRefusal {
    fn from(error: TenantError) -> Self {
        match error {
            TenantError::Api(error) if error.code == ErrorCode::Overloaded => Self::Overloaded,
            TenantError::Api(error)
                if error.code != ErrorCode::Unavailable && !error.code.is_unreadable_data() =>
            {
                Self::NeedsOwner
            }
            _ => Self::NotReady,
        }
    }
}
