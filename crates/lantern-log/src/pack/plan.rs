//! Decides what a pack holds. This is a state machine without I/O.

use std::{collections::VecDeque, ops::Range};

use lantern_api::Position;
use lantern_threshold::Threshold;

use crate::{
    KeyHasher, Slot,
    format::{Fragment, StoredRecord},
};

/// This many bytes are worth a read of their own, so they are not copied to save one. A memtable of
/// 64 MiB then takes about 512 reads at most, and the largest tenants add nothing to the packs.
const MIN_SEPARATE_READ_BYTES: Threshold = Threshold::new(128 << 10, 64..=2048);

/// On a link that allows few unpacked bytes, a smaller section is worth a read too: this many fill them.
const MAX_UNPACKED_READ_COUNT: u64 = 128;

/// Every index repeats the key hashes, so a fragment keeps them only if they are few, or if it has
/// this many record bytes for each.
const MAX_UNCONDITIONAL_HASH_COUNT: Threshold = Threshold::new(64, 1..=4);
const MIN_BYTES_PER_HASH: u64 = 1024;

/// Records that do not fit a pack of this size are left to their segments.
const MAX_PACK_BYTES: Threshold = Threshold::new(64 << 20, 512..=8192);

/// The uncovered records of one tenant epoch.
#[derive(Default)]
pub(crate) struct PackQueue {
    /// What the next index lists.
    fragments: VecDeque<Fragment>,
    /// The batches that a pack may still copy. The memtable keeps the same buffers.
    batches: VecDeque<(Fragment, Vec<StoredRecord>)>,
}

impl PackQueue {
    pub(crate) fn push_batch(
        &mut self,
        slot: Slot,
        first_position: Position,
        records: &[StoredRecord],
        hash_key: KeyHasher,
    ) {
        let hash_record = |record: &StoredRecord| match record {
            StoredRecord::Inline(record) => hash_key(record),
            StoredRecord::Blob(reference) => reference.key_hash,
        };
        let fragment = Fragment {
            slots: slot..slot + 1,
            first_position,
            last_position: Position(first_position.0 + records.len() as u64 - 1),
            payload_length: records.iter().map(StoredRecord::get_encoded_length).sum(),
            location: None,
            key_hashes: records.iter().map(hash_record).collect(),
        };
        self.batches.push_back((fragment, records.to_vec()));
    }

    /// Removes the oldest fragments and batches whose last positions satisfy `is_covered`.
    pub(crate) fn remove_covered(&mut self, is_covered: impl Fn(Position) -> bool) {
        while self.fragments.pop_front_if(|first| is_covered(first.last_position)).is_some() {}
        while self.batches.pop_front_if(|(first, _)| is_covered(first.last_position)).is_some() {}
    }

    /// Returns the fragments of the batches before `end_slot`. Those that no pack has yet are joined
    /// as far as that loses no key hash.
    pub(crate) fn list_fragments(&self, end_slot: Slot) -> Vec<Fragment> {
        let mut fragments = Vec::from(self.fragments.clone());
        let Range { mut start, end } = self.find_new_batches(end_slot);
        let has_hashes = |index: usize| self.batches[index].0.key_hashes.is_some();
        while start < end {
            let next =
                (start..end).find(|index| has_hashes(*index) != has_hashes(start)).unwrap_or(end);
            fragments.extend(self.join_batches(start, next));
            start = next;
        }
        fragments
    }

    /// Returns the bytes of the records from `first_slot` on, which is the end of a pack.
    pub(crate) fn count_bytes_from(&self, first_slot: Slot) -> u64 {
        let new_batches = self.batches.range(self.find_new_batches(first_slot).start..);
        let fragments = self.fragments.iter().chain(new_batches.map(|(batch, _)| batch));
        let fragments = fragments.filter(|fragment| fragment.slots.end > first_slot);
        fragments.map(|fragment| fragment.payload_length).sum()
    }

    /// Returns whether some of the batches before `end_slot` have key hashes, and others do not.
    fn has_mixed_batches(&self, end_slot: Slot) -> bool {
        let batches = self.batches.range(..self.find_new_batches(end_slot).end);
        let hashed_count = batches.clone().filter(|(batch, _)| batch.key_hashes.is_some()).count();
        (1..batches.len()).contains(&hashed_count)
    }

