//! Segments that repeat the sections of earlier slots, and the fence that then ends a stream.
//!
//! A slot that the writer cannot reach within its budget needs no seal, so a fence may end early.

use crate::{Mutation, Protocol, state::*, steps::Successors};

impl Stream {
    /// Returns the sent segments that contain the section of `slot`, with their own slots.
    pub fn iterate_copies(&self, slot: u8) -> impl Iterator<Item = (usize, &Segment)> {
        let segments = self.segments.iter().enumerate();
        let later_segments = segments.take(self.next_slot.into()).skip(slot.into());
        later_segments.filter(move |(_, segment)| segment.first_section <= slot)
    }

    /// Returns whether a segment in the bucket contains the section of `slot`.
    pub fn has_section(&self, slot: u8) -> bool {
        self.iterate_copies(slot).any(|(own_slot, _)| self.slots[own_slot] == SlotContent::Segment)
    }

    /// Returns the first slot whose section has never been in the bucket.
    pub fn find_first_unstored_slot(&self) -> u8 {
        let is_stored = |slot: &u8| self.iterate_copies(*slot).any(|(_, copy)| copy.has_landed);
        (0..self.next_slot).take_while(is_stored).count() as u8
    }

    /// Returns whether the segment for `own_slot` has been sent, without the section of `slot`.
    pub fn omits_section(&self, own_slot: usize, slot: u8) -> bool {
        own_slot < self.next_slot.into() && self.segments[own_slot].first_section > slot
    }
}

impl Protocol {
    /// Returns how many slots from the end on `node` occupies.
    pub fn get_fence_length(&self, node: usize) -> u8 {
        match self.old_release_node == Some(node) {
            true => 1,
            false => {
                self.max_repeat_count + u8::from(self.mutation != Some(Mutation::OmitLastSeal))
            }
        }
    }
}

impl Successors<'_> {
    /// Returns the last slot of stream `index` that a search can find to be the end.
    pub fn get_last_slot(&self, index: usize) -> u8 {
        self.state.streams[index].next_slot + self.state.budget.segments[index]
    }

    /// Returns how many sections the next segment of `stream` may repeat.
    pub fn get_max_repeat_count(&self, stream: &Stream) -> u8 {
        let is_allowed = self.protocol.old_release_node.is_none()
            || stream.end_record.allows_repeats
            || self.is_mutated(Mutation::RepeatWithoutEndRecord);
        let unconfirmed_count = stream.next_slot - stream.first_unconfirmed_slot;
        if is_allowed { unconfirmed_count.min(self.protocol.max_repeat_count) } else { 0 }
    }

    /// Returns the slots after the trim of stream `index` that a collector must keep occupied.
    pub fn list_fence_slots(&self, index: usize) -> impl Iterator<Item = usize> {
        let stream = &self.state.streams[index];
        let is_collected_by_old_release = self.protocol.old_release_node.is_some()
            && stream.end_record.is_sealed
            && !stream.end_record.allows_repeats;
        let count = if is_collected_by_old_release { 0 } else { self.protocol.max_repeat_count };
        let slots = stream.trim + 1..self.get_last_slot(index).min(stream.trim + 1 + count);
        slots.map(usize::from).filter(|slot| !stream.omits_section(*slot, stream.trim))
    }
}
