//! Resident tables: arrays of cached values that their reader indexes directly.
//!
//! A block in the memory tier is found by hashing, under a lock and with a reference count, and each
//! of these steps misses the CPU caches. A warm query needs hundreds of blocks of the same few runs.
//! So the decoded header of a run can own a [`ResidentTable`], with one slot for each block or for
//! each value that is derived from blocks. A query locks the table once and then borrows its values.
//!
//! A table is filled slot by slot, and allocates nothing before its first value. It is freed with
//! its owner, so a replaced or erased run leaves nothing behind.
//!
//! All tables of a cache share its memory limit with the blocks, and may take five sixths of it.
//! Beyond that they are evicted slot by slot with the CLOCK algorithm: a hand visits the slots of all
//! tables in turn, and frees a value once it has passed it [`Retention`] times without a read.
//!
//! If queries read more values than fit, each miss would insert one value and evict another, which costs a
//! third as much as the miss. [`ResidentTable::record_miss`] tells which values are read often enough.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use lantern_scheduler::Counter;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use crate::Cache;
use crate::memory::MemoryTier;

/// The hand visits at most this many slots while it excludes the readers of a table.
const MAX_SWEPT_SLOT_COUNT: usize = 512;
/// Memory is evicted, and moved between the tables and the blocks, in this many steps of the limit.
const STEP_COUNT: u64 = 1024;
/// The size classes of the allocator add about this fraction to a value.
const ALLOCATOR_OVERHEAD_DIVISOR: usize = 16;

/// How many passes of the hand a value survives after a read.
#[derive(Clone, Copy, Debug)]
pub enum Retention {
    /// For values that are cheap to load again, or of which a query uses a small part.
    Short = 1,
    Long = 4,
}

/// A fixed number of slots, each of which is empty or holds a value until that is evicted.
pub struct ResidentTable<T>(Arc<TableState<T>>);

struct TableState<T> {
    slot_count: usize,
    retention: Retention,
    /// Empty unless the table is in the queue of the clock.
    slots: RwLock<Box<[Slot<T>]>>,
    memory: OnceLock<Arc<MemoryTier>>,
}

struct Slot<T> {
    value: OnceLock<T>,
    byte_count: AtomicU32,
    /// In an empty slot, 1 means that the slot is new or has had a miss since the hand last passed it.
    remaining_pass_count: AtomicU8,
}

impl<T> Default for Slot<T> {
    fn default() -> Self {
        Self { value: OnceLock::new(), byte_count: 0.into(), remaining_pass_count: 1.into() }
    }
}

/// Borrows the values of a table, and prevents their eviction meanwhile. A thread that holds one
/// must neither insert into any table nor read the same table again, or it can deadlock.
pub struct ResidentGuard<'a, T> {
    table: &'a TableState<T>,
    slots: RwLockReadGuard<'a, Box<[Slot<T>]>>,
    hit_count: Cell<usize>,
}

impl<T> ResidentGuard<'_, T> {
    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        let slot = self.slots.get(index)?;
        let value = slot.value.get()?;
        // An unconditional store would move the cache line between the cores that read it.
        if slot.remaining_pass_count.load(Relaxed) != self.table.retention as u8 {
            slot.remaining_pass_count.store(self.table.retention as u8, Relaxed);
        }
        self.hit_count.set(self.hit_count.get() + 1);
        Some(value)
    }

    /// Returns whether the slot `index` has a value, without counting as a read.
    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        self.slots.get(index).is_some_and(|slot| slot.value.get().is_some())
    }
}

impl<T> Drop for ResidentGuard<'_, T> {
    fn drop(&mut self) {
        if let (hit_count @ 1.., Some(memory)) = (self.hit_count.get(), self.table.memory.get()) {
            memory.hit_count.fetch_add(hit_count as u64, Relaxed);
            Counter::Blocks.add_count(hit_count);
        }
    }
}

impl<T: Send + Sync + 'static> ResidentTable<T> {
    pub fn new(slot_count: usize, retention: Retention) -> Self {
        let (slots, memory) = Default::default();
        Self(Arc::new(TableState { slot_count, retention, slots, memory }))
    }

    #[inline]
    pub fn read(&self) -> ResidentGuard<'_, T> {
        ResidentGuard { table: &self.0, slots: self.0.slots.read(), hit_count: Cell::new(0) }
    }

    pub fn get_cloned(&self, index: usize) -> Option<T>
    where
        T: Clone,
    {
        self.read().get(index).cloned()
    }

    /// Records a miss of the slot `index`, and returns whether its value should be inserted. That is false only
    /// for [`Retention::Short`] while the tables are full, for the first miss since the hand has passed the slot.
    pub fn record_miss(&self, index: usize) -> bool {
        let is_full = self.0.memory.get().is_some_and(|memory| memory.resident.is_full());
        if !is_full || matches!(self.0.retention, Retention::Long) {
            return true;
        }
        let slots = self.0.slots.read();
        slots.get(index).is_none_or(|slot| slot.remaining_pass_count.swap(1, Relaxed) > 0)
    }

    /// Fills the slot `index` with a `value` that owns `byte_count` bytes, unless the slot has a value
    /// or `value` exceeds the limit. It may be evicted at once. A table always uses the same `cache`.
    pub fn insert(&self, cache: &Cache, index: usize, value: T, byte_count: usize) {
        let memory = self.0.memory.get_or_init(|| cache.0.memory.clone());
        let byte_count = byte_count + byte_count / ALLOCATOR_OVERHEAD_DIVISOR;
        let slot_bytes = self.0.slot_count * size_of::<Slot<T>>();
        if (byte_count + slot_bytes) as u64 > memory.resident.get_limit().min(u32::MAX.into()) {
            return;
        }
        let mut slots = self.0.slots.read();
        let mut needs_registration = false;
        if slots.is_empty() {
            drop(slots);
            let mut writable_slots = self.0.slots.write();
            if writable_slots.is_empty() {
                *writable_slots = (0..self.0.slot_count).map(|_| Slot::default()).collect();
                memory.resident.size.fetch_add(slot_bytes as u64, Relaxed);
                needs_registration = true;
            }
            slots = parking_lot::RwLockWriteGuard::downgrade(writable_slots);
        }
        let slot = &slots[index];
        if slot.value.set(value).is_ok() {
            slot.byte_count.store(byte_count as u32, Relaxed);
            slot.remaining_pass_count.store(self.0.retention as u8 - 1, Relaxed);
            memory.resident.size.fetch_add(byte_count as u64, Relaxed);
        }
        drop(slots);
        if needs_registration {
            memory.resident.clock.lock().add_table(Arc::downgrade(&self.0) as _);
        }
        memory.resident.evict_values();
        memory.resize_shards();
    }
}

