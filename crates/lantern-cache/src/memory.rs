//! The memory tier: verified block payloads, and whole small objects when there is no disk tier.
//! They get the part of the memory limit that the [resident tables](crate::resident) do not use.
//!
//! Most rows that a query reads are not read again for a long time, and the kernel's page cache has them
//! anyway. Inserting and later evicting such a block costs as much as reading it. So a payload block from the
//! page cache enters the tier only on its second read, which a small table of recent hashes detects. While the
//! resident tables are full it does not enter at all, because their values are read far more often.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use crate::resident::ResidentPool;
use crate::shard::{BlockId, Shard};
use crate::{BlockRange, Cache, ObjectHandle};

/// An entry must fit into one shard, so a shard has at least this share of the whole limit.
const MIN_SHARD_SIZE: u64 = 32 << 20;

/// The table of recent reads has a slot for every this many bytes of the limit. So it remembers a block for
/// about as long as the tier would have kept it unread.
const BYTES_PER_RECENT_READ: u64 = 64 << 10;
const MIN_RECENT_READ_COUNT: u64 = 1 << 10;
const MAX_RECENT_READ_COUNT: u64 = 1 << 20;

/// The range under which a whole, unverified object is stored.
const WHOLE_OBJECT: BlockRange = BlockRange { offset: u64::MAX, length: 0 };

/// The shard count depends only on the first limit, so that evictions repeat in a simulation.
pub(crate) struct MemoryTier {
    /// Their number is a power of two.
    shards: Vec<RwLock<Shard>>,
    /// The limit at creation, on which the cache's user can rely.
    min_limit: u64,
    limit: AtomicU64,
    pub(crate) resident: ResidentPool,
    /// The part of `limit` that the shards leave to `resident`.
    reserved_size: Mutex<u64>,
    pub(crate) hit_count: AtomicU64,
    next_derived_namespace: AtomicU64,
    /// Half of the hash of each block that [`Self::record_read`] has seen last, indexed by the other half.
    recent_reads: Box<[AtomicU32]>,
}

impl MemoryTier {
    pub(crate) fn new(limit: u64) -> Self {
        let shard_count = 1 << (limit / MIN_SHARD_SIZE).clamp(1, 64).ilog2();
        let shards = (0..shard_count).map(|_| Shard::new(limit / shard_count).into()).collect();
        let recent_read_count =
            (limit / BYTES_PER_RECENT_READ).clamp(MIN_RECENT_READ_COUNT, MAX_RECENT_READ_COUNT);
        Self {
            shards,
            min_limit: limit,
            limit: limit.into(),
            resident: ResidentPool::new(limit),
            reserved_size: Mutex::new(0),
            hit_count: AtomicU64::new(0),
            next_derived_namespace: AtomicU64::new(0),
            recent_reads: (0..recent_read_count).map(|_| AtomicU32::new(0)).collect(),
        }
    }

    /// Records a read of a block, and returns whether an earlier one is probably on record.
    pub(crate) fn record_read(&self, object: &ObjectHandle, range: BlockRange) -> bool {
        let hash = BlockId::new(object.id, range).compute_hash();
        let slot = &self.recent_reads[(hash >> 32) as usize % self.recent_reads.len()];
        // Unlike a swap, this lets the CPU continue during the miss. A race loses only a hint.
        let previous_hash = slot.load(Ordering::Relaxed);
        slot.store(hash as u32, Ordering::Relaxed);
        previous_hash == hash as u32
    }

    /// Divides what the resident tables leave of the limit among the shards. A margin of up to two
    /// steps keeps most changes of the tables from locking the shards.
    pub(crate) fn resize_shards(&self) {
        let mut reserved_size = self.reserved_size.lock();
        let (size, step_size) = (self.resident.get_size(), self.resident.get_step_size());
        if (size..=size + 2 * step_size).contains(&reserved_size) {
            return;
        }
        *reserved_size = size + step_size;
        self.limit_shards(*reserved_size);
    }

    fn set_limit(&self, limit: u64) {
        self.limit.store(limit, Ordering::Relaxed);
        self.resident.set_memory_limit(limit);
        let mut reserved_size = self.reserved_size.lock();
        *reserved_size = self.resident.get_size() + self.resident.get_step_size();
        self.limit_shards(*reserved_size);
    }

    /// The caller holds the lock of `reserved_size`.
    fn limit_shards(&self, reserved_size: u64) {
        let limit = self.limit.load(Ordering::Relaxed);
        let shard_limit = limit.saturating_sub(reserved_size) / self.shards.len() as u64;
        for shard in &self.shards {
            let evicted_blocks = shard.write().set_limit(shard_limit);
            drop(evicted_blocks);
        }
    }

    /// A shard uses the lower 48 bits of the hash.
    fn get_shard(&self, id: BlockId) -> &RwLock<Shard> {
        &self.shards[(id.compute_hash() >> 48) as usize & (self.shards.len() - 1)]
    }

    fn read_entry(&self, id: BlockId) -> Option<Bytes> {
        self.get_shard(id).read().read_block(id)
    }

