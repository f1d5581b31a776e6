//! The identifier of a member.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Identifies one run of a node process. A restart at the same address gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    /// Among the evicted nodes, this stands for whatever a corrupt member list had recorded.
    pub const LOST_MEMBERS: Self = Self(0);

    /// These bits are a hash of the address, so the evicted ids show how often a host has crashed.
    const ADDRESS_MASK: u64 = (1 << 16) - 1;

    pub fn new(address: &str, random_bits: u64) -> Self {
        let hash = twox_hash::XxHash3_64::oneshot(address.as_bytes());
        Self(random_bits & !Self::ADDRESS_MASK | hash & Self::ADDRESS_MASK)
    }

    pub fn has_same_address_hash(self, other: Self) -> bool {
        (self.0 ^ other.0) & Self::ADDRESS_MASK == 0
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
