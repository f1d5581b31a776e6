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
            if self.protocol.has_unreadable_end_records && stream.end_record.min_end > 0 {
                self.add("replace_end_record", (index, 0), |next| {
                    next.streams[index].end_record.min_end = 0;
                });
            }
            return self.add("expire_append_lease", (index, 0), |next| {
                next.streams[index].has_append_lease_expired = true;
            });
        }
        // The writer may raise the record over sections that it has stored and not yet confirmed.
        let min_end = stream.find_first_unstored_slot();
        if stream.end_record.min_end < min_end {
            let allows_repeats = self.protocol.old_release_node.is_some();
            self.add("raise_end_record", (index, 0), |next| {
                next.streams[index].end_record =
                    EndRecord { min_end, is_sealed: false, allows_repeats };
            });
        }
        for (node, sealers) in self.state.sealers.into_iter().enumerate() {
            if let Sealer::Verifying { end, .. } = sealers[index]
                && self.may_read_end_record(node, stream)
            {
                let min_end = end.max(stream.end_record.min_end);
                self.add("seal_end_record", (index, end.into()), |next| {
                    next.streams[index].end_record =
                        EndRecord { min_end, is_sealed: true, ..stream.end_record };
                });
            }
        }
    }

    pub fn may_read_end_record(&self, node: usize, stream: &Stream) -> bool {
        !stream.end_record.allows_repeats || self.protocol.old_release_node != Some(node)
    }

    /// Returns whether the writer of `stream` may confirm `slot` because of a landed segment.
    pub fn may_confirm_slot(&self, stream: &Stream, slot: u8) -> bool {
        let is_within_lease = |(own_slot, copy): (usize, &Segment)| {
            !copy.is_late
                || slot < stream.end_record.min_end
                || self.is_mutated(Mutation::ConfirmWithoutAppendLease)
                || (own_slot > slot.into() && self.is_mutated(Mutation::RepeatWithoutAppendLease))
        };
        stream.iterate_copies(slot).filter(|(_, copy)| copy.has_landed).any(is_within_lease)
            || (self.is_mutated(Mutation::ConfirmUnrepeatedSlot)
                && stream.segments.get(usize::from(slot) + 1).is_some_and(|next| next.has_landed))
    }

    /// Returns whether the seal at `end` has outlasted the append lease, or `None` during that lease.
    pub fn check_seal(&self, stream: &Stream, end: u8) -> Option<bool> {
        if !self.protocol.has_end_records {
            return Some(true);
        }
        let has_seal = stream.slots[usize::from(end)] == SlotContent::Seal
            && (!stream.has_section(end) || self.is_mutated(Mutation::CheckOnlyFirstSeal));
        stream
            .has_append_lease_expired
            .then(|| has_seal || self.is_mutated(Mutation::SkipSealCheck))
    }
}
