//! The division of the memory limit, and fair reservations for requests.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use lantern_api::{ApiError, ErrorCode, TenantName};
use lantern_tenant::TenantOptions;
use twox_hash::XxHash3_64;

use crate::Node;

// The shares of the limit, in percent. The rest is for merges, takeovers, connections
// and the allocator.
const CACHE_PERCENT: u64 = 30;
/// In bytes of log records, which take half as much again in memory.
const MEMTABLE_PERCENT: u64 = 16;
/// Decoded run headers and dead marks.
const INDEX_PERCENT: u64 = 8;
const SMALL_REQUEST_PERCENT: u64 = 10;
const LARGE_REQUEST_PERCENT: u64 = 15;

/// Above this share, the largest memtables are checkpointed early.
const MEMTABLE_CHECKPOINT_PERCENT: u64 = 7;

/// A reservation may take this share if it is nearly alone, so that the largest valid request
/// works under a small limit too.
const LONE_REQUEST_PERCENT: u64 = 50;

/// Larger reservations come from their own pool, so that they cannot starve small ones.
const MAX_SMALL_RESERVATION_BYTES: u64 = 256 << 10;

/// The task, the headers and the stream state of a request in progress.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;

/// Per-tenant admission state is an array indexed by a hash of the name, so it needs no lock and no
/// allocation. One node in 40 has a neighbour that shares the index of its busiest tenant.
pub(crate) const TENANT_SLOT_COUNT: usize = 8192;

pub(crate) fn get_tenant_slot(tenant: &TenantName) -> usize {
    XxHash3_64::oneshot(tenant.as_str().as_bytes()) as usize % TENANT_SLOT_COUNT
}

/// Memory that returns to the budget when this value is dropped.
pub struct Reservation {
    pool: Arc<RequestPool>,
    slot: usize,
    byte_count: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pool.total_bytes.fetch_sub(self.byte_count, Relaxed);
        self.pool.tenant_bytes[self.slot].fetch_sub(self.byte_count, Relaxed);
    }
}

struct RequestPool {
    capacity: u64,
    total_bytes: AtomicU64,
    tenant_bytes: Box<[AtomicU64]>,
}

impl RequestPool {
    fn new(capacity: u64) -> Arc<Self> {
        let tenant_bytes = (0..TENANT_SLOT_COUNT).map(|_| AtomicU64::new(0)).collect();
        Arc::new(Self { capacity, total_bytes: AtomicU64::new(0), tenant_bytes })
    }
}

pub(crate) struct MemoryBudget {
    limit: u64,
    small_requests: Arc<RequestPool>,
    large_requests: Arc<RequestPool>,
}

impl MemoryBudget {
    pub fn new(limit: u64) -> Self {
        Self {
            limit,
            small_requests: RequestPool::new(limit / 100 * SMALL_REQUEST_PERCENT),
            large_requests: RequestPool::new(limit / 100 * LARGE_REQUEST_PERCENT),
        }
    }

    fn get_share(&self, percent: u64) -> u64 {
        self.limit / 100 * percent
    }

    pub fn get_cache_limit(&self) -> u64 {
        self.get_share(CACHE_PERCENT)
    }

    pub fn get_index_limit(&self) -> u64 {
        self.get_share(INDEX_PERCENT)
    }

    pub fn get_memtable_target(&self) -> u64 {
        self.get_share(MEMTABLE_CHECKPOINT_PERCENT)
    }

    /// Returns the bytes of records that all tenants together may have awaiting a checkpoint.
    pub fn get_memtable_limit(&self) -> u64 {
        self.get_share(MEMTABLE_PERCENT)
    }