    fn insert_entry(&self, id: BlockId, object_key: Arc<str>, bytes: Bytes) {
        let evicted_blocks = self.get_shard(id).write().insert_block(id, object_key, bytes);
        drop(evicted_blocks);
    }

    /// Returns the size of a block without counting as an access.
    fn get_block_size(&self, object: &ObjectHandle, range: BlockRange) -> Option<usize> {
        let id = BlockId::new(object.id, range);
        self.get_shard(id).read().peek_block(id).map(Bytes::len)
    }

    pub(crate) fn get_block(&self, object: &ObjectHandle, range: BlockRange) -> Option<Bytes> {
        self.read_entry(BlockId::new(object.id, range))
    }

    pub(crate) fn contains_block(&self, object: &ObjectHandle, range: BlockRange) -> bool {
        [range, WHOLE_OBJECT].iter().any(|&range| self.get_block_size(object, range).is_some())
    }

    pub(crate) fn insert_block(&self, object: &ObjectHandle, range: BlockRange, bytes: Bytes) {
        self.insert_entry(BlockId::new(object.id, range), object.key.clone(), bytes);
    }

    pub(crate) fn get_object(&self, object: &ObjectHandle) -> Option<Bytes> {
        self.get_block(object, WHOLE_OBJECT)
    }

    /// Returns the size of `object` if it is here as a whole, without counting as an access.
    pub(crate) fn get_object_size(&self, object: &ObjectHandle) -> u64 {
        self.get_block_size(object, WHOLE_OBJECT).unwrap_or(0) as u64
    }

    pub(crate) fn insert_object(&self, object: &ObjectHandle, bytes: Bytes) {
        self.insert_block(object, WHOLE_OBJECT, bytes);
    }

    pub(crate) fn remove_whole_object(&self, object: &ObjectHandle) {
        let id = BlockId::new(object.id, WHOLE_OBJECT);
        self.get_shard(id).write().remove_block(id);
    }

    /// Scans every entry.
    pub(crate) fn remove_matching(&self, is_removed: impl Fn(&str) -> bool) {
        for shard in &self.shards {
            shard.write().remove_matching(|_, key| is_removed(key));
        }
    }

    /// Yields the object key of every entry that has one.
    pub(crate) fn iterate_keys(&self) -> impl Iterator<Item = Arc<str>> {
        // Thousands of blocks share one allocation of their key, and cloning it for each is slow.
        let list_keys = |shard: &RwLock<Shard>| {
            let (shard, mut addresses) = (shard.read(), foldhash::HashSet::default());
            let keys = shard.iterate_object_keys().filter(|key| addresses.insert(key.as_ptr()));
            keys.cloned().collect::<Vec<_>>()
        };
        self.shards.iter().flat_map(list_keys).filter(|key| !key.is_empty())
    }

    pub(crate) fn get_capacity(&self) -> u64 {
        self.min_limit
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.shards.iter().map(|shard| shard.read().get_size()).sum::<u64>()
            + self.resident.get_size()
    }
}

impl Cache {
    /// Returns how many bytes the memory tier may hold at present.
    pub fn get_memory_limit(&self) -> u64 {
        self.0.memory.limit.load(Ordering::Relaxed)
    }

    /// Lets the memory tier use `extra_bytes` beyond [`crate::CacheOptions::memory_limit`].
    ///
    /// If it then holds too much, it is emptied, in about 0.1 s for each GiB. Evicting only the excess would
    /// leave values in most of the allocator's pages, so that little memory could serve other purposes.
    pub fn set_extra_memory(&self, extra_bytes: u64) {
        let memory = &self.0.memory;
        let limit = memory.min_limit + extra_bytes;
        if memory.get_size() > limit {
            memory.set_limit(0);
        }
        memory.set_limit(limit);
    }

    /// Returns the address that [`Self::get_resident_block`] will read first. It is valid only as a
    /// prefetch hint.
    pub fn get_slot_address(&self, object: &ObjectHandle, range: BlockRange) -> *const i8 {
        let id = BlockId::new(object.id, range);
        self.0.memory.get_shard(id).read().get_slot_address(id)
    }
}

/// No block of an object has length 0, and a whole object has another offset.
fn create_derived_block_id(namespace: u64, index: u32) -> BlockId {
    BlockId::new(namespace.into(), BlockRange { offset: index.into(), length: 0 })
}

/// A *derived block* holds something that its reader can compute again. It shares the memory limit
/// with stored blocks. Only eviction removes it, so it must hold no user data.
impl Cache {
    /// Returns a namespace that has no blocks yet.
    pub fn create_derived_namespace(&self) -> u64 {
        self.0.memory.next_derived_namespace.fetch_add(1, Ordering::Relaxed)
    }

    pub fn get_derived_block(&self, namespace: u64, index: u32) -> Option<Bytes> {
        self.0.memory.read_entry(create_derived_block_id(namespace, index))
    }

    /// Inserts or replaces a block.
    pub fn insert_derived_block(&self, namespace: u64, index: u32, bytes: Bytes) {
        let block_id = create_derived_block_id(namespace, index);
        self.0.memory.insert_entry(block_id, Arc::default(), bytes);
    }
}
