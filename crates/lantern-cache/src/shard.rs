//! One shard of the memory tier: a hash table with S3-FIFO eviction.
//!
//! A query looks up hundreds of blocks, and nearly every step of a lookup misses the CPU caches. So
//! the table uses linear probing, and an entry with its id and its bytes is one cache line.
//!
//! A new entry joins the *small* queue. At its end, an entry that has been read moves to the *main*
//! queue. Any other is evicted, and its hash is kept so that its next insertion skips the small
//! queue. In the main queue, each read earns an entry one more pass.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use bytes::Bytes;
use foldhash::quality::FixedState;

use crate::BlockRange;

/// The bytes that the table, a queue and the allocator need for one entry.
const ENTRY_OVERHEAD: u64 = 256;
/// The small queue is evicted from while it holds more than the limit divided by this.
const SMALL_QUEUE_DIVISOR: u64 = 32;
const MAX_READ_COUNT: u8 = 3;
const MIN_SLOT_COUNT: usize = 16;

/// The indexes of the two queues.
const SMALL: u8 = 0;
const MAIN: u8 = 1;

/// The id of an object and a range in it, without padding.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[repr(Rust, packed(4))]
pub(crate) struct BlockId(u128, u64, u32);

impl BlockId {
    pub fn new(object_id: u128, range: BlockRange) -> Self {
        Self(object_id, range.offset, range.length)
    }

    /// The seed is fixed, so that evictions repeat in a simulation. Object ids are random.
    pub fn compute_hash(self) -> u64 {
        FixedState::default().hash_one(self)
    }
}

#[repr(align(64))]
struct Entry {
    id: BlockId,
    bytes: Bytes,
    read_count: AtomicU8,
    queue_index: u8,
}

const _: () = assert!(size_of::<Option<Entry>>() == 64);

fn compute_charge(bytes: &Bytes) -> u64 {
    bytes.len() as u64 + ENTRY_OVERHEAD
}

#[derive(Default)]
struct Queue {
    /// Each id comes with the key of its object, which only removal needs.
    ids: VecDeque<(BlockId, Arc<str>)>,
    size: u64,
}

pub(crate) struct Shard {
    limit: u64,
    /// Its length is a power of two, and at least a quarter of it is empty.
    slots: Vec<Option<Entry>>,
    /// Every entry is in exactly one of them.
    queues: [Queue; 2],
    /// The hashes of the ids that the small queue evicted, in a newer and an older generation. Each
    /// holds up to half as many as there are entries.
    evicted_hashes: [foldhash::HashSet<u32>; 2],
}

impl Shard {
    pub fn new(limit: u64) -> Self {
        let mut shard = Self {
            limit,
            slots: Vec::new(),
            queues: Default::default(),
            evicted_hashes: Default::default(),
        };
        shard.resize_table(MIN_SLOT_COUNT);
        shard
    }

    pub fn get_size(&self) -> u64 {
        self.queues.iter().map(|queue| queue.size).sum()
    }

    fn get_entry_count(&self) -> usize {
        self.queues.iter().map(|queue| queue.ids.len()).sum()
    }

    fn get_first_index(&self, id: BlockId) -> usize {
        id.compute_hash() as usize & (self.slots.len() - 1)
    }

    /// Returns the index of the slot that holds `id`, or else of the empty slot for it.
    fn find_slot(&self, id: BlockId) -> usize {
        let mut index = self.get_first_index(id);
        while self.slots[index].as_ref().is_some_and(|entry| entry.id != id) {
            index = (index + 1) & (self.slots.len() - 1);
        }
        index
    }

    /// Returns the address of the first slot that a lookup of `id` reads.
    pub fn get_slot_address(&self, id: BlockId) -> *const i8 {
        std::ptr::from_ref(&self.slots[self.get_first_index(id)]).cast()
    }

    /// Like [`Self::read_block`], without an effect on eviction.
    pub fn peek_block(&self, id: BlockId) -> Option<&Bytes> {
        self.slots[self.find_slot(id)].as_ref().map(|entry| &entry.bytes)
    }