    /// Lowers the sizes in `options`, so that one tenant alone does not use up a share.
    pub fn limit_tenant_options(&self, options: TenantOptions) -> TenantOptions {
        TenantOptions {
            checkpoint_bytes: options.checkpoint_bytes.min(self.get_share(3)),
            max_memtable_bytes: options.max_memtable_bytes.min(self.get_share(9)),
            max_cursor_memory_bytes: options.max_cursor_memory_bytes.min(self.get_share(3)),
            ..options
        }
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.small_requests.total_bytes.load(Relaxed)
            + self.large_requests.total_bytes.load(Relaxed)
    }

    /// A tenant gets more memory only while it holds less than what stays free. So one tenant takes
    /// at most half of a pool, `n` busy ones `1 / (n + 1)` each, and a quiet one always finds room.
    fn reserve_bytes(&self, tenant: &TenantName, byte_count: u64) -> Result<Reservation, ApiError> {
        let max_bytes = self.get_share(LONE_REQUEST_PERCENT);
        if byte_count > max_bytes {
            return Err(ApiError::limit_exceeded(format!(
                "the request needs {byte_count} bytes of memory; the node's memory limit of {} \
                 allows {max_bytes}",
                self.limit
            )));
        }
        let is_small = byte_count <= MAX_SMALL_RESERVATION_BYTES;
        let pool = if is_small { &self.small_requests } else { &self.large_requests };
        let slot = get_tenant_slot(tenant);
        let total_bytes = pool.total_bytes.fetch_add(byte_count, Relaxed);
        let tenant_bytes = pool.tenant_bytes[slot].fetch_add(byte_count, Relaxed);
        let reservation = Reservation { pool: pool.clone(), slot, byte_count };
        // A parsed body takes at least twice its size, so this lets it join only its own bytes.
        let is_alone = !is_small && total_bytes <= byte_count / 2 + REQUEST_OVERHEAD_BYTES as u64;
        if total_bytes + byte_count + tenant_bytes > pool.capacity && !is_alone {
            return Err(ApiError::new(
                ErrorCode::Overloaded,
                format!("tenant {tenant} has used up its share of the node's request memory"),
            ));
        }
        Ok(reservation)
    }
}

impl Node {
    /// Reserves memory for a request body before it is read, or refuses with `overloaded`. Keep the
    /// result until the reply is ready.
    pub fn reserve_request(
        &self,
        tenant: &TenantName,
        body_bytes: usize,
    ) -> Result<Reservation, ApiError> {
        self.reserve_memory(tenant, body_bytes.saturating_add(REQUEST_OVERHEAD_BYTES))
            .inspect_err(|_| self.0.counters.overloaded.increment())
    }

    pub(crate) fn reserve_memory(
        &self,
        tenant: &TenantName,
        byte_count: usize,
    ) -> Result<Reservation, ApiError> {
        self.0.memory.reserve_bytes(tenant, byte_count as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_until_refused(budget: &MemoryBudget, name: &str, size: u64) -> Vec<Reservation> {
        let tenant = TenantName::new(name).unwrap();
        (0..100_000).map_while(|_| budget.reserve_bytes(&tenant, size).ok()).collect()
    }

    #[test]
    fn one_tenant_takes_half_of_a_pool_and_leaves_room_for_others() {
        let budget = MemoryBudget::new(1_000_000_000);
        let large = reserve_until_refused(&budget, "bulk", 10_000_000);
        let first = reserve_until_refused(&budget, "first", 10_000);
        let second = reserve_until_refused(&budget, "second", 10_000);
        assert_eq!((large.len(), first.len(), second.len()), (8, 5000, 2500));
        drop((large, first, second));
        assert_eq!(budget.get_reserved_bytes(), 0);
    }

    #[test]
    fn oversized_request_runs_alone_or_exceeds_the_limit() {
        let budget = MemoryBudget::new(1_000_000_000);
        assert_eq!(reserve_until_refused(&budget, "bulk", 400_000_000).len(), 1);
        let error = budget.reserve_bytes(&TenantName::new("bulk").unwrap(), 600_000_000).err();
        assert_eq!(error.unwrap().code, ErrorCode::LimitExceeded);
    }
}
