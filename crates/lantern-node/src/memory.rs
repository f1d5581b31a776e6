//! How the memory limit is divided, and the ledger account of each request.

use std::time::Duration;

use lantern_cache::Cache;
use lantern_runtime::Runtime;
use lantern_scheduler::MemoryLedger;
use lantern_tenant::{OPEN_TENANT_BYTES, TenantOptions};

/// The task, the headers and the stream state of a request in progress.
pub(crate) const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;

/// The guarantee also overrides the bound on the tail, so it must be quick to upload and replay.
const MAX_GUARANTEED_MEMTABLE_BYTES: u64 = 1 << 20;

/// The cache returns borrowed memory at most this long after the ledger has grown.
const CACHE_RESIZE_INTERVAL: Duration = Duration::from_millis(100);
/// Code, stacks and the allocator take about this much on a busy node, which exceeds their share of a small limit.
const MIN_LEDGER_MARGIN_BYTES: u64 = 512 << 20;

/// The node's memory limit in bytes. The cache has 30% of it and the ledger 60%. The rest is for
/// code, stacks and the allocator. The ledger is mostly empty, so the cache borrows up to 20% more.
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

    /// Returns what the cache may borrow while the ledger holds `ledger_bytes`, in whole percent of the limit.
    /// A margin of 20% stays free in the ledger, for what it gains before the cache has shrunk.
    fn compute_borrowed_bytes(self, ledger_bytes: u64) -> u64 {
        let margin_bytes = self.get_share(20).max(MIN_LEDGER_MARGIN_BYTES);
        let spare_bytes = self.get_share(60).saturating_sub(ledger_bytes + margin_bytes);
        self.get_share((spare_bytes / self.get_share(1).max(1)).min(20))
    }

    /// Keeps the size of `cache` in line with [`Self::compute_borrowed_bytes`].
    pub async fn run_cache_resizing(self, runtime: Runtime, ledger: MemoryLedger, cache: Cache) {
        let mut borrowed_bytes = 0;
        loop {
            let byte_count = self.compute_borrowed_bytes(ledger.get_total_bytes());
            if std::mem::replace(&mut borrowed_bytes, byte_count) != byte_count {
                let cache = cache.clone();
                runtime.run_blocking(move || cache.set_extra_memory(byte_count)).await;
            }
            tokio::time::sleep(CACHE_RESIZE_INTERVAL).await;
        }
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

#[cfg(test)]
mod tests {
    use lantern_bucket::{FaultProfile, MemoryBucket};
    use lantern_cache::CacheOptions;
    use lantern_scheduler::{MemoryUse, TenantKey};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cache_borrows_from_an_empty_ledger_and_shrinks_as_it_fills() {
        let (limit, runtime) = (MemoryLimit(10_000_000_000), Runtime::new_simulated(1));
        let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1).open_bucket(&runtime);
        let options = CacheOptions { memory_limit: limit.get_cache_limit(), ..Default::default() };
        let cache = Cache::new(bucket, runtime.clone(), options);
        let ledger = MemoryLedger::new(limit.get_share(60));
        runtime.spawn(limit.run_cache_resizing(runtime.clone(), ledger.clone(), cache.clone()));
        let mut memtable =
            ledger.open_account(TenantKey::NODE, MemoryUse::Memtable).record_bytes(0);
        for (ledger_percent, expected_percent) in [(0, 50), (20, 50), (30, 40), (60, 30), (5, 50)] {
            memtable.set_bytes(limit.get_share(ledger_percent));
            tokio::time::sleep(2 * CACHE_RESIZE_INTERVAL).await;
            let expected = limit.get_share(expected_percent);
            assert_eq!(cache.get_memory_limit(), expected, "ledger_percent is {ledger_percent}");
        }
    }

    #[test]
    fn cache_borrows_less_under_a_small_limit() {
        let compute_borrowed_bytes = |limit| MemoryLimit(limit).compute_borrowed_bytes(100_000_000);
        let borrowed = [1_000_000_000, 1_200_000_000, 2_000_000_000].map(compute_borrowed_bytes);
        assert_eq!(borrowed, [0, 72_000_000, 400_000_000]);
    }
}
