//! One node of a cluster. [`Node`] composes these parts, each of which uses only those above it.
//!
//! | Part | Job |
//! |---|---|
//! | `Admission` | Accepts or refuses a request before it has cost much |
//! | `Ownership` | Opens, takes over and releases tenants, and bounds the tail |
//! | `ReplicaServer` | Executes queries for the owners of the tenants that this node reads |
//! | `HomeServer` | Sends payload blocks to the owners and readers of large tenants |
//! | `QueryDispatcher` | Keeps a tenant's readers up to date, and spreads its queries over them |
//! | `Executor` | Runs a request on an open tenant |
//! | `Router` | Takes a request to the tenant's owner, and keeps refused and unknown outcomes apart |
//! | `Collector` | Cleans up after former members |
//! | `Placement` | Reports the load to the planner, moves tenants and warms the cache |
//!
//! No decision on placement affects safety: a wrong one costs a redirect or a needless takeover,
//! and the log decides who owns a tenant.

mod admission;
mod backoff;
mod bounded_map;
mod collection;
mod commit_pressure;
mod context;
mod encoding;
mod errors;
mod execution;
mod failure_log;
mod failure_store;
mod homes;
mod listing;
mod memory;
mod message;
mod metrics;
mod multi_tenant;
mod node;
mod operation;
mod options;
mod ownership;
mod placement;
mod query_counts;
mod readers;
mod refusal_backlog;
mod replica_server;
mod request;
mod router;
mod shards;
mod status;
mod traffic;

pub use lantern_cluster::{
    BACKUP_TIME_KEY, ChangeReason, ClusterError, ClusterOptions, MemoryNetwork, NetworkConditions,
    PeerTransport, TransportError, refuse_backup, select_connection,
};
pub use lantern_log::LogOptions;
pub use lantern_tenant::TenantOptions;
pub use metrics::{NodeMetrics, RunMetrics};
pub use node::Node;
pub use options::{Layout, NodeOptions};
pub use request::{ForwardSpan, ForwardTracer, NodeReply, NodeRequest};
pub use traffic::RequestTimer;
