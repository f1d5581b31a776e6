//! Membership, failure detection and placement.
//!
//! Nothing here affects safety. This crate only says where a request should go and when a takeover
//! should be tried; the conditional writes of the log decide who owns a tenant.
//!
//! - The **member list** is one compare-and-swap object in the bucket. A process adds itself at
//!   start-up and removes itself after a drain.
//! - Every member **probes** every other one. A probe and its reply each carry a [`PeerReport`]
//!   that names the members which its sender cannot reach.
//! - A member has **failed** when a majority cannot reach it, when it reports that it has lost the
//!   bucket while most others have not, or when it is no longer in the list. Only a failed member
//!   loses its tenants.
//! - Without a majority, a node **challenges** unreachable members in the list. A live member
//!   clears the challenge, and one that does not is evicted. So the survivors of a mass failure
//!   continue, while an isolated node takes nothing from the others.

mod cache_placement;
mod cluster;
mod member_list;
mod membership;
mod memory_network;
mod probe;
mod rebalance;
mod transport;
mod view;

pub use cache_placement::{CachePlacement, CacheUsage, TenantSize};
pub use cluster::{Cluster, ClusterError, ClusterOptions};
pub use member_list::{MEMBER_LIST_KEY, NodeId, Peer, is_valid_member_list};
pub use memory_network::{MemoryNetwork, NetworkConditions};
pub use probe::{PROBE_TAG, PeerReport};
pub use rebalance::{get_max_target_load, get_mean_load, plan_drain, plan_rebalance};
pub use transport::{PeerTransport, TransportError};
pub use view::{ClusterView, Health, MemberView};
