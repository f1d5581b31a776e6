//! Chooses the few nodes that share the tenants of a failed node.
//!
//! Each successor reads the failed node's tail. If every survivor were one, the loss of a zone would
//! cost requests in proportion to the failed nodes times the survivors. So the hosts form a ring in
//! the order of their ids, and a node's successors are its nearest neighbours on both sides, in other
//! zones if there are any. The failure of one successor adds another, and removes none.
//!
//! Without zones the relation is mutual, so every node is the successor of eight others, and a move of
//! a tenant to its standby leaves both roles valid. With zones it is mutual for most pairs only,
//! because each zone skips different hosts.

pub(crate) use lantern_control::MAX_SUCCESSOR_COUNT;

use crate::HostId;

/// Returns the successors of `owner` among `candidates`, which must not include it. `describe`
/// returns the host of a candidate, and whether that is in the zone of `owner`.
pub(crate) fn select_successors<T>(
    owner: HostId,
    mut candidates: Vec<T>,
    describe: impl Fn(&T) -> (HostId, bool),
) -> Vec<T> {
    let is_in_other_zone = |candidate: &T| !describe(candidate).1;
    if candidates.iter().any(is_in_other_zone) {
        candidates.retain(is_in_other_zone);
    }
    if candidates.len() > MAX_SUCCESSOR_COUNT {
        candidates.sort_unstable_by_key(|candidate| describe(candidate).0.0.wrapping_sub(owner.0));
        candidates.drain(MAX_SUCCESSOR_COUNT / 2..candidates.len() - MAX_SUCCESSOR_COUNT / 2);
    }
    candidates
}
