//! The deletion of a tenant that cannot be recovered, and the collection of a damaged stream.
//!
//! Damage needs no state: these steps read no segment, and are possible at any time.

use crate::{
    Mutation,
    state::*,
    steps::{Successors, send_manifest},
};

/// The first position of the second era, above every position that a scenario assigns before it.
pub const ERA_POSITION: u8 = 3;

/// The epoch of the positions that an erasure skips.
pub const SKIPPED_EPOCH: u8 = 0;

impl Successors<'_> {
    /// A claimant writes a tombstone instead of replaying.
    pub fn add_erasure(&mut self, node: usize, index: usize) {
        let Session { phase, manifest, .. } = self.state.tenants[index].sessions[node];
        let (Phase::Replaying { .. }, Some(binding)) = (phase, manifest.binding) else { return };
        let stream = usize::from(binding.stream);
        let is_fenced = matches!(self.state.sealers[node][stream], Sealer::Done { lease_slot, .. }
            if self.state.streams[stream].first_recent_slot >= lease_slot);
        if self.state.budget.erasures == 0
            || !(is_fenced || self.is_mutated(Mutation::EraseWithoutFence))
        {
            return;
        }
        // The real tombstone has only the length. The records say which history the deletion ends.
        let mut checkpoint =
            crate::properties::recover_history(self.state, index).unwrap_or_default();
        while checkpoint.length < ERA_POSITION {
            checkpoint = checkpoint.append(SKIPPED_EPOCH);
        }
        if self.is_mutated(Mutation::EraseAtCheckpoint) {
            checkpoint = manifest.checkpoint;
        }
        let tombstone = Manifest {
            epoch: manifest.epoch,
            lifecycle: Lifecycle::Deleted,
            was_deleted: true,
            checkpoint,
            ..Manifest::default()
        };
        self.add("erase_tenant", (node, index), |next| {
            next.budget.erasures -= 1;
            send_manifest(&mut next.tenants[index], node, tombstone);
            next.tenants[index].sessions[node].phase = Phase::Closing;
        });
    }

    /// A sealed stream that no manifest refers to is trimmed to its end, unread.
    pub fn add_damaged_stream_collection(&mut self, node: usize, index: usize) {
        let Sealer::Done { end, .. } = self.state.sealers[node][index] else { return };
        let is_referenced = self.state.tenants.iter().any(|Tenant { manifest, .. }| {
            let extents = manifest.closed_extents.iter().flatten().map(|extent| extent.binding);
            extents.chain(manifest.binding).any(|binding| usize::from(binding.stream) == index)
        });
        if self.protocol.budget.erasures > 0
            && self.state.streams[index].trim < end
            && (!is_referenced || self.is_mutated(Mutation::TrimReferencedDamage))
        {
            self.add("trim_damaged_stream", (node, index), |next| next.streams[index].trim = end);
        }
    }
}
