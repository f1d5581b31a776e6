//! Membership, failure detection and placement.
//!
//! Nothing here affects safety. This crate only says where a request should go and when a takeover
//! should be tried; the conditional writes of the log decide who owns a tenant.
//!
//! - The **member list** is one compare-and-swap object in the bucket. A process adds itself at
//!   start-up and removes itself after a drain. One member writes such changes in batches.
//! - Every member **probes** every other one. A probe and its reply each carry a [`PeerReport`]
//!   that names the members which its sender cannot reach.
//! - The [detector](lantern_control::detector) turns those reports into a verdict on each member. Only
//!   one that has **failed**, or that is no longer in the list, loses its tenants.
//! - Without a majority, a node **challenges** unreachable members in the list. A live member
//!   clears the challenge, and one that does not is evicted. So the survivors of a mass failure
//!   continue, while an isolated node takes nothing from the others.
//! - If all sides of such a **partition** are alive, the one that has clients evicts the others.
//! - The **planner** turns the loads of all members into a [`Plan`] of their roles for each tenant.
//! - Every message has a **protocol version**, and the list names the one that all members write.

mod bucket_health;
mod cluster;
mod evictions;
mod identity;
mod lease;
mod legacy;
mod list_change;
mod list_writer;
mod member_list;
mod membership;
mod memory_network;
mod partition;
mod plan;
mod planner;
mod probe;
mod protocol;
mod stream_progress;
mod successors;
mod transport;
mod upgrade;
mod view;
mod witness;
mod write_outage;

pub use bucket_health::CommitWait;
pub use cluster::{Cluster, ClusterError, ClusterOptions};
pub use identity::{
    BACKUP_CATALOG_KEY, BACKUP_TIME_KEY, DATABASE_ID_KEY, INCOMPLETE_RESTORE_PREFIX,
    create_database_id, read_database_id, refuse_backup, refuse_incomplete_restore,
    refuse_leftover_objects,
};
pub use lantern_control::{NodeId, detector::Verdict, stall::TransferTest};
pub use lease::MEMBERSHIP_LEASE_WAIT;
pub use member_list::{
    MEMBER_LIST_KEY, MemberListError, Peer, check_member_list, decode_write_version,
    encode_initial_member_list, is_initial_member_list,
};
pub use membership::MAX_DETECTION_TIME;
pub use memory_network::{MemoryNetwork, NetworkConditions};
pub use plan::{Assignment, HostId, PLAN_KEY, Plan, PlanUpdate, ShardAssignment, parse_run_key};
pub use planner::{
    CacheState, ChangeReason, CpuBacklog, CpuUsage, LARGE_OBJECT_DIVISOR, MAX_PLANNED_UTILIZATION,
    MAX_SMALL_TENANT_BYTES, MovingAverage, NodeLoad, Planner, RoleChange, TenantLoad,
    select_sharded_runs,
};
pub use probe::PeerReport;
pub use protocol::{Channel, Envelope, VersionRange};
pub use transport::{PeerTransport, TransportError, select_connection};
pub use view::{ClusterView, FailureExplanation, Health, MemberView};