    pub fn read_block(&self, id: BlockId) -> Option<Bytes> {
        let entry = self.slots[self.find_slot(id)].as_ref()?;
        let read_count = entry.read_count.load(Relaxed);
        if read_count < MAX_READ_COUNT {
            entry.read_count.store(read_count + 1, Relaxed);
        }
        Some(entry.bytes.clone())
    }

    /// Inserts or replaces a block. Returns the evicted ones, to be freed outside the shard's lock.
    #[must_use]
    pub fn insert_block(&mut self, id: BlockId, object_key: Arc<str>, bytes: Bytes) -> Vec<Bytes> {
        if compute_charge(&bytes) > self.limit {
            self.remove_block(id);
            return vec![bytes];
        }
        if 4 * self.get_entry_count() >= 3 * self.slots.len() {
            self.resize_table(2 * self.slots.len());
        }
        let entry = match self.take_entry(id) {
            Some(entry) => Entry { bytes, ..entry },
            None => {
                let hash = id.compute_hash() as u32;
                let was_evicted = self.evicted_hashes.iter().any(|hashes| hashes.contains(&hash));
                let queue_index = if was_evicted { MAIN } else { SMALL };
                self.get_queue(queue_index).ids.push_back((id, object_key));
                Entry { id, bytes, read_count: 0.into(), queue_index }
            }
        };
        self.put_entry(entry);
        self.set_limit(self.limit)
    }

    /// Evicts blocks until the others fit into `limit`, and returns them.
    #[must_use]
    pub fn set_limit(&mut self, limit: u64) -> Vec<Bytes> {
        self.limit = limit;
        let mut evicted_blocks = Vec::new();
        while self.get_size() > self.limit {
            evicted_blocks.extend(self.advance_queue());
        }
        evicted_blocks
    }

    pub fn remove_block(&mut self, id: BlockId) {
        if self.peek_block(id).is_some() {
            self.remove_matching(|other_id, _| other_id == id);
        }
    }

    /// Scans every entry. `is_removed` gets its id and its object key.
    pub fn remove_matching(&mut self, is_removed: impl Fn(BlockId, &str) -> bool) {
        for queue_index in [SMALL, MAIN] {
            let mut ids = std::mem::take(&mut self.get_queue(queue_index).ids);
            ids.retain(|(id, key)| !is_removed(*id, key) || self.take_entry(*id).is_none());
            self.get_queue(queue_index).ids = ids;
        }
    }

    pub fn iterate_object_keys(&self) -> impl Iterator<Item = &Arc<str>> {
        self.queues.iter().flat_map(|queue| &queue.ids).map(|(_, key)| key)
    }

    fn get_queue(&mut self, queue_index: u8) -> &mut Queue {
        &mut self.queues[usize::from(queue_index)]
    }

    fn record_eviction(&mut self, id: BlockId) {
        if self.evicted_hashes[0].len() > self.get_entry_count() / 2 {
            self.evicted_hashes.swap(0, 1);
            self.evicted_hashes[0].clear();
        }
        self.evicted_hashes[0].insert(id.compute_hash() as u32);
    }

    /// Evicts the oldest entry of one queue, or appends it to the main queue if it has been read.
    fn advance_queue(&mut self) -> Option<Bytes> {
        // The newest entry stays if it fits, since its reader may not have seen it yet.
        let Queue { ids, size } = &self.queues[usize::from(SMALL)];
        let is_small_full =
            *size > self.limit || (*size > self.limit / SMALL_QUEUE_DIVISOR && ids.len() > 1);
        let queue = self.get_queue(if is_small_full { SMALL } else { MAIN });
        let (id, object_key) = queue.ids.pop_front().expect("a queue with a size has an id");
        let entry = self.take_entry(id).expect("a queued id has an entry");
        if let Some(read_count) = entry.read_count.load(Relaxed).checked_sub(1) {
            self.get_queue(MAIN).ids.push_back((id, object_key));
            self.put_entry(Entry { read_count: read_count.into(), queue_index: MAIN, ..entry });
            return None;
        }
        if is_small_full {
            self.record_eviction(id);
        }
        Some(entry.bytes)
    }