    /// Returns the indexes of the batches before `end_slot` that are in no fragment.
    fn find_new_batches(&self, end_slot: Slot) -> Range<usize> {
        let count_before =
            |slot| self.batches.partition_point(|(batch, _)| batch.slots.end <= slot);
        self.fragments.back().map_or(0, |last| count_before(last.slots.end))..count_before(end_slot)
    }

    /// Replaces the last fragment by `stored`, which has a location, unless it is covered by now.
    pub(crate) fn record_location(&mut self, stored: &Fragment) {
        if let Some(fragment) = self.fragments.back_mut() {
            fragment.location = stored.location;
        }
    }

    /// Makes the new batches before `end_slot` the last fragment, and returns the records to store
    /// for it, after `pack_bytes` of others. If `is_merge_due` is set, or the new batches are
    /// large, it absorbs the fragments since the last merge. No record is copied a third time.
    ///
    /// Batches that are large, or that are most of the stream's `mean_section_bytes` and at least half
    /// as large, are not copied at all. One read gets three sections, and little of it is wasted.
    pub(crate) fn plan_fragment(
        &mut self,
        end_slot: Slot,
        is_merge_due: bool,
        pack_bytes: u64,
        mean_section_bytes: u64,
        max_unpacked_bytes: u64,
    ) -> Vec<StoredRecord> {
        // A takeover waits for a fragment without key hashes, so that is kept apart from the others.
        if self.has_mixed_batches(end_slot) {
            self.batches.drain(..self.find_new_batches(end_slot).start);
        }
        let is_merge_due = is_merge_due || self.has_mixed_batches(end_slot);
        let Range { start: first_new_index, end: end_index } = self.find_new_batches(end_slot);
        let Some(merged) = self.join_batches(0, end_index) else { return Vec::new() };
        let kept_count =
            self.fragments.partition_point(|old| old.last_position < merged.first_position);
        let new = self.join_batches(first_new_index, end_index);
        let new_bytes = new.as_ref().map_or(0, |new| new.payload_length);
        let read_bytes = MIN_SEPARATE_READ_BYTES.get_value() as u64;
        let min_section_bytes = read_bytes.min(max_unpacked_bytes / MAX_UNPACKED_READ_COUNT);
        let min_batch_bytes = mean_section_bytes.clamp(min_section_bytes, 2 * read_bytes) / 2;
        let fills_segments = (new.as_ref()).is_some_and(|new| {
            new_bytes >= min_batch_bytes * (new.slots.end.0 - new.slots.start.0)
        });
        let exceeds_pack =
            |bytes: u64| MAX_PACK_BYTES.is_exceeded_by((pack_bytes + bytes) as usize);
        if fills_segments || exceeds_pack(new_bytes) {
            self.fragments.extend(new);
            self.batches.drain(..end_index);
            return Vec::new();
        }
        if !(is_merge_due || MIN_SEPARATE_READ_BYTES.is_reached_by(new_bytes as usize))
            || exceeds_pack(merged.payload_length)
        {
            self.fragments.extend(new);
            let batches = self.batches.range(first_new_index..end_index);
            return batches.flat_map(|(_, records)| records).cloned().collect();
        }
        let batches = self.batches.drain(..end_index);
        if new.is_none() && kept_count + 1 == self.fragments.len() {
            return Vec::new();
        }
        self.fragments.truncate(kept_count);
        self.fragments.push_back(merged);
        batches.flat_map(|(_, records)| records).collect()
    }

    /// Returns the fragment of the batches from `start_index` up to, and excluding, `end_index`.
    fn join_batches(&self, start_index: usize, end_index: usize) -> Option<Fragment> {
        let mut batches = self.batches.range(start_index..end_index).map(|(batch, _)| batch);
        let mut joined = batches.next()?.clone();
        for next in batches {
            (joined.slots.end, joined.last_position) = (next.slots.end, next.last_position);
            joined.payload_length += next.payload_length;
            match (&mut joined.key_hashes, &next.key_hashes) {
                (Some(hashes), Some(next_hashes)) => hashes.extend(next_hashes),
                _ => joined.key_hashes = None,
            }
        }
        let records = self.batches.range(start_index..end_index).flat_map(|(_, records)| records);
        let max_count = records.map(StoredRecord::get_length).sum::<u64>() / MIN_BYTES_PER_HASH;
        joined.key_hashes.take_if(|hashes| {
            hashes.len() as u64 > max_count
                && MAX_UNCONDITIONAL_HASH_COUNT.is_exceeded_by(hashes.len())
        });
        Some(joined)
    }
}
