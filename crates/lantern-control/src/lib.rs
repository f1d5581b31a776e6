//! The decisions of the cluster, without I/O, tasks or locks.
//!
//! Each function gets its evidence and the time as arguments. `lantern-cluster` gathers that evidence,
//! and carries out the results.
//!
//! | Module | Decides |
//! |---|---|
//! | [`stall`] | For how long a node has kept commits waiting for the bucket |
//! | [`trial`] | Whether the bucket works for a node, from single attempts |
//! | [`detector`] | Whether a member has failed, and why |
//! | [`budget`] | Whether the cluster may evict a member that still works in part |

pub mod budget;
pub mod detector;
mod node_id;
pub mod stall;
pub mod trial;

pub use node_id::NodeId;

/// A failed node's tenants are divided among this many members, which are also the witnesses of its stall.
pub const MAX_SUCCESSOR_COUNT: usize = 8;
