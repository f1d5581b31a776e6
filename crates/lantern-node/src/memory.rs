//! How the memory limit is divided, and the ledger account of each request.

use lantern_tenant::{OPEN_TENANT_BYTES, TenantOptions};

/// The task, the headers and the stream state of a request in progress.
pub(crate) const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;

/// The guarantee also overrides the bound on the tail, so it must be quick to upload and replay.
const MAX_GUARANTEED_MEMTABLE_BYTES: u64 = 1 << 20;

/// The node's memory limit in bytes. The cache has 30% of it and the ledger 60%. The rest is for
/// code, stacks and the allocator.
///
/// Every use can take what the others leave of the ledger. The other percentages say when memory
/// that can be reclaimed is, so that requests are rarely refused because of it.
#[derive(Clone, Copy)]
pub(crate) struct MemoryLimit(pub u64);

impl MemoryLimit {
    fn get_share(self, percent: u64) -> u64 {
        self.0 / 100 * percent
    }

    pub fn get_cache_limit(self) -> u64 {
        self.get_share(30)
    }

    /// Returns the bytes of decoded run headers and dead marks above which headers are freed.
    pub fn get_index_limit(self) -> u64 {
        self.get_share(8)
    }

    /// Returns the bytes of schemas above which idle tenants are released early.
    pub fn get_schema_limit(self) -> u64 {
        self.get_share(5)
    }

    /// Returns how many tenants may be open, given the memory that each takes besides its data.
    pub fn get_max_tenant_count(self) -> usize {
        (self.get_share(10) / OPEN_TENANT_BYTES) as usize
    }

    /// Returns the size of all memtables above which the largest are checkpointed early.
    pub fn get_memtable_target(self) -> u64 {
        self.get_share(7)
    }

    /// Returns the bytes of records that all tenants together may have awaiting a checkpoint.
    pub fn get_memtable_limit(self) -> u64 {
        self.get_share(16)
    }

    /// Returns the bytes of records that each of `tenant_count` tenants may hold even beyond that limit.
    pub fn get_guaranteed_memtable_bytes(self, tenant_count: usize) -> u64 {
        (self.get_share(4) / tenant_count.max(1) as u64).min(MAX_GUARANTEED_MEMTABLE_BYTES)
    }

    /// Sets the ledger's capacity, and lowers the sizes in `options` to fit one tenant's share of it.
    pub fn limit_tenant_options(self, options: TenantOptions) -> TenantOptions {
        TenantOptions {
            ledger_capacity_bytes: self.get_share(60),
            checkpoint_bytes: options.checkpoint_bytes.min(self.get_share(3)),
            max_memtable_bytes: options.max_memtable_bytes.min(self.get_share(9)),
            max_cursor_memory_bytes: options.max_cursor_memory_bytes.min(self.get_share(3)),
            ..options
        }
    }
}