impl<T> Drop for TableState<T> {
    fn drop(&mut self) {
        let (slots, Some(memory)) = (self.slots.get_mut(), self.memory.get()) else { return };
        let value_bytes: u64 =
            slots.iter_mut().map(|slot| u64::from(*slot.byte_count.get_mut())).sum();
        memory.resident.size.fetch_sub(value_bytes + size_of_val(&**slots) as u64, Relaxed);
        memory.resize_shards();
    }
}

/// Where the hand goes after [`SweptTable::sweep_slots`].
enum SweepOutcome {
    NextSlot(usize),
    NextTable,
    /// The table has no values left, and has freed its slots.
    Emptied,
}

trait SweptTable: Send + Sync {
    /// Moves the hand over some slots from `start` on, while `pool` exceeds `target_size`.
    fn sweep_slots(&self, start: usize, pool: &ResidentPool, target_size: u64) -> SweepOutcome;
}

impl<T: Send + Sync> SweptTable for TableState<T> {
    fn sweep_slots(&self, start: usize, pool: &ResidentPool, target_size: u64) -> SweepOutcome {
        // It is declared before the guard, so that the values are freed outside the lock.
        let mut evicted_values = Vec::new();
        let mut slots = self.slots.write();
        for (index, slot) in slots.iter_mut().enumerate().skip(start) {
            if index - start == MAX_SWEPT_SLOT_COUNT || pool.get_size() <= target_size {
                return SweepOutcome::NextSlot(index);
            }
            match slot.remaining_pass_count.get_mut() {
                0 => {
                    evicted_values.extend(slot.value.take());
                    pool.size.fetch_sub(std::mem::take(slot.byte_count.get_mut()).into(), Relaxed);
                }
                pass_count => *pass_count -= 1,
            }
        }
        if slots.iter().any(|slot| slot.value.get().is_some()) {
            return SweepOutcome::NextTable;
        }
        pool.size.fetch_sub(size_of_val(&*std::mem::take(&mut *slots)) as u64, Relaxed);
        SweepOutcome::Emptied
    }
}

/// The tables that have slots, in the order in which the hand visits them.
#[derive(Default)]
struct Clock {
    /// The hand is in the first one.
    tables: VecDeque<Weak<dyn SweptTable>>,
    slot_index: usize,
    /// The length of `tables` at which the dropped ones are removed from it.
    cleanup_length: usize,
}

impl Clock {
    fn add_table(&mut self, table: Weak<dyn SweptTable>) {
        if self.tables.len() >= self.cleanup_length {
            if self.tables.front().is_some_and(|table| table.strong_count() == 0) {
                self.slot_index = 0;
            }
            self.tables.retain(|table| table.strong_count() > 0);
            self.cleanup_length = 2 * self.tables.len();
        }
        self.tables.push_back(table);
    }
}

/// The memory of all tables of one cache.
pub(crate) struct ResidentPool {
    limit: AtomicU64,
    size: AtomicU64,
    clock: Mutex<Clock>,
}

impl ResidentPool {
    pub fn new(memory_limit: u64) -> Self {
        let pool = Self { limit: 0.into(), size: 0.into(), clock: Mutex::default() };
        pool.set_memory_limit(memory_limit);
        pool
    }

    /// Gives the tables their share of `memory_limit`, and evicts what exceeds that.
    pub fn set_memory_limit(&self, memory_limit: u64) {
        self.limit.store(memory_limit / 6 * 5, Relaxed);
        self.evict_values();
    }

    fn get_limit(&self) -> u64 {
        self.limit.load(Relaxed)
    }

    pub fn get_size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    pub fn get_step_size(&self) -> u64 {
        self.get_limit().div_ceil(STEP_COUNT).max(1)
    }

    /// An eviction frees one step, and a little more, so the size of full tables stays within two steps.
    pub fn is_full(&self) -> bool {
        self.get_size() + 2 * self.get_step_size() > self.get_limit()
    }

    /// Evicts values until the tables are within the limit.
    fn evict_values(&self) {
        let limit = self.get_limit();
        if self.get_size() <= limit {
            return;
        }
        let target_size = limit.saturating_sub(self.get_step_size());
        let Clock { tables, slot_index, .. } = &mut *self.clock.lock();
        while self.get_size() > target_size
            && let Some(table) = tables.front().map(Weak::upgrade)
        {
            let start = std::mem::take(slot_index);
            match table.map(|table| table.sweep_slots(start, self, target_size)) {
                Some(SweepOutcome::NextSlot(index)) => *slot_index = index,
                Some(SweepOutcome::NextTable) => tables.rotate_left(1),
                Some(SweepOutcome::Emptied) | None => drop(tables.pop_front()),
            }
        }
    }
}
