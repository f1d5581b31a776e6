//! The `cluster/members` object and its encoding.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use lantern_api::{NewerFormat, RELEASE_0_4_WRITE_VERSION};
use lantern_control::{NodeId, budget::EvictionBudget};
use lantern_encoding::Encoding;
use serde::{Deserialize, Serialize};

use crate::{VersionRange, legacy::decode_member_list_v1};

/// The bucket key of the member list.
pub const MEMBER_LIST_KEY: &str = "cluster/members";

const MAGIC: &[u8; 4] = b"LNML";
const POSITIONAL_FORMAT_VERSION: u8 = 2;
const TAGGED_FORMAT_VERSION: u8 = 3;

/// The maximum length of [`MemberList::evicted_peers`].
const MAX_EVICTED_PEER_COUNT: usize = 32;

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
    pub versions: VersionRange,
    #[serde(default, with = "lantern_api::tagged_only")]
    pub zone: Option<Arc<str>>,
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
    /// The protocol version that all members support and write. It never falls.
    pub write_version: u8,
    /// The zones of the `evicted_nodes`, so that an eviction does not change a node's successors.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub evicted_zones: BTreeMap<NodeId, Arc<str>>,
    /// The latest version that still named a process which the list has forgotten since.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub forgotten_version: u64,
    /// The last evicted processes, oldest first. One that cannot read the bucket may still run, and have
    /// the only right clock, so each new process probes them once.
    #[serde(default, with = "lantern_api::tagged_only", skip_serializing_if = "Vec::is_empty")]
    pub evicted_peers: Vec<Peer>,
    /// Empty before write version 6, because release 0.4 would drop it.
    #[serde(
        default,
        with = "lantern_api::tagged_only",
        skip_serializing_if = "EvictionBudget::is_empty"
    )]
    pub eviction_budget: EvictionBudget,
}

/// Why a stored member list cannot be decoded.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MemberListError {
    #[error("checksum mismatch or malformed fields")]
    Corrupt,
    #[error(transparent)]
    NewerFormat(#[from] NewerFormat),
}