    /// Adds `entry` to the table and to the size of its queue.
    fn put_entry(&mut self, entry: Entry) {
        self.get_queue(entry.queue_index).size += compute_charge(&entry.bytes);
        let index = self.find_slot(entry.id);
        self.slots[index] = Some(entry);
    }

    /// Undoes [`Self::put_entry`].
    fn take_entry(&mut self, id: BlockId) -> Option<Entry> {
        let mut empty_index = self.find_slot(id);
        let entry = self.slots[empty_index].take()?;
        self.get_queue(entry.queue_index).size -= compute_charge(&entry.bytes);
        // A later entry moves back if the empty slot would end its probe sequence.
        let mask = self.slots.len() - 1;
        let mut index = (empty_index + 1) & mask;
        while let Some(later) = &self.slots[index] {
            let probe_length = index.wrapping_sub(self.get_first_index(later.id)) & mask;
            if probe_length >= index.wrapping_sub(empty_index) & mask {
                self.slots.swap(empty_index, index);
                empty_index = index;
            }
            index = (index + 1) & mask;
        }
        Some(entry)
    }

    fn resize_table(&mut self, slot_count: usize) {
        let slots = std::iter::repeat_with(|| None).take(slot_count).collect();
        for entry in std::mem::replace(&mut self.slots, slots).into_iter().flatten() {
            let index = self.find_slot(entry.id);
            self.slots[index] = Some(entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn create_id(index: u64) -> BlockId {
        BlockId::new(7, BlockRange { offset: index, length: 1 })
    }

    /// Reads a block, and inserts it after a miss. Returns whether it was a hit.
    fn load_block(shard: &mut Shard, index: u64) -> bool {
        let is_hit = shard.read_block(create_id(index)).is_some();
        if !is_hit {
            drop(shard.insert_block(create_id(index), Arc::default(), Bytes::new()));
        }
        is_hit
    }

    #[test]
    fn blocks_in_use_survive_a_scan_and_yield_to_a_new_working_set() {
        let mut shard = Shard::new(1000 * ENTRY_OVERHEAD);
        let mut count_hits =
            |indexes: std::ops::Range<u64>| indexes.filter(|&i| load_block(&mut shard, i)).count();
        assert_eq!([0..800, 0..800, 10_000..20_000, 0..800].map(&mut count_hits), [0, 800, 0, 800]);
        let hit_counts: Vec<_> = (0..8).map(|_| count_hits(1000..1800)).collect();
        assert_eq!(hit_counts[7], 800, "{hit_counts:?}");
    }

    proptest! {
        #[test]
        fn reads_return_the_last_insertion_and_the_size_is_exact(
            limit in 0..40_000u64,
            operations in prop::collection::vec((0..8u8, 0..100u64, 0..600usize), 0..400),
        ) {
            let (mut shard, mut expected) = (Shard::new(limit), BTreeMap::new());
            for (kind, index, length) in operations {
                let (id, key) = (create_id(index), (index % 16).to_string());
                match kind {
                    0 => {
                        shard.remove_block(id);
                        expected.remove(&index);
                    }
                    1 => {
                        shard.remove_matching(|_, other_key| other_key == key);
                        expected.retain(|other_index, _| other_index % 16 != index % 16);
                    }
                    2 | 3 => prop_assert_eq!(shard.read_block(id), expected.get(&index).cloned()),
                    _ => {
                        let bytes = Bytes::from(vec![index as u8; length + 1]);
                        expected.insert(index, bytes.clone());
                        for evicted in shard.insert_block(id, key.into(), bytes) {
                            prop_assert_eq!(expected.remove(&evicted[0].into()), Some(evicted));
                        }
                    }
                }
                for index in 0..100 {
                    prop_assert_eq!(shard.peek_block(create_id(index)), expected.get(&index));
                }
                prop_assert_eq!(shard.get_size(), expected.values().map(compute_charge).sum::<u64>());
                prop_assert_eq!(shard.iterate_object_keys().count(), expected.len());
                prop_assert!(shard.get_size() <= limit);
            }
        }
    }
}
