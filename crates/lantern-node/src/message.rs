//! The messages between nodes, apart from probes: a header and an unparsed body.
//!
//! [`lantern_encoding`] has the rules for adding a field or a message.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{ClockSample, Epoch, RequestConditions, TenantName, TenantOperation};
use lantern_cluster::{Envelope, HostId, NodeId, NodeLoad, Peer};
use lantern_log::SealRequest;
use lantern_runtime::Timestamp;
use lantern_tenant::{FeedUpdate, QueryCountReport, ReadPosition};
use serde::{Deserialize, Serialize};

use crate::{
    NodeReply,
    homes::BlockRequest,
    shards::{SessionId, ShardRequest},
};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Serve the request whose body follows. The reply is an [`AttemptResult`] and its body.
    Serve(ForwardedRequest),
    /// Warm the cache for a move, with the checkpoint state in the body.
    /// The reply is a [`MoveReadiness`].
    PrepareMove { tenant: TenantName, has_queries: bool, max_wait: Duration },
    /// Open a tenant that the sender has just released. The reply says whether it is open.
    FinishMove { tenant: TenantName },
    /// The sender has lost this tenant. The reply says whether the receiver owns it and has the report.
    ReportQueryCount { tenant: TenantName, report: QueryCountReport },
    /// The reply is a [`NodeReport`](crate::status::NodeReport).
    GetStatus,
    /// Stop a tenant whose manifest is damaged. The reply says whether it is no longer served.
    StopDamagedTenant { tenant: TenantName },
    /// The sender has recreated a tenant, so the incarnation that routers have cached is outdated.
    RecordIncarnation { tenant: TenantName, incarnation: Epoch },
    /// The reply is an optional [`ReaderStatus`](lantern_tenant::ReaderStatus).
    UpdateReplica { tenant: TenantName, update: FeedUpdate },
    /// Run the query in the body. The reply is `Ok(())` and the response, or a
    /// [`ReaderRefusal`](lantern_tenant::ReaderRefusal).
    QueryReplica { tenant: TenantName, position: ReadPosition, timeout: Duration },
    /// Names tenants and the checkpoint states that the sender has. The reply is [`CheckpointStates`].
    GetCheckpoints { checksums: Vec<(TenantName, Option<u64>)> },
    /// The reply says for each request whether it is a hit. Its body has the blocks of the hits.
    ReadBlocks { tenant: TenantName, requests: Vec<BlockRequest> },
    /// Needs write version 6. The reply says whether the range is cached, and its body has the bytes.
    ReadRange { tenant: TenantName, request: BlockRequest },
    /// The reply is an optional [`LoadReport`].
    GetLoad,
    /// Adopt the [`PlanUpdate`](lantern_cluster::PlanUpdate) in the body.
    UpdatePlan { planner: NodeId },
    /// Seal a shared stream for the sender. The reply is an optional [`lantern_log::VerifiedEnd`].
    SealStream(SealRequest),
    /// The reply lists the objects that the tenant's running merges have uploaded.
    GetMergeOutputs { tenant: TenantName },
    /// Run the phase of a search in the body. The reply is a [`ShardReply`](crate::shards::ShardReply) or a
    /// [`ShardRefusal`](crate::shards::ShardRefusal).
    SearchShard(ShardRequest),
    /// The reply has, for each run in the receiver's shards, the bytes of its index that are not cached.
    GetMissingIndexBytes { tenant: TenantName },
    /// The reply is the time for which the phases of the session have computed.
    GetSessionCpuTime { tenant: TenantName, session_id: SessionId },
    /// The query of the session has ended.
    CloseSession { tenant: TenantName, session_id: SessionId },
}

/// A [`NodeRequest`](crate::NodeRequest) without its body.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ForwardedRequest {
    pub tenant: TenantName,
    pub operation: TenantOperation,
    pub conditions: RequestConditions,
    pub trace_id: u128,
    pub routing: RoutingContext,
}

/// The named tenants that are open and queried, each with its state if that has changed.
pub(crate) type CheckpointStates = Vec<(TenantName, Option<Bytes>)>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LoadReport {
    pub load: NodeLoad,
    /// Identifies the plan that the sender has.
    pub plan_checksum: u64,
    /// The hosts that the sender has seen fail repeatedly. The planner may be one of them, and
    /// then knows nothing of that.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub flapping_hosts: BTreeSet<HostId>,
}

/// The state of the target of a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MoveReadiness {
    Warm,
    Declined,
    /// It can serve the tenant, but its cache lacks `missing_bytes`.
    Incomplete {
        missing_bytes: u64,
        is_downloading: bool,
    },
}

/// What the routing node knows that the serving node needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoutingContext {
    /// The owner that the routing node cannot use. If it is still the owner and is healthy from the
    /// serving node, that node relays the request.
    pub unusable_owner: Option<NodeId>,
    /// Whether the serving node was chosen to take over from `unusable_owner`, once that has failed.
    pub is_successor: bool,
    pub fence: Fence,
    /// The time since the request reached the first node, which counts towards its timeout.
    pub request_age: Duration,
    /// A write must not start from this time on. It is on the monotonic clock of the node that holds
    /// this value, which in a message is the receiver.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub write_deadline: Option<Duration>,
    /// In a message, the process whose clock `write_deadline` is on. Release 0.4.0 does not send it.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub deadline_clock: Option<NodeId>,
    /// `write_deadline` on this node's wall clock. It is never sent, since that clock may be wrong.
    #[serde(skip)]
    pub unix_deadline: Option<Duration>,
}

