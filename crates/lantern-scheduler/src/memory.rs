//! The ledger of a node's memory.
//!
//! Whatever grows with a request or with data holds a [`Reservation`]. There are three ways to get one:
//!
//! - A request calls [`Reservation::grow`], which is refused unless as much stays free as its tenant
//!   holds. So `n` busy tenants get about `1 / (n + 1)` each, and a quiet one always finds memory.
//!   A request never waits while it holds memory, so requests cannot deadlock. One large request of
//!   each tenant has priority and needs less to stay free, so they do not all refuse each other.
//! - A build calls [`MemoryLedger::reserve_build`] once, and may wait. Checkpoints own a share that
//!   nothing else can take, so the work that frees memory is never starved.
//! - Confirmed data cannot be refused. [`Reservation::set_bytes`] records it, which leaves less for
//!   the other two.
//!
//! Before it refuses a reservation, the ledger takes back what is only kept in case it is used again.

mod account;
mod buffer;
mod builds;
mod memtable_budget;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

pub use account::{MemoryAccount, Reservation};
pub use buffer::{ReservedBuffer, attach_guard};
pub use builds::BuildReservation;
pub use memtable_budget::{MEMTABLE_MEMORY_FACTOR, MemtableBudget};

use crate::TenantKey;

/// Tenants' totals are in an array indexed by their keys, so they need no lock and no allocation.
/// One node in 40 has a neighbour that shares the index of its busiest tenant.
const TENANT_SLOT_COUNT: usize = 8192;

/// What memory is reserved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryUse {
    /// Bodies, parsed forms, resolved effects, working memory and unsent replies.
    Request,
    /// Records that no checkpoint covers, and what is derived from them.
    Memtable,
    /// The same on a reader, which may refuse it and cannot free it by a checkpoint.
    Replica,
    /// Snapshots that only cursors keep alive.
    Cursor,
    /// Decoded run headers and dead marks.
    Index,
    /// The schemas of open tenants.
    Schema,
    /// The tasks and the bookkeeping that every open tenant has, whatever its data, and those of
    /// openings and of the collections of deleted tenants.
    Tenant,
    /// The buffers of open connections.
    Connection,
    /// The buffers of a build that frees a memtable.
    Checkpoint,
    /// The buffers of any other build.
    Merge,
}

/// Counts reserved memory by tenant and by use. Clones share their totals.
#[derive(Clone)]
pub struct MemoryLedger(Arc<Totals>);

struct Totals {
    capacity: u64,
    bytes_by_use: [AtomicU64; MemoryUse::Merge as usize + 1],
    bytes_by_tenant: Box<[AtomicU64]>,
    /// Whether a request of the tenant has priority.
    has_priority_by_tenant: Box<[AtomicBool]>,
    builds: builds::BuildState,
    memtable_budget: memtable_budget::BudgetState,
    evict_entry: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl MemoryLedger {
    pub fn new(capacity: u64) -> Self {
        Self(Arc::new(Totals {
            capacity,
            bytes_by_use: Default::default(),
            bytes_by_tenant: (0..TENANT_SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            has_priority_by_tenant: (0..TENANT_SLOT_COUNT).map(|_| false.into()).collect(),
            builds: Default::default(),
            memtable_budget: Default::default(),
            evict_entry: OnceLock::new(),
        }))
    }

    /// Makes a reservation that does not fit call `evict_entry` until it fits or that returns `false`.
    /// `evict_entry` must not grow a reservation. Only the first call has an effect.
    pub fn set_evictor(&self, evict_entry: impl Fn() -> bool + Send + Sync + 'static) {
        self.0.evict_entry.get_or_init(|| Box::new(evict_entry));
    }

    /// Opens an account for one request, or for one use of a tenant's data.
    pub fn open_account(&self, tenant: TenantKey, memory_use: MemoryUse) -> MemoryAccount {
        MemoryAccount::new(self.clone(), tenant, memory_use)
    }

    pub fn get_memtable_budget(&self) -> MemtableBudget<'_> {
        MemtableBudget::new(self)
    }

    pub fn get_bytes(&self, memory_use: MemoryUse) -> u64 {
        self.0.bytes_by_use[memory_use as usize].load(Relaxed)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.0.bytes_by_use.iter().map(|bytes| bytes.load(Relaxed)).sum()
    }

    /// Returns the most that one request can reserve. It fits while a tenth of the capacity is in use.
    pub fn get_max_request_bytes(&self) -> u64 {
        self.0.capacity / 5 * 3
    }

    /// Returns the size above which a build must write out a buffer that grows with its input.
    pub fn get_max_build_buffer_bytes(&self) -> u64 {
        self.0.capacity / 4
    }

    /// Returns what stays free after `increase`, or `None` if that does not fit. Builds that did not
    /// fit take at most 7/8 of it, or else every tenant's requests would be refused. For the same
    /// reason, confirmed data and the share of checkpoints count with at most 7/8 of the capacity.
    fn get_free_bytes(&self, increase: u64) -> Option<u64> {
        let builds = self.get_build_usage();
        let confirmed_uses =
            [MemoryUse::Memtable, MemoryUse::Index, MemoryUse::Schema, MemoryUse::Tenant];
        let confirmed_bytes: u64 =
            confirmed_uses.map(|memory_use| self.get_bytes(memory_use)).iter().sum();
        let excess_bytes =
            (confirmed_bytes + builds.share_bytes).saturating_sub(self.0.capacity / 8 * 7);
        let used_bytes = (self.get_total_bytes() + builds.unused_share_bytes)
            .saturating_sub(builds.overcommitted_bytes + excess_bytes);
        let free_bytes = self.0.capacity.checked_sub(used_bytes + increase)?;
        Some(free_bytes.saturating_sub(builds.overcommitted_bytes).max(free_bytes / 8))
    }

    fn get_priority_flag(&self, tenant: TenantKey) -> &AtomicBool {
        &self.0.has_priority_by_tenant[u64::from(tenant) as usize % TENANT_SLOT_COUNT]
    }

    fn get_tenant_total(&self, tenant: TenantKey) -> &AtomicU64 {
        &self.0.bytes_by_tenant[u64::from(tenant) as usize % TENANT_SLOT_COUNT]
    }
}

#[cfg(test)]
mod tests;
