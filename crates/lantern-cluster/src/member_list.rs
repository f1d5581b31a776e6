//! The `cluster/members` object and its encoding.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The bucket key of the member list.
pub const MEMBER_LIST_KEY: &str = "cluster/members";

const MAGIC: &[u8; 4] = b"LNML";
const FORMAT_VERSION: u8 = 1;

/// Identifies one run of a node process. A restart at the same address gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// A node process and the URL that it advertises.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub id: NodeId,
    pub address: Arc<str>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub peer: Peer,
    /// The shared stream that the member writes, if any.
    pub stream: Option<String>,
    /// The nonce of a challenge that nobody has cleared yet.
    pub challenge: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberList {
    /// Rises with each write, so that copies that arrive by gossip can be ordered.
    pub version: u64,
    /// Makes the bytes of each write unique.
    pub nonce: u64,
    pub members: Vec<Member>,
    /// Streams without a writer whose tails have not been collected yet.
    pub orphaned_streams: Vec<String>,
    /// Former members that left without releasing their tenants, until those have been swept.
    pub evicted_nodes: Vec<NodeId>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum DecodeError {
    Corrupt,
    UnsupportedVersion(u8),
}

impl MemberList {
    pub fn find_member(&self, id: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.peer.id == id)
    }

    pub fn find_member_mut(&mut self, id: NodeId) -> Option<&mut Member> {
        self.members.iter_mut().find(|member| member.peer.id == id)
    }

    /// Removes the matching members, and keeps their streams and ids for collection.
    pub fn evict_members(&mut self, mut predicate: impl FnMut(&Member) -> bool) {
        for member in self.members.extract_if(.., |member| predicate(member)) {
            self.orphaned_streams.extend(member.stream);
            self.evicted_nodes.push(member.peer.id);
        }
    }

    /// Adds `peer` in place of any earlier process at its address.
    pub fn add_member(&mut self, peer: &Peer) {
        if self.find_member(peer.id).is_none() {
            self.evict_members(|member| member.peer.address == peer.address);
            self.evicted_nodes.retain(|id| *id != peer.id);
            self.members.push(Member { peer: peer.clone(), stream: None, challenge: None });
        }
    }

    /// Returns the magic, the format version, the fields and a CRC-32C of all three.
    pub fn encode(&self) -> Bytes {
        let header = [MAGIC.as_slice(), &[FORMAT_VERSION]].concat();
        let mut bytes = postcard::to_extend(self, header).expect("a Vec accepts every write");
        bytes.extend(compute_checksum(&bytes));
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (content, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Corrupt)?;
        if *checksum != compute_checksum(content) {
            return Err(DecodeError::Corrupt);
        }
        match content.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
            Some((&FORMAT_VERSION, fields)) => {
                postcard::from_bytes(fields).map_err(|_| DecodeError::Corrupt)
            }
            Some((&version, _)) => Err(DecodeError::UnsupportedVersion(version)),
            None => Err(DecodeError::Corrupt),
        }
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

/// Returns whether a stored member list has a supported format and a valid checksum.
pub fn is_valid_member_list(bytes: &[u8]) -> bool {
    MemberList::decode(bytes).is_ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_peer(id: u64, address: &str) -> Peer {
        Peer { id: NodeId(id), address: address.into() }
    }

    #[test]
    fn restarted_process_replaces_its_predecessor_and_orphans_its_stream() {
        let mut list = MemberList::default();
        list.add_member(&create_peer(1, "a"));
        list.members[0].stream = Some("stream".into());
        list.add_member(&create_peer(2, "a"));
        assert_eq!(list.members.len(), 1);
        assert_eq!(list.members[0].peer.id, NodeId(2));
        assert_eq!(list.orphaned_streams, ["stream"]);
        assert_eq!(list.evicted_nodes, [NodeId(1)]);
    }

    proptest! {
        #[test]
        fn encoding_round_trips_and_detects_any_changed_byte(
            peers in prop::collection::vec((any::<u64>(), ".{0,20}"), 0..5),
            version: u64,
            index: prop::sample::Index,
            mask in 1..=u8::MAX,
        ) {
            let mut list = MemberList { version, ..MemberList::default() };
            peers.iter().for_each(|(id, address)| list.add_member(&create_peer(*id, address)));
            let mut bytes = list.encode().to_vec();
            prop_assert_eq!(MemberList::decode(&bytes), Ok(list));
            let index = index.index(bytes.len());
            bytes[index] ^= mask;
            prop_assert_eq!(MemberList::decode(&bytes), Err(DecodeError::Corrupt));

            // With a matching checksum, the changed byte reaches the field decoder.
            bytes.truncate(bytes.len() - 4);
            bytes.extend(compute_checksum(&bytes));
            if let Ok(list) = MemberList::decode(&bytes) {
                prop_assert!(list.members.len() < bytes.len());
            }
        }
    }
}
