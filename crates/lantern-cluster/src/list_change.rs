//! A change that a node makes to its own entry in the member list, in a form that another node can apply.
//!
//! A [`ListChange`] is the difference between two versions of the list. It replaces the entry only if
//! that is still as its sender read it, so a repeated or delayed message has no effect. After a process
//! has left, its entry is again as it was before it joined. So a join also needs a list that has forgotten
//! no process since its sender read it. The sender of a join that fails this check repeats it.

use serde::{Deserialize, Serialize};

use crate::{
    Peer,
    member_list::{Member, MemberList},
};

/// What the member list records about the process `peer` and its address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    /// The member at the address, which may be another process. Its challenge is omitted.
    member: Option<Member>,
    /// Whether `peer` is among the evicted nodes.
    is_evicted: bool,
}

impl Entry {
    fn read(list: &MemberList, peer: &Peer) -> Self {
        let member = list.members.iter().find(|member| member.peer.address == peer.address);
        Self {
            member: member.map(|member| Member { challenge: None, ..member.clone() }),
            is_evicted: list.evicted_nodes.contains(&peer.id),
        }
    }
}

/// A join, a departure, a new stream or a new zone of `peer`, and the streams that it has collected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ListChange {
    peer: Peer,
    old_entry: Entry,
    new_entry: Entry,
    collected_streams: Vec<String>,
    /// The version of the list that the sender has read. Release 0.4.0 omits it.
    #[serde(default, with = "lantern_api::tagged_only")]
    old_version: Option<u64>,
}

impl ListChange {
    /// Returns the change of `peer` that turns `old_list` into `new_list`, or `None` if the two differ
    /// in another way, as after an eviction or a challenge.
    pub fn from_difference(
        peer: &Peer,
        old_list: &MemberList,
        new_list: &MemberList,
    ) -> Option<Self> {
        let mut collected_streams = old_list.orphaned_streams.clone();
        collected_streams.retain(|stream| !new_list.orphaned_streams.contains(stream));
        let change = Self {
            peer: peer.clone(),
            old_entry: Entry::read(old_list, peer),
            new_entry: Entry::read(new_list, peer),
            collected_streams,
            old_version: Some(old_list.version).filter(|version| *version > 0),
        };
        let mut list = old_list.clone();
        change.apply_to(&mut list);
        (list == *new_list).then_some(change)
    }

    pub fn apply_to(&self, list: &mut MemberList) {
        list.orphaned_streams.retain(|stream| !self.collected_streams.contains(stream));
        if self.old_entry == self.new_entry || Entry::read(list, &self.peer) != self.old_entry {
            return;
        }
        let id = self.peer.id;
        match &self.new_entry.member {
            Some(member) if member.peer == self.peer => {
                let may_have_left = list.find_member(id).is_none()
                    && self.old_version.is_some_and(|version| version <= list.forgotten_version);
                // The write version may have risen since the sender read the list.
                if member.versions.contains(list.write_version) && !may_have_left {
                    list.add_member(&self.peer, member.versions);
                    list.set_zone(id, &member.zone);
                    member.stream.as_ref().inspect(|stream| list.set_stream(id, stream));
                }
            }
            _ => list.remove_member(id, self.new_entry.is_evicted),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, VersionRange};

    fn create_peer(id: u64) -> Peer {
        Peer { id: NodeId(id), address: "address".into() }
    }

    #[test]
    fn late_join_does_not_add_a_process_that_has_left() {
        for needs_sweep in [false, true] {
            let (peer, write_version) = (create_peer(1), VersionRange::CURRENT.max);
            let old_list = MemberList { version: 1, write_version, ..Default::default() };
            let mut list = old_list.clone();
            list.add_member(&peer, VersionRange::CURRENT);
            let join = ListChange::from_difference(&peer, &old_list, &list).unwrap();
            list.version += 1;
            list.remove_member(peer.id, needs_sweep);
            list.forget_nodes(&[peer.id]);
            list.version += 1;
            let mut list = MemberList::decode(&list.encode()).unwrap();
            join.apply_to(&mut list);
            assert_eq!(list.members, []);

            let old_list = list.clone();
            list.add_member(&create_peer(2), VersionRange::CURRENT);
            assert!(ListChange::from_difference(&create_peer(2), &old_list, &list).is_some());
        }
    }

    #[test]
    fn late_copy_of_any_change_has_no_effect() {
        let add_member = |list: &mut MemberList, id| {
            list.add_member(&create_peer(id), VersionRange::CURRENT);
        };
        type Edit<'a> = &'a dyn Fn(&mut MemberList);
        let edits: [(u64, Edit); 6] = [
            (1, &|list| add_member(list, 1)),
            (1, &|list| list.set_stream(NodeId(1), "first")),
            (1, &|list| list.set_stream(NodeId(1), "second")),
            (1, &|list| list.remove_member(NodeId(1), true)),
            (2, &|list| add_member(list, 2)),
            (3, &|list| add_member(list, 3)),
        ];
        let write_version = VersionRange::CURRENT.max;
        let (mut list, mut changes) = (MemberList { write_version, ..Default::default() }, vec![]);
        for (id, edit) in edits {
            let old_list = list.clone();
            edit(&mut list);
            changes.push(ListChange::from_difference(&create_peer(id), &old_list, &list).unwrap());
            for change in &changes {
                let mut changed_list = list.clone();
                change.apply_to(&mut changed_list);
                assert_eq!(changed_list, list, "{change:?}");
            }
        }
    }
}
