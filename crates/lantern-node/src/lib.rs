//! One node of a cluster: tenant table, routing, takeovers, tail bound, memory budget, admission.
//!
//! `fencing` ties a change to one incarnation of its tenant, so that a second copy, or one that
//! waited through one of the node's `pauses`, does nothing. A request then passes these modules:
//!
//! 1. `routing` picks the node that should serve it, and repeats that until one does. It is the only
//!    loop between nodes, and it remembers whether any attempt has an unknown outcome.
//! 2. `serving` runs on the picked node. It finds the tenant in the `table`, or has `acquisition`
//!    read the manifest and open, take over or create the tenant, or names the real owner.
//! 3. `execution` reserves `memory`, passes `admission` and calls the tenant.
//!
//! Background tasks bound the tail (`tail`), sample loads and release idle tenants (`maintenance`),
//! move tenants (`rebalancing`, `spreading`, `handover`), download cold ones (`warming`),
//! take over and collect what failed nodes leave (`collection`),
//! and remove deleted data from the cache (`erasure`).
//!
//! No decision on placement affects safety: a wrong one costs a redirect or a needless takeover,
//! and the log decides who owns a tenant.

// The `Send` check of a task descends through every future down to the bucket.
#![recursion_limit = "256"]

mod acquisition;
mod activity;
mod admission;
mod clock_echo;
mod collection;
mod damaged_tenants;
mod departure;
mod erasure;
mod execution;
mod fencing;
mod handover;
mod listing;
mod maintenance;
mod memory;
mod message;
mod metrics;
mod node;
mod options;
mod pauses;
mod rebalancing;
mod request;
mod routing;
mod serving;
mod spreading;
mod status;
mod table;
mod tail;
mod warming;

pub use lantern_cluster::{
    ClusterError, ClusterOptions, MemoryNetwork, NetworkConditions, PeerTransport, TransportError,
};
pub use lantern_log::LogOptions;
pub use lantern_tenant::TenantOptions;
pub use metrics::{NodeMetrics, RunMetrics};
pub use node::Node;
pub use options::{Layout, NodeOptions};
pub use request::{NodeReply, NodeRequest};
