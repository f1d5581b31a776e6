//! The steps that store a pack and trim by its index. A recovery may use a pack or not at each slot,
//! which stands for every way of losing it.

use crate::{Mutation, state::*, steps::Successors};

impl Successors<'_> {
    pub fn add_pack_steps(&mut self, node: usize) {
        let (state, stream) = (self.state, &self.state.streams[node]);
        let end_slot = stream.first_unconfirmed_slot;
        if state.budget.packs > 0 && end_slot > stream.pack.end_slot {
            let mut pack = Pack { end_slot, ..Pack::default() };
            for (index, tenant) in state.tenants.iter().enumerate() {
                let is_omitted = tenant.sessions[node].phase == Phase::Closing
                    && self.is_mutated(Mutation::OmitClosingTenant);
                for slot in 0..usize::from(end_slot) {
                    pack.batches[slot][index] = stream.segments[slot].batches[index]
                        .filter(|batch| batch.position > tenant.manifest.checkpoint.length)
                        .filter(|_| !is_omitted);
                }
            }
            self.add("store_pack", (node, end_slot.into()), |next| {
                next.budget.packs -= 1;
                next.streams[node].pack = pack;
            });
        }
        let is_covered = |(batch, tenant): (&Option<Record>, &Tenant)| {
            batch.is_none_or(|batch| batch.position <= tenant.manifest.checkpoint.length)
        };
        let trim = usize::from(stream.trim);
        if self.protocol.has_collection
            && stream.trim < stream.pack.end_slot
            && stream.pack.batches[trim].iter().zip(&state.tenants).all(is_covered)
        {
            self.add("raise_trim_by_index", (node, trim), |next| next.streams[node].trim += 1);
        }
    }
}
