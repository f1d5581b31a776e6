//! Membership, failure detection and placement.

mod memory_network;
mod transport;

pub use memory_network::{MemoryNetwork, NetworkConditions};
pub use transport::{PeerTransport, TransportError};
