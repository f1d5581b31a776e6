//! A writer replaces its damaged trim with the value that it has computed itself.
//!
//! Nobody else can write an unreadable trim, and the replacement is conditional on that version.
//! So it can land at any time until the trim is next raised.

use crate::{Mutation, state::*, steps::Successors};

impl Successors<'_> {
    /// Once stream `index` has ended, a collector may raise its trim without the writer's knowledge.
    pub fn add_trim_increment(&mut self, index: usize) {
        let has_ended =
            self.state.sealers.iter().any(|sealers| matches!(sealers[index], Sealer::Done { .. }));
        let is_known_to_writer = self.protocol.has_trim_damage && !has_ended;
        self.add("raise_trim", (index, self.state.streams[index].trim.into()), |next| {
            let stream = &mut next.streams[index];
            (stream.trim, stream.trim_proof_slot) = (stream.trim + 1, None);
            if is_known_to_writer {
                stream.writer_trim = stream.trim;
            }
        });
    }

    pub fn add_trim_repair_steps(&mut self, index: usize) {
        let stream = &self.state.streams[index];
        if !self.protocol.has_trim_damage || stream.next_slot == 0 {
            return;
        }
        self.add("read_damaged_trim", (index, 0), |next| {
            next.streams[index].trim_proof_slot = Some(stream.next_slot);
        });
        let skips_proof = self.is_mutated(Mutation::ReplaceTrimWithoutProof);
        if stream
            .trim_proof_slot
            .is_some_and(|slot| slot < stream.first_unconfirmed_slot || skips_proof)
        {
            self.add("replace_trim", (index, 0), |next| {
                next.streams[index].trim = stream.writer_trim
            });
        }
    }
}