impl MemberList {
    pub fn find_member(&self, id: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.peer.id == id)
    }

    /// Requests a sweep for the members and streams that only a lost list named.
    pub fn add_lost_members(&mut self) {
        if !self.evicted_nodes.contains(&NodeId::LOST_MEMBERS) {
            self.evicted_nodes.push(NodeId::LOST_MEMBERS);
        }
    }

    pub fn find_member_mut(&mut self, id: NodeId) -> Option<&mut Member> {
        self.members.iter_mut().find(|member| member.peer.id == id)
    }

    /// Returns whether two earlier processes at the address of `id` have been evicted since the last
    /// sweep, which follows an eviction by 100 s or more.
    pub fn is_in_crash_loop(&self, id: NodeId) -> bool {
        self.evicted_nodes.iter().filter(|other| other.has_same_address_hash(id)).count() > 1
    }

    /// Removes the matching members, and keeps their streams and ids for collection.
    pub fn evict_members(&mut self, mut predicate: impl FnMut(&Member) -> bool) {
        for member in self.members.extract_if(.., |member| predicate(member)) {
            self.orphaned_streams.extend(member.stream);
            self.evicted_nodes.push(member.peer.id);
            self.evicted_zones.extend(member.zone.map(|zone| (member.peer.id, zone)));
            if self.write_version >= RELEASE_0_4_WRITE_VERSION {
                self.evicted_peers.push(member.peer);
            }
        }
        self.evicted_peers.drain(..self.evicted_peers.len().saturating_sub(MAX_EVICTED_PEER_COUNT));
    }

    /// Removes the member `id`. With `needs_sweep`, it stays among the evicted nodes.
    pub fn remove_member(&mut self, id: NodeId, needs_sweep: bool) {
        self.evict_members(|member| member.peer.id == id);
        self.evicted_peers.retain(|peer| peer.id != id);
        if !needs_sweep {
            self.forget_nodes(&[id]);
        }
    }

    /// Records `stream` as the shared stream of the member `id`, and its previous one as orphaned.
    pub fn set_stream(&mut self, id: NodeId, stream: &str) {
        let Some(member) = self.find_member_mut(id) else { return };
        let previous = member.stream.replace(stream.to_owned());
        self.orphaned_streams.extend(previous.filter(|previous| previous != stream));
    }

    /// Removes `ids` from the evicted nodes.
    pub fn forget_nodes(&mut self, ids: &[NodeId]) {
        if self.evicted_nodes.iter().any(|id| ids.contains(id)) {
            self.forgotten_version = self.version;
        }
        self.evicted_nodes.retain(|id| !ids.contains(id));
        self.evicted_zones.retain(|id, _| !ids.contains(id));
    }

    /// Adds `peer` in place of any earlier process at its address.
    pub fn add_member(&mut self, peer: &Peer, versions: VersionRange) {
        if self.find_member(peer.id).is_none() {
            self.evict_members(|member| member.peer.address == peer.address);
            self.evicted_nodes.retain(|id| *id != peer.id);
            self.evicted_zones.remove(&peer.id);
            self.evicted_peers.retain(|evicted| evicted.address != peer.address);
            self.members.push(Member {
                peer: peer.clone(),
                stream: None,
                challenge: None,
                versions,
                zone: None,
            });
        }
    }

    /// Records the `zone` of the member `id`.
    pub fn set_zone(&mut self, id: NodeId, zone: &Option<Arc<str>>) {
        if let Some(member) = self.find_member_mut(id) {
            member.zone.clone_from(zone);
        }
    }

    /// Adds `member` in place of any earlier process at its address, and with its stream if that
    /// process had one.
    pub fn add_joining_member(&mut self, member: &Member) {
        let had_stream = (self.members.iter())
            .any(|other| other.peer.address == member.peer.address && other.stream.is_some());
        self.add_member(&member.peer, member.versions);
        self.set_zone(member.peer.id, &member.zone);
        if let Some(added) = self.find_member_mut(member.peer.id).filter(|_| had_stream) {
            added.stream.clone_from(&member.stream);
        }
    }

    /// Returns the highest version that all members support, if it is above the write version.
    pub fn find_next_write_version(&self) -> Option<u8> {
        let version = self.members.iter().map(|member| member.versions.max).min();
        version.filter(|version| *version > self.write_version)
    }

    /// Returns the magic, the format version, the fields and a CRC-32C of all three. A list of an
    /// obsolete write version stays positional, so that its members can read a challenge.
    pub fn encode(&self) -> Bytes {
        let (encoding, format_version) = match self.write_version < RELEASE_0_4_WRITE_VERSION {
            true => (Encoding::Positional, POSITIONAL_FORMAT_VERSION),
            false => (Encoding::Tagged, TAGGED_FORMAT_VERSION),
        };
        let header = [MAGIC.as_slice(), &[format_version]].concat();
        let mut bytes = encoding.encode_value(&header, self, &[]);
        bytes.extend(compute_checksum(&bytes));
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MemberListError> {
        let (content, checksum) = bytes.split_last_chunk().ok_or(MemberListError::Corrupt)?;
        if *checksum != compute_checksum(content) {
            return Err(MemberListError::Corrupt);
        }
        let (&version, fields) = content
            .strip_prefix(MAGIC)
            .and_then(<[u8]>::split_first)
            .ok_or(MemberListError::Corrupt)?;
        let list = match version {
            0 => return Err(MemberListError::Corrupt),
            1 => decode_member_list_v1(fields),
            POSITIONAL_FORMAT_VERSION => Encoding::Positional.decode_value(fields),
            TAGGED_FORMAT_VERSION => Encoding::Tagged.decode_value(fields),
            _ => {
                let (version, max_version) = (version.into(), TAGGED_FORMAT_VERSION.into());
                return Err(NewerFormat { format: "member list", version, max_version }.into());
            }
        };
        list.map_err(|_| MemberListError::Corrupt)
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

/// Checks that a stored member list has a supported format and a valid checksum.
pub fn check_member_list(bytes: &[u8]) -> Result<(), MemberListError> {
    MemberList::decode(bytes).map(drop)
}

/// Returns the cluster's write version from the `bytes` of a stored member list.
pub fn decode_write_version(bytes: &[u8]) -> Result<u8, MemberListError> {
    MemberList::decode(bytes).map(|list| list.write_version)
}

/// Returns the member list of a new database on which no node has started. A restore stores it, so
/// that only nodes which support this release's write version can start.
pub fn encode_initial_member_list() -> Bytes {
    MemberList { write_version: VersionRange::CURRENT.max, ..MemberList::default() }.encode()
}

/// Returns whether `bytes` are from [`encode_initial_member_list`]. A node's write raises `version`.
pub fn is_initial_member_list(bytes: &[u8]) -> bool {
    MemberList::decode(bytes).is_ok_and(|list| list.version == 0)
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
        list.add_member(&create_peer(1, "a"), VersionRange::CURRENT);
        list.members[0].stream = Some("stream".into());
        list.add_member(&create_peer(2, "a"), VersionRange::CURRENT);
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
            write_version in 2..=6u8,
            index: prop::sample::Index,
            mask in 1..=u8::MAX,
        ) {
            let versions = VersionRange { min: write_version, max: write_version };
            let mut list = MemberList { version, write_version, ..MemberList::default() };
            for (id, address) in &peers {
                list.add_member(&create_peer(*id, address), versions);
            }
            let mut bytes = list.encode().to_vec();
            prop_assert_eq!(MemberList::decode(&bytes), Ok(list));
            let index = index.index(bytes.len());
            bytes[index] ^= mask;
            prop_assert_eq!(MemberList::decode(&bytes), Err(MemberListError::Corrupt));

            // With a matching checksum, the changed byte reaches the field decoder.
            bytes.truncate(bytes.len() - 4);
            bytes.extend(compute_checksum(&bytes));
            if let Ok(list) = MemberList::decode(&bytes) {
                prop_assert!(list.members.len() < bytes.len());
            }
        }
    }
}
