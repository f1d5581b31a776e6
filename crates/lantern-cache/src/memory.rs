//! The memory tier: verified block payloads, and whole small objects when there is no disk tier.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::{OptionsBuilder, Weighter, sync::DefaultLifecycle};

use crate::{BlockRange, ObjectHandle};

/// The bytes that the table and the allocator need for one entry.
const ENTRY_OVERHEAD: u64 = 160;

/// An entry must fit into one shard, so shards are at least this large.
const MIN_SHARD_SIZE: u64 = 32 << 20;

/// The range under which a whole, unverified object is stored.
const WHOLE_OBJECT: BlockRange = BlockRange { offset: u64::MAX, length: 0 };

type EntryKey = (u128, BlockRange);

#[derive(Clone)]
struct Entry {
    bytes: Bytes,
    /// Needed only for removal.
    object_key: Arc<str>,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<EntryKey, Entry> for EntryWeighter {
    fn weight(&self, _: &EntryKey, entry: &Entry) -> u64 {
        entry.bytes.len() as u64 + ENTRY_OVERHEAD
    }
}

/// The hasher has a fixed seed and the shard count depends only on the limit, so that evictions
/// repeat in a simulation. Keys start with a hash of a random object key.
pub(crate) struct MemoryTier(quick_cache::sync::Cache<EntryKey, Entry, EntryWeighter, FixedState>);

impl MemoryTier {
    pub(crate) fn new(limit: u64) -> Self {
        let shard_count = 1 << (limit / MIN_SHARD_SIZE).clamp(1, 64).ilog2();
        let options = OptionsBuilder::new()
            .shards(shard_count)
            .estimated_items_capacity((limit / 16_384).max(64) as usize)
            .weight_capacity(limit)
            .build()
            .expect("both capacities are set");
        let lifecycle = DefaultLifecycle::default();
        let hasher = FixedState::default();
        Self(quick_cache::sync::Cache::with_options(options, EntryWeighter, hasher, lifecycle))
    }

    pub(crate) fn get_block(&self, object: &ObjectHandle, range: BlockRange) -> Option<Bytes> {
        self.0.get(&(object.id, range)).map(|entry| entry.bytes)
    }

    pub(crate) fn contains_block(&self, object: &ObjectHandle, range: BlockRange) -> bool {
        self.0.contains_key(&(object.id, range)) || self.0.contains_key(&(object.id, WHOLE_OBJECT))
    }

    pub(crate) fn insert_block(&self, object: &ObjectHandle, range: BlockRange, bytes: Bytes) {
        self.0.insert((object.id, range), Entry { bytes, object_key: object.key.clone() });
    }

    pub(crate) fn get_object(&self, object: &ObjectHandle) -> Option<Bytes> {
        self.get_block(object, WHOLE_OBJECT)
    }

    /// Returns the size of `object` if it is here as a whole, without counting as an access.
    pub(crate) fn get_object_size(&self, object: &ObjectHandle) -> u64 {
        self.0.peek(&(object.id, WHOLE_OBJECT)).map_or(0, |entry| entry.bytes.len() as u64)
    }

    pub(crate) fn insert_object(&self, object: &ObjectHandle, bytes: Bytes) {
        self.insert_block(object, WHOLE_OBJECT, bytes);
    }

    pub(crate) fn remove_whole_object(&self, object: &ObjectHandle) {
        self.0.remove(&(object.id, WHOLE_OBJECT));
    }

    /// Scans every entry.
    pub(crate) fn remove_matching(&self, is_removed: impl Fn(&str) -> bool) {
        self.0.retain(|_, entry| !is_removed(&entry.object_key));
    }

    /// Yields the object key of every entry.
    pub(crate) fn iterate_keys(&self) -> impl Iterator<Item = Arc<str>> {
        self.0.iter().map(|(_, entry)| entry.object_key)
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.0.weight()
    }
}
