//! The invariant of packs, checked when one is sent.

use lantern_log::{STREAM_PREFIX, Slot, StreamId, format::PackIndex};

use crate::SimulatedCluster;

pub(crate) fn parse_pack_key(key: &str) -> Option<(StreamId, Slot)> {
    let stream = key.strip_prefix(STREAM_PREFIX)?.split_once('/')?.0;
    Some((stream.parse().ok()?, lantern_log::parse_pack_key(key)?))
}

impl SimulatedCluster {
    /// A pack may span only stored sections, and its index lists every uncovered batch.
    pub(crate) fn check_pack_write(&self, stream: StreamId, end_slot: Slot, content: &[u8]) {
        self.recorder.add_count("packs", 1);
        let key = stream.get_pack_key(end_slot);
        let Ok(index) = PackIndex::decode(stream, end_slot, content) else {
            return self.report_violation(format!("the index of {key} is unreadable"));
        };
        for slot in self.read_trim(stream).iterate_until(end_slot) {
            let Some(section) = self.read_section(stream, slot) else {
                return self.report_violation(format!("{key} spans slot {slot} without a section"));
            };
            for batch in &section.batches {
                let mut fragments = (index.tenants.iter())
                    .filter(|entry| entry.tenant == batch.tenant && entry.epoch == batch.epoch)
                    .flat_map(|entry| &entry.fragments);
                let is_listed = fragments.any(|fragment| {
                    fragment.slots.contains(&slot)
                        && fragment.first_position <= batch.first_position
                        && fragment.last_position >= batch.last_position
                });
                if !is_listed
                    && (self.inspect_manifest(&batch.tenant))
                        .is_none_or(|manifest| manifest.checkpoint_position < batch.last_position)
                {
                    self.report_violation(format!("{key} omits {} in slot {slot}", batch.tenant));
                }
            }
        }
    }
}
