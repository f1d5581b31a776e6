//! Tenant table, routing, takeovers, tail bound, memory budget and admission.
#![allow(unused)]

mod metrics;
mod options;
mod request;

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{ApiError, ClusterStatus, TenantList, TenantName};
use lantern_bucket::Bucket;
pub use lantern_cluster::{
    ClusterError, ClusterOptions, MemoryNetwork, NetworkConditions, PeerTransport, TransportError,
};
use lantern_runtime::Runtime;
pub use metrics::NodeMetrics;
pub use options::{Layout, NodeOptions};
pub use request::{NodeReply, NodeRequest};

/// Memory that is returned to the budget when this value is dropped.
pub struct Reservation;

/// One node of a cluster.
#[derive(Clone)]
pub struct Node;

impl Node {
    /// Probes the bucket's conditional writes, joins the cluster and starts the background tasks.
    /// Peers send messages as soon as the node has joined, so bind the listener first.
    pub async fn start(
        options: NodeOptions,
        runtime: Runtime,
        bucket: Bucket,
        transport: Arc<dyn PeerTransport>,
    ) -> Result<Self, ClusterError> {
        unimplemented!()
    }

    /// Reserves memory for a request body before it is read, or refuses with `overloaded`. Keep the
    /// result until the reply is ready.
    pub fn reserve_request(
        &self,
        tenant: &TenantName,
        body_bytes: usize,
    ) -> Result<Reservation, ApiError> {
        unimplemented!()
    }

    /// Executes a request here or on the tenant's owner. It always ends with a reply.
    pub async fn handle_request(&self, request: NodeRequest) -> NodeReply {
        unimplemented!()
    }

    /// Answers a message that another node has sent through its [`PeerTransport`].
    pub async fn handle_peer_message(&self, message: Bytes) -> Bytes {
        unimplemented!()
    }

    /// Returns up to `limit` tenant names that start with `prefix` and follow `cursor`.
    pub async fn list_tenants(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<TenantList, ApiError> {
        unimplemented!()
    }

    /// Asks every member for its state.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        unimplemented!()
    }

    pub fn get_metrics(&self) -> NodeMetrics {
        unimplemented!()
    }

    /// Returns whether the node is a healthy member, reaches the bucket and is not draining.
    pub fn is_ready(&self) -> bool {
        unimplemented!()
    }

    /// Hands every tenant over and leaves the cluster, within 25 s. The node goes on forwarding
    /// requests during and after the drain, so keep serving until this returns.
    pub async fn drain(&self) {
        unimplemented!()
    }
}
