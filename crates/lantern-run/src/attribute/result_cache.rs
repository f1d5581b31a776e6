//! The rows that recent conditions have found in the dictionary of one run.
//!
//! A permission filter or a range combines many posting lists, and the same one comes again and
//! again. Its result depends only on the run and the key ranges, and not on dead marks, overlays or
//! any other filter. So it stays valid as long as the run exists, however the tenant is written.
//!
//! The cache is direct-mapped by the hash of the ranges, which are then compared in full. A result
//! enters it on its second evaluation, so that conditions that never repeat displace nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use fixedbitset::FixedBitSet;
use lantern_cache::{Cache, ResidentTable, Retention};
use lantern_index::attribute::KeyRange;
use lantern_index::codec::write_bytes;
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

const SLOT_COUNT: usize = 128;
/// A slot is charged for a key of at least this size, so that other results can replace its first.
const MIN_KEY_BYTES: usize = 512;

pub(super) struct ResultKey {
    bytes: Vec<u8>,
    hash: u64,
}

impl ResultKey {
    pub fn new(path: &[u8], value_ranges: &[KeyRange]) -> Self {
        let mut bytes = Vec::with_capacity(64);
        write_bytes(&mut bytes, path);
        for range in value_ranges {
            write_bytes(&mut bytes, &range.start);
            write_bytes(&mut bytes, &range.end);
        }
        Self { hash: XxHash3_64::oneshot(&bytes), bytes }
    }

    fn get_slot_index(&self) -> usize {
        self.hash as usize % SLOT_COUNT
    }
}

struct Slot {
    /// The size of a key that the slot was charged for. All bitmaps of a run have one size.
    max_key_bytes: usize,
    entry: Mutex<(Box<[u8]>, Arc<FixedBitSet>)>,
}

pub(super) struct ResultCache {
    slots: ResidentTable<Slot>,
    /// For each slot, half of the hash of the last key that was offered to it.
    offered_hashes: [AtomicU32; SLOT_COUNT],
}

impl ResultCache {
    pub fn new() -> Self {
        let offered_hashes = std::array::from_fn(|_| AtomicU32::new(0));
        Self { slots: ResidentTable::new(SLOT_COUNT, Retention::Short), offered_hashes }
    }

    pub fn find_rows(&self, key: &ResultKey) -> Option<Arc<FixedBitSet>> {
        let slots = self.slots.read();
        let (cached_key, rows) = &*slots.get(key.get_slot_index())?.entry.lock();
        (**cached_key == *key.bytes).then(|| rows.clone())
    }

    /// Stores `rows` if the last offer to the same slot had the same key.
    pub fn offer_rows(&self, cache: &Cache, key: ResultKey, rows: &FixedBitSet) {
        let (slot_index, short_hash) = (key.get_slot_index(), (key.hash >> 32) as u32);
        if self.offered_hashes[slot_index].swap(short_hash, Relaxed) != short_hash {
            return;
        }
        let entry = (Box::<[u8]>::from(key.bytes), Arc::new(rows.clone()));
        if let Some(slot) = self.slots.read().get(slot_index) {
            if entry.0.len() <= slot.max_key_bytes {
                *slot.entry.lock() = entry;
            }
            return;
        }
        let max_key_bytes = entry.0.len().max(MIN_KEY_BYTES);
        let slot = Slot { max_key_bytes, entry: entry.into() };
        self.slots.insert(cache, slot_index, slot, max_key_bytes + rows.len() / 8);
    }
}