impl RoutingContext {
    /// Returns the deadline on both clocks of this node. The write expires when either reaches it.
    pub fn get_write_deadline(self) -> Option<Timestamp> {
        Some(Timestamp { monotonic_time: self.write_deadline?, unix_time: self.unix_deadline? })
    }

    pub fn with_write_deadline(self, deadline: Option<Timestamp>) -> Self {
        let (write_deadline, unix_deadline) =
            deadline.map(|time| (time.monotonic_time, time.unix_time)).unzip();
        Self { write_deadline, unix_deadline, ..self }
    }
}

/// Keeps a copy of a request that arrives late from taking effect. A fence without a value admits
/// nothing, and the reply is [`AttemptResult::Fenced`] with the present one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fence {
    #[default]
    Absent,
    /// For a change that has neither a request id nor a generation, and must not cross a takeover.
    Epoch(Option<Epoch>),
    /// For a change with a request id, which must not reach a recreated tenant: that has no record
    /// of the id, and would commit it a second time.
    Incarnation(Option<Epoch>),
}

impl Fence {
    /// Returns the value that this fence would have to name, if it names another.
    pub fn find_mismatch(self, epoch: Epoch, incarnation: Epoch) -> Option<Epoch> {
        match self {
            Self::Absent => None,
            Self::Epoch(expected) => Some(epoch).filter(|_| expected != Some(epoch)),
            Self::Incarnation(expected) => {
                Some(incarnation).filter(|_| expected != Some(incarnation))
            }
        }
    }

    pub fn admits_nothing(self) -> bool {
        matches!(self, Self::Epoch(None) | Self::Incarnation(None))
    }
}

/// The result of one attempt to have a request served. Only [`AttemptResult::Reply`] and
/// [`AttemptResult::Interrupted`] can have had an effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum AttemptResult {
    Reply(#[serde(with = "ReplyHeader")] NodeReply),
    /// This node owns the tenant.
    Redirect(Peer),
    /// The tenant needs a new owner, and the serving node cannot become that.
    Declined,
    /// The fence must name this epoch or incarnation.
    Fenced(Epoch),
    /// Try again shortly.
    Retry {
        reason: String,
    },
    /// The outcome of this attempt is unknown.
    Interrupted {
        reason: String,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "NodeReply")]
struct ReplyHeader {
    status: u16,
    #[serde(skip)]
    body: Bytes,
    owner: Option<Arc<str>>,
    clock: Option<ClockSample>,
}

impl AttemptResult {
    pub fn encode(&self, envelope: Envelope) -> Bytes {
        match self {
            Self::Reply(reply) => envelope.encode_message(self, &reply.body),
            _ => envelope.encode_message(self, &[]),
        }
    }

    pub fn attach_body(self, body: Bytes) -> Self {
        match self {
            Self::Reply(reply) => Self::Reply(NodeReply { body, ..reply }),
            attempt => attempt,
        }
    }
}

#[cfg(test)]
mod tests {
    use lantern_cluster::{Channel, VersionRange};
    use lantern_encoding::samples::check_samples;
    use lantern_tenant::{ReaderRefusal, ReaderStatus};
    use proptest::prelude::*;

    use super::*;
    use crate::status::NodeReport;

    #[test]
    fn released_encodings_are_unchanged() {
        let samples = include_str!("encoding_samples.json");
        check_samples::<Message>(samples, "Message");
        check_samples::<ForwardedRequest>(samples, "ForwardedRequest");
        check_samples::<Vec<TenantOperation>>(samples, "Vec<TenantOperation>");
        check_samples::<AttemptResult>(samples, "AttemptResult");
        check_samples::<MoveReadiness>(samples, "MoveReadiness");
        check_samples::<ReaderStatus>(samples, "ReaderStatus");
        check_samples::<Result<(), ReaderRefusal>>(samples, "Result<(), ReaderRefusal>");
        check_samples::<LoadReport>(samples, "LoadReport");
        check_samples::<NodeReport>(samples, "NodeReport");
    }

    proptest! {
        #[test]
        fn messages_round_trip_and_survive_mutation(
            request_id in ".{0,40}",
            body: Vec<u8>,
            trace_id: u128,
            index: prop::sample::Index,
            byte: u8,
        ) {
            let header = Message::Serve(ForwardedRequest {
                tenant: TenantName::new("tenant").unwrap(),
                operation: TenantOperation::GetRequest { request_id },
                conditions: RequestConditions { incarnation: Some(Epoch(3)), ..Default::default() },
                trace_id,
                routing: RoutingContext { unusable_owner: Some(NodeId(7)), is_successor: true, fence: Fence::Epoch(None), request_age: Duration::from_millis(3), ..Default::default() },
            });
            let envelope = Envelope { version: VersionRange::CURRENT.max, channel: Channel::Node };
            let message = envelope.encode_message(&header, &body);
            prop_assert_eq!(envelope.decode_message::<Message>(&message), Ok((header, Bytes::from(body.clone()))));

            let attempt = AttemptResult::Reply(NodeReply { status: 200, body: body.into(), owner: None, clock: None });
            let (decoded, reply_body) = envelope.decode_message::<AttemptResult>(&attempt.encode(envelope)).unwrap();
            prop_assert_eq!(decoded.attach_body(reply_body), attempt);

            let mut mutated = message.to_vec();
            mutated[index.index(message.len())] = byte;
            if let Ok((_, body)) = envelope.decode_message::<Message>(&mutated.into()) {
                prop_assert!(body.len() < message.len());
            }
        }
    }
}
