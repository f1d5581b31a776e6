//! The memory tier: verified block payloads, and whole small objects when there is no disk tier.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::{Equivalent, OptionsBuilder, Weighter, sync::DefaultLifecycle};

use crate::{BlockRange, Cache, ObjectHandle};

/// The bytes that the table and the allocator need for one entry.
const ENTRY_OVERHEAD: u64 = 160;

/// An entry must fit into one shard, so shards are at least this large.
const MIN_SHARD_SIZE: u64 = 32 << 20;

/// The range under which a whole, unverified object is stored.
const WHOLE_OBJECT: BlockRange = BlockRange { offset: u64::MAX, length: 0 };

/// The id of an object and a range in it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct BlockId(u128, BlockRange);

/// A lookup clones the value and not the key, so `object_key` costs it no reference count.
#[derive(Clone, PartialEq, Eq)]
struct EntryKey {
    block_id: BlockId,
    /// Needed only for removal. It is empty for a derived block.
    object_key: Arc<str>,
}

impl Hash for EntryKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.block_id.hash(hasher);
    }
}

impl Equivalent<EntryKey> for BlockId {
    fn equivalent(&self, key: &EntryKey) -> bool {
        *self == key.block_id
    }
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<EntryKey, Bytes> for EntryWeighter {
    fn weight(&self, _: &EntryKey, bytes: &Bytes) -> u64 {
        bytes.len() as u64 + ENTRY_OVERHEAD
    }
}

/// The hasher has a fixed seed and the shard count depends only on the limit, so that evictions
/// repeat in a simulation. Keys start with a hash of a random object key.
pub(crate) struct MemoryTier {
    entries: quick_cache::sync::Cache<EntryKey, Bytes, EntryWeighter, FixedState>,
    next_derived_namespace: AtomicU64,
}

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
        let entries =
            quick_cache::sync::Cache::with_options(options, EntryWeighter, hasher, lifecycle);
        Self { entries, next_derived_namespace: AtomicU64::new(0) }
    }

    pub(crate) fn get_block(&self, object: &ObjectHandle, range: BlockRange) -> Option<Bytes> {
        self.entries.get(&BlockId(object.id, range))
    }

    pub(crate) fn contains_block(&self, object: &ObjectHandle, range: BlockRange) -> bool {
        self.entries.contains_key(&BlockId(object.id, range))
            || self.entries.contains_key(&BlockId(object.id, WHOLE_OBJECT))
    }

    pub(crate) fn insert_block(&self, object: &ObjectHandle, range: BlockRange, bytes: Bytes) {
        let block_id = BlockId(object.id, range);
        self.entries.insert(EntryKey { block_id, object_key: object.key.clone() }, bytes);
    }

    pub(crate) fn get_object(&self, object: &ObjectHandle) -> Option<Bytes> {
        self.get_block(object, WHOLE_OBJECT)
    }

    /// Returns the size of `object` if it is here as a whole, without counting as an access.
    pub(crate) fn get_object_size(&self, object: &ObjectHandle) -> u64 {
        self.entries.peek(&BlockId(object.id, WHOLE_OBJECT)).map_or(0, |bytes| bytes.len() as u64)
    }

    pub(crate) fn insert_object(&self, object: &ObjectHandle, bytes: Bytes) {
        self.insert_block(object, WHOLE_OBJECT, bytes);
    }

    pub(crate) fn remove_whole_object(&self, object: &ObjectHandle) {
        self.entries.remove(&BlockId(object.id, WHOLE_OBJECT));
    }

    /// Scans every entry.
    pub(crate) fn remove_matching(&self, is_removed: impl Fn(&str) -> bool) {
        self.entries.retain(|key, _| !is_removed(&key.object_key));
    }

    /// Yields the object key of every entry that has one.
    pub(crate) fn iterate_keys(&self) -> impl Iterator<Item = Arc<str>> {
        self.entries.iter().map(|(key, _)| key.object_key).filter(|key| !key.is_empty())
    }

    pub(crate) fn get_capacity(&self) -> u64 {
        self.entries.capacity()
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.entries.weight()
    }
}

/// No block of an object has length 0, and a whole object has another offset.
fn create_derived_block_id(namespace: u64, index: u32) -> BlockId {
    BlockId(namespace.into(), BlockRange { offset: index.into(), length: 0 })
}

/// A *derived block* holds something that its reader can compute again. It shares the memory limit
/// with stored blocks. Only eviction removes it, so it must hold no user data.
impl Cache {
    /// Returns a namespace that has no blocks yet.
    pub fn create_derived_namespace(&self) -> u64 {
        self.0.memory.next_derived_namespace.fetch_add(1, Ordering::Relaxed)
    }

    pub fn get_derived_block(&self, namespace: u64, index: u32) -> Option<Bytes> {
        self.0.memory.entries.get(&create_derived_block_id(namespace, index))
    }

    /// Inserts or replaces a block.
    pub fn insert_derived_block(&self, namespace: u64, index: u32, bytes: Bytes) {
        let block_id = create_derived_block_id(namespace, index);
        self.0.memory.entries.insert(EntryKey { block_id, object_key: Arc::default() }, bytes);
    }
}
