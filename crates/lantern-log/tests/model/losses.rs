//! The bucket loses a segment, a trim or a seal. Only segments that a stored header, the end record or
//! a report reveals are lost, since any other looks like an upload that never landed.

use crate::{state::*, steps::Successors};

impl Stream {
    /// Returns the slot up to which the stored headers count every slot as confirmed.
    pub fn find_min_end(&self) -> u8 {
        let segments = self.slots.iter().zip(self.segments);
        let stored = segments.filter(|(content, _)| **content == SlotContent::Segment);
        stored.map(|(_, segment)| segment.first_unconfirmed_slot).max().unwrap_or(0)
    }

    pub fn has_losses(&self) -> bool {
        self.lost_trim > 0 || self.lost_slots.contains(&true)
    }

    /// Returns the stream after a repair, which overwrites any seal in the slot of a lost segment.
    pub fn restore_lost_objects(mut self) -> Self {
        for slot in (0..SLOT_COUNT).filter(|slot| self.lost_slots[*slot]) {
            self.slots[slot] = SlotContent::Segment;
        }
        self.trim = self.trim.max(self.lost_trim);
        self
    }
}

impl Successors<'_> {
    pub fn add_loss_steps(&mut self, index: usize) {
        let stream = &self.state.streams[index];
        // A report may have any earlier value of the writer, and may arrive at any time.
        for slot in stream.reported_slot + 1..=stream.first_unconfirmed_slot {
            if self.protocol.has_reports {
                self.add("receive_report", (index, slot.into()), |next| {
                    next.streams[index].reported_slot = slot;
                });
            }
        }
        if self.state.budget.losses == 0 {
            return;
        }
        let recorded_end =
            if self.protocol.has_unreadable_end_records { 0 } else { stream.end_record.min_end };
        let min_end = stream.find_min_end().max(recorded_end).max(stream.reported_slot);
        for slot in (0..SLOT_COUNT).filter(|_| self.protocol.has_end_records) {
            if stream.slots[slot] == SlotContent::Seal {
                self.add("lose_seal", (index, slot), |next| {
                    next.budget.losses -= 1;
                    next.streams[index].slots[slot] = SlotContent::Empty;
                });
            }
        }
        for slot in usize::from(stream.trim)..min_end.into() {
            if stream.slots[slot] == SlotContent::Segment {
                self.add("lose_segment", (index, slot), |next| {
                    next.budget.losses -= 1;
                    let stream = &mut next.streams[index];
                    (stream.slots[slot], stream.lost_slots[slot]) = (SlotContent::Empty, true);
                });
            }
        }
        if (1..=min_end).contains(&stream.trim) {
            self.add("lose_trim", (index, 0), |next| {
                next.budget.losses -= 1;
                let stream = &mut next.streams[index];
                (stream.trim, stream.lost_trim) = (0, stream.lost_trim.max(stream.trim));
            });
        }
    }
}
