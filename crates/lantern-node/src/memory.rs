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
/// The cache borrows again once the ledger has had room for this long, because each return empties it.
const BORROWING_DELAY: Duration = Duration::from_secs(60);
/// Code, stacks and the allocator take about this much on a busy node, which exceeds their share of a small limit.
const MIN_LEDGER_MARGIN_BYTES: u64 = 1 << 30;

/// The node's memory limit in bytes. The cache has 30% of it and the ledger 60%. The rest is for
/// code, stacks and the allocator. The ledger is mostly empty, so the cache usually borrows 20% more.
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

    /// Returns whether a ledger that holds `ledger_bytes` can lend 20% of the limit to the cache. Another
    /// 20% must stay free, for what the ledger gains before the cache has shrunk.
    fn can_lend_memory(self, ledger_bytes: u64) -> bool {
        ledger_bytes + self.get_share(20).max(MIN_LEDGER_MARGIN_BYTES) <= self.get_share(40)
    }

    /// Lends memory to `cache` while [`Self::can_lend_memory`] holds.
    pub async fn run_cache_resizing(self, runtime: Runtime, ledger: MemoryLedger, cache: Cache) {
        let (mut borrowed_bytes, mut resume_time) = (0, runtime.now());
        while self.can_lend_memory(0) {
            if !self.can_lend_memory(ledger.get_total_bytes()) {
                resume_time = runtime.now() + BORROWING_DELAY;
            }
            let byte_count = if runtime.now() >= resume_time { self.get_share(20) } else { 0 };
            if std::mem::replace(&mut borrowed_bytes, byte_count) != byte_count {
                let cache = cache.clone();
                runtime.run_blocking(move || cache.set_extra_memory(byte_count)).await;
            }
            tokio::time::sleep(CACHE_RESIZE_INTERVAL).await;
        }
        std::future::pending().await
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

    /// Returns the bytes of pending collections of deleted tenants above which a sweep waits.
    pub fn get_collection_target(self) -> u64 {
        self.get_share(10)
    }

    /// Returns the bytes of those collections above which deletions are refused.
    pub fn get_collection_limit(self) -> u64 {
        self.get_share(20)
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

    #[lantern_virtual_time::test]
    async fn cache_borrows_from_an_empty_ledger_and_not_within_a_minute_of_a_burst() {
        let (limit, runtime) = (MemoryLimit(10_000_000_000), Runtime::new_simulated(1));
        let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1).open_bucket(&runtime);
        let options = CacheOptions { memory_limit: limit.get_cache_limit(), ..Default::default() };
        let cache = Cache::new(bucket, runtime.clone(), options);
        let ledger = MemoryLedger::new(limit.get_share(60));
        runtime.spawn(limit.run_cache_resizing(runtime.clone(), ledger.clone(), cache.clone()));
        let mut memtable =
            ledger.open_account(TenantKey::NODE, MemoryUse::Memtable).record_bytes(0);
        let steps = [
            (0, 1, 50),
            (20, 1, 50),
            (21, 1, 30),
            (5, 58, 30),
            (21, 1, 30),
            (5, 58, 30),
            (5, 3, 50),
        ];
        for (index, (ledger_percent, seconds, expected_percent)) in steps.into_iter().enumerate() {
            memtable.set_bytes(limit.get_share(ledger_percent));
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            assert_eq!(cache.get_memory_limit(), limit.get_share(expected_percent), "step {index}");
        }
    }

    #[test]
    fn cache_borrows_nothing_under_a_small_limit() {
        let can_lend_memory = |limit| MemoryLimit(limit).can_lend_memory(100 << 20);
        assert_eq!([2500 << 20, 4 << 30].map(can_lend_memory), [false, true]);
    }
}
