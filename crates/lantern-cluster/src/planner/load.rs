//! What each node reports to the planner.

use lantern_api::{Epoch, TenantName};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The capacity of a node, and what its tenants use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeLoad {
    pub id: NodeId,
    pub eligibility: Eligibility,
    /// The cores that tenants can use.
    pub core_count: f64,
    /// The work that one core does in a second, in a unit that all nodes share.
    pub core_speed: f64,
    pub cache_bytes: u64,
    /// The open tenants. An idle tenant is released, and so costs the planner nothing.
    pub tenants: Vec<TenantLoad>,
    /// The cores that the node uses as a reader of other nodes' tenants.
    pub reader_cores: Vec<(TenantName, f32)>,
}

/// Which roles a node may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Eligibility {
    /// It is draining.
    NoRoles,
    /// It has recently been unhealthy, or its report is outdated.
    PresentRoles,
    AllRoles,
}

/// What one tenant uses on its owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TenantLoad {
    pub name: TenantName,
    /// Decides between two nodes that report the same tenant.
    pub epoch: Epoch,
    /// CPU seconds a second for commits, checkpoints and merges.
    pub write_cores: f32,
    pub query_cores: f32,
    /// The bytes of its runs that a search ranks with.
    pub index_bytes: u64,
    /// The other bytes of its runs.
    pub payload_bytes: u64,
    /// Whether it is queried often enough to be worth caching.
    pub has_queries: bool,
    /// Whether its traffic has not been measured for a whole averaging period on this node.
    pub is_recently_opened: bool,
    pub is_movable: bool,
    /// The node from which it was taken over, if that has returned. Its cache may still hold it.
    pub former_owner: Option<NodeId>,
}
