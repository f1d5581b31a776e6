//! Searches a tenant whose index exceeds one node's cache.
//!
//! The tenant keeps one log and one owner. The planner divides its large runs into *shards*, each
//! with two *holders* that cache its index. The owner fixes the position of a query, searches the
//! memtable and the small runs, and sends each phase of a search to one holder of each shard.
//!
//! A holder does not follow the log. Each request names the exact dead rows, overlays and schema of
//! the owner's snapshot, so a holder's reply is the one that the owner would compute, and the
//! owner's barrier or lease covers it. The owner's view also keeps the runs in the bucket meanwhile.
//!
//! The phases of one query share a *session* on the holder, which keeps the results of its filters. It
//! is only a cache, so any phase can go to another holder.
//!
//! - A **slow** holder's request is also sent to the other holder, unless the first is computing it.
//! - A **cold** holder gets requests only if no other node has more of the index. So the owner goes on
//!   searching the output of a merge until a holder has downloaded it.
//! - If **both** holders fail or are silent, the owner searches the shard itself, from the bucket if
//!   necessary. So no result is partial, and only the owner reports a missing or damaged object.
//!
//! The operators that have no phases, such as `scan`, key lookups and merges, run on the owner and
//! read the blocks of the index from the holders, as `homes` reads the payload.

mod link;
mod router;
mod server;
mod session;

use std::time::Duration;

use bytes::Bytes;
use lantern_api::{ApiError, TenantName};
use lantern_snapshot::ShardState;
use serde::{Deserialize, Serialize};

pub(crate) use self::{router::ShardClient, server::ShardServer};

/// The header of one phase of a search. The body is the request for a [`lantern_query::PhaseSession`].
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardRequest {
    tenant: TenantName,
    state: ShardState,
    timeout: Duration,
    /// Whether a holder has answered an earlier phase of this query. An overloaded holder refuses
    /// only new queries, so that the work of the others is not lost.
    is_admitted: bool,
    /// The phases with one id have the same `state`. Release 0.4.0 neither sends nor reads it.
    #[serde(default)]
    session_id: Option<SessionId>,
    /// Whether the query is a [`TaskSize::Short`](lantern_scheduler::TaskSize::Short) task on the owner.
    #[serde(default)]
    is_short: bool,
}

/// A random number that names the session of one query on one holder.
pub(crate) type SessionId = u128;

/// The id of the session that the holder has kept, if any, and the reply to the phase.
pub(crate) type ShardReply = (Option<SessionId>, Bytes);

/// Why a holder did not answer a [`ShardRequest`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ShardRefusal {
    /// It lacks a value or a filter that the request omits.
    IncompleteState,
    /// It has no CPU time, memory or bucket requests for the tenant.
    Overloaded(ApiError),
    /// The query is invalid, or exceeds a limit. That may be the holder's own memory limit.
    InvalidQuery(ApiError),
    /// It failed in any other way, for example to read an object.
    Failed,
}
