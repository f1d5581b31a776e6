//! The handles that all parts of a node share. The parts keep their own state private.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{ApiError, Gate, TenantOperation};
use lantern_cache::Cache;
use lantern_cluster::{
    ChangeReason, Channel, Cluster, Health, HostId, NodeId, Peer, TransportError,
};
use lantern_log::{Log, NodeIdentity};
use lantern_runtime::{Runtime, Timestamp};
use lantern_tenant::TenantContext;
use serde::de::DeserializeOwned;

use crate::{
    NodeOptions,
    errors::EXPIRED_WRITE_REASON,
    failure_log::FailureLog,
    listing::ListingLimiter,
    memory::MemoryLimit,
    message::{AttemptResult, Message},
    operation::classify_operation,
};

/// A node that has been unable to use the bucket for this long is not ready.
const MAX_READY_BUCKET_STALL: Duration = Duration::from_secs(5);

pub(crate) struct NodeContext {
    pub options: NodeOptions,
    pub memory: MemoryLimit,
    pub runtime: Runtime,
    pub cluster: Cluster,
    pub log: Log,
    /// The shared stream that the node has named when it joined, until it is used.
    pub first_stream: parking_lot::Mutex<Option<lantern_log::Stream>>,
    pub cache: Cache,
    pub tenant_context: TenantContext,
    pub counters: Counters,
    pub listing_limiter: ListingLimiter,
    pub failures: Arc<FailureLog>,
    pub start_time: Duration,
}

impl NodeContext {
    /// Completes as soon as [`Self::has_failed`] is true.
    pub async fn wait_until_failed(&self) {
        self.cluster.wait_unhealthy(self.get_local().id).await;
    }

    /// Sends a message and waits for the reply, until `peer` stops being healthy.
    pub async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: &Peer,
        header: &Message,
        body: &[u8],
    ) -> Result<(T, Bytes), TransportError> {
        let cluster = &self.cluster;
        let reply = tokio::select! {
            biased;
            reply = cluster.send_message(&peer.address, Channel::Node, header, body) => reply,
            () = cluster.wait_unhealthy(peer.id) => {
                Err(TransportError::Unknown(format!("{} stopped responding", peer.address)))
            }
        };
        match &reply {
            Ok(_) => cluster.record_reply(peer.id),
            Err(_) => cluster.request_probe(peer.id),
        }
        reply
    }

    /// Returns whether the node is a healthy member, reaches the bucket and is not draining.
    pub fn is_ready(&self) -> bool {
        !self.is_draining()
            && !self.has_failed()
            && self.cluster.get_bucket_stall() < MAX_READY_BUCKET_STALL
    }

    /// Returns whether clients should use this node. If most members have lost the bucket too, none is
    /// better, and a load balancer without a backend would also stop the queries with `allow_stale`.
    pub fn accepts_clients(&self) -> bool {
        self.is_ready()
            || (!self.is_draining()
                && !self.has_failed()
                && self.cluster.get_view().has_bucket_outage())
    }

    pub fn get_local(&self) -> &Peer {
        self.cluster.get_local()
    }

    pub fn get_host(&self) -> HostId {
        self.get_local().into()
    }

    /// Returns the result of an attempt that must not go on, because `write_deadline` has passed.
    pub fn refuse_expired_write(&self, write_deadline: Option<Timestamp>) -> Option<AttemptResult> {
        let deadline = write_deadline?;
        (self.runtime.read_timestamp().measure_time_until(deadline).is_zero())
            .then(|| AttemptResult::Retry { reason: EXPIRED_WRITE_REASON.to_owned() })
    }

    /// Returns the result of an attempt that must not go on, because no clock can date its changes.
    pub fn refuse_undatable_write(&self, operation: &TenantOperation) -> Option<AttemptResult> {
        let clock = self.cache.get_bucket().get_clock()?;
        (classify_operation(operation).has_effect() && !clock.has_upper_bound()).then(|| {
            let reason = "the clocks of all nodes are over 25 hours from the bucket's".to_owned();
            AttemptResult::Retry { reason }
        })
    }

    pub fn is_draining(&self) -> bool {
        self.cluster.is_draining()
    }

    /// Returns whether the other members consider this node failed, or have evicted it.
    pub fn has_failed(&self) -> bool {
        self.cluster.get_view().get_health(self.get_local().id) == Health::Failed
    }
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn increment(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    pub fn get_value(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub commits: Counter,
    pub queries: Counter,
    pub reader_queries: Counter,
    pub reader_fallbacks: Counter,
    pub shard_requests: Counter,
    pub shard_retries: Counter,
    pub shard_fallbacks: Counter,
    pub forwards: Counter,
    pub refusals: [Counter; Gate::NAMES.len()],
    pub role_changes: [Counter; ChangeReason::NAMES.len()],
    pub takeovers: Counter,
    pub moves: Counter,
    pub idle_releases: Counter,
}

impl Counters {
    /// Counts `error` if it is `overloaded`.
    pub fn record_refusal(&self, error: &ApiError) {
        error.find_gate_index().inspect(|index| self.refusals[*index].increment());
    }
}

pub(crate) fn convert_identity(identity: &NodeIdentity) -> Peer {
    Peer { id: NodeId(identity.instance_id), address: identity.address.as_str().into() }
}
