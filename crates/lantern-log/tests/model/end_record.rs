//! The end record, which reveals any loss below its bound and fences a writer whose seal is lost.
//!
//! A segment that lands after the append lease has expired is *late*: its writer reads the sealed
//! record before it confirms that slot. Any other segment may be confirmed without a read.

use crate::{Mutation, state::*, steps::Successors};

impl Successors<'_> {
    pub fn add_end_record_steps(&mut self, index: usize) {
        let stream = &self.state.streams[index];
        if !self.protocol.has_end_records {
            return;
        }
        if stream.end_record.is_sealed {
            return self.add("expire_append_lease", (index, 0), |next| {
                next.streams[index].has_append_lease_expired = true;
            });
        }
        if stream.end_record.min_end < stream.first_unconfirmed_slot {
            self.add("raise_end_record", (index, 0), |next| {
                next.streams[index].end_record.min_end = stream.first_unconfirmed_slot;
            });
        }
        for sealers in self.state.sealers {
            if let Sealer::Verifying { end, .. } = sealers[index] {
                let min_end = end.max(stream.end_record.min_end);
                self.add("seal_end_record", (index, end.into()), |next| {
                    next.streams[index].end_record = EndRecord { min_end, is_sealed: true };
                });
            }
        }
    }

    /// Returns whether the writer of `stream` may confirm the segment that has landed in `slot`.
    pub fn may_confirm_slot(&self, stream: &Stream, slot: u8) -> bool {
        !stream.segments[usize::from(slot)].is_late
            || slot < stream.end_record.min_end
            || self.is_mutated(Mutation::ConfirmWithoutAppendLease)
    }

    /// Returns whether the seal at `end` has outlasted the append lease, or `None` during that lease.
    pub fn check_seal(&self, stream: &Stream, end: u8) -> Option<bool> {
        if !self.protocol.has_end_records {
            return Some(true);
        }
        let has_seal = stream.slots[usize::from(end)] == SlotContent::Seal;
        stream
            .has_append_lease_expired
            .then(|| has_seal || self.is_mutated(Mutation::SkipSealCheck))
    }
}
