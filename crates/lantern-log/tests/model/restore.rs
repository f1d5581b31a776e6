//! Restores, deletions under a retention, undeletes, and the expiry of a tombstone.
//!
//! A restore and an undelete take the next position with a manifest write, and no log record.
//! The client may resend its restore to every owner at any time.

use crate::{
    Mutation,
    state::*,
    steps::{Successors, send_manifest},
    takeover::send_open,
};

/// Added to the epoch of a position that has no log record.
pub const RESTORE_FLAG: u8 = 8;

impl Successors<'_> {
    /// `closed` is the owner's checkpoint of its confirmed records, without a binding.
    pub fn add_restore(&mut self, node: usize, index: usize, closed: Manifest) {
        let session = self.state.tenants[index].sessions[node];
        if closed.has_restore_outcome
            || closed.root.is_none()
            || (closed.checkpoint != session.history
                && !self.is_mutated(Mutation::RestoreBeforeConfirmation))
        {
            return;
        }
        let reuses_position = self.is_mutated(Mutation::RestoreAtLastPosition);
        let last_position = closed.checkpoint.length.saturating_sub(reuses_position.into());
        let manifest = Manifest {
            lifecycle: Lifecycle::Released,
            has_restore_outcome: !self.is_mutated(Mutation::RestoreWithoutOutcome),
            restore_count: closed.restore_count + 1,
            checkpoint: closed
                .checkpoint
                .truncate(last_position)
                .append(RESTORE_FLAG | closed.epoch),
            run: closed.root,
            root: session.manifest.run,
            ..closed
        };
        self.add("restore", (node, index), |next| {
            send_manifest(&mut next.tenants[index], node, manifest);
            next.tenants[index].sessions[node].phase = Phase::Closing;
        });
    }

    pub fn add_tombstone_steps(&mut self, node: usize, index: usize) {
        let Tenant { mut manifest, sessions, .. } = self.state.tenants[index];
        if manifest.lifecycle != Lifecycle::Deleted
            || manifest.run.is_none()
            || sessions[node].phase != Phase::Idle
        {
            return;
        }
        let counter = manifest.counter + u8::from(!self.is_mutated(Mutation::ExpireWithoutCas));
        let next_incarnation = Some(manifest.get_next_incarnation())
            .filter(|_| !self.is_mutated(Mutation::ExpireWithoutNextIncarnation));
        self.add("expire_tombstone", (node, index), |next| {
            next.tenants[index].manifest = Manifest {
                counter,
                epoch: manifest.epoch + 1,
                next_incarnation,
                run: None,
                root: None,
                ..manifest
            };
        });
        if self.state.budget.takeovers[node][index] > 0 {
            let (epoch, first_slot) =
                (manifest.epoch + 1, self.get_first_replay_slot(node, index, u8::MAX));
            if self.is_mutated(Mutation::UndeleteAtRootPosition)
                && let Some(root) = manifest.root
            {
                manifest.checkpoint = manifest.checkpoint.truncate(root.position);
            }
            manifest.has_restore_outcome &= !self.is_mutated(Mutation::UndeleteWithoutOutcomes);
            manifest.checkpoint = manifest.checkpoint.append(RESTORE_FLAG | epoch);
            self.add("undelete", (node, index), |next| {
                next.budget.takeovers[node][index] -= 1;
                let tenant = &mut next.tenants[index];
                tenant.sessions[node] =
                    Session { manifest, history: manifest.checkpoint, ..Session::default() };
                send_open(tenant, node, epoch, first_slot, None);
            });
        }
    }
}
